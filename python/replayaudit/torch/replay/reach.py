"""All that the gradient function can reach from Python, so that replays leave no trace in it.

script.py keeps the script's own variables in every step, so that each rerun begins where the first
run did. This goes on into libraries' objects, globals and classes, which is too slow for every
step. What replays write there is put back once they are over. What cannot be, such as a generator's
place, is watched, and a step that moves it is not run again.

Open files, and what other threads reach too, are only watched. If those change, or the walk comes
upon what it cannot look into, the job is never run again.
"""

import array
import contextlib
import io
import itertools
import mmap
import operator
import queue
import warnings
from collections.abc import Callable, Iterable, Iterator
from contextvars import ContextVar
from functools import partial
from types import (
    GeneratorType,
)
from typing import Any

import numpy as np
import torch
from torch import Tensor, nn

from replayaudit.digest import draw
from replayaudit.torch import internals
from replayaudit.torch.kernels.parcel import has_memory
from replayaudit.torch.replay import outside, script
from replayaudit.torch.replay.script import NUMBERS, plain_state
from replayaudit.torch.replay.walk import (
    ABSENT,
    ARRAYS,
    CONTAINERS,
    MAX_COPIED_ITEMS,
    TOO_MUCH,
    Walk,
    Way,
    base_of,
    is_left_out,
    items_of,
    lookup,
    parts_of,
    space_of,
    walk_from,
)
from replayaudit.torch.state.training import State

#: The most bytes that are read, of tensors and again of arrays.
MAX_BYTES = 64 << 20


class _Same:
    """Equals one with the very same objects. It holds them, so that none can take their `id`."""

    def __init__(self, items: list[Any]) -> None:
        self._items = items

    def __eq__(self, other: object) -> bool:
        return isinstance(other, _Same) and _are_same(self._items, other._items)

    def __repr__(self) -> str:
        return repr(list(map(_identity, self._items)))


class Outside:
    """Open files, and objects that others may be writing, as they are now. None is put back."""

    def __init__(self, readers: dict[object, Callable[[], object]]) -> None:
        self._readers = readers
        self.look()

    def __contains__(self, key: object) -> bool:
        return key in self._readers

    def look(self) -> None:
        self._was = self._now()

    def changed(self) -> list[object]:
        """The keys of those that have changed since the last `look`."""
        return [key for key, now in self._now().items() if now != self._was[key]]

    def _now(self) -> dict[object, object]:
        now = dict[object, object]()
        for key, read in self._readers.items():
            try:
                now[key] = read()
            except RuntimeError:  # Another thread has changed it as it was read.
                now[key] = object()
        return now


class Reach:
    """That state as it is now."""

    def __init__(self, state: State, walk: "Walk") -> None:
        # Holding the walk keeps the `id`s that `places` compares from being used again.
        self._state, self._walk = state, walk
        self._room_bytes = {"tensors": MAX_BYTES, "arrays": MAX_BYTES}
        own = *state.parameters.values(), *state.gradients(), *state.buffers().values()
        self._storages = set(map(_storage_of, own)) | {0}
        #: Each tells whether one thing has changed, and then puts it back.
        self._kept: list[tuple[Callable[[], bool], Callable[[], object]]] = []
        #: Each tells how far one thing has got.
        self._watched: list[Callable[[], object]] = []
        self._operators = internals.defined_operators()
        #: What the function does that keeps any rerun from being undone, or "".
        self.obstacle, self.has_others = walk.obstacle, walk.has_others
        self.writers = walk.writers
        for was in ((*each, lookup(*each)) for each in walk.variables):
            self._kept.append((partial(_is_rebound, *was), partial(_bind, *was)))
        readers: dict[object, Callable[[], object]] = {
            (id(owner), name): partial(_bound_to, owner, name)
            for owner, name in walk.shared_variables
        }
        for value, way, shared in walk.found:
            if not (shared or _is_outside(value)):
                self._keep(value, way)
            elif read := self._reader_of(value, way):
                readers[id(value)] = read
        self.outside = Outside(readers)

    @classmethod
    def of(cls, state: State, functions: Iterable[Any], callbacks: Iterable[Any]) -> "Reach":
        """What `callbacks` reach is left alone, since the audit calls them between replays."""
        return cls(state, walk_from(state, functions, callbacks))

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
        tensors = (each for each, *_ in self._walk.found if issubclass(type(each), Tensor))
        return [each for each in tensors if each.requires_grad and each.is_leaf]

    def shared_tensors(self) -> list[Tensor]:
        """Those that another thread reaches too, besides the model's own."""
        found = (each for each, _, shared in self._walk.found if shared)
        tensors = (each for each in found if issubclass(type(each), Tensor))
        return [each for each in tensors if _storage_of(each) not in self._storages]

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

    def _keep(self, value: Any, way: Way) -> None:
        keep, writable = self._kept.append, way is Way.DIRECT
        if isinstance(value, Tensor):
            self._keep_tensor(internals.local(value), writable)
        elif isinstance(value, script.GENERATORS):
            was, now = script.state_of(value), partial(script.state_of, value)
            keep(
                (
                    lambda: plain_state(now()) != plain_state(was),
                    partial(script.set_state, value, was),
                )
            )
        elif isinstance(value, ContextVar):
            with contextlib.suppress(LookupError):  # Nothing can unset it.
                held = value.get()
                keep((lambda: value.get(held) is not held, partial(value.set, held)))
        elif writable and isinstance(value, CONTAINERS) and not _is_too_long(value):
            items = items_of(value)
            keep((lambda: not _are_same(items_of(value), items), partial(_refill, value, items)))
        elif read := self._reader_of(value, way):
            self._watched.append(read)

    def _reader_of(self, value: Any, way: Way) -> Callable[[], object] | None:
        """A function whose result changes whenever the value does."""
        if isinstance(value, Tensor):
            tensor = internals.local(value)
            is_own = _storage_of(tensor) in self._storages
            return None if is_own else partial(internals.version_of, tensor)
        if isinstance(value, ARRAYS):
            data = np.asarray(memoryview(value) if isinstance(value, mmap.mmap) else value)
            if not (data.flags.writeable or _is_private(value)):
                return None
            if self._fits("arrays", data.nbytes):
                return lambda: draw(np.asarray(value).tobytes())
            self._give_up(TOO_MUCH if data.flags.writeable else "", way)
            return None
        if isinstance(value, io.IOBase):
            if outside.place_in(value) is None:
                self._give_up("reaches a pipe, or a file that is being looped over", way)
            return partial(outside.place_in, value)
        if isinstance(value, script.GENERATORS):
            return lambda: plain_state(script.state_of(value))
        if isinstance(value, queue.Queue):
            return lambda: list(map(id, itertools.islice(value.queue, 1)))
        if not isinstance(value, CONTAINERS):
            return partial(_place_of, value)
        if _is_too_long(value):
            self._give_up(TOO_MUCH, way)
            return partial(base_of(value).__len__, value)
        return lambda: _Same(items_of(value))

    def _give_up(self, obstacle: str, way: Way) -> None:
        if way is not Way.DRAWN_FROM:
            self.obstacle = self.obstacle or obstacle

    def _keep_tensor(self, tensor: Tensor, writable: bool) -> None:
        if _storage_of(tensor) in self._storages or not tensor.is_leaf or tensor.is_inference():
            return
        writable &= not (tensor.is_cpu and tensor.is_shared())  # Another process may be writing it.
        if (
            not (writable and has_memory(tensor) and self._fits("tensors", tensor.nbytes))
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

    def _fits(self, room: str, size_bytes: int) -> bool:
        if fits := size_bytes <= self._room_bytes[room]:
            self._room_bytes[room] -= size_bytes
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
        if self._is_noting or is_left_out(module):
            yield
            return
        walk = walk_from(self._state, self._functions(), self._callbacks)
        variables = [(*each, lookup(*each)) for each in walk.variables]
        containers = [
            (each, items_of(each))
            for each, way, shared in walk.found
            if way is Way.DIRECT and issubclass(type(each), CONTAINERS)
            if not (shared or _is_too_long(each))
        ]
        self._is_noting = True
        try:
            yield
        finally:
            self._is_noting = False
            rebound = (each[:2] for each in variables if _is_rebound(*each))
            self._writes += (partial(_bind_again, *each, lookup(*each)) for each in rebound)
            added = ((each, _added_to(each, items)) for each, items in containers)
            self._writes += (partial(_add_again, each, new) for each, new in added if new)

    def __len__(self) -> int:
        return len(self._writes)

    def write_again(self, first: int = 0) -> None:
        for write in self._writes[first:]:
            write()


def _bind(owner: Any, name: str, value: Any) -> None:
    base: Any = type if isinstance(owner, type) else object
    if type(owner) is dict and value is ABSENT:
        del owner[name]
    elif type(owner) is dict:
        owner[name] = value
    elif value is ABSENT:
        base.__delattr__(owner, name)
    elif base is object and name in (space := space_of(owner) or {}):
        space[name] = value
    else:
        base.__setattr__(owner, name, value)


def _bind_again(owner: Any, name: str, value: Any) -> None:
    if _is_rebound(owner, name, value):
        _bind(owner, name, value)


def _bound_to(owner: Any, name: str) -> object:
    return _Same([lookup(owner, name)])


def _is_rebound(owner: Any, name: str, value: Any) -> bool:
    return not _are_same([lookup(owner, name)], [value])


def _are_same(one: list[Any], other: list[Any]) -> bool:
    pairs = zip(one, other, strict=False)
    return len(one) == len(other) and all(a is b or _identity(a) == _identity(b) for a, b in pairs)


def _identity(value: Any) -> object:
    return repr(value) if type(value) in NUMBERS else id(value)


def _is_too_long(container: Any) -> bool:
    return bool(base_of(container).__len__(container) > MAX_COPIED_ITEMS)


def _is_outside(value: Any) -> bool:
    """Whether it is a file, or memory that a file or another process may be behind."""
    return isinstance(value, io.IOBase) or (isinstance(value, ARRAYS) and not _is_private(value))


def _add_again(container: Any, new: list[Any]) -> None:
    """For a dict, `new` are pairs."""
    if issubclass(kind := base_of(container), dict):
        for key, value in new:
            kind.__setitem__(container, key, value)
    else:
        there = set(map(_identity, items_of(container)))
        missing = [each for each in new if _identity(each) not in there]
        (set.update if kind is set else kind.extend)(container, missing)


def _added_to(container: Any, items: list[Any]) -> list[Any]:
    """What it has now, and did not have when it had those `items`."""
    if not issubclass(type(container), dict):
        there = set(map(_identity, items))
        return [each for each in items_of(container) if _identity(each) not in there]
    was = dict(zip(map(_identity, items[::2]), items[1::2], strict=True))
    pairs = base_of(container).items(container)
    return [(k, v) for k, v in pairs if not _are_same([was.get(_identity(k), ABSENT)], [v])]


def _refill(container: Any, items: list[Any]) -> None:
    (kind := base_of(container)).clear(container)
    if issubclass(kind, dict):
        for key, value in zip(items[::2], items[1::2], strict=True):
            kind.__setitem__(container, key, value)
    else:
        (set.update if kind is set else kind.extend)(container, items)


def _place_of(iterator: Any) -> object:
    place: list[object] = list(map(_identity, parts_of(iterator)))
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


def _storage_of(tensor: Tensor) -> int:
    part = internals.local(tensor)
    plain = type(part) in (Tensor, nn.Parameter) and internals.is_plain(part)
    return id(part.untyped_storage()) if plain else 0


def _is_private(data: Any) -> bool:
    """False for an array in a file, or in memory that another process may be writing."""
    while isinstance(data, np.ndarray) and data.base is not None:
        data = data.base
    return isinstance(data, np.ndarray | bytearray | array.array)
