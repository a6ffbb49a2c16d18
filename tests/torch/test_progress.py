"""What a job tells its supervisor of itself."""

import os
import re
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


@pytest.mark.parametrize(("then", "note"), [("pass", ["2 5 0 exited"]), ("1 / 0", [])])
def test_only_a_script_that_raises_nothing_is_noted_to_have_exited(tmp_path, then, note):
    script = f"""
import pathlib
from replayaudit.record.progress import Lineage, Progress
Progress(pathlib.Path(), lambda: Lineage(attempt=2, step=5))
{then}"""
    subprocess.run([sys.executable, "-c", script], cwd=tmp_path, check=False)
    assert [each.read_text() for each in tmp_path.glob("progress")] == note


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="it looks like the script's end")
def test_a_script_that_exits_with_1_is_not_noted_to_have_ended_well(tmp_path):
    test_only_a_script_that_raises_nothing_is_noted_to_have_exited(tmp_path, "exit(1)", [])
