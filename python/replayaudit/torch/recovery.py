"""What a PyTorch job does when a step fails its tally: find the error, and repair it if possible.

step.py runs healthy steps, and calls the methods here only when a tally shows a problem. They hold
an inquest (replay/disputes.py), in which other hosts replay the calls in doubt. Then, as `on_error`
says, the job stops, goes on tainted, or repairs the step:

- A wrong gradient is run again, with the witnesses' outputs in place of the faulty calls.
- A wrong update cannot be run again, since it overwrote its inputs. The faulty rank copies the
  state of a healthy replica instead.
"""

import logging
from collections.abc import Callable, Iterable, Sequence
from dataclasses import replace

from replayaudit.evidence_pb2 import Claim, Grade
from replayaudit.group import rendezvous
from replayaudit.manager import StoppedError
from replayaudit.replay.inquest import Finding
from replayaudit.torch import preflight
from replayaudit.torch.check.checker import Plan, Replay
from replayaudit.torch.check.fingerprint import (
    combine,
    fingerprint,
    resolve,
)
from replayaudit.torch.check.log import Log
from replayaudit.torch.checkpoint.state import fingerprints_of, resolved
from replayaudit.torch.replay.disputes import SCRIPT_MAY_HAVE_WRITTEN, CallInquest
from replayaudit.torch.replay.rerun import Gradient
from replayaudit.torch.replay.step_log import advice
from replayaudit.torch.step import Phase, Stepper

#: How often a step's gradient is run before giving up on repairing it. Each run costs an inquest.
MAX_REPAIR_RUNS = 5

log = logging.getLogger("replayaudit")


class RecoveringStepper(Stepper):
    """A `Stepper` that investigates failed tallies. Every rank makes the same calls, in order."""

    def _sound_gradient(self, gradient: Gradient, phase: Phase) -> tuple[Phase, bool]:
        """Investigates a gradient that failed its tally. "repair" reruns it until it passes.

        Returns the run to train on, and whether it is wrong. Raises StoppedError if the job must
        stop.
        """
        world = self.world
        repairs: dict[int, Replay] = {}
        lasting: set[int] = set()
        for runs in range(MAX_REPAIR_RUNS):
            if not phase.reasons or self.manager.inquests_paused:
                return phase, bool(phase.reasons)
            lasting |= {alarm.work for alarm in phase.log.alarms if alarm.lasting}
            inquest, finding = self._examine_gradient(gradient, phase, lasting)
            # DDP has rebuilt its buckets by now, so a rerun of step 1 would round differently from
            # an unaudited job.
            same_sums = gradient.step > 1 or not self._buckets_matter
            self._respond(finding, gradient.repeatable and same_sums)
            if not finding.spoiled or self._settings.on_error != "repair":
                return phase, finding.spoiled
            repairs |= inquest.repairs()
            # The recorded cases are about the wrong run, so the next run is a new attempt.
            rendezvous.begin_attempt(world)
            if runs + 1 < MAX_REPAIR_RUNS:
                phase, same_step = self._run_again(gradient, lasting, repairs=repairs)
                if not same_step:
                    break
        self.manager.rescue(last_chance=True)
        raise StoppedError(finding)

    def _examine_gradient(
        self, gradient: Gradient, phase: Phase, lasting: set[int]
    ) -> tuple[CallInquest, Finding]:
        """Holds the inquest into a gradient.

        A failed call's inputs are often gone, so it may first run the gradient again to capture
        them. It also does so to learn whether the error was harmless, if that could save the job
        from stopping or being tainted.
        """
        inquest, alarms = CallInquest(self._witness, phase.reasons[0], phase.step), phase.log.alarms
        missing = {alarm.work for alarm in alarms if not (alarm.evidence or alarm.exposed)}
        confirmed = None
        if gradient.repeatable and inquest.anyone(bool(missing)):
            again, confirmed = self._confirm(gradient, lasting, missing)
            found = {each.work: each.evidence for each in (*again.alarms, *again.requested)}
            for alarm in alarms:
                alarm.evidence = alarm.evidence or (
                    None if alarm.exposed else found.get(alarm.work)
                )
        finding = self._resolve(inquest, phase, lambda: None)
        policy, tainted = self._settings.on_error, self.world.lineage.grade == Grade.tainted
        matters = policy == "continue" or (policy == "stop" and not finding.convicted)
        if not finding.spoiled or tainted or not (matters and gradient.repeatable):
            return inquest, finding
        if self._confirm(gradient, lasting)[1] if confirmed is None else confirmed:
            rendezvous.begin_attempt(self.world)  # The recorded case is about the first run.
            finding = Finding(convicted=finding.convicted)
        return inquest, finding

    def _confirm(
        self, gradient: Gradient, lasting: set[int], wanted: Iterable[int] = ()
    ) -> tuple[Log, bool]:
        """Reruns the gradient, keeping the inputs of the `wanted` calls, and undoes that run.

        Returns its log, and whether it passed its checks and gave the very same gradients. If so,
        whatever failed in the first run did no harm.
        """
        with gradient.keep():
            left = [fingerprint(each) for each in gradient.outputs()]
            again, same_step = self._run_again(gradient, {*lasting, *wanted}, lasting)
            now = [fingerprint(each) for each in gradient.outputs()]
        resolve(left, now)
        differs = self.world.tally.take(differs=left != now)["differs"]
        return again.log, same_step and not (differs or again.reasons)

    def _run_again(
        self,
        gradient: Gradient,
        wanted: set[int],
        lasting: set[int] | None = None,
        repairs: dict[int, Replay] | None = None,
    ) -> tuple[Phase, bool]:
        """Reruns the gradient. Also returns whether it had the first run's inputs, on every rank.

        It did not if the state is damaged. Nor did it if a call in `lasting`, whose input was
        damaged and is older than the run, does not occur again with that input intact.
        """
        intact = self._restore_state()
        plan = replace(self._plan(gradient.step), wanted=wanted, repairs=repairs or {})
        phase = self._run(gradient, plan)
        came_again = (wanted if lasting is None else lasting) <= phase.log.results.keys()
        return phase, not self.world.tally.take(differs=not (intact and came_again))["differs"]

    def _examine_update(self, gradient: Phase, update: Phase) -> bool:
        """Investigates an update that failed its tally. Returns whether the state stays wrong."""
        world, replicas = self.world, self._replicas
        inquest = CallInquest(self._witness, update.reasons[0], update.step)
        dissenters: set[int] = set()
        never_agreed = self._first_step == 1 and not self._has_updated

        def vote() -> None:
            differs = "replicas" in update.reasons and replicas.dissents()
            without_evidence = any(not alarm.evidence for alarm in update.log.alarms)
            # If no state differs, then some call did, and a collective spread its result to all
            # replicas.
            nobody = "replicas" in update.reasons and not inquest.anyone(differs)
            doubted = differs or without_evidence or nobody
            if not inquest.explained:
                inquest.examine_logs([gradient.log, update.log], replicas.peers, doubted)
            if never_agreed and update.reasons == ["replicas"] and not inquest.explained:
                advice = "replicas differ; sync their gradients inside the audited function"
                raise preflight.SetupError(inquest.note or advice)
            chips = inquest.may_be_at_fault("its state differs from its replicas'" * differs)
            inquest.may_be_at_fault("its update differs from its replicas'" * nobody)
            dissenters.update(world.roster.rank_of[chip.serial] for chip in chips)

        finding = self._resolve(inquest, update, vote)
        if finding.spoiled and self._repair_update(update, finding, dissenters):
            finding = Finding(convicted=finding.convicted)
        elif "replicas" in update.reasons:
            replicas.split_off(dissenters)
        self._respond(finding, repairable=False)
        return finding.spoiled

    def _repair_update(self, update: Phase, finding: Finding, dissenters: set[int]) -> bool:
        """Copies a healthy replica's state to the `dissenters`.

        Returns whether the state is now right.
        """
        world, state, replicas = self.world, self._state, self._replicas
        proved = {world.roster.rank_of.get(serial) for serial in finding.convicted}
        if dissenters and (self._settings.on_error != "repair" or not dissenters <= proved):
            return False
        # Give up if the error may have spread beyond the dissenters' state: to other ranks by a
        # collective, or to something else that is saved, such as an average of the weights.
        buffers = [fingerprint(each) for each in self.small_state["buffers"].values()]
        resolve(buffers)
        others = state.extra_tensors() or state.stateful_modules() or buffers != self._buffers
        # Buffers differ between replicas, so a damaged one cannot be restored. An alarm that was
        # dropped for lack of room may have been about one.
        alarms = update.log.alarms
        others = others or any(self._tracked_buffers.intersection(each.broken) for each in alarms)
        others = others or (bool(self._buffers) and update.log.alarm_count > len(alarms))
        unsafe = update.exchanges.count or others or not replicas.can_vote
        unsafe = unsafe or not self.current.repeatable
        numbers = combine(resolved(fingerprints_of([state.settings(), state.counters()])))
        if any(world.tally.take(unsafe=bool(unsafe), numbers=replicas.vote_on(numbers)).values()):
            return False
        replicas.restore(dissenters)
        self.checker.begin(Plan())
        self._check_state()
        resolve(self.state_fingerprints)
        if world.tally.take(replicas=replicas.vote(self.state_fingerprints))["replicas"]:
            return False
        update.log.results.clear()  # Or `replayaudit verify` would find the repaired error again.
        rendezvous.begin_attempt(world)
        return True

    def _resolve(self, inquest: CallInquest, phase: Phase, vote: Callable[[], None]) -> Finding:
        """Has a phase's samples and failed calls replayed, calls `vote`, and ends the inquest."""
        alarms = phase.log.alarms
        inquest.examine_samples(phase.log, phase.dispute)
        inquest.examine_alarms(alarms)
        vote()
        exposed = any(alarm.exposed for alarm in alarms)
        without_evidence = [f"{a.operator.name}: {a.reason}" for a in alarms if not a.evidence]
        without_evidence += ["too many of its calls failed"] * (phase.log.alarm_count > len(alarms))
        inquest.suspect(SCRIPT_MAY_HAVE_WRITTEN if exposed else next(iter(without_evidence), ""))
        if "exchange" in phase.reasons:
            inquest.blame_exchange(phase.exchanges)
        # In step 1 the script is far likelier to be at fault than a chip, and stopping is free.
        if phase.step == 1 and (inquest.anyone(exposed) or inquest.set_up_in_doubt):
            raise preflight.SetupError(inquest.note)
        return inquest.close()

    def _respond(self, finding: Finding, repairable: bool) -> None:
        """Lets the manager act on a finding, and warns of convicted chips if the job goes on."""
        world = self.world
        self.manager.respond(finding, repairable)
        if finding.convicted and world.rank == 0:  # a job that stops says so in its error
            names = ", ".join(chip.name for chip in finding.convicted.values())
            touched = advice(world, self._settings.run, self.step_log.previous, finding.convicted)
            log.warning("replays went against %s. %s", names, touched)

    def _reopen_saved_cases(self) -> None:
        inquest = CallInquest(self._witness, "reopened", self.world.step)
        inquest.examine_saved_cases(self._open_claims)
        self._open_claims = []
        self._respond(inquest.close(), repairable=True)

    def _reopen_votes(self, claims: Sequence[Claim], gradient: Phase, update: Phase) -> None:
        inquest = CallInquest(self._witness, "reopened", update.step)
        inquest.examine_open_votes(claims, [gradient.log, update.log], self._replicas.peers)
        self._respond(inquest.close(), repairable=True)
