"""Times a Llama's audited update on two ranks, with slices of several lengths by turns.

The weights have the shapes of its matrices' shards. Each gets its gradient from a thin product,
so that a step is little more than its update.
"""

import argparse
import json
import os
import tempfile
import time

import torch
import torch.distributed as dist
from job import machine
from torch.distributed.device_mesh import init_device_mesh
from torch.distributed.tensor import DTensor, Shard

from replayaudit.standin import llama
from replayaudit.torch import Audit
from replayaudit.torch.screen import slices

RANKS = 2


def train(rank, options, folder):
    os.environ["REPLAYAUDIT_HOST"] = f"h{rank}"
    cores = sorted(os.sched_getaffinity(0))
    os.sched_setaffinity(0, cores[rank * options.threads :][: options.threads])
    torch.set_num_threads(options.threads)
    torch.use_deterministic_algorithms(True)
    torch.utils.deterministic.fill_uninitialized_memory = False
    dist.init_process_group("gloo", f"file://{folder}/store", rank=rank, world_size=RANKS)
    mesh = init_device_mesh("cpu", (RANKS,))
    parts = (torch.rand(rows // RANKS, *rest) for rows, *rest in options.shapes)
    model = torch.nn.ParameterList(DTensor.from_local(each, mesh, [Shard(0)]) for each in parts)
    optimizer = torch.optim.AdamW(model.parameters(), 1e-5, fused=True)

    def gradient():
        for weight in model:
            (weight.to_local() @ torch.ones(weight.shape[-1], 8)).square().mean().backward()

    def updates_ms(gradient, steps):
        """The first is left out, since it cannot use the last step's fingerprints of slices."""
        times_ms = []
        for _ in range(1 + options.steps):
            gradient()
            dist.barrier()
            start_s = time.perf_counter()
            optimizer.step()
            optimizer.zero_grad()
            next(steps)
            times_ms.append(round(1e3 * (time.perf_counter() - start_s)))
        return times_ms[1:]

    found = {"unaudited": updates_ms(gradient, iter(range(10**9)))}
    settings = {"checkpoint_every": 10**9, "replay_share": 0}
    audit = Audit(model, optimizer, run="bench", folder=f"{folder}/run", **settings)
    audited, steps = audit.gradient(gradient), audit.steps(10**9)
    next(steps)
    updates_ms(audited, steps)
    for power in options.powers * options.rounds:
        slices._slice_length = lambda length=1 << power: length
        found.setdefault(f"1 << {power}", []).extend(updates_ms(audited, steps))
    if rank == 0:
        print(json.dumps({"threads": options.threads, "update_ms": found}), flush=True)
    steps.close()


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    for name, default in {"width": 4096, "threads": 16, "rounds": 3, "steps": 3}.items():
        parser.add_argument(f"--{name}", type=int, default=default)
    parser.add_argument("--powers", type=int, nargs="+", default=[19, 20, 21, 22], help="of two")
    options = parser.parse_args()
    with torch.device("meta"):
        weights = llama.model(options.width, 1, torch.float32).parameters()
    options.shapes = [weight.shape for weight in weights if weight.dim() == 2]
    print(machine(), flush=True)
    with tempfile.TemporaryDirectory(ignore_cleanup_errors=True) as folder:
        torch.multiprocessing.spawn(train, (options, folder), RANKS)
