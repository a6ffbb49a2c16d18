"""Tells a whole turn of a loop from one that the script has left halfway, as by `break`.

A checkpoint from the middle of a turn mixes two steps: it may have the new weights and the old
schedule. Nothing says where a script has left. But whatever changes in every turn must have changed
in a whole one.
"""

from collections.abc import Iterable, Mapping
from typing import Any

from replayaudit.torch.state.objects import whole_fingerprint

#: It learns from so many first turns, and then from one in so many. A GPU is waited for in those.
FIRST_TURNS, ONE_IN = 16, 256
_SETTINGS = "the optimizer's settings"


class Turns:
    """It takes `State.small_state()`."""

    def __init__(self) -> None:
        self._count = 0
        #: What has changed in every turn that it has learned from. None before the first.
        self._changing: set[str] | None = None
        self._began: dict[str, int] = {}

    def begin(self, small_state: Mapping[str, Any]) -> None:
        """Call it as each turn begins."""
        learns = self._count < FIRST_TURNS or self._count % ONE_IN == 0
        now = _fingerprints(small_state, self._changing) if learns or self._began else {}
        if self._began:
            self._changing = {name for name, each in now.items() if self._began.get(name) != each}
        self._began, self._count = now if learns else {}, self._count + 1

    def unchanged(self, began: Mapping[str, Any], now: Mapping[str, Any]) -> str:
        """Names something that a whole turn would have changed, or gives ""."""
        names = _parts(began).keys() - {_SETTINGS} if self._changing is None else self._changing
        alike = _fingerprints(began, names).items() & _fingerprints(now, names).items()
        return min((name for name, each in alike if each), default="")


def _parts(small_state: Mapping[str, Any]) -> dict[str, Any]:
    extra = {f"extra[{name!r}]": each for name, each in small_state["extra"].items()}
    return {_SETTINGS: small_state["settings"], **extra}


def _fingerprints(small_state: Mapping[str, Any], names: Iterable[str] | None) -> dict[str, int]:
    parts = _parts(small_state)
    return {
        n: whole_fingerprint(parts[n]) for n in (parts if names is None else parts.keys() & names)
    }
