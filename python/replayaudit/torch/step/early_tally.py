"""A tally that travels beside the gradient's last sums, so that no rank waits in a quiet step.

A rank posts it once it has its last weight's gradient, and a thread serves the tree. It has all of
the update before, and one sign for all that the rank has seen of this gradient. If any rank gives a
sign, the usual tally follows. Otherwise the update goes ahead, and what the ranks have learned
since, above all whether the sums were right, is `Untold` until that update's own tally.
"""

import threading
from collections.abc import Callable
from concurrent.futures import Future
from typing import NamedTuple

from replayaudit.digest import digest
from replayaudit.group.tally import Tally
from replayaudit.group.tree import TreeGroup
from replayaudit.group.world import World
from replayaudit.torch.screen.exchange import Exchange

_LANE = "early"

Fields = dict[str, int]


class Untold(NamedTuple):
    """This rank's fields for a gradient whose update did not wait for them."""

    fields: Fields
    exchange: Exchange


class EarlyTally:
    """All ranks `open` it in the same steps, and `read` it before they take another tally."""

    def __init__(self, world: World) -> None:
        self._lane = world.side_channel.lane(_LANE)
        self._tally = Tally(TreeGroup(self._lane), self._lane, digest(world.key, _LANE))
        self._fields: Callable[[], Fields] | None = None
        self._sums: Future[Fields] | None = None
        #: What this rank has posted.
        self.mine: Fields = {}

    def open(self, fields: Callable[[], Fields]) -> None:
        self._lane.expire_old_posts()
        self._fields = fields

    def post(self) -> None:
        """Only the first call counts. It waits for no other rank."""
        fields, self._fields = self._fields, None
        if fields:
            self.mine, self._sums = fields(), Future()
            threading.Thread(target=self._take, args=(self._sums,), daemon=True).start()

    def read(self) -> Fields:
        """It is empty if it was not opened."""
        self.post()
        sums, self._sums = self._sums, None
        return sums.result() if sums else {}

    def _take(self, sums: Future[Fields]) -> None:
        try:
            sums.set_result(self._tally.take(**self.mine))
        except BaseException as error:
            sums.set_exception(error)
