"""No single failed read of a run's folder changes an answer, or loses anything."""

import errno
import io
import itertools
import logging
import os
from unittest import mock

import pytest

from replayaudit import Lineage, RunFolder
from replayaudit.evidence_pb2 import Feedback, Grade, Point
from replayaudit.record import checkpoint, files, marks
from tests.folders.test_samples import SAMPLES, contents_of, lay_out


@pytest.fixture
def run(tmp_path):
    (tmp_path / "run").mkdir()
    return tmp_path / "run"


def write_checkpoints(folder, attempt, steps):
    for step in steps:
        lineage = Lineage(attempt=attempt, step=step, grade=Grade.screened)
        facts = {"key": folder.key().hex(), "run_name": folder.full_name()}
        files.make_folder(path := folder.checkpoint_path(attempt, step))
        files.write_file(path / checkpoint.MANIFEST, checkpoint.manifest_text(lineage, **facts))
    return lineage


def with_each_read_failing(work):
    """Yields what `work` gives or raises, when its first read fails, then its second, and so on."""
    for failing in itertools.count():
        numbers = itertools.count(-failing)

        def unreliable(read, numbers=numbers):
            def call(*args, **options):
                if next(numbers) == 0:
                    raise OSError(errno.EIO, "Input/output error")
                return read(*args, **options)

            return call

        with (
            mock.patch("os.listdir", unreliable(os.listdir)),
            mock.patch("io.open", unreliable(io.open)),
        ):
            try:
                outcome = work()
            except (OSError, ValueError) as error:
                outcome = error
        if next(numbers) <= 0:
            assert failing
            return
        yield outcome


QUESTIONS = {
    "convicted": RunFolder.convicted,
    "names": RunFolder.full_names,
    "key": RunFolder.key,
    "withdrawn": lambda folder: folder.is_withdrawn((1, 21)),
    "doubtful": lambda folder: folder.is_doubtful((2, 15)),
    "refuted": lambda folder: folder.has_heard_dissent((3, 40)),
    "ledger": lambda folder: folder.ledger_notes(3, 1),
    "origins": lambda folder: folder.origins_of(Lineage(attempt=1, step=5)),
    "chips": lambda folder: folder.chip_ids([1, 3]),
    "service": lambda folder: folder.service_of(3),
}


def test_no_failed_read_changes_an_answer_about_a_run(run):
    lay_out(run, contents_of(SAMPLES["troubled"]))
    for name, ask in QUESTIONS.items():
        assert (right := ask(RunFolder(run))), name
        for outcome in with_each_read_failing(lambda f=ask: f(RunFolder(run))):
            assert isinstance(outcome, OSError) or outcome == right, name


def test_no_failed_read_lets_a_run_begin_from_a_withdrawn_checkpoint(run, tmp_path):
    (folder := RunFolder(run)).identify("llama")
    write_checkpoints(folder, folder.new_attempt(), [10])
    folder.note_withdrawn(Point(attempt=1, step=5), 1)

    def begin():
        return marks.taints(folder.checkpoint_path(1, 10), RunFolder(tmp_path / "heir"), "")

    for outcome in with_each_read_failing(begin):
        assert isinstance(outcome, ValueError)


def test_no_failed_read_makes_a_note_forget_a_convicted_chip(run):
    (folder := RunFolder(run)).note_convicted(["first"])
    serials = map(str, itertools.count())
    for _ in with_each_read_failing(lambda: folder.note_convicted([next(serials)])):
        assert "first" in folder.convicted()


def test_no_failed_read_makes_retention_delete_what_the_run_needs(run, caplog):
    caplog.set_level(logging.ERROR)
    (folder := RunFolder(run)).identify("llama")
    newest = write_checkpoints(folder, folder.new_attempt(), [1, 2, 3, 10, 11])
    files.write_file(run / "verifying", str(folder.checkpoint_path(1, 2)).encode())
    pinned = [str(folder.checkpoint_path(1, 1))]
    feedback = Feedback(pinned=pinned, certified=Point(attempt=1, step=11))
    needed = [(1, 1), (1, 2), (1, 10), (1, 11)]
    for outcome in with_each_read_failing(lambda: folder.prune(1, feedback, newest)):
        assert outcome is None and set(folder.checkpoints()) >= set(needed)
    assert folder.checkpoints() == needed
