"""One audited step, and what the job does about an inquest's finding. See docs/protocol.md."""

from collections.abc import Mapping, Sequence

import numpy as np

from replayaudit import joining, saving
from replayaudit.crew import Crew
from replayaudit.digest import digest, draw
from replayaudit.evidence_pb2 import Claim, Grade, Work
from replayaudit.inquest import Finding, Inquest, own_alarm, raise_alarm
from replayaudit.job import Array, Gradient, Outcome, PeerLostError
from replayaudit.sampling import MAX_WINDOW_STEPS, Sampling
from replayaudit.settings import Settings

MAX_CONVICTED = 1024
#: After this many unresolved inquests in a row, a tainted job holds them ever more rarely.
PATIENCE = 3
MAX_QUIET_STEPS = 1000


class StoppedError(RuntimeError):
    """An inquest found an error, and the job stopped before applying it."""

    def __init__(self, finding: Finding) -> None:
        #: The chips that the workers found wrong. The service has the last word.
        self.convicted = sorted(chip.name for chip in finding.convicted.values())
        found = f"replays went against {', '.join(self.convicted)}" if self.convicted else ""
        super().__init__(found or finding.unresolved or "the step could not be repaired")


class Memory:
    """What a job remembers of its inquests: who was convicted, and whether to hold more."""

    def __init__(self, crew: Crew) -> None:
        self._crew, self._unresolved_streak, self._quiet_until_step = crew, 0, 0

    @property
    def quiet(self) -> bool:
        """Only ever true once the lineage is tainted, when there is nothing left to certify."""
        return self._crew.step < self._quiet_until_step

    def replays_agreed(self) -> None:
        self._unresolved_streak = 0

    def add(self, finding: Finding) -> None:
        crew, lineage = self._crew, self._crew.lineage
        crew.named.update(finding.convicted)
        if finding.convicted:
            crew.conviction_step = crew.step
        lineage.convicted.extend(sorted(finding.convicted.keys() - set(lineage.convicted)))
        del lineage.convicted[:-MAX_CONVICTED]
        self._unresolved_streak = self._unresolved_streak + 1 if finding.unresolved else 0
        if self._unresolved_streak >= PATIENCE and lineage.grade == Grade.tainted:
            lineage.not_deterministic |= finding.witnesses_disagree
            self._quiet_until_step = crew.step + min(2**self._unresolved_streak, MAX_QUIET_STEPS)


class Stepper:
    def __init__(
        self, crew: Crew, settings: Settings, sampling: Sampling, unheard: list[Claim], saved: bool
    ) -> None:
        self.crew, self._settings, self._sampling = crew, settings, sampling
        self.saved_step = crew.lineage.step if saved else -1
        self.chips_counted = 0
        self._unheard: dict[int, list[Claim]] = {}  # by step
        for claim in unheard:
            self._unheard.setdefault(claim.work.step, []).append(claim)
        self._rescued_step = -MAX_WINDOW_STEPS
        self._memory = Memory(crew)

    def step(self) -> None:
        crew = self.crew
        crew.board.turn_page()
        total, checksum, grade = self._sum_gradients()
        state, grade = self._update(total, checksum, grade)
        crew.advance(state.hex(), grade, checksum, state)

    def save(self, trusted: Sequence[int], rescue: bool) -> None:
        crew, settings = self.crew, self._settings
        saving.save(crew, trusted, rescue)
        self.saved_step = crew.lineage.step
        if crew.rank == 0 and settings.checkpoint_keep:
            feedback = crew.spool.feedback() if settings.honour_pin else None
            crew.folder.prune(settings.checkpoint_keep, feedback)

    def _sum_gradients(self) -> tuple[Array, int, Grade]:
        """Returns the total to apply, the checksum that was claimed for it, and its grade."""
        crew, job, step = self.crew, self.crew.job, self.crew.step
        gradient = job.gradient(step, crew.rank)
        whole, failed = gradient.whole, gradient.whole.checks == Claim.failed
        crew.spool.note(f"{crew.lineage.attempt} {step} {crew.rank} {whole.fingerprint.hex()}\n")
        if failed and not self._memory.quiet:
            raise_alarm(crew, own_alarm(crew, gradient))
        sampled, mismatch = self._replay_sample(gradient)
        try:
            total = crew.group.exchange(step, gradient.values)
            sums, sum_is_right = self._tally_sum(
                whole.checksum,
                total,
                alarms=failed,
                mismatch=mismatch,
                unchecked=whole.checks == Claim.unchecked,
                tolerant=whole.checks == Claim.within_tolerance,
            )
        except PeerLostError:
            if not self._memory.quiet:
                Inquest(crew).preserve(gradient)
            raise
        grade = Grade.screened if sums["tolerant"] else Grade.clean
        if sums["unchecked"] and self._sampling.share < 1:
            grade = Grade.sampled
        reopened = self._reopen(Work.micro_batch, Work.gradient, Work.hop, Work.copy)
        reasons = {
            "a self-check failed": sums["alarms"],
            "a sampled replay differs": sums["mismatch"],
            "the sum is not the sum of the claims": not sum_is_right,
            "a case was left open": reopened,
        }
        if not any(reasons.values()):
            if sampled:
                self._memory.replays_agreed()
            return total, sums["claimed"], grade
        if self._memory.quiet:
            return total, sums["claimed"], Grade.tainted

        inquest = self._open_inquest(next(reason for reason, holds in reasons.items() if holds))
        inquest.into_gradients(gradient, sampled, reopened, total, sums["claimed"])
        # Unless the hearings found the error, it was in a checksum, or nobody can be blamed for it.
        if not inquest.finding.spoiled and not self._tally_sum(whole.checksum, total)[1]:
            inquest.blame_exchange()
        self._respond(inquest.finding)
        if not inquest.finding.spoiled:
            return total, sums["claimed"], grade
        if self._settings.on_error == "repair":
            return total, self._repair_total(inquest, gradient, total), grade
        self._copy_total(inquest.finding.reference, total)
        return total, sums["claimed"], Grade.tainted

    def _replay_sample(self, gradient: Gradient) -> tuple[list[Claim], int]:
        """Returns this worker's replays, and a number that sums to 0 if everyone's match."""
        crew, sample = self.crew, self._sampling.at(self.crew.step)
        if sample is None:
            return [], 0
        audited, replays, mismatch = crew.roster.audited_by(crew.rank, sample.pairing), [], 0
        for part in sample.parts:
            outcome = crew.job.replay_part(crew.step, audited, part)
            replays.append(crew.claim(crew.gradient_work(audited, part), outcome, replay=True))
            own = gradient.parts[part]
            mismatch += draw(crew.rank, part, own.fingerprint, own.checksum)
            mismatch -= draw(audited, part, outcome.fingerprint, outcome.checksum)
        return replays, mismatch

    def _tally_sum(self, claimed: int, total: Array, **more: int) -> tuple[dict[str, int], bool]:
        """Also says whether every copy of the total is the sum of what was claimed."""
        crew, checksum = self.crew, self.crew.job.checksum(total)
        # Workers that differ in these would take each other's right answers for wrong ones.
        premises = draw(crew.lineage.SerializeToString(), crew.job.assignment(crew.step, 0))
        sums = crew.tally.take(premises=premises, claimed=claimed, copy=draw(checksum), **more)
        if not crew.tally.unanimous(sums["premises"], premises):
            raise PeerLostError("the workers disagree about the run's history or this step's data")
        return sums, crew.tally.unanimous(sums["copy"], draw(sums["claimed"]))

    def _reopen(self, *kinds: Work.Kind) -> list[Claim]:
        """Takes the claims from before a crash that this step may let us hear."""
        due = [claim for claim in self._unheard.get(self.crew.step, ()) if claim.work.kind in kinds]
        for claim in due:
            self._unheard[self.crew.step].remove(claim)
        return due

    def _repair_total(self, inquest: Inquest, own: Gradient, total: Array) -> int:
        """Sums the right gradients over the side channel, so that no suspect hop is used again."""
        crew, right = self.crew, inquest.right_gradient(own)
        if right is None:
            raise StoppedError(inquest.finding)
        values, claimed = right

        def add(items: list[bytes]) -> bytes:
            return np.sum([np.frombuffer(i, total.dtype) for i in items], 0, total.dtype).tobytes()

        total[...] = np.frombuffer(crew.board.meet(values.tobytes(), add), total.dtype)
        sums, sum_is_right = self._tally_sum(claimed, total)
        if not sum_is_right:
            raise StoppedError(inquest.finding)
        joining.begin_attempt(crew)
        return sums["claimed"]

    def _copy_total(self, reference: int, total: Array) -> None:
        """Gives all one total. Otherwise a chip fed a bad value would be blamed for its update."""
        crew = self.crew
        mine = total.tobytes() if crew.rank == reference else b""
        total[...] = np.frombuffer(crew.board.meet(mine), total.dtype)

    def _update(self, total: Array, checksum: int, grade: Grade) -> tuple[bytes, Grade]:
        """Commits the next state, and returns its fingerprint and grade."""
        crew, job = self.crew, self.crew.job
        outcome = job.update(crew.step, total)
        vote, failed = draw(outcome.fingerprint), outcome.checks == Claim.failed
        if failed and not self._memory.quiet:
            raise_alarm(crew, self._update_claim(job.proposed(), checksum, outcome.checks))
        sums = crew.tally.take(chips=1, state=vote, alarms=failed)
        self.chips_counted = sums["chips"]
        inputs = digest(crew.lineage.state, checksum).hex()
        reopened = [claim for claim in self._reopen(Work.update) if claim.work.inputs == inputs]
        if crew.tally.unanimous(sums["state"], vote) and not (sums["alarms"] or reopened):
            job.commit()
            return outcome.fingerprint, grade

        # The next state is set aside, because the rescue checkpoint needs the old one.
        next_state = {name: array.copy() for name, array in job.proposed().items()}
        job.discard()
        spoiled = self._settle_update(next_state, checksum, outcome.checks, reopened)
        if spoiled and self._settings.on_error == "repair":
            joining.begin_attempt(crew)
        elif spoiled:
            grade = Grade.tainted
        for name, array in job.state().items():
            array[...] = next_state[name]
        return job.adopt(), grade  # the next tally compares it, as part of the lineage

    def _settle_update(
        self, state: Mapping[str, Array], checksum: int, checks: Claim.Checks, reopened: list[Claim]
    ) -> bool:
        """Makes `state` the majority's. Returns whether anyone's was wrong, or may have been."""
        crew, finding = self.crew, Finding(spoiled=True)
        mine = self._update_claim(state, checksum, checks)
        if not self._memory.quiet:
            inquest = self._open_inquest("a case was left open" if reopened else "updates differ")
            inquest.into_update(mine, reopened)
            finding = inquest.finding
        crew.offer(f"next/{crew.step}", state)
        voted = crew.board.meet(mine.fingerprint.encode() * (crew.rank == finding.reference))
        if mine.fingerprint != voted.decode():
            crew.take(finding.reference, f"next/{crew.step}", state)
        if self._update_claim(state, checksum, checks).fingerprint != voted.decode():
            raise PeerLostError("the next state changed after the vote on it")
        crew.board.meet(b"")
        if not self._memory.quiet:
            self._respond(finding)
        return finding.spoiled

    def _update_claim(
        self, state: Mapping[str, Array], checksum: int, checks: Claim.Checks
    ) -> Claim:
        """Made from the bytes, so that a wrong fingerprint of a right state is no dissent."""
        work = self.crew.work(Work.update, digest(self.crew.lineage.state, checksum))
        return self.crew.claim(work, Outcome(digest(*state.values()), 0, checks))

    def _open_inquest(self, reason: str) -> Inquest:
        if self.crew.rank == 0:
            self.crew.tell("alarm", reason=reason)
        return Inquest(self.crew)

    def _respond(self, finding: Finding) -> None:
        """Remembers the finding, rescues the last finished step, and stops the job if it should."""
        crew, lineage, policy = self.crew, self.crew.lineage, self._settings.on_error
        self._memory.add(finding)
        at_fault = finding.spoiled or not crew.roster.rank_of.keys().isdisjoint(finding.convicted)
        stop = (policy == "stop" and at_fault) or (policy == "repair" and bool(finding.unresolved))
        if at_fault and (stop or lineage.step >= self._rescued_step + MAX_WINDOW_STEPS):
            self._rescue()
        if stop:
            raise StoppedError(finding)

    def _rescue(self) -> None:
        crew, lineage = self.crew, self.crew.lineage
        if not self._settings.rescue or lineage.grade == Grade.tainted:
            return
        if self.saved_step != lineage.step:
            fit = crew.chip.serial not in crew.named and crew.job.adopt().hex() == lineage.state
            unfit = set(crew.board.meet(b"" if fit else f"{crew.rank} ".encode()).split())
            self.save([r for r in crew.roster.spread if str(r).encode() not in unfit], rescue=True)
            self._rescued_step = lineage.step
