"""Keeps Gloo from aborting a process that has ended well.

Its threads free a collective's tensors just after the caller has gone on, and need the interpreter
for that. One that asks for it while Python shuts down is ended inside a destructor, which aborts
the process. Destroying the group would wait for them, but a model may keep its group alive.
See journal/bugs/gloo-aborts-a-job-at-its-exit.md.
"""

import atexit
import contextlib
import time
from pathlib import Path

#: A thread that waits for the interpreter sleeps too. So it must be seen to, after several pauses.
_QUIET_LOOKS, _PAUSE_S, _PATIENCE_S = 4, 0.002, 5.0


def spare_gloo_at_exit() -> None:
    atexit.register(_await_quiet)


def _await_quiet() -> None:
    quiet, until_s = 0, time.monotonic() + _PATIENCE_S
    while quiet < _QUIET_LOOKS and time.monotonic() < until_s:
        time.sleep(_PAUSE_S)
        quiet = 0 if any(map(_is_at_work, Path("/proc/self/task").glob("*/stat"))) else quiet + 1


def _is_at_work(stat: Path) -> bool:
    with contextlib.suppress(OSError):
        return stat.read_bytes().partition(b"(pt_gloo_runloop) ")[2][:1] not in (b"", b"S")
    return False
