"""What a machine watches beside its ranks: machine 0's clock, the spools and the service."""

import contextlib
import json
import socket
import struct
import subprocess
import time
from pathlib import Path
from typing import Any

from replayaudit.record.spool import find_command

Address = tuple[str, int]
_TIME = struct.Struct("d")


def tell_time(address: Address) -> None:
    """Answers each datagram with itself and the time of day."""
    with socket.socket(type=socket.SOCK_DGRAM) as server:
        server.bind(address)
        while True:
            asked, sender = server.recvfrom(_TIME.size)
            server.sendto(asked + _TIME.pack(time.time()), sender)


def ask_time(address: Address) -> dict[str, float]:
    """The shortest of some round trips, and by that one, how far the other clock is ahead."""
    trips = []
    with socket.socket(type=socket.SOCK_DGRAM) as client:
        client.settimeout(1)
        for _ in range(30):
            client.sendto(_TIME.pack(time.time()), address)
            with contextlib.suppress(TimeoutError):
                [sent_s], [theirs_s] = _TIME.iter_unpack(client.recv(2 * _TIME.size))
                trip_s = time.time() - sent_s
                trips.append((trip_s, theirs_s - sent_s - trip_s / 2))
                time.sleep(0.02)
    return dict(zip(("round_trip_s", "clock_offset_s"), min(trips), strict=True))


def ask(service: str, *question: str) -> dict[str, Any] | None:
    """The service's answer to a command, or None."""
    command = [find_command(), *question, "--json", "--service", service]
    return json.loads(subprocess.run(command, capture_output=True).stdout or "null")


class Watch:
    """Call `poll` often. Its times are no finer than that."""

    def __init__(self, spools: Path, service: str, run: str) -> None:
        """With no `service` it watches only the spools."""
        self._spools, self._service, self._run = spools, service, run
        self._waiting: dict[Path, float] = {}
        #: For each record: when it was first seen in a spool, and for how long.
        self.records: list[tuple[float, float]] = []
        #: When the service first told a client of each verdict and certificate.
        self.told: dict[str, float] = {}

    @property
    def unsettled(self) -> int:
        return len(self._waiting)

    def poll(self) -> None:
        now_s, found = time.time(), set(self._spools.glob("*/outbox/*.ev"))
        for path in self._waiting.keys() - found:
            self.records.append((seen_s := self._waiting[path], now_s - seen_s))
        self._waiting = {path: self._waiting.get(path, now_s) for path in found}
        if not self._service:
            return
        for each in self._listed("verdicts"):
            self.told.setdefault(f"verdict {each['chip']}", time.time())
        for each in self._listed("checkpoints"):
            if each.get("grade", "pending") != "pending":
                name = f"{each['grade']} {each['attempt']}/{each.get('step', 0)}"
                self.told.setdefault(name, time.time())

    def _listed(self, what: str) -> list[dict[str, Any]]:
        return (ask(self._service, what, self._run) or {}).get(what, [])
