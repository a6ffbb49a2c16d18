"""The update of an audited step, and the tally that commits it.

A step has one tally, between its gradient and its update. So an update is judged at the next step's
tally, or at a checkpoint's, by the state as it is then.
"""

import logging
from collections.abc import Callable, Sequence
from dataclasses import dataclass, field, replace
from typing import Any

from replayaudit import joining
from replayaudit.digest import draw
from replayaudit.evidence_pb2 import Chip, Claim, Grade, Work
from replayaudit.inquest import Finding, reasons_in
from replayaudit.sampling import Sampling
from replayaudit.steward import Steward
from replayaudit.torch import kept
from replayaudit.torch.checkpoint import saving
from replayaudit.torch.checkpoint.state import State, resolved
from replayaudit.torch.disputes import TAPED_UPDATE, Statement, TapeInquest, sampled_work
from replayaudit.torch.preflight import refuse
from replayaudit.torch.prints import Print, careful, combine, fingerprint, local, resolve
from replayaudit.torch.replaying import Beneath, Player, Sample
from replayaudit.torch.replicas import Replicas
from replayaudit.torch.running import Run, Update
from replayaudit.torch.screen import Report, Screen
from replayaudit.torch.screening import Meter
from replayaudit.torch.settings import TorchSettings
from replayaudit.torch.tape import Tape, demand_switches, kernel_switches
from replayaudit.torch.trail import Entry, Trail, advice
from replayaudit.torch.watch import MISPLACED_WRITE, Guard, Record, Watch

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


class Committer:
    def __init__(
        self, player: Player, state: State, settings: TorchSettings, beneath: Beneath, trail: Trail
    ) -> None:
        self.crew, self.trail = player.crew, trail
        self._player, self._state, self._settings, self._beneath = player, state, settings, beneath
        key, share = self.crew.folder.key(), settings.replay_share
        self._key, self._sampling = key, Sampling(key, 1, share, settings.checkpoint_every)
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
        self._gradient_record = Record([], [], 0, 0, 0, False)
        self._reopened: list[Claim] = []
        self._spoiled = False
        self._buffers_left: list[Print] = []  # by the last gradient
        self._misuse = ""  # what this rank's script did wrong; all ranks say so at the tally
        self._first_step = self.crew.step

    def close_update(self) -> None:
        if self.update and not self.update.closed:
            self.update.close()
            self.guard.protect(self._state.tensors().values())
            self.guard.lenient = not self.replicas.too_few

    def tally_state(self) -> None:
        """Takes a tally of the state alone, as a checkpoint and the job's end need."""
        self._tally([], Doubts)

    def _begin_update(self, step: int, run: Run) -> None:
        sampled = step == self._first_step or self._sampling.at(step) is not None
        tape = self._update_tape(sampled)
        inputs = combine([*self.held, *run.gradients])
        context, screen = self._beneath(step, "update"), self._update_screen if tape else None
        self.guard.protect([])
        self._buffers_left = run.buffers
        # Under `verify` the trail checks it.
        redone, tape = bool(tape) and not self._settings.verify, tape or self._trial_tape()
        self.update = Update(self._state, context, inputs, tape, screen, step == 1, redone)

    def _tally(
        self, waiting: list[list[Print]], doubt: Callable[[], Doubts]
    ) -> tuple[Doubts, list[str]]:
        """Waits for the device, takes the tally, and commits the last update if there is one."""
        crew, update = self.crew, self.update
        demand_switches(self._switches)
        self.held = [fingerprint(tensor) for tensor in self._state.tensors().values()]
        touched = self.guard.touched(self.held)
        if update:
            update.reached(self.held, touched)
            if len(update.watch.audience().intersection(self.replicas.ranks)) > 1:
                self.replicas.entangled = True
                update.redone |= bool(update.watch.tape) and not self._settings.verify
            if touched and self.replicas.entangled:  # the vote is not enough, and no tape has it
                self._misuse = MISPLACED_WRITE
        earlier = self._doubt_update(waiting)
        if update and (crew.step == self._first_step or self._sampling.at(crew.step)):
            tape = update.watch.tape if update.redone else None
            self._cross_check(earlier, tape, TAPED_UPDATE, crew.step)
        doubts = doubt()
        sums, state = self._count(earlier, doubts)
        self.replicas.entangled = bool(sums["entangled"])
        if sums["misuse"]:
            refuse(crew, self._misuse)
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
                refuse(crew, MISPLACED_WRITE if touched else "")
                if "replicas" in reasons:
                    refuse(crew, self.replicas.unlike_states())
                self._spoiled |= self._examine_update(update.watch, earlier, reasons).spoiled
                state = self._count(Doubts(), Doubts())[1]  # which a repair changes
            self._spoiled |= bool(reasons) and self.steward.quiet
            self._commit(state, update.watch.record())
        elif crew.lineage.state not in ("", state):
            refuse(crew, "the weights or the optimizer's state are not those that were voted")
        crew.lineage.state = state
        self.guard.protect(self._state.tensors().values())
        return doubts, _reasons(sums, "gradient")

    def _count(self, update: Doubts, gradient: Doubts) -> tuple[dict[str, int], str]:
        """Also returns the fingerprint of the whole job's state."""
        state = draw(self.crew.rank, combine(self.held))
        sums = self.steward.count(
            b"",
            state=state,
            misuse=bool(self._misuse),
            entangled=self.replicas.entangled,
            **update.fields("update"),
            **gradient.fields("gradient"),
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
        voted = "replicas" in reasons
        dissenters = inquest.into_replicas(watch, self.replicas, first) if voted else set()
        if "exchange" in reasons:
            inquest.blame_exchange(watch)
        finding = inquest.close()
        if reasons == ["replicas"] and self._repair_update(watch, finding, dissenters):
            finding = Finding(convicted=finding.convicted)
        elif voted:
            self.replicas.split_off(dissenters)
        self._respond(finding, repairable=False)
        return finding

    def _repair_update(self, watch: Watch, finding: Finding, dissenters: set[int]) -> bool:
        """Gives convicted replicas the others' state, as a new attempt, if that is safe."""
        crew, state = self.crew, self._state
        proved = {crew.roster.rank_of.get(serial) for serial in finding.convicted}
        if self._settings.on_error != "repair" or not dissenters or dissenters != proved:
            return False
        # The error may have spread: to the majority by a collective, or to an average of weights.
        buffers = [fingerprint(each) for each in self.rest["buffers"].values()]
        resolve(buffers, self._buffers_left)
        others = state.extra_tensors() or state.stateful_modules() or buffers != self._buffers_left
        if crew.tally.take(spread=bool(watch.collectives or others))["spread"]:
            return False
        self.replicas.restore(dissenters)
        with careful():
            self.held = resolved([fingerprint(tensor) for tensor in state.tensors().values()])
        if crew.tally.take(replicas=self.replicas.vote(self.held))["replicas"]:
            return False
        watch.remade(self.held)
        joining.begin_attempt(crew)
        return True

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
        player, failed = self._player, bool(doubts.alarms)

        def keep(claim: Claim) -> None:
            """The job may die as soon as the auditor has played it."""
            news = step > self._first_step and self.crew.lineage.grade != Grade.tainted
            final = not (self.update and tape is self.update.watch.tape)  # or it may be restated
            if failed and news and final and tape and player.is_faithful(tape, step):
                kept.keep(player, claim)

        doubts.sample = player.cross_check(tape, work, pairing, failed, keep)
        doubts.disputes = bool(doubts.sample.dispute)

    def _strays(self, step: int, half: str, watch: Watch) -> bool:
        return False

    def _trial_tape(self) -> Tape | None:
        """Lets a replica that dissents on untried operators show whether its kernels differ."""
        if not self.replicas.on_trial:
            return None
        tensors = [*self._state.gradients(), *self._state.tensors().values()]
        fits = sum(local(each).nbytes for each in tensors) <= self._settings.max_sample_bytes
        return Tape(True, float("inf")) if fits else None

    def _update_tape(self, sampled: bool) -> Tape | None:
        return (
            Tape(sampled, float("inf"))
            if self.replicas.too_few or self.replicas.entangled
            else None
        )
