"""The replay log: all that it takes to repeat any one rank's gradient of any recent step, alone.

Each rank logs its slice of the weights as the step used them, its batches, buffers and random
state, the small results that it got from other ranks, and fingerprints of what it gave them. The
step's tally sums a term of each rank's record, so all other ranks' logs vouch for it. ../lookback
reads it. log_files.py has the format.
"""

import contextlib
import inspect
import json
import logging
import os
import time
import weakref
from collections.abc import Callable, Iterator
from dataclasses import dataclass, field
from functools import partial
from pathlib import Path
from typing import Any

import torch
from google.protobuf import json_format
from torch import Tensor
from torch.amp.grad_scaler import GradScaler

from replayaudit.digest import digest
from replayaudit.evidence_pb2 import LogState
from replayaudit.group.world import World
from replayaudit.record.files import write_file
from replayaudit.replayer_pb2 import LoggedAttempt
from replayaudit.torch import internals
from replayaudit.torch.capture.after_sums import AfterBuckets, AfterScatters, AfterSums
from replayaudit.torch.capture.own_sums import CHANGES_SUMS, AfterOwnSums
from replayaudit.torch.capture.transcript import Transcript
from replayaudit.torch.history import log_files
from replayaudit.torch.history.differences import Bytes
from replayaudit.torch.history.log_cost import Trial
from replayaudit.torch.history.log_files import Frame
from replayaudit.torch.history.log_writer import LogWriter, Slice
from replayaudit.torch.history.logged_weights import OWN_SUMS, LoggedWeights
from replayaudit.torch.history.own_disks import OwnDiskWriter
from replayaudit.torch.history.step_log import FRAMEWORK
from replayaudit.torch.history.variables import ScriptVariables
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
_LACKS_HOOKS = "a replay would leave out this job's hooks around the backward pass"
_TURNED_OFF = "the setting replay_log turns it off"
#: The log leaves room for so many checkpoints.
_SPARE_CHECKPOINTS = 3

log = logging.getLogger("replayaudit")


@dataclass(slots=True)
class _Step:
    """One step's record, until its gradient has passed."""

    weights: Slice
    #: The fingerprints of the weights, and those of the `tensors` that the step was given.
    held: list[Fingerprint]
    given: list[Fingerprint] = field(default_factory=list)
    #: For JSON, in which a number stands for each of the `tensors`.
    details: dict[str, Any] = field(default_factory=dict)
    tensors: list[Tensor] = field(default_factory=list)

    def keep(self, tensors: list[Tensor]) -> int:
        """Copies them, and returns the number of the first."""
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
        runner.logged_leftovers = self._variables.left
        #: The fingerprints of the tensors that logged steps have made, or a checkpoint has given,
        #: and that are still there. A replay takes any other only if another host had it too.
        self._made: set[int] | None = None
        self._folder = world.folder.path / IN_RUN_FOLDER
        if given := settings.replay_log_disk or settings.replay_log_folder:
            # Several runs may be given the same.
            name = f"replay-log-{digest(world.key).hex()[:12]}"
            self._folder = Path(given).absolute() / name
        self._writer: LogWriter | None = None
        self._discarded: LogWriter | None = None
        self._launch = self._why_off = ""
        self._has_begun = self._is_silent = bool(settings.verify)
        self._step: _Step | None = None
        #: The attempt and the reason that were last noted in the run's folder.
        self._noted = 0, ""

    def begin(self, gradient: Gradient) -> None:
        """Call it before the step's first micro-batch is added."""
        if not self._has_begun:
            self._start()
        self._runner.transcribe = self._step = None
        if not self._writer:
            return
        self._trial.begin_step(self._writer.cost_s)
        if self._writer.is_behind():
            self._writer.gap = "it fell behind the job"
            return
        with self._logging():
            state, copy = self._state, self._weights.copy_slice()
            weights = partial(_on_host, copy, _device_mark(state.device))
            packed = self._writer.pack(gradient.step, weights, len(copy), self._trial.may_keep)
            own = [local(each) for each in state.parameters.values()]
            self._step = step = _Step(packed, list(self._held.peek(own)))
            step.details = {
                "attributes": step.keep_attributes(self._attributes.take()),
                "scales": [_scale(each, step) for each in scalers_of(state)],
                "frozen": [not each.requires_grad for each in state.parameters.values()],
                "had gradients": [each.grad is not None for each in state.parameters.values()],
                "carries gradients": state.pending,
                "recomputation": self._runner.recomputation.pack(),
                "micro-batches": [],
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

    def end(self, gradient: Gradient, run: Run) -> None:
        """Call it with the run that training goes on with."""
        self._tell()
        if not self._writer:
            return
        step, self._step = self._step, None
        if step and run.transcript:
            self._write(self._writer, step, run.transcript, run)
        if self._runner.forward_only:
            self._turn_off(_NOT_DETERMINISTIC)
        elif not self._trial.is_over:
            costly = "" if self._settings.replay_log else self._trial.objection()
            unfit = NO_FUNCTION * (self._trial.steps == 1 and not gradient.has_functions)
            if self._weights.has_own_sums and self._trial.steps == 1 and run.transcript:
                unfit = unfit or CHANGES_SUMS * (run.transcript.after_sums.result() is None)
            shards = self._world.group.size // self._weights.slices
            # Only now has the optimizer made its state.
            own_bytes = sum(local(each).nbytes for each in self._state.tensors().values())
            self._writer.spare_bytes = _SPARE_CHECKPOINTS * shards * own_bytes
            self._turn_off(self._vote(unfit, costly))

    def close(self) -> None:
        """Waits for the last steps to be written, since a look back begins with them."""
        if writer := self._writer or self._discarded:
            writer.close()
        self._tell()
        self._writer, self._step, self._is_silent = None, None, True

    def _after_sums(self) -> AfterSums:
        if self._weights.has_own_sums:
            return AfterOwnSums()
        if self._weights.of_fsdp:  # Without shards, all that follows a sum has replicas.
            return AfterScatters() if self._weights.shards > 1 else AfterSums()
        return AfterBuckets(self._weights.slices, self._state.pending)

    def _write(self, writer: LogWriter, step: _Step, transcript: Transcript, run: Run) -> None:
        step.details |= {"outcome": transcript.outcome, "checks all": run.recorder.checks_all}
        step.details["shed"] = int(run.recorder.shed)
        step.details |= {"given": len(step.tensors), "answers": [], "has sums": transcript.has_sums}
        step.details["after sums"] = transcript.after_sums.result()
        made, (new, left) = self._made or set(), transcript.leftovers.tensors()
        step.details["made"] = [at for at, each in enumerate(step.given) if int(each) in made]
        self._made = new | (made & left)
        step.details["began with"] = transcript.leftovers.beginnings()
        step.details["is rerun"] = transcript.is_rerun
        step.details["partners"] = sorted(transcript.partners)
        for form, copies in transcript.answers + transcript.sums:
            step.details["answers"].append([form, len(step.tensors), len(copies)])
            step.tensors += copies
        tallied = transcript.term, run.sums["logged"], combine(step.held)
        frame = Frame(step.weights.step, 0, *tallied, 0, 0, 0, 0)
        details = partial(_packed, step.details, step.tensors, _device_mark(self._state.device))
        writer.write(step.weights, frame, details, sum(each.nbytes for each in step.tensors))
        self._trial.add(transcript.cost_s + transcript.after_sums.cost_s, transcript.read_bytes)

    def _start(self) -> None:
        world, settings, unfit, costly = self._world, self._settings, "", ""
        self._has_begun = True
        if not settings.replay_log:
            unfit = _TURNED_OFF
        elif not self._runner.deterministic:
            unfit = "this job is not deterministic"
        elif self._setup.get(FRAMEWORK, FRAMEWORKS[0]) not in FRAMEWORKS:
            unfit = OTHER_FRAMEWORK
        elif not settings.reruns:
            unfit = NO_FUNCTION
        elif any(map(_gathers_weights_late, self._state.modules)):
            unfit = "looking back does not support Megatron's overlap_param_gather"
        elif self._runner.lacks_hooks:
            unfit = _LACKS_HOOKS
        else:
            own_sums = self._setup.get(FRAMEWORK) == _MEGATRON
            replicas = sorted(self._runner.pairing.peers) if own_sums else []
            try:
                self._weights = weights = LoggedWeights(self._state, replicas)
                unfit = OWN_SUMS * (weights.peers != self._runner.pairing.peers)
                self._trial = Trial(weights.slice_bytes, self._state.device.type != "cpu")
                costly = "" if settings.replay_log else self._trial.objection()
            except ValueError as error:
                unfit = str(error)
        self._why_off = self._vote(unfit, costly)
        if not self._why_off:
            drawn = world.side_channel.all_reduce(os.urandom(8) if world.rank == 0 else b"")
            self._launch = f"{world.lineage.attempt}-{drawn.hex()}"
            heading = log_files.heading_of(
                chip=json_format.MessageToDict(world.chip),
                places=weights.places,
                layout=weights.layout,
                has_own_sums=weights.has_own_sums,
                setup=self._setup,
                threads=torch.get_num_threads(),
                local_ranks=os.environ.get("LOCAL_WORLD_SIZE", ""),
            )
            if settings.replay_log_disk:
                where = self._folder, world, settings.listen_host
                self._writer = OwnDiskWriter(*where, self._launch, heading, weights.width)
            else:
                who = world.key, self._launch, world.rank, world.group.size
                self._writer = LogWriter(self._folder, *who, heading, weights.width)
        self._tell()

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
                    "call": [call, step.keep(own)],
                    "drawn": is_drawn,
                    "function": name_of(added.function),
                    "chance": rng_state,
                    "generators": [list(generators), step.keep(list(generators.values()))],
                    "changes": step.keep_attributes(self._attributes.among(added.changes)),
                }
            )

    @contextlib.contextmanager
    def _logging(self) -> Iterator[None]:
        """Times the work within it. An error there, as for lack of memory, costs only a gap."""
        began_s = time.thread_time()
        try:
            yield
        except Exception as error:
            self._step = None
            if self._writer:
                self._writer.gap = f"a step could not be copied: {error}"
        self._trial.add(time.thread_time() - began_s)

    def _vote(self, unfit: str, costly: str) -> str:
        """Why the log must be off, or "". One slow chip cannot turn it off: that takes most."""
        mine = json.dumps([unfit, costly, bool(costly)]).encode()
        unfit, costly, votes = json.loads(self._world.side_channel.all_reduce(mine, _count))
        return str(unfit or costly * (2 * votes > self._world.group.size))

    def _turn_off(self, reason: str) -> None:
        if reason and self._writer:
            self._writer.discard()
            self._discarded = self._writer
            self._writer, self._why_off, self._launch = None, reason, ""
            self._runner.transcribe = None
            self._tell()

    def _tell(self) -> None:
        """Keeps up what the job's reports say of the log, and the note of each attempt."""
        if self._is_silent or not self._has_begun:
            return
        world, writer = self._world, self._writer
        reason = self._why_off or (writer.problem() if writer else "")
        reason = reason.encode(errors="replace")[:500].decode(errors="ignore")
        oldest = writer.oldest_step if writer else 0
        world.spool.log_state = state = LogState(on=bool(writer), reason=reason, oldest_step=oldest)
        if (world.lineage.attempt, reason) == self._noted:
            return
        is_asked_for = self._settings.replay_log and world.rank == 0
        if reason != self._noted[1] and (writer or is_asked_for):
            what = f"{world.chip.name}'s replay log" if writer else "the replay log is off"
            log.warning("replayaudit: %s: %s", what, reason)
        # Repairs may have begun several attempts since.
        since = self._noted[0] or world.lineage.attempt
        attempts = [each.attempt for each in world.lineage.ancestors if each.attempt > since]
        self._noted = world.lineage.attempt, reason
        if world.rank == 0:
            note = LoggedAttempt(state=state, chips=world.roster.chips, launch=self._launch)
            if writer:
                note.log_folder, note.stretch_steps = str(self._folder), log_files.STRETCH_STEPS
                note.on_own_disks = bool(self._settings.replay_log_disk)
            with contextlib.suppress(OSError):
                for attempt in *attempts, world.lineage.attempt:
                    (path := note_path(world.folder.path, attempt)).parent.mkdir(exist_ok=True)
                    write_file(path, json_format.MessageToJson(note).encode())


def note_path(run_folder: Path, attempt: int) -> Path:
    """Where an attempt's `LoggedAttempt` is."""
    return run_folder / "logged" / f"{attempt}.json"


def left_by_a_run(
    state: State, weights: LoggedWeights, with_gradients: bool
) -> tuple[list[Tensor], list[Tensor]]:
    """The gradients that never leave the chip, and if asked all of them."""
    unshared = (getattr(each, "main_grad", each.grad) for each in weights.unshared)
    kept = (each for each in unshared if each is not None)
    return list(map(local, kept)), list(map(local, state.gradients() if with_gradients else ()))


def name_of(function: Any) -> str:
    """Tells the functions of a script apart."""
    code = getattr(inspect.unwrap(getattr(function, "func", function)), "__code__", None)
    return f"{code.co_qualname}:{code.co_firstlineno}" if code else type(function).__qualname__


def scalers_of(state: State) -> list[GradScaler]:
    return [each for each in state.extra.values() if isinstance(each, GradScaler)]


def _gathers_weights_late(module: Any) -> bool:
    return bool(getattr(getattr(module, "ddp_config", None), "overlap_param_gather", False))


def _scale(scaler: GradScaler, step: _Step) -> int | float:
    """The number of a tensor that has its factor, or else the factor itself."""
    scale = alone.scale_of(scaler)
    return float(scaler.get_scale()) if scale is None else step.keep([scale])


def _count(items: list[bytes]) -> bytes:
    unfit, costly, votes = zip(*map(json.loads, items), strict=True)
    return json.dumps([max(unfit), max(costly), sum(votes)]).encode()


def _device_mark(device: torch.device) -> Callable[[], Any]:
    """Gives what another thread enters to read all that the device has been told to copy so far."""
    if device.type != "cuda":
        return contextlib.nullcontext
    cuda: Any = torch.cuda
    (event := cuda.Event(blocking=True)).record()

    def reading() -> Any:
        event.synchronize()
        return cuda.stream(cuda.Stream(device))  # On the job's stream a copy would hold it up.

    return reading


def _on_host(copy: Tensor, reading: Callable[[], Any]) -> Bytes:
    with reading(), internals.unwatched():
        return copy.numpy()


def _packed(details: dict[str, Any], tensors: list[Tensor], reading: Callable[[], Any]) -> bytes:
    with reading():
        return parcel.pack(json.dumps(details, separators=(",", ":"), default=_listed), tensors)


def _listed(state: Tensor) -> Any:
    """For the state of a generator that the script has made."""
    return {"bytes": state.numpy().tobytes().hex()}
