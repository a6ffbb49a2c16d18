"""Chooses the micro-batches that are replayed as a spot check, without any alarm.

Steps are divided into windows, and one random step of each window has a sample. All ranks replay in
that same step. If each chose its own, some rank would be replaying in every step, and the whole job
would wait for it.

While every step is verified bit for bit, a sample only guards the checks, and can be rarer.
"""

import math
from dataclasses import dataclass

from replayaudit.digest import draw

MAX_WINDOW_STEPS = 50
#: The steps from one sample to the next while all are verified. It is prime, so that the samples do
#: not keep missing a fault that has a period of its own.
VERIFIED_PERIOD_STEPS = 199


@dataclass(frozen=True, slots=True)
class Sample:
    """What to replay in one step: the numbers of the micro-batches, and who replays whose."""

    parts: list[int]
    pairing: int  #: for `Roster.audited_by`


class Sampling:
    """The schedule. It depends only on the run's key and settings, so all ranks agree on it."""

    def __init__(self, key: bytes, micro_batches: int, share: float, checkpoint_every: int) -> None:
        self._key, self._micro_batches, self._period = key, micro_batches, checkpoint_every
        self._share_asked = share
        wanted = share * micro_batches  # replays a step
        self._parts = max(1, math.ceil(wanted - 1e-9))
        self._window_steps = MAX_WINDOW_STEPS
        if wanted > 0:
            self._window_steps = min(MAX_WINDOW_STEPS, round(self._parts / wanted))
        self.share = self._parts / (self._window_steps * micro_batches)

    def for_micro_batches(self, count: int) -> "Sampling":
        """The schedule of a step with this many, since a job may change its batch size."""
        same = count == self._micro_batches
        return self if same else Sampling(self._key, count, self._share_asked, self._period)

    def at(self, step: int, verified: bool = False) -> Sample | None:
        """The sample of `step`, if it has one. `verified` says that all earlier steps are clean."""
        if verified and not self._share_asked:
            due = (step + draw(self._key, "phase")) % VERIFIED_PERIOD_STEPS == 0
        else:
            due = self._is_drawn_in_window(step)
        if not due:
            return None
        order = sorted(range(self._micro_batches), key=lambda part: draw(self._key, step, part))
        return Sample(order[: self._parts], draw(self._key, "pairing", step))

    def _is_drawn_in_window(self, step: int) -> bool:
        """A checkpoint cuts its window short."""
        into_period = (step - 1) % self._period
        into_window = into_period % self._window_steps
        length = min(self._window_steps, self._period - (into_period - into_window))
        return draw(self._key, "step", step - into_window) % length == into_window
