"""Reads and restores the objects in `extra`, without starting a data loader.

A stateful loader's `state_dict` makes its iterator if it has none. That would shuffle the data
before the script has set its epoch. So until the script starts it, its state is what it was given.
An object may reach its loader in any way, so while it is asked, the loaders' classes are wrapped.
"""

import contextlib
import copy
import threading
from collections.abc import Callable, Container, Iterator, Mapping
from functools import partial
from typing import Any, NoReturn

import torch
from torch.utils.data import DataLoader

from replayaudit.torch.internals import MAKES_ITERATOR


class _UnstartedError(Exception):
    pass


class ExtraStates:
    def __init__(self, extra: Mapping[str, Any]) -> None:
        self._extra = extra
        #: By its id, each loader that was found unstarted, and the state that it was given.
        self._given: dict[int, tuple[Any, Any]] = {}
        #: The fingerprint of each object's state in the checkpoint that the job has loaded.
        self.loaded: dict[str, int] = {}
        self._settable: Container[str] = extra
        self._asked = 0

    def get(self, name: str) -> Any:
        with _wrapping("state_dict", self._state_of):
            try:
                return _method(self._extra[name], "state_dict")()
            except KeyError as error:
                if all(state for _, state in self._given.values()):
                    raise
                raise ValueError(
                    f"extra[{name!r}] looks for {error} in the state of a loader, which is empty "
                    "until the script starts it. Pass that state on as it is"
                ) from error

    def has_loader(self, name: str) -> bool:
        """Whether that object is a data loader, or asks one for its state."""
        self._asked = 0
        self.get(name)
        return bool(self._asked) or isinstance(self._extra[name], DataLoader)

    def set(self, name: str, state: Any) -> None:
        if name in self._settable:
            with _wrapping("load_state_dict", self._give):
                _method(self._extra[name], "load_state_dict")(state)

    @contextlib.contextmanager
    def setting_only(self, names: Container[str]) -> Iterator[None]:
        self._settable = names
        try:
            yield
        finally:
            self._settable = self._extra

    def _state_of(self, loader: Any, ask: Callable[[], Any], *_: Any) -> Any:
        self._asked += 1
        try:
            return _without_starting(loader, ask)
        except _UnstartedError:
            return copy.copy(self._given.setdefault(id(loader), (loader, {}))[1])

    def _give(self, loader: Any, load: Callable[[], Any], state: Any, *_: Any) -> None:
        if _is_unstarted(loader) and not state:
            return
        load()
        if _is_unstarted(loader):
            self._given[id(loader)] = loader, state
            spare_a_seed(loader)


def _method(holder: Any, name: str) -> Any:
    """A holder may have taken over a loader's method, which must then be looked up anew."""
    method = getattr(holder, name)
    owner = getattr(method, "__self__", None)
    is_a_loaders = issubclass(type(owner), DataLoader) and method.__name__ == name
    return getattr(owner, name) if is_a_loaders else method


@contextlib.contextmanager
def _wrapping(name: str, wrapper: Callable[..., Any]) -> Iterator[None]:
    """Passes this thread's calls of any loader's method to `wrapper(loader, call, *arguments)`."""
    thread, within = threading.get_ident(), set[int]()

    def wrap(kind: Any) -> Callable[..., Any]:
        own = vars(kind).get(name)

        def method(loader: Any, *args: Any, **kwargs: Any) -> Any:
            bound = own.__get__(loader) if own else getattr(super(kind, loader), name)
            if id(loader) in within or threading.get_ident() != thread:
                return bound(*args, **kwargs)
            within.add(id(loader))
            try:
                return wrapper(loader, partial(bound, *args, **kwargs), *args, *kwargs.values())
            finally:
                within.remove(id(loader))

        undo.callback(partial(setattr, kind, name, own) if own else partial(delattr, kind, name))
        return method

    with contextlib.ExitStack() as undo:
        for kind in {each for each in _subclasses(DataLoader) if hasattr(each, name)}:
            setattr(kind, name, wrap(kind))
        yield


def _subclasses(kind: type[Any]) -> Iterator[type[Any]]:
    for each in kind.__subclasses__():
        yield each
        yield from _subclasses(each)


def _without_starting(loader: Any, ask: Callable[[], Any]) -> Any:
    space, before = vars(loader), dict(vars(loader))
    space[MAKES_ITERATOR] = _refuse_to_start
    try:
        return ask()
    except _UnstartedError:
        for key in space.keys() - before.keys():
            del space[key]
        space.update(before)
        raise
    finally:
        space.pop(MAKES_ITERATOR, None)
        if MAKES_ITERATOR in before:
            space[MAKES_ITERATOR] = before[MAKES_ITERATOR]


def _refuse_to_start() -> NoReturn:
    raise _UnstartedError


def _is_unstarted(loader: Any) -> bool:
    try:
        _without_starting(loader, loader.state_dict)
    except _UnstartedError:
        return True
    return False


def spare_a_seed(loader: Any) -> None:
    """An iterator draws a seed as it is made. The run drew the next one's before the checkpoint."""

    def make() -> Any:
        del vars(loader)[MAKES_ITERATOR]
        with torch.random.fork_rng(devices=[]):
            return getattr(loader, MAKES_ITERATOR)()

    vars(loader)[MAKES_ITERATOR] = make


def spare_only_a_seed(loader: Any) -> None:
    """As `spare_a_seed`, but a sampler still draws its order, which the run did after that seed."""

    def make() -> Any:
        del vars(loader)[MAKES_ITERATOR]
        own = loader.generator  # A sampler has its own reference to that.
        loader.generator = own or torch.Generator().set_state(torch.get_rng_state())
        try:
            return getattr(loader, MAKES_ITERATOR)()
        finally:
            loader.generator = own

    vars(loader)[MAKES_ITERATOR] = make
