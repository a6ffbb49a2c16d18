"""Jobs that share the same cores by turns, each with a clock that runs only in its own turns.

A machine's speed drifts by tens of percent, but little within a second, so jobs that alternate
faster than that meet the same machine. Out of turn a job is frozen, with its threads, agents and
service: none of its work can fall into another's time. Nothing waits for the end of a turn, so
each job keeps its own waits for stragglers.
"""

import os
import random
import signal
import subprocess
import time
from collections import Counter
from pathlib import Path


class Team:
    """One job's processes on this machine."""

    def __init__(self, folder: Path) -> None:
        self.folder = folder
        self.turns: list[tuple[float, float]] = []
        self.cpu_s: Counter[str] = Counter()  #: by role, once they have ended
        self.peak_mib: Counter[str] = Counter()
        self._running: dict[subprocess.Popen, str] = {}
        self._group = 0
        folder.mkdir(parents=True)

    def start(self, role: str, name: str, command: list, core: int | None = None) -> None:
        with (self.folder / f"{name}.log").open("w") as log:
            process = subprocess.Popen(
                list(map(str, command)), stdout=log, stderr=log, process_group=self._group
            )
        self._running[process], self._group = role, self._group or process.pid
        if core is not None:
            os.sched_setaffinity(process.pid, [core])
        self.send(signal.SIGSTOP)  # or it would get ahead while its clock stands still

    def send(self, number: signal.Signals) -> None:
        if self._running:
            os.killpg(self._group, number)

    def training(self) -> bool:
        """Whether a worker is left. Exits if any process has failed."""
        for process in list(self._running):
            if self._reap(process, os.WNOHANG):
                logs = (f"{log}:\n{log.read_text()[-600:]}" for log in self.folder.glob("*.log"))
                raise SystemExit("\n".join([*logs, f"{process.args} failed"]))
        return "workers" in self._running.values()

    def end(self) -> None:
        self.send(signal.SIGKILL)
        for process in list(self._running):
            self._reap(process, 0)

    def clock_s(self, moment: float) -> float:
        """How long it had been let run at `moment`, a `time.time()`."""
        return sum(min(end, moment) - start for start, end in self.turns if start < moment)

    def _reap(self, process: subprocess.Popen, options: int) -> int:
        ended, status, usage = os.wait4(process.pid, options)
        if ended:
            role, process.returncode = self._running.pop(process), status
            self.cpu_s[role] += round(usage.ru_utime + usage.ru_stime, 2)
            self.peak_mib[role] += usage.ru_maxrss >> 10
        return status


def take_turns(teams: list[Team], turn_s: float) -> None:
    """Until all have trained. The time of day sets the turn, so machines agree without a word."""
    while [team for team in teams if team.training()]:
        number = int(time.time() / turn_s)
        cycle, place = divmod(number, len(teams))
        due = random.Random(cycle).sample(teams, len(teams))[place]  # no rhythm to resonate with
        start = time.time()
        due.send(signal.SIGCONT)
        time.sleep(max(0, (number + 1) * turn_s - time.time()))
        due.send(signal.SIGSTOP)
        due.turns.append((start, time.time()))
    for team in teams:
        team.send(signal.SIGCONT)
