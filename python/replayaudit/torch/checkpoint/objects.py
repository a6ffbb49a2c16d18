"""Fingerprints all that a pickle of a value would hold.

`fingerprint_of` sees only tensors and plain values in lists and mappings. That will not do for a
`clean` checkpoint, which also holds the keys of those mappings, and the insides of other objects.
"""

import contextlib
import io
import pickle
import re
from collections.abc import Iterator, Mapping
from types import BuiltinFunctionType, FunctionType
from typing import Any

import numpy as np
import torch
from torch import Tensor

from replayaudit.torch.checkpoint.formats import load
from replayaudit.torch.checkpoint.state import fingerprint_of
from replayaudit.torch.internals import unwatched

_PLAIN = int, float, complex, str, bytes, np.generic
#: What Python shows of an object that has no text of its own. It differs in every copy.
ADDRESS = re.compile(" at 0x[0-9a-f]+(?=>)")


def whole_fingerprint(value: Any) -> int:
    """Is 0 if the value has a part that cannot be looked into."""
    with contextlib.suppress(TypeError, RecursionError, pickle.PicklingError):
        return fingerprint_of(opened(value)) or 1
    return 0


def fingerprints_once_loaded(values: dict[str, Any]) -> dict[str, int]:
    """The `whole_fingerprint` that each will have in a file, since a pickle may change an object.

    It leaves out any that comes back as another kind of value, or differently each time. It gives
    none unless all can be loaded safely.
    """

    def take() -> set[tuple[str, int]]:
        torch.save(values, file := io.BytesIO())
        file.seek(0)
        loaded = load(file, map_location="cpu").items()
        leaves = ((k, v) for k, v in loaded if is_opaque(v) and not isinstance(v, Mapping))
        return {(key, whole_fingerprint(leaf)) for key, leaf in leaves}

    with contextlib.suppress(Exception), unwatched():
        return {key: each for key, each in sorted(take() & take()) if each} if values else {}
    return {}


def portable(leaf: Any) -> Any:
    """NumPy's numbers without what a pickle may change: byte order, and a long double's padding."""
    if isinstance(leaf, list | tuple):
        return [portable(each) for each in leaf]
    if not isinstance(leaf, np.ndarray | np.generic):
        return leaf
    if not leaf.dtype.isnative:
        leaf = leaf.astype(leaf.dtype.newbyteorder("="))
    return np.asarray(leaf).astype(bytes) if leaf.dtype.char in "gG" else leaf


def is_opaque(leaf: Any) -> bool:
    """Whether `fingerprint_of` would miss what one of `leaves_of` holds."""
    return not (leaf is None or isinstance(leaf, (*_PLAIN, Tensor, np.ndarray, list, tuple)))


def opened(value: Any, within: tuple[int, ...] = ()) -> Any:
    """The value as nested lists of tensors and plain values. `within` are the `id`s around it."""
    if isinstance(value, (*_PLAIN, Tensor)):
        return portable(value)
    if value is None or id(value) in within:
        return "nothing"
    within = (*within, id(value))
    if isinstance(value, np.ndarray):
        return opened(value.tolist(), within) if value.dtype.hasobject else portable(value)
    if isinstance(value, Mapping):  # Loading a state may add keys that have no value.
        keys = (key for key in value if value[key] is not None)
        return _in_order([(str(k), [opened(k, within), opened(value[k], within)]) for k in keys])
    if isinstance(value, set | frozenset):
        return _in_order([(repr(each), opened(each, within)) for each in value])
    if isinstance(value, list | tuple):
        return [opened(each, within) for each in value]
    if isinstance(value, torch.device):  # Its index differs between hosts.
        return value.type
    if isinstance(value, type | FunctionType | BuiltinFunctionType):
        return value.__qualname__
    if isinstance(parts := value.__reduce_ex__(pickle.DEFAULT_PROTOCOL), str):
        return parts
    return [opened(list(p) if isinstance(p, Iterator) else p, within) for p in parts[1:]]


def _in_order(members: list[tuple[str, Any]]) -> list[Any]:
    """Sorts opened members by their text, and by what they hold where that has an address."""

    def place(member: tuple[str, Any]) -> tuple[str, int]:
        text, addresses = ADDRESS.subn("", member[0])
        return text, fingerprint_of(member[1]) if addresses else 0

    return [each for _, each in sorted(members, key=place)]
