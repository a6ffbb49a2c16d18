"""A job is killed before it has read its last save back, and the one before is deleted."""

import contextlib
import os
import shutil
import sys
from functools import partial
from pathlib import Path

import pytest

from replayaudit import PeerLostError
from replayaudit.torch import FrameworkAudit
from tests.support.framework_jobs import Job
from tests.torch.test_restarts import begins_at, die


def die_in_the_second_read_back(where):
    """A rank that another's death reaches first ends in the same way."""
    die("replayaudit.torch.checkpoint.foreign", where, 2)

    def finish(audit, real=FrameworkAudit.finish):
        with contextlib.suppress(PeerLostError):
            real(audit)
        sys.exit(0)

    FrameworkAudit.finish = finish


def killed(root, service, *mishap, ranks=1, where="hash_all"):
    job = Job(root, service, Path(__file__).with_name("own_framework.py"), ranks=ranks)
    job.prepare = partial(die_in_the_second_read_back, where)
    job.train(root / "out", 4, *mishap)
    job.prepare = None
    assert job.grades == {"step-2": "screened"}
    shutil.rmtree(root / "out" / "step-2")
    return job


def test_fewer_ranks_on_other_hosts_certify_an_unread_save_and_go_on_from_it(tmp_path, service):
    job = killed(tmp_path, service, "aside", ranks=4)
    assert (tmp_path / "out/replayaudit/trails/attempt-1-step-4/from-0.json").exists()
    job.ranks = 3
    assert begins_at(job, 6, REPLAYAUDIT_HOST="new{rank}") == 4
    assert (job.grades["step-4"], job.grades["step-6"]) == ("screened", "screened")
    assert os.listdir(tmp_path / "out" / "replayaudit" / "unread") == []


def test_a_weight_that_rots_just_before_an_asynchronous_save_is_never_certified(tmp_path, service):
    job = Job(tmp_path, service, Path(__file__).with_name("own_framework.py"))
    assert begins_at(job, 6, "rots", "aside").startswith("StoppedError")
    assert (job.grades["step-2"], job.grades["step-4"]) == ("screened", "tainted")
    status = service.command("status", job.run).stdout
    assert "h1" in status and "h0/" not in status and "h2/" not in status


def test_supervise_starts_a_job_whose_only_checkpoint_is_unread(tmp_path, service):
    job = killed(tmp_path, service)
    says = "sh", "-c", f'echo "offered: $REPLAYAUDIT_OFFERED" > {tmp_path}/said'
    done = service.command("supervise", job.run, "--hosts=h0", "--need=1", "--", *says)
    assert (tmp_path / "said").read_text() == "offered: \n", done.stderr
    assert begins_at(job, 6, REPLAYAUDIT_RESUME="", REPLAYAUDIT_OFFERED="") == 4


def test_a_restart_does_not_certify_an_unread_save_with_a_wrong_value(tmp_path, service):
    job = killed(tmp_path, service, "wrong-write", ranks=2)
    assert "Nothing to resume from" in begins_at(job, 6)
    assert "step-4" not in job.grades


@pytest.mark.parametrize("where", ["hash_all", "watched"], ids=["no manifest", "no report"])
def test_a_restart_does_not_certify_an_unread_save_that_has_changed(tmp_path, service, where):
    job = killed(tmp_path, service, where=where)
    with open(tmp_path / "out" / "step-4" / ".metadata", "ab") as file:
        file.write(b"no reader gets this far")
    assert "Nothing to resume from" in begins_at(job, 6)
    assert "step-4" not in job.grades


def test_a_restart_does_not_certify_a_save_that_never_ended(tmp_path, service):
    job = killed(tmp_path, service, where="files_in")
    assert "Nothing to resume from" in begins_at(job, 6)
    assert "step-4" not in job.grades
