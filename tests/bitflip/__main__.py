"""Flips bits in running workers from outside, and checks the promises. See scenarios/README.md.

A flip counts if the checkpoint before it was right and was called clean. Exits with 1 if a promise
broke, and keeps that batch's files. The seed fixes the jobs; the moments are the machine's.
"""

import argparse
import contextlib
import os
import random
import shutil
import sys
import tempfile
import time
from collections import Counter
from concurrent.futures import FIRST_COMPLETED, Future, ProcessPoolExecutor, wait
from pathlib import Path

from tests.bitflip.cluster import Service
from tests.bitflip.trial import MAX_FLIPS, MODELS, Trial, fault_free_states

#: A batch of trials shares one service.
FLIPS_PER_BATCH = 200
#: Most of a tiny job's time would otherwise go to syncing its checkpoints.
SCRATCH = "/dev/shm" if os.access("/dev/shm", os.W_OK) else None

Result = tuple[Counter[str], list[str]]


def reference(model: int) -> dict[int, str]:
    with tempfile.TemporaryDirectory(prefix="bitflip-", dir=SCRATCH) as folder:
        return fault_free_states(MODELS[model], Path(folder, "fault-free"))


def batch(seed: str, flips: int, references: list[dict[int, str]]) -> Result:
    folder, draws = Path(tempfile.mkdtemp(prefix="bitflip-", dir=SCRATCH)), random.Random(seed)
    trials: list[Trial] = []
    with contextlib.closing(Service(folder)) as service:
        while flips > 0:
            model, run = draws.randrange(len(references)), f"flips-{seed}-{len(trials)}"
            own_draws = random.Random(run)
            trials.append(Trial(run, MODELS[model], references[model], service, folder, own_draws))
            trials[-1].strike(min(flips, MAX_FLIPS))
            trials[-1].replace_hosts()
            flips -= max(1, len(trials[-1].strikes))
        counts = sum((trial.check() for trial in trials), Counter[str]())
    reports = [
        "\n    ".join([f"BROKEN {trial} in {folder}", *trial.broken, *map(str, trial.strikes)])
        for trial in trials
        if trial.broken
    ]
    if not reports:
        shutil.rmtree(folder)
    return counts, reports


def main() -> int:
    parser = argparse.ArgumentParser(prog="python -m tests.bitflip", description=__doc__)
    parser.add_argument("--flips", type=int, default=20_000, help="how many must count")
    parser.add_argument("--lanes", type=int, default=4, help="how many jobs run at once")
    parser.add_argument("--models", type=int, default=len(MODELS), help="use only the first few")
    parser.add_argument("--seed", type=int, default=1)
    args = parser.parse_args()

    began, totals, broken, batches = time.monotonic(), Counter[str](), 0, 0
    size = min(FLIPS_PER_BATCH, -(-args.flips // args.lanes))
    with ProcessPoolExecutor(args.lanes) as pool:
        references = list(pool.map(reference, range(args.models)))
        running: set[Future[Result]] = set()
        while True:
            due = args.flips - totals["flips"] - size * len(running)
            if due > 0 and len(running) < args.lanes and not (broken and not totals["flips"]):
                batches += 1
                running.add(pool.submit(batch, f"{args.seed}-{batches}", size, references))
                continue
            if not running:
                break
            done, running = wait(running, return_when=FIRST_COMPLETED)
            for counts, reports in (each.result() for each in done):
                totals, broken = totals + counts, broken + len(reports)
                progress = f"{totals['flips']} flips in {time.monotonic() - began:.0f} s"
                print(*reports, progress, sep="\n", flush=True)
    for name, count in sorted(totals.items()):
        print(f"{count:8} {name}")
    print(f"{broken:8} jobs in which a promise broke")
    return int(broken > 0)


if __name__ == "__main__":
    sys.exit(main())
