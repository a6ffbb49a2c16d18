"""A look back reads the replay logs that earlier releases wrote, with a file for each rank."""

import random
import tarfile
from pathlib import Path

import numpy as np
import pytest
import torch

from tests.torch.logged_jobs import findings, replay
from tests.torch.small_jobs import DDP, NOW

STEPS, RANKS = 34, 4


def exact_job(me):
    """No result is rounded, so any processor gets the bits that the stored logs have."""
    model = torch.nn.Linear(4, 2, bias=False)
    torch.nn.init.constant_(model.weight, 1)
    model, optimizer = DDP(model), torch.optim.SGD(model.parameters(), 1 / 16)
    random.seed(0)
    np.random.seed(0)

    def gradient(rows):
        (loss := model(rows).relu().sum()).backward()
        return loss.detach()

    for _ in me.steps(model, optimizer, STEPS, checkpoint_every=STEPS, replay_log=True):
        values = [(NOW["step"] * each + me.rank) % 7 - 3.0 for each in range(8)]
        me.gradient(gradient, torch.tensor(values).view(2, 4))
        optimizer.step()
        optimizer.zero_grad()


@pytest.mark.parametrize(
    ("log_format", "finding"),
    [(3, "the step rests on work between steps that the log lacks"), (4, "matches")],
)
def test_each_step_of_an_earlier_format_is_replayed(tmp_path, log_format, finding):
    """Each archive has key, logged/ and replay-log/ from a run of `exact_job`."""
    with tarfile.open(Path(__file__).with_name(f"replay-log-format-{log_format}.tar.xz")) as stored:
        stored.extractall(tmp_path / "run", filter="data")
    stretches = (1, 32, STEPS), (1, 0, 32)
    results = replay(tmp_path, ranks=RANKS, stretches=stretches, script=exact_job)
    assert all(each["claimed"] == each["got"] for each in results)
    assert findings(results) == dict.fromkeys(range(1, STEPS + 1), finding)
