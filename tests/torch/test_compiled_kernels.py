"""A compiled kernel that is not repeatable must never be held against a chip."""

import ctypes
import functools

import torch
from torch import nn
from torch._inductor.codecache import CppPythonBindingsCodeCache as Kernels

from replayaudit.standin.torch_memory import address, bits
from replayaudit.torch import Audit, StoppedError
from tests.support.ranks import on_ranks, start_rank

HUGE = b"\x7e" * 16


def job(rank, coordinator, root, reads_past, steps):
    """Rank 1's kernel gives another result in `steps`: by a fault, or by what lies past its input.

    Whether Inductor's own code reads past an input depends on the processor, so that is staged.
    """
    start_rank(rank, coordinator, root)
    torch.manual_seed(0)
    due, load = [], Kernels.load_pybinding_async.__func__

    def run(kernel, source, *rest):
        kernel(source, *rest)
        past = ctypes.string_at(address(source) + source.nbytes, len(HUGE))
        if (due and due.pop()) or (reads_past and past == HUGE):
            bits(rest[0]).flat[0] ^= 1

    def load_wrapped(*args, **kwargs):
        loaded = load(*args, **kwargs)
        return lambda: functools.partial(run, loaded())

    Kernels.load_pybinding_async = classmethod(load_wrapped)
    model, cosine = nn.parallel.DistributedDataParallel(nn.Linear(8, 8)), torch.compile(torch.cos)
    optimizer = torch.optim.SGD(model.parameters(), 0.01)
    audit = Audit(model, optimizer, run="r", folder=root / "run", replay_share=1)
    gradient = audit.gradient(lambda batch: model(cosine(batch)).square().sum().backward())
    try:
        for done in audit.steps(4):
            due += [True] * (rank == 1 and done + 1 in steps)
            gradient(torch.randn(4, 8))
            optimizer.step()
            optimizer.zero_grad()
    except StoppedError as stop:
        return stop.convicted
    return [each.tolist() for each in model.parameters()]


def test_a_kernel_that_reads_past_its_input_names_nobody(tmp_path):
    sound = on_ranks(3, job, tmp_path / "sound", False, [])
    assert on_ranks(3, job, tmp_path / "once", False, [3]) == sound
    assert on_ranks(3, job, tmp_path / "twice", False, [3, 4]) == [["h1/cpu1"]] * 3
    assert on_ranks(3, job, tmp_path / "healthy", True, [3, 4]) == sound
    records = (path.read_bytes() for path in tmp_path.glob("healthy/spools/*/outbox/*"))
    assert any(b"memory beyond its inputs" in each for each in records)
