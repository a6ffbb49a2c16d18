"""Ranks that share the files of the replay log lose no step by that, and wait for no other."""

import json
import threading
from pathlib import Path
from types import SimpleNamespace
from unittest.mock import patch

import pytest

from replayaudit.group.side_channel import SideChannel
from replayaudit.torch.history import blocks, log_files, log_writer
from replayaudit.torch.history.log_files import Frame, LogError
from replayaudit.torch.history.log_reader import STEP, BlockLog, Folder, RankLog
from tests.torch.logged_jobs import findings, job, reader_of, replay
from tests.torch.small_jobs import NOW, run
from tests.torch.test_replay_log import log, noise

BLOCK = range(3)


@pytest.fixture
def block_in():
    """Makes the writers of one block, in this process."""
    channels = [SideChannel("127.0.0.1", b"secret", 60) for _ in BLOCK]
    for rank, channel in enumerate(channels):
        channel.set_peers(rank, [each.address for each in channels])

    def make(folder, launch="1-a"):
        shared = {"key": b"key", "group": SimpleNamespace(size=len(BLOCK))}
        worlds = (SimpleNamespace(rank=r, side_channel=channels[r], **shared) for r in BLOCK)
        return [
            blocks.writer_for(each, 4, folder, launch, log_files.heading_of(rank=each.rank), 2)
            for each in worlds
        ]

    yield make
    for each in channels:
        each.close()


def catch_up(writer):
    writer._add((done := threading.Event()).set, 0, 0)
    assert done.wait(120)


def write(writers, steps, size_bytes=1000):
    for step in steps:
        for each in writers:
            packed = each.pack(step, [noise(step, size_bytes)], size_bytes)
            each.write(packed, Frame(step, *[0] * 8), lambda s=step, w=each: text(s, w._rank), 0)
        for each in writers:
            catch_up(each)


def close(writers):
    for each in reversed(writers):
        each.close()


def text(step, rank):
    return b"step %8d of rank %d" % (step, rank)


def readable(folder, steps, launch="1-a"):
    """By rank. A step counts only with all steps that its weights are built from."""

    def has(reader, step):
        try:
            whole_step = reader.frame(step).whole_step
            assert all(map(reader.packed_weights, range(whole_step, step + 1)))
            assert reader.details(step) == text(step, reader.rank)
            assert reader.any_heading() == {"rank": reader.rank}
        except LogError:
            return False
        return True

    block = BlockLog(Folder(folder), b"key", launch, BLOCK)
    return [[step for step in steps if has(RankLog(block, rank), step)] for rank in BLOCK]


@pytest.mark.parametrize(
    ("ranks", "rank_bytes", "expected"),
    [(3, 1e3, 1), (4, 1e3, 2), (4096, 1e3, 64), (16384, 1e3, 64), (4096, 7.6e6, 8), (64, 1e9, 1)],
)
def test_a_block_grows_with_the_job_unless_its_steps_are_large(ranks, rank_bytes, expected):
    assert blocks.ranks_in_a_block(ranks, ranks * rank_bytes) == expected


def test_a_rank_that_lags_by_several_files_loses_no_step(tmp_path, block_in, monkeypatch):
    monkeypatch.setattr(log_writer, "VOLUME_STEPS", 64)
    writers, steps = block_in(tmp_path), range(1, 141)
    write(writers[:2], steps)
    write(writers[2:], steps)
    close(writers)
    assert len(list(tmp_path.glob("*/*.log"))) == 3
    assert readable(tmp_path, steps) == [list(steps)] * 3


def test_every_rank_is_whole_in_the_oldest_file_that_is_left(tmp_path, block_in, monkeypatch):
    def used_bytes():
        return sum(each.stat().st_size for each in tmp_path.glob("*/*"))

    monkeypatch.setattr(
        "shutil.disk_usage", lambda _: SimpleNamespace(free=2 * 10**6 - used_bytes())
    )
    for rank in range(5):  # An earlier launch had more ranks, and no blocks.
        log(log_writer.LogWriter(tmp_path, b"key", "1-a", rank, 5, b"", 2), range(1, 9))
    write(writers := block_in(tmp_path, "2-b"), range(9, 151))
    close(writers)
    assert 150_000 < used_bytes() <= 200_000 and not list(tmp_path.glob("*/1-a-*"))
    assert readable(tmp_path, range(151), "2-b") == [list(range(writers[0].oldest_step, 151))] * 3
    assert not any(each.gap for each in writers)


def test_a_late_stretch_is_found_without_reading_the_earlier_ones(tmp_path, block_in):
    write(writers := block_in(tmp_path), range(1, 101))
    close(writers)
    [path] = tmp_path.glob("*/*.log")
    data, start = bytearray(path.read_bytes()), len(log_files.OPENING) + 8 * log_files.MARKS
    data[start : len(data) // 2] = bytes(len(data) // 2 - start)
    path.write_bytes(data)
    assert readable(tmp_path, range(1, 101)) == [list(range(65, 101))] * 3


def test_no_flipped_bit_gives_a_rank_another_frame(tmp_path, block_in):
    write(writers := block_in(tmp_path), [1], 8)
    close(writers)
    [path] = tmp_path.glob("*/*.log")
    data, at = path.read_bytes(), reader_of(tmp_path, b"key", "1-a", 1, BLOCK)._first(1, STEP)[2]
    for bit in range(80 * 8):
        (spoilt := bytearray(data))[at - 1 - bit // 8] ^= 1 << bit % 8
        path.write_bytes(spoilt)
        assert readable(tmp_path, [1])[1] == []


def test_each_rank_hears_of_a_failed_write_and_goes_on_whole(tmp_path, block_in):
    write(writers := block_in(tmp_path), [1, 2])
    with patch.object(log_writer.LogWriter, "_make_room", side_effect=OSError("no luck")):
        write(writers, [3])
    write(writers, [4, 5])
    close(writers)
    assert ["no luck" in each.gap for each in writers] == [True] * 3
    assert readable(tmp_path, range(1, 6)) == [[1, 2, 4, 5]] * 3


def test_one_sync_serves_all_ranks_that_have_asked(tmp_path, block_in):
    write(writers := block_in(tmp_path), [1])
    writers[0]._add((goes_on := threading.Event()).wait, 0, 0)
    with patch("os.fdatasync") as sync:
        for each in writers[1:]:
            write([each], [2])
            each.sync()
            catch_up(each)
        goes_on.set()
        catch_up(writers[0])
        assert [Path(each.args[0].name).suffix for each in sync.mock_calls] == [".log", ".aside"]
    close(writers)


def test_the_first_rank_waits_for_the_last_steps_of_the_others(tmp_path, block_in, monkeypatch):
    monkeypatch.setattr(blocks, "SILENCE_S", 0.01)
    write(writers := block_in(tmp_path), [1])
    (closing := threading.Thread(target=writers[0].close)).start()
    closing.join(0.3)
    write(writers[1:], [2])
    close(writers[1:])
    closing.join()
    assert readable(tmp_path, [1, 2]) == [[1], [1, 2], [1, 2]]


def test_a_broken_job_ends_without_its_silent_ranks(tmp_path, block_in, monkeypatch):
    for module in blocks, log_writer:
        monkeypatch.setattr(module, "CLOSING_S", 10**6)
    write(writers := block_in(tmp_path), [1])
    writers[0].close(is_broken=True)
    write(writers[1:], [2])
    for each in writers[1:]:
        each.close(is_broken=True)
        assert "rank 0, which writes it, is lost" in each.gap
    assert readable(tmp_path, [1, 2]) == [[1]] * 3


def test_only_those_who_know_the_secret_can_add_to_a_block(tmp_path, block_in):
    write(writers := block_in(tmp_path), [1])
    writers[2]._end(is_broken=False)
    writers[2]._lane.secret = b"another"
    write(writers, [2])
    close(writers)
    assert readable(tmp_path, [1, 2]) == [[1, 2], [1, 2], [1]] and writers[2].gap


@pytest.mark.parametrize("rank", [2, 3])
def test_a_job_makes_a_file_for_each_block_and_any_rank_is_replayed(tmp_path, rank):
    faults = [(f"h{rank}", "aten::tanh_backward", 35)]
    ending = run(tmp_path, job, "fsdp", 36, faults, ranks=5)
    files = sorted(each.parent.name for each in ending.folder.glob("replay-log/*/*.log"))
    assert (ending.error, files) == ("", ["rank-0", "rank-2", "rank-4"])
    found = findings(
        replay(tmp_path, "fsdp", 36, rank=rank, ranks=5, stretches=[(1, 32, 36), (1, 28, 32)])
    )
    assert found == dict.fromkeys(range(29, 37), "matches") | {35: "differs"}


def job_whose_log_hangs(me):
    """No call on the log's files returns from the first step on, until the last has begun."""

    def hanging(real):
        def call(*args):
            if NOW["step"]:
                is_back.wait()
            return real(*args)

        return call

    def is_behind(writer, real=log_writer.LogWriter.is_behind):
        if NOW["step"] == 40:
            is_back.set()
        return real(writer)

    is_back = threading.Event()
    with (
        patch("shutil.disk_usage", hanging(log_writer.shutil.disk_usage)),
        patch.object(log_writer.LogWriter, "is_behind", is_behind),
        patch.multiple(log_writer, MAX_WAITING_BYTES=0, _LOOKING_S=10**6),
    ):
        job(me, "ddp", 40)


def test_no_rank_waits_for_a_block_whose_storage_hangs(tmp_path):
    ending = run(tmp_path, job_whose_log_hangs, ranks=4)
    assert (ending.error, len(ending.states), ending.recommended) == ("", 40, 40)
    assert "gaps" in json.loads((ending.folder / "logged/1.json").read_text())["state"]["reason"]
    found = findings(replay(tmp_path, "ddp", 40, ranks=4, stretches=[(1, 0, 39)]))
    assert [step for step, each in found.items() if each == "matches"] == [1, 2, 3]
