"""The side channel's listener outlasts passing errors, and is closed only by its own thread."""

import errno
import socket
import threading
from typing import Any

import pytest

from replayaudit.group.side_channel import SideChannel


@pytest.mark.parametrize("code", [errno.EMFILE, errno.ECONNABORTED])
def test_one_failed_accept_ends_nothing(monkeypatch: pytest.MonkeyPatch, code: int) -> None:
    accept, errors = socket.socket.accept, [OSError(code, "once")]

    def failing(listener: socket.socket) -> Any:
        if errors:
            raise errors.pop()
        return accept(listener)

    monkeypatch.setattr(socket.socket, "accept", failing)
    channel = SideChannel("127.0.0.1", b"secret", 30)
    channel.post("key", b"value")
    assert channel.fetch(0, "key") == b"value" and not errors
    channel.close()


def test_the_listeners_descriptor_is_not_freed_under_its_thread(
    monkeypatch: pytest.MonkeyPatch,
) -> None:
    accept, reached, closed = socket.socket.accept, threading.Event(), threading.Event()
    listeners = []

    def late(listener: socket.socket) -> Any:
        listeners.append(listener)
        reached.set()
        closed.wait()
        return accept(listener)

    monkeypatch.setattr(socket.socket, "accept", late)
    channel = SideChannel("127.0.0.1", b"secret", 30)
    reached.wait()
    channel.close()
    descriptor = listeners[0].fileno()
    closed.set()
    assert descriptor >= 0
