"""The run's folder on an object store: how its URL is typed, what it asks, and failing requests."""

import itertools
import logging
import sys
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import pytest

from replayaudit import Chip, Lineage, RunFolder, Settings, embedded, storage
from replayaudit.evidence_pb2 import Feedback, Grade, Point
from replayaudit.record import checkpoint, files, marks
from replayaudit.record.spool import Spool
from replayaudit.storage import Url
from tests.folders.test_samples import SAMPLES, contents_in, contents_of, lay_out
from tests.support.store import LOSE_REPLY, every


def folder_as_typed(text):
    return Settings(run="llama", folder=text, spool="/spool").folder


@pytest.mark.parametrize(
    "typed",
    [
        "s3://b1/a/run/",
        "S3://b1/a/run",
        "s3a://b1//a/./run",
        "s3:///b1/a/run",
        Path("s3://b1/a/run"),
    ],
)
def test_a_url_is_the_same_folder_however_it_is_typed(typed):
    assert folder_as_typed(typed) == Url("b1", "a/run")


@pytest.mark.parametrize(
    ("typed", "cause"),
    [
        (" s3://bucket/run", "spaces"),
        ("s3://bucket/run\r", "spaces"),
        ('"s3://bucket/run"', "quotes"),
        ("s3://$BUCKET/run", "variable"),
        ("s3://bucket/${RUN}", "variable"),
        ("s3://bucket/", "BUCKET/FOLDER"),
        ("s3://", "BUCKET/FOLDER"),
        ("s3://minio:9000/bucket/run", "AWS_ENDPOINT_URL"),
        ("s3://bucket/a/../run", r"'\.\.'"),
        ("s3://bucket/run?region=eu-west-1", r"'\?'"),
        ("s3://bucket/runs\\llama", "backslash"),
        ("gs://bucket/run", "AWS_ENDPOINT_URL"),
        ("https://bucket.s3.amazonaws.com/run", "s3://BUCKET/FOLDER"),
        ("s3//bucket/run", "s3://BUCKET/FOLDER"),
        ("s3:bucket/run", "s3://BUCKET/FOLDER"),
        ("arn:aws:s3:::bucket/run", "s3://BUCKET/FOLDER"),
        (Path("s3://bucket/run").absolute(), "as a string"),
    ],
)
def test_a_url_that_cannot_be_used_is_refused_with_the_cause(typed, cause):
    with pytest.raises(ValueError, match=f"^folder is .*{cause}"):
        folder_as_typed(typed)


def test_a_run_on_a_store_is_told_to_use_a_shared_service():
    with pytest.raises(ValueError, match=r"serve --buckets b1.*REPLAYAUDIT_SERVICE"):
        embedded.checked_home(Url("b1", "run"))


def test_without_the_extra_a_url_says_what_to_install(monkeypatch):
    monkeypatch.delattr(storage, "s3", raising=False)
    for name in "s3", "s3_client":
        monkeypatch.delitem(sys.modules, f"replayaudit.storage.{name}", raising=False)
    monkeypatch.setitem(sys.modules, "botocore.parsers", None)
    with pytest.raises(OSError, match=r"pip install 'replayaudit\[s3\]'"):
        RunFolder("s3://b1/run").key()


def test_a_bucket_that_is_not_there_is_named(store):
    with pytest.raises(OSError, match="no bucket missing"):
        RunFolder("s3://missing/run").identify("llama")


def test_no_attempt_begins_where_the_store_does_not_list_what_is_written(store):
    """SeaweedFS keeps a backslash as a slash. Every restart would then begin at step 0."""
    with pytest.raises(OSError, match="does not list what was just written"):
        RunFolder(store.url / "runs\\llama").new_attempt()


def test_a_rank_starts_with_a_few_requests_and_reads_the_key_once(store, tmp_path):
    (first := RunFolder(store.url)).identify("llama")
    key = first.key()
    store.requests.clear()
    folder = RunFolder(str(store.url))
    Spool.of(Settings(run="llama", folder=store.url, spool=tmp_path), Chip(name="c"), folder=folder)
    assert {folder.key() for _ in range(9)} == {key}
    assert [each.method for each in store.requests if each.key.endswith("/key")] == ["GET"]
    assert len(store.requests) <= 6 and "PUT" not in {each.method for each in store.requests}


def test_a_lost_reply_skips_no_attempts_number(store):
    store.trouble = every(1, LOSE_REPLY)
    assert [RunFolder(store.url).new_attempt(confirmed=True) for _ in range(2)] == [1, 2]


def test_jobs_that_begin_at_once_get_one_secret_and_attempts_of_their_own(store):
    def begin(_):
        return (folder := RunFolder(store.url)).secret(), folder.new_attempt(confirmed=True)

    with ThreadPoolExecutor(4) as jobs:
        secrets, attempts = zip(*jobs.map(begin, range(4)), strict=True)
    assert len(set(secrets)) == 1 and len(set(attempts)) == 4


def write_checkpoints(folder, attempt, steps):
    for step in steps:
        lineage = Lineage(attempt=attempt, step=step, grade=Grade.screened)
        facts = {"key": folder.key().hex(), "run_name": folder.full_name()}
        files.make_folder(path := folder.checkpoint_path(attempt, step))
        files.write_file(path / checkpoint.MANIFEST, checkpoint.manifest_text(lineage, **facts))
    return lineage


@pytest.mark.parametrize("to_the_store", [True, False])
def test_a_folder_that_is_copied_to_or_from_a_store_is_a_new_run_with_the_old_ones_past(
    store, tmp_path, to_the_store
):
    old, new = (tmp_path, store.url) if to_the_store else (store.url, tmp_path)
    name = (first := RunFolder(old)).identify("llama")[0]
    write_checkpoints(first, first.new_attempt(), [10])
    first.note_convicted(["gpu-b"])
    copy = lay_out(new, contents_in(old))
    assert copy.identify("llama")[0] != name and copy.former_run(1) == name
    assert copy.original(1) == old and copy.convicted() == {"gpu-b"}
    assert copy.wrote(copy.checkpoint_path(1, 10)) and copy.new_attempt(confirmed=True) > 2
    files.delete_folder(old)
    assert copy.original(1) is None and [each.run for each in copy.moves()] == [name]


def with_each_request_failing(store, work):
    """Yields what `work` gives or raises, when its first request fails, then its second, and so on.

    It ends once the work needs no more requests than that.
    """
    store.limit_tries(1)
    for failing in itertools.count():
        numbers = itertools.count()
        store.trouble = lambda _, n=numbers, k=failing: 503 if next(n) == k else None
        try:
            outcome = work()
        except (OSError, ValueError) as error:
            outcome = error
        store.come_back()
        if next(numbers) <= failing:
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


def test_no_failed_request_changes_an_answer_about_a_run(store):
    lay_out(store.url, contents_of(SAMPLES["troubled"]))
    for name, ask in QUESTIONS.items():
        assert (right := ask(RunFolder(store.url))), name
        for outcome in with_each_request_failing(store, lambda f=ask: f(RunFolder(store.url))):
            assert isinstance(outcome, OSError) or outcome == right, name


def test_no_failed_request_lets_a_run_begin_from_a_withdrawn_checkpoint(store, tmp_path):
    (folder := RunFolder(store.url)).identify("llama")
    write_checkpoints(folder, folder.new_attempt(), [10])
    folder.note_withdrawn(Point(attempt=1, step=5), 1)

    def begin():
        return marks.taints(folder.checkpoint_path(1, 10), RunFolder(tmp_path), "")

    for outcome in with_each_request_failing(store, begin):
        assert isinstance(outcome, ValueError)


def test_no_failed_request_makes_a_note_forget_a_convicted_chip(store):
    (folder := RunFolder(store.url)).note_convicted(["first"])
    serials = map(str, itertools.count())
    for _ in with_each_request_failing(store, lambda: folder.note_convicted([next(serials)])):
        assert "first" in folder.convicted()


def test_no_failed_request_makes_retention_delete_what_the_run_needs(store, caplog):
    caplog.set_level(logging.ERROR)
    (folder := RunFolder(store.url)).identify("llama")
    newest = write_checkpoints(folder, folder.new_attempt(), [1, 2, 3, 10, 11])
    files.write_file(store.url / "verifying", str(folder.checkpoint_path(1, 2)).encode())
    pinned = [str(folder.checkpoint_path(1, 1))]
    feedback = Feedback(pinned=pinned, certified=Point(attempt=1, step=11))
    needed = [(1, 1), (1, 2), (1, 10), (1, 11)]
    for outcome in with_each_request_failing(store, lambda: folder.prune(1, feedback, newest)):
        assert outcome is None and set(folder.checkpoints()) >= set(needed)
    assert folder.checkpoints() == needed
