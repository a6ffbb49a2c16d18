"""A run decides on its replay log once, by its sizes, and says what it has decided."""

import json
import socket
import subprocess
from unittest.mock import patch

import pytest

from replayaudit.torch.history import log_choice
from replayaudit.torch.history.log_choice import Forecast, Sizes
from tests.support.service import BINARY
from tests.torch.small_jobs import DDP, mlp, run


@pytest.mark.parametrize(
    ("weights", "ranks", "tokens", "on_gpu", "objection"),
    [
        (70e9, 4096, 8192, True, ""),
        (70e9, 4096, 4096, True, ""),
        (70e9, 4096, 512, True, "to a step"),
        (8e9, 8, 8192, True, "to a step"),
        (70e9, 512, 8192, True, "of a core"),
        (3e6, 3, 128, False, "to a step"),
        (3e6, 3, 4096, False, ""),
    ],
)
def test_the_log_is_on_where_a_step_dwarfs_it(weights, ranks, tokens, on_gpu, objection):
    found = forecast(weights, ranks, tokens, on_gpu).objection()
    assert objection in found and bool(found) == bool(objection)


def forecast(weights, ranks, tokens, on_gpu, tensors=None):
    shard, read_bytes = weights // ranks, log_choice.as_read(4 * weights, 4 * weights)
    tensors = tensors or {70e9: 723, 8e9: 291, 3e6: 39}[weights]
    sizes = Sizes.of(2 * shard, 2, 8 * tokens, read_bytes, 8 * weights * tokens, 4 * shard, tensors)
    return Forecast.of(sizes, ranks, on_gpu, sizes.suit_neighbours(ranks, on_gpu))


def test_a_large_jobs_log_has_no_gradients():
    assert forecast(70e9, 4096, 8192, True).step_bytes < 70e9 / 2


def test_the_hosts_work_for_each_weight_counts():
    assert "to a step" in forecast(70e9, 4096, 8192, True, tensors=10_000).objection()


def job_that_allows(me, cost, steps):
    with patch.object(log_choice, "MAX_COST", cost):
        me.train(DDP(mlp()), count=steps)


def state_of(ending, attempt):
    return json.loads((ending.folder / f"logged/{attempt}.json").read_text())["state"]


def test_a_restart_keeps_the_log_on_and_status_and_doctor_give_its_size(tmp_path):
    assert not run(tmp_path, job_that_allows, 1e9, 4).error
    ending = run(tmp_path, job_that_allows, 0, 8)
    assert (ending.error, list(ending.states)) == ("", [5, 6, 7, 8])
    assert len(list(ending.folder.glob("replay-log/*/2-*"))) == 3
    size = state_of(ending, 2)["size"]
    assert "a step" in size and "reaches back" in size
    assert size in ending._command("status")
    with socket.socket() as no_service:
        no_service.bind(("127.0.0.1", 0))
        address = "{}:{}".format(*no_service.getsockname())
        doctor = [BINARY, "doctor", "--folder", ending.folder, "--service", address]
        assert size in subprocess.run(doctor, capture_output=True, text=True).stdout


def test_a_restart_keeps_the_log_off_until_a_setting_turns_it_on(tmp_path):
    assert not run(tmp_path, job_that_allows, 0.03, 4).error
    ending = run(tmp_path, job_that_allows, 1e9, 8)
    assert "it would add over 3%" in state_of(ending, 2)["reason"]
    assert "the log is off" in ending._command("status")
    assert not (ending.folder / "replay-log").exists()
    assert state_of(run(tmp_path, job_that_allows, 0, 12, replay_log=True), 3)["on"]
