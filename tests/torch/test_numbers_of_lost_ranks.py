"""A restart on fewer ranks refuses to drop a value that each rank's optimizer has of its own."""

import torch
from torch.distributed.fsdp import fully_shard

from tests.torch.small_jobs import mlp, run


def sums_its_shards_squares(me, count, in_a_tensor):
    model = fully_shard(mlp())
    optimizer, weight = torch.optim.SGD(model.parameters(), 0.1), model[0].weight
    for rows in me.steps(model, optimizer, count):
        me.gradient(lambda rows: model(rows).square().mean().backward(), rows)
        optimizer.step()
        squares, state = weight.grad.to_local().square().sum(), optimizer.state[weight]
        state["squares"] = state.get("squares", 0) + (squares if in_a_tensor else squares.item())
        optimizer.zero_grad()


def is_refused(root, in_a_tensor):
    assert not run(root, sums_its_shards_squares, 2, in_a_tensor).error
    saved = str(root / "run/attempt-1-step-2")
    ending = run(root, sums_its_shards_squares, 3, in_a_tensor, ranks=2, resume=saved)
    assert not ending.error or "each rank has its own" in ending.error
    return bool(ending.error)


def test_an_optimizers_tensor_of_a_rank_that_is_gone_is_not_dropped(tmp_path):
    assert is_refused(tmp_path, in_a_tensor=True)


def test_an_optimizers_plain_number_of_a_rank_that_is_gone_is_not_dropped(tmp_path):
    assert is_refused(tmp_path, in_a_tensor=False)
