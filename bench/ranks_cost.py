"""What a sound step and a dispute cost one rank, as a real job grows.

python bench/ranks_cost.py 4 16 64
"""

import contextlib
import multiprocessing
import os
import statistics
import sys
import tempfile
import time
from functools import partial
from pathlib import Path
from typing import Any

import torch
from gpu_check import Fault
from torch import nn
from torch.nn.parallel import DistributedDataParallel

from replayaudit.group.connection import Connection
from replayaudit.standin import gloo
from replayaudit.standin.local import free_address
from replayaudit.torch import Audit, StoppedError

STEPS = 12


def one_rank(ranks: int, coordinator: Any, root: Path, rank: int) -> dict[str, list[float]]:
    os.environ |= {"REPLAYAUDIT_HOST": "h{rank}", "REPLAYAUDIT_SPOOL": str(root / "spools")}
    torch.use_deterministic_algorithms(True)
    torch.set_num_threads(1)
    gloo.connect(coordinator, rank, ranks)
    model = DistributedDataParallel(nn.Sequential(*(nn.Linear(128, 128) for _ in range(8))))
    optimizer, send, sent = torch.optim.AdamW(model.parameters()), Connection.send, [0]

    def counted(channel: Connection, message: Any) -> None:
        sent[0] += len(message)
        send(channel, message)

    def inner_mode(step: int, during: str) -> Any:
        due = (rank, step, during) == (1, STEPS, "train") and faults
        return Fault(faults.pop()) if due else contextlib.nullcontext()

    def gradient(batch: torch.Tensor) -> None:
        model(batch).square().mean().backward()

    def costs(steps: Any, run: Any) -> list[list[float]]:
        marks = []
        with contextlib.suppress(StoppedError):
            for _ in steps:
                marks.append([1e3 * time.thread_time(), 1e3 * time.process_time(), sent[0] / 1e3])
                run(torch.randn(256, 128))
                optimizer.step()
                optimizer.zero_grad()
        marks.append([1e3 * time.thread_time(), 1e3 * time.process_time(), sent[0] / 1e3])
        return torch.tensor(marks).diff(dim=0).tolist()

    Connection.send, faults = counted, ["product"]  # type: ignore[assignment,method-assign]
    plain = costs(range(STEPS), gradient)
    audit = Audit(
        model, optimizer, run="r", folder=root / "run", inner_mode=inner_mode, rescue=False
    )
    *sound, dispute = costs(audit.steps(STEPS), audit.gradient(gradient))
    assert getattr(audit.failure, "convicted", None) == ["h1/cpu1"], audit.failure
    usual = [[statistics.median(c) for c in zip(*s[2:], strict=True)] for s in (plain, sound)]
    return {"unaudited step": usual[0], "audited step": usual[1], "dispute and stop": dispute}


if __name__ == "__main__":
    print("median (largest) over the ranks: main thread's ms; all threads' ms; kB to peers' boards")
    for count in map(int, sys.argv[1:]):
        context = multiprocessing.get_context("fork")
        with tempfile.TemporaryDirectory() as folder, context.Pool(count) as pool:
            found = pool.map(
                partial(one_rank, count, free_address(), Path(folder)), range(count), 1
            )
        for name in found[0]:
            columns = zip(*(each[name] for each in found), strict=True)
            cells = (f"{statistics.median(c):.1f} ({max(c):.1f})" for c in columns)
            print(f"{count:3} ranks, {name:17}", *cells, sep="   ", flush=True)
