"""A fault that only a sample sees is lost neither to a crash nor to a witness on its own host."""

import contextlib
import os

import torch
import torch.distributed as dist
from torch import nn

from replayaudit.torch.replay.disputes import CallInquest
from tests.torch.small_jobs import DDP, NOW, flip, mlp, override, run
from tests.torch.test_whole_updates import sharded


def dies_in_the_inquest(me):
    def die(*_):
        raise EOFError

    CallInquest.examine_samples = die
    override("aten::gelu", after=lambda result: me.rank == 1 and NOW["step"] > 2 and flip(result))
    with contextlib.suppress(EOFError):
        me.train(DDP(mlp()), count=40)


def test_an_inquest_that_is_cut_short_withdraws_what_its_sample_put_in_doubt(tmp_path):
    got = run(tmp_path, dies_in_the_inquest, replay_share=0.05)
    assert 4 <= len(got.states) < 40 and got.recommended == 0
    assert any(each.get("withdrawn") for each in got.ask("checkpoints")["checkpoints"])


def dies_in_an_updates_inquest(me):
    """Both runs of rank 1's update are wrong alike, so only a witness of that call differs."""

    def die(*_):
        raise EOFError

    CallInquest.examine_samples = die
    override("aten::sqrt", after=lambda result: me.rank == 1 and NOW["step"] > 2 and flip(result))
    model = sharded(mlp())
    with contextlib.suppress(EOFError):
        me.train(model, count=40, optimizers=[torch.optim.Adam(model.parameters(), foreach=False)])


def test_an_updates_inquest_that_is_cut_short_withdraws_what_its_sample_put_in_doubt(tmp_path):
    got = run(tmp_path, dies_in_an_updates_inquest, replay_share=0.05)
    assert 4 <= len(got.states) < 40 and got.recommended == 0
    assert any(each.get("withdrawn") for each in got.ask("checkpoints")["checkpoints"])


def has_replicas_on_one_host(me, faulty="h1"):
    """Each host has both replicas of a model of its own, as of a pipeline's stage."""
    os.environ["REPLAYAUDIT_HOST"] = host = f"h{me.rank // 2}"
    stage = nn.Sequential()
    stage.add_module(host, mlp())
    override("aten::gelu", after=lambda result: host == faulty and NOW["step"] > 1 and flip(result))
    me.train(DDP(stage, process_group=dist.new_subgroups(2)[0]), count=2)


def test_replicas_that_share_a_faulty_host_do_not_pass_each_others_sample(tmp_path):
    got = run(tmp_path, has_replicas_on_one_host, ranks=6, replay_share=1)
    assert (got.named, list(got.states)) == ({"h1"}, [1])


def test_the_certificate_says_if_replicas_that_share_a_host_could_only_replay_each_other(tmp_path):
    got = run(tmp_path, has_replicas_on_one_host, None, ranks=6, replay_share=1)
    unseen = got.ask("checkpoints")["checkpoints"][0]["screening"]["unseen"]
    assert not got.error and "no other replica replays its steps" in " ".join(unseen)
