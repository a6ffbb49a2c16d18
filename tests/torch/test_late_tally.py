"""With `late_tally` the update runs before its gradient's tally, and is taken back if need be."""

import argparse

import pytest
import torch
from torch import nn

from replayaudit.evidence_pb2 import Grade
from replayaudit.record.checkpoint import read_lineage
from replayaudit.standin.torch_memory import bits, tensors_in
from replayaudit.torch import StoppedError
from replayaudit.torch.kernels.fingerprint import local
from replayaudit.torch.provenance.exports import record_of
from tests.torch.small_jobs import DDP, NOW, flip, mlp, override, run
from tests.torch.test_rescued_updates import saved_state
from tests.torch.test_whole_updates import sharded

STEPS = 9


def values_of(model, optimizer):
    moments = (each for own in optimizer.state.values() for each in own.values())
    return [bits(each).tobytes() for each in tensors_in([*model.parameters(), *moments])]


def train(me, wrap, event="", at=5, late=None):
    """The `event` is rank 1's, in step `at`. If given, just the `late` steps tally late."""

    def is_due(kind):
        return (me.rank, NOW["step"], NOW["strikes"], event) == (1, at, 0, kind)

    def gradient(rows, weight):
        (model(rows).square().mean() * weight).backward()
        if is_due("rot"):
            NOW["strikes"] += 1
            bits(local(optimizer.state[last]["exp_avg"])).reshape(-1)[0] ^= 1

    override("aten::mm", after=lambda result: is_due("a product") and flip(result, 22))
    override("aten::addcdiv_", after=lambda result: is_due("an update") and flip(result))
    model = nn.Sequential(nn.BatchNorm1d(32), mlp(), nn.Dropout(0.1))
    model = DDP(model) if wrap == "ddp" else sharded(model)
    optimizer, were_late = torch.optim.Adam(model.parameters(), foreach=False), []
    schedule, last = torch.optim.lr_scheduler.StepLR(optimizer, 1, 0.9), [*model.parameters()][-1]
    for rows in me.steps(model, optimizer, STEPS, late_tally=True, extra={"schedule": schedule}):
        before = values_of(model, optimizer) if NOW["step"] == at and event == "a product" else []
        me.gradient(gradient, rows, torch.tensor(1000.0 if is_due("a spike") else 1.0))
        were_late += [NOW["step"]] * bool(me.audit and me.audit._stepper.tallies_late)
        torch.nn.utils.clip_grad_norm_(model.parameters(), 0.01)
        try:
            with torch.no_grad():
                optimizer.step()
        except StoppedError:
            assert were_late[-1] == NOW["step"] and before in ([], values_of(model, optimizer))
            raise
        optimizer.zero_grad()
        schedule.step()
    assert late is None or not me.audit or were_late == late


@pytest.mark.parametrize("wrap", ["ddp", "fsdp"])
@pytest.mark.parametrize(("event", "late"), [("", [4, 5, 6, 7, 8, 9]), ("a spike", [4, 5])])
def test_a_healthy_job_keeps_its_bits_even_if_a_false_alarm_takes_its_update_back(
    tmp_path, wrap, event, late
):
    got = run(tmp_path, train, wrap, event, 5, late, checkpoint_every=3)
    assert (got.error, got.listed_suspects, got.recommended) == ("", set(), STEPS)
    assert got.states == run(tmp_path, train, wrap, event, audited=False).states


@pytest.mark.parametrize(
    ("wrap", "event", "at", "saved", "named"),
    [
        ("ddp", "a product", 6, 5, {"h1"}),
        ("fsdp", "a product", 8, 7, {"h1"}),  # just before a checkpoint
        ("fsdp", "a product", 9, 8, {"h1"}),  # just after one, and the last step
        ("ddp", "an update", 6, 6, {"h1"}),  # The next has been made on top of it.
        ("fsdp", "an update", 6, 6, {"h1"}),
        ("fsdp", "rot", 6, 5, set()),
    ],
)
def test_a_wrong_step_is_taken_back_and_only_the_right_state_is_saved(
    tmp_path, wrap, event, at, saved, named
):
    got = run(tmp_path, train, wrap, event, at, checkpoint_every=8)
    assert (got.strikes, got.named, got.named | got.suspects) == (1, named, {"h1"})
    steps = [int(each.name.split("-")[-1]) for each in got.folder.glob("attempt-*-step-*")]
    assert max(steps) == max(got.states) == saved
    healthy = run(tmp_path / "healthy", train, wrap, checkpoint_every=saved, on_error="repair")
    assert saved_state(got.folder, saved) == saved_state(healthy.folder, saved)


def irregular(me, how):
    """It never tallies late."""

    def gradient(rows):
        (model(rows).square().mean() * weights.current).backward()

    model, weights = DDP(mlp()), argparse.Namespace(current=1.0)
    optimizer = torch.optim.SGD(model.parameters(), 0.1, 0.9)
    room = {"max_spare_bytes": 30_000} if how == "is large" else {}
    for rows in me.steps(model, optimizer, 5, late_tally=True, **room):
        if how == "leaves a block":
            with torch.autocast("cpu"):
                me.gradient(gradient, rows)
        else:
            me.gradient(gradient, rows)
        assert not me.audit._stepper.tallies_late
        weights.current *= 0.5 if how == "writes" else 1
        if how == "reads" and me.rank == 1:
            float(next(model.parameters()).grad.sum())
        optimizer.step()
        optimizer.zero_grad()


@pytest.mark.parametrize("how", ["leaves a block", "reads", "writes", "is large"])
def test_a_job_whose_update_could_not_be_taken_back_takes_its_tally_first(tmp_path, how):
    got = run(tmp_path, irregular, how, ranks=2)
    assert (got.error, len(got.states)) == ("", 5)


def never_steps_in_step_5(me, how):
    """That step's gradient is wrong. Rank 0 saves weights that it has changed by hand."""
    due = (1, 5, 0)
    override(
        "aten::mm", after=lambda r: (me.rank, NOW["step"], NOW["strikes"]) == due and flip(r, 22)
    )
    model = DDP(mlp())
    optimizer = torch.optim.SGD(model.parameters(), 0.1, 0.9)
    for rows in me.steps(model, optimizer, 8, late_tally=True, checkpoint_every=8):
        me.gradient(lambda rows: model(rows).square().mean().backward(), rows)
        if NOW["step"] < 5:
            optimizer.step()
        else:
            assert me.audit._stepper.tallies_late
            for weight in model.parameters():
                weight.data.sub_(weight.grad)
            if me.rank == 0:
                torch.save(model.state_dict(), me.options["folder"].with_name("weights"))
            if how == "breaks":
                break
        optimizer.zero_grad()
    me.audit.close()


@pytest.mark.parametrize("how", ["goes on", "breaks"])
def test_a_gradient_gets_its_tally_though_the_optimizer_never_steps(tmp_path, how):
    got = run(tmp_path, never_steps_in_step_5, how)
    assert got.error.startswith("StoppedError") and got.named == {"h1"}
    noted = read_lineage(record_of(tmp_path / "weights"))
    assert (noted.step, noted.grade) == (5, Grade.tainted)
    healthy = run(tmp_path / "healthy", irregular, "reads", checkpoint_every=4)
    assert saved_state(got.folder, 4) == saved_state(healthy.folder, 4)


def begins_to_write_at_a_spike(me):
    """Only from step 5 on does it change what its gradient reads, before the optimizer's step."""

    def gradient(rows, weight):
        (model(rows).square().mean() * weight * scale.current).backward()

    model, scale = DDP(mlp()), argparse.Namespace(current=1.0)
    optimizer = torch.optim.SGD(model.parameters(), 1e-3)
    for rows in me.steps(model, optimizer, 6, late_tally=True):
        me.gradient(gradient, rows, torch.tensor(1000.0 if (me.rank, NOW["step"]) == (1, 5) else 1))
        scale.current *= 0.5 if NOW["step"] >= 5 else 1
        optimizer.step()
        optimizer.zero_grad()


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="its sample reads the new value")
def test_a_first_write_before_the_step_in_a_false_alarm_stops_no_job(tmp_path):
    if (got := run(tmp_path, begins_to_write_at_a_spike)).named:
        pytest.fail("a healthy chip was named")
    assert (got.error, got.listed_suspects) == ("", set())
