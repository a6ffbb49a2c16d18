"""All that the gradient function can reach from Python, so that replays leave no trace in it.

script.py keeps the script's own variables in every step, so that each rerun begins where the first
run did. This goes on into libraries' objects, globals and classes, which is too slow for every
step. What replays write there is put back once they are over. What cannot be, such as a generator's
place, is watched, and a step that moves it is not run again.

It leaves alone what others may be writing meanwhile, and what stands for a file or a connection.
"""

import array
import contextlib
import contextvars
import ctypes
import functools
import gc
import inspect
import io
import itertools
import mmap
import operator
import random
import signal
import socket
import sys
import threading
import warnings
import weakref
from collections import OrderedDict, defaultdict, deque
from collections.abc import Callable, Iterable, Iterator
from functools import partial
from types import (
    BuiltinMethodType,
    CodeType,
    CoroutineType,
    FrameType,
    FunctionType,
    GeneratorType,
    MappingProxyType,
    MemberDescriptorType,
    MethodType,
    MethodWrapperType,
    ModuleType,
)
from typing import Any

import numpy as np
import torch
from torch import Tensor, nn
from torch.nn.parallel import DistributedDataParallel

from replayaudit.digest import draw
from replayaudit.torch import internals
from replayaudit.torch.checkpoint.state import State
from replayaudit.torch.record.parcel import has_memory
from replayaudit.torch.replay import script
from replayaudit.torch.replay.script import MAX_ITEMS, NUMBERS

#: The most objects that are looked into, the nearest first, and the most bytes that are read.
MAX_OBJECTS, MAX_BYTES = 20_000, 64 << 20
#: Of a longer container, only the length is watched.
MAX_COPIED_ITEMS = 1 << 17
#: Adapters answer for these.
_FRAMEWORKS = (
    *("accelerate.", "deepspeed.", "lightning.", "lightning_fabric.", "megatron."),
    *("pytorch_lightning.", "torchtitan.", "transformers.trainer."),
)
#: Their objects go with state outside Python, and putting back one half would break them.
_MACHINERY = (
    *("asyncio.", "concurrent.", "importlib.", "logging.", "multiprocessing.", "os.", "queue."),
    *("subprocess.", "threading.", "typing.", "enum.", "pathlib."),
    *("replayaudit.", "torch._", "torch.amp.", "torch.autograd.", "torch.cuda.", "torch.fx."),
    *("torch.distributed.", "torch.library.", "torch.profiler.", "triton.", *_FRAMEWORKS),
)
_OUTLETS = io.IOBase, socket.socket, mmap.mmap
#: Whoever replaces one of these may have closed or freed the old one.
_HANDLES = (*_OUTLETS, ctypes.c_void_p, *ctypes.POINTER(ctypes.c_char).__bases__)
_FOREIGN = ctypes.CDLL, *ctypes.CFUNCTYPE(None).__bases__
#: Their objects hold the work that another thread has yet to begin.
_BACKLOGS = "_asyncio.", "_queue.", "asyncio.", "concurrent.", "queue."
_LOCKS = type(threading.Lock()), type(threading.RLock()), threading.Condition, threading.Event
_CONTAINERS = OrderedDict, dict, list, set, deque
_CACHE = type(functools.cache(len))
#: What these hold is followed, but they themselves are not put back.
_WRAPPERS: Any = (
    *(partial, property, staticmethod, classmethod, _CACHE, frozenset, MappingProxyType),
    *(weakref.ref, *weakref.ProxyTypes, contextvars.ContextVar, np.random.BitGenerator),
)
_ABSENT = object()
_MS_ASYNC = 1


@contextlib.contextmanager
def _without_collection() -> Iterator[None]:
    """Python 3.11 can deadlock if it collects garbage while it lists the threads' frames."""
    was_on = gc.isenabled()
    gc.disable()
    try:
        yield
    finally:
        if was_on:
            gc.enable()


class Reach:
    """That state as it is now."""

    def __init__(self, state: State, walk: "_Walk") -> None:
        # Holding the walk keeps the `id`s that `places` compares from being used again.
        self._state, self._walk, self._room_bytes = state, walk, MAX_BYTES
        own = *state.parameters.values(), *state.gradients(), *state.buffers().values()
        self._storages = set(map(_storage_of, own)) | {0}
        #: Each tells whether one thing has changed, and then puts it back.
        self._kept: list[tuple[Callable[[], bool], Callable[[], object]]] = []
        #: Each tells how far one thing has got.
        self._watched: list[Callable[[], object]] = []
        self._operators = internals.defined_operators()
        #: Handles, by the `id` of their owner. If one is replaced, that owner stays as it is.
        self._handles: dict[int, list[tuple[Any, str, Any]]] = {}
        for was in ((*each, _lookup(*each)) for each in walk.variables):
            self._kept.append((partial(self._is_to_be_bound, *was), partial(_bind, *was)))
            if _is_handle(was[2]) or (walk.calls_native_code and _is_address(was[2])):
                self._handles.setdefault(id(was[0]), []).append(was)
        for value, writable in walk.found:
            self._keep(value, writable)

    @classmethod
    def of(cls, state: State, functions: Iterable[Any], callbacks: Iterable[Any]) -> "Reach":
        """What `callbacks` reach is left alone, since the audit calls them between replays."""
        return cls(state, _walk(state, functions, callbacks))

    @contextlib.contextmanager
    def restored(self) -> Iterator[None]:
        """Puts it back for a while."""
        now = Reach(self._state, self._walk)
        self.restore()
        try:
            yield
        finally:
            now.restore()

    def leaves(self) -> list[Tensor]:
        """The tensors that may get a gradient."""
        tensors = (each for each, _ in self._walk.found if issubclass(type(each), Tensor))
        return [each for each in tensors if each.requires_grad and each.is_leaf]

    def places(self) -> int:
        """A hash of how far all that cannot be put back has got."""
        return draw(repr([each() for each in self._watched]))

    def has_changed(self) -> bool:
        with internals.unwatched():
            return any(changed() for changed, _ in self._kept)

    def restore(self) -> bool:
        """Returns whether there was anything to put back."""
        with internals.unwatched(), torch.no_grad():
            undoings = [undo for changed, undo in self._kept if changed()]
            for undo in undoings:
                undo()
        if undoings:  # One of them may be the flag that says an operator is defined.
            internals.allow_defining_again(internals.defined_operators() - self._operators)
        return bool(undoings)

    def _is_to_be_bound(self, owner: Any, name: str, value: Any) -> bool:
        handles = self._handles.get(id(owner), ())
        return _is_rebound(owner, name, value) and not any(_is_rebound(*each) for each in handles)

    def _keep(self, value: Any, writable: bool) -> None:
        keep, watch = self._kept.append, self._watched.append
        if isinstance(value, Tensor):
            self._keep_tensor(internals.local(value), writable)
        elif isinstance(value, np.ndarray | bytearray | array.array):
            if _is_private(value) and self._fits(np.asarray(value).nbytes):
                watch(lambda: draw(np.asarray(value).tobytes()))
        elif isinstance(value, script.GENERATORS):
            was, now = script.state_of(value), partial(script.state_of, value)
            keep((lambda: _plain(now()) != _plain(was), partial(script.set_state, value, was)))
        elif not isinstance(value, _CONTAINERS):
            watch(partial(_place_of, value))
        elif (kind := _base_of(value)).__len__(value) > MAX_COPIED_ITEMS:
            watch(partial(kind.__len__, value))
        elif writable:
            items = _items_of(value)
            addresses = list(filter(_is_address, items)) if self._walk.calls_native_code else []
            changed = partial(_is_to_be_refilled, value, items, addresses)
            keep((changed, partial(_refill, value, items)))
        else:
            watch(lambda: list(map(_identity, _items_of(value))))

    def _keep_tensor(self, tensor: Tensor, writable: bool) -> None:
        if _storage_of(tensor) in self._storages or not tensor.is_leaf or tensor.is_inference():
            return
        if tensor.is_cpu and tensor.is_shared():  # Another process may be writing it.
            return
        if (
            not (writable and has_memory(tensor) and self._fits(tensor.nbytes))
            or tensor.requires_grad
        ):
            self._watched.append(partial(internals.version_of, tensor))
            return
        with internals.unwatched():
            values = (alias := tensor.detach()).clone()

        def has_changed() -> bool:
            moved = not tensor.is_set_to(alias) and tensor.numel() + alias.numel() > 0
            return has_memory(alias) and (moved or not script.same_bits(alias, values))

        self._kept.append((has_changed, partial(script.put_back, tensor, alias, values)))

    def _fits(self, size_bytes: int) -> bool:
        if fits := size_bytes <= self._room_bytes:
            self._room_bytes -= size_bytes
        return fits


class Imports:
    """What modules wrote as a step's runs imported them, such as a plug-in's entry in a registry.

    No module runs twice, so that must be written again whenever it has been put back.
    """

    def __init__(self, state: State, functions: Callable[[], Any], callbacks: Any) -> None:
        self._state, self._functions, self._callbacks = state, functions, callbacks
        self._writes, self._is_noting = list[Callable[[], object]](), False

    @contextlib.contextmanager
    def noting(self, module: str) -> Iterator[None]:
        if self._is_noting or _is_left_out(module):
            yield
            return
        walk = _walk(self._state, self._functions(), self._callbacks)
        variables = [(*each, _lookup(*each)) for each in walk.variables]
        containers = [
            (each, _items_of(each))
            for each, writable in walk.found
            if writable and issubclass(type(each), _CONTAINERS)
            if _base_of(each).__len__(each) <= MAX_COPIED_ITEMS
        ]
        self._is_noting = True
        try:
            yield
        finally:
            self._is_noting = False
            rebound = (each[:2] for each in variables if _is_rebound(*each))
            self._writes += (partial(_bind_again, *each, _lookup(*each)) for each in rebound)
            added = ((each, _added_to(each, items)) for each, items in containers)
            self._writes += (partial(_add_again, each, new) for each, new in added if new)

    def __len__(self) -> int:
        return len(self._writes)

    def write_again(self, first: int = 0) -> None:
        for write in self._writes[first:]:
            write()


@_without_collection()
def _walk(state: State, functions: Iterable[Any], callbacks: Iterable[Any]) -> "_Walk":
    stacks = [list(_stack_of(each)) for each in _other_threads()]
    frames = [f for each in stacks if not _is_the_audits(each) for f in each]
    handlers = map(signal.getsignal, signal.valid_signals())
    # The checkpointed state is rerun.py's business.
    known = [each for each in state.holders() if not isinstance(each, nn.Module)]
    others = _Walk([*frames, *handlers, *callbacks], [*known, *state.modules])
    return _Walk([*functions, *state.modules], known, others, bool(frames))


class _Walk:
    """Finds what some roots lead to.

    It takes all that an object holds. Of a module, a class or a root method's own object, which may
    hold the whole program, it takes what the code that it has come upon names.
    """

    def __init__(
        self,
        roots: list[Any],
        known: list[Any],
        others: "_Walk | None" = None,
        threads: bool = False,
    ) -> None:
        """It leaves out all that `others` found, and if there are `threads`, all that has locks."""
        #: Containers, data and iterators, and whether each could be written.
        self.found: list[tuple[Any, bool]] = []
        #: Owners and names.
        self.variables: list[tuple[Any, str]] = []
        #: Whether it has come upon a library or a function of `ctypes`, which may free memory.
        self.calls_native_code = False
        self._seen: dict[int, Any] = (others._seen if others else {}) | {id(k): k for k in known}
        self._taken: set[tuple[int, str]] = set(others._taken if others else ())
        self._fences = (*_OUTLETS, *(_LOCKS if threads else ()))
        self._is_of_others = others is None
        self._names = {"forward", "backward"}
        self._spaces: dict[int, Any] = {}
        self._functions: dict[int, Any] = {}
        self._owners = {id(each.__self__) for each in roots if isinstance(each, MethodType)}
        self._queue, self._unwritable = deque(roots), deque[Any]()
        if others:
            self._queue.extend(internals.global_hooks())
        room = MAX_OBJECTS
        while room and (self._queue or self._take_named() or self._unwritable):
            writable = bool(self._queue)
            value = (self._queue or self._unwritable).popleft()
            if not (type(value) in NUMBERS or id(value) in self._seen):
                room -= 1
                # An odd class may raise anything, and so may what another thread is changing.
                with contextlib.suppress(Exception):
                    self._visit(value, writable)
        for each in known:
            self._seen.pop(id(each), None)

    def _visit(self, value: Any, writable: bool) -> None:
        kind: Any = type(value)
        queue = self._queue if writable else self._unwritable
        if issubclass(kind, type | ModuleType) or id(value) in self._owners:
            if writable:
                self._add_space(value)
        elif kind is FunctionType:
            if writable and self._functions.get(id(value)) is not value:
                self._visit_function(value)
        elif kind is FrameType:
            if self._is_of_others:
                self._visit_frame(value)
        elif issubclass(kind, threading.local):
            if not self._is_of_others:  # Each thread has its own.
                queue.append(vars(value))
        elif kind in (MethodType, BuiltinMethodType, MethodWrapperType):
            queue.extend([value.__self__, getattr(value, "__func__", None)])
        else:
            self._seen[id(value)] = value
            if issubclass(kind, (Tensor, np.ndarray, bytearray, array.array, *script.GENERATORS)):
                if kind is not random.SystemRandom:
                    self.found.append((value, writable))
                if writable and issubclass(kind, Tensor):
                    self._visit_tensor(value)
            elif issubclass(kind, _WRAPPERS):
                queue.extend(_wrapped_in(value))
            elif issubclass(kind, _FOREIGN):
                self.calls_native_code = True
            elif issubclass(kind, nn.Module):
                self._visit_module(value)
            elif issubclass(kind, internals.CustomOpDef):
                self._queue.extend(internals.functions_of(value))
            elif self._is_of_others and (kind is CoroutineType or _is_in(value, _BACKLOGS)):
                self._queue.extend(gc.get_referents(value))
            elif not (_is_machinery(kind) or issubclass(kind, _OUTLETS)):
                self._visit_object(value, writable and not hasattr(kind, "__next__"))

    def _visit_object(self, value: Any, writable: bool) -> None:
        """An iterator is never written, since it may have used up what it drew from."""
        kind: Any = type(value)
        queue = self._queue if writable else self._unwritable
        space, slots = _space_of(value), _slots_of(kind)
        held = [*(space or {}).values(), *(_lookup(value, name) for name in slots)]
        if any(issubclass(type(each), self._fences) for each in held):
            return
        if space is not None:
            queue.append(space)
        for name in slots if writable else ():
            self._take(value, name)
        self._add_space(kind)
        if issubclass(kind, _CONTAINERS):
            self.found.append((value, writable))
            if _base_of(value).__len__(value) <= MAX_ITEMS:
                queue.extend(_items_of(value))
            if issubclass(kind, defaultdict):
                queue.append(value.default_factory)
        elif issubclass(kind, tuple):
            queue.extend(itertools.islice(tuple.__iter__(value), MAX_ITEMS))
        elif hasattr(kind, "__next__"):
            self.found.append((value, False))
            queue.extend(each for each in _parts_of(value) if _is_more_than_data(each))

    def _visit_tensor(self, tensor: Tensor) -> None:
        """A framework's attributes of a weight say where its values are, and go with those."""
        self._queue.extend(internals.gradient_hooks_of(tensor))
        if vars(tensor) and vars(tensor).keys().isdisjoint({"ds_id", "main_grad"}):
            self._spaces[id(tensor)] = tensor

    def _visit_module(self, module: nn.Module) -> None:
        self._queue.extend([*module.children(), *internals.all_hooks_of(module)])
        if not (isinstance(module, DistributedDataParallel) or _is_in(module, _FRAMEWORKS)):
            self._add_space(type(module))
            for name in vars(module).keys() - script.OF_EVERY_MODULE:
                self._take(module, name)
            self._queue.extend(module.parameters(recurse=False))
            self._queue.append(internals.buffers_of(module))

    def _visit_function(self, function: FunctionType) -> None:
        self._functions[id(function)] = function
        home, cells = function.__globals__, function.__closure__ or ()
        if not _is_followed(home.get("__name__")):  # It may wrap one that is.
            inner = (_lookup(each, "cell_contents") for each in cells)
            code = FunctionType, MethodType, CoroutineType
            self._queue.extend(each for each in inner if type(each) in code)
            return
        self._visit_code(function.__code__, home)
        for cell in cells:
            self._take(cell, "cell_contents")
        self._queue.extend([vars(function), function.__defaults__, function.__kwdefaults__])

    def _visit_frame(self, frame: FrameType) -> None:
        for each in list(frame.f_locals.values()):
            is_thread = issubclass(type(each), threading.Thread)
            self._queue.extend(list(vars(each).values()) if is_thread else [each])
        if _is_followed(frame.f_globals.get("__name__")):
            self._visit_code(frame.f_code, frame.f_globals)

    def _visit_code(self, code: CodeType, home: dict[str, Any]) -> None:
        self._names |= (names := _names_in(code))
        for name in sorted(home.keys() & names):
            self._take(home, name)

    def _add_space(self, owner: Any) -> None:
        kind: Any = type(owner)
        if id(owner) in self._spaces:
            return
        if isinstance(owner, ModuleType):
            self._spaces[id(owner)] = owner if _is_followed(vars(owner).get("__name__")) else None
        elif isinstance(owner, type):
            self._spaces[id(owner)] = None
            if _is_followed(owner.__module__):
                self._spaces[id(owner)] = owner
                self._queue.extend(each for key, each in vars(owner).items() if _is_operator(key))
            self._queue.extend(owner.__bases__)
        elif isinstance(owner, nn.Module | dict | list) or _space_of(owner) is None:
            self._owners.discard(id(owner))
            self._queue.append(owner)
        elif not _is_machinery(kind):
            self._spaces[id(owner)] = owner
            self._add_space(kind)

    def _take_named(self) -> bool:
        for owner in [each for each in self._spaces.values() if each is not None]:
            for name in sorted(self._names.intersection(vars(owner))):
                if not name.startswith("__"):
                    self._take(owner, name)
        return bool(self._queue)

    def _take(self, owner: Any, name: str) -> None:
        if isinstance(owner, ModuleType):
            owner = vars(owner)
        if (id(owner), name) not in self._taken:
            self._taken.add((id(owner), name))
            self.variables.append((owner, name))
            self._queue.append(_lookup(owner, name))


def _wrapped_in(value: Any) -> list[Any]:
    kind, parts = type(value), gc.get_referents(value)
    if kind is _CACHE:  # It lists a bounded cache's items, then its table, then its function.
        if not _is_followed(value.__module__):
            return [value.__wrapped__]
        table = list(map(id, parts)).index(id(value.__wrapped__)) - 1
        return [value.__wrapped__, *[*parts[:table], *parts[table].values()][:MAX_ITEMS]]
    if issubclass(kind, weakref.ref):
        return [value()]
    if kind in weakref.ProxyTypes:
        return [value.__repr__.__self__]
    if kind is contextvars.ContextVar:
        return [value.get()]
    if issubclass(kind, np.random.BitGenerator):
        return [np.random.Generator(value)]
    return parts[:MAX_ITEMS]


def _lookup(owner: Any, name: str) -> Any:
    """A global, an attribute or a cell's contents. It runs none of the owner's code."""
    kind: Any = type(owner)
    space = owner if kind is dict else _space_of(owner)
    if space is not None and name not in _slots_of(kind):
        return space.get(name, _ABSENT)
    try:
        return object.__getattribute__(owner, name)
    except (AttributeError, ValueError):
        return _ABSENT


def _bind(owner: Any, name: str, value: Any) -> None:
    base: Any = type if isinstance(owner, type) else object
    if type(owner) is dict and value is _ABSENT:
        del owner[name]
    elif type(owner) is dict:
        owner[name] = value
    elif value is _ABSENT:
        base.__delattr__(owner, name)
    elif base is object and name in (space := _space_of(owner) or {}):
        space[name] = value
    else:
        base.__setattr__(owner, name, value)


def _bind_again(owner: Any, name: str, value: Any) -> None:
    if _is_rebound(owner, name, value):
        _bind(owner, name, value)


def _is_rebound(owner: Any, name: str, value: Any) -> bool:
    return not _are_same([_lookup(owner, name)], [value])


def _are_same(one: list[Any], other: list[Any]) -> bool:
    pairs = zip(one, other, strict=False)
    return len(one) == len(other) and all(a is b or _identity(a) == _identity(b) for a, b in pairs)


def _identity(value: Any) -> object:
    return repr(value) if type(value) in NUMBERS else id(value)


def _base_of(container: Any) -> Any:
    """Its methods are used in place of a subclass's, which may do more."""
    return next(each for each in _CONTAINERS if issubclass(type(container), each))


def _items_of(container: Any) -> list[Any]:
    """A dict's keys and values come in turn."""
    kind = _base_of(container)
    if issubclass(kind, dict):
        return list(itertools.chain.from_iterable(kind.items(container)))
    return list(kind.__iter__(container))


def _is_to_be_refilled(container: Any, items: list[Any], addresses: list[int]) -> bool:
    if _are_same(now := _items_of(container), items):
        return False
    handles = *filter(_is_handle, items), *addresses
    return not handles or set(map(_identity, now)).issuperset(map(_identity, handles))


def _is_handle(value: Any) -> bool:
    """`issubclass` would raise for a class that cannot be hashed."""
    return type(type(value)).__hash__ is not None and issubclass(type(value), _HANDLES)


def _is_address(value: Any) -> bool:
    """Whether it is a number that points into this process's memory. A small one may be a count."""
    if type(value) is not int or not 1 << 46 <= value < 1 << 63:
        return False
    page = ctypes.c_void_p(value - value % mmap.PAGESIZE)
    return not ctypes.pythonapi.msync(page, ctypes.c_size_t(1), _MS_ASYNC)


def _add_again(container: Any, new: list[Any]) -> None:
    """For a dict, `new` are pairs."""
    if issubclass(kind := _base_of(container), dict):
        for key, value in new:
            kind.__setitem__(container, key, value)
    else:
        there = set(map(_identity, _items_of(container)))
        missing = [each for each in new if _identity(each) not in there]
        (set.update if kind is set else kind.extend)(container, missing)


def _added_to(container: Any, items: list[Any]) -> list[Any]:
    """What it has now, and did not have when it had those `items`."""
    if not issubclass(type(container), dict):
        there = set(map(_identity, items))
        return [each for each in _items_of(container) if _identity(each) not in there]
    was = dict(zip(map(_identity, items[::2]), items[1::2], strict=True))
    pairs = _base_of(container).items(container)
    return [(k, v) for k, v in pairs if not _are_same([was.get(_identity(k), _ABSENT)], [v])]


def _refill(container: Any, items: list[Any]) -> None:
    (kind := _base_of(container)).clear(container)
    if issubclass(kind, dict):
        for key, value in zip(items[::2], items[1::2], strict=True):
            kind.__setitem__(container, key, value)
    else:
        (set.update if kind is set else kind.extend)(container, items)


def _place_of(iterator: Any) -> object:
    place: list[object] = list(map(_identity, _parts_of(iterator)))
    if type(iterator) is GeneratorType:
        place.append(iterator.gi_frame and iterator.gi_frame.f_lasti)
    elif type(iterator) is itertools.count:
        place.append(repr(iterator))
    elif type(iterator).__module__ in ("builtins", "itertools"):
        place.append(operator.length_hint(iterator))
        if not place[-1]:  # Only its pickled form has the index of a `cycle`, say.
            with contextlib.suppress(Exception), warnings.catch_warnings(action="ignore"):
                parts = (each for each in iterator.__reduce__() if type(each) is tuple)
                for each in itertools.chain.from_iterable(parts):
                    place.append(each if type(each) is int else operator.length_hint(each))
    return place


def _parts_of(iterator: Any) -> list[Any]:
    return [each for each in gc.get_referents(iterator) if type(each) is not FrameType]


def _is_more_than_data(part: Any) -> bool:
    """The list that an iterator runs through may be a whole data set."""
    return type(part) not in (list, tuple) or len(part) <= 16


def _space_of(value: Any) -> Any:
    try:
        return (
            vars(value) if isinstance(value, type) else object.__getattribute__(value, "__dict__")
        )
    except AttributeError:
        return None


def _storage_of(tensor: Tensor) -> int:
    part = internals.local(tensor)
    plain = type(part) in (Tensor, nn.Parameter) and internals.is_plain(part)
    return id(part.untyped_storage()) if plain else 0


def _is_private(data: Any) -> bool:
    """False for an array in a file, or in memory that another process may be writing."""
    while isinstance(data, np.ndarray) and data.base is not None:
        data = data.base
    return isinstance(data, np.ndarray | bytearray | array.array)


def _plain(state: tuple[str, Any]) -> object:
    return state[1].tolist() if isinstance(state[1], Tensor) else state[1]


def _other_threads() -> list[FrameType]:
    """The innermost frame of each."""
    return [each for key, each in sys._current_frames().items() if key != threading.get_ident()]


def _stack_of(frame: FrameType | None) -> Iterator[FrameType]:
    while frame:
        yield frame
        frame = frame.f_back


def _is_the_audits(stack: list[FrameType]) -> bool:
    """It goes by where the thread began, since any thread's products pass through the audit."""
    homes = (str(each.f_globals.get("__name__")) for each in reversed(stack))
    return next((each for each in homes if each != "threading"), "").startswith("replayaudit.")


def _is_operator(name: str) -> bool:
    """Whether it is that of a method which code calls without naming it."""
    return name.startswith("__") and name[2:-2] in (
        *("call", "enter", "exit", "getattr", "setattr", "getitem", "setitem", "iadd", "iter"),
    )


def _is_in(value: Any, packages: tuple[str, ...]) -> bool:
    return f"{type(value).__module__}.".startswith(packages)


@functools.lru_cache(4096)
def _is_machinery(kind: type) -> bool:
    homes = (f"{each.__module__}." for each in kind.__mro__)
    return any(each.startswith(_MACHINERY) and each != "typing." for each in homes)


@functools.cache
def _is_followed(module: str | None) -> bool:
    """Whether its code's globals are looked into. Those of Python and PyTorch are not."""
    return module == "__main__" or script.is_the_scripts(module) or not _is_left_out(module)


def _is_left_out(module: str | None) -> bool:
    own = f"{module}.".startswith((*_MACHINERY, "torch.", "numpy."))
    return own or str(module).partition(".")[0] in sys.stdlib_module_names


@functools.lru_cache(4096)
def _slots_of(kind: type) -> list[str]:
    """Without those that a subclass hides, as behind a property."""
    spaces = (vars(each) for each in kind.__mro__ if "__slots__" in vars(each))
    members = (m for space in spaces for m in space.values() if type(m) is MemberDescriptorType)
    return [m.__name__ for m in members if inspect.getattr_static(kind, m.__name__, None) is m]


@functools.lru_cache(4096)
def _names_in(code: CodeType) -> set[str]:
    """With its strings, which it may give to `getattr`."""
    inner = (_names_in(each) for each in code.co_consts if isinstance(each, CodeType))
    strings = (each for each in code.co_consts if type(each) is str)
    return {*code.co_names, *strings}.union(*inner)
