"""A look back on a healthy loop that may stop early."""

import pytest
import torch

from tests.support.open_bugs import StillOpenError, promise
from tests.torch.logged_jobs import findings, replay
from tests.torch.small_jobs import DDP, mlp, run


def may_stop(me):
    model = DDP(mlp())
    optimizer = torch.optim.SGD(model.parameters(), 0.1)
    for step, rows in enumerate(me.steps(model, optimizer, 3, replay_log=True), 1):
        me.gradient(lambda rows: model(rows).square().mean().backward(), rows)
        optimizer.step()
        optimizer.zero_grad()
        with torch.no_grad():
            if step > 1 and model(rows).square().mean().item() > 9:
                break


@pytest.mark.xfail(strict=True, raises=StillOpenError, reason="a wrong score may skip a stop")
def test_an_early_stop_that_never_comes_costs_no_clearance(tmp_path):
    assert not run(tmp_path, may_stop).error
    found = findings(replay(tmp_path, stretches=[(1, 0, 3)], script=may_stop))
    assert found[1] == "matches"
    promise(set(found.values()) == {"matches"})
