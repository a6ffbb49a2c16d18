"""A step is cleared only if all that it left was compared, and is called wrong only if all that it
read was logged."""

import argparse
import collections
import functools
import importlib
import os
import statistics
import sys
import time

import numpy as np
import pytest
import torch
import torch.distributed as dist
from torch import nn
from torch.distributed.fsdp import MixedPrecisionPolicy, fully_shard

from tests.torch.logged_jobs import findings, replay, spoil
from tests.torch.small_jobs import DDP, flip, mlp, run

STEPS, LIMIT = 8, 0
ALL_MATCH = dict.fromkeys(range(1, STEPS + 1), "matches")
LOGGED = {"replay_log": True, "replay_share": 0}


def looked_back(root, job, *args, faults=(), **options):
    ending = run(root, job, faults, *args)
    assert (ending.error, ending.strikes >= len(faults)) == ("", True)
    nobodys = [("nobody", *each[1:]) for each in faults]
    return findings(replay(root, nobodys, *args, script=job, **options))


class Leaving(nn.Module):
    """No gradient depends on what it leaves."""

    def __init__(self):
        super().__init__()
        self.layers, self.cache, self.last = mlp(), {}, None
        self.register_buffer("counts", torch.zeros(4), persistent=False)

    def forward(self, rows):
        self.counts += rows.histc(4)
        self.cache[len(self.cache)], self.last = rows.cos(), (rows.sinh(), "of a pair")
        return self.layers(rows)


def leaves_much(me, faults, length):
    spoil(faults)
    model = DDP(Leaving(), broadcast_buffers=False)
    total, long, window, took = 0.0, [0.0] * length, collections.deque(maxlen=2), 0.0

    clock = time.perf_counter

    def gradient(rows, notes):
        nonlocal total, took
        began = clock()
        model(rows).square().mean().backward()
        if not me.audit.replaying:
            total += rows.tan().double().sum().item()
        long.append(rows.atan().double().sum().item())
        window.append(rows.asinh())
        notes["for the loop"] = rows.cosh()
        dist.broadcast(rows.expm1(), 1)
        took = clock() - began
        return rows.sin()

    optimizer = torch.optim.SGD(model.parameters(), 0.1)
    for rows in me.steps(model, optimizer, 12, **LOGGED):
        me.gradient(gradient, rows, {})
        optimizer.step()
        optimizer.zero_grad()
        model.module.counts.zero_()


@pytest.mark.parametrize("length", [0, 5000], ids=["short list", "list too long to log"])
def test_an_error_in_anything_that_a_step_leaves_keeps_it_from_matching(tmp_path, length):
    tensors = {2: "histc", 3: "cos", 4: "sinh", 5: "sin", 6: "asinh", 11: "cosh", 12: "expm1"}
    numbers = {8: "tan", 9: "atan"}
    faults = [("h1", f"aten::{name}", step) for step, name in (tensors | numbers).items()]
    found = looked_back(tmp_path, leaves_much, length, faults=faults, stretches=[(1, 0, 12)])
    assert [step for step, each in found.items() if each == "matches"] == [1, 7, 10]
    assert all((found[step] == "differs") == (not length) for step in tensors)
    assert all(found[step].startswith("its replay differs, but") for step in numbers)


def has_a_table(me, faults, made):
    """Only a long batch uses the wrong value."""
    model = DDP(mlp(), broadcast_buffers=False)

    def make_table():
        table = torch.arange(32.0).cos()
        table[31] += bool(faults) and faults[0][0] == f"h{me.rank}"
        model.module.register_buffer("table", table, persistent=False)

    def gradient(rows, width):
        (model(rows) * model.module.table)[:, :width].sum().backward()

    if made == "in the set-up":
        make_table()
    optimizer = torch.optim.SGD(model.parameters(), 0.01)
    for step, rows in enumerate(me.steps(model, optimizer, STEPS, **LOGGED), 1):
        if made == "between steps":
            make_table()
        me.gradient(gradient, rows, 32 if step == 5 else 16)
        optimizer.step()
        optimizer.zero_grad()


@pytest.mark.parametrize("made", ["in the set-up", "between steps"])
def test_a_wrong_table_that_no_step_made_is_not_taken_from_the_log(tmp_path, made):
    assert not run(tmp_path, has_a_table, [("h1",)], made).error
    found = findings(replay(tmp_path, [], made, script=has_a_table))
    assert found.pop(5).startswith("its replay differs, but")
    assert set(found.values()) == {"matches"}


def six():
    return 6


def seven():
    return 7


def reads_a_limit(me, _, kept_in, steps=STEPS):
    """The limit matters only to one batch of rank 1's, so every control matches."""
    model = DDP(mlp())
    optimizer = torch.optim.SGD(model.parameters(), 0.1)
    schedule = torch.optim.lr_scheduler.ConstantLR(optimizer, 1)
    function, path = six, me.options["folder"].with_name(f"limit of rank {me.rank}")
    limit, settings, options, tensor = 0, {"limit": [0]}, argparse.Namespace(), torch.zeros(())
    read = {
        "a variable": lambda: limit,
        "a container": lambda: settings["limit"][0],
        "a namespace": lambda: options.limit,
        "a tensor": lambda: int(tensor),
        "a scheduler": lambda: 6 + schedule.last_epoch,
        "the environment": lambda: int(os.environ["LIMIT"]),
        "a function": lambda: function(),
        "a partial": lambda: bound(),
        "a default": lambda: bound(),
        "a module's partial": lambda: model.module.bound(),
        "a hook": lambda: None,
        "a file": lambda: int(np.loadtxt(path)),
        "a library": lambda: statistics.limit,
    }[kept_in]

    def gradient(rows):
        model(rows[: read()]).square().mean().backward()

    for rows in me.steps(model, optimizer, steps, extra={"schedule": schedule}, **LOGGED):
        done = schedule.last_epoch
        limit = settings["limit"][0] = options.limit = 6 + done // 4
        tensor.fill_(limit)
        statistics.limit = limit
        bound = (lambda n=limit: n) if kept_in == "a default" else functools.partial(int, limit)
        if kept_in == "a module's partial":
            model.module.bound = bound
        if kept_in == "a file":
            path.write_text(str(limit))
        os.environ["LIMIT"], function = str(limit), (six, seven)[done // 4]
        if (kept_in, done) == ("a hook", 4):
            model.module.register_forward_hook(
                lambda *call: call[2][:7] if len(call[2]) > 7 else None
            )
        me.gradient(gradient, rows if (done, me.rank) == (5, 1) else rows[:6])
        optimizer.step()
        optimizer.zero_grad()
        schedule.step()


@pytest.mark.parametrize("kept_in", ["a variable", "a container", "a namespace", "a tensor"])
def test_a_replay_begins_with_the_scripts_variables_of_its_step(tmp_path, kept_in):
    assert looked_back(tmp_path, reads_a_limit, kept_in) == ALL_MATCH


def test_a_variable_that_a_restarted_job_never_changes_has_that_jobs_value(tmp_path):
    assert not run(tmp_path, reads_a_limit, (), "a variable", 4).error
    found = looked_back(tmp_path, reads_a_limit, "a variable", stretches=[(2, 4, 8)])
    assert found == dict.fromkeys(range(5, 9), "matches")


@pytest.mark.parametrize(
    "kept_in",
    [
        *("a scheduler", "the environment", "a function", "a hook", "a file", "a library"),
        *("a partial", "a default", "a module's partial"),
    ],
)
def test_a_step_that_reads_what_the_log_lacks_is_not_called_wrong(tmp_path, kept_in):
    found = looked_back(tmp_path, reads_a_limit, kept_in)
    assert found.pop(6).startswith("its replay differs, but the log lacks")
    assert set(found.values()) == {"matches"}


def imports_its_limit(me, folder):
    sys.path.insert(0, str(folder))
    sys.dont_write_bytecode = True
    limited = importlib.import_module("limited")
    model = DDP(mlp())
    optimizer = torch.optim.SGD(model.parameters(), 0.1)
    for done, rows in enumerate(me.steps(model, optimizer, STEPS, **LOGGED)):
        rows = rows if (done, me.rank) == (5, 1) else rows[:6]
        me.gradient(lambda rows: model(limited.Cut.of(rows)).square().mean().backward(), rows)
        optimizer.step()
        optimizer.zero_grad()


@pytest.mark.parametrize("method", ["(rows): return rows[:{}]", "(rows, n={}): return rows[:n]"])
def test_a_step_is_not_called_wrong_once_a_module_of_the_script_has_been_edited(tmp_path, method):
    code = f"class Cut:\n    @staticmethod\n    def of{method}"
    (tmp_path / "limited.py").write_text(code.format(6))
    assert not run(tmp_path, imports_its_limit, tmp_path).error
    (tmp_path / "limited.py").write_text(code.format(7))
    found = findings(replay(tmp_path, tmp_path, script=imports_its_limit))
    assert "differ in the code of limited" in found.pop(6)
    assert set(found.values()) == {"matches"}


class Limited(nn.Linear):
    """Only a method that `forward` calls reads the limit."""

    def forward(self, rows):
        return super().forward(rows[: self.count()])

    def count(self):
        return int(torch.PyTorchFileReader(self.path).get_record("limit")) if self.path else LIMIT


def reads_out_of_sight(me, _, from_a_file):
    global LIMIT
    model = DDP(Limited(32, 32))
    model.module.path = str(me.options["folder"].with_name(f"limit {me.rank}")) * from_a_file
    optimizer = torch.optim.SGD(model.parameters(), 0.1)
    for done, rows in enumerate(me.steps(model, optimizer, STEPS, **LOGGED)):
        LIMIT = 6 + done // 4
        if from_a_file:
            (file := torch.PyTorchFileWriter(model.module.path)).write_record(
                "limit", f"{LIMIT}", 1
            )
            file.write_end_of_file()
        rows = rows if (done, me.rank) == (5, 1) else rows[:6]
        me.gradient(lambda rows: model(rows).square().mean().backward(), rows)
        optimizer.step()
        optimizer.zero_grad()


def test_a_replay_begins_with_the_variables_of_a_method_that_another_calls(tmp_path):
    assert looked_back(tmp_path, reads_out_of_sight, False) == ALL_MATCH


def test_a_step_whose_native_code_reads_a_file_is_not_called_wrong(tmp_path):
    found = looked_back(tmp_path, reads_out_of_sight, True)
    assert found.pop(6).endswith("the log lacks what native code read from a file")
    assert set(found.values()) == {"matches"}


def writes_elsewhere(me, _):
    model, probe = mlp(), nn.Linear(32, 1)
    model.codes = nn.Parameter(torch.zeros(8), requires_grad=False)
    model, large, seen = DDP(model), torch.zeros(1 << 19), set()
    optimizer = torch.optim.SGD(model.parameters(), 0.1)
    library = collections.UserList([statistics.NormalDist()])

    def gradient(rows, step):
        (loss := model(rows).square().mean()).backward()
        if step == 2:
            probe(rows).sum().backward()
        if step == 3:
            large[0] += loss.detach()
        if step == 4:
            library.append(loss.item())
        if step == 5:
            seen.add(loss.item())
        if step == 6:
            optimizer.param_groups[0]["scale"] = 1 + step
        if step == 7:
            model.module.codes.data += 1
        return (lambda: loss) if step == 8 else None

    for step, rows in enumerate(me.steps(model, optimizer, STEPS, **LOGGED), 1):
        me.gradient(gradient, rows, step)
        optimizer.step()
        optimizer.zero_grad()
        probe.zero_grad()


def test_a_step_that_leaves_what_is_not_compared_is_not_cleared(tmp_path):
    found = looked_back(tmp_path, writes_elsewhere)
    assert [step for step, each in found.items() if each == "matches"] == [1]
    assert all(found[step].endswith("which is not compared") for step in range(2, 9))
    assert len({found[step] for step in range(2, 8)}) == 4


def has_two_rhythms(me, faults):
    """Gradients that are carried over share a bucket with new ones."""
    spoil(faults)
    model = DDP(nn.Sequential(nn.Linear(32, 300), nn.GELU(), nn.Linear(300, 32)))
    fast, slow = (torch.optim.SGD(model.module[at].parameters(), 0.1) for at in (0, 2))
    for step, rows in enumerate(me.steps(model, [fast, slow], STEPS, **LOGGED)):
        me.gradient(lambda rows: model(rows).square().mean().backward(), rows)
        for each in (fast, slow)[: 1 + step % 2]:
            each.step()
            each.zero_grad()


def test_steps_match_under_ddp_although_only_some_gradients_are_carried_over(tmp_path):
    found = looked_back(tmp_path, has_two_rhythms, faults=[("h1", "aten::gelu_backward", 6)])
    assert found == ALL_MATCH | {6: "differs"}


def changes_its_shard(me, _, steps):
    model = fully_shard(nn.Linear(32, 33))
    optimizer = torch.optim.SGD(model.parameters(), 0.1)
    for step, rows in enumerate(me.steps(model, optimizer, STEPS, **LOGGED), 1):
        me.gradient(lambda rows: model(rows).square().mean().backward(), rows)
        optimizer.step()
        optimizer.zero_grad()
        if step in steps:
            model.weight.data.copy_(model.weight.data.tanh())


@pytest.mark.parametrize(
    ("steps", "doubted"), [([], []), ([3], [3, 4, 5, 6, 7, 8]), (ALL_MATCH, [*range(2, 9)])]
)
def test_a_change_of_a_shard_after_the_optimizers_step_keeps_the_doubt(tmp_path, steps, doubted):
    """A first update is watched to the end of its step, so that change is replayed."""
    found = looked_back(tmp_path, changes_its_shard, steps)
    assert [step for step, each in found.items() if each != "matches"] == doubted


def draws_its_own_shard(me, _, flipped_bit, seeded):
    narrow = MixedPrecisionPolicy(torch.bfloat16, torch.float32)
    model = fully_shard(nn.Linear(32, 33), mp_policy=narrow)
    seed = me.rank if seeded else int.from_bytes(os.urandom(4))
    for each in model.parameters():
        each.detach().to_local().normal_(generator=torch.Generator().manual_seed(seed))
    if flipped_bit is not None and os.environ["REPLAYAUDIT_HOST"] == "h1":
        flip(model.weight.to_local(), flipped_bit)
    me.train(model, count=STEPS, **LOGGED)


@pytest.mark.parametrize(("bit", "seeded"), [(21, True), (0, True), (None, False)])
def test_a_first_weight_that_the_chip_drew_wrongly_keeps_step_1_in_doubt(tmp_path, bit, seeded):
    found = looked_back(tmp_path, draws_its_own_shard, bit, seeded)
    assert found.pop(1).startswith("the step rests on a first weight" if seeded else "matches")
    assert set(found.values()) == {"matches"}
