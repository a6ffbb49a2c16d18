"""A tally that travels beside the gradient's last sums, so that no rank waits in a quiet step.

A rank posts it once it has its last weight's gradient, and a thread serves the tree. It has all of
the update before, and one sign for all that the rank has seen of this gradient. If any rank gives a
sign, the usual tally follows, and all goes on as if there had been no early one. Otherwise the
update goes ahead, and untold.py has the rest. See journal/the-wait-in-a-quiet-step.md.
"""

import queue
import threading
from collections.abc import Callable
from concurrent.futures import Future
from typing import Any, TypeVar

from replayaudit.digest import digest
from replayaudit.group.tally import Tally
from replayaudit.group.tree import TreeGroup
from replayaudit.group.world import World

T = TypeVar("T")
Fields = dict[str, int]

#: A smaller job waits little for its tally. So it does, and a wrong sum costs it no step.
MIN_RANKS = 16
#: If the usual tally shows that a sign was for nothing, it comes alone for so many steps.
PAUSE_STEPS = 100
_LANE = "early"


class EarlyTally:
    """All ranks `open` it in the same steps, and `read` it before they take another tally."""

    def __init__(self, world: World) -> None:
        self._lane = world.side_channel.lane(_LANE, stays_connected=True)
        self._tally = Tally(TreeGroup(self._lane), self._lane, digest(world.key, _LANE))
        self._work = queue.SimpleQueue[tuple[Callable[[], Any], Future[Any]] | None]()
        self._thread: threading.Thread | None = None
        self._fields: Callable[[bool], Fields] | None = None
        self._sums: Future[Fields] | None = None
        #: What this rank has posted.
        self.mine: Fields = {}

    def open(self, fields: Callable[[bool], Fields]) -> None:
        """`fields` is told whether the rank posts in time. If not, it must give a sign."""
        if not self._thread:
            self._thread = threading.Thread(target=self._run, name="replayaudit tally", daemon=True)
            self._thread.start()
        self._in_turn(self._lane.expire_old_posts)
        self._fields = fields

    def post(self, is_in_time: bool = True) -> None:
        """Only the first call counts. It waits for no other rank's gradient."""
        if self._fields:  # If that raises, the script may go on, and the rank must still post.
            self.mine, self._fields = self._fields(is_in_time), None
            self._sums = self.take(self.mine.copy)

    def read(self) -> Fields:
        """It is empty if it was not opened."""
        self.post(is_in_time=False)
        sums, self._sums = self._sums, None
        return sums.result() if sums else {}

    def take(self, fields: Callable[[], Fields]) -> Future[Fields]:
        """Has the thread make those fields, and take their tally. All ranks call it."""
        return self._in_turn(lambda: self._tally.take(**fields()))

    def close(self) -> None:
        self._fields = None
        self._work.put(None)

    def _in_turn(self, work: Callable[[], T]) -> Future[T]:
        self._work.put((work, outcome := Future[T]()))
        return outcome

    def _run(self) -> None:
        while item := self._work.get():
            try:
                item[1].set_result(item[0]())
            except BaseException as error:
                item[1].set_exception(error)
            del item  # It may hold a step's sums.
