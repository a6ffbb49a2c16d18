"""Audits a loop on Hugging Face's Accelerate, on one device or under DDP or FSDP2.

The loop belongs to the script. So a step is known only by the model's forward pass, `backward` and
the optimizer's `step`, and it cannot be run again or repaired.

For repairs and rescue checkpoints use `Audit`, which takes Accelerate's model and optimizer as they
are. If a script counts its own micro-batches without `no_sync`, each is a step of the audit.
"""

import atexit
import contextlib
import functools
import importlib
import logging
import os
import random
import re
import shutil
import sys
import traceback
from collections.abc import Callable, Iterable, Iterator, Mapping
from datetime import timedelta
from operator import methodcaller
from pathlib import Path
from types import MethodType, SimpleNamespace
from typing import Any
from unittest import mock

import numpy as np
import torch
import torch.distributed as dist
from safetensors.torch import load_file
from torch.distributed.checkpoint.state_dict import get_optimizer_state_dict

from replayaudit.paths import url_among
from replayaudit.record import checkpoint
from replayaudit.record.files import (
    delete_file,
    is_there,
    make_folder,
    read_checked,
    write_checked,
    write_file,
)
from replayaudit.torch import adapters, internals
from replayaudit.torch.adapters.accelerate_shuffles import Shuffles
from replayaudit.torch.adapters.sparing import spare_needed_saves
from replayaudit.torch.audit import Audit
from replayaudit.torch.checkpoint.foreign import Framework, Pending
from replayaudit.torch.framework import FrameworkAudit
from replayaudit.torch.kernels.fingerprint import local
from replayaudit.torch.lookback.posing import pose
from replayaudit.torch.preflight import SetupError
from replayaudit.torch.replay.arguments import Plan
from replayaudit.torch.settings import is_report_only
from replayaudit.torch.state.formats import read_distributed, read_torch
from replayaudit.torch.step_audit import StepAudit

#: The accelerator's methods that `AuditedAccelerator` wraps, in methods of the same names.
_WRAPPED = "backward", "no_sync", "load_state", "save_state", "free_memory", "end_training"
_OTHERS = "MEGATRON_LM", "XLA"
_STATE = methodcaller("state_dict")
_SHUFFLES = ".shuffles"
_NO_FOLDER = (
    "the audit needs a folder: give the Accelerator a project_dir, or set REPLAYAUDIT_FOLDER"
)
_NO_DEEPSPEED = (
    "a loop on Accelerate cannot be audited under DeepSpeed. Use FSDP2, Trainer, or DeepSpeed's "
    "own `initialize`"
)
_LOADS_ONCE = "load a state only before the first step, or after the last step and the last save"
_SAVES_ALONE = "call save_state on every rank, and not only on the first"
_NO_FORWARD = (
    "each backward pass and update must follow a call of a model that the Accelerator has "
    "prepared, in training mode. For another kind of loop, use replayaudit.torch.Audit"
)


log = logging.getLogger("replayaudit")
#: The adapter of each model whose calls begin a micro-batch.
_owners: dict[torch.nn.Module, "AuditedAccelerator"] = {}


def _module() -> Any:
    return importlib.import_module("accelerate.accelerator")


def install(**options: Any) -> None:
    """Audits each accelerator that prepares an optimizer. `options` go to `FrameworkAudit`."""
    base = _module().Accelerator
    prepare = base.prepare

    @functools.wraps(prepare)
    def watched(accelerator: Any, *args: Any, **kwargs: Any) -> Any:
        is_audited = not _has_another_audit()
        if is_audited and accelerator.distributed_type == "DEEPSPEED":
            is_audited = False
            if any(map(_is_an_optimizer, args)):
                _refuse_deepspeed(options)
        prepared = prepare(accelerator, *args, **kwargs)
        if is_audited:
            for each in prepared if len(args) > 1 else [prepared]:
                if isinstance(each, torch.nn.Module | torch.optim.Optimizer):
                    new = AuditedAccelerator(accelerator, options)
                    vars(accelerator).setdefault("replayaudit", new).add(each)
        return prepared

    base.prepare = watched


def _is_an_optimizer(given: Any) -> bool:
    """A script gives a dummy for one that DeepSpeed's own configuration describes."""
    dummy = importlib.import_module("accelerate.utils").DummyOptim
    return isinstance(given, torch.optim.Optimizer | dummy)


def _refuse_deepspeed(options: dict[str, Any]) -> None:
    """DeepSpeed's adapter knows only the engine's part of a state, and may load another one.

    In report-only mode it loads what the script names.
    """
    if not is_report_only(adapters.with_defaults(options, "")):
        raise SetupError(_NO_DEEPSPEED)


@internals.hidden_from_dynamo
def _on_forward(model: torch.nn.Module, args: Any, kwargs: Any) -> None:
    """A script may copy its model with this hook, so the hook must not hold the adapter."""
    trains = model.training and torch.is_grad_enabled() and not internals.in_backward()
    if trains and model in _owners:
        _owners[model].begin_micro_batch(args, kwargs)


def _has_another_audit() -> bool:
    """As under `Trainer`, or in a script that imports `Audit`, and may not have made it yet."""
    frames = (each for each, _ in traceback.walk_stack(None))
    scripts = (e.f_globals for e in frames if e.f_globals.get("__package__") != __package__)
    ways = {id(Audit), id(sys.modules["replayaudit"]), id(sys.modules["replayaudit.torch"])}
    imports_it = any(not ways.isdisjoint(map(id, each.values())) for each in scripts)
    return bool(StepAudit.active or pose() or imports_it)


class AuditedAccelerator(Framework):
    """Wraps one accelerator. Each wrapper gets the original method as its first argument."""

    audit: FrameworkAudit
    #: Its own is loaded too early: a loader's iterator then draws from it.
    verifiable, saves_random_state = True, False
    compared_files = (
        *("model*.safetensors", "pytorch_model*.bin", "optimizer*.bin", "scheduler*.bin"),
        *("scaler.pt", "dl_state_dict*.bin", "random_states_*.pkl", "custom_checkpoint_*.pkl"),
        *("*_0/.metadata", "pytorch_model_fsdp_0/*.distcp", "optimizer_0/*.distcp"),
    )

    def __init__(self, accelerator: Any, options: dict[str, Any]) -> None:
        self._accelerator, self._options = accelerator, options
        self.rank_0_writes = not accelerator.is_fsdp2
        self._models, self._optimizers = list[Any](), list[Any]()
        self._stage = "not started"  # then "between steps", "gradient" and "update"
        self._loaded_step, self._holds_back, self._has_backward = 0, False, False
        #: Whether the script has loaded a state since it trained.
        self._has_its_result = False
        #: PyTorch's random state as it was loaded, until the first step.
        self._loaded_draws: torch.Tensor | None = None
        #: The optimizers that have yet to step in this update.
        self._to_step: list[Any] = []
        self._patches, self._shuffles = contextlib.ExitStack(), Shuffles(accelerator)
        #: By a model's file, and then by a tensor's name: the first name of that same tensor.
        self._first_names: dict[str, dict[str, str]] = {}

    def add(self, prepared: torch.nn.Module | torch.optim.Optimizer) -> None:
        """An accelerator without an optimizer only evaluates, and is left as it is."""
        if prepared in (*self._models, *self._optimizers):
            return
        if isinstance(prepared, torch.nn.Module):
            self._models.append(prepared)
        else:
            for name in () if self._optimizers else _WRAPPED:
                self._wrap(self._accelerator, name, getattr(self, name))
            if not self._optimizers and self._accelerator.is_main_process:
                self._follow_shuffles()
            self._optimizers.append(prepared)
            self._wrap(prepared, "step", functools.partial(self.step, prepared))
        for model in self._models:
            if self._optimizers and model not in _owners:
                _owners[model] = self
                hook = model.register_forward_pre_hook(_on_forward, prepend=True, with_kwargs=True)
                self._patches.callback(hook.remove)
                self._patches.callback(_owners.pop, model)

    def contents(self) -> Mapping[str, Any]:
        """The keys are the names of Accelerate's files, without their suffixes."""
        accelerator = self._accelerator
        rng = {"random_state": random.getstate(), "numpy_random_seed": np.random.get_state()}
        listed: dict[str, Any] = {"rng": rng | {"torch_manual_seed": torch.get_rng_state()}}
        if accelerator.is_main_process:  # Other ranks' may differ, and are not saved.
            for at, each in enumerate(accelerator._custom_objects):
                listed[f"custom_checkpoint_{at}"] = each.state_dict()
        models = _numbered("model", accelerator._models)
        weights = {file: self._weights(file, each) for file, each in models.items()}
        if not self._lists_the_model():
            return listed
        if accelerator.is_fsdp2:
            model, optimizer = accelerator._models[0], self._optimizers[0].optimizer
            listed["optimizer"] = get_optimizer_state_dict(model, optimizer)
        else:
            listed |= _numbered("optimizer", map(_STATE, accelerator._optimizers))
        listed |= weights | _numbered("scheduler", map(_STATE, accelerator._schedulers))
        return listed | _numbered("scaler", map(_STATE, filter(None, [accelerator.scaler])))

    def read(self, path: Path, rank: int) -> Mapping[str, Any]:
        rng = path / f"random_states_{rank}.pkl"  # A job may come back on more ranks.
        found = {"rng": read_torch(rng)} if is_there(rng) else {}
        for file in sorted(path.iterdir()):
            if file.name in ("pytorch_model_fsdp_0", "optimizer_0"):
                found |= read_distributed(file)
            elif any(map(file.match, self.compared_files)) and not file.match("random_states_*"):
                read: Any = load_file if file.suffix == ".safetensors" else read_torch
                found[re.sub("pytorch_|_fsdp", "", file.stem)] = read(file)
        for model, names in self._first_names.items():  # Safetensors have a tied weight only once.
            if (path / f"{model}.safetensors").exists():
                saved = found[model]
                found[model] = {
                    n: saved[first] for n, first in names.items() if first in saved
                } | saved
        return found

    def remainder(self) -> Mapping[str, Any]:
        loaders = self._accelerator._dataloaders
        saved: Iterable[Any] = (
            e.state_dict() if getattr(e, "use_stateful_dataloader", 0) else {} for e in loaders
        )
        return _numbered("dl_state_dict", saved)

    def plan(self) -> Plan:
        accelerator = self._accelerator
        names = "gradient_accumulation_steps", "mixed_precision", "split_batches"
        options = {name: getattr(accelerator, name) for name in names}
        options["batch_sizes"] = [each.total_batch_size or 0 for each in accelerator._dataloaders]
        schedulers = [each.scheduler for each in accelerator._schedulers]
        return Plan(schedulers=[*schedulers, *accelerator._custom_objects], options=options)

    def derived(self, name: str) -> bool:
        return not self._lists_the_model()

    def begin_micro_batch(self, *batch: Any) -> None:
        if self._audits() and not self._has_its_result:
            self._start()
            self._undo_new_iterator()
            self._shuffles.has_trained = True
            self._end_step()  # The script may have skipped the update, to add to its gradients.
            if self._stage == "between steps":
                self.audit.begin_step()
            self._stage = "gradient"
            self.audit.begin_gradient(*batch)

    def backward(self, backward: Callable[..., None], *args: Any, **kwargs: Any) -> None:
        if self._stage != "gradient":
            self._start()
            self.audit.refuse(_LOADS_ONCE if self._has_its_result else _NO_FORWARD)
        self._has_backward = True
        backward(*args, **kwargs)
        if self._accelerator.sync_gradients and not self._holds_back:
            self._end_gradient()

    @contextlib.contextmanager
    def no_sync(self, no_sync: Callable[..., Any], *args: Any, **kwargs: Any) -> Iterator[None]:
        with no_sync(*args, **kwargs), mock.patch.object(self, "_holds_back", True):
            yield

    def step(self, optimizer: Any, step: Callable[..., Any], *args: Any, **kwargs: Any) -> Any:
        if not self._accelerator.sync_gradients:  # It then does nothing.
            return step(*args, **kwargs)
        self._end_gradient()  # The script may have gone round `backward`.
        if self._stage != "update":
            self._start()
            self.audit.refuse(_NO_FORWARD)
        result = step(*args, **kwargs)
        self._to_step = [each for each in self._to_step if each is not optimizer]
        if not self._to_step:
            self._end_step()
        return result

    def load_state(
        self, load: Callable[..., None], input_dir: Any = None, *args: Any, **kwargs: Any
    ) -> None:
        self.audit.refuse(url_among(input_dir=input_dir))
        asked = Path(input_dir).expanduser() if input_dir else self.existing()
        if self._is_started:
            self._take_as_result(asked)
            return load(str(asked) if asked else input_dir, *args, **kwargs)
        path = self.audit.resume_point(asked, newest=not input_dir)
        # Most scripts work out their place in the data from the name that they asked for.
        if asked:
            self.audit.insist_on(asked, may_differ=not input_dir)
        self.audit.refuse("" if path else "to start again, the script must not load a state")
        load(str(path) if path else input_dir, *args, **kwargs)
        self._loaded_draws = torch.get_rng_state()
        with contextlib.suppress(ValueError):
            loaded = Pending(path or Path(), checkpoint.read_lineage(path or Path()), [], False)
            self._loaded_step = loaded.lineage.step
            self._load_shuffles(loaded)

    def save_state(
        self, save: Callable[..., Any], output_dir: Any = None, *args: Any, **kwargs: Any
    ) -> Any:
        if self._has_its_result:
            self.audit.refuse(_LOADS_ONCE)
        if not self._holds_unused_gradients():  # Or it is within a step, and gets no grade.
            self._leave_step()
        if not self.audit.failure and self._saves_alone:
            return save(output_dir, *args, **kwargs)
        path, project = output_dir, self._accelerator.project_configuration
        if project.automatic_checkpoint_naming:
            path = Path(project.project_dir, "checkpoints", f"checkpoint_{project.iteration}")
        self.audit.refuse(url_among(output_dir=path))
        sparing = SimpleNamespace(**vars(shutil) | {"rmtree": self._delete_unless_protected})
        unaware = SimpleNamespace(**vars(os) | {"listdir": _saves_in})
        patched = mock.patch.multiple(_module(), shutil=sparing, os=unaware)
        with self.audit.saving(path) as pending, patched:
            if not self.audit.verifying:
                self._note_epoch(pending)
                if project.automatic_checkpoint_naming:  # It wants a name that is free.
                    with contextlib.suppress(OSError):
                        path.rmdir()
                    self._accelerator.wait_for_everyone()
                return save(output_dir, *args, **kwargs)
        project.iteration += 1
        return Path(path)

    def free_memory(self, free: Callable[..., Any], *objects: Any) -> Any:
        """What the script prepares next is another training."""
        self.end_training(lambda: delattr(self._accelerator, "replayaudit"))
        return free(*objects)

    def end_training(self, end: Callable[[], None]) -> None:
        self._leave_step()
        if self._stage == "between steps":  # Or the script has left gradients that it never used.
            self.audit.finish()
        self.audit.close()
        self._patches.close()
        end()

    def existing(self) -> Path | None:
        if not (project := self._accelerator.project_configuration).automatic_checkpoint_naming:
            return None
        saved = Path(project.project_dir, "checkpoints").glob("checkpoint_*")
        return max(saved, key=lambda each: (len(each.name), each.name), default=None)

    @property
    def _is_started(self) -> bool:
        return self._stage != "not started"

    def _wrap(self, owner: Any, name: str, wrapper: Callable[..., Any]) -> None:
        plain = getattr(owner, name)

        def wrapped(_: Any, *args: Any, **kwargs: Any) -> Any:
            return wrapper(plain, *args, **kwargs) if self._audits() else plain(*args, **kwargs)

        # A scheduler that is made later expects an optimizer's `step` to be a method.
        self._patches.enter_context(mock.patch.object(owner, name, MethodType(wrapped, owner)))

    def _audits(self) -> bool:
        """Makes the audit as it is first needed, unless the job has another by then."""
        if hasattr(self, "audit"):
            return True
        output = self._accelerator.project_dir or adapters.chosen_folder(self._options)
        options = adapters.with_defaults(self._options, output or "")
        if _has_another_audit() or (not output and is_report_only(options)):
            self._patches.close()  # Without any audit, `adapters.install` will say so.
            return False
        if not output:
            raise SetupError(_NO_FOLDER)
        self.audit = FrameworkAudit(self, self._accelerator.device, **options)
        atexit.register(self.audit.close)
        spare_needed_saves(self.audit, options["folder"])
        self.audit.refuse(self._unsupported())
        return True

    def _unsupported(self) -> str:
        accelerator = self._accelerator
        mesh = accelerator.parallelism_config
        if (mesh and mesh.non_data_parallel_size > 1) or accelerator.distributed_type in _OTHERS:
            return "a loop on Accelerate can be audited only on one device, or under DDP or FSDP2"
        if accelerator.num_processes != dist.get_world_size():
            return "Accelerate has not started DDP. Without a GPU, set ACCELERATE_USE_CPU=true"
        if accelerator._save_model_state_pre_hook:
            return (
                "what a hook of save_state writes cannot be read back; use replayaudit.torch.Audit"
            )
        return ""

    @functools.cached_property
    def _saves_alone(self) -> bool:
        """Many scripts save only on rank 0, which would then wait for the others for good."""
        settings, attempt = self.audit._settings, self.audit.lineage.attempt
        name = f"replayaudit/saving {settings.run} {attempt}"
        store = dist.PrefixStore(name, internals.default_store())
        if store.add("count", 1) >= dist.get_world_size():
            store.set("all", "")
        try:
            if self._accelerator.is_main_process:
                store.wait(["all"], timedelta(seconds=settings.deadline_s))
        except RuntimeError:
            if not self.audit.report_only:
                raise SetupError(_SAVES_ALONE) from None
            log.error("replayaudit: NO CHECKPOINT GETS A GRADE: %s", _SAVES_ALONE)
            return True
        return False

    def _start(self) -> None:
        if not self._is_started:
            self._stage = "between steps"
            self.audit.start(self._models, self._optimizers, self._loaded_step)

    def _follow_shuffles(self) -> None:
        kind = importlib.import_module("accelerate.data_loader").DataLoaderShard
        iterate = functools.partial(self._shuffles.iterate, kind.__iter__)
        self._patches.enter_context(mock.patch.object(kind, "__iter__", lambda each: iterate(each)))

    def _load_shuffles(self, loaded: Pending) -> None:
        audit = self.audit
        if self._accelerator.is_main_process and not audit.failure:
            note = audit.note_on_loader(loaded).with_suffix(_SHUFFLES)
            try:
                if audit.report_only and not audit.verifying:  # Nor may its verifier mend it.
                    delete_file(note)
                self._shuffles.load(read_checked(note))
            except OSError as error:  # The check of the first batch shows the rest.
                log.warning("replayaudit: the loaders may shuffle otherwise than before: %s", error)

    def _note_epoch(self, saved: Pending) -> None:
        """Notes how the loaders shuffle, and whether the save is in the middle of an epoch."""
        state = self._accelerator.gradient_state
        is_within = state.in_dataloader and not state.end_of_dataloader
        shuffles = self._shuffles.packed()
        if (is_within or shuffles) and self._accelerator.is_main_process and not self.audit.failure:
            with contextlib.suppress(OSError):
                make_folder((note := self.audit.note_on_loader(saved)).parent, parents=True)
                if shuffles:
                    write_checked(note.with_suffix(_SHUFFLES), shuffles)
                if is_within:
                    write_file(note, b"")

    def _undo_new_iterator(self) -> None:
        """A restart in mid-epoch makes one, and so draws a seed that an unbroken job does not."""
        loaded, self._loaded_draws, audit = self._loaded_draws, None, self.audit
        if loaded is not None and not (audit.failure or audit.restart_is_the_frameworks):
            is_first = self._accelerator.is_main_process
            if audit.any_rank(is_first and is_there(audit.note_on_loader())):
                torch.set_rng_state(loaded)

    def _end_gradient(self) -> None:
        if self._stage == "gradient":
            self._stage, self._to_step = "update", list(self._optimizers)
            self.audit.end_gradient()

    def _end_step(self) -> None:
        if self._stage == "update":
            self._stage, self._has_backward = "between steps", False
            self.audit.end_step()

    def _take_as_result(self, path: Path | None) -> None:
        """The script ends with an earlier state, such as its best, and may evaluate or export."""
        self._leave_step()
        self.audit.refuse(_LOADS_ONCE * (self._stage != "between steps"))
        if self.audit.verifying:  # Its proof is over, or it has ended too early.
            self.audit.finish()
        self.audit.check_update()
        problem = self.audit.why_not_to_load(path) if path else ""
        self.audit.refuse(problem and f"the script's last state cannot be loaded: {problem}")
        self._has_its_result = True

    def _holds_unused_gradients(self) -> bool:
        """As a script does that counts its own micro-batches. No save has them."""
        if self._stage != "update" or len(self._to_step) < len(self._optimizers):
            return False
        gradients = (each.grad for model in self._models for each in model.parameters())
        with internals.unwatched():
            mine = any(local(each).any() for each in gradients if each is not None)
        return self.audit.any_rank(mine)

    def _leave_step(self) -> None:
        """An evaluation in training mode has begun a step too, which has no backward pass."""
        self._start()
        weights = (each for model in self._models for each in model.parameters())
        if self._stage == "gradient" and not self._has_backward:
            has_gradients = any(each.grad is not None for each in weights)
            if not self.audit.any_rank(has_gradients):
                self._end_gradient()
        self._end_step()

    def _lists_the_model(self) -> bool:
        """Under DDP the replicas are known to be equal, so two suffice."""
        accelerator = self._accelerator
        ends = accelerator.is_main_process or accelerator.is_last_process
        return bool(accelerator.is_fsdp2 or ends)

    def _weights(self, file: str, model: torch.nn.Module) -> dict[str, Any]:
        """Only rank 0's buffers are saved."""
        weights = model.state_dict(keep_vars=True)
        first = {id(each): name for name, each in reversed(weights.items())}
        self._first_names[file] = {name: first[id(each)] for name, each in weights.items()}
        own = () if self._accelerator.is_main_process else set(map(id, model.buffers()))
        return {name: each for name, each in weights.items() if id(each) not in own}

    def _delete_unless_protected(self, path: str) -> None:
        if not self.audit.protects(path):
            shutil.rmtree(path)


def _numbered(name: str, values: Iterable[Any]) -> dict[str, Any]:
    return {f"{name}_{at}" if at else name: each for at, each in enumerate(values)}


def _saves_in(folder: str) -> list[str]:
    """Accelerate counts all that lies beside its saves, and needs a number in each name."""
    return [name for name in os.listdir(folder) if not name.startswith("replayaudit-")]
