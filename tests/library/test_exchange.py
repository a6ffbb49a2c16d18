import queue
import socket
import threading
from concurrent.futures import ThreadPoolExecutor

import numpy as np
import pytest

from replayaudit import PeerLostError
from replayaudit.group.side_channel import SideChannel
from replayaudit.group.tally import Tally
from replayaudit.standin import links
from replayaudit.standin.exchange import Butterfly
from replayaudit.standin.local import free_address


def on_all(size, work):
    coordinator = free_address()

    def member(rank):
        group = Butterfly(coordinator, "run", rank, size, None)
        group.form()
        try:
            return work(group)
        finally:
            group.close()

    with ThreadPoolExecutor(size) as pool:
        return list(pool.map(member, range(size)))


@pytest.mark.parametrize("size", [1, 2, 3, 11, 12, 18])
@pytest.mark.parametrize("length", [5, 400_001])
def test_every_rank_gets_the_sum(size, length):
    gradients = np.random.default_rng(size).integers(-(2**20), 2**20, (size, length), np.int32)

    def work(group):
        assert group.gather(b"x" * group.rank) == [b"x" * rank for rank in range(size)]
        return group.exchange(1, gradients[group.rank])

    assert all((total == gradients.sum(0)).all() for total in on_all(size, work))


def test_a_coordinator_whose_port_is_taken_says_so_and_is_no_lost_peer(monkeypatch):
    monkeypatch.setattr(links, "HANDSHAKE_S", 0.1)
    address = free_address()
    with socket.create_server(address), pytest.raises(ValueError, match="cannot listen"):
        Butterfly(address, "run", 0, 2, None).form()


def test_a_rank_in_another_phase_fails_everyone():
    def work(group):
        with pytest.raises(PeerLostError):
            group.tally(7 if group.rank == 9 else 8, np.zeros(2, np.int64))

    on_all(12, work)


@pytest.mark.parametrize("damaged", [{0}, {1}, {1, 9}, set(range(12))])
def test_any_damage_to_a_tally_is_put_right(damaged):
    def work(group):
        side_channel = SideChannel("127.0.0.1", b"s" * 16, 30)
        ports = group.gather(str(side_channel.address[1]).encode())
        side_channel.set_peers(group.rank, [("127.0.0.1", int(port)) for port in ports])
        tally, honest = Tally(group, side_channel, b"key"), group.tally
        for word in range(6):
            for bit in (0, 30, 31, 61, 63):

                def faulty(phase, words, word=word, bit=bit):
                    total = honest(phase, words).copy()
                    total.view(np.uint64)[word] ^= np.uint64((group.rank in damaged) << bit)
                    return total

                group.tally = faulty
                assert tally.take(alarms=group.rank == 5, debt=-1) == {
                    "alarms": 1,
                    "debt": 2**61 - 13,
                }
        group.gather(b"")
        side_channel.close()

    on_all(12, work)


@pytest.mark.parametrize("victim", [1, 3])
def test_nobody_waits_for_a_rank_that_died_while_the_group_formed(monkeypatch, victim):
    """It has its neighbours' addresses and never calls them. No deadline is near."""
    monkeypatch.setattr(links, "HANDSHAKE_S", 3600)
    coordinator, dial, outcomes = free_address(), links.dial, queue.Queue()

    def dying(address, timeout_s):
        if threading.current_thread().name == str(victim) and address != coordinator:
            raise OSError("killed")
        return dial(address, timeout_s)

    def form(rank):
        group = Butterfly(coordinator, "run", rank, 4, None)
        try:
            group.form()
            outcomes.put(group.gather(b"here"))
        except PeerLostError:
            outcomes.put("lost")
        group.close()

    monkeypatch.setattr(links, "dial", dying)
    for rank in range(4):
        threading.Thread(target=form, args=(rank,), name=str(rank), daemon=True).start()
    assert [outcomes.get(timeout=20) for _ in range(4)] == ["lost"] * 4
