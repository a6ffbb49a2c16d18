"""The spool's bounds, and retention."""

import os
import shutil
import threading
from types import SimpleNamespace

import numpy as np
import pytest

from replayaudit import Chip, Claim, Lineage, RunFolder, Settings
from replayaudit.evidence_pb2 import (
    CaseFile,
    Checkpoint,
    Evidence,
    Feedback,
    Grade,
    Launch,
    Point,
    Report,
    Work,
)
from replayaudit.manager import Manager
from replayaudit.record import checkpoint, spool
from tests.exact.runs import Run


def records(folder):
    return [Evidence.FromString(p.read_bytes()[8:]) for p in sorted(folder.glob("outbox/*"))]


def test_a_full_spool_drops_reports_first_and_says_so(tmp_path, monkeypatch):
    monkeypatch.setattr(spool, "MAX_RECORDS", 5)
    monkeypatch.setattr(spool, "RESERVED_FOR_CASES", 2)
    mine = spool.Spool(tmp_path, "run", Chip(name="c"), "")
    for _ in range(10):
        mine.report(Report(checkpoint=Checkpoint(path="/x")))
    for _ in range(10):
        mine.claim(Claim(fingerprint="f"))
    assert [e.WhichOneof("body") for e in records(tmp_path)] == ["report"] * 3 + ["claim"] * 2
    assert records(tmp_path)[-1].dropped == 7


def test_records_wait_in_memory_while_the_disk_is_full(tmp_path):
    mine = spool.Spool(tmp_path, "run", Chip(name="c"), "")
    (tmp_path / "outbox").rmdir()
    mine.claim(Claim(fingerprint="f"))
    mine.report(Report(checkpoint=Checkpoint(path="/x")))
    (tmp_path / "outbox").mkdir()
    mine.note("the next step\n")
    assert [e.WhichOneof("body") for e in records(tmp_path)] == ["claim", "report"]


def test_what_a_full_spool_cannot_take_goes_to_the_runs_folder(tmp_path):
    second = RunFolder(tmp_path / "run").overflow_spool("h0")
    mine = spool.Spool(tmp_path, "run", Chip(name="c"), "")
    mine.overflow_to(second)
    (link,) = (tmp_path / "overflow").iterdir()
    os.utime(link, (0, 0), follow_symlinks=False)
    (tmp_path / "outbox").rmdir()
    mine.claim(Claim(fingerprint="f"))
    assert mine.case_file(CaseFile())
    assert [(e.WhichOneof("body"), e.dropped) for e in records(link)] == [
        ("claim", 1),
        ("case_file", 2),
    ]
    assert link.lstat().st_mtime > 0  # which tells the agent to look

    shutil.rmtree(second)
    second.touch()
    assert not mine.case_file(CaseFile())  # so its case stays open in the run's folder


def test_a_newer_progress_report_replaces_the_last(tmp_path):
    mine = spool.Spool(tmp_path, "run", Chip(name="c"), "")
    for step in range(5):
        mine.report(Report(lineage=Lineage(step=step)))
    assert [e.report.lineage.step for e in records(tmp_path)] == [4]


def test_a_progress_report_does_not_replace_the_last_of_an_earlier_launch(tmp_path):
    """It may be the only record of a chip that was lost before any checkpoint."""
    mine = spool.Spool(tmp_path, "run", Chip(name="c"), "")
    for step, first in enumerate([1, 1, 2, 2]):
        mine.report(Report(lineage=Lineage(step=step)), launch=Launch(first_attempt=first))
    assert [e.report.lineage.step for e in records(tmp_path)] == [1, 3]


def test_a_lost_case_file_is_spooled_again_until_something_later_is_certified(tmp_path):
    mine = spool.Spool(tmp_path, "run", Chip(name="c"), "")
    mine.case_file(CaseFile(work=Work(attempt=1, step=5)))

    def case_files_after_a_loss():
        for path in tmp_path.glob("outbox/*"):
            path.unlink()
        mine.report(Report(checkpoint=Checkpoint(path="/x")))
        return sum(e.HasField("case_file") for e in records(tmp_path))

    assert case_files_after_a_loss() == 1
    (tmp_path / "runs").mkdir()
    (tmp_path / "runs" / "run.json").write_text('{"certified": {"attempt": 1, "step": 5}}')
    assert case_files_after_a_loss() == 0


def test_starting_an_agent_keeps_the_log_of_the_one_before(tmp_path):
    (tmp_path / "agent.log").write_text("earlier\n")
    spool.Spool(tmp_path, "run", Chip(name="c"), "no address").ensure_agent()
    assert (tmp_path / "agent.log").read_text().startswith("earlier\n")


def test_a_broken_disk_is_logged_and_never_raised(tmp_path, caplog):
    (tmp_path / "file").touch()
    mine = spool.Spool(tmp_path / "file", "run", Chip(name="c"), "host:1")
    mine.note("claim\n")
    mine.report(Report())
    assert mine.feedback() == Feedback()
    assert "evidence did not fit" in caplog.text


@pytest.mark.parametrize(
    ("pinned", "kept"),
    [
        (None, [7, 8]),  # a blind job
        ([], [1, 2, 3, 4, 5, 7, 8]),  # nothing is certified yet, so any good one may be next
        ([3], [3, 4, 5, 7, 8]),
        ([5], [4, 5, 7, 8]),  # if the pinned one has just been lost, another is left
        ([1, 5], [1, 4, 5, 7, 8]),  # the newest clean one is older than the newest sampled one
    ],
)
def test_retention_spares_what_may_be_the_resume_point(tmp_path, pinned, kept):
    folder = RunFolder(tmp_path)
    for step in range(1, 9):
        lineage = Lineage(grade=Grade.clean if step <= 5 else Grade.tainted)
        folder.checkpoint_path(1, step).mkdir()
        for name, pieces in checkpoint.contents({"w": np.zeros(1)}, lineage, 0, 1).items():
            (folder.checkpoint_path(1, step) / name).write_bytes(pieces[0].tobytes())
    feedback = pinned and Feedback(
        pinned=[str(folder.checkpoint_path(1, step)) for step in pinned],
        certified=Point(attempt=1, step=pinned[-1]),
    )
    folder.prune(2, Feedback() if pinned == [] else feedback, Lineage(attempt=1))
    assert [step for step in range(1, 9) if folder.checkpoint_path(1, step).exists()] == kept


def write_checkpoints(folder, attempt, grades):
    for step, grade in enumerate(grades, 1):
        (path := folder.checkpoint_path(attempt, step)).mkdir()
        text = checkpoint.manifest_text(Lineage(attempt=attempt, step=step, grade=grade))
        (path / checkpoint.MANIFEST).write_bytes(text)


def test_a_pin_holds_by_any_spelling_of_its_path(tmp_path):
    folder = RunFolder(tmp_path / "run")
    (tmp_path / "link").symlink_to(folder.path)
    write_checkpoints(folder, 1, [Grade.screened] * 6)
    pinned = "link/attempt-1-step-1", "run/../run/attempt-1-step-3", "run/attempt-1-step-6"
    feedback = Feedback(
        pinned=[str(tmp_path / each) for each in pinned], certified=Point(attempt=1, step=6)
    )
    folder.prune(1, feedback, Lineage(attempt=1))
    assert folder.checkpoints() == [(1, 1), (1, 3), (1, 5), (1, 6)]
    assert RunFolder(tmp_path / "link").path == folder.path


def test_only_a_certificate_in_the_jobs_own_past_replaces_a_checkpoint(tmp_path):
    """Attempt 2 began at step 0 by mistake, and attempt 3 goes on from attempt 1."""
    folder = RunFolder(tmp_path)
    write_checkpoints(folder, 1, [Grade.screened])
    write_checkpoints(folder, 2, [Grade.screened] * 3)
    pinned = [str(folder.checkpoint_path(2, 3))]
    job = Lineage(attempt=3, ancestors=[Point(attempt=1, step=1)])
    folder.prune(1, Feedback(pinned=pinned, certified=Point(attempt=2, step=3)), job)
    assert (1, 1) in folder.checkpoints()


@pytest.mark.parametrize(
    ("grades", "kept"),
    [
        ([Grade.screened] * 2 + [Grade.tainted] * 3, [1, 2, 5]),
        ([Grade.sampled] * 5, [5]),  # None can be certified, so waiting would fill the disk.
    ],
)
def test_a_job_on_one_host_keeps_what_can_be_certified_even_once_it_is_tainted(
    tmp_path, grades, kept
):
    folder = RunFolder(tmp_path / "run")
    folder.note_one_host(folder.new_attempt())
    write_checkpoints(folder, 1, grades)
    world = SimpleNamespace(
        rank=0,
        folder=folder,
        lineage=Lineage(attempt=1, step=5, grade=grades[-1]),
        roster=SimpleNamespace(host_count=1),
        spool=SimpleNamespace(feedback=Feedback),
    )
    settings = Settings(run="r", folder=folder.path, spool=tmp_path, checkpoint_keep=1)
    Manager(world, settings, lambda *_: True, [], saved=False).save()
    assert [step for _, step in folder.checkpoints()] == kept


def test_training_does_not_wait_while_a_large_checkpoint_is_deleted(tmp_path, monkeypatch):
    folder, lineage = RunFolder(tmp_path), Lineage(attempt=1)
    old, new = folder.checkpoint_path(1, 1), folder.checkpoint_path(1, 2)
    for path in old, new:
        path.mkdir()
        (path / checkpoint.MANIFEST).write_bytes(checkpoint.manifest_text(lineage, ranks=4096))
    rmtree, pruned, deleted = shutil.rmtree, threading.Event(), threading.Event()
    monkeypatch.setattr(shutil, "rmtree", lambda *a: (pruned.wait(30), rmtree(*a), deleted.set()))
    folder.prune(1, None, lineage)
    assert old.exists() and not (old / checkpoint.MANIFEST).exists()
    pruned.set()
    assert deleted.wait(30) and not old.exists() and new.exists()


def test_no_flipped_bit_changes_the_feedback_that_an_agent_left(tmp_path, service):
    run = Run(tmp_path, id="feedback")
    service.catch_up(run.spools)
    path = next(run.spools.glob("*/runs/*.json"))
    mine, intact = spool.Spool(path.parents[1], path.stem, Chip(), "host:1"), path.read_bytes()
    feedback = mine.feedback()
    assert feedback.attempt == 1
    for bit in range(8 * len(intact)):
        damaged = bytearray(intact)
        damaged[bit // 8] ^= 1 << bit % 8
        path.write_bytes(damaged)
        assert mine.feedback() in (feedback, Feedback())
