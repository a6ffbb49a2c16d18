"""Open bugs of state and settings that the audit cannot read. See the known issues."""

import sys

import pytest
import torch

from tests.torch.small_jobs import DDP, mlp, override, run


def rounds_otherwise_on_one_host(me):
    """A setting that no variable shows changes one backward kernel there."""
    override("aten::gelu_backward", after=lambda out: me.rank == 1 and out.copy_(out.bfloat16()))
    me.train(DDP(mlp()), count=2)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="it looks like a faulty chip")
def test_a_hidden_setting_of_a_backward_kernel_names_nobody(tmp_path):
    assert not run(tmp_path, rounds_otherwise_on_one_host).named


def counts_in_a_global_of_python(me):
    model, first = DDP(mlp()), sys.getrecursionlimit()
    optimizer = torch.optim.SGD(model.parameters(), 0.5)

    def gradient(rows):
        sys.setrecursionlimit(sys.getrecursionlimit() + 1)
        model(rows).square().mean().backward()

    for rows in me.steps(model, optimizer, 3):
        me.gradient(gradient, rows / (1 + sys.getrecursionlimit() - first))
        optimizer.step()
        optimizer.zero_grad()


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="nothing shows that a rerun wrote it")
def test_state_inside_python_itself_keeps_the_jobs_bits(tmp_path):
    plain = run(tmp_path, counts_in_a_global_of_python, audited=False)
    assert run(tmp_path, counts_in_a_global_of_python).states == plain.states
