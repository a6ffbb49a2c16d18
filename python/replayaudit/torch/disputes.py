"""The inquest of a PyTorch job: whose outputs were wrong although its inputs were right?"""

from collections.abc import Callable, Sequence
from dataclasses import dataclass

from replayaudit.court import WITNESSES, announce_replay, cases_of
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
from replayaudit.ruling import Ruling, rule
from replayaudit.torch import kept
from replayaudit.torch.preflight import refuse
from replayaudit.torch.prints import Slip, careful, combine
from replayaudit.torch.replaying import CRASH, Player, Sample, TapeCourt, outcome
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
_OTHER_KERNELS = (
    "it and {} each get their own result from the same operators, every time. "
    "Their kernels differ, or either one is broken for good"
)
CUSTOM = "the work has custom operators, whose code may differ between hosts or between runs"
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
        self._about_this_step = reason != "reopened"

    @property
    def explained(self) -> bool:
        return self.finding.spoiled or any(ruling.spoils_training for _, ruling in self._heard)

    def anyone(self, mine: bool) -> bool:
        return bool(self._crew.board.meet(b"y" * mine, lambda items: max(items)))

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
            problem = "its tensors may have been changed through NumPy"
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
        self._vote_again(self._replica_claim(again.record(), replicas), replicas, claims)

    def into_replicas(self, update: Watch, replicas: Replicas, first: bool) -> set[int]:
        """Compares updates that several ranks did alike. Returns the ranks that dissent."""
        crew, mine = self._crew, self._replica_claim(update.record(), replicas.ranks)
        crew.board.post(f"replica/{crew.step}", mine.SerializeToString())
        sitting = self._panel_of(replicas.ranks)
        panel = [Claim.FromString(crew.board.fetch(r, f"replica/{crew.step}")) for r in sitting]
        majority = majority_of(panel)
        differs = mine.fingerprint != majority.fingerprint
        if not self.explained:  # by a tape, where the replicas are too few to be witnesses
            unsure = update.custom or replicas.untried(update.kernels)
            dissents = differs and mine.work == majority.work
            problem = self._try_kernels(update if unsure and dissents else None, mine, majority)
            problem = problem or (CUSTOM if dissents and update.custom else "")
            if first:
                refuse(crew, problem)
            if not self.doubt(f"{crew.chip.name}: {problem}", crew.chip if problem else None):
                self._vote(mine, panel)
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

    def blame_exchange(self, watch: Watch) -> None:
        """A collective. If no group's own books show it, all chips are suspects."""
        reason = "a collective gave a wrong result, and hides whose it is"
        self.doubt(reason, self._crew.chip if in_wrong_group(self._crew, watch) else None)
        self._doubt = self._doubt or reason

    def close(self) -> Finding:
        crew = self._crew
        # A witness's claim reaches the judge by relay, so all must have told of theirs by then.
        crew.board.meet(b"")
        if 2 * len(self._convicted()) > len(crew.roster.chips):
            for case, _ in self._heard:
                crew.folder.close_claim(case.claims[0])
            self._heard, self._doubt = [], "most chips differ from replays; is the job repeatable?"
        for case, ruling in self._heard:
            self._record(case, ruling)
        if self._doubt and self._about_this_step and not self.finding.spoiled:
            self._record_untraced(self._doubt, [*{c.serial: c for c in self._suspects}.values()])
        return self.finding

    def _replica_claim(self, record: Record, replicas: Sequence[int]) -> Claim:
        """A replica that took another course ran other code, so it has no vote."""
        inputs = digest(record.course, record.custom, *record.given)
        work = self._crew.work(Work.update, inputs, replicas[0])
        return self._crew.claim(work, outcome(record.made, Claim.unchecked))

    def _try_kernels(self, update: Watch | None, mine: Claim, majority: Claim) -> str:
        """A collective. Says why this replica's dissent on its `update` may be no fault, or ""."""
        crew, problem, pair = self._crew, "", list[Claim]()
        if update:
            problem = "it differs from its replicas in an update with new or custom operators"
        if update and update.tape:
            inputs = self._player.offer(update.tape, update.probes_by_turn())
            work = crew.work(TAPED_UPDATE, inputs, crew.rank)
            again = self._player.play_again(work)
            if again in (mine.fingerprint, majority.fingerprint):
                problem = ""
            if again == mine.fingerprint:
                pair = [Claim(work=work, chip=each.chip) for each in (mine, majority)]
        return self._compare(pair)[1] or problem

    def _hear(self, mine: Sequence[Claim], old: bool = False) -> str:
        """Every hearing of a tape comes through here. Returns what `_compare` says of this chip.

        A chip that is outvoted, passed its screen, and gets the same again may have other kernels.
        Unless it is shown not to, the case is closed with no replays in it, and so names nobody.
        So is one about custom code, unless the screen too speaks against whoever is outvoted.
        """
        crew, cases = self._crew, self._cases(mine)
        if not cases:
            return ""
        self._keep([case.claims[0] for case in cases])
        on_record = any(_urgent(case.claims[0]) for case in cases)
        self._court.hear(cases, on_record)
        crash = crew.claim(Work(), CRASH).fingerprint  # which is never a wrong number
        cases = cases_of(c for case in cases for c in case.claims if c.fingerprint != crash)
        heard = [(case, rule(case.claims, crew.named)) for case in cases]
        pairs = [claim for case, ruling in heard for claim in self._if_repeated(case, ruling)]
        unlike, problem = self._compare(pairs, [c.work for c, ruling in heard if not ruling.right])
        self.doubt(f"{crew.chip.name}: {problem}", crew.chip if problem else None)
        custom = [claim for case, ruling in heard for claim in self._if_custom(case, ruling)]
        for claim in self._court.collect(custom, room=2 * WITNESSES):
            unlike.append(claim.work)
            self._doubt = self._doubt or CUSTOM
            self._suspects.append(claim.chip)
        if old and (strange := [c.work for c in cases if not self._borne_out(c)]):
            unlike += strange
            self._doubt = self._doubt or "the kernels may have changed since this work was done"
        for case, ruling in heard:
            accused = case.claims[0]
            if case.work not in unlike:
                self._heard.append((case, ruling))
            elif _urgent(accused):  # the judge has this claim already
                empty = Hearing(work=case.work, claims=[accused], suspects=[accused.chip])
                empty.note = self._doubt
                self._court.close(empty)
            else:
                crew.folder.close_claim(accused)
        return problem

    def _keep(self, accused: Sequence[Claim]) -> None:
        """A collective. Not if most chips are accused, for a crash could hide that from `close`."""
        crew = self._crew
        if 2 * len({c.chip.serial for c in accused} | self._convicted()) <= len(crew.roster.chips):
            for claim in accused:
                if claim.chip == crew.chip and claim.work.attempt == crew.lineage.attempt:
                    kept.keep(self._player, claim)
        crew.board.meet(b"")

    def _borne_out(self, case: Hearing) -> bool:
        """Whether every replay of a kept tape is what its own chip got when it played it."""
        own = self._crew.board.fetch(case.work.rank, f"taped/{case.work.inputs}").decode()
        return all(claim.fingerprint == own for claim in case.claims if claim.replay)

    def _convicted(self) -> set[str]:
        return {claim.chip.serial for _, ruling in self._heard for claim in ruling.convicted}

    def _if_custom(self, case: Hearing, ruling: Ruling) -> list[Claim]:
        """A claim that only replays speak against, if this chip took part and ran custom code."""
        outvoted = [each for each in ruling.convicted + ruling.unproven if not _urgent(each)]
        took_part = any(claim.chip == self._crew.chip for claim in case.claims)
        custom = outvoted and took_part and self._player.runs_custom_code(case.work)
        return outvoted[:1] if custom else []

    def _if_repeated(self, case: Hearing, ruling: Ruling) -> list[Claim]:
        """This chip's claim and one against it, if it was not borne out and yet gets the same."""
        crew = self._crew
        for claim in ruling.convicted + ruling.unproven:
            if claim.chip != crew.chip or (claim.checks == Claim.failed and not claim.replay):
                continue
            rivals = (c for c in ruling.right or case.claims if c.fingerprint != claim.fingerprint)
            here = crew.roster.rank_of.keys() - {crew.chip.serial}
            rival = next((c for c in rivals if c.chip.serial in here), None)
            if rival and self._player.play_again(case.work) == claim.fingerprint:
                return [claim, rival]
        return []

    def _compare(
        self, pairs: Sequence[Claim], undecided: Sequence[Work] = ()
    ) -> tuple[list[Work], str]:
        """A collective. Compares kernels for each claim of this chip and the rival's that follows.

        Returns all work on which two chips may have other kernels, and why, if this is one of them.
        """
        crew, unlike, problem = self._crew, [], ""
        everyones = self._court.collect(pairs, room=2 * WITNESSES)
        for claim, rival in zip(everyones[::2], everyones[1::2], strict=True):
            ranks = crew.roster.rank_of[claim.chip.serial], crew.roster.rank_of[rival.chip.serial]
            alike = self._player.compare_kernels(claim.work, ranks)
            # If they no longer part, it was the rival that erred. That must not count against this.
            if claim.chip == crew.chip and not (
                claim.work in undecided if alike is None else alike
            ):
                unlike.append(claim)
                problem = _OTHER_KERNELS.format(rival.chip.name)
        return [claim.work for claim in self._court.collect(unlike, room=WITNESSES)], problem


def _urgent(claim: Claim) -> bool:
    """The screen speaks against it too, so it goes on record at once, in case the job dies."""
    return claim.work.kind == Work.gradient and claim.checks == Claim.failed
