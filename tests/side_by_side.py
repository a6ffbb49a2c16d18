"""Makes the given test targets side by side: python -m tests.side_by_side TARGET...

Tests that run by the clock get cores of their own, in *lanes*. All others share every core, at the
lowest priority, so they take only what the lanes leave idle. A small machine makes one at a time.
"""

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

printing = threading.Lock()


class Queue(NamedTuple):
    targets: list[str]
    cores: list[int]  #: its own, or none if it shares them all


def make(target: str, prefix: list[str]) -> tuple[str, int, float]:
    """Prints the target's output in one piece. Returns it, its exit code and its seconds."""
    began = time.monotonic()
    with tempfile.TemporaryFile("w+", errors="replace") as log:
        command = [*prefix, "make", "--no-print-directory", target]
        code = subprocess.call(command, stdout=log, stderr=log)
        log.seek(0)
        with printing:
            print(f"\n==== make {target}\n{log.read()}", flush=True)
    return target, code, time.monotonic() - began


def make_in_turn(queue: Queue, seats: str) -> list[tuple[str, int, float]]:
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


def main(targets: list[str]) -> int:
    print(f"Making {', '.join(targets)}. Each prints when it has ended.", flush=True)
    cores = sorted(os.sched_getaffinity(0))
    queues = plan(targets, cores)
    with tempfile.TemporaryDirectory() as seats, ThreadPoolExecutor(len(queues)) as pool:
        add_seats(seats, len(cores))
        made = pool.map(lambda queue: make_in_turn(queue, seats), queues)
        results = [each for queue in made for each in queue]
    for target, code, seconds in results:
        print(f"{'FAILED' if code else 'ok':6} {seconds:5.0f} s  make {target}")
    return any(code for _, code, _ in results)


if __name__ == "__main__":
    sys.exit(main(sys.argv[1:]))
