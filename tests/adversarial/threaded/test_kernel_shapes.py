"""Injects into every buffer of a chip, at shapes that take each path of the native kernels.

The stand-in's default shape is one tile, and too small to be streamed. Here a healthy twin on
another instruction set must get the same fingerprints, and no fault may pass the checks.
"""

import json
import random

import pytest

from replayaudit.evidence_pb2 import Claim
from replayaudit.exact import INSTRUCTION_SETS
from replayaudit.standin.buffers import catalogue
from replayaudit.standin.config import Config
from replayaudit.standin.injector import Injector
from replayaudit.standin.model import Model
from tests.adversarial.faults import ANOMALIES, FEATURES, corruption

#: Width and rows: around a vector's lanes, a block of eight rows, a tile, and the streaming size.
SHAPES = [(8, 8), (16, 8), (16, 9), (24, 15), (48, 17), (100, 24), (272, 250), (512, 8), (528, 130)]
#: Around one run of vectors, and streamed with and without a remainder.
WIDE_SHAPES = [(2040, 8), (2048, 16), (2056, 9), (2064, 24), (2071, 8), (528, 8), (24, 2100)]
WIDE_SHAPES += [(4120, 8)]  # a run is twice as long with AVX-512


@pytest.fixture
def model(monkeypatch):
    """Makes a model whose kernels use the given instruction set."""

    def make(config, isa, injector=None):
        monkeypatch.setenv("REPLAYAUDIT_ISA", isa)
        return Model(config, bytes(16), injector)

    return make


def step(chip, number):
    gradient = chip.gradient(number, 0)
    return gradient.whole, chip.update(number, gradient.values.copy()).outcome


def findings(model, seed, plan, shapes, steps):
    r, struck = random.Random(seed), []
    width, rows = r.choice(shapes)
    config = Config(
        width=width,
        rows=rows,
        layers=r.choice([1, 2, 3]),
        micro_batches=r.choice([1, 2, 3]),
        features=r.sample(FEATURES, r.randrange(5)),
        anomalies={r.randrange(1, steps): r.choice(ANOMALIES) for _ in range(8)},
    )
    buffers = [b for b in catalogue(config) if b.stage in ("cast", "part", "gradient", "update")]
    faults = [
        corruption(r, str(number), None)
        | {"chips": ["c"], "output": "any", "buffer": r.choice(buffers).name, "steps": [number]}
        | {"bits": r.choice([[r.randrange(32)], [0], [31]])}
        for number in range(2, steps + 1)
    ]
    plan.write_text(json.dumps({"seed": seed, "corruptions": faults}))
    injector = Injector(plan, "c", "h", lambda **line: struck.append(line))
    healthy = model(config, r.choice(INSTRUCTION_SETS))
    faulty = model(config, r.choice(INSTRUCTION_SETS), injector)
    for number in range(1, steps + 1):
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
    assert struck, "nothing was injected"


@pytest.mark.seeds(short="1-25", long="1-100")
def test_no_fault_passes_the_checks(model, seed, tmp_path):
    assert list(findings(model, seed, tmp_path / "plan.json", SHAPES, steps=40)) == []


@pytest.mark.seeds(short="1-3", long="1-9")
def test_no_fault_passes_the_checks_in_wide_rows(model, seed, tmp_path):
    assert list(findings(model, seed, tmp_path / "plan.json", WIDE_SHAPES, steps=12)) == []


@pytest.mark.seeds(short="1-3", long="1-9")
def test_every_instruction_set_takes_an_update_back(model, seed):
    width, rows = random.Random(seed).choice(WIDE_SHAPES)
    config = Config(width=width, rows=rows, layers=1, features=["momentum"])
    for isa in INSTRUCTION_SETS:
        chip = model(config, isa)
        step(chip, 1)
        chip.commit()
        before = {name: array.copy() for name, array in chip.state().items()}
        step(chip, 2)
        chip.discard()
        for name, array in chip.state().items():
            assert (array == before[name]).all(), f"{isa} leaves {name} changed in {config}"
