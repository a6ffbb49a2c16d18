"""Reads and restores the objects in `extra`, without starting a data loader.

A stateful loader's `state_dict` makes its iterator if it has none. That would shuffle the data
before the script has set its epoch. So until the script starts it, its state is what it was given.
"""

from collections.abc import Callable, Mapping
from typing import Any, NoReturn

import torch
from torch.utils.data import DataLoader

from replayaudit.torch.internals import MAKES_ITERATOR


class _UnstartedError(Exception):
    pass


class ExtraStates:
    def __init__(self, extra: Mapping[str, Any]) -> None:
        self._extra, self._given = extra, dict[str, Any]()

    def get(self, name: str) -> Any:
        try:
            return _state_of(self._extra[name])
        except _UnstartedError:
            return self._given.get(name, {})

    def set(self, name: str, state: Any) -> None:
        holder = self._extra[name]
        if _is_unstarted(holder) and not state:
            return
        holder.load_state_dict(state)
        if _is_unstarted(holder):
            self._given[name] = state
            vars(holder)[MAKES_ITERATOR] = _resuming(holder)


def _state_of(holder: Any) -> Any:
    if not issubclass(type(holder), DataLoader):
        return holder.state_dict()
    space, before = vars(holder), dict(vars(holder))
    space[MAKES_ITERATOR] = _refuse_to_start
    try:
        return holder.state_dict()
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


def _is_unstarted(holder: Any) -> bool:
    try:
        if issubclass(type(holder), DataLoader):
            _state_of(holder)
    except _UnstartedError:
        return True
    return False


def _resuming(loader: Any) -> Callable[[], Any]:
    """An iterator draws a seed as it is made. The run drew this one's before the checkpoint."""

    def make() -> Any:
        del vars(loader)[MAKES_ITERATOR]
        with torch.random.fork_rng(devices=[]):
            return getattr(loader, MAKES_ITERATOR)()

    return make
