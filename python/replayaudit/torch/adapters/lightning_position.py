"""Has a restart within an epoch go on with the next batch.

Lightning begins an ordinary loader again there. So a checkpoint gets the random states from which
the epoch's order was drawn. A restart draws it again, and passes over the batches that are done.
"""

from collections.abc import Callable, Mapping
from itertools import islice
from typing import Any

from torch import Tensor

from replayaudit.torch.adapters import lightning_random

#: Under this key a checkpoint has the states, for each of the `_MOMENTS`.
KEY = "replayaudit_epoch_start"
_MOMENTS = _ITERATOR, _FIRST_BATCH = "iterator", "first batch"


class Position:
    """Its wrappers get the original method as their first argument."""

    def __init__(self, trainer: Any) -> None:
        self._trainer, self._is_behind = trainer, False
        #: This rank's random states, just before it made the iterator and drew the first batch.
        self.states: dict[str, dict[str, Tensor]] = {}

    def load(self, checkpoint: Mapping[str, Any]) -> None:
        self.states = saved_for(checkpoint, self._trainer.global_rank)
        self._is_behind = bool(self.states)

    def record(self) -> dict[str, Any]:
        """What to add to a checkpoint. All ranks call it."""
        loop, strategy = self._trainer.fit_loop, self._trainer.strategy
        batches = loop.epoch_loop.batch_progress
        needed = len(self.states) == len(_MOMENTS) and not batches.is_last_batch
        needed = needed and batches.current.ready and not loop._combined_loader._state_dicts()
        if not strategy.reduce_boolean_decision(bool(needed)):
            return {}
        return {KEY: {at: lightning_random.gathered(strategy, self.states[at]) for at in _MOMENTS}}

    def before_first_iterator(self, load_states: Callable[[], None]) -> None:
        load_states()
        self._note(_ITERATOR)

    def begin_epoch(self, begin: Callable[[Any], None], fetcher: Any) -> None:
        loop = self._trainer.fit_loop
        if self._trainer.current_epoch and not (loop.is_resuming or loop.epoch_loop.restarting):
            self._note(_ITERATOR)  # Lightning makes a new one only then.
        begin(fetcher)
        if not (done := loop.epoch_loop.batch_progress.current.ready):
            self._is_behind = False
            self._note(_FIRST_BATCH)
        elif self._is_behind:
            self._is_behind = False
            self._catch_up(fetcher, done)

    def _note(self, moment: str) -> None:
        if not self._is_behind:
            self.states[moment] = lightning_random.current(self._trainer.strategy.root_device)

    def _catch_up(self, fetcher: Any, batches: int) -> None:
        device = self._trainer.strategy.root_device
        now = lightning_random.current(device)
        lightning_random.restore(self.states[_ITERATOR], device)
        iter(fetcher)
        lightning_random.restore(self.states[_FIRST_BATCH], device)
        source = getattr(fetcher, "iterator_wrapper", fetcher)  # if the step takes an iterator
        for _ in islice(iter(source.__next__, None), batches):  # Its own `iter` would begin again.
            pass
        lightning_random.restore(now, device)


def saved_for(checkpoint: Mapping[str, Any], rank: int) -> dict[str, dict[str, Tensor]]:
    moments = checkpoint.get(KEY, {}).items()
    return {at: lightning_random.saved_for(states, rank) for at, states in moments}
