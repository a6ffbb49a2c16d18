"""Work that all ranks do together while training goes on, such as writing a checkpoint.

Each rank runs it on a thread, with the job's view as it was when the work began. The threads talk
on a lane of the side channel, so the work is written as if training waited for it. It never uses
the job's own collectives, and no step waits for it.
"""

import contextlib
import copy
import logging
import threading
from collections import deque
from collections.abc import Callable
from concurrent.futures import Future
from dataclasses import replace
from typing import Any, TypeVar

from replayaudit.digest import digest
from replayaudit.group.tally import Tally
from replayaudit.group.tree import TreeGroup
from replayaudit.group.world import World
from replayaudit.job import PeerLostError

T = TypeVar("T")

#: How long a rank of a broken group waits for its thread, which ends at its next message.
BROKEN_WAIT_S = 2.0
_LANE, _THREAD = "background", "replayaudit checkpoint"

log = logging.getLogger("replayaudit")


def is_current() -> bool:
    """Whether this thread is doing such work."""
    return threading.current_thread().name == _THREAD


class Background:
    """Runs pieces of work in the order in which they were started. Only the job's thread calls it.

    Args:
        world: The job.
        deadline_s: How long the job's thread waits for the work, when it has to.
        set_up: Is called first on each new thread.
    """

    def __init__(self, world: World, deadline_s: float, set_up: Callable[[], None]) -> None:
        self._world, self._deadline_s, self._set_up = world, deadline_s, set_up
        self._lane = world.side_channel.lane(_LANE)
        self._group = TreeGroup(self._lane)
        self._tally = Tally(self._group, self._lane, digest(world.key, _LANE))
        self._unsettled: deque[tuple[Future[Any], Callable[[Any], None]]] = deque()
        self._newest: threading.Thread | None = None
        #: Whether a tally has found no rank `busy` since the last `start`. Then `settle` is free.
        self.has_ended = True

    def __len__(self) -> int:
        """How many pieces are yet to be settled. It is the same on every rank."""
        return len(self._unsettled)

    @property
    def busy(self) -> bool:
        """Whether this rank is still at work."""
        return bool(self._newest and self._newest.is_alive())

    def start(self, work: Callable[[World], T], then: Callable[[T], None]) -> None:
        """Begins `work`. `settle` will pass its result to `then`. All ranks call it."""
        world, outcome = self._world, Future[T]()
        frozen = replace(world, group=self._group, side_channel=self._lane, tally=self._tally)
        frozen.lineage, frozen.failed_sample = copy.deepcopy((world.lineage, world.failed_sample))
        earlier = [each for each, _ in self._unsettled]
        arguments = self._set_up, work, frozen, earlier, outcome
        # A daemon, so that storage that hangs cannot keep a failed job from exiting.
        self._newest = threading.Thread(target=_run, args=arguments, name=_THREAD, daemon=True)
        self._newest.start()
        self._unsettled.append((outcome, then))
        self.has_ended = False

    def join(self) -> None:
        """Waits for this rank's work. A rank may call it alone.

        If the work outlasts the deadline, that breaks the group.
        """
        if self._newest:
            self._newest.join(BROKEN_WAIT_S if self._lane.closed else self._deadline_s)
            if self.busy:
                self._newest = None
                self._lane.close()

    def settle(self) -> None:
        """Waits for all work, and acts on its results or raises its error. All ranks call it."""
        while self._unsettled:
            self.join()
            outcome, then = self._unsettled.popleft()
            if not outcome.done():
                raise PeerLostError(
                    "a checkpoint is unfinished: its storage hangs, or a rank is lost"
                )
            then(outcome.result())


def _run(
    set_up: Callable[[], None],
    work: Callable[[World], T],
    world: World,
    earlier: list[Future[Any]],
    outcome: Future[T],
) -> None:
    lane = world.side_channel
    try:
        set_up()
        for each in earlier:
            each.result()
        lane.expire_old_posts()
        result = work(world)
        # So a rank may exit once its own thread has ended: all others have done their work too.
        with contextlib.suppress(PeerLostError):
            lane.barrier()
    except BaseException as error:
        if not isinstance(error, PeerLostError):
            log.error("replayaudit: a checkpoint has failed in the background: %r", error)
        outcome.set_exception(error)
        lane.close()  # so that the other ranks fail at once
    else:
        outcome.set_result(result)
