"""A library whose products spill an infinite operand into other rows gets no chip blamed."""

import math

import pytest
import torch

from tests.torch.small_jobs import DDP, mlp, run


def product_with_an_infinite_row(dtype):
    a, b = torch.ones(150, 300, dtype=dtype), torch.ones(300, 200, dtype=dtype)
    a[3, 4] = math.inf
    return a @ b


def spills(dtype):
    """PyTorch 2.11's AMX kernel does: it multiplies the start of the next row by zero."""
    return not product_with_an_infinite_row(dtype)[:3].isfinite().all()


def multiplies_infinity(me):
    def gradient(rows):
        product_with_an_infinite_row(torch.bfloat16)
        model(rows).square().mean().backward()

    model = DDP(mlp())
    optimizer = torch.optim.SGD(model.parameters(), 0.01)
    for rows in me.steps(model, optimizer, 4):
        me.gradient(gradient, rows)
        optimizer.step()
        optimizer.zero_grad()


def test_an_infinity_that_spills_into_other_rows_stops_no_job_and_names_nobody(tmp_path):
    if not spills(torch.bfloat16):
        pytest.skip("this kernel keeps the rows apart")
    ended = run(tmp_path, multiplies_infinity)
    assert len(ended.states) == 4 and not (ended.error or ended.suspects or ended.named)
