"""An audited step: its gradient, one tally, and its update.

The tally comes between the gradient and the update, so that a wrong gradient is never applied. An
update is therefore judged at the next step's tally, or at a checkpoint's.
"""

import contextlib
import logging
import random
import statistics
from abc import ABC, abstractmethod
from collections.abc import Callable, Iterable, Sequence
from dataclasses import dataclass, replace
from functools import partial
from typing import Any

import torch
from torch import Tensor

from replayaudit.digest import draw
from replayaudit.evidence_pb2 import Chip, Claim, Grade, Screening, Work
from replayaudit.group import rendezvous
from replayaudit.group.world import World
from replayaudit.manager import Manager
from replayaudit.replay.inquest import reasons_in
from replayaudit.replay.sampling import MAX_WINDOW_STEPS, Sampling
from replayaudit.torch import preflight
from replayaudit.torch.check import memory
from replayaudit.torch.check.calls import is_plain
from replayaudit.torch.check.checker import Checker, Plan
from replayaudit.torch.check.collectives import Exchanges
from replayaudit.torch.check.fingerprint import (
    Fingerprint,
    Rehashing,
    combine,
    fingerprint,
    is_wrapper,
    local,
    resolve,
    unwatched,
)
from replayaudit.torch.check.levels import Coverage, Level
from replayaudit.torch.check.log import Log
from replayaudit.torch.checkpoint import saving
from replayaudit.torch.checkpoint.state import State
from replayaudit.torch.preflight import refuse
from replayaudit.torch.replay.batch import Batch
from replayaudit.torch.replay.disputes import CallInquest
from replayaudit.torch.replay.replicas import Replicas
from replayaudit.torch.replay.rerun import Gradient
from replayaudit.torch.replay.step_log import Entry, StepLog
from replayaudit.torch.replay.witness import InnerMode, Witness
from replayaudit.torch.settings import TorchSettings

#: Unless `replay_share` asks for more, a sample is this share of one step's calls.
SAMPLED_SHARE = 1 / 8

log = logging.getLogger("replayaudit")


@dataclass(slots=True)
class Phase:
    """One run of a step's gradient, or its update, on this rank."""

    step: int
    log: Log
    exchanges: Exchanges
    sampled: bool
    #: This rank's replay of another's sample, if the two differ.
    dispute: Claim | None = None
    #: Why the tally says that it is not sound. The same on every rank.
    reasons: Sequence[str] = ()
    #: Hearings that its peers called for before the tally, and that are not yet on record.
    early_inquest: CallInquest | None = None


class Stepper(ABC):
    """Every rank makes the same calls, in the same order, with the checker on the mode stack."""

    def __init__(
        self,
        world: World,
        state: State,
        settings: TorchSettings,
        level: Level,
        inner_mode: InnerMode,
        step_log: StepLog,
        checker: Checker | None = None,
    ) -> None:
        self.world, self.step_log, self._state, self._settings = world, step_log, state, settings
        self.checker = checker or Checker(level, state.device)
        self.checker.ordered_sums = settings.ordered_sums or bool(settings.peer)
        #: Whether the bits of DDP's sums depend on its buckets, which change after its first step.
        self._buckets_matter = preflight.uses_ddp(state) and not self.checker.ordered_sums
        self._witness, self._inner_mode = Witness(world, self.checker, inner_mode), inner_mode
        self._replicas = Replicas(world, state)
        unheard = [] if settings.verify else rendezvous.open_claims(world)
        votes = [claim for claim in unheard if claim.work.kind == Work.update]
        self._open_claims = [claim for claim in unheard if claim.work.kind != Work.update]
        self.manager = Manager(world, settings, self._write, votes, bool(step_log.previous))
        self.manager.keep_pattern = (
            "attempt-*-step-0"  # a proof starts there, or from an earlier proof
        )
        self._key, self._first_step = world.folder.key(), world.step
        self._sampling = Sampling(self._key, 1, settings.replay_share, settings.checkpoint_every)
        self._sample_share = 1.0 if settings.replay_share else SAMPLED_SHARE
        #: The fingerprints of the state's tensors, as of the last tally.
        self.state_fingerprints: list[Fingerprint] = []
        #: A copy of `state.small_state()` as of the committed step, for its checkpoint.
        self.small_state: dict[str, Any] = {}
        #: What was checked in the last step's gradient, and in all since the last checkpoint.
        self.coverage: Coverage | None = None
        self._coverages: list[Coverage] = []
        # The step whose update is under way or awaits its tally, and what is known of it.
        self._gradient: Phase | None = None
        self._update: Phase | None = None
        self._batch: list[Fingerprint] = []
        self._buffers: list[Fingerprint] = []
        self._tracked_buffers: set[memory.TrackedStorage] = set()
        self._grade = Grade.pending
        self._voted: set[str] = set()
        self._misuse = ""
        self._has_updated = False
        #: The first step cannot always be run again, and after an alarm more are likely.
        self._rehash_until_step = world.step
        self._context: contextlib.ExitStack | None = None
        self._to_step: set[int] = set()
        #: The newest step's micro-batches.
        self.current = Gradient(state, 0)
        self._first_run: Phase | None = None
        #: While a run is under way: what `inner_mode` gave, and the storages that were guarded.
        self._running: tuple[contextlib.ExitStack, Any] | None = None
        #: Writes and reports a checkpoint, given `state_fingerprints`, `small_state`, its path in
        #: the run's folder, and whether it is a rescue. A framework replaces it to write its own
        #: format.
        self.save: Callable[..., object] = partial(saving.save, world, state)
        # PyTorch's own optimizers do the same on every replica, and send nothing.
        for each in state.optimizers:
            if type(each).__module__.startswith("torch.optim."):
                each.register_step_pre_hook(lambda *_: self._vote_on_calls(True))
                each.register_step_post_hook(lambda *_: self._vote_on_calls(False))

    def begin_micro_batch(self, function: Callable[..., Any] | None, call: Any) -> None:
        """Checks every call from here on. The caller then runs the micro-batch."""
        if self._first_run:
            self._track_batch(self.current.add(function, call))
        else:
            self._begin_gradient()
            self.current.add(function, call)
            self._first_run = self._begin_run(self.current, self._plan(self.current.step))
        self.checker.guarded = None

    def end_micro_batch(self) -> None:
        """What the job does between micro-batches is checked only if it writes the state."""
        assert self._running
        self.checker.guarded = self._running[1]

    def _begin_gradient(self) -> None:
        world = self.world
        if self._open_claims:
            self._reopen_saved_cases()
        world.side_channel.expire_old_posts()
        Rehashing.enabled = world.step <= self._rehash_until_step
        self._check_state()
        self.current = Gradient(self._state, world.step + bool(self._update))

    def end_gradient(self) -> None:
        """Takes the tally, which commits the step before, and begins the update."""
        assert self._first_run
        gradient, attempt = self.current, self.world.lineage.attempt
        phase, self._first_run = self._first_run, None
        self.checker.guarded = None
        self._end_run(gradient, phase)
        if attempt != self.world.lineage.attempt:  # Its tally repaired the weights that it used.
            phase = self._run(gradient, self._plan(gradient.step))
        phase, spoiled = self._sound_gradient(gradient, phase)
        restarted = gradient.step == self._first_step > 1
        if restarted and self._buckets_matter and gradient.repeatable and not spoiled:
            # DDP sums its first step in other buckets than later ones, so an unbroken job's bits
            # come only from a second run.
            phase = self._run(gradient, self._plan(gradient.step))
            phase, spoiled = self._sound_gradient(gradient, phase)
        self._gradient, self._batch, self.coverage = (
            phase,
            gradient.fingerprints,
            phase.log.coverage,
        )
        self._coverages.append(phase.log.coverage)
        self._grade = min(self._grade, Grade.tainted) if spoiled else self._grade
        if phase.sampled:
            self._limit_samples(phase)
        if phase.step == self._first_step:
            preflight.warn_of_other_bits(phase.log.kernels())
        self._begin_update(phase.step)

    def abandon(self) -> None:
        """After an error: leaves whatever context a run or an update has entered."""
        for context in filter(None, (self._running and self._running[0], self._context)):
            with self.checker.lifted():
                context.close()
        self._running = self._context = None

    def stepped(self, optimizer: torch.optim.Optimizer) -> None:
        if self._update and id(optimizer) not in self._to_step:
            raise RuntimeError("step each optimizer at most once after each audited gradient")
        self._to_step.discard(id(optimizer))
        if not self._to_step:
            self.end_update()

    def end_update(self) -> None:
        """From here to the next step, only calls that write the state are checked."""
        if self._context:
            self.checker.exchanges.finish()
            self._state.pending = bool(self._to_step)
            self._guard()
            with self.checker.lifted():
                self._context.close()
            self._context = None

    def tally_state(self) -> None:
        """Takes a tally of the state alone, as a checkpoint and the job's end need."""
        self._check_state()
        self._tally(None)

    @abstractmethod
    def _sound_gradient(self, gradient: Gradient, phase: Phase) -> tuple[Phase, bool]:
        """Deals with a gradient's tally. Returns the run to train on, and whether it is wrong."""

    @abstractmethod
    def _examine_update(self, gradient: Phase, update: Phase) -> bool:
        """Deals with an update that failed its tally. Returns whether the state stays wrong."""

    @abstractmethod
    def _reopen_saved_cases(self) -> None:
        """Decides the cases that a crash left open, from the inputs that were saved with them."""

    @abstractmethod
    def _reopen_votes(self, claims: Sequence[Claim], gradient: Phase, update: Phase) -> None:
        """Finishes the votes that a crash cut short, now that their step has run again."""

    def _run(self, gradient: Gradient, plan: Plan) -> Phase:
        """Runs the gradient again under the checks, and takes its tally."""
        phase = self._begin_run(gradient, plan)
        gradient.run_again(self._track_batch)
        return self._end_run(gradient, phase)

    def _begin_run(self, gradient: Gradient, plan: Plan) -> Phase:
        checker = self.checker
        torch.utils.deterministic.fill_uninitialized_memory = True  # type: ignore[attr-defined]
        checker.begin(Plan())
        gradient.prepare()
        checker.memory.begin_period(self._own_tensors(self._other_tensors()))
        checker.memory.sparing = False
        self._track_batch(gradient.batches[0])
        phase = Phase(
            gradient.step, checker.begin(plan), checker.exchanges, bool(plan.sample_share)
        )
        self._running, checker.guarded = (self._enter(phase.step, "train"), checker.guarded), None
        return phase

    def _track_batch(self, batch: Batch) -> None:
        plain = filter(is_plain, batch.tensors())
        self._track_inputs([each for each in plain if not memory.is_awaited(each)])

    def _end_run(self, gradient: Gradient, phase: Phase) -> Phase:
        assert self._running
        checker, state = self.checker, self._state
        phase.exchanges.finish()
        if checker.level.memory:
            for each in map(local, state.gradients()):
                if not checker.memory.is_tracked(memory.View(each)):
                    phase.log.coverage.count_out_of_reach("another thread", each.numel())
        (context, checker.guarded), self._running = self._running, None
        with checker.lifted():
            context.close()
        checker.begin(Plan())
        if preflight.holds_back_gradients(state):
            self._misuse = "FSDP2 must reduce its gradients in the function's last backward pass"
        with unwatched():
            added_to = [was.any() for now, was in gradient.stale() if memory.was_read_first(now)]
        self._tally(phase, added_to)
        return phase

    def _track_inputs(self, batch: list[Tensor]) -> None:
        """Seals a batch, so that a change before its first use shows."""
        with self.checker.lifted():
            for each in batch:
                self.checker.check_tensor(each)

    def _begin_update(self, step: int) -> None:
        checker, state = self.checker, self._state
        self._buffers = [fingerprint(each) for each in state.buffers().values()]
        plain = filter(is_plain, map(local, state.buffers().values()))
        self._tracked_buffers = {memory.track(each.untyped_storage()) for each in plain}
        gradients = [local(each) for each in state.gradients()]
        kept = self._own_tensors(gradients)
        checker.memory.begin_period([*kept, *self._other_tensors()])
        # An update works in place and cannot be run again, so its evidence must be taken at once.
        plan = replace(self._plan(step), waits=True)
        self._update = Phase(step, checker.begin(plan), checker.exchanges, bool(plan.sample_share))
        if sum(each.nbytes for each in kept) <= self._settings.max_spare_bytes:
            checker.memory.begin_sparing(gradients)
        self._to_step = set(map(id, state.optimizers))
        self._context, checker.guarded = self._enter(step, "update"), None

    def _vote_on_calls(self, begin: bool) -> None:
        voting = begin and self._context and len(self._replicas.ranks) > 1
        self.checker.plan.voted = self._voted if voting else None

    def _plan(self, step: int) -> Plan:
        plan = Plan(draws=random.Random(draw(self._key, "calls", step)))
        if step == self._first_step or self._sampling.at(step):
            plan.sample_share = self._sample_share
            plan.sample_bytes = self._settings.max_sample_bytes
            plan.tried = set(self._witness.proven)
        return plan

    def _check_state(self) -> None:
        """Reads the whole state, as the last part of the update that made it."""
        checker = self.checker
        if self.state_fingerprints and not self._update:
            return  # A checkpoint has just read it, and the step's own calls will do so again.
        checker.plan.waits = False
        others = self._other_tensors()
        memory.untrack_if_exposed(others)
        with checker.lifted():
            self.state_fingerprints = [
                checker.check_tensor(local(each)) for each in self._state.tensors().values()
            ]
            for each in others:
                checker.check_tensor(each)
        self._guard()

    def _tally(self, gradient: Phase | None, added_to: Sequence[Tensor] = ()) -> None:
        """Waits for the device, takes the tally, and commits the last update if there is one."""
        world, update = self.world, self._update
        phases = {name: h for name, h in (("update", update), ("gradient", gradient)) if h}
        with self.checker.paused():
            sums_ = [h.exchanges.sums for h in phases.values()]
            flags: list[Fingerprint] = [each.wrong() if each else 0 for each in sums_]
            carried: list[Fingerprint] = list(added_to)
            waiting = [self.state_fingerprints, self._batch, self._buffers, flags, carried]
            waiting += [each for phase in phases.values() for each in phase.exchanges.waiting()]
            resolve(*waiting, *(each for phase in phases.values() for each in phase.log.waiting()))
        if any(carried):
            self._misuse = "zero the gradients after each update"
        if self.checker.switches_changed:
            self._misuse = preflight.SWITCHES_CHANGED
        fields = {}
        for (name, phase), wrong_sum in zip(phases.items(), flags, strict=True):
            phase.log.add_pending()
            if phase.sampled:
                pairing = draw(self._key, "pairing", phase.step)
                phase.dispute = self._witness.cross_check(phase.log.samples, phase.step, pairing)
            for alarm in phase.log.alarms[:1]:
                where = f"{world.chip.name}, step {phase.step}, {alarm.operator.name}"
                log.warning("%s: %s", where, alarm.reason)
            fields[f"{name} alarms"] = phase.log.alarm_count
            fields[f"{name} disputes"] = bool(phase.dispute)
            fields[f"{name} exchange"] = phase.exchanges.imbalance().total() + int(wrong_sum)
            fields[f"{name} unanswered"] = phase.exchanges.unanswered
            self._misuse = self._misuse or phase.exchanges.misuse
            fields[f"{name} uncovered"] = bool(phase.log.coverage.shortfall())
        if update:
            fields["update replicas"] = self._replicas.vote(self.state_fingerprints)
            if self._replicas.can_vote:
                fields["update replicas"] += self._replicas.vote_on(update.log.voted_digest())
            fields["update diverged"] = self._diverged(update.step)
        sums, state = self._count(fields)
        if sums["misuse"]:
            refuse(world, self._misuse)
        if any(sums[f"{name} unanswered"] for name in phases):
            refuse(world, "a message that is sent in the gradient or the update must arrive there")
        for name, phase in phases.items():
            phase.reasons = reasons_in({k.removeprefix(f"{name} "): v for k, v in sums.items()})
            if not sums[f"{name} disputes"]:
                self._witness.proven.update(each.operator.name for each in phase.log.samples)
            if phase.reasons:
                Rehashing.enabled, self._rehash_until_step = True, world.step + MAX_WINDOW_STEPS
            if phase.sampled and not phase.reasons:
                self.manager.replays_agreed()
        if update:
            self._note_coverage(update, bool(sums["update uncovered"]))
            self._commit(update, state)
        elif world.lineage.state not in ("", state):
            refuse(world, "the weights or the optimizer's state are not those that were voted")
        else:
            world.lineage.state = state
        if gradient:
            self._grade = Grade.screened if self._settings.screen else Grade.sampled
            self._note_coverage(gradient, bool(sums["gradient uncovered"]))

    def _count(self, fields: dict[str, int]) -> tuple[dict[str, int], str]:
        """Also returns the fingerprint of the whole job's state."""
        state = draw(self.world.rank, combine(self.state_fingerprints))
        sums = self.manager.tally_step(b"", state=state, misuse=bool(self._misuse), **fields)
        return sums, f"{sums['state']:016x}"

    def _commit(self, update: Phase, state: str) -> None:
        world, gradient = self.world, self._gradient
        assert gradient
        if open_votes := self.manager.take_open_claims():
            self._reopen_votes(open_votes, gradient, update)
        if self._replicas.can_vote and not update.reasons:
            agreed = {entry.operator.name for entry in update.log.voted}
            self._witness.proven |= agreed
            self._voted |= agreed if self.checker.level.vote else set()
        else:
            self._voted = set()
        if update.reasons and (
            self.manager.inquests_paused or self._examine_update(gradient, update)
        ):
            self._grade = Grade.tainted
        if update.reasons:
            state = self._count({})[1]  # which a repair changes
        self._has_updated |= state != world.lineage.state
        world.advance(state, self._grade, state)
        phases = [
            (each.log.sound_results(), each.exchanges.record()) for each in (gradient, update)
        ]
        batch, reached = combine(self._batch), self._reached()
        self.step_log.entries.append(Entry.of(world.lineage.attempt, batch, reached, phases))
        world.spool.note(f"{world.lineage.attempt} {update.step} {world.rank} {reached:016x}\n")
        self._gradient = self._update = None

    def _restore_state(self) -> bool:
        """Whether the state is that of the last tally, taken from its spare copy if need be."""
        tensors = [local(each) for each in self._state.tensors().values()]
        for _ in range(2):
            now = [fingerprint(each) for each in tensors]
            resolve(now)
            if now == self.state_fingerprints:
                return True
            memory.restore_spares(tensors)
        return False

    def _write(self, rescue: bool, accused: Sequence[Chip]) -> bool:
        world, step_log = self.world, self.step_log
        if self._update:  # It worked in place, so the committed state is gone.
            return False
        if rescue and world.tally.take(damaged=not self._restore_state())["damaged"]:
            return False
        path = world.folder.checkpoint_path(world.lineage.attempt, world.lineage.step)
        self._enter_coverage()
        with self.checker.paused(), memory.reading_by_pointer(self._own_tensors([])):
            step_log.write(world, path.name, saving.small_state_fingerprint(self.small_state))
            self.save(self.state_fingerprints, self.small_state, path, rescue)
        self.step_log = replace(step_log, previous=path.name, began=world.lineage.state, entries=[])
        return True

    def _diverged(self, step: int) -> bool:
        """Whether the state differs from an earlier run's. Only `verify` has one."""
        return False

    def _reached(self) -> int:
        return combine([*self.state_fingerprints, *self._buffers])

    def _note_coverage(self, phase: Phase, short: bool) -> None:
        if short and self._grade == Grade.screened:
            self._grade = Grade.sampled
            if self.world.lineage.grade == Grade.screened and (
                why := phase.log.coverage.shortfall()
            ):
                name = self.world.chip.name
                log.warning(
                    "%s: %s. From step %d on, checkpoints are only `sampled`", name, why, phase.step
                )

    def _enter_coverage(self) -> None:
        """A collective. A lineage is as weak as its least checked chip and stretch of steps."""
        steps, lineage, self._coverages = self._coverages, self.world.lineage, []
        if steps and self._settings.screen:
            mine = Screening(
                coverage=statistics.fmean(each.values for each in steps),
                arithmetic=statistics.fmean(each.arithmetic for each in steps),
                # The median, since a step whose gradients are all but 0 has no typical value.
                tolerance=statistics.median_low(each.tolerance for each in steps),
            )
            known = [mine, lineage.screening] if lineage.HasField("screening") else [mine]
            worst = self.world.side_channel.all_reduce(
                _worst(each.SerializeToString() for each in known), _worst
            )
            lineage.screening.CopyFrom(Screening.FromString(worst))

    def _limit_samples(self, phase: Phase) -> None:
        """Lowers the share of calls in a sample until they fit in `max_sample_bytes`."""
        fits = self._settings.max_sample_bytes / max(1, phase.log.input_bytes)
        mine = f"{min(fits, 1 if self._settings.replay_share else SAMPLED_SHARE):.9f}".encode()
        self._sample_share = float(self.world.side_channel.all_reduce(mine, min))
        self.world.note_replay_share(self._sampling.share * self._sample_share)

    def _own_tensors(self, others: Iterable[Tensor]) -> list[Tensor]:
        return [local(each) for each in (*self._state.tensors().values(), *others)]

    def _other_tensors(self) -> list[Tensor]:
        """Those beside the state's that last from step to step."""
        state = self._state
        others = [*state.buffers().values(), *state.gradients(), *state.extra_tensors()]
        return [
            each for each in map(local, others) if is_plain(each) and not is_wrapper(type(each))
        ]

    def _guard(self) -> None:
        tensors = self._own_tensors(self._other_tensors())
        self.checker.guarded = {id(each.untyped_storage()) for each in tensors}

    def _enter(self, step: int, during: str) -> contextlib.ExitStack:
        context = contextlib.ExitStack()
        with self.checker.lifted():
            context.enter_context(self._inner_mode(step, during))
        return context


def _worst(items: Iterable[bytes]) -> bytes:
    figures = [Screening.FromString(item) for item in items]
    return Screening(
        coverage=min(each.coverage for each in figures),
        arithmetic=min(each.arithmetic for each in figures),
        tolerance=max(each.tolerance for each in figures),
    ).SerializeToString()
