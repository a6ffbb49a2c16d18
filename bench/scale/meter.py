"""Measures where one rank's time goes in each phase, by watching Python and Linux.

Linux counts how long the main thread ran, and how long it queued for a core. For the rest of the
time it was blocked. A second thread looks at random moments at where, in the kernel and in Python.
"""

import json
import os
import random
import socket
import sys
import threading
import time
import traceback
from collections import Counter
from collections.abc import Callable
from pathlib import Path
from typing import Any, TextIO

from replayaudit.group.tally import Tally

LOOK_EVERY_S = 0.05
#: Parts of the names of the kernel's functions in which a thread waits for something but a file.
_NOT_FILES = "futex", "poll", "sleep", "wait_woken", "sk_wait", "do_wait", "pipe", "inet", "clone"
#: What a thread waits for, by the first of these files that is on its stack.
_AWAITED = {
    "subprocess.py": "the service",
    "tally.py": "a tally",
    "side_channel.py": "the audit's other messages",
    "torch/group.py": "the job's store",
    "distributed_c10d.py": "sums",
    "threading.py": "its own threads",
}
_PLUMBING = "side_channel.py", "connection.py", "tally.py", "tree.py", "files.py"


class Meter:
    """Make it on the main thread. `clock_offset_s` turns this machine's time into machine 0's."""

    def __init__(
        self,
        clock_offset_s: float,
        calls: Callable[[], dict[str, int]],
        watches_machine: bool,
        record: TextIO,
    ) -> None:
        self._calls, self._record = calls, record
        self._offset_s, self._watches_machine = clock_offset_s, watches_machine
        self._thread = threading.get_ident()
        task = f"/proc/self/task/{threading.get_native_id()}"
        self._schedstat, self._wchan = (os.open(f"{task}/{n}", 0) for n in ("schedstat", "wchan"))
        self._counts, self._looks, self._tallies_s = Counter[str](), Counter[str](), list[float]()
        self._time_sends_and_tallies()
        self._before = self._totals()
        threading.Thread(target=self._look, daemon=True).start()

    def now_s(self) -> float:
        return time.time() + self._offset_s

    def end(self, phase: str, step: int = 0) -> None:
        """Ends a phase, and begins the next. It is written at once, as the rank may be killed."""
        totals = self._totals()
        costs = {name: round(n - self._before.get(name, 0), 5) for name, n in totals.items()}
        seen = {"looks": self._looks, "tallies_s": self._tallies_s}
        self._before, self._looks, self._tallies_s = totals, Counter(), []
        which = {"phase": phase, "step": step, "end_s": self.now_s()}
        print(json.dumps(which | costs | seen), file=self._record, flush=True)

    def _time_sends_and_tallies(self) -> None:
        """The job's traffic is sent from C++, so whatever Python sends is the audit's."""
        send, take = socket.socket.sendall, Tally.take

        def sendall(peer: socket.socket, data: bytes) -> None:
            began_s = time.thread_time()
            send(peer, data)
            self._counts["audit_bytes"] += len(data)
            if threading.get_ident() == self._thread:
                self._counts["send_s"] += time.thread_time() - began_s

        def timed_take(*args: Any, **fields: int) -> Any:
            began_s = time.monotonic()
            sums = take(*args, **fields)
            if threading.get_ident() == self._thread:
                self._tallies_s.append(round(time.monotonic() - began_s, 4))
            return sums

        socket.socket.sendall, Tally.take = sendall, timed_take

    def _totals(self) -> dict[str, float]:
        totals = {
            **self._counts,
            **self._calls(),
            "wall_s": time.monotonic(),
            "cpu_s": time.thread_time(),
            "all_threads_cpu_s": time.process_time(),
            "queued_s": int(os.pread(self._schedstat, 99, 0).split()[1]) / 1e9,
        }
        return totals | machine_totals() if self._watches_machine else totals

    def _look(self) -> None:
        chance = random.Random()
        while True:
            time.sleep(chance.uniform(0, 2 * LOOK_EVERY_S))
            if (in_kernel := os.pread(self._wchan, 99, 0).decode()) != "0":
                frames = traceback.walk_stack(sys._current_frames()[self._thread])
                stack = [(each.f_code.co_filename, each.f_code.co_name) for each, _ in frames]
                self._looks[f"{awaited(in_kernel, stack)}|{place(stack)}"] += 1
            self._counts["meter_cpu_s"] = time.thread_time()


def awaited(in_kernel: str, stack: list[tuple[str, str]]) -> str:
    if not any(part in in_kernel for part in _NOT_FILES):
        return "disk"
    if stack[0][1] == "gradient" and "sleep" in in_kernel:
        return "the model"
    if stack[0][1] == "sendall":
        return "sending"
    for file, what in _AWAITED.items():
        if any(path.endswith(file) for path, _ in stack):
            return what
    return "sums" if "futex" in in_kernel else "the job's store" if "poll" in in_kernel else "sleep"


def place(stack: list[tuple[str, str]]) -> str:
    """The innermost two of the audit's functions that say what it is doing."""
    own = (each for each in stack if "/replayaudit/" in each[0] and not each[0].endswith(_PLUMBING))
    names = [f"{path.rpartition('/')[2][:-3]}.{name}" for path, name in own]
    return " < ".join(names[:2]) or "the script"


def machine_totals() -> dict[str, float]:
    with open("/proc/stat") as stat:
        ticks = list(map(int, stat.readline().split()[1:9]))
    return {"ticks": sum(ticks), "idle_ticks": ticks[3] + ticks[4], "stolen_ticks": ticks[7]}


def probe_machine(folder: Path) -> dict[str, float]:
    """The best of a few tries at a fixed piece of Python, and at a synced file of 4 kB."""

    def compute(_: int) -> None:
        sum(each * each for each in range(200_000))

    def write(number: int) -> None:
        with open(folder / str(number), "wb", buffering=0) as file:
            file.write(bytes(4096))
            os.fsync(file.fileno())

    def timed(work: Any, number: int) -> float:
        began_s = time.monotonic()
        work(number)
        return time.monotonic() - began_s

    folder.mkdir(parents=True)
    return {f"{w.__name__}_s": min(timed(w, i) for i in range(5)) for w in (compute, write)}
