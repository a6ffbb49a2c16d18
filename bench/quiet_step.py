"""What the tally costs a quiet PyTorch step. See journal/the-wait-in-a-quiet-step.md.

One machine poses as many. The model is tiny and the ranks sleep for its work, so the figures hardly
depend on the cores. DDP sums in stages, which ranks leave at uneven times. The tree is made as deep
as that of 4,096 ranks, and its messages are delayed. A seed gives every variant the same sleeps:

    off      unaudited
    audited  as shipped
    instant  the same, but the tree's messages are not delayed, so ranks only wait for each other
"""

import argparse
import multiprocessing
import os
import random
import statistics
import struct
import tempfile
import time
from concurrent.futures import ProcessPoolExecutor
from pathlib import Path
from typing import Any

import torch
import torch._dynamo  # Each rank would otherwise import it, for its optimizer.
import torch.distributed as dist
from torch.nn.parallel import DistributedDataParallel

from replayaudit.digest import digest
from replayaudit.group import side_channel
from replayaudit.group.connection import Connection
from replayaudit.standin import exchange, gloo
from replayaudit.standin.local import free_address
from replayaudit.torch import Audit

FORK = multiprocessing.get_context("fork")
VARIANTS = "off", "audited", "instant"
#: The first steps are sampled, or follow a sample.
WARM_UP_STEPS = 5
_TIME = struct.Struct("d")


def delay_messages(delay_s: float) -> None:
    send, receive = Connection.send, Connection.receive

    def stamped(connection: Connection, message: bytes) -> None:
        send(connection, _TIME.pack(time.monotonic() + delay_s) + message)

    def when_due(connection: Connection) -> bytes:
        message = receive(connection)
        time.sleep(max(0, _TIME.unpack_from(message)[0] - time.monotonic()))
        return message[_TIME.size :]

    Connection.send, Connection.receive = stamped, when_due


def train(
    rank: int, coordinator: Any, options: argparse.Namespace, variant: str, seed: int, root: Path
) -> tuple[float, str]:
    """Returns the mean time of a quiet step, and the last weights."""
    side_channel.FAN_OUT, exchange.MAX_TEAM = 2, 4
    os.environ |= {"TORCH_GLOO_LAZY_INIT": "1", "REPLAYAUDIT_HOST": "h{rank}"}
    os.environ["REPLAYAUDIT_SPOOL"] = str(root / "spools")
    torch.use_deterministic_algorithms(True)
    torch.set_num_threads(1)
    gloo.connect(coordinator, rank, options.ranks)
    delay_messages(options.delay_ms / 1000 * (variant != "instant"))
    teams = map(list, exchange.teams_of(rank, options.ranks))
    groups = [dist.new_group(team, use_local_synchronization=True) for team in teams]

    def sleep(least_ms: float, mean_more_ms: float, place: object) -> None:
        draws = random.Random(f"{seed} {rank} {done} {place}")
        time.sleep((least_ms + draws.expovariate(1) * mean_more_ms) / 1000)

    def sum_in_stages(_: None, bucket: dist.GradBucket) -> torch.futures.Future[torch.Tensor]:
        for stage, group in enumerate(groups):
            dist.all_reduce(bucket.buffer(), group=group)
            sleep(0, options.uneven_sums_ms, stage)
        (summed := torch.futures.Future[torch.Tensor]()).set_result(bucket.buffer())
        return summed

    def gradient(rows: torch.Tensor) -> None:
        sleep(options.work_ms, options.uneven_work_ms, "work")
        model(rows).square().mean().backward()

    torch.manual_seed(0)
    layers = torch.nn.Linear(32, 32), torch.nn.GELU(), torch.nn.Linear(32, 32)
    model = DistributedDataParallel(torch.nn.Sequential(*layers))
    model.register_comm_hook(None, sum_in_stages)
    model._comm_hooks.clear()  # To the audit it is plain DDP, on a library with stages.
    optimizer, count = torch.optim.AdamW(model.parameters(), 1e-3), WARM_UP_STEPS + options.steps
    steps, ends_s = range(count), []
    if variant != "off":
        audit = Audit(model, optimizer, run="r", folder=root / "run", replay_share=1e-6)
        steps, gradient = audit.steps(count), audit.gradient(gradient)
    for done in steps:
        generator = torch.Generator().manual_seed(done * options.ranks + rank)
        gradient(torch.randn(16, 32, generator=generator))
        optimizer.step()
        optimizer.zero_grad()
        ends_s.append(time.monotonic())
    weights = digest(*(each.detach().numpy() for each in model.parameters())).hex()
    return (ends_s[-1] - ends_s[WARM_UP_STEPS - 1]) / options.steps, weights


def run(options: argparse.Namespace, variant: str, seed: int) -> tuple[float, str]:
    with tempfile.TemporaryDirectory(ignore_cleanup_errors=True) as root:
        job = free_address(), options, variant, seed, Path(root)
        with ProcessPoolExecutor(options.ranks, FORK) as pool:
            ranks = [pool.submit(train, rank, *job) for rank in range(options.ranks)]
            ends = [each.result() for each in ranks]
    return statistics.mean(step_s for step_s, _ in ends), ends[0][1]


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__.splitlines()[0])
    parser.add_argument("--ranks", type=int, default=16)
    parser.add_argument("--steps", type=int, default=20)
    parser.add_argument("--rounds", type=int, default=3)
    parser.add_argument("--work-ms", type=float, default=500, help="the least for a gradient")
    parser.add_argument("--uneven-work-ms", type=float, default=60, help="the mean lateness")
    parser.add_argument("--uneven-sums-ms", type=float, default=100, help="after each stage")
    parser.add_argument("--delay-ms", type=float, default=20, help="of each of the tree's messages")
    options = parser.parse_args()
    for seed in range(1, options.rounds + 1):
        ends = {each: run(options, each, seed) for each in VARIANTS[:: 1 if seed % 2 else -1]}
        if len({weights for _, weights in ends.values()}) > 1:
            raise SystemExit("the variants reached different weights")
        off_s = ends["off"][0]
        added = (f"{each} {1000 * (ends[each][0] - off_s):+.0f} ms" for each in VARIANTS[1:])
        print(f"round {seed}: {1000 * off_s:.0f} ms a step,", ", ".join(added), flush=True)


if __name__ == "__main__":
    main()
