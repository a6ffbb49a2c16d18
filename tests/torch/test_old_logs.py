"""A long run's old logs are packed, and never deleted."""

import contextlib
import os
import threading
from pathlib import Path
from types import SimpleNamespace
from unittest.mock import patch

import pytest

from replayaudit.evidence_pb2 import Chip, Feedback, Lineage, Stretch
from replayaudit.record.folder import RunFolder
from replayaudit.torch.checkpoint import old_logs
from replayaudit.torch.history import packs
from replayaudit.torch.history.step_log import Entry, StepLog, unproved
from tests.torch.small_jobs import DDP, mlp, run
from tests.torch.test_verify_arguments import Run

FILES = "trails/N/from-0.jsonl", "trails/N/from-64.jsonl", "trails/N/70.rng", "batches/N/0"


def files_under(folder, *names):
    found = (path for name in names for path in (folder / name).rglob("*") if path.is_file())
    return {str(each.relative_to(folder)) for each in found}


def tidy(folder, last_old_step, **feedback):
    spool = SimpleNamespace(feedback=lambda: Feedback(**feedback))
    world = SimpleNamespace(folder=RunFolder(folder), spool=spool)
    old_logs.OldLogs(world).tidy(last_old_step)


def train(folder, attempt, steps, previous=""):
    """Writes the logs of a job of one rank that saves at those steps. Returns the last name."""
    for step in steps:
        name, lineage = f"attempt-{attempt}-step-{step}", Lineage(attempt=attempt, step=step)
        world = SimpleNamespace(lineage=lineage, rank=0, folder=RunFolder(folder))
        world.roster, world.side_channel = SimpleNamespace(chips=[]), SimpleNamespace(size=1)
        StepLog(previous, "", Chip(), {}, [Entry(0, "claim", None)]).write(world, name, 0)
        previous = name
    return previous


def prove(folder, attempt, steps):
    for step in steps:
        (copy := folder / f"attempt-{attempt}-step-{step}-verified").mkdir()
        (copy / "proved").touch()


def steps_with_logs(folder):
    return sorted(int(each.name.rpartition("-")[2]) for each in folder.glob("trails/*"))


@pytest.mark.parametrize("call", ["fsync", "replace", "unlink"])
@pytest.mark.parametrize("failing", [1, 2, 3])
def test_a_packing_that_fails_at_any_point_loses_nothing(tmp_path, call, failing):
    for name in FILES:
        (tmp_path / name).parent.mkdir(parents=True, exist_ok=True)
        (tmp_path / name).write_text(name)
    plain, calls = getattr(os, call), iter(range(1, 99))

    def fail(*args, **kwargs):
        if next(calls) == failing:
            raise OSError("the storage has failed")
        return plain(*args, **kwargs)

    with patch.object(os, call, fail), contextlib.suppress(OSError):
        packs.pack(tmp_path, "N")
    assert [packs.read(tmp_path / each).decode() for each in FILES] == list(FILES)
    (tmp_path / FILES[2]).write_text("newer")
    packs.pack(tmp_path, "N")
    assert files_under(tmp_path, "") == {"trails/N/packed.zip"}
    read = [packs.read(tmp_path / each).decode() for each in FILES]
    assert read == [*FILES[:2], "newer", FILES[3]]
    with pytest.raises(FileNotFoundError):
        packs.read(tmp_path / "trails/N/71.rng")


def test_a_damaged_pack_gives_no_wrong_bytes(tmp_path):
    (path := tmp_path / FILES[0]).parent.mkdir(parents=True)
    path.write_text("a log")
    packs.pack(tmp_path, "N")
    whole = (pack := path.with_name(packs.PACK)).read_bytes()
    for at in range(len(whole)):
        pack.write_bytes(whole[:at] + bytes([whole[at] ^ 1]) + whole[at + 1 :])
        with contextlib.suppress(OSError):
            assert packs.read(path) == b"a log"


def test_3000_restarts_leave_one_file_for_each_old_checkpoint_and_all_can_be_proved(tmp_path):
    last, _ = "", (tmp_path / "logged").mkdir()
    with patch.object(os, "fsync"):
        for attempt in range(1, 3001):
            last = train(tmp_path, attempt, [200 * attempt], last)
            (tmp_path / f"logged/{attempt}.json").touch()
        tidy(tmp_path, 575_000, to_replay=[Stretch(attempt=1, through=9)])
    assert len(files_under(tmp_path, "logged")) == 3000
    tidy(tmp_path, 575_000)
    assert files_under(tmp_path, "logged") == {f"logged/{n}.json" for n in range(2875, 3001)}
    names = [Path(each).name for each in files_under(tmp_path, "trails")]
    assert (names.count(packs.PACK), names.count("0.json"), len(names)) == (2875, 125, 3000)
    assert len(list(unproved(tmp_path, last, 0, ()))) == 3000


def test_a_proof_can_begin_at_step_0_however_many_clean_copies_there_are(tmp_path):
    last = train(tmp_path, 1, range(1, 11))
    prove(tmp_path, 1, range(5, 11))
    tidy(tmp_path, 10)
    assert steps_with_logs(tmp_path) == [*range(1, 11)]
    assert len(list(unproved(tmp_path, last, 0, ()))) == 10


def test_packed_logs_prove_a_run_and_point_at_its_fault(tmp_path):
    for fault, ending in ("", "proved"), ("mean", "step 3 differs"):
        (root := tmp_path / (fault or "sound")).mkdir()
        (job := Run(root)).train(fault)
        tidy(root / "run", 4)
        assert {Path(each).name for each in files_under(root, "run/trails")} == {packs.PACK}
        assert ending in job.verify()


def job_with_short_memory(me):
    old_logs.KEPT_STEPS, old_logs.EVERY_STEPS = 4, 8
    me.train(DDP(mlp()), count=8)
    for each in threading.enumerate():
        if each.name == "replayaudit logs":
            each.join()


def test_a_job_packs_its_old_logs_as_it_trains(tmp_path):
    folder = run(tmp_path, job_with_short_memory).folder
    packed = {each.parent.name for each in folder.glob(f"trails/*/{packs.PACK}")}
    assert packed == {f"attempt-1-step-{each}" for each in (0, 2, 4)}
    assert files_under(folder, "batches") == {"batches/start/0", "batches/attempt-1-step-6/0"}
