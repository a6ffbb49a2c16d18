"""Fingerprints of tensors, taken on their own device without waiting for it."""

import contextlib
import ctypes
import functools
from collections.abc import Iterator
from contextlib import AbstractContextManager
from typing import Any, cast

import torch
import xxhash
from torch import Tensor
from torch.distributed.tensor import DTensor

from replayaudit.digest import draw
from replayaudit.torch.fusing import fused
from replayaudit.torch.memory import side_by_side

#: A number, or one that is still on the device. `resolve` turns the second kind into the first.
Print = int | Tensor
#: A tensor, and a wrong print that this chip took of it.
Slip = tuple[Tensor, Print]

_PIECE_BYTES = 4 << 20
_ROW_WORDS = 4096
_CHUNK_ROWS = 1 << 14
_WORD = {1: torch.uint8, 2: torch.int16}
_slips: list[Slip] | None = None  # not per thread, because a backward pass may run on another


def unwatched() -> AbstractContextManager[Any]:
    """Keeps the audit's own operators out of every dispatch mode."""
    return torch._C._DisableTorchDispatch()


def local(tensor: Tensor) -> Tensor:
    """The part of a tensor that this chip holds."""
    return tensor._local_tensor if isinstance(tensor, DTensor) else tensor


def is_wrapper(kind: type[Tensor]) -> bool:
    """Whether tensors of this class hand their operators on to others, as a DTensor does."""
    return kind.__torch_dispatch__ is not Tensor.__torch_dispatch__


def tensors_in(value: Any) -> Iterator[Tensor]:
    if isinstance(value, Tensor):
        yield value
    elif isinstance(value, list | tuple):
        for item in value:
            yield from tensors_in(item)


@contextlib.contextmanager
def careful() -> Iterator[list[Slip]]:
    """Within this a print is the best of three, since the chip that takes it may be faulty.

    Gives a list that will hold the first print to be outvoted, if that happens on a CPU.
    """
    global _slips
    outer, _slips = _slips, []
    try:
        yield _slips
    finally:
        _slips = outer


def fingerprint(tensor: Tensor) -> Print:
    """Depends on every bit and its place. Prints compare only within one type of device."""
    if _slips is None:
        return _fingerprint(tensor)
    with unwatched():
        tensor = local(tensor).detach().clone()  # which no collective can still be writing
        first, second = _fingerprint(tensor), _fingerprint(tensor)
        if isinstance(first, Tensor):
            return torch.where(first == second, first, _fingerprint(tensor))
    if first == second:
        return first
    third = _fingerprint(tensor)
    if not _slips and tensor.layout == torch.strided:
        _slips.append((tensor, second if first == third else first))
    return third


def _fingerprint(tensor: Tensor) -> Print:
    with unwatched():
        tensor = local(tensor).detach()
        tensor = (tensor if tensor.layout == torch.strided else tensor.to_dense()).contiguous()
        if tensor.is_cpu or not tensor.numel():
            return _on_host(host_bytes(tensor))
        words = tensor.reshape(-1).as_strided([tensor.numel()], [1])
        words = words.view(_WORD.get(tensor.element_size(), torch.int32))
        return _on_device(words)


def host_bytes(tensor: Tensor) -> memoryview:
    """The bytes of a contiguous CPU tensor, for as long as the tensor lives."""
    if not tensor.numel():
        return memoryview(b"")
    return memoryview((ctypes.c_ubyte * tensor.nbytes).from_address(tensor.data_ptr()))


def packed(tensors: list[Tensor]) -> bytes:
    """Their values, for another chip to `overwrite` its own with."""
    with unwatched():
        copies = [tensor.detach().cpu().contiguous() for tensor in tensors]
    return b"".join(map(host_bytes, copies))


def overwrite(tensors: list[Tensor], values: bytes) -> None:
    start = 0
    with unwatched():
        for tensor in filter(Tensor.numel, tensors):
            raw = bytearray(values[start : start + tensor.nbytes])
            tensor.data.copy_(torch.frombuffer(raw, dtype=tensor.dtype).view(tensor.shape))
            start += tensor.nbytes


def resolve(*lists: list[Print]) -> None:
    """Brings prints to the host, in place. This is the step's one wait for the device."""
    places = [
        (each, i) for each in lists for i, item in enumerate(each) if isinstance(item, Tensor)
    ]
    if places:
        with unwatched():
            values = [torch.as_tensor(each[i]) for each, i in places]
            device = next((value.device for value in values if not value.is_cpu), "cpu")
            stack = torch.stack([v.to(device, torch.int64, non_blocking=True) for v in values])
            for (each, i), value in zip(places, stack.tolist(), strict=True):
                each[i] = value


def combine(prints: list[Print]) -> int:
    """One number for a list of resolved prints."""
    return draw(*map(int, prints))


def _on_host(raw: memoryview) -> int:
    if len(raw) <= _PIECE_BYTES:
        return xxhash.xxh3_64_intdigest(raw)
    pieces = [raw[start : start + _PIECE_BYTES] for start in range(0, len(raw), _PIECE_BYTES)]
    return draw(*side_by_side(xxhash.xxh3_64_intdigest, pieces))


def _on_device(words: Tensor) -> Tensor:
    """Sums the words modulo 2^64, each times an odd weight for its row and one for its column."""
    columns, rows = _weights(words.device)
    total, *others = (
        fused(_weighted_sum, chunk, columns, rows)[0]
        for chunk in words.split(_ROW_WORDS * _CHUNK_ROWS)
    )
    for other in others:
        total = total * rows[-1] + other
    return cast(Tensor, total)


def _weighted_sum(words: Tensor, columns: Tensor, rows: Tensor) -> tuple[Tensor]:
    whole = len(words) // _ROW_WORDS
    body, rest = words[: whole * _ROW_WORDS], words[whole * _ROW_WORDS :]
    total = (rest * columns[: len(rest)]).sum() if len(rest) else 0
    if whole:
        total += ((body.view(whole, -1) * columns).sum(1) * rows[:whole]).sum()
    return (cast(Tensor, total),)


@functools.cache
def _weights(device: torch.device) -> tuple[Tensor, Tensor]:
    odd = [draw("weight", i) * 4 + 1 for i in range(_ROW_WORDS + _CHUNK_ROWS + 1)]
    weights = torch.tensor(odd, device=device)
    return weights[:_ROW_WORDS], weights[_ROW_WORDS:]
