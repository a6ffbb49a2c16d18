"""A library may add in another order in a buffer that is registered with it."""

import contextlib
import os
from pathlib import Path

import pytest
import torch
import torch.distributed as dist

from tests.support import like_nccl
from tests.torch.small_jobs import Rank, mlp, run

pytestmark = like_nccl.needed


def with_a_reduce_scatter(me: Rank, hosts: str, turn: int, in_place: bool) -> None:
    """The library turns the order of the terms that lie in one buffer."""
    os.environ["REPLAYAUDIT_HOST"] = f"{hosts}{me.rank}"
    pool, whole, model = torch.zeros(8 + 3168), torch.zeros(3168), mlp()
    mine = pool[8:].chunk(3)[me.rank] if in_place else torch.zeros(1056)

    def order(terms: list[torch.Tensor], given: torch.Tensor) -> list[torch.Tensor]:
        at = turn * (given.data_ptr() == pool[8:].data_ptr())
        return terms[at:] + terms[:at]

    def gradient(rows: torch.Tensor) -> None:
        model(rows).square().mean().backward()
        pool[8:].copy_(torch.cat([each.grad.view(-1) for each in weights]))
        dist.reduce_scatter_tensor(mine, pool[8:], group=group)
        dist.all_gather_into_tensor(whole, mine, group=group)
        for weight, part in zip(weights, whole.split([w.numel() for w in weights]), strict=True):
            weight.grad.copy_(part.view_as(weight) / 3)

    group, weights = like_nccl.new_group(order=order), list(model.parameters())
    with contextlib.suppress(SystemExit):  # A proof ends so.
        me.train(model, gradient, count=4)


@pytest.mark.parametrize("in_place", [False, True])
def test_a_verifiers_other_order_in_a_reduce_scatters_buffer_withdraws_nothing(
    tmp_path: Path, in_place: bool
) -> None:
    assert len(run(tmp_path, with_a_reduce_scatter, "h", 1, in_place).states) == 4
    target = str(tmp_path / "run/attempt-1-step-4")
    error = run(tmp_path, with_a_reduce_scatter, "v", 2, in_place, verify=target).error
    assert "different orders" in error and not list(tmp_path.glob("run/withdrawn/*")), error
    assert not run(tmp_path, with_a_reduce_scatter, "v", 1, in_place, verify=target).error
    assert (tmp_path / "run/attempt-1-step-4-verified/proved").exists()
