"""The audit is bound by memory. These keep its passes and copies as cheap as the device allows."""

import ctypes
import functools
import mmap
import os
from collections.abc import Callable, Sequence
from concurrent.futures import ThreadPoolExecutor
from typing import Any, TypeVar

import torch
from torch import Tensor

T = TypeVar("T")

#: From this size on, the C library maps each allocation afresh.
_MAPPED_BYTES = 32 << 20


def side_by_side(work: Callable[[Any], T], pieces: Sequence[Any]) -> list[T]:
    """Works on as many threads as the job's own operators use. `work` must release the GIL."""
    threads = torch.get_num_threads()
    if threads == 1 or len(pieces) == 1:
        return [work(piece) for piece in pieces]
    return list(_pool(threads, os.getpid()).map(work, pieces))


def storage(size_bytes: int, device: torch.device | str) -> torch.UntypedStorage:
    """Not filled, as `torch.empty` is under deterministic kernels, and on huge pages if it can be.

    On small ones, most of the cost of a large copy is the faults that bring them in.
    """
    fresh = torch.UntypedStorage(size_bytes, device=device)
    if (
        fresh.device.type == "cpu"
        and size_bytes >= _MAPPED_BYTES
        and hasattr(mmap, "MADV_HUGEPAGE")
    ):
        start = ctypes.c_void_p(fresh.data_ptr() & -mmap.PAGESIZE)
        ctypes.CDLL(None).madvise(start, ctypes.c_size_t(size_bytes), mmap.MADV_HUGEPAGE)
    return fresh


def blank_like(tensor: Tensor, device: torch.device | str | None = None) -> Tensor:
    """Laid out and aligned alike, since a kernel may choose its order of addition by those."""
    offset, strides = int(tensor.storage_offset()) % 64, tensor.stride()
    span = 1 + sum((size - 1) * stride for size, stride in zip(tensor.shape, strides, strict=True))
    room = storage((offset + max(0, span)) * tensor.element_size(), device or tensor.device)
    return tensor.new_empty(0, device=room.device).set_(room, offset, tensor.shape, strides)


def copy_of(tensor: Tensor, device: torch.device | str | None = None) -> Tensor:
    if tensor.nbytes < _MAPPED_BYTES or not tensor.is_contiguous():
        return tensor.to(device or tensor.device, copy=True)
    return blank_like(tensor, device).copy_(tensor)


@functools.lru_cache(1)
def _pool(threads: int, process: int) -> ThreadPoolExecutor:
    """A forked process has none of its parent's threads."""
    return ThreadPoolExecutor(threads)
