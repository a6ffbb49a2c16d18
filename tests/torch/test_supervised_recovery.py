"""After a naming, `supervise` proves a checkpoint without the faulty host, and trains on."""

import os
import re
from pathlib import Path

import pytest
import torch
from torch import nn

from replayaudit.torch import Audit
from tests.support.faulty_chip import Chip
from tests.support.framework_jobs import EXAMPLES, Job
from tests.torch.test_examples import TORCHRUN

SCRIPT = "from tests.torch.test_supervised_recovery import train; train()"
STEPS, UNSEEN_STEP, NAMED_STEP = 8, 3, 7


def train():
    """h1 gets a product wrong, and before that perhaps an update, which no check sees."""
    host = os.environ["REPLAYAUDIT_HOSTS"].split(",")[rank := int(os.environ["RANK"])]
    os.environ["REPLAYAUDIT_HOST"] = host
    if not os.environ["UNSEEN"] and re.search("step-[024]$", os.getenv("REPLAYAUDIT_VERIFY", "")):
        raise SystemExit(1)  # So no earlier checkpoint is proved before the naming.
    torch.use_deterministic_algorithms(True)
    torch.manual_seed(0)
    torch.distributed.init_process_group("gloo")
    with Chip() as chip:
        model = nn.ModuleDict({f"rank{rank}": (layer := nn.Linear(8, 8, bias=False))})
        optimizer = torch.optim.SGD(model.parameters(), 0.01)
        audit = Audit(model, optimizer, run="r", folder="run", checkpoint_every=2)
        gradient = audit.gradient(lambda rows: layer(rows).square().sum().backward())
        for done in audit.steps(STEPS):
            with chip.wrong("mm", host == "h1" and done + 1 == NAMED_STEP):
                gradient(torch.randn(8, 8))
            errs = host == "h1" and done + 1 == UNSEEN_STEP and os.environ["UNSEEN"]
            optimizer.param_groups[0]["lr"] = 0.011 if errs else 0.01
            optimizer.step()
            optimizer.zero_grad()


@pytest.mark.parametrize(
    ("flags", "unseen", "proved"),
    [
        (["--hosts=h0,h1,h2,h3"], "1", 2),
        (["--hosts=h0,h1,h2,h3,h4,h5", "--verify"], "", 6),
    ],
    ids=["one spare and an earlier error", "verify"],
)
def test_a_job_goes_on_from_a_proof_after_a_naming(tmp_path, service, flags, unseen, proved):
    (script := tmp_path / "train.py").write_text(SCRIPT)
    env = os.environ | Job(tmp_path, service, None).env
    env |= {"PYTHONPATH": str(EXAMPLES.parent), "UNSEEN": unseen}
    words = "supervise", "r", *flags, "--need=3", "--settle=1s", "--folder=run"
    done = service.command(*words, "--", *TORCHRUN, script, env=env, cwd=tmp_path)
    assert done.returncode == 0, done.stderr
    assert service.named(tmp_path / "run") == [("h1/cpu1", NAMED_STEP)]
    starts = re.findall(r"starting the job.*resume=(.*)", done.stderr)
    assert [Path(each).name for each in starts[1:]] == [f"attempt-1-step-{proved}-verified"]
    offer = service.command("resume", tmp_path / "run", "--accept", "screened").stdout
    assert f"attempt-2-step-{STEPS}" in offer
