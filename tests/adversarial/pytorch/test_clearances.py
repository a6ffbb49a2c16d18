"""Drawn scripts, each with one unseen error. Steps that are all cleared hold no error, and no step
of a healthy chip is called wrong."""

import os
import random

import pytest
import torch
import torch.distributed as dist
from torch import nn
from torch.distributed.fsdp import fully_shard

from replayaudit.torch.internals import local
from tests.torch.logged_jobs import findings, replay
from tests.torch.small_jobs import DDP, NOW, batch, flip, override, run

STEPS = 6
#: Each part of a script, and an operator that only it uses.
PARTS = {
    "average": "sin",
    "mask": "cos",
    "schedule": "tan",
    "cuts the rate": "erf",
    "stops early": "atan",
    "augments": "asinh",
    "gradient": "tanh_backward",
}


class Net(nn.Linear):
    def __init__(self, width):
        super().__init__(32, width)
        self.register_buffer("mask", torch.ones(32))

    def forward(self, rows):
        return super().forward(rows * self.mask).tanh()


def script(me, drawn, fault):
    parts, period = drawn["parts"], drawn["period"]
    is_due = fault and os.environ["REPLAYAUDIT_HOST"] == "h1"
    for part, name in PARTS.items():
        wrong_in = fault[1] if is_due and fault[0] == part else None
        override(f"aten::{name}", after=lambda t, at=wrong_in: NOW["step"] == at and flip(t, 22))
    net = Net(drawn["width"])
    model = fully_shard(net) if drawn["is_sharded"] else DDP(net, broadcast_buffers=False)
    kept = nn.Module()
    kept.register_buffer("average", torch.zeros(local(net.weight).shape))
    kept.shared_by_ranks = False  # No vote helps.
    optimizer = torch.optim.SGD(model.parameters(), 0.1)
    options = {"replay_log": True, "replay_share": 0, "checkpoint_every": drawn["saves"]}
    options |= {"extra": {"kept": kept}, "screen": drawn["screen"]}
    steps = me.steps(model, optimizer, STEPS, watched=[kept.average, net.mask], **options)

    def score(last):
        dist.all_reduce(total := last(model(batch(0, me.rank)).mean()[None] + 1))
        return total.item()

    for step, rows in enumerate(steps, 1):
        rows = rows.asinh() if "augments" in parts else rows
        me.gradient(lambda rows: model(rows).square().mean().backward(), rows)
        optimizer.step()
        optimizer.zero_grad()
        with torch.no_grad():
            if "average" in parts:
                kept.average.lerp_(local(net.weight).sin(), 0.5)
            if step % period:
                continue
            if "mask" in parts:
                net.mask.copy_(batch(step, 0)[0].cos())
            if "schedule" in parts:
                optimizer.param_groups[0]["lr"] = torch.tensor([0.1 / step]).tan().item()
            if "cuts the rate" in parts:
                optimizer.param_groups[0]["lr"] /= 1 + abs(score(torch.erf))
            if "stops early" in parts and score(torch.atan) < 2:
                break
            if drawn["is_sharded"]:
                net.reshard()
    if me.options:
        me.audit.finish()


def draw(seed):
    chance = random.Random(seed)
    parts = [each for each in PARTS if each == "gradient" or chance.random() < 0.35]
    drawn = {"parts": parts, "period": chance.choice([2, 3]), "saves": chance.choice([2, 3, 6])}
    drawn |= {"width": chance.choice([6, 600]), "is_sharded": chance.random() < 0.5}
    drawn["screen"] = chance.choice(["light", "standard"])
    part = chance.choice(parts)
    every = 1 if part in ("average", "augments", "gradient") else drawn["period"]
    return drawn, (part, chance.randrange(max(every, 2), STEPS + 1, every))


@pytest.mark.seeds(short="1-4", long="1-100")
def test_cleared_steps_are_right_and_a_healthy_chip_is_never_blamed(tmp_path, seed):
    drawn, fault = draw(seed)
    for each in "oracle", "healthy", "faulty":
        (tmp_path / each).mkdir()

    def looked_back(name, fault):
        ending = run(tmp_path / name, script, drawn, fault)
        last = [(1, 0, STEPS)]
        return ending, findings(replay(tmp_path / name, drawn, None, script=script, stretches=last))

    oracle = run(tmp_path / "oracle", script, drawn, None, audited=False)
    healthy, found = looked_back("healthy", None)
    assert not healthy.error and healthy.states == oracle.states
    assert "differs" not in found.values()
    has_a_score = {"cuts the rate", "stops early"} & {*drawn["parts"]}
    assert (set(found.values()) == {"matches"}) == (not has_a_score), found

    faulty, found = looked_back("faulty", fault)
    assert faulty.strikes
    # A step that an alarm has stopped, or that an early stop has left out, is not cleared either.
    cleared = next((step - 1 for step, each in found.items() if each != "matches"), STEPS)
    steps = range(1, cleared + 1)
    assert [faulty.states.get(step) for step in steps] == [oracle.states[step] for step in steps]
