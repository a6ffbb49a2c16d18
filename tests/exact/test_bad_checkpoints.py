"""A checkpoint that does not read back: who is named, and what is left to resume from."""

import errno
import threading

import numpy as np
import pytest

from replayaudit.record import checkpoint
from replayaudit.record.folder import RunFolder
from replayaudit.standin.model import Model
from replayaudit.standin.worker import FINISHED, STOPPED
from tests.exact.runs import Run, fault
from tests.exact.test_links import NAMES


def judged(tmp_path, service, *faults, **job):
    """Returns the run, whom the judge named, and the steps of the clean checkpoints."""
    name = f"saving-{next(NAMES)}"
    run = Run(tmp_path, *faults, id=name, **{"steps": 12, "workers_per_host": 1, **job})
    service.catch_up(run.spools)
    run.status = service.command("status", name).stdout
    clean = (each for each, grade in service.grades(name).items() if grade == "clean")
    return run, service.named(name), sorted(int(each.rpartition("-")[2]) for each in clean)


def bad_copy(*chips, steps=(4, 8, 12)):
    return fault("checkpoint", chips, steps=list(steps))


@pytest.mark.parametrize("policy", ["continue", "repair", "replace_and_resume"])
@pytest.mark.parametrize(("hosts", "chip"), [(3, "h0w0"), (4, "h2w0")])
def test_a_chip_that_spoils_checkpoints_is_named_and_others_write_them(
    tmp_path, service, policy, hosts, chip
):
    run, named, clean = judged(tmp_path, service, bad_copy(chip), hosts=hosts, on_named=policy)
    stops = policy == "replace_and_resume"
    assert named == [(chip, 4)]
    assert run.record.codes == {STOPPED if stops else FINISHED}
    assert clean == ([0, 4] if stops else [0, 4, 8, 12])
    assert "tainted" not in run.status


def test_a_last_checkpoint_that_is_spoilt_does_not_keep_the_job_from_finishing(tmp_path, service):
    run, named, clean = judged(tmp_path, service, bad_copy("h2w0", steps=[12]))
    assert (run.record.codes, named, clean) == ({FINISHED}, [("h2w0", 12)], [0, 4, 8, 12])


def test_two_hosts_list_the_bad_writer_as_a_suspect_and_still_save(tmp_path, service):
    run, named, clean = judged(tmp_path, service, bad_copy("h1w0"), hosts=2, workers_per_host=2)
    assert (named, clean) == ([], [0, 4, 8, 12])
    assert "h1w0" in run.status


@pytest.mark.parametrize("policy", ["continue", "repair", "replace_and_resume"])
def test_a_spoilt_rescue_is_written_again(tmp_path, service, policy):
    faults = fault("weight_grad", ["h2w0"]), bad_copy("h0w0", steps=[5])
    _, named, clean = judged(tmp_path, service, *faults, on_named=policy, steps=6)
    assert sorted(named) == [("h0w0", 5), ("h2w0", 6)]
    assert clean == [0, 4, 5]


def test_a_state_that_changes_before_its_checkpoint_is_saved_by_the_others(
    tmp_path, service, monkeypatch
):
    write = checkpoint.write_shard

    def flipping(path, job, lineage, shard, *more):
        if (lineage.attempt, lineage.step, shard) == (1, 4, 1):
            weights = job.state()["weights"].reshape(-1)
            weights[weights.size * 3 // 8] ^= 1
        return write(path, job, lineage, shard, *more)

    monkeypatch.setattr(checkpoint, "write_shard", flipping)
    run, named, clean = judged(tmp_path, service)
    assert (run.record.codes, named, clean) == ({STOPPED}, [("h1w0", 5)], [0, 4])


@pytest.mark.parametrize("trouble", ["writes wrongly", "cannot write", "reads wrongly"])
def test_one_hosts_bad_storage_names_nobody_and_costs_no_checkpoint(
    tmp_path, service, monkeypatch, trouble
):
    here, gradient = threading.local(), Model.gradient
    write, read = checkpoint.write_file, checkpoint.read_back

    def noting(model, step, rank):
        here.troubled = rank == 1
        return gradient(model, step, rank)

    def writing(path, *pieces):
        if getattr(here, "troubled", False) and trouble == "cannot write":
            raise OSError(errno.EIO, "a broken mount")
        wrong = getattr(here, "troubled", False) and trouble == "writes wrongly"
        write(path, *[b"!"] * wrong, *pieces)

    def reading(path, pieces):
        file = read(path, pieces)
        file.matches &= not (getattr(here, "troubled", False) and trouble == "reads wrongly")
        return file

    monkeypatch.setattr(Model, "gradient", noting)
    monkeypatch.setattr(checkpoint, "write_file", writing)
    monkeypatch.setattr(checkpoint, "read_back", reading)
    run, named, clean = judged(tmp_path, service, hosts=3)
    assert (run.record.codes, named, clean) == ({FINISHED}, [], [0, 4, 8, 12])


def test_a_full_disk_stops_nothing_and_begins_no_attempt(tmp_path, service, monkeypatch):
    write = checkpoint.write_file

    def writing(path, *pieces):
        if path.parent.name.endswith("step-4"):
            raise OSError(errno.ENOSPC, "no space left")
        write(path, *pieces)

    monkeypatch.setattr(checkpoint, "write_file", writing)
    run, named, clean = judged(tmp_path, service)
    assert (run.record.codes, named, clean) == ({FINISHED}, [], [0, 8, 12])
    assert {line["attempt"] for line in run.record.of("attempt")} == {1}


def spoil_files(monkeypatch, *patterns):
    """Has the storage damage the files that match."""
    write = checkpoint.write_file

    def writing(path, *pieces):
        write(path, *[b"!"] * any(map(path.match, patterns)), *pieces)

    monkeypatch.setattr(checkpoint, "write_file", writing)


def test_bad_storage_names_no_chip_whose_exports_reuse_their_buffers(
    tmp_path, service, monkeypatch
):
    buffers = {}

    def export(model, _step, piece):
        name = next(name for name, a in model.state().items() if np.shares_memory(a, piece))
        buffer = buffers.setdefault((id(model), name, piece.size), np.empty_like(piece))
        buffer[...] = piece
        return buffer

    monkeypatch.setattr(Model, "export", export)
    spoil_files(monkeypatch, "attempt-1-step-4/shard-[01].bin")
    run, named, clean = judged(tmp_path, service)
    assert (run.record.codes, named, clean) == ({FINISHED}, [], [0, 4, 8, 12])


def test_two_writers_that_err_alike_do_not_outvote_the_chip_whose_file_is_right(
    tmp_path, service, monkeypatch
):
    here, gradient = threading.local(), Model.gradient

    def noting(model, step, rank):
        here.faulty = rank < 2
        return gradient(model, step, rank)

    def export(_model, _step, piece):
        piece = piece.copy()
        piece.view(np.uint8)[:1] ^= getattr(here, "faulty", False)
        return piece

    monkeypatch.setattr(Model, "gradient", noting)
    monkeypatch.setattr(Model, "export", export)
    run, named, clean = judged(tmp_path, service, hosts=3, steps=6)
    assert (run.record.codes, named, clean) == ({FINISHED}, [], [0])


@pytest.mark.parametrize("job", [{"hosts": 1}, {"retention": "newest"}])
def test_spoilt_checkpoints_do_not_push_out_the_last_good_one(tmp_path, monkeypatch, job):
    spoil_files(monkeypatch, "*-step-8/*", "*-step-12/*")
    Run(tmp_path, steps=12, checkpoint_keep=3, **job)
    assert RunFolder(tmp_path / "r").checkpoints()[0] == (1, 4)
