"""The inquest of a PyTorch job: whose outputs were wrong although its inputs were right?"""

from collections.abc import Callable, Sequence
from dataclasses import dataclass

from replayaudit.court import announce_replay
from replayaudit.digest import digest
from replayaudit.evidence_pb2 import Chip, Claim, Hearing, Work
from replayaudit.inquest import (
    MAX_SUSPECTS,
    Finding,
    Inquest,
    is_old_news,
    majority_of,
    raise_alarm,
)
from replayaudit.ruling import Ruling
from replayaudit.torch.preflight import refuse
from replayaudit.torch.prints import Slip, careful, combine
from replayaudit.torch.replaying import Player, Sample, TapeCourt, outcome
from replayaudit.torch.tape import Tape
from replayaudit.torch.watch import Record, Watch

#: Not `update`: that kind says that every claim is a replica's, so the original would be a witness.
TAPED_UPDATE = Work.micro_batch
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


class TapeInquest(Inquest):
    """Its cases go on record only as it closes, since the set-up may turn out to be at fault."""

    def __init__(self, player: Player, reason: str) -> None:
        super().__init__(player.crew, TapeCourt(player), reason)
        self._player = player
        self._heard: list[tuple[Hearing, Ruling]] = []
        self._suspects: list[Chip] = []
        self._doubt = ""

    @property
    def explained(self) -> bool:
        return self.finding.spoiled or any(ruling.spoils_training for _, ruling in self._heard)

    def anyone(self, mine: bool) -> bool:
        return bool(self._crew.board.meet(b"y" * mine, lambda items: max(items)))

    def into_samples(self, sample: Sample, first: bool, update: bool) -> None:
        """A difference that may be the set-up's names nobody. In a `first` step it is refused."""
        crew, own, tape = self._crew, sample.own, sample.tape
        if sample.dispute:
            announce_replay(crew, sample.dispute[1].work, [sample.dispute[0].chip])
        replays = self._court.collect(sample.dispute[1:])
        against = [claim for claim in replays if claim.work.rank == crew.rank]
        faithful, unclear, problem = True, False, ""
        if against and own and tape:
            faithful, repeats = self._player.play_own(tape, own.work.step)
            passed = Claim.failed not in (own.checks, against[0].checks)  # as any right kernel does
            unclear = repeats and passed and not self._player.has_vetted(tape)
        if self._kernels_differ(sample, against if unclear else []):
            problem = (
                f"it and {against[0].chip.name} each get their own result from the same "
                "operators, every time. Their kernels differ, or either one is broken for good"
            )
        excused = first and update and self._others_are_faithful(sample, faithful)
        if not faithful and crew.step == 1 and not excused:
            problem = (
                "a tensor changed between two operators; register custom kernels with "
                "torch.library, and do not write to tensors through NumPy or pointers"
            )
        if first:
            refuse(crew, problem)
        self.doubt(f"{crew.chip.name}: {problem}", crew.chip if problem else None)
        self.doubt("a value changed between two operators", None if faithful else crew.chip)
        self._hear([own, *against] if own and against and faithful and not problem else [])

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
        elif rerun and tape.thorough and not self._player.play_own(tape, crew.step)[0]:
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
                if _urgent(claims[0]):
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
        heard = (claim.chip for _, ruling in self._heard for claim in ruling.convicted)
        left = crew.chip not in heard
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

    def into_reopened_update(
        self, claims: Sequence[Claim], again: Watch, replicas: Sequence[int]
    ) -> None:
        self.into_reopened(claims, again)
        self._vote_again(self._replica_claim(again.record(), replicas), replicas, claims)

    def into_replicas(self, record: Record, replicas: Sequence[int]) -> set[int]:
        """Compares updates that several ranks did alike. Returns the ranks that dissent."""
        crew, mine = self._crew, self._replica_claim(record, replicas)
        crew.board.post(f"replica/{crew.step}", mine.SerializeToString())
        sitting = self._panel_of(replicas)
        panel = [Claim.FromString(crew.board.fetch(r, f"replica/{crew.step}")) for r in sitting]
        if not self.explained:  # by a tape, where the replicas are too few to be witnesses
            self._vote(mine, panel)
        differs = mine.fingerprint != majority_of(panel).fingerprint
        dissenters = self.doubt("the replicas' states differ", crew.chip if differs else None)
        return {crew.roster.rank_of[chip.serial] for chip in dissenters}

    def doubt(self, reason: str, suspect: Chip | None) -> list[Chip]:
        """A collective. If any rank has a suspect, the step is wrong unless a hearing says why."""
        mine = Hearing(suspects=[suspect], note=reason).SerializeToString() if suspect else b""
        merged = self._crew.board.meet(mine, lambda items: b"".join(items[:MAX_SUSPECTS]))
        doubts = Hearing.FromString(merged)
        self._doubt = self._doubt or doubts.note
        self._suspects += doubts.suspects
        return list(doubts.suspects)

    def blame_exchange(self) -> None:
        self._doubt = self._doubt or "a collective gave a wrong result, and hides whose it is"

    def close(self) -> Finding:
        crew = self._crew
        # A witness's claim reaches the judge by relay, so all must have told of theirs by then.
        crew.board.meet(b"")
        convicted = {claim.chip.serial for _, ruling in self._heard for claim in ruling.convicted}
        if 2 * len(convicted) > len(crew.roster.chips):
            for case, _ in self._heard:
                crew.folder.close_claim(case.claims[0])
            self._heard, self._doubt = [], "most chips differ from replays; is the job repeatable?"
        for case, ruling in self._heard:
            self._record(case, ruling)
        if self._doubt and not self.finding.spoiled:
            self._record_untraced(self._doubt, [*{c.serial: c for c in self._suspects}.values()])
        return self.finding

    def _replica_claim(self, record: Record, replicas: Sequence[int]) -> Claim:
        work = self._crew.work(Work.update, digest(*record.given), replicas[0])
        return self._crew.claim(work, outcome(record.made, Claim.unchecked))

    def _others_are_faithful(self, sample: Sample, faithful: bool) -> bool:
        """A collective. If another rank's tape of the same operators is, the job's code is too."""
        mine = b"%d" % sample.tape.operators if sample.tape else b""

        def distinct(items: list[bytes]) -> bytes:
            return b" ".join(sorted(set(b" ".join(items).split())))

        return mine in self._crew.board.meet(mine * faithful, distinct).split()

    def _kernels_differ(self, sample: Sample, against: Sequence[Claim]) -> bool:
        """A collective. Compares this chip's kernels with those of an auditor `against` it."""
        crew, player, unsteady = self._crew, self._player, b"unsteady"
        for claim in self._court.collect(against):
            if claim in sample.dispute:
                steady = crew.claim(claim.work, player.replay(claim.work), replay=True) == claim
                signature = player.signature(claim.work) if steady else unsteady
                crew.board.post(f"kernels/{claim.work.inputs}", signature)
        if not against:
            return False
        work, auditor = against[0].work, crew.roster.rank_of[against[0].chip.serial]
        mine, theirs = player.signature(work), crew.board.fetch(auditor, f"kernels/{work.inputs}")
        return theirs != unsteady and not (mine and mine == theirs)

    def _hear(self, mine: Sequence[Claim]) -> None:
        cases = self._cases(mine)
        on_record = any(_urgent(case.claims[0]) for case in cases)
        self._heard += zip(cases, self._court.hear(cases, on_record), strict=True)


def _urgent(claim: Claim) -> bool:
    """The screen speaks against it too, so it goes on record at once, in case the job dies."""
    return claim.work.kind == Work.gradient and claim.checks == Claim.failed
