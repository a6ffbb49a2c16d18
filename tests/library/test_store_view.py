"""A verifier's script can read an object store, and changes nothing there outside its proof."""

import os
import subprocess
import sys

import pytest

from replayaudit.record.files import entries_in, read_file, write_file
from tests.support.open_bugs import StillOpenError, promise

#: It has not imported the audit, and takes a URL without its scheme.
SCRIPT = """
import subprocess, sys
import botocore.session, s3fs
run = sys.argv[1]
bucket, key = run.split("/", 1)
files, client = s3fs.S3FileSystem(), botocore.session.Session().create_client("s3")
assert files.cat(f"{run}/old") == b"old"
files.pipe(f"{run}/old", b"new")
with files.open(f"{run}/large", "wb", block_size=5 << 20) as large:
    large.write(bytes(11 << 20))
files.mv(f"{run}/moved", f"{run}/elsewhere")
files.rm(f"{run}/pruned", recursive=True)
client.put_object(Bucket=bucket, Key=f"{key}/new", Body=b"new")
client.delete_object(Bucket=bucket, Key=f"{key}/deleted")
child = f"import s3fs; s3fs.S3FileSystem().pipe('{run}/childs', b'new')"
subprocess.run([sys.executable, "-c", child], check=True)
"""
WITHOUT_BOTOCORE = """
import sys, botocore.session, urllib3
bucket, key = sys.argv[1].split("/", 1)
client = botocore.session.Session().create_client("s3")
url = client.generate_presigned_url("delete_object", {"Bucket": bucket, "Key": f"{key}/old"})
assert urllib3.request("DELETE", url).status == 204
"""
OF_THE_AUDIT = """
import sys
from replayaudit.record.files import delete_folder, write_file
from replayaudit.storage import place_of, view
run = place_of(f"s3://{sys.argv[1]}")
view.share(run / "proof")
for name in "proof/taken", "proof-2/taken", "attempts/2":
    write_file(run / name, replace=False)
delete_folder(run / "pruned")
try:
    write_file(run / "old", replace=False)
except FileExistsError:
    print("refused")
"""
BEFORE = dict.fromkeys(("old", "moved", "deleted", "pruned/a", "pruned/b"), b"old")


@pytest.fixture
def run(store):
    for name, data in BEFORE.items():
        write_file(store.url / name, data)
    return store.url


def held(run):
    return {each.name: read_file(run / each.name) for each in entries_in(run, deep=True)}


def start(run, script, work, **variables):
    command = [sys.executable, "-c", script, f"{run.bucket}/{run.key}"]
    env = os.environ | variables | {"REPLAYAUDIT_SPOOL": str(work / "spool")}
    (work / "here").mkdir()
    done = subprocess.run(command, env=env, cwd=work / "here", capture_output=True, text=True)
    assert done.returncode == 0, done.stderr
    return done.stdout


@pytest.mark.parametrize("order", ["REPLAYAUDIT_VERIFY", "REPLAYAUDIT_LOOK_BACK"])
def test_a_verifiers_or_replayers_script_changes_nothing_on_the_store(run, tmp_path, order):
    start(run, SCRIPT, tmp_path, REPLAYAUDIT_RESUME="verify-only", **{order: str(run / "any")})
    assert held(run) == BEFORE


def test_the_same_script_changes_the_store_in_a_job(run, tmp_path):
    start(run, SCRIPT, tmp_path)
    assert held(run).keys() == {"old", "large", "elsewhere", "new", "childs"}


def test_the_audit_in_a_verifier_writes_only_in_the_folder_that_it_shares(run, tmp_path):
    order = {"REPLAYAUDIT_RESUME": "verify-only", "REPLAYAUDIT_VERIFY": str(run / "any")}
    assert start(run, OF_THE_AUDIT, tmp_path, **order) == "refused\n"
    assert held(run) == BEFORE | {"proof/taken": b""}


@pytest.mark.xfail(strict=True, raises=StillOpenError, reason="it looks like any other request")
def test_a_verifier_cannot_change_a_store_through_another_client(run, tmp_path):
    order = {"REPLAYAUDIT_RESUME": "verify-only", "REPLAYAUDIT_VERIFY": str(run / "any")}
    start(run, WITHOUT_BOTOCORE, tmp_path, **order)
    promise(held(run) == BEFORE)
