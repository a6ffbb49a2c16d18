"""Times whole steps of an audited and an unaudited job, which take turns on the same cores.

Each job has processes of its own, so that nothing the audit installs touches the baseline, and
each one's peak memory can be read. Linux only.
"""

import multiprocessing
import os
import re
import signal
import sys
import tempfile
import time
from collections import Counter
from contextlib import ExitStack, contextmanager, nullcontext, suppress
from functools import partial
from pathlib import Path
from typing import NamedTuple
from unittest.mock import patch

import torch
import torch.distributed as dist
from job import MODELS, Job
from parts import account
from torch.distributed.device_mesh import init_device_mesh
from torch.distributed.fsdp import MixedPrecisionPolicy, fully_shard
from torch.nn.parallel import DistributedDataParallel

from replayaudit.replay.sampling import Sampling

RANKS = 2


class Step(NamedTuple):
    wall_s: float
    cpu_s: float
    update_s: float
    peak_bytes: int
    replayed: bool  #: work was done for another chip
    parameters: int
    parts: dict[str, float]  #: seconds, as a mean over the ranks


def add_arguments(parser):
    parser.add_argument("--model", default="dense", choices=MODELS)
    parser.add_argument("--micro-batches", type=int, default=1)


@contextmanager
def job(options, parallel, mode, audited, checkout=None):
    """Gives a function that runs one step. `checkout` is a built one of another commit.

    That function takes "sample" to have the step sampled, or "account" to learn where the time
    went.
    """
    with ExitStack() as stack:
        folder = Path(stack.enter_context(tempfile.TemporaryDirectory(ignore_cleanup_errors=True)))
        spawn, pipes = multiprocessing.get_context("spawn"), []
        for rank in range(RANKS):
            mine, theirs = spawn.Pipe()
            args = options, parallel, mode, folder, audited, rank, theirs
            process = spawn.Process(target=train, args=args)
            with patch("sys.path", [f"{checkout}/python"] * bool(checkout) + sys.path):
                process.start()
            theirs.close()
            stack.callback(process.join)
            stack.callback(os.killpg, process.pid, signal.SIGKILL)
            pipes.append(mine)
        for pipe in pipes:
            pipe.recv()

        def step(order=""):
            for pipe in pipes:
                pipe.send(order)
            *figures, accounts = zip(*[pipe.recv() for pipe in pipes], strict=True)
            parts = {name: each / RANKS for name, each in sum(accounts, Counter()).items()}
            return Step(*map(max, figures), parts)

        yield step


def train(options, parallel, mode, folder, audited, rank, pipe):
    os.setpgrp()  # with its agents and the service
    cores = sorted(os.sched_getaffinity(0))
    if options.pin:
        os.sched_setaffinity(0, cores[rank * options.threads :][: options.threads])
    torch.set_num_threads(options.threads)
    torch.utils.deterministic.fill_uninitialized_memory = False  # as a tuned job has it
    store = dist.FileStore(f"{folder}/store", RANKS)
    dist.init_process_group("gloo", store=store, rank=rank, world_size=RANKS)
    job = Job(options, options.model, DistributedDataParallel) if parallel == "ddp" else None
    job = job or Job(options, options.model, partial(shard, options.dtype), torch.float32)
    job.wrap_layers(mode)
    steps, gradient, labels = iter(range(10**9)), job.gradient, set()
    if audited:
        # A sample comes at a secret step. Here it comes only when it is asked for.
        Sampling.at = lambda *_: None  # in commit 9d861bf
        with suppress(ImportError):
            from replayaudit.torch.replay.gradients import GradientAudit

            GradientAudit.is_due = lambda _, step: step == 1 or order == "sample"
        audit = job.audit(folder, inner_mode=lambda _, during: nullcontext(labels.add(during)))
        steps, gradient = audit.steps(10**9), audit.gradient(gradient)
    order, parameters = "", sum(weight.numel() for weight in job.model.parameters())
    done = next(steps)
    pipe.send("ready")
    while True:
        order = pipe.recv()
        indices = range(rank * options.micro_batches, (rank + 1) * options.micro_batches)
        batches = [job.batch(done, index) for index in indices]
        if done == 0:  # The audit tries the first step several times, so that one is short.
            batches = [tokens[:1, :32].clone() for tokens in batches]
        labels.clear()
        Path("/proc/self/clear_refs").write_text("5")  # forgets the peak so far
        with account() if order == "account" else nullcontext(Counter()) as parts:
            start_s, start_cpu_s = time.perf_counter(), time.process_time()
            gradient(*batches)
            update_s = -time.perf_counter()
            job.update()
            update_s += time.perf_counter()
            done = next(steps)
            spent = time.perf_counter() - start_s, time.process_time() - start_cpu_s, update_s
        peak_kb = int(re.search(r"VmHWM:\s*(\d+)", Path("/proc/self/status").read_text())[1])
        pipe.send(Step(*spent, peak_kb << 10, "replay" in labels, parameters, parts))


def shard(dtype, model):
    policy = MixedPrecisionPolicy(getattr(torch, dtype), torch.float32)
    mesh = init_device_mesh("cpu", (RANKS,))
    for module in (*model.model.layers, model):
        fully_shard(module, mesh=mesh, mp_policy=policy)
    return model
