"""A gradient that is far larger than usual has its step sampled, before the update.

In a large job some sound rank trips any fixed rule in every step. So the bar rises after each false
alarm and sinks slowly, which keeps these samples as rare as `share`.
"""

import math
from collections.abc import Mapping

#: The lowest bar, as a multiple of a gradient's recent largest value.
MIN_RATIO = 2.0
#: A gradient that is not finite counts as this, so that the bar can rise beyond it too.
MAX_RATIO = 1024.0
#: How much of a gradient's record is left after a step.
_DECAY = 0.98
_WARM_UP_STEPS = 3


class Outliers:
    """The bar is the same on every rank, and the records are each rank's own."""

    def __init__(self, share: float) -> None:
        self._share, self._bar, self._steps = share, MIN_RATIO, 0
        self._records: dict[int, float] = {}

    def alarm(self, largest: Mapping[int, float]) -> bool:
        """`largest` has the largest magnitude in each weight's gradient."""
        records = self._records if self._steps >= _WARM_UP_STEPS else {}
        ratios = (
            min(value / records.get(weight, math.inf), MAX_RATIO) if value < math.inf else MAX_RATIO
            for weight, value in largest.items()
        )
        return max(ratios, default=0) > self._bar

    def learn(self, largest: Mapping[int, float], false_alarm: bool) -> None:
        self._steps += 1
        self._bar = max(MIN_RATIO, self._bar * 2 ** (false_alarm - self._share))
        for weight, value in largest.items():
            if 0 < value < math.inf:
                self._records[weight] = max(value, self._records.get(weight, 0) * _DECAY)
