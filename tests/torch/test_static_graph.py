"""A restart cannot give a DDP with `static_graph` its earlier buckets, so it is refused."""

import pytest
import torch

from tests.torch.small_jobs import DDP, mlp, run


def with_a_static_graph(me, when, resume=None):
    model = DDP(mlp(), static_graph=when == "from the start")
    optimizer = torch.optim.SGD(model.parameters(), 0.5)
    for rows in me.steps(model, optimizer, 4, resume=resume, reruns=False, checkpoint_every=1):
        if not model.static_graph:
            model._set_static_graph()
        me.gradient(lambda rows: model(rows).square().mean().backward(), rows)
        optimizer.step()
        optimizer.zero_grad()


@pytest.mark.parametrize("when", ["from the start", "after the audit has begun"])
def test_a_ddp_with_a_static_graph_is_refused_before_it_trains(tmp_path, when):
    got = run(tmp_path, with_a_static_graph, when)
    assert got.error.startswith("SetupError") and "static_graph" in got.error
    assert not got.states
