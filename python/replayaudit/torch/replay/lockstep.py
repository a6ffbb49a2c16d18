"""Lets all ranks leave a replay together if the gradient function raises an error on one.

Otherwise they would wait in a collective for that rank, or take its next step's for the replay's.
So each collective of a replay is begun only once a tally has shown that no rank has failed. That
takes time, and only a `report_only` job needs it, since any other ends with the error.
"""

import contextlib
from collections.abc import Callable, Iterator
from typing import Any

from replayaudit.digest import draw
from replayaudit.group.world import World
from replayaudit.job import PeerLostError
from replayaudit.torch import internals
from replayaudit.torch.capture.collectives import OPERATORS
from replayaudit.torch.capture.overrides import Overrides
from replayaudit.torch.screen.exchange import Exchange
from replayaudit.torch.state.training import State


class ReplayError(RuntimeError):
    """Every rank raises it, with no collective under way and the model ready for another run."""


class Lockstep:
    """All ranks make the same calls, in the same order."""

    def __init__(self, world: World, state: State, overrides: Overrides) -> None:
        self._world, self._state, self._overrides = world, state, overrides
        self._patterns, self._failed = list[str](), False

    @contextlib.contextmanager
    def learning(self) -> Iterator[None]:
        """For a step's first run."""
        self._patterns = []
        with self._before_collectives(lambda func: self._patterns.append(OPERATORS[func][0])):
            yield

    @contextlib.contextmanager
    def replaying(self) -> Iterator[list[Exchange]]:
        """Turns an error on any rank into a ReplayError on all, if the job's form allows that.

        The caller puts the replay's exchange in the list.
        """
        exchanges: list[Exchange] = []
        if not self._is_possible():
            yield exchanges
            return
        self._failed, cause = False, None
        try:
            with self._before_collectives(self._wait_for_all):
                yield exchanges
        except PeerLostError:
            raise
        except Exception as error:
            cause = error
        while not self._failed and self._meet(running=False, failed=bool(cause)):
            pass
        if self._failed:
            for each in exchanges:
                each.wait()
            self._recover()
            what = (
                repr(cause) if cause and type(cause) is not ReplayError else "another rank's error"
            )
            raise ReplayError(f"a replay of the gradient ended with {what}") from cause

    def _is_possible(self) -> bool:
        """Ranks that take turns, as a pipeline's do, would wait for each other's tallies."""
        tally, state, mine = self._world.tally, self._state, draw(*self._patterns)
        unfit = "pair" in self._patterns or not all(map(internals.can_be_reset, state.modules))
        unfit |= any(hasattr(each, "main_grad") for each in state.parameters.values())
        sums = tally.take(patterns=mine, unfit=unfit)
        return not sums["unfit"] and tally.unanimous(sums["patterns"], mine)

    def _wait_for_all(self, _: Any) -> None:
        if not self._failed:
            self._meet(running=True, failed=False)
        if self._failed:
            raise ReplayError

    def _meet(self, running: bool, failed: bool) -> bool:
        """Returns whether any rank is still running."""
        sums = self._world.tally.take(running=running, failed=failed)
        self._failed = bool(sums["failed"])
        return bool(sums["running"])

    def _recover(self) -> None:
        for module in self._state.modules:
            internals.reset_fsdp(module)
        for ddp in self._state.ddps:  # A reset makes it broadcast its buckets anew.
            if self._world.tally.take(halfway=internals.is_halfway(ddp))["halfway"]:
                internals.reset_ddp(ddp)

    @contextlib.contextmanager
    def _before_collectives(self, hook: Callable[[Any], None]) -> Iterator[None]:
        self._overrides.before_collective = hook
        try:
            yield
        finally:
            self._overrides.before_collective = None
