"""FSDP2's own copies, in a real job, so that an operator that PyTorch renames is noticed."""

import contextlib

import pytest
import torch
import torch.distributed as dist
from torch.distributed.device_mesh import init_device_mesh
from torch.distributed.fsdp import MixedPrecisionPolicy, fully_shard
from torch.distributed.tensor import DTensor
from torch.utils._python_dispatch import TorchDispatchMode

from replayaudit import Chip
from replayaudit.standin import gloo
from replayaudit.torch import Audit, internals
from replayaudit.torch.screen.exchange import Exchange
from replayaudit.torch.screen.held import Held
from tests.support.ranks import on_ranks
from tests.support.service import spooled


class BadCopy(TorchDispatchMode):
    """Flips one low bit, once."""

    def __init__(self, name):
        super().__init__()
        self.name = name

    def __torch_dispatch__(self, func, types, args=(), kwargs=None):
        if DTensor in types:
            return NotImplemented
        result = func(*args, **(kwargs or {}))
        if self.name and func._opname.startswith(self.name):
            out, self.name = kwargs.get("out", args[0])[0], None
            out.view(-1)[:1].view(torch.uint8)[0] ^= 16
        return result


def job(rank, coordinator, root, copy):
    torch.use_deterministic_algorithms(True)
    gloo.connect(coordinator, rank, 3)
    torch.manual_seed(0)
    model = torch.nn.Sequential(torch.nn.Linear(8, 10), torch.nn.Linear(10, 2))
    policy = MixedPrecisionPolicy(torch.bfloat16, torch.float32)
    fully_shard(model, mesh=init_device_mesh("cpu", (3,)), mp_policy=policy)
    optimizer, name, fault = torch.optim.SGD(model.parameters(), 0.1), f"h{rank}", BadCopy(copy)
    audit = Audit(
        model,
        optimizer,
        run="r",
        replay_share=1,
        folder=root / "run",
        spool=root / name,
        chip=Chip(host=name, name=name, serial=name),
        inner_mode=lambda *when: (
            fault if (rank, *when) == (1, 3, "train") else contextlib.nullcontext()
        ),
    )
    gradient = audit.gradient(lambda x: model(x).square().sum().backward())
    for _ in audit.steps(4):
        gradient(torch.randn(5, 8) + rank)
        optimizer.step()
        optimizer.zero_grad()
    assert rank != 1 or not fault.name
    return [each.to_local().tolist() for each in model.parameters()]


@pytest.mark.parametrize("copy", ["_foreach_copy_", "split_with_sizes_copy", "chunk_cat"])
def test_a_bad_copy_to_or_from_a_buffer_is_not_applied(tmp_path, copy):
    assert on_ranks(3, job, tmp_path / "bad", copy) == on_ranks(3, job, tmp_path / "sound", None)
    records = spooled(tmp_path / "bad", "h*")
    cases = [each.case_file for each in records if each.HasField("case_file")]
    assert {chip.host for case in cases for chip in case.suspects} == {"h1"}
    assert not any(case.claims for case in cases)


def gather_a_held_slice(rank, coordinator):
    gloo.connect(coordinator, rank, 1)
    gather, flat, flags = torch.ops.c10d._allgather_base_.default, torch.ones(64), []

    def launch(*args):
        flags.append(internals.is_copy_on_write(flat))
        return gather(*args)

    Held().hold([flat])
    flags.append(internals.is_copy_on_write(flat))
    args = torch.empty(8), flat[:8], dist.group.WORLD.boxed()
    dist.Work.unbox(Exchange(flat.device).on_call(gather, launch, args, {})[1]).wait()
    return flags


def test_a_held_buffers_flag_is_cleared_before_gloos_threads_get_it():
    """ZeRO 3 gathers several slices of one buffer at once. Their race to clear it would crash."""
    assert on_ranks(1, gather_a_held_slice) == [[True, False]]
