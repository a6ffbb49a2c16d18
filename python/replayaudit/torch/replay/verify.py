"""Implements `replayaudit verify`, which proves a checkpoint by running its steps again elsewhere.

The job's own script is started on other machines, from the last proved checkpoint. Each step must
match the original run's step log bit for bit. If all do, the checkpoint becomes `clean`.
"""

import json
from pathlib import Path

from replayaudit.evidence_pb2 import Grade
from replayaudit.group.world import World
from replayaudit.manager import StoppedError
from replayaudit.replay.inquest import Finding
from replayaudit.torch import preflight
from replayaudit.torch.check.checker import Plan
from replayaudit.torch.check.fingerprint import combine
from replayaudit.torch.check.levels import Level
from replayaudit.torch.check.log import Log
from replayaudit.torch.checkpoint.state import State
from replayaudit.torch.recovery import RecoveringStepper
from replayaudit.torch.replay.disputes import CallInquest
from replayaudit.torch.replay.rerun import Gradient
from replayaudit.torch.replay.step_log import VERIFIED, Entry, StepLog, has_proof, unproved
from replayaudit.torch.replay.witness import InnerMode
from replayaudit.torch.settings import TorchSettings
from replayaudit.torch.step import Phase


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


class Verifier(RecoveringStepper):
    """Runs steps again, and compares each with the step log.

    The verifier's own alarms stop a proof only in a step that also differs from the log.

    If a step differs, the error may be the original's or the verifier's. The first call that
    differs is replayed by witnesses, who check its inputs against the logged fingerprints. So
    neither a fault of the verifier's nor a change to the script or data can count against the
    original chip.
    """

    def __init__(
        self,
        world: World,
        state: State,
        settings: TorchSettings,
        level: Level,
        inner_mode: InnerMode,
        step_log: StepLog,
        proof: Proof,
    ) -> None:
        # Check every call, so that a difference from the log is unlikely to be the verifier's own
        # error.
        super().__init__(
            world, state, settings, Level(wide=level.wide, vote=False), inner_mode, step_log
        )
        self._proof, self._step_log_is_complete = proof, level.memory

    def _plan(self, step: int) -> Plan:
        return Plan(expected=self._proof.at(step)[1].results(), sums_twice=True)

    def _sound_gradient(self, gradient: Gradient, phase: Phase) -> tuple[Phase, bool]:
        return phase, False

    def _diverged(self, step: int) -> bool:
        phases = list(filter(None, (self._gradient, self._update)))
        exchanges = [phase.exchanges.record() for phase in phases]
        if exchanges != self._proof.at(step)[1].exchanges:
            return True
        return self._reached_another_state(step) or any(phase.log.requested for phase in phases)

    def _reached_another_state(self, step: int) -> bool:
        return self._reached() != self._proof.at(step)[1].reached

    def _examine_update(self, gradient: Phase, update: Phase) -> bool:
        if "diverged" not in update.reasons:
            return False
        step_log, entry = self._proof.at(update.step)
        self.world.lineage.attempt = entry.attempt
        inquest = CallInquest(self._witness, "diverged", update.step)
        self._resolve_contradictions(inquest, step_log, entry, [gradient.log, update.log])
        own_doubts = inquest.anyone(bool({*gradient.reasons, *update.reasons} - {"diverged"}))
        if not (inquest.decided or inquest.note or own_doubts):
            self._find_untraced_error(inquest, step_log, entry, [gradient, update])
        if not (inquest.decided or inquest.note):
            if not (own_doubts or inquest.anyone(self._reached_another_state(update.step))):
                return False
            why = "the job's data, random state or code is not what it was, or a verifier erred"
            reason = f"step {update.step} differs from the original run: {why}. Nothing is recorded"
            raise StoppedError(Finding(unresolved=reason))
        finding = inquest.close()
        finding.unresolved = f"step {update.step} differs from the original run: {inquest.note}"
        raise StoppedError(finding)

    def _resolve_contradictions(
        self, inquest: CallInquest, step_log: StepLog, entry: Entry, logs: list[Log]
    ) -> None:
        """Has witnesses replay the first call whose result is not the logged one."""
        witness, world, original = self._witness, self.world, entry.results()
        for log in logs:
            alike = (work for work, result in log.results.items() if original.get(work) == result)
            witness.proven.update(log.operators[work].name for work in alike)
        differing = (each for log in logs for each in log.requested if each.evidence)
        mine = []
        if first := next((e for e in differing if e.evidence and e.evidence.fact("own")), None):
            mine.append(witness.claim(witness.offer(first, world.step), original[first.work]))
            mine[0].chip.CopyFrom(step_log.chip)
        for case, ruling in inquest.replayed(mine):
            accused = case.claims[0]
            if ruling.right and accused.fingerprint != ruling.right[0].fingerprint:
                # The original chip cannot be asked. Only a logged result of the same kernel that
                # does match shows that it ran the same code. Without one, the step is wrong but
                # nobody is named.
                if inquest.anyone(witness.fetch(case.work).fact("name") in witness.proven):
                    inquest.decided.append((case, ruling))
                else:
                    reason = "other hosts get another result for one of its calls"
                    inquest.suspect(reason * (world.rank == case.work.rank), accused.chip)

    def _find_untraced_error(
        self, inquest: CallInquest, step_log: StepLog, entry: Entry, phases: list[Phase]
    ) -> None:
        """Looks for a difference that no call shows, such as a wrong collective.

        It counts only if the verifiers' own step passed all of its checks.
        """
        gave_other, got_other = set(), set()
        for index, (phase, original) in enumerate(zip(phases, entry.exchanges, strict=True)):
            for group, own in phase.exchanges.record().items():
                theirs = original.get(group, [])
                for place, (gave, got) in enumerate(own):
                    key = f"{index}:{group}:{place}"
                    if place >= len(theirs) or theirs[place][0] != gave:
                        gave_other.add(key)
                    elif theirs[place][1] != got:
                        got_other.add(key)
        anyones = json.loads(
            self.world.side_channel.all_reduce(json.dumps(sorted(gave_other)).encode(), _union)
        )
        # Gloo's order of addition depends only on the ranks. NCCL's also depends on the network, so
        # there a difference counts only if an earlier step has matched the original.
        if self._state.device.type == "cpu" or self.world.step > self._first_step:
            reason = "a collective gave it another result, although all ranks sent the same"
            inquest.may_be_at_fault(reason * bool(got_other - set(anyones)), step_log.chip)
        # If only products were logged, a different state counts only if the batch was the same.
        if not (self._step_log_is_complete or inquest.anyone(entry.batch != combine(self._batch))):
            inquest.may_be_at_fault(
                "it reached another state" * self._reached_another_state(phases[0].step),
                step_log.chip,
            )


def _union(items: list[bytes]) -> bytes:
    return json.dumps(sorted({each for item in items for each in json.loads(item)})).encode()
