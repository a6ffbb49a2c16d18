"""Fingerprints all that a pickle of a value would hold.

`fingerprint_of` sees only tensors and plain values in lists and mappings. That will not do for a
`clean` checkpoint, which also holds the keys of those mappings, and the insides of other objects.
"""

import contextlib
import io
import pickle
import re
from collections.abc import Iterator, Mapping, Sequence
from types import BuiltinFunctionType, FunctionType
from typing import Any

import numpy as np
import torch
from torch import Tensor

from replayaudit.torch import internals
from replayaudit.torch.internals import unwatched
from replayaudit.torch.state.formats import load
from replayaudit.torch.state.training import fingerprint_of, leaves_of

_PLAIN = int, float, complex, str, bytes, np.generic
#: What Python shows of an object that has no text of its own. It differs in every copy.
ADDRESS = re.compile(" at 0x[0-9a-f]+(?=>)")


def whole_fingerprint(value: Any) -> int:
    """Is 0 if the value has a part that cannot be looked into."""
    with contextlib.suppress(TypeError, RecursionError, pickle.PicklingError):
        return fingerprint_of(opened(value)) or 1
    return 0


def stored_fingerprint(value: Any) -> int:
    """As `whole_fingerprint`, but alike on every device, and with all parts of any tensor."""

    def by_parts(each: Any) -> Any:
        if isinstance(each, list):
            return list(map(by_parts, each))
        return _tensor_parts(each) if isinstance(each, Tensor) else each

    with contextlib.suppress(TypeError, RecursionError, pickle.PicklingError):
        return fingerprint_of(by_parts(opened(value))) or 1
    return 0


def _tensor_parts(tensor: Tensor) -> list[Any]:
    """A sparse tensor may be too large to make dense, and a quantized one's bytes lack a scale."""
    parts: list[Any]
    if tensor.is_meta:
        parts = []
    elif tensor.layout == torch.sparse_coo:
        parts = internals.uncoalesced_parts(tensor)
    elif tensor.layout in (torch.sparse_csr, torch.sparse_bsr):
        parts = [tensor.crow_indices(), tensor.col_indices(), tensor.values()]
    elif tensor.layout in (torch.sparse_csc, torch.sparse_bsc):
        parts = [tensor.ccol_indices(), tensor.row_indices(), tensor.values()]
    elif not tensor.is_quantized:
        parts = [tensor]
    elif tensor.qscheme() == torch.per_tensor_affine:
        parts = [tensor.int_repr(), tensor.q_scale(), tensor.q_zero_point()]
    else:
        parts = [tensor.int_repr(), tensor.q_per_channel_scales(), tensor.q_per_channel_axis()]
        parts.append(tensor.q_per_channel_zero_points())
    on_cpu = (each.detach().cpu() if isinstance(each, Tensor) else each for each in parts)
    return [str(tensor.dtype), str(tuple(tensor.shape)), *on_cpu]


def parts_of(key: str, value: Any) -> Iterator[tuple[str, Any]]:
    """As `leaves_of`, but it leaves whole a mapping that another process may read differently.

    That is one which may compute its values, as OmegaConf's do, or has an address in a key's text.
    """
    prefix = key and f"{key}."
    if isinstance(value, Mapping):
        is_stable = isinstance(value, dict) and not any(ADDRESS.search(str(k)) for k in value)
        if key and not is_stable:
            yield key, value
        else:
            for name, each in value.items():
                yield from parts_of(f"{prefix}{name}", each)
    elif isinstance(value, list | tuple) and not all(map(np.isscalar, value)):
        for index, each in enumerate(value):
            yield from parts_of(f"{prefix}{index}", each)
    else:
        yield from leaves_of(key, value)


def is_plain(part: Any) -> bool:
    """Whether one of `parts_of` has a `fingerprint_of` that covers it, in any process."""
    if isinstance(part, Tensor):
        return part.layout == torch.strided and not (part.is_meta or part.is_quantized)
    if isinstance(part, np.ndarray | np.generic):
        return part.dtype.kind in "biufc"
    return part is None or isinstance(part, int | float | complex | str | bytes | list | tuple)


def fingerprints_once_loaded(values: dict[str, Any], classes: Sequence[Any]) -> dict[str, int]:
    """The `stored_fingerprint` of each part once it is in a file, since a pickle may change it.

    Raises ValueError if that cannot be known, since damage on the way would then go unseen.
    """

    def take() -> dict[str, int]:
        torch.save(values, file := io.BytesIO())
        file.seek(0)
        loaded = load(file, classes, map_location="cpu")
        return {key: stored_fingerprint(part) for key, part in parts_of("", loaded)}

    try:
        with unwatched():
            first, second = (take(), take()) if values else ({}, {})
    except Exception as error:  # The script's classes may raise anything.
        raise ValueError(f"one of {list(values)[:8]} cannot be loaded safely: {error!r}") from None
    if unstable := [key for key, each in first.items() if not 0 != each == second.get(key)]:
        raise ValueError(f"{unstable[0]} does not pickle alike twice, so it cannot be read back")
    return first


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
