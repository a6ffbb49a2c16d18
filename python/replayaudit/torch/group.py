"""The audit's collectives on torch.distributed."""

import contextlib
from collections.abc import Iterator, Sequence
from datetime import timedelta
from typing import Any

import numpy as np
import torch
import torch.distributed as dist

from replayaudit.job import Array, Copy, Hop, PeerLostError
from replayaudit.tally import MAX_FIELDS

_LENGTH_BYTES = 8


class GlooGroup:
    """A `replayaudit.Group` of all ranks. It is gloo's, so a tally never waits for a GPU."""

    def __init__(self, deadline_s: float) -> None:
        if not dist.is_initialized():
            raise ValueError("call torch.distributed.init_process_group before the audit starts")
        self.rank, self.size = dist.get_rank(), dist.get_world_size()
        with peers():
            self.raw: Any = dist.new_group(backend="gloo", timeout=timedelta(seconds=deadline_s))
        self._trace: tuple[list[Hop], list[Copy]] = [], []

    def gather(self, item: bytes) -> Sequence[bytes]:
        """PyTorch's object collectives unpickle what peers send, so these three use tensors."""
        with peers():
            rows = self._rows(len(item), self.size)
            dist.all_gather(rows, _pack(item, rows[0].numel()), self.raw)
        return list(map(_unpack, rows))

    def collect(self, item: bytes) -> Sequence[bytes]:
        """Gives rank 0 every rank's item, and the others none."""
        with peers():
            mine, *rows = self._rows(len(item), 1 + self.size * (self.rank == 0))
            dist.gather(_pack(item, mine.numel()), rows or None, 0, self.raw)
        return list(map(_unpack, rows))

    def scatter(self, items: Sequence[bytes]) -> bytes:
        """Gives each rank its own of rank 0's items."""
        with peers():
            [mine] = self._rows(max(map(len, items), default=0), 1)
            dist.scatter(mine, [_pack(item, mine.numel()) for item in items] or None, 0, self.raw)
        return _unpack(mine)

    def tally(self, phase: int, words: Array) -> Array:
        """A rank in another phase spoils the tally's check word, so `phase` need not be sent."""
        # Gloo aborts the process if lengths differ, so all tallies have the same.
        total = np.zeros(2 * MAX_FIELDS + 2, np.int64)
        total[: len(words)] = words
        with peers():
            dist.all_reduce(torch.from_numpy(total), group=self.raw)
        return total[: len(words)]

    def exchange(self, step: int, gradient: Array) -> Array:
        """Each rank sums one share. An all-reduce would hide who summed and who passed on what."""
        cuts = [gradient.size * rank // self.size for rank in range(self.size + 1)]
        shares = np.diff(cuts).tolist()
        mine = [shares[self.rank]] * self.size
        pieces = list(self._swap(gradient.reshape(-1), shares, mine).reshape(self.size, mine[0]))
        total = self._swap(np.tile(self.add(pieces), self.size), mine, shares)
        hop = Hop(received=pieces, sent=total[cuts[self.rank] : cuts[self.rank + 1]])
        others = (rank for rank in range(self.size) if rank != self.rank)
        self._trace = [hop], [Copy(rank, cuts[rank], cuts[rank + 1]) for rank in others]
        return total

    def add(self, pieces: Sequence[Array]) -> Array:
        return np.asarray(np.sum(pieces, 0, pieces[0].dtype))

    def trace(self) -> tuple[Sequence[Hop], Sequence[Copy]]:
        return self._trace

    def _rows(self, size_bytes: int, count: int) -> list[torch.Tensor]:
        """Buffers with room for the longest item of any rank, and its length."""
        longest = torch.tensor([size_bytes], device="cpu")
        dist.all_reduce(longest, dist.ReduceOp.MAX, self.raw)
        return list(torch.from_numpy(np.zeros((count, _LENGTH_BYTES + int(longest)), np.uint8)))

    def _swap(self, values: Array, sent_sizes: list[int], received_sizes: list[int]) -> Array:
        received = np.empty(sum(received_sizes), values.dtype)
        buffers = torch.from_numpy(received), torch.from_numpy(values)
        with peers():
            dist.all_to_all_single(*buffers, received_sizes, sent_sizes, self.raw)
        return received


def _pack(item: bytes, size_bytes: int) -> torch.Tensor:
    row = (len(item).to_bytes(_LENGTH_BYTES, "little") + item).ljust(size_bytes, b"\0")
    return torch.frombuffer(bytearray(row), dtype=torch.uint8)


def _unpack(row: torch.Tensor) -> bytes:
    data = row.numpy().tobytes()
    return data[_LENGTH_BYTES:][: int.from_bytes(data[:_LENGTH_BYTES], "little")]


@contextlib.contextmanager
def peers() -> Iterator[None]:
    """Gloo reports a lost peer as a plain RuntimeError."""
    try:
        yield
    except RuntimeError as error:
        raise PeerLostError(str(error)) from error
