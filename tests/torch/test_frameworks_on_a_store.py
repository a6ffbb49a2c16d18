"""A framework saves at an s3:// URL by itself, and the audit reads back and guards its saves."""

import contextlib
import itertools
import json
from pathlib import Path

import pytest
import torch

from replayaudit.record.files import entries_in, files_in, read_file
from replayaudit.torch import Framework, FrameworkAudit, SetupError
from replayaudit.torch.checkpoint import moving
from tests.support.framework_jobs import Job, edited
from tests.torch.test_checkpoints_on_a_store import PIECE_BYTES, reads_by_ranks

SCRIPT = Path(__file__).with_name("own_framework.py")


def job_on(store, root, service, script=SCRIPT, ranks=2):
    job = Job(root, service, script, ranks=ranks)
    job.env |= store.variables | {"REPLAYAUDIT_REPLAY_LOG": "0"}
    return job


def note_copies():
    names, copy = [], moving.copy_file
    moving.copy_file = lambda source, target: (names.append(source.name), copy(source, target))
    return lambda: sorted(names)


def test_the_ranks_share_the_move_of_a_save_whose_name_is_used_again(tmp_path, store, service):
    job = job_on(store, tmp_path, service)
    job.prepare = note_copies
    endings = job.train(store.url, 4, "one-name", "wrong-write")
    copies = [[".metadata", "__1_0.distcp", "manifest.json"], ["__0_0.distcp"]]
    assert [(each.error, each.seen) for each in endings] == [("", each) for each in copies]
    assert service.offer(job.run).startswith(f"{store.url}/replayaudit-previous/step-2-")

    store.limit_tries(1)
    store.trouble = lambda request: (
        500 if request.method == "PUT" and "previous" in request.key else None
    )
    job.env |= store.variables
    for each in job.train(store.url, 6, "one-name"):
        assert "latest may still be needed, and cannot be moved aside" in each.error
    assert service.offer(job.run) == f"{store.url}/latest"

    store.come_back()
    assert {each.error for each in job.train(store.url, 6, "one-name")} == {""}
    assert json.loads(read_file(store.url / "end.json"))["first"] == 4
    assert service.offer(job.run) == f"{store.url}/latest"
    assert not [e for e in entries_in(store.url, deep=True) if e.name.endswith(".moving")]


SAVES_AFTERWARDS = """audit.finish()
loop.wait()
audit.make_room(output / "latest")
dcp.save({"other": torch.ones(1)}, checkpoint_id=str(output / "latest"))
"""


def test_a_save_without_a_grade_waits_until_the_good_one_has_moved(tmp_path, store, service):
    script = edited(SCRIPT, tmp_path, {"audit.finish()\n": SAVES_AFTERWARDS})
    job = job_on(store, tmp_path, service, script)
    assert {each.error for each in job.train(store.url, 2, "one-name")} == {""}
    [kept] = files_in(store.url / "replayaudit-previous")
    assert service.offer(job.run) == str(kept / "latest")
    assert "manifest.json" not in [each.name for each in files_in(store.url / "latest")]


MANY_TENSORS = """
ballast = {str(n): torch.full([3000 + (n % 50 == 0) * (5 << 20)], float(n)) for n in range(200)}
ballast = {f"{dist.get_rank()}-{name}": each for name, each in ballast.items()}
torch.manual_seed(0)
"""


def test_a_frameworks_read_back_takes_a_request_for_each_8_mib_and_some_for_each_file(
    tmp_path, store, service
):
    edits = {'"step": self.step}': '"step": self.step, "ballast": ballast}'}
    edits["torch.manual_seed(0)\n"] = MANY_TENSORS
    job = job_on(store, tmp_path, service, edited(SCRIPT, tmp_path, edits))
    assert {each.error for each in job.train(store.url, 2)} == {""}
    assert job.grades == {"step-2": "screened"}
    for file in (e for e in entries_in(store.url / "step-2") if e.name.endswith(".distcp")):
        reads = reads_by_ranks(store, store.url / "step-2" / file.name)
        assert file.size_bytes > 9 * PIECE_BYTES
        assert len(reads) <= file.size_bytes / PIECE_BYTES + 10


class OnDisks(Framework):
    contents = read = plan = None


class OnStores(OnDisks):
    uses_stores = True


def test_a_framework_that_cannot_save_on_a_store_is_refused_before_any_request(store):
    with pytest.raises(SetupError, match=r"folder is the URL s3://.* Only TorchTitan, Lightning"):
        FrameworkAudit(OnDisks(), torch.device("cpu"), run="r", folder=str(store.url))
    assert not store.requests


@pytest.mark.parametrize(
    ("place", "objection"),
    [
        *((each, "") for each in ("s3://b/run", "s3://b/run/", "s3a://b/run", "/out", None)),
        *(
            (each, "give 's3://b/run'")
            for each in (Path("s3://b/run"), "S3://b/run", "s3://b//run")
        ),
        ("gs://b/run", "or s3://BUCKET/FOLDER"),
        ("s3://host:9000/b/run", "AWS_ENDPOINT_URL"),
    ],
)
def test_a_url_that_the_framework_and_the_audit_would_read_differently_is_refused(place, objection):
    said = OnStores.objection_to(dirpath=place)
    assert objection in said and bool(said) == bool(objection)


@pytest.mark.slow
@pytest.mark.parametrize("part", range(3))
def test_a_store_that_goes_down_at_any_write_of_a_save_leaves_the_one_before(
    tmp_path, store, service, part
):
    """That save takes the first one's name, so it begins with a move."""
    store.limit_tries(1)
    job = job_on(store, tmp_path, service)
    assert {each.error for each in job.train(tmp_path / "out", 5, "one-name")} == {""}
    fault_free = json.loads((tmp_path / "out/end.json").read_text())["weights"]
    for answered in itertools.count(part, 3):
        job, url, writes = job_on(store, tmp_path, service), store.url / str(answered), []

        def trouble(request, writes=writes, answered=answered):
            is_write = request.method in ("PUT", "POST", "DELETE")
            if is_write and (writes or "failed-saves/attempt-1-step-4" in request.key):
                writes.append(request)
            return 403 if len(writes) > answered else None

        store.trouble = trouble
        with contextlib.suppress(AssertionError, EOFError):  # The script fails too.
            job.train(url, 4, "one-name")
        store.come_back()
        service.catch_up(tmp_path / "spools")
        assert {each.error for each in job.train(url, 5, "one-name")} == {""}, writes[answered]
        end = json.loads(read_file(url / "end.json"))
        assert end["first"] in (2, 4) and end["weights"] == fault_free, writes[answered]
        if len(writes) <= answered:
            break
    assert answered > 15
