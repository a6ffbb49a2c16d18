"""What the whole audit costs a Llama: torchrun --standalone --nproc-per-node 3 bench/pytorch.py

Whole steps, exchange and AdamW included, take turns in the same processes: plain, with
deterministic kernels, under sdcguard, and audited. Each is compared with its own round's.
"""

import argparse
import contextlib
import logging
import os
import tempfile
import time
from collections import Counter, defaultdict

import numpy as np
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
from replayaudit.torch import Audit, committing, stepping
from replayaudit.torch.screen import DEFAULT_LEVEL, LEVELS, Level, Screen
from replayaudit.torch.screen.report import SHORT_SEQUENCE
from standin import llama

#: The preflight comes first, and then the screen compiles its checks.
WARM_STEPS = 3
KINDS = "products", "attention", "others"

parser = argparse.ArgumentParser(description=__doc__)
parser.add_argument("--parallel", default="ddp", choices=["ddp", "fsdp"])
parser.add_argument("--dtype", default="bfloat16", choices=["bfloat16", "float32"])
parser.add_argument("--width", type=int, default=2048)
parser.add_argument("--layers", type=int, default=1)
parser.add_argument("--rows", type=int, default=4, help="sequences on each rank in a step")
parser.add_argument("--length", type=int, default=1024)
parser.add_argument("--threads", type=int, default=1, help="for each rank")
parser.add_argument("--rounds", type=int, default=5)
parser.add_argument("--samples", type=int, default=9, help="after the rounds; 9 cover a step")
parser.add_argument("--screen", default=DEFAULT_LEVEL, choices=[*LEVELS, "none"])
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
        self.spent_s, self._seen = Counter(), set()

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
        self.spent_s["inside"] += time.thread_time() - start
        return result


class TimedScreen(Screen):
    """Outside the rounds it checks all attention, which is weighed afterwards."""

    def _drawn(self, kind, args):
        forced = kind == "attention" and phase != "audited"
        return super()._drawn(kind, args) or forced

    def _check(self, kind, *args):
        start, thread_start = time.perf_counter(), time.thread_time()
        wrong = super()._check(kind, *args)
        spent_s = time.perf_counter() - start
        stopwatch.spent_s[kind] += spent_s
        # The thread may have slept while another finished its share.
        stopwatch.spent_s["outside"] += spent_s - (time.thread_time() - thread_start)
        return wrong


def timed(name, job, step, context=None):
    dist.barrier()
    spent_s = stopwatch.spent_s = Counter()
    start, thread_start = time.perf_counter(), time.thread_time()
    with context or contextlib.nullcontext():
        job.step(step, short=options.quick_start and step == 0)
    spent_s["outside"] += time.thread_time() - thread_start - spent_s["inside"]
    spent_s["wall"] = time.perf_counter() - start
    parts = "wall", "inside", "outside", *KINDS
    with _disable_current_modes():
        mine = torch.tensor([spent_s[part] for part in parts])
        dist.all_reduce(mine)
    means = dict(zip(parts, (mine / dist.get_world_size()).tolist(), strict=True))
    for part, seconds in means.items():
        times[name][part].append(seconds)
    say(f"step {step + 1}, {name}: {', '.join(f'{k} {s:.2f}' for k, s in means.items() if s)}")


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
    return f"{np.mean(shares):+.2%} ({' '.join(f'{share:+.2%}' for share in shares)})"


def summary():
    seconds = {name: {k: np.array(v) for k, v in parts.items()} for name, parts in times.items()}
    base, sound, sampled = seconds["deterministic"], seconds["audited"], seconds["sampled"]
    step_s = np.median(base["wall"])
    flops = 6 * options.rows * options.length * sum(p.numel() for p in plain.model.parameters())
    say(f"{vars(options)}, {dist.get_world_size()} ranks, PyTorch {torch.__version__}")
    say(f"a step: {step_s:.1f} s, {flops / step_s / options.threads / 1e9:.0f} GFLOP/s a core")
    say(f"exchange and waits: {np.median(base['wall'] - base['inside']) / step_s:.1%} of it")
    say(f"values checked in each round: {' '.join(f'{share:.1%}' for share in coverage)}")
    if not options.quick_start:
        say(f"the first step: {seconds['warm-up']['wall'][0] / step_s:.1f} steps")
    if not options.no_rivals:
        for name in ("deterministic", "sdcguard"):
            added = seconds[name]["wall"] / seconds["plain"]["wall"] - 1
            say(f"{name}, against plain: {spread(added)}")

    # A sample's waits for other ranks count too, so take out only the job's own share of the step.
    late, later = (each["wall"] - each["inside"] - each["attention"] for each in (sound, sampled))
    sample = (later.mean() - late.mean()) / step_s
    attention = np.mean(sampled["attention"] / sampled["inside"])
    say(f"a sample: {sample:.2f} steps, once in {MAX_WINDOW_STEPS}")
    say(f"checking all attention: {attention:.2%}")

    def now_and_then(level):
        shorter = 1 if level.attention == 1 else min(1, SHORT_SEQUENCE / options.length)
        return sample / MAX_WINDOW_STEPS + attention * level.attention * shorter

    level = LEVELS.get(options.screen, Level(0, 0, 0))
    clock = (sound["wall"] - sound["attention"]) / base["wall"] - 1
    own = (sound["outside"] - sound["attention"] - base["outside"]) / sound["inside"]
    say(f"a step without either, against deterministic, by the clock: {spread(clock)}")
    say(f"  by the audit's own time, against the job's operators in the same step: {spread(own)}")
    say(f"in all, by the clock: {spread(clock + now_and_then(level))}")
    say(f"in all, by own time: {spread(own + now_and_then(level))}")
    for name, other in LEVELS.items() if level.products == level.others == 1 else ():
        saved_s = sound["products"] * (1 - other.products) + sound["others"] * (1 - other.others)
        say(
            f"  weighed for {name}: {spread(own - saved_s / sound['inside'] + now_and_then(other))}"
        )


logging.getLogger("replayaudit").setLevel(logging.ERROR)
torch.set_num_threads(options.threads)
torch.use_deterministic_algorithms(True)
dist.init_process_group("gloo")
plain, audited, stopwatch, guard = Job(), Job(), Stopwatch(), SDCGuard(every=1)
times, coverage = defaultdict(lambda: defaultdict(list)), []
committing.Screen = TimedScreen
# A sample comes once in a window. Here they come in a row, and are weighed afterwards.
sampled_from = WARM_STEPS + options.rounds
Sampling.at = lambda self, step: Sample([0], step) if step > sampled_from else None
# Stretches differ widely in cost, so these are spread evenly over the step.
stepping.Stepper._draw_stretch = lambda self, step, choices: int(
    choices * (step - sampled_from - 0.5) / options.samples
)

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
        phase = "warm-up" if step < WARM_STEPS else "audited" if step < sampled_from else "sampled"
        timed(phase, audited, step)
        if phase == "audited":
            coverage.append(audit.report.coverage if audit.report else 0)
            rivals(step)
        elif step == 1:
            with _disable_current_modes():
                for _ in range(2):  # AdamW makes its state, and DDP its buckets
                    plain.step(step, short=True)
summary()
dist.destroy_process_group()
