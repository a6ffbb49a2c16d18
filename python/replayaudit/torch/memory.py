"""The audit is bound by memory. These keep its passes and copies as cheap as the device allows."""

import functools
import os
import threading
from collections.abc import Callable, Sequence
from concurrent.futures import ThreadPoolExecutor
from typing import Any, TypeVar

import torch
from torch import Tensor

T = TypeVar("T")

_SMALLEST_SPARE_BYTES = 1 << 20
_MOST_SPARES = 4

_spares: list[torch.UntypedStorage] = []
_choosing = threading.Lock()


def side_by_side(work: Callable[[Any], T], pieces: Sequence[Any]) -> list[T]:
    """Works on as many threads as the job's own operators use. `work` must release the GIL.

    The caller is one of them, as it is in those operators, so its processor time shows the cost.
    """
    threads = torch.get_num_threads()
    results: list[Any] = [None] * len(pieces)
    places = iter(range(len(pieces)))

    def take_turns() -> None:
        for place in places:
            results[place] = work(pieces[place])

    count = min(threads, len(pieces)) - 1
    helpers = [_pool(threads - 1, os.getpid()).submit(take_turns) for _ in range(count)]
    take_turns()
    for helper in helpers:
        helper.result()
    return results


def scratch_like(tensor: Tensor) -> Tensor:
    """Laid out and aligned alike, since a kernel may choose its order of addition by those."""
    offset, strides = int(tensor.storage_offset()) % 64, tensor.stride()
    span = 1 + sum((size - 1) * stride for size, stride in zip(tensor.shape, strides, strict=True))
    size_bytes = (offset + max(0, span)) * tensor.element_size()
    with _choosing:
        room = _storage(size_bytes, tensor.device)
        return tensor.new_empty(0).set_(room, offset, tensor.shape, strides)


def scratch_copy(tensor: Tensor) -> Tensor:
    return scratch_like(tensor).copy_(tensor) if tensor.is_contiguous() else tensor.clone()


def _storage(size_bytes: int, device: torch.device) -> torch.UntypedStorage:
    """On a CPU most of the cost of a large copy is its page faults, so a few are used again."""
    if device.type != "cpu" or size_bytes < _SMALLEST_SPARE_BYTES:
        return torch.UntypedStorage(size_bytes, device=device)
    idle = [i for i, each in enumerate(_spares) if torch._C._storage_Use_Count(each._cdata) == 1]
    for place in idle:
        if _spares[place].nbytes() >= size_bytes:
            return _spares[place]
    fresh = torch.UntypedStorage(size_bytes, device=device)
    if idle:
        _spares[idle[0]] = fresh
    elif len(_spares) < _MOST_SPARES:
        _spares.append(fresh)
    return fresh


@functools.lru_cache(1)
def _pool(threads: int, process: int) -> ThreadPoolExecutor:
    """A forked process has none of its parent's threads."""
    return ThreadPoolExecutor(threads)
