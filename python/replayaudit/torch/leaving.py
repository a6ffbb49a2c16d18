"""For a script that leaves its loop without asking for the next step, as by `break` or `zip`.

The audit hears of that only as its generator is freed, or as Python exits. Python tells neither
why it was called, and drops what either raises.
"""

import gc
import inspect
import os
import sys
import threading
from collections.abc import Callable
from types import FrameType, TracebackType
from typing import NoReturn

#: How long a rank that leaves by an error waits for the others. They may be waiting for its end.
BRIEF_WAIT_S = 5.0


def before_exit(function: Callable[[], None]) -> None:
    """Unlike with `atexit`, threads can still be started then, which an inquest needs."""
    threading._register_atexit(function)  # type: ignore[attr-defined]


def is_by_an_error() -> bool:
    """Whether an error is passing through the script, or has ended it."""
    if hasattr(sys, "last_value"):
        return True
    frames = _frames_of_the_script()
    traces = (each for each in gc.get_referrers(*frames[:1]) if type(each) is TracebackType)
    return any(each.tb_lasti == each.tb_frame.f_lasti for each in traces)


def raise_in_the_script(error: BaseException) -> None:
    """Has the script's next instruction raise it. If the script is over, ends the process."""

    def trace(*_: object) -> NoReturn:
        raise error  # That also ends the tracing.

    if not (frames := _frames_of_the_script()):
        sys.excepthook(type(error), error, error.__traceback__)
        sys.stdout.flush(), sys.stderr.flush()
        os._exit(1)
    for frame in frames:
        frame.f_trace, frame.f_trace_opcodes = trace, True
    sys.settrace(lambda *_: None)


def _frames_of_the_script() -> list[FrameType]:
    """The innermost first. A generator that wraps the audit's is being freed too."""
    frames, frame = [], inspect.currentframe()
    while frame:
        home = f"{frame.f_globals.get('__name__')}."
        is_generator = frame.f_code.co_flags & inspect.CO_GENERATOR
        if not (is_generator or home.startswith(("replayaudit.torch.", "threading."))):
            frames.append(frame)
        frame = frame.f_back
    return frames
