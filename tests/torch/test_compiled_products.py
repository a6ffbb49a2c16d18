"""A compiled graph gives each product a buffer for its result, which holds whatever it last did."""

import os
import warnings

import pytest
import torch
from torch import nn
from torch.utils.checkpoint import checkpoint

from replayaudit import Chip
from replayaudit.digest import digest
from replayaudit.torch import Audit, StoppedError
from tests.support.ranks import on_ranks, start_rank


def job(rank, coordinator, root, recompute, error):
    """Returns who is named after h1's first product of the third step is wrong, once."""
    os.environ["TORCHINDUCTOR_COMPILE_THREADS"] = "1"
    start_rank(rank, coordinator, root)
    faults, library = [], torch.library.Library("aten", "IMPL")
    kernel = torch.library.get_kernel(torch.ops.aten.mm.out, "CPU")

    def product(*args, **kwargs):
        result = kernel.call_boxed(*args, **kwargs)
        if faults:
            with torch._C._DisableTorchDispatch():
                result.data[0, 0] += faults.pop()
        return result

    with warnings.catch_warnings(action="ignore"):
        library.impl(torch.ops.aten.mm.out, product, "CPU", with_keyset=True)
    torch.manual_seed(0)
    layers = [each for _ in range(3) for each in (nn.Linear(32, 32, bias=False), nn.Tanh())]
    model = nn.Sequential(*layers)
    forward = model.forward
    if recompute:
        model.forward = torch.compile(lambda x: checkpoint(forward, x, use_reentrant=False))
    else:
        model.forward = torch.compile(forward)
    model = nn.parallel.DistributedDataParallel(model)
    optimizer = torch.optim.SGD(model.parameters(), 0.1)
    chip = Chip(host=f"h{rank}", name=f"h{rank}", serial=f"h{rank}")
    audit = Audit(model, optimizer, run="r", folder=root / "run", chip=chip)
    gradient = audit.gradient(lambda x: model(x).square().mean().backward())
    torch.manual_seed(rank)
    try:
        for step in audit.steps(4):
            faults += [error] * ((rank, step) == (1, 2))
            gradient(torch.randn(16, 32))
            optimizer.step()
            optimizer.zero_grad()
    except StoppedError as stop:
        return stop.convicted
    return []


@pytest.mark.parametrize(
    ("suspect", "error"),
    [(False, 1.0), (True, 1.0), (True, 2e-7)],
    ids=["recomputed", "a suspect's", "a suspect's, within its checksum's tolerance"],
)
def test_a_wrong_product_names_its_chip_whatever_its_buffer_held(tmp_path, suspect, error):
    if suspect:  # It runs its operators twice up to this step.
        (tmp_path / "run" / "suspects").mkdir(parents=True)
        (tmp_path / "run" / "suspects" / digest("h1").hex()).write_text("9")
    assert on_ranks(3, job, tmp_path, not suspect, error) == [["h1"]] * 3
