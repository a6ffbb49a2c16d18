"""One audited step of a PyTorch job. See docs/pytorch.md.

A step has one tally, between its gradient and its update. So an update is judged at the next step's
tally, or at a checkpoint's, by the state as it is then.
"""

import contextlib
import logging
from collections.abc import Callable, Sequence
from dataclasses import dataclass, field, replace
from functools import partial
from typing import Any

from replayaudit import joining
from replayaudit.digest import digest, draw
from replayaudit.evidence_pb2 import Chip, Claim, Grade, Work
from replayaudit.inquest import Finding, reasons_in
from replayaudit.sampling import MAX_WINDOW_STEPS, Sampling
from replayaudit.steward import Steward, StoppedError
from replayaudit.torch import fusing, kept, origins, saving
from replayaudit.torch.disputes import TAPED_UPDATE, Statement, TapeInquest, sampled_work
from replayaudit.torch.mending import MAX_MENDS, mend
from replayaudit.torch.preflight import refuse, rehearse
from replayaudit.torch.prints import Print, Slip, careful, combine, fingerprint, local, resolve
from replayaudit.torch.replaying import Beneath, Player, Sample
from replayaudit.torch.replicas import Replicas
from replayaudit.torch.running import Gradient, Run, Update
from replayaudit.torch.screen import Report, Screen
from replayaudit.torch.screening import Meter
from replayaudit.torch.settings import TorchSettings, free_memory_bytes
from replayaudit.torch.state import State, prints_of, resolved
from replayaudit.torch.tape import Tape, demand_switches, kernel_switches
from replayaudit.torch.trail import Entry, Trail, advice
from replayaudit.torch.watch import Guard, Record, Watch

#: Unless `replay_share` asks for more, a sample is this share of one step's operators.
SAMPLED_STRETCH = 1 / 8

log = logging.getLogger("replayaudit")


@dataclass(slots=True)
class Doubts:
    """This rank's share of a tally about one half of a step. All sum to 0 if that was sound."""

    alarms: int = 0
    disputes: int = 0
    exchange: int = 0
    replicas: int = 0
    strays: int = 0  #: under `verify`: it differs from the trail
    sample: Sample | None = field(default=None)

    def fields(self, half: str) -> dict[str, int]:
        names = ("alarms", "disputes", "exchange", "replicas", "strays")
        return {f"{half} {name}": getattr(self, name) for name in names}


def _reasons(sums: dict[str, int], half: str) -> list[str]:
    return reasons_in({name.removeprefix(f"{half} "): value for name, value in sums.items()})


class Stepper:
    def __init__(
        self, player: Player, state: State, settings: TorchSettings, beneath: Beneath, trail: Trail
    ) -> None:
        self.crew, self.trail = player.crew, trail
        self._player, self._state, self._settings, self._beneath = player, state, settings, beneath
        key, share = self.crew.folder.key(), settings.replay_share
        self._key, self._sampling = key, Sampling(key, 1, share, settings.checkpoint_every)
        self._stretch = 1.0 if share else SAMPLED_STRETCH
        self._screen = Screen(settings.screen) if settings.screen else None
        self._update_screen = Screen(settings.screen) if settings.screen else None
        self._switches = kernel_switches()
        self.replicas = Replicas(self.crew, state)
        #: The prints of the state, as of the last tally.
        self.held: list[Print] = []
        self.update: Update | None = None
        self.guard = Guard()
        self.guard.protect(state.tensors().values())
        self.report: Report | None = None
        self._meter = Meter()
        #: A copy of `state.rest()` as of the committed step, for its checkpoint.
        self.rest: dict[str, Any] = {}
        unheard = [] if settings.verify else joining.open_claims(self.crew)
        self._kept = kept.offer_again(self.crew, unheard)
        unheard = [claim for claim in unheard if claim not in self._kept]
        self.steward = Steward(self.crew, settings, self._write, unheard, bool(trail.previous))
        self.steward.spared = "attempt-*-step-0"  # a proof starts there, or from an earlier proof
        self._gradient_record = Record([], [], 0, 0, False)
        self._reopened: list[Claim] = []
        self._wary_until_step = 0
        self._spoiled = False
        self._first_step = self.crew.step

    def gradient(self, function: Callable[..., Any], call: Any) -> Any:
        """Runs the job's gradient function, commits the step before, and begins the update."""
        if self._kept:
            inquest = TapeInquest(self._player, "reopened")
            inquest.into_kept(self._kept)
            self._kept = []
            self._respond(inquest.close(), repairable=True)
        self.crew.board.turn_page()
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
        sampled = step == self._first_step or self._sampling.at(step) is not None
        tape = self._update_tape(sampled)
        inputs = combine([*self.held, *run.gradients])
        context, screen = self._beneath(step, "update"), self._update_screen if tape else None
        self.guard.protect([])
        redone, tape = bool(tape), tape or self._trial_tape()
        self.update = Update(self._state, context, inputs, tape, screen, step == 1, redone)
        return run.result

    def close_update(self) -> None:
        if self.update:
            self.update.close()
            self.guard.protect(self._state.tensors().values())

    def tally_state(self) -> None:
        """Takes a tally of the state alone, as a checkpoint and the job's end need."""
        self._tally([], Doubts)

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
        with careful() if wary else contextlib.nullcontext(list[Slip]()) as gradient.slips:
            run, doubts, reasons = self._run(gradient, step, tape)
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

        def doubt() -> Doubts:
            if screen:
                self.report = screen.finish()
                for finding in self.report.findings[:1]:
                    log.warning("%s, step %d: %s", crew.chip.name, step, finding)
            if step == 1:
                with gradient.keep():
                    rehearse(crew, gradient, excused=bool(flags[0]))
            doubts = Doubts(exchange=watch.balance.total() + int(flags[1]))
            doubts.alarms = bool(flags[0] or watch.unchanged.total())
            doubts.replicas = self.replicas.vote_on_gradients(run.gradients)
            doubts.strays = self._strays(step, "gradient", watch)
            if tape:
                self._cross_check(doubts, tape, Work.micro_batch, step)
            return doubts

        return run, *self._tally([*watch.waiting(), run.gradients, flags], doubt)

    def _may_be_the_codes_fault(self, watch: Watch) -> bool:
        """Only the failed check of one of PyTorch's own kernels speaks against the chip."""
        checks = {finding.check for finding in self.report.findings} if self.report else set()
        return watch.custom and (checks <= {"recomputed"} or origins.overridden())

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

    def _tally(
        self, waiting: list[list[Print]], doubt: Callable[[], Doubts]
    ) -> tuple[Doubts, list[str]]:
        """Waits for the device, takes the tally, and commits the last update if there is one."""
        crew, update = self.crew, self.update
        demand_switches(self._switches)
        self.held = [fingerprint(tensor) for tensor in self._state.tensors().values()]
        if update:
            update.reached(self.held)
        earlier = self._doubt_update(waiting)
        if update and (crew.step == self._first_step or self._sampling.at(crew.step)):
            tape = update.watch.tape if update.redone else None
            self._cross_check(earlier, tape, TAPED_UPDATE, crew.step)
        doubts = doubt()
        sums, state = self._count(earlier, doubts)
        changed = not update and crew.lineage.state not in ("", state)
        if changed or any(sums[f"update {name}"] for name in ("alarms", "disputes", "replicas")):
            with careful():  # the state is still there, so a wrong print of it is no dissent
                self.held = [fingerprint(tensor) for tensor in self._state.tensors().values()]
                if update:
                    update.watch.remade(self.held)
                earlier = self._doubt_update([], earlier)
            sums, state = self._count(earlier, doubts)
        if update:
            reasons, reopened, self._reopened = _reasons(sums, "update"), self._reopened, []
            if reopened:
                inquest = TapeInquest(self._player, "reopened")
                inquest.into_reopened_update(reopened, update.watch, self.replicas.ranks)
                self._respond(inquest.close(), repairable=True)
            if "replicas" not in reasons:
                self.replicas.agreed_on(update.watch.kernels)
            if reasons and not self.steward.quiet:
                self._spoiled |= self._examine_update(update.watch, earlier, reasons).spoiled
            self._spoiled |= bool(reasons) and self.steward.quiet
            self._commit(state, update.watch.record())
        elif crew.lineage.state not in ("", state):
            refuse(crew, "the weights or the optimizer's state are not those that were voted")
        crew.lineage.state = state
        return doubts, _reasons(sums, "gradient")

    def _count(self, update: Doubts, gradient: Doubts) -> tuple[dict[str, int], str]:
        """Also returns the fingerprint of the whole job's state."""
        state = draw(self.crew.rank, combine(self.held))
        sums = self.steward.count(
            b"", state=state, **update.fields("update"), **gradient.fields("gradient")
        )
        return sums, f"{sums['state']:016x}"

    def _doubt_update(self, waiting: list[list[Print]], before: Doubts | None = None) -> Doubts:
        """Holds the step's one wait for the device, which also brings what else is `waiting`."""
        update = self.update
        if not update:
            resolve(self.held, *waiting)
            return Doubts()
        with self._beneath(self.crew.step, "update"):
            watch, again, flags = update.watch, update.again(), [update.flag]
        resolve(self.held, *watch.waiting(), again, flags, *waiting)
        doubts = Doubts(exchange=watch.balance.total(), replicas=self.replicas.vote(self.held))
        doubts.strays = self._strays(self.crew.step, "update", watch)
        if update.redone:
            if self._update_screen:
                self._update_screen.finish()
            made = [combine([again[i] for i in turn]) for turn in watch.probes_by_turn()]
            doubts.alarms = bool(flags[0]) or made != watch.record().made
        if before and before.sample:
            doubts.disputes, doubts.sample = before.disputes, before.sample
            # A play that ends in the same state can stand for the first, except in the preflight,
            # which must see a write that bypasses the dispatcher even if the update is skipped.
            if not doubts.alarms and self.crew.step > 1:
                doubts.sample = self._player.restate(before.sample, again)
        return doubts

    def _examine_update(self, watch: Watch, doubts: Doubts, reasons: list[str]) -> Finding:
        crew, inquest = self.crew, TapeInquest(self._player, reasons[0])
        first = crew.step == self._first_step
        if doubts.sample:
            inquest.into_samples(doubts.sample, first)
        said = Statement(crew.chip, watch.record(), failed=bool(doubts.alarms))
        inquest.into_tape(TAPED_UPDATE, said if said.failed else None, watch, vouch=False)
        if "replicas" in reasons:
            self.replicas.split_off(inquest.into_replicas(watch, self.replicas, first))
        if "exchange" in reasons:
            inquest.blame_exchange(watch)
        finding = inquest.close()
        self._respond(finding, repairable=False)
        return finding

    def _commit(self, state: str, update: Record) -> None:
        grade = Grade.screened if self._screen else Grade.sampled
        self.crew.advance(state, Grade.tainted if self._spoiled else grade, state)
        self.trail.entries.append(Entry(self.crew.lineage.attempt, self._gradient_record, update))
        self.update, self._spoiled = None, False

    def _respond(self, finding: Finding, repairable: bool) -> None:
        crew, run = self.crew, self._settings.run
        self.steward.respond(finding, repairable)
        if finding.convicted and crew.rank == 0:  # a job that stops says so in its error
            names = ", ".join(chip.name for chip in finding.convicted.values())
            touched = advice(crew, run, self.trail.previous, finding.convicted)
            log.warning("replays went against %s. %s", names, touched)

    def _write(self, rescue: bool, accused: Sequence[Chip]) -> bool:
        crew, trail = self.crew, self.trail
        if self.update:  # it worked in place, so the committed state is gone
            return False
        path = crew.folder.checkpoint_path(crew.lineage.attempt, crew.lineage.step)
        self._meter.enter_in_lineage(crew)
        with careful():
            trail.write(crew, path.name, saving.rest_print(self.rest))
            saving.save(crew, self._state, self.held, self.rest, path, rescue)
        self.trail = replace(trail, previous=path.name, began=crew.lineage.state, entries=[])
        return True

    def _cross_check(self, doubts: Doubts, tape: Tape | None, kind: Work.Kind, step: int) -> None:
        work, pairing = sampled_work(self._player, kind, step), draw(self._key, "pairing", step)
        doubts.sample = self._player.cross_check(tape, work, pairing, bool(doubts.alarms))
        doubts.disputes = bool(doubts.sample.dispute)

    def _strays(self, step: int, half: str, watch: Watch) -> bool:
        return False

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
        start = draw(self._key, "stretch", step) % (count + length) - length + 1
        return self._tape(range(start + 1, start + 1 + length))

    def _trial_tape(self) -> Tape | None:
        """Lets a replica that dissents on untried operators show whether its kernels differ."""
        if not self.replicas.on_trial:
            return None
        tensors = [*self._state.gradients(), *self._state.tensors().values()]
        fits = sum(local(each).nbytes for each in tensors) <= self._settings.max_sample_bytes
        return Tape(True, float("inf")) if fits else None

    def _update_tape(self, sampled: bool) -> Tape | None:
        return Tape(sampled, float("inf")) if self.replicas.too_few else None
