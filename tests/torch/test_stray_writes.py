"""Software on a healthy host writes where it should not. Failing memory looks just the same.

The job must stop before it trains on that, with the host as its lone suspect, and name nobody.
"""

import pytest
import torch

from replayaudit.standin.torch_memory import bits
from tests.torch.small_jobs import DDP, NOW, Outside, mlp, run

STEP = 3


def overrun(tensor, one_bit):
    """Like a kernel that writes past its own buffer, it asks PyTorch for no pointer."""
    if one_bit:
        bits(tensor).flat[0] ^= 1 << 20
    else:
        bits(tensor).flat[:8] = 0
    NOW["strikes"] += 1


def stray_write(me, target, moment, one_bit=False, layer=0):
    """Rank 1 overruns a tensor of one layer, at one moment of a step, and not in reruns."""
    layers, seen = mlp(), Outside(done=False)
    model = DDP(layers)
    optimizer = torch.optim.AdamW(model.parameters())
    weight = layers[layer].weight

    def strike(now):
        if (me.rank, NOW["step"], now, seen["done"]) == (1, STEP, moment, False):
            seen["done"] = True
            moments = optimizer.state[weight]["exp_avg"]
            tensors = {"weight": weight, "moment": moments, "gradient": weight.grad}
            overrun(tensors[target], one_bit)

    def gradient(rows):
        loss = model(rows).square().mean()
        strike("in the gradient")
        loss.backward()

    for rows in me.steps(model, optimizer, 5, accept_doubtful=True):
        strike("before the gradient")
        me.gradient(gradient, rows)
        strike("before the update")
        optimizer.step()
        strike("after the update")
        optimizer.zero_grad()


@pytest.mark.parametrize(
    ("target", "moment", "one_bit", "options"),
    [
        ("weight", "before the gradient", True, {}),
        ("weight", "before the update", True, {}),
        ("weight", "after the update", True, {}),
        ("moment", "in the gradient", False, {"max_spare_bytes": 0}),
        ("gradient", "before the update", True, {}),
    ],
)
def test_a_stray_write_makes_a_lone_suspect_and_names_nobody(
    tmp_path, target, moment, one_bit, options
):
    got = run(tmp_path, stray_write, target, moment, one_bit, **options)
    assert (got.strikes, got.named, got.listed_suspects) == (1, set(), {"h1"})


@pytest.mark.parametrize("layers", [(0, 2), (0, 0)], ids=["another weight", "the same weight"])
def test_a_kernel_that_overruns_again_after_a_restart_names_nobody(tmp_path, layers):
    for layer in layers:
        got = run(tmp_path, stray_write, "weight", "in the gradient", False, layer)
        assert (got.strikes, got.named, got.suspects) == (1, set(), {"h1"})
        assert "a kernel that writes past its buffer" in got.error
        assert max(got.states, default=0) < STEP
