"""The course of a piece of work: all that its outputs depend on, if the chip computes rightly.

Two runs count against each other only if they took the same course. So nothing is listed as worth
comparing. Whatever an output came from is in it: each operator, its constants and random state,
which tensor went where, and the bits of any tensor that came from outside.
"""

from collections.abc import Callable, Iterable
from dataclasses import dataclass, field
from types import NoneType
from typing import Any

import torch
import xxhash
from torch import Tensor
from torch._ops import OpOverload
from torch.multiprocessing.reductions import StorageWeakRef

from replayaudit.torch.prints import Print, fingerprint, is_wrapper, local, resolve, tensors_in
from replayaudit.torch.spans import Span, bytes_of, gaps, is_dense, span_of, union
from replayaudit.torch.tape import generator_of, kernel_switches, roles, state_of

_CONSTANTS = {NoneType, bool, int, float, complex, str, torch.dtype, torch.memory_format}
_NOTHING, _GIVEN = 0, 1  # the first two nodes


@dataclass(slots=True)
class _Storage:
    alive: StorageWeakRef  #: keeps its address from being used for another storage
    node: int = _NOTHING  #: what last put bytes there
    known: list[Span] = field(default_factory=list)  #: the bytes that its node accounts for
    foreign: bool = False  #: bytes were read that no node accounted for
    writes: int = 0  #: by operators in place


class Flow:
    """A graph of where each tensor came from. What reaches no output, as logging, is left out."""

    def __init__(self) -> None:
        #: Of what came from outside. They may still be on the device.
        self.prints: list[Print] = []
        #: NumPy, a thread or another process may have written memory that it used, unseen.
        self.exposed = False
        self._nodes: list[tuple[object, list[int], int | None]] = [(None, [], None)] * 2
        self._derived = {_GIVEN}
        self._labels: list[int] = []
        self._storages: dict[int, _Storage] = {}
        self._outputs = self._last_output = _NOTHING
        self._given = 0

    def given(self, tensors: Iterable[Tensor]) -> None:
        """Other prints cover these, so their place in the order of arrival says what they are."""
        for tensor in map(local, tensors):
            self._given += 1
            self._write(tensor, self._node(self._given, [_GIVEN]))

    def output(self, tensors: Iterable[Tensor], how: str = "") -> bool:
        """Returns whether they were worked out from anything that was given."""
        tensors = [local(tensor) for tensor in tensors]
        self._last_output = self._node((how, _describe(tensors)), [*map(self._read, tensors)])
        self._outputs = self._node(None, [self._outputs, self._last_output])
        return self._last_output in self._derived

    def follow(
        self, func: OpOverload, args: Any, kwargs: dict[str, Any], run: Callable[[], Any]
    ) -> Any:
        """Notes an operator, which `run` calls."""
        read, written = roles(func, args, kwargs)
        sources = [self._read(tensor) for tensor in read]
        generator = generator_of(func, args, kwargs)
        drawn = [state_of(generator)] if generator else []
        switches = kernel_switches(), torch.is_grad_enabled()
        call = str(func), _describe([*args, *kwargs.items()]), switches
        result = run()
        # Its state afterwards shows if another thread drew in between.
        drawn += [state_of(generator)] if generator else []
        node = self._node(call, [*sources, *map(self._read, drawn)])
        for place, tensor in enumerate((*written, *tensors_in(result))):
            self._write(tensor, self._node(place, [node]))
        for tensor in filter(_has_storage, written):
            self._storage(tensor).writes += 1
        return result

    def took_in(self, tensor: Tensor) -> bool:
        """Whether it read what this tensor held before the work began."""
        return _has_storage(tensor) and self._storage(tensor).foreign

    def writes_to(self, tensor: Tensor) -> int:
        return self._storage(tensor).writes if _has_storage(tensor) else 0

    def courses(self) -> tuple[int, int]:
        """That of all its outputs, and that of the last alone."""
        resolve(self.prints)
        for what, sources, outside in self._nodes[len(self._labels) :]:
            bits = None if outside is None else self.prints[outside]
            text = repr((what, [self._labels[each] for each in sources], bits))
            self._labels.append(xxhash.xxh3_64_intdigest(text.encode()))
        return self._labels[self._outputs], self._labels[self._last_output]

    def _node(self, what: object, sources: list[int], outside: Tensor | None = None) -> int:
        if outside is not None:
            self.prints.append(fingerprint(outside))
        self._nodes.append((what, sources, None if outside is None else len(self.prints) - 1))
        if not self._derived.isdisjoint(sources):
            self._derived.add(len(self._nodes) - 1)
        return len(self._nodes) - 1

    def _read(self, tensor: Tensor) -> int:
        if tensor.is_meta:
            return _NOTHING
        if not _has_storage(tensor):
            return self._node(None, [], tensor.values() if tensor.is_nested else tensor)
        storage, exposed = self._storage(tensor), not tensor.untyped_storage().resizable()
        if not (exposed or gaps(storage.known, span_of(tensor))):
            return storage.node
        self.exposed |= exposed
        storage.foreign = True
        dense = is_dense(tensor)
        node = self._node(None, [], bytes_of(tensor, span_of(tensor)) if dense else tensor)
        if dense and not exposed:
            self._write(tensor, node)
        return node

    def _write(self, tensor: Tensor, node: int) -> None:
        if _has_storage(tensor):
            storage = self._storage(tensor)
            storage.node = self._node(_describe(tensor), [storage.node, node])
            if is_dense(tensor):
                storage.known = union(storage.known, span_of(tensor))

    def _storage(self, tensor: Tensor) -> _Storage:
        storage = tensor.untyped_storage()
        if storage._cdata not in self._storages:
            self._storages[storage._cdata] = _Storage(StorageWeakRef(storage))
        return self._storages[storage._cdata]


def _has_storage(tensor: Tensor) -> bool:
    plain = not is_wrapper(type(tensor)) and tensor.layout == torch.strided
    return plain and not (tensor.is_nested or tensor.is_meta)


def _describe(value: Any) -> object:
    """Leaves out which device, generator or group, for those are others in another process."""
    if type(value) in _CONSTANTS:
        return value
    if isinstance(value, list | tuple):
        return [_describe(each) for each in value]
    if isinstance(value, torch.device):
        return value.type
    if not (isinstance(value, Tensor) and _has_storage(value)):
        return type(value).__name__
    place = value.storage_offset(), value.shape, value.stride()
    return value.is_cpu, value.dtype, place, value.is_conj(), value.is_neg()
