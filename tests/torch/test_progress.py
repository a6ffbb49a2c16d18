"""What a job tells its supervisor of itself."""

import os
import re
import signal
import subprocess
import sys
import time
from pathlib import Path

import pytest
import torch
from torch import nn

from replayaudit.torch import Audit
from replayaudit.torch.step.writer import Writer
from tests.support.faulty_chip import Chip
from tests.support.framework_jobs import EXAMPLES, Job
from tests.torch.test_examples import TORCHRUN

SCRIPT = "from tests.torch.test_progress import train; train()"
NAMED_STEP = 10


def await_note(form):
    note, until_s = Path("run/progress"), time.monotonic() + 120
    while not (note.exists() and re.fullmatch(form, note.read_text())):
        assert time.monotonic() < until_s
        time.sleep(0.01)


def train():
    """Its rescue lasts until the note has changed twice."""
    host = os.environ["REPLAYAUDIT_HOSTS"].split(",")[int(os.environ["RANK"])]
    os.environ["REPLAYAUDIT_HOST"] = host
    write = Writer.write

    def slowly(self, rescue, accused):
        if rescue:
            await_note(rf"1 {NAMED_STEP - 1} ([3-9]|\d\d+)")
        return write(self, rescue, accused)

    Writer.write = slowly
    torch.use_deterministic_algorithms(True)
    torch.manual_seed(0)
    torch.distributed.init_process_group("gloo")
    with Chip() as chip:
        model = nn.parallel.DistributedDataParallel(nn.Linear(8, 8, bias=False))
        optimizer = torch.optim.SGD(model.parameters(), 0.01)
        audit = Audit(model, optimizer, run="r", folder="run", checkpoint_every=30)
        gradient = audit.gradient(lambda rows: model(rows).square().sum().backward())
        for done in audit.steps(NAMED_STEP):
            if done == 7:
                await_note("1 6 0")  # as of the last tally
            with chip.wrong("mm", host == "h1" and done + 1 == NAMED_STEP):
                gradient(torch.randn(8, 8))
            optimizer.step()
            optimizer.zero_grad()


def test_a_slow_rescue_outlasts_the_grace(tmp_path, service):
    (script := tmp_path / "train.py").write_text(SCRIPT)
    env = os.environ | Job(tmp_path, service, None).env | {"PYTHONPATH": str(EXAMPLES.parent)}
    words = "supervise", "r", "--hosts=h0,h1,h2", "--need=3", "--grace=1s", "--folder=run"
    done = service.command(*words, "--", *TORCHRUN, script, env=env, cwd=tmp_path)
    assert "only 2 are not named" in done.stderr
    assert (tmp_path / f"run/attempt-1-step-{NAMED_STEP - 1}/manifest.json").exists()


def leave_when_told():
    """In its first start, rank 1 alone gets a signal. All then leave, and exit with 0."""
    os.environ["REPLAYAUDIT_HOST"], told = f"h{os.environ['RANK']}", torch.zeros(())
    signal.signal(signal.SIGTERM, lambda *_: told.fill_(1))
    torch.manual_seed(0)
    torch.distributed.init_process_group("gloo")
    model = nn.parallel.DistributedDataParallel(nn.Linear(8, 8))
    optimizer = torch.optim.SGD(model.parameters(), 0.01)
    audit = Audit(model, optimizer, run="r", folder="run", checkpoint_every=2)
    gradient = audit.gradient(lambda rows: model(rows).square().sum().backward())
    for done in (steps := audit.steps(6)):
        if (done, os.environ["RANK"]) == (3, "1") and not Path("told").exists():
            Path("told").touch()
            signal.raise_signal(signal.SIGTERM)
        torch.distributed.all_reduce(told)
        if told:
            audit.finish()
            break
        gradient(torch.ones(8, 8))
        optimizer.step()
        optimizer.zero_grad()
    steps.close()
    torch.distributed.destroy_process_group()


def test_a_job_that_a_signal_has_ended_with_0_is_started_again(tmp_path, service):
    (script := tmp_path / "train.py").write_text(SCRIPT.replace("train", "leave_when_told"))
    env = os.environ | Job(tmp_path, service, None).env | {"PYTHONPATH": str(EXAMPLES.parent)}
    words = "supervise", "r", "--hosts=h0,h1,h2", "--need=3", "--grace=5s", "--folder=run"
    done = service.command(*words, "--", *TORCHRUN, script, env=env, cwd=tmp_path, timeout=600)
    assert done.returncode == 0 and list(tmp_path.glob("run/attempt-2-step-6")), done.stderr


@pytest.mark.parametrize(("then", "note"), [("pass", ["2 5 0 exited"]), ("1 / 0", [])])
def test_only_a_script_that_raises_nothing_is_noted_to_have_exited(tmp_path, then, note):
    script = f"""
import pathlib
from replayaudit.record.progress import Lineage, Progress
Progress(pathlib.Path(), lambda: Lineage(attempt=2, step=5))
{then}"""
    subprocess.run([sys.executable, "-c", script], cwd=tmp_path, check=False)
    assert [each.read_text() for each in tmp_path.glob("progress")] == note


@pytest.mark.parametrize("then", ["exit(1)", "raise SystemExit('no')"])
def test_a_script_that_exits_with_1_is_not_noted_to_have_ended_well(tmp_path, then):
    test_only_a_script_that_raises_nothing_is_noted_to_have_exited(tmp_path, then, [])
    assert not list(tmp_path.iterdir())


def test_a_script_that_exits_with_0_is_noted_to_have_ended_well(tmp_path):
    note = ["2 5 0 exited"]
    test_only_a_script_that_raises_nothing_is_noted_to_have_exited(tmp_path, "exit(0)", note)
