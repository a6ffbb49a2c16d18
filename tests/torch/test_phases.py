"""A verifier of a loop's second phase first trains the first one again."""

import os

import pytest
import torch
from torch import nn

from replayaudit.torch import Audit, SetupError, StoppedError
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
