"""An error that the screen misses is applied. But it is never recommended, and never proved."""

import contextlib
import logging
import os
import subprocess

import pytest

from tests.support.service import BINARY
from tests.torch.small_jobs import DDP, mlp, run
from tests.torch.test_differences import one_offs, small_error_in_a_sum


def on_other_hosts(me, job, *args):
    os.environ["REPLAYAUDIT_HOST"] = f"v{me.rank}"
    with contextlib.suppress(SystemExit):  # That is how a proof ends well.
        job(me, *args)


def plain_resume(ending):
    return subprocess.run([BINARY, "resume", ending.folder], capture_output=True, text=True)


@pytest.mark.parametrize(
    ("job", "faulty", "sound", "first_bad"),
    [(one_offs, ((3, 5), 6), ((), 6), 3), (small_error_in_a_sum, ("in long sums",), ("",), 4)],
    ids=["a one-off outside products", "an error that repeats in one sum"],
)
def test_an_error_that_the_screen_misses_is_never_recommended_and_never_proved(
    tmp_path, job, faulty, sound, first_bad
):
    got = run(tmp_path, job, *faulty, checkpoint_keep=0)
    assert not got.error
    assert got.first_difference(run(tmp_path, job, *sound, audited=False)) == first_bad
    corrupt = got.folder / "attempt-1-step-6"
    refusal = plain_resume(got)
    assert (refusal.returncode, refusal.stdout) == (1, "")
    assert f"replayaudit verify {got.folder} --checkpoint {corrupt} --" in refusal.stderr
    status = got.ask("status")["runs"][0]
    assert not status.get("resume") and status["unproved"]["checkpoint"]["path"] == str(corrupt)

    proof = run(tmp_path, on_other_hosts, job, *sound, verify=str(corrupt))
    assert f"step {first_bad} differs" in proof.error
    assert plain_resume(got).returncode == 1 and got.recommended == 2

    run(tmp_path, on_other_hosts, job, *sound, verify=str(got.folder / "attempt-1-step-2"))
    assert plain_resume(got).stdout == f"{got.folder}/attempt-1-step-2-verified\n"
    listed = got.ask("checkpoints")["checkpoints"]
    assert [each["step"] for each in listed if each["grade"] == "clean"] == [2]


def logs_to(me, log, count):
    if me.rank == 0:
        logging.getLogger("replayaudit").addHandler(logging.FileHandler(log))
    me.train(DDP(mlp()), count=count)


@pytest.mark.parametrize("report_only", [False, True])
def test_a_restart_goes_on_from_a_screened_checkpoint_and_says_unproved(tmp_path, report_only):
    log = tmp_path / "log"
    run(tmp_path, logs_to, log, 2, report_only=report_only)
    assert "unproved" not in log.read_text()
    assert list(run(tmp_path, logs_to, log, 4, report_only=report_only).states) == [3, 4]
    assert "going on, unproved" in log.read_text() and "recommended" not in log.read_text()
