"""A verifier of a loop's second phase first trains the first one again."""

import os
import shutil

import pytest
import torch
from torch import nn

from replayaudit.torch import Audit, SetupError, StoppedError
from replayaudit.torch.restart import choosing
from tests.support.faulty_chip import RANKS, join
from tests.support.ranks import on_ranks


def script(rank, coordinator, root, first_bias, target):
    if target:
        os.environ["REPLAYAUDIT_VERIFY"] = str(target)
    join(rank, coordinator, root, "v" if target else "h")
    model = nn.Linear(8, 8)
    nn.init.constant_(model.bias, first_bias)
    try:
        for phase in "first", "second":
            optimizer = torch.optim.SGD(model.parameters(), 0.01)
            audit = Audit(model, optimizer, run=phase, folder=root / phase, checkpoint_every=2)
            for _ in audit.steps(2 - audit.lineage.step):
                audit.gradient(lambda rows: model(rows).square().sum().backward())(torch.eye(8))
                optimizer.step()
                optimizer.zero_grad()
    except (SetupError, StoppedError) as stop:
        return str(stop)
    except SystemExit:
        return "it has passed"
    return "finished"


@pytest.mark.parametrize(
    ("runs_bias", "end"), [(0, "it has passed"), (1, "from step 1 are withdrawn")]
)
def test_a_second_phase_is_proved_or_withdrawn_as_any_run_is(tmp_path, runs_bias, end):
    assert on_ranks(RANKS, script, tmp_path, runs_bias, None)[0] == "finished"
    assert end in on_ranks(RANKS, script, tmp_path, 0, tmp_path / "second/attempt-1-step-2")[0]


def two_phases(rank, coordinator, root, loses_its_end):
    """Returns the step at which each phase began, or a refusal."""
    join(rank, coordinator, root, "h")
    model, began = nn.Linear(8, 8), []
    nn.init.constant_(model.weight, 0.5), nn.init.zeros_(model.bias)
    optimizer = torch.optim.SGD(model.parameters(), 0.01)
    for end in 4, 6:
        try:
            audit = Audit(model, optimizer, run="r", folder=root / "run", checkpoint_every=2)
        except SetupError as refusal:
            return str(refusal)
        began.append(audit.lineage.step)
        for _ in audit.steps(end):
            audit.gradient(lambda rows: model(rows).square().sum().backward())(torch.eye(8))
            optimizer.step()
            optimizer.zero_grad()
        choosing._ask = lambda *_: (str(root / "run/attempt-1-step-2"), "")  # as if agents lagged
        if loses_its_end and rank == 0:
            shutil.rmtree(root / "run/attempt-1-step-4")
        torch.distributed.barrier()
    return began


def test_a_next_phase_goes_on_from_the_last_ones_end_though_the_service_lags(tmp_path):
    assert on_ranks(RANKS, two_phases, tmp_path, False) == [[0, 4]] * RANKS


def test_a_next_phase_is_refused_if_the_last_ones_end_has_no_checkpoint(tmp_path):
    assert all("ended at step 4" in each for each in on_ranks(RANKS, two_phases, tmp_path, True))
