"""What a script does between `Audit(...)` and its loop counts once, as in an unbroken job."""

import contextlib
import copy
import itertools
import os
from pathlib import Path

import pytest
import torch
from torch import nn

from replayaudit.torch import Audit, Variables
from replayaudit.torch.preamble import Preamble
from tests.torch.small_jobs import DDP, batch, mlp, run


class Batches:
    """It has drawn one batch ahead whenever its state is saved."""

    def __init__(self):
        self.drawn = 0

    def draw(self):
        self.drawn += 1
        return self.drawn - 1

    def state_dict(self):
        return {"next": self.drawn - 1}

    def load_state_dict(self, state):
        self.drawn = state["next"]


def count_tokens(router, inputs):
    router.tokens += len(inputs[0])


def loop(me, habits, count=4, hosts="h"):
    os.environ["REPLAYAUDIT_HOST"] = f"{hosts}{me.rank}"
    model = DDP(mlp().insert(1, nn.BatchNorm1d(32)), find_unused_parameters="freezes" in habits)
    (router := model.module[0]).register_buffer("tokens", torch.zeros(()))
    if "routes" in habits:
        router.register_forward_pre_hook(count_tokens)
    average, totals, batches = copy.deepcopy(model.module), {"passes": 0}, Batches()
    optimizer = torch.optim.SGD(model.parameters(), 0.1, momentum=0.5)
    scheduler = torch.optim.lr_scheduler.ExponentialLR(optimizer, 0.9)
    extra = {"average": average, "totals": Variables(totals, "passes"), "rate": scheduler}
    audit = me.options and Audit(
        model, optimizer, checkpoint_every=2, extra=extra | {"batches": batches}, **me.options
    )
    ahead = batches.draw()
    if "dry run" in habits:
        model.module(batch(9, 0)).sum().backward()
        optimizer.zero_grad(set_to_none=False)
    if "counts" in habits:
        totals["passes"] += 1
    if "copies its average" in habits:
        average.load_state_dict(model.module.state_dict())
    if "freezes" in habits:
        model.module[0].requires_grad_(False)
    if "resets its optimizer" in habits:
        optimizer.state.clear()
    rates = {"sets": 0.1, "lowers": 0.01, "halves": optimizer.param_groups[0]["lr"] / 2}
    for habit in rates.keys() & set(habits):
        optimizer.param_groups[0]["lr"] = rates[habit]
    me.audit = audit
    with contextlib.suppress(SystemExit):
        for done in audit.steps(count) if audit else range(count):
            if done == 1:
                model.requires_grad_(True)
            me.gradient(lambda rows: model(rows).square().mean().backward(), batch(ahead, me.rank))
            optimizer.step(), optimizer.zero_grad(), scheduler.step()
            with torch.no_grad():
                average[0].weight.lerp_(model.module[0].weight, 0.5)
            tensors = *model.state_dict().values(), average[0].weight
            seen = [each.double().sum().item() for each in tensors]
            me.states[done + 1] = optimizer.param_groups[0]["lr"], totals["passes"], seen
            ahead = batches.draw()


def proves(root, habits, name):
    target = root / "run" / name
    assert run(root, loop, habits, 4, "v", ranks=2, verify=str(target)).error == ""
    return Path(f"{target}-verified/proved").exists()


@pytest.mark.parametrize(
    "habits",
    [["dry run"], ["dry run", "routes"], ["copies its average", "sets"], ["freezes"]],
    ids=str,
)
def test_a_restart_has_the_bits_of_an_unbroken_job(tmp_path, habits):
    oracle = run(tmp_path, loop, habits, ranks=2, audited=False)
    first, second = (run(tmp_path, loop, habits, count, ranks=2) for count in (2, 4))
    assert (second.error, list(second.states)) == ("", [3, 4])
    assert first.states | second.states == oracle.states
    assert proves(tmp_path, habits, "attempt-1-step-2")
    assert proves(tmp_path, habits, "attempt-2-step-4")


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="a data position looks the same")
def test_a_count_before_the_loop_counts_once(tmp_path):
    habits = ["counts"]
    oracle = run(tmp_path, loop, habits, ranks=1, audited=False)
    first, second = (run(tmp_path, loop, habits, count, ranks=1) for count in (2, 4))
    assert first.states | second.states == oracle.states


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="a data position looks the same")
def test_an_unbroken_run_that_counts_before_its_loop_is_proved(tmp_path):
    run(tmp_path, loop, ["counts"], ranks=2)
    assert all(proves(tmp_path, ["counts"], f"attempt-1-step-{step}") for step in (2, 4))


class Reader:
    def __init__(self):
        self.at = 0

    def state_dict(self):
        return {"at": self.at}

    def load_state_dict(self, state):
        self.at = state["at"]


def peeks(me, holder, count=6, hosts="h"):
    """It looks at its first batch before the loop, makes a dry run, and then trains on it."""
    os.environ["REPLAYAUDIT_HOST"] = f"{hosts}{me.rank}"
    bare, data = mlp().insert(1, nn.BatchNorm1d(32)), Reader()
    extra = {"data": Variables(vars(data), "at") if holder == "variables" else data}
    if holder == "a module":
        data = extra["data"] = nn.Module()
        data.register_buffer("at", torch.tensor(0.0))
    if holder in ("the model", "a layer"):
        data, extra = bare if holder == "the model" else bare[0], {}
        data.register_buffer("at", torch.tensor(0.0))
    model = DDP(bare)
    optimizer = torch.optim.SGD(model.parameters(), 0.1)
    me.audit = audit = me.options and Audit(
        model, optimizer, checkpoint_every=3, extra=extra, **me.options
    )

    def draw():
        data.at += 1
        if holder == "a draw through the model":
            return bare[:2](batch(data.at, me.rank)).detach()[:, : batch(0, 0).shape[1]]
        return batch(int(data.at), me.rank)

    first = draw()
    if holder != "a draw through the model":
        with torch.no_grad():
            bare(first)
    batches = itertools.chain([first], (draw() for _ in itertools.count()))
    with contextlib.suppress(SystemExit):
        for done in audit.steps(count) if audit else range(count):
            me.gradient(lambda rows: model(rows).square().mean().backward(), next(batches))
            optimizer.step(), optimizer.zero_grad()
            me.states[done + 1] = [
                each.double().sum().item() for each in bare.state_dict().values()
            ]


@pytest.mark.parametrize("holder", ["variables", "a reader", "a module", "the model", "a layer"])
def test_a_restart_that_peeks_at_its_first_batch_trains_on_it_once(tmp_path, holder):
    oracle = run(tmp_path, peeks, holder, ranks=2, audited=False)
    first, second = (run(tmp_path, peeks, holder, count, ranks=2) for count in (3, 6))
    assert (second.error, list(second.states)) == ("", [4, 5, 6])
    assert first.states | second.states == oracle.states
    for name in "attempt-1-step-3", "attempt-2-step-6":
        target = tmp_path / "run" / name
        assert run(tmp_path, peeks, holder, 6, "v", ranks=2, verify=str(target)).error == ""
        assert Path(f"{target}-verified/proved").exists()


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="a dry run looks the same")
def test_a_peek_that_moves_the_models_statistics_is_not_undone(tmp_path):
    holder = "a draw through the model"
    oracle = run(tmp_path, peeks, holder, ranks=1, audited=False)
    first, second = (run(tmp_path, peeks, holder, count, ranks=1) for count in (3, 6))
    assert first.states | second.states == oracle.states


def test_a_proof_from_a_copy_does_not_repeat_what_the_run_did_once(tmp_path):
    habits = ["dry run", "halves"]
    assert run(tmp_path, loop, habits, ranks=2).error == ""
    assert all(proves(tmp_path, habits, f"attempt-1-step-{step}") for step in (2, 4))


def test_a_change_of_the_rate_that_would_count_twice_is_refused(tmp_path):
    assert run(tmp_path, loop, ["halves"], 2, ranks=1).error == ""
    assert "Make it before `Audit(...)`" in run(tmp_path, loop, ["halves"], ranks=1).error


def test_a_restart_that_drops_the_optimizers_state_is_refused(tmp_path):
    assert run(tmp_path, loop, ["resets its optimizer"], 2, ranks=1).error == ""
    assert (
        "after the audit had resumed"
        in run(tmp_path, loop, ["resets its optimizer"], ranks=1).error
    )


def test_a_restart_may_be_given_a_new_rate_and_is_proved(tmp_path):
    assert run(tmp_path, loop, [], 2, ranks=2).error == ""
    assert run(tmp_path, loop, ["lowers"], ranks=2).states[3][0][0] == pytest.approx(0.009)
    assert proves(tmp_path, [], "attempt-1-step-2")
    assert proves(tmp_path, ["lowers"], "attempt-2-step-4")


def puts_nothing_back(me, count):
    """As 0.4.0.dev6 did."""
    Audit._end_preamble = lambda *_: None
    Preamble.__init__ = lambda *_: None
    loop(me, ["dry run"], count)


def test_an_old_releases_restart_after_a_dry_run_is_proved(tmp_path):
    assert [run(tmp_path, puts_nothing_back, n, ranks=2).error for n in (2, 4)] == ["", ""]
    assert proves(tmp_path, ["dry run"], "attempt-1-step-2")
    assert proves(tmp_path, ["dry run"], "attempt-2-step-4")
