"""Tapes on the side channel: one chip offers its tape, and chips on other hosts play it."""

import json
import logging
from collections.abc import Callable, Sequence
from contextlib import AbstractContextManager
from dataclasses import dataclass, replace

import torch

from replayaudit.court import Court
from replayaudit.crew import Crew
from replayaudit.digest import digest
from replayaudit.evidence_pb2 import Claim, Hearing, Work
from replayaudit.job import Outcome, PeerLostError
from replayaudit.torch import kernels, origins
from replayaudit.torch.checkpoint.state import resolved
from replayaudit.torch.prints import Print, careful, combine, resolve
from replayaudit.torch.tape import Instruction, Tape, play

#: Gives the context that a step's "train", "update", "replay" or "preflight" work runs in,
#: beneath the audit's own modes. A drill's injector lives there.
Beneath = Callable[[int, str], AbstractContextManager[object]]

#: What a tape can raise on a chip that lacks one of its operators, or the memory for it.
CRASHES = RuntimeError, IndexError, AttributeError
CRASH = Outcome(b"crash", 0, Claim.failed)

log = logging.getLogger("replayaudit")


@dataclass(frozen=True, slots=True)
class Sample:
    """This rank's part in a round in which every rank plays another's tape."""

    tape: Tape | None
    own: Claim | None
    dispute: list[Claim]  #: the other rank's claim and this one's replay, if they differ


class Player:
    def __init__(self, crew: Crew, beneath: Beneath) -> None:
        self.crew, self._beneath = crew, beneath
        self._rounds = self._comparisons = 0

    def offer(self, tape: Tape, turns: Sequence[Sequence[int]]) -> bytes:
        """Posts a tape, and which probes its claim is about. Returns a digest of all of it."""
        leaves = [leaf.cpu().numpy() for leaf in tape.leaves]
        digests = [digest(leaf).hex() for leaf in leaves]
        header = json.dumps([tape.program, digests, turns]).encode()
        name = digest(header)
        self.crew.board.post(f"tape/{name.hex()}", header)
        self.crew.board.post(f"size/{name.hex()}", b"%d" % sum(leaf.nbytes for leaf in leaves))
        resolve(tape.prints)
        taped = self.crew.claim(Work(), _outcome_of(tape.prints, turns))
        self.crew.board.post(f"taped/{name.hex()}", taped.fingerprint.encode())
        for key, leaf in zip(digests, leaves, strict=True):
            self.crew.board.post(f"tape/{key}", leaf)
        return name

    def replay(self, work: Work, during: str = "replay") -> Outcome:
        program, leaf, turns = self.fetch(work)
        try:
            with self._beneath(work.step, during):
                return _outcome_of(resolved(play(program, leaf)), turns)
        except CRASHES as error:
            log.warning("cannot play the tape of rank %d: %s", work.rank, error)
            return CRASH

    def play_again(self, work: Work) -> str:
        """The fingerprint that this chip gets now. It is no claim."""
        with careful():
            return self.crew.claim(work, self.replay(work, "preflight")).fingerprint

    def runs_custom_code(self, work: Work) -> bool:
        """Whether that tape ran code other than PyTorch's own, or does so on this chip."""
        return ["custom"] in self.fetch(work)[0] or origins.overridden()

    def compare_kernels(self, work: Work, ranks: tuple[int, int]) -> bool | None:
        """Whether two ranks agree, on other numbers, on the first operator where they part.

        None if they part nowhere. Every rank calls it, but only those two wait and learn anything.
        """
        crew = self.crew
        self._comparisons += 1
        if crew.rank not in ranks:
            return None
        program, leaf, _ = self.fetch(work)

        def swap(take: Callable[..., list[int]], *args: int) -> list[list[int]]:
            key = f"kernels/{self._comparisons}/{take.__name__}"
            try:
                with careful(), self._beneath(work.step, "preflight"):
                    mine = take(program, leaf, *args)
            except CRASHES as error:
                log.warning("cannot compare the kernels of rank %d: %s", work.rank, error)
                mine = []
            crew.board.post(key, json.dumps(mine).encode())
            return [json.loads(crew.board.fetch(rank, key)) for rank in ranks]

        first, second = swap(kernels.results)
        if first == second:
            return None
        if not (first and second):
            return False
        parting = next(i for i, each in enumerate(first) if each != second[i])
        first, second = swap(kernels.results_nearby, parting)
        return bool(first) and first == second

    def is_faithful(self, tape: Tape, step: int) -> bool:
        """A tape is not if a value changed between operators. A kernel that bypasses the
        dispatcher does that on a healthy chip, so nobody may be named on such a tape."""
        try:
            with careful(), self._beneath(step, "preflight"):
                prints = play(tape.program, tape.leaves.__getitem__)
        except CRASHES as error:
            log.warning("cannot play its own tape: %s", error)
            return False
        resolve(prints, tape.prints)
        first = next((i for i, seen in enumerate(tape.prints) if seen != prints[i]), None)
        return first is None or first in tape.results

    def restate(self, sample: Sample, prints: list[Print]) -> Sample:
        """The sample with other prints in this rank's claim."""
        if not (sample.tape and sample.own):
            return sample
        sample.tape.prints = prints
        own = self.crew.claim(sample.own.work, outcome([combine(prints)], Claim.unchecked))
        return replace(sample, own=own)

    def cross_check(
        self,
        tape: Tape | None,
        work: Work,
        pairing: int,
        failed: bool,
        claimed: Callable[[Claim], None] = lambda _claim: None,
    ) -> Sample:
        """A collective: has a chip on another host play each rank's thorough tape.

        `claimed` gets this rank's claim before anyone plays its tape.
        """
        crew, own = self.crew, None
        self._rounds += 1
        if tape:
            resolve(tape.prints)
            work.inputs = self.offer(tape, [list(range(len(tape.prints)))]).hex()
            checks = Claim.failed if failed else Claim.unchecked
            own = crew.claim(work, outcome([combine(tape.prints)], checks))
            claimed(own)
        crew.board.post(f"sample/{self._rounds}", own.SerializeToString() if own else b"")
        raw = crew.board.fetch(crew.roster.audited_by(crew.rank, pairing), f"sample/{self._rounds}")
        if raw:
            theirs = Claim.FromString(raw)
            mine = crew.claim(theirs.work, self.replay(theirs.work), replay=True)
            if mine.fingerprint != theirs.fingerprint:
                return Sample(tape, own, [theirs, mine])
        return Sample(tape, own, [])

    def fetch(
        self, work: Work
    ) -> tuple[list[Instruction], Callable[[int], torch.Tensor], list[list[int]]]:
        def fetch(key: str) -> bytes:
            raw = self.crew.board.fetch(work.rank, f"tape/{key}")
            if digest(raw).hex() != key:  # playing this would put the witness in the wrong
                raise PeerLostError(f"rank {work.rank} gave another tape than it claimed")
            return raw

        def leaf(number: int) -> torch.Tensor:
            return torch.frombuffer(bytearray(fetch(digests[number])), dtype=torch.uint8)

        program, digests, turns = json.loads(fetch(work.inputs))
        return program, leaf, turns


class TapeCourt(Court):
    def __init__(self, player: Player) -> None:
        super().__init__(player.crew)
        self._player = player

    def _replay(self, case: Hearing, on_record: bool) -> Claim:
        """Only a replay that gets what the tape itself got goes on record at once. Any other may
        come from another kernel, and the judge would hold it against the witness."""
        crew, work = self._crew, case.work
        claim = super()._replay(case, on_record=False)
        taped = crew.board.fetch(work.rank, f"taped/{work.inputs}") if on_record else b""
        if claim.fingerprint == taped.decode():
            crew.spool.claim(claim)
        return claim

    def _redo(self, work: Work) -> Outcome:
        return self._player.replay(work)


def _outcome_of(prints: list[Print], turns: Sequence[Sequence[int]]) -> Outcome:
    return outcome([combine([prints[i] for i in turn]) for turn in turns], Claim.unchecked)


def outcome(made: Sequence[int], checks: Claim.Checks) -> Outcome:
    return Outcome(digest(*made), combine(list(made)), checks)
