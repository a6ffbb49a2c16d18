"""A log on the hosts' own disks loses nothing with any one host, and clears nothing without two."""

import shutil
import time
from types import SimpleNamespace

import pytest

from replayaudit.evidence_pb2 import Chip
from replayaudit.record.folder import RunFolder
from replayaudit.torch.history.own_disks import NOTES, Copier, Recopier, Remote, Server, folder_of
from tests.torch.logged_jobs import findings, job, replay
from tests.torch.small_jobs import run

FOUND = dict.fromkeys(range(1, 9), "matches") | {6: "differs"}


@pytest.fixture(autouse=True)
def _ends_its_servers(tmp_path):
    yield
    for notes in list(tmp_path.rglob(NOTES)):
        shutil.rmtree(notes, ignore_errors=True)


@pytest.fixture
def disks(tmp_path):
    """Trains, and gives each host's folder."""
    faults, options = [("h1", "aten::tanh_backward", 6)], {"replay_log_disk": tmp_path / "a disk"}
    assert not run(tmp_path, job, "fsdp", 8, faults, replay_log=True, **options).error
    [log] = tmp_path.glob("a disk/*")
    return [folder_of(log, f"h{each}") for each in range(3)]


def eventually(holds):
    until_s = time.monotonic() + 120
    while not holds():
        assert time.monotonic() < until_s
        time.sleep(0.05)


def test_each_host_has_its_own_ranks_and_a_copy_and_any_one_can_be_lost(tmp_path, disks):
    held = [{p.parent.name: p.read_bytes() for p in each.glob("*/*.log")} for each in disks]
    assert [sorted(each) for each in held] == [
        ["rank-0", "rank-2"],
        ["rank-0", "rank-1"],
        ["rank-1", "rank-2"],
    ]
    assert len({item for each in held for item in each.items()}) == 3
    assert not (tmp_path / "run/replay-log").exists()

    shutil.rmtree(disks[1])
    shutil.rmtree(folder_of(tmp_path / "run" / NOTES, "h1"))
    assert findings(replay(tmp_path, "fsdp", 8)) == FOUND

    shutil.rmtree(disks[2] / "rank-1")
    problems = findings(replay(tmp_path, "fsdp", 8)).values()
    assert [each.startswith("rank 1's log") for each in problems] == [True] * 8


def test_what_a_lost_host_had_is_copied_again_so_that_its_neighbour_can_be_lost(tmp_path, disks):
    folder = RunFolder(tmp_path / "run")

    def lose(place):
        shutil.rmtree(disks[place])
        shutil.rmtree(folder_of(folder.path / NOTES, f"h{place}"))

    lose(2)
    Server(
        folder_of(disks[0].parent, "new"), folder.path, folder.path / NOTES, "127.0.0.1"
    ).ensure()
    roster = SimpleNamespace(chips=[Chip(host=each) for each in ("h0", "h1", "new")])
    for disk, chip in zip(disks[:2], roster.chips, strict=False):
        Recopier(disk, SimpleNamespace(folder=folder, chip=chip, roster=roster), "2-a")
    eventually(lambda: len(list(folder.path.glob("log-copies/*/*.json"))) == 2)
    copied = sorted(each.name for each in folder_of(disks[0].parent, "new").glob("rank-*"))
    assert copied == ["rank-1", "rank-2"]
    lose(1)
    assert findings(replay(tmp_path, "fsdp", 8)) == FOUND


def test_a_step_that_is_damaged_on_one_host_is_read_from_the_other(tmp_path, disks):
    for rank, disk in enumerate(disks):
        [path] = disk.glob(f"rank-{rank}/*")
        data = bytearray(path.read_bytes())
        data[len(data) * (rank + 1) // 4] ^= 1
        path.write_bytes(data[:-1])
    assert findings(replay(tmp_path, "fsdp", 8)) == FOUND


def test_replayers_on_the_jobs_hosts_start_the_servers_that_have_ended(tmp_path, disks):
    notes = tmp_path / "run" / NOTES
    secret = (tmp_path / "run/secret").read_bytes()
    hosts = [Remote(f"h{each}", secret, [notes]) for each in range(3)]
    assert all(each.answers() for each in hosts)
    shutil.rmtree(notes)
    eventually(lambda: not any(each.answers() for each in hosts))
    assert findings(replay(tmp_path, "fsdp", 8, hosts=["h0", "h2"])) == FOUND


def serve(root):
    (root / "secret").write_bytes(b"secret")
    Server(folder := folder_of(root, "b"), root, root / NOTES, "127.0.0.1").ensure()
    return folder, Remote("b", b"secret", [root / NOTES])


def test_a_copy_catches_up_with_a_late_server_a_lost_disk_and_pruning(tmp_path):
    def copy():
        return {each.name: each.read_bytes() for each in folder.glob("rank-0/*")}

    (own := tmp_path / "a/rank-0").mkdir(parents=True)
    (own / "1-a-1.log").write_bytes(b"old")
    (own / "1-a-9.log").write_bytes(b"new")
    copier = Copier(own.parent, "1-a", 0, Remote("b", b"secret", [tmp_path / NOTES]), None)
    folder, _ = serve(tmp_path)
    eventually(lambda: copy() == {"1-a-1.log": b"old", "1-a-9.log": b"new"})

    shutil.rmtree(folder / "rank-0")
    with open(own / "1-a-9.log", "ab") as file:
        file.write(b"er")
    copier.wake()
    eventually(lambda: copy() == {"1-a-1.log": b"old", "1-a-9.log": b"newer"})

    (own / "1-a-1.log").unlink()
    copier.close(120)
    assert (copy(), copier.problem) == ({"1-a-9.log": b"newer"}, "")


def test_a_server_ends_once_its_log_is_deleted(tmp_path):
    folder, remote = serve(tmp_path)
    eventually(remote.answers)
    shutil.rmtree(folder)
    eventually(lambda: not remote.answers())


def test_a_server_refuses_another_runs_secret_and_any_file_but_a_log(tmp_path):
    _, remote = serve(tmp_path)
    eventually(remote.answers)
    with pytest.raises(OSError, match="takes the run's secret"):
        Remote("b", b"another", [tmp_path / NOTES]).names(0)
    with pytest.raises(OSError, match="name of a log"):
        remote.append(0, "../../secret", 6, b"more")
    assert (tmp_path / "secret").read_bytes() == b"secret"


def test_no_other_user_can_read_a_log_or_have_it_written_into_an_open_folder(tmp_path, disks):
    folders = [disks[0].parent, *disks[0].glob("rank-*")]
    assert [each.stat().st_mode & 0o777 for each in folders] == [0o700] * 3
    (planted := tmp_path / "planted").mkdir()
    planted.chmod(0o777)
    with pytest.raises(OSError, match="no other can write to"):
        Server(folder_of(planted, "b"), tmp_path, tmp_path / NOTES, "127.0.0.1").ensure()
