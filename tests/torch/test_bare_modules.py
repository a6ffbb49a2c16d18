"""A module whose picture serves step after step is still put back, whatever a run does to it."""

import pytest
import torch
from torch import nn

from replayaudit.torch.replay.bare_modules import BareModules
from replayaudit.torch.replay.script import Snapshot
from replayaudit.torch.state.training import State

CHANGES = {
    "a number": lambda module: setattr(module, "count", 1),
    "a tuple": lambda module: setattr(module, "stride", (2,)),
    "a new attribute": lambda module: setattr(module, "cache", [1]),
    "an item": lambda module: module.table.update(count=1),
    "a new item": lambda module: module.table.update(more=1),
    "a moved item": lambda module: module.used.update([module.table.popitem()]),
    "a new hook": lambda module: module.register_forward_pre_hook(print),
    "a removed hook": lambda module: module._forward_hooks.clear(),
}


def bare_module():
    module = nn.Conv1d(1, 1, 1)
    module.count, module.table = 0, {"count": 0, "function": nn.functional.relu}
    module.used = {}
    module.register_forward_hook(nn.functional.linear)
    state = State([module], [torch.optim.SGD(module.parameters())], {})
    Snapshot(state, print)
    assert not BareModules._newest[state].others
    return module, state


def picture(module):
    return repr(vars(module))


@pytest.mark.parametrize("change", CHANGES)
def test_a_runs_change_is_undone_and_one_between_steps_is_kept(change):
    module, state = bare_module()
    before, was = Snapshot(state, print), picture(module)
    CHANGES[change](module)
    after, now = Snapshot(state, print, before), picture(module)
    before.restore()
    assert picture(module) == was != now
    after.restore()
    assert picture(module) == now


def test_a_dict_that_the_run_filled_and_replaced_gets_its_items_back():
    module, state = bare_module()
    before, old = Snapshot(state, print), module.table
    old["count"], module.table = 1, {}
    after = Snapshot(state, print, before)
    before.restore()
    assert module.table is old and old["count"] == 0
    after.restore()
    assert module.table == {} and old["count"] == 1


def test_a_tensor_that_joins_a_dict_is_kept_from_the_next_step_on():
    module, state = bare_module()
    module.table["sum"] = torch.zeros(1)
    before = Snapshot(state, print)
    module.table["sum"] += 1
    before.restore()
    assert module.table["sum"].item() == 0
