"""A verifier leaves the run's files alone, a second one settles a difference, and one follows."""

import os
import queue
import subprocess
import sys
import threading
from pathlib import Path

import pytest
import torch
from torch import nn

from replayaudit.torch import Audit, StoppedError
from replayaudit.torch.replay.step_log import StepLog
from tests.support.faulty_chip import join
from tests.support.framework_jobs import EXAMPLES, Job
from tests.support.proofs import files_in
from tests.support.ranks import on_ranks
from tests.torch.test_examples import TORCHRUN

#: Wipes its output as it starts, through a child process, and writes wherever it can.
RUTHLESS = f"""
import contextlib, os, runpy, subprocess, sys
if "REPLAYAUDIT_VERIFY" in os.environ:
    subprocess.run(["rm", "-rf", sys.argv[1]])
    with contextlib.suppress(OSError), open(os.environ["FAR_LOG"], "w") as log:
        log.write("overwritten")
sys.path.insert(0, {str(EXAMPLES)!r})
runpy.run_path({str(EXAMPLES / "trainer.py")!r}, run_name="__main__")
"""
#: Before every third step after the first checkpoint, waits for a file that lets it go on.
PACED = f"""
import os, pathlib, runpy, sys, time, transformers
step = transformers.Trainer.training_step
def paced(trainer, *args, **kwargs):
    done = trainer.state.global_step
    gate = pathlib.Path(f"go-{{done}}")
    while done in (3, 6, 9) and "REPLAYAUDIT_VERIFY" not in os.environ and not gate.exists():
        time.sleep(0.1)
    return step(trainer, *args, **kwargs)
transformers.Trainer.training_step = paced
sys.path.insert(0, {str(EXAMPLES)!r})
runpy.run_path({str(EXAMPLES / "trainer.py")!r}, run_name="__main__")
"""


def test_a_script_that_wipes_its_output_cannot_harm_the_run(tmp_path, service):
    (script := tmp_path / "ruthless.py").write_text(RUTHLESS)
    job, output, far = (
        Job(tmp_path, service, script),
        tmp_path / "out",
        Path(f"/var/tmp/{id(script)}"),
    )
    assert {each.error for each in job.train(output)} == {""}
    before, target = files_in(output), str(output / "checkpoint-12")
    verifier = {"REPLAYAUDIT_VERIFY": target, "REPLAYAUDIT_HOST": "v{rank}", "FAR_LOG": str(far)}
    assert {each.error for each in job.train(output, **verifier)} == {""}
    assert files_in(output) == before and not far.exists()
    assert job.grades["checkpoint-12"] == "clean"
    log = StepLog.read(output / "replayaudit", "attempt-1-step-6", 1)
    assert [each.claim for each in log.entries] == [""] * 3


def lone_replica(rank, coordinator, root, hosts, wrong_rank, verify):
    """Each rank has a model of its own. A wrong learning rate stands for a wrong update."""
    join(rank, coordinator, root, hosts)
    model = nn.ModuleDict({f"rank{rank}": (layer := nn.Linear(8, 8))})
    optimizer = torch.optim.SGD(model.parameters(), 0.01)
    options = {"run": root.name, "folder": root / "run", "checkpoint_every": 2}
    audit = Audit(model, optimizer, verify=verify and str(root / "run" / verify), **options)
    gradient = audit.gradient(lambda rows: layer(rows).square().sum().backward())
    try:
        for done in audit.steps(4):
            gradient(torch.randn(8, 8))
            optimizer.param_groups[0]["lr"] = 0.011 if (rank, done) == (wrong_rank, 2) else 0.01
            optimizer.step()
            optimizer.zero_grad()
    except StoppedError as stop:
        return str(stop)
    except SystemExit:
        pass
    return ""


@pytest.mark.parametrize("original_errs", [True, False])
def test_only_two_verifiers_that_agree_withdraw_a_checkpoint(tmp_path, service, original_errs):
    def run(hosts, wrong_rank=None, verify="attempt-1-step-4"):
        said = on_ranks(3, lone_replica, tmp_path, hosts, wrong_rank, verify)[0]
        service.catch_up(tmp_path / "spools")
        offer = service.command("resume", tmp_path.name, "--accept", "screened").stdout
        return said, Path(offer.strip()).name

    assert run("h", 1 if original_errs else None, "") == ("", "attempt-1-step-4")
    for hosts, wrong_rank in ("u", 0), ("u", 0), ("v", None if original_errs else 2):
        said, offer = run(hosts, wrong_rank)
        assert "Nothing is recorded" in said and offer == "attempt-1-step-4"
    said, offer = run("w")
    if original_errs:
        assert "/cpu1: two verifiers agree" in said and offer == "attempt-1-step-2"
    else:
        assert (said, offer) == ("", "attempt-1-step-4-verified")
    assert service.named(tmp_path.name) == []


def test_follow_trails_a_live_run_that_prunes_and_survives_its_own_restart(tmp_path, service):
    (tmp_path / "paced.py").write_text(PACED)
    job = Job(tmp_path, service, None)
    command = [*TORCHRUN, "-m", "replayaudit.launch", "paced.py", "out"]
    copies, started = queue.Queue(), []

    def start(*command, **env):
        how = {"cwd": tmp_path, "env": os.environ | job.env | env, "text": True}
        started.append(subprocess.Popen(command, stdout=subprocess.PIPE, **how))
        return started[-1]

    def follow():
        verify = Path(sys.executable).with_name("replayaudit"), "verify", job.run, "--follow"
        follower = start(*verify, "--keep=2", "--", *command, REPLAYAUDIT_HOST="v{rank}")
        threading.Thread(target=lambda: list(map(copies.put, follower.stdout))).start()
        return follower

    try:
        run, follower = start(*command), follow()
        for step in 3, 6, 9, 12:
            copy = copies.get(timeout=240)
            assert copy.endswith(f"attempt-1-step-{step}-verified/checkpoint-{step}\n")
            if step == 3:
                follower.terminate()
                follower.wait()
                follower = follow()
            (tmp_path / f"go-{step}").touch()
        assert run.wait() == 0
    finally:
        for process in started:
            process.terminate()
            process.wait()
    assert service.command("resume", job.run, "--accept", "clean").stdout == copy
    kept = {each.name for each in tmp_path.glob("out/replayaudit/*-verified/checkpoint-*")}
    assert kept == {"checkpoint-3", "checkpoint-9", "checkpoint-12"}


def spoil_the_last_learning_rate():
    """On all ranks alike, and after the last update, so that no vote and no step shows it."""
    from transformers import Trainer

    after = Trainer._maybe_log_save_evaluate

    def spoiling(trainer, *args, **kwargs):
        if trainer.state.global_step == 12 and "REPLAYAUDIT_VERIFY" not in os.environ:
            trainer.optimizer.param_groups[0]["lr"] = 0.5
        after(trainer, *args, **kwargs)

    Trainer._maybe_log_save_evaluate = spoiling


def test_matching_steps_do_not_prove_a_checkpoint_that_holds_something_else(tmp_path, service):
    job = Job(tmp_path, service, EXAMPLES / "trainer.py", spoil_the_last_learning_rate)
    output = tmp_path / "out"
    assert {each.error for each in job.train(output)} == {""}
    verifier = {"REPLAYAUDIT_VERIFY": str(output / "checkpoint-12"), "REPLAYAUDIT_HOST": "v{rank}"}
    [error] = {each.error for each in job.train(output, **verifier)}
    assert "all steps match, but not the checkpoint" in error and ".lr" in error
    assert job.grades["checkpoint-12"] == "screened"
