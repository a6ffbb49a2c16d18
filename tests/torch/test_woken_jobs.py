"""A job hangs in a save, is submitted again, and wakes after its successor has finished."""

import copy
import os
import shutil
import time
from concurrent.futures import ThreadPoolExecutor

import pytest

from replayaudit.torch.checkpoint.second_copies import MAX_HANG_S
from tests.support.framework_jobs import Job, edited
from tests.support.open_bugs import StillOpenError, promise
from tests.torch.test_framework import SCRIPT, train

WRITES = "            state = self.contents()\n"
HANGS = """            while self.step == 4 and not (output / "wake").exists():
                (output / "hangs").touch()
                __import__("time").sleep(0.05)
"""


@pytest.mark.parametrize("successors_steps", [4, 16])
def test_a_woken_framework_does_not_overwrite_its_successors_checkpoint(
    tmp_path, service, successors_steps
):
    new, out = Job(tmp_path, service, SCRIPT, ranks=1), tmp_path / "out"
    train(new, 2)
    old = copy.copy(new)
    old.script = edited(SCRIPT, tmp_path, {WRITES: HANGS + WRITES})
    with ThreadPoolExecutor() as pool:
        woken = pool.submit(old.train, out, 6)
        try:
            while not (out / "hangs").exists():
                assert not woken.done(), woken.result()
                time.sleep(0.05)
            train(new, 4, "new-rate")
            for steps in range(8, successors_steps + 1, 4):  # Newer ones get their certificates.
                train(new, steps)
            saved = [each.read_bytes() for each in (out / "step-4").glob("*.distcp")]
        finally:
            (out / "wake").touch()
        with pytest.raises(AssertionError, match="SupersededError"):
            woken.result()
    assert saved and (out / "step-6").exists() == (successors_steps > 4)
    assert [each.read_bytes() for each in (out / "step-4").glob("*.distcp")] == saved


@pytest.mark.xfail(strict=True, raises=StillOpenError, reason="it is taken for other training")
def test_a_job_that_hung_in_its_first_save_leaves_its_successors_in_place(tmp_path, service):
    new, out = Job(tmp_path, service, SCRIPT, ranks=1), tmp_path / "out"
    old = copy.copy(new)
    old.script = edited(SCRIPT, tmp_path, {WRITES: HANGS.replace("== 4", "== 2") + WRITES})
    with ThreadPoolExecutor() as pool:
        woken = pool.submit(old.train, out, 2)
        try:
            while not (out / "hangs").exists():
                assert not woken.done(), woken.result()
                time.sleep(0.05)
            train(new, 2, "new-rate")
            saved = (out / "step-2/__0_0.distcp").read_bytes()
        finally:
            (out / "wake").touch()
    [second] = out.glob("replayaudit-previous/step-2-*/*/__0_0.distcp")
    assert second.read_bytes() == saved
    promise((out / "step-2/__0_0.distcp").read_bytes() == saved)


def leave_unfinished(job, path):
    """As a job of the first attempt does that hangs, or is killed, as it begins to save there."""
    [folder] = (job.root / "out").glob("*/trails/..")
    (folder / "failed-saves").mkdir(exist_ok=True)
    (folder / "failed-saves" / "attempt-1-step-4").write_text(str(path))
    return folder


def test_a_second_copy_outlasts_a_woken_write_that_nobody_undoes(tmp_path, service):
    job, out = Job(tmp_path, service, SCRIPT), tmp_path / "out"
    train(job, 2)
    leave_unfinished(job, out / "step-4")
    _, weights = train(job, 4)
    assert service.resume(job.run).stdout.strip() == str(out / "step-4")
    [second] = out.glob("replayaudit-previous/*/*")
    shutil.copy(out / "step-2/__1_0.distcp", out / "step-4")
    assert train(job, 4) == (4, weights)
    assert service.resume(job.run).stdout.strip() == str(second)


def test_one_name_is_copied_only_while_a_hung_job_may_wake(tmp_path, service):
    job, out = Job(tmp_path, service, SCRIPT, ranks=1), tmp_path / "out"
    train(job, 2, "one-name")
    folder = leave_unfinished(job, out / "latest")
    _, weights = train(job, 6, "one-name")
    assert list(out.glob("replayaudit-previous/step-6-*/latest/manifest.json"))
    os.utime(folder / "attempts/2", (0, time.time() - MAX_HANG_S))
    assert train(job, 6, "one-name") == (6, weights)
    train(job, 8, "one-name")
    assert not list(out.glob("replayaudit-previous/step-8-*"))
    assert job.grades["latest"] == "screened"


def test_a_save_stands_without_the_second_copy_that_has_no_room(tmp_path, service):
    job, out = Job(tmp_path, service, SCRIPT), tmp_path / "out"
    train(job, 2)
    leave_unfinished(job, out / "step-4")
    (out / "replayaudit-previous").touch()
    train(job, 4)
    assert job.grades["step-4"] == "screened"
