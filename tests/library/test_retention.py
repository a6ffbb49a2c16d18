"""Retention deletes only what the run wrote, and has replaced."""

import shutil
from collections.abc import Callable
from pathlib import Path
from typing import Any
from unittest.mock import Mock

import pytest

from replayaudit import Lineage, RunFolder
from replayaudit.evidence_pb2 import Claim, Feedback, File, Grade, Point, Work
from replayaudit.record import checkpoint, marks
from replayaudit.record.spool import Spool
from tests.exact.own_trainer import train
from tests.exact.runs import Run
from tests.library.test_storage import write_checkpoints


def certifying(folder: RunFolder, step: int, *named: str) -> Feedback:
    pinned = [str(folder.checkpoint_path(1, step))]
    return Feedback(pinned=pinned, certified=Point(attempt=1, step=step), named=named)


def kept(folder: RunFolder, feedback: Feedback) -> list[int]:
    folder.prune(1, feedback, Lineage(attempt=1))
    return [step for _, step in folder.checkpoints()]


@pytest.fixture
def folder(tmp_path: Path) -> RunFolder:
    made = RunFolder(tmp_path / "run")
    write_checkpoints(made, made.new_attempt(), [Grade.clean] * 6)
    return made


@pytest.mark.parametrize(
    "spoil",
    [
        lambda path: (path / checkpoint.MANIFEST).unlink(),
        lambda path: checkpoint.mark_damaged(path, "rot"),
        lambda path: (path / checkpoint.MANIFEST).write_bytes(
            checkpoint.manifest_text(checkpoint.read_lineage(path), shards=2)
        ),
    ],
    ids=["no manifest", "damaged", "no shards"],
)
def test_broken_checkpoints_push_out_no_good_one(
    folder: RunFolder, spoil: Callable[[Path], None]
) -> None:
    for step in 4, 5, 6:
        spoil(folder.checkpoint_path(1, step))
    assert kept(folder, certifying(folder, 3))[:2] == [2, 3]


def test_no_manifest_is_read_until_there_are_more_checkpoints_than_to_keep(
    folder: RunFolder, monkeypatch: pytest.MonkeyPatch
) -> None:
    monkeypatch.setattr(checkpoint, "read_manifest", read := Mock(wraps=checkpoint.read_manifest))
    folder.prune(6, certifying(folder, 6), Lineage(attempt=1))
    assert (len(folder.checkpoints()), read.called) == (6, False)
    folder.prune(5, certifying(folder, 6), Lineage(attempt=1))
    assert (len(folder.checkpoints()), read.called) == (5, True)


def test_saves_that_do_not_read_back_push_out_no_good_one(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    def read_back(path: Path, _pieces: Any) -> File:
        return File(name=path.name, matches=int(path.parent.name.rpartition("-")[2]) <= 4)

    monkeypatch.setattr(checkpoint, "read_back", read_back)
    monkeypatch.setattr(Spool, "feedback", lambda _: certifying(RunFolder(tmp_path / "r"), 4))
    train(tmp_path, {}, checkpoint_every=2, checkpoint_keep=1)
    assert [step for _, step in RunFolder(tmp_path / "r").checkpoints()] == [2, 4, 8]


def test_a_link_and_another_runs_checkpoint_are_left_alone(
    folder: RunFolder, tmp_path: Path
) -> None:
    link, copied = folder.checkpoint_path(1, 1), folder.checkpoint_path(1, 2)
    link.symlink_to(link.rename(tmp_path / "archive"))
    theirs = checkpoint.manifest_text(checkpoint.read_lineage(copied), key="00")
    (copied / checkpoint.MANIFEST).write_bytes(theirs)
    assert kept(folder, certifying(folder, 6)) == [1, 2, 5, 6]
    assert checkpoint.read_lineage(tmp_path / "archive").step == 1


def test_a_job_that_sees_its_check_miss_deletes_nothing_by_older_feedback(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    monkeypatch.setattr(Spool, "feedback", lambda _: certifying(RunFolder(tmp_path / "r"), 4))
    keeping = {"checkpoint_every": 2, "checkpoint_keep": 2}
    train(tmp_path, {2: ["product"]}, on_error="repair", replay_share=1, **keeping)
    assert [step for _, step in RunFolder(tmp_path / "r").checkpoints()] == [2, 4, 5, 6, 8]


def test_retention_goes_on_once_the_service_has_dealt_with_a_miss(folder: RunFolder) -> None:
    folder.note_miss(Point(attempt=1, step=5), "chip")
    folder.note_convicted(["chip"])
    restarted = RunFolder(folder.path)
    for early in certifying(folder, 6), certifying(folder, 4, "chip"):
        assert kept(restarted, early) == [1, 2, 3, 4, 5, 6]
    assert kept(restarted, certifying(folder, 6, "chip")) == [5, 6]


def test_a_repair_before_the_next_certificate_does_not_stop_retention(folder: RunFolder) -> None:
    folder.note_miss(Point(attempt=1, step=5), "chip")
    folder.note_convicted(["chip"])
    assert kept(folder, certifying(folder, 4, "chip")) == [1, 2, 3, 4, 5, 6]
    assert kept(folder, certifying(folder, 6)) == [5, 6]


def test_the_checkpoint_that_an_open_case_needs_is_kept(folder: RunFolder) -> None:
    folder.keep_open(claim := Claim(work=Work(attempt=1, step=3)))
    assert kept(folder, certifying(folder, 6)) == [2, 5, 6]
    folder.close_claim(claim)
    assert kept(folder, certifying(folder, 6)) == [5, 6]


def heir_of(origin: Path, place: Path) -> RunFolder:
    """A run that has begun its second attempt from a checkpoint, and saved nothing."""
    (heir := RunFolder(place)).identify("heir")
    assert not marks.taints(origin, heir, "")
    noted = heir.inherited().origin
    noted.at.attempt, noted.at.step = noted.lineage.attempt, noted.lineage.step
    heir.note_heir_of(noted)
    heir.new_attempt(after=1, confirmed=True)
    return heir


def save_clean(heir: RunFolder, attempt: int = 2, began_at: int = 2) -> None:
    lineage = Lineage(attempt=attempt, step=3, grade=Grade.clean)
    if began_at:
        lineage.ancestors.add(attempt=1, step=began_at)
    (path := heir.checkpoint_path(attempt, 3)).mkdir()
    (path / checkpoint.MANIFEST).write_bytes(checkpoint.manifest_text(lineage))
    heir.note_certified(Feedback(pinned=[str(path)]))


def test_what_another_run_began_from_is_kept_until_that_has_its_own(
    folder: RunFolder, tmp_path: Path
) -> None:
    folder.identify("run")
    heir = heir_of(folder.checkpoint_path(1, 2), tmp_path / "heir")
    assert kept(folder, certifying(folder, 6)) == [2, 5, 6]
    save_clean(heir)
    assert kept(folder, certifying(folder, 6)) == [5, 6]


@pytest.mark.parametrize(
    "spoil",
    [
        lambda heir: heir.note_one_host(2),
        lambda heir: heir.note_miss(Point(attempt=2, step=3), "chip"),
        lambda heir: (heir.path / "attempts/2.marks-1").touch(),
    ],
    ids=["one host", "a miss", "a halt"],
)
def test_a_pin_outlasts_an_heirs_checkpoints_that_are_clean_only_by_their_manifests(
    folder: RunFolder, tmp_path: Path, spoil: Callable[[RunFolder], None]
) -> None:
    folder.identify("run")
    save_clean(heir := heir_of(folder.checkpoint_path(1, 2), tmp_path / "heir"))
    spoil(heir)
    assert kept(folder, certifying(folder, 6)) == [2, 5, 6]


def test_a_pin_outlasts_its_heirs_move_and_a_new_run_in_its_place(
    folder: RunFolder, tmp_path: Path
) -> None:
    folder.identify("run")
    heir = heir_of(folder.checkpoint_path(1, 2), tmp_path / "heir")
    away, pins = heir.path.rename(tmp_path / "away"), set((folder.path / "begun-from").iterdir())
    assert kept(folder, certifying(folder, 6)) == [2, 5, 6] and not heir.path.exists()
    save_clean(other := heir_of(folder.checkpoint_path(1, 2), heir.path))
    assert kept(folder, certifying(folder, 6)) == [2, 5, 6]
    other.path.rename(tmp_path / "other")
    save_clean(RunFolder(away.rename(heir.path)))
    assert kept(folder, certifying(folder, 6)) == [2, 5, 6]  # The other one is away now.
    (other_pin,) = set((folder.path / "begun-from").iterdir()) - pins
    other_pin.unlink()
    assert kept(folder, certifying(folder, 6)) == [5, 6]


def test_a_checkpoint_is_pinned_in_the_copy_that_holds_it(
    folder: RunFolder, tmp_path: Path
) -> None:
    folder.identify("run")
    folder.key()
    copy = RunFolder(shutil.copytree(folder.path, tmp_path / "copy"))
    assert not marks.taints(copy.checkpoint_path(1, 2), RunFolder(tmp_path / "heir"), "")
    assert kept(copy, certifying(copy, 6)) == [2, 5, 6]


def test_a_run_whose_folder_is_inside_its_heirs_is_pinned_too(tmp_path: Path) -> None:
    (folder := RunFolder(tmp_path / "heir" / "base")).identify("run")
    write_checkpoints(folder, folder.new_attempt(), [Grade.clean] * 6)
    heir_of(folder.checkpoint_path(1, 2), tmp_path / "heir")
    assert kept(folder, certifying(folder, 6)) == [2, 5, 6]


def test_a_pin_outlasts_other_training_in_its_heirs_folder(
    folder: RunFolder, tmp_path: Path
) -> None:
    folder.identify("run")
    heir = heir_of(folder.checkpoint_path(1, 2), tmp_path / "heir")
    save_clean(heir, heir.new_attempt(confirmed=True), began_at=0)
    assert kept(folder, certifying(folder, 6)) == [2, 5, 6]


@pytest.mark.parametrize("is_certified", [False, True])
def test_a_pin_holds_until_the_heir_has_a_certificate(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch, is_certified: bool
) -> None:
    job = {"hosts": 3, "workers_per_host": 1, "checkpoint_every": 1}
    Run(tmp_path, steps=4, **job)
    folder, heir = RunFolder(tmp_path / "r"), RunFolder(tmp_path / "new" / "r")
    shutil.copy(folder.path / "key", heir.path)

    def feedback(_: Spool) -> Feedback:
        return Feedback(pinned=map(str, heir.path.glob("attempt-*-step-2") if is_certified else ()))

    monkeypatch.setattr(Spool, "feedback", feedback)
    Run(tmp_path / "new", resume=folder.checkpoint_path(1, 1), steps=3, **job)
    assert kept(folder, certifying(folder, 4)) == ([3, 4] if is_certified else [1, 3, 4])


def test_a_run_that_moved_back_keeps_the_clean_checkpoint_of_its_other_name(
    folder: RunFolder,
) -> None:
    job = Lineage(attempt=1, step=6)
    folder.identify("run")
    for name, grade, steps in ("second", Grade.clean, 7), ("run", Grade.sampled, 9):
        folder.identify(name)
        job.ancestors.add(attempt=job.attempt, step=job.step)
        job.attempt, job.step = folder.new_attempt(confirmed=True), steps
        write_checkpoints(folder, job.attempt, [grade] * steps)
    pinned = [str(folder.checkpoint_path(*each)) for each in ((1, 6), (3, 9))]
    folder.prune(1, Feedback(pinned=pinned, certified=Point(attempt=3, step=9)), job)
    assert [each for each in folder.checkpoints() if each[0] < 3] == [(1, 6), (2, 7)]


def kept_after_a_renaming(folder: RunFolder, grade: Grade) -> list[int]:
    """The former run's steps that are left once the new one has certified step 9."""
    for name in "run", "renamed":
        folder.identify(name)
    write_checkpoints(folder, new := folder.new_attempt(confirmed=True), [grade] * 9)
    pinned, job = [str(folder.checkpoint_path(new, 9))], Lineage(attempt=new, step=9)
    job.ancestors.add(attempt=1, step=6)
    folder.prune(1, Feedback(pinned=pinned, certified=Point(attempt=new, step=9)), job)
    return [step for attempt, step in folder.checkpoints() if attempt == 1]


@pytest.mark.parametrize(("grade", "left"), [(Grade.sampled, [6]), (Grade.clean, [])])
def test_a_renamed_run_keeps_its_clean_checkpoint_until_it_has_another(
    folder: RunFolder, grade: Grade, left: list[int]
) -> None:
    assert kept_after_a_renaming(folder, grade) == left


def test_a_renamed_run_keeps_all_that_a_halt_of_its_former_name_may_need(folder: RunFolder) -> None:
    folder.note_miss(Point(attempt=1, step=5), "chip")
    assert kept_after_a_renaming(folder, Grade.clean) == [1, 2, 3, 4, 5, 6]


def is_needed_after_a_renaming(folder: RunFolder, saved: Grade, now: Grade, passed: Point) -> bool:
    """What a framework is told of the former run's step 6, once the new one's 9 is certified."""
    for name in "run", "renamed":
        folder.identify(name)
    new = folder.new_attempt(confirmed=True)
    job = Lineage(attempt=new, step=12, grade=now, last_passed_sample=passed)
    job.ancestors.add(attempt=1, step=6)
    feedback = Feedback(pinned=["checkpoint-9"], certified=Point(attempt=new, step=9))
    return folder.needs(
        Path("checkpoint-6"), Lineage(attempt=1, step=6, grade=saved), job, feedback
    )


@pytest.mark.parametrize(("now", "needed"), [(Grade.sampled, True), (Grade.screened, False)])
def test_a_renamed_frameworks_run_keeps_its_better_checkpoint(
    folder: RunFolder, now: Grade, needed: bool
) -> None:
    assert is_needed_after_a_renaming(folder, Grade.screened, now, Point()) == needed


@pytest.mark.parametrize(
    ("attempt", "step", "needed"), [(1, 5, False), (1, 6, True), (2, 8, True), (2, 9, False)]
)
def test_a_renamed_run_keeps_what_a_failed_sample_would_leave(
    folder: RunFolder, attempt: int, step: int, needed: bool
) -> None:
    passed = Point(attempt=attempt, step=step)
    assert is_needed_after_a_renaming(folder, Grade.screened, Grade.screened, passed) == needed
