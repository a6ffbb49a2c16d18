"""The peer shadow: a Llama that earns `clean` while it runs, judged by a real service."""

import pytest
from test_torch_llama import Job, fault, final

from standin.worker import STOPPED

LOWEST = {"bits": [0], "on_recompute": "identical"}


@pytest.mark.parametrize(
    ("parallel", "keys"),
    [
        ("ddp", {"arithmetic": "int8", "model": "moe"}),
        ("fsdp", {"peer": "other host", "dtype": "bfloat16"}),
    ],
)
def test_lowest_bits_that_repeat_are_named_and_repaired(tmp_path, service, parallel, keys):
    job = Job(tmp_path, service, parallel, hosts=5, steps=6, micro_batches=1, **keys)
    faults = [
        fault("h0w0", 2, output="any", during=["replay"], **LOWEST),
        fault("h1w0", 4, output="reduction_sum", **LOWEST),
        fault("h2w0", 5, output="weight_grad", **LOWEST),
    ]
    assert final(job.train(*faults, on_named="repair")) == job.unaudited()
    assert sorted(job.named) == [("h0w0", 2), ("h1w0", 4), ("h2w0", 5)]
    assert set(job.grades.values()) == {"clean"}


def test_a_sharded_update_is_verified_on_another_host(tmp_path, service):
    job = Job(tmp_path, service, "fsdp", arithmetic="int8", micro_batches=1)
    assert job.train(fault("h2w0", 4, output="optimizer_state", **LOWEST)).codes == {STOPPED}
    assert job.named == [("h2w0", 4)]
    assert job.grades == {"attempt-1-step-0": "clean", "attempt-1-step-2": "clean"}
    assert final(job.train(resume="attempt-1-step-2")) == job.unaudited()
    assert job.grades["attempt-2-step-4"] == "clean"


def test_a_peer_redoes_a_wrong_update_of_a_shard(tmp_path, service):
    job = Job(tmp_path, service, "fsdp", arithmetic="int8", micro_batches=1, on_named="repair")
    faults = [fault("h1w0", step, output="optimizer_state", **LOWEST) for step in (2, 4)]
    faults[1]["id"] = "before a checkpoint"
    assert final(job.train(*faults)) == job.unaudited()
    assert job.named == [("h1w0", 2)]
    assert list(job.grades.values()) == ["clean"] * len(job.grades)
