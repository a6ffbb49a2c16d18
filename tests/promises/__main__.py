"""Runs real jobs while nodes, agents and workers fail, and checks the record of them.

From the root of a built checkout: python -m tests.promises
It exits with 0 if the promises held, 1 if one is broken, and 2 if the run was void.
"""

import argparse
import ctypes
import multiprocessing
import os
import random
import signal
import subprocess
import sys
import tempfile
import threading
import time
import traceback
import warnings
from functools import partial
from pathlib import Path

import psutil

from tests.promises import checker
from tests.promises.cluster import Cluster, background, until
from tests.promises.jobs import SERIALS, TorchJob, kill
from tests.promises.stories import ONCE, STORIES

PR_SET_CHILD_SUBREAPER, CLONE_NEWNS = 36, 0x20000


def tell(shared, story, draws):
    jobs, services, began = [], [], time.time()

    def make(kind, spec, service=None, **options):
        """With `service`, a class, the job has one to itself, which only its story disturbs.

        A plain `Cluster` has as many nodes as the shared one.
        """
        if service is Cluster:
            service = partial(Cluster, size=len(shared.nodes))
        if service:
            services.append(service(shared.home / f"service-{next(SERIALS)}", shared.record_path))
        jobs.append(kind(services[-1] if service else shared, story, draws, spec, **options))
        return jobs[-1]

    background(STORIES[story], make, draws).join()  # An error in it makes the run void.
    for service in services:
        background(service.close).join()
    for job in jobs:
        job.close()
        print(f"{job.name} took {time.time() - began:.0f} s", flush=True)


def play(home, stories, seed, minutes):
    """Tells every story once, and then draws more until the time is up."""
    if ctypes.CDLL(None).unshare(CLONE_NEWNS):  # so that the small disks go when the check does
        sys.exit("This needs a mount namespace: use `make check-promises`, or be root.")
    subprocess.run(["mount", "--make-rprivate", "/"], check=True)
    TorchJob.readers = multiprocessing.get_context("fork").Pool(1)
    cluster = Cluster(home, home / "record.jsonl", 3 if seed % 2 else 5)
    threading.excepthook = lambda _: cluster.record("void", why=traceback.format_exc())
    deadline, repeated = time.time() + 60 * minutes - 90, [s for s in stories if s not in ONCE]
    queue = list(enumerate(stories + random.Random(seed).choices(repeated or stories, k=10_000)))

    def lane():
        while (turn := queue.pop(0))[0] < len(stories) or (repeated and time.time() < deadline):
            tell(cluster, turn[1], random.Random(f"{seed} {turn}"))

    lanes = [background(lane) for _ in range(2 + min(len(os.sched_getaffinity(0)) // 3, 4))]
    until(lambda: cluster.jobs or not any(thread.is_alive() for thread in lanes), 300)
    with cluster.random_faults(random.Random(seed)):
        for thread in lanes:
            thread.join()
    cluster.close()


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--seed", type=int, help="odd for 3 nodes, even for 5; a new one if absent")
    parser.add_argument("--minutes", type=float, default=10, help="each story runs at least once")
    parser.add_argument("--out", type=Path, help="a new folder for the record, disks and logs")
    parser.add_argument("--only", nargs="+", choices=STORIES, default=STORIES, metavar="STORY")
    parser.add_argument("--skip", nargs="+", choices=STORIES, default=(), metavar="STORY")
    args = parser.parse_args()
    seed = random.randrange(10_000) if args.seed is None else args.seed
    stories = [name for name in STORIES if name in args.only and name not in args.skip]
    home = (args.out or Path(tempfile.mkdtemp(prefix="promises-"))).absolute()
    home.mkdir(parents=True, exist_ok=True)
    if any(home.iterdir()):
        parser.error(f"{home} is not empty")
    print(f"Seed {seed}. The record, disks and logs are in {home}", flush=True)
    (home / "record.jsonl").touch()
    warnings.filterwarnings("ignore", ".*single process")
    # A child does the work. This process adopts every orphan, and so can end all that was started.
    ctypes.CDLL(None).prctl(PR_SET_CHILD_SUBREAPER, 1, 0, 0, 0)
    signal.signal(signal.SIGTERM, lambda *_: sys.exit(2))
    work = partial(play, home, stories, seed, args.minutes)
    (child := multiprocessing.get_context("fork").Process(target=work)).start()
    try:
        child.join()
    finally:
        child.kill()
        for _ in range(3):  # One may have been starting another.
            kill(psutil.Process().children(recursive=True))
    return checker.main(home / "record.jsonl")


if __name__ == "__main__":
    sys.exit(main())
