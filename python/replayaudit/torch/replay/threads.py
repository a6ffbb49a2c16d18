"""Notes whether another thread of the script could have written what a step was reading.

Such a write looks just like a chip's one-off error, so that error then names nobody.
Nothing shows which thread wrote what, so any counts that is not known to leave the state alone.
"""

import _thread
import contextlib
import gc
import sys
import threading
import time
from collections.abc import Callable, Iterator
from pathlib import Path
from types import FrameType
from typing import Any

from replayaudit.torch import internals
from replayaudit.torch.capture.new_threads import is_wrapper_frame
from replayaudit.torch.replay.others import handling_by
from replayaudit.torch.replay.outside import LOGS

OTHER_THREAD = (
    "its update differs, but its {} was running, and a write by that looks the same. If it "
    "comes back on another host, look for it in the software"
)
_UNNAMED = "thread without a name"
#: The modules whose threads run none of the script's code that could reach the state.
_HARMLESS = (
    *("replayaudit.", "multiprocessing.queues.", "shutil.", *LOGS),
    *("torch._inductor.", "torch.utils.data."),
)
_WAITS = {("threading", "wait"), ("concurrent.futures.thread", "_worker"), ("selectors", "select")}


class OtherThreads:
    def __init__(self) -> None:
        #: The first thread or handler that could have written, or "".
        self.writer = ""

    @contextlib.contextmanager
    def noting(self, but_idle: bool = False) -> Iterator[None]:
        """Notes the threads that are running now, and those that start meanwhile.

        `but_idle` is for a CPU. On a GPU, a kernel that an idle thread has queued may yet write.
        """
        me = threading.current_thread()
        others = [each for each in threading.enumerate() if each is not me]
        idle = _idle_among([each for each in others if but_idle and not _is_harmless(each)])
        for each in (each for each in others if each not in idle):
            self._note(each)
        self._note_bare_threads()
        try:
            with (
                _hearing(threading.Thread, "start", self._note),
                _hearing(_thread, "start_new_thread", self._note_bare),
                _hearing(_thread, "start_new", self._note_bare),
            ):
                yield
            self._note_bare_threads()
        finally:
            for each in (each for each, was in idle.items() if _cpu_time_ns(each) != was):
                self.writer = self.writer or _label(each)

    def noting_handlers(self) -> contextlib.AbstractContextManager[None]:
        """Notes a signal's handler if it runs. That may be inside a call, where nothing sees it."""

        def handle(handler: Callable[..., object], number: int, frame: FrameType | None) -> None:
            self.writer = self.writer or f"handler of signal {number}"
            handler(number, frame)

        return handling_by(handle)

    def _note_bare_threads(self) -> None:
        """Those that run Python, and that `_thread` or native code has started."""
        for key, stack in other_stacks().items():
            home = f"{stack[-1].f_globals.get('__name__')}."
            # Any thread, such as gloo's, runs a weak reference's callback if it frees the object.
            known = home.startswith(
                ("threading.", "torch.", "weakref.", "_weakrefset.", *_HARMLESS)
            )
            if not (known or key == threading.main_thread().ident):
                self._note_bare(None)

    def _note_bare(self, _function: object) -> None:
        self.writer = self.writer or _UNNAMED

    def _note(self, thread: threading.Thread) -> None:
        if not self.writer and not _is_harmless(thread):
            self.writer = _label(thread)


def _label(thread: threading.Thread) -> str:
    return f"thread {thread.name}" if thread.name else _UNNAMED


def _idle_among(threads: list[threading.Thread]) -> dict[threading.Thread, int]:
    """Those that wait for work or sleep, with their clocks. They write nothing until those move.

    One that waits elsewhere, as in a collective or a read, has others writing for it.
    """
    if not threads or len({time.thread_time_ns() for _ in range(4)}) < 4:
        return {}  # A clock that only ticks, as gVisor's does, would miss a short run.
    clocks = {each: clock for each in threads if (clock := _cpu_time_ns(each))}
    stacks, idle = other_stacks() if clocks else {}, {}
    for each, clock in clocks.items():
        with contextlib.suppress(KeyError, OSError):
            frame = stacks[each.ident or 0][0]
            waits = (frame.f_globals["__name__"], frame.f_code.co_name) in _WAITS
            if waits or "nanosleep" in Path(f"/proc/self/task/{each.native_id}/wchan").read_text():
                idle[each] = clock
    return idle


def _cpu_time_ns(thread: threading.Thread) -> int | None:
    """`pthread_getcpuclockid` may crash if the thread has ended, so this makes Linux's number."""
    with contextlib.suppress(OSError):
        if sys.platform == "linux" and thread.native_id:
            return time.clock_gettime_ns(~thread.native_id << 3 | 6)
    return None


def other_stacks() -> dict[int, list[FrameType]]:
    """The frames of each other thread, the innermost first."""
    was_on = gc.isenabled()
    gc.disable()  # Python 3.11 can deadlock if it collects garbage while it lists them.
    try:
        innermost = sys._current_frames()
        del innermost[threading.get_ident()]
        return {key: list(_stack_of(frame)) for key, frame in innermost.items()}
    finally:
        if was_on:
            gc.enable()


def _stack_of(frame: FrameType | None) -> Iterator[FrameType]:
    while frame:
        if not is_wrapper_frame(frame):
            yield frame
        frame = frame.f_back


@contextlib.contextmanager
def _hearing(owner: object, name: str, note: Callable[[Any], None]) -> Iterator[None]:
    """Gives `note` the first argument of each call of that function."""
    real = getattr(owner, name)

    def heard(first: Any, *rest: Any) -> Any:
        note(first)
        return real(first, *rest)

    setattr(owner, name, heard)
    try:
        yield
    finally:
        if getattr(owner, name) is heard:  # A library may have put its own there since.
            setattr(owner, name, real)


def _is_harmless(thread: threading.Thread) -> bool:
    """Goes by where the thread began."""
    if isinstance(thread, threading._DummyThread):  # One of native code, such as autograd's.
        return True
    target = getattr(thread, "_target", None)
    if target is None and type(thread) is threading.Thread:  # Its function has returned.
        return True
    home = getattr(target or type(thread), "__module__", "")
    return f"{home}.".startswith(_HARMLESS) or internals.is_compilers(thread)
