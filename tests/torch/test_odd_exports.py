"""Exports that another rank than 0 writes, that share a folder, or that meet a full disk."""

import errno
import shutil
from types import SimpleNamespace

import pytest
import safetensors.torch
import torch

from replayaudit.evidence_pb2 import Grade, Lineage
from replayaudit.record.checkpoint import read_lineage
from replayaudit.record.folder import RunFolder
from replayaudit.torch.provenance import exports, weights


class Model(torch.nn.Linear):
    def save_pretrained(self, folder, name="model.safetensors"):
        folder.mkdir(parents=True, exist_ok=True)
        if name:
            save = safetensors.torch.save_file if "safetensors" in name else torch.save
            save(self.state_dict(), folder / name)


@pytest.fixture
def trained(tmp_path, monkeypatch):
    """Gives a model whose job has a grade, and that job's `Exports`."""
    monkeypatch.setattr(exports, "_jobs", [])

    def trained(grade, rank=0):
        (folder := tmp_path / grade / "replayaudit").mkdir(parents=True)
        lineage = Lineage(attempt=1, step=1, grade=grade)
        world = SimpleNamespace(
            rank=rank, step=2, key=b"k", lineage=lineage, folder=RunFolder(folder)
        )
        alone = SimpleNamespace(later=lambda mine, _merge, then: then(mine))
        world.side_channel = SimpleNamespace(rank=rank, shared=alone)
        (job := exports.Exports(world)).follow([("", model := Model(3, 5))])
        return model, job

    return trained


def inherited(path):
    """The grades that a job with the weights at `path` would be held to."""
    records = weights._records_of(None, path, verifying=False)
    return {Grade.Name(read_lineage(each).grade) for each in records}


def fill_the_disk(monkeypatch):
    def fail(*_):
        raise OSError(errno.ENOSPC, "No space left on device")

    monkeypatch.setattr(exports, "write_file", fail)


def follow_the_advice(path):
    with pytest.raises(ValueError, match="as given, delete") as refusal:
        inherited(path)
    shutil.rmtree(str(refusal.value).rpartition("delete ")[2])
    assert not inherited(path)


@pytest.mark.parametrize("rank", [0, 3])
@pytest.mark.parametrize("name", ["model.safetensors", "adapter_model.bin"])
def test_a_folder_and_its_file_have_the_grade_whichever_rank_wrote(trained, tmp_path, rank, name):
    trained("tainted", rank)[0].save_pretrained(tmp_path / "model", name)
    copy = shutil.copytree(tmp_path / "model", tmp_path / "copy", copy_function=shutil.copyfile)
    assert inherited(copy) == inherited(copy / name) == {"tainted"}


def test_a_file_with_a_name_of_the_scripts_own_has_the_grade(trained, tmp_path):
    trained("tainted")[0].save_pretrained(tmp_path / "tainted/model", "head.pt")
    assert inherited(tmp_path / "tainted/model/head.pt") == {"tainted"}


@pytest.mark.parametrize(
    ("name", "grades"),
    [
        ("", {"tainted"}),
        ("other.bin", {"tainted"}),
        ("model.fp16.safetensors", {"tainted", "screened"}),
        ("model.safetensors", {"screened"}),
    ],
)
def test_a_save_vouches_for_no_file_that_it_did_not_write(trained, tmp_path, name, grades):
    trained("tainted")[0].save_pretrained(folder := tmp_path / "model")
    (model := trained("screened")[0]).save_pretrained(folder, name)
    model.save_pretrained(folder, name)
    assert inherited(folder) == grades
    assert inherited(folder / "model.safetensors") == {max(grades)}
    model.save_pretrained(folder)
    assert inherited(folder) == {"screened"}


def test_a_file_that_a_full_disk_left_without_a_note_is_refused(trained, tmp_path, monkeypatch):
    model, _ = trained("tainted")
    torch.save(model.state_dict(), noted := tmp_path / "tainted/first.pt")
    fill_the_disk(monkeypatch)
    torch.save(model.half().state_dict(), tmp_path / "tainted/draft")
    final = (tmp_path / "tainted/draft").rename(tmp_path / "tainted/final.pt")
    assert inherited(noted) == {"tainted"}
    follow_the_advice(final)


@pytest.mark.xfail(strict=True, raises=ValueError, reason="a full disk holds no note of which file")
def test_a_lost_note_refuses_no_unrelated_weights(trained, tmp_path, monkeypatch):
    model, _ = trained("screened")
    fill_the_disk(monkeypatch)
    torch.save(model.state_dict(), tmp_path / "screened/final.pt")
    torch.save(torch.nn.Linear(64, 64).state_dict(), other := tmp_path / "screened/other.pt")
    assert not inherited(other)


def test_a_taint_reaches_an_export_on_a_full_disk(trained, tmp_path, monkeypatch):
    model, job = trained("screened")
    job.begin_update(1, Grade.screened)
    model.save_pretrained(tmp_path / "model")
    torch.save(model.state_dict(), file := tmp_path / "screened/model.pt")
    fill_the_disk(monkeypatch)
    job.doubt_update()
    copy = shutil.copytree(tmp_path / "model", tmp_path / "copy", copy_function=shutil.copyfile)
    follow_the_advice(copy)
    follow_the_advice(file)
