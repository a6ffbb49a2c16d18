"""What someone on the network can get from the side channel, and do to it."""

import contextlib
import socket
import threading

import pytest

from replayaudit import PeerLostError
from replayaudit.group import side_channel
from replayaudit.group.side_channel import SideChannel

SECRET, VALUE = b"the run's secret", b"a claim"


@pytest.fixture
def side_channels():
    """Two workers, of which rank 1 has posted a value."""
    both = [SideChannel("127.0.0.1", SECRET, 10) for _ in range(2)]
    for rank, each in enumerate(both):
        each.set_peers(rank, [other.address for other in both])
    both[1].post("key", VALUE)
    yield both
    for each in both:
        each.close()


def wiretap(monkeypatch, change=lambda data: data):
    """Records what is sent on every connection that a board dials, and may change the replies."""
    sent, dial = bytearray(), side_channel.dial

    def relay(source, sink, see):
        with contextlib.suppress(OSError):
            while data := source.recv(4096):
                sink.sendall(see(data))
        with contextlib.suppress(OSError):
            sink.shutdown(socket.SHUT_RDWR)
        source.close()

    def tapped(address, timeout_s):
        far, (near, callers) = dial(address, timeout_s), connected_pair()
        for ends in (near, far, lambda data: sent.extend(data) or data), (far, near, change):
            threading.Thread(target=relay, args=ends, daemon=True).start()
        return callers

    monkeypatch.setattr(side_channel, "dial", tapped)
    return sent


def connected_pair():
    with socket.create_server(("127.0.0.1", 0)) as listener:
        callers = socket.create_connection(listener.getsockname(), 10)
        return listener.accept()[0], callers


def test_a_recording_holds_no_secret_and_cannot_be_replayed(side_channels, monkeypatch):
    sent = wiretap(monkeypatch)
    assert side_channels[0].fetch(1, "key") == VALUE
    assert SECRET not in sent
    answer = b""
    with socket.create_connection(side_channels[1].address, 10) as thief:
        thief.sendall(sent)
        with contextlib.suppress(ConnectionError):
            while data := thief.recv(4096):
                answer += data
    assert VALUE not in answer


def test_a_forged_reply_is_never_believed(side_channels, monkeypatch):
    wiretap(monkeypatch, lambda data: data.replace(VALUE, b"a fraud"))
    with pytest.raises(PeerLostError, match="damaged"):
        side_channels[0].fetch(1, "key")


def test_a_reply_that_is_damaged_once_is_fetched_again(side_channels, monkeypatch):
    damage = [b"a cla1m"]
    wiretap(
        monkeypatch,
        lambda data: data.replace(VALUE, damage.pop()) if damage and VALUE in data else data,
    )
    assert side_channels[0].fetch(1, "key") == VALUE
    assert not damage


def test_one_worker_cannot_be_made_to_answer_for_another(side_channels, monkeypatch):
    side_channels[0].post("key", b"another claim")
    dial = side_channel.dial
    monkeypatch.setattr(
        side_channel, "dial", lambda _, timeout_s: dial(side_channels[0].address, timeout_s)
    )
    with pytest.raises(PeerLostError):
        side_channels[0].fetch(1, "key")


def test_a_stranger_gets_nothing(side_channels):
    stranger = SideChannel("127.0.0.1", b"a wrong guess...", 10)
    stranger.set_peers(0, [stranger.address, side_channels[1].address])
    with pytest.raises(PeerLostError):
        stranger.fetch(1, "key")
    stranger.close()
