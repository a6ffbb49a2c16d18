"""Notices a script that draws each batch before it asks for the step, as `zip(loader, steps)` does.

A checkpoint is written when the step is asked for, so it holds that loader one batch ahead. A
restart draws again before its loop, and would skip the batch. So such a job is refused after two
turns, or before it has any such checkpoint.
"""

from collections.abc import Iterable
from functools import partial
from numbers import Integral
from pathlib import Path
from typing import Any

from torch import Tensor, nn
from torch.amp.grad_scaler import GradScaler
from torch.optim.lr_scheduler import LRScheduler

from replayaudit.group.world import World
from replayaudit.record import notes
from replayaudit.record.files import delete_file, is_there, read_if_there
from replayaudit.torch.checkpoint.foreign import as_rank_0_sees
from replayaudit.torch.state.objects import whole_fingerprint
from replayaudit.torch.state.training import State, leaves_of

_NOTE = "drawn-ahead"
_LOSS = "a restart will not know whether the script draws its batches ahead"
_SKIPS = (
    "extra[{!r}] moves before the script asks for a step, as in `zip(loader, steps)`, so this "
    "restart would skip a batch. Draw each batch in the loop's body. To go on without that batch, "
    "set REPLAYAUDIT_CHECK_DATA=0"
)
_DRAWS_AHEAD = (
    "{} moves before the script asks for a step, as in `zip(loader, steps)`, so each restart would "
    "skip a batch, or count twice. Draw each batch in the loop's body, after the step is asked "
    "for. To accept that loss, set REPLAYAUDIT_CHECK_DATA=0"
)


def is_a_start_drawn_ahead(world: World, path: Path) -> bool:
    """Whether it is such a job's checkpoint 0. To begin anew loses nothing. All ranks call it."""
    is_first = (
        path.name.endswith("-step-0") and path.resolve().parent == world.folder.path.resolve()
    )
    return as_rank_0_sees(world, lambda: is_first and is_there(world.folder.path / _NOTE))


class DrawingAhead:
    """Make it as the audit is made, and call its methods in order. Only rank 0's does anything."""

    def __init__(self, world: World, state: State) -> None:
        self._note, self._states = world.folder.path / _NOTE, state.extra_states
        self._begins_the_run = not (world.rank or world.lineage.step)
        holds_no_data = nn.Module | LRScheduler | GradScaler
        names = [name for name, each in state.extra.items() if not isinstance(each, holds_no_data)]
        self._watched = {} if world.rank else self._look(names)
        #: The counts in those that have so far moved just as a loader's do that is drawn ahead.
        self._counts = self._counts_now(self._watched)
        self._holders, self._has_noted = list[str](), False

    def begin_loop(self, resumed: bool) -> str:
        """Returns why a restart would skip a batch, or ""."""
        self._watched = self._moved()
        # A loader may allow for the batch that it has drawn, and now be where the checkpoint was,
        # or at 0.
        ahead = [
            name for name, now in self._watched.items() if now != self._states.loaded.get(name)
        ]
        before, now, self._holders = self._counts, self._counts_now(ahead), ahead
        self._counts = {name: each for name, each in now.items() if 0 < each != before.get(name)}
        if not (resumed and self._watched):
            return ""
        name = read_if_there(self._note).decode(errors="replace")
        return _SKIPS.format(name) if name in ahead else ""

    def begin_gradient(self) -> None:
        self._watched = self._look(list(self._watched))
        self._counts = dict(self._counts.items() & self._counts_now(self._holders).items())

    def end_turn(self) -> str:
        """Returns why the job must not go on, if a count has moved ahead in every turn so far."""
        before, now = self._counts, self._counts_now(self._holders)
        self._counts = {name: each for name, each in now.items() if before.get(name, each) != each}
        if moved := self._moved():
            notes.put_file(self._note, min(moved).encode(), _LOSS)
        elif self._begins_the_run and not self._has_noted:
            notes.put(self._note, partial(delete_file, self._note), _LOSS)
        if self._counts:  # A launcher kills this rank once another has heard of the refusal.
            notes.settle(notes.END_WAIT_S)
        self._watched, self._has_noted = {}, True
        return _DRAWS_AHEAD.format(min(self._counts)) if self._counts else ""

    def _counts_now(self, names: Iterable[str]) -> dict[str, int]:
        """A value with a fraction is no position, and may be a score or a time."""
        leaves = (each for n in names for each in leaves_of(f"extra[{n!r}]", self._states.get(n)))
        return {name: int(each) for name, each in leaves if _is_a_count(each)}

    def _look(self, names: list[str]) -> dict[str, int]:
        return {name: whole_fingerprint(self._states.get(name)) for name in names}

    def _moved(self) -> dict[str, int]:
        now = self._look(list(self._watched))
        return {name: each for name, each in now.items() if each != self._watched[name]}


def _is_a_count(value: Any) -> bool:
    if isinstance(value, Tensor):
        return value.numel() == 1 and not (value.is_floating_point() or value.is_complex())
    return isinstance(value, Integral)
