"""Builds the parts of a step, and takes it through its stages."""

from collections.abc import Callable, Sequence
from functools import partial
from typing import Any

import torch

from replayaudit.evidence_pb2 import Chip, Work
from replayaudit.group import rendezvous
from replayaudit.group.background import Background
from replayaudit.group.world import World
from replayaudit.manager import Manager
from replayaudit.torch.checkpoint.failures import Failures
from replayaudit.torch.checkpoint.staging import keep_to_one_core
from replayaudit.torch.group import patience_s
from replayaudit.torch.history.step_log import StepLog, advice
from replayaudit.torch.kernels import memory
from replayaudit.torch.kernels.fingerprint import resolve
from replayaudit.torch.replay.gradients import GradientAudit
from replayaudit.torch.replay.replicas import Replicas
from replayaudit.torch.replay.response import Response
from replayaudit.torch.replay.runner import InnerMode, Runner
from replayaudit.torch.replay.witness import CallWitnessPool, Witness
from replayaudit.torch.screen.coverage import Coverages
from replayaudit.torch.screen.host_numbers import HostNumbers
from replayaudit.torch.screen.levels import Level
from replayaudit.torch.settings import TorchSettings
from replayaudit.torch.state.training import (
    State,
)
from replayaudit.torch.step.commit import Closed, Committer
from replayaudit.torch.step.committed import CommittedState
from replayaudit.torch.step.gradient import GradientStage
from replayaudit.torch.step.leaving import Leaving
from replayaudit.torch.step.parts import Parts
from replayaudit.torch.step.update import UpdateStage
from replayaudit.torch.step.writer import Writer
from replayaudit.torch.verify.proof import Proof, Verifier


class Stepper:
    """Every rank makes the same calls, in the same order."""

    def __init__(
        self,
        world: World,
        state: State,
        settings: TorchSettings,
        level: Level,
        inner_mode: InnerMode,
        step_log: StepLog,
        proof: Proof | None,
    ) -> None:
        self._world, self._settings = world, settings
        runner = Runner(world, state, level, inner_mode, settings.deadline_s, settings.report_only)
        witness, replicas = Witness(world, runner), Replicas(world, state)
        left_open = [] if proof else rendezvous.open_claims(world)
        votes = [claim for claim in left_open if claim.work.kind == Work.update]
        self.manager = Manager(world, settings, self._write, votes, bool(step_log.previous))
        self.manager.keep_pattern = "attempt-*-step-0"  # `replayaudit verify` starts there.
        response = Response(world, self.manager, self.advice)
        gradients = GradientAudit(witness, runner, replicas, response, settings)
        gradients.saved = [claim for claim in left_open if claim.work.kind == Work.gradient]
        verifier = Verifier(proof, world, gradients) if proof else None
        coverages = Coverages(world, level, settings.replay_share == 1)
        coverages.deterministic = runner.deterministic
        numbers = HostNumbers(world, state)
        self.committed = CommittedState(world, state, settings.max_spare_bytes)
        failures = Failures(world, CallWitnessPool(witness))
        step_log.plans = runner.plans.found
        saves = Background(world, patience_s(settings.deadline_s), keep_to_one_core)
        self.manager.background = saves
        self.writer = Writer(
            world, state, self.committed, runner, coverages, failures, step_log, self.manager, saves
        )
        self._parts = parts = Parts(
            world,
            state,
            settings,
            level,
            runner,
            witness,
            replicas,
            self.manager,
            response,
            gradients,
            verifier,
            coverages,
            numbers,
            self.committed,
            self.writer,
        )
        self.gradient = GradientStage(parts, inner_mode, left_open)
        self.update, self._committer = UpdateStage(parts), Committer(parts)
        #: The last update, while its tally waits for that of the gradient in progress.
        self._riding: Closed | None = None
        self._leaving = Leaving(world)
        #: This rank's fields in the last gradient's tally.
        self._fields: dict[str, int] = {}

    def begin_micro_batch(self, function: Callable[..., Any] | None, call: Any) -> None:
        """The caller then runs `function` with the arguments in `call`."""
        function = None if self._parts.gradients.reruns_ended else function
        if self.gradient.is_open:
            self.gradient.add(function, call)
            return
        self._world.side_channel.expire_old_posts()
        if (update := self.update.pending) and self._committer.may_ride(update):
            repeatable = self.gradient.current.repeatable
            self._riding = self._committer.close(update, repeatable, rechecks=False, rides=True)
            testify = partial(self._committer.testify, self._riding, self._leaving.ballot_of)
            self._leaving.offer(testify, partial(self._committer.ballot, self._riding))
            self.update.forget()
        else:
            self._commit(rechecks=False)
        step = self._world.step + bool(self._riding)
        self.gradient.begin(step, function, call, just_held=bool(update))

    def end_gradient(self) -> None:
        """Takes the gradient's tally, deals with what that shows, and begins the update."""
        follows_a_sample = self._parts.gradients.sampled and not self.gradient.current.sampled
        if follows_a_sample and self._parts.state.device.type == "cpu":
            memory.give_back()  # By now all of that sample's copies have been freed.
        waiting = self._committer.waiting(self._riding) if self._riding else []
        entry, grade, late = self.gradient.end(self._tally, waiting)
        # The last save must end before the next begins. If it has failed, now is the last chance
        # to write the committed state in its place.
        is_due = not self.writer.rescue and self.manager.checkpoint_is_due(self._world.step)
        self.writer.catch_up(wait=is_due)
        self.update.begin_update(entry, grade, late, self.gradient.current.repeatable)

    def abandon_gradient(self) -> None:
        """For a script that has failed in a gradient. Raises StoppedError after a wrong update.

        It raises PeerLostError if that cannot be decided, or if the job would have gone on.
        """
        committer, leaving = self._committer, self._leaving
        if not (closed := self._riding) or closed.is_abandoned:
            return
        self.gradient.close()
        self.writer.background.join()
        with leaving.patience():
            if leaving.update_was_sound(partial(committer.testify, closed, leaving.ballot_of)):
                return
            closed.is_abandoned = True
            resolve(*committer.waiting(closed))
            committer.settle(closed, **dict.fromkeys(self._fields, 0))

    def stepped(self, optimizer: torch.optim.Optimizer) -> None:
        """Is called after each optimizer's `step`."""
        self.gradient.note_optimizer_step()
        self.update.stepped(optimizer)

    def tally_state(self, rechecks: bool = True) -> None:
        """Verifies the state, and commits the last update, for a checkpoint or the job's end.

        Unless it `rechecks`, damage since that update is left to the read-back and the next step.
        """
        assert not self._riding, "the state cannot be verified in the middle of a gradient"
        if not (self._commit(rechecks, saves=True) or self.committed.fingerprints):
            self._committer.tally_first_state()

    def close(self) -> None:
        """Lets the job go on without the audit, once its last checkpoint is finished."""
        self.writer.background.join()
        self.gradient.close()
        self.update.close()
        self._parts.runner.close()
        self._parts.numbers.close()
        self.committed.held.release()

    def never_train_on_reruns(self) -> None:
        """For a job whose reruns leave out hooks that may change the gradient."""
        parts = self._parts
        parts.runner.lacks_hooks = parts.gradients.strays = parts.coverages.lacks_hooks = True

    def advice(self, convicted: dict[str, Chip]) -> str:
        return advice(self._world, self._settings.run, self.writer.step_log.previous, convicted)

    def _tally(self, **fields: int) -> dict[str, int]:
        """Takes the gradient's tally, and with it commits an update that has waited for that."""
        self._fields = fields
        if not self._riding:
            return self.manager.tally_step(b"", **fields)
        sums = self._committer.settle(self._riding, **fields)
        self._riding = None  # Only now, or a failed update would be rescued as the step before.
        self._leaving.withdraw()
        return sums

    def _commit(self, rechecks: bool, saves: bool = False) -> bool:
        """Returns whether there was an update to commit."""
        if update := self.update.pending:
            repeatable = self.gradient.current.repeatable
            closed = self._committer.close(update, repeatable, rechecks, rides=False, saves=saves)
            resolve(*self._committer.waiting(closed))
            self._committer.settle(closed)
            self.update.forget()
        return bool(update)

    def _write(self, rescue: bool, accused: Sequence[Chip]) -> bool:
        """Writes nothing while an update is pending, which has overwritten the committed state."""
        update = self._riding.update if self._riding else self.update.pending
        return (not update or update.is_rescuable) and self.writer.write(rescue, accused)
