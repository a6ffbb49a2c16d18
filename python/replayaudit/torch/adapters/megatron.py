"""Audits a loop on Megatron-Core.

Megatron-Core has no loop of its own, so the adapter follows the calls that every such loop makes:
the forward-backward function, the optimizer's `step`, and `dist_checkpointing.save` and `load`.
One call of the forward-backward function is the audit's micro-batch.
"""

import atexit
import contextlib
import functools
import importlib
import inspect
import itertools
import sys
from collections.abc import Callable, Iterator, Mapping
from pathlib import Path
from typing import Any
from unittest import mock

import torch.distributed as dist
from torch import nn

from replayaudit.record import checkpoint
from replayaudit.record.files import name_within, write_file
from replayaudit.torch import adapters
from replayaudit.torch.adapters.driven import Driven, audit_for
from replayaudit.torch.adapters.sparing import spare_needed_saves
from replayaudit.torch.checkpoint import keeping
from replayaudit.torch.checkpoint.foreign import Framework
from replayaudit.torch.framework import FrameworkAudit
from replayaudit.torch.imports import wrap_in_place
from replayaudit.torch.lookback.replayer import Replayer
from replayaudit.torch.replay.arguments import Plan
from replayaudit.torch.state import formats
from replayaudit.torch.state.gathered import finish_gathers

#: The optimizer's tensors that are constant, or are overwritten in each update.
_SCRATCH = "._scale", "._scale_one", ".found_inf", "._dummy_overflow_buf"
_SCHEDULES = "no_pipelining", "pipelining_without_interleaving", "pipelining_with_interleaving"
#: The forward-backward function's arguments that go with a batch to another replica.
_SIZES = "num_microbatches", "seq_length", "micro_batch_size", "decoder_seq_length"
#: This file is in the audit's folder from a run's first save until the script is seen to go on. If
#: the job is killed meanwhile, the script may have no record of that save.
_FIRST_SAVE = "in-first-save"


def _core(name: str) -> Any:
    return importlib.import_module(f"megatron.core.{name}")


def install(**options: Any) -> None:
    """Wraps Megatron-Core's functions for the whole process. `options` go to `FrameworkAudit`."""
    adapter = AuditedLoop(options)
    serialization = _core("dist_checkpointing.serialization")
    schedules = _core("pipeline_parallel.schedules")
    _wrap(adapter.get_megatron_optimizer, _core("optimizer").get_megatron_optimizer)
    _wrap(adapter.destroy_process_group, dist.destroy_process_group)
    for name in "load", "load_plain_tensors", "save":
        _wrap(getattr(adapter, name), getattr(serialization, name))
    for name in _SCHEDULES:
        _wrap(adapter.forward_backward, getattr(schedules, f"forward_backward_{name}"))


def _wrap(wrapper: Callable[..., Any], function: Any) -> None:
    """`wrapper` gets the function, and then all of the call's arguments by name."""

    def wrapped(plain: Callable[..., Any], *args: Any, **kwargs: Any) -> Any:
        return wrapper(plain, **inspect.signature(plain).bind(*args, **kwargs).arguments)

    wrap_in_place(function, wrapped)


class _Finalized:
    """The future of an asynchronous save, which is whole once the script has had it finalized."""

    def __init__(self) -> None:
        self._done = False

    def note(self) -> None:
        self._done = True

    def done(self) -> bool:
        return self._done

    def result(self) -> None:
        """It cannot wait, since only the thread that asks could finalize the save."""
        if not self._done:
            raise RuntimeError("the script has not finalized this asynchronous save")


class AuditedLoop(Framework):
    """Has a wrapper for each function in `install`. They do nothing until the optimizer is made."""

    audit: Driven
    verifiable, saves_random_state = True, False
    compared_files = ".metadata", "*.distcp", "common.pt", "metadata.json"

    def __init__(self, options: dict[str, Any]) -> None:
        self._first_write: _Finalized | None = None
        self._options = options
        self._models: list[Any] = []
        self._optimizer: Any = None
        self._to_save: dict[str, Any] = {}
        #: The step of the checkpoint that the script has loaded, if it has asked for one.
        self._loaded_step: int | None = None
        self._weights_from: list[Any] = []
        self._started = self._in_step = self._only_reads = False
        self._zeroed = True
        self._has_saved, self._may_have_note = False, True

    def contents(self) -> Mapping[str, Any]:
        """Every replica lists its own copy, so all of them are compared with the files."""
        mapping, dicts = _core("dist_checkpointing.mapping"), _core("dist_checkpointing.dict_utils")
        whole = dicts.dict_list_map_outplace(lambda each: each, self._to_save)
        sharded, common = _core("dist_checkpointing.state_dict_utils").save_preprocess(whole, False)
        listed = {"common": common} if dist.get_rank() == 0 else {}
        for each in dicts.nested_values(sharded):
            if isinstance(each, mapping.ShardedTensor):
                listed[_chunk(each.key, each.global_offset)] = each.data
            elif each.key.startswith("optimizer") and mapping.is_main_replica(each.replica_id):
                listed[each.unique_key] = [each.data]
        return listed

    def read(self, path: Path, rank: int) -> Mapping[str, Any]:
        def chunk(part: Callable[..., Any], place: Any, _: Any, sizes: list[int]) -> Any:
            return part(list(place.offsets), list(place.sizes)).reshape(sizes)

        found = formats.read_distributed(path)
        for key, entry in formats.read_metadata(path).state_dict_metadata.items():
            for place in getattr(entry, "chunks", ()):
                found[_chunk(key, place.offsets)] = functools.partial(chunk, found[key], place)
        return found | {"common": formats.read_torch(path / "common.pt")}

    def remainder(self) -> Mapping[str, Any]:
        mapping, dicts = _core("dist_checkpointing.mapping"), _core("dist_checkpointing.dict_utils")
        return {
            each.unique_key: [each.data]
            for each in dicts.nested_values(self._to_save)
            if isinstance(each, mapping.ShardedObject) and mapping.is_main_replica(each.replica_id)
        }

    def plan(self) -> Plan:
        names = "clip_grad", "bf16", "fp16", "use_distributed_optimizer", "overlap_param_gather"
        return Plan(options={name: getattr(self._optimizer.config, name) for name in names})

    def derived(self, name: str) -> bool:
        """Gated layers are saved in halves, and Adam's step counts as one number.

        The optimizer's `shard_float16_groups` are views of the model's weights. So is all that the
        state has of weights whose gathers overlap.
        """
        otherwise = ".linear_fc1." in name or ".shard_float16_groups." in name
        otherwise |= name.startswith("model.") and self._models[0].use_forward_hook
        return otherwise or name.endswith((".step", *_SCRATCH))

    def may_begin_again(self) -> bool:
        return dist.get_rank() == 0 and self._note.exists()

    def get_megatron_optimizer(self, make: Callable[..., Any], **call: Any) -> Any:
        optimizer = make(**call)
        if self._optimizer:
            self.audit.refuse("only one optimizer of Megatron's can be audited in a process")
            return optimizer
        self._optimizer, self._models = optimizer, call["model_chunks"]
        device = next(self._models[0].parameters()).device
        options = adapters.with_defaults(self._options, ".")
        self._note = Path(options["folder"]).absolute() / _FIRST_SAVE
        self.audit = audit_for(self, device, options)
        atexit.register(self.audit.close)
        spare_needed_saves(self.audit, options["folder"])
        self.audit.refuse(self._unsupported())
        if isinstance(self.audit, FrameworkAudit):
            self.audit.expect_a_look_for_saves()
        optimizer.step = functools.partial(self.step, optimizer.step)
        last = self._models[-1]
        last.zero_grad_buffer = functools.partial(self.zero_grad_buffer, last.zero_grad_buffer)
        return optimizer

    def zero_grad_buffer(self, zero: Callable[[], None]) -> None:
        self._zeroed = True
        zero()

    def forward_backward(self, run: Callable[..., Any], **call: Any) -> Any:
        if not self._optimizer or call.get("forward_only"):
            return run(**call)
        self._start()
        self._end_first_save()
        audit, given = self.audit, call["data_iterator"]
        call["data_iterator"] = self._drawing(given)
        if not self._sums_gradients():  # The script will, so the step cannot be run again.
            if not self._in_step:
                self._in_step = True
                audit.begin_step()
            audit.begin_gradient()
            return run(**call)
        if not self._zeroed:
            audit.refuse("call zero_grad_buffer before each call of the forward-backward function")
        if self._in_step:  # The script has skipped the last update.
            audit.end_step()
        self._in_step, forward_step = True, call.pop("forward_step_func")

        def micro_batch(**sizes: Any) -> Any:
            for each in self._models if audit.replaying else ():
                each.zero_grad_buffer()
                if isinstance(audit, Replayer):  # A first batch's sums do not overlap its gradient.
                    for group in (*each.bucket_groups, *each.expert_parallel_bucket_groups):
                        group.is_first_batch = audit.repeats_a_first_run
            with self._claiming_until_summed():
                return run(forward_step_func=forward_step, **call | sizes)

        audit.begin_step()
        losses = audit.micro_batch(micro_batch, **{k: call[k] for k in _SIZES if k in call})
        [losses], self._zeroed = audit.end_gradient() or [losses], False
        return losses

    def step(self, step: Callable[[], Any]) -> Any:
        if not self._sums_gradients():
            self.audit.end_gradient()
        result, self._in_step = step(), False
        self.audit.end_step()
        return result

    def load(self, load: Callable[..., Any], **call: Any) -> Any:
        if not self._optimizer or self._only_reads:  # such as pretrained weights
            self._weights_from.append(call["checkpoint_dir"])
            return load(**call)
        if not isinstance(self.audit, FrameworkAudit):  # A replayer gets its weights from the log.
            return _unasked(call["checkpoint_dir"]) | _as_if_loaded(call["sharded_state_dict"])
        again = self._started or self._loaded_step is not None
        self.audit.refuse("load a checkpoint only once, before the first step" * again)
        path = self.audit.resume_point(call["checkpoint_dir"], newest=None)
        self.audit.insist_on(Path(call["checkpoint_dir"]), may_differ=True)
        # By default all jobs in one working directory are one run, which may be a mistake.
        guessed = not adapters.chosen_folder(self._options)
        if guessed and path and not self.audit.verifying:
            home = Path(call["checkpoint_dir"]).resolve().parent
            beside = path.resolve().parent == home or name_within(path, home / keeping.PREVIOUS)
            advice = "Set REPLAYAUDIT_FOLDER: to ./replayaudit for that run, or to a new folder"
            self.audit.refuse("" if beside else f"this run's checkpoint is {path}. {advice}")
        loaded = load(**call | {"checkpoint_dir": str(path or call["checkpoint_dir"])})
        # Megatron-LM saves its step count under this name. The audit's own count goes first, since
        # a script that fine-tunes begins again at 0.
        state = loaded[0] if isinstance(loaded, tuple) else loaded
        self._loaded_step = state.get("iteration", 0)
        with contextlib.suppress(ValueError):
            self._loaded_step = checkpoint.read_lineage(path or Path()).step
        return loaded

    def load_plain_tensors(self, load: Callable[..., Any], **call: Any) -> Any:
        """It calls `load`, and resumes nothing."""
        with mock.patch.object(self, "_only_reads", True):
            return load(**call)

    def save(self, save: Callable[..., Any], **call: Any) -> Any:
        if not self._optimizer:
            return save(**call)
        self._start()
        self._begin_first_save()
        finish_gathers(self._models)  # Or the replicas would save different, outdated weights.
        self._to_save, request = call["sharded_state_dict"], None
        with self.audit.saving(call["checkpoint_dir"]) as pending:
            self._to_save = {}
            if not self.audit.verifying and (request := save(**call)):
                pending.future = written = _Finalized()
                self._first_write = self._first_write or written
                # What the script adds may delete the save before, so the read-back comes first.
                request.finalize_fns.extend([written.note, self.audit.finish_saves])
        if request is None and call.get("async_sharded_save"):
            return _core("dist_checkpointing.strategies.async_utils").AsyncRequest(None, (), [])
        return request

    def destroy_process_group(self, destroy: Callable[..., None], **call: Any) -> None:
        """Finishes the audit. This call is the only sign that training has ended normally."""
        ends = call.get("group") is None and not (self._in_step or sys.exception())
        if self._started and ends:
            self._end_first_save()
            self.audit.finish()
        destroy(**call)

    def _begin_first_save(self) -> None:
        is_first, self._has_saved = not self._has_saved and self._loaded_step is None, True
        if is_first and dist.get_rank() == 0 and not self.audit.verifying:
            with contextlib.suppress(OSError):  # A restart after such a kill is then refused.
                write_file(self._note, b"")
            self._may_have_note = True

    def _end_first_save(self) -> None:
        if self._first_write and not self._first_write.done():
            return
        if self._may_have_note and dist.get_rank() == 0 and not self.audit.verifying:
            with contextlib.suppress(OSError):
                self._note.unlink(missing_ok=True)
                self._may_have_note = False

    def _sums_gradients(self) -> bool:
        """Whether the forward-backward function ends by summing the gradients over the replicas."""
        return bool(self._models[0].config.finalize_model_grads_func)

    def _drawing(self, given: Any) -> Any:
        """Puts the audit between the model and an iterator, or each chunk's in a list."""
        if isinstance(given, list):
            return list(map(self._drawing, given))
        return given if given is None else map(self.audit.draw, itertools.repeat(given))

    @contextlib.contextmanager
    def _claiming_until_summed(self) -> Iterator[None]:
        """Stages go on to exchange summed gradients, whose bits depend on who had which batch."""
        last = self._models[-1]
        finish = last.finish_grad_sync

        def finish_grad_sync(*args: Any, **kwargs: Any) -> None:
            finish(*args, **kwargs)
            stack.enter_context(self.audit.unclaimed())

        with contextlib.ExitStack() as stack:
            stack.enter_context(mock.patch.object(last, "finish_grad_sync", finish_grad_sync))
            yield

    def _start(self) -> None:
        if not self._started:
            self._started = True
            # Each stage of a pipeline numbers its layers from 0.
            stage = f"stage{_core('parallel_state').get_pipeline_model_parallel_rank()}"
            model = nn.ModuleDict({stage: nn.ModuleList(self._models)})
            self.audit.start(
                model, self._optimizer, self._loaded_step or 0, None, self._weights_from
            )

    def _unsupported(self) -> str:
        model, settings = self._models[0], self._optimizer.config
        config, sums = model.config, model.ddp_config
        if sums.use_megatron_fsdp or settings.optimizer_cpu_offload:
            return "Megatron's FSDP and optimizer_cpu_offload cannot be audited; turn them off"
        if config.expert_model_parallel_size > 1 and config.moe_token_dispatcher_type != "alltoall":
            return 'to audit expert parallelism, set moe_token_dispatcher_type="alltoall"'
        if settings.overlap_param_gather_with_optimizer_step:
            return "overlap_param_gather_with_optimizer_step cannot be audited; turn it off"
        if config.cuda_graph_impl != "none" or config.fp8 or config.fp4:
            return "CUDA graphs, fp8 and fp4 hide their operators; turn them off"
        return ""


def _unasked(folder: Any) -> dict[str, Any]:
    """What any load gives besides. A replayer's script must go on to a step, so none is done."""
    common: dict[str, Any] = {}
    if (Path(folder) / "common.pt").exists():  # The run may have deleted it by now.
        common = _core("dist_checkpointing.serialization").load_common_state_dict(str(folder))
    return common | {"iteration": 0}


def _as_if_loaded(wanted: Any) -> Any:
    """What loading would give, if the checkpoint had the values that the script has now."""
    mapping = _core("dist_checkpointing.mapping")

    def value_of(each: Any) -> Any:
        if isinstance(each, mapping.LocalNonpersistentObject):
            return each.unwrap()
        return each.data if isinstance(each, mapping.ShardedBase) else each

    return _core("dist_checkpointing.dict_utils").dict_list_map_outplace(value_of, wanted)


def _chunk(key: str, offsets: Any) -> str:
    return f"{key} at {list(offsets)}"
