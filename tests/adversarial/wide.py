"""sweep.py where a row takes several runs of vectors, or ends in a part of one: wide.py FIRST LAST.

It also has each instruction set take an update back, which must restore every old value.
"""

import random
import sys
import tempfile
from pathlib import Path

import sweep

from replayaudit.exact import INSTRUCTION_SETS
from replayaudit.standin.config import Config

#: Width and rows: around one run of vectors, and streamed with and without a remainder.
sweep.SHAPES = [(2040, 8), (2048, 16), (2056, 9), (2064, 24), (2071, 8), (528, 8), (24, 2100)]
sweep.SHAPES += [(4120, 8)]  # a run is twice as long with AVX-512
sweep.STEPS = 12


def taken_back(seed):
    width, rows = random.Random(seed).choice(sweep.SHAPES)
    config = Config(width=width, rows=rows, layers=1, features=["momentum"])
    for isa in INSTRUCTION_SETS:
        chip = sweep.model(config, isa)
        sweep.step(chip, 1)
        chip.commit()
        before = {name: array.copy() for name, array in chip.state().items()}
        sweep.step(chip, 2)
        chip.discard()
        if any((array != before[name]).any() for name, array in chip.state().items()):
            yield f"{isa} does not take an update back in {config}"


if __name__ == "__main__":
    failures, struck = 0, []
    for seed in range(int(sys.argv[1]), int(sys.argv[2]) + 1):
        with tempfile.TemporaryDirectory() as folder:
            for finding in *sweep.findings(seed, Path(folder, "plan"), struck), *taken_back(seed):
                failures += 1
                print(f"FAIL {seed}: {finding}", flush=True)
    print(f"{len(struck)} faults, {failures} findings")
    sys.exit(bool(failures))
