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
from replayaudit.evidence_pb2 import Claim, Work
from replayaudit.job import Outcome, PeerLostError
from replayaudit.torch.prints import Print, careful, combine, resolve
from replayaudit.torch.state import resolved
from replayaudit.torch.tape import Tape, kernels_of, play

#: Gives the context that a step's "train", "update", "replay" or "preflight" work runs in,
#: beneath the audit's own modes. A drill's injector lives there.
Beneath = Callable[[int, str], AbstractContextManager[object]]

#: Plays of a tape on other numbers, all of which two chips must get alike to have the same kernels.
STIRS = 8
MAX_VETTED = 100_000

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
        self._rounds = 0
        self._vetted: set[bytes] = set()

    def offer(self, tape: Tape, turns: Sequence[Sequence[int]]) -> bytes:
        """Posts a tape, and which probes its claim is about. Returns a digest of all of it."""
        leaves = [leaf.cpu().numpy() for leaf in tape.leaves]
        digests = [digest(leaf).hex() for leaf in leaves]
        header = json.dumps([tape.program, digests, turns]).encode()
        name = digest(header)
        self.crew.board.post(f"tape/{name.hex()}", header)
        for key, leaf in zip(digests, leaves, strict=True):
            self.crew.board.post(f"tape/{key}", leaf)
        return name

    def replay(self, work: Work, stir: int = 0) -> Outcome:
        def fetch(key: str) -> bytes:
            raw = self.crew.board.fetch(work.rank, f"tape/{key}")
            if digest(raw).hex() != key:  # playing this would put the witness in the wrong
                raise PeerLostError(f"rank {work.rank} gave another tape than it claimed")
            return raw

        def leaf(number: int) -> torch.Tensor:
            return torch.frombuffer(bytearray(fetch(digests[number])), dtype=torch.uint8)

        program, digests, turns = json.loads(fetch(work.inputs))
        try:
            with self._beneath(work.step, "preflight" if stir else "replay"):
                prints = resolved(play(program, leaf, stir))
        except (RuntimeError, IndexError, AttributeError) as error:
            log.warning("cannot play the tape of rank %d: %s", work.rank, error)
            return outcome([], Claim.failed)  # a crash is never a wrong number
        return outcome([combine([prints[i] for i in turn]) for turn in turns], Claim.unchecked)

    def vet(self, tape: Tape) -> None:
        """Notes that another host has got the same bits from these operators on these shapes."""
        if len(self._vetted) < MAX_VETTED:
            self._vetted |= kernels_of(tape.program)

    def has_vetted(self, tape: Tape) -> bool:
        return kernels_of(tape.program) <= self._vetted

    def signature(self, work: Work) -> bytes:
        """Of the very kernels that this work uses. Empty if it cannot be taken.

        Another kernel gives other bits on other numbers too. A defect seldom does.
        """
        with careful():
            plays = [self.replay(work, stir) for stir in range(1, STIRS + 1)]
        crashed = any(each.checks == Claim.failed for each in plays)
        return b"" if crashed else digest(*(each.fingerprint for each in plays))

    def play_own(self, tape: Tape, step: int) -> tuple[bool, bool]:
        """Says whether the tape is faithful, and whether this chip repeats all that is on it.

        A tape is not faithful if a value changed between operators. A kernel that bypasses the
        dispatcher does that on a healthy chip, so nobody may be named on such a tape.
        """
        with careful(), self._beneath(step, "preflight"):
            prints = play(tape.program, tape.leaves.__getitem__)
        resolve(prints, tape.prints)
        first = next((i for i, seen in enumerate(tape.prints) if seen != prints[i]), None)
        return first is None or first in tape.results, first is None

    def restate(self, sample: Sample, prints: list[Print]) -> Sample:
        """The sample with other prints in this rank's claim."""
        if not (sample.tape and sample.own):
            return sample
        sample.tape.prints = prints
        own = self.crew.claim(sample.own.work, outcome([combine(prints)], Claim.unchecked))
        return replace(sample, own=own)

    def cross_check(self, tape: Tape | None, work: Work, pairing: int, failed: bool) -> Sample:
        """A collective: has a chip on another host play each rank's thorough tape."""
        crew, own = self.crew, None
        self._rounds += 1
        if tape:
            resolve(tape.prints)
            work.inputs = self.offer(tape, [list(range(len(tape.prints)))]).hex()
            checks = Claim.failed if failed else Claim.unchecked
            own = crew.claim(work, outcome([combine(tape.prints)], checks))
        crew.board.post(f"sample/{self._rounds}", own.SerializeToString() if own else b"")
        raw = crew.board.fetch(crew.roster.audited_by(crew.rank, pairing), f"sample/{self._rounds}")
        if raw:
            theirs = Claim.FromString(raw)
            mine = crew.claim(theirs.work, self.replay(theirs.work), replay=True)
            if mine.fingerprint != theirs.fingerprint:
                return Sample(tape, own, [theirs, mine])
        return Sample(tape, own, [])


class TapeCourt(Court):
    def __init__(self, player: Player) -> None:
        super().__init__(player.crew)
        self._player = player

    def _redo(self, work: Work) -> Outcome:
        return self._player.replay(work)


def outcome(made: Sequence[int], checks: Claim.Checks) -> Outcome:
    return Outcome(digest(*made), combine(list(made)), checks)
