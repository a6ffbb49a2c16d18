"""Notices a tensor that changes at rest: its fingerprint is held until its next use.

A change is a fault only if no software can have written there. Every writer, be it an operator,
NumPy or an extension, must first ask PyTorch for a writable pointer, and that clears the storage's
copy-on-write flag. So a held tensor has that flag set (nothing is copied), and once the flag is
gone its fingerprint is simply dropped. Only a pointer that was kept from earlier gets past this.
"""

import contextlib
from collections.abc import Iterator
from dataclasses import dataclass, field
from weakref import WeakKeyDictionary

import numpy as np
import torch
from torch import Tensor, UntypedStorage

from replayaudit.torch import internals
from replayaudit.torch.check.fingerprint import Fingerprint, bytes_of, fingerprint, packed
from replayaudit.torch.record import parcel


@dataclass(slots=True)
class _Value:
    fingerprint: Fingerprint
    span: tuple[int, int]
    spare: Tensor | None


@dataclass(slots=True)
class _Memory:
    """What is held of one storage. It has the flag exactly while it has values."""

    values: dict[tuple[object, ...], _Value] = field(default_factory=dict)
    #: Whether code that the audit does not see has ever asked for a pointer, which it may have
    #: kept.
    exposed: bool = False
    #: The first name that was given to the tensor at each offset.
    names: dict[int, str] = field(default_factory=dict)


@dataclass(slots=True)
class Recheck:
    """A held tensor's fingerprint then and now. Both may still be on the device."""

    tensor: Tensor
    fingerprints: list[Fingerprint]
    spare: Tensor | None  #: a copy of it as it was
    exposed: bool
    name: str = ""

    @property
    def changed(self) -> bool:
        return bool(self.fingerprints[0] != self.fingerprints[1])

    def is_stray_bit(self) -> bool:
        """Whether at most one bit differs from the spare copy's, and no script would change that.

        A script may well change a single bit of a flag or a count, or a sign.
        """
        assert self.spare is not None
        now, then = (np.frombuffer(packed([each]), np.uint8) for each in (self.tensor, self.spare))
        places, tensor = np.flatnonzero(now != then), self.tensor
        if len(places) != 1:
            return not len(places)
        bits = int(now[places[0]] ^ then[places[0]])
        is_sign = bits == 0x80 and (places[0] + 1) % tensor.element_size() == 0
        is_flag_or_count = tensor.numel() == 1 or not tensor.is_floating_point()
        return bits.bit_count() == 1 and not (is_sign or is_flag_or_count)

    def wrong_fingerprint(self) -> Fingerprint:
        """The one that is not the spare copy's. The chip may have erred in taking either."""
        assert self.spare is not None
        then, now = self.fingerprints
        return now if then == int(fingerprint(self.spare)) else then

    def restore(self) -> None:
        if self.spare is not None:
            with internals.unwatched():
                self.tensor.data.copy_(self.spare)


class Held:
    def __init__(self) -> None:
        self._memories = WeakKeyDictionary[UntypedStorage, _Memory]()

    def hold(
        self, tensor: Tensor, known: Fingerprint | None = None, spare: bool | Tensor = False
    ) -> Fingerprint:
        """Returns the tensor's fingerprint, which it takes only if none is held or `known`.

        `spare` says whether to keep a copy, or is one.
        """
        memory = self._memory_of(tensor)
        if not memory:
            return fingerprint(tensor)
        key = _key(tensor)
        with internals.unwatched():
            if key not in memory.values:
                taken = fingerprint(tensor) if known is None else known
                memory.values[key] = _Value(taken, parcel.span_of(tensor), None)
            value = memory.values[key]
            if spare is not False and value.spare is None:
                value.spare = tensor.detach().clone() if spare is True else spare
            _set_flag(tensor, memory)
        return value.fingerprint

    def recheck(self, tensor: Tensor, name: str = "") -> Recheck | None:
        """Reads the tensor again, if it is held."""
        memory = self._memory_of(tensor)
        if not (memory and (value := memory.values.get(_key(tensor)))):
            return None
        now = fingerprint(tensor)
        _set_flag(tensor, memory)  # PyTorch before 2.12 has no pointer for reading only.
        offset = int(tensor.storage_offset())
        if name:  # A second case must be about another tensor, so none may have two names.
            memory.names.setdefault(offset, name)
        name = memory.names.get(offset, "")
        return Recheck(tensor, [value.fingerprint, now], value.spare, memory.exposed, name)

    def drop(self, tensors: list[Tensor]) -> None:
        """For tensors that the job is about to write in the usual way."""
        with self.writing(tensors):
            pass

    @contextlib.contextmanager
    def writing(self, tensors: list[Tensor]) -> Iterator[None]:
        """For an operator that writes just these. The rest of their storages stays held."""
        opened = [(each, memory) for each in tensors if (memory := self._memory_of(each))]
        for tensor, memory in opened:
            start, stop = parcel.span_of(tensor)
            spans = ((key, value.span) for key, value in memory.values.items())
            for key in [key for key, (first, end) in spans if first < stop and start < end]:
                del memory.values[key]
            tensor.untyped_storage().data_ptr()  # Some kernels cannot clear the flag from threads.
        yield
        for tensor, memory in opened:
            _set_flag(tensor, memory)

    @contextlib.contextmanager
    def reading(self) -> Iterator[None]:
        """For code that only reads, but may take pointers, even on several threads at once."""
        with internals.unwatched():
            views = [bytes_of(storage, 0, 0) for storage in list(self._memories)]
        opened = [(each, m) for each in views if (m := self._memory_of(each, True)) and m.values]
        for view, _ in opened:
            view.untyped_storage().data_ptr()
        yield
        for view, memory in opened:
            _set_flag(view, memory)

    def trust(self, tensors: list[Tensor]) -> None:
        """For tensors whose pointers were asked for by code that is known not to keep them."""
        for memory in filter(None, map(self._memory_of, tensors)):
            memory.exposed = False

    def release(self) -> None:
        """Clears all flags, for a job that goes on without the audit."""
        while self._memories:
            self._memories.popitem()[0].data_ptr()

    def _memory_of(self, tensor: Tensor, empty_too: bool = False) -> _Memory | None:
        """None for memory that cannot be held, such as NumPy's or a mapped file's."""
        if tensor.layout is not torch.strided or not (empty_too or tensor.numel()):
            return None
        storage = tensor.untyped_storage()
        if not (storage.resizable() and storage.nbytes()):
            return None
        if not (memory := self._memories.get(storage)):
            if not internals.is_plain(tensor):
                return None
            memory = self._memories[storage] = _Memory()
        if memory.values and not internals.is_copy_on_write(tensor):
            memory.values, memory.exposed = {}, True
        return memory


def _key(tensor: Tensor) -> tuple[object, ...]:
    return tensor.storage_offset(), tensor.shape, tensor.stride(), tensor.dtype


def _set_flag(tensor: Tensor, memory: _Memory) -> None:
    if memory.values and not internals.is_copy_on_write(tensor):
        try:
            with internals.unwatched():
                internals.set_copy_on_write(tensor.detach())
        except RuntimeError:  # Its memory is not of PyTorch's own allocator.
            memory.values = {}
