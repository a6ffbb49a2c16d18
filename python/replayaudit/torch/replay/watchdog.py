"""Ends a process whose replay stalls, since it may be in a wait that nothing can interrupt."""

import contextlib
import logging
import os
import threading
from collections.abc import Callable, Iterator

#: The exit code of a rank whose replay did not end in time.
STALLED = 75
_TICKS = 100

log = logging.getLogger("replayaudit")


@contextlib.contextmanager
def ending_a_stall(limit_s: float, progress: Callable[[], object]) -> Iterator[None]:
    """Exits once `progress` has given the same result for `limit_s`.

    So each of a replay's waits may take that long, as each of the job's own may. It counts ticks
    and reads no clock, so that a pause of this very process is no stall.
    """
    over = threading.Event()

    def watch() -> None:
        last, idle_ticks = progress(), 0
        while not over.wait(limit_s / _TICKS):
            now = progress()
            last, idle_ticks = now, idle_ticks + 1 if now == last else 0
            if idle_ticks == _TICKS:
                log.critical("replayaudit: a replay has stalled for %g s", limit_s)
                os._exit(STALLED)

    threading.Thread(target=watch, daemon=True).start()
    try:
        yield
    finally:
        over.set()
