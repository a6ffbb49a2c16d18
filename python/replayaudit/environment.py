"""Reads environment variables strictly. A value that is not understood is refused."""

import os

_SWITCH = dict.fromkeys(("1", "true", "yes", "on"), True)
_SWITCH |= dict.fromkeys(("0", "false", "no", "off"), False)


def switch(name: str, default: bool = False) -> bool:
    """Whether a variable is on. If it is empty or not set, that is `default`.

    Raises:
        ValueError: If it says neither on nor off.
    """
    if not (value := os.environ.get(name)):
        return default
    if value.lower() not in _SWITCH:
        raise ValueError(f"{name} is {value!r}: give one of {', '.join(_SWITCH)}")
    return _SWITCH[value.lower()]
