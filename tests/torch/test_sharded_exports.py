"""Weights that go through `torch.distributed.checkpoint` keep their run's doubts."""

import pytest
import torch
import torch.distributed as dist
import torch.distributed.checkpoint as dcp

from tests.torch.small_jobs import DDP, NOW, flip, mlp, override, run


def exports_and_then_errs(me, out):
    override("aten::mm", after=lambda result: me.rank == 1 and NOW["step"] == 4 and flip(result))
    model, group = DDP(mlp()), dist.new_group()
    optimizer = torch.optim.SGD(model.parameters(), 0.5)
    for rows in me.steps(model, optimizer, 4):
        me.gradient(lambda each: model(each).square().mean().backward(), rows)
        optimizer.step()
        optimizer.zero_grad()
        if NOW["step"] == 3:
            state = model.module.state_dict()
            dcp.save(state, checkpoint_id=out / "at once")
            dcp.async_save(state, checkpoint_id=out / "later", process_group=group).result()


def fine_tunes(me, base):
    model = mlp()
    prefix = "model." * base.name.startswith("attempt")
    dcp.load(model.state_dict(prefix=prefix), checkpoint_id=base)
    me.train(DDP(model), count=2)


@pytest.fixture(scope="module")
def doubted(tmp_path_factory):
    out = tmp_path_factory.mktemp("doubted")
    assert run(out, exports_and_then_errs, out).named == {"h1"}
    return out


def test_a_sharded_export_gets_its_mark(doubted):
    assert {each.parent.name for each in doubted.rglob("*IN-DOUBT.txt")} == {"at once", "later"}


@pytest.mark.parametrize("base", ["at once", "run/attempt-1-step-2"])
def test_a_job_that_fills_its_weights_from_a_doubtful_folder_is_refused(doubted, tmp_path, base):
    got = run(tmp_path, fine_tunes, doubted / base, ranks=1)
    assert "SetupError" in got.error and "doubt" in got.error and not got.states
