"""Fingerprints all that a pickle of a value would hold, for a proof.

`fingerprint_of` sees only tensors and plain values in lists and mappings. That will not do for a
`clean` checkpoint, which also holds the keys of those mappings, and the insides of other objects.
"""

import contextlib
import pickle
from collections.abc import Iterator, Mapping
from types import BuiltinFunctionType, FunctionType
from typing import Any

import numpy as np
import torch
from torch import Tensor

from replayaudit.torch.checkpoint.state import fingerprint_of

_PLAIN = int, float, complex, str, bytes, np.generic


def whole_fingerprint(value: Any) -> int:
    """Is 0 if the value has a part that cannot be looked into."""
    with contextlib.suppress(TypeError, RecursionError, pickle.PicklingError):
        return fingerprint_of(opened(value)) or 1
    return 0


def is_opaque(leaf: Any) -> bool:
    """Whether `fingerprint_of` would miss what one of `leaves_of` holds."""
    return not (leaf is None or isinstance(leaf, (*_PLAIN, Tensor, np.ndarray, list, tuple)))


def opened(value: Any, within: tuple[int, ...] = ()) -> Any:
    """The value as nested lists of tensors and plain values. `within` are the `id`s around it."""
    if isinstance(value, (*_PLAIN, Tensor)):
        return value
    if value is None or id(value) in within:
        return "nothing"
    within = (*within, id(value))
    if isinstance(value, np.ndarray):
        return opened(value.tolist(), within) if value.dtype.hasobject else value
    if isinstance(value, Mapping):  # Loading a state may add keys that have no value.
        keys = sorted((key for key in value if value[key] is not None), key=str)
        return [[opened(key, within), opened(value[key], within)] for key in keys]
    if isinstance(value, set | frozenset):
        return opened(sorted(value, key=repr), within)
    if isinstance(value, list | tuple):
        return [opened(each, within) for each in value]
    if isinstance(value, torch.device):  # Its index differs between hosts.
        return value.type
    if isinstance(value, type | FunctionType | BuiltinFunctionType):
        return value.__qualname__
    if isinstance(parts := value.__reduce_ex__(pickle.DEFAULT_PROTOCOL), str):
        return parts
    return [opened(list(p) if isinstance(p, Iterator) else p, within) for p in parts[1:]]
