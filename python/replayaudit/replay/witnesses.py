"""Chooses witnesses to replay disputed work, and gives every rank all of their claims."""

from abc import ABC, abstractmethod
from collections import Counter
from collections.abc import Callable, Iterable, Iterator, Sequence
from functools import partial

import numpy as np

from replayaudit.digest import draw
from replayaudit.evidence_pb2 import CaseFile, Chip, Claim, Work
from replayaudit.group.world import World
from replayaudit.job import Outcome
from replayaudit.replay.ruling import Ruling, rule

#: Witnesses for each case in each round. Two would be enough. But the whole job is waiting anyway,
#: so more cost no time, and they stand in for one that is itself faulty.
WITNESSES = 4
MAX_ROUNDS = 3
#: Witnesses are chosen from among this many ranks, so that choosing is quick in a large job.
CANDIDATES = 64
#: Hosts that spool each case file. The judge needs two of them.
RELAYS = 5
#: The most claims that are gathered at once: about 5,000. More are handled in batches.
MAX_MERGED_BYTES = 1 << 20


class WitnessPool(ABC):
    """Runs the replays of one inquest. Every rank makes the same calls, in the same order.

    A subclass says how to replay a piece of work.
    """

    def __init__(self, world: World) -> None:
        self._world = world
        self._accused: set[str] = set()
        #: Chips that failed their checks or were outvoted in this inquest. The judge may have named
        #: them by the time that it reads their replays, and would then ignore those.
        self._discredited: set[str] = set()
        self._load: Counter[int] = Counter()
        #: Whether some claims were dropped, because there were too many.
        self.overflowed = False
        #: If the claims come in several batches: the ranks that are accused in any of them.
        self.accused_ranks: set[int] = set()

    def collect(self, mine: Iterable[Claim], room: int = 1) -> list[Claim]:
        """Gathers all ranks' claims, up to `room` times the usual limit."""
        gathered = self._gather_claims(mine, room)
        self.overflowed |= bool(gathered.note)
        return list(gathered.claims)

    def batches(self, mine: Sequence[Claim]) -> Iterator[list[Claim]]:
        """Gathers all ranks' claims in batches that fit the limit.

        One rank's work is never split.
        """
        waiting = [range(self._world.group.size)]
        while waiting:
            ranks = waiting.pop()
            gathered = self._gather_claims(claim for claim in mine if claim.work.rank in ranks)
            if gathered.note and len(ranks) > 1:
                if not self.accused_ranks:
                    self.accused_ranks = self._ranks_with_claims(mine)
                    failed = self._ranks_with_claims([c for c in mine if c.checks == Claim.failed])
                    self._discredited |= {self._world.roster.chips[rank].serial for rank in failed}
                waiting += ranks[len(ranks) // 2 :], ranks[: len(ranks) // 2]
            else:
                self.overflowed |= bool(gathered.note)
                yield list(gathered.claims)

    def replay_cases(self, cases: Sequence[CaseFile], on_record: bool = True) -> list[Ruling]:
        """Adds witnesses' claims to the cases until each is decided, or MAX_ROUNDS have passed.

        With `on_record`, each witness also sends its own claim to the service.
        """
        world = self._world
        self._accused |= {claim.chip.serial for case in cases for claim in case.claims}
        by_work = {case.work.SerializeToString(): case for case in cases}
        rulings = self._weigh(cases)
        for round_ in range(MAX_ROUNDS):
            barred = world.named | self._discredited
            undecided = [case for case in cases if not rule(case.claims, barred).complete]
            assignments = [(case, self._witnesses(case, round_)) for case in undecided]
            if not undecided:
                break
            mine = [
                self._replay(case, on_record) for case, ranks in assignments if world.rank in ranks
            ]
            for claim in self.collect(mine, room=2 * WITNESSES):  # enough for all cases of a batch
                by_work[claim.work.SerializeToString()].claims.append(claim)
            rulings = self._weigh(cases)
        return rulings

    def close(self, case: CaseFile) -> None:
        """Has a few hosts send a case to the service, and then deletes its saved claims."""
        world = self._world
        case.not_deterministic = world.lineage.not_deterministic
        world.note_suspects(case.suspects)
        relays = world.roster.reporters.get(world.rank, RELAYS) < RELAYS
        stored = relays and world.spool.case_file(case)
        # The case stays open in the run's folder until enough copies are on disk for the judge.
        copies = len(world.side_channel.all_reduce(b"." if stored else b""))
        if world.rank == 0 and copies >= min(2, world.roster.host_count):
            for claim in case.claims:
                world.folder.close_claim(claim)

    def _weigh(self, cases: Sequence[CaseFile]) -> list[Ruling]:
        """Rules on the cases as they stand, and notes which chips that discredits."""
        rulings = [rule(case.claims, self._world.named) for case in cases]
        for case, ruling in zip(cases, rulings, strict=True):
            failed = [claim for claim in case.claims if claim.checks == Claim.failed]
            self._discredited.update(claim.chip.serial for claim in failed + ruling.convicted)
        return rulings

    def _gather_claims(self, mine: Iterable[Claim], room: int = 1) -> CaseFile:
        merge = merge_up_to(room * MAX_MERGED_BYTES)
        item = CaseFile(claims=mine).SerializeToString()
        return CaseFile.FromString(self._world.side_channel.all_reduce(item, merge))

    def _ranks_with_claims(self, mine: Sequence[Claim]) -> set[int]:
        """Gathers the ranks of the chips in all ranks' claims, as a bitmap.

        It keeps a chip whose own case is in a later batch from being a witness in an earlier one.
        """
        world, serials = self._world, {claim.chip.serial for claim in mine}
        bits, rank_of = np.zeros(world.group.size, bool), world.roster.rank_of
        bits[[rank_of[each] for each in serials if each in rank_of]] = True
        everyones = world.side_channel.all_reduce(np.packbits(bits).tobytes(), _either)
        return set(np.flatnonzero(np.unpackbits(np.frombuffer(everyones, np.uint8))).tolist())

    def _witnesses(self, case: CaseFile, round_: int) -> list[int]:
        """Chooses the ranks that replay a case in this round. Every rank computes the same list."""
        world = self._world
        chips, interleaved = world.roster.chips, world.roster.interleaved
        start = draw(case.work.inputs, case.work.part, round_)
        # Draw from all over the job, since neighbours share a rack and may be accused together.
        stride = max(1, world.roster.host_count // CANDIDATES)
        places = range(min(CANDIDATES, len(interleaved)))
        drawn = (interleaved[(start + i * stride) % len(interleaved)] for i in places)
        own_hosts = {claim.chip.host for claim in case.claims if not claim.replay}
        barred = world.named | {claim.chip.serial for claim in case.claims if claim.replay}
        # It lacks only witnesses that the judge will accept.
        if rule(case.claims, world.named).complete:
            barred |= self._discredited
        # The accused chip's own host is left out of the first round. Its replays cannot count
        # against that chip, only against a witness that was wrong.
        candidates = [
            rank
            for rank in drawn
            if chips[rank].serial not in barred and (round_ or chips[rank].host not in own_hosts)
        ]
        ranks_named = (world.roster.rank_of.get(serial) for serial in world.named)
        troubled = {chips[rank].host for rank in ranks_named if rank is not None}
        called: Counter[str] = Counter()

        def objections(rank: int) -> tuple[int, ...]:
            chip = chips[rank]
            accused = chip.serial in self._accused or rank in self.accused_ranks
            discredited = chip.serial in self._discredited
            return called[chip.host], discredited, accused, chip.host in troubled, self._load[rank]

        chosen = []
        for _ in range(min(WITNESSES, len(candidates))):
            chosen.append(min(candidates, key=objections))
            candidates.remove(chosen[-1])
            called[chips[chosen[-1]].host] += 1
        self._load.update(chosen)
        return chosen

    def _replay(self, case: CaseFile, on_record: bool) -> Claim:
        world, work = self._world, case.work
        disputed = [claim.chip for claim in case.claims] or [world.roster.chips[work.rank]]
        world.notify("replay_started", attempt=work.attempt, step=work.step, of=disputed[0].name)
        claim = world.claim(work, self._redo(work), replay=True)
        announce_replay(world, work, disputed)
        if on_record:
            world.spool.claim(claim)
        return claim

    @abstractmethod
    def _redo(self, work: Work) -> Outcome:
        """Replays another chip's work on this one."""


def announce_replay(world: World, work: Work, disputed: Iterable[Chip]) -> None:
    """Tells the job's observer that this chip has replayed the work of `disputed` chips."""
    for chip in disputed:
        world.notify("replayed", attempt=work.attempt, step=work.step, of=chip.name)


def cases_of(claims: Iterable[Claim]) -> list[CaseFile]:
    """Groups claims by their work, with the claim made for training first, and each claim once."""
    cases: dict[bytes, CaseFile] = {}
    for claim in sorted(claims, key=lambda claim: claim.replay):
        case = cases.setdefault(claim.work.SerializeToString(), CaseFile(work=claim.work))
        if claim not in case.claims:
            case.claims.append(claim)
    return list(cases.values())


def _either(items: list[bytes]) -> bytes:
    return bytes(np.bitwise_or.reduce([np.frombuffer(item, np.uint8) for item in items]))


def merge_up_to(limit_bytes: int) -> Callable[[list[bytes]], bytes]:
    """Merges encoded case files. The result has a note if some did not fit."""
    return partial(_merge, limit_bytes=limit_bytes)


def _merge(items: list[bytes], limit_bytes: int) -> bytes:
    """Joining encoded messages joins their lists of claims."""
    merged = b""
    for item in items:
        fits = len(merged) + len(item) <= limit_bytes
        merged += item if fits else CaseFile(note="overflow").SerializeToString()
    return merged
