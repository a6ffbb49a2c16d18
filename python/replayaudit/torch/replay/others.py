"""Keeps reruns from undoing what the script's other threads and its signals' handlers write."""

import contextlib
import signal
import threading
from collections.abc import Callable, Iterator
from dataclasses import dataclass, field
from functools import partial
from types import FrameType
from typing import Any

#: The key that stands for a closure's variable in its cell.
CELL = "cell_contents"
_SIGNALS = signal.valid_signals()


@dataclass(slots=True)
class Writers:
    """What a walk has found that they may write."""

    #: By `id`: the containers, tensors and generators that their code names.
    contents: dict[int, Any]
    #: By `id`: the dicts, classes and other owners of variables that they reach.
    owners: dict[int, Any]
    #: Whether they may bind a variable of that name there.
    binds: Callable[[str], bool]
    are_threads: bool = True

    def has(self, owner: object, key: str | None) -> bool:
        if key is None:
            return id(owner) in self.contents
        return id(owner) in self.owners and self.binds(key)


@dataclass(slots=True)
class Theirs:
    """All that a step's walks have found. A thread may have ended since one of them."""

    writers: list[Writers] = field(default_factory=list)

    def has(self, owner: object, key: str | None = None, only_threads: bool = False) -> bool:
        """For a variable, or without a `key` for an object's contents."""
        return any(w.has(owner, key) for w in self.writers if w.are_threads or not only_threads)


@dataclass(eq=False)
class _StandIn:
    """A script that swaps its handlers may put one back after its time."""

    call: Callable[..., object] | None
    handler: Callable[..., object]

    def __call__(self, *args: Any) -> object:
        return self.call(self.handler, *args) if self.call else self.handler(*args)


def _in_force(handler: Any) -> Any:
    while isinstance(handler, _StandIn) and not handler.call:
        handler = handler.handler
    return handler


def handlers() -> dict[int, Callable[..., object]]:
    """The script's handlers of signals."""
    found = {number: _in_force(signal.getsignal(number)) for number in _SIGNALS}
    return {n: f for n, f in found.items() if callable(f) and f is not signal.default_int_handler}


def handlers_interrupt() -> bool:
    """Whether they run on this thread. If not, they are like any other thread."""
    return threading.current_thread() is threading.main_thread()


@contextlib.contextmanager
def putting_off_signals() -> Iterator[None]:
    """The handler of a signal that arrives within it runs as it ends."""
    arrived: dict[int, Callable[[], object]] = {}
    try:
        with handling_by(partial(_note, arrived)):
            yield
    finally:
        for handle in arrived.values():
            handle()


@contextlib.contextmanager
def handling_by(stand_in: Callable[..., object]) -> Iterator[None]:
    """Calls it in place of each handler, with that handler and its arguments."""
    real = handlers() if handlers_interrupt() else {}
    stand_ins = {number: _StandIn(stand_in, each) for number, each in real.items()}
    try:
        for number, each in stand_ins.items():
            signal.signal(number, each)
        yield
    finally:
        for number, each in stand_ins.items():
            each.call = None
            # Another thread may end the audit, and cannot set handlers.
            if signal.getsignal(number) is each and handlers_interrupt():
                signal.signal(number, real[number])


def _note(
    arrived: dict[int, Callable[[], object]],
    handler: Callable[..., object],
    number: int,
    frame: FrameType | None,
) -> None:
    arrived[number] = partial(handler, number, frame)
