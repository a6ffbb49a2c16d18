"""The script's variables in the replay log, so that a replay begins with the values of its step.

`Attributes` has the model's buffers, and its modules' numbers and tensors. This has the rest of
what a `Snapshot` finds: the variables that the function names, and in modules the containers
and the tensors that autograd follows.
"""

import dataclasses
import inspect
import json
from argparse import Namespace
from collections import Counter, OrderedDict, defaultdict, deque
from collections.abc import Callable, Iterator
from enum import Enum
from functools import partial
from types import BuiltinFunctionType, FunctionType, MethodType
from typing import Any, NamedTuple

import numpy as np
import torch
from torch import Tensor
from torch.nn.parallel import DistributedDataParallel

from replayaudit.torch import internals
from replayaudit.torch.capture.leftovers import (
    MAX_BYTES,
    MAX_DEPTH,
    MAX_ITEMS,
    MAX_LENGTH,
    ModuleAttributes,
    Place,
    Value,
    left_by_a_run,
)
from replayaudit.torch.kernels.fingerprint import tensors_in
from replayaudit.torch.kernels.parcel import has_memory
from replayaudit.torch.replay.rerun import Gradient
from replayaudit.torch.replay.script import (
    NUMBERS,
    OF_EVERY_MODULE,
    Snapshot,
    is_plain_object,
    put_back,
)
from replayaudit.torch.state.training import State

_SEQUENCES: dict[str, Any] = {"list": list, "tuple": tuple, "deque": deque}
_DICTS = dict, defaultdict, OrderedDict, Counter
_CONTAINERS = frozenset([*_SEQUENCES.values(), *_DICTS])
#: A variable's items beyond so many are left out, as those of a data set.
_MAX_TOTAL_ITEMS = 4096
_MAX_ARRAY_BYTES = 1 << 14


class Binding(NamedTuple):
    space: Any
    key: str
    is_in_a_module: bool


class Packed:
    """A value in a form for JSON, in which a number stands for each of the `tensors`."""

    def __init__(self, value: Any) -> None:
        self.tensors: list[Tensor] = []
        #: The objects that it does not have, or has only the end of.
        self.left_out: list[Any] = []
        self._room = _MAX_TOTAL_ITEMS
        self.form = self._pack(value, 0)
        self._versions = list(map(internals.version_of, self.tensors))

    def has_form(self, logged: Any) -> bool:
        return json.dumps(logged) == json.dumps(self.form)

    def is_like(self, other: "Packed") -> bool:
        """It reads no tensor, and so takes one that is new or was written to have changed."""
        mine, theirs = ((p.form, list(map(id, p.tensors)), p._versions) for p in (self, other))
        return mine == theirs

    def _pack(self, value: Any, depth: int) -> Any:
        if (kind := type(value)) in NUMBERS:
            return value
        if kind is Tensor and _is_small(value):
            self.tensors.append(value)
            return ["tensor", len(self.tensors) - 1, value.requires_grad]
        is_array = kind is np.ndarray or isinstance(value, np.generic)
        if is_array and value.dtype.kind in "biufc" and value.nbytes <= _MAX_ARRAY_BYTES:
            return [
                "array",
                kind is np.ndarray,
                value.dtype.str,
                value.shape,
                value.tobytes().hex(),
            ]
        if kind in _CONTAINERS and depth < MAX_DEPTH and self._room > 0:
            self._room -= min(len(value), MAX_ITEMS)
            if kind not in _DICTS:
                self.left_out += [value] * (len(value) > MAX_ITEMS)
                last = (list(value) if kind is deque else value)[-MAX_ITEMS:]
                return [kind.__name__, len(value), [self._pack(each, depth + 1) for each in last]]
            if len(value) <= MAX_ITEMS and all(type(key) in NUMBERS for key in list(value)):
                return ["dict", [[k, self._pack(v, depth + 1)] for k, v in list(value.items())]]
        self.left_out.append(value)
        return ["left out", label_of(value)]


def unpacked(form: Any, own: Any, tensor_for: Callable[[int], Tensor | None]) -> Any:
    """The value of a `Packed.form`. It has what is left out from `own`, and fills that if it can.

    Other variables may share `own`. `tensor_for` may give None, to leave a tensor out.
    """
    match form:
        case ["tensor", place, has_gradient] if (tensor := tensor_for(place)) is not None:
            fits = (
                type(own) is Tensor and _is_small(own) and not (own.requires_grad or has_gradient)
            )
            if not (fits and (own.shape, own.dtype) == (tensor.shape, tensor.dtype)):
                return tensor.clone().requires_grad_(has_gradient)
            with internals.unwatched():
                put_back(own, own, tensor)
        case ["array", is_array, dtype, shape, raw]:
            array = np.frombuffer(bytearray.fromhex(raw), dtype).reshape(shape)
            if not (type(own) is np.ndarray and own.flags.writeable and own.shape == array.shape):
                return array if is_array else array[()]
            own[...] = array
        case ["dict", pairs]:
            own = own if type(own) in _DICTS else {}
            items = {key: unpacked(each, own.get(key), tensor_for) for key, each in pairs}
            items = {k: items[k] for k, each in pairs if each is None or items[k] is not None}
            own.clear()
            (OrderedDict if type(own) is OrderedDict else dict).update(own, items)
        case [kind, length, last] if kind in _SEQUENCES:
            own = own if type(own) is _SEQUENCES[kind] else _SEQUENCES[kind]()
            first, had = length - len(last), dict(enumerate(own))
            end = [unpacked(each, had.get(at), tensor_for) for at, each in enumerate(last, first)]
            whole = [had.get(at, end[0]) for at in range(first)] + end
            if kind == "tuple":
                return tuple(whole)
            own.clear()
            own.extend(whole)
        case list():
            pass
        case _:
            return form
    return own


class ScriptVariables:
    """A job and its replayers give each variable the same name."""

    def __init__(self, state: State) -> None:
        self._state, self._attributes = state, ModuleAttributes(state)
        self._modules = [vars(m) for m in state.modules if type(m) is not DistributedDataParallel]
        #: Each as it first was, or None once it has changed.
        self._first: dict[str, Packed | None] = {
            name: Packed(space[key]) for name, (space, key, _) in self._in_modules()
        }
        #: The lists that are too long for `left_by_a_run`, and their lengths as the step began.
        self._long: list[tuple[str, list[Any], int]] = []

    def bindings(self, snapshot: Snapshot) -> Iterator[tuple[str, Binding]]:
        for place, (space, keys) in enumerate(snapshot.spaces()):
            for key, label in keys:
                yield (name := f"{place} {label}"), Binding(space, key, False)
                if _is_a_librarys_record(record := space.get(key)):
                    fields = vars(record)
                    yield from ((f"{name}.{n}", Binding(fields, n, False)) for n in list(fields))
        yield from self._in_modules()

    def begin_step(self, snapshot: Snapshot) -> dict[str, tuple[Binding, Packed]]:
        """All of them, as a step's first micro-batch begins."""
        found = {n: (at, Packed(at.space.get(at.key))) for n, at in self.bindings(snapshot)}
        self._long = [
            (name, each, len(each))
            for name, (_, packed) in found.items()
            for each in packed.left_out
            if type(each) is list and len(each) > MAX_LENGTH - MAX_ITEMS
        ]
        return found

    def for_the_log(self, snapshot: Snapshot, keep: Callable[[list[Tensor]], int]) -> Any:
        """By name: its form, and if it has ever changed the number that `keep` gave its tensors.

        One that never has may be the rank's own place in the job. It has no tensors logged.
        """
        logged: dict[str, list[Any]] = {}
        for name, (binding, now) in self.begin_step(snapshot).items():
            first = self._first.setdefault(name, None if binding.is_in_a_module else now)
            if not (first and first.is_like(now)):
                self._first[name] = None
                logged[name] = [now.form, keep([each.detach() for each in now.tensors])]
            elif not binding.is_in_a_module:
                logged[name] = [now.form, None]
        return logged

    def binding_of(self, name: str, snapshot: Snapshot) -> Binding | None:
        """For one that this process has not made yet."""
        place, _, key = name.partition(" ")
        if place.startswith("m"):
            return Binding(self._modules[int(place[1:])], key, True)
        spaces = [space for space, _ in snapshot.spaces()]
        fits = int(place) < len(spaces) and key.isidentifier() and type(spaces[int(place)]) is dict
        return Binding(spaces[int(place)], key, False) if fits else None

    def left(self, gradient: Gradient, with_result: bool) -> dict[Place, Value]:
        """As `Gradient.left`, with the arguments, and without what only a walk finds.

        That is too slow for every step, so a replayer makes sure that the step wrote none of it.
        """
        added = (
            (f"{name} from {at}", each[length + at :][:MAX_ITEMS])
            for name, each, length in self._long
            for at in range(0, len(each) - length, MAX_ITEMS)
        )
        args, kwargs = gradient.call
        given = {f"argument {name}": each for name, each in (*enumerate(args), *kwargs.items())}
        leaves = (t for t in tensors_in(internals.tree_leaves(given)) if t.is_leaf)
        given["arguments' gradients"] = [t.grad for t in leaves if t.requires_grad]
        results = [given, *(gradient.results[-1:] if with_result else ())]
        variables = [*gradient.snapshot.variables(), *added]
        return left_by_a_run(self._state, results, variables, attributes=self._attributes)

    def _in_modules(self) -> Iterator[tuple[str, Binding]]:
        for place, space in enumerate(self._modules):
            for key in space.keys() - OF_EVERY_MODULE:
                kind = type(space[key])
                if kind in _CONTAINERS or (kind is Tensor and space[key].requires_grad):
                    yield f"m{place} {key}", Binding(space, key, True)


def name_of(function: Any) -> str:
    """Tells the functions of a script apart."""
    code = getattr(inspect.unwrap(getattr(function, "func", function)), "__code__", None)
    return f"{code.co_qualname}:{code.co_firstlineno}" if code else type(function).__qualname__


def label_of(value: Any) -> str:
    """Changes if a variable is bound to another function or constant. It runs no script's code."""
    if isinstance(value, Enum):
        return value.name
    if isinstance(value, FunctionType | MethodType):
        named = getattr(value, "__kwdefaults__", None) or {}
        return name_of(value) + _bound(*getattr(value, "__defaults__", None) or (), **named)
    if isinstance(value, partial):
        return label_of(value.func) + _bound(*value.args, **value.keywords)
    if isinstance(value, BuiltinFunctionType | type):
        return value.__name__
    return str(value) if isinstance(value, torch.dtype | range | slice) else ""


def _bound(*args: Any, **kwargs: Any) -> str:
    """The constants that a function carries. The loop may make it anew with others."""

    def text(value: Any) -> str:
        if type(value) in (tuple, list):
            return f"[{_bound(*value[:MAX_ITEMS])}]"
        is_plain = type(value) in NUMBERS or isinstance(value, np.generic)
        return repr(value) if is_plain else label_of(value) if type(value) is partial else ""

    return "".join(f" {each}" for each in map(text, (*args, *kwargs.values())) if each)


def is_record(value: Any) -> bool:
    return isinstance(value, Namespace) or dataclasses.is_dataclass(type(value))


def _is_a_librarys_record(value: Any) -> bool:
    return is_record(value) and hasattr(value, "__dict__") and not is_plain_object(value)


def _is_small(tensor: Tensor) -> bool:
    is_readable = internals.is_plain(tensor) and has_memory(tensor) and not tensor.is_inference()
    return is_readable and tensor.nbytes <= MAX_BYTES
