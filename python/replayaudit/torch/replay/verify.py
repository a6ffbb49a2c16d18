"""Implements `replayaudit verify`, which proves a checkpoint by running its steps again elsewhere.

The job's own script is started on other machines, from the last proved checkpoint. Each step must
match the original run's step log bit for bit. If all do, the checkpoint becomes `clean`.
"""

from dataclasses import replace
from pathlib import Path

from replayaudit.evidence_pb2 import Grade
from replayaudit.group.world import World
from replayaudit.manager import StoppedError
from replayaudit.replay.inquest import Finding
from replayaudit.torch import preflight
from replayaudit.torch.check.recomputation import Recomputation
from replayaudit.torch.record.claim import Difference, StepClaim
from replayaudit.torch.record.claim import Entry as Kind
from replayaudit.torch.replay.disputes import CallInquest
from replayaudit.torch.replay.inquest import Statement, StepInquest, agreed
from replayaudit.torch.replay.rerun import Gradient
from replayaudit.torch.replay.runner import Run, Runner
from replayaudit.torch.replay.step_log import VERIFIED, Entry, StepLog, has_proof, unproved
from replayaudit.torch.replay.witness import Witness


class Proof:
    """The logged steps from the last proved checkpoint, or from step 0, to the `target`."""

    def __init__(self, world: World, target: Path, setup: dict[str, str]) -> None:
        self.target, problem, self.step_logs = target, "", []
        try:
            if target.parent != world.folder.path:
                raise ValueError(f"{target} is not in this job's folder, {world.folder.path}")
            self.step_logs = [
                step_log for _, step_log in unproved(target.parent, target.name, world.rank)
            ]
            self.step_logs.reverse()
            problem = self._objection(world, setup)
        except ValueError as error:
            problem = str(error)
        preflight.refuse(world, problem)
        start = target.parent / self.step_logs[0].previous
        self.start = start.with_name(start.name + VERIFIED) if has_proof(start) else start
        self.lineage = self.step_logs[-1].lineage
        self._steps = [
            (step_log, entry) for step_log in self.step_logs for entry in step_log.entries
        ]

    def at(self, step: int) -> tuple[StepLog, Entry]:
        """The original run's record of a step."""
        return self._steps[step - self.lineage.step - 1]

    def gap(self, loaded: str) -> str:
        """Says so if the logs do not join up from the `loaded` state, or gives "".

        That happens if the job once resumed from a checkpoint of the same name in another folder.
        """
        ends = [loaded, *(step_log.lineage.state for step_log in self.step_logs)]
        for step_log, state in zip(self.step_logs, ends, strict=False):
            if step_log.began != state:
                return f"the job went on from another {step_log.previous} than this folder's"
        return ""

    def _objection(self, world: World, setup: dict[str, str]) -> str:
        """Why this rank cannot take part in the proof, or ""."""
        if not self.step_logs:
            return f"{self.target} needs no proof: it has one, or it is the start"
        if self.step_logs[-1].lineage.grade == Grade.tainted:
            return f"{self.target} is tainted; verify an earlier checkpoint"
        if world.rank == 0 and len(self.step_logs[-1].serials) != world.group.size:
            return "start as many ranks as the original job had"
        for step_log in self.step_logs:
            if world.chip.host == step_log.chip.host or world.chip.serial == step_log.chip.serial:
                return f"its host computed rank {world.rank} before; give that rank to another host"
            if differs := preflight.difference(setup, step_log.setup, "the original run"):
                return differs
        return "it has been named; leave it out" if world.chip.serial in world.named else ""


class Verifier:
    """Compares each step with the step log. All ranks make the same calls.

    A proof needs only the same state after each step, so neither the verifier's own alarms nor a
    claim that differs harmlessly stop it. If the state differs, the original chip answers for its
    claim only if it had the same batch, replays on other hosts all agree against it, and every
    other host's claim matched. So neither a verifier's fault nor a changed script can count against
    it.
    """

    def __init__(self, proof: Proof, witness: Witness, runner: Runner) -> None:
        self._proof, self._witness, self._runner = proof, witness, runner
        self._world, self._recomputation = witness.world, Recomputation().pack()
        #: For a step whose claims differ: its inquest, and what that heard about this rank's batch.
        self._pending: tuple[CallInquest, StepInquest, list[Statement]] | None = None
        self._original: Statement | None = None

    def recomputation(self) -> Recomputation:
        """What the original run had learned by this step, so that the same kernels run."""
        logged = self._proof.at(self._world.step)[1].recomputation
        self._recomputation = logged or self._recomputation
        return Recomputation.unpack(self._recomputation)

    def check(self, gradient: Gradient, run: Run) -> None:
        """Hears witnesses if a claim differs. That cannot wait for the update's result."""
        (step_log, entry), own = self._proof.at(gradient.step), run.about_me.portable()
        differs, other_batch = own.values != entry.values(), gradient.digest() != entry.batch
        sums, self._pending = self._world.tally.take(differs=differs, batch=other_batch), None
        if sums["differs"] and not sums["batch"] and gradient.repeatable:
            calls = CallInquest(self._witness, "")
            inquest = StepInquest(calls, self._runner, gradient, {})
            with gradient.aside():
                replays = inquest.hear_witnesses()
            right = agreed(replays)
            unanimous = (
                len(right) == len(replays) and right[0].claim.portable().values == own.values
            )
            if not calls.anyone(
                not unanimous or (differs and right[0].claim.codes[-1] != entry.code)
            ):
                original = replace(right[0].claim.portable(), values=entry.values())
                self._original = Statement(step_log.chip, original, False, replay=False)
                self._pending = calls, inquest, right

    def commit(self, reached: int) -> None:
        """Raises StoppedError unless every rank has reached the logged state."""
        world, entry = self._world, self._proof.at(self._world.step)[1]
        if not world.tally.take(differs=reached != entry.reached)["differs"]:
            return
        world.lineage.attempt, what = (
            entry.attempt,
            f"step {world.step} differs from the original run",
        )
        if self._pending and self._original:
            calls, inquest, right = self._pending
            original, claim = self._original, right[0].claim.portable()
            place = claim.first_difference(original.claim)
            wrong = original.claim.compare(claim) is Difference.VALUE
            wrong = wrong and claim.kinds[place] != Kind.INPUT
            hosts = {chip.host for chip in calls.gather("wrong" * wrong, [original.chip])}
            if len(hosts) == 1 and self._runner.pairing.count > 1:
                named = wrong and not _data_enters_at(claim, place)
                inquest.accuse([inquest.claim_for(original)] if named else [], right)
                reason = (
                    "other hosts get another result for its micro-batch, unless its data changed"
                )
                calls.suspect(reason * (wrong and not calls.convicted), [original.chip])
                finding = calls.close()
                finding.unresolved = f"{what}: {calls.note}"
                raise StoppedError(finding)
        why = "the job's data, random state or code is not what it was, or a verifier erred"
        raise StoppedError(Finding(unresolved=f"{what}: {why}. Nothing is recorded"))


def _data_enters_at(claim: StepClaim, place: int) -> bool:
    """Whether data that the function reads by itself could show first here.

    Inputs and masks show as a forward pass begins, and labels as the backward pass does.
    """
    earlier = zip(claim.kinds[:place], claim.forms, strict=False)
    before = [each for each in earlier if each[0] not in (Kind.SAVED, Kind.INPUT)]
    form = claim.forms[place]
    if claim.kinds[place] in (Kind.FORWARD, Kind.SAVED):
        return (Kind.FORWARD, form) not in before or (Kind.FORWARD, form) == before[0]
    return not before or before[-1][0] == Kind.FORWARD
