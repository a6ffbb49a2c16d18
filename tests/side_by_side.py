"""Makes test targets side by side: python -m tests.side_by_side TARGET... --after BUILD...

Tests that run by the clock get cores of their own, in *lanes*. All others share every core, at the
lowest priority, so they take only what the lanes leave idle. A small machine makes one at a time.

The builds leave most cores idle, so the tests that need only PyTorch do not wait for the others.
"""

import argparse
import os
import subprocess
import sys
import tempfile
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from typing import NamedTuple

#: Each lane's share of the cores, and the targets that it makes in turn.
LANES = [
    (1 / 4, ["test-service", "check-dist", "short-campaign"]),
    (7 / 16, ["test-drills", "demo-llama", "prove-llama"]),
]
#: With fewer, a lane would be too narrow for the clusters that its tests start.
FEWEST_CORES = 24
#: Outside the lanes, one long test may run for so many cores; see support/longest_first.py.
#: A lane's cores count once more when it has ended.
CORES_FOR_A_SEAT = 3
#: These begin as soon as the files in `TORCH` are built.
EARLY = ["test-python", "test-attacks"]
TORCH = [".venv/.built", ".venv/.torch"]

printing = threading.Lock()


class Queue(NamedTuple):
    targets: list[str]
    cores: list[int]  #: its own, or none if it shares them all


class Made(NamedTuple):
    target: str
    code: int
    began_s: float
    ended_s: float


def make(target: str, prefix: list[str]) -> Made:
    """Prints the target's output in one piece."""
    began = time.monotonic()
    with tempfile.TemporaryFile("w+", errors="replace") as log:
        command = [*prefix, "make", "--no-print-directory", target]
        code = subprocess.call(command, stdout=log, stderr=log)
        log.seek(0)
        with printing:
            print(f"\n==== make {target}\n{log.read()}", flush=True)
    return Made(target, code, began, time.monotonic())


def await_builds(queue: Queue, building: subprocess.Popen[bytes]) -> bool:
    """Whether all that the queue needs was built."""
    is_early = not queue.cores and queue.targets[0] in EARLY
    while building.poll() is None:
        if is_early and subprocess.call(["make", "--silent", "--question", *TORCH]) == 0:
            return True
        time.sleep(1)
    return building.returncode == 0


def make_in_turn(queue: Queue, seats: str, building: subprocess.Popen[bytes]) -> list[Made]:
    if not await_builds(queue, building):
        return []
    if queue.cores:
        prefix = ["taskset", "--cpu-list", ",".join(map(str, queue.cores))]
    else:
        prefix = ["env", f"TEST_SEATS={seats}", "nice", "-n", "19"]
    results = [make(each, prefix) for each in queue.targets]
    add_seats(seats, len(queue.cores))
    return results


def add_seats(seats: str, cores: int) -> None:
    for _ in range(cores // CORES_FOR_A_SEAT):
        os.close(tempfile.mkstemp(prefix="seat-", dir=seats)[0])


def plan(targets: list[str], cores: list[int]) -> list[Queue]:
    if len(cores) < FEWEST_CORES:
        return [Queue(targets, cores)]
    lanes, free = [], cores
    for share, lane in LANES:
        count = int(share * len(cores))
        lanes.append(Queue([each for each in lane if each in targets], free[:count]))
        free = free[count:]
    placed = {each for lane in lanes for each in lane.targets}
    return lanes + [Queue([each], []) for each in targets if each not in placed]


def main(targets: list[str], builds: list[str]) -> int:
    print(f"Making {', '.join(targets)}. Each prints when it has ended.", flush=True)
    cores, began = sorted(os.sched_getaffinity(0)), time.monotonic()
    queues = plan(targets, cores)
    with (
        subprocess.Popen(
            ["make", "--no-print-directory", "-j6", "--output-sync", *builds]
        ) as building,
        tempfile.TemporaryDirectory() as seats,
        ThreadPoolExecutor(len(queues)) as pool,
    ):
        add_seats(seats, len(cores))
        made = pool.map(lambda queue: make_in_turn(queue, seats, building), queues)
        results = [Made(" ".join(builds), building.wait(), began, time.monotonic())]
        results += (each for queue in made for each in queue)
    for target, code, since, until in results:
        span = f"from {since - began:4.0f} to {until - began:4.0f} s"
        print(f"{'FAILED' if code else 'ok':6} {span}  make {target}")
    return any(each.code for each in results)


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("targets", nargs="+")
    parser.add_argument("--after", nargs="+", required=True, metavar="BUILD")
    given = parser.parse_args()
    sys.exit(main(given.targets, given.after))
