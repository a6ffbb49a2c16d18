"""A run decides on its replay log once, by its sizes, and says what it has decided."""

import json
import socket
import subprocess
import threading
from types import SimpleNamespace
from unittest.mock import patch

import pytest

from replayaudit.torch.history import log_choice, log_writer
from replayaudit.torch.history.log_choice import Forecast, Sizes
from tests.support.service import BINARY
from tests.torch.small_jobs import DDP, NOW, mlp, run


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


def disk_with(free_bytes):
    return patch("shutil.disk_usage", lambda _: SimpleNamespace(free=free_bytes()))


def job_that_allows(me, cost, steps):
    with patch.object(log_choice, "MAX_COST", cost), disk_with(lambda: 10**12):
        me.train(DDP(mlp()), count=steps)


def state_of(ending, attempt):
    return json.loads((ending.folder / f"logged/{attempt}.json").read_text())["state"]


def test_a_restart_keeps_the_log_on_and_status_and_doctor_give_its_size(tmp_path):
    assert not run(tmp_path, job_that_allows, 1e9, 4).error
    ending = run(tmp_path, job_that_allows, 0, 8)
    assert (ending.error, list(ending.states)) == ("", [5, 6, 7, 8])
    assert len(list(ending.folder.glob("replay-log/*/2-*"))) == 3
    size = state_of(ending, 2)["size"]
    assert "a step" in size and "reaches back 45,000 steps" in size
    assert size in ending._command("status")
    assert size in doctors_word(ending)


def job_with_a_short_log(me, kept):
    with patch.multiple(log_writer, KEPT_STEPS=kept, VOLUME_STEPS=32):
        job_that_allows(me, 1e9, 100)


@pytest.mark.parametrize(("kept", "is_whole"), [(20, False), (100, True)])
def test_the_service_learns_whether_the_log_has_lost_its_first_steps(tmp_path, kept, is_whole):
    ending = run(tmp_path, job_with_a_short_log, kept)
    (status,) = json.loads(ending._command("status", "--json"))["runs"]
    assert bool(status["log"].get("kept_from_step")) != is_whole
    assert status["log"]["reach_steps"] == 45_000


def doctors_word(ending):
    with socket.socket() as no_service:
        no_service.bind(("127.0.0.1", 0))
        address = "{}:{}".format(*no_service.getsockname())
        doctor = [BINARY, "doctor", "--folder", ending.folder, "--service", address]
        return subprocess.run(doctor, capture_output=True, text=True).stdout


def job_whose_disk_fills(me, full_rank, from_step, steps):
    def free_bytes():
        return 10**9 if me.rank == full_rank and NOW["step"] >= from_step else 10**12

    def sync(writer, real=log_writer.LogWriter.sync):
        real(writer)
        writer._add((done := threading.Event()).set, 0, 0)
        done.wait()

    keeping_up = patch.object(log_writer.LogWriter, "sync", sync)
    with disk_with(free_bytes), patch.object(log_writer, "SPACE_S", 0), keeping_up:
        me.train(DDP(mlp()), count=steps, checkpoint_every=16)


@pytest.mark.parametrize(("rank", "from_step", "steps"), [(0, 0, 2), (1, 3, 34)])
def test_the_logs_reach_is_that_of_the_rank_with_the_least_room_now(
    tmp_path, rank, from_step, steps
):
    ending = run(tmp_path, job_whose_disk_fills, rank, from_step, steps, replay_log=True)
    assert "reaches back 1,500 steps" in (size := state_of(ending, 1)["size"])
    assert size in ending._command("status") and size in doctors_word(ending)


def test_a_restart_keeps_the_log_off_until_a_setting_turns_it_on(tmp_path):
    assert not run(tmp_path, job_that_allows, 0.03, 4).error
    ending = run(tmp_path, job_that_allows, 1e9, 8)
    assert "it would add over 3%" in state_of(ending, 2)["reason"]
    assert "the log is off" in ending._command("status")
    assert not (ending.folder / "replay-log").exists()
    assert state_of(run(tmp_path, job_that_allows, 0, 12, replay_log=True), 3)["on"]
