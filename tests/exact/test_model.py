"""The stand-in's model on healthy chips: it learns, raises no alarm, and is the same everywhere."""

import json
import os
import subprocess
import sys
from dataclasses import replace

import numpy as np
import pytest

from replayaudit import exact
from replayaudit.evidence_pb2 import Claim
from replayaudit.job import PRIME
from replayaudit.standin.chip import Chip
from replayaudit.standin.config import ANOMALIES, FEATURES, Config
from replayaudit.standin.model import Model

KEY = bytes(range(16))
ODD = Config(
    width=37,
    rows=21,
    layers=3,
    hosts=2,
    micro_batches=3,
    features=FEATURES,
    anomalies={3 + i: kind for i, kind in enumerate(ANOMALIES)},
)


def train(config, steps):
    """One model does every rank's work. Returns it, its losses, and all its outcomes."""
    model, losses, outcomes = Model(config, KEY), [], []
    for step in range(1, steps + 1):
        gradients = [model.gradient(step, 0)]
        gradients += [model.replay_gradient(step, rank) for rank in range(1, config.chips)]
        outcomes += [outcome for g in gradients for outcome in (*g.parts, g.whole)]
        outcomes.append(model.update(step, model.add(step, [g.values for g in gradients])).outcome)
        model.commit()
        losses.append(model.loss)
    return model, losses, outcomes


def state_bytes(model):
    return b"".join(array.tobytes() for array in model.state().values())


@pytest.mark.parametrize(
    ("config", "steps", "gain"),
    [
        (Config(), 400, 20),
        (Config(features=["momentum"]), 400, 50),
        (Config(width=8, layers=1, rows=1), 400, 50),
        (Config(width=300, rows=64, features=["momentum"]), 60, 5),
        (ODD, 400, 4),
    ],
)
def test_the_loss_falls_and_no_check_fails(config, steps, gain):
    _, losses, outcomes = train(config, steps)
    assert np.mean(losses[-10:]) < losses[0] / gain
    assert {outcome.checks for outcome in outcomes} == {Claim.passed}


def test_the_gradient_is_that_of_the_loss():
    """Against float64 backpropagation, which differs only by the stand-in's rounding."""
    config = Config(width=48, rows=64, micro_batches=1)
    model = train(config, 30)[0]
    found = model.gradient(31, 0).values.reshape(-1, 48)
    first, second = np.split(model.state()["weights"] / 2.0 ** (16 + 6), 2)
    x = model._data.read(model._data.batch(31, 0, 0).inputs) / 16
    x1 = np.c_[x, np.ones(64)]
    hidden = np.c_[np.maximum(x1 @ first, 0), np.ones(64)]
    error = hidden @ second - x
    back = error @ second[:-1].T * (hidden[:, :-1] > 0)
    for top, expected in (0, x1.T @ back), (49, hidden.T @ error):
        for rows in slice(0, 48), slice(48, 49):
            assert np.corrcoef(found[top:][rows].ravel(), expected[rows].ravel())[0, 1] > 0.9


def test_the_audit_mode_changes_no_state_and_no_fingerprint():
    (full, _, checked), (replay, _, unchecked), (off, _, _) = (
        train(replace(ODD, audit=audit), 12) for audit in ("full", "replay", "off")
    )
    assert state_bytes(full) == state_bytes(replay) == state_bytes(off)
    assert [replace(outcome, checks=Claim.unchecked) for outcome in checked] == unchecked


@pytest.mark.parametrize("isa", exact.INSTRUCTION_SETS)
@pytest.mark.parametrize("tile_elements", [1, 300, 1 << 16])
def test_instruction_sets_and_tiles_change_nothing(monkeypatch, isa, tile_elements):
    expected, _, outcomes = train(ODD, 12)
    monkeypatch.setenv("REPLAYAUDIT_ISA", isa)
    monkeypatch.setattr(exact.check, "TILE_ELEMENTS", tile_elements)
    exact.tiles.cache_clear()
    model, _, found = train(ODD, 12)
    exact.tiles.cache_clear()
    assert (state_bytes(model), found) == (state_bytes(expected), outcomes)


def test_threads_and_blas_kernels_change_nothing():
    program = (
        "from tests.exact.test_model import *;"
        "print(train(Config(width=300, rows=200, features=FEATURES), 5)[2][-1])"
    )
    settings = [{"OPENBLAS_NUM_THREADS": "1"}, {"OPENBLAS_NUM_THREADS": "3"}]
    if "avx2" in exact.INSTRUCTION_SETS:
        settings.append({"OPENBLAS_CORETYPE": "Haswell"})
    printed = {
        subprocess.check_output([sys.executable, "-c", program], env=os.environ | more)
        for more in settings
    }
    assert len(printed) == 1
    assert b"checks=1" in printed.pop()


def test_a_blas_that_gives_negative_zero_raises_no_alarm(monkeypatch):
    expected, matmul = train(ODD, 8)[2], np.matmul

    def signing(a, b, out):
        matmul(a, b, out=out)
        out[out == 0] = -0.0
        return out

    monkeypatch.setattr(np, "matmul", signing)
    assert train(ODD, 8)[2] == expected
    monkeypatch.setattr(Chip, "probe", lambda *_: None)
    assert train(ODD, 8)[2] != expected


def test_a_replay_matches_and_leaves_the_own_gradient_alone():
    mine, theirs = Model(ODD, KEY), Model(ODD, KEY)
    own, other = mine.gradient(1, 0), theirs.gradient(1, 1)
    assert [mine.replay_part(1, 1, part) for part in range(3)] == other.parts != own.parts
    assert mine.replay_gradient(1, 1).whole == other.whole
    assert mine.checksum(own.values) == own.whole.checksum
    assert own.whole.checksum == sum(part.checksum for part in own.parts) % PRIME


@pytest.mark.parametrize("tiles_ahead", [0, 2, 100])
def test_an_update_can_be_discarded_or_committed(tiles_ahead):
    model = train(ODD, 2)[0]
    before, fingerprint = state_bytes(model), model.adopt()
    gradient = model.gradient(3, 0)
    total = gradient.values.copy()
    update = model.update(3, total)
    assert update.total_checksum == model.checksum(gradient.values) == gradient.whole.checksum
    proposed = b"".join(array.tobytes() for array in model.proposed().values())
    assert sum(model.work_ahead() for _ in range(tiles_ahead)) == min(
        tiles_ahead, 4 * ODD.layers - 1
    )
    model.discard()
    assert model.replay_part(3, 0, 1) == gradient.parts[1]
    assert (state_bytes(model), model.adopt()) == (before, fingerprint)
    assert model.update(3, total) == update
    for _ in range(tiles_ahead):
        model.work_ahead()
    model.commit()
    parts = model.gradient(4, 0).parts
    assert (state_bytes(model), model.adopt()) == (proposed, update.outcome.fingerprint)
    assert model.gradient(4, 0).parts == parts


@pytest.mark.parametrize("buffer", ["weights1", "weights_momentum1", "bias0"])
def test_a_wrong_update_leaves_the_old_state_intact(buffer):
    model = train(ODD, 2)[0]
    before, total = state_bytes(model), model.gradient(3, 0).values

    def wrote(name, values, _tile):
        if name == buffer:
            values[0, 5] ^= 64

    model._chip.wrote = wrote
    assert model.update(3, total).outcome.checks == Claim.failed
    model.discard()
    assert state_bytes(model) == before


@pytest.mark.parametrize("tiles_ahead", [1, 100])
@pytest.mark.parametrize("name", ["weights", "scales", "weights as used"])
def test_what_rots_after_a_cast_ahead_fails_the_next_step(name, tiles_ahead):
    model = train(ODD, 2)[0]
    model.update(3, model.gradient(3, 0).values)
    for _ in range(tiles_ahead):
        model.work_ahead()
    model.commit()
    model.state().get(name, model._used).reshape(-1)[0] ^= 1
    gradient = model.gradient(4, 0)
    assert Claim.failed in (gradient.whole.checks, model.update(4, gradient.values).outcome.checks)


@pytest.mark.parametrize("buffer", ["weight_gradient0", "relu0", "error1", "bias_as_used0"])
def test_a_fraction_fails_the_gradient_even_without_the_self_check(buffer):
    model = Model(Config(audit="replay", micro_batches=1), KEY)

    def wrote(name, values, _tile):
        if name == buffer:
            values.reshape(-1).view(np.int32)[0] ^= 1

    model._chip.wrote = wrote
    assert model.gradient(1, 0).whole.checks == Claim.failed


@pytest.mark.parametrize("name", ["weights", "scales"])  # Only the update reads the momentum.
def test_state_that_rots_between_steps_fails_a_check(name):
    model = train(ODD, 2)[0]
    model.state()[name].reshape(-1)[-1] ^= 1
    assert model.gradient(3, 0).whole.checks == Claim.failed


@pytest.mark.parametrize(
    "shape",
    [
        {"width": 4096, "rows": 1024, "hosts": 8},
        {"width": 8192, "rows": 8192},
        {"width": 8, "rows": 8192},
        {"rows": 1024, "hosts": 512, "workers_per_host": 8},
    ],
)
def test_the_limit_keeps_sums_exact(shape):
    config = Config(**shape)
    assert config.limit**2 * max(config.width, config.rows) + 2**18 <= 2**24
    assert config.limit**2 * config.rows_per_step < 2**31
    assert config.limit >= 11


@pytest.mark.parametrize(
    ("text", "complaint"),
    [
        ({"widht": 8}, "unknown key 'widht'"),
        ({"width": "8"}, "width is '8', but must be an integer from 8"),
        ({"features": ["dropuot"]}, "a list drawn from momentum"),
        ({"anomalies": {"x": "overflow"}}, "a map from steps"),
        ({"replay_share": 2}, "from 0 to 1"),
        ({"hosts": 100_000, "rows": 1024}, "use fewer rows"),
        ([], "expected a JSON object"),
    ],
)
def test_a_bad_job_is_explained(tmp_path, text, complaint):
    (path := tmp_path / "job.json").write_text(json.dumps(text))
    with pytest.raises(ValueError, match=complaint):
        Config.load(path)
