"""Counts what one rank does in each phase, by watching Python and Linux, and not the audit."""

import os
import socket
import sys
import time
import weakref
from collections import Counter
from pathlib import Path
from typing import Any

Costs = dict[str, float]


class Meter:
    """The job's traffic is sent from C++, so all that passes Python's sockets is the audit's."""

    def __init__(self, folder: Path) -> None:
        self.phases: list[tuple[str, Costs]] = []
        self._folder, self._counts = str(folder), Counter[str]()
        self._sockets, self._most_sockets = set[weakref.ref[socket.socket]](), 0
        send, receive = socket.socket.sendall, socket.socket.recv

        def sendall(peer: socket.socket, data: bytes) -> None:
            self._counts["sent_bytes"] += len(data)
            self._counts["sends"] += 1
            send(peer, data)

        def recv(peer: socket.socket, size: int) -> bytes:
            data = receive(peer, size)
            self._counts["received_bytes"] += len(data)
            return data

        socket.socket.sendall, socket.socket.recv = sendall, recv
        sys.addaudithook(self._note)
        self._before = self._totals()

    def end(self, phase: str) -> None:
        """Ends a phase, and begins the next."""
        costs = {name: value - self._before.get(name, 0) for name, value in self._totals().items()}
        costs |= {"sockets": (sockets := self._open_sockets()), "most_sockets": self._most_sockets}
        self.phases.append((phase, costs))
        self._before, self._most_sockets = self._totals(), sockets

    def _note(self, event: str, args: tuple[Any, ...]) -> None:
        if event == "subprocess.Popen":
            self._counts["commands"] += 1
        elif event == "socket.__new__":
            self._most_sockets = max(self._most_sockets, self._open_sockets() + 1)
            self._sockets.add(weakref.ref(args[0], self._sockets.discard))
        # With an opener there is a second event, which has no mode.
        elif event == "open" and args[1] and str(args[0]).startswith(self._folder):
            self._counts["files_written" if args[2] & os.O_ACCMODE else "files_read"] += 1

    def _totals(self) -> Costs:
        clocks = {"cpu_ms": 1000 * time.process_time(), "wall_ms": 1000 * time.monotonic()}
        return dict(self._counts) | clocks

    def _open_sockets(self) -> int:
        alive = filter(None, (each() for each in self._sockets.copy()))
        return sum(each.fileno() >= 0 for each in alive)
