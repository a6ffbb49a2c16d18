"""What an exact job meets when it starts again: dead hosts, restored folders, many attempts."""

import contextlib
import ctypes
import itertools
import json
import os
import shutil
import socket
import struct
import sys
import threading
import time
import traceback
from concurrent.futures import ThreadPoolExecutor

import pytest

from replayaudit import PeerLostError
from replayaudit.evidence_pb2 import Grade, Lineage, Point
from replayaudit.group import rendezvous
from replayaudit.group.side_channel import SideChannel
from replayaudit.group.world import SupersededError
from replayaudit.record import marks
from replayaudit.record.folder import RunFolder, where_saved
from replayaudit.standin import links
from replayaudit.standin.exchange import Butterfly
from replayaudit.standin.local import free_address, train
from replayaudit.standin.model import Model
from replayaudit.standin.worker import FINISHED, PEER_LOST, STOPPED
from tests.exact.runs import Run, fault
from tests.support.open_bugs import StillOpenError, promise
from tests.support.service import running_service, spooled

SO_ATTACH_FILTER = 26


def cut_power(line):
    """Has the kernel drop all that comes on a connection, so that not even a reset goes back."""
    drop_all = ctypes.create_string_buffer(struct.pack("HBBI", 6, 0, 0, 0))
    program = struct.pack("HP", 1, ctypes.addressof(drop_all))
    line.setsockopt(socket.SOL_SOCKET, SO_ATTACH_FILTER, program)


@pytest.mark.skipif(sys.platform != "linux", reason="it needs a socket filter")
def test_a_worker_registers_again_when_the_coordinator_loses_power(monkeypatch):
    with socket.socket() as trial:
        try:
            cut_power(trial)
        except PermissionError:
            assert os.geteuid() != 0
            pytest.skip("this kernel lets only root filter a connection")
    monkeypatch.setattr(links, "KEEPALIVE_S", 1)
    address = free_address()
    with ThreadPoolExecutor() as pool, socket.create_server(address) as coordinator:
        coordinator.settimeout(12)
        registered = pool.submit(links._register, address, "r", 1, ("here", 1))
        with coordinator.accept()[0] as dead:
            dead.recv(4096)
            cut_power(dead)
            with coordinator.accept()[0] as replacement:
                replacement.sendall(b"[]\n")
                registered.result()[1].close()


def time_out(monkeypatch, rank, nth):
    """A rank gives up on its nth wait, as it does if the other end stalls. Returns its count."""
    count = itertools.count(1)

    def impatient(wait):
        def call(channel, *request):
            answer = wait(channel, *request)
            if channel.rank == rank and next(count) == nth:
                raise PeerLostError("timed out")
            return answer

        return call

    monkeypatch.setattr(SideChannel, "fetch", impatient(SideChannel.fetch))
    monkeypatch.setattr(Butterfly, "tally", impatient(Butterfly.tally))
    return count


@pytest.mark.parametrize("steps", [[2], []], ids=["stops", "finishes"])
def test_no_rank_waits_to_rejoin_others_that_have_ended(tmp_path, monkeypatch, capsys, steps):
    monkeypatch.setattr(links, "RENDEZVOUS_S", 20)
    monkeypatch.setattr(links, "CHECK_S", 0.05)
    job = {"workers_per_host": 1, "steps": 2, "checkpoint_every": 2, "on_worker_loss": "rejoin"}

    def run(nth):
        with monkeypatch.context() as patch:
            count = time_out(patch, 2, nth)
            faults = [fault("weight_grad", ["h1w0"], steps=steps)] if steps else []
            return Run(tmp_path / str(nth), *faults, **job).record, next(count) - 1

    last = run(0)[1]
    for nth in range(last - 2, last + 1):
        record = run(nth)[0]
        assert record.codes in ({STOPPED}, {FINISHED}) or (not steps and PEER_LOST in record.codes)
        assert len({line["reason"] for line in record.of("stopped")}) <= 1
    assert "timed out" in capsys.readouterr().err


def test_a_restored_folder_reuses_no_attempt_though_the_service_cannot_be_asked(tmp_path):
    folder, job = tmp_path / "r", {"workers_per_host": 1, "checkpoint_keep": 0}
    Run(tmp_path, steps=4, **job)
    shutil.copytree(folder, tmp_path / "snapshot")
    lost = Run(tmp_path, resume=folder / "attempt-1-step-4", **job)
    shutil.rmtree(folder)
    shutil.rmtree(lost.spools)  # The hosts are new.
    (tmp_path / "snapshot").rename(folder)
    again = Run(tmp_path, resume=folder / "attempt-1-step-4", **job)
    assert again.record.of("attempt")[0]["attempt"] > lost.record.of("attempt")[0]["attempt"]


def test_a_new_run_does_not_begin_from_a_checkpoint_that_another_has_withdrawn(tmp_path):
    Run(old := tmp_path / "old", steps=4, workers_per_host=1, audit="replay")
    RunFolder(old / "r").note_withdrawn(Point(attempt=1, step=1), 1)
    (tmp_path / "r").mkdir()
    shutil.copy(old / "r" / "key", tmp_path / "r")
    with pytest.raises(ValueError, match="does not trust it"):
        Run(tmp_path, resume=old / "r" / "attempt-1-step-4", workers_per_host=1, audit="replay")


@pytest.mark.parametrize("archived", ["", "archive", "old/archive"])
def test_a_link_in_another_runs_folder_is_followed(tmp_path, archived):
    for name in "old", "new":
        (tmp_path / name).mkdir()
        (tmp_path / name / "run.json").touch()
    (saved := tmp_path / "old" / "attempt-1-step-4").mkdir()
    (link := tmp_path / "new" / saved.name).symlink_to(saved)
    if archived:
        (tmp_path / archived).mkdir()
        saved.symlink_to(saved.rename(tmp_path / archived / saved.name))
    assert where_saved(link) == saved


@pytest.mark.parametrize("archived", [False, True])
def test_a_withdrawn_checkpoint_is_refused_through_a_link_to_it(tmp_path, archived):
    Run(old := tmp_path / "old", steps=4, workers_per_host=1, audit="replay")
    RunFolder(old / "r").note_withdrawn(Point(attempt=1, step=1), 1)
    (tmp_path / "r").mkdir()
    shutil.copy(old / "r" / "key", tmp_path / "r")
    (tmp_path / "latest").symlink_to(saved := old / "r" / "attempt-1-step-4")
    if archived:
        saved.symlink_to(saved.rename(tmp_path / "archive"))
    with pytest.raises(ValueError, match="does not trust it"):
        Run(tmp_path, resume=tmp_path / "latest", workers_per_host=1, audit="replay")


@pytest.mark.parametrize("note", ["dissents/1-2-1-at-1-3", "refuted/1-4"])
def test_a_new_run_is_refused_a_checkpoint_whose_dissent_only_another_service_has_heard(
    tmp_path, service, note
):
    Run(old := tmp_path / "old", steps=4, workers_per_host=1, audit="replay")
    start, own = old / "r" / "attempt-1-step-4", RunFolder(tmp_path / "new")
    assert not marks.taints(start, own, service.address)
    (old / "r" / note).mkdir(parents=True)
    with pytest.raises(ValueError, match="a verifier differs"):
        marks.taints(start, own, service.address)


def test_a_run_does_not_go_on_from_its_refuted_checkpoint_under_another_service(tmp_path):
    Run(tmp_path, steps=4, workers_per_host=1, audit="replay")
    start, folder = tmp_path / "r" / "attempt-1-step-4", RunFolder(tmp_path / "r")
    for name in "refuted/1-4", "service/spools":
        (folder.path / name).mkdir(parents=True)
    assert not marks.taints(start, folder, "")  # Its own service marks what descends from it.
    with pytest.raises(ValueError, match="a verifier differs"):
        marks.taints(start, folder, "shared:7300")


def test_a_former_own_service_hides_no_doubt_of_the_shared_one_from_a_new_run(tmp_path, service):
    old = Run(tmp_path / "old", steps=4, audit="replay", fleet="f")
    (tmp_path / "old/r/service/spools").mkdir(parents=True)
    service.catch_up(old.spools)
    start, own = tmp_path / "old/r/attempt-1-step-4", RunFolder(tmp_path / "new")
    assert not marks.taints(start, own, service.address)
    service.catch_up(Run(tmp_path / "other", fault("weight_grad"), id="other", fleet="f").spools)
    with pytest.raises(ValueError, match="h2w1 worked on it"):
        marks.taints(start, own, service.address)


@pytest.mark.parametrize("place", ["out", "new/r"])
def test_a_checkpoint_that_was_copied_out_alone_is_refused(tmp_path, monkeypatch, place):
    """Its run may have been halted since, or have disputed it, and nobody can ask."""
    Run(tmp_path, steps=4, workers_per_host=1)
    (tmp_path / "new/r").mkdir(parents=True)
    shutil.copy(tmp_path / "r/key", tmp_path / "new/r")  # as the refusal without it advises
    alone = shutil.copytree(tmp_path / "r/attempt-1-step-4", tmp_path / place / "attempt-1-step-4")
    with pytest.raises(ValueError, match="that run's folder cannot be found"):
        Run(tmp_path / "new", resume=alone, workers_per_host=1)
    monkeypatch.setenv("REPLAYAUDIT_ACCEPT_DOUBTFUL", "1")
    assert Run(tmp_path / "new", resume=alone, workers_per_host=1).grades[8] == "tainted"


def test_a_run_goes_on_from_a_copy_of_its_own_checkpoint(tmp_path):
    Run(tmp_path, steps=4, workers_per_host=1)
    copy = shutil.copytree(tmp_path / "r/attempt-1-step-4", tmp_path / "out/saved")
    assert Run(tmp_path, resume=copy, workers_per_host=1).grades[8] == "clean"


def test_a_folder_shows_that_its_run_has_had_a_shared_service(tmp_path, service):
    note = tmp_path / "r" / "launches" / "shared-service"
    first = Run(tmp_path, steps=4, workers_per_host=1)
    assert not note.exists()
    for spool in first.spools.iterdir():
        (spool / "agent.service").write_text(service.address)
    Run(tmp_path, resume=tmp_path / "r" / "attempt-1-step-4", workers_per_host=1)
    assert note.exists()


@pytest.mark.parametrize("within", ["", "checkpoint-4"])
def test_a_new_run_keeps_the_clean_copy_that_it_begins_from(tmp_path, within):
    Run(tmp_path, steps=4, workers_per_host=1)
    old, name = RunFolder(tmp_path / "r"), "attempt-1-step-4-verified"
    copy = shutil.copytree(old.checkpoint_path(1, 4), old.path / name / within)
    marks.taints(copy, old, "")
    assert not (old.path / "begun-from").exists()
    marks.taints(copy, RunFolder(tmp_path / "new"), "")
    assert (old.path / "begun-from" / name).exists()


def test_a_restart_from_earlier_training_counts_before_its_first_checkpoint(tmp_path, service):
    job, wanted = {"steps": 4, "workers_per_host": 1}, tmp_path / "r" / "attempt-1-step-4"

    def offered_after(resume):
        service.catch_up(Run(tmp_path, resume=resume, **job).spools)
        return service.command("resume", tmp_path / "r").stdout.strip()

    assert offered_after(None) == str(wanted)
    assert offered_after("from-scratch") != str(wanted)
    assert offered_after(wanted) == str(wanted)


def test_status_follows_a_restart_from_earlier_training(tmp_path, service):
    job, wanted = {"steps": 4, "workers_per_host": 1}, tmp_path / "r" / "attempt-1-step-4"
    for resume in None, "from-scratch", wanted:
        service.catch_up(Run(tmp_path, resume=resume, **job).spools)
    [run] = json.loads(service.command("status", tmp_path / "r", "--json").stdout)["runs"]
    assert run["resume"]["path"] == str(wanted)


def test_status_follows_a_restart_from_earlier_training_without_its_folder(tmp_path):
    with running_service(tmp_path / "service", "--no-file-checks") as service:
        test_status_follows_a_restart_from_earlier_training(tmp_path, service)


def test_a_new_run_tells_the_service_which_clean_checkpoint_it_began_from(tmp_path):
    """Even a `clean` one may be disputed later."""
    Run(old := tmp_path / "old", steps=4, workers_per_host=1)
    (new := tmp_path / "new" / "r").mkdir(parents=True)
    shutil.copy(old / "r" / "key", new)
    Run(new.parent, steps=8, resume=old / "r" / "attempt-1-step-4", workers_per_host=1)
    reports = [e for e in spooled(new.parent / "spools") if e.report.HasField("checkpoint")]
    origins = {
        (e.report.lineage.grade, e.launch.origin.run, e.launch.origin.at.step) for e in reports
    }
    assert origins == {(Grade.clean, RunFolder(old / "r").full_name(), 4)}


def misread_one_total(monkeypatch, times=sys.maxsize):
    """Rank 2 gets the checksum of step 6's total wrong, so many times."""
    here, trigger, misreads = threading.local(), [], itertools.count()
    gradient, update, stored = Model.gradient, Model.update, Model._stored

    def noting(model, step, rank):
        here.faulty, here.step = rank == 2, 0
        return gradient(model, step, rank)

    def updating(model, step, total):
        here.step = step
        return update(model, step, total)

    def storing(model, checksum):
        faulty = getattr(here, "faulty", False)
        if faulty and here.step == 6 and not trigger:
            trigger.append(checksum)
        return stored(model, checksum ^ (faulty and checksum in trigger and next(misreads) < times))

    for name, patched in ("gradient", noting), ("update", updating), ("_stored", storing):
        monkeypatch.setattr(Model, name, patched)


def test_a_chip_that_always_gets_one_totals_checksum_wrong_is_convicted(tmp_path, monkeypatch):
    misread_one_total(monkeypatch)
    run = Run(tmp_path, workers_per_host=1, on_named="repair")
    if not run.record.of("alarm"):
        pytest.fail("the fault did not fire")
    assert run.convicted == {"h2w0"}


@pytest.mark.xfail(strict=True, raises=StillOpenError, reason="its update claims another input")
def test_a_chip_with_a_wrong_checksum_and_a_wrong_update_is_convicted(tmp_path, monkeypatch):
    misread_one_total(monkeypatch, times=2)
    faults = fault("weights", ["h2w0"]), fault("reduction_sum", ["h0w0"])
    run = Run(tmp_path, *faults, workers_per_host=1, on_named="repair")
    assert len(run.record.of("injected")) == 2 and run.convicted <= {"h0w0", "h2w0"}
    promise("h2w0" in run.convicted)


def flip_before_adopting(monkeypatch, *places):
    """Flips a bit of a rank's state as a function of the audit has just written it, once each."""
    adopt, due = Model.adopt, list(places)

    def flipping(model):
        caller = sys._getframe(1)
        frames = (frame for frame, _ in traceback.walk_stack(caller))
        rank = next(f.f_locals["slot"] for f in frames if f.f_code.co_name == "chip")
        if due and (caller.f_code.co_name, rank) == due[0]:
            del due[0]
            next(iter(model.state().values())).flat[0] ^= 1 << 20
        return adopt(model)

    monkeypatch.setattr(Model, "adopt", flipping)
    return due


def test_a_flip_while_a_case_is_reopened_is_not_trained_on(tmp_path, monkeypatch):
    job = {"hosts": 3, "workers_per_host": 1, "on_named": "repair"}
    fault_free = Run(tmp_path / "off", audit="off", **job).sha256

    def die(line):
        if line["kind"] == "replay_started":
            raise PeerLostError("as if the job had been killed")

    wrong = fault("weight_grad", ["h0w0"])
    Run(tmp_path, wrong, on_worker_loss="resume_recommended", watch=die, **job)
    due = flip_before_adopting(monkeypatch, ("_borrowed", 0))
    run = Run(tmp_path, resume=tmp_path / "r" / "attempt-1-step-4", **job)
    assert not due
    assert (run.sha256, run.grades[8]) == (fault_free, "clean")


def test_a_flip_after_the_vote_on_a_state_is_not_handed_to_the_others(tmp_path, monkeypatch):
    """The second flip stands for a worker that is replaced, and so has no state to offer."""
    job = {"hosts": 3, "workers_per_host": 1, "on_named": "repair"}
    fault_free = Run(tmp_path / "off", audit="off", **job).sha256
    due = flip_before_adopting(monkeypatch, ("_install", 0), ("_form", 1))
    run = Run(tmp_path, fault("weights", ["h0w0"]), **job)
    assert not due
    assert (run.sha256, run.grades[8]) == (fault_free, "clean")


def test_a_run_keeps_its_name_through_two_moves_with_no_attempt_between(tmp_path):
    name, _ = (first := RunFolder(tmp_path / "first")).identify("r")
    attempt, path = first.new_attempt(), first.path
    for place in "second", "third":
        RunFolder(path := path.rename(tmp_path / place)).identify("r")
        assert RunFolder(path).former_run(attempt) == name


def test_retention_goes_on_through_more_attempts_than_a_lineage_lists(tmp_path, monkeypatch):
    monkeypatch.setattr(rendezvous, "MAX_ANCESTORS", 2)
    always = fault("weight_grad", ["h2w0"], steps=list(range(1, 25)))
    job = {"workers_per_host": 1, "steps": 24, "checkpoint_keep": 2, "retention": "newest"}
    Run(tmp_path, always, on_named="repair", **job)
    assert len(list((tmp_path / "r").glob("attempt-*"))) <= 3


def test_a_folder_that_is_rolled_back_in_place_reuses_no_attempt(tmp_path):
    folder = RunFolder(tmp_path)
    folder.new_attempt()
    lost = folder.new_attempt()
    (folder._attempts / str(lost)).unlink()
    assert folder.new_attempt() > lost


@pytest.mark.parametrize("year", [1970, 2200])
def test_a_wrong_clock_gives_an_attempt_that_is_new_and_fits_a_claim(tmp_path, monkeypatch, year):
    folder = RunFolder(tmp_path)
    folder.new_attempt()
    with monkeypatch.context() as patch:
        patch.setattr("time.time", lambda: (year - 1970) * 365 * 86_400)
        attempt = folder.new_attempt()
    assert Point(attempt=attempt).attempt > 2


def attempts_around_a_rollback(tmp_path, *launches, service="127.0.0.1:9"):
    """Starts a job three times, with these spools, and undoes the second start in place.

    The last start knows of `service`, which is down. Returns the number of each start's attempt.
    """
    folder, numbers = tmp_path / "r", []
    for number, spools in enumerate(launches):
        for host in range(3 if number == 2 else 0):
            (spool := tmp_path / spools / f"h{host}").mkdir(parents=True, exist_ok=True)
            (spool / "agent.service").write_text(service)
        before = set(folder.rglob("*"))
        job = {"id": "r", "folder": str(folder), "hosts": 3, "steps": 4 if number else 2}
        resume = folder / "attempt-1-step-2" if number else None
        record = train(job | {"checkpoint_every": 2}, tmp_path / spools, resume=resume)
        numbers.append(record.of("attempt")[0]["attempt"])
        for path in sorted(set(folder.rglob("*")) - before, reverse=True) if number == 1 else []:
            path.rmdir() if path.is_dir() else path.unlink()
    return numbers


def test_the_same_hosts_remember_an_attempt_that_their_folder_has_lost(tmp_path):
    assert attempts_around_a_rollback(tmp_path, "old", "old", "old", service="") == [1, 2, 3]


def test_a_job_without_a_credential_reuses_no_attempt_of_a_rolled_back_folder(tmp_path):
    (tmp_path / "old" / "h0").mkdir(parents=True)
    (tmp_path / "old" / "h0" / "agent.key").write_bytes(b"key")
    _, lost, again = attempts_around_a_rollback(tmp_path, "old", "new", "old")
    assert again > lost


def test_attempts_do_not_skip_ahead_under_a_service_that_has_not_heard_of_the_run(
    tmp_path, service, monkeypatch
):
    monkeypatch.setattr("replayaudit.record.spool.ATTEMPTS_TIMEOUT", "25s")  # for a busy machine
    for spool in Run(tmp_path, steps=4, workers_per_host=1).spools.iterdir():
        (spool / "agent.service").write_text(service.address)
    again = Run(tmp_path, resume=tmp_path / "r" / "attempt-1-step-4", workers_per_host=1)
    assert again.record.of("attempt")[0]["attempt"] == 2


def test_new_hosts_without_the_service_reuse_no_attempt_of_a_rolled_back_folder(tmp_path):
    _, lost, again = attempts_around_a_rollback(tmp_path, "old", "old", "new")
    assert again > lost


@pytest.mark.parametrize("between", ["new", "old"])
def test_hosts_that_return_to_a_rolled_back_folder_reuse_no_attempt(tmp_path, between):
    _, lost, again = attempts_around_a_rollback(tmp_path, "old", between, "old")
    assert again > lost


def test_an_old_repair_does_not_answer_for_a_new_conviction(tmp_path):
    folder = RunFolder(tmp_path)
    folder.note_convicted(["chip"])
    folder.note_repaired({"first verdict": "chip"})
    assert folder.repaired() == {"chip"}
    folder.note_convicted(["chip"])
    folder.note_repaired({"first verdict": "chip"})  # The service has not heard of it yet.
    assert (folder.convicted(), folder.repaired()) == ({"chip"}, set())


@pytest.mark.parametrize("one_host", [True, False])
def test_a_shared_service_is_told_of_the_starts_that_had_the_runs_own(tmp_path, one_host):
    folder = RunFolder(tmp_path)
    (tmp_path / "service" / "spools").mkdir(parents=True)
    RunFolder(tmp_path).note_shared_service()  # That start was refused.
    folder.note_launch(attempt := folder.new_attempt(confirmed=True), [], b"c" * 16)
    if one_host:
        folder.note_one_host(attempt)
    state = Lineage(attempt=attempt, step=4, grade=Grade.screened)
    assert folder.start_on_one_host(state) is None
    folder.note_shared_service()
    folder.new_attempt(confirmed=True)
    told = folder.start_on_one_host(state)
    assert told and (told.first_attempt, told.chips) == (attempt, b"c" * 16) and told.began_s


def test_a_shared_service_is_told_of_the_earlier_starts_of_the_run_that_a_job_begins_from(
    tmp_path, service
):
    """Their time decides whether a chip that was repaired since had worked on the checkpoint."""
    Run(old := tmp_path / "old", steps=4, audit="replay")
    start, own = old / "r" / "attempt-1-step-4", RunFolder(tmp_path / "new")
    marks.taints(start, own, service.address)
    assert not own.inherited().HasField("earlier")
    (old / "r" / "service" / "spools").mkdir(parents=True)
    marks.taints(start, own, service.address)
    assert own.inherited().earlier.began_s and own.inherited().earlier.chips


def test_the_starts_of_a_run_that_was_always_on_one_host_are_not_told_again(tmp_path):
    """The service has heard of each, with its own chips and time."""
    folder = RunFolder(tmp_path)
    for _ in range(2):
        folder.note_one_host(folder.new_attempt(confirmed=True))
    state = Lineage(attempt=2, step=4, grade=Grade.screened, ancestors=[Point(attempt=1, step=2)])
    assert folder.start_on_one_host(state) is None


def test_ignored_starts_on_one_host_each_keep_their_own_time(tmp_path):
    folder = RunFolder(tmp_path)
    for attempt in (folder.new_attempt(confirmed=True) for _ in range(3)):
        folder.note_launch(attempt, [], bytes([attempt]) * 16)
        if attempt > 1:
            time.sleep(0.001)
            folder.note_one_host(attempt)
    ancestors = [Point(attempt=1, step=2), Point(attempt=2, step=4)]
    state = Lineage(attempt=3, step=6, grade=Grade.screened, ancestors=ancestors)
    told = folder.start_on_one_host(state)
    second, third = told.starts
    assert (second.first_attempt, second.chips) == (2, bytes([2] * 16))
    assert (third.first_attempt, third.chips) == (3, bytes([3] * 16))
    assert told.began_s == second.began_s < third.began_s
    assert (told.first_attempt, told.chips) == (2, second.chips + third.chips)  # for older nodes


@pytest.mark.parametrize(
    "other", ["goes on", "goes on while it rejoins", "begins again", "trains nothing"]
)
def test_a_job_that_wakes_after_its_successor_stops_before_it_reports_or_prunes(tmp_path, other):
    folder, job = tmp_path / "r", {"workers_per_host": 1, "checkpoint_every": 2}
    goes_on, steps = other.startswith("goes on"), 2 if other == "trains nothing" else 6

    def hang(line):
        if line["kind"] == "checkpoint" and line["step"] == 4 and next(turn) == 0:
            resume = folder / "attempt-1-step-2" if other != "begins again" else "from-scratch"
            train({"id": "r", "folder": str(folder), "hosts": 4, "steps": steps, **job, **same},
                  tmp_path / "others", resume=resume)  # fmt: skip
            if other.endswith("rejoins"):
                raise PeerLostError("a host is lost")

    turn, same = itertools.count(), {"features": ["momentum"]}
    with pytest.raises(SupersededError) if goes_on else contextlib.nullcontext():
        Run(tmp_path, steps=12, watch=hang, on_worker_loss="rejoin", **job)
    assert (folder / "attempt-2-step-6").exists() == (steps == 6)
    assert (folder / "attempt-1-step-12").exists() != goes_on
