"""A store fails some requests or all. What cannot be read must not count as absent."""

import os
import threading
from pathlib import Path
from types import SimpleNamespace

import pytest

from replayaudit.paths import as_path
from replayaudit.record.files import remove_tree, sizes_in, write_file
from replayaudit.record.folder import RunFolder
from replayaudit.store import StoreReadError
from replayaudit.torch.history import batch_notes
from replayaudit.torch.history.step_log import unproved
from tests.support.framework_jobs import Job
from tests.support.ranks import on_ranks
from tests.support.service import running_service
from tests.torch import test_object_store
from tests.torch.test_background_saves import train_on
from tests.torch.test_object_store import FOLDER

store, play = test_object_store.store, test_object_store.play


def test_a_framework_trains_on_if_none_of_a_finished_save_can_be_read(tmp_path, store, service):
    job = Job(tmp_path, service, Path(__file__).with_name("own_framework.py"), ranks=1)
    job.env |= store.variables

    def trouble(method, path):
        is_its = any(each in path for each in ("one/step-4", "one%2Fstep-4"))
        if is_its and method in ("GET", "HEAD"):
            names = {Path(each).name for each in store.client.find(f"{FOLDER}/step-4")}
            return 503 if ".metadata" in names and ".metadata.tmp" not in names else None

    store.trouble = trouble
    assert job.train(FOLDER, 6, "aside")[0].error == ""
    assert job.grades == {"step-2": "screened", "step-4": "tainted", "step-6": "screened"}


def offer(store, service, failing, *options):
    """What `resume` prints while the store refuses the requests that name `failing`."""
    store.trouble = lambda _, path: 403 if failing in path else None
    return service.command("resume", FOLDER, "--accept=screened", "--timeout=60s", *options).stdout


def only_begin(loop):
    assert not list(loop.steps(0))


def test_resume_takes_no_failed_listing_for_a_lack_of_later_work(play, store, service):
    play(only_begin)
    assert offer(store, service, "nothing") == f"{FOLDER}/attempt-1-step-0\n"
    for step in 4, 8:  # Their reports are still in the hosts' spools.
        store.client.pipe_file(f"{FOLDER}/trails/attempt-1-step-{step}/from-0.json", b"")
    assert offer(store, service, "trails") == ""


def train_and_read_logs(loop):
    train_on(loop, 12)
    logs = unproved(as_path(FOLDER), "attempt-1-step-12", loop.rank, ())
    return [len(each.entries) for _, each in logs]


def test_an_outage_loses_no_step_log_and_hides_no_save_or_dissent(play, store, service, tmp_path):
    down = threading.Event()

    def trouble(_, path):
        if "-step-8" in path:
            store.trouble = lambda *_: None
            return None
        if "-step-4" in path:
            down.set()
        return 503 if down.is_set() else None

    store.trouble = trouble
    steps, grades = play(train_and_read_logs)
    assert (steps, grades["attempt-1-step-4"]) == ([4, 4, 4], "tainted")
    newest = f"{FOLDER}/attempt-1-step-12"

    with running_service(tmp_path / "stopped") as away:
        pass
    alone = "--if-away=screened", "--timeout=1s"
    assert offer(store, away, "nothing", *alone) == f"{newest}\n"
    assert offer(store, away, "-step-12", *alone) == ""

    # A verifier's command was killed before it had passed its dissent on.
    assert offer(store, service, "verified/dissent") == f"{newest}\n"
    store.client.pipe_file(f"{newest}-verified/dissent", b"1-9-1-at-1-10")
    assert offer(store, service, "verified/dissent") == ""
    assert newest not in offer(store, service, "nothing")


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="a save does not wait for its log")
def test_a_certified_checkpoint_has_the_step_log_that_its_proof_needs(play, store):
    store.trouble = lambda _, path: 503 if "trails/attempt-1-step-4/from" in path else None
    is_tainted = play(train_on, 4)[1]["attempt-1-step-4"] == "tainted"
    assert is_tainted or store.client.exists(f"{FOLDER}/trails/attempt-1-step-4/from-0.json")


def start_at_once(rank, _coordinator, env):
    os.environ.update(env)
    folder = RunFolder(FOLDER + "/" * rank)
    return folder.secret(), [folder.new_attempt(confirmed=True) for _ in range(3)]


def test_jobs_that_start_at_once_get_one_secret_and_attempts_of_their_own(store):
    secrets, attempts = zip(*on_ranks(3, start_at_once, store.variables), strict=True)
    assert (len(set(secrets)), len(set().union(*attempts))) == (1, 9)


def delete_and_read(_rank, _coordinator, env):
    os.environ.update(env)
    folder = RunFolder(FOLDER)
    for name in "step-1/a", "step-1/b/c", "step-10/a", "step-1-verified/a", "step-1.audit/a":
        write_file(folder.path / name, b"")
    for _ in range(2):
        remove_tree(folder.path / "step-1")
    with pytest.raises(StoreReadError):
        batch_notes.read(SimpleNamespace(folder=folder, rank=0), "start")
    return sorted(sizes_in(folder.path))


def test_a_deletion_spares_longer_names_and_an_unreadable_batch_note_is_an_error(store):
    store.trouble = lambda _, path: 503 if "batches" in path else None
    left = ["step-1-verified/a", "step-1.audit/a", "step-10/a"]
    assert on_ranks(1, delete_and_read, store.variables) == [left]
