"""Has a restart within an epoch go on with the next batch.

Lightning begins an ordinary loader again there. So a checkpoint gets the random states from which
the epoch's order was drawn. A restart draws it again, and passes over the batches that are done.

A script may resume its data by itself, as from its DataModule's state. So the checkpoint also has a
digest of the epoch's first batch, and nothing is passed over unless the loader gives that again.
"""

import os
from collections.abc import Callable, Iterator, Mapping
from itertools import chain, islice
from typing import Any

import numpy as np
import torch
from torch import Tensor
from torch.utils.data import DataLoader, IterableDataset, SequentialSampler

from replayaudit.digest import digest
from replayaudit.torch.adapters import lightning_random
from replayaudit.torch.checkpoint.state import fingerprint_of
from replayaudit.torch.internals import is_plain, unwatched

#: Under this key a checkpoint has the states, for each of the `_MOMENTS`.
KEY = "replayaudit_epoch_start"
_MOMENTS = _ITERATOR, _FIRST_BATCH = "iterator", "first batch"
#: It has that digest among them, in the form of a state.
_DIGEST = "digest"
#: How deep in a batch its values are looked for.
_MAX_DEPTH = 5


class Position:
    """Its wrappers get the original method as their first argument."""

    def __init__(self, trainer: Any) -> None:
        self._trainer, self.is_behind = trainer, False
        #: This rank's random states, just before it made the iterator and drew the first batch.
        self.states: dict[str, dict[str, Tensor]] = {}

    def load(self, checkpoint: Mapping[str, Any]) -> None:
        self.states = saved_for(checkpoint, self._trainer.global_rank)
        self.is_behind = bool(self.states)

    def record(self) -> dict[str, Any]:
        """What to add to a checkpoint. All ranks call it."""
        loop, strategy = self._trainer.fit_loop, self._trainer.strategy
        batches = loop.epoch_loop.batch_progress
        needed = self.states.keys() >= {*_MOMENTS} and not batches.is_last_batch
        needed = needed and batches.current.ready and not loop._combined_loader._state_dicts()
        if not strategy.reduce_boolean_decision(bool(needed)):
            return {}
        states = sorted(self.states.items())
        return {KEY: {at: lightning_random.gathered(strategy, each) for at, each in states}}

    def before_first_iterator(self, load_states: Callable[[], None]) -> None:
        load_states()
        if self.is_behind:
            lightning_random.restore(self.states[_ITERATOR], self._trainer.strategy.root_device)
        self._note(_ITERATOR)

    def begin_epoch(self, begin: Callable[[Any], None], fetcher: Any) -> None:
        loop = self._trainer.fit_loop
        if self._trainer.current_epoch and not (loop.is_resuming or loop.epoch_loop.restarting):
            self._note(_ITERATOR)  # Lightning makes a new one only then.
        begin(fetcher)
        if not (done := loop.epoch_loop.batch_progress.current.ready):
            self.is_behind = False
            self._note(_FIRST_BATCH)
            self.states[_DIGEST] = _digest_of(None)
            if ahead := getattr(fetcher, "batches", None):
                self._note_first(ahead[0])
            else:
                rest = iter(fetcher.iterator.__next__, None)  # Its own `iter` would begin again.
                fetcher.iterator = chain(map(self._note_first, islice(rest, 1)), rest)
        elif self.is_behind:
            self.is_behind = False
            self._catch_up(fetcher, done)

    def _note(self, moment: str) -> None:
        if not self.is_behind:
            self.states[moment] = lightning_random.current(self._trainer.strategy.root_device)

    def _note_first(self, drawn: Any) -> Any:
        self.states[_DIGEST] = _digest_of(drawn[0])
        return drawn

    def _catch_up(self, fetcher: Any, batches: int) -> None:
        device = self._trainer.strategy.root_device
        now = lightning_random.current(device)
        loaders, epoch = fetcher.combined_loader.flattened, self._trainer.current_epoch
        is_sure = all(_surely_begins_again(each, epoch) for each in loaders)
        if _DIGEST in self.states and not (is_sure or self._begins_again(fetcher)):
            return
        if _is_current(now, device):  # The look has drawn nothing.
            lightning_random.restore(self.states[_FIRST_BATCH], device)
        source = getattr(fetcher, "iterator_wrapper", fetcher)  # if the step takes an iterator
        fetcher.fetched -= batches  # Lightning has counted them.
        for _ in islice(iter(source.__next__, None), batches):
            pass
        lightning_random.restore(now, device)

    def _begins_again(self, fetcher: Any) -> bool:
        """If it does not, the fetcher and the generators are as a restart without us has them."""
        device, first = self._trainer.strategy.root_device, self.states[_DIGEST]["cpu"]
        now = lightning_random.current(device)
        matches = first.equal(_peek(fetcher)["cpu"])
        if _is_current(now, device) or self._may_restore_a_stream(fetcher):
            return matches
        # The batch depends on the generators. So look again, with those of the epoch's start.
        now, loader = lightning_random.current(device), fetcher.combined_loader
        own, iterator = dict(vars(fetcher)), loader._iterator
        lightning_random.restore(self.states[_ITERATOR], device)
        iter(fetcher)
        fetcher.fetched = own["fetched"]
        lightning_random.restore(self.states[_FIRST_BATCH], device)
        if not (matches := first.equal(_peek(fetcher)["cpu"])):
            vars(fetcher).update(own)
            loader._iterator = iterator
            lightning_random.restore(now, device)
        return matches

    def _may_restore_a_stream(self, fetcher: Any) -> bool:
        """Another look would cost such a stream a batch."""
        data = self._trainer.datamodule
        sets = (getattr(each, "dataset", None) for each in fetcher.combined_loader.flattened)
        is_stream = any(isinstance(each, IterableDataset) for each in sets)
        return is_stream and bool(data and data.state_dict())


def _surely_begins_again(loader: Any, epoch: int) -> bool:
    """Its first batch may differ all the same, as by what workers drew in earlier epochs.

    A data set that is read in order might have an offset of its own.
    """
    sampler = getattr(loader, "sampler", None)
    inner = getattr(getattr(sampler, "dataset", None), "_sampler", sampler)  # if Lightning wraps it
    parts = loader, inner, getattr(loader, "batch_sampler", None)
    homes = {type(each).__module__.partition(".")[0] for each in parts if each is not None}
    if homes != {"torch"} or not isinstance(loader, DataLoader):
        return False
    shuffles = getattr(inner, "shuffle", not isinstance(inner, SequentialSampler))
    is_indexed = not isinstance(loader.dataset, IterableDataset)
    return is_indexed and bool(shuffles or (epoch and loader.persistent_workers))


def _is_current(states: Mapping[str, Tensor], device: torch.device) -> bool:
    return all(each.equal(states[name]) for name, each in lightning_random.current(device).items())


def _peek(fetcher: Any) -> dict[str, Tensor]:
    """The digest of the batch that it will give next."""
    if not (ahead := getattr(fetcher, "batches", None)):
        rest = iter(fetcher.iterator.__next__, None)
        fetcher.iterator = chain(ahead := list(islice(rest, 1)), rest)
    return _digest_of(ahead[0][0] if ahead else None)


def _digest_of(batch: Any) -> dict[str, Tensor]:
    with unwatched():  # A batch's keys may come from a set, in another order in each process.
        values = digest(*sorted(map(digest, _values_in(batch))))
        return {"cpu": torch.frombuffer(bytearray(values), dtype=torch.uint8)}


def _values_in(batch: Any, depth: int = 0) -> Iterator[bytes | str | int]:
    if isinstance(batch, Tensor):
        yield fingerprint_of(batch.detach()) if is_plain(batch) else 0
    elif isinstance(batch, np.ndarray):
        yield b"" if batch.dtype.hasobject else batch.tobytes()
    elif isinstance(batch, str):
        yield ascii(os.path.basename(batch))  # A restart may have its data in another folder.
    elif depth < _MAX_DEPTH:
        if not isinstance(batch, Mapping | list | tuple):
            batch = getattr(batch, "__dict__", ())
        for each in batch.values() if isinstance(batch, Mapping) else batch:
            yield from _values_in(each, depth + 1)


def saved_for(checkpoint: Mapping[str, Any], rank: int) -> dict[str, dict[str, Tensor]]:
    moments = checkpoint.get(KEY, {}).items()
    return {at: lightning_random.saved_for(states, rank) for at, states in moments}
