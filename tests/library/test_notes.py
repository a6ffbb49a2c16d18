"""The thread that writes small files: in order, within a bound, and never failing in silence."""

import threading
from functools import partial

import pytest

from replayaudit.record import notes


@pytest.fixture(autouse=True)
def own_queue(monkeypatch):
    monkeypatch.setattr(notes, "_queue", notes._Queue())


def hang():
    """Holds the thread up until the event that it returns is set."""
    reached, mended = threading.Event(), threading.Event()
    notes.put("hangs", lambda: (reached.set(), mended.wait()), "")
    reached.wait()
    return mended


def test_notes_are_written_in_order_and_the_newest_of_a_key_wins():
    written, mended = [], hang()
    for key, value in ("a", 1), ("b", 2), ("a", 3), ("c", 4):
        notes.put(key, partial(written.append, value), "")
    assert not written
    mended.set()
    notes.settle()
    assert written == [3, 2, 4]


def test_a_failed_note_is_told_of_once_and_written_before_the_next_checkpoint(tmp_path, caplog):
    (folder := tmp_path / "folder").touch()
    notes.put_file(folder / "note", b"x", "a loss")
    notes.settle(), notes.settle()
    assert [each.getMessage()[:19] for each in caplog.records] == ["replayaudit: a loss"]
    folder.unlink()
    notes.settle()
    assert (folder / "note").read_bytes() == b"x"


def test_a_failed_note_never_replaces_a_newer_one(tmp_path):
    (folder := tmp_path / "folder").touch()
    notes.put_file(folder / "note", b"old", "")
    notes.settle()
    folder.unlink()
    mended = hang()
    notes.put_file(folder / "note", b"new", "")
    notes.settle(0)
    mended.set()
    notes.settle(), notes.settle()
    assert (folder / "note").read_bytes() == b"new"


def test_later_notes_cannot_keep_a_checkpoint_waiting():
    over = threading.Event()

    def again():
        if not over.is_set():
            notes.put("again", again, "")

    again()
    notes.settle()
    over.set()
    notes.settle()
    assert not notes._queue.waiting


def test_storage_that_hangs_costs_bounded_memory_and_each_loss_is_told(caplog):
    written, mended = [], hang()
    for number in range(notes.MAX_NOTES + 2):
        notes.put(number, partial(written.append, number), f"loss {number}")
    mended.set()
    notes.settle()
    assert written == [*range(2, notes.MAX_NOTES + 2)]
    assert [each.args[0] for each in caplog.records] == ["loss 0", "loss 1"]
