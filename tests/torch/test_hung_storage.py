"""Training waits for no file: it goes on while the run's folder hangs, and its notes follow."""

import threading
import time

import pytest
import torch

from replayaudit.record import notes
from replayaudit.torch.step import spending
from tests.support.hung_storage import HungStorage
from tests.torch import small_jobs
from tests.torch.saving_jobs import good, train_on
from tests.torch.saving_jobs import play as play

#: A checkpoint is begun after step 8, and another after 16.
OPTIONS = {"checkpoint_every": 8, "replay_share": 1 / 3}


def count_call(module, _):
    module.calls += 1


def await_hold(storage, thread):
    """On a busy machine, that thread may not have come to the storage in all these steps."""
    deadline = time.monotonic() + 30
    while thread not in storage.held and time.monotonic() < deadline:
        time.sleep(0.01)


def through_a_hang(loop, count, options):
    storage, spending.REVIEW_STEPS = HungStorage(loop.folder), 2
    loop.model.module.register_buffer("calls", torch.zeros(()))
    loop.model.module.register_forward_pre_hook(count_call)
    for done in loop.steps(count, **OPTIONS, **options):
        if done == count - 1 and loop.rank == 0:
            await_hold(storage, "replayaudit notes")
        storage.mend() if done == count - 1 else storage.hang()
    assert loop.audit.lineage.last_passed_sample.step > count - 8 and not loop.audit.failure
    return storage.waits, storage.held


@pytest.mark.parametrize(
    "options", [{}, {"replay_log": True}, {"report_only": True}], ids=lambda each: "".join(each)
)
def test_a_start_and_a_restart_train_on_while_the_storage_hangs(play, tmp_path, options):
    for count, saved in (15, (0, 8, 15)), (23, (0, 8, 15, 16, 23)):
        results, grades = play(through_a_hang, count, options)
        assert [waits for waits, _ in results] == [[]] * 3
        assert "replayaudit notes" in results[0][1]
        assert grades == good(*saved)


def killed_with_notes_unwritten(loop):
    """`on_ranks` kills the ranks once they have returned. Only notes are held up."""
    small_jobs.NOW["unfinished loop"] = steps = loop.steps(15, **OPTIONS)
    for done in steps:
        if done == 0 and loop.rank == 0:
            notes.put("hangs", threading.Event().wait, "")
        if done == 12:
            return


def test_no_checkpoint_overtakes_a_note_and_a_crash_changes_no_bit(play, tmp_path):
    assert play(killed_with_notes_unwritten)[1] == good(0)
    assert not list(tmp_path.glob("run/attempt-1-step-8/*.json"))
    assert not (tmp_path / "run/ddp-buckets.json").exists()
    restarted = play(train_on, 10)[0][0]
    assert restarted == play(train_on, 10, {"folder": tmp_path / "other", "run": "other"})[0][0]


def killed_after_a_step_with_a_slow_note(loop):
    """The note of step 5's batches is held up until a thread waits for it."""
    small_jobs.NOW["unfinished loop"] = steps = loop.steps(8)
    awaited, settle = threading.Event(), notes.settle_sequels
    for done in steps:
        if done == 4:
            loop.await_save()
            notes.put("hangs", awaited.wait, "")
            notes.settle_sequels = lambda: (awaited.set(), settle())
        if done == 5:
            return (loop.folder / "batches/attempt-1-step-4/0").exists()


def test_no_rank_ends_a_step_before_a_finished_checkpoint_has_the_note_of_its_next_batch(play):
    assert play(killed_after_a_step_with_a_slow_note) == ([True] * 3, good(0, 4))
