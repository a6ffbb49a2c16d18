"""Runs one audited step of a PyTorch job: the gradient, the tally, and the update.

The tally comes between the gradient and the update, so that a wrong gradient is never applied. To
keep to one tally a step, an update is judged by the next step's tally, or by a checkpoint's:

    gradient 5 | tally: update 4, gradient 5 | update 5 | gradient 6 | tally: ...

So step 4 is committed only during step 5. recovery.py has what happens when a tally fails.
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
from replayaudit.record.screening import weakest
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
from replayaudit.torch.checkpoint.shared import SharedValues
from replayaudit.torch.checkpoint.state import SmallState, State, resolved
from replayaudit.torch.preflight import refuse
from replayaudit.torch.replay.batch import Batch
from replayaudit.torch.replay.replicas import Replicas
from replayaudit.torch.replay.rerun import Gradient
from replayaudit.torch.replay.step_log import Entry, StepLog
from replayaudit.torch.replay.witness import InnerMode, Witness
from replayaudit.torch.settings import TorchSettings

#: The share of a step's calls that a sample replays, unless `replay_share` is set.
SAMPLED_SHARE = 1 / 8

log = logging.getLogger("replayaudit")


@dataclass(slots=True)
class Phase:
    """What this rank recorded in one phase of a step: one run of its gradient, or its update."""

    step: int
    log: Log
    exchanges: Exchanges
    sampled: bool
    #: This rank's replay of another rank's sampled call, if their results differ.
    dispute: Claim | None = None
    #: The problems that the tally showed, as keys of `inquest.REASONS`. The same on every rank.
    reasons: Sequence[str] = ()


class Stepper(ABC):
    """Runs healthy steps. `RecoveringStepper` adds what happens when a tally fails.

    Every rank makes the same calls, in the same order, with the checker on the stack of dispatch
    modes. `Verifier` overrides parts of it.
    """

    def __init__(
        self,
        world: World,
        state: State,
        settings: TorchSettings,
        level: Level,
        inner_mode: InnerMode,
        step_log: StepLog,
    ) -> None:
        self.world, self.step_log, self._state, self._settings = world, step_log, state, settings
        self.checker = Checker(level, state.device)
        #: Whether the bits of DDP's sums depend on its buckets, which change after its first step.
        self._buckets_matter = preflight.uses_ddp(state)
        self._witness, self._inner_mode = Witness(world, self.checker, inner_mode), inner_mode
        self._replicas = Replicas(world, state)
        left_open = [] if settings.verify else rendezvous.open_claims(world)
        votes = [claim for claim in left_open if claim.work.kind == Work.update]
        self._open_claims = [claim for claim in left_open if claim.work.kind != Work.update]
        self.manager = Manager(world, settings, self._write, votes, bool(step_log.previous))
        self.manager.keep_pattern = "attempt-*-step-0"  # `replayaudit verify` starts there.
        self._key, self._first_step = world.folder.key(), world.step
        self._sampling = Sampling(self._key, 1, settings.replay_share, settings.checkpoint_every)
        self._sample_share = 1.0 if settings.replay_share else SAMPLED_SHARE
        #: The fingerprints of `state.tensors()`, as of the last tally.
        self.state_fingerprints: list[Fingerprint] = []
        #: A copy of `state.small_state()` as of the committed step, for its checkpoint.
        self.small_state = SmallState()
        self.shared = SharedValues(world, state)
        #: What the checks covered in the last gradient, and in each since the last checkpoint.
        self.coverage: Coverage | None = None
        self._coverages: list[Coverage] = []
        # The next fields describe the step that is not yet committed, because its update is under
        # way or awaits its tally.
        self._gradient: Phase | None = None
        self._update: Phase | None = None
        self._batch: list[Fingerprint] = []
        self._buffers: list[Fingerprint] = []
        self._tracked_buffers: set[memory.TrackedStorage] = set()
        self._grade = Grade.pending
        #: Kernels of the update on which replicas agreed last time. Their vote now checks these, so
        #: they are not run twice.
        self._voted: set[str] = set()
        #: Why the job must be refused. It is raised at the tally, on all ranks together.
        self._misuse = ""
        self._has_updated = False
        #: Until this step, take every fingerprint again (see `Rehashing`). That is done in the
        #: first step, which cannot always be run again, and after an alarm, when more are likely.
        self._rehash_until_step = world.step
        #: While an update is under way: the context that `inner_mode` gave, and the `id`s of the
        #: optimizers that have yet to step.
        self._context: contextlib.ExitStack | None = None
        self._to_step: set[int] = set()
        #: The newest step's micro-batches.
        self.current = Gradient(state, 0)
        self._first_run: Phase | None = None
        #: While a gradient is being run: the context that `inner_mode` gave, and the value of
        #: `checker.guarded` to restore afterwards.
        self._running: tuple[contextlib.ExitStack, Any] | None = None
        #: Writes and reports a checkpoint, given `state_fingerprints`, `small_state`, its path in
        #: the run's folder, and whether it is a rescue. A framework replaces it to write its own
        #: format.
        self.save: Callable[..., object] = partial(saving.save, world, state)
        # Replicas can vote on the calls of PyTorch's own optimizers, which do the same on every
        # replica and send nothing.
        for each in state.optimizers:
            if type(each).__module__.startswith("torch.optim."):
                each.register_step_pre_hook(lambda *_: self._vote_on_calls(True))
                each.register_step_post_hook(lambda *_: self._vote_on_calls(False))

    def begin_micro_batch(self, function: Callable[..., Any] | None, call: Any) -> None:
        """Checks every call from here on.

        The caller then runs `function` with the arguments in `call`.
        """
        if self._first_run:
            self._track_batch(self.current.add(function, call))
        else:
            self._begin_gradient()
            self.current.add(function, call)
            self._first_run = self._begin_run(self.current, self._plan(self.current.step))
        self.checker.guarded = None

    def end_micro_batch(self) -> None:
        """Until the next micro-batch, checks only the calls that write the state."""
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
        # The tally has repaired the last update, so this gradient came from wrong weights.
        if attempt != self.world.lineage.attempt:
            phase = self._run(gradient, self._plan(gradient.step))
        phase, spoiled = self._sound_gradient(gradient, phase)
        restarted = gradient.step == self._first_step > 1
        if restarted and self._buckets_matter and gradient.repeatable and not spoiled:
            # DDP uses other buckets in its first step, which changes the order of its sums. Run the
            # step again, to get the bits that the job would have had without a restart.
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
        """Is called after each optimizer's `step`. The update ends with the last of them."""
        if self._update and id(optimizer) not in self._to_step:
            raise RuntimeError("step each optimizer at most once after each audited gradient")
        self._to_step.discard(id(optimizer))
        if not self._to_step:
            self.end_update()

    def end_update(self) -> None:
        """Ends the update. Until the next step, checks only the calls that write the state."""
        if self._context:
            self.checker.exchanges.finish()
            self._state.pending = bool(self._to_step)
            self._guard()
            with self.checker.lifted():
                self._context.close()
            self._context = None

    def tally_state(self) -> None:
        """Verifies and commits the last update alone, for a checkpoint or the job's end."""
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
        """Ends a run of the gradient, and takes its tally."""
        assert self._running
        checker, state = self.checker, self._state
        phase.exchanges.finish()
        if checker.level.memory:
            # A gradient that is not tracked was written where the checker cannot see it.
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
            # Whether the run added to nonzero gradients that the last update had already used.
            added_to = [was.any() for now, was in gradient.stale() if memory.was_read_first(now)]
        self._tally(phase, added_to)
        return phase

    def _track_inputs(self, batch: list[Tensor]) -> None:
        """Fingerprints a batch now, so that a change before its first use is noticed."""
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
        # An update overwrites its inputs and cannot be run again. So wait for each call's check,
        # while its inputs can still be kept as evidence.
        plan = replace(self._plan(step), waits=True)
        self._update = Phase(step, checker.begin(plan), checker.exchanges, bool(plan.sample_share))
        if sum(each.nbytes for each in kept) <= self._settings.max_spare_bytes:
            checker.memory.begin_sparing(gradients)
        self._to_step = set(map(id, state.optimizers))
        self._context, checker.guarded = self._enter(step, "update"), None

    def _vote_on_calls(self, begin: bool) -> None:
        """Marks the start or the end of the calls that replicas vote on."""
        voting = begin and self._context and len(self._replicas.ranks) > 1
        self.checker.plan.voted = self._voted if voting else None

    def _plan(self, step: int) -> Plan:
        """Decides whether a step keeps sampled calls for another host to replay."""
        plan = Plan(draws=random.Random(draw(self._key, "calls", step)))
        if step == self._first_step or self._sampling.at(step):
            # All of step 1, so that a chip which is broken for good is found at once.
            plan.sample_share = 1.0 if step == 1 else self._sample_share
            plan.sample_bytes = self._settings.max_sample_bytes
            plan.tried = set(self._witness.proven)
        return plan

    def _check_state(self) -> None:
        """Checks the whole state against its tracked fingerprints. It ends an update."""
        checker = self.checker
        if self.state_fingerprints and not self._update:
            if self.world.step == self._first_step > 1:
                self._refuse_a_second_resume()
            return  # A checkpoint has just checked it, and the step's own calls will do so again.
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

    def _refuse_a_second_resume(self) -> None:
        """A script's own code for resuming may load the newest checkpoint, which may be tainted."""
        tensors = self._state.tensors()
        now = resolved([fingerprint(each) for each in tensors.values()])
        pairs = zip(tensors.values(), now, self.state_fingerprints, strict=False)
        changed = [a != b for tensor, a, b in pairs if id(tensor) in self._state.trained]
        if 2 * sum(changed) > len(changed):
            self._misuse = (
                "the script replaced the weights after the audit had resumed from a checkpoint. "
                "Remove its own code for resuming. If it changes the weights in every step, let "
                "it do so right after the update"
            )

    def _tally(self, gradient: Phase | None, added_to: Sequence[Tensor] = ()) -> None:
        """Waits for the device, takes the tally, and commits the last update if there is one.

        Each phase's `reasons` then say what was wrong with it, if anything.
        """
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
                # Rehashing hides an auditor's own errors, which a sample should find too. A
                # gradient needs it all the same, since its rerun counts only without a dispute.
                rehashing = Rehashing.enabled
                Rehashing.enabled &= name == "gradient" or phase.step == self._first_step
                phase.dispute = self._witness.cross_check(phase.log.samples, phase.step, pairing)
                Rehashing.enabled = rehashing
            for alarm in phase.log.alarms[:1]:
                world.log_alarm(phase.step, f"{alarm.operator.name}: {alarm.reason}")
            fields[f"{name} alarms"] = phase.log.alarm_count
            fields[f"{name} disputes"] = bool(phase.dispute)
            fields[f"{name} exchange"] = phase.exchanges.imbalance().total() + int(wrong_sum)
            fields[f"{name} unanswered"] = phase.exchanges.unanswered
            self._misuse = self._misuse or phase.exchanges.misuse
            fields[f"{name} uncovered"] = bool(phase.log.coverage.shortfall())
        if update:
            fields["update replicas"] = self._replicas.vote(self.state_fingerprints)
            calls = update.log.voted_digest()
            fields["calls"] = self._replicas.vote_on(calls) * self._replicas.can_vote
            fields["update diverged"] = self._diverged(update.step)
        sums, state = self._count(fields)
        if update and sums["calls"]:
            sums["update replicas"] = True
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
        if update:
            self._note_coverage(update, bool(sums["update uncovered"]))
            self._commit(update, state)
        elif world.lineage.state not in ("", state):
            refuse(world, "the weights or the optimizer's state differ from the last verified ones")
        else:
            world.lineage.state = state
        if gradient:
            self._grade = Grade.screened if self._settings.screen else Grade.sampled
            self._note_coverage(gradient, bool(sums["gradient uncovered"]))

    def _count(self, fields: dict[str, int]) -> tuple[dict[str, int], str]:
        """Sums `fields` over all ranks. Also returns the fingerprint of the whole job's state."""
        state = draw(self.world.rank, combine(self.state_fingerprints))
        sums = self.manager.tally_step(b"", state=state, misuse=bool(self._misuse), **fields)
        return sums, f"{sums['state']:016x}"

    def _commit(self, update: Phase, state: str) -> None:
        """Advances the lineage past a step whose update has been tallied, and logs that step."""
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
            state = self._count({})[1]  # A repair may have changed it.
        if gradient.sampled and not (gradient.reasons or update.reasons):
            self.manager.sample_passed()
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
        """Whether the state is that of the last tally, after restoring any spare copy."""
        tensors = [local(each) for each in self._state.tensors().values()]
        for _ in range(2):
            now = [fingerprint(each) for each in tensors]
            resolve(now)
            if now == self.state_fingerprints:
                return True
            memory.restore_spares(tensors)
        return False

    def _write(self, rescue: bool, accused: Sequence[Chip]) -> bool:
        """Writes a checkpoint of the committed state for the manager. Returns whether it could."""
        world, step_log = self.world, self.step_log
        if self._update:  # It has overwritten the committed state.
            return False
        if rescue and world.tally.take(damaged=not self._restore_state())["damaged"]:
            return False
        with self.checker.paused():
            if rescue and self.shared.vote(self.small_state)[0]:
                return False
        path = world.folder.checkpoint_path(world.lineage.attempt, world.lineage.step)
        self._enter_coverage()
        with self.checker.paused(), memory.reading_by_pointer(self._own_tensors([])):
            step_log.write(world, path.name, saving.small_state_fingerprint(self.small_state))
            self.save(self.state_fingerprints, self.small_state, path, rescue)
        self.step_log = replace(step_log, previous=path.name, began=world.lineage.state, entries=[])
        return True

    def _diverged(self, step: int) -> bool:
        """Whether the step differs from the original run. Only `replayaudit verify` has one."""
        return False

    def _reached(self) -> int:
        """The fingerprint of this rank's state and buffers."""
        return combine([*self.state_fingerprints, *self._buffers])

    def _note_coverage(self, phase: Phase, short: bool) -> None:
        """Lowers the step's grade to `sampled` if too much of it was out of the checks' reach."""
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
        """Records in the lineage the worst coverage of any rank so far. All ranks call it."""
        steps, lineage, self._coverages = self._coverages, self.world.lineage, []
        if steps and self._settings.screen:
            mine = Screening(
                coverage=statistics.fmean(each.values for each in steps),
                arithmetic=statistics.fmean(each.arithmetic for each in steps),
                # The median, since a step whose gradients are all but 0 has no typical value.
                tolerance=statistics.median_low(each.tolerance for each in steps),
                unseen={text for each in steps for text in each.unseen},
            )
            known = [mine, lineage.screening] if lineage.HasField("screening") else [mine]
            worst = self.world.side_channel.all_reduce(
                weakest(each.SerializeToString() for each in known), weakest
            )
            lineage.screening.CopyFrom(Screening.FromString(worst))

    def _limit_samples(self, phase: Phase) -> None:
        """Lowers the share of calls in a sample until they fit in `max_sample_bytes`."""
        fits = self._settings.max_sample_bytes / max(1, phase.log.input_bytes)
        mine = f"{min(fits, 1 if self._settings.replay_share else SAMPLED_SHARE):.9f}".encode()
        self._sample_share = float(self.world.side_channel.all_reduce(mine, min))
        self.world.note_replay_share(self._sampling.share * self._sample_share)

    def _own_tensors(self, others: Iterable[Tensor]) -> list[Tensor]:
        """This rank's parts of the state's tensors, and of `others`."""
        return [local(each) for each in (*self._state.tensors().values(), *others)]

    def _other_tensors(self) -> list[Tensor]:
        """The buffers, gradients and `extra` tensors, which also last from step to step."""
        state = self._state
        others = [*state.buffers().values(), *state.gradients(), *state.extra_tensors()]
        return [
            each for each in map(local, others) if is_plain(each) and not is_wrapper(type(each))
        ]

    def _guard(self) -> None:
        """Limits the checks to calls that write a tensor which lasts from step to step."""
        tensors = self._own_tensors(self._other_tensors())
        self.checker.guarded = {id(each.untyped_storage()) for each in tensors}

    def _enter(self, step: int, during: str) -> contextlib.ExitStack:
        """Enters the context of `inner_mode`, beneath the checker."""
        context = contextlib.ExitStack()
        with self.checker.lifted():
            context.enter_context(self._inner_mode(step, during))
        return context
