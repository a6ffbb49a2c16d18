"""Only the loop's owner says that a run has finished, and plain `deliver` needs that."""

import os
import signal
import socket
import subprocess

import pytest
import torch

from replayaudit.torch import SetupError
from replayaudit.torch.leaving import Signals
from tests.support.open_bugs import StillOpenError, promise
from tests.support.ranks import on_ranks
from tests.support.service import BINARY
from tests.torch.small_jobs import DDP, NOW, flip, mlp, override, run


def ends(me, how, last):
    """It plans 6 steps. A signal or a fault comes to rank 1 alone."""
    model = DDP(mlp())
    optimizer = torch.optim.AdamW(model.parameters(), foreach=False)
    signal.signal(signal.SIGTERM, lambda *_: None)

    def strike(result):
        if (how, me.rank, NOW["step"], NOW["strikes"]) == ("fault", 1, last, 0):
            flip(result, 22)

    override("aten::sqrt", after=strike)
    for rows in me.steps(model, optimizer, 6):
        me.gradient(lambda rows: model(rows).square().mean().backward(), rows)
        optimizer.step()
        optimizer.zero_grad()
        if NOW["step"] == last and how != "fault":
            if (how, me.rank) == ("signal", 1):
                signal.raise_signal(signal.SIGTERM)
            if last == 6:
                continue
            try:
                if how == "error":
                    raise EOFError
                if how == "no data":
                    next(iter(()))
                return me.audit.finish()
            except (EOFError, StopIteration):
                return me.audit.finish()


def deliver(got, *flags):
    command = BINARY, "deliver", got.folder, got.folder.parent / "m", "--accept", "screened"
    return subprocess.run([*command, *flags], capture_output=True, text=True)


@pytest.mark.parametrize("how", ["fault", "signal", "error"])
def test_a_run_that_has_only_stopped_is_delivered_only_by_its_step(tmp_path, how):
    got = run(tmp_path, ends, how, 3, on_error="stop")
    assert got.recommended_if_doubtful == 3
    assert not got.ask("status")["runs"][0]["activity"].get("finished")
    assert deliver(got).returncode == 1
    if how != "fault":
        assert "without saying that training is complete" in deliver(got).stderr
        assert deliver(got, "--step", "3").returncode == 0


@pytest.mark.parametrize(("how", "last"), [("early stop", 3), ("no data", 3), ("signal", 6)])
def test_an_early_stop_finishes_a_run_and_so_does_its_last_step(tmp_path, how, last):
    done = deliver(run(tmp_path, ends, how, last, ranks=2))
    assert done.returncode == 0, done.stderr
    assert ("at step 3 of 6" in done.stdout) == (last == 3)


def has_phases(me, counts, dies_in):
    model = DDP(mlp())
    optimizer = torch.optim.AdamW(model.parameters(), foreach=False)
    for count in counts:
        for rows in me.steps(model, optimizer, count, checkpoint_every=4):
            if NOW["step"] == dies_in:
                raise SetupError("a crash")
            me.gradient(lambda rows: model(rows).square().mean().backward(), rows)
            optimizer.step()
            optimizer.zero_grad()


def test_the_end_of_a_first_phase_is_not_delivered_once_the_next_has_begun(tmp_path):
    done = deliver(run(tmp_path, has_phases, [2, 8], 3, ranks=2))
    assert done.returncode == 1 and "has begun to train since" in done.stderr


def dies_between_phases(me):
    has_phases(me, [2], None)
    raise SetupError("a crash")


@pytest.mark.xfail(strict=True, raises=StillOpenError, reason="nothing shows that more is to come")
def test_a_crash_between_phases_delivers_nothing(tmp_path):
    got = run(tmp_path, dies_between_phases, ranks=2)
    assert "a crash" in got.error
    promise(deliver(got).returncode)


def test_a_phase_that_a_restart_passes_over_finishes_nothing(tmp_path):
    run(tmp_path, has_phases, [2, 8], 6, ranks=2)
    done = deliver(run(tmp_path, has_phases, [2], None, ranks=2))
    assert "without saying that training is complete" in done.stderr


def test_an_event_loop_keeps_its_descriptor_and_a_handler_then_counts_as_a_signal():
    reader, writer = socket.socketpair()
    writer.setblocking(False)
    before = signal.set_wakeup_fd(writer.fileno()), signal.signal(signal.SIGUSR1, lambda *_: None)
    try:
        assert Signals().may_have_come()
    finally:
        kept = signal.set_wakeup_fd(before[0])
        signal.signal(signal.SIGUSR1, before[1])
    assert kept == writer.fileno()
    reader.close(), writer.close()


def signals_a_child(_rank, _coordinator):
    signal.signal(signal.SIGTERM, lambda *_: None)
    signals = Signals()
    if not (child := os.fork()):
        signal.raise_signal(signal.SIGTERM)
        os._exit(0)
    os.waitpid(child, 0)
    return signals.may_have_come()


def test_a_signal_to_a_forked_child_is_not_the_jobs():
    assert list(on_ranks(1, signals_a_child)) == [False]
