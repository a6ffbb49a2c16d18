"""A look back must not clear a step whose error lies in work that it does not replay."""

import itertools
import os
import subprocess
import sys
from pathlib import Path

import pytest
import torch
from torch import nn
from torch.distributed.algorithms.ddp_comm_hooks.default_hooks import fp16_compress_hook
from torch.distributed.device_mesh import init_device_mesh
from torch.distributed.fsdp import MixedPrecisionPolicy, fully_shard
from torch.distributed.tensor import DTensor
from torch.utils._python_dispatch import TorchDispatchMode

from replayaudit.torch import internals
from replayaudit.torch.capture import transcript
from replayaudit.torch.screen.coverage import REPEATED
from tests.support.open_bugs import StillOpenError, promise
from tests.support.service import BINARY
from tests.torch.logged_jobs import findings, replay, replayer
from tests.torch.small_jobs import DDP, NOW, flip, mlp, override, run
from tests.torch.test_unproved import on_other_hosts, plain_resume
from tests.torch.test_whole_updates import sharded

STEPS, FAULTY_STEP = 4, 3
ALL_MATCH = dict.fromkeys(range(1, STEPS + 1), "matches")


class FaultyChip(TorchDispatchMode):
    """Gets an operator wrong, if it `is_due`: once in the backward pass, or always outside it."""

    def __init__(self, operator, in_backward, is_due):
        super().__init__()
        self._due = is_due and (operator, in_backward)
        self._bit = 13 if os.environ["REPLAYAUDIT_HOST"] == "cousin" else 12

    def __torch_dispatch__(self, func, types, args=(), kwargs=None):
        if DTensor in types:
            return NotImplemented
        result, in_backward = func(*args, **kwargs or {}), internals.in_backward()
        is_due = (func.name(), in_backward) == self._due
        is_large = type(result) is torch.Tensor and result.numel() > 1000
        if is_due and is_large and not (in_backward and NOW["strikes"]):
            flip(result, self._bit)
        return result


def accumulating_job(me, parallel, operator, in_backward=True, faulty=(FAULTY_STEP,), count=STEPS):
    """Has three micro-batches, whose sums the log lacks. h1, its twin and its cousin are faulty."""
    transcript.MAX_SUMS_BYTES = 0
    if os.environ["REPLAYAUDIT_HOST"] in ("h1", "twin", "cousin"):
        me.options["inner_mode"] = lambda step, _: FaultyChip(operator, in_backward, step in faulty)
    model = nn.Sequential(nn.Linear(32, 301), nn.GELU(), nn.Linear(301, 33))
    if "ddp" in parallel:
        cap_mb = 0.0001 if "small" in parallel else 0.035
        model = DDP(model, gradient_as_bucket_view="views" in parallel, bucket_cap_mb=cap_mb)
    else:
        shape = {"copy": 2, "shard": me.size // 2} if "hsdp" in parallel else {"shard": me.size}
        mesh = init_device_mesh("cpu", tuple(shape.values()), mesh_dim_names=tuple(shape))
        narrow = MixedPrecisionPolicy(reduce_dtype=torch.float16 if "half" in parallel else None)
        for each in model[0], model:
            fully_shard(each, mesh=mesh, mp_policy=narrow)

    def gradient(parts):
        for part in parts:
            if "once" in parallel:
                model.set_requires_all_reduce(part is parts[-1])
            model(part).square().mean().backward()

    optimizer = torch.optim.AdamW(model.parameters(), foreach=False)
    for rows in me.steps(model, optimizer, count, replay_log=True):
        me.gradient(gradient, list(rows.split(3)))
        optimizer.step()
        optimizer.zero_grad()


def look_back(root, *args, **more):
    more |= {"stretches": [(1, 0, STEPS)], "script": accumulating_job}
    return findings(replay(root, *args, **more))


@pytest.mark.parametrize(
    "parallel", ["fsdp", "fsdp half", "hsdp once", "ddp", "ddp views", "ddp small buckets"]
)
def test_an_error_in_adding_to_a_summed_gradient_is_not_cleared(tmp_path, parallel):
    job, ranks = (parallel, "aten::add_.Tensor"), 4 if "hsdp" in parallel else 3
    ending = run(tmp_path, accumulating_job, *job, ranks=ranks)
    assert (ending.error, ending.strikes) == ("", 1)
    found = look_back(tmp_path, *job, ranks=ranks)
    assert "gradients changed after their sum" in found[FAULTY_STEP]
    assert found | {FAULTY_STEP: "matches"} == ALL_MATCH


def compressing_job(me):
    model = nn.Sequential(nn.Linear(32, 301), nn.GELU(), nn.Linear(301, 33))
    model = DDP(model, bucket_cap_mb=0.01)
    model.register_comm_hook(None, fp16_compress_hook)
    optimizer = torch.optim.AdamW(model.parameters(), foreach=False)
    for rows in me.steps(model, optimizer, STEPS, replay_log=True):
        me.gradient(lambda rows: model(rows).square().mean().backward(), rows)
        optimizer.step()
        optimizer.zero_grad()


@pytest.mark.xfail(strict=True, raises=StillOpenError, reason="its buckets have another dtype")
def test_the_first_step_of_ddp_with_compressed_buckets_is_cleared(tmp_path):
    assert not run(tmp_path, compressing_job).error
    found = findings(replay(tmp_path, stretches=[(1, 0, STEPS)], script=compressing_job))
    assert found | {1: "matches"} == ALL_MATCH
    promise(found == ALL_MATCH)


WRONG_UPDATES = "fsdp", "aten::sqrt", False, range(3, 31), 30


def replay_wrong_updates():
    board = Path(os.environ["REPLAYAUDIT_LOOK_BACK"])
    replayer(0, None, board, ["s0"], accumulating_job, WRONG_UPDATES)


def test_matching_gradients_give_back_nothing_that_a_sample_of_the_update_withdrew(tmp_path):
    ending = run(tmp_path, accumulating_job, *WRONG_UPDATES, replay_share=0.1)
    assert ending.named == {"h1"} and len(ending.states) > 4
    script = f"from {__name__} import replay_wrong_updates as main; main()"
    command = [BINARY, "look-back", ending.folder, "--", sys.executable, "-c", script]
    said = subprocess.run(command, capture_output=True, text=True, timeout=300)
    assert (said.returncode, ending.recommended) == (1, 0), said
    assert "no replay can end this doubt" in said.stderr


def going_bad(me, operator, runs, fused=False):
    """From step 3, rank 1 gets an operator of its update wrong, alike in both runs.

    In step 6 it gets only those `runs` of it wrong, counted from 1. Or else it gets all of them
    wrong, and one product too.
    """
    count = itertools.count(1)

    def spoil_update(result):
        is_bad = me.rank == 1 and NOW["step"] >= 3
        if is_bad and (NOW["step"] < 6 or not runs or next(count) in runs):
            flip(result, place=0)

    def spoil_product(result):
        if (me.rank, NOW["step"]) == (1, 6) and not runs and next(count) == 1:
            flip(result, 29)

    if fused:
        override(operator, lambda weights, *_: spoil_update(weights[0]))
    elif operator:
        override(operator, after=spoil_update)
    override("aten::mm", after=spoil_product)
    model = sharded(mlp())
    optimizer = torch.optim.AdamW(model.parameters(), foreach=False, fused=fused)
    me.train(model, count=7, optimizers=[optimizer])


@pytest.mark.parametrize(
    "fault",
    [
        ("aten::sqrt", ()),
        ("aten::_fused_adamw_", (), True),
        ("aten::addcdiv_", (1, 3)),
        ("aten::addcdiv_", (1, 16)),  # The update itself has 13.
    ],
    ids=["standing", "fused", "again in the third run", "again in a later run"],
)
def test_a_named_chip_that_repeats_an_error_in_its_update_has_no_step_to_clear(tmp_path, fault):
    ending = run(tmp_path, going_bad, *fault, replay_log=True)
    assert ending.named == {"h1"} and len(ending.states) >= 5
    assert ending.recommended_if_doubtful == 0
    script = f"from {__name__} import replay_going_bad as main; main{fault}"
    command = [BINARY, "look-back", ending.folder, "--", sys.executable, "-c", script]
    if fault == ("aten::sqrt", ()):
        said = subprocess.run(command, capture_output=True, text=True, timeout=300)
        assert (said.returncode, ending.recommended) == (1, 0), said
        assert "no replay can end this doubt" in said.stderr


def replay_going_bad(*fault):
    replayer(0, None, Path(os.environ["REPLAYAUDIT_LOOK_BACK"]), ["s0"], going_bad, fault)


def test_a_named_chip_whose_update_is_sound_keeps_its_steps(tmp_path):
    ending = run(tmp_path, going_bad, "", ())
    assert (ending.named, ending.recommended_if_doubtful) == ({"h1"}, 5)


def assert_only_screened(root, ending, *job, **options):
    """The wrong step is never recommended, and a proof finds it."""
    assert plain_resume(ending).returncode == 1
    last = str(ending.folder / f"attempt-1-step-{STEPS}")
    proof = run(root, on_other_hosts, accumulating_job, *job, verify=last, **options)
    assert f"step {FAULTY_STEP} differs" in proof.error
    assert plain_resume(ending).returncode == 1 and ending._command("resume").strip().endswith(
        f"step-{FAULTY_STEP - 1}"
    )


def test_an_error_that_both_runs_of_a_sharded_update_share_is_stated_and_never_proved(tmp_path):
    job = "fsdp", "aten::sqrt", False
    ending = run(tmp_path, accumulating_job, *job)
    assert not ending.error and ending.strikes
    newest = ending.ask("checkpoints")["checkpoints"][0]
    assert newest["grade"] == "screened" and REPEATED in newest["screening"]["unseen"]
    assert_only_screened(tmp_path, ending, *job)


def test_an_error_that_both_runs_of_a_sharded_update_share_is_not_cleared(tmp_path):
    job = "fsdp", "aten::sqrt", False
    run(tmp_path, accumulating_job, *job)
    found = look_back(tmp_path, *job)
    assert found[1] == found[2] == "matches"
    assert all("update in step 3 left another model.0.weight" in found[step] for step in (3, 4))


def test_only_a_replayer_with_the_very_same_error_matches_a_wrong_step(tmp_path):
    """Hosts are taken to fail independently. One that errs in another bit must not match."""
    job = "fsdp", "aten::mm"
    ending = run(tmp_path, accumulating_job, *job, screen=None)
    assert not ending.error and ending.strikes
    assert look_back(tmp_path, *job, hosts=["twin"]) == ALL_MATCH
    assert look_back(tmp_path, *job, hosts=["cousin"])[FAULTY_STEP] != "matches"
    assert look_back(tmp_path, *job) == ALL_MATCH | {FAULTY_STEP: "differs"}
    assert_only_screened(tmp_path, ending, *job, screen=None)


def job_on_shifted_hosts(me, *args):
    os.environ["REPLAYAUDIT_HOST"] = f"h{me.rank + 1}"
    accumulating_job(me, *args)


def test_a_named_cpu_worker_puts_in_doubt_what_it_did_under_another_number(tmp_path):
    assert run(tmp_path, accumulating_job, "ddp", "").recommended == STEPS
    ending = run(tmp_path, job_on_shifted_hosts, "ddp", "aten::mm", True, [7], 8, replay_share=1)
    assert ending.named == {"h1"}
    assert not ending.recommended
