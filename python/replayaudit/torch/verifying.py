"""`replayaudit verify`: other chips run a job's steps again, and must get its trail bit for bit."""

from pathlib import Path

from replayaudit.crew import Crew
from replayaudit.evidence_pb2 import Grade, Work
from replayaudit.inquest import Finding
from replayaudit.steward import StoppedError
from replayaudit.torch import preflight
from replayaudit.torch.disputes import TAPED_UPDATE, Statement, TapeInquest
from replayaudit.torch.prints import resolve
from replayaudit.torch.replaying import Beneath, Player
from replayaudit.torch.running import Gradient
from replayaudit.torch.settings import TorchSettings
from replayaudit.torch.state import State
from replayaudit.torch.stepping import Doubts, Stepper
from replayaudit.torch.tape import Tape
from replayaudit.torch.trail import VERIFIED, Entry, Trail, has_proof, unproved
from replayaudit.torch.watch import Record, Watch


class Proof:
    """The way from the last proved checkpoint, or from step 0, to the one that is to be proved."""

    def __init__(self, crew: Crew, target: Path, setup: dict[str, str]) -> None:
        self.target, problem, self.trails = target, "", []
        try:
            if target.parent != crew.folder.path:
                raise ValueError(f"{target} is not in this job's folder, {crew.folder.path}")
            self.trails = [trail for _, trail in unproved(target.parent, target.name, crew.rank)]
            self.trails.reverse()
            problem = self._objection(crew, setup)
        except ValueError as error:
            problem = str(error)
        preflight.refuse(crew, problem)
        start = target.parent / self.trails[0].previous
        self.start = start.with_name(start.name + VERIFIED) if has_proof(start) else start
        self.lineage = self.trails[-1].lineage
        self._steps = [(trail, entry) for trail in self.trails for entry in trail.entries]

    def at(self, step: int) -> tuple[Trail, Entry]:
        return self._steps[step - self.lineage.step - 1]

    def gap(self, loaded: str) -> str:
        """Trails name checkpoints of this folder, but a job may have resumed from another's."""
        ends = [loaded, *(trail.lineage.state for trail in self.trails)]
        for trail, state in zip(self.trails, ends, strict=False):
            if trail.began != state:
                return f"the job went on from another {trail.previous} than this folder's"
        return ""

    def _objection(self, crew: Crew, setup: dict[str, str]) -> str:
        if not self.trails:
            return f"{self.target} needs no proof: it has one, or it is the start"
        if self.trails[-1].lineage.grade == Grade.tainted:
            return f"{self.target} is tainted; verify an earlier checkpoint"
        if crew.rank == 0 and len(self.trails[-1].serials) != crew.group.size:
            return "start as many ranks as the original job had"
        for trail in self.trails:
            if crew.chip.host == trail.chip.host or crew.chip.serial == trail.chip.serial:
                return f"its host computed rank {crew.rank} before; give that rank to another host"
            if differs := preflight.difference(setup, trail.setup, "the original run"):
                return differs
        return "it has been named; leave it out" if crew.chip.serial in crew.named else ""


class Verifier(Stepper):
    """Compares in place of checking. Its cases are about the original attempts, and their chips."""

    def __init__(
        self,
        player: Player,
        state: State,
        settings: TorchSettings,
        beneath: Beneath,
        trail: Trail,
        proof: Proof,
    ) -> None:
        super().__init__(player, state, settings, beneath, trail)
        self._proof, self._screen, self._update_screen = proof, None, None

    def _strays(self, step: int, half: str, watch: Watch) -> bool:
        return bool(getattr(self._proof.at(step)[1], half) != watch.record())

    def _examine_gradient(
        self,
        inquest: TapeInquest,
        gradient: Gradient,
        watch: Watch,
        failed: bool,
        reasons: list[str],
    ) -> None:
        steady = True

        def rerun(taped: bool) -> Watch:
            nonlocal steady
            again = gradient.run("train", self._evidence_tape() if taped else None).watch
            resolve(again.prints)
            steady &= again.record() == watch.record()
            return again

        said = self._statement("gradient")
        # If the very first step differs, the job may not have resumed as it was. Ranks that do
        # the same work would then all differ, but a pipeline's stage would stand alone.
        mine = b"[%d]" % watch.operators
        lone = self.crew.board.meet(mine).count(mine) == 1 and self.crew.step == self._first_step
        if self.crew.step > 1 and not inquest.anyone(lone):  # in step 1, DDP's buckets change
            inquest.into_gradients(said, rerun, vouch=True)
        self._conclude(inquest, said.record, watch.record(), steady)

    def _examine_update(self, watch: Watch, doubts: Doubts, reasons: list[str]) -> Finding:
        said = self._statement("update")
        inquest = TapeInquest(self._player, "strays")
        inquest.into_tape(TAPED_UPDATE, said if doubts.strays else None, watch, vouch=True)
        self._conclude(inquest, said.record, watch.record(), steady=reasons == ["strays"])
        raise StoppedError(inquest.close())

    def _conclude(self, inquest: TapeInquest, original: Record, own: Record, steady: bool) -> None:
        """Stops without a word to the service unless the original run is the one at fault."""
        if inquest.explained:
            return
        turns = original.turns_alike(own)
        reason = ""
        if inquest.anyone(not steady or original.made[:turns] != own.made[:turns]):
            reason = "nothing proves the original wrong; try again on other machines"
        if inquest.anyone(turns == 0 or original.course != own.course):
            reason = "the job's data, random state or code is not what it was"
        if reason:
            unresolved = f"step {self.crew.step} differs from the original run: {reason}"
            raise StoppedError(Finding(unresolved=unresolved))
        inquest.blame_exchange()

    def _statement(self, half: str) -> Statement:
        trail, entry = self._proof.at(self.crew.step)
        self.crew.lineage.attempt = entry.attempt
        return Statement(trail.chip, getattr(entry, half), failed=False)

    def _respond(self, finding: Finding, repairable: bool) -> None:
        raise StoppedError(finding)

    def _confirm(self, gradient: Gradient, finding: Finding) -> None:
        return None

    def _cross_check(self, doubts: Doubts, tape: Tape | None, kind: Work.Kind, step: int) -> None:
        """The trail says more than any sample."""

    def _sample_tape(self, step: int) -> None:
        return None

    def _update_tape(self, sampled: bool) -> Tape:
        return Tape(True, float("inf"))
