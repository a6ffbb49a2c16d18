"""`replayaudit verify`: other chips run a job's steps again, and must get its trail bit for bit."""

import json
from pathlib import Path

from replayaudit.crew import Crew
from replayaudit.digest import digest
from replayaudit.evidence_pb2 import Grade, Work
from replayaudit.inquest import Finding
from replayaudit.steward import StoppedError
from replayaudit.torch import preflight
from replayaudit.torch.checkpoint.state import State, resolved
from replayaudit.torch.committing import Doubts
from replayaudit.torch.disputes import TAPED_UPDATE, Statement, TapeInquest
from replayaudit.torch.hearings import CUSTOM
from replayaudit.torch.prints import combine, fingerprint, resolve
from replayaudit.torch.replaying import Beneath, Player
from replayaudit.torch.running import Gradient, Run
from replayaudit.torch.settings import TorchSettings
from replayaudit.torch.stepping import Stepper
from replayaudit.torch.tape import Tape
from replayaudit.torch.trail import VERIFIED, Entry, Trail, has_proof, unproved
from replayaudit.torch.watch import Record, Watch

MAX_MATCHED = 100_000
_UNPROVED = "nothing proves the original wrong; try again on other machines"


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
        #: The kernels and collectives with which this rank has matched the trail.
        self._matched: set[str] = set()

    def _strays(self, step: int, half: str, watch: Watch) -> bool:
        original, own = getattr(self._proof.at(step)[1], half), watch.record()
        strays = (original.given, original.made) != (own.given, own.made)
        if not strays and len(self._matched) < MAX_MATCHED:
            self._matched |= watch.kernels | watch.collectives
        return strays

    def _begin_update(self, step: int, run: Run) -> None:
        """Prints its inputs once the tape has them, or our own damage could be on it unseen."""
        super()._begin_update(step, run)
        if self.update:
            inputs = [*self._state.tensors().values(), *self._state.gradients()]
            self.update.watch.prints[0] = combine(resolved([fingerprint(t) for t in inputs]))

    def _examine_gradient(
        self,
        inquest: TapeInquest,
        gradient: Gradient,
        watch: Watch,
        failed: bool,
        reasons: list[str],
    ) -> None:
        def rerun(taped: bool) -> Watch:
            again = gradient.run("train", self._evidence_tape() if taped else None).watch
            resolve(again.prints)
            if inquest.anyone(again.record() != watch.record()):  # one of our own runs was wrong
                raise self._undecided(_UNPROVED)
            return again

        said = self._statement("gradient")
        self._demand_same_job(inquest, said.record, watch)
        inquest.into_gradients(said, rerun, vouch=True)
        if inquest.explained:
            return
        # What is left is a sum. Ours came twice, and stands if it has been right before.
        made_right, turns = _turns(said.record, watch.record())
        if inquest.anyone(not (made_right == turns and watch.collectives <= self._matched)):
            raise self._undecided(_UNPROVED)
        inquest.blame_exchange(watch)

    def _examine_update(self, watch: Watch, doubts: Doubts, reasons: list[str]) -> Finding:
        said = self._statement("update")
        inquest = TapeInquest(self._player, "strays")
        self._demand_same_job(inquest, said.record, watch)
        inquest.into_tape(TAPED_UPDATE, said if doubts.strays else None, watch, vouch=True)
        # An update is not run again, so a sum that differs in it may be our own mistake.
        raise StoppedError(inquest.close()) if inquest.explained else self._undecided(_UNPROVED)

    def _demand_same_job(self, inquest: TapeInquest, original: Record, watch: Watch) -> None:
        """A collective. The original's code and kernels are gone, so ours may be others.

        They count against a chip only where they have matched the trail: in an earlier step, or
        on a rank that does the same work and got further in this one.
        """
        own = watch.record()
        made_right, turns = _turns(original, own)
        # A rank that begins by receiving differs from its first turn on, if its source erred.
        other_data = inquest.anyone(turns == 0) and not inquest.anyone(made_right < turns)
        if inquest.anyone(other_data or original.course != own.course):
            raise self._undecided("the job's data, random state or code is not what it was")
        if inquest.anyone(made_right < turns and (original.custom or own.custom)):
            raise self._undecided(f"{CUSTOM}, so nothing proves the original wrong")
        work = digest(own.operators, *sorted(watch.kernels)).hex()
        furthest = json.loads(self.crew.board.meet(json.dumps({work: made_right}).encode(), _most))
        known = watch.kernels <= self._matched or furthest[work] > made_right
        if self.crew.step == 1:  # it cannot be run again, because DDP's buckets change
            raise self._undecided(_UNPROVED)
        if inquest.anyone(made_right < turns and not known):
            raise self._undecided(
                "its operators have not matched before in this proof, so a library or a kernel "
                "may have changed; try again with the original's, on other machines"
            )

    def _undecided(self, reason: str) -> StoppedError:
        """Stops without a word to the service."""
        unresolved = f"step {self.crew.step} differs from the original run: {reason}"
        return StoppedError(Finding(unresolved=unresolved))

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


def _turns(original: Record, own: Record) -> tuple[int, int]:
    """For how many turns both were given and made the same, and for how many given the same."""
    turns = original.turns_alike(own)
    pairs = list(zip(original.made, own.made, strict=False))[:turns]
    return next((turn for turn, (a, b) in enumerate(pairs) if a != b), turns), turns


def _most(items: list[bytes]) -> bytes:
    """The highest number for each key."""
    pairs = (pair for item in items for pair in json.loads(item).items())
    return json.dumps(dict(sorted(pairs))).encode()
