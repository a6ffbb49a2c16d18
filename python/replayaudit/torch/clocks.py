"""Times the audit's own work in a step, by part, while a `Stopwatch` runs.

Whole steps vary by more than the checks cost, so the clocks are around the checks themselves. On a
CPU they are wall clocks, since the job's thread also sleeps in a check: until the check's other
threads have woken and finished, or while the service has its core. On a GPU they are events, which
are read once the device has passed them, and never waited for. They are all on the step's own
stream. A check on another, as of FSDP2's sums, overlaps with the step and does not lengthen it.
"""

import contextlib
import functools
import threading
import time
from collections import Counter
from collections.abc import Callable
from pathlib import Path
from typing import Any, Literal, ParamSpec, TypeVar

import torch

P = ParamSpec("P")
T = TypeVar("T")
#: "job" is the job's own work, where the audit has called it. The others are fields of `Costs`.
Part = Literal["job", "rest", "gathers", "results", "products"]

#: What the job's thread is timed by. A benchmark that freezes the job puts its own here.
wall_s: Callable[[], float] = time.perf_counter
_running: "Stopwatch | None" = None
_NOT_TIMED = contextlib.nullcontext()


class _Thread(threading.local):
    def __init__(self) -> None:
        #: The parts that it is in, the innermost last, and the mark since which it is in that.
        self.parts: list[Part] = ["job"]
        self.since: Any = None


class Stopwatch:
    """Times one step, from now until `stop`. A part's time leaves out the parts within it."""

    def __init__(self, device: torch.device) -> None:
        global _running
        self._thread = _Thread()
        self._on_gpu = device.type == "cuda"
        self._stream = torch.cuda.current_stream(device) if self._on_gpu else None
        self._spans: list[tuple[Part, Any, Any]] = []
        self._job_thread, self._beside = threading.get_ident(), self._own_threads_s()
        self._ends = [self._mark()]
        _running = self

    def stop(self) -> None:
        global _running
        if _running is self:
            _running = None
        self._ends[1:] = [self._mark()]
        # Such a thread takes one of the cores that the job divides its work among.
        for seconds in (self._own_threads_s() - self._beside).values():
            self.add("rest", seconds / torch.get_num_threads())

    def add(self, part: Part, seconds: float) -> None:
        if not self._on_gpu:
            self._spans.append((part, 0, seconds))

    def read(self) -> Counter[Part] | None:
        """After `stop`: the seconds of each part, or None while the device has yet to get there."""
        spans: list[Any] = [("job", *self._ends), *self._spans]
        if self._on_gpu and not all(a.query() and b.query() for _, a, b in spans):
            return None
        seconds: Any = Counter()
        for part, began, ended in spans:
            seconds[part] += began.elapsed_time(ended) / 1000 if self._on_gpu else ended - began
        seconds["job"] -= seconds.total() - seconds["job"]
        return seconds  # type: ignore[no-any-return]

    def enter(self, part: Part) -> None:
        parts = self._thread.parts
        self._pass(parts[-1], part)
        parts.append(part)

    def leave(self, *_: object) -> None:
        parts = self._thread.parts
        self._pass(parts.pop(), parts[-1])

    def _pass(self, old: Part, new: Part) -> None:
        if old != new:
            thread, now = self._thread, self._mark()
            if old != "job":
                self._spans.append((old, thread.since, now))
            thread.since = now

    def _own_threads_s(self) -> Any:
        """The processor time of those that work in every step, as the log's does, on a CPU."""
        seconds: Any = Counter()
        for each in () if self._on_gpu else threading.enumerate():
            if each.name.startswith("replayaudit") and "checkpoint" not in each.name:
                with contextlib.suppress(OSError, ValueError):
                    counts = Path(f"/proc/self/task/{each.native_id}/schedstat").read_text()
                    seconds[each.native_id] = int(counts.partition(" ")[0]) / 1e9
        return seconds

    def _mark(self) -> Any:
        if not self._on_gpu:  # The job goes on while another thread waits for a core.
            return wall_s() if threading.get_ident() == self._job_thread else time.thread_time()
        cuda: Any = torch.cuda
        (event := cuda.Event(enable_timing=True)).record(self._stream)
        return event


def is_running() -> bool:
    return bool(_running)


def was_the_jobs(seconds: float) -> None:
    """On a CPU, for the job's own work within a native pass that counts for "rest"."""
    if _running:
        _running.add("rest", -seconds)


def timing(part: Part) -> contextlib.AbstractContextManager[object]:
    """Counts what is done within it for `part`."""
    if not (stopwatch := _running):
        return _NOT_TIMED
    stopwatch.enter(part)
    (stack := contextlib.ExitStack()).push(stopwatch.leave)
    return stack


def timed(part: Part) -> Callable[[Callable[P, T]], Callable[P, T]]:
    """Counts a function's calls for `part`."""

    def decorate(function: Callable[P, T]) -> Callable[P, T]:
        @functools.wraps(function)
        def wrapper(*args: P.args, **kwargs: P.kwargs) -> T:
            if _running:
                return _call(part, function, *args, **kwargs)
            return function(*args, **kwargs)

        return wrapper

    return decorate


def counted(part: Part, function: Callable[P, T]) -> Callable[P, T]:
    """Like `timed`, for a call that is about to be made. In most steps it gives `function`."""
    return functools.partial(_call, part, function) if _running else function


def _call(part: Part, function: Callable[..., T], /, *args: Any, **kwargs: Any) -> T:
    if not (stopwatch := _running):
        return function(*args, **kwargs)
    stopwatch.enter(part)
    try:
        return function(*args, **kwargs)
    finally:
        stopwatch.leave()
