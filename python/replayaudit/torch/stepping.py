"""The gradient of an audited step: how it is checked, disputed and repaired."""

import contextlib
import logging
from collections.abc import Callable
from functools import partial
from typing import Any

from replayaudit import joining
from replayaudit.digest import digest, draw
from replayaudit.evidence_pb2 import Grade, Work
from replayaudit.inquest import Finding
from replayaudit.sampling import MAX_WINDOW_STEPS
from replayaudit.steward import StoppedError
from replayaudit.torch import fusing
from replayaudit.torch.checkpoint.state import State, prints_of, resolved
from replayaudit.torch.committing import Committer, Doubts
from replayaudit.torch.disputes import Statement, TapeInquest
from replayaudit.torch.mending import MAX_MENDS, mend
from replayaudit.torch.preflight import holds_back_gradients, refuse, rehearse, warn_of_other_bits
from replayaudit.torch.prints import Print, Slip, careful
from replayaudit.torch.replaying import Beneath, Player
from replayaudit.torch.running import Gradient, Run
from replayaudit.torch.settings import TorchSettings, free_memory_bytes
from replayaudit.torch.tape import Tape
from replayaudit.torch.trail import Trail
from replayaudit.torch.watch import MISPLACED_MODE, Watch, is_on_top

#: Unless `replay_share` asks for more, a sample is this share of one step's operators.
SAMPLED_STRETCH = 1 / 8

log = logging.getLogger("replayaudit")


class Stepper(Committer):
    def __init__(
        self, player: Player, state: State, settings: TorchSettings, beneath: Beneath, trail: Trail
    ) -> None:
        super().__init__(player, state, settings, beneath, trail)
        self._stretch = 1.0 if settings.replay_share else SAMPLED_STRETCH
        self._wary_until_step = 0

    def gradient(self, function: Callable[..., Any], call: Any) -> Any:
        """Runs the job's gradient function, commits the step before, and begins the update."""
        if self._kept:
            inquest = TapeInquest(self._player, "reopened")
            inquest.into_kept(self._kept)
            self._kept = []
            self._respond(inquest.close(), repairable=True)
        self.crew.board.turn_page()
        self._misuse = "" if is_on_top(self.guard) else MISPLACED_MODE
        self.guard.lenient = False  # a second run must find the same weights
        fusing.end_step()
        step = self.crew.step + bool(self.update)
        gradient = Gradient(self._state, self._beneath, step, function, call)
        if step == self._first_step > 1:
            rehearse(self.crew, gradient, excused=False)  # so as to go on just like an unbroken run
        run, finding = self._try(gradient, step, self._sample_tape(step))
        if finding.spoiled and self._settings.on_error == "repair":
            run, finding = self._repair(gradient, step)
        self._spoiled = finding.spoiled
        if self.report:
            self._meter.add(self.report)
        self._gradient_record = record = run.watch.record()
        made = digest(*record.made).hex()
        self.crew.spool.note(f"{self.crew.lineage.attempt} {step} {self.crew.rank} {made}\n")
        self._begin_update(step, run)
        return run.result

    def _repair(self, gradient: Gradient, step: int) -> tuple[Run, Finding]:
        """Runs the step again until it is sound, mending what convicted chips get wrong again."""
        joining.begin_attempt(self.crew)
        for mends in range(MAX_MENDS + 1):
            gradient.exhibit, tape = None, self._tape()
            run, finding = self._try(gradient, step, tape, repairing=True)
            if not finding.spoiled:
                if mends:  # the cases on record are about the runs before this one
                    joining.begin_attempt(self.crew)
                return run, finding
            if not mend(self._player, self._beneath, gradient.mends, tape, finding.convicted):
                break
        self.steward.rescue(last_chance=True)
        raise StoppedError(finding)

    def _try(
        self, gradient: Gradient, step: int, tape: Tape | None, repairing: bool = False
    ) -> tuple[Run, Finding]:
        # A repair and step 1 cannot be done again, so a wrong print must not spoil them.
        wary = repairing or step == 1 or step <= self._wary_until_step
        attempt = self.crew.lineage.attempt
        with careful() if wary else contextlib.nullcontext(list[Slip]()) as gradient.slips:
            run, doubts, reasons = self._run(gradient, step, tape)
        if attempt != self.crew.lineage.attempt:  # its tally repaired the weights that it used
            gradient.exhibit = None
            return self._try(gradient, step, self._tape(), repairing=True)
        if wary and self.crew.tally.take(misprints=len(gradient.slips))["misprints"]:
            reasons.append("misprints")
        first = step == self._first_step
        if first and tape:  # what does not fit on this tape will not fit on later ones
            self._limit_samples(1.0 if tape.whole else tape.operators / run.watch.operators)
        self._reopen(gradient)
        if not reasons or self.steward.quiet:
            if tape and not reasons:
                self.steward.replays_agreed()
            return run, Finding(spoiled=bool(reasons))

        if step == 1 and reasons == ["replicas"]:
            advice = "replicas have different gradients; sync them inside the audited function"
            refuse(self.crew, advice)
        inquest = TapeInquest(self._player, reasons[0])
        if doubts.sample:
            inquest.into_samples(doubts.sample, first)
        if set(reasons) - {"disputes", "misprints"} and not (step == 1 and inquest.explained):
            failed = bool(doubts.alarms) and not self._may_be_the_codes_fault(run.watch)
            self._examine_gradient(inquest, gradient, run.watch, failed, reasons)
        inquest.into_exhibit(gradient.exhibit)
        inquest.into_slips(gradient.slips)
        finding = inquest.close()
        if finding.unresolved:  # if a print was at fault, the next one is caught in the act
            self._wary_until_step = step + MAX_WINDOW_STEPS
        if finding.spoiled and step > 1 and (right := self._confirm(gradient, finding)):
            finding = Finding(convicted=finding.convicted)
            self._respond(finding, repairable=True)
            joining.begin_attempt(self.crew)  # the case on record is about the first run
            return right, finding
        # DDP would sum step 1 in other buckets now, and so leave the unaudited trajectory.
        self._respond(finding, repairable=step > 1)
        return run, finding

    def _run(
        self, gradient: Gradient, step: int, tape: Tape | None
    ) -> tuple[Run, Doubts, list[str]]:
        """Runs the gradient under every check. Also returns why its tally is not sound."""
        crew, screen = self.crew, self._screen
        run = gradient.run("train", tape, screen)
        watch = run.watch
        flags: list[Print] = (
            [screen.flag(), watch.sums.wrong()] if screen and watch.sums else [0, 0]
        )

        carried = gradient.carried(watch)
        if holds_back_gradients(self._state):
            self._misuse = "FSDP2 must reduce its gradients in the function's last backward pass"

        def doubt() -> Doubts:
            if any(carried):
                self._misuse = "zero the gradients after each update"
            if screen:
                self.report = screen.finish()
                for finding in self.report.findings[:1]:
                    log.warning("%s, step %d: %s", crew.chip.name, step, finding)
            if step == 1:
                with gradient.keep():
                    rehearse(crew, gradient, excused=bool(flags[0]))
                    warn_of_other_bits(crew, gradient)
            doubts = Doubts(exchange=watch.balance.total() + int(flags[1]))
            doubts.alarms = bool(flags[0] or watch.unchanged.total())
            doubts.replicas = self.replicas.vote_on_gradients(run.gradients)
            doubts.strays = self._strays(step, "gradient", watch)
            if tape:
                self._cross_check(doubts, tape, Work.micro_batch, step)
            return doubts

        return run, *self._tally([*watch.waiting(), run.gradients, flags, carried], doubt)

    def _may_be_the_codes_fault(self, watch: Watch) -> bool:
        """Only the failed check of one of PyTorch's own kernels speaks against the chip."""
        checks = {finding.check for finding in self.report.findings} if self.report else set()
        return watch.custom and (checks <= {"recomputed"} or watch.overridden)

    def _confirm(self, gradient: Gradient, finding: Finding) -> Run | None:
        """A print may be all that was wrong. Then another run, which another host replays in full,
        is sound and leaves the very same bytes. Returns that run."""
        policy, tainted = self._settings.on_error, self.crew.lineage.grade == Grade.tainted
        if tainted or policy == "repair" or (policy == "stop" and finding.convicted):
            return None  # it would change nothing
        with careful(), gradient.keep():
            left, tape = resolved(prints_of(gradient.outputs())), self._tape()
            run, _, reasons = self._run(gradient, self.crew.step, tape)
            alike = tape.whole and left == resolved(prints_of(gradient.outputs()))
        return None if self.crew.tally.take(differs=not alike)["differs"] or reasons else run

    def _examine_gradient(
        self,
        inquest: TapeInquest,
        gradient: Gradient,
        watch: Watch,
        failed: bool,
        reasons: list[str],
    ) -> None:
        said = Statement(self.crew.chip, watch.record(), failed)
        repeated = True
        if self.crew.step == 1:  # DDP would sum in other buckets now, but the step is on a tape
            inquest.into_tape(Work.gradient, said if failed else None, watch, vouch=False)
        else:
            repeated = inquest.into_gradients(said, partial(self._rerun, gradient))
        if not repeated or {"exchange", "replicas"} & set(reasons):
            inquest.blame_exchange(watch)

    def _rerun(self, gradient: Gradient, taped: bool) -> Watch:
        return gradient.again(self._evidence_tape() if taped else None)

    def _reopen(self, gradient: Gradient) -> None:
        """Those of this step's open cases that are about its update wait for the next tally."""
        due = self.steward.reopen()
        self._reopened += [claim for claim in due if claim.work.kind != Work.gradient]
        if claims := [claim for claim in due if claim.work.kind == Work.gradient]:
            inquest = TapeInquest(self._player, "reopened")
            taped = any(claim.work.rank == self.crew.rank for claim in claims)
            inquest.into_reopened(claims, self._rerun(gradient, taped))
            self._respond(inquest.close(), repairable=True)

    def _tape(self, operators: range | None = None) -> Tape:
        return Tape(True, self._settings.max_sample_bytes, operators)

    def _evidence_tape(self) -> Tape:
        return Tape(True, self._settings.max_tape_bytes or free_memory_bytes() // 2)

    def _limit_samples(self, stretch: float) -> None:
        mine = f"{min(stretch, self._stretch):.6f}".encode()
        self._stretch = float(self.crew.board.meet(mine, min))
        self.crew.note_replay_share(self._sampling.share * self._stretch)

    def _sample_tape(self, step: int) -> Tape | None:
        if step == self._first_step:
            return self._tape()
        if not self._sampling.at(step):
            return None
        if self._stretch == 1:
            return self._tape()
        count = self._gradient_record.operators
        length = max(1, round(count * self._stretch))
        start = self._draw_stretch(step, count + length) - length + 1
        return self._tape(range(start + 1, start + 1 + length))

    def _draw_stretch(self, step: int, choices: int) -> int:
        return draw(self._key, "stretch", step) % choices
