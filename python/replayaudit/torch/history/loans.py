"""Gets tensors' bytes from the job to the log's thread, with as few copies as can be.

A GPU's are copied to the host, where memory is not scarce. On a CPU the thread reads the job's own
memory, a piece at a time. Should the job need that back first, only the rest is copied.
"""

import contextlib
import itertools
import mmap
import threading
from collections import deque
from collections.abc import Iterator, Sequence
from operator import attrgetter

import numpy as np
import torch
from torch import Tensor

from replayaudit.torch import internals
from replayaudit.torch.history.device_reader import DeviceReader
from replayaudit.torch.history.differences import Bytes
from replayaudit.torch.kernels import parcel
from replayaudit.torch.kernels.fingerprint import host_bytes

#: The thread takes so much at a time. No more than this is simply copied.
PIECE_BYTES = 4 << 20
#: A copy of this size gets pages of its own. In the heap it would leave a hole that stays.
_MAPPED_BYTES = 1 << 20


def copied_to_host(tensors: Sequence[Tensor]) -> list[Tensor]:
    """Their elements end to end, in few copies. A GPU takes its own time."""
    runs = itertools.groupby(filter(Tensor.numel, tensors), attrgetter("dtype", "device"))
    with internals.unwatched():
        return [_copied(list(run)) for _, run in runs]


def _copied(tensors: list[Tensor]) -> Tensor:
    size_bytes = sum([each.nbytes for each in tensors])
    if not tensors[0].is_cpu or size_bytes < _MAPPED_BYTES:
        return internals.joined(tensors).to("cpu", non_blocking=True)
    room = mmap.mmap(-1, size_bytes, flags=mmap.MAP_PRIVATE)
    with contextlib.suppress(OSError, AttributeError):
        room.madvise(mmap.MADV_HUGEPAGE)
    copy = torch.frombuffer(room, dtype=tensors[0].dtype)
    return torch.cat([each.detach().reshape(-1) for each in tensors], out=copy)


class Loan:
    """Some tensors' elements, end to end. Nothing may write those until `recall`."""

    def __init__(self, tensors: Sequence[Tensor], reader: DeviceReader, lends: bool = True) -> None:
        self.size_bytes = self.unread_bytes = sum([each.nbytes for each in tensors])
        self._is_lent = lends and self.size_bytes > PIECE_BYTES
        self._is_lent = self._is_lent and all(t.is_cpu and t.is_contiguous() for t in tensors)
        self._parts = deque(tensors if self._is_lent else copied_to_host(tensors))
        #: How much of the first part has been read.
        self._at, self._progress, self._arrival = 0, threading.Condition(), reader.mark()

    def read_into(self, target: Bytes) -> None:
        """Fills it with the next bytes."""
        room = target.data
        self.unread_bytes -= len(room)
        with self._arrival(), self._progress:
            while len(room):
                if not parcel.has_memory(part := self._parts[0]):
                    raise ValueError("the script has freed a tensor of its state")
                found = host_bytes(part)[self._at : self._at + len(room)]
                room[: len(found)], room = found, room[len(found) :]
                self._at += len(found)
                if self._at == part.nbytes:
                    self._parts.popleft()
                    self._at = 0
            self._progress.notify()

    def recall(self, patience_s: float = 0) -> None:
        """It waits for the thread only while that reads a piece in every `patience_s`."""
        with self._progress:
            while self._is_lent and any(map(Tensor.numel, self._parts)):
                if not self._progress.wait(patience_s):
                    self._parts, self._is_lent = deque(internals.clones([*self._parts])), False


def together(loans: Sequence[Loan]) -> Iterator[Bytes]:
    """All of their bytes, a piece at a time."""
    rest, size_bytes = deque(loans), sum(each.size_bytes for each in loans)
    for start in range(0, size_bytes, PIECE_BYTES):
        piece = room = np.empty(min(PIECE_BYTES, size_bytes - start), np.uint8)
        while len(room):
            count = min(len(room), rest[0].unread_bytes)
            rest[0].read_into(room[:count])
            room = room[count:]
            if not rest[0].unread_bytes:
                rest.popleft()
        yield piece
