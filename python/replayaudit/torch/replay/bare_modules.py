"""Spares each step's picture of the script (script.py) the modules that have not changed."""

import itertools
from collections.abc import Callable, Iterable
from typing import Any, ClassVar
from weakref import WeakKeyDictionary

from torch import nn

from replayaudit.torch import internals
from replayaudit.torch.replay.restoring import own_keys, rebind, refill_all, same_items
from replayaudit.torch.state.training import State

#: Gives the `dict`s among a module's attributes, or None if it is not bare.
TablesOf = Callable[[nn.Module], list[dict[Any, Any]] | None]


class BareModules:
    """The modules that have no buffer, and whose attributes and hooks lead to nothing to keep.

    They may have `dict`s of such things, as FSDP2 gives a module for its own state.

    Most are like that, and never change. So one picture of them serves step after step, and each
    step only makes sure that it is still true.
    """

    _newest: ClassVar[WeakKeyDictionary[State, "BareModules"]] = WeakKeyDictionary()

    def __init__(self, modules: Iterable[nn.Module], tables_of: TablesOf) -> None:
        #: Each one's `vars`, and a copy of its own attributes.
        self.spaces: list[tuple[dict[str, Any], dict[str, Any]]] = []
        #: The modules that are not bare.
        self.others: list[nn.Module] = []
        #: The `dict`s among the attributes of those that are.
        self.tables: list[dict[Any, Any]] = []
        self._hooks, self._buffers = list[dict[int, Any]](), list[dict[str, Any]]()
        for module in modules:
            if (buffers := internals.buffers_of(module)) or (tables := tables_of(module)) is None:
                self.others.append(module)
            else:
                space = vars(module)
                self.spaces.append((space, {key: space[key] for key in own_keys(*space)}))
                self._hooks += internals.hook_tables(module)
                self._buffers.append(buffers)
                self.tables += tables
        self._filled = [*filter(None, self._hooks), *self.tables]
        self._copies = list(map(dict, self._filled))
        self._hooks = [each for each in self._hooks if not each]
        self._contents = self._contents_now()

    @classmethod
    def of(cls, state: State, tables_of: TablesOf) -> "BareModules":
        if not ((bare := cls._newest.get(state)) and bare.is_current()):
            bare = cls._newest[state] = cls(state.modules, tables_of)
        return bare

    def restore(self) -> None:
        for space, values in self.spaces:
            rebind(space, values, drop_others=True)
        for table in filter(None, self._hooks):
            table.clear()
        refill_all(self._filled, self._copies)

    def is_current(self) -> bool:
        has_grown = any(self._hooks) or any(self._buffers)
        return not has_grown and same_items(self._contents_now(), self._contents)

    def _contents_now(self) -> list[object]:
        tables: list[Any] = [*[space for space, _ in self.spaces], *self._filled]
        flat = itertools.chain.from_iterable
        # The lengths show an item that has moved from one table to the next.
        return [*flat(tables), *flat(map(dict.values, tables)), *map(len, self._filled)]
