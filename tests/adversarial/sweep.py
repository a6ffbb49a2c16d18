"""Injects into every buffer of a chip, at shapes for each kernel's paths: sweep.py FIRST LAST.

The stand-in's default shape is one tile, and too small to be streamed. Here a healthy twin on
another instruction set must get the same fingerprints, and no fault may pass the checks.
"""

import json
import os
import random
import sys
import tempfile
from pathlib import Path

import combine
import draw

from replayaudit.evidence_pb2 import Claim
from replayaudit.exact import INSTRUCTION_SETS
from replayaudit.standin.buffers import catalogue
from replayaudit.standin.config import Config
from replayaudit.standin.injector import Injector
from replayaudit.standin.model import Model

STEPS = 40
#: Width and rows: around a vector's lanes, a block of eight rows, a tile, and the streaming size.
SHAPES = [(8, 8), (16, 8), (16, 9), (24, 15), (48, 17), (100, 24), (272, 250), (512, 8), (528, 130)]


def model(config, isa, injector=None):
    os.environ["REPLAYAUDIT_ISA"] = isa
    return Model(config, bytes(16), injector)


def step(chip, number):
    gradient = chip.gradient(number, 0)
    return gradient.whole, chip.update(number, gradient.values.copy()).outcome


def findings(seed, plan, struck):
    r = random.Random(seed)
    width, rows = r.choice(SHAPES)
    config = Config(
        width=width,
        rows=rows,
        layers=r.choice([1, 2, 3]),
        micro_batches=r.choice([1, 2, 3]),
        features=r.sample(combine.FEATURES, r.randrange(5)),
        anomalies={r.randrange(1, STEPS): r.choice(combine.ANOMALIES) for _ in range(8)},
    )
    buffers = [b for b in catalogue(config) if b.stage in ("cast", "part", "gradient", "update")]
    faults = [
        draw.corruption(r, str(number), None)
        | {"chips": ["c"], "output": "any", "buffer": r.choice(buffers).name, "steps": [number]}
        | {"bits": r.choice([[r.randrange(32)], [0], [31]])}
        for number in range(2, STEPS + 1)
    ]
    plan.write_text(json.dumps({"seed": seed, "corruptions": faults}))
    injector = Injector(plan, "c", "h", lambda **line: struck.append(line))
    healthy = model(config, r.choice(INSTRUCTION_SETS))
    faulty = model(config, r.choice(INSTRUCTION_SETS), injector)
    for number in range(1, STEPS + 1):
        before = len(struck)
        right, got = step(healthy, number), step(faulty, number)
        if any(outcome.checks != Claim.passed for outcome in right):
            yield f"a healthy chip fails its checks in step {number} of {config}"
        if len(struck) == before and got != right:
            yield f"two healthy chips differ in step {number} of {config}"
        if len(struck) > before and all(outcome.checks == Claim.passed for outcome in got):
            yield f"the checks passed {struck[-1]} in {config}"
        healthy.commit()
        faulty.discard()
        for name, array in faulty.state().items():
            array[...] = healthy.state()[name]
        faulty.adopt()


if __name__ == "__main__":
    failures, struck = 0, []
    for seed in range(int(sys.argv[1]), int(sys.argv[2]) + 1):
        with tempfile.TemporaryDirectory() as folder:
            for finding in findings(seed, Path(folder, "plan.json"), struck):
                failures += 1
                print(f"FAIL {seed}: {finding}", flush=True)
    print(f"{len(struck)} faults, {failures} findings")
    sys.exit(bool(failures))
