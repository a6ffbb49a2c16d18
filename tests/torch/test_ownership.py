"""In a framework's folders the audit deletes and overwrites only what an audited save wrote."""

import errno
import json
import os
from functools import partial
from pathlib import Path

import pytest

from replayaudit.evidence_pb2 import Lineage
from replayaudit.record import checkpoint
from replayaudit.torch.checkpoint import ownership
from tests.support.framework_jobs import EXAMPLES, Job, edited
from tests.torch.test_framework import SCRIPT
from tests.torch.test_restarts import ask_for, begins_at, cut_the_save_short

REPORT_ONLY = {"REPLAYAUDIT_REPORT_ONLY": "1", "REPLAYAUDIT_SERVICE": ""}
SAVE = "\n        loop.rescue()\n"


@pytest.mark.parametrize(
    ("text", "is_ours"),
    [
        (b'{"name": "base", "format": "pt", "digest": "sha256:0"}', False),
        (b'\xef\xbb\xbf{"audio": "a.wav"}\r\n{"audio": "b.wav"}\r\n', False),
        (b"[]", False),
        (checkpoint.manifest_text(Lineage(), ranks=1), True),
        (checkpoint.manifest_text(Lineage(), ranks=1).replace(b"lineage", b"lineagd"), True),
        (checkpoint.manifest_text(Lineage(), ranks=1)[:20], True),
    ],
    ids=["a registry's", "a data set's", "a list", "whole", "a flipped bit", "cut short"],
)
def test_another_tools_manifest_is_told_from_a_damaged_one(tmp_path, text, is_ours):
    (tmp_path / "manifest.json").write_bytes(text)
    assert ownership.is_audited(tmp_path) == is_ours


def test_a_restart_neither_overwrites_nor_prunes_unaudited_training(tmp_path, service):
    edits = {"=STEPS": "=int(sys.argv[2])", "limit=1": "limit=int(sys.argv[3])"}
    edits |= {"train()": "train(sys.argv[2] != '3')", "save_steps=3": "save_steps=1"}
    job = Job(tmp_path, service, edited(EXAMPLES / "trainer.py", tmp_path, edits), ranks=1)
    job.train(out := tmp_path / "out", 3, 9)
    job.train(out, 6, 9, audited=False)
    trained = {(out / f"checkpoint-{step}/model.safetensors").read_bytes() for step in (4, 5, 6)}
    assert job.train(out, 5, 1)[0].error == ""
    assert trained < {each.read_bytes() for each in out.rglob("model.safetensors")}


def test_what_other_training_wrote_under_an_audited_name_is_kept(tmp_path, service):
    job = Job(tmp_path, service, SCRIPT, ranks=1)
    begins_at(job, 4, "one-name")
    [file] = tmp_path.glob("out/latest/*.distcp")
    file.write_bytes(other := file.read_bytes()[::-1])
    assert begins_at(job, 6, "one-name") == 2
    [kept] = tmp_path.glob("out/replayaudit-previous/before-*/latest/*.distcp")
    assert kept.read_bytes() == other


EXPORTS = """
        (output / "latest").mkdir(exist_ok=True)
        (output / "latest" / f"before-{loop.step}.pt").touch()
        loop.rescue(), audit._certify(wait=True)
        (output / "latest" / f"after-{loop.step}.pt").touch()
"""


def test_pruning_deletes_old_saves_and_none_of_the_scripts_files_in_them(tmp_path, service):
    job = Job(tmp_path, service, edited(SCRIPT, tmp_path, {SAVE: EXPORTS}), ranks=1)
    assert begins_at(job, 12, "one-name", **REPORT_ONLY) == 0
    assert len(list(tmp_path.glob("out/**/*.pt"))) == 12
    assert len(list(tmp_path.glob("out/**/*.distcp"))) <= 3


def test_a_scripts_own_manifest_is_not_overwritten(tmp_path, service):
    own = EXPORTS.replace('f"before-{loop.step}.pt").touch()', 'sys.argv[4]).write_text("{}")')
    job = Job(tmp_path, service, edited(SCRIPT, tmp_path, {SAVE: own}), ranks=1)
    assert "another name" in begins_at(job, 2, "one-name", "manifest.json")
    assert begins_at(job, 2, "one-name", "own.json") == 0
    assert "{}" in [each.read_text() for each in tmp_path.glob("out/**/manifest.json")]


def test_a_report_only_job_goes_on_from_the_folder_that_a_failed_save_moved(tmp_path, service):
    job, latest = Job(tmp_path, service, SCRIPT, ranks=1), tmp_path / "out/latest"
    begins_at(job, 2, "one-name")
    job.prepare = cut_the_save_short
    assert "the disk is full" in begins_at(job, 4, "one-name")
    job.prepare = partial(ask_for, latest, newest=True)
    assert begins_at(job, 4, "one-name", **REPORT_ONLY) == 2
    assert json.loads((latest / "manifest.json").read_text())["lineage"]["grade"] == "screened"


def fail_to_read(pattern):
    def failing(read):
        def wrapped(path):
            if Path(path).match(pattern):
                raise OSError(errno.EIO, "Input/output error", str(path))
            return read(path)

        return wrapped

    Path.read_bytes, os.listdir = failing(Path.read_bytes), failing(os.listdir)


def test_a_restart_takes_nothing_that_it_cannot_read_for_absent(tmp_path, service):
    job = Job(tmp_path, service, SCRIPT, ranks=1)
    begins_at(job, 3)
    for pattern in "trails", "step-2/manifest.json", "batches/*-step-2/0":
        job.prepare = partial(fail_to_read, pattern)
        assert "Input/output error" in str(begins_at(job, 3)), pattern
    job.prepare = None
    assert begins_at(job, 3) == 2


def test_a_job_that_has_only_a_standing_agents_spool_waits_for_certificates(tmp_path, service):
    (spool := tmp_path / "standing").mkdir()
    (spool / "agent.lock").touch()
    (spool / "agent.service").write_text(service.address)
    job = Job(tmp_path, service, SCRIPT, ranks=1)
    assert begins_at(job, 12, "one-name", REPLAYAUDIT_SPOOL=str(spool), REPLAYAUDIT_SERVICE="") == 0
    assert len(list(tmp_path.glob("out/**/*.distcp"))) == 6
