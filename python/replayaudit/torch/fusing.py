"""Turns a check, written as plain tensor code, into kernels that read each operand once.

Checks are bound by memory. Run operator by operator, one makes a dozen passes over its operands.
"""

import os
import warnings
from collections.abc import Callable, Hashable
from concurrent.futures import ThreadPoolExecutor
from typing import Any

import torch
from torch import Tensor

#: Smaller operands stay in the cache, so fusing would never repay the seconds that it takes.
SMALLEST = int(os.environ.get("REPLAYAUDIT_FUSE_FROM", 1 << 18))

_MOST_KERNELS = 512
_MOST_SIGHTINGS = 65536

_kernels: dict[Hashable, Callable[..., Any]] = {}
_seen_now: set[Hashable] = set()
_seen_earlier: set[Hashable] = set()


def fused(check: Callable[..., Any], *args: Any) -> Any:
    """`check(*args)`. Arguments that are not tensors must be hashable, and become constants."""
    tensors = [arg for arg in args if isinstance(arg, Tensor)]
    if not any(tensor.numel() >= SMALLEST for tensor in tensors):
        return check(*args)
    key = check, *(_layout(arg) if isinstance(arg, Tensor) else arg for arg in args)
    if key not in _kernels:
        # What comes in only one step, such as an odd batch, is not worth a kernel.
        if key not in _seen_earlier or len(_kernels) >= _MOST_KERNELS:
            _seen_now.add(key)
            return check(*args)
        # A new thread has none of the job's dispatch modes, autocast or hooks.
        with ThreadPoolExecutor(1) as thread:
            _kernels[key] = thread.submit(_compile, check, args).result()
    return _kernels[key](*tensors)


def end_step() -> None:
    if len(_seen_earlier) >= _MOST_SIGHTINGS:
        _seen_earlier.clear()
    _seen_earlier.update(_seen_now)
    _seen_now.clear()


def _layout(tensor: Tensor) -> Hashable:
    return tensor.shape, tensor.stride(), tensor.dtype, tensor.device, tensor.data_ptr() % 16


def _compile(check: Callable[..., Any], args: tuple[Any, ...]) -> Callable[..., Any]:
    from torch._inductor import compile as inductor  # Slow to import, and small jobs never do.
    from torch.fx.experimental.proxy_tensor import make_fx

    constants = [(i, arg) for i, arg in enumerate(args) if not isinstance(arg, Tensor)]

    def on_tensors(*tensors: Tensor) -> Any:
        merged: list[Any] = list(tensors)
        for place, constant in constants:
            merged.insert(place, constant)
        return check(*merged)

    examples: list[Any] = [arg.detach() for arg in args if isinstance(arg, Tensor)]
    gpus = list({tensor.device for tensor in examples if tensor.is_cuda})
    try:
        with torch.no_grad(), torch.random.fork_rng(gpus):
            graph = make_fx(on_tensors, tracing_mode="fake")(*examples)
            options: dict[str, Any] = {"compile_threads": 1}  # No pool of processes in every rank.
            if torch.backends.cpu.get_cpu_capability() == "AVX512" and "float64" in graph.code:
                options["cpp.simdlen"] = 256  # Widening to float64 is twice as fast this way.
            kernel: Callable[..., Any] = inductor(graph, examples, options)
            kernel(*examples)
            return kernel
    except Exception as error:
        warnings.warn(
            "replayaudit could not compile a check, which will give the same answers more slowly. "
            f"It needs a C++ compiler on a CPU, and Triton on a GPU. {error!r:.300}",
            stacklevel=1,
        )
        return on_tensors
