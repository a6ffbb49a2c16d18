"""Hearings of tapes, and the rules that keep other code from being taken for a broken chip."""

from collections.abc import Sequence

from replayaudit.court import WITNESSES, cases_of
from replayaudit.evidence_pb2 import Chip, Claim, Hearing, Work
from replayaudit.inquest import (
    MAX_SUSPECTS,
    Finding,
    Inquest,
)
from replayaudit.ruling import Ruling, rule
from replayaudit.torch import kept
from replayaudit.torch.replaying import CRASH, Player, TapeCourt

_OTHER_KERNELS = (
    "it and {} each get their own result from the same operators, every time. "
    "Their kernels differ, or either one is broken for good"
)
CUSTOM = "the work has custom operators, whose code may differ between hosts or between runs"


class TapeHearings(Inquest):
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

    def doubt(self, reason: str, suspect: Chip | None) -> list[Chip]:
        """A collective. If any rank has a suspect, the step is wrong unless a hearing says why."""
        mine = Hearing(suspects=[suspect], note=reason).SerializeToString() if suspect else b""
        merged = self._crew.board.meet(mine, lambda items: b"".join(items[:MAX_SUSPECTS]))
        doubts = Hearing.FromString(merged)
        self._doubt = self._doubt or doubts.note
        self._suspects += doubts.suspects
        return list(doubts.suspects)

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
        on_record = any(is_urgent(case.claims[0]) for case in cases)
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
            elif is_urgent(accused):  # the judge has this claim already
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
        outvoted = [each for each in ruling.convicted + ruling.unproven if not is_urgent(each)]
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


def is_urgent(claim: Claim) -> bool:
    """The screen speaks against it too, so it goes on record at once, in case the job dies."""
    return claim.work.kind == Work.gradient and claim.checks == Claim.failed
