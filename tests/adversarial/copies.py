"""crowds.py in which every fault is in the sum or in a copy of it: copies.py FIRST LAST."""

import sys
import tempfile
from pathlib import Path
from unittest import mock

import crowds
import fuzz


def drawn(r):
    job, how, faults = crowds.drawn(r)
    for fault in faults:
        output = r.choice(["reduced_grad"] * 4 + ["reduction_sum"])
        fault.update(output=output, steps=[4], during=["train"])
    return job, how, faults


if __name__ == "__main__":
    seeds = range(int(sys.argv[1]), int(sys.argv[2]) + 1)
    with tempfile.TemporaryDirectory() as scratch, mock.patch.object(fuzz, "drawn", drawn):
        sys.exit(bool(fuzz.fuzz(seeds, Path(scratch))))
