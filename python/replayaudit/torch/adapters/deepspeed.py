"""Audits a DeepSpeed engine under ZeRO 1, 2 or 3.

The loop belongs to the script, and the engine sees only `forward`, `backward` and `step`. So a step
cannot be run again or repaired, and the script must resume by itself, with `load_checkpoint`.
"""

import atexit
import contextlib
import functools
import importlib
import inspect
from collections.abc import Callable, Mapping, Sequence
from itertools import chain
from pathlib import Path
from typing import Any
from unittest import mock

import torch
from torch import nn

from replayaudit.paths import url_among
from replayaudit.record.files import files_in, same_place, write_file
from replayaudit.record.folder import RunFolder
from replayaudit.torch import adapters
from replayaudit.torch.adapters.driven import Driven, audit_for
from replayaudit.torch.adapters.sparing import spare_needed_saves
from replayaudit.torch.checkpoint import ownership
from replayaudit.torch.checkpoint.foreign import Framework, Pending
from replayaudit.torch.internals import unwatched
from replayaudit.torch.preflight import SetupError
from replayaudit.torch.provenance import exports
from replayaudit.torch.replay.arguments import Plan
from replayaudit.torch.settings import is_report_only
from replayaudit.torch.state.formats import read_torch
from replayaudit.torch.state.training import fingerprint_of

#: The engine does not know where the script will save, so a run is known by the folder that it
#: loads. This file in the audit's folder says that a job saved in another. The next job that loads
#: from there may then be a restart, or another experiment.
_SAVED_ELSEWHERE = "saved-elsewhere"
_WHICH_RUN = (
    "an earlier job loaded from {} too, and saved in another folder. For a new experiment, set "
    "REPLAYAUDIT_FOLDER to a folder of its own. To go on with the earlier one, set it to {}"
)
#: The arguments of `load_checkpoint` that leave nothing out.
_FOR_ALL_LOADS = "load_module_strict", "custom_load_fn"
#: The classes in DeepSpeed's checkpoints, by module.
_SAVED = {
    "deepspeed.runtime.fp16.loss_scaler": ("LossScaler", "DynamicLossScaler", "LossScaleConfig"),
    "deepspeed.runtime.zero.config": ("ZeroStageEnum",),
    "deepspeed.utils.tensor_fragment": ("fragment_address",),
}


def install(**options: Any) -> None:
    """Audits every engine that is made from now on. `options` go to `FrameworkAudit`."""
    base = importlib.import_module("deepspeed.runtime.engine").DeepSpeedEngine
    make = base.__init__

    @functools.wraps(make)
    def audited(engine: Any, *args: Any, **kwargs: Any) -> None:
        make(engine, *args, **kwargs)
        if engine.basic_optimizer:  # or it only infers, as a reference model does
            adapter = AuditedEngine(engine, options)
            for name in adapter.wrapped:
                setattr(engine, name, functools.partial(adapter.call, name, getattr(engine, name)))

    base.__init__ = audited


class _Masters(torch.optim.Optimizer):
    """A dummy optimizer that shows the audit this rank's float32 weights and their optimizer state.

    It leaves out ZeRO's scratch space. It also marks the true end of the update: ZeRO gathers the
    new weights after its inner optimizer has stepped, and this one's empty `step` comes last.
    """

    def __init__(self, engine: Any) -> None:
        zero = engine.optimizer
        if engine.zero_optimization_partition_weights():
            super().__init__(zero.fp32_partitioned_groups_flat, {})
        elif _sums_in_float32(engine):
            super().__init__(zero.fp32_groups_flat_partition, {})
        else:
            super().__init__(zero.single_partition_of_fp32_groups, {})
        self.state, self.defaults = zero.optimizer.state, zero.optimizer.defaults

    def step(self, closure: Any = None) -> None:  # type: ignore[override]
        pass


class AuditedEngine(Framework):
    """Wraps the engine's methods in `wrapped`.

    Each wrapper gets the original as its first argument.
    """

    audit: Driven
    wrapped: Sequence[str] = (
        *("forward", "step", "load_checkpoint", "save_checkpoint", "save_16bit_model"),
    )
    verifiable, saves_random_state = True, False
    compared_files = "*mp_rank_*_model_states.pt", "*mp_rank_*_optim_states.pt"

    def __init__(self, engine: Any, options: dict[str, Any]) -> None:
        self._engine, self._options = engine, options
        self._client_state: dict[str, Any] = {}
        self._started = self._in_step = False
        #: The folder that the script loads from, if the run is known by nothing else.
        self._home: Path | None = None

    def contents(self) -> Mapping[str, Any]:
        engine, scheduler = self._engine, self._engine.lr_scheduler
        whole = not engine.zero_optimization_partition_weights()
        weights, frozen = engine.module.named_parameters() if whole else (), self._without_masters()
        return {
            "global_steps": engine.global_steps,
            "module": {name: each for name, each in weights if name not in frozen},
            "lr_scheduler": scheduler and scheduler.state_dict(),
            "optimizer_state_dict": engine.optimizer.state_dict(),
        }

    def read(self, path: Path, rank: int) -> Mapping[str, Any]:
        engine, folder, tag = self._engine, str(path.parent), path.name
        files = (
            engine._get_ckpt_name(folder, tag, pp_placeholder=rank),
            engine._get_rank_zero_ckpt_name(folder, tag, 0, rank, engine.bfloat16_enabled()),
        )
        model, optimizer = (read_torch(Path(file), _classes()) for file in files)
        # Both files have these, and `client_state` may replace the model's.
        own = {name: model[name] for name in ("ds_config", "ds_version") if name in model}
        found: dict[str, Any] = model | optimizer | own
        return found | {"universal_checkpoint_info": {}}  # It is only about the format.

    def remainder(self) -> Mapping[str, Any]:
        engine = self._engine
        module = engine.module_state_dict()
        if engine.zero_optimization_partition_weights():  # The file has placeholders for weights.
            weights = engine.module.named_parameters(remove_duplicate=False)
            module |= {name: torch.empty(0) for name, _ in weights}
        saved = engine._common_checkpoint_state(module, True, True)
        return saved | self._client_state if engine.save_non_zero_checkpoint else {}

    def plan(self) -> Plan:
        names = "train_micro_batch_size_per_gpu", "gradient_accumulation_steps", "gradient_clipping"
        options = {name: getattr(self._engine, name)() for name in names}
        return Plan(schedulers=[self._engine.lr_scheduler], options=options)

    def derived(self, name: str) -> bool:
        """ZeRO 1 and 2 save their master weights without the padding."""
        return name.startswith("optimizer.master.")

    def state_dict(self) -> dict[str, Any]:
        """Shows the audit, as `extra`, the other tensors that it must track.

        Those are DeepSpeed's own gradients, and under ZeRO 3 the buffers and the weights that stay
        gathered.
        """
        engine = self._engine
        sums = "fp32_groups_gradients_flat" if _sums_in_float32(engine) else "averaged_gradients"
        held = [getattr(engine.optimizer, sums)] if self._in_step else []
        if engine.zero_optimization_partition_weights():
            held += [engine.optimizer.grad_partitions_flat_buffer] if self._in_step else []
            held += [each.data for each in engine.optimizer.persistent_parameters]
            held += engine.module.buffers()
        return {"held": held}

    def call(self, name: str, original: Callable[..., Any], /, *args: Any, **kwargs: Any) -> Any:
        """Calls the wrapper of that name, unless a report-only job has to do without the audit."""
        if name == "load_checkpoint" and not self._started:
            return self.load_checkpoint(original, *args, **kwargs)
        if name != "forward" or torch.is_grad_enabled():
            self.start()
            if hasattr(self, "_masters"):
                return getattr(self, name)(original, *args, **kwargs)
        return original(*args, **kwargs)

    def forward(self, forward: Callable[..., Any], *args: Any, **kwargs: Any) -> Any:
        if not self._in_step:
            self.audit.begin_step()
            self._in_step = True
        self.audit.begin_gradient(args, kwargs)
        return forward(*args, **kwargs)

    def step(self, step: Callable[..., None], *args: Any, **kwargs: Any) -> None:
        if not self._engine.is_gradient_accumulation_boundary():
            return step(*args, **kwargs)
        self.audit.end_gradient()
        step(*args, **kwargs)
        self._in_step = False
        self._masters.step()
        self.audit.end_step()
        if (engine := self._engine).monitor.enabled and engine.global_rank == 0:
            figures = self.audit.metrics().items()
            engine.monitor.write_events([(k, v, engine.global_samples) for k, v in figures])

    def load_checkpoint(
        self, load: Callable[..., Any], load_dir: Any, tag: Any = None, *args: Any, **kwargs: Any
    ) -> Any:
        if self._started:
            self.audit.refuse("load the checkpoint once, before the first step")
            return load(load_dir, tag, *args, **kwargs)
        self._make_audit(load_dir)
        self.audit.refuse(url_among(load_dir=load_dir))
        if not adapters.chosen_folder(self._options):
            self._home = Path(load_dir).resolve()
            mixed = (self._folder / _SAVED_ELSEWHERE).exists() and not self.audit.verifying
            self.audit.refuse(_WHICH_RUN.format(load_dir, self._folder) if mixed else "")
        universal = self._engine.load_universal_checkpoint()
        latest = Path(load_dir) / ("latest_universal" if universal else "latest")
        newest = latest.read_text().strip() if latest.is_file() else None
        asked = newest if tag is None else str(tag)
        path = self.audit.resume_point(asked and Path(load_dir) / asked, tag is None)
        self.audit.refuse(f"load_universal needs {latest}" * (universal and not (asked or path)))
        loaded: Any = None, None
        if path and asked and self._has_left_its_base(Path(load_dir) / asked, path):
            call = inspect.signature(load).bind(load_dir, tag, *args, **kwargs).arguments
            args, kwargs = (), {name: each for name, each in call.items() if name in _FOR_ALL_LOADS}
        if path:  # What the run itself has saved is in the ordinary format.
            universal = universal and not files_in(path, "*zero_pp_rank_*_optim_states.pt")
            with mock.patch.object(self._engine, "load_universal_checkpoint", lambda: universal):
                loaded = load(str(path.parent), path.name, *args, **kwargs)
        self.start()
        return loaded

    def _has_left_its_base(self, asked: Path, path: Path) -> bool:
        """What the script leaves out of its base, a restart must not leave out of its own save."""
        origin = RunFolder(self._folder).origin()
        is_own = path.resolve() != asked.resolve() and ownership.is_audited(path)
        return bool(origin and same_place(origin[1], asked) and is_own)

    def save_checkpoint(
        self, save: Callable[..., Any], save_dir: Any, tag: Any = None, *args: Any, **kwargs: Any
    ) -> Any:
        name = f"global_step{self._engine.global_steps}" if tag is None else str(tag)
        self._client_state = dict(args[0] if args else kwargs.get("client_state", {}))
        elsewhere = self._home and Path(save_dir).resolve() != self._home
        if elsewhere and self._engine.global_rank == 0 and not self.audit.verifying:
            with contextlib.suppress(OSError) if self.audit.failure else contextlib.nullcontext():
                write_file(self._folder / _SAVED_ELSEWHERE, b"")
        with self.audit.saving(Path(save_dir) / name) as pending:
            call = inspect.signature(save).bind(save_dir, tag, *args, **kwargs).arguments
            self.expect_the_rest(pending, with_frozen=not call.get("exclude_frozen_parameters"))
            return self.audit.verifying or save(save_dir, tag, *args, **kwargs)

    def save_16bit_model(
        self, save: Callable[..., Any], save_dir: Any, *args: Any, **kwargs: Any
    ) -> Any:
        file = Path(save_dir, (*args, kwargs.get("save_filename", "pytorch_model.bin"))[0])
        job = exports.job_with(self._engine.module.parameters())
        with job.noting(file.parent) if job else contextlib.nullcontext():
            saved = save(save_dir, *args, **kwargs)
        if saved and self._engine.global_rank == 0 and file not in exports.weights_in(file.parent):
            self.audit.note_weights(file)
        return saved

    def expect_the_rest(self, pending: Pending, with_frozen: bool) -> None:
        """Adds what depends on the arguments of a save."""
        if pending.expected and self._engine.save_non_zero_checkpoint:
            if not with_frozen and (lost := self._frozen().items() - self._at_start.items()):
                pending.problem = f"{min(lost)[0]} has changed, and the script does not save it"
            more = self._also_written(with_frozen)
            pending.expect_too(more, self._engine.global_rank, _classes())

    def _without_masters(self) -> dict[str, Any]:
        """The weights that are not trained, and so may be left out of a checkpoint."""
        zero, sharded = self._engine.optimizer, self._engine.zero_optimization_partition_weights()
        groups = "bf16_groups" if _sums_in_float32(self._engine) else "bit16_groups"
        trained = set(map(id, chain(*getattr(zero, "fp16_groups" if sharded else groups))))
        return {n: p for n, p in self._engine.module.named_parameters() if id(p) not in trained}

    def _frozen(self) -> dict[str, int]:
        """Fingerprints this rank's part of each of those."""
        parts = {n: getattr(p, "ds_tensor", p) for n, p in self._without_masters().items()}
        with unwatched():
            return {name: fingerprint_of(each) for name, each in parts.items()}

    def _also_written(self, with_frozen: bool) -> dict[str, Any]:
        """What a rank puts in the model's file besides `contents`. Its buffers may be its own."""
        engine, module = self._engine, self._engine.module
        buffers = dict(module.named_buffers(remove_duplicate=False))
        more: dict[str, Any] = {n: getattr(engine, n) for n in ("global_samples", "skipped_steps")}
        more["module"] = {n: each for n, each in module.state_dict().items() if n in buffers}
        if with_frozen and not engine.zero_optimization_partition_weights():
            more["module"] |= self._without_masters()
        if with_frozen and engine.zero_optimization_partition_gradients():
            fragments = engine._get_zero_frozen_param_attributes(engine._get_param_fragment_func)
            more["frozen_param_fragments"] = fragments
        return more | self._client_state

    def _make_audit(self, checkpoints: Any) -> None:
        options = adapters.with_defaults(self._options, checkpoints)
        self._folder = Path(options["folder"]).absolute()
        self.audit = audit_for(self, self._engine.device, options)
        atexit.register(self.audit.close)
        spare_needed_saves(self.audit, self._folder)
        self.audit.refuse(self.unsupported())

    def start(self) -> None:
        if not self._started:
            self._started, engine = True, self._engine
            if not hasattr(self, "audit"):
                if is_report_only(self._options) and not adapters.chosen_folder(self._options):
                    return  # Its first update says that it is unaudited.
                self._make_audit(self._given_folder())
            if self.unsupported():
                return
            model, self._masters = engine.module, _Masters(engine)
            if engine.zero_optimization_partition_weights():  # Only the shards stay in memory.
                shards = [nn.Parameter(each.ds_tensor, False) for each in model.parameters()]
                for shard, whole in zip(shards, model.parameters(), strict=True):
                    vars(shard)["ds_shape"] = whole.ds_shape  # by which its exports are known
                    vars(shard)["ds_whole"] = whole  # which gets this rank's own gradient
                model = nn.ModuleDict({f"rank{engine.global_rank}": nn.ParameterList(shards)})
                self.other_modules = list(engine.module.modules())
            self._at_start = self._frozen()
            self.audit.start(model, self._masters, engine.global_steps, {"engine": self})

    def _given_folder(self) -> Any:
        folder = adapters.chosen_folder(self._options)
        if not folder:
            raise SetupError(
                "the audit needs a folder: call engine.load_checkpoint(FOLDER) before the first "
                "step, even if that is empty, or set REPLAYAUDIT_FOLDER"
            )
        return folder

    def unsupported(self) -> str:
        engine = self._engine
        offloads = engine.zero_offload_optimizer() or engine.zero_offload_param()
        parallel = engine.pipeline_parallelism or engine.has_moe_layers or engine.mpu
        if offloads or parallel or not engine.zero_optimization():
            return "DeepSpeed can be audited only under plain ZeRO 1 to 3, without offloading"
        if engine.checkpoint_engine.is_decoupled() or not engine.managed_gradient_accumulation():
            return "DeepSpeed must count the micro-batches itself, and write checkpoints at once"
        return ""


def _sums_in_float32(engine: Any) -> bool:
    """For that, ZeRO 1 in bfloat16 has an optimizer of another class."""
    return hasattr(engine.optimizer, "fp32_groups_gradients_flat")


def _classes() -> list[Any]:
    return [getattr(importlib.import_module(m), name) for m in _SAVED for name in _SAVED[m]]
