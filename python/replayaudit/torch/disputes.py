"""The inquest of a PyTorch job: whose outputs were wrong although its inputs were right?"""

import json
from collections.abc import Callable, Sequence
from dataclasses import astuple, dataclass

from replayaudit.court import announce_replay
from replayaudit.digest import digest
from replayaudit.evidence_pb2 import Chip, Claim, Work
from replayaudit.inquest import (
    is_old_news,
    majority_of,
    raise_alarm,
)
from replayaudit.torch.hearings import CUSTOM, TapeHearings, is_urgent
from replayaudit.torch.preflight import refuse
from replayaudit.torch.prints import Slip, careful, combine
from replayaudit.torch.replaying import Player, Sample, outcome
from replayaudit.torch.replicas import Replicas
from replayaudit.torch.suspects import in_wrong_group
from replayaudit.torch.tape import Tape
from replayaudit.torch.watch import Record, Watch

#: Not `update`: that kind says that every claim is a replica's, so the original would be a witness.
TAPED_UPDATE = Work.micro_batch
_BYPASS = (
    "a tensor changed between two operators; register custom kernels with torch.library, and do "
    "not write to tensors through NumPy or pointers. If the job does neither, suspect this chip"
)
_EXPOSED = "its tensors may have been changed through NumPy, or by another thread"
_SAMPLED = 1  # the `part` of work that was sampled


@dataclass(frozen=True, slots=True)
class Statement:
    """What a chip did in training. `verify` reads it from a trail, and another chip speaks."""

    chip: Chip
    record: Record
    failed: bool


def sampled_work(player: Player, kind: Work.Kind, step: int) -> Work:
    work = player.crew.work(kind, b"", player.crew.rank, _SAMPLED)
    work.step = step
    return work


class TapeInquest(TapeHearings):
    def into_samples(self, sample: Sample, first: bool) -> None:
        """A difference that may be the set-up's names nobody. In a `first` step it is refused."""
        crew, own, tape = self._crew, sample.own, sample.tape
        if sample.dispute:
            announce_replay(crew, sample.dispute[1].work, [sample.dispute[0].chip])
        replays = self._court.collect(sample.dispute[1:])
        against = [claim for claim in replays if claim.work.rank == crew.rank]
        faithful = not (against and own and tape) or self._player.is_faithful(tape, own.work.step)
        if first:  # of a restart, a value that changed is taken for a fault: step 1 had none
            refuse(crew, _BYPASS if not faithful and crew.step == 1 else "")
        self.doubt("a value changed between two operators", None if faithful else crew.chip)
        problem = self._hear([own, *against] if own and against and faithful else [])
        if first:
            refuse(crew, problem)

    def into_gradients(
        self, said: Statement, rerun: Callable[[bool], Watch], vouch: bool = False
    ) -> bool:
        """Runs the step again, with a tape on each chip that it accuses.

        Returns whether every chip's second run was just like its first.
        """
        wanted, taped = said.failed, False
        for _ in range(2):
            again = rerun(wanted)
            self.into_tape(Work.gradient, said if wanted else None, again, vouch)
            taped |= wanted
            turns = said.record.turns_alike(again.record())
            wanted = not taped and said.record.made[:turns] != again.record().made[:turns]
            if not self.anyone(wanted):
                break
        return not self.anyone(said.record != again.record())

    def into_tape(self, kind: Work.Kind, said: Statement | None, work: Watch, vouch: bool) -> None:
        """Hears what a chip made, for as long as it was given what the tape was given.

        With `vouch` the tape is another chip's than the accused's. A fault of that chip would be
        on the tape, and turn every witness against a healthy one, so it is checked first.
        """
        crew, tape, claims, problem = self._crew, work.tape, [], ""
        # An update's inputs were copied as it began, so that later damage to them does show.
        rerun = vouch or kind == Work.gradient
        if not said or not tape:
            pass
        elif said.record.course != work.record().course:
            problem = "the step took another course when it was run again"
        elif not rerun and work.flow.exposed:
            problem = _EXPOSED
        elif rerun and tape.thorough and not self._player.is_faithful(tape, crew.step):
            problem = "a value changed between two operators"
        if vouch:
            mine = tape if said and not problem else None
            sample = self._player.cross_check(mine, sampled_work(self._player, kind, 0), 0, False)
            if any(c.work.rank == crew.rank for c in self._court.collect(sample.dispute[1:])):
                problem = f"the replay by {crew.chip.name} was not borne out"
        if said and tape and not problem:
            turns = work.probes_by_turn()[: said.record.turns_alike(work.record())]
            if turns:
                checks = Claim.failed if said.failed else Claim.unchecked
                made = outcome(said.record.made[: len(turns)], checks)
                inputs = self._player.offer(tape, turns)
                claims = [crew.claim(crew.work(kind, inputs, crew.rank, len(turns)), made)]
                claims[0].chip.CopyFrom(said.chip)
                if is_urgent(claims[0]):
                    raise_alarm(crew, claims[0])
                elif not (vouch or is_old_news(crew, [said.chip])):
                    crew.folder.keep_open(claims[0])
            if not tape.whole:  # then it can convict, but not acquit
                problem = "the disputed work does not fit in max_tape_bytes"
        self.doubt(problem, said.chip if said and problem else None)
        self._hear(claims)

    def into_exhibit(self, exhibit: Watch | None) -> None:
        """For a chip that erred where the tape of its step does not show it."""
        crew = self._crew
        left = crew.chip.serial not in self._convicted()
        said = Statement(crew.chip, exhibit.record(), failed=True) if left and exhibit else None
        self.into_tape(Work.micro_batch, said, exhibit or Watch(None, None), vouch=False)

    def into_slips(self, slips: Sequence[Slip]) -> None:
        """Training went by the right print, so the outvoted one is heard as a replay of it."""
        crew, claims = self._crew, []
        for tensor, wrong in slips[:1]:
            tape = Tape(True, float("inf"))
            with careful():
                inputs = self._player.offer(tape, [[tape.probe(tensor)]])
            work = crew.work(Work.micro_batch, inputs, crew.rank)
            claims.append(crew.claim(work, outcome([combine(tape.prints)], Claim.unchecked)))
            claims.append(crew.claim(work, outcome([combine([wrong])], Claim.failed), replay=True))
        self._hear(claims)

    def into_reopened(self, claims: Sequence[Claim], again: Watch) -> None:
        """Hears claims that a crash left open, if this run gives the very tapes that they name."""
        crew, mine = self._crew, []
        for claim in claims:
            if claim.work.rank == crew.rank and claim.work.kind != Work.update:
                turns = again.probes_by_turn()[: claim.work.part]
                if again.tape and self._player.offer(again.tape, turns).hex() == claim.work.inputs:
                    mine.append(claim)
                else:
                    crew.folder.close_claim(claim)
        self._hear(mine)

    def into_kept(self, claims: Sequence[Claim]) -> None:
        """Hears claims that a crash left open, on the tapes that were kept with them."""
        self._hear([claim for claim in claims if claim.work.rank == self._crew.rank], old=True)

    def into_reopened_update(
        self, claims: Sequence[Claim], again: Watch, replicas: Sequence[int]
    ) -> None:
        self.into_reopened(claims, again)
        mine = self._replica_claim(again.record().last(), replicas, self._crew.rank)
        self._vote_again(mine, replicas, claims)

    def into_replicas(self, update: Watch, replicas: Replicas, first: bool) -> set[int]:
        """Compares updates that several ranks did alike. Returns the ranks that dissent."""
        crew, record, key = self._crew, update.record(), f"replica/{self._crew.step}"
        crew.board.post(key, json.dumps(astuple(record)).encode())
        sitting = self._panel_of(replicas.ranks)
        theirs = {rank: Record(*json.loads(crew.board.fetch(rank, key))) for rank in sitting}

        def claims(turns: int) -> tuple[Claim, list[Claim]]:
            """This chip's and the panel's, about the first turns, or the end if that is 0."""
            mine, *panel = (
                self._replica_claim(
                    each.first(turns) if turns else each.last(), replicas.ranks, rank
                )
                for rank, each in [(crew.rank, record), *theirs.items()]
            )
            return mine, panel

        mine, panel = claims(0)
        majority = majority_of(panel)
        differs = mine.fingerprint != majority.fingerprint
        if not self.explained:  # by a tape, where the replicas are too few to be witnesses
            self._try_replica(update, replicas, first, mine, panel, slice(-1, None))
        # One that sent a wrong value, as into clipping's norm, was then given other sums too.
        alike = record.turns_alike(theirs[crew.roster.rank_of[majority.chip.serial]])
        parted = b"%d" % alike if 0 < alike < len(record.given) else b""
        least = crew.board.meet(parted, _least)
        if least and not self.explained:
            self._try_replica(update, replicas, first, *claims(int(least)), slice(int(least)))
        dissenters = self.doubt("the replicas' states differ", crew.chip if differs else None)
        return {crew.roster.rank_of[chip.serial] for chip in dissenters}

    def blame_exchange(self, watch: Watch) -> None:
        """A collective. If no group's own books show it, all chips are suspects."""
        reason = "a collective gave a wrong result, and hides whose it is"
        self.doubt(reason, self._crew.chip if in_wrong_group(self._crew, watch) else None)
        self._doubt = self._doubt or reason

    def _try_replica(
        self,
        update: Watch,
        replicas: Replicas,
        first: bool,
        mine: Claim,
        panel: list[Claim],
        turns: slice,
    ) -> None:
        """A collective. Holds the vote on some turns of an update, unless code may be at fault."""
        crew, majority = self._crew, majority_of(panel)
        unsure = update.custom or replicas.untried(update.kernels)
        dissents = mine.fingerprint != majority.fingerprint and mine.work == majority.work
        problem = self._try_kernels(update if unsure and dissents else None, turns, mine, majority)
        problem = problem or (CUSTOM if dissents and update.custom else "")
        problem = problem or (_EXPOSED if dissents and update.flow.exposed else "")
        if first:
            refuse(crew, problem)
        if not self.doubt(f"{crew.chip.name}: {problem}", crew.chip if problem else None):
            self._vote(mine, panel)

    def _replica_claim(self, record: Record, replicas: Sequence[int], rank: int) -> Claim:
        """A replica that took another course ran other code, so it has no vote."""
        inputs = digest(record.course, record.custom, *record.given)
        work = self._crew.work(Work.update, inputs, replicas[0])
        claim = self._crew.claim(work, outcome(record.made, Claim.unchecked))
        claim.chip.CopyFrom(self._crew.roster.chips[rank])
        return claim

    def _try_kernels(self, update: Watch | None, turns: slice, mine: Claim, majority: Claim) -> str:
        """A collective. Says why this replica's dissent on its `update` may be no fault, or ""."""
        crew, problem, pair = self._crew, "", list[Claim]()
        if update:
            problem = "it differs from its replicas in an update with new or custom operators"
        if update and update.tape:
            inputs = self._player.offer(update.tape, update.probes_by_turn()[turns])
            work = crew.work(TAPED_UPDATE, inputs, crew.rank)
            again = self._player.play_again(work)
            if again in (mine.fingerprint, majority.fingerprint):
                problem = ""
            if again == mine.fingerprint:
                pair = [Claim(work=work, chip=each.chip) for each in (mine, majority)]
        return self._compare(pair)[1] or problem


def _least(numbers: list[bytes]) -> bytes:
    return min(filter(None, numbers), key=int, default=b"")
