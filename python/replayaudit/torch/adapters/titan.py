"""Audits TorchTitan's `Trainer`, with data, tensor, context, pipeline and expert parallelism."""

import contextlib
import copy
import functools
import logging
from collections.abc import Callable, Iterator, Mapping
from pathlib import Path
from typing import Any, NamedTuple
from unittest import mock

import torch
from torch.distributed.checkpoint.api import CheckpointException
from torchtitan.components.checkpointer import CheckpointManager
from torchtitan.distributed.pipeline_parallel import prepare_pipeline_schedule_for_cuda_graph
from torchtitan.tools import filesystem
from torchtitan.trainer import Trainer
from torchtitan.training_engine import TrainingEngine

from replayaudit.manager import StoppedError
from replayaudit.paths import url_among
from replayaudit.torch import adapters
from replayaudit.torch.adapters import reporters
from replayaudit.torch.adapters.driven import audit_for
from replayaudit.torch.capture.collectives import note_shared_batch
from replayaudit.torch.checkpoint import ownership
from replayaudit.torch.checkpoint.foreign import Framework
from replayaudit.torch.history.scores import reported_by
from replayaudit.torch.history.step_log import StepLog
from replayaudit.torch.kernels.operator import is_deterministic
from replayaudit.torch.replay.arguments import Plan
from replayaudit.torch.state.formats import Distributed

#: The parts of a checkpoint that advance as a step draws its batches, before its update.
_POSITION = "dataloader", "train_state"
#: Modules that send activations without PyTorch's collectives. The audit would not see those
#: messages, and might blame a chip for a wrong value that it was sent.
_OWN_TRANSPORT = {
    *("AsyncColumnParallelLinear", "AsyncRowParallelLinear", "DistMoeRoutedExperts"),
    *("DeepEPTokenDispatcher", "HybridEPTokenDispatcher"),
}
#: Beside the checkpoints: a whole one for a last step whose own has only the weights.
_WHOLE = "replayaudit-whole"
#: A key of `StepLog.setup`. A run without it keeps its way, since its batches have other digests.
_MASKS_IN_STEP = "block masks are made within the step"


def install(**options: Any) -> None:
    """Audits every later call of `Trainer.train`. `options` go to `FrameworkAudit`."""
    train = Trainer.train

    @functools.wraps(train)
    def audited(trainer: Any) -> None:
        adapter = AuditedTitan(trainer, options)
        with adapter.wrapping():
            train(trainer)
            if adapter.audit.verifying:  # `train` has swallowed the audit's own SystemExit.
                raise SystemExit(0)
            adapter.export_if_killed_before()
            adapter.finish()

    Trainer.train = audited


class _Batch(NamedTuple):
    """Stands for a `TrainingMicrobatch`. Preprocessing takes its inputs apart."""

    inputs: dict[str, Any]

    def to_input_dict(self, *_: Any, **__: Any) -> dict[str, Any]:
        return dict(self.inputs)


class AuditedTitan(Framework):
    """Audits one call of `Trainer.train`.

    It wraps methods of the trainer's objects with its own of the same names, which get the original
    as their first argument.
    """

    may_end_unannounced = False
    verifiable, reads_in_background, saves_random_state = True, True, False
    compared_files = ".metadata", "*.distcp"

    def __init__(self, trainer: Any, options: dict[str, Any]) -> None:
        self._trainer, self._engine, self._config = trainer, trainer.engine, trainer.config
        self._checkpointer: Any = getattr(self._engine, "checkpointer", None)
        self.guessed_folder = not adapters.chosen_folder(options)
        options = adapters.with_defaults(options, self._config.dump_folder)
        if self._checkpointer and "dataloader" in self._checkpointer.exclude_from_loading:
            options = {"check_data": False} | options  # The user has asked for other data.
        self._folder = Path(options["folder"])
        self.audit = audit_for(self, self._engine.device, options)
        self._position: dict[str, Any] = {}
        self._weights_from: list[str] = []
        self._finished = self._resumed_whole = self._masks_in_step = False
        # A mesh over all ranks uses the default group, which does not say what it is for.
        if (split := self._engine.parallelism_context).cp_enabled:
            note_shared_batch(split.get_mesh("cp").get_group())

    @contextlib.contextmanager
    def wrapping(self) -> Iterator[None]:
        wrapped = [
            (self._engine, "load_checkpoint"),
            (self._trainer, "train_step"),
            (self._engine, "_preprocess_microbatch_groups"),
            (self._engine, "_run_forward_backward"),
            (self._engine, "optim_step"),
            (self._trainer.metrics_processor, "log"),
        ]
        if self._checkpointer:
            wrapped.append((self._checkpointer, "save"))
            if self._checkpointer.keep_latest_k > 0:
                wrapped.append((self._checkpointer.purge_queue, "put"))
        with contextlib.ExitStack() as stack:
            stack.callback(self.audit.close)
            stack.enter_context(reported_by(lambda: reporters.of_titan(self._trainer)))
            self.audit.refuse(self._unsupported())
            for owner, name in wrapped if not self.audit.failure else ():
                wrapper = functools.partial(getattr(self, name), getattr(owner, name))
                stack.enter_context(mock.patch.object(owner, name, wrapper))
            try:
                yield
            except StoppedError:
                self._await_save()
                raise

    def finish(self) -> None:
        if not self._finished:
            self._finished = True
            self.audit.finish()

    def contents(self) -> Mapping[str, Any]:
        states = self._checkpointer._flattened_model_states_sd()
        return {k: v.state_dict() if hasattr(v, "state_dict") else v for k, v in states.items()}

    def read(self, path: Path, rank: int) -> Mapping[str, Any]:
        return Distributed(path)

    def plan(self) -> Plan:
        sizes = "num_tokens_per_microbatch_per_dp_rank", "num_tokens_per_train_step"
        training = self._config.training
        return Plan(options={n: getattr(training, n) for n in (*sizes, "max_context_length")})

    def saves_in(self) -> list[Path]:
        return [Path(self._checkpointer.folder)] if self._checkpointer else []

    def rescue(self) -> None:
        checkpointer = self._checkpointer
        if checkpointer and not checkpointer.load_only:
            self._await_save()
            due = mock.patch.object(checkpointer, "interval", 1)
            with due, mock.patch.dict(checkpointer.states, self._position):
                checkpointer.save(self._position["train_state"]["step"])
            self._await_save()

    def _await_save(self) -> None:
        """TorchTitan would raise the last save's error, in place of a rescue or the audit's stop.

        The read-back reports that error.
        """
        if self._checkpointer:
            with contextlib.suppress(Exception, CheckpointException):
                self._checkpointer.maybe_wait_for_saving()

    def _unsupported(self) -> str:
        engine, config, checkpointer = self._engine, self._config, self._checkpointer
        if type(engine) is not TrainingEngine:
            return f"TorchTitan's {type(engine).__name__} cannot be audited; use TrainingEngine"
        if engine._forward_backward_cuda_graph_enabled or config.optim.enable_cuda_graph:
            return "a CUDA graph hides its operators; set training.disable_cuda_graphs = True"
        if config.training.preprocess_microbatch_groups_lazily:
            return "a step is run again; turn off training.preprocess_microbatch_groups_lazily"
        if config.training.enable_cpu_offload or config.optim.ema or config.sdc_replayer:
            return "turn off training.enable_cpu_offload, optim.ema and sdc_replayer"
        kinds = self._kinds_of_modules()
        if hidden := kinds & _OWN_TRANSPORT:
            return f"{min(hidden)} hides its messages; remove the transform that adds it"
        if "FlexInnerAttention" in kinds and is_deterministic() and not config.debug.deterministic:
            return (
                "its FlexAttention picks kernels by timing, so no proof could pass. Set "
                "debug.deterministic, or else REPLAYAUDIT_DETERMINISTIC=0"
            )
        if checkpointer and type(checkpointer) is not CheckpointManager:
            return "only the default CheckpointManager's checkpoints can be certified"
        if not checkpointer:
            return ""
        whole = not checkpointer.initial_load_model_only and checkpointer.initial_load_path
        return url_among(folder=checkpointer.folder, initial_load_path=whole)

    def _kinds_of_modules(self) -> set[str]:
        modules = (each for part in self._engine.model_parts for each in part.modules())
        return {kind.__name__ for each in modules for kind in type(each).__mro__}

    def _path(self, step: int) -> Path:
        return Path(self._checkpointer._create_checkpoint_id(step))

    def load_checkpoint(self, load: Callable[[], bool]) -> bool:
        engine, checkpointer = self._engine, self._checkpointer
        self._masks_in_step = self.audit.any_rank("FlexInnerAttention" in self._kinds_of_modules())
        loaded = self._resume() if checkpointer else load()
        self.restart_rules = (_MASKS_IN_STEP,) * self._masks_in_step
        if checkpointer:  # Or saving would add state, unchecked, for weights without a gradient.
            engine.optim.optimizers.state_dict()
        state = engine.model_parts, engine.optim.optimizers, engine.num_completed_steps
        self.audit.start(*state, weights_from=self._weights_from)
        self._note_position()
        return loaded

    def _resume(self) -> bool:
        """TorchTitan names a checkpoint by its step, and takes -1 for the newest.

        If it finds none, it loads `initial_load_path`: all of it, or only the weights.
        """
        checkpointer, asked = self._checkpointer, self._config.checkpointer.load_step
        newest = asked == -1
        asked = checkpointer._find_load_step() if newest else asked
        initial = checkpointer.initial_load_path
        whole = (
            Path(initial).resolve()
            if initial and not checkpointer.initial_load_model_only
            else None
        )
        path = self.audit.resume_point(self._path(asked) if asked >= 0 else whole, newest)
        if self._masks_in_step:
            self._masks_in_step = not self.audit.any_rank(self._made_masks_before_steps(path))
        self._resumed_whole = bool(path and path.parent.name == _WHOLE)
        if not (path or whole):
            assets = checkpointer.initial_load_in_hf and self._config.hf_assets_path
            self._weights_from = [initial or assets] if initial or assets else []
        step = checkpointer._parse_step(path.name) if path and path != whole else -1
        self.audit.refuse(f"{path} is not named as TorchTitan's checkpoints are" * (step is None))
        folder = str(path.parent) if path else checkpointer.folder
        with mock.patch.multiple(checkpointer, folder=folder, _find_load_step=lambda: -1):
            return bool(checkpointer.load(step=step))

    def _made_masks_before_steps(self, resumed: Path | None) -> bool:
        run = self.audit.log_of_next_step
        if resumed and not (self.audit.verifying or torch.distributed.get_rank()):
            with contextlib.suppress(OSError, ValueError, KeyError):
                saved = ownership.lineage_in(ownership.manifest_of(resumed))
                name = f"attempt-{saved.attempt}-step-{saved.step}"
                run = StepLog.read(self._folder, name, 0)
        return bool(run and _MASKS_IN_STEP not in run.setup)

    def _note_position(self) -> None:
        """Copies the data loader's state between steps, in case a rescue checkpoint needs it."""
        if self._checkpointer:
            states = self._checkpointer.states
            self._position = {name: copy.deepcopy(states[name].state_dict()) for name in _POSITION}

    def train_step(self, step: Callable[[Any], None], batches: Any) -> None:
        self.audit.begin_step()
        step(batches)

    def _preprocess_microbatch_groups(
        self, prepare: Callable[..., Any], groups: Any, global_routing_token_counts: Any
    ) -> Any:
        """Puts it off until the step if it makes a block mask, which is too large to be logged."""
        if not self._masks_in_step:
            return prepare(groups, global_routing_token_counts=global_routing_token_counts)
        engine, tokens = self._engine, self._config.training.num_tokens_per_microbatch_per_dp_rank
        engine.ntokens_seen += sum(map(len, groups)) * (tokens // engine.parallelism_context.cp)
        inputs = [
            [each.to_input_dict(engine.device, non_blocking=True) for each in g] for g in groups
        ]
        return {"inputs": inputs, "routed": global_routing_token_counts}

    def _prepared(self, groups: Any) -> Any:
        """Does what was put off, if anything. A replayer may be given either form."""
        if not isinstance(groups, dict):
            return groups
        engine, routed = self._engine, groups["routed"]
        prepare = functools.partial(
            engine._preprocess_microbatch_group, global_routing_token_counts=routed
        )
        with mock.patch.object(engine, "ntokens_seen", 0):
            return [prepare(list(map(_Batch, each))) for each in groups["inputs"]]

    def _run_forward_backward(self, run: Callable[..., Any], groups: Any, tokens: Any) -> Any:
        """Runs all of a step's micro-batches.

        It is safe to repeat: TorchTitan's own replayer does.
        """
        if self._engine.parallelism_context.pp_enabled:
            first = (
                groups | {"inputs": [groups["inputs"][0][:1]]} if self._masks_in_step else groups
            )
            self._learn_shapes(self._prepared(first)[0], tokens)

        def micro_batch(groups: Any, tokens: Any) -> Any:
            return run(self._prepared(groups), tokens)

        result = self.audit.micro_batch(micro_batch, groups, tokens)
        repaired = self.audit.end_gradient()
        return repaired[0] if repaired else result

    def _learn_shapes(self, group: Any, tokens: Any) -> None:
        """Has a pipeline make the trial run that it needs at its start, and after a validation.

        Within the step that run would be in the claim, and no replay would match it.
        """
        args, kwargs, target, for_loss = (each and each[0] for each in group)
        with self._engine.parallelism_context.activate_spmd():
            prepare_pipeline_schedule_for_cuda_graph(
                self._engine.pp_schedule,
                args=args or (),
                kwargs=kwargs,
                target=target,
                loss_kwargs=for_loss | {"global_loss_token_counts": tokens},
            )

    def optim_step(self, step: Callable[[], Any]) -> Any:
        norm = step()
        self.audit.end_step()
        self._note_position()
        return norm

    def log(self, log: Callable[..., None], *args: Any, extra_metrics: Any = None) -> None:
        log(*args, extra_metrics=(extra_metrics or {}) | self.audit.metrics())

    def save(self, save: Callable[..., bool], step: int, last_step: bool = False) -> bool:
        checkpointer = self._checkpointer
        if not checkpointer._should_save(step, last_step):
            return False
        if last_step and checkpointer.last_save_model_only:
            if not (self.audit.report_only or self._finished):
                self._save_whole(save, step)
            # No job can resume from weights alone, so they get no certificate. They are written
            # only once the last update has been checked.
            self.finish()
            self.audit.make_room(self._path(step))
            saved = save(step, last_step)
            self.audit.note_weights(self._path(step))
            return saved
        with self.audit.saving(self._path(step)) as pending:
            saved = not self.audit.verifying and save(step, last_step)
            checkpointer.maybe_wait_for_staging()  # A rerun or a repair may write what it copies.
            pending.future = checkpointer.save_future
        return saved

    def _save_whole(self, save: Callable[..., bool], step: int) -> None:
        """Only a checkpoint lets a proof or a look back reach the final model's last steps."""
        aside = str(self._path(step).with_name(_WHOLE))
        with mock.patch.multiple(
            self._checkpointer, folder=aside, last_save_model_only=False, last_save_in_hf=False
        ):
            try:
                self.save(save, step, last_step=True)
            except CheckpointException as error:  # All ranks get it. The weights may still fit.
                logging.getLogger("replayaudit").error("the last step gets no grade: %r", error)

    def export_if_killed_before(self) -> None:
        """TorchTitan saves nothing if it resumes at its end, but the weights may be missing."""
        step = self._engine.num_completed_steps
        is_due = self._resumed_whole and not self._finished and step == self._config.training.steps
        if is_due and self._checkpointer.last_save_model_only:
            self.finish()
            self._checkpointer.save(step, last_step=True)

    def put(self, delete_later: Callable[[str | None], None], path: str | None) -> None:
        """All that TorchTitan deletes goes through this queue, also what it takes for abandoned."""
        if path is None:  # It ends the thread that deletes.
            delete_later(path)
        elif self.audit.protects(path):
            return
        elif self._checkpointer._parse_step(Path(path).name) > self._engine.num_completed_steps:
            filesystem.rmtree(path)  # This job may write there before the thread has got to it.
        else:
            delete_later(path)
