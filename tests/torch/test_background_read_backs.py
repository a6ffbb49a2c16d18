"""A framework's save is read back beside training, with every check that it has in place."""

import contextlib
import json
import threading
from types import SimpleNamespace

import pytest
import torch

from replayaudit.torch import Framework, FrameworkAudit, Plan, SetupError
from replayaudit.torch.checkpoint import bare_files, foreign, ownership
from replayaudit.torch.state import formats
from tests.torch import small_jobs
from tests.torch.saving_jobs import Gate, good
from tests.torch.saving_jobs import play as play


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
