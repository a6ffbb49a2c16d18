"""Finds out how a script has left its loop: by an error, after a signal, or at its own end.

If it does not ask for the next step, as after `break` or `zip`, the audit hears of that only as its
generator is freed, or as Python exits. Python tells neither why it was called, and drops what
either raises.
"""

import contextlib
import ctypes
import functools
import gc
import inspect
import logging
import multiprocessing
import os
import signal
import socket
import sys
import threading
from collections.abc import Callable
from types import FrameType, TracebackType
from typing import NoReturn

#: How long a rank that leaves by an error waits for the others. They may be waiting for its end.
BRIEF_WAIT_S = 5.0
#: The launcher sets it once the script has run its last line.
script_has_returned = threading.Event()
#: With these, schedulers and people ask a job to save and go.
_WARNINGS = {
    getattr(signal, f"SIG{each}") for each in ["TERM", "INT", "HUP", "USR1", "USR2", "XCPU"]
}


class Signals:
    """Notes the signals that the script's handlers get, and leaves those handlers as they are.

    Python writes each one's number to a descriptor. A process has only one, which an event loop may
    want. Without it, a script that handles such a signal counts as having had it.
    """

    def __init__(self) -> None:
        self._reader, self._writer = _sockets_of(os.getpid())
        self._has_come = False
        self._read()  # Those were for an earlier audit.
        self._replace(-1)

    def may_have_come(self) -> bool:
        if not self._replace(self._writer.fileno()):
            handlers = {signal.getsignal(each) for each in _WARNINGS} - {signal.default_int_handler}
            self._has_come |= any(map(callable, handlers))
        self._has_come |= not _WARNINGS.isdisjoint(self._read())
        return self._has_come

    def _read(self) -> bytes:
        numbers = b""
        with contextlib.suppress(BlockingIOError):
            while more := self._reader.recv(4096):
                numbers += more
        return numbers

    def _replace(self, descriptor: int) -> bool:
        """Returns whether that was the process's. Any other is left in its place."""
        if threading.current_thread() is not threading.main_thread():
            return False
        found = signal.set_wakeup_fd(self._writer.fileno(), warn_on_full_buffer=False)
        if found != descriptor:
            signal.set_wakeup_fd(found, warn_on_full_buffer=False)
        return found == descriptor


@functools.cache
def _sockets_of(_pid: int) -> tuple[socket.socket, socket.socket]:
    """They are never closed, or a signal might be written into a file that has got that number."""
    reader, writer = socket.socketpair(type=socket.SOCK_STREAM | socket.SOCK_NONBLOCK)

    def leave_out_child() -> None:
        """A pool ends its workers by a signal, which is not the job's."""
        if (found := signal.set_wakeup_fd(-1)) != writer.fileno():
            signal.set_wakeup_fd(found, warn_on_full_buffer=False)

    os.register_at_fork(after_in_child=leave_out_child)
    return reader, writer


def before_exit(function: Callable[[], None]) -> None:
    """Unlike with `atexit`, threads can still be started then, which an inquest needs."""
    threading._register_atexit(function)  # type: ignore[attr-defined]


def fail_at_exit(all_end: Callable[[], object], why: str) -> None:
    """Lets the script run to its end on all ranks. Then one that has a `why` exits with 1.

    A launcher would kill the others at once. The C library sets the code, as Python cannot without
    skipping its own handlers, such as those that flush a script's logs.
    """
    pid = os.getpid()

    def end() -> None:
        if os.getpid() != pid:
            return
        if not hasattr(sys, "last_value"):  # The others may be waiting for this rank to die.
            all_end()
        if why:
            logging.getLogger("replayaudit").error(why)
            _replace_code_if_forked()
            libc = ctypes.CDLL(None)
            at_exit = libc["__cxa_atexit"]  # The last runs first.
            at_exit(libc._exit, ctypes.c_void_p(1), None)
            at_exit(libc.fflush, None, None)

    try:
        before_exit(end)
    except RuntimeError:  # The script has ended already.
        end()


def _replace_code_if_forked() -> None:
    """A process that `multiprocessing` has forked ends by `os._exit`, which runs no handler."""
    if multiprocessing.parent_process():
        leave = os._exit
        os._exit = lambda status: leave(status or 1)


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
