"""Keeps a restart from training on from a turn that the script has left, as by `break`.

A checkpoint from the middle of a turn mixes two steps: it may have the new weights and the old
schedule. Nothing says where a script has left. So its checkpoint is noted as `Left`. It can be
proved and delivered, but a restart goes back to the one before, unless all steps were done.
"""

import contextlib
from collections.abc import Mapping
from pathlib import Path
from typing import Any, NamedTuple

from torch.optim.lr_scheduler import LRScheduler

from replayaudit.group.world import World
from replayaudit.record import checkpoint
from replayaudit.record.files import is_there
from replayaudit.torch.checkpoint.foreign import as_rank_0_sees
from replayaudit.torch.state.objects import whole_fingerprint
from replayaudit.torch.state.training import State

PASSED_OVER = (
    "replayaudit: passing over %s, as the script left its loop within that turn. To repeat no "
    "step, call `finish` as a turn begins"
)


class Left(NamedTuple):
    """A manifest's note that the script never asked for the turn after that step's."""

    #: The name of the checkpoint before it.
    previous: str
    #: What `unchanged` said of that turn.
    rare: str
    #: Whether steps were left to do, or the script was interrupted.
    is_early: bool = False
    #: Whether the job before had left its loop too, and no checkpoint has been due since. Such
    #: short jobs would never advance, so the next also saves after 1, 2, 4 and so on of its steps.
    is_again: bool = False

    @classmethod
    def of(cls, path: Path) -> "Left | None":
        with contextlib.suppress(ValueError, KeyError, TypeError):  # A load will show any damage.
            return cls(**checkpoint.read_manifest(path)["left"])
        return None

    @classmethod
    def as_all_see(cls, world: World, path: Path | None) -> "Left | None":
        noted = as_rank_0_sees(world, lambda: cls.of(path)) if path else None
        return cls(*noted) if noted else None

    def facts(self) -> dict[str, Any]:
        return {"left": self._asdict()}

    def way_back(self, world: World, path: Path) -> Path | None:
        """The checkpoint that a restart takes in place of that one, if any. All ranks call it."""
        before = path.parent / self.previous
        is_usable = self.is_early and as_rank_0_sees(world, lambda: _is_whole(before))
        return before if is_usable else None

    def refusal(self, path: Path, must_go_back: bool) -> str:
        """Why a job must take no step from that checkpoint, or ""."""
        doubted = self.rare or "its state" * self.is_early
        accept = "If it leaves only at the end of its body, set REPLAYAUDIT_RESUME to that path. "
        return doubted and (
            f"the script left its loop in the last step of {path}, and {doubted} may have missed "
            f"a change. {'' if must_go_back else accept}To go back, set REPLAYAUDIT_RESUME to "
            f"{path.parent / self.previous}"
        )


def unchanged(state: State, began: Mapping[str, Any], first_settings: int) -> str:
    """Names something that a turn has not changed, but that the script may change at times.

    That is any object in `extra`, and the optimizer's settings once they have ever changed, unless
    a scheduler looks after those. `began` is the small state as the turn began.
    """
    if state.pending:
        return "the weights"
    for name, then in sorted(began["extra"].items()):
        if whole_fingerprint(then) == whole_fingerprint(state.extra_states.get(name)):
            return f"extra[{name!r}]"
    if any(isinstance(each, LRScheduler) for each in state.extra.values()):
        return ""
    now = whole_fingerprint(state.settings())
    return "the optimizer's settings" * (
        first_settings != now == whole_fingerprint(began["settings"])
    )


def _is_whole(path: Path) -> bool:
    return is_there(path / checkpoint.MANIFEST) and not is_there(path / checkpoint.DAMAGED)
