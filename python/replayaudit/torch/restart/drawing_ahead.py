"""Notices a script that draws each batch before it asks for the step, as `zip(loader, steps)` does.

A checkpoint is written when the step is asked for, so it holds that loader one batch ahead. A
restart draws again before its loop, and would skip the batch.
"""

import contextlib

from torch import nn
from torch.amp.grad_scaler import GradScaler
from torch.optim.lr_scheduler import LRScheduler

from replayaudit.group.world import World
from replayaudit.record.files import read_if_there, write_file
from replayaudit.torch.state.objects import whole_fingerprint
from replayaudit.torch.state.training import State

_NOTE = "drawn-ahead"
_SKIPS = (
    "extra[{!r}] moves before the script asks for a step, as in `zip(loader, steps)`, so this "
    "restart would skip a batch. Draw each batch in the loop's body. To go on without that batch, "
    "set REPLAYAUDIT_CHECK_DATA=0"
)


class DrawingAhead:
    """Make it as the audit is made, and call its methods in order. Only rank 0's does anything."""

    def __init__(self, world: World, state: State) -> None:
        self._note, self._states = world.folder.path / _NOTE, state.extra_states
        holds_no_data = nn.Module | LRScheduler | GradScaler
        names = [name for name, each in state.extra.items() if not isinstance(each, holds_no_data)]
        self._watched = {} if world.rank else self._look(names)

    def begin_loop(self, resumed: bool) -> str:
        """Returns why a restart would skip a batch, or ""."""
        self._watched = self._moved()
        if not (resumed and self._watched):
            return ""
        # A loader may allow for the batch that it has drawn, and now be where the checkpoint was.
        name = read_if_there(self._note).decode(errors="replace")
        is_ahead = name in self._watched and self._watched[name] != self._states.loaded.get(name)
        return _SKIPS.format(name) if is_ahead else ""

    def begin_gradient(self) -> None:
        self._watched = self._look(list(self._watched))

    def end_turn(self) -> None:
        """Only the first turn counts."""
        if moved := self._moved():
            with contextlib.suppress(OSError):  # A restart then has less to check.
                write_file(self._note, min(moved).encode())
        self._watched = {}

    def _look(self, names: list[str]) -> dict[str, int]:
        return {name: whole_fingerprint(self._states.get(name)) for name in names}

    def _moved(self) -> dict[str, int]:
        now = self._look(list(self._watched))
        return {name: each for name, each in now.items() if each != self._watched[name]}
