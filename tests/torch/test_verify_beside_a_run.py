"""A verifier leaves the run's files alone, only withdraws what differs, and one follows."""

import contextlib
import json
import logging
import os
import queue
import re
import subprocess
import sys
import threading
import time
from pathlib import Path

import pytest
import torch
from torch import nn

from replayaudit.torch import Audit, StoppedError
from tests.support.faulty_chip import join
from tests.support.framework_jobs import EXAMPLES, Job, edited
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
#: The run waits for a file before steps 4 and 10. No verifier gets going before the run's step 10.
PACED = f"""
import os, pathlib, runpy, sys, time, transformers
step, verifying = transformers.Trainer.training_step, "REPLAYAUDIT_VERIFY" in os.environ
def wait(gate):
    while gate not in os.listdir():  # An overlay would remember that a name is not there.
        time.sleep(0.1)
def paced(trainer, *args, **kwargs):
    if not verifying and (done := trainer.state.global_step) in (3, 9):
        pathlib.Path(f"at-{{done}}").touch()
        wait(f"go-{{done}}")
    return step(trainer, *args, **kwargs)
if verifying:
    wait("at-9")
transformers.Trainer.training_step = paced
sys.path.insert(0, {str(EXAMPLES)!r})
runpy.run_path({str(EXAMPLES / "trainer.py")!r}, run_name="__main__")
"""
#: `train_alone`, on the hosts that `supervise` gives. h1 gets an update wrong.
SUPERVISED = """
import os, pathlib, torch
from tests.torch.test_verify_beside_a_run import train_alone
host = os.environ["REPLAYAUDIT_HOSTS"].split(",")[rank := int(os.environ["RANK"])]
os.environ["REPLAYAUDIT_HOST"] = host
torch.use_deterministic_algorithms(True)
torch.manual_seed(0)
torch.distributed.init_process_group("gloo")
train_alone(rank, host == "h1", run="r", folder="run")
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
    logs = files_in(output / "replayaudit/trails")
    verifier = {"REPLAYAUDIT_VERIFY": target, "REPLAYAUDIT_HOST": "v{rank}", "FAR_LOG": str(far)}
    assert {each.error for each in job.train(output, **verifier)} == {""}
    assert files_in(output) == before and not far.exists()
    assert job.grades["checkpoint-12"] == "clean"
    assert files_in(output / "replayaudit/trails") == logs


def test_a_verifier_with_other_data_withdraws_only_until_a_proof(tmp_path, service):
    script = edited(EXAMPLES / "trainer.py", tmp_path, {"16, 13": "16, STRIDE"})
    script.write_text(f"import os\nSTRIDE = int(os.getenv('STRIDE', 13))\n{script.read_text()}")
    job, output = Job(tmp_path, service, script), tmp_path / "out"
    assert {each.error for each in job.train(output)} == {""}
    target = str(output / "checkpoint-12")

    def verify(hosts, **env):
        return job.train(output, REPLAYAUDIT_VERIFY=target, REPLAYAUDIT_HOST=hosts, **env)[0].error

    for hosts in "u{rank}", "v{rank}":
        assert "are withdrawn" in verify(hosts, STRIDE="11")
    assert not (service.resume(job.run).stdout or job.named)
    assert service.dissent_suspects(job.run) == ["h0/cpu0", "h1/cpu1", "h2/cpu2"]
    service.command("exports", job.run)  # `verify` would mark the final model too.
    assert (output / "IN-DOUBT.txt").exists()
    before, command = files_in(output), [*TORCHRUN, script, output]
    forgotten = service.command("verify", job.run, "--wait=0s", "--", *command)
    assert "-m replayaudit.launch" in forgotten.stderr and files_in(output) == before
    assert verify("w{rank}") == "" and job.grades["checkpoint-12"] == "clean"
    assert not service.dissent_suspects(job.run)


#: A layer's scale rises once, on one rank only, as dynamic RoPE's does. No checkpoint holds it.
UNSAVED_SCALE = """
def scaled(layer, _inputs, output):
    if (trainer.args.process_index, trainer.state.global_step) == (1, 1):
        layer.scale = 2.0
    return output * layer.scale

trainer.model.model.layers[0].mlp.up_proj.scale = 1.0
trainer.model.model.layers[0].mlp.up_proj.register_forward_hook(scaled)
trainer.train()
"""


def test_state_that_no_checkpoint_holds_gets_no_chip_named(tmp_path, service):
    edits = {"trainer.train()": UNSAVED_SCALE, "save_total_limit=1": "save_total_limit=9"}
    job = Job(tmp_path, service, edited(EXAMPLES / "trainer.py", tmp_path, edits))
    output = tmp_path / "out"
    assert {each.error for each in job.train(output)} == {""}

    def verify(step, hosts):
        target = str(output / f"checkpoint-{step}")
        return job.train(output, REPLAYAUDIT_VERIFY=target, REPLAYAUDIT_HOST=hosts)[0].error

    assert verify(3, "u{rank}") == ""
    for hosts in "v{rank}", "w{rank}":
        assert "Checkpoints from step 4 are withdrawn" in verify(12, hosts)
    assert not job.named and service.dissent_suspects(job.run) == ["h1/cpu1"]
    offer = service.command("resume", job.run, "--accept", "screened").stdout
    assert offer.endswith("-verified/checkpoint-3\n")


#: On one rank, from step 5, a layer's scale is what the original and its verifier differ in.
LATE_SCALE = """
import argparse, os
scales = {"up": [argparse.Namespace(scale=float(os.environ.get("IN_A_LIST", 1)))]}

def scaled(layer, _inputs, output):
    if (trainer.args.process_index, trainer.state.global_step) == (1, 1):
        layer.marked = True
    late = layer.marked and trainer.state.global_step >= 4
    scale = scales["up"][0].scale * float(os.environ.get("AS_READ", 1))
    return output * (scale if late else 1.0)

trainer.model.model.layers[1].mlp.up_proj.marked = False
trainer.model.model.layers[1].mlp.up_proj.register_forward_hook(scaled)
trainer.train()
"""


@pytest.mark.parametrize("variable", ["IN_A_LIST", "AS_READ"])
def test_a_variable_that_matters_only_later_withdraws_but_names_nobody(tmp_path, service, variable):
    edits = {"trainer.train()": LATE_SCALE, "limit=1": "limit=9", "layers=1": "layers=2"}
    job = Job(tmp_path, service, edited(EXAMPLES / "trainer.py", tmp_path, edits))
    output = tmp_path / "out"
    assert {each.error for each in job.train(output)} == {""}
    verifier = {"REPLAYAUDIT_VERIFY": str(output / "checkpoint-12"), "REPLAYAUDIT_HOST": "v{rank}"}
    assert "step 5 differs" in job.train(output, **verifier, **{variable: "2"})[0].error
    assert not job.named and service.dissent_suspects(job.run) == ["h1/cpu1"]
    offer = service.command("resume", job.run, "--accept", "screened").stdout
    assert offer == f"{output}/checkpoint-3\n"


def clamped(rank, coordinator, root, hosts, verify):
    """Only rank 1's batch in step 3 reaches the limit, which is read from a file."""
    join(rank, coordinator, root, hosts)
    layers = nn.ModuleList(nn.Linear(8, 8) for _ in range(3))
    optimizer = torch.optim.SGD(layers.parameters(), 1e-3)
    audit = Audit(
        layers, optimizer, run=root.name, folder=root / "run", checkpoint_every=2, verify=verify
    )

    @audit.gradient
    def gradient(rows):
        hidden = layers[1](layers[0](rows)).clamp(max=float((root / "limit").read_text()))
        layers[2](hidden).square().mean().backward()
        for each in layers.parameters():
            torch.distributed.all_reduce(each.grad)

    with contextlib.suppress(StoppedError, SystemExit):
        for done in audit.steps(4):
            gradient(torch.randn(8, 8) * (60 if (rank, done) == (1, 2) else 1))
            optimizer.step()
            optimizer.zero_grad()


def test_an_edited_file_withdraws_until_it_is_put_back(tmp_path, service):
    target = str(tmp_path / "run/attempt-1-step-4")

    def run(hosts, limit, verify=target):
        (tmp_path / "limit").write_text(limit)
        on_ranks(3, clamped, tmp_path, hosts, verify)
        service.catch_up(tmp_path / "spools")
        offer = Path(service.offer(tmp_path.name, "best")).name
        return offer, service.named(tmp_path.name), service.dissent_suspects(tmp_path.name)

    assert run("h", "9", verify="") == ("attempt-1-step-4", [], [])
    for hosts in "uv":
        assert run(hosts, "6") == ("attempt-1-step-2", [], [f"h1.{tmp_path.name}/cpu1"])
    assert run("w", "9") == ("attempt-1-step-4-verified", [], [])


def train_alone(rank, errs, **options):
    """Each rank has a model of its own. A wrong learning rate stands for a wrong update."""
    model = nn.ModuleDict({f"rank{rank}": (layer := nn.Linear(8, 8))})
    optimizer = torch.optim.SGD(model.parameters(), 0.01)
    audit = Audit(model, optimizer, checkpoint_every=2, **options)
    gradient = audit.gradient(lambda rows: layer(rows).square().sum().backward())
    for done in audit.steps(4):
        gradient(torch.randn(8, 8))
        optimizer.param_groups[0]["lr"] = 0.011 if errs and done == 2 else 0.01
        optimizer.step()
        optimizer.zero_grad()


def lone_replica(rank, coordinator, root, hosts, wrong_rank, verify):
    join(rank, coordinator, root, hosts)
    logging.getLogger("replayaudit").addHandler(logging.FileHandler(root / "log"))
    options = {"run": root.name, "folder": root / "run"}
    try:
        train_alone(
            rank, rank == wrong_rank, verify=verify and str(root / "run" / verify), **options
        )
    except StoppedError as stop:
        return str(stop)
    except SystemExit:
        pass
    return ""


@pytest.mark.parametrize("original_errs", [True, False])
def test_one_verifier_withdraws_a_checkpoint_and_only_a_proof_gives_it_back(
    tmp_path, service, original_errs
):
    def run(hosts, wrong_rank=None, verify="attempt-1-step-4"):
        said = on_ranks(3, lone_replica, tmp_path, hosts, wrong_rank, verify)[0]
        service.catch_up(tmp_path / "spools")
        return said, Path(service.offer(tmp_path.name)).name

    assert run("h", 1 if original_errs else None, "") == ("", "attempt-1-step-4")
    assert (tmp_path / "log").read_text().count("no second replica") == 1
    for hosts, wrong_rank in ("u", 0), ("u", 0), ("v", None if original_errs else 2):
        said, offer = run(hosts, wrong_rank)
        assert "are withdrawn" in said and offer == "attempt-1-step-2"
        status = service.command("status", tmp_path.name).stdout
        assert "DOUBTFUL: 1 unproved" in status and "verifiers agree" not in status
    said, offer = run("w")
    if original_errs:
        assert "are withdrawn" in said and offer == "attempt-1-step-2"
        assert "Two verifiers agree" in service.command("status", tmp_path.name).stdout
        [status] = json.loads(service.command("status", tmp_path.name, "--json").stdout)["runs"]
        assert status["doubtful"]["lone_suspect"] == f"h1.{tmp_path.name}"
    else:
        assert (said, offer) == ("", "attempt-1-step-4-verified")
        assert service.dissent_suspects(tmp_path.name) == []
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

    def wait_for(name):
        deadline = time.monotonic() + 240
        while not (tmp_path / "out/replayaudit" / name).exists():
            assert time.monotonic() < deadline
            time.sleep(0.02)

    def proved(step):
        copy = copies.get(timeout=240)
        assert copy.endswith(f"attempt-1-step-{step}-verified/checkpoint-{step}\n")
        return copy

    try:
        run, follower = start(*command), follow()
        wait_for("verifying")
        (tmp_path / "go-3").touch()
        proved(3)
        wait_for("attempt-1-step-9-verified")
        follower.kill()
        follow()
        proved(9)
        (tmp_path / "go-9").touch()
        copy = proved(12)
        assert run.wait() == 0
    finally:
        for process in started:
            process.terminate()
            process.wait()
    assert service.command("resume", job.run, "--accept", "clean").stdout == copy
    kept = {each.name for each in tmp_path.glob("out/replayaudit/*-verified/checkpoint-*")}
    assert kept == {"checkpoint-9", "checkpoint-12"}


def test_supervise_proves_a_run_and_takes_it_back_from_an_unseen_fault(tmp_path, service):
    (script := tmp_path / "train.py").write_text(SUPERVISED)
    env = os.environ | Job(tmp_path, service, None).env | {"PYTHONPATH": str(EXAMPLES.parent)}
    flags = "--hosts=h0,h1,h2,h3,h4,h5,h6", "--need=3", "--verify", "--settle=1s", "--folder=run"
    done = service.command("supervise", "r", *flags, "--", *TORCHRUN, script, env=env, cwd=tmp_path)
    assert done.returncode == 0, done.stderr
    assert "are withdrawn" in done.stderr and "two verifiers agree" in done.stderr
    assert not service.named(tmp_path / "run")
    assert service.dissent_suspects(tmp_path / "run") == ["h1/cpu1"]
    assert re.search("starting the job.*attempt-1-step-2-verified", done.stderr)
    assert "stopped the proof at step 3" in done.stderr
    assert done.stderr.count("starting the job") == 2, done.stderr
    offer = service.command("resume", tmp_path / "run", "--accept", "clean").stdout
    assert offer.endswith("attempt-2-step-4-verified\n")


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
    said = service.command("resume", job.run, "--accept", "screened")
    assert not said.stdout and "4 withdrawn" in said.stderr
