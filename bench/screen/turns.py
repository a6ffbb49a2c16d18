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

import psutil
import torch
import torch.distributed as dist
import torch.distributed.checkpoint as dcp
from job import MODELS, Job
from parts import account
from torch.distributed.device_mesh import init_device_mesh
from torch.distributed.fsdp import MixedPrecisionPolicy, fully_shard
from torch.nn.parallel import DistributedDataParallel
from traffic import count

from replayaudit.replay.sampling import Sampling

RANKS, TURN_S = 2, 0.2


class Step(NamedTuple):
    wall_s: float
    cpu_s: float
    peak_bytes: int
    replayed: bool  #: work was done for another chip
    parameters: int
    parts: dict[str, float]  #: seconds, as a mean over the ranks


def add_arguments(parser):
    parser.add_argument("--model", default="dense", choices=MODELS)
    parser.add_argument("--micro-batches", type=int, default=1)
    # Also charges the audit for the settings that it asks of a job. Off, as jobs that want to
    # repeat their bits have those anyway; give it for one that does not. See
    # journal/filling-new-memory.md.
    parser.add_argument(
        "--unchanged",
        action="store_true",
        help="only the audited job has deterministic algorithms, and it fills new memory",
    )


def take_turns(jobs, *order):
    """Runs a step of each job, and gives the seconds that each took. Their answers are left unread.

    A machine's speed drifts within a long step, so all jobs but one are frozen, in short turns.
    """
    ranks = {job: [psutil.Process(rank.pid) for rank in job.ranks] for job in jobs}
    agents = {
        job: [c for rank in ranks[job] for c in rank.children(recursive=True)] for job in jobs
    }

    def send(job, number):
        for process in ranks[job] + agents[job]:
            with suppress(psutil.NoSuchProcess):
                process.send_signal(number)

    spent_s, unfinished = dict.fromkeys(jobs, 0.0), list(jobs)
    for job in jobs:
        send(job, signal.SIGSTOP)
        job.go(*order)
    while unfinished:
        job, start_s = unfinished.pop(0), time.perf_counter()
        send(job, signal.SIGCONT)
        if not all(pipe.poll(start_s + TURN_S - time.perf_counter()) for pipe in job.pipes):
            unfinished.append(job)
        send(job, signal.SIGSTOP)
        spent_s[job] += time.perf_counter() - start_s
    for job in jobs:
        send(job, signal.SIGCONT)
    return list(spent_s.values())


class Running:
    def __init__(self):
        self.ranks, self.pipes = [], []

    def go(self, order=""):
        for pipe in self.pipes:
            pipe.send(order)

    def answer(self):
        *figures, accounts = zip(*[pipe.recv() for pipe in self.pipes], strict=True)
        parts = {name: each / RANKS for name, each in sum(accounts, Counter()).items()}
        return Step(*map(max, figures), parts)

    def step(self, order=""):
        """The order "sample" has it sampled, and "save" ends it with a checkpoint.

        "account" tells of its time, and "count" of its bytes.
        """
        self.go(order)
        return self.answer()


@contextmanager
def job(options, parallel, mode, audited, checkout=None):
    """`checkout` is a built one of another commit."""
    with ExitStack() as stack:
        folder = Path(stack.enter_context(tempfile.TemporaryDirectory(ignore_cleanup_errors=True)))
        spawn, running = multiprocessing.get_context("spawn"), Running()
        for rank in range(RANKS):
            mine, theirs = spawn.Pipe()
            args = options, parallel, mode, folder, audited, rank, theirs
            process = spawn.Process(target=train, args=args)
            with patch("sys.path", [f"{checkout}/python"] * bool(checkout) + sys.path):
                process.start()
            theirs.close()
            stack.callback(process.join)
            stack.callback(os.killpg, process.pid, signal.SIGKILL)
            running.ranks.append(process)
            running.pipes.append(mine)
        for pipe in running.pipes:
            pipe.recv()
        yield running


def train(options, parallel, mode, folder, audited, rank, pipe):
    os.setpgrp()  # with its agents and the service
    cores = sorted(os.sched_getaffinity(0))
    if options.pin:
        os.sched_setaffinity(0, cores[rank * options.threads :][: options.threads])
    torch.set_num_threads(options.threads)
    torch.utils.deterministic.fill_uninitialized_memory = options.unchanged
    store = dist.FileStore(f"{folder}/store", RANKS)
    dist.init_process_group("gloo", store=store, rank=rank, world_size=RANKS)
    job = Job(options, options.model, DistributedDataParallel) if parallel == "ddp" else None
    job = job or Job(options, options.model, partial(shard, options.dtype), torch.float32)
    torch.use_deterministic_algorithms(bool(audited or not options.unchanged))
    job.wrap_layers(mode)
    writers = None if audited else dist.new_group()
    steps, gradient, labels, order = iter(range(10**9)), job.gradient, set(), ""
    if audited:
        # A sample comes at a secret step. Here it comes only when it is asked for.
        Sampling.at = lambda *_: None  # in commit 9d861bf
        with suppress(ImportError):
            from replayaudit.manager import Manager
            from replayaudit.torch.replay.gradients import GradientAudit

            Manager.checkpoint_is_due = lambda *_: order == "save"
            GradientAudit.is_due = lambda _, step: step == 1 or order == "sample"
        audit = job.audit(folder, inner_mode=lambda _, during: nullcontext(labels.add(during)))
        steps, gradient = audit.steps(10**9), audit.gradient(gradient)
    parameters = sum(weight.numel() for weight in job.model.parameters())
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
        observer = {"account": account, "count": count}.get(order, lambda: nullcontext(Counter()))
        with observer() as parts:
            start_s, start_cpu_s = time.perf_counter(), time.process_time()
            gradient(*batches)
            job.update()
            done = next(steps)
            if order == "save" and not audited:
                state = {"model": job.model.state_dict(), "optimizer": job.optimizer.state_dict()}
                dcp.async_save(state, checkpoint_id=folder / str(done), process_group=writers)
            spent = time.perf_counter() - start_s, time.process_time() - start_cpu_s
        peak_kb = int(re.search(r"VmHWM:\s*(\d+)", Path("/proc/self/status").read_text())[1])
        pipe.send(Step(*spent, peak_kb << 10, "replay" in labels, parameters, parts))


def shard(dtype, model):
    policy = MixedPrecisionPolicy(getattr(torch, dtype), torch.float32)
    mesh = init_device_mesh("cpu", (RANKS,))
    for module in (*model.model.layers, model):
        fully_shard(module, mesh=mesh, mp_policy=policy)
    return model
