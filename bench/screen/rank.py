"""One rank of a job that turns.py times. It makes a step whenever it is told to.

It must also run with the library of the commit that is compared with, so it imports late.
"""

import argparse
import os
import re
import time
from collections import Counter
from contextlib import nullcontext
from functools import partial
from pathlib import Path
from typing import NamedTuple

import orders
import torch
import torch.distributed as dist
import torch.distributed.checkpoint as dcp
from job import MODELS, Job
from torch.distributed.device_mesh import init_device_mesh
from torch.distributed.fsdp import MixedPrecisionPolicy, fully_shard
from torch.nn.parallel import DistributedDataParallel

EVERY_CHECK = 100, 100, False


class Step(NamedTuple):
    wall_s: float
    cpu_s: float
    peak_bytes: int
    replayed: bool  #: work was done for another chip
    parameters: int
    #: The budget's choice: the steps in 100 with checksums, the steps between samples, and whether
    #: it sheds hashes.
    plan: tuple[int, int, bool]
    told: float  #: what it reckons that the plan costs
    logs: bool  #: whether the replay log is on
    parts: dict[str, float]  #: seconds, as a mean over the ranks


def add_arguments(parser):
    parser.add_argument("--model", default="dense", choices=MODELS)
    parser.add_argument("--micro-batches", type=int, default=1)
    parser.add_argument("--pretend", type=int, default=0, help="time one rank of so many")
    parser.add_argument(
        "--fill",
        action=argparse.BooleanOptionalAction,
        default=True,
        help="deterministic jobs fill new memory, as PyTorch has them do unless they are tuned",
    )


def train(options, parallel, mode, folder, kind, rank, pipe, frozen_s):
    """The first step makes the audit too. An order may ask for a "sample" or a "save" in a step,
    for an "account" of its time, or for one of `orders.LOTS`."""
    os.setpgrp()  # with its agents and the service
    if options.pin:
        cores = sorted(os.sched_getaffinity(0))
        os.sched_setaffinity(0, cores[rank * options.threads :][: options.threads])
    torch.set_num_threads(options.threads)
    if options.pretend:
        import pretend

        pretend.to_be_one_of(options.pretend, torch.device("cpu"))
    else:
        store = dist.FileStore(f"{folder}/store", 2)
        dist.init_process_group("gloo", store=store, rank=rank, world_size=2)
    job = Job(options, options.model, DistributedDataParallel) if parallel == "ddp" else None
    job = job or Job(options, options.model, partial(shard, options.dtype), torch.float32)
    torch.use_deterministic_algorithms(kind != "unchanged")
    torch.utils.deterministic.fill_uninitialized_memory = options.fill
    job.wrap_layers(mode)
    audited, order, done = kind not in ("unchanged", "deterministic"), "", None
    writers = None if audited or options.pretend else dist.new_group()
    steps, gradient, labels = iter(range(10**9)), job.gradient, set()
    if audited and not options.pretend:
        orders.only_on_order(lambda: order)
    has_budget = (
        audited and options.review and orders.hurry_budget(options, lambda: order, frozen_s)
    )
    parameters = sum(weight.numel() for weight in job.model.parameters())
    pipe.send("ready")
    while True:
        order = pipe.recv()
        indices = range(rank * options.micro_batches, (rank + 1) * options.micro_batches)
        batches = [job.batch(done or 0, index) for index in indices]
        labels.clear()
        Path("/proc/self/clear_refs").write_text("5")  # forgets the peak so far
        with _account(job) if order == "account" else nullcontext(Counter()) as parts:
            start_s, start_cpu_s = time.perf_counter(), time.process_time()
            if done is None:
                if audited:
                    audit = job.audit(folder, inner_mode=lambda _, at: nullcontext(labels.add(at)))
                    steps, gradient = audit.steps(10**9), audit.gradient(gradient)
                next(steps)
            gradient(*batches)
            job.update()
            done = next(steps)
            if order == "save" and not audited:
                state = {"model": job.model.state_dict(), "optimizer": job.optimizer.state_dict()}
                dcp.async_save(state, checkpoint_id=folder / str(done), process_group=writers)
            spent = time.perf_counter() - start_s, time.process_time() - start_cpu_s
        peak_kb = int(re.search(r"VmHWM:\s*(\d+)", Path("/proc/self/status").read_text())[1])
        plan, told, logs = EVERY_CHECK, 0.0, any(folder.glob("run/replay-log/*/*"))
        if has_budget:
            chosen = audit._stepper.gradient.spending._reviewed
            plan = chosen.percent, chosen.sample_period, bool(chosen.hashes)
            told = audit.lineage.budget.cost
        facts = "replay" in labels, parameters, plan, told, logs
        pipe.send(Step(*spent, peak_kb << 10, *facts, parts))


def shard(dtype, model):
    policy = MixedPrecisionPolicy(getattr(torch, dtype), torch.float32)
    mesh = init_device_mesh("cpu", (dist.get_world_size(),))
    for module in (*model.model.layers, model):
        fully_shard(module, mesh=mesh, mp_policy=policy)
    return model


def _account(job):
    from parts import account

    return account(job)
