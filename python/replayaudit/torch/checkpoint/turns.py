"""Tells a whole turn of a loop from one that the script has left halfway, as by `break`.

A checkpoint from the middle of a turn mixes two steps: it may have the new weights and the old
schedule. Nothing says where a script has left. But whatever changes in every turn must have changed
in a whole one. A turn that passes this test may still lack something rare, such as an epoch's
schedule. So its checkpoint is noted as `Left`. It can be loaded, proved and delivered. But if the
job has anything that changes only now and then, it trains on from there only by a person's order.
"""

import contextlib
from collections.abc import Iterable, Mapping
from pathlib import Path
from typing import Any, NamedTuple

from torch import Tensor

from replayaudit.record import checkpoint
from replayaudit.torch import internals
from replayaudit.torch.state.objects import whole_fingerprint

#: It learns from so many first turns, and then from one in so many. A GPU is waited for in those.
FIRST_TURNS, ONE_IN = 16, 256
_SETTINGS = "the optimizer's settings"


class Left(NamedTuple):
    """A manifest's note that the script never asked for the turn after that step's."""

    #: The name of the checkpoint before it.
    previous: str
    #: Something that does not change in every turn, and so may have missed a change, or "".
    rare: str

    @classmethod
    def of(cls, path: Path) -> "Left | None":
        with contextlib.suppress(
            ValueError, KeyError, TypeError
        ):  # Loading it will show any damage.
            return cls(**checkpoint.read_manifest(path)["left"])
        return None

    def facts(self) -> dict[str, Any]:
        return {"left": self._asdict()}

    def refusal(self, path: Path) -> str:
        """Why a job must take no step from that checkpoint, or ""."""
        return self.rare and (
            f"the script left its loop in the last step of {path}, and {self.rare} may have missed "
            "a change. If it leaves only at the end of its body, set "
            "REPLAYAUDIT_ACCEPT_LEFT_TURN=1. Or go back, by setting REPLAYAUDIT_RESUME to "
            f"{path.parent / self.previous}"
        )


class Turns:
    """It takes `State.small_state()`."""

    def __init__(self) -> None:
        self._count = 0
        #: What has changed in every turn that it has learned from. None before the first.
        self._changing: set[str] | None = None
        self._began: dict[str, int] = {}
        self._first_settings = 0
        #: Whether the script has written weights after the optimizer's step, as by a clamp: in each
        #: turn that it has learned from, and in one that it has left.
        self._writes: bool | None = None
        self._has_written = False

    def note_first_settings(self, settings: Any) -> None:
        """Call it with the optimizers' settings as the script has made them, before any load."""
        self._first_settings = whole_fingerprint(settings)

    def begin(self, small_state: Mapping[str, Any]) -> None:
        """Call it as each turn begins."""
        learns = _is_learned_from(self._count)
        now = _fingerprints(small_state, self._changing) if learns or self._began else {}
        if self._began:
            self._changing = {name for name, each in now.items() if self._began.get(name) != each}
        self._began, self._count = now if learns else {}, self._count + 1

    def end(self, weights: Iterable[Tensor], was_left: bool) -> None:
        """Call it as a turn ends whose update was not sampled, before the audit holds them again.

        A write clears the flag that the optimizer's step has left on each. See screen/held.py.
        """
        if was_left or _is_learned_from(self._count - 1):
            parts = (each for each in internals.locals_of(weights) if each.numel())
            has_written = not all(map(internals.is_copy_on_write, parts))
            if was_left:
                self._has_written = has_written
            else:
                self._writes = has_written and self._writes is not False

    def unchanged(self, began: Mapping[str, Any], now: Mapping[str, Any]) -> str:
        """Names something that a whole turn would have changed, or gives ""."""
        if self._writes and not self._has_written:
            return "the model, after the optimizer's step,"
        names = _parts(began).keys() - {_SETTINGS} if self._changing is None else self._changing
        alike = _fingerprints(began, names).items() & _fingerprints(now, names).items()
        return min((name for name, each in alike if each), default="")

    def rare(self, began: Mapping[str, Any], now: Mapping[str, Any], is_scheduled: bool) -> str:
        """Names something that this turn has not changed, but that the script may change at times.

        That is any object in `extra`, and the optimizer's settings once they have ever changed,
        unless a scheduler looks after those.
        """
        alike = dict(_fingerprints(began, None).items() & _fingerprints(now, None).items())
        if alike.get(_SETTINGS) == self._first_settings or is_scheduled:
            alike.pop(_SETTINGS, None)
        return min(alike, default="")


def _is_learned_from(turn: int) -> bool:
    return turn < FIRST_TURNS or turn % ONE_IN == 0


def _parts(small_state: Mapping[str, Any]) -> dict[str, Any]:
    extra = {f"extra[{name!r}]": each for name, each in small_state["extra"].items()}
    return {_SETTINGS: small_state["settings"], **extra}


def _fingerprints(small_state: Mapping[str, Any], names: Iterable[str] | None) -> dict[str, int]:
    parts = _parts(small_state)
    return {
        n: whole_fingerprint(parts[n]) for n in (parts if names is None else parts.keys() & names)
    }
