"""A framework's save is read back beside training, with every check that it has in place."""

import contextlib
import itertools
import json
import os
import signal
import threading
from functools import partial
from importlib import import_module
from types import SimpleNamespace

import pytest
import torch

from replayaudit.torch import Framework, FrameworkAudit, Plan, SetupError
from replayaudit.torch.checkpoint import foreign, ownership
from replayaudit.torch.provenance import bare_files
from replayaudit.torch.state import formats
from tests.support.framework_jobs import Job, edited, fault
from tests.support.service import DOUBTFUL
from tests.torch import small_jobs
from tests.torch.saving_jobs import Gate, good
from tests.torch.saving_jobs import play as play
from tests.torch.test_framework import SCRIPT, train


class Saves(Framework):
    """Each rank writes all of its state into a file of its own."""

    reads_in_background = True

    def __init__(self, loop, **options):
        self.loop, self.readers = loop, set()
        self.audit = FrameworkAudit(self, torch.device("cpu"), **loop.options, **options)
        self.audit.start(loop.model, loop.optimizer, 0)

    def plan(self):
        return Plan()

    def contents(self):
        return {"model": self.loop.model.state_dict(), "moments": self.loop.optimizer.state_dict()}

    def read(self, path, rank):
        self.readers.add(threading.current_thread().name)
        return formats.read_torch(path / f"{rank}.pt")

    def step(self, step):
        audit, loop, small_jobs.NOW["step"] = self.audit, self.loop, step
        audit.begin_step()
        audit.micro_batch(loop.gradient, small_jobs.batch(step, loop.rank))
        audit.end_gradient()
        loop.optimizer.step()
        loop.optimizer.zero_grad()
        audit.end_step()

    def path(self, step):
        (path := self.loop.folder.with_name(f"a-framework-step-{step}")).mkdir(exist_ok=True)
        return path

    def save(self, step, is_asynchronous=True):
        with self.audit.saving(path := self.path(step)) as pending:
            if is_asynchronous:
                pending.future = SimpleNamespace(done=lambda: True, result=lambda: None)
            torch.save(self.contents(), path / f"{self.loop.rank}.pt")
        return path


def with_files_of_its_own(loop):
    saves = Saves(loop)
    Gate(foreign, "certify").open_once_awaited(saves.audit)
    saves.step(1)
    (saves.path(1) / f"before-{loop.rank}.txt").write_text("the script's own")
    path = saves.save(1)
    (path / f"after-{loop.rank}.txt").write_text("the script's own")
    saves.step(2)
    assert (path / f"before-{loop.rank}.txt").exists()
    is_kept = saves.audit.protects(path) and not (path / "manifest.json").exists()
    assert saves.audit.newest_good == path and not bare_files._last_read
    saves.audit.finish()
    return is_kept, saves.readers, sorted(each.name for each in ownership.written(path))


def test_training_overtakes_a_read_back_which_claims_none_of_the_scripts_files(play):
    seen = True, {"replayaudit checkpoint"}, ["0.pt", "1.pt", "2.pt"]
    assert play(with_files_of_its_own) == ([seen] * 3, good(1))


def saves_at_once(loop):
    """`on_ranks` kills the ranks once they have returned."""
    (saves := Saves(loop)).step(1)
    saves.save(1, is_asynchronous=False)
    return saves.readers


def test_a_save_that_has_returned_to_its_script_outlasts_a_kill(play):
    assert play(saves_at_once) == ([{"MainThread"}] * 3, good(1))


def kill_in_place(owner, name, call):
    """Kills the job in that call of a function, if the job's own thread makes it."""
    function, calls = getattr(owner := import_module(owner), name), itertools.count(1)

    def dying(*args):
        if next(calls) == call and threading.current_thread() is threading.main_thread():
            os.kill(os.getpid(), signal.SIGKILL)
        return function(*args)

    setattr(owner, name, dying)


@pytest.mark.parametrize(
    ("where", "first"),
    [
        (("replayaudit.torch.checkpoint.foreign", "hash_all", 2), 2),
        (("replayaudit.group.reporting", "report_checkpoint", 2), 2),
        (("replayaudit.torch.checkpoint.failures", "note_failed", 4), 4),
    ],
    ids=["in the read-back", "before the report", "after the report"],
)
def test_a_kill_as_an_asynchronous_save_is_read_back_in_place_costs_only_that_save(
    tmp_path, service, where, first
):
    script = edited(SCRIPT, tmp_path, {"0, None, True": "0, None, False"})
    job = Job(tmp_path, service, script, partial(kill_in_place, *where), ranks=1)
    with pytest.raises(EOFError):
        job.train(tmp_path / "out", 7)
    service.catch_up(tmp_path / "spools")
    assert job.grades == {f"step-{step}": "screened" for step in {2, first}}
    job.prepare = None
    resumed_from, weights = train(job, 7)
    assert (resumed_from, job.grades["step-6"]) == (first, "screened")
    assert train(job, 7, REPLAYAUDIT_RESUME="from-scratch") == (0, weights)


def takes_the_manifests_name(loop, is_late):
    saves, theirs = Saves(loop), '{"rows": 5}'
    Gate(foreign, "certify").open_once_awaited(saves.audit)
    saves.step(1)
    file = saves.path(1) / "manifest.json"
    if loop.rank == 0 and not is_late:
        file.write_text(theirs)
    with contextlib.nullcontext() if is_late else pytest.raises(SetupError, match="needs the name"):
        saves.save(1)
        if loop.rank == 0:
            file.write_text(theirs)
        saves.audit.finish()
    return file.read_text() == theirs


@pytest.mark.parametrize(("is_late", "grades"), [(False, {}), (True, {1: "tainted"})])
def test_a_read_back_never_replaces_a_manifest_of_the_scripts(play, is_late, grades):
    assert play(takes_the_manifests_name, is_late) == ([True] * 3, grades)


def saves_after_a_wrong_step(loop):
    def strike(result):
        if small_jobs.NOW["step"] == 2 and loop.rank == 1:
            small_jobs.flip(result, 22)

    small_jobs.override("aten::mm", after=strike)
    saves, note, noted = Saves(loop, on_error="continue"), loop.folder / "last-checkpoint.json", []
    for step in 1, 2:
        saves.step(step)
        saves.save(step)
        saves.audit._stepper.writer.background.join()
        noted.append(note.exists() and json.loads(note.read_text())["path"][-1])
    return noted


def test_after_a_tainted_save_a_restart_without_the_service_has_nothing_to_go_by(play):
    results, grades = play(saves_after_a_wrong_step)
    assert (results[0], grades) == (["1", False], {1: "screened", 2: "tainted"})


def test_an_alarm_gets_its_rescue_if_the_save_of_that_very_step_fails(tmp_path, service):
    once = {"self.step == 4:": "self.step == 4 and not checkpoint.rescue:"}
    job = Job(tmp_path, service, edited(SCRIPT, tmp_path, once))
    for each in job.train(tmp_path / "out", 8, "wrong-write", faults=[fault(5, chip="h2")]):
        assert each.error == "StoppedError: replays went against h2/cpu2"
    assert (job.named, job.grades["step-4"]) == ([("h2/cpu2", 5)], "screened")
    assert train(job, 6, REPLAYAUDIT_HOST="new{rank}", **DOUBTFUL)[0] == 4


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="other ranks may not know of it")
def test_a_frameworks_rescue_that_raises_does_not_hide_the_stop(tmp_path, service):
    write = "state = self.contents()\n"
    full = {write: f"{write}            if checkpoint.rescue: raise OSError(28, 'No space')\n"}
    job = Job(tmp_path, service, edited(SCRIPT, tmp_path, full))
    endings = job.train(tmp_path / "out", 8, faults=[fault(4, chip="h2")])
    if job.named != [("h2/cpu2", 4)]:
        pytest.fail(f"the chip must be named all the same: {job.named}")
    assert {each.error for each in endings} == {"StoppedError: replays went against h2/cpu2"}


def test_a_pipe_among_a_checkpoints_files_is_not_read(tmp_path):
    os.mkfifo(tmp_path / "pipe")
    (tmp_path / "weights").touch()
    assert list(ownership.stamps(tmp_path)) == ["weights"]
