"""The inquest of an exact job: which gradients, hops, copies and updates are in dispute?"""

from collections.abc import Callable, Sequence

import numpy as np

from replayaudit.court import announce_replay
from replayaudit.digest import digest
from replayaudit.evidence_pb2 import Chip, Claim, Hearing, Work
from replayaudit.exact.crew import ExactCrew
from replayaudit.exact.replaying import ExactCourt, hop_outcome
from replayaudit.inquest import (
    MAX_DISSENTERS,
    Inquest,
    hosts_behind,
    is_old_news,
    majority_of,
    raise_alarm,
)
from replayaudit.job import PRIME, Array, Gradient, Outcome
from replayaudit.ruling import Ruling


def own_alarm(crew: ExactCrew, gradient: Gradient) -> Claim:
    """The claim for a gradient whose checks failed. One bad micro-batch is quicker to replay."""
    failed = [i for i, part in enumerate(gradient.parts) if part.checks == Claim.failed]
    adds_up = sum(part.checksum for part in gradient.parts) % PRIME == gradient.whole.checksum
    if len(failed) == 1 and adds_up:  # or clearing that part would clear a wrong sum of parts too
        return crew.claim(crew.gradient_work(crew.rank, failed[0]), gradient.parts[failed[0]])
    return crew.claim(crew.gradient_work(crew.rank), gradient.whole)


class ExactInquest(Inquest):
    _crew: ExactCrew
    _court: ExactCourt

    def __init__(
        self, crew: ExactCrew, reason: str, on_accused: Callable[[list[Chip]], None]
    ) -> None:
        super().__init__(crew, ExactCourt(crew), reason, on_accused)
        #: A rank that holds the majority's total, or next state.
        self.reference = 0
        self._wrong_gradients: set[int] = set()  # by rank
        self._whole_rulings: dict[int, Ruling] = {}
        self._dissenters: list[Chip] = []

    def into_gradients(
        self,
        gradient: Gradient,
        sampled: Sequence[Claim],
        reopened: Sequence[Claim],
        total: Array,
        claimed_checksum: int,
        sum_is_right: bool,
    ) -> None:
        """Examines every gradient, sampled replay, hop and copy. Several may be wrong at once."""
        mine = [
            *self._own_gradient(gradient),
            *self._own_hops(),
            *self._sample(gradient, sampled, sum_is_right),
        ]
        mine += [claim for claim in reopened if self._can_reopen(claim)]
        for claims in self._court.sittings(mine):
            self._hear(self._worth_hearing(claims))
        self._copies(total, claimed_checksum, reopened)

    def preserve(self, gradient: Gradient) -> None:
        """For an exchange that broke off: raises the alarms that its tally would have led to."""
        self._own_gradient(gradient)
        self._own_hops()

    def into_update(self, mine: Claim, reopened: Sequence[Claim]) -> None:
        self._vote_again(mine, self._crew.roster.spread, reopened)
        self._vote(mine, self._panel(mine)[0])

    def blame_exchange(self) -> None:
        note = "the exchanged sum is wrong, and no hop or copy can be singled out"
        self._record_untraced(note, self._dissenters)

    def right_gradient(self, own: Gradient) -> tuple[Array, int] | None:
        """This rank's gradient and checksum: its witnesses' if its own was wrong.

        None, on every worker, if the witnesses of some wrong gradient do not agree.
        """
        crew, rulings = self._crew, self._whole_rulings
        unheard = sorted(self._wrong_gradients - rulings.keys())
        cases = [Hearing(work=crew.gradient_work(rank)) for rank in unheard]
        rulings.update(zip(unheard, self._court.hear(cases, on_record=False), strict=True))
        if not all(rulings[rank].right for rank in self._wrong_gradients):
            return None
        if crew.rank not in self._wrong_gradients:
            return own.values, own.whole.checksum
        witness = next(claim for claim in rulings[crew.rank].right if claim.replay)
        holder = crew.roster.rank_of[witness.chip.serial]
        raw = crew.board.fetch(holder, f"gradient/{crew.step}/{crew.rank}")
        return np.frombuffer(raw, own.values.dtype), int(witness.result, 16)

    def _hear(self, cases: Sequence[Hearing]) -> None:
        for case, ruling in zip(cases, self._court.hear(cases), strict=True):
            self._record(case, ruling)
            work, kinds = case.work, (Work.micro_batch, Work.gradient)
            now = work.attempt == self._crew.lineage.attempt
            if now and ruling.spoils_training and work.kind in kinds:
                self._wrong_gradients.add(work.rank)
                if work.kind == Work.gradient:
                    self._whole_rulings[work.rank] = ruling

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

    def _sample(
        self, gradient: Gradient, sampled: Sequence[Claim], sum_is_right: bool
    ) -> list[Claim]:
        crew, disputed = self._crew, []
        for replay in sampled:
            part = replay.work.part
            own = crew.claim(crew.gradient_work(crew.rank, part), gradient.parts[part])
            if gradient.whole.checks == Claim.failed:  # the check that failed may span the parts
                own.checks = Claim.failed
            own.result_unconfirmed = not sum_is_right
            crew.board.post(f"claim/{crew.step}/{part}", own.SerializeToString())
        for replay in sampled:
            raw = crew.board.fetch(replay.work.rank, f"claim/{crew.step}/{replay.work.part}")
            original = Claim.FromString(raw)
            if original.fingerprint != replay.fingerprint:
                disputed += [original, replay]
                if not is_old_news(crew, [original.chip]):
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
        self._vote_again(mine, crew.roster.spread, reopened)
        panel, majority = self._panel(mine)
        dissents = mine.fingerprint != majority.fingerprint
        # A failed copy can be convicted in a later job, so one host's word must not make it one.
        outvoted = dissents and len(set(hosts_behind(majority, panel))) > 1
        if outvoted and checksum != claimed_checksum % PRIME and self._damaged_own_copy(total):
            mine.checks = Claim.failed
            raise_alarm(crew, mine)
        dissenters = self._court.collect([mine] if dissents else [])
        self._dissenters = [claim.chip for claim in dissenters]
        if accused := [claim for claim in dissenters if claim.checks == Claim.failed]:
            witnesses = [claim for claim in panel if claim.fingerprint == majority.fingerprint]
            self._hear_replicas([*accused[:MAX_DISSENTERS], *witnesses])

    def _damaged_own_copy(self, total: Array) -> bool:
        """Whether some stretch differs from the majority's although its source's does not."""
        crew, size = self._crew, total.itemsize
        _, copies = crew.group.trace() or ([], [])
        for copy in copies:
            stretch = (f"total/{crew.step}", copy.start * size, copy.stop * size)
            right = crew.board.fetch(self.reference, *stretch)
            mine = total[copy.start : copy.stop].tobytes()
            if mine != right and crew.board.fetch(copy.source, *stretch) == right:
                return True
        return False

    def _panel(self, mine: Claim) -> tuple[list[Claim], Claim]:
        """The panel's claims, and the majority's among them."""
        crew = self._crew
        sits = crew.rank in self._panel_of(crew.roster.spread)
        panel = self._court.collect([mine] if sits else [])
        majority = majority_of(panel)
        self.reference = crew.roster.rank_of[majority.chip.serial]
        return panel, majority
