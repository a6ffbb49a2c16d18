"""Shows a follower the operators of the threads that a script starts, such as a loader's.

A dispatch mode reaches only the thread that enters it, so each of these gets its own as it starts.
"""

import functools
import os
import threading
from collections.abc import Callable
from types import FrameType
from typing import Any

from replayaudit.torch import internals
from replayaudit.torch.capture.call import Call
from replayaudit.torch.capture.following import Follower
from replayaudit.torch.kernels.fingerprint import is_wrapper
from replayaudit.torch.kernels.operator import operator_of

#: The follower, and a function that says whether it wants a thread that its caller starts.
_wanted: list[tuple[Follower, Callable[[], bool]]] = []


def follow(follower: Follower, is_wanted: Callable[[], bool]) -> None:
    """Takes the place of any earlier follower."""
    _wrap_start()
    _wanted[:] = [(follower, is_wanted)]


def stop(follower: Follower) -> None:
    _wanted[:] = [each for each in _wanted if each[0] != follower]


class _Mode(internals.TorchDispatchMode):
    supports_higher_order_operators = True

    @classmethod
    def ignore_compile_internals(cls) -> bool:
        return True

    @internals.hidden_from_dynamo
    def __torch_dispatch__(self, func: Any, types: Any, args: Any = (), kwargs: Any = None) -> Any:
        if any(map(is_wrapper, types)):
            return NotImplemented
        run = functools.partial(func, *args, **kwargs or {})
        for follower, _ in _wanted[:] if isinstance(func, internals.OpOverload) else ():
            return follower(Call(operator_of(func), args, kwargs or {}), run)
        return run()


@functools.cache
def _wrap_start() -> None:
    start = threading.Thread.start

    @functools.wraps(start)
    def followed(thread: threading.Thread) -> None:
        if any(is_wanted() for _, is_wanted in _wanted[:]):
            vars(thread)["run"] = functools.partial(_run, thread, thread.run)
        start(thread)

    threading.Thread.start = followed  # type: ignore[method-assign,assignment]
    os.register_at_fork(after_in_child=_wanted.clear)


def is_wrapper_frame(frame: FrameType) -> bool:
    """Whether it only follows a thread, which is the script's though its stack begins here."""
    return frame.f_code is _run.__code__


def _run(thread: threading.Thread, run: Callable[[], None]) -> None:
    del vars(thread)["run"]
    internals.push_mode(_Mode())  # type: ignore[no-untyped-call]
    try:
        run()
    finally:
        internals.pop_mode()
