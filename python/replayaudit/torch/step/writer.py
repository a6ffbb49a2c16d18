"""Writes a checkpoint of the committed state, with the log of the steps that led to it.

Training waits only while the state is copied to the host's memory. It waits for the whole save in
a few cases: step 0, a rescue, the save that makes up for a failed one, and a host short of memory.
"""

import copy
from collections.abc import Callable, Sequence
from dataclasses import replace
from functools import partial
from pathlib import Path

from replayaudit.evidence_pb2 import Chip, Lineage
from replayaudit.group import rendezvous
from replayaudit.group.background import Background
from replayaudit.group.world import World
from replayaudit.manager import Manager
from replayaudit.record.screening import mark_racy
from replayaudit.torch.checkpoint import saving
from replayaudit.torch.checkpoint.failures import Failures
from replayaudit.torch.checkpoint.staging import Staging
from replayaudit.torch.history.step_log import StepLog
from replayaudit.torch.replay.runner import Runner
from replayaudit.torch.screen.coverage import Coverages
from replayaudit.torch.state.objects import whole_fingerprint
from replayaudit.torch.state.training import (
    SmallState,
    State,
)
from replayaudit.torch.step.committed import CommittedState

#: How often a checkpoint that does not read back is written again.
MAX_REWRITES = 2


class Writer:
    def __init__(
        self,
        world: World,
        state: State,
        committed: CommittedState,
        runner: Runner,
        coverages: Coverages,
        failures: Failures,
        step_log: StepLog,
        manager: Manager,
        background: Background,
    ) -> None:
        self._manager, self.background = manager, background
        self._staging = Staging(world.roster.largest_host)
        self._world, self._state, self._committed = world, state, committed
        self._runner, self._coverages, self.failures = runner, coverages, failures
        #: The steps since the last checkpoint.
        self.step_log = step_log
        #: If a framework writes the checkpoints: has it write a rescue, given the small state.
        self.rescue: Callable[[SmallState], None] | None = None
        #: The ranks that are suspected of writing a wrong file.
        self._bad_writers = set[int]()
        #: How the last save in the background failed, until another has tried to make up for it.
        self._failed: saving.Written | None = None
        self._unwritten_log: Callable[[World], None] | None = None

    def take_log(self) -> Callable[[World], None]:
        """What writes the step log for a framework's save that `write` has just prepared."""
        taken, self._unwritten_log = self._unwritten_log, None
        return taken or (lambda _: None)

    def begin(self) -> None:
        """Starts the audit's own checkpoint, in the background if it can. Call it between steps."""
        self.background.settle()
        # Storage that cannot take the first checkpoint should show before any training.
        if self._failed or not self._world.lineage.step:
            self._manager.save()
            return
        self._enter_in_lineage()
        with self._committed.held.reading():
            share = self._snapshot(self._staging)
            save, lineage = self._saver(share, rescue=False), copy.deepcopy(self._world.lineage)

            def save_and_prune(world: World) -> saving.Written:
                written = save(world)
                self._manager.prune(lineage, written.matches)
                return written

            self.background.start(save_and_prune, partial(self._finished, lineage))
            if not share.staged:
                self.background.settle()
        self._begin_next_log()

    def catch_up(self, wait: bool) -> None:
        """Acts on the saves that have ended, and writes the committed state if one has failed.

        Call it after a tally, with no update pending. Unless told to `wait`, it does nothing while
        any rank is still saving.
        """
        if wait or not self._manager.still_saving:
            self.background.settle()
        if self._failed:
            self._manager.save()

    def write(self, rescue: bool, accused: Sequence[Chip]) -> bool:
        """Writes a checkpoint of the committed state for the manager. Returns whether it could."""
        world, step_log = self._world, self.step_log
        if not self.rescue:
            self.background.settle()
        failed, self._failed = self._failed, None
        if not (self.rescue or failed) and self._path().name == step_log.previous:
            return False  # It is there already, or has failed for good.
        if (rescue or failed) and (
            not self._committed.is_intact() or self._committed.shared.vote(self._committed.small)[0]
        ):
            return False
        self._enter_in_lineage()
        saved = True
        with self._committed.held.reading():
            if not self.rescue:
                saved = self._save(rescue, failed)
            else:
                if self._path().name != step_log.previous:  # It may save one step under two names.
                    cut, name = replace(step_log, plans=dict(step_log.plans)), self._path().name
                    # It needs no small state, as a proof compares the files.
                    self._unwritten_log = lambda saver: cut.write(saver, name, 0)
                if rescue:
                    self.take_log()(world)
                    self.rescue(self._committed.small)
        self._begin_next_log()
        return saved

    def _save(self, rescue: bool, failed: saving.Written | None) -> bool:
        """Writes the audit's own checkpoint, and again if it does not read back.

        That takes a new attempt, since a checkpoint's grade is final.
        """
        world, damaged = self._world, set(failed.damaged if failed else ())
        tried = self._path().name == self.step_log.previous
        for _ in range(MAX_REWRITES + (not failed)):
            if tried and not rendezvous.try_to_begin_attempt(world):
                break
            written, tried = self._saver(self._snapshot(), rescue)(world), True
            self._note(world.lineage, written, damaged, counts=not failed)
            if written.matches or written.unwritable:  # A full disk would only get fuller.
                return written.matches
            damaged.update(written.damaged)
        return False

    def _finished(self, lineage: Lineage, written: saving.Written) -> None:
        self._note(lineage, written, set(), counts=True)
        if written.matches:
            self._manager.note_saved(lineage.step)
        elif not written.unwritable:
            self._failed = written

    def _note(
        self, lineage: Lineage, written: saving.Written, damaged: set[int], counts: bool
    ) -> None:
        """`damaged` has the ranks whose files were damaged in the tries just before."""
        world = self._world
        if written.matches:
            self.failures.note_good(lineage.step)
            return
        # Storage can damage any file once, and all files always.
        again = damaged.intersection(written.damaged)
        on_one_host = len({world.roster.chips[rank].host for rank in written.damaged}) == 1
        suspects = sorted({*written.miscopied, *(again if on_one_host else ())})
        name = world.folder.checkpoint_path(lineage.attempt, lineage.step).name
        self.failures.note(lineage, suspects, name, counts)
        self._bad_writers.update(suspects)

    def _snapshot(self, memory: Staging | None = None) -> saving.Snapshot:
        voted = self._committed.fingerprints, self._committed.small
        return saving.snapshot(self._world, self._state, *voted, self._bad_writers, memory)

    def _saver(self, share: saving.Snapshot, rescue: bool) -> Callable[[World], saving.Written]:
        """All of a save's work on the storage. It reads nothing that later steps change."""
        path, small_state = self._path(), whole_fingerprint(self._committed.small)
        step_log = replace(self.step_log, plans=dict(self.step_log.plans))

        def save(world: World) -> saving.Written:
            step_log.write(world, path.name, small_state)
            return saving.save(world, share, path, rescue)

        return save

    def _enter_in_lineage(self) -> None:
        self._coverages.enter_in_lineage()
        # A proof must hear of it, even if nothing is screened.
        if self._runner.forward_only or not self._runner.deterministic:
            mark_racy(self._world.lineage.screening)

    def _begin_next_log(self) -> None:
        name, state = self._path().name, self._world.lineage.state
        self.step_log = replace(self.step_log, previous=name, began=state, entries=[])

    def _path(self) -> Path:
        lineage = self._world.lineage
        return self._world.folder.checkpoint_path(lineage.attempt, lineage.step)
