"""A library may add in any order. That accuses nobody, and excuses no faulty chip."""

import contextlib
import os
from functools import partial

import pytest
import torch
import torch.distributed as dist
from torch import nn

from replayaudit.torch.history.step_log import StepLog
from tests.support import like_nccl
from tests.torch.small_jobs import DDP, NOW, batch, flip, mlp, override, run

NO_TWIN = "a small error in a sum over ranks that no second sum can check"


def backwards(terms, _given):
    return terms[::-1]


def registering(buffer):
    return lambda terms, given: terms[::-1] if given.data_ptr() == buffer.data_ptr() else terms


def unseen_in(got):
    return got.ask("resume")["screening"]["unseen"]


def with_sums_by_hand(me, group, flat=None, **options):
    """Its gradients are summed in one buffer."""
    model = mlp()
    flat = torch.zeros(3168) if flat is None else flat

    def gradient(rows):
        model(rows).square().mean().backward()
        dist.all_reduce(flat.copy_(torch.cat([w.grad.view(-1) for w in weights])), group=group)
        for weight, part in zip(weights, flat.split([w.numel() for w in weights]), strict=True):
            weight.grad.copy_(part.view_as(weight) / 3)

    weights = list(model.parameters())
    me.train(model, gradient, count=4, **options)


def with_a_registered_buffer(me, bit=None):
    """The library has another order for it than for the twin's. Rank 1 may err once, in step 3."""

    def strike(_, result):
        if bit and (me.rank, NOW["step"], NOW["strikes"]) == (1, 3, 0):
            flip(result, bit)

    flat = torch.zeros(3168)
    with_sums_by_hand(me, like_nccl.new_group(order=registering(flat), strike=strike), flat)


@like_nccl.needed
@pytest.mark.parametrize("reruns", [False, True])
def test_a_sum_whose_twin_has_another_plan_is_left_to_the_bound(tmp_path, reruns):
    got = run(tmp_path, with_a_registered_buffer, reruns=reruns)
    assert (got.error, got.listed_suspects) == ("", set()) and NO_TWIN in unseen_in(got)
    assert got.states == run(tmp_path, with_a_registered_buffer, audited=False).states


@like_nccl.needed
def test_a_large_error_in_a_sum_without_a_twin_is_not_applied(tmp_path):
    got = run(tmp_path, with_a_registered_buffer, 22)
    assert (got.strikes, got.named) == (1, set()) and got.listed_suspects
    assert not got.first_difference(run(tmp_path, with_a_registered_buffer, audited=False))


def rounding_by_sign(me):
    """As a switch might, the library treats the two signs differently, in any buffer."""

    def order(terms, _):
        return terms[::-1] if terms[0].view(-1)[0] < 0 else terms

    with_sums_by_hand(me, like_nccl.new_group(order=order))


@like_nccl.needed
def test_a_library_whose_twins_never_cancel_stops_no_healthy_job(tmp_path):
    got = run(tmp_path, rounding_by_sign)
    assert (got.error, len(got.states), got.listed_suspects) == ("", 4, set())
    assert NO_TWIN in unseen_in(got)


def counting_sums(me, resume=None, **order):
    """Its strikes are its sums of the length that is tried in place of its own."""

    def count(_, result):
        NOW["strikes"] += me.rank == 0 and result.numel() == 2048

    with_sums_by_hand(me, like_nccl.new_group(strike=count, **order), resume=resume)


@like_nccl.needed
def test_a_restart_tries_a_sum_once_unless_it_gets_another_plan(tmp_path):
    saved = tmp_path / "run/attempt-1-step-2"
    jobs = counting_sums, counting_sums, partial(counting_sums, order=backwards)
    endings = [run(tmp_path, job, saved if at else None) for at, job in enumerate(jobs)]
    assert [(each.error, each.strikes) for each in endings] == [("", 6), ("", 1), ("", 7)]
    first, same, other = (StepLog.read(saved.parent, f"attempt-{n}-step-4", 1) for n in (1, 2, 3))
    assert first.plans == same.plans != other.plans


def faulty_from_the_start(me, fault):
    """Rank 1 gets the lowest bits of its terms wrong, which looks much like another order."""

    def spoil(tensors, *_):
        terms, calls = tensors[0], NOW.get("calls", 0)
        if me.rank == 1 and terms.dtype == torch.float32 and terms.numel() == 3168:
            NOW["calls"] = calls + 1
            if calls == 0 or (fault == "in every other sum" and calls % 2 == 0):
                for place in range(1 if fault == "in one term" else 1024):
                    flip(terms, 3, place)

    override("c10d::allreduce_", spoil)
    me.train(DDP(mlp()))


@pytest.mark.parametrize(
    ("fault", "reruns"), [("once", True), ("in every other sum", True), ("in one term", False)]
)
def test_an_error_in_the_first_sum_of_its_kind_is_not_taken_for_a_plan(tmp_path, fault, reruns):
    got = run(tmp_path, faulty_from_the_start, fault, reruns=reruns)
    assert (got.states, got.named) == ({}, set()) and "h1" in got.suspects


def tensor_parallel(me, odd):
    """Two replicas of three ranks. The second's group adds backwards, or has a faulty chip."""

    def strike(_, result):
        if odd == "chip" and me.rank == 4:
            flip(result, 1)

    order = {"order": backwards} if odd == "order" else {}
    groups = like_nccl.new_group([0, 1, 2]), like_nccl.new_group([3, 4, 5], strike=strike, **order)
    replicas = [dist.new_group([place, place + 3]) for place in range(3)][me.rank % 3]
    torch.manual_seed(me.rank % 3)
    model = nn.ModuleDict({f"shard{me.rank % 3}": (layer := nn.Linear(32, 32))})
    optimizer = torch.optim.SGD(model.parameters(), 0.1)

    def gradient(rows):
        part = layer(rows)
        dist.all_reduce(whole := part.detach().clone(), group=groups[me.rank // 3])
        part.backward(whole / whole.numel())
        for each in model.parameters():
            dist.all_reduce(each.grad, group=replicas)

    for _ in me.steps(model, optimizer, 2):
        me.gradient(gradient, batch(NOW["step"], me.rank // 3))
        optimizer.step()
        optimizer.zero_grad()


@like_nccl.needed
@pytest.mark.parametrize("level", ["light", "standard"])
def test_replicas_that_add_in_different_orders_are_refused(tmp_path, level):
    got = run(tmp_path, tensor_parallel, "order", ranks=6, screen=level)
    assert got.error.startswith("SetupError") and "add in different orders" in got.error
    assert (got.states, got.listed_suspects) == ({}, set())


@like_nccl.needed
def test_replicas_that_add_alike_are_not_refused(tmp_path):
    got = run(tmp_path, tensor_parallel, "", ranks=6)
    assert (got.error, len(got.states), got.listed_suspects) == ("", 2, set())


@like_nccl.needed
def test_a_replica_with_a_faulty_chip_is_not_taken_for_one_with_another_plan(tmp_path):
    got = run(tmp_path, tensor_parallel, "chip", ranks=6)
    assert (got.states, got.suspects) == ({}, {"h3", "h4", "h5"})


def on_hosts(me, hosts, order):
    os.environ["REPLAYAUDIT_HOST"] = f"{hosts}{me.rank}"
    turns = iter(range(10**6))

    def rotating(terms, _):
        at = next(turns) % 3
        return terms[at:] + terms[:at]

    flat = torch.zeros(3168)
    orders = {"backwards": backwards, "rotating": rotating, "registered": registering(flat)}
    try:
        with_sums_by_hand(
            me, like_nccl.new_group(**{"order": orders[order]} if order else {}), flat
        )
    except SystemExit:  # A proof ends so.
        me.states["proved"] = ""


def verify(root, order):
    return run(root, on_hosts, "v", order, verify=str(root / "run" / "attempt-1-step-4"))


@like_nccl.needed
def test_a_proof_on_hosts_with_another_plan_is_refused_and_withdraws_nothing(tmp_path):
    original = run(tmp_path, on_hosts, "h", "")
    for refused in (verify(tmp_path, order).error for order in ("backwards", "registered")):
        assert refused.startswith("SetupError") and "add in different orders" in refused
    assert (original.recommended, original.listed_suspects) == (4, set())
    assert "proved" in verify(tmp_path, "").states


@like_nccl.needed
def test_a_run_whose_sums_vary_passes_every_sample_but_cannot_be_proved(tmp_path):
    original = run(tmp_path, on_hosts, "h", "rotating", replay_share=1)
    assert (original.error, original.listed_suspects) == ("", set())
    refused = run(
        tmp_path, on_hosts, "v", "", verify=str(tmp_path / "run/attempt-1-step-4"), replay_share=1
    )
    assert refused.error.startswith("SetupError") and "other bits each time" in refused.error
    assert original.recommended == 4


def with_few_reordered(me, hosts, places):
    """Its library adds backwards in those places of a long sum."""
    os.environ["REPLAYAUDIT_HOST"] = f"{hosts}{me.rank}"

    def order(terms, _):
        mixed = [each.clone() for each in terms]
        for into, other in zip(mixed, terms[::-1], strict=True):
            if into.numel() >= 2048:
                into.view(-1)[places] = other.view(-1)[places]
        return mixed

    with contextlib.suppress(SystemExit):  # A proof ends so.
        with_sums_by_hand(me, like_nccl.new_group(order=order))


@like_nccl.needed
@pytest.mark.parametrize(
    "places",
    [
        pytest.param(slice(-8, None), id="the last eight"),
        pytest.param(slice(3160, None), id="past the last power of two"),
    ],
)
def test_a_proof_whose_plan_differs_in_a_few_elements_withdraws_nothing(tmp_path, places):
    original = run(tmp_path, with_few_reordered, "h", slice(0))
    proof = run(
        tmp_path, with_few_reordered, "v", places, verify=str(tmp_path / "run/attempt-1-step-4")
    )
    assert proof.error.startswith("SetupError") and "add in different orders" in proof.error
    assert (original.recommended, original.listed_suspects) == (4, set())
