"""`late_tally`: the host queues an update behind its gradient, and takes the tally after that.

A GPU's host is far ahead of it as the gradient ends. If it waits there, the device then idles while
the host goes through the update. So the update runs first, and the tally is taken as the
optimizer's step ends. If that shows anything at all, the update is taken back, and all goes on as
if it had not begun. If the step then stands, as after a false alarm, the update is put back.
Either way the script has the right state when `optimizer.step()` returns or raises, and nothing is
saved meanwhile. See journal/reading-the-tally-late.md.
"""

import contextlib
from collections.abc import Iterator, Sequence

import torch

from replayaudit.digest import draw
from replayaudit.evidence_pb2 import Claim
from replayaudit.replay.inquest import Finding
from replayaudit.torch.internals.blocks import Block, open_blocks
from replayaudit.torch.replay.reach import Reach
from replayaudit.torch.replay.rerun import Gradient
from replayaudit.torch.replay.updates import Ballot
from replayaudit.torch.step.parts import Parts
from replayaudit.torch.step.picture import Picture
from replayaudit.torch.step.update import Update

#: The first two updates show how the script behaves, and the third tally tells all ranks.
FIRST_STEPS = 3
#: To take an update back is slow, so after that the tally comes first for so many steps.
PAUSE_STEPS = 100
#: The fields of a tally on which nothing depends that reads the state.
_ONLY_NOTED = {
    *("chips", "premises", "named", "state", "logged", "gaps"),
    *("unseen", "misfit", "unrepeatable", "irregular"),
}
CHANGED_SINCE = "the gradient or the state was put right, but its update had been made already"


class LateTally:
    """All ranks make the same calls, and get the same answers."""

    def __init__(self, parts: Parts, left_open: Sequence[Claim]) -> None:
        self._parts, self._world, self._state = parts, parts.world, parts.state
        #: Whether the job may ever take a tally late.
        self.is_possible = parts.settings.late_tally and not parts.verifier
        self.is_possible &= parts.settings.on_error == "stop"
        if self.is_possible:  # A pipeline's stages need not step together.
            tally, stage = self._world.tally, draw(*self._state.parameters)
            self.is_possible = tally.unanimous(tally.take(stage=stage)["stage"], stage)
        open_steps = (claim.work.step + 2 for claim in left_open)
        self._from_step = max([self._world.step + FIRST_STEPS, *open_steps])
        #: Whether any of this rank's updates has been of a kind that must follow its tally.
        self.saw_irregular = False
        #: Those that the script was in as its newest gradient ended.
        self._blocks = set[Block]()
        #: In a sampled step: all that the gradient function reaches, as the update began.
        self._reached: Reach | None = None
        self._before: Picture | None = None
        self._after: Picture | None = None
        self._modes = contextlib.ExitStack()

    @property
    def is_waiting(self) -> bool:
        """Whether an update has begun whose gradient has had no tally."""
        return bool(self._before)

    def note_gradient(self, gradient: Gradient) -> None:
        """Call it just before the update begins."""
        if self.is_possible:
            self._blocks = open_blocks()
            self._reached = gradient.reach() if gradient.is_pictured else None

    def note_step(self) -> None:
        """A rerun from here must find all as the gradient left it, such as `autocast`."""
        reached, self._reached = self._reached, None
        if self.is_possible:
            self.saw_irregular |= not self._blocks <= open_blocks()
            self.saw_irregular |= bool(reached and reached.has_changed())

    def note_update(self, update: Update) -> None:
        """Learns from each update that has ended.

        A script that reads a value before it steps has waited for the device anyway. And it may
        skip the step on some ranks, which would then not come to the tally.
        """
        if self.is_possible:
            state = self._state
            is_plain = Ballot.fits(state) and not (state.has_masters() or state.extra_tensors())
            is_plain &= not (update.to_step or update.has_read or update.was_compiled)
            # A wary job may redo any step. A late message may land in what is taken back.
            is_plain &= not (self._parts.gradients.wary or update.late)
            self.saw_irregular |= not (is_plain and update.has_spares)

    def suits(self, gradient: Gradient) -> bool:
        """A sample needs its tally first. So does a framework, which keeps state of its own."""
        parts, step = self._parts, gradient.step
        is_usual = step >= self._from_step and not parts.gradients.is_due(step)
        return self.is_possible and is_usual and not parts.writer.rescue

    def begin(self, gradient: Gradient) -> None:
        """Call it before the update has written anything."""
        self._gradient = gradient
        self._before = Picture(self._state, self._parts.committed)
        self._had_its_weights = not gradient.changed_weights
        self._takes_gradients = torch.is_grad_enabled()

    def hear(self, sums: dict[str, int]) -> None:
        """Is given each gradient's tally, before anything acts on it."""
        self.is_possible &= not sums["irregular"]
        if self._before and any(sums[name] for name in sums.keys() - _ONLY_NOTED):
            self.take_back()

    def take_back(self) -> None:
        """From here on the job is as its gradient left it."""
        if not self._before or self._after:
            return
        parts, overrides = self._parts, self._parts.runner.overrides
        self._modes.callback(overrides.listen, overrides.listener)
        overrides.listen(None)
        self._modes.enter_context(torch.set_grad_enabled(self._takes_gradients))
        self._after = Picture(self._state, parts.committed)
        self._before.put_back()
        parts.committed.take_update_back()
        if self._had_its_weights:
            self._gradient.forget_weights_writes()

    @contextlib.contextmanager
    def taking(self) -> Iterator[None]:
        """Wraps the tally, and all that follows from it. An error leaves the update taken back."""
        try:
            with self._modes:
                yield
                if self._before and self._after:
                    self._put_back(self._before, self._after)
        finally:
            self._before = self._after = None

    def _put_back(self, before: Picture, after: Picture) -> None:
        parts, step = self._parts, self._gradient.step
        if self._world.tally.take(other=not before.is_still_true(parts.committed))["other"]:
            parts.manager.respond(Finding(spoiled=True, unresolved=CHANGED_SINCE), repairable=False)
        parts.committed.begin_update(step)
        after.put_back()
        parts.gradients.sample_again()
        self._from_step = step + PAUSE_STEPS
