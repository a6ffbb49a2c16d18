"""Old step logs and batch notes are pruned, and what is left of them serves as they did."""

import random
import threading
from dataclasses import replace
from functools import partial
from types import SimpleNamespace

import pytest
import torch

from replayaudit.digest import draw
from replayaudit.evidence_pb2 import Grade
from replayaudit.group.tally import Tally
from replayaudit.group.tree import TreeGroup
from replayaudit.record.folder import RunFolder
from replayaudit.torch import Audit
from replayaudit.torch.checkpoint import restart
from replayaudit.torch.history import batch_notes, job_sums, log_pruning, packs
from replayaudit.torch.history.job_sums import Differs
from replayaudit.torch.history.log_pruning import WHOLE_LOGS
from replayaudit.torch.history.step_log import StepLog, unproved
from tests.support.ranks import on_ranks, start_rank
from tests.support.service import spooled
from tests.torch import test_verify
from tests.torch.test_step_log import CHIPS, log_of, on_all  # noqa: F401

# ruff: noqa: F811

STEPS = 20


def name_of(number, attempt=1):
    return f"attempt-{attempt}-step-{number * STEPS}" * (number > 0)


def write_logs(on_all, numbers, attempt=1):
    def write(world):
        world.group, made = TreeGroup(world.side_channel), log_of(world.rank, STEPS)
        for n in numbers:
            entries = [replace(each, batch=draw(n, each.batch)) for each in made.entries]
            name, previous = name_of(n, attempt), name_of(n - 1, attempt)
            replace(made, previous=previous, entries=entries).write(world, name, 7)
            batch_notes.write(world, name, 100 * n + world.rank, together=n % 2 == 0)
            for each in threading.enumerate() if world.rank == 0 else ():
                if each.name == "replayaudit pruning":
                    each.join()

    on_all(write)


def whole_logs(folder):
    return sorted(packs.point_of(each.name) for each in folder.glob("trails/attempt-*"))


def test_sums_tell_the_one_rank_that_differs_and_notice_several(on_all):
    def compare(world):
        channel, rank = world.side_channel, world.rank
        world.tally = Tally(TreeGroup(channel), channel, b"key")
        sums = job_sums.add_up(channel, [rank] * 5, "")[: 5 * job_sums.SIZE_BYTES]
        now = rank, rank or 9, rank + (rank == 5), rank + (rank in (1, 3)), 5 - rank
        return job_sums.compare(world, now, sums)

    same, first, last, two, swapped = zip(*on_all(compare), strict=True)
    assert set(same) == {Differs.NO}
    assert first == last[::-1] == (Differs.ALONE, *same[1:])
    assert set(two + swapped) == {Differs.PERHAPS}


def test_an_old_log_takes_64_bytes_a_step_for_the_whole_job_and_still_reads(tmp_path, on_all):
    def stored():
        files = [each for each in tmp_path.rglob("*") if each.is_file()]
        return len(files), sum(each.stat().st_size for each in files)

    write_logs(on_all, range(1, 1 + 2 * WHOLE_LOGS))
    files, size_bytes = stored()
    write_logs(on_all, range(1 + 2 * WHOLE_LOGS, 1 + 4 * WHOLE_LOGS))
    assert stored()[0] == files + 4  # two packs, and two blocks of the second launch's ranks
    assert stored()[1] < size_bytes + 2 * WHOLE_LOGS * STEPS * 64
    for rank, chip in enumerate(CHIPS):
        logs = [each for _, each in unproved(tmp_path, name_of(4 * WHOLE_LOGS), rank, ())]
        assert [each.is_summary for each in logs] == [False] * WHOLE_LOGS + [True] * 3 * WHOLE_LOGS
        new, old = logs[0], logs[-1]
        assert (old.chip, old.setup, old.serials) == (chip, new.setup, new.serials)
        steps = [[(e.attempt, e.recomputation) for e in each.entries] for each in (old, new)]
        assert steps[0] == steps[1]
    for n in 1, 2:  # Four ranks make a block here.
        notes = on_all(lambda world, n=n: batch_notes.read(world, name_of(n)))
        assert notes == [*range(100 * n, 100 * n + 4), None, None]


def test_a_log_whose_summary_is_damaged_stays_and_a_damaged_pack_is_refused(tmp_path, on_all):
    write_logs(on_all, range(1, 1 + WHOLE_LOGS))
    chance = random.Random(0)
    for path in sorted(tmp_path.glob(f"trails/*/{log_pruning.SUMMARY}")):
        data = bytearray(path.read_bytes())
        data[chance.randrange(len(data) - 8)] ^= 1
        path.write_bytes(data)
    write_logs(on_all, range(1 + WHOLE_LOGS, 1 + 3 * WHOLE_LOGS))
    assert len(whole_logs(tmp_path)) == 2 * WHOLE_LOGS
    assert not StepLog.read(tmp_path, name_of(1), 0).is_summary
    [pack] = tmp_path.glob("trails/packs/*")
    pack.write_bytes(pack.read_bytes()[:-1])
    with pytest.raises(ValueError, match="missing or damaged"):
        StepLog.read(tmp_path, name_of(1 + WHOLE_LOGS), 0)


def test_the_logs_that_tell_a_restart_how_far_the_run_has_been_stay_whole(tmp_path, on_all):
    write_logs(on_all, [1, 2, 99])
    write_logs(on_all, range(3, 1 + 2 * WHOLE_LOGS), attempt=2)
    untainted = whole_logs(tmp_path)
    assert untainted[:2] == [(1, 99 * STEPS), (2, (WHOLE_LOGS + 1) * STEPS)]
    on_all(lambda world: world)[0].lineage.grade = Grade.tainted
    write_logs(on_all, range(1 + 2 * WHOLE_LOGS, 1 + 4 * WHOLE_LOGS), attempt=2)
    assert whole_logs(tmp_path)[:-WHOLE_LOGS] == untainted


def test_a_restart_finds_the_last_good_save_behind_many_that_failed(tmp_path, on_all):
    write_logs(on_all, range(1, 1 + 2 * WHOLE_LOGS))
    world = SimpleNamespace(folder=RunFolder(tmp_path))
    for number in range(3, 1 + 2 * WHOLE_LOGS):
        (note := restart._failure_note(world, (1, number * STEPS))).parent.mkdir(exist_ok=True)
        note.touch()
    assert restart._last_untainted(world).previous == name_of(1)


def prune_all(root, monkeypatch):
    """As if the run had gone on for long."""
    monkeypatch.setattr(log_pruning, "WHOLE_LOGS", 1)
    (later := root / "run/trails/attempt-1-step-9").mkdir()
    log_pruning._prune(root / "run", later.name, False, bool)
    later.rmdir()
    assert not whole_logs(root / "run")


def test_summaries_withdraw_the_same_step_and_suspect_the_same_chip(tmp_path, monkeypatch):
    keys = (bytes([n]) * 16 for n in range(256))
    (tmp_path / "run").mkdir()
    (tmp_path / "run" / "key").write_bytes(next(k for k in keys if draw(k, "sample", 0) % 100 > 4))
    run = partial(test_verify.run, tmp_path, by_rank=False)
    assert run("product") == ""
    prune_all(tmp_path, monkeypatch)
    assert "Checkpoints from step 3 are withdrawn" in run(verify=4)
    dissents = (each.report.dissent_details for each in spooled(tmp_path / "spools"))
    assert {chip.name for each in dissents for chip in each.suspects} == {"h1/cpu1"}


def test_a_summary_shows_a_checkpoint_that_differs_only_in_a_buffer(tmp_path, monkeypatch):
    assert test_verify.run(tmp_path) == ""
    prune_all(tmp_path, monkeypatch)
    assert "all steps match, but not" in test_verify.run(tmp_path, (4, "update"), verify=4)
    assert test_verify.run(tmp_path, verify=4) == ""


def saves_every_step(rank, coordinator, root, verify):
    start_rank(rank, coordinator, root, host="v{rank}" if verify else "h{rank}")
    torch.manual_seed(0)
    model = torch.nn.parallel.DistributedDataParallel(torch.nn.Linear(8, 8))
    optimizer = torch.optim.SGD(model.parameters(), 0.01)
    torch.manual_seed(rank)
    options = {"folder": root / "run", "checkpoint_every": 1, "verify": verify}
    audit = Audit(model, optimizer, run="r", **options)
    gradient = audit.gradient(lambda rows: model(rows).square().mean().backward())
    try:
        for _ in audit.steps(2 * WHOLE_LOGS):
            gradient(torch.randn(8, 8))
            optimizer.step()
            optimizer.zero_grad()
    except SystemExit as end:
        assert verify and not end.code


def test_a_run_that_has_pruned_its_logs_is_proved_from_step_0(tmp_path):
    on_ranks(3, saves_every_step, tmp_path, "")
    assert whole_logs(tmp_path / "run")[0] == (1, WHOLE_LOGS)
    target = tmp_path / f"run/attempt-1-step-{2 * WHOLE_LOGS}"
    on_ranks(3, saves_every_step, tmp_path, str(target))
    assert target.with_name(f"{target.name}-verified").joinpath("proved").exists()
