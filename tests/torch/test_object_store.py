"""A run has its folder and its checkpoints on a real S3 server, and no shared file system."""

import json
import os
import sys
import threading
from pathlib import Path

import pytest
import torch

from replayaudit import store as stores
from replayaudit.paths import as_path
from replayaudit.record.files import read_checked, write_file, writing
from replayaudit.settings import Settings
from replayaudit.torch import StoppedError
from tests.support import store as s3
from tests.support.framework_jobs import Job
from tests.support.ranks import on_ranks
from tests.torch import small_jobs
from tests.torch.test_background_saves import Loop, train_on

FOLDER = "s3://bucket/runs/one"
store = s3.store


def _rank(rank, coordinator, root, address, env, story, *args):
    os.environ.update(env)
    os.chdir(root)
    sys.modules["__main__"].__file__ = __file__  # A verifier must run the same script.
    loop = Loop(rank, coordinator, root, address, folder=FOLDER, run="run")
    return story(loop, *args)


@pytest.fixture
def play(tmp_path, store, service):
    """Runs a story on three ranks. Returns rank 0's result, and the grades by name."""

    def run(story, *args, hosts="first", **env):
        ((root := tmp_path / hosts) / "spools").mkdir(parents=True, exist_ok=True)
        results = on_ranks(3, _rank, root, service.address, store.variables | env, story, *args)
        service.catch_up(root / "spools")
        assert os.listdir(root) == ["spools"]
        return results[0], service.grades("run")

    return run


def meet_a_fault(loop, step):
    def strike(result):
        if small_jobs.NOW["step"] == step and loop.rank == 1:
            small_jobs.flip(result, 22)

    small_jobs.override("aten::mm", after=strike)
    with pytest.raises(StoppedError):
        for done in loop.steps(8):
            small_jobs.NOW["step"] = done + 1


def test_a_chip_is_named_and_other_hosts_prove_and_resume_the_run(play, store, service, tmp_path):
    _, grades = play(meet_a_fault, 7)
    assert service.named("run") == [("h1.first/cpu1", 7)]
    assert grades == {f"attempt-1-step-{step}": "screened" for step in (0, 4, 6)}
    assert service.resume(FOLDER).returncode == 1  # The named chip has worked on them.

    [verdict] = json.loads(service.command("verdicts", FOLDER, "--json").stdout)["verdicts"]
    exported = service.command("export", verdict["id"], "--out", tmp_path / "bundle.zip")
    assert exported.returncode == 0 and "no reproducer" not in exported.stdout

    (root := tmp_path / "verifiers").mkdir()
    command = sys.executable, "-m", __name__, root, service.address
    env = os.environ | {"REPLAYAUDIT_SPOOL": str(root / "spools")}
    proof = service.command("verify", FOLDER, "--timeout=60s", "--", *command, env=env, cwd=root)
    assert proof.stdout == f"{FOLDER}/attempt-1-step-6-verified\n", proof.stderr
    offer = service.command("resume", f"{FOLDER}/")
    assert offer.stdout == proof.stdout and "cannot see" not in offer.stderr

    (first, weights), grades = play(train_on, 8, hosts="spares", REPLAYAUDIT_ACCEPT="clean")
    assert (first, weights) == (6, play(unaudited, 8, hosts="plain")[0])
    assert grades["attempt-2-step-8"] == "screened"


def unaudited(loop, count):
    for done in range(count):
        loop.model(small_jobs.batch(done, loop.rank)).square().mean().backward()
        loop.optimizer.step()
        loop.optimizer.zero_grad()
    return loop.weights()


def test_a_store_that_fails_at_any_stage_of_a_save_costs_only_that_save(play, store, service):
    stages = {
        8: ("PUT", "__1_0.distcp"),
        12: ("PUT", ".metadata"),
        16: ("PUT", "manifest.json"),
        24: ("GET", "__1_0.distcp"),
        28: ("GET", ".metadata"),
        32: ("GET", "manifest.json"),
        36: ("", ""),
    }

    def trouble(method, path):
        for step, (failing, name) in stages.items():
            if f"-step-{step}/{name}" in path and method.startswith(failing):
                return 500

    store.trouble = trouble
    steps, grades = play(settle_each_save, 38)
    good = {int(name.rpartition("-")[2]) for name, grade in grades.items() if grade != "tainted"}
    assert steps == 38 and 20 in good and good.isdisjoint(stages)
    assert "suspect" not in service.command("status", "run", "--json").stdout
    store.trouble = lambda *_: None
    assert play(train_on, 39, hosts="next")[0][0] == max(good)


def settle_each_save(loop, count):
    for done in loop.steps(count, checkpoint_keep=1):
        loop.audit._stepper.writer.background.join()
        steps = done + 1
    return steps


def test_a_chip_is_named_while_the_store_is_down(play, store, service):
    down = threading.Event()

    def trouble(_, path):
        if "-step-4" in path:
            down.set()
        return 503 if down.is_set() else None

    store.trouble = trouble
    _, grades = play(meet_a_fault, 7)
    assert service.named("run") == [("h1.first/cpu1", 7)]
    assert [name for name in grades if grades[name] != "tainted"] == ["attempt-1-step-0"]
    with pytest.raises(AssertionError, match=f"StoreReadError: cannot read {FOLDER}"):
        play(train_on, 8, hosts="spares")  # It must not take the folder for an empty one.


def overtake_and_die(loop, hung):
    """`on_ranks` kills the ranks once they have returned."""
    small_jobs.NOW["unfinished loop"] = steps = loop.steps(12)
    while next(steps) < 10:
        pass
    while not hung.exists():
        threading.Event().wait(0.05)


def test_training_overtakes_a_store_that_hangs_and_a_kill_loses_only_that_save(
    play, store, tmp_path
):
    killed = threading.Event()

    def trouble(method, path):
        if method == "PUT" and path.endswith("attempt-1-step-8/manifest.json"):
            (tmp_path / "hung").touch()
            return killed.wait() and 500

    store.trouble = trouble
    _, grades = play(overtake_and_die, tmp_path / "hung")
    killed.set()
    assert grades == {"attempt-1-step-0": "screened", "attempt-1-step-4": "screened"}
    assert play(train_on, 8, hosts="next")[0][0] == 4


def test_an_object_that_has_changed_is_passed_over(play, store, service):
    play(train_on, 8)
    shard = f"{FOLDER}/attempt-1-step-8/__1_0.distcp"
    store.client.pipe_file(shard, store.client.cat_file(shard)[::-1])
    offer = service.resume(FOLDER)
    assert offer.stdout == f"{FOLDER}/attempt-1-step-4\n" and "has changed" in offer.stderr


def test_a_frameworks_checkpoint_is_copied_aside_before_its_name_is_used_again(
    tmp_path, store, service
):
    job = Job(tmp_path, service, Path(__file__).with_name("own_framework.py"), ranks=2)
    job.env |= store.variables
    assert {each.error for each in job.train(FOLDER, 4, "one-name", "wrong-write")} == {""}
    assert f"{FOLDER}/replayaudit-previous/step-2-" in service.resume(FOLDER).stdout
    assert {each.error for each in job.train(FOLDER, 4, "one-name")} == {""}
    assert json.loads(store.client.cat_file(f"{FOLDER}/end.json"))["first"] == 2
    assert service.resume(FOLDER).stdout == f"{FOLDER}/latest\n"


def test_a_framework_trains_on_if_its_store_fails_in_a_read_back_or_a_move(
    tmp_path, store, service
):
    job = Job(tmp_path, service, Path(__file__).with_name("own_framework.py"), ranks=1)
    job.env |= store.variables

    def trouble(method, path):
        return 500 if "previous" in path or (method == "GET" and "step-4/__0" in path) else None

    store.trouble = trouble
    assert job.train(FOLDER, 6, "aside")[0].error == ""
    assert job.grades == {"step-2": "screened", "step-4": "tainted", "step-6": "screened"}
    [ending] = job.train(FOLDER, 6, REPLAYAUDIT_RESUME=f"{FOLDER}/step-2")
    assert "step-6 may still be needed, and cannot be moved aside" in ending.error
    store.trouble = lambda *_: None
    assert job.train(FOLDER, 7, REPLAYAUDIT_RESUME=f"{FOLDER}/step-6")[0].error == ""


def use_objects(_rank, _coordinator, env):
    os.environ.update(env)
    folder, data = as_path(FOLDER), os.urandom(1 << 20) * 51
    write_file(folder / "once", b"first", replace=False)
    with pytest.raises(FileExistsError):
        write_file(folder / "once", b"second", replace=False)
    with pytest.raises(KeyError), writing(folder / "unfinished") as file:
        file.write(b"half")
        raise KeyError
    with writing(folder / "in parts") as file:
        file.write(data)
    with (folder / "in parts").open("rb") as file:
        for start, length in (0, 9 << 20), ((1 << 18) - 3, 7), (len(data) - 5, 9), (len(data), 1):
            assert (file.seek(start), file.read(length)) == (start, data[start : start + length])
    assert read_checked(folder / "missing") == b""
    with pytest.raises(stores.StoreReadError):
        read_checked(folder / "failing")

    import s3fs

    stores.drop_other_writes()
    with (scripts := s3fs.S3FileSystem()).open(f"{FOLDER}/once", "wb") as file:
        torch.save({}, file)
    scripts.rm(FOLDER, recursive=True)
    with writing(folder / "the audit's") as file:
        file.write(b"own")
    return scripts.cat_file(f"{FOLDER}/once"), [each.name for each in folder.iterdir()]


def test_objects_are_written_once_and_whole_and_not_by_a_verifiers_script(store):
    store.trouble = lambda _, path: 500 if "failing" in path else None
    found = b"first", ["in parts", "once", "the audit's"]
    assert on_ranks(1, use_objects, store.variables) == [found]


def ask_for_what_a_store_lacks(loop):
    del loop.options["service"]
    for options, why in (
        ({"embedded": True}, "needs a disk"),
        ({"replay_log": True}, "looking back"),
    ):
        with pytest.raises(ValueError, match=why):
            next(loop.steps(1, **options))


def test_what_needs_a_file_system_refuses_a_store(tmp_path, store, service):
    requests = []
    store.trouble = lambda *request: requests.append(request)
    on_ranks(3, _rank, tmp_path, "", store.variables, ask_for_what_a_store_lacks)
    with pytest.raises(ValueError, match="spool is the URL"):
        Settings(run="r", folder=FOLDER, spool=FOLDER)
    with pytest.raises(ValueError, match="as a string and not as a Path"):
        Settings(run="r", folder=Path(FOLDER), spool=tmp_path)
    for command in ("look-back", FOLDER, "--", "true"), ("agent", "--spool", FOLDER):
        assert "is a URL" in service.command(*command).stderr
    assert not requests


def verify(loop):
    small_jobs.override("aten::mm")  # A proof needs the run's own kernels.
    with pytest.raises(SystemExit):
        train_on(loop, 8)


if __name__ == "__main__":  # The verifier's command.
    on_ranks(3, _rank, Path(sys.argv[1]), sys.argv[2], {}, verify)
