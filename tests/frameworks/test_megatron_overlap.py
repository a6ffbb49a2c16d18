"""Megatron gathers its weights in the next forward pass, or in an evaluation before that."""

import ctypes
from functools import partial

import pytest
import torch.distributed as dist
from torch.optim.optimizer import register_optimizer_step_post_hook

from tests.frameworks.test_megatron import STOPPED, Megatron, fill_padding
from tests.support.framework_jobs import fault
from tests.support.service import DOUBTFUL

SUMS = {"overlap_param_gather": True, "overlap_grad_reduce": True, "bucket_size": 30_000}
OVERLAPS = {
    "DistributedDataParallelConfig": SUMS,
    "OptimizerConfig": {"overlap_param_gather": True},
}


@pytest.mark.slow
def test_megatron_with_overlapped_gathers_names_its_chip_keeps_its_bits_and_is_proved(
    tmp_path, service
):
    plain = Megatron(tmp_path / "plain", service, **OVERLAPS)
    job = Megatron(tmp_path / "audited", service, **OVERLAPS)
    job.env["EVALUATES"] = "1"
    assert job.errors(faults=[fault(6, bits=[14])], REPLAYAUDIT_REPLAY_SHARE="1") == STOPPED
    assert job.named == [("h1/cpu1", 6)]
    assert job.grades == {"iter_2": "screened", "iter_4": "screened"}

    assert job.errors(REPLAYAUDIT_HOST="new{rank}", **DOUBTFUL) == {""}
    # Without the audit, a script that does not gather before it saves would save old weights.
    assert plain.errors(audited=False, GATHERS_TO_SAVE="1") == {""}
    assert job.outcome() == plain.outcome()
    last = str(job.output / "iter_8")
    assert job.errors(REPLAYAUDIT_VERIFY=last, REPLAYAUDIT_HOST="v{rank}") == {""}
    assert job.grades["iter_8"] == "clean"


def damage_weights(method, part):
    """Flips a bit on rank 1, in the part that rank `part` updates, as `method` begins in step 4."""
    fill_padding()
    from tests.frameworks.megatron_on_cpu import import_megatron

    import_megatron()
    from megatron.core.distributed import DistributedDataParallel

    real, updates = getattr(DistributedDataParallel, method), []
    register_optimizer_step_post_hook(lambda *_: updates.append(None))

    def damaged(model, *args, **kwargs):
        if dist.get_rank() == 1 and len(updates) == 3:
            setattr(DistributedDataParallel, method, real)
            weights = model.bucket_groups[0].buckets[0].param_data.chunk(3)[part]
            ctypes.c_uint8.from_address(weights.const_data_ptr()).value ^= 1
        return real(model, *args, **kwargs)

    setattr(DistributedDataParallel, method, damaged)


@pytest.mark.parametrize(
    ("method", "part", "reason"),
    [("forward", 1, "between two operators"), ("finish_grad_sync", 0, "weights that it gathered")],
    ids=["its own part before the gather", "another part after the gather"],
)
def test_damage_to_weights_with_overlapped_gathers_stops_the_job_with_a_lone_suspect(
    tmp_path, service, method, part, reason
):
    job = Megatron(tmp_path, service, **OVERLAPS)
    job.prepare = partial(damage_weights, method, part)
    [error] = job.errors()
    assert error.startswith("StoppedError") and reason in error
    assert [f"h{rank}/" in error for rank in range(3)] == [False, True, False]
    assert (job.named, job.grades) == ([], {"iter_2": "screened"})
