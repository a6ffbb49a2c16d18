"""The replay log: all that it takes to repeat any one rank's gradient of any recent step, alone.

Each rank logs its slice of the weights as the step used them, its batches, buffers and random
state, the small results that it got from other ranks, and fingerprints of what it gave them. The
step's tally sums a term of each rank's record, so all other ranks' logs vouch for it. ../lookback
reads it. log_files.py has the format.
"""

import contextlib
import json
import math
import os
import sys
import time
import weakref
from collections.abc import Callable, Iterator, Sequence
from dataclasses import dataclass, field
from functools import partial
from pathlib import Path
from typing import Any

import torch
from google.protobuf import json_format
from torch import Tensor
from torch.amp.grad_scaler import GradScaler
from torch.distributed.fsdp import FSDPModule

from replayaudit.digest import digest
from replayaudit.evidence_pb2 import Stretch
from replayaudit.group.world import World
from replayaudit.manager import StoppedError
from replayaudit.replayer_pb2 import LoggedAttempt
from replayaudit.torch import internals
from replayaudit.torch.capture.after_sums import AfterBuckets, AfterScatters, AfterSums
from replayaudit.torch.capture.following import FOLLOWING
from replayaudit.torch.capture.leftovers import Place, Value
from replayaudit.torch.capture.own_sums import CHANGES_SUMS, AfterOwnSums
from replayaudit.torch.capture.transcript import Transcript, path_of
from replayaudit.torch.history import blocks, log_choice, log_files, script_code, set_up
from replayaudit.torch.history.between_steps import KEY, BetweenSteps, Work
from replayaudit.torch.history.device_reader import DeviceReader
from replayaudit.torch.history.loans import Loan
from replayaudit.torch.history.log_choice import Forecast, Sizes
from replayaudit.torch.history.log_files import Frame
from replayaudit.torch.history.log_notes import TURNED_OFF, LogNotes
from replayaudit.torch.history.log_writer import LogWriter, Slice, free_bytes_at
from replayaudit.torch.history.logged_weights import OWN_SUMS, LoggedWeights
from replayaudit.torch.history.neighbours import Neighbours, neighbours_of
from replayaudit.torch.history.own_disks import OwnDiskWriter
from replayaudit.torch.history.step_log import FRAMEWORK
from replayaudit.torch.history.update_log import LoggedUpdate, UpdateLog
from replayaudit.torch.history.variables import ScriptVariables, name_of
from replayaudit.torch.internals import alone
from replayaudit.torch.kernels import parcel
from replayaudit.torch.kernels.fingerprint import Fingerprint, combine, fingerprints, local
from replayaudit.torch.replay.batch import Batch
from replayaudit.torch.replay.rerun import Gradient, MicroBatch
from replayaudit.torch.replay.runner import Run, Runner
from replayaudit.torch.replay.script import Attributes
from replayaudit.torch.screen.held import Held
from replayaudit.torch.settings import TorchSettings
from replayaudit.torch.state.training import State, resolved

#: The adapters whose micro-batches a replayer can run, by their classes' names.
FRAMEWORKS = "AuditedTrainer", "AuditedTitan", "AuditedFit", (_MEGATRON := "AuditedLoop")
IN_RUN_FOLDER = "replay-log"
OTHER_FRAMEWORK = "looking back does not support this framework"
NO_FUNCTION = "this job's gradient cannot be run again"
_NOT_DETERMINISTIC = "this job's backward pass is not deterministic"
_OVERFLOWS = "a step gets too much from other ranks, besides weights and summed gradients"
_LACKS_HOOKS = "a replay would leave out this job's hooks around the backward pass"
#: The log leaves room for so many checkpoints.
_SPARE_CHECKPOINTS = 3
#: How long after its start a job may not yet have heard from the service what is in doubt.
_UNHEARD_S = 600.0
_FIRST_PATIENCE_S = 1.0


@dataclass(slots=True)
class _Step:
    """One step's record, until its gradient has passed."""

    #: None in a launch's first step, which shows whether the log is worth its cost.
    weights: Slice | None
    #: The fingerprints of the weights, and those of the `tensors` that the step was given.
    held: list[Fingerprint]
    given: list[Fingerprint] = field(default_factory=list)
    #: Is told of those tensors.
    note_given: Callable[[list[Tensor], bool], None] = lambda *_: None
    #: For JSON, in which a number stands for each of the `tensors`.
    details: dict[str, Any] = field(default_factory=dict)
    tensors: list[Tensor] = field(default_factory=list)

    def keep(self, tensors: list[Tensor], are_a_batch: bool = False) -> int:
        """Copies them, and returns the number of the first."""
        self.note_given(tensors, are_a_batch)
        self.given += fingerprints(tensors)
        self.tensors += parcel.copy_tensors(tensors)
        return len(self.tensors) - len(tensors)

    def keep_attributes(self, found: list[tuple[int, str, Any]]) -> list[Any]:
        plain = [each for each in found if not isinstance(each[2], Tensor)]
        named = [each for each in found if isinstance(each[2], Tensor)]
        return [plain, [each[:2] for each in named], self.keep([each[2] for each in named])]


class ReplayLog:
    """All ranks make the same calls, in the same order. It is on or off on all of them."""

    def __init__(
        self,
        world: World,
        state: State,
        settings: TorchSettings,
        runner: Runner,
        held: Held,
        setup: dict[str, str],
    ) -> None:
        self._world, self._state, self._settings = world, state, settings
        self._runner, self._held, self._setup = runner, held, setup
        self._attributes = Attributes(state.modules, buffers_travel=True)
        self._variables = ScriptVariables(state)
        self._sharded = [each for each in state.modules if isinstance(each, FSDPModule)]
        self._between_steps = BetweenSteps(
            state, runner.overrides, held, settings.evaluations_only_reported
        )
        #: What the script has computed since the last gradient, and whether the next has begun.
        self._between, self._is_in_gradient = Work(), False
        #: The part of that which no update's record has, and whether the last record awaits it.
        self._late, self._is_open = Work(), False
        runner.logged_leftovers = self._leftovers
        #: The fingerprints of the tensors that logged steps have made, or a checkpoint has given,
        #: and that are still there. A replay takes any other only if another host had it too.
        self._made: set[int] | None = None
        self._folder, self._on_own_disks = _place_of_log(world, settings)
        self._writer: LogWriter | None = None
        self._discarded: LogWriter | None = None
        self._why_off = ""
        #: Whether the next gradient is the launch's first, and will be recorded.
        self._is_on_trial = False
        self._chosen = {} if world.rank else log_choice.recall(world.folder.path)
        #: What the run has chosen for this job's shape. None if it has not.
        self._objection: str | None = None
        #: How many ranks have had gaps.
        self._ranks_with_gaps = 0
        self._began_s, self._steps = time.monotonic(), 0
        self._has_begun = bool(settings.verify)  # A verifier logs nothing.
        self._step: _Step | None = None
        self._notes: LogNotes | None = None
        #: What the writer may be reading of the job's own memory.
        self._loans: list[Loan] = []
        self._neighbours: Neighbours | None = None
        #: On the log's disk, as the job began. No step waits for a look at it.
        self._free_bytes = 0
        if not self._has_begun and settings.replay_log is not False:
            if world.rank == 0 or self._on_own_disks:
                self._free_bytes = free_bytes_at(self._folder)
            self._between_steps.start()

    def begin(self, gradient: Gradient) -> None:
        """Call it before the step's first micro-batch is added."""
        set_up.stop()
        if not self._has_begun:
            self._start()
        self._runner.transcribe = self._step = None
        if not (self._writer or self._is_on_trial):
            self._between_steps.stop()
            return
        before, self._is_in_gradient = self._work_between(), True
        if self._is_open:  # No save has followed, and this step's record has the rest.
            self._late = Work()
            self._write_late()
        if self._writer and self._notes and before.has_read:
            self._notes.note_score(gradient.step - 1)
        if self._writer and self._writer.is_behind():
            self._writer.gap = "it fell behind the job"
            return
        with self._logging():
            state = self._state
            packed = self._pack(self._writer, gradient.step) if self._writer else None
            own = [local(each) for each in state.parameters.values()]
            self._step = step = _Step(packed, list(self._held.peek(own)))
            step.note_given = partial(self._between_steps.note_given, before)
            step.details = {
                "attributes": step.keep_attributes(self._attributes.take()),
                "scales": [_scale(each, step) for each in scalers_of(state)],
                "frozen": [not each.requires_grad for each in state.parameters.values()],
                "had gradients": [each.grad is not None for each in state.parameters.values()],
                "carries gradients": state.pending,
                "is first": not self._steps,
                "recomputation": self._runner.recomputation.pack(),
                "micro-batches": [],
                "gathered": [at for at, each in enumerate(self._sharded) if _is_gathered(each)],
                KEY: before,
            }
            gradient.on_add = partial(self._add, step, weakref.proxy(gradient))
            if self._made is None:
                loaded = state.persistent_buffers().values() if gradient.step > 1 else ()
                self._made = set(map(int, resolved(fingerprints(list(map(local, loaded))))))
            left, sums = (
                partial(left_by_a_run, state, self._weights),
                self._weights.shards > 1 and not state.pending,
            )
            self._runner.transcribe = partial(
                Transcript,
                step.held,
                step.given,
                left,
                sums,
                self._weights.peers,
                self._after_sums,
                self._weights.has_own_sums,
            )

    @property
    def has_gaps(self) -> bool:
        """For the gradient's tally, since a step can be replayed only if all ranks logged it."""
        return bool(self._writer and self._writer.problem())

    def end(self, gradient: Gradient, run: Run, ranks_with_gaps: int) -> None:
        """Call it with the run that training goes on with."""
        step, self._step, self._ranks_with_gaps = self._step, None, ranks_with_gaps
        if self._is_on_trial:
            self._decide(gradient, step, run)
        self._steps += 1
        if (writer := self._writer) and self._steps <= 2:  # An optimizer makes its state late.
            own_bytes = sum(local(each).nbytes for each in self._state.tensors().values())
            shards = self._world.group.size // self._weights.slices
            writer.spare_bytes = _SPARE_CHECKPOINTS * shards * own_bytes
        if writer and self._steps % log_files.STRETCH_STEPS == 1:
            self._agree_on_reach(writer)
        if writer and run.transcript and run.transcript.overflows:
            writer.gap = _OVERFLOWS
        elif writer and step and run.transcript:
            with self._logging():
                step.weights = step.weights or self._pack(writer, gradient.step)
                self._write(writer, step, run.transcript, run)
        self._between, self._is_in_gradient = Work(), False
        if self._neighbours:
            self._neighbours.play()
        if writer and self._runner.forward_only:
            writer.discard()
            self._discarded, self._writer, self._runner.transcribe = writer, None, None
            self._why_off = _NOT_DETERMINISTIC
        self._tell()

    def begin_update(self, gradient: Gradient) -> LoggedUpdate:
        """Call it once the gradients are held."""
        if not (writer := self._writer):
            return LoggedUpdate()
        # The first step's weights were lent only just now, and all their copies might not fit.
        with self._logging():
            self._recall(_FIRST_PATIENCE_S * (self._steps == 1))
        self._between_steps.begin_update(has_twin=self._updates.twin is not None)
        is_logged = self._step or writer.newest_step == gradient.step
        return self._updates.begin(writer if is_logged else None, gradient.step, gradient.began)

    def sync(self) -> None:
        """For a checkpoint, whose steps a look back must be able to clear after any crash."""
        if self._neighbours:
            self._neighbours.play_all()
        if self._writer:
            self._writer.sync()

    @contextlib.contextmanager
    def saving(self) -> Iterator[None]:
        """For a framework's save, which may hold more than the state. Its step answers for that."""
        self._between_steps.is_saving = True
        try:
            yield
        finally:
            self._between_steps.is_saving = False
            self._end_step()
            self.sync()

    def close(self) -> None:
        """Waits for the last steps to be written, since a look back begins with them."""
        if not self._is_in_gradient:  # An evaluation after the last save may have ended the job.
            self._end_step()
        neighbours, self._neighbours = self._neighbours, None
        if neighbours:
            neighbours.close()
        if writer := self._writer or self._discarded:
            writer.close(self._is_broken())
        self._tell()
        self._writer = self._step = self._notes = None
        self._between_steps.stop()
        set_up.stop()

    def _is_broken(self) -> bool:
        """Whether other ranks may not come to close their logs."""
        in_order = StoppedError | StopIteration | GeneratorExit | SystemExit | None
        has_raised = hasattr(sys, "last_value") or not isinstance(sys.exception(), in_order)
        return has_raised or self._world.side_channel.closed

    def _work_between(self) -> Work:
        """All so far. It is in the records of both steps, as either's checkpoint may hold it."""
        if not self._is_in_gradient:
            self._take()
        return self._between.copy()

    def _work_for_update(self) -> Work:
        self._is_open = FRAMEWORK in self._setup and not self._is_in_gradient
        work, self._late = self._work_between(), Work()
        return work.copy(is_open=self._is_open)

    def _take(self) -> None:
        self._between.add(taken := self._between_steps.take())
        self._late.add(taken)

    def _end_step(self) -> None:
        """Adds to the record of the last verified step all that has come since."""
        if self._writer:
            with FOLLOWING.held():
                self._take()
            if self._is_open or not self._late.is_empty():
                self._write_late()

    def _write_late(self) -> None:
        late, self._late, self._is_open = self._late, Work(), False
        if self._writer:
            text = partial(_packed_late, late, self._reader.mark())
            self._writer.write_late(self._world.lineage.step, text)

    def _leftovers(self, gradient: Gradient, with_result: bool) -> dict[Place, Value]:
        left = self._variables.left(gradient, with_result)
        tensors = [each for each in left.values() if isinstance(each, Tensor)]
        self._between_steps.sources.note_leftovers(tensors, has_ended=with_result)
        return left

    def _after_sums(self) -> AfterSums:
        weights = self._weights
        if weights.has_own_sums:
            return AfterOwnSums()
        if weights.of_fsdp:  # Without shards, all that follows a sum has replicas.
            after_sums = AfterScatters() if weights.shards > 1 else AfterSums()
        else:
            after_sums = AfterBuckets(weights.slices, self._state.pending)
        after_sums.replicated = weights.replicated_gradients
        return after_sums

    def _pack(self, writer: LogWriter, step: int) -> Slice:
        self._loans.append(loan := self._weights.lend(self._reader))
        packed = writer.pack(step, self._weights.as_logged(loan), loan.size_bytes)
        self._loans += self._updates.lend_state(writer, packed)
        return packed

    def _recall(self, patience_s: float = 0) -> None:
        loans, self._loans = self._loans, []
        for each in loans:
            each.recall(patience_s)

    def _write(self, writer: LogWriter, step: _Step, transcript: Transcript, run: Run) -> None:
        assert step.weights
        step.details |= {"outcome": transcript.outcome, "checks all": run.recorder.checks_all}
        step.details["shed"] = int(run.recorder.shed)
        step.details |= {"given": len(step.tensors), "answers": [], "has sums": transcript.has_sums}
        step.details["after sums"] = transcript.after_sums.result()
        made, (new, left) = self._made or set(), transcript.leftovers.tensors()
        step.details["made"] = [at for at, each in enumerate(step.given) if int(each) in made]
        self._made = new | (made & left)
        step.details["began with"] = transcript.leftovers.beginnings()
        step.details["path"] = path_of(run.recorder.claim)
        step.details["is rerun"] = transcript.is_rerun
        step.details["for replicas"] = transcript.after_sums.for_replicas()
        step.details["partners"] = sorted(transcript.partners)
        for form, copies in transcript.answers + transcript.sums:
            step.details["answers"].append([form, len(step.tensors), len(copies)])
            step.tensors += copies
        tallied = transcript.term, run.sums["logged"], combine(step.held)
        frame = Frame(step.weights.step, 0, *tallied, 0, 0, 0, 0)
        details = partial(_packed, step.details, step.tensors, self._reader.mark())
        writer.write(step.weights, frame, details, sum(each.nbytes for each in step.tensors))

    def _start(self) -> None:
        """Finds out whether the job can be logged, and what the run has chosen before."""
        world, settings = self._world, self._settings
        self._has_begun, unfit, self._first_attempt = True, self._why_unfit(), world.lineage.attempt
        self._notes = LogNotes(world)
        first: list[Any] = []
        if world.rank == 0:
            is_open = settings.replay_log is None and not unfit
            chosen = self._chosen.get(self._shape()) if is_open else ""
            first = [os.urandom(8).hex(), chosen, self._free_bytes]
        unfit, _, (self._drawn, self._objection, free_bytes) = self._gather(unfit, [], first)
        self._free_bytes = self._free_bytes if self._on_own_disks else free_bytes
        self._why_off = unfit or self._objection or ""
        self._is_on_trial = not self._why_off
        self._tell()

    def _why_unfit(self) -> str:
        settings, runner, framework = self._settings, self._runner, self._setup.get(FRAMEWORK)
        if settings.replay_log is False:
            return TURNED_OFF
        if not runner.deterministic:
            return "this job is not deterministic"
        if framework and framework not in FRAMEWORKS:
            return OTHER_FRAMEWORK
        if not settings.reruns:
            return NO_FUNCTION
        if any(map(_gathers_weights_late, self._state.modules)):
            return "looking back does not support Megatron's overlap_param_gather"
        if runner.lacks_hooks:
            return _LACKS_HOOKS
        replicas = sorted(runner.pairing.peers) if framework == _MEGATRON else []
        try:
            self._weights = LoggedWeights(self._state, replicas)
        except ValueError as error:
            return str(error)
        return OWN_SUMS * (self._weights.peers != runner.pairing.peers)

    def _shape(self) -> str:
        """A run chooses again only if this changes."""
        sizes = self._world.group.size, self._weights.slice_bytes, self._state.device.type
        return "{} ranks, {} bytes, {}".format(*sizes)

    def _decide(self, gradient: Gradient, step: _Step | None, run: Run) -> None:
        """Turns the log on or off, once the first gradient has shown the job's sizes."""
        world, weights, transcript = self._world, self._weights, run.transcript
        self._updates = UpdateLog(world, self._state, weights, self._held, self._work_for_update)
        self._is_on_trial, unfit = False, NO_FUNCTION * (not gradient.has_functions)
        if weights.has_own_sums and transcript and transcript.after_sums.result() is None:
            unfit = unfit or CHANGES_SUMS
        other_bytes = sum(each.nbytes for each in step.tensors) if step else 0
        other_bytes += transcript.answers_bytes if transcript else 0
        unfit = unfit or _OVERFLOWS * bool(transcript and transcript.overflows)
        read_bytes = (
            log_choice.as_read(transcript.read_bytes, transcript.shared_bytes) if transcript else 0
        )
        read_bytes += sum(local(g).nbytes for each in weights.replicated_gradients() for g in each)
        mine = (
            weights.slice_bytes,
            weights.packed_width,
            other_bytes,
            read_bytes,
            run.recorder.arithmetic,
        )
        unfit, total, _ = self._gather(
            unfit, Sizes.of(*mine, self._updates.read_bytes(), len(weights.weights)), []
        )
        size, on_gpu = world.group.size, self._state.device.type != "cpu"
        mean = Sizes(*(each / size for each in total))
        ranks = mean.suit_neighbours(size, on_gpu) and neighbours_of(world.rank, world.roster.chips)
        forecast = Forecast.of(mean, size, on_gpu, bool(ranks))
        if self._objection is None and not unfit:
            self._objection = forecast.objection()
            if world.rank == 0:
                log_choice.remember(world.folder.path, self._shape(), self._objection)
        self._why_off = unfit or self._objection or ""
        if self._why_off:
            self._runner.transcribe = None
        else:
            self._forecast = forecast
            self._open()
            assert self._writer
            self._writer.gap = "" if step else "its first step could not be copied"
            if ranks:
                self._updates.have_neighbours_check(self._writer, ranks)
                self._neighbours = self._updates.neighbours

    def _open(self) -> None:
        world, settings, weights = self._world, self._settings, self._weights
        launch = f"{self._first_attempt}-{self._drawn}"
        self._where = LoggedAttempt(
            log_folder=str(self._folder),
            stretch_steps=log_files.STRETCH_STEPS,
            launch=launch,
            on_own_disks=self._on_own_disks,
        )
        self._reader = DeviceReader(self._state.device)
        heading = log_files.heading_of(
            chip=json_format.MessageToDict(world.chip),
            places=weights.places,
            layout=weights.layout,
            width=weights.packed_width,
            has_own_sums=weights.has_own_sums,
            setup=self._setup | script_code.digests(),
            threads=torch.get_num_threads(),
            local_ranks=os.environ.get("LOCAL_WORLD_SIZE", ""),
            collectives=set_up.packed(),
        )
        if self._on_own_disks:
            where = self._folder, world, settings.listen_host
            self._writer = OwnDiskWriter(*where, launch, heading, weights.packed_width)
            if not settings.replay_log_disk:
                self._writer.delete_abandoned(self._folder, world.chip.host)
        else:
            count = blocks.ranks_in_a_block(world.group.size, self._forecast.step_bytes)
            what = launch, heading, weights.packed_width
            self._writer = blocks.writer_for(world, count, self._folder, *what)
            self._where.block_ranks = count
        self._writer.in_doubt, self._writer.share = self._in_doubt, settings.replay_log_space

    def _agree_on_reach(self, writer: LogWriter) -> None:
        """A step can be replayed only if all ranks have it, so each gives the worst one's reach.

        That travels with the next round, as of a sample or a checkpoint. Until the first one, a
        rank goes by the free space as the job began.
        """
        oldest = writer.oldest_step
        mine = [writer.room_bytes(self._free_bytes), -oldest, -oldest * writer.has_pruned, oldest]
        if self._steps == 1:
            self._note_reach(json.dumps(mine).encode())
        text = json.dumps(mine if writer.has_files else [math.inf] * len(mine)).encode()
        self._world.side_channel.shared.later(text, _least_of_each, self._note_reach)

    def _note_reach(self, text: bytes) -> None:
        least = json.loads(text)
        state, room_bytes = self._where.state, least[0] * self._world.group.size
        state.size = self._forecast.describe(room_bytes)
        state.reach_steps = self._forecast.reach_steps(room_bytes)
        # A rank or a host that is new has no older files, but it has lost none either.
        state.oldest_step, state.kept_from_step = -least[1], max(-least[2], least[3])

    def _in_doubt(self) -> list[Stretch]:
        """The steps that are still to be replayed, by the service. The writer's thread calls it."""
        feedback, first = self._world.spool.feedback(), self._first_attempt
        if feedback.attempt < first and time.monotonic() < self._began_s + _UNHEARD_S:
            return [Stretch(attempt=first - 1, through=2**32 - 1), *feedback.to_replay]
        return list(feedback.to_replay)

    def _gather(self, unfit: str, terms: Sequence[float], first: list[Any]) -> list[Any]:
        """Any rank's reason, the sums of the `terms`, and the one list that is not empty."""
        mine = json.dumps([unfit, terms, first]).encode()
        return list(json.loads(self._world.side_channel.all_reduce(mine, _merged)))

    def _add(
        self, step: _Step, gradient: Gradient, batch: Batch, added: MicroBatch, is_drawn: bool
    ) -> None:
        with self._logging():
            if gradient.has_functions and "variables" not in step.details:
                step.details["variables"] = self._variables.for_the_log(
                    gradient.snapshot, step.keep
                )
            call, rng_state = batch.pack_as_it_is(own := list[Tensor]()), dict(added.rng_state)
            generators = rng_state.pop("torch")
            step.details["micro-batches"].append(
                {
                    "call": [call, step.keep(own, are_a_batch=True)],
                    "drawn": is_drawn,
                    "function": name_of(added.function),
                    "chance": rng_state,
                    "generators": [list(generators), step.keep(list(generators.values()))],
                    "changes": step.keep_attributes(self._attributes.among(added.changes)),
                }
            )

    @contextlib.contextmanager
    def _logging(self) -> Iterator[None]:
        """An error within it, as for lack of memory, costs only a gap."""
        try:
            yield
        except Exception as error:
            self._step = None
            if self._writer:
                self._writer.gap = f"a step could not be copied: {error}"

    def _tell(self) -> None:
        if not self._notes or self._is_on_trial:
            return
        if self._writer:
            self._notes.on(self._where, self._writer, self._ranks_with_gaps)
        else:
            self._notes.off(self._why_off)


def _place_of_log(world: World, settings: TorchSettings) -> tuple[Path, bool]:
    """Its folder, and whether each host has its own."""
    if not (place := settings.replay_log_disk or settings.replay_log_folder):
        return world.folder.path / IN_RUN_FOLDER, False
    # All hosts should have the same path, and several runs may be given it.
    name = f"replay-log-{digest(world.key).hex()[:12]}"
    return Path(place).absolute() / name, not settings.replay_log_folder


def left_by_a_run(
    state: State, weights: LoggedWeights, with_gradients: bool
) -> tuple[list[Tensor], list[Tensor]]:
    """The gradients that never leave the chip, and if asked all of them."""
    unshared = (getattr(each, "main_grad", each.grad) for each in weights.unshared)
    kept = (each for each in unshared if each is not None)
    return list(map(local, kept)), list(map(local, state.gradients() if with_gradients else ()))


def scalers_of(state: State) -> list[GradScaler]:
    return [each for each in state.extra.values() if isinstance(each, GradScaler)]


def _gathers_weights_late(module: Any) -> bool:
    return bool(getattr(getattr(module, "ddp_config", None), "overlap_param_gather", False))


def _is_gathered(module: Any) -> bool:
    """As FSDP2 leaves a root after an evaluation."""
    return any(each.is_unsharded for each in internals.fsdp_groups(module))


def _scale(scaler: GradScaler, step: _Step) -> int | float:
    """The number of a tensor that has its factor, or else the factor itself."""
    scale = alone.scale_of(scaler)
    return float(scaler.get_scale()) if scale is None else step.keep([scale])


def _merged(items: list[bytes]) -> bytes:
    unfit, terms, firsts = zip(*map(json.loads, items), strict=True)
    sums = list(map(sum, zip(*terms, strict=True)))
    return json.dumps([max(unfit), sums, max(firsts, key=len)]).encode()


def _least_of_each(items: list[bytes]) -> bytes:
    return json.dumps(list(map(min, zip(*map(json.loads, items), strict=True)))).encode()


def _packed(details: dict[str, Any], tensors: list[Tensor], reading: Callable[[], Any]) -> bytes:
    with reading():
        return parcel.pack(json.dumps(details, separators=(",", ":"), default=_listed), tensors)


def _packed_late(work: Work, reading: Callable[[], Any]) -> bytes:
    with reading():
        return json.dumps(work.packed(), separators=(",", ":")).encode()


def _listed(value: Tensor | Work) -> Any:
    """A tensor is the state of a generator that the script has made."""
    return {"bytes": value.numpy().tobytes().hex()} if isinstance(value, Tensor) else value.packed()
