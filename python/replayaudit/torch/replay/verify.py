"""Implements `replayaudit verify`, which proves a checkpoint by running its steps again elsewhere.

The job's own script is started on other machines, from the last proved checkpoint. Each step must
match the original run's step log bit for bit. If all do, the checkpoint becomes `clean`.
"""

import contextlib
from dataclasses import replace
from pathlib import Path

from replayaudit.digest import digest
from replayaudit.evidence_pb2 import Chip, Grade, Point
from replayaudit.group.world import World
from replayaudit.manager import StoppedError
from replayaudit.record import reporting
from replayaudit.record.files import write_file
from replayaudit.replay.inquest import Finding
from replayaudit.torch import preflight
from replayaudit.torch.check.fingerprint import combine
from replayaudit.torch.check.recomputation import Recomputation
from replayaudit.torch.preflight import ARGUMENTS, MODULES
from replayaudit.torch.record.claim import Difference, StepClaim
from replayaudit.torch.record.claim import Entry as Kind
from replayaudit.torch.replay.disputes import CallInquest
from replayaudit.torch.replay.gradients import GradientAudit
from replayaudit.torch.replay.inquest import Statement, StepInquest, agreed
from replayaudit.torch.replay.rerun import Gradient
from replayaudit.torch.replay.runner import Run, Runner, exchange_failed
from replayaudit.torch.replay.step_log import (
    PROVED,
    VERIFIED,
    Entry,
    StepLog,
    drop_claims,
    has_proof,
    unproved,
)
from replayaudit.torch.replay.witness import Witness

OTHER_VARIABLES = (
    "so did the script's own variables before it: its code is not what it was, or a restart has "
    "lost some that no checkpoint holds"
)
ON_ALL_REPLICAS = (
    "every replica's gradient does, which no one chip explains: the job's data, hidden state or "
    "code is not what it was"
)


class Proof:
    """The logged steps from the last proved checkpoint, or from step 0, to the `target`."""

    def __init__(self, world: World, target: Path, setup: dict[str, str]) -> None:
        self.target, problem, self.step_logs = target, "", []
        self._invocation = {k: v for k, v in setup.items() if k in (ARGUMENTS, MODULES)}
        setup = {key: value for key, value in setup.items() if key not in self._invocation}
        try:
            if target.parent != world.folder.path:
                raise ValueError(f"{target} is not in this job's folder, {world.folder.path}")
            self._by_name = dict(unproved(target.parent, target.name, world.rank))
            self.step_logs = list(reversed(self._by_name.values()))
            problem = self._objection(world, setup)
        except ValueError as error:
            problem = str(error)
        preflight.refuse(world, problem)
        start = target.parent / self.step_logs[0].previous
        proved = self.step_logs[0].previous and has_proof(start)
        self.start = start.with_name(start.name + VERIFIED) if proved else start
        self.lineage = self.step_logs[-1].lineage
        self._steps = [
            (step_log, entry) for step_log in self.step_logs for entry in step_log.entries
        ]
        self.first_step = self.lineage.step - len(self._steps)

    def note_proved(self, world: World) -> None:
        """Lets later proofs begin at the target, whose copy has been certified."""
        if world.rank == 0:
            write_file(self.target.with_name(self.target.name + VERIFIED) / PROVED, b"")
        for name in self._by_name:
            drop_claims(self.target.parent, name, world.rank)

    def change_at(self, step: int) -> str:
        """Says so if the script was started in another way than for that step, or gives ""."""
        theirs = self.at(step)[0].setup
        changed = [key for key, mine in self._invocation.items() if theirs.get(key) != mine]
        return f"{changed[0]} have changed" if changed else ""

    def follows_restart(self, step: int) -> bool:
        """Whether the verifier or the original may have begun with this step."""
        first = step == self.first_step + 1
        return first or self.at(step)[1].attempt != self.at(step - 1)[1].attempt

    def dissent(self, world: World, reason: str, step: int = 0) -> None:
        """Has checkpoints withdrawn from `step` on, or all the proof's. Raises StoppedError."""
        step = step or self.first_step + 1
        at = Point(attempt=self.at(step)[1].attempt, step=step)
        reporting.report_dissent(replace(world, lineage=self.lineage), at)
        advice = "are withdrawn. To settle it, verify again on yet other hosts"
        raise StoppedError(Finding(unresolved=f"{reason}. Checkpoints from step {step} {advice}"))

    def compare_ends(self, world: World, differs: str) -> None:
        """Raises StoppedError if any rank says what the target holds that it has not got."""
        if ranks := world.tally.take(differs=bool(differs))["differs"]:
            differs = world.side_channel.all_reduce(differs.encode(), max).decode()
            reason = f"all steps match, but not the checkpoint: {differs}"
            _excuse(world, reason, self.change_at(self.lineage.step))
            if ranks < world.group.size:  # or it is likelier the script's doing, such as a clock
                self.dissent(world, reason)
            raise StoppedError(Finding(unresolved=f"{reason}. Nothing is recorded"))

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
                if not step_log.previous:
                    return "the state at step 0 differs from the original run's; seed the script"
                return f"the job went on from another {step_log.previous} than this folder's"
        return ""

    def _objection(self, world: World, setup: dict[str, str]) -> str:
        """Why this rank cannot take part in the proof, or ""."""
        if not self.step_logs:
            return f"{self.target} is the start, or has a proof. To prove it anew, remove the copy"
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

    A proof needs only the same state after each step, so the verifier's own alarms do not stop it.
    The original chip answers for its claim, even if the update rounded the error away, but only if
    it had the same batch, replays on other hosts all agree against it, and every other host's claim
    matched. So a verifier's fault cannot count against it. A change in the job can, if it is in
    state that the audit does not see; docs/limits.md says when.

    Where witnesses cannot settle a difference, the verifier dissents: what follows that step is
    withdrawn, until a second verifier on yet other hosts settles it. If that one gets the logged
    result, all is offered again. If every rank gets what the first got, the step is tainted.

    The last step is also sampled, since two chips with the same defect would agree.
    """

    def __init__(
        self, proof: Proof, witness: Witness, runner: Runner, samples: GradientAudit
    ) -> None:
        self._proof, self._witness, self._runner, self._samples = proof, witness, runner, samples
        self._world, self._recomputation = witness.world, Recomputation().pack()
        #: The replays of this rank's batch, if some claim differed and all replays agree.
        self._witnesses: list[Statement] = []
        #: Whether this step gave a sign that a difference would be this verifier's own doing.
        self._may_be_wrong = self._sample_failed = False
        #: A sign that it would be the script's doing, in words. Then nobody is named.
        self._other_job = ""
        #: Whether that sign is weak: the step before matched despite it, and so do some ranks now.
        self._weak_sign = False

    def recomputation(self) -> Recomputation:
        """What the original run had learned by this step, so that the same kernels run."""
        logged = self._proof.at(self._world.step)[1].recomputation
        self._recomputation = logged or self._recomputation
        return Recomputation.unpack(self._recomputation)

    def check(self, gradient: Gradient, run: Run) -> None:
        """Hears witnesses if a claim differs. That cannot wait for the update's result."""
        entry, own = self._proof.at(gradient.step)[1], run.about_me.portable()
        self._differs = differs = bool(entry.claim) and own.values != entry.values()
        self._gradient, self._claim, self._batch = gradient, own, gradient.digest()
        sums = self._world.tally.take(differs=differs, batch=self._batch != entry.batch)
        everywhere = sums["differs"] == self._world.group.size
        sign = self._proof.change_at(gradient.step)
        sign = sign or (OTHER_VARIABLES if combine(gradient.context) != entry.context else "")
        self._some_differ = bool(sums["differs"]) and not everywhere
        self._weak_sign = sign == self._other_job and self._some_differ
        if not sign and everywhere and self._runner.pairing.count > 1 and not sums["batch"]:
            sign = ON_ALL_REPLICAS
        self._witnesses, self._other_job = [], sign
        # If not even step 1 repeats, the job may just not be deterministic.
        unsure = bool(sums["differs"]) and gradient.step == 1
        if sums["differs"] and not sums["batch"] and gradient.repeatable:
            calls = CallInquest(self._witness, "")
            with gradient.aside():
                replays = StepInquest(calls, self._runner, gradient, {}).hear_witnesses()
            right = agreed(replays)
            unanimous = (
                len(right) == len(replays) and right[0].claim.portable().values == own.values
            )
            if not calls.anyone(not unanimous):
                self._witnesses = right
            unsure = calls.anyone(any(_refutes(each, own, entry) for each in replays))
        alarmed = run.sums["alarms"] or run.sums["changed"] or exchange_failed(run.sums)
        self._may_be_wrong = bool(alarmed or unsure)
        if gradient.step == self._proof.lineage.step:
            self._sample_failed = not self._samples.passes_sample(gradient, run)

    def commit(self, reached: int, alarms: list[str]) -> None:
        """Raises StoppedError unless every rank has reached the logged state.

        `alarms` are the keys of REASONS that this verifier's update has raised.
        """
        world, (step_log, entry) = self._world, self._proof.at(self._world.step)
        if not (ranks := world.tally.take(differs=reached != entry.reached)["differs"]):
            if self._witnesses:
                self._stop_if_original_erred()
            if self._sample_failed or "disputes" in alarms:
                what = "all steps match, but these chips fail a sample, and may share a defect with"
                self._proof.dissent(world, f"{what} the original's")
            return
        world.lineage.attempt, calls = entry.attempt, CallInquest(self._witness, "")
        what = f"step {world.step} differs from the original run"
        _excuse(world, what, "" if self._weak_sign else self._other_job)
        earlier = self._earlier_verifier(reached)
        settled = not calls.anyone(not earlier)
        other_data = {chip.host for chip in calls.gather(self._batch != entry.batch)}
        right = self._witnesses
        # Without witnesses, only an earlier step shows that this rank runs the code that it did.
        tried = not self._proof.follows_restart(world.step)
        if earlier and settled and tried and not (other_data or self._gradient.repeatable):
            right = [Statement(chip, self._claim, False) for chip in (earlier, world.chip)]
        if right:
            self._accuse(calls, right)
        # An edited setting shows at once and on all ranks, and every verifier would agree on it.
        may_be_edit = not (tried or self._some_differ) and ranks == world.group.size
        if settled and len(other_data) < 2 and not (may_be_edit or calls.convicted or calls.note):
            reason = "two verifiers agree on another result, unless its data or code has changed"
            differs = self._differs if self._some_differ else reached != entry.reached
            calls.suspect(reason, [step_log.chip], when=differs)
        if calls.convicted or calls.note:
            finding = calls.close()
            finding.unresolved = f"{what}: {calls.note}"
            raise StoppedError(finding)
        why = "a chip erred, or the job's data, random state or code is not what it was"
        # If several hosts begin with another batch, the script has not found its place in the data.
        misplaced = not tried and len(other_data) >= min(2, world.roster.host_count)
        if not (self._may_be_wrong or alarms or misplaced):
            self._proof.dissent(world, f"{what}: {why}", world.step)
        advice = "" if settled else ". To settle it, verify again on yet other hosts"
        if misplaced and world.step > self._proof.first_step + 1:
            advice = ". The job restarted here, so first verify the checkpoint that it resumed from"
        raise StoppedError(Finding(unresolved=f"{what}: {why}. Nothing is recorded{advice}"))

    def _stop_if_original_erred(self) -> None:
        """In a step that reached the logged state all the same, so a mere suspect is let off."""
        lineage, calls = self._world.lineage, CallInquest(self._witness, "")
        own, lineage.attempt = lineage.attempt, self._proof.at(self._world.step)[1].attempt
        self._accuse(calls, self._witnesses)
        if calls.convicted.difference(self._world.named):
            raise StoppedError(calls.close())
        lineage.attempt = own

    def _accuse(self, calls: CallInquest, right: list[Statement]) -> None:
        """Names or suspects the original chip, if its host is the only one whose claim is wrong."""
        (step_log, entry), claim = self._proof.at(self._world.step), right[0].claim.portable()
        logged = replace(claim, values=entry.values() if entry.claim else claim.values)
        place, differs = claim.first_difference(logged), claim.values != logged.values
        if calls.anyone(self._other_job or (differs and claim.codes[-1:] != [entry.code])):
            return
        wrong = logged.compare(claim) is Difference.VALUE
        wrong = wrong and claim.kinds[place] != Kind.INPUT
        if calls.on_one_host(wrong, [step_log.chip]) and self._runner.pairing.count > 1:
            inquest = StepInquest(calls, self._runner, self._gradient, {})
            original = inquest.claim_for(Statement(step_log.chip, logged, False, replay=False))
            inquest.accuse([original] if wrong and not _data_enters_at(claim, place) else [], right)
            reason = "other hosts get another result for its micro-batch, unless its data changed"
            calls.suspect(reason, [step_log.chip], when=wrong and not calls.convicted)

    def _earlier_verifier(self, reached: int) -> Chip | None:
        """Notes this rank's result in the run's folder.

        Returns a chip of another host that got the same for this rank, in an earlier proof.
        """
        world, mine = self._world, self._world.chip
        result = digest(world.lineage.state, self._batch, self._claim.digest(), reached).hex()
        step = f"attempt-{world.lineage.attempt}-step-{world.step}"
        folder = world.folder.path / "dissents" / step / f"{world.rank}-{result}"
        with contextlib.suppress(OSError):
            folder.mkdir(parents=True, exist_ok=True)
            write_file(folder / digest(mine.SerializeToString()).hex(), mine.SerializeToString())
            for path in sorted(folder.iterdir()):
                if digest(data := path.read_bytes()).hex() != path.name:
                    continue
                chip = Chip.FromString(data)
                if chip.host != mine.host and chip.serial not in {mine.serial, *world.named}:
                    return chip
        return None


def _excuse(world: World, what: str, why: str) -> None:
    """Raises StoppedError if any rank says `why` this job may not be the original."""
    if why := world.side_channel.all_reduce(why.encode(), max).decode():
        advice = "Nothing is recorded. If it is the same job, verify again on yet other hosts"
        raise StoppedError(Finding(unresolved=f"{what}, but {why}. {advice}"))


def _refutes(replay: Statement, own: StepClaim, entry: Entry) -> bool:
    """Whether a replay sides with the log against the verifier, or shows that it wavers."""
    logged, claim = replace(own, values=entry.values()), replay.claim.portable()
    wavers = not replay.shift and claim.compare(own) is Difference.VALUE
    return wavers or claim.first_difference(logged) > own.first_difference(logged)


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
