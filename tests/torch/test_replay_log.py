"""The replay log packs every bit, keeps to its room, holds up no job, and tells of its gaps."""

import itertools
import json
import threading
from types import SimpleNamespace
from unittest.mock import DEFAULT, MagicMock, call, patch

import numpy as np
import pytest
import torch
import torch.distributed as dist
import zstandard

from replayaudit.evidence_pb2 import Stretch
from replayaudit.torch.capture import transcript
from replayaudit.torch.history import differences, log_files, log_notes, log_writer
from replayaudit.torch.history.device_reader import DeviceReader
from tests.torch.logged_jobs import findings, job, reader_of, replay
from tests.torch.small_jobs import DDP, NOW, mlp, run


def noise(seed, size_bytes):
    return np.random.default_rng(seed).integers(256, size=size_bytes, dtype=np.uint8)


def writer_in(folder, launch="1-a"):
    return log_writer.LogWriter(folder, b"key", launch, 0, 1, log_files.heading_of(), 2)


def log(writer, steps, size_bytes=1000):
    for step in steps:
        packed = writer.pack(step, [noise(step, size_bytes)], size_bytes)
        writer.write(packed, log_files.Frame(step, *[0] * 8), lambda s=step: b"step %8d" % s, 0)
    writer.close()


def readable(folder, steps, launch="1-a"):
    def has(step):
        try:
            return reader.details(step) == b"step %8d" % step
        except log_files.LogError:
            return False

    reader = reader_of(folder, b"key", launch, 0)
    return list(filter(has, steps))


def state_of(ending):
    return json.loads((ending.folder / "logged/1.json").read_text())["state"]


@pytest.mark.parametrize("width", [2, 4])
@pytest.mark.parametrize("size_bytes", [8, differences.CHUNK_BYTES + 24])
def test_any_bytes_come_back_from_a_whole_copy_and_from_differences(width, size_bytes):
    rows, before = np.ones((1, size_bytes), np.uint8), None
    for now in (noise(seed, size_bytes) for seed in range(3)):
        packed = b"".join(differences.pack(now, before, width))
        planes = differences.expand(packed, size_bytes, zstandard.ZstdDecompressor())
        differences.apply(rows, planes[None], [before is None], width)
        assert rows.tobytes() == now.tobytes()
        before = now


def test_the_steps_after_a_gap_in_the_log_can_be_read(tmp_path):
    log(writer_in(tmp_path), [1, 2, 5, 6])
    assert readable(tmp_path, range(1, 8)) == [1, 2, 5, 6]


def test_a_step_that_is_begun_and_never_written_costs_one_more(tmp_path):
    writer = writer_in(tmp_path)
    for step in range(1, 7):
        packed = writer.pack(step, [noise(step, 8)], 8)
        if step != 3:
            writer.write(packed, log_files.Frame(step, *[0] * 8), lambda s=step: b"step %8d" % s, 0)
    writer.close()
    assert readable(tmp_path, range(1, 7)) == [1, 2, 5, 6]


def test_the_log_keeps_its_newest_steps_in_few_files(tmp_path, monkeypatch):
    monkeypatch.setattr(log_writer, "KEPT_STEPS", 100)
    monkeypatch.setattr(log_writer, "VOLUME_STEPS", 64)
    log(writer_in(tmp_path), range(1, 301), 8)
    assert readable(tmp_path, range(1, 301)) == list(range(193, 301))
    assert len(list(tmp_path.glob("*/*"))) == 2


def test_two_launches_logs_together_keep_to_a_tenth_of_the_free_space(tmp_path, monkeypatch):
    def used_bytes():
        return sum(each.stat().st_size for each in tmp_path.glob("*/*"))

    monkeypatch.setattr("shutil.disk_usage", lambda _: SimpleNamespace(free=10**6 - used_bytes()))
    log(writer_in(tmp_path), range(1, 81))
    log(writer_in(tmp_path, "2-b"), range(81, 151))
    assert 80_000 < used_bytes() <= 100_000
    assert readable(tmp_path, range(81, 151), "2-b") == list(range(81, 151))


@pytest.mark.parametrize("limit", ["age", "space"])
def test_steps_in_doubt_outlast_newer_ones_until_the_doubt_ends(tmp_path, monkeypatch, limit):
    def used_bytes():
        return sum(each.stat().st_size for each in tmp_path.glob("*/*"))

    free_bytes = 10**6 if limit == "space" else 10**9
    monkeypatch.setattr(log_writer, "KEPT_STEPS", 100 if limit == "age" else 1000)
    monkeypatch.setattr(log_writer, "VOLUME_STEPS", 32)
    monkeypatch.setattr(
        "shutil.disk_usage", lambda _: SimpleNamespace(free=free_bytes - used_bytes())
    )
    log(writer_in(tmp_path), range(1, 81))
    writer = writer_in(tmp_path, "2-b")
    writer.in_doubt = lambda: [Stretch(attempt=1, after=0, through=80)]
    log(writer, range(81, 401))
    assert readable(tmp_path, range(1, 81)) == list(range(1, 81))
    newer = readable(tmp_path, range(81, 401), "2-b")
    assert newer == list(range(newer[0], 401)) and 200 < newer[0] < 350 and not writer.gap

    log(writer_in(tmp_path, "3-c"), range(401, 403))
    assert not list(tmp_path.glob("*/1-a-*"))


def test_the_log_takes_no_space_that_checkpoints_need(tmp_path, monkeypatch):
    monkeypatch.setattr("shutil.disk_usage", lambda _: SimpleNamespace(free=10**6))
    (writer := writer_in(tmp_path)).spare_bytes = 10**6
    log(writer, range(1, 5))
    assert not list(tmp_path.glob("*/*")) and "too little free space" in writer.gap


def test_a_log_whose_thread_is_stuck_is_behind_and_then_catches_up(tmp_path):
    writer, free = writer_in(tmp_path), threading.Event()
    for step in 1, 2, 3:
        assert not writer.is_behind()
        packed = writer.pack(step, (free.wait() and noise(0, 8) for _ in range(1)), 1 << 30)
        writer.write(packed, log_files.Frame(step, *[0] * 8), lambda: b"details.", 0)
    assert writer.is_behind()
    free.set()
    writer.close()
    assert not writer.is_behind()


def test_the_log_takes_the_share_of_the_space_that_it_is_given(tmp_path):
    state = state_of(run(tmp_path, waiting_for_the_writer, replay_log_space=1e-12))
    assert "too little free space" in state["reason"]
    assert "reaches back 0 steps" in state["size"] and "REPLAY_LOG_SPACE" in state["size"]


def job_that_notes_syncs(me):
    def sync(writer, real=log_writer.LogWriter._sync):
        real(writer)
        synced.add(writer._last_step)

    synced = set()
    with patch.object(log_writer.LogWriter, "_sync", sync):
        job(me, "ddp", 9)
        me.audit.close()
    assert synced >= {4, 8}


def test_the_log_is_synced_with_each_checkpoint(tmp_path):
    assert not run(tmp_path, job_that_notes_syncs).error


def job_with_own_sums(me):
    model = mlp()

    def gradient(rows):
        model(rows).square().mean().backward()
        for each in model.parameters():
            dist.all_reduce(each.grad)

    me.train(model, gradient, count=2)


def test_a_job_that_sums_its_gradients_by_hand_trains_and_says_why_it_has_no_log(tmp_path):
    ending = run(tmp_path, job_with_own_sums, ranks=2, replay_log=True)
    assert not ending.error and "summed by DDP, FSDP2 or HSDP" in state_of(ending)["reason"]


def test_replayers_find_a_log_in_a_folder_of_its_own(tmp_path):
    ending = run(tmp_path, job, "ddp", 8, replay_log=True, replay_log_folder=tmp_path / "a disk")
    assert not (ending.folder / "replay-log").exists()
    assert list(findings(replay(tmp_path, "ddp", 8)).values()) == ["matches"] * 8


def test_the_service_hears_of_a_gap_on_any_one_rank(tmp_path):
    (tmp_path / "run/replay-log").mkdir(parents=True)
    (tmp_path / "run/replay-log/rank-2").touch()
    ending = run(tmp_path, waiting_for_the_writer, replay_log=True)
    assert not ending.error
    assert "gaps" in state_of(ending)["reason"]
    assert "gaps" in ending.ask("status")["runs"][0]["log"]["reason"]


def waiting_for_the_writer(me):
    """The next tally then knows how each write went."""
    add = log_writer.LogWriter._add

    def add_and_wait(writer, *work):
        add(writer, *work)
        add(writer, (done := threading.Event()).set, 0, 0)
        done.wait()

    with patch.object(log_writer.LogWriter, "_add", add_and_wait):
        job(me, "ddp", 4)


def job_whose_disk_hangs(me):
    """From step 3 to step 9, rank 1 cannot write. A job that waited for that would never end."""
    write, is_back = log_writer.LogWriter._write, threading.Event()

    def hanging(writer, packed, *rest):
        if packed.step == 3 and me.rank == 1:
            is_back.wait()
        write(writer, packed, *rest)

    def is_behind(writer, real=log_writer.LogWriter.is_behind):
        if NOW["step"] == 9:
            is_back.set()
        if me.rank != 1 or not 3 < NOW["step"] < 9:
            writer._add((done := threading.Event()).set, 0, 0)
            done.wait()
        return real(writer)

    with (
        patch.multiple(log_writer.LogWriter, _write=hanging, is_behind=is_behind),
        patch.object(log_writer, "MAX_WAITING_BYTES", 0),
    ):
        job(me, "ddp", 10)


def test_a_disk_that_hangs_costs_a_gap_and_no_other_step(tmp_path):
    ending = run(tmp_path, job_whose_disk_hangs)
    assert (ending.error, len(ending.states), ending.recommended) == ("", 10, 10)
    assert "gaps" in state_of(ending)["reason"]
    found = findings(replay(tmp_path, "ddp", 10, rank=0, stretches=[(1, 0, 10)]))
    assert [step for step, each in found.items() if each != "matches"] == [6, 7, 8]
    assert "it has a gap" in found[6]


def job_that_gathers(me, from_step):
    """From that step on, it gathers more than the log would keep."""
    model = DDP(mlp())

    def gradient(rows):
        rows = rows.repeat(4, 1) if NOW["step"] >= from_step else rows
        dist.all_gather_into_tensor(every := rows.new_empty(me.size * len(rows), 32), rows)
        model(every).square().mean().backward()

    with patch.object(transcript, "MAX_ANSWERS_BYTES", 20_000):  # DDP's small sum takes 12,672.
        me.train(model, gradient, count=3)


@pytest.mark.parametrize("from_step", [1, 3])
def test_a_step_that_gathers_too_much_is_not_logged(tmp_path, from_step):
    ending = run(tmp_path, job_that_gathers, from_step, replay_log=True)
    state = state_of(ending)
    assert (ending.error, "on" in state) == ("", from_step > 1)
    assert "too much from other ranks" in state["reason"]


def job_whose_first_note_fails(me):
    with patch.object(log_notes, "write_file", wraps=log_notes.write_file) as write:
        write.side_effect = itertools.chain([OSError("stale")], itertools.repeat(DEFAULT))
        job(me, "ddp", 2)


def test_the_note_of_an_attempt_is_tried_again(tmp_path):
    assert state_of(run(tmp_path, job_whose_first_note_fails))["on"]


def test_the_logs_thread_keeps_to_the_jobs_gpu_and_to_one_stream(monkeypatch):
    monkeypatch.setattr(torch, "cuda", cuda := MagicMock())
    reader = DeviceReader(gpu := torch.device("cuda", 3))
    for reading in [reader.mark() for _ in range(2)]:
        cuda.set_device.reset_mock()
        cuda.method_calls.clear()
        reading()
        assert cuda.method_calls == [call.set_device(gpu), call.stream(cuda.Stream.return_value)]
    cuda.Stream.assert_called_once_with(gpu)


def test_a_job_whose_log_cannot_be_written_trains_and_saves(tmp_path):
    (tmp_path / "file").touch()
    ending = run(tmp_path, job, "ddp", 8, replay_log=True, replay_log_folder=tmp_path / "file")
    assert (ending.error, ending.recommended) == ("", 8)
    assert state_of(ending)["reason"].startswith("it has gaps: it could not be written")
