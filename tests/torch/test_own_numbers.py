"""Two ranks that each work out numbers of their own for the update have no majority."""

import pytest
import torch

from tests.torch.small_jobs import NOW, mlp, run
from tests.torch.test_whole_updates import sharded


def scales(me, how):
    optimizer = torch.optim.SGD((model := sharded(mlp())).parameters(), 0.5)
    for rows in me.steps(model, optimizer, 4):
        me.gradient(lambda rows: model(rows).square().mean().backward(), rows)
        for shard in (each.grad.to_local() for each in model.parameters()):
            by = {"norm": shard.norm().tolist(), "rank": me.rank, "late": me.rank * NOW["step"] > 2}
            shard.div_(1.0 + by[how])
        optimizer.step()
        optimizer.zero_grad()


@pytest.mark.parametrize("how", ["norm", "rank"])
def test_numbers_that_differ_from_the_first_update_on_stop_no_job(tmp_path, how):
    got = run(tmp_path, scales, how, ranks=2)
    assert (got.error, got.listed_suspects, got.recommended) == ("", set(), 4)


def test_a_number_that_begins_to_differ_after_the_first_update_stops_the_job(tmp_path):
    got = run(tmp_path, scales, "late", ranks=2)
    assert got.error.startswith("StoppedError") and got.listed_suspects == {"h0", "h1"}
