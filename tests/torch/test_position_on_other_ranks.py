"""The notes of first batches outlast a start on another number of ranks."""

import torch

from tests.torch.small_jobs import DDP, mlp, run


def loop(me, steps, shift):
    model = DDP(mlp())
    optimizer = torch.optim.SGD(model.parameters(), 0.1)
    for rows in me.steps(model, optimizer, steps, checkpoint_keep=0):
        me.gradient(lambda rows: model(rows).square().mean().backward(), rows + shift)
        optimizer.step()
        optimizer.zero_grad()


def test_other_data_is_still_refused_after_a_start_on_fewer_ranks(tmp_path):
    at = str(run(tmp_path, loop, 4, 0, ranks=3).folder / "attempt-1-step-2")
    assert "wrong position" in run(tmp_path, loop, 4, 1, ranks=3, resume=at).error
    assert run(tmp_path, loop, 3, 0, ranks=2, resume=at).error == ""
    assert "wrong position" in run(tmp_path, loop, 4, 1, ranks=3, resume=at).error
