"""Training goes on while a checkpoint is written and read back, whatever its storage does."""

import builtins
import errno
import os
import resource
import shutil
import signal
import threading
from concurrent.futures import ThreadPoolExecutor

import pytest
import torch

from replayaudit import PeerLostError
from replayaudit.group import background, reporting
from replayaudit.torch import StoppedError
from replayaudit.torch.checkpoint import metadata, shards, staging
from replayaudit.torch.history.step_log import StepLog
from replayaudit.torch.internals import unpickling
from replayaudit.torch.state import formats
from tests.torch import small_jobs
from tests.torch.saving_jobs import Gate, good, train_on
from tests.torch.saving_jobs import play as play
from tests.torch.test_bad_checkpoints import suspects_of

STAGES = {
    "write": (shards, "write"),
    "metadata": (metadata, "write"),
    "report": (reporting, "report_checkpoint"),
}


def slow_storage(loop):
    for done in loop.steps(7):
        if done == 0:
            (gate := Gate(StepLog, "write")).open_once_awaited(loop.audit)
        if done == 6:  # Two updates have overwritten the state that is being saved.
            assert gate.reached.wait(60) and not gate.opened.is_set()
    return loop.weights()


def test_training_overtakes_a_slow_save_which_still_holds_its_own_step(play, tmp_path):
    [weights, *_], grades = play(slow_storage)
    assert grades == good(0, 4, 7)
    shutil.rmtree(tmp_path / "run/attempt-1-step-7")
    assert play(train_on, 7)[0][0] == (4, weights)


def killed(loop, stage):
    """`on_ranks` kills the ranks once they have returned, with one of them stuck in a save."""
    small_jobs.NOW["unfinished loop"] = steps = loop.steps(12, checkpoint_keep=1)
    for done in steps:
        if done == 7 and loop.rank == 1:
            loop.await_save()
            gate = Gate(*STAGES[stage])
        if done == 10:
            return loop.rank != 1 or gate.reached.wait(60)


@pytest.mark.parametrize("stage", STAGES)
def test_a_kill_in_a_background_save_leaves_the_checkpoint_before_it(play, stage):
    assert play(killed, stage) == ([True] * 3, good(0, 4))
    results, grades = play(train_on, 8)
    assert (results[0][0], grades[8]) == (4, "screened")


def full_disk(loop):
    signal.signal(signal.SIGXFSZ, signal.SIG_IGN)
    no_limit = resource.getrlimit(resource.RLIMIT_FSIZE)

    def write(path, *more, real=shards.write):
        if loop.rank == 1 and not path.parent.name.endswith(("-0", "-4")):
            resource.setrlimit(resource.RLIMIT_FSIZE, (9000, no_limit[1]))
        try:
            return real(path, *more)
        except OSError as error:
            raise OSError(errno.ENOSPC, "full") if error.errno == errno.EFBIG else error from None
        finally:
            resource.setrlimit(resource.RLIMIT_FSIZE, no_limit)

    shards.write = write
    return len(list(loop.steps(10, checkpoint_keep=1)))


def test_a_disk_that_fills_within_a_tensor_leaves_the_checkpoint_before(play, service, tmp_path):
    assert play(full_disk) == ([10] * 3, good(0, 4) | {8: "tainted", 10: "tainted"})
    assert not suspects_of(service, tmp_path.name)
    assert play(train_on, 5)[0][0][0] == 4


def passing_errors(loop):
    """The first try to open, and to sync, each file of step 4 fails."""
    failed = set()

    def failing(real, name_of):
        def call(file, *more, **options):
            what = real, name_of(file), *more[:1]
            if "attempt-1-step-4/" in what[1] and "batches" not in what[1]:
                what = tuple(str(each).split(".")[0] for each in what)  # A draft has a new name.
                if what not in failed and not failed.add(what):
                    raise OSError(errno.EIO, "a passing error")
            return real(file, *more, **options)

        return call

    if loop.rank == 0:
        os.fsync = failing(os.fsync, lambda file: os.readlink(f"/proc/self/fd/{file}"))
    if loop.rank == 1:
        builtins.open = failing(builtins.open, str)
    list(loop.steps(6))
    return len(failed), loop.audit.lineage.attempt


def test_a_passing_error_in_any_file_loses_no_save(play):
    results, grades = play(passing_errors)
    assert grades == good(0, 4, 6)
    assert [(count >= 3, attempt) for count, attempt in results[:2]] == [(True, 1)] * 2


def damaged(loop):
    loop.damage("attempt-1-step-4")
    for done in loop.steps(7):
        if done == 0:
            gate = Gate(shards, "write")
        if done == 5:
            gate.opened.set()
            loop.await_save()
    return loop.weights()


def prove(loop, name):
    os.environ["REPLAYAUDIT_HOST"] = f"v{loop.rank}.{loop.folder.parent.name}"
    with pytest.raises(SystemExit):
        list(loop.steps(7, verify=str(loop.folder / name)))


def test_a_failed_save_is_made_up_for_with_the_newest_step_which_can_be_proved(play, tmp_path):
    [weights, *_], grades = play(damaged)
    assert grades == good(0, 6, 7) | {4: "tainted"}
    shutil.rmtree(tmp_path / "run/attempt-1-step-7")
    assert play(train_on, 7)[0][0] == (6, weights)
    assert play(prove, "attempt-1-step-6")[1][6] == "clean"


def alarm(loop, step, is_damaged):
    def strike(result):
        if small_jobs.NOW["step"] == step and loop.rank == 1:
            small_jobs.flip(result, 22)

    small_jobs.override("aten::mm", after=strike)
    loop.damage("attempt-1-step-4" * is_damaged)
    with pytest.raises(StoppedError) as stop:
        for done in loop.steps(8):
            if done == 0:
                Gate(shards, "write").open_once_awaited(loop.audit)
    return [name[:2] for name in stop.value.convicted]


@pytest.mark.parametrize(
    ("step", "is_damaged", "grades"),
    [
        (5, False, good(0, 4)),
        (5, True, good(0, 4)),
        (7, False, good(0, 4, 6)),
        (7, True, good(0, 6) | {4: "tainted"}),
    ],
)
def test_an_alarm_during_a_background_save_gets_its_rescue(play, step, is_damaged, grades):
    assert play(alarm, step, is_damaged) == ([["h1"]] * 3, grades)


def repairs_during_a_save(loop):
    def strike(result):
        if small_jobs.NOW["step"] == 6 and loop.rank == 1 and not small_jobs.NOW["strikes"]:
            small_jobs.flip(result, 22)

    small_jobs.override("aten::mm", after=strike)
    for done in loop.steps(8, on_error="repair", rescue=False, replay_share=1):
        if done == 0:
            Gate(shards, "write").open_once_awaited(loop.audit)
        if done == 7:  # The service hears of the new attempt first.
            reporting.report(loop.audit._world, 3)
    return loop.audit.lineage.attempt


def test_a_save_that_a_repairs_new_attempt_overtakes_is_still_certified(play, service, tmp_path):
    assert play(repairs_during_a_save) == ([2] * 3, good(0, 4, 8))
    assert "attempt-1-step-4" in service.grades(tmp_path.name)
    assert not any(
        each["disputed"] for each in service.call("Checkpoints", run=tmp_path.name)["checkpoints"]
    )


def leaves_its_loop(loop):
    for done in loop.steps(8):
        if done == 0:
            Gate(shards, "write").open_once_awaited(loop.audit)
        if done == 4:
            break


def test_a_script_that_leaves_its_loop_keeps_the_checkpoint_in_progress(play):
    assert play(leaves_its_loop)[1] == good(0, 4)


def hung_storage(loop):
    with pytest.raises(PeerLostError):
        for done in loop.steps(12):
            if done == 0 and loop.rank == 1:
                Gate(shards, "write")
                loop.audit._stepper.writer.background._deadline_s = 0
    return done


def test_storage_that_hangs_ends_the_job_at_its_next_checkpoint(play):
    results, grades = play(hung_storage)
    assert results[1] == 7 and grades == good(0)


def no_memory(*_):
    raise RuntimeError("CUDA error: out of memory")


def none_beside_training(*args, real=staging.fingerprint_on):
    return (no_memory if background.is_current() else real)(*args)


def short_of_memory(loop, owner, name, stand_in):
    if loop.rank == 1 or stand_in is none_beside_training:  # A writer then reads its own file.
        setattr(owner or staging, name, stand_in)
    for done in loop.steps(6):
        if done == 4:
            was_waited_for = not loop.audit._stepper.writer.background
            loop.await_save()
    return was_waited_for


@pytest.mark.parametrize(
    ("lack", "waits", "grades"),
    [
        ((None, "free_bytes", int), True, good(0, 4, 6)),
        ((staging.Staging, "_allocate", no_memory), True, good(0, 4, 6)),
        ((None, "fingerprint_on", none_beside_training), False, good(0, 5, 6) | {4: "tainted"}),
    ],
    ids=["little is free", "a copy cannot be pinned", "nor can what is read back"],
)
def test_a_rank_without_memory_has_all_save_in_place_and_is_no_suspect(
    play, service, tmp_path, lack, waits, grades
):
    assert play(short_of_memory, *lack) == ([waits] * 3, grades)
    assert not suspects_of(service, tmp_path.name)


@pytest.mark.parametrize("sizes", [[], [0], [64], [5 << 20] * 57 + [64] * 300, [3 << 30, 1 << 20]])
def test_staged_pieces_lie_apart_in_blocks_that_pinning_does_not_round_up(sizes):
    blocks, places = staging.lay_out(sizes, [])
    assert all(each.bit_count() == 1 for each in blocks)
    assert sum(blocks) <= 1.1 * sum(sizes) + max(sizes, default=0) + 2
    ends = [0] * len(blocks)
    for (block, start), size in sorted(zip(places, sizes, strict=True)):
        assert ends[block] <= start
        ends[block] = start + size
    assert all(map(int.__le__, ends, blocks))
    assert staging.lay_out(sizes, blocks)[0] == blocks


class Allowed:
    """Holds up the load that unpickles it."""

    loading, go_on = threading.Event(), threading.Event()

    def __init__(self, waits=False):
        if waits:
            self.loading.set()
            self.go_on.wait(60)

    def __reduce__(self):
        return Allowed, (True,)


def test_a_save_leaves_the_crcs_of_other_threads_alone():
    with ThreadPoolExecutor(1) as other, unpickling.without_crcs():
        assert other.submit(torch.serialization.get_crc32_options).result()
    assert torch.serialization.get_crc32_options()


def test_a_read_back_leaves_the_safe_globals_of_other_threads_alone(tmp_path):
    torch.save(Allowed(), path := tmp_path / "file.pt")
    (reader := threading.Thread(target=formats.load, args=(path, [Allowed]))).start()
    assert Allowed.loading.wait(60)
    with pytest.raises(Exception, match="Unsupported global"):
        torch.load(path)
    Allowed.go_on.set()
    reader.join()
