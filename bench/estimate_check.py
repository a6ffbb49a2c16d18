"""Holds `replayaudit estimate` to a run that can be measured: a small Llama on one CPU core.

The estimate is given this core's own rates. A CPU has no device to run beside it, so the predicted
times of the host and of the kernels are added.
"""

import json
import statistics
import subprocess
import sys
import time
import timeit
from dataclasses import asdict
from itertools import pairwise

import torch

from replayaudit.torch.check.levels import LEVELS
from replayaudit.torch.estimate.job import Job, Shape


def main() -> None:
    torch.set_num_threads(1)
    shape = Shape(layers=2, width=1024, vocabulary=4096, tokens=1024, ranks=1)
    a, big = torch.randn(1024, 1024).bfloat16(), torch.ones(2, 1 << 24)
    flops = 2 * 1024**3 / min(timeit.repeat(lambda: a @ a, number=1, repeat=9))
    rate = big.nbytes / min(timeit.repeat(lambda: big[0].copy_(big[1]), number=1, repeat=9))
    options = [f"--{k}={v}" for k, v in (asdict(shape) | {"flops": flops, "bytes": rate}).items()]
    command = [sys.executable, "-m", "replayaudit.torch.estimate", "--json", *options]
    predicted, job = json.loads(subprocess.check_output(command)), Job(shape, "cpu")
    print(f"{flops / 1e9:.0f} GFLOP/s, {rate / 1e9:.1f} GB/s. Processor seconds for a step:")
    for level in "", *LEVELS:
        marks: list[float] = []
        job.train(level, 6, lambda marks=marks: marks.append(time.process_time()))  # type: ignore[misc]
        measured = statistics.median(b - a for a, b in pairwise(marks[1:]))
        found = predicted["levels"].get(level)
        parts = found["parts"] if found else [predicted["unaudited"]]
        expected = sum(part["host_s"] + part["device_s"] for part in parts)
        print(f"{level or 'unaudited':10} predicted {expected:.2f}, measured {measured:.2f}")


if __name__ == "__main__":
    main()
