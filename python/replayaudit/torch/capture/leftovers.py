"""What a run of the gradient leaves besides gradients: its result, buffers and other variables.

The update or the loop may go on from any of them, as from a count of each expert's tokens. Unlike a
product's result, such a value may rightly differ between runs, as a timer does. So they are a part
of the claim by themselves, and replay/leads.py decides what a difference means.
"""

import contextlib
import dataclasses
import functools
import operator
from collections import deque
from collections.abc import Iterable, Iterator, Mapping, Sequence
from itertools import chain, filterfalse
from types import MemberDescriptorType, ModuleType, NoneType, SimpleNamespace
from typing import Any, NamedTuple
from weakref import WeakSet

import numpy as np
import torch
from torch import Tensor, UntypedStorage, nn

from replayaudit.digest import draw
from replayaudit.torch import internals
from replayaudit.torch.capture.call import Call
from replayaudit.torch.kernels import parcel, products
from replayaudit.torch.kernels.fingerprint import (
    Fingerprint,
    fingerprints,
    is_wrapper,
    local,
    sure_fingerprint,
    tensors_in,
)
from replayaudit.torch.state.training import State

#: How far it looks into containers, and at how many of each one's last items.
MAX_DEPTH, MAX_ITEMS = 4, 256
#: A longer container may be a data set, and is not looked into.
MAX_LENGTH = 4096
#: The items of a longer list share one name, since it may grow with each step.
MAX_NAMED_ITEMS = 8
#: The most that is read of what may be a data set: of the script's variables, and of containers.
MAX_BYTES, MAX_TOTAL_BYTES = 1 << 20, 16 << 20
_RESULT = "its result"
_OF_EVERY_MODULE = frozenset(vars(nn.Module()))

Value = Tensor | float
#: A name that is the same on every replica, and which of the values of that name it is.
Place = tuple[str, str]


def left_by_a_run(
    state: State,
    results: Sequence[Any] = (),
    variables: Iterable[tuple[str, Any]] = (),
    further: Iterable[tuple[str, Any]] = (),
    attributes: "ModuleAttributes | None" = None,
) -> dict[Place, Value]:
    """The tensors and numbers in the model's modules, in `results` and in the script's `variables`.

    It has buffers, persistent or not, and plain attributes, but no weights. Of the `further`
    variables, such as a library's, it has only other tensors: libraries count their own calls.
    """
    found = _Found()
    for each in results:
        found.add(_RESULT, each, any_size=True)
    for name, buffer in state.buffers().items():
        found.add(name, buffer, any_size=True)
    numbers, others_in_modules = (attributes or ModuleAttributes(state)).now()
    found.values.update(numbers)
    for name, value in others_in_modules:
        found.add(name, value, any_size=isinstance(value, Tensor))
    for name, value in variables:
        found.add(f"the variable {name}", value, any_size=False)
    others, known = _Found(), set(map(id, found.values.values()))
    for name, value in further:
        others.add(f"the distant variable {name}", value, any_size=False)
    for place, value in others.values.items():
        if isinstance(value, Tensor) and id(value) not in known:
            found.values[place] = value
            known.add(id(value))
    return found.values


class ModuleAttributes:
    """Those of a model. Most are numbers that never change, and are named only once."""

    def __init__(self, state: State) -> None:
        ddp = nn.parallel.DistributedDataParallel
        self._spaces = [(p, vars(m)) for p, m in state.named_modules if not isinstance(m, ddp)]
        self._keys: list[str] = []
        #: The values that are numbers or text, and where they are. And where the rest are.
        self._constants, self._owners, self._names = list[Any](), list[Any](), list[str]()
        self._others: list[tuple[str, dict[str, Any], str]] = []
        self._numbers: dict[Place, Value] = {}

    def now(self) -> tuple[dict[Place, Value], Iterator[tuple[str, Any]]]:
        """The numbers, and by name all that may hold more."""
        keys = list(chain.from_iterable(map(operator.itemgetter(1), self._spaces)))
        values = map(dict.get, self._owners, self._names)
        if keys != self._keys or not all(map(operator.is_, values, self._constants)):
            self._keys = keys
            self._sort()
        return self._numbers, ((label, space.get(name)) for label, space, name in self._others)

    def _sort(self) -> None:
        found, self._constants, self._owners, self._names, self._others = _Found(), [], [], [], []
        for prefix, space in self._spaces:
            for name in [*filterfalse(_OF_EVERY_MODULE.__contains__, space)]:
                if type(value := space.get(name)) in (int, float, bool, str, NoneType):
                    found.add(prefix + name, value, any_size=False)
                    self._constants.append(value)
                    self._owners.append(space)
                    self._names.append(name)
                else:
                    self._others.append((prefix + name, space, name))
        self._numbers = found.values


class _Found:
    def __init__(self) -> None:
        self.values: dict[Place, Value] = {}
        self._room_bytes = MAX_TOTAL_BYTES
        #: By `id`, the attributes that it has looked into. Many modules share one configuration.
        self._opened: dict[int, Any] = {}

    def add(self, name: str, value: Any, any_size: bool, which: str = "", depth: int = 0) -> None:
        if isinstance(value, int | float):
            self._keep(name, which, value)
        elif isinstance(value, Tensor):
            if _is_readable(part := local(value)) and (any_size or self._fits(part.nbytes)):
                self._keep(name, which, part)
        elif isinstance(value, np.ndarray | np.generic):
            if not value.dtype.hasobject and (any_size or self._fits(value.nbytes)):
                self._keep(name, which, draw(value.tobytes()))
        elif depth < MAX_DEPTH and type(value) not in (NoneType, str):
            if not depth and not any_size:
                if id(value) in self._opened:
                    return
                if dataclasses.is_dataclass(type(value)):
                    self._opened[id(value)] = value
            items = _items_of(value, opens_objects=name.startswith(_RESULT))
            for key, item in items[-MAX_ITEMS:]:
                few = MAX_ITEMS if isinstance(key, str) else MAX_NAMED_ITEMS
                label = ascii(key).strip("'") if len(items) <= few else "*"
                self.add(f"{name}.{label}", item, any_size, f"{which}.{key}", depth + 1)

    def _keep(self, name: str, which: str, value: Value) -> None:
        while (name, which) in self.values:
            which += "'"
        self.values[name, which] = value

    def _fits(self, size_bytes: int) -> bool:
        if fits := size_bytes <= min(MAX_BYTES, self._room_bytes):
            self._room_bytes -= size_bytes
        return fits


def _items_of(value: Any, opens_objects: bool) -> list[tuple[Any, Any]]:
    """It runs none of the script's code. A container that may be a data set has none."""
    is_record = isinstance(value, SimpleNamespace) or dataclasses.is_dataclass(type(value))
    is_other = callable(value) or isinstance(value, ModuleType | dict | list | tuple | deque)
    if is_record or (opens_objects and not is_other):
        value = _fields_of(value)
    for kind in dict, list, tuple, deque:
        if isinstance(value, kind) and kind.__len__(value) <= MAX_LENGTH:  # type: ignore[arg-type]
            if not isinstance(value, dict):
                return list(enumerate(kind.__iter__(value)))  # type: ignore[arg-type]
            # Another key, such as a module, has no name that all ranks share. Its place stands in.
            items = enumerate(list(dict.items(value)))
            return [(key if isinstance(key, str | int) else at, item) for at, (key, item) in items]
    return []


def _fields_of(value: Any) -> dict[str, Any]:
    fields: dict[str, Any] = {}
    with contextlib.suppress(AttributeError):
        fields |= object.__getattribute__(value, "__dict__")
    for kind in (each for each in type(value).__mro__ if "__slots__" in vars(each)):
        for name, slot in vars(kind).items():
            if isinstance(slot, MemberDescriptorType):
                with contextlib.suppress(AttributeError):  # It is empty.
                    fields[name] = slot.__get__(value)
    return fields


def _is_readable(tensor: Tensor) -> bool:
    """Not a weight, nor a view of one that FSDP2 has freed."""
    if is_wrapper(type(tensor)) or isinstance(tensor, nn.Parameter):
        return False
    return internals.is_plain(tensor) and parcel.has_memory(tensor)


class Origins:
    """Follows a traced run, to tell the values that the chip computed from the batch or weights.

    A clock's reading is no such value. Nor is what lies in memory that was never cleared, or that
    is filled while the host goes on, as by a collective.
    """

    def __init__(self) -> None:
        self._computed, self._unsure = WeakSet[UntypedStorage](), WeakSet[UntypedStorage]()
        self._numbers: set[float] = set()

    def note_batch(self, batch: Any) -> None:
        self._computed.update(_storages(tensors_in(internals.tree_leaves(batch))))

    def note_receipt(self, tensors: Sequence[Tensor]) -> None:
        self._unsure.update(_storages(tensors))

    def note_call(self, call: Call, result: Any) -> None:
        inputs, operator = _storages(call.tensors()), call.operator
        computed = operator.func in products.OPERATORS or not self._computed.isdisjoint(inputs)
        computed |= any(each.requires_grad for each in call.tensors())
        outputs = _storages(call.outputs(result)) if operator.computes or operator.allocates else []
        if operator.allocates:
            self._unsure.update(outputs)
        elif not computed:
            self._unsure.update(() if self._unsure.isdisjoint(inputs) else outputs)
        elif isinstance(result, float):  # A whole number may be anything's.
            self._numbers.update(() if result.is_integer() else [result])
        else:
            self._computed.update(outputs)
            if any(each.device.type != "cpu" for each in inputs):
                self._unsure.update(each for each in outputs if each.device.type == "cpu")

    def has(self, value: Value) -> bool:
        if not isinstance(value, Tensor):
            return value in self._numbers
        return (
            storage := value.untyped_storage()
        ) in self._computed and storage not in self._unsure


def _storages(tensors: Iterable[Tensor]) -> list[UntypedStorage]:
    parts = (each for each in map(local, tensors) if not is_wrapper(type(each)))
    return [each.untyped_storage() for each in parts if each.layout is torch.strided]


class _Form(NamedTuple):
    """What a tensor is, but for its values."""

    identity: int
    writes: int
    size_bytes: int
    device: torch.device


class _Change(NamedTuple):
    name: str
    value: int
    is_computed: bool
    is_tensor: bool
    #: How it was written: where, its size, how often in place, and whether with zeros.
    manner: tuple[object, ...]


@dataclasses.dataclass(slots=True)
class _Look:
    places: list[Place]
    fingerprints: list[Fingerprint]
    computed: set[Place]
    forms: dict[Place, _Form]
    #: Whether the function, and not the job's loop, has run since the look before.
    counts: bool


class Leftovers:
    """Takes fingerprints of them in one run. Only what the run changes counts."""

    def __init__(self, origins: Origins | None = None) -> None:
        self.origins = origins
        self._looks: list[_Look] = []
        self._summands: list[_Look] = []

    def look(self, values: Mapping[Place, Value], counts: bool) -> None:
        self._looks.append(self._look_at(values, counts))

    def note_sum(self, sent: Sequence[Tensor], received: Sequence[Tensor]) -> None:
        """Call it before a sum over replicas, after which all would have one chip's error alike."""
        name = f"its part of sum {min(len(self._summands) + 1, MAX_ITEMS)} over replicas"
        parts = {(name, str(at)): each for at, each in enumerate(sent) if _is_readable(each)}
        self._summands.append(self._look_at(parts, True))
        if self.origins:
            self.origins.note_receipt(received)

    def waiting(self) -> list[list[Fingerprint]]:
        return [each.fingerprints for each in (*self._looks, *self._summands)]

    def claim(self) -> dict[str, int]:
        """By name, a hash of each new value in turn. Resolve `waiting` first."""
        return _hashes((each.name, each.value) for each in self._changes())

    def manners(self) -> dict[str, int]:
        """By name, a hash of how it was written. A branch of the script changes that, as a rule.

        A chip's error does not.
        """
        return _hashes((each.name, repr(each.manner)) for each in self._changes())

    def computed(self) -> set[str]:
        """The names all of whose new values the `origins` have."""
        changes = list(self._changes())
        return {each.name for each in changes} - {c.name for c in changes if not c.is_computed}

    def beginnings(self) -> int:
        """A hash of all that the function found there, and had not written itself."""
        found, before = list[str](), dict[Place, int]()
        for look in self._looks[:-1]:
            now = dict(zip(look.places, map(int, look.fingerprints), strict=True))
            new = () if look.counts else now.items() - before.items() if before else now.items()
            found += sorted(f"{name} {which} {value}" for (name, which), value in new)
            before = now
        return draw(ascii(found))

    def tensors(self) -> tuple[set[int], set[int]]:
        """The fingerprints of those that the run has made or changed, and of all that it left."""
        looks = self._looks[-1:]
        left = {int(value) for each in looks for value in each.fingerprints[: len(each.forms)]}
        return {each.value for each in self._changes() if each.is_tensor}, left

    def _changes(self) -> Iterator[_Change]:
        for looks in self._looks, *([each] for each in self._summands):
            before, forms = dict[Place, int](), dict[Place, _Form]()
            for look in looks:
                now = dict(zip(look.places, map(int, look.fingerprints), strict=True))
                for place, value in now.items() if look.counts else ():
                    if before.get(place) != value:
                        manner = _manner(value, look.forms.get(place), forms.get(place))
                        kind = place in look.computed, place in look.forms
                        yield _Change(place[0], value, *kind, (place, *manner))
                before, forms = now, look.forms

    def _look_at(self, values: Mapping[Place, Value], counts: bool) -> _Look:
        tensors = {place: each for place, each in values.items() if isinstance(each, Tensor)}
        numbers = {place: each for place, each in values.items() if place not in tensors}
        with internals.unwatched():
            stored = {place: _without_repeats(each) for place, each in tensors.items()}
            taken = fingerprints(list(stored.values()), sure=True)
        taken += map(_of_a_number, numbers.values())  # type: ignore[arg-type]
        computed = {p for p, each in values.items() if self.origins and self.origins.has(each)}
        forms = {
            place: _Form(id(each), internals.version_of(each), stored[place].nbytes, each.device)
            for place, each in tensors.items()
        }
        return _Look([*tensors, *numbers], taken, computed, forms, counts)


def _without_repeats(tensor: Tensor) -> Tensor:
    """Takes each value of an expanded tensor once, since a fingerprint would copy them all."""
    if 0 not in tensor.stride():
        return tensor
    return tensor.detach()[tuple(slice(None if stride else 1) for stride in tensor.stride())]


def _hashes(parts: Iterable[tuple[str, int | str]]) -> dict[str, int]:
    hashes: dict[str, int] = {}
    for name, part in parts:
        hashes[name] = draw(hashes.get(name, 0), part)
    return hashes


def _manner(value: int, now: _Form | None, was: _Form | None) -> tuple[object, ...]:
    if not now:
        return (value == 0,)
    writes = now.writes - was.writes if was and was.identity == now.identity else None
    is_zero = now.size_bytes <= MAX_BYTES and value == _of_zeros(now.size_bytes, now.device)
    return now.size_bytes, writes, is_zero


@functools.lru_cache(1024)
def _of_zeros(size_bytes: int, device: torch.device) -> int:
    with internals.unwatched():
        return int(sure_fingerprint(torch.zeros(size_bytes, dtype=torch.uint8, device=device)))


def _of_a_number(number: float) -> int:
    """Python's hash of a number is the same in every process, but for that of NaN."""
    return hash(number) if number == number else 0
