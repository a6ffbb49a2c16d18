"""Sums into two views of one buffer, which outlast the marked function."""

import pytest
import torch
import torch.distributed as dist

from tests.torch.small_jobs import DDP, flip, mlp, override, run
from tests.torch.test_differences import once_in


def sums_into_views(me, wrong_length):
    def spoil(tensors, *_):
        if me.rank == 1 and tensors[0].shape == (wrong_length,) and once_in(3):
            flip(tensors[0])

    def gradient(rows):
        (loss := model(rows).square().mean()).backward()
        flat = torch.ones(12) + loss.detach()
        return flat, [dist.all_reduce(view, async_op=True) for view in flat.split([5, 7])]

    if wrong_length:
        override("c10d::allreduce_", spoil)
    model = DDP(mlp())
    optimizer = torch.optim.SGD(model.parameters(), 0.01)
    for rows in me.steps(model, optimizer, 4):
        flat, handles = me.gradient(gradient, rows)
        for each in reversed(handles):
            each.wait()
        model.module[0].bias.grad /= flat.sum()
        optimizer.step()
        optimizer.zero_grad()


def test_a_healthy_job_with_late_sums_into_views_keeps_its_bits(tmp_path):
    got = run(tmp_path, sums_into_views, 0)
    assert got.error == ""
    assert got.states == run(tmp_path, sums_into_views, 0, audited=False).states


@pytest.mark.parametrize("length", [5, 7])
def test_a_wrong_late_sum_into_either_view_is_not_applied(tmp_path, length):
    got = run(tmp_path, sums_into_views, length, checkpoint_every=9)
    assert (got.strikes, list(got.states)) == (1, [1, 2])
    assert got.error.startswith("StoppedError") and got.recommended == 2
