"""A chip is named only if it had its witnesses' inputs and settings."""

import _thread
import threading
from _thread import start_new_thread

import pytest
import torch
from torch import nn

from replayaudit.torch.replay.threads import OtherThreads
from tests.support.ranks import on_ranks
from tests.torch.small_jobs import DDP, NOW, Outside, flip, mlp, override, run


def updates_otherwise(me, how):
    """From step 3 on, rank 0's script makes its update differ."""
    model = DDP(mlp())
    first, *rest = model.parameters()
    optimizer = torch.optim.AdamW([{"params": [first], "weight_decay": 0}, {"params": rest}])
    for rows in me.steps(model, optimizer, 4):
        me.gradient(lambda rows: model(rows).square().mean().backward(), rows)
        odd = how if (me.rank, NOW["step"]) == (0, 3) else None
        first.grad[0] = 1e-20  # Its square is denormal.
        if odd == "denormals":
            torch.set_flush_denormal(True)
        if odd == "groups":
            optimizer.param_groups[0]["params"].append(optimizer.param_groups[1]["params"].pop(0))
        optimizer.step(first.grad.neg_ if odd == "closure" else None)
        optimizer.zero_grad()


@pytest.mark.parametrize(
    ("how", "said"), [("denormals", "denormals"), ("groups", "groups"), ("closure", "replicas")]
)
def test_a_rank_whose_script_updates_otherwise_is_not_named(tmp_path, how, said):
    got = run(tmp_path, updates_otherwise, how)
    assert (got.named, got.suspects) == (set(), {"h0"}) and said in got.error


def writes_in_a_product(me, target, faulty=False):
    """On rank 1 a thread writes a tensor, as the first product of step 3 is made."""
    layers, teacher, seen = mlp(), nn.Linear(32, 32).requires_grad_(False), Outside(done=False)
    model = DDP(layers)

    def strike(result):
        if (me.rank, NOW["step"], seen["done"]) == (1, 3, False):
            seen["done"] = True
            writer = threading.Thread(target=seen[target].data.add_, args=[1])
            writer.start(), writer.join()
            flip(result) if faulty else NOW.update(strikes=1)

    def before(_, rows, weight, *__):
        seen.update(batch=rows, weight=weight, teacher=weight)

    def gradient(rows, _labels):
        rows = teacher(rows) if target == "teacher" else rows
        model(rows).square().mean().backward()

    override("aten::addmm", before, strike)
    for rows in me.steps(model, optimizer := torch.optim.SGD(model.parameters()), 4):
        seen["labels"] = torch.zeros(8)
        me.gradient(gradient, rows, seen["labels"])
        optimizer.step()
        optimizer.zero_grad()


@pytest.mark.parametrize("target", ["batch", "weight", "teacher"])
def test_a_thread_that_writes_an_operand_of_a_product_names_nobody(tmp_path, target):
    got = run(tmp_path, writes_in_a_product, target)
    assert (got.strikes, got.named, got.listed_suspects) == (1, set(), {"h1"})


def test_a_wrong_product_is_named_though_a_thread_writes_another_argument(tmp_path):
    assert run(tmp_path, writes_in_a_product, "labels", True).named == {"h1"}


def scales_its_batch_in_place(me):
    override(
        "aten::addmm", after=lambda r: me.rank == 1 and NOW == {"step": 3, "strikes": 0} and flip(r)
    )
    model = DDP(mlp())
    me.train(model, lambda rows: model(rows.mul_(0.5)).square().mean().backward(), count=3)


def test_a_wrong_product_is_named_though_the_function_itself_writes_its_batch(tmp_path):
    assert run(tmp_path, scales_its_batch_in_place).named == {"h1"}


def notes_bare_threads(*_):
    noted, (begun, free) = [OtherThreads() for _ in range(3)], (threading.Event() for _ in "ab")
    with noted[0].noting():
        pass
    start_new_thread(lambda: (begun.set(), free.wait()), ())
    begun.wait()
    with noted[1].noting():
        pass
    with noted[2].noting():
        noted[2].writer = ""
        _thread.start_new_thread(free.set, ())
    return [bool(each.writer) for each in noted]


def test_a_thread_that_threading_did_not_start_is_noted():
    assert on_ranks(1, notes_bare_threads) == [[False, True, True]]


def wrong_update_with_labels(me):
    def strike(result):
        if (me.rank, NOW["step"], NOW["strikes"]) == (1, 3, 0):
            flip(result, 22)

    override("aten::sqrt", after=strike)
    model = DDP(mlp())
    group = {"params": model.parameters(), "name": f"rank {me.rank}"}
    me.train(model, optimizers=[torch.optim.AdamW([group])])


def test_a_label_in_each_ranks_group_excuses_no_faulty_chip(tmp_path):
    assert run(tmp_path, wrong_update_with_labels).named == {"h1"}
