"""Shows a follower every operator that the script runs outside its micro-batches.

Any `Tracer` tells the follower of its calls. While no other is among the modes, one of its own
lies above those that the audit began under, such as a fault injector's. It lies beneath any that
the script enters later, since leaving a mode removes the topmost.
"""

import contextlib
import os
import threading
from collections.abc import Callable, Iterator
from typing import Any, Protocol

from replayaudit.torch import internals
from replayaudit.torch.capture.call import Call

#: Is given a call, and a function that runs it. It returns the result.
Follower = Callable[[Call, Callable[[], Any]], Any]


class _Mode(Protocol):
    def start(self) -> None: ...
    def stop(self) -> None: ...


class Following:
    """There is one instance, `FOLLOWING`, since a thread has one stack of modes."""

    def __init__(self) -> None:
        #: None while it is held.
        self.follower: Follower | None = None
        self._wanted: tuple[Follower, _Mode] | None = None
        self._on: _Mode | None = None
        self._thread, self._holds, self._tracers = 0, set[object](), 0
        #: How many modes lie beneath its own.
        self._floor = 0

    def begin(self, follower: Follower, tracer: _Mode) -> None:
        """Follows this thread, in place of any earlier follower."""
        self.end()
        self._wanted, self._thread = (follower, tracer), threading.get_ident()
        self._floor = internals.mode_count()
        self._settle()

    @property
    def is_alone(self) -> bool:
        """Whether no other tracer is on, as an update's is."""
        return not self._tracers

    def is_with(self, follower: Follower) -> bool:
        """Whether that follower has this thread's calls."""
        is_wanted = self._wanted and self._wanted[0] == follower
        return bool(is_wanted) and self._thread == threading.get_ident()

    def end(self) -> None:
        self._wanted = None
        self._settle()

    def hold(self, reason: object, is_held: bool = True) -> None:
        """Nothing is followed while any reason holds."""
        (self._holds.add if is_held else self._holds.discard)(reason)
        self._settle()

    @contextlib.contextmanager
    def held(self) -> Iterator[None]:
        """For the audit's own work."""
        self.hold(reason := object(), threading.get_ident() == self._thread or not self._wanted)
        try:
            yield
        finally:
            self.hold(reason, False)

    @contextlib.contextmanager
    def by_another_tracer(self) -> Iterator[None]:
        """Enter and leave it while it is `held`."""
        self._tracers += 1
        try:
            yield
        finally:
            self._tracers -= 1

    def _settle(self) -> None:
        self.follower, tracer = self._wanted if self._wanted and not self._holds else (None, None)
        tracer = None if self._tracers else tracer
        if tracer is not self._on and threading.get_ident() == self._thread:
            with internals.beneath_modes_above(self._floor + bool(self._on)):
                if self._on:
                    self._on.stop()
                self._floor = internals.mode_count()
                if tracer:
                    tracer.start()
            self._on = tracer


FOLLOWING = Following()
os.register_at_fork(after_in_child=FOLLOWING.end)  # A loader's worker would only be slowed.
