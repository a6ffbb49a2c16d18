"""One audited step, and what the job does about an inquest's finding. See docs/protocol.md."""

from collections.abc import Mapping, Sequence
from dataclasses import dataclass

import numpy as np

from replayaudit import checkpoint, joining, saving
from replayaudit.crew import Crew
from replayaudit.digest import digest, draw
from replayaudit.evidence_pb2 import Chip, Claim, Grade, Work
from replayaudit.inquest import Finding, Inquest, own_alarm, raise_alarm
from replayaudit.job import Array, Gradient, Outcome, PeerLostError, Update
from replayaudit.sampling import MAX_WINDOW_STEPS, Sampling
from replayaudit.settings import Settings

MAX_CONVICTED = 1024
#: After this many unresolved inquests in a row, a tainted job holds them ever more rarely.
PATIENCE = 3
MAX_QUIET_STEPS = 1000
#: If no writer has more than this to write, the rescue comes before the replays and not after.
QUICK_RESCUE_BYTES = 32 << 20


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


@dataclass(frozen=True, slots=True)
class Draft:
    """A step that is computed and tallied, but not committed."""

    total: Array
    update: Update
    sums: dict[str, int]
    sum_is_right: bool  #: every copy of the total is the sum of what was claimed
    updates_agree: bool

    @property
    def claimed(self) -> int:
        return self.sums["claimed"]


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
        """A sound step waits for its peers once, at the tally, when all its work is done."""
        crew, job, step = self.crew, self.crew.job, self.crew.step
        crew.board.turn_page()
        gradient = job.gradient(step, crew.rank)
        whole, failed = gradient.whole, gradient.whole.checks == Claim.failed
        crew.spool.note(f"{crew.lineage.attempt} {step} {crew.rank} {whole.fingerprint.hex()}\n")
        if failed and not self._memory.quiet:
            raise_alarm(crew, own_alarm(crew, gradient))
        sampled, mismatch = self._replay_sample(gradient)
        try:
            draft = self._draft(
                crew.group.exchange(step, gradient.values),
                whole.checksum,
                alarms=failed,
                mismatch=mismatch,
                unchecked=whole.checks == Claim.unchecked,
                tolerant=whole.checks == Claim.within_tolerance,
            )
        except PeerLostError:
            if not self._memory.quiet:
                Inquest(crew).preserve(gradient)
            raise
        grade = Grade.screened if draft.sums["tolerant"] else Grade.clean
        if draft.sums["unchecked"] and self._sampling.share < 1:
            grade = Grade.sampled
        reopened = self._unheard.pop(step, [])
        reasons = {
            "a self-check failed": draft.sums["alarms"],
            "a sampled replay differs": draft.sums["mismatch"],
            "the sum is not the sum of the claims": not draft.sum_is_right,
            "a case was left open": reopened,
        }
        reason = next((reason for reason, holds in reasons.items() if holds), "")
        if not reason:
            if sampled:
                self._memory.replays_agreed()
            self._commit(draft, grade)
            return

        state, inquest = self._set_aside(), self._open_inquest(reason)
        if inquest:
            inquest.into_gradients(gradient, sampled, reopened, draft.total, draft.claimed)
            # Unless the hearings found the error, it was in a checksum, or is nobody's.
            if not inquest.finding.spoiled:
                again = crew.tally.take(copy=draw(job.checksum(draft.total)))["copy"]
                if not crew.tally.unanimous(again, draw(draft.claimed)):
                    inquest.blame_exchange()
        total_is_wrong = not inquest or inquest.finding.spoiled
        # Otherwise a chip that was fed a bad total would be blamed for its update.
        given = draft.update.total_checksum if total_is_wrong else draft.claimed
        spoiled = self._settle(inquest, state, draft, given, reopened)
        if inquest and total_is_wrong and self._settings.on_error == "repair":
            self._commit(self._repair(inquest, gradient, draft.total), grade)
        else:
            self._install(state, draft, grade, spoiled)

    def save(self, trusted: Sequence[int], rescue: bool) -> None:
        crew, settings = self.crew, self._settings
        if saving.save(crew, trusted, rescue):
            self.saved_step = crew.lineage.step
        if crew.rank == 0 and settings.checkpoint_keep:
            feedback = crew.spool.feedback() if settings.honour_pin else None
            crew.folder.prune(settings.checkpoint_keep, feedback)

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

    def _draft(self, total: Array, claimed: int, **more: int) -> Draft:
        """Updates first, beside the old state, so that one tally covers the whole step."""
        crew = self.crew
        update = crew.job.update(crew.step, total)
        vote, failed = draw(update.outcome.fingerprint), update.outcome.checks == Claim.failed
        if failed and not self._memory.quiet:
            state = crew.job.proposed()
            raise_alarm(crew, self._update_claim(state, update.total_checksum, Claim.failed))
        # Workers that differ in these would take each other's right answers for wrong ones.
        premises = draw(crew.lineage.SerializeToString(), crew.job.assignment(crew.step, 0))
        sums = crew.tally.take(
            chips=1,
            premises=premises,
            claimed=claimed,
            copy=draw(update.total_checksum),
            state=vote,
            bad_updates=failed,
            **more,
        )
        unanimous = crew.tally.unanimous
        if not unanimous(sums["premises"], premises):
            raise PeerLostError("the workers disagree about the run's history or this step's data")
        self.chips_counted = sums["chips"]
        return Draft(
            total,
            update,
            sums,
            sum_is_right=unanimous(sums["copy"], draw(sums["claimed"])),
            updates_agree=unanimous(sums["state"], vote) and not sums["bad_updates"],
        )

    def _commit(self, draft: Draft, grade: Grade) -> None:
        """Ends a step whose total is right."""
        if draft.updates_agree:
            state = draft.update.outcome.fingerprint
            self.crew.job.commit()
            self.crew.advance(state.hex(), grade, draft.claimed, state)
        else:
            aside, inquest = self._set_aside(), self._open_inquest("updates differ")
            self._install(aside, draft, grade, self._settle(inquest, aside, draft, draft.claimed))

    def _set_aside(self) -> Mapping[str, Array]:
        """Takes the next state out of the job, as replays and a rescue need the old one."""
        state = {name: array.copy() for name, array in self.crew.job.proposed().items()}
        self.crew.job.discard()
        return state

    def _settle(
        self,
        inquest: Inquest | None,
        state: Mapping[str, Array],
        draft: Draft,
        given: int,
        reopened: Sequence[Claim] = (),
    ) -> bool:
        """Makes `state` the majority's, and ends the inquest. Returns whether the step is spoiled.

        `given` is the checksum of the total that `state` was made from.
        """
        crew, checks = self.crew, draft.update.outcome.checks
        mine, finding = self._update_claim(state, given, checks), Finding(spoiled=True)
        if inquest:
            inquest.into_update(mine, reopened)
            finding = inquest.finding
        crew.offer(f"next/{crew.step}", state)
        voted = crew.board.meet(mine.fingerprint.encode() * (crew.rank == finding.reference))
        if mine.fingerprint != voted.decode():
            crew.take(finding.reference, f"next/{crew.step}", state)
        if self._update_claim(state, given, checks).fingerprint != voted.decode():
            raise PeerLostError("the next state changed after the vote on it")
        crew.board.meet(b"")
        if inquest:
            self._respond(finding)
        return finding.spoiled

    def _install(
        self, state: Mapping[str, Array], draft: Draft, grade: Grade, spoiled: bool
    ) -> None:
        crew = self.crew
        if spoiled and self._settings.on_error == "repair":
            joining.begin_attempt(crew)
        elif spoiled:
            grade = Grade.tainted
        for name, array in crew.job.state().items():
            array[...] = state[name]
        adopted = crew.job.adopt()  # the next tally compares it, as part of the lineage
        crew.advance(adopted.hex(), grade, draft.claimed, adopted)

    def _repair(self, inquest: Inquest, own: Gradient, total: Array) -> Draft:
        """Sums the right gradients over the side channel, so that no suspect hop is used again."""
        crew, right = self.crew, inquest.right_gradient(own)
        if right is None:
            raise StoppedError(inquest.finding)
        values, claimed = right

        def add(items: list[bytes]) -> bytes:
            return np.sum([np.frombuffer(i, total.dtype) for i in items], 0, total.dtype).tobytes()

        total[...] = np.frombuffer(crew.board.meet(values.tobytes(), add), total.dtype)
        joining.begin_attempt(crew)
        draft = self._draft(total, claimed)
        if not draft.sum_is_right:
            crew.job.discard()
            raise StoppedError(inquest.finding)
        return draft

    def _update_claim(
        self, state: Mapping[str, Array], checksum: int, checks: Claim.Checks
    ) -> Claim:
        """Made from the bytes, so that a wrong fingerprint of a right state is no dissent."""
        work = self.crew.work(Work.update, digest(self.crew.lineage.state, checksum))
        return self.crew.claim(work, Outcome(digest(*state.values()), 0, checks))

    def _open_inquest(self, reason: str) -> Inquest | None:
        if self._memory.quiet:
            return None
        if self.crew.rank == 0:
            self.crew.tell("alarm", reason=reason)
        return Inquest(self.crew, self._rescue_first)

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

    def _rescue_first(self, accused: list[Chip]) -> None:
        """With its state on disk a case can be heard later, wherever the job goes after a crash."""
        crew = self.crew
        size_bytes = sum(array.nbytes for array in crew.job.state().values())
        quick = size_bytes <= QUICK_RESCUE_BYTES * min(crew.group.size, checkpoint.MAX_SHARDS)
        if quick and crew.lineage.step >= self._rescued_step + MAX_WINDOW_STEPS:
            self._rescue(accused)

    def _rescue(self, accused: Sequence[Chip] = ()) -> None:
        crew, lineage = self.crew, self.crew.lineage
        if not self._settings.rescue or lineage.grade == Grade.tainted:
            return
        if self.saved_step != lineage.step:
            trusted = crew.chip.serial not in crew.named and crew.chip not in accused
            fit = trusted and crew.job.adopt().hex() == lineage.state
            unfit = set(crew.board.meet(b"" if fit else f"{crew.rank} ".encode()).split())
            self.save([r for r in crew.roster.spread if str(r).encode() not in unfit], rescue=True)
            if self.saved_step == lineage.step:
                self._rescued_step = lineage.step
