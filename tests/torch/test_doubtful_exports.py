"""An export bears a mark for just as long as its steps are in doubt."""

import os
import shutil
import subprocess
from types import SimpleNamespace

import pytest

from replayaudit.evidence_pb2 import Grade, Lineage
from replayaudit.record.folder import RunFolder
from replayaudit.torch.provenance import doubtful_exports
from replayaudit.torch.provenance.exports import Exports
from replayaudit.torch.restart import asking
from tests.support.framework_jobs import Job, fault
from tests.torch.test_bare_files import SCRIPT


def marks_in(folder):
    return {str(each.relative_to(folder)) for each in folder.rglob("*IN-DOUBT.txt")}


@pytest.fixture
def job(tmp_path, monkeypatch):
    """It has no service, and has taken step 1."""
    monkeypatch.setattr(asking, "run", lambda *_, **__: None)
    monkeypatch.setattr(doubtful_exports, "_jobs", {})
    for name in "rename", "replace":
        monkeypatch.setattr(os, name, doubtful_exports._following(getattr(os, name)))
    for name in "copyfile", "copystat":
        monkeypatch.setattr(shutil, name, doubtful_exports._noting_copy(getattr(shutil, name)))
    monkeypatch.setattr(doubtful_exports, "_follow_files", lambda: None)
    monkeypatch.chdir(tmp_path)
    lineage = Lineage(attempt=1, step=1, grade=Grade.screened)
    world = SimpleNamespace(rank=0, key=b"k", lineage=lineage, folder=RunFolder(tmp_path / "run"))
    marks = doubtful_exports.DoubtfulExports(world, SimpleNamespace(accept_doubtful=False))
    exports = Exports(world, marks)

    def save(name):
        (path := tmp_path / name).parent.mkdir(exist_ok=True)
        with exports.noting(path.parent) if path.suffix else exports.noting_file(path):
            path.write_text(name)

    return SimpleNamespace(save=save, exports=exports, folder=world.folder, lineage=lineage)


@pytest.mark.parametrize("doubt_is_first", [True, False])
def test_a_mark_reaches_an_export_under_its_new_name(job, tmp_path, doubt_is_first):
    if doubt_is_first:
        job.folder.note_doubtful(1, 1)
    for name in "file", "model/model.safetensors", "outer/inner", "far", "stays":
        job.save(name)
    os.mkdir("elsewhere")
    os.rename("file", "renamed"), os.replace(b"renamed", tmp_path / "twice")
    (tmp_path / "model").rename("final")
    shutil.move("outer", "elsewhere"), shutil.move("far", "elsewhere")
    with pytest.raises(FileNotFoundError):
        os.rename("stays", "missing/stays")
    with pytest.raises(IsADirectoryError):
        os.rename("stays", "final")
    if not doubt_is_first:
        assert not marks_in(tmp_path)
        job.folder.note_doubtful(1, 1)
    names = "twice.", "final/", "elsewhere/outer/inner.", "elsewhere/far.", "stays."
    assert marks_in(tmp_path) == {f"{each}IN-DOUBT.txt" for each in names}


@pytest.mark.parametrize("doubt_is_first", [True, False])
def test_the_scripts_copy_of_an_export_gets_its_mark(job, tmp_path, doubt_is_first):
    if doubt_is_first:
        job.folder.note_doubtful(1, 1)
    job.save("w"), job.save("model/model.safetensors")
    (tmp_path / "model/config.json").write_text("{}")
    shutil.copy("w", "copy"), shutil.copy2("copy", "again"), shutil.copytree("model", "tree")
    shutil.copyfile("model/model.safetensors", "part"), shutil.copy("model/config.json", "config")
    job.folder.note_doubtful(1, 1)
    names = "w.", "copy.", "again.", "model/", "tree/", "part."
    assert marks_in(tmp_path) == {f"{each}IN-DOUBT.txt" for each in names}


def test_another_programs_copy_of_a_folder_says_that_it_is_unproved_and_where_to_ask(job, tmp_path):
    job.save("model/model.safetensors")
    subprocess.run(["cp", "-r", "model", "copy"], check=True)
    [note] = (tmp_path / "copy").rglob("UNPROVED.txt")
    assert f"replayaudit exports {job.folder.path}" in note.read_text()


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="nobody knows where that copy is")
def test_another_programs_copy_of_an_export_gets_its_mark(job, tmp_path):
    job.save("w")
    subprocess.run(["cp", "w", "copy"], check=True)
    job.folder.note_doubtful(1, 1)
    assert marks_in(tmp_path) == {"w.IN-DOUBT.txt", "copy.IN-DOUBT.txt"}


@pytest.mark.parametrize("name", ["latest", "latest/model.safetensors"])
def test_an_export_that_another_program_moves_aside_outlasts_the_next_of_its_name(
    job, tmp_path, name
):
    job.save(name)
    subprocess.run(["mv", "latest", "previous"], check=True)
    job.lineage.attempt = 2
    job.save(name)
    job.folder.note_doubtful(1, 1)
    assert marks_in(tmp_path) == {f"previous{'/' if '/' in name else '.'}IN-DOUBT.txt"}


def test_a_save_of_an_update_that_was_taken_back_meanwhile_is_marked(job, tmp_path):
    with job.exports.noting_sharded(tmp_path):
        job.lineage.attempt = 2
        job.lineage.ancestors.add(attempt=1, step=0)
        (tmp_path / ".metadata").write_text("index")
    assert marks_in(tmp_path) == {"IN-DOUBT.txt"}


def test_a_checkpoint_that_another_thread_still_writes_is_no_export(job, tmp_path):
    job.folder.note_doubtful(1, 1)
    with job.exports.paused(tmp_path.resolve()):
        pass
    with job.exports.noting_sharded(tmp_path):
        (tmp_path / ".metadata").write_text("index")
    assert not marks_in(tmp_path)


def test_a_sound_export_that_replaces_a_doubtful_one_has_no_mark(job, tmp_path):
    job.save("w")
    job.folder.note_doubtful(1, 1)
    job.lineage.attempt = 2
    job.save("draft"), os.replace("draft", "w")
    job.folder.note_doubtful(1, 1)
    assert not marks_in(tmp_path)


def test_a_wrong_update_marks_just_what_was_saved_of_it(job, tmp_path):
    job.save("before")
    job.exports.begin_update(2, Grade.screened)
    job.save("draft"), os.rename("draft", "within")
    job.exports.doubt_update()
    assert marks_in(tmp_path) == {"within.IN-DOUBT.txt"}


def test_a_naming_marks_an_earlier_export_and_a_proof_unmarks_it(tmp_path, service):
    (script := tmp_path / "train.py").write_text(SCRIPT.replace("every=2", "every=1"))
    job, out = Job(tmp_path, service, script, ranks=3), tmp_path / "a"
    job.env["TURN_1"] = "torch.distributed.get_rank() or save_file(model.state_dict(), out + '/w')"
    assert "StoppedError" in job.train(out, faults=[fault(2, "h1", bits=[22])])[0].error
    assert marks_in(out) == {"w.IN-DOUBT.txt"}
    assert service.command("exports", out).returncode == 1
    refused = service.command("deliver", out, tmp_path / "m", "--accept", "best").stderr
    assert "the run is in doubt" in refused and "replayaudit verify" in refused, refused
    order = {"REPLAYAUDIT_VERIFY": str(out / "replayaudit/attempt-1-step-1")}
    assert job.train(out, REPLAYAUDIT_HOST="v{rank}", **order)[0].error == ""
    assert service.command("exports", out).returncode == 0 and not marks_in(out)
    assert "as after a fault" in service.command("deliver", out, tmp_path / "m").stderr
