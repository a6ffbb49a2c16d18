"""Times whole steps of an audited and an unaudited job, which take turns on the same cores.

Each job has processes of its own, so that nothing the audit installs touches the baseline, and
each one's peak memory can be read. Linux only.
"""

import multiprocessing
import os
import re
import tempfile
import time
from collections import Counter
from contextlib import ExitStack, contextmanager, nullcontext
from pathlib import Path
from typing import NamedTuple

import old_engine
import torch
import torch.distributed as dist
from job import MODELS, Job
from parts import account
from torch.distributed.device_mesh import init_device_mesh
from torch.distributed.fsdp import fully_shard
from torch.nn.parallel import DistributedDataParallel

from replayaudit.replay.sampling import Sample, Sampling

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
def jobs(options, parallel, mode, sampled_steps=()):
    """Gives two functions, which each run one step: of the unaudited job, and of the audited."""
    with (
        job(options, parallel, mode, audited=False) as plain,
        job(options, parallel, mode, audited=True, sampled_steps=sampled_steps) as audited,
    ):
        yield plain, audited


@contextmanager
def job(options, parallel, mode, audited, sampled_steps=()):
    """Gives a function that runs one step. With `accounted` it also says where the time went."""
    with ExitStack() as stack:
        folder = Path(stack.enter_context(tempfile.TemporaryDirectory(ignore_cleanup_errors=True)))
        spawn, pipes = multiprocessing.get_context("spawn"), []
        for rank in range(RANKS):
            mine, theirs = spawn.Pipe()
            args = options, parallel, mode, sampled_steps, folder, audited, rank, theirs
            process = spawn.Process(target=train, args=args)
            process.start()
            theirs.close()
            stack.callback(process.join)
            stack.callback(process.kill)
            pipes.append(mine)
        for pipe in pipes:
            pipe.recv()

        def step(accounted=False):
            for pipe in pipes:
                pipe.send(accounted)
            *figures, accounts = zip(*[pipe.recv() for pipe in pipes], strict=True)
            parts = {name: each / RANKS for name, each in sum(accounts, Counter()).items()}
            return Step(*map(max, figures), parts)

        yield step


def train(options, parallel, mode, sampled_steps, folder, audited, rank, pipe):
    cores = sorted(os.sched_getaffinity(0))
    if options.pin:
        os.sched_setaffinity(0, cores[rank * options.threads :][: options.threads])
    torch.set_num_threads(options.threads)
    torch.utils.deterministic.fill_uninitialized_memory = audited and old_engine.IN_USE
    store = dist.FileStore(f"{folder}/store", RANKS)
    dist.init_process_group("gloo", store=store, rank=rank, world_size=RANKS)
    job = Job(options, options.model, DistributedDataParallel if parallel == "ddp" else shard)
    if mode == "compiled":
        job.compile()
    steps, gradient, labels = iter(range(10**9)), job.gradient, set()
    if audited:
        # A sample comes once in a window, at a secret step. Here it comes when it is asked for.
        Sampling.at = lambda _, step: Sample([0], step) if step in sampled_steps else None
        audit = job.audit(folder, inner_mode=lambda _, during: nullcontext(labels.add(during)))
        steps, gradient = audit.steps(10**9), audit.gradient(gradient)
    parameters = sum(weight.numel() for weight in job.model.parameters())
    done = next(steps)
    pipe.send("ready")
    while True:
        accounted = pipe.recv()
        indices = range(rank * options.micro_batches, (rank + 1) * options.micro_batches)
        batches = [job.batch(done, index) for index in indices]
        if done == 0:  # The audit tries the first step several times, so that one is short.
            batches = [tokens[:1, :32].clone() for tokens in batches]
        labels.clear()
        Path("/proc/self/clear_refs").write_text("5")  # forgets the peak so far
        with account() if accounted else nullcontext(Counter()) as parts:
            start_s, start_cpu_s = time.perf_counter(), time.process_time()
            gradient(*batches)
            update_s = -time.perf_counter()
            job.update()
            update_s += time.perf_counter()
            done = next(steps)
            spent = time.perf_counter() - start_s, time.process_time() - start_cpu_s, update_s
        peak_kb = int(re.search(r"VmHWM:\s*(\d+)", Path("/proc/self/status").read_text())[1])
        pipe.send(Step(*spent, peak_kb << 10, "replay" in labels, parameters, parts))


def shard(model):
    mesh = init_device_mesh("cpu", (RANKS,))
    for module in (*model.model.layers, model):
        fully_shard(module, mesh=mesh)
    return model
