"""What a run of the gradient function may change besides the gradients, and how to put that back.

A replay must leave no trace, and must begin where the batch's owner began. So this covers buffers,
small frozen weights, the plain attributes of modules, and the variables that the function itself
names: counters, running sums, lists of losses, generators. It follows the script's own functions
and objects among those, other modules, and the items of containers, but not a library's objects.
Nothing shows that this is all. So reach.py puts back the rest once the reruns are over, rerun.py
checks the state that checkpoints hold, and inquest.py refuses a job whose reruns differ from each
other. What other threads and signals' handlers write is left alone (others.py).
"""

import contextlib
import functools
import inspect
import itertools
import operator
import os
import random
import sys
import sysconfig
import threading
from collections import Counter, OrderedDict, defaultdict, deque
from collections.abc import Callable, Iterable, Iterator, Mapping, MutableMapping
from functools import partial
from itertools import chain, compress, repeat
from pathlib import Path
from types import (
    CellType,
    CodeType,
    FunctionType,
    MemberDescriptorType,
    MethodType,
    ModuleType,
    NoneType,
    SimpleNamespace,
)
from typing import Any, NamedTuple, Self

import numpy as np
import torch
from torch import Tensor, nn
from torch.amp.grad_scaler import GradScaler
from torch.nn.parallel import DistributedDataParallel

from replayaudit.digest import draw
from replayaudit.torch import internals
from replayaudit.torch.kernels.fingerprint import Fingerprint, local
from replayaudit.torch.replay.others import CELL, Theirs
from replayaudit.torch.state.training import State

#: Larger tensors and containers, such as a data set, are not kept. Buffers always are.
MAX_BYTES, MAX_ITEMS, MAX_OBJECTS = 1 << 20, 4096, 100
#: The most that is kept of what lies inside containers, the smallest of which come first.
MAX_INNER_OBJECTS, MAX_INNER_BYTES = 256, 16 << 20
NUMBERS = NoneType, bool, int, float, str
#: What a variable is bound to again. Functions and other objects may be a library's own business.
_DATA = (*NUMBERS, Tensor, np.generic, tuple, list, dict)
_CONTAINERS = list, dict, set, deque, defaultdict, OrderedDict, Counter
GENERATORS = torch.Generator, np.random.RandomState, np.random.Generator, random.Random
OF_EVERY_MODULE = frozenset(vars(nn.Module())) - {"training"}
_OF_EVERY_THREAD = frozenset(vars(threading.Thread(name="unstarted")))
#: The methods of a module that PyTorch or Lightning may call in a micro-batch.
_CALLED_BY_LIBRARIES = (
    *("forward", "__call__", "training_step", "on_before_zero_grad", "optimizer_zero_grad"),
    *("on_before_backward", "backward", "on_after_backward"),
)


class Change(NamedTuple):
    """A variable's new value, or without a `key` a container's new items."""

    space: Any
    key: str | None
    value: Any
    in_place: bool = False

    @property
    def may_be_computed(self) -> bool:
        """Whether it may follow from a micro-batch's result, unlike a counter or a flag."""
        items = self.value.values() if isinstance(self.value, dict) else self.value
        values = items if type(self.value) in (tuple, *_CONTAINERS) else [self.value]
        return any(isinstance(each, float | Tensor | np.floating) for each in values)

    def redo(self) -> None:
        if self.key is None:
            _refill(self.space, self.value)
        elif self.in_place:
            with internals.unwatched():
                put_back(self.space[self.key], self.space[self.key], self.value)
        else:
            self.space[self.key] = self.value


class _Slot(MutableMapping[str, Any]):
    """An attribute that is in no `dict` that could be written, as a mapping of one item."""

    def __init__(self, owner: Any, name: str) -> None:
        self.owner, self._name = owner, name

    def __getitem__(self, name: str) -> Any:
        return getattr(self.owner, name, None)

    def __setitem__(self, name: str, value: Any) -> None:
        if self[name] is not value:  # Its owner may be frozen.
            setattr(self.owner, name, value)

    def __delitem__(self, name: str) -> None:
        delattr(self.owner, name)

    def __iter__(self) -> Iterator[str]:
        return iter([self._name])

    def __len__(self) -> int:
        return 1


class Snapshot:
    """Those variables as they are now. `restore` may be called any number of times."""

    def __init__(
        self, state: State, function: Any, theirs: Theirs, earlier: Self | None = None
    ) -> None:
        """It covers all that an `earlier` one does, so that it can undo that one's `restore`."""
        self._theirs = theirs
        #: Each generator, container, tensor and cell: what it held, and how to put that back.
        self._contents: list[tuple[Any, Any, Callable[[Any, Any], object]]] = []
        self._containers: list[Any] = []
        #: A copy of each tensor by its `id`.
        self._tensors: dict[int, Tensor] = {}
        # The environment is not put back, but only watched for changes during each run.
        self._environment = dict(os.environ)
        # It has few objects for each module. They outlive a step, and the garbage collector goes
        # through the whole job once enough have. See journal/the-hosts-python-again.md.
        #: Each mapping of variables, its values, and whether it is to have no others.
        self._spaces: list[Any] = []
        self._values, self._are_whole = list[dict[str, Any]](), list[bool]()
        #: The modules' tables of hooks, and by its `id` a copy of each that is not empty.
        self._tables, self._hooks = list[dict[int, Any]](), dict[int, dict[int, Any]]()
        #: All that it has come upon, by `id`, and how many of those are the script's own objects.
        self._seen: dict[int, Any] = {}
        self._objects, self._model = 0, set(map(id, state.modules))
        self._required = earlier._seen if earlier else {}
        #: Containers whose items are still to be kept, and the tensors that were found in some.
        self._unopened, self._inner_tensors = list[Any](), list[Tensor]()
        self._generators, self._iterators = list[Any](), list[Iterator[Any]]()
        #: What it cannot put back, and so only watches: tensors by `id`, and NumPy's arrays.
        self._watched, self._arrays = dict[int, Tensor](), list[np.ndarray]()
        #: The tensors that it has come upon and that may get a gradient.
        self.leaves: list[Tensor] = []
        self._names: set[str] = {*_CALLED_BY_LIBRARIES, *(earlier._names if earlier else ())}
        #: For `variables`: each space with the keys that count, or None for all, and each cell.
        self._others, self._cells = list[tuple[Any, Any]](), list[tuple[str, CellType]]()
        self._keep_named_by(function)
        for weight in state.parameters.values():
            if not weight.requires_grad and type(weight) is nn.Parameter:  # such as a codebook
                self._keep_tensor(weight, any_size=False)
        for module in (*state.modules, *(d for d in state.ddps if id(d) not in self._model)):
            self._keep_module(module)
        self._open_containers()
        for value in self._required.values():  # The run may have put others in their place.
            self._keep_contents(value, any_size=False)
        self._watched = {key: t for key, t in self._watched.items() if key not in self._tensors}
        self._watched |= {id(each): each for each in self.leaves}
        if self._watched:  # The model's own are the caller's business.
            weights = [local(each) for each in (*state.parameters.values(), *state.gradients())]
            own = {id(each.untyped_storage()) for each in weights if internals.is_plain(each)}
            self._watched = {
                key: each
                for key, each in self._watched.items()
                if internals.is_plain(part := local(each)) and id(part.untyped_storage()) not in own
            }
        self._versions = list(map(internals.version_of, self._watched.values()))

    def generator_states(self) -> list[Any]:
        """Those of the script's own random generators now, in a form that can travel."""
        return list(map(state_of, self._generators))

    def set_generator_states(self, states: list[Any]) -> None:
        """It leaves them alone if these are another rank's, which has other generators."""
        if [kind for kind, _ in states] == [type(each).__name__ for each in self._generators]:
            for pair in zip(self._generators, states, strict=True):
                if not self._theirs.has(pair[0]):
                    set_state(*pair)

    def places(self) -> list[Fingerprint]:
        """How far all that cannot be put back has got: iterators, arrays and watched tensors."""
        places: list[Fingerprint] = [
            draw(repr(each)) if type(each) is itertools.count else operator.length_hint(each)
            for each in self._iterators
        ]
        places += (draw(each.tobytes()) for each in self._arrays)
        return places + list(map(internals.version_of, self._watched.values()))

    def variables(self) -> Iterator[tuple[str, Any]]:
        """The names and present values of those that are not the model's."""
        return ((name, space.get(key)) for space, keys in self.spaces() for key, name in keys)

    def spaces(self) -> Iterator[tuple[Any, list[tuple[str, str]]]]:
        """The mappings that hold `variables`, with the key and the name of each."""
        for space, names in self._others:
            keys = sorted(space.keys() - OF_EVERY_MODULE, key=str) if names is None else names
            yield space, [(key, key) for key in keys]
        for name, cell in self._cells:
            try:
                _ = cell.cell_contents
            except ValueError:  # It is empty.
                yield {}, []
            else:
                yield _Slot(cell, CELL), [(CELL, name)]

    def follows(self, value: object) -> bool:
        """Whether it has looked into that object."""
        return id(value) in self._seen

    def names_any(self, names: Iterable[str]) -> str:
        """One of these that the code which it has followed uses, or ""."""
        return min(self._names.intersection(names), default="")

    def changed_tensors(self) -> list[Tensor]:
        """Those that differ from their copies, or have none and were written by an operator."""
        watched = zip(self._watched.values(), self._versions, strict=True)
        written = [each for each, was in watched if internals.version_of(each) != was]
        with internals.unwatched():
            pairs = ((self._seen[key], was) for key, was in self._tensors.items())
            return written + [each for each, was in pairs if not same_bits(each.detach(), was)]

    def restore(self) -> None:
        with internals.unwatched(), torch.no_grad():
            self._environment.update(os.environ)
            for each in zip(self._spaces, self._values, self._are_whole, strict=True):
                _rebind(*each, self._theirs)
            for table in self._tables:
                _refill(table, self._hooks.get(id(table), {}))
            for value, was, put in self._contents:
                if not self._theirs.has(value):
                    put(value, was)

    def has_lost_track(self) -> bool:
        """Whether anything that is left to another thread has changed, maybe by the run."""
        is_left = partial(self._theirs.has, only_threads=True)
        pairs = zip(self._spaces, self._values, strict=True)
        variables = ((s, key, was) for s, values in pairs for key, was in values.items())
        if any(s.get(key) is not was and is_left(_owner_of(s), key) for s, key, was in variables):
            return True
        with internals.unwatched():
            return any(is_left(each) and not _holds(each, was) for each, was, _ in self._contents)

    def mark(self) -> Callable[[], list[Change]]:
        """Returns a function that lists what the job has changed from now on."""
        spaces = [*chain.from_iterable(map(repeat, self._spaces, map(len, self._values)))]
        spaces += [{"tensor": each} for each in self._inner_tensors]
        keys = [*chain.from_iterable(self._values), *repeat("tensor", len(self._inner_tensors))]
        values = [space.get(key) for space, key in zip(spaces, keys, strict=True)]
        containers = [(each, each.copy()) for each in self._containers]
        are_kept = map(self._tensors.__contains__, map(id, values))
        tensors = [
            (space, key, value, internals.version_of(value))
            for space, key, value in compress(zip(spaces, keys, values, strict=True), are_kept)
        ]

        def since() -> list[Change]:
            rebound = [
                Change(space, key, space[key])
                for space, key, was in zip(spaces, keys, values, strict=True)
                if space.get(key, was) is not was and isinstance(space[key], _DATA)
            ]
            with internals.unwatched():
                written = [
                    Change(space, key, tensor.clone(), in_place=True)
                    for space, key, tensor, version in tensors
                    if space.get(key) is tensor and internals.version_of(tensor) != version
                ]
            refilled = (each for each, was in containers if not _same_items(each, was))
            return rebound + written + [Change(each, None, each.copy()) for each in refilled]

        return since

    def changes(self) -> int:
        """A hash of which plain values have been replaced since."""
        pairs = (os.environ, self._environment), *zip(self._spaces, self._values, strict=True)
        changed = (
            f"{place} {key}"
            for place, (space, values) in enumerate(pairs)
            for key, value in values.items()
            if isinstance(value, NUMBERS) and repr(space.get(key)) != repr(value)
        )
        return draw(*sorted(changed))

    def _keep_named_by(self, function: Any) -> None:
        while isinstance(function, partial):
            self._unopened.append((*function.args, *function.keywords.values()))
            function = function.func
        owner, function = getattr(function, "__self__", None), inspect.unwrap(function)
        owner = getattr(function, "__self__", owner)
        if not hasattr(function, "__code__"):
            if not isinstance(function, MethodType):  # It may be an object that can be called.
                self._keep_contents(function, any_size=False)
            return
        names = _names_in(function.__code__)
        self._names |= names
        self._keep(function.__globals__, names)
        if hasattr(owner, "__dict__") and not isinstance(owner, type):
            self._keep(vars(owner), names)
            self._keep_counts_of(owner, names)
        for name, cell in zip(function.__code__.co_freevars, function.__closure__ or ()):  # noqa: B905
            self._cells.append((name, cell))
            with contextlib.suppress(ValueError):  # It is empty.
                if isinstance(value := cell.cell_contents, _DATA):
                    self._contents.append((cell, value, lambda cell, was: setattr(cell, CELL, was)))
                self._keep_contents(value, any_size=False)

    def _keep_counts_of(self, owner: Any, names: set[str]) -> None:
        """Keeps the numbers and tensors that only the other methods which it calls name."""
        reached, new = set(names), names
        while new:
            members = self._members_of(type(owner), new)
            codes = (each.__code__ for each in members if isinstance(each, FunctionType))
            new = set[str]().union(*map(_names_in, codes)) - reached
            reached |= new
        counts = (key for key, each in vars(owner).items() if isinstance(each, (*NUMBERS, Tensor)))
        self._keep(vars(owner), (reached - names).intersection(counts))

    def _keep(self, space: Any, names: Any, any_size: bool = False, owner: object = None) -> None:
        """Without `names` it keeps all of a module's, and also undoes new ones."""
        keys = _own_among(*space) if names is None else sorted(space.keys() & names, key=str)
        values = {key: space[key] for key in keys}
        self._spaces.append(space)
        self._values.append(values)
        self._are_whole.append(names is None)
        if id(owner) not in self._model:
            self._others.append((space, None if names is None else values))
        for value in values.values():
            if not isinstance(value, NUMBERS):
                self._keep_contents(value, any_size)

    def _keep_module(self, module: nn.Module) -> None:
        if isinstance(module, DistributedDataParallel):  # The rest follows its reducer.
            self._keep(vars(module), {"require_forward_param_sync"}, owner=module)
            return
        self._keep_object(module)
        if buffers := internals.buffers_of(module):
            self._keep(buffers, None, any_size=True, owner=module)
        # A flag that is put back may stand for hooks that were added with it.
        self._tables += (tables := internals.hook_tables(module))
        if any(tables):
            self._hooks |= {id(each): dict(each) for each in tables if each}
            for hook in internals.hooks_of(module):
                self._keep_contents(hook, any_size=False)

    def _keep_contents(self, value: Any, any_size: bool) -> None:
        if isinstance(value, Tensor):
            if value.requires_grad and value.is_leaf:
                self.leaves.append(value)
            elif is_variable(part := local(value)) and id(part) not in self._tensors:
                self._keep_tensor(part, any_size)
        elif id(value) in self._seen or id(value) in self._model:
            return
        elif isinstance(value, FunctionType | MethodType):
            if is_the_scripts(value.__module__) and self._is_new(getattr(value, "__func__", value)):
                self._keep_named_by(value)
        elif isinstance(value, nn.Module):
            self._keep_other_module(value)
        elif isinstance(value, partial) and is_the_scripts(getattr(value.func, "__module__", None)):
            self._seen[id(value)] = value
            self._unopened.append((value.func, *value.args, *value.keywords.values()))
        elif isinstance(value, type | ModuleType):
            self._keep_namespace(value)
        elif not self._keep_data(value) and is_plain_object(value) and self._is_new(value):
            self._keep_object(value)

    def _keep_data(self, value: Any) -> bool:
        """Returns whether it is a generator, an iterator or a container."""
        kind, keep = type(value), self._contents.append
        if isinstance(value, GENERATORS) and kind is not random.SystemRandom:
            self._generators.append(value)
            keep((value, state_of(value), set_state))
        elif kind is itertools.count or (kind.__module__ == "builtins" and _is_iterator(kind)):
            self._iterators.append(value)
        elif kind is list and len(value) > MAX_ITEMS:
            keep((value, len(value), lambda long, was: long.__delitem__(slice(was, None))))
        elif kind in _CONTAINERS and len(value) <= MAX_ITEMS:
            keep((value, items := value.copy(), _refill))
            self._containers.append(value)
            self._unopened.append(items.values() if isinstance(items, dict) else items)
        elif isinstance(value, tuple) and len(value) <= MAX_ITEMS:
            self._unopened.append(value)
        elif kind is np.ndarray and value.nbytes <= MAX_BYTES:  # Another thread may be writing it.
            self._arrays.append(value)
        elif isinstance(value, GradScaler):  # It notes which gradients it has unscaled.
            self._keep(vars(value), {"_per_optimizer_states"})
        elif isinstance(value, internals.CustomOpDef):
            self._unopened.append(internals.functions_of(value))
        else:
            return False
        self._seen[id(value)] = value
        return True

    def _keep_other_module(self, outer: nn.Module) -> None:
        """For one that is no part of the audited model, such as a teacher or an augmentation."""
        for module in outer.modules():
            if id(module) not in self._seen and id(module) not in self._model:
                self._seen[id(module)] = module
                self._keep_module(module)
                for weight in module.parameters(recurse=False):
                    if weight.requires_grad:
                        self.leaves.append(weight)
                    elif type(weight) is nn.Parameter:
                        self._keep_tensor(weight, any_size=False)

    def _open_containers(self) -> None:
        room, room_bytes = MAX_INNER_OBJECTS, MAX_INNER_BYTES
        while self._unopened and room > 0:
            level, self._unopened = sorted(self._unopened, key=len), []
            items = (item for each in level for item in each if not isinstance(item, NUMBERS))
            for item in itertools.islice(items, room):
                room -= 1
                if is_variable(item) and item.nbytes <= MAX_BYTES:
                    if (room_bytes := room_bytes - item.nbytes) < 0:
                        continue
                    self._inner_tensors.append(item)
                elif type(item) is np.ndarray and (room_bytes := room_bytes - item.nbytes) < 0:
                    room_bytes += item.nbytes
                    continue
                self._keep_contents(item, any_size=False)

    def _keep_tensor(self, tensor: Tensor, any_size: bool) -> None:
        if internals.is_plain(tensor) and (any_size or tensor.nbytes <= MAX_BYTES):
            with internals.unwatched():
                self._tensors[id(tensor)] = (alias := tensor.detach()).clone()
            was = self._tensors[id(tensor)]
            self._contents.append((tensor, was, lambda now, was: put_back(now, alias, was)))
            self._seen[id(tensor)] = tensor
        else:
            self._watched[id(tensor)] = tensor

    def _keep_object(self, value: Any) -> None:
        if isinstance(value, threading.Thread):  # The rest is the record of a live thread.
            self._keep(vars(value), vars(value).keys() - _OF_EVERY_THREAD)
        elif hasattr(value, "__dict__"):
            self._keep(vars(value), None, owner=value)
        members = self._members_of(type(value), self._names)
        while members:
            known = set(self._names)
            for member in members:
                if isinstance(member, MemberDescriptorType):  # a slot
                    with contextlib.suppress(AttributeError):  # It is empty.
                        self._keep_slot(value, member.__name__, member.__get__(value))
                else:
                    self._keep_contents(member, any_size=False)
            members = self._members_of(type(value), self._names - known)  # those that they name

    def _keep_namespace(self, owner: type | ModuleType) -> None:
        """Keeps the variables that are named so far, if it is the script's class or module."""
        if is_the_scripts(owner.__module__ if isinstance(owner, type) else owner.__name__):
            self._seen[id(owner)] = owner
            for name in sorted(vars(owner).keys() & self._names):
                if not name.startswith("__"):
                    self._keep_slot(owner, name, vars(owner)[name])

    def _keep_slot(self, owner: Any, name: str, value: Any) -> None:
        if isinstance(value, _DATA):
            self._keep(_Slot(owner, name), {name})
        else:
            self._keep_contents(value, any_size=False)

    @staticmethod
    def _members_of(kind: type, names: set[str]) -> list[Any]:
        """Those with these names that the script has defined."""
        if not (own := _scripts_among(kind.__mro__)):
            return []
        return [space[name] for space in own for name in sorted(space.keys() & names)]

    def _is_new(self, value: object) -> bool:
        has_room = self._objects < MAX_OBJECTS or id(value) in self._required
        if is_new := has_room and id(value) not in self._seen:
            self._seen[id(value)] = value
            self._objects += 1
        return is_new


_MAY_TRAVEL = {Tensor, *NUMBERS}


class Attributes:
    """The buffers and attributes of modules that travel with a batch.

    A number travels only once it has changed. One that never has may be a rank's own place in the
    job.
    """

    def __init__(self, modules: Iterable[nn.Module], buffers_travel: bool) -> None:
        spaces = [vars(m) for m in modules if not isinstance(m, DistributedDataParallel)]
        self._spaces = spaces + [space["_buffers"] for space in spaces if buffers_travel]
        self._places = {id(space): place for place, space in enumerate(self._spaces)}
        self._first = [
            {key: value for key, value in space.items() if isinstance(value, NUMBERS)}
            for space in self._spaces
        ]

    def take(self) -> list[tuple[int, str, Any]]:
        return [
            (place, key, value)
            for place, (space, first) in enumerate(zip(self._spaces, self._first, strict=True))
            for key, value in space.items()
            if type(value) in _MAY_TRAVEL
            if (is_variable(value) if type(value) is Tensor else first.get(key, ()) != value)
        ]

    def among(self, changes: list[Change]) -> list[tuple[int, str, Any]]:
        """Those of the changes that travel."""
        return [
            (self._places[id(space)], key, value)
            for space, key, value, _ in changes
            if key and id(space) in self._places and (is_variable(value) or type(value) in NUMBERS)
        ]

    def in_place_of(self, own: list[Change], theirs: list[tuple[int, str, Any]]) -> list[Change]:
        """Replaces those that travel with another rank's."""
        staying = [each for each in own if not self.among([each])]
        return staying + [Change(self._spaces[place], key, value) for place, key, value in theirs]

    def put(self, taken: list[tuple[int, str, Any]], theirs: Theirs) -> None:
        """Makes them another rank's, until a `Snapshot` is restored."""
        for space, first in zip(self._spaces, self._first, strict=True):
            _rebind(space, first, False, theirs)
        taken = [each for each in taken if not theirs.has(self._spaces[each[0]], each[1])]
        uses = Counter(id(each) for space in self._spaces for each in space.values())
        given = {id(self._spaces[place].get(key)): value for place, key, value in taken}
        for place, key, value in taken:
            own = self._spaces[place].get(key)
            fits = is_variable(value) and is_variable(own) and own.nbytes <= MAX_BYTES
            # Two names may share a tensor here, and not on the other rank.
            fits = fits and (uses[id(own)] == 1 or given[id(own)].equal(value))
            if fits and (own.shape, own.dtype) == (value.shape, value.dtype):
                with internals.unwatched():  # in place, since other variables may share it
                    put_back(own, own, value)
            else:
                self._spaces[place][key] = value


def is_variable(value: Any) -> bool:
    """Whether it is a plain tensor, and not a weight or a part of autograd's graph."""
    plain = type(value) is Tensor and internals.is_plain(value)
    return plain and not (value.requires_grad or value.is_inference())


def put_back(tensor: Tensor, alias: Tensor, values: Tensor) -> None:
    """Restores a tensor in place, and in its old memory. It writes only if it must."""
    if not tensor.is_set_to(alias):
        tensor.data = alias
    if not same_bits(alias, values):
        once = tuple(slice(None if step else 1) for step in alias.stride())  # It may be expanded.
        alias.data[once].copy_(values[once])


def same_bits(*both: Tensor) -> bool:
    flat = (each.flatten().clone(memory_format=torch.contiguous_format) for each in both)
    return not both[0].numel() or torch.equal(*(each.view(torch.uint8) for each in flat))


def state_of(generator: Any) -> tuple[str, Any]:
    if isinstance(generator, torch.Generator):
        state: Any = generator.get_state()
    elif isinstance(generator, random.Random):
        state = generator.getstate()
    elif isinstance(generator, np.random.RandomState):
        state = _with_lists(generator.get_state(legacy=False))
    else:
        state = _with_lists(generator.bit_generator.state)
    return type(generator).__name__, state


def plain_state(state: tuple[str, Any]) -> object:
    """A result of `state_of`, in a form that can be compared."""
    return state[1].tolist() if isinstance(state[1], Tensor) else state[1]


def set_state(generator: Any, kept: tuple[str, Any]) -> None:
    state = kept[1]
    if isinstance(generator, random.Random):
        generator.setstate((state[0], tuple(state[1]), state[2]))
    elif isinstance(generator, np.random.Generator):
        generator.bit_generator.state = state
    else:
        generator.set_state(state)


def _with_lists(value: Any) -> Any:
    """In place of NumPy's arrays."""
    if isinstance(value, dict):
        return {key: _with_lists(each) for key, each in value.items()}
    return value.tolist() if isinstance(value, np.ndarray) else value


def _is_iterator(kind: type) -> bool:
    """Whether it is one that can say how much it has left."""
    return hasattr(kind, "__length_hint__")


def _rebind(
    space: dict[str, Any], values: dict[str, Any], drop_others: bool, theirs: Theirs
) -> None:
    owner = _owner_of(space)
    for key in space.keys() - OF_EVERY_MODULE - values.keys() if drop_others else ():
        if isinstance(space[key], _DATA) and not theirs.has(owner, key):
            del space[key]  # a cache that the run has made
    for key, value in values.items():
        moved = key not in space or space[key] is not value
        if moved and isinstance(value, _DATA) and not theirs.has(owner, key):
            space[key] = value


def _owner_of(space: Any) -> object:
    if not isinstance(space, _Slot):
        return space
    return vars(space.owner) if isinstance(space.owner, ModuleType) else space.owner


def _holds(value: Any, was: Any) -> bool:
    """Whether one of a snapshot's contents is as it was kept."""
    if isinstance(value, Tensor):
        return same_bits(value.detach(), was)
    if isinstance(value, GENERATORS):
        return plain_state(state_of(value)) == plain_state(was)
    if isinstance(value, CellType):
        with contextlib.suppress(ValueError):  # It is empty.
            return value.cell_contents is was
        return False
    return len(value) == was if isinstance(was, int) else _same_items(value.copy(), was)


def _refill(container: Any, items: Any) -> None:
    """It writes only if it must, since the job may be in the middle of a loop over it."""
    if not _same_items(container, items):
        container.clear()
        (container.extend if isinstance(container, list | deque) else container.update)(items)


def _same_items(*both: Any) -> bool:
    one, other = ([*each, *each.values()] if isinstance(each, dict) else each for each in both)
    return len(one) == len(other) and all(map(operator.is_, one, other))


def is_plain_object(value: Any) -> bool:
    """Not a library's, whose attributes its own threads may be using."""
    own = type(value) is SimpleNamespace or is_the_scripts(type(value).__module__)
    return own and not isinstance(value, type)


@functools.cache
def is_the_scripts(module: str | None) -> bool:
    path = getattr(sys.modules.get(module or ""), "__file__", None)
    return bool(path) and not str(path).startswith(_libraries())


@functools.cache
def _libraries() -> tuple[str, ...]:
    """Python's own folder, this package's, and every one that packages are installed in."""
    installed = (each for each in sys.path if each and any(Path(each).glob("*.dist-info")))
    return sysconfig.get_path("stdlib"), str(Path(__file__).parents[2]), *installed


@functools.lru_cache(1024)
def _own_among(*keys: str) -> list[str]:
    """In order, those of an object's attributes that not every module has."""
    return sorted({*keys} - OF_EVERY_MODULE, key=str)


@functools.lru_cache(1024)
def _scripts_among(classes: tuple[type, ...]) -> list[Mapping[str, Any]]:
    """Live views of the members of those that the script has defined."""
    return [vars(each) for each in classes if is_the_scripts(each.__module__)]


@functools.lru_cache(64)
def _names_in(code: CodeType) -> set[str]:
    inner = (_names_in(each) for each in code.co_consts if isinstance(each, CodeType))
    return set(code.co_names).union(*inner)
