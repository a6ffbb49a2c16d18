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
from pathlib import Path

#: Each lane's share of the cores, and the targets that it makes in turn.
LANES = [(1 / 4, ["test-service", "check-dist", "short-campaign"]), (7 / 16, ["test-drills"])]
#: With fewer, a lane would be too narrow for the clusters that its tests start.
FEWEST_CORES = 24
#: Outside the lanes, one long test may run for so many cores; see support/longest_first.py.
CORES_FOR_A_SEAT = 3

printing = threading.Lock()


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


def plan(targets: list[str], cores: list[int], seats: Path) -> list[tuple[list[str], list[str]]]:
    """Queues of targets, each with the command that gives it its cores or its priority."""
    if len(cores) < FEWEST_CORES:
        return [(targets, [])]
    queues, free = [], cores
    for share, lane in LANES:
        count = int(share * len(cores))
        own, free = free[:count], free[count:]
        taskset = ["taskset", "--cpu-list", ",".join(map(str, own))]
        queues.append(([each for each in lane if each in targets], taskset))
    placed = {each for lane, _ in queues for each in lane}
    for number in range(len(cores) // CORES_FOR_A_SEAT):
        (seats / f"seat-{number}").touch()
    yielding = ["env", f"TEST_SEATS={seats}", "nice", "-n", "19"]
    return queues + [([each], yielding) for each in targets if each not in placed]


def main(targets: list[str]) -> int:
    print(f"Making {', '.join(targets)}. Each prints when it has ended.", flush=True)
    with tempfile.TemporaryDirectory() as seats:
        queues = plan(targets, sorted(os.sched_getaffinity(0)), Path(seats))
        with ThreadPoolExecutor(len(queues)) as pool:
            made = pool.map(lambda queue: [make(each, queue[1]) for each in queue[0]], queues)
    results = [each for queue in made for each in queue]
    for target, code, seconds in results:
        print(f"{'FAILED' if code else 'ok':6} {seconds:5.0f} s  make {target}")
    return any(code for _, code, _ in results)


if __name__ == "__main__":
    sys.exit(main(sys.argv[1:]))
