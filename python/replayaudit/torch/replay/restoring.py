"""Puts single values back as they were: tensors, generators, containers and namespaces."""

import functools
import operator
import random
from collections import Counter, OrderedDict, defaultdict, deque
from collections.abc import Iterator, MutableMapping
from types import NoneType
from typing import Any, NamedTuple

import numpy as np
import torch
from torch import Tensor, nn

from replayaudit.torch import internals

NUMBERS = NoneType, bool, int, float, str
#: What a variable is bound to again. Functions and other objects may be a library's own business.
DATA = (*NUMBERS, Tensor, np.generic, tuple, list, dict)
CONTAINERS = list, dict, set, deque, defaultdict, OrderedDict, Counter
GENERATORS = torch.Generator, np.random.RandomState, np.random.Generator, random.Random
OF_EVERY_MODULE = frozenset(vars(nn.Module())) - {"training"}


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
        values = items if type(self.value) in (tuple, *CONTAINERS) else [self.value]
        return any(isinstance(each, float | Tensor | np.floating) for each in values)

    def redo(self) -> None:
        if self.key is None:
            refill(self.space, self.value)
        elif self.in_place:
            with internals.unwatched():
                put_back(self.space[self.key], self.space[self.key], self.value)
        else:
            self.space[self.key] = self.value


class Slot(MutableMapping[str, Any]):
    """An attribute that is in no `dict` that could be written, as a mapping of one item."""

    def __init__(self, owner: Any, name: str) -> None:
        self._owner, self._name = owner, name

    def __getitem__(self, name: str) -> Any:
        return getattr(self._owner, name, None)

    def __setitem__(self, name: str, value: Any) -> None:
        if self[name] is not value:  # Its owner may be frozen.
            setattr(self._owner, name, value)

    def __delitem__(self, name: str) -> None:
        delattr(self._owner, name)

    def __iter__(self) -> Iterator[str]:
        return iter([self._name])

    def __len__(self) -> int:
        return 1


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


def rebind(space: dict[str, Any], values: dict[str, Any], drop_others: bool) -> None:
    for key in space.keys() - OF_EVERY_MODULE - values.keys() if drop_others else ():
        if isinstance(space[key], DATA):  # a cache that the run has made
            del space[key]
    space.update({key: value for key, value in values.items() if isinstance(value, DATA)})


def refill(container: Any, items: Any) -> None:
    """It writes only if it must, since the job may be in the middle of a loop over it."""
    if not same_items(container, items):
        container.clear()
        (container.extend if isinstance(container, list | deque) else container.update)(items)


def refill_all(containers: list[Any], items: list[Any]) -> None:
    for pair in zip(containers, items, strict=True):
        refill(*pair)


def same_items(*both: Any) -> bool:
    one, other = ([*each, *each.values()] if isinstance(each, dict) else each for each in both)
    return len(one) == len(other) and all(map(operator.is_, one, other))


@functools.lru_cache(1024)
def own_keys(*keys: str) -> list[str]:
    """Those of an object's attributes that not every module has. All layers have the same."""
    return sorted({*keys} - OF_EVERY_MODULE, key=str)
