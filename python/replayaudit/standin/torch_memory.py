"""Reads and changes a tensor's memory by address, unnoticed, as a hardware fault would.

No operator runs on the tensor, its version counter stays the same, and nothing here keeps it alive.
"""

import ctypes
from typing import Any

import numpy as np
import torch
from torch import Tensor
from torch.multiprocessing.reductions import StorageWeakRef

from replayaudit.job import Array

_NUMBERS = {torch.float16: "f2", torch.float32: "f4", torch.float64: "f8"}
_NUMBERS |= {torch.int8: "i1", torch.int32: "i4", torch.int64: "i8"}


def tensors_in(value: Any) -> list[Tensor]:
    """This chip's part of each tensor in nested lists, if it has values."""
    if isinstance(value, list | tuple):
        return [tensor for item in value for tensor in tensors_in(item)]
    value = getattr(value, "_local_tensor", value)
    plain = type(value) in (Tensor, torch.nn.Parameter) and value.layout == torch.strided
    return [value] if plain and not value.is_meta and value.numel() else []


def storage_of(tensor: Tensor) -> StorageWeakRef:
    return StorageWeakRef(tensor.untyped_storage())


def span(tensor: Tensor) -> range:
    """The bytes of its storage from its first element to the end of its last."""
    last = sum((n - 1) * stride for n, stride in zip(tensor.shape, tensor.stride(), strict=True))
    first, size = int(tensor.storage_offset()), tensor.element_size()
    return range(first * size, (first + last + 1) * size)


def narrowed(tensor: Tensor, to_bytes: range | None) -> Tensor:
    """The part of a contiguous tensor that lies in these bytes of its storage, if any does."""
    whole, size = span(tensor), tensor.element_size()
    if to_bytes is None or not tensor.is_contiguous():
        return tensor
    start, stop = max(whole.start, to_bytes.start) // size, min(whole.stop, to_bytes.stop) // size
    if not 0 < stop - start < tensor.numel():
        return tensor
    with torch._C._DisableTorchDispatch():
        return tensor.as_strided([stop - start], [1], start)


def address(tensor: Tensor) -> int:
    """Of its first element. PyTorch does not learn that anything may write there."""
    start: int = torch._C._data_address(tensor)  # type: ignore[attr-defined]
    return start + int(tensor.storage_offset()) * tensor.element_size()


def bits(tensor: Tensor) -> Array:
    """The tensor's elements as unsigned integers: on a CPU its own memory, elsewhere a copy."""
    size = tensor.element_size()
    if not tensor.is_cpu:
        with torch._C._DisableTorchDispatch():
            copy = tensor.detach().cpu()
        return bits(copy).copy()
    if not tensor.untyped_storage().nbytes():  # FSDP2 has freed it
        return np.zeros(0, "u1")
    shape, strides = tensor.shape, [stride * size for stride in tensor.stride()]
    span = size + sum((length - 1) * stride for length, stride in zip(shape, strides, strict=True))
    memory = (ctypes.c_char * span).from_address(address(tensor))
    return np.ndarray(shape, f"u{min(size, 8)}", memory, strides=strides)  # type: ignore[arg-type]


def read(tensor: Tensor) -> Array:
    """A copy of its values. NumPy has no bfloat16, which is the upper half of a float32."""
    words: Array = np.array(bits(tensor), order="C", ndmin=1)
    if tensor.dtype == torch.bfloat16:
        return np.asarray(words.astype("u4") << 16).view("f4")
    return words.view(_NUMBERS[tensor.dtype]) if tensor.dtype in _NUMBERS else words


def first_bytes(tensor: Tensor, rounded_to: torch.dtype | None = None) -> bytes:
    """Of its first few elements in memory, as they are or as they would be in another type."""
    words = bits(tensor)
    by_stride = words.transpose(np.argsort(words.strides, kind="stable")[::-1])
    first = by_stride.flat[:8]
    if rounded_to is None:
        return first.tobytes()
    with torch._C._DisableTorchDispatch():
        rounded = torch.from_numpy(first).view(tensor.dtype).to(rounded_to)
    return bits(rounded).tobytes()


def write(tensor: Tensor, values: Array) -> bool:
    """Stores what `read` gave, changed. Tells whether any bit differs."""
    words, memory = values.view(f"u{values.itemsize}"), bits(tensor)
    if tensor.dtype == torch.bfloat16:
        words = (words >> 16).astype("u2")
    words = words.reshape(memory.shape)
    differs = words != memory
    np.copyto(memory, words, where=differs)
    if not tensor.is_cpu:
        with torch._C._DisableTorchDispatch():
            tensor.data.copy_(torch.from_numpy(memory).view(tensor.dtype))
    return bool(differs.any())


class Place:
    """Where a tensor lies. It does not keep that memory from being freed."""

    def __init__(self, tensor: Tensor) -> None:
        self._storage, self._size = storage_of(tensor), tensor.untyped_storage().nbytes()
        self._dtype = tensor.dtype
        self._layout = tensor.storage_offset(), tensor.shape, tensor.stride()

    def find(self) -> Tensor | None:
        """Another tensor over the same memory, unless that has been freed."""
        storage = torch.UntypedStorage._new_with_weak_ptr(self._storage.cdata)
        if storage is None or storage.nbytes() < self._size:
            return None
        with torch._C._DisableTorchDispatch():
            alias = torch.empty(0, dtype=self._dtype, device=storage.device)
            return alias.set_(storage, *self._layout)
