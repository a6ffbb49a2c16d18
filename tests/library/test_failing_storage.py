"""What cannot be read is not absent, and failing storage leaves no rank waiting."""

import errno
import io
import os
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager
from pathlib import Path
from types import SimpleNamespace
from typing import Any

import pytest

from replayaudit import Chip, Claim, RunFolder, Settings
from replayaudit.evidence_pb2 import Grade, Origin, Point
from replayaudit.group.side_channel import SideChannel
from replayaudit.group.world import StorageError, World
from replayaudit.record import marks
from replayaudit.record.files import write_file
from replayaudit.record.spool import Spool
from tests.exact.own_trainer import FAULTY_STEP, train
from tests.exact.runs import Run
from tests.library.test_retention import certifying, kept
from tests.library.test_storage import write_checkpoints


@contextmanager
def unreadable(path: Path) -> Iterator[None]:
    def failing(real: Any) -> Any:
        def call(name: Any, *more: Any, **named: Any) -> Any:
            if str(name) == str(path):
                raise OSError(errno.EACCES, "refused", str(path))
            return real(name, *more, **named)

        return call

    with pytest.MonkeyPatch.context() as patch:
        for module, name in (io, "open"), (os, "listdir"), (os, "scandir"):
            patch.setattr(module, name, failing(getattr(module, name)))
        yield


@pytest.fixture
def folder(tmp_path: Path) -> RunFolder:
    made = RunFolder(tmp_path / "run")
    made.identify("run")
    write_checkpoints(made, made.new_attempt(), [Grade.screened] * 4)
    return made


@pytest.mark.parametrize("name", ["withdrawn", "doubtful", "attempt-1-step-2/manifest.json"])
def test_no_run_begins_from_a_checkpoint_whose_marks_cannot_be_read(
    folder: RunFolder, tmp_path: Path, name: str
) -> None:
    heir, path = RunFolder(tmp_path / "heir"), folder.checkpoint_path(1, 2)
    assert not marks.taints(path, heir, "")
    with unreadable(folder.path / name), pytest.raises(ValueError, match=f"cannot tell.*{name}"):
        marks.taints(path, heir, "")


def test_a_note_that_cannot_be_read_is_not_overwritten(folder: RunFolder) -> None:
    folder.note_convicted(["first"])
    folder.note_suspect("first")
    with unreadable(folder.path / "convicted"), unreadable(folder.path / "suspect-hosts"):
        folder.note_convicted(["second"])
        folder.note_suspect("second")
    assert "first" in folder.convicted() & folder.suspects()
    with unreadable(folder.path / "run.json"), pytest.raises(OSError, match="refused"):
        folder.identify("renamed")


@pytest.mark.parametrize("name", ["verifying", "attempt-1-step-1/manifest.json", "misses"])
def test_retention_keeps_what_it_cannot_tell_of(folder: RunFolder, name: str) -> None:
    with unreadable(folder.path / name):
        assert 1 in kept(folder, certifying(folder, 4))
    assert kept(folder, certifying(folder, 4)) == [3, 4]


@pytest.mark.parametrize(("mode", "wanted"), [(0o775, 0o775), (0o750, 0o755)])
def test_an_heirs_umask_does_not_hide_the_pins_from_their_run(
    folder: RunFolder, tmp_path: Path, mode: int, wanted: int
) -> None:
    folder.path.chmod(mode)
    before = os.umask(0o077)
    try:
        RunFolder(tmp_path / "heir").pin_origin(Origin(folder=str(folder.path)))
    finally:
        os.umask(before)
    assert (folder.path / "begun-from").stat().st_mode & 0o777 == wanted


def test_unreadable_launches_clear_no_chip(folder: RunFolder) -> None:
    folder.note_launch(1, ["early"])
    folder.note_launch(2, ["late"])
    with unreadable(folder.path / "launches"):
        assert any(each.may_have_had("late") for each in folder.launches(3, Point()))


@pytest.mark.parametrize("name", ["convicted", "suspect-hosts", "accused-links", "open-claims"])
def test_a_job_does_not_start_without_its_runs_notes(tmp_path: Path, name: str) -> None:
    with unreadable(tmp_path / "r" / name), pytest.raises(OSError, match=f"h0 cannot use.*{name}"):
        train(tmp_path, {})


@pytest.mark.parametrize("name", ["suspect-hosts", "convicted", "repairs", "inherited"])
def test_a_damaged_note_stops_a_start_until_it_is_deleted(tmp_path: Path, name: str) -> None:
    note = RunFolder(tmp_path / "r").path / name
    note.write_bytes(bytes(20))
    with pytest.raises(OSError, match=f"{name} is damaged.*delete it"):
        train(tmp_path, {})
    note.unlink()
    assert train(tmp_path, {}).lineage.grade == Grade.clean


@pytest.mark.parametrize("bytes_left", [0, 18])
def test_a_damaged_list_of_convictions_is_neither_empty_nor_overwritten(
    folder: RunFolder, bytes_left: int
) -> None:
    folder.note_convicted(["first"])
    os.truncate(folder.path / "convicted", bytes_left)
    folder.note_convicted(["second"])
    with pytest.raises(OSError, match="convicted is damaged"):
        folder.convicted()


def test_damage_stops_nothing_where_the_worst_can_be_assumed(folder: RunFolder) -> None:
    folder.note_launch(1, ["chip"])
    folder.note_passed_sample(1, Point(attempt=1, step=3))
    for name in "launches/1.chips", "launches/1.sample", "attempts/stamp", "ended":
        (folder.path / name).write_bytes(bytes(20))
    (launch,) = folder.launches(1, Point())
    assert launch.may_have_had("another") and launch.last_passed_sample == (0, 0)
    assert folder.new_attempt(confirmed=True) > 2  # The folder may be a restored one.
    folder.note_end(b"group", b"why")
    assert folder.end_of(b"group") == b"why"


def full(*_: Any) -> None:
    raise OSError(errno.ENOSPC, "full")


def test_every_rank_stops_if_a_repair_can_begin_no_attempt(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    real = RunFolder.new_attempt
    monkeypatch.setattr(
        RunFolder, "new_attempt", lambda it, *more: full() if it.has_begun() else real(it, *more)
    )
    lineage, stop = train(tmp_path, {2: ["checked product"]}, on_error="repair")
    assert stop and stop.convicted == ["h2"] and lineage.step == FAULTY_STEP - 1


def test_a_job_on_a_full_disk_tells_the_agent_of_its_second_spool_or_is_refused(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    monkeypatch.setattr(os, "symlink", full)
    own, second = tmp_path / "spool", tmp_path / "run" / "spools" / "h0"
    job = Settings(run="run", folder=tmp_path / "run", spool=own), Chip(host="h0", name="c")
    with pytest.raises(ValueError, match="Make room"):
        Spool.of(*job)
    (own / "overflow-reserve").mkdir()
    for left_by_agent in "overflow-reserve/0.room", "agent.key", "host.key":
        (own / left_by_agent).write_bytes(bytes(4096))
    spool = Spool.of(*job)
    assert [each.read_text() for each in own.glob("overflow/*.path")] == [str(second)]
    (own / "outbox").rmdir()
    spool.claim(Claim())
    assert len(list(second.glob("outbox/*.to-agent.*.*.ev"))) == 1


def test_a_job_trains_on_storage_without_hard_links(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    def link(*_: Any) -> None:
        raise OSError(errno.ENOTSUP, "no links")

    monkeypatch.setattr(os, "link", link)
    assert train(tmp_path, {}).lineage.grade == Grade.clean
    assert (tmp_path / "r" / "secret").stat().st_mode & 0o777 == 0o600
    with pytest.raises(FileExistsError):
        write_file(tmp_path / "r" / "secret", b"another", replace=False)


def test_a_purge_of_old_files_leaves_a_run_its_notes(folder: RunFolder) -> None:
    name = folder.full_name()
    folder.note_withdrawn(Point(attempt=1, step=2), 1)
    for each in folder.path.rglob("*"):
        os.utime(each, (1, 1))
    folder.upkeep.refresh()
    for each in [each for each in folder.path.rglob("*") if each.is_file()]:
        if each.stat().st_mtime == 1:
            each.unlink()
    folder.upkeep.refresh()
    assert folder.identify("run")[0] == name and folder.has_begun() and folder.is_withdrawn((1, 3))


def test_a_running_job_puts_back_its_identity_after_a_purge(folder: RunFolder) -> None:
    name, key = folder.identify("run")[0], folder.key()
    folder.new_attempt("")
    for each in [each for each in folder.path.rglob("*") if each.is_file()]:
        each.unlink()
    folder.upkeep.refresh()
    again = RunFolder(folder.path)
    assert (again.full_name(), again.identify("run")[0], again.key()) == (name, name, key)
    assert (folder.path / "secret").stat().st_mode & 0o777 == 0o600


def test_a_running_job_gives_its_identity_to_no_new_folder_in_its_place(folder: RunFolder) -> None:
    folder.identify("run")
    folder.new_attempt("")
    folder.path.rename(folder.path.with_name(folder.path.name + "-moved"))
    folder.path.mkdir()
    folder.upkeep.refresh()
    assert not (folder.path / "secret").exists() and not folder.full_name()


def test_each_checkpoint_refreshes_the_notes_and_says_that_it_was_reported(tmp_path: Path) -> None:
    first = Run(tmp_path, workers_per_host=1, steps=4)
    os.utime(tmp_path / "r" / "secret", (1, 1))
    Run(tmp_path, workers_per_host=1, resume=Path(first.record.of("checkpoint")[-1]["path"]))
    assert (tmp_path / "r" / "secret").stat().st_mtime > 1
    assert (tmp_path / "r" / "reported").read_text() == "2 8"


@pytest.mark.parametrize("path", ["~/run", '"/run"', "/run\n"])
def test_a_path_that_no_shell_has_read_is_refused(tmp_path: Path, path: str) -> None:
    with pytest.raises(ValueError, match="without quotes, ~ or spaces"):
        Settings(run="run", folder=Path(path), spool=tmp_path)


def test_every_rank_hears_of_failing_storage_though_the_first_exits_at_once() -> None:
    channels = [SideChannel("127.0.0.1", b"secret", 60) for _ in range(20)]

    def fail() -> None:
        raise OSError(errno.EIO, "no storage")

    def work(rank: int) -> None:
        channels[rank].set_peers(rank, [each.address for each in channels])
        world: Any = SimpleNamespace(rank=rank, chip=Chip(), side_channel=channels[rank])
        try:
            with pytest.raises(StorageError):
                World.from_storage(world, fail)
        finally:
            channels[rank].close()

    with ThreadPoolExecutor(len(channels)) as pool:
        list(pool.map(work, range(len(channels))))
