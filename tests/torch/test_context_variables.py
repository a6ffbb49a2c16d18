"""Reruns leave a context variable as the first run left it."""

import contextvars

import pytest
import torch

from tests.torch.small_jobs import DDP, mlp, run

CALLS = contextvars.ContextVar("calls", default=0)
UNSET = contextvars.ContextVar("unset")


def counts_in_a_context(me, variable):
    model, calls = DDP(mlp()), globals()[variable]

    def gradient(rows):
        calls.set(calls.get(0) + 1)
        model(rows).square().mean().backward()

    optimizer = torch.optim.SGD(model.parameters(), 0.5)
    for rows in me.steps(model, optimizer, 4):
        me.gradient(gradient, rows / (1 + calls.get(0)))
        optimizer.step()
        optimizer.zero_grad()


@pytest.mark.parametrize("variable", ["CALLS", "UNSET"])
def test_a_count_in_a_context_variable_keeps_the_jobs_bits(tmp_path, variable):
    plain = run(tmp_path, counts_in_a_context, variable, audited=False)
    got = run(tmp_path, counts_in_a_context, variable, replay_share=1)
    assert (got.error, got.states, got.listed_suspects) == ("", plain.states, set())
