"""A restart has what the loop did to its model and its loader, or the job is refused."""

import contextlib
import copy
import os
import random
from functools import partial

import pytest
import torch
from torch import nn
from torch.utils.data import DataLoader

from replayaudit.torch import Audit
from replayaudit.torch.state.training import State
from tests.torch.small_jobs import DDP, NOW, batch, mlp, run
from tests.torch.test_whole_updates import sharded


def net():
    layers = nn.Linear(32, 32), nn.BatchNorm1d(32, affine=False), nn.Dropout(), nn.Linear(32, 32)
    return nn.Sequential(*layers, nn.Linear(32, 32))


CHANGES = {
    "replace a layer": ("0", lambda m: m.add_module("0", copy.deepcopy(m[0]))),
    "replace a weight": ("3.bias", lambda m: setattr(m[3], "bias", nn.Parameter(m[3].bias + 0))),
    "replace statistics": ("1", lambda m: m.add_module("1", copy.deepcopy(m[1]))),
    "add a layer": ("5", lambda m: m.append(nn.Linear(2, 2))),
    "drop a layer": ("4", lambda m: m.pop(4)),
    "tie two weights": ("4.bias", lambda m: setattr(m[4], "bias", m[3].bias)),
    "compile a layer": ("", lambda m: m.add_module("0", torch.compile(m[0], backend="eager"))),
    "add a plain function": ("", lambda m: m.append(nn.ReLU())),
}


@pytest.mark.parametrize("change", CHANGES)
def test_a_tensor_that_no_checkpoint_would_hold_is_found(change):
    state = State([model := net()], [torch.optim.SGD(model.parameters())], {})
    assert state.stray() == ""
    CHANGES[change][1](model)
    assert state.stray() == CHANGES[change][0]


@pytest.mark.parametrize(
    "make",
    [
        partial(torch.optim.Adagrad, initial_accumulator_value=0.1),
        partial(torch.optim.SGD, momentum=0.5),
    ],
)
def test_an_optimizer_has_trained_only_once_it_has_stepped(make):
    state = State([model := mlp()], [optimizer := make(model.parameters())], {})
    assert not state.optimizer_has_trained()
    model(batch(0, 0)).sum().backward()
    optimizer.step()
    assert state.optimizer_has_trained()


def replaces_a_layer(me):
    model = mlp()
    optimizer = torch.optim.SGD(model[0].parameters())
    for rows in me.steps(model, optimizer, 4):
        me.gradient(lambda rows: model(rows).sum().backward(), rows)
        optimizer.step()
        model.zero_grad()
        if NOW["step"] == 2:
            model[2] = copy.deepcopy(model[0])


def test_a_loop_that_replaces_a_layer_is_refused_before_its_next_save(tmp_path):
    got = run(tmp_path, replaces_a_layer, ranks=1)
    assert "the model's 2 has been replaced" in got.error
    assert not list(got.folder.glob("attempt-*-step-2"))


def switches(me, seed, count):
    """In each step it freezes or frees a layer, or switches a module's mode."""
    model = sharded(net())
    optimizer = torch.optim.AdamW(model.parameters(), 0.01)
    for rows in me.steps(model, optimizer, count):
        me.gradient(lambda rows: model(rows).square().mean().backward(), rows)
        optimizer.step()
        optimizer.zero_grad()
        if (index := random.Random(100 * seed + NOW["step"]).randrange(4)) in (1, 2):
            model[index].train(not model[index].training)
        else:
            model[index].requires_grad_(not model[index].bias.requires_grad)


@pytest.mark.parametrize("seed", [1, 2, 3])
def test_restarts_keep_what_the_loop_has_frozen_and_switched(tmp_path, seed):
    train = partial(run, tmp_path, switches, seed, ranks=2)
    oracle = train(7, audited=False)
    for count in 3, 5, 7:
        got = train(count)
        assert (got.error, max(got.states), got.first_difference(oracle)) == ("", count, None)


def thaws_between_phases(me):
    model = sharded(mlp())
    optimizer = torch.optim.SGD(model.parameters(), 0.5)
    for first, count in (0, 2), (2, 4):
        model.requires_grad_(True)
        for rows in me.steps(model, optimizer, count):
            if NOW["step"] > first:
                me.gradient(lambda rows: model(rows).square().mean().backward(), rows)
                optimizer.step()
                optimizer.zero_grad()
                model[0].requires_grad_(NOW["step"] > 2)


def test_a_next_phase_keeps_what_the_script_has_thawed_since_the_checkpoint(tmp_path):
    train = partial(run, tmp_path, thaws_between_phases, ranks=1)
    got, oracle = train(), train(audited=False)
    assert (got.error, got.states[4]) == ("", oracle.states[4])
    ordered = train(resume=str(got.folder / "attempt-1-step-2"))
    assert (ordered.error, ordered.states[4]) == ("", oracle.states[4])


def proves_thawing(me):
    os.environ["REPLAYAUDIT_HOST"] = f"v{me.rank}"
    with contextlib.suppress(SystemExit):
        thaws_between_phases(me)


def test_such_a_phase_is_proved_from_the_copy_that_has_the_earlier_flags(tmp_path):
    got = run(tmp_path, thaws_between_phases, ranks=2)
    for name in "attempt-1-step-2", "attempt-2-step-4":
        assert run(tmp_path, proves_thawing, ranks=2, verify=str(got.folder / name)).error == ""
        assert (got.folder / f"{name}-verified/proved").exists()


def evaluates_before_finish(me, count):
    model = DDP(net())
    optimizer = torch.optim.SGD(model.parameters(), 0.5)
    steps = me.steps(model, optimizer, count)
    for rows in steps:
        me.gradient(lambda rows: model(rows).square().mean().backward(), rows)
        optimizer.step()
        optimizer.zero_grad()
        if NOW["step"] == count == 2:
            model.eval()
            return me.audit.finish()


def test_an_evaluation_after_the_loop_leaves_no_longer_run_in_its_mode(tmp_path):
    train = partial(run, tmp_path, evaluates_before_finish, ranks=2)
    assert train(2).error == ""
    more = train(4)
    assert (list(more.states), more.first_difference(train(4, audited=False))) == ([3, 4], None)


class Loader(DataLoader):
    def state_dict(self):
        return {"given": NOW["step"]}

    def load_state_dict(self, state):
        pass


class Epochs:
    loader = Loader([0])

    def state_dict(self):
        return {"epoch": 0, "loader": self.loader.state_dict()}

    def load_state_dict(self, state):
        self.loader.load_state_dict(state["loader"])


def wraps_its_loader(me, count):
    me.train(DDP(mlp()), count=count, extra={"data": Epochs()})


def test_a_wrapped_loader_goes_to_other_ranks_only_by_consent(tmp_path):
    assert run(tmp_path, wraps_its_loader, 2, ranks=2).error == ""
    assert "skipped or repeated" in run(tmp_path, wraps_its_loader, 3, ranks=1).error
    assert run(tmp_path, wraps_its_loader, 3, ranks=1, check_data=False).error == ""


def has_flagged_buffers(me, count):
    model, turns = mlp(), torch.polar(torch.ones(4), torch.arange(4.0))
    model.register_buffer("conjugate", turns.conj())
    model.register_buffer("negated", turns.clone().conj().imag)
    me.train(model, count=count)


def test_buffers_that_are_only_flagged_as_conjugate_or_negated_are_saved(tmp_path):
    for count in 2, 4:
        got = run(tmp_path, has_flagged_buffers, count, ranks=1)
        assert (got.error, got.recommended, min(got.states)) == ("", count, count - 1)


def trains_in_stages(me, count):
    """The first stage has a layer frozen, and each ends with an evaluation."""
    model = net()
    optimizer = torch.optim.SGD(model.parameters(), 0.5)
    audit = Audit(model, optimizer, **me.options)
    model[0].requires_grad_(count > 2)
    for done in audit.steps(count):
        me.states[done + 1] = model[2].training, model[0].bias.requires_grad
        audit.gradient(lambda rows: model(rows).square().mean().backward())(batch(done, 0))
        optimizer.step()
        optimizer.zero_grad()
        model.train(done + 1 < count)


def test_a_later_stage_is_neither_frozen_nor_in_eval_mode_for_the_first_ones_sake(tmp_path):
    assert run(tmp_path, trains_in_stages, 2, ranks=1).error == ""
    assert run(tmp_path, trains_in_stages, 3, ranks=1).states == {3: [(True, True)]}
