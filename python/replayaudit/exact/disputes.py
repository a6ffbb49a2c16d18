"""The inquest of an exact job, which finds the gradient, sum, message or update that was wrong.

It examines five kinds of work: a rank's gradient; a *hop*, which is one rank's sum in the exchange;
a message between two ranks; a rank's *copy* of the total; and the update. It also
holds the vote on a checkpoint's shard.
"""

import copy
from collections.abc import Callable, Sequence, Set
from dataclasses import replace
from itertools import compress

import numpy as np

from replayaudit.digest import digest
from replayaudit.evidence_pb2 import CaseFile, Chip, Claim, Doubt, Point, Work
from replayaudit.exact.replaying import ExactWitnessPool, hop_outcome
from replayaudit.exact.world import ExactWorld
from replayaudit.group import reporting
from replayaudit.job import PRIME, Array, Gradient, Hop, Outcome, TracedGroup, Update
from replayaudit.record import checkpoint
from replayaudit.replay.doubts import open_doubt, widest
from replayaudit.replay.inquest import (
    MAX_DISSENTERS,
    Inquest,
    already_convicted,
    hosts_behind,
    majority_of,
    raise_alarm,
)
from replayaudit.replay.messages import Messages
from replayaudit.replay.ruling import Ruling, rule
from replayaudit.replay.witnesses import announce_replay


def with_sum_checked(gradient: Gradient) -> Gradient:
    """Fails a gradient that is not the sum of its micro-batches. A sample replays only those."""
    if _adds_up(gradient) and all(part.checks != Claim.failed for part in gradient.parts):
        return gradient
    return replace(gradient, whole=replace(gradient.whole, checks=Claim.failed))


def _adds_up(gradient: Gradient) -> bool:
    return sum(part.checksum for part in gradient.parts) % PRIME == gradient.whole.checksum


def own_alarm(world: ExactWorld, gradient: Gradient) -> Claim:
    """The claim for a gradient that failed its checks.

    If only one micro-batch failed, it claims just that, which is quicker to replay.
    """
    failed = [i for i, part in enumerate(gradient.parts) if part.checks == Claim.failed]
    if len(failed) == 1 and _adds_up(gradient):  # Otherwise their sum needs a replay too.
        return world.claim(world.gradient_work(world.rank, failed[0]), gradient.parts[failed[0]])
    return world.claim(world.gradient_work(world.rank), gradient.whole)


class ExactInquest(Inquest):
    """All ranks must call each method together."""

    _world: ExactWorld
    _witness_pool: ExactWitnessPool

    def __init__(
        self, world: ExactWorld, reason: str, on_accused: Callable[[list[Chip]], None]
    ) -> None:
        super().__init__(world, ExactWitnessPool(world), reason, on_accused)
        #: A rank that holds the majority's total, or next state.
        self.reference = 0
        self._wrong_gradients: set[int] = set()  # by rank
        self._whole_rulings: dict[int, Ruling] = {}
        self._update_was_wrong = False  # this rank's

    def examine_gradients(
        self,
        gradient: Gradient,
        sampled: Sequence[Claim],
        reopened: Sequence[Claim],
        total: Array,
        claimed_checksum: int,
        sum_is_right: bool,
    ) -> None:
        """Examines all gradients, samples, hops, copies and links, since several may be wrong."""
        world, group = self._world, self._world.group
        transfers = group.transfers() if isinstance(group, TracedGroup) else []
        messages = Messages(
            world, world.links, [] if sum_is_right else transfers, f"message/{world.step}"
        )
        in_total = [each for each in messages.changed if np.may_share_memory(each.values, total)]
        own = [
            *self._own_gradient(gradient),
            *self._own_hops(),
            *self._own_relaying(messages, total),
        ]
        mine = [*own, *self._sample(gradient, sampled, sum_is_right)]
        mine += [claim for claim in reopened if self._can_reopen(claim)]
        for claims in self._witness_pool.batches(mine):
            self._note_misses(claims)
            self._resolve(self._worth_replaying(claims))
        self._copies(total, claimed_checksum, reopened, changed=bool(in_total))
        if not sum_is_right:
            for case in messages.accuse_links(own_fault=bool(own or messages.changed)):
                self.record_link(case, world.links)

    def examine_probe(self) -> None:
        """Accuses the links that damaged a probe: an exchange that trains nothing."""
        world, group = self._world, self._world.group
        transfers = group.transfers() if isinstance(group, TracedGroup) else []
        messages = Messages(world, world.links, transfers, f"probe/{world.step}")
        for case in messages.accuse_links(own_fault=bool(messages.changed)):
            self.record_link(case, world.links)

    def preserve(self, gradient: Gradient) -> None:
        """If a rank is lost in the exchange, saves the alarms that the tally would have led to."""
        self._own_gradient(gradient)
        self._own_hops()

    def examine_update(self, mine: Claim, total_checksum: int, reopened: Sequence[Claim]) -> None:
        """Holds the replicas' vote on the next state, and sets `reference`."""
        self._vote_again(mine, self._world.roster.interleaved, reopened)
        self._vote_on_older_claims(mine, total_checksum, reopened)
        panel, majority = self._panel(mine)
        differs = mine.work == majority.work and mine.fingerprint != majority.fingerprint
        self._update_was_wrong = differs or mine.checks == Claim.failed
        self._vote(mine, panel)

    def damage_reached_total(self, update: Update, sent_checksum: int) -> bool:
        """For a repair: whether a replica whose update was wrong has sent a wrong gradient too.

        Its state may have been damaged before that, and a self-check passes on damaged weights.
        """
        world, doubted = self._world, self._update_was_wrong or update.damage
        lines = world.side_channel.union([f"{world.rank} {sent_checksum}"] if doubted else [])
        sent = {int(rank): int(checksum) for rank, checksum in map(str.split, lines)}
        self._replay_gradients(sent.keys())
        for rank, checksum in sent.items():
            if all(int(claim.result, 16) != checksum for claim in self._whole_rulings[rank].right):
                self._wrong_gradients.add(rank)
        return bool(self._wrong_gradients)

    def examine_shard(
        self, shard: int, writers: Sequence[int], voters: Sequence[int], wrote: bytes | None
    ) -> None:
        """Has a panel copy out a shard whose file does not match, and compares its writer's bytes.

        `wrote` is a digest of what this rank wrote. The claims are about bytes in memory, and not
        about the file, so a fault of the storage or of the reader accuses nobody.
        """
        world, step, writer = self._world, self._world.lineage.step, writers[shard]
        copied = wrote if world.rank == writer else None
        if world.rank != writer and world.rank in self._panel_of(voters):
            copied = digest(*checkpoint.export_shard(world.job, step, shard, len(writers)))
        work = world.work(Work.shard, digest(world.lineage.state, len(writers)), writer, shard)
        work.step = step
        mine = [world.claim(work, Outcome(copied, 0, Claim.unchecked))] if copied else []
        claims = self._witness_pool.collect(mine)
        # The writer's bytes may be wrong, since its file is. So they must not outvote anybody.
        right = rule(claims, world.named).right
        doubted = any(c.chip == world.roster.chips[writer] and c not in right for c in claims)
        if doubted and len({claim.fingerprint for claim in claims}) > 1:
            self._rule_on_replicas(claims)

    def blame_exchange(self) -> None:
        """Records that the total is wrong, though no single chip can be blamed for it."""
        note = "the exchanged sum is wrong, and no hop, copy or link can be singled out"
        self._record_untraced(note, [])

    def right_gradient(self, sent: Array, checksum: int) -> tuple[Array, int] | None:
        """For a repair: this rank's gradient and its checksum, from a witness if its own was wrong.

        It is None on every rank if the witnesses of any wrong gradient do not agree.
        """
        world, rulings = self._world, self._whole_rulings
        self._replay_gradients(self._wrong_gradients)
        if not all(rulings[rank].right for rank in self._wrong_gradients):
            return None
        if world.rank not in self._wrong_gradients:
            return sent, checksum
        witness = next(claim for claim in rulings[world.rank].right if claim.replay)
        holder = world.roster.rank_of[witness.chip.serial]
        raw = world.side_channel.fetch(holder, f"gradient/{world.step}/{world.rank}")
        return np.frombuffer(raw, sent.dtype), int(witness.result, 16)

    def _vote_on_older_claims(self, mine: Claim, checksum: int, reopened: Sequence[Claim]) -> None:
        """Finishes votes of earlier releases, whose claims do not say what settings their job had.

        Those may have changed. So it leaves out a chip that only differed from one other host, as
        that may have been the healthy one.
        """
        world, older = self._world, copy.deepcopy(mine)

        def was_wrong(claim: Claim) -> bool:
            return claim.checks == Claim.failed or world.folder.host_count(claim.work.attempt) > 2

        if votes := [claim for claim in reopened if claim.work.kind == Work.update]:
            older.work.CopyFrom(world.update_work(checksum, settings=False))
            wrong = world.from_storage(lambda: bytes(map(was_wrong, votes)))
            self._vote_again(older, world.roster.interleaved, list(compress(votes, wrong)))

    def _replay_gradients(self, ranks: Set[int]) -> None:
        """Has witnesses compute those of these ranks' gradients that they have not yet."""
        missing = sorted(ranks - self._whole_rulings.keys())
        cases = [CaseFile(work=self._world.gradient_work(rank)) for rank in missing]
        rulings = self._witness_pool.replay_cases(cases, on_record=False)
        self._whole_rulings.update(zip(missing, rulings, strict=True))

    def _note_misses(self, disputed: Sequence[Claim]) -> None:
        """Call it before the rescue checkpoint, after which retention runs."""
        world = self._world
        at = Point(attempt=world.lineage.attempt, step=world.step)
        for claim in disputed if world.rank == 0 else ():
            is_gradient = claim.work.kind in (Work.micro_batch, Work.gradient)
            if is_gradient and claim.checks == Claim.passed and not claim.replay:
                world.folder.note_miss(at, claim.chip.serial)

    def _resolve(self, cases: Sequence[CaseFile]) -> None:
        for case, ruling in zip(cases, self._witness_pool.replay_cases(cases), strict=True):
            self._record(case, ruling)
            work, kinds = case.work, (Work.micro_batch, Work.gradient)
            now = work.attempt == self._world.lineage.attempt
            if not case.not_deterministic and ruling.halts(self._world.named):
                lineage = self._world.lineage
                new_chip = any(c.chip.serial not in lineage.convicted for c in ruling.convicted)
                self._world.folder.note_halt(work.attempt, work.step, lineage.lifts, new_chip)
            if now and ruling.spoils_training and work.kind in kinds:
                self._wrong_gradients.add(work.rank)
                if work.kind == Work.gradient:
                    self._whole_rulings[work.rank] = ruling

    def _own_gradient(self, gradient: Gradient) -> list[Claim]:
        """This rank's claims, if its gradient failed its checks or has changed since."""
        world, whole = self._world, gradient.whole
        claims = [own_alarm(world, gradient)] if whole.checks == Claim.failed else []
        as_sent = world.job.checksum(gradient.values)
        if as_sent != whole.checksum and not any(c.work.kind == Work.gradient for c in claims):
            # The gradient changed after it was claimed, so claim what was really sent.
            sent = Outcome(digest(whole.fingerprint, as_sent), as_sent, Claim.failed)
            claims.append(world.claim(world.gradient_work(world.rank), sent))
            raise_alarm(world, claims[-1])
        return claims

    def _sample(
        self, gradient: Gradient, sampled: Sequence[Claim], sum_is_right: bool
    ) -> list[Claim]:
        """Compares this rank's sampled replays with the originals. Returns those that differ."""
        world, disputed, doubts = self._world, [], list[Doubt]()
        for replay in sampled:
            part = replay.work.part
            own = world.claim(world.gradient_work(world.rank, part), gradient.parts[part])
            if gradient.whole.checks == Claim.failed:  # the check that failed may span the parts
                own.checks = Claim.failed
            own.result_unconfirmed = not sum_is_right
            # An error that exact checks passed halts the run instead.
            own.found_by_sample = own.checks in (Claim.unchecked, Claim.within_tolerance)
            world.side_channel.post(f"claim/{world.step}/{part}", own.SerializeToString())
        for replay in sampled:
            raw = world.side_channel.fetch(
                replay.work.rank, f"claim/{world.step}/{replay.work.part}"
            )
            original = Claim.FromString(raw)
            if original.fingerprint != replay.fingerprint:
                disputed += [original, replay]
                if not already_convicted(world, [original.chip]):
                    if original.found_by_sample and not doubts:
                        doubts.append(open_doubt(world, replay.work, original.chip))
                        reporting.report_failed_sample(world, doubts[0])
                        world.folder.note_open_sample(doubts[0].last_passed_sample, replay.work)
                    world.folder.keep_open(original)
                    announce_replay(world, replay.work, [original.chip])
                    raise_alarm(world, replay)
        if sampled:
            self._share_doubts(doubts)
        return disputed

    def _share_doubts(self, mine: Sequence[Doubt]) -> None:
        """Has every host report a failed sample, so that the loss of its auditor hides nothing."""

        def merge(items: list[bytes]) -> bytes:
            doubts = CaseFile.FromString(b"".join(items)).doubts
            return CaseFile(doubts=[widest(doubts)] if doubts else []).SerializeToString()

        world = self._world
        shared = world.side_channel.all_reduce(CaseFile(doubts=mine).SerializeToString(), merge)
        for doubt in CaseFile.FromString(shared).doubts:
            world.failed_sample = doubt
            if world.rank in world.roster.reporters:
                reporting.report_failed_sample(world, doubt)

    def _own_hops(self) -> list[Claim]:
        """This rank's wrong sums.

        Each is checked against what it received, whether right or not.
        """
        world, claims = self._world, []
        for part, hop in enumerate(self._hops()):
            outcome = hop_outcome(world, hop.received, hop.sent)
            if outcome.checks == Claim.failed:
                inputs = self._witness_pool.offer_hop(part, hop.received)
                claims.append(world.claim(world.work(Work.hop, inputs, world.rank, part), outcome))
                raise_alarm(world, claims[-1])
        return claims

    def _own_relaying(self, messages: Messages, total: Array) -> list[Claim]:
        """A message that changed while this worker relayed it is a wrong hop with one input."""
        world, claims = self._world, []
        relayed = (each for each in messages.changed if not np.may_share_memory(each.values, total))
        for part, arrival in enumerate(relayed, len(self._hops())):
            received = [np.frombuffer(messages.resent(arrival), total.dtype)]
            work = world.work(
                Work.hop, self._witness_pool.offer_hop(part, received), world.rank, part
            )
            claims.append(world.claim(work, hop_outcome(world, received, arrival.values)))
        return [claim for claim in claims if claim.checks == Claim.failed]

    def _hops(self) -> Sequence[Hop]:
        group = self._world.group
        return group.hops() if isinstance(group, TracedGroup) else []

    def _can_reopen(self, claim: Claim) -> bool:
        """Whether this rank has just had the same inputs as in a claim that a crash left open."""
        world, work = self._world, claim.work
        if work.rank != world.rank or work.kind != Work.hop:
            return work.rank == world.rank and work.inputs == world.gradient_work(work.rank).inputs
        again = self._hops()[work.part : work.part + 1]
        return any(
            self._witness_pool.offer_hop(work.part, h.received).hex() == work.inputs for h in again
        )

    def _copies(
        self, total: Array, claimed_checksum: int, reopened: Sequence[Claim], changed: bool
    ) -> None:
        """Compares the ranks' copies of the total.

        A chip is accused only if part of its copy `changed` after arriving, or if it has the
        majority's bytes and another checksum. Otherwise it may just have been sent a wrong one.
        """
        world = self._world
        work = world.work(Work.copy, digest(world.lineage.state, claimed_checksum))
        checksum = world.job.checksum(total)
        outcome = Outcome(digest(total), checksum, Claim.unchecked)
        mine = world.claim(work, outcome)
        self._vote_again(mine, world.roster.interleaved, reopened)
        panel, majority = self._panel(mine)
        # A chip that passes a wrong copy on can mislead most of the panel. So prefer copies that
        # match the claimed checksum.
        if right := [c for c in panel if int(c.result, 16) == claimed_checksum % PRIME]:
            majority = majority_of(right)
        dissents = mine.fingerprint != majority.fingerprint
        # A claim that is marked as failed can get the chip convicted after a restart, so that takes
        # more than one host's word.
        outvoted = dissents and len(set(hosts_behind(majority, panel))) > 1
        corrected = world.claim(work, replace(outcome, checksum=claimed_checksum % PRIME))
        same_bytes = corrected.fingerprint == majority.fingerprint
        if outvoted and checksum != claimed_checksum % PRIME and (changed or same_bytes):
            mine.checks = Claim.failed
            raise_alarm(world, mine)
        dissenters = self._witness_pool.collect([mine] if dissents else [])
        if accused := [claim for claim in dissenters if claim.checks == Claim.failed]:
            witnesses = [claim for claim in panel if claim.fingerprint == majority.fingerprint]
            self._rule_on_replicas([*accused[:MAX_DISSENTERS], *witnesses])

    def _panel(self, mine: Claim) -> tuple[list[Claim], Claim]:
        """The panel's claims, and the majority's among them."""
        world = self._world
        sits = world.rank in self._panel_of(world.roster.interleaved)
        panel = self._witness_pool.collect([mine] if sits else [])
        majority = majority_of(panel)
        self.reference = world.roster.rank_of[majority.chip.serial]
        return panel, majority
