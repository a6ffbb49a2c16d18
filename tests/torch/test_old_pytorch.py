"""What differs on the oldest PyTorch that is accepted. `make test-oldest` runs the real one."""

import gc
import subprocess
import sys

import pytest
import torch
from torch.distributed import pipelining

from replayaudit.torch import Audit, SetupError, internals
from tests.support.ranks import on_ranks, start_rank


def first_step(rank, coordinator, root, version, staged):
    start_rank(rank, coordinator, root, ranks=1)
    torch.__version__ = torch.torch_version.TorchVersion(version)
    model = torch.nn.Linear(4, 4)
    _stage = staged and pipelining.PipelineStage(model, 0, 1, torch.device("cpu"))
    if staged == "traced":
        _stage = pipelining.pipeline(model, (torch.ones(2, 4),)).build_stage(0, torch.device("cpu"))
        gc.collect()
    try:
        audit = Audit(model, torch.optim.SGD(model.parameters()), run="r", folder=root / "run")
        return next(audit.steps(1))
    except SetupError as refusal:
        return str(refusal)


@pytest.mark.parametrize(
    "version, staged, refused",
    [
        *(("2.13.1", True, True), ("2.13.1", False, False), ("2.14.0", True, False)),
        ("2.11.0+cu128", "traced", True),
    ],
)
def test_stages_are_refused_where_their_handshake_looks_like_a_fault(
    tmp_path, version, staged, refused
):
    (ending,) = on_ranks(1, first_step, tmp_path, version, staged)
    assert ("upgrade PyTorch" in str(ending)) == refused, ending


def test_memory_is_read_unnoticed_without_a_pointer_for_reading():
    script = """
import torch

def missing(_self, _instance, _owner):
    raise AttributeError("const_data_ptr")

torch.Tensor.const_data_ptr = type("Missing", (), {"__get__": missing})()
from replayaudit.standin.torch_memory import read
from replayaudit.torch.kernels.fingerprint import fingerprint

tensor = torch.arange(4.0)
torch._lazy_clone(tensor)
fingerprint(tensor)
assert read(tensor[2:]).tolist() == [2, 3] and torch._C._is_cow_tensor(tensor)
"""
    subprocess.run([sys.executable, "-c", script], check=True)


def test_the_placement_of_fsdp2_over_tensor_parallelism_can_be_loaded():
    script = """
import torch.distributed.tensor

torch.serialization.clear_safe_globals()
import replayaudit.torch

assert "_StridedShard" in [each.__name__ for each in torch.serialization.get_safe_globals()]
"""
    subprocess.run([sys.executable, "-c", script], check=True)


def test_looking_for_stages_harms_no_other_thread(monkeypatch):
    """A tuple that is being built cannot grow while a list of all objects holds it."""
    monkeypatch.setattr(gc, "get_objects", lambda: pytest.fail("all objects were listed"))
    internals.has_pipeline_stage()


def test_a_collective_does_not_hold_the_gil_that_gloo_needs_to_free_the_last_one():
    script = """
import torch, torch.distributed as dist
from replayaudit.torch.capture.overrides import Overrides

dist.init_process_group("gloo", store=dist.HashStore(), rank=0, world_size=1)
overrides, heard = Overrides(torch.device("cpu")), []
overrides.listen(lambda func, run, args, kwargs: heard.append(func) or run(*args, **kwargs))
for _ in range(20000):
    dist.all_reduce(torch.ones(1000), async_op=True)
dist.all_reduce(torch.ones(2).to_sparse())
dist.barrier()
assert len(heard) == 20000
later = Overrides(torch.device("cpu"))  # as of a second audit, which must not deafen the first
dist.all_reduce(torch.ones(2))
later.remove()
dist.all_reduce(torch.ones(2))
assert len(heard) == 20002
overrides.remove()
dist.destroy_process_group()
"""
    subprocess.run([sys.executable, "-c", script], check=True, timeout=120)
