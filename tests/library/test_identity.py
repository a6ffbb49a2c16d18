"""A run is its name and its folder, and what it has confirmed outlives a forgotten flag."""

import json
import shutil
from pathlib import Path

import pytest

from replayaudit import Claim, RunFolder
from replayaudit.record import checkpoint, formats
from replayaudit.standin.local import train
from replayaudit.standin.worker import FINISHED

FLIP = {"id": "f", "chips": ["h2w0"], "output": "activation", "op": "flip", "bits": [0]}
FLIP |= {"elements": 1, "pick": "random", "steps": [2], "during": ["train"]}
FLIP |= {"on_recompute": "correct"}


@pytest.fixture
def job(service, tmp_path):
    """Trains under a name of this test's own, and waits until the ledger has all of it."""

    def run(folder, steps, faults=(), resume=None, **more):
        config = {"id": run.name, "folder": str(tmp_path / folder), "hosts": 4, "steps": steps}
        config |= {"workers_per_host": 1, "checkpoint_every": 2, **more}
        assert train(config, tmp_path / "spools", faults, resume=resume).codes == {FINISHED}
        service.catch_up(tmp_path / "spools")

    run.name = tmp_path.name
    return run


def test_two_jobs_with_one_name_are_never_merged(service, job, tmp_path):
    job("a", 4)
    job("b", 8, model_seed=1)
    refusal = service.command("resume", job.name)
    assert (refusal.returncode, refusal.stdout) == (2, "")
    for folder, step in ("a", 4), ("b", 8):
        assert str(tmp_path / folder) in refusal.stderr
        path = service.command("resume", tmp_path / folder).stdout.strip()
        assert path == str(tmp_path / folder / f"attempt-1-step-{step}")


def test_a_job_that_starts_afresh_inherits_nothing(service, job, tmp_path):
    job("run", 8, [FLIP], on_named="continue")
    assert service.named(job.name) == [("h2w0", 2)]
    service.repair("h2w0")
    shutil.rmtree(tmp_path / "run")
    job("run", 4)
    assert service.grades(job.name) == {f"attempt-1-step-{step}": "clean" for step in (0, 2, 4)}
    assert service.named(job.name) == []
    listed = json.loads(service.command("status", "--json").stdout)["runs"]
    assert [each["step"] for each in listed if each["run"].startswith(job.name)] == [4]


@pytest.mark.parametrize("retention", ["honour_pin", "newest"])
def test_a_forgotten_resume_flag_deletes_nothing(job, tmp_path, caplog, retention):
    best, keep = tmp_path / "run" / "attempt-1-step-6", {"checkpoint_keep": 1}
    job("run", 6, **keep, retention=retention)
    assert "earlier training" not in caplog.text
    with pytest.raises(ValueError, match="was given no checkpoint"):
        job("run", 8, **keep, retention=retention)
    job("run", 8, resume=Path("from-scratch"), **keep, retention=retention)
    assert str(best) in caplog.text
    # With the service's word that attempt 2 has got further, retention has every excuse.
    job("run", 14, resume=tmp_path / "run" / "attempt-2-step-8", **keep, retention=retention)
    assert best.exists()
    assert not (tmp_path / "run" / "attempt-2-step-2").exists()


def test_a_rollback_keeps_what_it_has_not_caught_up_with(job, tmp_path):
    job("run", 12)
    job("run", 4, resume=tmp_path / "run" / "attempt-1-step-2")
    job("run", 8, resume=tmp_path / "run" / "attempt-2-step-4", checkpoint_keep=1)
    assert (tmp_path / "run" / "attempt-1-step-12").exists()
    assert not (tmp_path / "run" / "attempt-1-step-2").exists()


def test_a_job_that_was_left_on_one_host_keeps_the_last_certified_checkpoint(job, tmp_path):
    job("run", 4)
    best, one_host = tmp_path / "run" / "attempt-1-step-4", {"hosts": 1, "workers_per_host": 4}
    job("run", 10, resume=best, checkpoint_keep=1, **one_host)
    assert best.exists()
    assert not (tmp_path / "run" / "attempt-2-step-8").exists()


@pytest.mark.parametrize("first", ["on four hosts", "on one host", "and copied elsewhere"])
def test_steps_that_one_host_trained_never_become_clean(service, job, tmp_path, first):
    if began_on_four := first == "on four hosts":
        job("run", 2)
    start = tmp_path / "run" / "attempt-1-step-2" if began_on_four else None
    job("run", 4, resume=start, hosts=1, workers_per_host=4)
    [alone] = (tmp_path / "run").glob("attempt-*-step-4")
    if first == "and copied elsewhere":
        alone = Path(shutil.copytree(alone, tmp_path / "elsewhere" / alone.name))
    job("run", 8, resume=alone)
    [last] = (tmp_path / "run").glob("attempt-*-step-8")
    assert service.grades(tmp_path / "run")[last.name] == "tainted"


@pytest.mark.parametrize("archived", [False, True])
def test_a_folder_with_the_same_key_is_still_another_folder(job, tmp_path, archived):
    job("a", 4)
    (tmp_path / "b").mkdir()
    shutil.copy(tmp_path / "a" / "key", tmp_path / "b")
    job("b", 6, model_seed=1)
    theirs, own = (tmp_path / folder / "attempt-1-step-4" for folder in "ab")
    if archived:
        theirs, own = (each.rename(tmp_path / f"{each.parent.name}-4") for each in (theirs, own))
    with pytest.raises(ValueError, match="holds other training"):
        job("b", 16, resume=theirs, checkpoint_keep=1)
    assert (tmp_path / "b" / "attempt-1-step-6").exists()
    job("b", 8, resume=own, model_seed=1)


def test_a_copy_of_a_folder_may_go_on_from_the_originals_checkpoint(service, job, tmp_path):
    job("run", 4)
    shutil.copytree(tmp_path / "run", tmp_path / "copy")
    job("copy", 6, resume=tmp_path / "run" / "attempt-1-step-4")
    assert "clean" in service.grades(tmp_path / "copy").values()


def test_a_checkpoint_of_another_folder_is_not_taken_for_damaged(job, tmp_path, monkeypatch):
    monkeypatch.setattr(checkpoint, "MAX_HASHED_BYTES", 0)
    job("run", 4)
    best = tmp_path / "run" / "attempt-1-step-4"
    with pytest.raises(ValueError, match="another folder's key"):
        job("next", 8, resume=best)
    assert not (best / checkpoint.DAMAGED).exists()


def test_a_job_that_goes_on_in_another_folder_is_certified(service, job, tmp_path):
    job("run", 4)
    (tmp_path / "next").mkdir()
    shutil.copy(tmp_path / "run" / "key", tmp_path / "next")
    job("next", 8, resume=tmp_path / "run" / "attempt-1-step-4")
    assert service.grades(tmp_path / "next").get("attempt-2-step-8") == "clean"


def test_a_folder_that_has_lost_its_attempts_inherits_no_taint(service, job, tmp_path):
    job("run", 8, [FLIP], on_named="continue")
    service.repair("h2w0")
    for each in (tmp_path / "run").glob("attempt*"):
        shutil.rmtree(each)
    job("run", 4)
    assert service.grades(job.name).get("attempt-2-step-4") == "clean"


def test_a_copy_of_a_folder_is_another_run_and_a_link_to_it_is_not(tmp_path):
    run, membership = RunFolder(tmp_path / "run").identify("name")
    assert (tmp_path / "run" / "secret").stat().st_mode & 0o077 == 0
    (tmp_path / "link").symlink_to("run")
    assert RunFolder(tmp_path / "link").identify("name") == (run, membership)
    shutil.copytree(tmp_path / "run", tmp_path / "copy")
    other, others = RunFolder(tmp_path / "copy").identify("name")
    assert other != run
    assert others.token != membership.token


@pytest.mark.parametrize("wrong", range(3))
def test_one_wrong_reading_does_not_change_the_key(tmp_path, monkeypatch, wrong):
    key = RunFolder(tmp_path).key()
    readings = (bytes(16) if number == wrong else key for number in range(3))
    monkeypatch.setattr(Path, "read_bytes", lambda _path: next(readings))
    assert RunFolder(tmp_path).key() == key


def test_a_claim_of_another_release_is_not_reopened(tmp_path, monkeypatch):
    folder, claim = RunFolder(tmp_path), Claim(fingerprint="ab")
    folder.keep_open(claim)
    assert folder.open_claims() == [claim]
    monkeypatch.setattr(formats, "CLAIMS", formats.CLAIMS + 1)
    assert folder.open_claims() == []


@pytest.mark.parametrize("left", [None, b"", bytes(32)])
def test_a_damaged_secret_does_not_make_the_folder_another_run(tmp_path, left):
    folder, secret = RunFolder(tmp_path), tmp_path / "secret"
    identity, right = folder.identify("name"), secret.read_bytes()
    folder.new_attempt()
    secret.unlink() if left is None else secret.write_bytes(left)
    with pytest.raises(ValueError, match="secret was lost or damaged"):
        folder.identify("name")
    assert json.loads((tmp_path / "run.json").read_text())["run"] == identity[0]
    secret.write_bytes(right)
    assert folder.identify("name") == identity


def test_a_supervised_job_does_not_start_over_among_checkpoints(job, monkeypatch):
    monkeypatch.setenv("REPLAYAUDIT_OFFERED", "")
    job("run", 2)
    with pytest.raises(ValueError, match="was given no checkpoint"):
        job("run", 2)


def test_a_new_run_after_a_lost_secret_knows_the_one_before(tmp_path):
    folder = RunFolder(tmp_path)
    before, attempt = folder.identify("name")[0], folder.new_attempt()
    (tmp_path / "secret").unlink()
    with pytest.raises(ValueError, match=r"delete .*run\.json"):
        folder.identify("name")
    (tmp_path / "run.json").unlink()
    assert folder.identify("name")[0] == folder.identify("name")[0] == folder.full_name() != before
    assert folder.former_run(attempt) == before


def begin(path: Path) -> str:
    """Has a job start in a folder, and returns its run's full name."""
    run = (folder := RunFolder(path)).identify("name")[0]
    folder.key()
    folder.new_attempt(confirmed=True)
    return run


@pytest.mark.parametrize("damaged", ["1", "1.folder", "1.checked"])
@pytest.mark.parametrize("harm", ["flipped", "deleted"])
def test_one_damaged_note_cuts_no_folder_off_from_its_former_run(tmp_path, damaged, harm):
    first = begin(tmp_path / "first")
    begin(moved := (tmp_path / "first").rename(tmp_path / "moved"))
    moves, note = RunFolder(moved).moves(), moved / "former-runs" / damaged
    note.write_bytes(note.read_bytes()[:-1] + b"~")
    if harm == "deleted":
        note.unlink()
    assert RunFolder(moved).former_run(1) == moves[0].run == first
    assert RunFolder(moved).moves() == moves


def test_a_folder_whose_notes_of_a_former_run_are_both_damaged_is_refused(tmp_path):
    begin(tmp_path / "first")
    begin(moved := (tmp_path / "first").rename(tmp_path / "moved"))
    for note in moved / "former-runs/1", moved / "former-runs/1.checked":
        note.write_bytes(note.read_bytes()[:-1] + b"~")
    with pytest.raises(OSError, match="are damaged"):
        RunFolder(moved).moves()


def test_a_copy_of_a_moved_folder_is_no_move_of_its_first_name(tmp_path):
    begin(tmp_path / "first")
    begin(moved := (tmp_path / "first").rename(tmp_path / "moved"))
    begin(copy := shutil.copytree(moved, tmp_path / "copy"))
    assert RunFolder(copy).original(1) == moved and not RunFolder(copy).moves()


def test_a_new_run_with_a_moved_folders_path_and_key_does_not_make_that_a_copy(tmp_path):
    first = begin(tmp_path / "first")
    moved = (tmp_path / "first").rename(tmp_path / "moved")
    (tmp_path / "first").mkdir()
    shutil.copy(moved / "key", tmp_path / "first")
    begin(tmp_path / "first")
    begin(moved)
    assert [move.run for move in RunFolder(moved).moves()] == [first]
