"""Training goes on while a checkpoint is written and read back, whatever its storage does."""

import json
import resource
import signal
import threading
import time
from pathlib import Path

import pytest
import torch
from torch import nn

from replayaudit import PeerLostError, reporting
from replayaudit.torch import Audit, Framework, FrameworkAudit, StoppedError
from replayaudit.torch.checkpoint import metadata, saving, shards, staging
from replayaudit.torch.state import formats
from tests.support.ranks import on_ranks, start_rank
from tests.torch import small_jobs

STAGES = {
    "write": (shards, "write"),
    "metadata": (metadata, "write"),
    "read-back": (saving, "_read_back"),
    "report": (reporting, "report_checkpoint"),
}


class Gate:
    """Holds up every later call of a function, until it is opened."""

    def __init__(self, owner, name):
        self.reached, self.opened, real = threading.Event(), threading.Event(), getattr(owner, name)

        def held(*args):
            self.reached.set()
            self.opened.wait()
            return real(*args)

        setattr(owner, name, held)


class Loop:
    """One of three ranks. It saves at steps 0, 4 and 8."""

    def __init__(self, rank, coordinator, root, address, **options):
        start_rank(rank, coordinator, root, host="h{rank}." + root.name)
        torch.manual_seed(0)
        self.rank, self.folder = rank, root / "run"
        self.model = nn.parallel.DistributedDataParallel(small_jobs.mlp())
        self.optimizer = torch.optim.AdamW(self.model.parameters())
        self.options = {"run": root.name, "folder": self.folder, "service": address, **options}

    def steps(self, count, **options):
        """Yields the number of steps that are done, before it trains the next."""
        model, options = self.model, self.options | options
        self.audit = Audit(model, self.optimizer, checkpoint_every=4, **options)
        gradient = self.audit.gradient(lambda rows: model(rows).square().mean().backward())
        for done in self.audit.steps(count):
            yield done
            gradient(small_jobs.batch(done, self.rank))
            self.optimizer.step()
            self.optimizer.zero_grad()

    def weights(self):
        return torch.cat([each.detach().flatten() for each in self.model.parameters()]).tolist()


def _rank(rank, coordinator, root, address, story, *args):
    return story(Loop(rank, coordinator, root, address), *args)


@pytest.fixture
def play(tmp_path, service):
    """Runs a story on every rank. Returns their results, and the grades by step."""

    def run(story, *args):
        results = on_ranks(3, _rank, tmp_path, service.address, story, *args)
        service.catch_up(tmp_path / "spools")
        grades = reversed(service.grades(tmp_path.name).items())
        return results, {int(name.rpartition("-")[2]): grade for name, grade in grades}

    return run


def train_on(loop, count):
    """Returns the step that it resumed from, and the weights at the end."""
    return min(loop.steps(count)), loop.weights()


def slow_storage(loop, stage):
    for done in loop.steps(7):
        if done == 0:
            gate = Gate(*STAGES[stage])
        if done == 6:  # Two updates have overwritten the state that is being saved.
            assert gate.reached.wait(60)
            threading.Timer(0.5, gate.opened.set).start()
    return gate.opened.is_set(), loop.weights()


@pytest.mark.parametrize("stage", ["write", "read-back"])
def test_training_overtakes_a_slow_save_and_the_jobs_end_waits_for_it(play, stage):
    [(waited, weights), *_], grades = play(slow_storage, stage)
    assert waited and grades == {0: "screened", 4: "screened"}
    assert play(train_on, 7)[0][0] == (4, weights)


def killed(loop, stage):
    """`on_ranks` kills the ranks once they have returned, with one of them stuck in a save."""
    small_jobs.NOW["unfinished loop"] = steps = loop.steps(12)
    for done in steps:
        if done == 7 and loop.rank == 1:
            loop.audit._stepper.writer.background.join()
            gate = Gate(*STAGES[stage])
        if done == 10:
            return loop.rank != 1 or gate.reached.wait(60)


@pytest.mark.parametrize("stage", STAGES)
def test_a_kill_in_a_background_save_leaves_the_checkpoint_before_it(
    play, stage, service, tmp_path
):
    assert play(killed, stage) == ([True] * 3, {0: "screened", 4: "screened"})
    deadline_s = time.monotonic() + 120  # A node looks at the folder in the background.
    while "step 8 of attempt 1 is pending" not in service.command("status", tmp_path.name).stdout:
        assert time.monotonic() < deadline_s
    results, grades = play(train_on, 8)
    assert (results[0][0], grades[8]) == (4, "screened")
    assert "is pending" not in service.command("status", tmp_path.name).stdout


def full_disk(loop):
    signal.signal(signal.SIGXFSZ, signal.SIG_IGN)
    no_limit = resource.getrlimit(resource.RLIMIT_FSIZE)

    def write(path, *more, real=shards.write):
        if loop.rank == 1 and path.parent.name.endswith("-8"):
            resource.setrlimit(resource.RLIMIT_FSIZE, (9000, no_limit[1]))
        try:
            return real(path, *more)
        finally:
            resource.setrlimit(resource.RLIMIT_FSIZE, no_limit)

    shards.write = write
    return len(list(loop.steps(10, checkpoint_keep=1)))


def test_a_disk_that_fills_within_a_tensor_costs_only_that_checkpoint(play):
    steps, grades = play(full_disk)
    assert (steps, grades) == ([10] * 3, {0: "screened", 4: "screened", 8: "tainted"})
    assert play(train_on, 5)[0][0][0] == 4


def damage_step_4(loop):
    def write(path, *more, real=shards.write):
        result = real(path, *more)
        if loop.rank == 1 and path.parent.name == "attempt-1-step-4":
            path.write_bytes(path.read_bytes()[:-1])
        return result

    shards.write = write


def damaged_and_slow(loop):
    damage_step_4(loop)
    return slow_storage(loop, "write")


def test_a_failed_background_save_is_made_up_for_with_the_newest_state(play):
    [(_, weights), *_], grades = play(damaged_and_slow)
    newest = max(grades)
    assert newest >= 6 and grades == {0: "screened", 4: "tainted", newest: "screened"}
    assert play(weights_after, 7)[0][0] == weights


def weights_after(loop, count):
    list(loop.steps(count))
    return loop.weights()


def alarm(loop, step, damaged):
    def strike(result):
        if small_jobs.NOW["step"] == step and loop.rank == 1:
            small_jobs.flip(result, 22)

    def observe(kind, _):
        if kind == "alarm":
            (loop.folder / "alarm").touch()

    def write(*args):
        while small_jobs.NOW["step"] and not (loop.folder / "alarm").exists():
            threading.Event().wait(0.01)
        return unheld(*args)

    small_jobs.override("aten::mm", after=strike)
    if damaged:
        damage_step_4(loop)
    unheld, shards.write = shards.write, write
    with pytest.raises(StoppedError) as stop:
        for done in loop.steps(8, observer=observe):
            small_jobs.NOW["step"] = done + 1
    return [name[:2] for name in stop.value.convicted]


@pytest.mark.parametrize(
    ("step", "damaged", "grades"),
    [
        (5, False, {4: "screened"}),
        (5, True, {4: "screened"}),
        (7, False, {4: "screened", 6: "screened"}),
        (7, True, {4: "tainted", 6: "screened"}),
    ],
)
def test_an_alarm_during_a_background_save_gets_its_rescue(play, step, damaged, grades):
    assert play(alarm, step, damaged) == ([["h1"]] * 3, {0: "screened"} | grades)


def leaves_its_loop(loop):
    for done in loop.steps(8):
        if done == 0:
            gate = Gate(shards, "write")
        if done == 5:
            threading.Timer(0.5, gate.opened.set).start()
            break


def test_a_script_that_leaves_its_loop_keeps_its_last_checkpoint(play):
    assert play(leaves_its_loop)[1] == {0: "screened", 4: "screened"}


def hung_storage(loop):
    with pytest.raises(PeerLostError):
        for done in loop.steps(12):
            if done == 0 and loop.rank == 1:
                Gate(shards, "write")
                loop.audit._stepper.writer.background._deadline_s = 1
    return done


def test_storage_that_hangs_ends_the_job_before_its_next_checkpoint(play):
    assert play(hung_storage) == ([7] * 3, {0: "screened"})


def short_of_memory(loop):
    if loop.rank == 1:
        staging._free_bytes = lambda: 0
    staging.Staging.copy = None
    manifest = loop.folder / "attempt-1-step-4" / "manifest.json"
    return [manifest.exists() for _ in loop.steps(5)][-1]


def test_all_ranks_wait_for_a_save_if_one_has_no_memory_for_a_copy(play):
    assert play(short_of_memory) == ([True] * 3, {0: "screened", 4: "screened"})


def under_a_framework(loop, in_background):
    """Returns whether the manifest was there as the save returned, and who called `read`."""
    model, readers, go_on = loop.model, set(), threading.Event()

    class Saves(Framework):
        reads_in_background = in_background

        def contents(self):
            return {"model": model.state_dict(), "optimizer": loop.optimizer.state_dict()}

        def read(self, path, rank):
            readers.add(threading.current_thread().name)
            assert not in_background or go_on.wait(60)
            return formats.read_torch(path / f"{rank}.pt")

    audit = FrameworkAudit(saves := Saves(), torch.device("cpu"), **loop.options)
    audit.start(model, loop.optimizer, 0)
    path = loop.folder.with_name("step-2")
    for done in range(4):
        audit.begin_step()
        rows = small_jobs.batch(done, loop.rank)
        audit.micro_batch(lambda rows: model(rows).square().mean().backward(), rows)
        audit.end_gradient()
        loop.optimizer.step()
        loop.optimizer.zero_grad()
        audit.end_step()
        if done == 1:
            with audit.saving(path):
                path.mkdir(exist_ok=True)
                torch.save(saves.contents(), path / f"{loop.rank}.pt")
            was_finished = (path / "manifest.json").exists()
            (path / f"notes-{loop.rank}.txt").write_text("the script's own")
    go_on.set()
    audit.finish()
    listed = json.loads(Path(path, "manifest.json").read_text())["files"]
    return was_finished, readers, sorted(listed)


@pytest.mark.parametrize(
    ("in_background", "thread"), [(True, "replayaudit checkpoint"), (False, "MainThread")]
)
def test_a_framework_is_read_back_beside_training_only_if_it_says_so(play, in_background, thread):
    seen = not in_background, {thread}, ["0.pt", "1.pt", "2.pt"]
    assert play(under_a_framework, in_background) == ([seen] * 3, {2: "screened"})


class Allowed:
    """Holds up the load that unpickles it."""

    loading, go_on = threading.Event(), threading.Event()

    def __init__(self, waits=False):
        if waits:
            self.loading.set()
            self.go_on.wait(60)

    def __reduce__(self):
        return Allowed, (True,)


def test_a_read_back_leaves_the_safe_globals_of_other_threads_alone(tmp_path):
    torch.save(Allowed(), path := tmp_path / "file.pt")
    (reader := threading.Thread(target=formats.load, args=(path, [Allowed]))).start()
    assert Allowed.loading.wait(60)
    with pytest.raises(Exception, match="Unsupported global"):
        torch.load(path)
    Allowed.go_on.set()
    reader.join()
