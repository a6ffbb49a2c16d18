"""A time limit for processes that share their cores with other tests.

It leaves out the time in which one of them was ready to run and had no core. A job that sleeps or
spins still uses it up. See journal/bugs/starved-jobs-are-called-hung.md.
"""

import contextlib
import time
from pathlib import Path

LOOK_S = 1.0
#: However starved, a job gets at most this many times its limit by the wall clock.
MOST_STRETCH = 10


class Patience:
    def __init__(self, seconds, processes):
        self._pids, self._left_s = [each.pid for each in processes], seconds
        self._looked_at, self._waited_s = time.monotonic(), self._waits()
        self._latest = self._looked_at + MOST_STRETCH * seconds

    def lasts(self):
        """Whether any time is left. Ask at least every LOOK_S."""
        now = time.monotonic()
        if (passed_s := now - self._looked_at) >= LOOK_S:
            before, self._waited_s = self._waited_s, self._waits()
            # They wait side by side, so only the longest of their waits is left out.
            starved_s = max([0, *(s - before.get(pid, s) for pid, s in self._waited_s.items())])
            self._left_s -= max(passed_s - starved_s, 0)
            self._looked_at = now
        return self._left_s > 0 and now < self._latest

    def _waits(self):
        """The seconds that each main thread has waited for a core. Others poll even in a hang."""
        waits = {}
        for pid in self._pids:
            with contextlib.suppress(OSError):  # It has ended, or this is not Linux.
                waits[pid] = int(Path(f"/proc/{pid}/schedstat").read_text().split()[1]) / 1e9
        return waits
