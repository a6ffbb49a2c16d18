"""Runs examples/megatron_gpt.py with the CPU in CUDA's place. Nothing here knows of the audit."""

import contextlib
import multiprocessing
import runpy
import sys
from pathlib import Path

import torch


def on_cpu(make):
    def made(*args, **kwargs):
        return make(
            *args, **kwargs | {"device": "cpu"} if kwargs.get("device") == "cuda" else kwargs
        )

    return made


def mend_resuming(kind):
    """Without Transformer Engine's Adam, Megatron cannot resume: it expects PyTorch's to have a
    state before its first step, and then loses the count of steps."""
    save, load = kind.state_dict, kind.load_state_dict

    def state_dict(self):
        for weight in (each for group in self.optimizer.param_groups for each in group["params"]):
            zeros = {name: torch.zeros_like(weight) for name in ("exp_avg", "exp_avg_sq")}
            self.optimizer.state.setdefault(weight, zeros | {"step": torch.tensor(0.0)})
        return save(self)

    def load_state_dict(self, saved):
        load(self, saved)
        for state in self.optimizer.state.values():
            state["step"] = torch.tensor(float(saved["optimizer"]["param_groups"][0]["step"]))

    kind.state_dict, kind.load_state_dict = state_dict, load_state_dict


def patch():
    torch.jit.script = lambda function: function  # PyTorch 2.16 has none, and Megatron names it
    from megatron.core import tensor_parallel
    from megatron.core.optimizer import DistributedOptimizer
    from megatron.core.tensor_parallel.random import CudaRNGStatesTracker

    torch.cuda.set_device = torch.cuda.synchronize = lambda *_: None
    torch.cuda.current_device = lambda: "cpu"
    torch.Tensor.cuda = torch.nn.Module.cuda = lambda self, *_, **__: self
    for name in "tensor", "zeros", "ones", "empty":
        setattr(torch, name, on_cpu(getattr(torch, name)))
    kind = torch.Tensor.type
    torch.Tensor.type = lambda t, *to: kind(t, *to) if to else kind(t).replace(".", ".cuda.", 1)
    tensor_parallel.model_parallel_cuda_manual_seed = lambda _: None
    CudaRNGStatesTracker.fork = lambda *_: contextlib.nullcontext()
    mend_resuming(DistributedOptimizer)


if __name__ == "__main__":
    patch()
    example = runpy.run_path(str(Path(__file__).parents[2] / "examples/megatron_gpt.py"))
    try:
        example["main"](Path(sys.argv[1]), *map(int, sys.argv[2:]))
    finally:  # Megatron's checkpoint writer has a process, which would outlive a killed rank.
        for child in multiprocessing.active_children():
            child.kill()
