"""The audit's collectives on torch.distributed."""

import contextlib
from collections.abc import Iterator, Sequence
from datetime import timedelta
from typing import Any

import numpy as np
import torch
import torch.distributed as dist

from replayaudit.job import Array, PeerLostError
from replayaudit.tally import MAX_FIELDS


class GlooGroup:
    """A `replayaudit.Group` of all ranks. It is gloo's, so a tally never waits for a GPU."""

    def __init__(self, deadline_s: float) -> None:
        if not dist.is_initialized():
            raise ValueError("call torch.distributed.init_process_group before the audit starts")
        self.rank, self.size = dist.get_rank(), dist.get_world_size()
        with peers():
            self.raw: Any = dist.new_group(backend="gloo", timeout=timedelta(seconds=deadline_s))
        self._total: Array = np.empty(0)

    def gather(self, item: bytes) -> Sequence[bytes]:
        items = [b""] * self.size
        with peers():
            dist.all_gather_object(items, item, self.raw)
        return items

    def tally(self, phase: int, words: Array) -> Array:
        """A rank in another phase spoils the tally's check word, so `phase` need not be sent."""
        # Gloo aborts the process if lengths differ, so all tallies have the same.
        total = np.zeros(2 * MAX_FIELDS + 2, np.int64)
        total[: len(words)] = words
        return self._sum(total)[: len(words)]

    def exchange(self, step: int, gradient: Array) -> Array:
        if self._total.size != gradient.size:
            self._total = np.empty(gradient.size, gradient.dtype)
        self._total[:] = gradient.reshape(-1)
        return self._sum(self._total)

    def trace(self) -> None:
        """Gloo does not say which rank summed what."""

    def _sum(self, values: Array) -> Array:
        with peers():
            dist.all_reduce(torch.from_numpy(values), group=self.raw)
        return values


@contextlib.contextmanager
def peers() -> Iterator[None]:
    """Gloo reports a lost peer as a plain RuntimeError."""
    try:
        yield
    except RuntimeError as error:
        raise PeerLostError(str(error)) from error
