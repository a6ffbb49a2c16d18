"""What one host cannot read, or reads wrongly, is neither damaged nor absent."""

import errno
from pathlib import Path

import pytest

from replayaudit.record.checkpoint import DAMAGED, DamageError
from replayaudit.torch.checkpoint import ownership, shards
from replayaudit.torch.history.proof_folder import finished_copies
from tests.support.framework_jobs import Job
from tests.torch.small_jobs import DDP, mlp, run
from tests.torch.test_restarts import begins_at


def reads_with(me, error=None, where=""):
    """Rank 0 gets that error for each file of the checkpoints whose names end so."""
    real = shards.check

    def check(path, *more):
        if error and me.rank == 0 and path.parent.name.endswith(where):
            raise error
        return real(path, *more)

    shards.check = check
    me.train(DDP(mlp()), count=4)


@pytest.mark.parametrize("hosts", [1, 3])
def test_a_host_that_misreads_all_files_marks_none_as_damaged(tmp_path, hosts):
    run(tmp_path, reads_with, ranks=hosts)
    got = run(tmp_path, reads_with, DamageError("a file is damaged"), ranks=hosts)
    assert "h0/cpu0 found that" in got.error and not list(got.folder.glob(f"*/{DAMAGED}"))
    assert got.recommended == 4


def test_a_host_whose_reads_fail_during_a_save_is_no_suspect(tmp_path):
    got = run(tmp_path, reads_with, OSError(errno.ESTALE, "Stale file handle"), "step-2")
    assert (got.error, got.listed_suspects, got.recommended) == ("", set(), 4)


def test_a_restart_that_cannot_read_the_order_of_ddps_buckets_is_refused(tmp_path):
    record = run(tmp_path, reads_with, ranks=2).folder / "ddp-buckets.json"
    record.unlink(), record.symlink_to(record)
    assert "ddp-buckets.json" in run(tmp_path, reads_with, ranks=2).error


def test_a_clean_copy_that_cannot_be_read_is_not_taken_for_none(tmp_path):
    (copy := tmp_path / "attempt-1-step-2-verified").symlink_to(copy)
    with pytest.raises(OSError, match=copy.name):
        finished_copies(tmp_path)


def misread_every_file():
    ownership.digest_of = lambda _: "misread"


def test_a_frameworks_one_host_that_misreads_all_files_marks_none_as_damaged(tmp_path, service):
    job = Job(tmp_path, service, Path(__file__).with_name("own_framework.py"), ranks=1)
    assert begins_at(job, 5) == 0
    job.prepare = misread_every_file
    assert "may be misreading" in begins_at(job, 5)
    job.prepare = None
    assert not list(tmp_path.rglob(DAMAGED)) and begins_at(job, 5) == 4
