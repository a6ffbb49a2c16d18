"""What the audit costs each set-up, in processor time: make setup-overhead

The jobs are those of frameworks.py, varied, on 4 ranks. An audited and an unaudited one take short
turns. No timed step has a sample or a checkpoint. Linux only.
"""

import argparse
import os
import signal
import sys
from contextlib import ExitStack
from functools import partial
from multiprocessing.connection import Connection
from pathlib import Path
from unittest import mock

import frameworks
import psutil
from frameworks import MICRO_BATCHES, llama, megatron, own_texts, plain_loop, titan, trainer


def trainer_with_deepspeed(*how):
    from accelerate import DistributedType, PartialState

    PartialState._prepare_backend = lambda *_: ("gloo", DistributedType.MULTI_CPU)
    names = "train_micro_batch_size_per_gpu", "gradient_accumulation_steps", "gradient_clipping"
    config = dict.fromkeys(names, "auto")
    config["zero_optimization"] = {"stage": 2, "reduce_bucket_size": 8 * how[0] ** 2}
    # `Trainer`'s own has two groups. ZeRO steps it for each, which would count as two steps here.
    config["optimizer"] = {"type": "AdamW", "params": {"lr": "auto", "torch_adam": True}}
    trainer(*how, use_cpu=False, deepspeed=config)


def accelerate_loop(width, steps, _):
    import torch
    from accelerate import Accelerator

    accelerator = Accelerator(cpu=True, gradient_accumulation_steps=MICRO_BATCHES)
    model = accelerator.prepare(llama(width))
    optimizer = accelerator.prepare(torch.optim.AdamW(model.parameters(), lr=1e-4, fused=True))
    for tokens in own_texts(steps):
        with accelerator.accumulate(model):
            accelerator.backward(model(tokens, labels=tokens).loss)
            if accelerator.sync_gradients:
                accelerator.clip_grad_norm_(model.parameters(), 1.0)
            optimizer.step()
            optimizer.zero_grad()
    accelerator.end_training()


def flex(pieces, config):
    """Splits each sequence over so many ranks, each of which keeps its number of tokens."""
    import titan_on_cpu
    from torchtitan.models.common.attention.cp_attention import AllGatherKVFlexInnerAttention

    config.parallelism.context_parallel_degree, config.debug.deterministic = pieces, True
    config.training.num_tokens_per_microbatch_per_dp_rank *= pieces
    return titan_on_cpu.with_attention(config, AllGatherKVFlexInnerAttention)


def ddp(width, steps, output, hook="", declares=False):
    import torch
    from torch.distributed.algorithms.ddp_comm_hooks import default_hooks

    torch.distributed.init_process_group("gloo")
    model = torch.nn.parallel.DistributedDataParallel(llama(width))
    if hook:
        model.register_comm_hook(None, getattr(default_hooks, hook))
    if declares:
        use_a_declared_product()
    frameworks.llama_loop(model, steps, output)


def product(a, b):
    """Stands for another library's kernel. No override sees it."""
    import torch

    return torch.from_numpy(a.detach().numpy() @ b.detach().numpy())


def use_a_declared_product():
    import torch

    from replayaudit.torch import declare_kernel

    class Linear(torch.autograd.Function):
        @staticmethod
        def forward(context, x, weight):
            context.save_for_backward(x, weight)
            return product(x, weight.T)

        @staticmethod
        def backward(context, gradient):
            x, weight = context.saved_tensors
            return product(gradient, weight), product(gradient.T, x)

    def forward(layer, x):
        return Linear.apply(x.flatten(0, -2), layer.weight).unflatten(0, x.shape[:-1])

    declare_kernel(__name__, "product", product=lambda a, b: (a, b, None))
    torch.nn.Linear.forward = forward


def convolutions(width, steps, output):
    import torch
    from torch import nn

    torch.distributed.init_process_group("gloo")
    torch.manual_seed(0)
    channels = width // 4
    layers = ((nn.Conv2d(channels, channels, 3, padding=1), nn.GELU()) for _ in range(4))
    model = nn.parallel.DistributedDataParallel(nn.Sequential(*sum(layers, ())))
    torch.manual_seed(torch.distributed.get_rank())
    images = (torch.randn(8, channels, 32, 32) for _ in range(steps * MICRO_BATCHES))
    plain_loop(model, lambda x: model(x).square().mean().backward(), images, steps, output)


GATHERS = {"overlap_param_gather": True}
EXPERTS = {"num_moe_experts": 2, "moe_router_topk": 1, "moe_router_pre_softmax": True}
EXPERTS |= {"expert_model_parallel_size": 2, "moe_token_dispatcher_type": "alltoall"}
#: The first of each kind is there to compare the others with.
SETUPS = {
    "megatron": megatron,
    "megatron-not-deterministic": megatron,
    "megatron-overlap": partial(
        megatron,
        DistributedDataParallelConfig=GATHERS | {"overlap_grad_reduce": True, "bucket_size": 10**6},
        OptimizerConfig=GATHERS,
    ),
    "megatron-context": partial(
        megatron, TransformerConfig={"context_parallel_size": 2, "cp_comm_type": "p2p"}
    ),
    "megatron-experts": partial(megatron, TransformerConfig=EXPERTS),
    "titan": titan,
    "titan-flex": partial(titan, attention="flex", change=partial(flex, 1)),
    "titan-context": partial(titan, attention="flex", change=partial(flex, 2)),
    "trainer": trainer,
    "trainer-deepspeed": trainer_with_deepspeed,
    "accelerate": accelerate_loop,
    "ddp": ddp,
    "ddp-compressed": partial(ddp, hook="bf16_compress_hook"),
    "ddp-declared": partial(ddp, declares=True),
    "convolutions": convolutions,
    "convolutions-full": convolutions,
}
SETTINGS = {
    "megatron-not-deterministic": {"REPLAYAUDIT_DETERMINISTIC": "0"},
    "convolutions-full": {"REPLAYAUDIT_SCREEN": "full"},
}


class Job(frameworks.Job):
    script, size = __file__, 4

    def cpu_s(self):
        return sum(sum(psutil.Process(each.pid).cpu_times()[:2]) for each in self.ranks)


def measure(name, options):
    from job import record
    from turns import take_turns

    with ExitStack() as stack:
        stack.enter_context(mock.patch.dict(os.environ, SETTINGS.get(name, {})))
        jobs, rounds = [Job(stack, name, audited, options) for audited in (False, True)], []
        for job in jobs:
            job.wait()
        for _ in range(options.rounds):
            before = [job.cpu_s() for job in jobs]
            for _ in range(options.steps):
                take_turns(jobs)
                for job in jobs:
                    job.wait()
            rounds.append([round(job.cpu_s() - s, 2) for job, s in zip(jobs, before, strict=True)])
        for action in Job.go, Job.check_ending:
            for job in jobs:
                action(job)
    added = [round(100 * (audited / plain - 1), 1) for plain, audited in rounds]
    print(f"{name}: {added} % on {rounds[0][0] / Job.size / options.steps:.2f} s", flush=True)
    record(options, job=name, load=round(os.getloadavg()[0]), added=added, cpu_s=rounds)


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("setups", nargs="*", default=list(SETUPS), help=", ".join(SETUPS))
    parser.add_argument("--width", type=int, default=1024)
    parser.add_argument("--rounds", type=int, default=3)
    parser.add_argument("--steps", type=int, default=2, help="of each job, in a round")
    parser.add_argument("--out", type=Path, help="also append the results to this file, as JSON")
    parser.add_argument("--output", type=Path, default=argparse.SUPPRESS, help=argparse.SUPPRESS)
    parser.add_argument("--pipe", type=int, default=argparse.SUPPRESS, help=argparse.SUPPRESS)
    options = parser.parse_args()
    if "pipe" in options:
        how = options.width, options.steps, options.output, Connection(options.pipe)
        frameworks.train_by_turns(SETUPS[options.setups[0]], *how)
    else:
        signal.signal(signal.SIGTERM, lambda *_: sys.exit("stopped"))
        sys.path.insert(0, str(frameworks.ROOT / "bench/screen"))
        for name in options.setups:
            measure(name, options)
