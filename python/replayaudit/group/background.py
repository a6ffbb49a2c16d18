"""Work that all ranks do together while training goes on, such as reading a checkpoint back.

Each rank runs it on a thread, with the job's view as it was when the work began. The threads talk
on a lane of the side channel, so the work is written as if training waited for it. It never
uses the job's own collectives, and no step waits for it.
"""

import contextlib
import copy
import logging
import multiprocessing.util
import threading
from collections import deque
from collections.abc import Callable
from concurrent.futures import Future
from dataclasses import replace
from typing import Any, TypeVar

from replayaudit.group.world import World
from replayaudit.job import PeerLostError

T = TypeVar("T")

log = logging.getLogger("replayaudit")
#: For each that has unsettled work, what makes the process wait for that before it exits.
_at_exit: dict["Background", Any] = {}


def join_all() -> None:
    """Waits for all of this process's work, for a script that has ended without a word."""
    for each in list(_at_exit):
        each.join()


class Background:
    """Runs pieces of work in the order in which they were started. Only the job's thread calls it.

    Args:
        world: The job.
        deadline_s: How long the job's thread waits for the work, when it has to.
        set_up: Is called first on each new thread.
    """

    def __init__(self, world: World, deadline_s: float, set_up: Callable[[], None]) -> None:
        self._set_up = set_up
        self._world, self._lane, self._deadline_s = world, world.lane("background"), deadline_s
        self._unsettled: deque[tuple[Future[Any], Callable[[Any], None]]] = deque()
        self._newest: threading.Thread | None = None

    def __len__(self) -> int:
        """How many pieces are yet to be settled. It is the same on every rank."""
        return len(self._unsettled)

    @property
    def busy(self) -> bool:
        """Whether this rank is still at work. Once a tally finds none that is, `settle` is free."""
        return bool(self._newest and self._newest.is_alive())

    def start(self, work: Callable[[World], T], then: Callable[[T], None]) -> None:
        """Begins `work`. `settle` will pass its result to `then`. All ranks call it."""
        world, lane, outcome = self._world, self._lane, Future[T]()
        frozen = replace(world, group=lane.group, side_channel=lane.side_channel, tally=lane.tally)
        frozen.lineage = copy.deepcopy(world.lineage)
        earlier = [each for each, _ in self._unsettled]
        arguments, name = (self._set_up, work, frozen, earlier, outcome), "replayaudit checkpoint"
        # A daemon, so that storage that hangs cannot keep a failed job from exiting.
        self._newest = threading.Thread(target=_run, args=arguments, name=name, daemon=True)
        self._newest.start()
        if not self._unsettled:
            # Unlike `atexit`, this also runs in a worker that `multiprocessing` has started.
            _at_exit[self] = multiprocessing.util.Finalize(None, self.join, exitpriority=0)
        self._unsettled.append((outcome, then))

    def join(self) -> None:
        """Waits for this rank's work, unless the group has broken. A rank may call it alone.

        If the work outlasts the deadline, that breaks the group.
        """
        if self._newest and not self._world.side_channel.closed:
            self._newest.join(self._deadline_s)
            if self.busy:
                self._world.side_channel.close()

    def settle(self) -> None:
        """Waits for all work, and acts on its results or raises its error. All ranks call it."""
        if not self._unsettled:
            return
        self.join()
        if waits := _at_exit.pop(self, None):
            waits.cancel()
        while self._unsettled:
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
