"""What a job leaves in its folder, so that a later proof can begin as it did."""

import fnmatch
import time

import torch

from replayaudit.record import notes
from replayaudit.torch.history.step_log import StepLog
from tests.torch.small_jobs import DDP, NOW, mlp, run


def with_a_spool_of_its_own(me, spools):
    me.train(DDP(mlp()), count=1, spool=spools / f"h{me.rank}")


def test_a_verifier_is_told_where_the_script_keeps_every_hosts_spool(tmp_path):
    got = run(tmp_path, with_a_spool_of_its_own, tmp_path / "spools", ranks=2)
    pattern = (got.folder / "scripts-spool").read_text()
    assert not got.error and fnmatch.fnmatch(str(tmp_path / "spools/h1"), pattern)


def with_storage_that_fails_the_last_log(me):
    write_file, is_down = notes.write_file, [False]

    def failing(*args, **kwargs):
        if is_down[0] and "trails" in args[0].parts:
            NOW["strikes"] += 1
            raise OSError("the storage is away")
        write_file(*args, **kwargs)

    notes.write_file = failing
    model = DDP(mlp())
    optimizer = torch.optim.SGD(model.parameters(), 0.1)
    for rows in me.steps(model, optimizer, 3):
        deadline = time.monotonic() + 60  # Another thread writes it, and may not have tried yet.
        while is_down[0] and NOW["strikes"] < notes._TRIES and time.monotonic() < deadline:
            time.sleep(0.01)
        is_down[0] = NOW["step"] == 2
        me.gradient(lambda rows: model(rows).square().mean().backward(), rows)
        optimizer.step()
        optimizer.zero_grad()


def test_a_step_log_that_the_storage_refused_is_written_as_the_job_ends(tmp_path):
    got = run(tmp_path, with_storage_that_fails_the_last_log, ranks=2)
    assert got.strikes >= notes._TRIES and not got.error
    assert len(StepLog.read(got.folder, "attempt-1-step-2", 1).entries) == 2


def lengthens_its_schedule(me):
    model = DDP(mlp())
    optimizer = torch.optim.SGD(model.parameters(), 0.1)
    schedule = torch.optim.lr_scheduler.StepLR(optimizer, step_size=5, gamma=0.5)
    for rows in me.steps(model, optimizer, 2, extra={"schedule": schedule}):
        me.gradient(lambda rows: model(rows).square().mean().backward(), rows)
        optimizer.step()
        optimizer.zero_grad()
        schedule.step_size += 1


def test_a_value_that_the_job_changes_is_not_logged_as_a_setting(tmp_path):
    got = run(tmp_path, lengthens_its_schedule, ranks=2)
    logged = StepLog.read(got.folder, "attempt-1-step-2", 0).arguments.schedule
    assert logged["gamma"] == [0.5] and "step_size" not in logged
