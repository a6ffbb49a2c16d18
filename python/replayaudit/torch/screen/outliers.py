"""A gradient that is far larger than usual, and than its peers', has its step sampled.

In a large job some sound rank trips any fixed rule in every step. So the bar rises after each false
alarm and sinks slowly, which keeps these samples as rare as `share`.
"""

import math
from collections.abc import Mapping

from replayaudit.group.world import World

#: The lowest bar, as a multiple of a gradient's recent largest value. See journal/outliers.md.
MIN_RATIO = 6.0
#: A gradient that is not finite counts as this, so that the bar can rise beyond it too.
MAX_RATIO = 1024.0
#: How much of a gradient's record is left after a step.
_DECAY = 0.98
_WARM_UP_STEPS = 3


class Outliers:
    """The bar is the same on every rank, and the records are each rank's own."""

    def __init__(self, world: World, share: float) -> None:
        self._world, self.share, self._bar, self._steps = world, share, MIN_RATIO, 0
        self._records: dict[int, float] = {}

    def alarm(self, largest: Mapping[int, float]) -> bool:
        """`largest` has the largest magnitude in each weight's gradient."""
        return max(self._ratios(largest).values(), default=0) > self._bar

    def stands_out(self, largest: Mapping[int, float]) -> bool:
        """After an alarm: whether the peers' gradients have not grown too. All ranks call it."""
        world, ratios = self._world, self._ratios(largest)
        mine = max((b"%012.6f %d" % (r, weight) for weight, r in ratios.items()), default=b"")
        worst, weight = world.side_channel.all_reduce(mine, max).split()
        own = ratios.get(int(weight))
        sums = world.tally.take(ranks=own is not None, total=round(1000 * max(own or 1, 1)))
        others = sums["total"] / 1000 - float(worst) - (world.group.size - sums["ranks"])
        return sums["ranks"] == 1 or float(worst) > self._bar * others / (sums["ranks"] - 1)

    def learn(self, largest: Mapping[int, float], false_alarm: bool) -> None:
        self._steps += 1
        self._bar = max(MIN_RATIO, self._bar * 2 ** (false_alarm - self.share))
        for weight, value in largest.items():
            if 0 < value < math.inf:
                self._records[weight] = max(value, self._records.get(weight, 0) * _DECAY)

    def _ratios(self, largest: Mapping[int, float]) -> dict[int, float]:
        records = self._records if self._steps >= _WARM_UP_STEPS else {}
        return {
            weight: min(value / records.get(weight, math.inf), MAX_RATIO)
            if value < math.inf
            else MAX_RATIO
            for weight, value in largest.items()
        }
