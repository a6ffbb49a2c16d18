"""Audits a loop on Megatron-Core.

Megatron-Core has no loop of its own, so the adapter follows the calls that every such loop makes:
the forward-backward function, the optimizer's `step`, and `dist_checkpointing.save` and `load`.
A step reads the script's data iterator as it goes, so it cannot be run again.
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

import torch.distributed as dist

from replayaudit.record import checkpoint
from replayaudit.torch import adapters
from replayaudit.torch.checkpoint import formats
from replayaudit.torch.framework import Framework, FrameworkAudit

#: The optimizer's tensors that are constant, or are overwritten in each update.
_SCRATCH = "._scale", "._scale_one", ".found_inf", "._dummy_overflow_buf"


def _core(name: str) -> Any:
    return importlib.import_module(f"megatron.core.{name}")


def install(**options: Any) -> None:
    """Wraps Megatron-Core's functions for the whole process. `options` go to `FrameworkAudit`."""
    adapter = AuditedLoop(options)
    for owner, name in (
        (_core("optimizer"), "get_megatron_optimizer"),
        (_core("pipeline_parallel.schedules"), "forward_backward_no_pipelining"),
        (_core("dist_checkpointing"), "load"),
        (_core("dist_checkpointing"), "save"),
        (dist, "destroy_process_group"),
    ):
        setattr(owner, name, _wrap(getattr(adapter, name), getattr(owner, name)))


def _wrap(wrapper: Callable[..., Any], function: Callable[..., Any]) -> Callable[..., Any]:
    """`wrapper` gets the function, and then all of the call's arguments by name."""

    @functools.wraps(function)
    def wrapped(*args: Any, **kwargs: Any) -> Any:
        return wrapper(function, **inspect.signature(function).bind(*args, **kwargs).arguments)

    return wrapped


class AuditedLoop(Framework):
    """Has a wrapper for each function in `install`. They do nothing until the optimizer is made."""

    audit: FrameworkAudit
    verifiable = True

    def __init__(self, options: dict[str, Any]) -> None:
        self._options = options
        self._models: list[Any] = []
        self._optimizer: Any = None
        self._to_save: dict[str, Any] = {}
        #: The step of the checkpoint that the script has loaded, if it has asked for one.
        self._loaded_step: int | None = None
        self._started = self._in_step = False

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

    def derived(self, name: str) -> bool:
        """Gated layers are saved in halves, and Adam's step counts as one number.

        The optimizer's `shard_float16_groups` are views of the model's weights.
        """
        otherwise = ".linear_fc1." in name or ".shard_float16_groups." in name
        return otherwise or name.endswith((".step", *_SCRATCH))

    def get_megatron_optimizer(self, make: Callable[..., Any], **call: Any) -> Any:
        optimizer = make(**call)
        if self._optimizer:
            self.audit.refuse("only one optimizer of Megatron's can be audited in a process")
            return optimizer
        self._optimizer, self._models = optimizer, call["model_chunks"]
        device = next(self._models[0].parameters()).device
        self.audit = FrameworkAudit(self, device, **adapters.with_defaults(self._options, "."))
        atexit.register(self.audit.close)
        self.audit.refuse(self._unsupported())
        optimizer.step = functools.partial(self.step, optimizer.step)
        return optimizer

    def forward_backward_no_pipelining(self, run: Callable[..., Any], **call: Any) -> Any:
        if self._optimizer and not call.get("forward_only"):
            self._start()
            if not self._in_step:
                self._in_step = True
                self.audit.begin_step()
            self.audit.begin_gradient()
            given = call["data_iterator"]
            given = given[0] if isinstance(given, list) else given
            call["data_iterator"] = given if given is None else self._noting(given)
        return run(**call)

    def step(self, step: Callable[[], Any]) -> Any:
        self.audit.end_gradient()
        result, self._in_step = step(), False
        self.audit.end_step()
        return result

    def load(self, load: Callable[..., Any], **call: Any) -> Any:
        if not self._optimizer:  # such as pretrained weights, which are taken as given
            return load(**call)
        again = self._started or self._loaded_step is not None
        self.audit.refuse("load a checkpoint only once, before the first step" * again)
        path = self.audit.resume_point(call["checkpoint_dir"])
        self.audit.refuse("" if path else "to start again, the script must not load a checkpoint")
        loaded = load(**call | {"checkpoint_dir": str(path or call["checkpoint_dir"])})
        self._loaded_step = 0
        with contextlib.suppress(ValueError):
            self._loaded_step = checkpoint.read_lineage(Path(path or "")).step
        # Megatron-LM saves its step count under this name. The audit checks it against its own.
        state = loaded[0] if isinstance(loaded, tuple) else loaded
        self._loaded_step = state.get("iteration", self._loaded_step)
        return loaded

    def save(self, save: Callable[..., Any], **call: Any) -> Any:
        if not self._optimizer:
            return save(**call)
        later = bool(call.get("async_sharded_save"))
        self.audit.refuse("Megatron's asynchronous checkpoints cannot be certified" * later)
        self._start()
        self._to_save = call["sharded_state_dict"]
        with self.audit.saving(call["checkpoint_dir"]):
            self._to_save = {}
            return None if self.audit.verifying else save(**call)

    def destroy_process_group(self, destroy: Callable[..., None], **call: Any) -> None:
        """Finishes the audit. This call is the only sign that training has ended normally."""
        ends = call.get("group") is None and not (self._in_step or sys.exception())
        if self._started and ends:
            self.audit.finish()
        destroy(**call)

    def _noting(self, batches: Iterator[Any]) -> Iterator[Any]:
        """Passes each batch that the model draws to the audit too."""
        for batch in map(next, itertools.repeat(batches)):  # Megatron's own have no __iter__
            self.audit.begin_gradient(batch)
            yield batch

    def _start(self) -> None:
        if not self._started:
            self._started = True
            if self._loaded_step is None:
                path = self.audit.resume_point()
                self.audit.refuse(f"the script must resume, from {path}" if path else "")
            self.audit.start(self._models, self._optimizer, self._loaded_step or 0)

    def _unsupported(self) -> str:
        model, settings = self._models[0], self._optimizer.config
        config, sums = model.config, model.ddp_config
        others = config.context_parallel_size, config.expert_model_parallel_size
        if max(config.pipeline_model_parallel_size, *others) > 1 or sums.use_megatron_fsdp:
            return "Megatron can be audited only with its DDP and tensor parallelism"
        if sums.overlap_param_gather or settings.optimizer_cpu_offload:
            return "overlap_param_gather and optimizer_cpu_offload cannot be audited"
        if config.cuda_graph_impl != "none" or config.fp8 or config.fp4:
            return "CUDA graphs, fp8 and fp4 hide their operators, and cannot be audited"
        return ""


def _chunk(key: str, offsets: Any) -> str:
    return f"{key} at {list(offsets)}"
