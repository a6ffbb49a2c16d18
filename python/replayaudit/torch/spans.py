"""Which bytes of its storage a tensor covers."""

import torch
from torch import Tensor

from replayaudit.torch.prints import unwatched

Span = tuple[int, int]


def span_of(tensor: Tensor) -> Span:
    """The bytes of its storage between a tensor's first element and its last."""
    reach = sum((size - 1) * step for size, step in zip(tensor.shape, tensor.stride(), strict=True))
    start = int(tensor.storage_offset()) * tensor.element_size()
    return start, start + (reach + 1) * tensor.element_size() * bool(tensor.numel())


def is_dense(tensor: Tensor) -> bool:
    """Whether every byte of its span is one of its own."""
    if tensor.is_contiguous():
        return True
    reach = 1
    for step, size in sorted(zip(tensor.stride(), tensor.shape, strict=True)):
        if size > 1 and step > reach:
            return False
        reach += (size - 1) * step
    return True


def bytes_of(tensor: Tensor, span: Span) -> Tensor:
    with unwatched():
        raw = torch.empty(0, dtype=torch.uint8, device=tensor.device)
        return raw.set_(tensor.untyped_storage(), span[0], [span[1] - span[0]], [1])


def gaps(known: list[Span], wanted: Span) -> list[Span]:
    found, (start, stop) = [], wanted
    for low, high in known:
        if start < min(low, stop):
            found.append((start, min(low, stop)))
        start = max(start, high)
    return [*found, (start, stop)] if start < stop else found


def union(known: list[Span], new: Span) -> list[Span]:
    merged: list[Span] = []
    for low, high in sorted([*known, new]):
        if merged and low <= merged[-1][1]:
            merged[-1] = merged[-1][0], max(high, merged[-1][1])
        else:
            merged.append((low, high))
    return merged
