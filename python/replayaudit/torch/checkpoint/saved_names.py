"""Finds values in a framework's files, which may have them under other names than the job does.

A wrapper such as `torch.compile` adds a part to each name, and a subclass of a trainer may save
only the model inside its module.
"""

import re
from collections.abc import Callable, Collection, Mapping
from typing import Any

from torch import Tensor

from replayaudit.torch.internals import WRAPPED

_WRAPPERS = re.compile(rf"(?<![\w-])({'|'.join(WRAPPED)})\.")


def bare(text: str) -> str:
    """Takes the wrappers' parts out of a name, or out of all names in a text."""
    return _WRAPPERS.sub("", text)


def find(
    keys: Collection[str], saved: Mapping[str, Any], matches: Callable[[str, Tensor], bool]
) -> dict[str, str]:
    """For each of the keys that the files hold, its name there.

    That is the key itself, but for wrappers. Failing that, it is the name of a tensor in the same
    section that `matches` the key's. A restart shows whether the framework loads it rightly.
    """
    if saved.keys() >= set(keys):
        return {key: key for key in keys}
    names = {bare(name): name for name in saved}
    found = {key: key if key in saved else names.get(bare(key), "") for key in keys}
    taken = set(found.values())
    tensors = (name for name, each in saved.items() if isinstance(each, Tensor))
    others = {name: bare(name).partition(".") for name in tensors if name not in taken}
    for key in (key for key, name in found.items() if not name):
        section, _, rest = bare(key).partition(".")
        near = (name for name, parts in others.items() if parts[0] == section)
        # A name that ends the key is likeliest, and spares hashing every tensor of that shape.
        likely = sorted(near, key=lambda name: not rest.endswith(others[name][2]))
        found[key] = next((name for name in likely if matches(key, saved[name])), "")
    return {key: name for key, name in found.items() if name}
