"""Takes a framework's saves from their writing to their certificates, in order.

A save is read back once every rank has written it. For an asynchronous one that runs beside
training, if the framework allows it, and the next save waits for it. Any other is read back before
it returns, since the script then counts on it.
"""

import contextlib
from collections.abc import Callable
from dataclasses import replace
from functools import partial
from pathlib import Path

import torch
from torch.distributed.checkpoint.api import CheckpointException

from replayaudit.evidence_pb2 import Grade, Lineage
from replayaudit.group.background import Background
from replayaudit.group.world import SupersededError, World
from replayaudit.job import PeerLostError
from replayaudit.torch.checkpoint import failures, foreign, outage
from replayaudit.torch.checkpoint.failures import Failures
from replayaudit.torch.checkpoint.foreign import Framework, Pending
from replayaudit.torch.checkpoint.keeping import Keeper
from replayaudit.torch.preflight import SetupError
from replayaudit.torch.screen.held import Held


class ReadBacks:
    """Every rank has one, and makes the same calls unless a method says otherwise."""

    def __init__(
        self,
        world: World,
        framework: Framework,
        device: torch.device,
        keeper: Keeper,
        held: Held,
        failed: Failures,
        background: Background,
    ) -> None:
        self._world, self._framework, self._device, self._keeper = world, framework, device, keeper
        self._held, self._failures, self._background = held, failed, background
        #: The saves that the framework may still be writing, and those that are being read back.
        self.unwritten: list[Pending] = []
        self._unread: list[Pending] = []
        #: The attempt and step of the last checkpoint that was read back intact.
        self._intact: tuple[int, int] | None = None
        #: Whether the settings let training go on during a read-back.
        self.may_overlap = True

    def has(self, path: Path) -> bool:
        """Whether a save there has yet to be dealt with. A rank may ask alone."""
        return any(each.path == path for each in (*self.unwritten, *self._unread))

    def has_saved(self, step: int) -> bool:
        """Whether the last checkpoint that was read back intact is of that step."""
        return bool(self._intact and self._intact[1] == step)

    def note_unfinished(self, world: World, lineage: Lineage, path: Path | None) -> None:
        """See `failures.note_failed`. No read-back may be running on another thread."""
        failures.note_failed(world, lineage, path, self._intact == (lineage.attempt, lineage.step))

    def go_on(self, wait: bool) -> None:
        """Begins to read back the saves that are written. With `wait`, it finishes them all."""
        while self.unwritten and self._begin(self.unwritten[0], wait):
            pass
        if wait or self._background.has_ended:
            self._background.settle()

    def _begin(self, pending: Pending, wait: bool) -> bool:
        """Returns False if a rank is still writing it."""
        world, future = self._world, pending.future
        overlaps = future and self.may_overlap and self._framework.reads_in_background
        ranks = world.tally.take(
            writing=bool(future and not wait and not future.done()),
            in_place=wait or not overlaps,
        )
        if ranks["writing"]:
            return False
        with self._held.reading():
            try:
                future and future.result()
            except (Exception, CheckpointException) as error:
                pending.problem = f"writing it failed: {error!r}"
            if wait:  # Otherwise that tally has shown that all have written.
                world.side_channel.barrier()
            foreign.list_files(world, pending)
            self._unread.append(self.unwritten.pop(0))
            work: Callable[[World], list[int] | None] = partial(self._read_back, pending)
            if ranks["in_place"]:
                self._background.settle()
                self._note_end(work(world))
            else:
                self._background.start(work, self._note_end)
        return True

    def _read_back(self, pending: Pending, world: World) -> list[int] | None:
        """Does all that a restart needs. Returns None if the save is right, or else suspects."""
        world, lineage = replace(world, lineage=pending.lineage), pending.lineage
        try:
            world.stop_if_superseded()
        except SupersededError:
            with contextlib.suppress(SetupError, PeerLostError):  # The second copy stands.
                self._keeper.put_back(world, pending.path)
            raise
        if lineage.grade == Grade.tainted:
            outage.forget(world)
        how = self._framework.read, self._device, self._keeper.copy_if_at_risk
        if not foreign.certify(world, pending, *how):
            self.note_unfinished(world, lineage, pending.path)
            return self._suspects(world, pending)
        world.side_channel.barrier()  # Until all hosts have reported it, it is unfinished.
        self.note_unfinished(world, lineage, None)
        self._intact = lineage.attempt, lineage.step
        if lineage.grade != Grade.tainted:
            self._keeper.note_good(world, pending.path)
        return None

    def _note_end(self, suspects: list[int] | None) -> None:
        pending = self._unread.pop(0)
        if suspects is not None:
            self._failures.note(pending.lineage, suspects, pending.path.name)
            return
        self._failures.note_good(pending.lineage.step)
        if pending.lineage.grade != Grade.tainted and self._world.rank == 0:
            self._keeper.prune(beside=pending.path)

    def _suspects(self, world: World, pending: Pending) -> list[int]:
        """The ranks that may have written wrong values into a checkpoint."""
        # A state that the script had changed, or that was not written, says nothing of a chip.
        if failures.gather(world, [world.rank] if pending.problem else []):
            return []
        holders = failures.gather(world, [world.rank] if pending.has_other_values else [])
        if holders and self._framework.rank_0_writes:
            return sorted({0, *holders}) if len(holders) == 1 else [0]
        return holders
