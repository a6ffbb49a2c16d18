"""A step is cleared only if all that it changed of the state was replayed, or equals a twin's."""

import copy
import itertools

import pytest
import torch
from torch import nn
from torch.distributed.device_mesh import init_device_mesh
from torch.distributed.fsdp import fully_shard
from torch.optim.swa_utils import AveragedModel, get_ema_avg_fn

from replayaudit.torch.internals import local
from tests.torch.logged_jobs import findings, replay, spoil
from tests.torch.small_jobs import DDP, NOW, batch, flip, override, run
from tests.torch.test_beyond_gradients import LOGGED, STEPS, looked_back


def uncleared(found):
    return [step for step, each in found.items() if each != "matches"]


def averages(me, erring_host, way):
    """The error is gone by the next checkpoint, at which the ranks would vote."""

    def spoil_step_3(result):
        is_due = NOW["step"] == 3 and f"h{me.rank}" == erring_host and result.numel() > 100
        return is_due and flip(result, 12)

    override("aten::sin", after=spoil_step_3)
    net = nn.Sequential(nn.Linear(32, 64), nn.BatchNorm1d(64))
    if way == "hsdp":
        mesh = init_device_mesh("cpu", (2, 2), mesh_dim_names=("copy", "shard"))
        average = fully_shard(copy.deepcopy(net).requires_grad_(False), mesh=mesh)
        model = fully_shard(net, mesh=mesh)
    else:
        model, average = DDP(net), copy.deepcopy(net).requires_grad_(False)
    optimizer = torch.optim.SGD(model.parameters(), 0.1)

    @torch.no_grad()
    def update(*_):
        for mean, weight in zip(average.parameters(), net.parameters(), strict=True):
            local(mean).lerp_(local(weight).sin(), 1.0)

    if way == "hook":
        optimizer.register_step_post_hook(update)
    if way == "stock":  # It copies the batch norm's statistics, which are each rank's own.
        blend = get_ema_avg_fn(0.0)
        average = AveragedModel(net, avg_fn=lambda mean, new, n: blend(mean, new.sin(), n))
    for rows in me.steps(model, optimizer, STEPS, extra={"average": average}, **LOGGED):
        me.gradient(lambda rows: model(rows).tanh().mean().backward(), rows)
        optimizer.step()
        optimizer.zero_grad()
        if way == "stock":
            average.update_parameters(net)
        elif way != "hook":
            update()


@pytest.mark.parametrize(
    ("way", "erring_host"),
    [*itertools.product(["loop", "hook", "stock"], ["h1", "nobody"]), ("hsdp", "nobody")],
)
def test_an_average_of_the_weights_must_equal_the_twins(tmp_path, way, erring_host):
    ranks = 4 if way == "hsdp" else 3
    assert not run(tmp_path, averages, erring_host, way, ranks=ranks).error
    found = findings(replay(tmp_path, "nobody", way, script=averages, ranks=ranks))
    assert uncleared(found)[:1] == ([3] if erring_host == "h1" else [])


class Masked(nn.Linear):
    def __init__(self):
        super().__init__(32, 32)
        self.register_buffer("mask", torch.ones(32))

    def forward(self, rows):
        return super().forward(rows) * self.mask


def sets_a_mask(me, faults, is_sharded):
    spoil(faults)
    net = Masked()
    model = fully_shard(net) if is_sharded else DDP(net, broadcast_buffers=False)
    optimizer = torch.optim.SGD(model.parameters(), 0.1)
    options = LOGGED | {"checkpoint_every": 4}
    for step, rows in enumerate(me.steps(model, optimizer, STEPS, **options), 1):
        me.gradient(lambda rows: model(rows).square().mean().backward(), rows)
        optimizer.step()
        optimizer.zero_grad()
        if step % 4 == 0:
            net.mask.copy_(batch(step, 0)[0].cos())


@pytest.mark.parametrize("is_sharded", [False, True])
def test_a_wrong_buffer_keeps_the_doubt_of_the_step_whose_checkpoint_has_it(tmp_path, is_sharded):
    found = looked_back(tmp_path, sets_a_mask, is_sharded, faults=[("h1", "aten::cos", STEPS)])
    assert uncleared(found) == [STEPS]


class Copied(list):
    def state_dict(self):
        return {"means": [each.clone() for each in self]}

    def load_state_dict(self, state):
        self[:] = state["means"]


def averages_its_shards(me, _):
    model = fully_shard(nn.Linear(32, 33))
    optimizer = torch.optim.SGD(model.parameters(), 0.1)
    means = Copied(each.detach().clone() for each in model.parameters())
    for step, rows in enumerate(me.steps(model, optimizer, STEPS, extra={"a": means}, **LOGGED), 1):
        means[0].abs()  # No operator may have the audit call `state_dict`.
        me.gradient(lambda rows: model(rows).square().mean().backward(), rows)
        optimizer.step()
        optimizer.zero_grad()
        if step == STEPS:
            means[0].lerp_(model.weight.detach(), 0.5)


def test_a_shards_average_that_is_seen_only_in_copies_keeps_the_doubt(tmp_path):
    assert uncleared(looked_back(tmp_path, averages_its_shards)) == [STEPS]
