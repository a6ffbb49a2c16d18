"""Brings within the injector's reach the buffers that are no operator's output."""

import contextlib
from collections.abc import Collection, Iterator
from types import SimpleNamespace
from typing import Any
from unittest.mock import patch

import numpy as np
import torch
import torch.distributed as dist
import xxhash
from torch.utils._python_dispatch import TorchDispatchMode, is_traceable_wrapper_subclass_type

from replayaudit.job import Array
from replayaudit.torch.group import GlooGroup
from replayaudit.torch.prints import tensors_in, unwatched
from standin.torch_injector import TorchInjector


@contextlib.contextmanager
def faulty_audit(injector: TorchInjector, outputs: Collection[object]) -> Iterator[None]:
    """The audit runs on the faulty chip too. It has no hooks for that, so it is patched."""
    true_tally, true_save = GlooGroup.tally, torch.save

    def struck(output: str, values: Array) -> Array:
        with unwatched():
            injector.strike(output, torch.from_numpy(values.view(np.int64)))
        return values

    def tally(group: GlooGroup, phase: int, words: Array) -> Array:
        return struck("tally", true_tally(group, phase, words))

    def fingerprint(raw: memoryview) -> int:
        return int(struck("evidence", np.array([xxhash.xxh3_64_intdigest(raw)], np.uint64))[0])

    def save(value: Any, *args: Any, **kwargs: Any) -> None:
        if isinstance(value, torch.Tensor) and value.numel():
            injector.strike("checkpoint", value := value.clone())
        true_save(value, *args, **kwargs)

    patches: dict[str, tuple[str, Any]] = {
        "tally": ("replayaudit.torch.group.GlooGroup.tally", tally),
        "evidence": (
            "replayaudit.torch.prints.xxhash",
            SimpleNamespace(xxh3_64_intdigest=fingerprint),
        ),
        "checkpoint": ("torch.save", save),
    }
    with contextlib.ExitStack() as stack:
        for output in patches.keys() & set(outputs):
            stack.enter_context(patch(*patches[output]))
        yield


class FaultySums(TorchDispatchMode):
    """Gloo's own sums are out of reach, so each rank stands for the summer of one share."""

    def __init__(self, injector: TorchInjector) -> None:
        super().__init__()  # type: ignore[no-untyped-call]
        self._injector = injector

    def __torch_dispatch__(self, func: Any, types: Any, args: Any = (), kwargs: Any = None) -> Any:
        if any(map(is_traceable_wrapper_subclass_type, types)):
            return NotImplemented
        name = func.__name__.partition(".")[0]
        if name not in ("allreduce_", "_reduce_scatter_base_", "all_reduce", "send"):
            return func(*args, **(kwargs or {}))
        sent = next(tensors_in(args[name == "_reduce_scatter_base_"]))
        if sent.is_floating_point():
            self._injector.strike("grad_after_evidence", sent)
        result = func(*args, **(kwargs or {}))
        if name == "send":  # a pipeline's stages sum nothing
            return result
        with torch._C._DisableTorchDispatch():
            if name == "all_reduce":
                total, group = torch.ops._c10d_functional.wait_tensor(result), dist.group.WORLD
            else:
                dist.Work.unbox(result[1]).wait()
                total = next(tensors_in(args[0]))
                group = dist.ProcessGroup.unbox(args[1 if name == "allreduce_" else 2])
                done: Any = torch.futures.Future()
                done.set_result([total])
                result = (
                    result[0],
                    torch._C._distributed_c10d._create_work_from_future(done).boxed(),
                )
            if not total.is_floating_point() or not group:
                return result
            if name == "_reduce_scatter_base_":
                self._injector.strike("reduction_sum", total)
                return result
            for index, share in enumerate(total.view(-1).chunk(group.size())):
                if index == group.rank():
                    self._injector.strike("reduction_sum", share)
                dist.broadcast(share, group=group, group_src=index)
        return result
