"""A job whose backward pass does not repeat, as with flash attention, keeps its alarms."""

import contextlib
import logging
import os

import pytest
import torch
from torch import nn
from torch.utils.checkpoint import checkpoint

from replayaudit.torch import Audit, StoppedError
from tests.support import faulty_chip
from tests.support.ranks import on_ranks


@torch.library.custom_op("tests::racy", mutates_args=())
def racy(x: torch.Tensor) -> torch.Tensor:
    return x * (1 + 2**-20 * os.urandom(1)[0])


class Attention(torch.autograd.Function):
    forward = staticmethod(lambda _, x: x.sin())
    backward = staticmethod(lambda _, gradient: racy(gradient))


def job(rank, coordinator, root, fault, replay_share):
    """Returns the named chips or None, and what the audit said."""
    faulty_chip.join(rank, coordinator, root, "h")
    layers = nn.ModuleList(nn.Linear(16, 16) for _ in range(3))
    layers.forward = lambda x: checkpoint(block, x, use_reentrant=False)
    model, said = nn.parallel.DistributedDataParallel(layers), []
    optimizer, chip = torch.optim.SGD(model.parameters(), 0.01), faulty_chip.Chip()
    logging.getLogger("replayaudit").addFilter(lambda each: said.append(each.getMessage()))

    def block(x):
        return layers[2](layers[1](Attention.apply(layers[0](x)).tanh()).relu())

    def gradient(batch):
        once = fault == "once" and rank == 1 and done == 5 and not audit.replaying
        with chip.wrong("tanh") if once else contextlib.nullcontext():
            loss = model(batch).square().sum()
        loss.backward()

    with chip:
        audit = Audit(model, optimizer, run="r", folder=root / "run", replay_share=replay_share)
        try:
            for done in audit.steps(8):
                with chip.wrong("tanh", fault == "for good" and rank == 1 and done >= 5):
                    audit.gradient(gradient)(torch.randn(4, 16) + rank)
                optimizer.step()
                optimizer.zero_grad()
        except StoppedError as stop:
            return [name[:2] for name in stop.convicted], said
    return None, said


@pytest.mark.parametrize("replay_share", [0, 1])
def test_it_is_told_once_and_goes_on(tmp_path, replay_share):
    named, said = on_ranks(3, job, tmp_path, "", replay_share)[0]
    [told] = [line for line in said if "is not deterministic" in line]
    assert named is None and "tests.racy" in told and "`clean`" in told


@pytest.mark.parametrize(("fault", "replay_share"), [("once", 0), ("for good", 1)])
def test_a_chip_is_named_on_the_forward_pass(tmp_path, fault, replay_share):
    assert on_ranks(3, job, tmp_path, fault, replay_share)[0][0] == ["h1"]
