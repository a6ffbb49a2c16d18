"""The peer shadow: a Llama that earns `clean` while it runs, judged by a real service."""

import contextlib
import os
from functools import partial

import pytest
import torch
import torch.distributed as dist
from torch import nn
from torch.distributed import _functional_collectives as functional
from torch.distributed.fsdp import fully_shard
from torch.nn.parallel import DistributedDataParallel

from replayaudit.evidence_pb2 import Grade
from replayaudit.standin import gloo, llama_worker
from replayaudit.standin.worker import STOPPED
from replayaudit.torch import Audit, OrderedSums, SetupError, StoppedError, int8
from replayaudit.torch.peer.buffers import Buffers
from tests.support.keys import fix_key
from tests.support.ranks import on_ranks
from tests.torch.test_llama import Job, fault, final

LOWEST = {"bits": [0], "on_recompute": "identical"}


@pytest.mark.parametrize(
    ("parallel", "keys"),
    [
        ("ddp", {"arithmetic": "int8", "model": "moe"}),
        ("fsdp", {"peer": "other host", "dtype": "bfloat16"}),
    ],
)
def test_lowest_bits_that_repeat_are_named_and_repaired(tmp_path, service, parallel, keys):
    fix_key(tmp_path / "run", 0)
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
    fix_key(tmp_path / "run", 0)
    job = Job(tmp_path, service, "fsdp", arithmetic="int8", micro_batches=1)
    assert job.train(fault("h2w0", 4, output="optimizer_state", **LOWEST)).codes == {STOPPED}
    assert job.named == [("h2w0", 4)]
    assert job.grades == {"attempt-1-step-0": "clean", "attempt-1-step-2": "clean"}
    assert final(job.train(resume="attempt-1-step-2")) == job.unaudited()
    assert job.grades["attempt-2-step-4"] == "clean"


def test_a_peer_redoes_a_wrong_update_of_a_shard(tmp_path, service):
    fix_key(tmp_path / "run", 0)
    job = Job(tmp_path, service, "fsdp", arithmetic="int8", micro_batches=1, on_named="repair")
    faults = [fault("h1w0", step, output="optimizer_state", **LOWEST) for step in (2, 4)]
    faults[1]["id"] = "before a checkpoint"
    assert final(job.train(*faults)) == job.unaudited()
    assert job.named == [("h1w0", 2)]
    assert list(job.grades.values()) == ["clean"] * len(job.grades)


def test_a_large_rotated_job_without_spare_copies_is_verified(tmp_path, service, monkeypatch):
    """Products are fetched one by one into reused buffers, and the peer reads no input again."""
    monkeypatch.setattr(llama_worker, "Audit", partial(Audit, max_spare_bytes=0))
    monkeypatch.setattr(int8, "convert", partial(int8.convert, rotate=True))
    sizes = {"width": 160, "rows": 512, "micro_batches": 1, "steps": 5, "checkpoint_every": 5}
    fix_key(tmp_path / "run", 0)
    job = Job(tmp_path, service, "ddp", arithmetic="int8", hosts=5, **sizes)
    faults = [
        fault("h0w0", 2, output="any", buffer="b?mm", **LOWEST),
        fault("h1w0", 4, output="weight_grad", when="at_rest", bits=[0]),
    ]
    assert final(job.train(*faults, on_named="repair")) == job.unaudited()
    assert sorted(job.named) == [("h0w0", 2), ("h1w0", 4)]
    assert set(job.grades.values()) == {"clean"}


def test_a_buffer_is_used_again_only_when_nothing_refers_to_it():
    buffers, values = Buffers(), torch.rand(1 << 19)
    first, second = buffers.copy_of(values), buffers.copy_of(-values)
    address, kept = first.data_ptr(), second[1:]
    del first, second
    buffers.trim()
    third, _ = buffers.copy_of(values[1:] + 1), buffers.copy_of(values + 2)
    assert third.data_ptr() == address
    assert torch.equal(third, values[1:] + 1)
    assert torch.equal(kept, -values[1:])


def sums(rank, coordinator):
    """Small integers, so that every order of addition gives the same."""
    gloo.connect(coordinator, rank, 3)
    results = []
    for mode in contextlib.nullcontext(), OrderedSums():
        values = torch.arange(30.0).view(6, 5) * 3 * (rank - 3)
        total, largest, part = values[:5].clone(), values.long(), torch.empty(2, 5)
        with mode:
            dist.all_reduce(total, async_op=True).wait()
            dist.all_reduce(largest, dist.ReduceOp.MAX)
            dist.reduce_scatter_tensor(part, values, dist.ReduceOp.AVG)
            returned = functional.reduce_scatter_tensor(values, "sum", 0, dist.group.WORLD) + 0
        results.append([each.tolist() for each in (total, largest, part, returned)])
    return results


def test_ordered_sums_are_the_sums():
    for plain, ordered in on_ranks(3, sums):
        assert ordered == plain


def script(root, habit):
    """Returns the grade that a small job with this habit ends with, or the error that stops it."""
    torch.manual_seed(0)
    layers = nn.Sequential(nn.Linear(8, 8), nn.Dropout(), nn.Linear(8, 2))
    model = fully_shard(layers) if "evaluat" in habit else DistributedDataParallel(layers)
    optimizer = torch.optim.AdamW(model.parameters())
    schedule = torch.optim.lr_scheduler.StepLR(optimizer, 1)
    torch.manual_seed(dist.get_rank())
    mask = torch.rand(8) if habit == "reads its own tensor" else torch.ones(8)
    outside = {"weight": torch.eye(8), "bias": torch.ones(8)}
    options = {"peer": "same host" if habit == "same host" else "other host", "run": "r"}
    options["extra"] = {"schedule": schedule} if habit == "evaluates" else {}
    options |= {"max_spare_bytes": 0} if habit in ("evaluates", "same host") else {}
    audit = Audit(model, optimizer, folder=root / habit, checkpoint_every=2, **options)

    @audit.gradient
    def gradient(batch):
        scores = model(batch * mask)
        if habit == "resizes outputs":
            torch.mul(batch, 2, out=torch.empty(100))
            torch.cat([batch] * 20_000, out=torch.empty(1 << 18).zero_().resize_(0))
            torch.empty_strided((4, 8), (16, 1)).copy_(batch).sum()
        if habit == "writes through NumPy":
            scores.detach().numpy()[0] = 0
        scores.square().mean().backward()

    try:
        for _ in audit.steps(4):
            gradient(torch.rand(4, 8))
            if habit == "loads weights in a step" and audit.lineage.step == 2:
                layers[0].load_state_dict({name: each.clone() for name, each in outside.items()})
            if habit == "swaps a weight" and audit.lineage.step == 2:
                layers[0].weight.data = outside["weight"]
            optimizer.step()
            optimizer.zero_grad(set_to_none=habit != "evaluates")
            with torch.no_grad():
                if habit == "adds noise":
                    layers[0].bias += torch.rand(8, generator=torch.Generator()) * len(mask)
                elif habit == "loads weights" and audit.lineage.step == 2:
                    layers[0].load_state_dict(outside)
                elif habit in ("evaluates", "steers by evaluation"):
                    loss = model(torch.rand(4, 8)).square().mean().item()
                    model.reshard()
                if habit == "evaluates":
                    schedule.step()
                elif habit == "steers by evaluation" and audit.lineage.step:
                    optimizer.param_groups[0]["lr"] = loss / 100
    except (SetupError, StoppedError) as error:
        return str(error)
    return Grade.Name(audit.lineage.grade) + " on one host" * audit.lineage.peer_shadow.same_host


def scripts(rank, coordinator, root, habits):
    os.environ |= {"REPLAYAUDIT_HOST": f"h{rank // 2}", "REPLAYAUDIT_SPOOL": str(root / "spools")}
    torch.use_deterministic_algorithms(True)
    torch.set_num_threads(1)
    gloo.connect(coordinator, rank, 4)
    return {habit: script(root, habit) for habit in habits}


def test_what_no_peer_verified_is_never_clean(tmp_path):
    expected = {
        "same host": "clean on one host",
        "evaluates": "clean",
        "resizes outputs": "clean",
        "steers by evaluation": "sampled",
        "loads weights": "sampled",
        "swaps a weight": "sampled",
        "loads weights in a step": "sampled",
        "adds noise": "computed outside the audited function",
        "reads its own tensor": "computed outside the audited function",
        "writes through NumPy": "NumPy",
    }
    for found in on_ranks(4, scripts, tmp_path, list(expected)):
        assert {h: found[h] for h in found if expected[h] not in found[h]} == {}


@pytest.mark.parametrize(
    ("parallel", "output", "keys"),
    [
        ("ddp", "sent", {"on_named": "repair"}),
        ("fsdp", "received", {"on_named": "repair"}),
        ("fsdp", "sent", {"on_named": "continue", "hosts": 4}),
    ],
)
def test_a_chip_that_damages_messages_is_named(tmp_path, service, parallel, output, keys):
    fix_key(tmp_path / "run", 0)
    job = Job(tmp_path, service, parallel, arithmetic="int8", micro_batches=1, steps=6, **keys)
    record = job.train(fault("h1w0", 0, output=output, bits=[0]) | {"steps": [2, 3, 5]})
    assert job.named == [("h1w0", 5)]
    assert final(record) == job.unaudited()
    assert set(job.grades.values()) == {"clean"}


def test_the_search_for_a_chip_that_damages_messages_outlasts_restarts(tmp_path, service):
    fix_key(tmp_path / "run", 0)
    job = Job(tmp_path, service, "ddp", arithmetic="int8", micro_batches=1, steps=6)
    resume = None
    for attempt, step in enumerate((3, 4, 5), 1):
        damage = fault("h2w0", step, output="received", bits=[0])
        assert job.train(damage, resume=resume).codes == {STOPPED}
        resume = f"attempt-{attempt}-step-{step - 1}"
    assert job.named == [("h2w0", 5)]
    assert final(job.train(resume=resume)) == job.unaudited()
    assert set(job.grades.values()) == {"clean"}
