"""What the whole audit costs a Llama: torchrun --standalone --nproc-per-node 3 bench/pytorch.py

Whole steps, exchange and AdamW included, take turns in the same processes: plain, with
deterministic kernels, under sdcguard, and audited. Each is compared with its own round's.
"""

import argparse
import contextlib
import logging
import os
import statistics
import tempfile
import time
from collections import defaultdict

import torch
import torch.distributed as dist
from sdcguard import SDCGuard
from torch.distributed.device_mesh import init_device_mesh
from torch.distributed.fsdp import fully_shard
from torch.nn.parallel import DistributedDataParallel
from torch.utils._python_dispatch import (
    TorchDispatchMode,
    _disable_current_modes,
    is_traceable_wrapper_subclass_type,
)

from replayaudit.sampling import MAX_WINDOW_STEPS, Sample, Sampling
from replayaudit.torch import Audit
from replayaudit.torch.screen import DEFAULT_LEVEL
from standin import llama

#: The preflight comes first, and then the screen compiles its checks.
WARM_STEPS = 3

parser = argparse.ArgumentParser(description=__doc__)
parser.add_argument("--parallel", default="ddp", choices=["ddp", "fsdp"])
parser.add_argument("--dtype", default="bfloat16", choices=["bfloat16", "float32"])
parser.add_argument("--width", type=int, default=2048)
parser.add_argument("--layers", type=int, default=1)
parser.add_argument("--rows", type=int, default=4, help="sequences on each rank in a step")
parser.add_argument("--length", type=int, default=1024)
parser.add_argument("--threads", type=int, default=1, help="for each rank")
parser.add_argument("--rounds", type=int, default=5)
parser.add_argument("--samples", type=int, default=3, help="sampled steps, after the rounds")
parser.add_argument("--screen", default=DEFAULT_LEVEL, help="a level, or none")
parser.add_argument("--quick-start", action="store_true", help="a short batch in the first step")
parser.add_argument("--no-rivals", action="store_true", help="no plain steps, and no sdcguard")
options = parser.parse_args()


class Job:
    def __init__(self):
        dtype = getattr(torch, options.dtype)
        self.llama = self.model = llama.model(options.width, options.layers, dtype).train()
        if options.parallel == "ddp":
            self.model = DistributedDataParallel(self.llama)
        else:
            mesh = init_device_mesh("cpu", (dist.get_world_size(),))
            for module in (*self.llama.model.layers, self.llama):
                fully_shard(module, mesh=mesh)
        self.optimizer = torch.optim.AdamW(self.model.parameters(), 0.25 / options.width)

    def gradient(self, tokens):
        self.model(tokens, labels=tokens).loss.backward()

    def step(self, step, short=False):
        shape = (1, 16) if short else (options.rows, options.length)
        self.gradient(llama.batch(step, dist.get_rank(), *shape))
        self.optimizer.step()
        self.optimizer.zero_grad()


class Stopwatch(TorchDispatchMode):
    """Whole steps vary by more than the audit costs, so also time the job's own operators.

    What is left of the thread's processor time is the audit's, and a little of Python's.
    """

    def __init__(self):
        super().__init__()
        self.spent_s, self._seen = 0.0, set()

    def beneath(self, step, during):
        """Only the first run of each half is the job's own."""
        own = during in ("train", "update") and (step, during) not in self._seen
        self._seen.add((step, during))
        return self if own else contextlib.nullcontext()

    def __torch_dispatch__(self, func, types, args=(), kwargs=None):
        if any(map(is_traceable_wrapper_subclass_type, types)):
            return NotImplemented
        start = time.thread_time()
        result = func(*args, **(kwargs or {}))
        self.spent_s += time.thread_time() - start
        return result


def timed(name, job, step, context=None):
    dist.barrier()
    stopwatch.spent_s, start, thread_start = 0.0, time.perf_counter(), time.thread_time()
    with context or contextlib.nullcontext():
        job.step(step, short=options.quick_start and step == 0)
    outside_s = time.thread_time() - thread_start - stopwatch.spent_s
    with _disable_current_modes():
        mine = torch.tensor([time.perf_counter() - start, stopwatch.spent_s, outside_s])
        dist.all_reduce(mine)
    means = (mine / dist.get_world_size()).tolist()
    for table, seconds in zip((wall, inside, outside), means, strict=True):
        table[name].append(seconds)
    say(f"step {step + 1}, {name}: {means[0]:.2f} s; {means[1]:.2f} in, {means[2]:.2f} outside")


def rivals(step):
    with _disable_current_modes():
        timed("deterministic", plain, step, stopwatch)
        if options.no_rivals:
            return
        torch.use_deterministic_algorithms(False)
        timed("plain", plain, step, stopwatch)
        guard.protect(plain.llama)
        timed("sdcguard", plain, step, guard.on_step(step))
        guard.unprotect()
        torch.use_deterministic_algorithms(True)


def say(line):
    if dist.get_rank() == 0:
        print(line, flush=True)


def spread(shares):
    """Means, because attention is checked only in some steps."""
    return f"{statistics.mean(shares):+.1%} ({min(shares):+.1%} to {max(shares):+.1%})"


def added(name, base):
    return spread([own / other - 1 for own, other in zip(wall[name], wall[base], strict=True)])


def summary():
    own_s = [a - b for a, b in zip(outside["audited"], outside["deterministic"], strict=True)]
    own = [a / b for a, b in zip(own_s, inside["audited"], strict=True)]
    step_s = statistics.median(wall["deterministic"])
    flops = 6 * options.rows * options.length * sum(p.numel() for p in plain.model.parameters())
    # A sample's waits for other ranks count too, so take out only the job's own share of the step.
    late = {k: [a - b for a, b in zip(wall[k], inside[k], strict=True)] for k in wall}
    extra_s = statistics.mean(late["sampled"]) - statistics.mean(late["audited"])
    sample = extra_s / step_s
    say(f"{vars(options)}, {dist.get_world_size()} ranks, PyTorch {torch.__version__}")
    say(f"a step: {step_s:.1f} s, {flops / step_s / options.threads / 1e9:.0f} GFLOP/s a core")
    say(f"exchange and waits: {statistics.median(late['deterministic']) / step_s:.1%} of it")
    say(f"values checked in each round: {' '.join(f'{share:.1%}' for share in coverage)}")
    if not options.no_rivals:
        say(f"deterministic kernels, against plain: {added('deterministic', 'plain')}")
        say(f"sdcguard on every step, against plain: {added('sdcguard', 'plain')}")
    say(f"a sound audited step, against deterministic: {added('audited', 'deterministic')}")
    say(f"  the audit's own time, against the job's operators in the same step: {spread(own)}")
    if not options.quick_start:
        say(f"the first step: {wall['warm-up'][0] / step_s:.1f} steps")
    say(f"a sample: {sample:.2f} steps")
    say(f"in all, by own time: {statistics.mean(own) + sample / MAX_WINDOW_STEPS:.2%}")


logging.getLogger("replayaudit").setLevel(logging.ERROR)
torch.set_num_threads(options.threads)
torch.use_deterministic_algorithms(True)
dist.init_process_group("gloo")
plain, audited, stopwatch, guard = Job(), Job(), Stopwatch(), SDCGuard(every=1)
wall, inside, outside = (defaultdict(list) for _ in range(3))
coverage = []
# A sample comes once in a window. Here they come in a row, and are weighed afterwards.
sampled_from = WARM_STEPS + options.rounds
Sampling.at = lambda self, step: Sample([0], step) if step > sampled_from else None

with tempfile.TemporaryDirectory() as own:
    folder = [own]
    dist.broadcast_object_list(folder)
    os.environ |= {"REPLAYAUDIT_HOST": "h{rank}", "REPLAYAUDIT_SPOOL": own}
    audit = Audit(
        audited.model,
        audited.optimizer,
        run="bench",
        folder=folder[0],
        screen=None if options.screen == "none" else options.screen,
        beneath=stopwatch.beneath,
    )
    audited.gradient = audit.gradient(audited.gradient)
    for step in audit.steps(sampled_from + options.samples):
        name = "warm-up" if step < WARM_STEPS else "audited" if step < sampled_from else "sampled"
        timed(name, audited, step)
        if name == "audited":
            coverage.append(audit.report.coverage if audit.report else 0)
            rivals(step)
        elif step == 1:
            with _disable_current_modes():
                for _ in range(2):  # AdamW makes its state, and DDP its buckets
                    plain.step(step, short=True)
summary()
dist.destroy_process_group()
