"""Packs a call with its inputs, so that another chip can run it without the model or the data."""

import json
from collections.abc import Callable, Sequence
from dataclasses import dataclass
from typing import Any

import torch
from torch import Tensor

from replayaudit.torch.check import compiled, memory
from replayaudit.torch.check.calls import CHECK_TENSOR, Call, Operator, operator_of
from replayaudit.torch.check.fingerprint import bytes_of, host_bytes, unwatched
from replayaudit.torch.check.memory import View

#: More than any vector, and a multiple of any alignment.
_MARGIN_BYTES = 512


@dataclass(frozen=True, slots=True)
class Evidence:
    """A call in a form that can be sent or saved."""

    #: JSON: the operator, its arguments, and where its tensors lie in `blobs`.
    header: bytes
    #: Bytes, on the host. One that the call only overwrites is empty.
    blobs: list[Tensor]

    @classmethod
    def of(
        cls, call: Call, inputs: Sequence[Tensor], random_state: Tensor | None, own: bool
    ) -> "Evidence":
        """Packs a call.

        `inputs` are its tensors as they were before it ran. Call it `unwatched`.
        """
        # An empty `out=` has been resized by the call, but its work was numbered before that.
        inputs = [
            each.new_empty(0) if view.start == view.stop and each.numel() else each
            for each, view in zip(inputs, call.views, strict=True)
        ]
        views, blobs, rooms = [View(each) for each in inputs], [], []
        read = set(call.places_read())
        tensors: list[Any] = [None] * len(views)
        for first, last, places in memory.stretches(views):
            source, needed = views[places[0]], not read.isdisjoint(places)
            raw = bytes_of(source.storage, first, last if needed else first)
            blobs.append(raw.to("cpu", copy=True))
            skew_bytes = memory.skew_of(call.views[places[0]])
            rooms.append([source.tensor.device.type, last - first, skew_bytes])
            for place in places:
                tensor = inputs[place]
                offset = (views[place].start - first) // tensor.element_size()
                layout = [offset * bool(tensor.numel()), tensor.shape, tensor.stride()]
                tensors[place] = {"tensor": [len(rooms) - 1, tensor.dtype, *layout]}
        args, kwargs = call.with_tensors(tensors)
        kwargs.pop("generator", None)
        header = {
            "operator": call.operator.source or call.operator.name,
            "args": args,
            "kwargs": list(kwargs.items()),
            "rooms": rooms,
            "random_state": None if random_state is None else host_bytes(random_state).hex(),
            "grad_mode": torch.is_grad_enabled(),
            "own": own,
            "name": call.operator.name,
        }
        return cls(json.dumps(header, default=encode).encode(), blobs)

    @classmethod
    def from_parts(cls, header: bytes, blobs: Sequence[bytes]) -> "Evidence":
        with unwatched():
            return cls(header, [_tensor_of(each) for each in blobs])

    @property
    def size_bytes(self) -> int:
        return sum(each.nbytes for each in self.blobs)

    def fact(self, name: str) -> Any:
        """Reads one field of the header, such as "name" or "own"."""
        return json.loads(self.header)[name]

    def rebuild(self, surround: int | None = None) -> tuple[Call, Tensor | None]:
        """The call on this chip, with fresh copies of its inputs, and its random state.

        With `surround`, the memory on both sides of each input is filled with that byte.
        """
        header, storages = json.loads(self.header), list[torch.UntypedStorage]()

        def tensor(number: int, dtype: Any, *layout: Any) -> Tensor:
            room = storages[number]
            return torch.empty(0, dtype=decode(dtype), device=room.device).set_(room, *layout)

        with unwatched():
            for (device, size, skew), blob in zip(header["rooms"], self.blobs, strict=True):
                if surround is None:
                    storages.append(memory.allocate(size, skew, torch.device(device)))
                else:
                    start = _MARGIN_BYTES + skew
                    room = memory.allocate(start + size + _MARGIN_BYTES, 0, torch.device(device))
                    bytes_of(room, 0, room.nbytes()).fill_(surround)
                    storages.append(room[start : start + size])
                bytes_of(storages[-1], 0, len(blob)).copy_(blob)
            args, kwargs = decode(header["args"], tensor), dict(decode(header["kwargs"], tensor))
            state = header["random_state"] and _tensor_of(bytes.fromhex(header["random_state"]))
        return Call(operator_named(header["operator"]), args, kwargs), state


def operator_named(name: str | list[Any]) -> Operator:
    if isinstance(name, list):
        return compiled.kernel_from(name)
    if name == CHECK_TENSOR.name:
        return CHECK_TENSOR
    namespace, operator, overload = name.split(".")
    return operator_of(getattr(getattr(getattr(torch.ops, namespace), operator), overload))


def encode(value: Any) -> Any:
    if isinstance(value, torch.device):
        return {"device": value.type}
    if isinstance(value, complex):
        return {"complex": [value.real, value.imag]}
    return {"torch": str(value).removeprefix("torch.")}


def decode(value: Any, tensor: Callable[..., Tensor] | None = None) -> Any:
    """Undoes `encode`. `tensor` makes one from what was written in its place."""
    match value:
        case list():
            return [decode(item, tensor) for item in value]
        case {"tensor": place} if tensor:
            return tensor(*place)
        case {"torch": name}:
            return getattr(torch, name)
        case {"device": kind}:
            return torch.device(kind)
        case {"complex": parts}:
            return complex(*parts)
    return value


def _tensor_of(raw: bytes) -> Tensor:
    if not raw:
        return torch.empty(0, dtype=torch.uint8, device="cpu")
    return torch.frombuffer(bytearray(raw), dtype=torch.uint8)
