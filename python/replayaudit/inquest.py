"""The inquest: when a tally is not sound, find out which work is in dispute, and have it heard."""

from collections.abc import Callable, Sequence
from dataclasses import dataclass, field

import numpy as np

from replayaudit.court import Court, announce_replay, cases_of, hop_outcome
from replayaudit.crew import Crew
from replayaudit.digest import digest
from replayaudit.evidence_pb2 import Chip, Claim, Grade, Hearing, Work
from replayaudit.job import PRIME, Array, Gradient, Outcome
from replayaudit.ruling import REPLICATED, Ruling, rule

#: Replicas whose claims stand for the majority, so that only dissenters need to speak.
PANEL = 16
MAX_SUSPECTS = 64
#: The judge takes no hearing of more than 512 claims.
MAX_DISSENTERS = 480
OLD_NEWS_STEPS = 200


@dataclass(slots=True)
class Finding:
    """The same on every worker."""

    convicted: dict[str, Chip] = field(default_factory=dict)  #: by serial
    wrong_gradients: set[int] = field(default_factory=set)  #: by rank
    spoiled: bool = False  #: this step's result is wrong, or may be
    unresolved: str = ""  #: why it cannot be said whose fault that is
    witnesses_disagree: bool = False
    reference: int = 0  #: a rank that holds the majority's total, or next state


def own_alarm(crew: Crew, gradient: Gradient) -> Claim:
    """The claim for a gradient whose checks failed. One bad micro-batch is quicker to replay."""
    failed = [i for i, part in enumerate(gradient.parts) if part.checks == Claim.failed]
    adds_up = sum(part.checksum for part in gradient.parts) % PRIME == gradient.whole.checksum
    if len(failed) == 1 and adds_up:  # or clearing that part would clear a wrong sum of parts too
        return crew.claim(crew.gradient_work(crew.rank, failed[0]), gradient.parts[failed[0]])
    return crew.claim(crew.gradient_work(crew.rank), gradient.whole)


def raise_alarm(crew: Crew, claim: Claim) -> None:
    """Puts this worker's claim on record at once, whatever happens to the tally or to the job."""
    if not _is_old_news(crew, [claim.chip]):
        crew.folder.keep_open(claim)
        crew.spool.claim(claim)


class Inquest:
    def __init__(
        self, crew: Crew, on_accused: Callable[[list[Chip]], None] = lambda _chips: None
    ) -> None:
        """`on_accused` is called on every worker, once claims are on disk and before witnesses."""
        self._crew, self._court, self._on_accused = crew, Court(crew), on_accused
        self._whole_rulings: dict[int, Ruling] = {}
        self._dissenters: list[Chip] = []
        self.finding = Finding()

    def into_gradients(
        self,
        gradient: Gradient,
        sampled: Sequence[Claim],
        reopened: Sequence[Claim],
        total: Array,
        claimed_checksum: int,
    ) -> None:
        """Examines every gradient, sampled replay, hop and copy. Several may be wrong at once."""
        mine = [*self._own_gradient(gradient), *self._sample(gradient, sampled), *self._own_hops()]
        mine += [claim for claim in reopened if self._can_reopen(claim)]
        cases = self._worth_hearing(cases_of(self._court.collect(mine)))
        if cases:
            self._on_accused([claim.chip for case in cases for claim in case.claims])
        for case, ruling in zip(cases, self._court.hear(cases), strict=True):
            self._record(case, ruling)
        self._copies(total, claimed_checksum, reopened)

    def preserve(self, gradient: Gradient) -> None:
        """For an exchange that broke off: raises the alarms that its tally would have led to."""
        self._own_gradient(gradient)
        self._own_hops()

    def into_update(self, mine: Claim, reopened: Sequence[Claim]) -> None:
        """A replica that had another total than the majority's did other work, and has no vote."""
        self._vote_again(mine, reopened)
        panel = self._panel(mine)
        majority = self._majority(panel)

        def dissents(claim: Claim) -> bool:
            wrong = claim.fingerprint != majority.fingerprint or claim.checks == Claim.failed
            return wrong and claim.work == majority.work

        if dissents(mine) and mine.checks != Claim.failed:  # or it has raised its alarm already
            raise_alarm(self._crew, mine)
        others = self._court.collect([mine] if dissents(mine) and mine not in panel else [])
        voters = [claim for claim in panel if claim.work == majority.work]
        if others or any(map(dissents, voters)):
            self._vote([*voters, *others[:MAX_DISSENTERS]])

    def blame_exchange(self) -> None:
        """The sum is wrong, and nothing that was heard explains it."""
        crew, finding = self._crew, self.finding
        finding.spoiled = True
        finding.unresolved = "the exchanged sum is wrong, and no hop or copy can be singled out"
        work = crew.work(Work.exchange, digest(crew.lineage.state))
        suspects = (self._dissenters or crew.roster.chips)[:MAX_SUSPECTS]
        self._court.close(Hearing(work=work, suspects=suspects, note=finding.unresolved))

    def right_gradient(self, own: Gradient) -> tuple[Array, int] | None:
        """This rank's gradient and checksum: its witnesses' if its own was wrong.

        None, on every worker, if the witnesses of some wrong gradient do not agree.
        """
        crew, rulings = self._crew, self._whole_rulings
        unheard = sorted(self.finding.wrong_gradients - rulings.keys())
        cases = [Hearing(work=crew.gradient_work(rank)) for rank in unheard]
        rulings.update(zip(unheard, self._court.hear(cases, on_record=False), strict=True))
        if not all(rulings[rank].right for rank in self.finding.wrong_gradients):
            return None
        if crew.rank not in self.finding.wrong_gradients:
            return own.values, own.whole.checksum
        witness = next(claim for claim in rulings[crew.rank].right if claim.replay)
        holder = crew.roster.rank_of[witness.chip.serial]
        raw = crew.board.fetch(holder, f"gradient/{crew.step}/{crew.rank}")
        return np.frombuffer(raw, own.values.dtype), int(witness.result, 16)

    def _own_gradient(self, gradient: Gradient) -> list[Claim]:
        crew, whole = self._crew, gradient.whole
        claims = [own_alarm(crew, gradient)] if whole.checks == Claim.failed else []
        as_sent = crew.job.checksum(gradient.values)
        if as_sent != whole.checksum and not any(c.work.kind == Work.gradient for c in claims):
            # The gradient changed after it was claimed, so claim what was really sent.
            sent = Outcome(digest(whole.fingerprint, as_sent), as_sent, Claim.failed)
            claims.append(crew.claim(crew.gradient_work(crew.rank), sent))
            raise_alarm(crew, claims[-1])
        return claims

    def _sample(self, gradient: Gradient, sampled: Sequence[Claim]) -> list[Claim]:
        crew, disputed = self._crew, []
        for replay in sampled:
            part = replay.work.part
            own = crew.claim(crew.gradient_work(crew.rank, part), gradient.parts[part])
            if gradient.whole.checks == Claim.failed:  # the check that failed may span the parts
                own.checks = Claim.failed
            crew.board.post(f"claim/{crew.step}/{part}", own.SerializeToString())
        for replay in sampled:
            raw = crew.board.fetch(replay.work.rank, f"claim/{crew.step}/{replay.work.part}")
            original = Claim.FromString(raw)
            if original.fingerprint != replay.fingerprint:
                disputed += [original, replay]
                if not _is_old_news(crew, [original.chip]):
                    crew.folder.keep_open(original)
                    announce_replay(crew, replay.work, [original.chip])
                    raise_alarm(crew, replay)
        return disputed

    def _own_hops(self) -> list[Claim]:
        """A hop answers only for what it received, so a chip that was fed a bad value is safe."""
        crew, claims = self._crew, []
        hops, _ = crew.group.trace() or ([], [])
        for part, hop in enumerate(hops):
            outcome = hop_outcome(crew, hop.received, hop.sent)
            if outcome.checks == Claim.failed:
                inputs = self._court.offer_hop(part, hop.received)
                claims.append(crew.claim(crew.work(Work.hop, inputs, crew.rank, part), outcome))
                raise_alarm(crew, claims[-1])
        return claims

    def _can_reopen(self, claim: Claim) -> bool:
        """The rank whose work it was brings it up, if it has just had the same inputs again."""
        crew, work = self._crew, claim.work
        if work.rank != crew.rank or work.kind != Work.hop:
            return work.rank == crew.rank and work.inputs == crew.gradient_work(work.rank).inputs
        hops, _ = crew.group.trace() or ([], [])
        again = hops[work.part : work.part + 1]
        return any(self._court.offer_hop(work.part, h.received).hex() == work.inputs for h in again)

    def _copies(self, total: Array, claimed_checksum: int, reopened: Sequence[Claim]) -> None:
        crew = self._crew
        crew.board.post(f"total/{crew.step}", total)
        work = crew.work(Work.copy, digest(crew.lineage.state, claimed_checksum))
        checksum = crew.job.checksum(total)
        mine = crew.claim(work, Outcome(digest(total), checksum, Claim.unchecked))
        self._vote_again(mine, reopened)
        panel = self._panel(mine)
        majority = self._majority(panel)
        dissents = mine.fingerprint != majority.fingerprint
        if dissents and checksum != claimed_checksum % PRIME and self._damaged_own_copy(total):
            mine.checks = Claim.failed
            raise_alarm(crew, mine)
        dissenters = self._court.collect([mine] if dissents else [])
        self._dissenters = [claim.chip for claim in dissenters]
        if accused := [claim for claim in dissenters if claim.checks == Claim.failed]:
            witnesses = [claim for claim in panel if claim.fingerprint == majority.fingerprint]
            self._vote([*accused[:MAX_DISSENTERS], *witnesses])

    def _damaged_own_copy(self, total: Array) -> bool:
        """Whether some stretch differs from the majority's although its source's does not."""
        crew, size = self._crew, total.itemsize
        _, copies = crew.group.trace() or ([], [])
        for copy in copies:
            stretch = (f"total/{crew.step}", copy.start * size, copy.stop * size)
            right = crew.board.fetch(self.finding.reference, *stretch)
            mine = total[copy.start : copy.stop].tobytes()
            if mine != right and crew.board.fetch(copy.source, *stretch) == right:
                return True
        return False

    def _panel(self, mine: Claim) -> list[Claim]:
        roster, named = self._crew.roster, self._crew.named
        nearby = roster.spread[: PANEL + len(named)]
        members = sorted(nearby, key=lambda rank: roster.chips[rank].serial in named)[:PANEL]
        return self._court.collect([mine] if self._crew.rank in members else [])

    def _majority(self, panel: Sequence[Claim]) -> Claim:
        def standing(claim: Claim) -> tuple[bool, int, int]:
            alike = [other.chip.host for other in panel if other.fingerprint == claim.fingerprint]
            return claim.checks != Claim.failed, len(set(alike)), len(alike)

        majority = max(panel, key=standing)
        self.finding.reference = self._crew.roster.rank_of[majority.chip.serial]
        return majority

    def _vote_again(self, mine: Claim, reopened: Sequence[Claim]) -> None:
        """Hears cases from before a crash, about the work that all replicas have just redone."""
        same = mine.work.kind, mine.work.inputs
        for case in cases_of(c for c in reopened if (c.work.kind, c.work.inputs) == same):
            again = Claim()
            again.CopyFrom(mine)
            again.work.CopyFrom(case.work)
            panel, accused = self._panel(again), [claim.chip for claim in case.claims]
            # Whoever bears an accused out is heard too, however few they are.
            sides = {c.fingerprint for c in case.claims if c.checks != Claim.failed}
            sides.add(self._majority(panel).fingerprint)
            witnesses = [c for c in panel if c.fingerprint in sides and c.chip not in accused]
            self._vote([*case.claims[:MAX_DISSENTERS], *witnesses])

    def _vote(self, claims: Sequence[Claim]) -> None:
        """Hears work that every replica did. The replays have been made already."""
        crew, ruling = self._crew, rule(claims, self._crew.named)
        if ruling.right and _is_old_news(
            crew, [c.chip for c in ruling.convicted + ruling.unproven]
        ):
            self.finding.spoiled = True
            return
        self._on_accused([claim.chip for claim in claims if claim not in ruling.right])
        for claim in claims:
            if claim.chip == crew.chip:
                if claim in ruling.right:
                    crew.tell("replay_started", attempt=claim.work.attempt, of=None)
                crew.tell("replayed", attempt=claim.work.attempt, of=None)
                crew.spool.claim(claim)
        # A witness's claim may reach the judge by relay, so all must have told of theirs by then.
        crew.board.meet(b"")
        self._record(Hearing(work=claims[0].work, claims=claims), ruling)

    def _worth_hearing(self, cases: list[Hearing]) -> list[Hearing]:
        fresh = [case for case in cases if not _is_old_news(self._crew, [case.claims[0].chip])]
        self.finding.spoiled |= len(fresh) < len(cases)
        return fresh

    def _record(self, case: Hearing, ruling: Ruling) -> None:
        crew, finding, work = self._crew, self.finding, case.work
        finding.convicted.update((claim.chip.serial, claim.chip) for claim in ruling.convicted)
        if ruling.unresolved:
            replays = [c for c in case.claims if c.replay or work.kind in REPLICATED]
            disagree = not ruling.right and len({claim.chip.host for claim in replays}) >= 2
            finding.witnesses_disagree |= disagree and crew.roster.host_count > 2
            case.note = "no two replays agree" if disagree else "too few hosts to be witnesses"
            case.suspects.extend(claim.chip for claim in ruling.unproven[:MAX_SUSPECTS])
        self._court.close(case)
        if work.attempt != crew.lineage.attempt:
            return  # a reopened case is about a step that never took effect
        finding.spoiled |= ruling.spoils_training or ruling.unresolved or self._court.overflowed
        finding.unresolved = finding.unresolved or case.note
        if self._court.overflowed:
            finding.unresolved = "too many chips raised an alarm for all to be heard"
        if ruling.spoils_training and work.kind in (Work.micro_batch, Work.gradient):
            finding.wrong_gradients.add(work.rank)
            if work.kind == Work.gradient:
                self._whole_rulings[work.rank] = ruling


def _is_old_news(crew: Crew, chips: Sequence[Chip]) -> bool:
    """A job that runs on tainted with a convicted chip need not prove that again in every step.

    It does so now and then, in case the evidence never reached the judge.
    """
    lineage, recent = crew.lineage, crew.step < crew.conviction_step + OLD_NEWS_STEPS
    known = all(chip.serial in lineage.convicted for chip in chips)
    return lineage.grade == Grade.tainted and known and recent
