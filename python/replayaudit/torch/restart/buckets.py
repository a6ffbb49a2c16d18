"""Gives a restarted job's DDP the gradient buckets that it had before.

DDP uses other buckets in its first step than in later ones, and the buckets decide the order of its
sums. So the first step after a restart would round differently from a job that never stopped. A
backward pass of zeros, in the recorded order, makes DDP rebuild its earlier buckets. Where no order
was recorded, and for a second network, the first step is run twice instead, if it can be.
A DDP that had not yet trained at the checkpoint gets neither: its first step is still to come.

With `gradient_as_bucket_view`, DDP also divides a gradient that lies in its bucket by the number of
ranks, and multiplies any other by the reciprocal. Those round differently, and gradients that were
loaded lie in no bucket. Either way of running a first pass moves them there.
"""

import contextlib
import itertools
import json
from collections.abc import Callable
from typing import NamedTuple

import torch
from torch.nn.parallel import DistributedDataParallel

from replayaudit.group.world import World
from replayaudit.record import notes
from replayaudit.record.files import ABSENT, read_file
from replayaudit.torch import internals
from replayaudit.torch.checkpoint.foreign import as_rank_0_sees_later
from replayaudit.torch.preflight import STATIC_GRAPH, SetupError, has_an_unknown_hook
from replayaudit.torch.state.training import State

_NAME = "ddp-buckets.json"


def note(state: State) -> None:
    """Keeps `State.buckets` up to date. Call it after each gradient."""
    wrappers = state.ddps
    if any(each.static_graph for each in wrappers):  # It was turned on after the preflight.
        raise SetupError(STATIC_GRAPH)
    takes_a_pass = not any(map(has_an_unknown_hook, wrappers))
    for place, (ddp, was) in enumerate(zip(wrappers, state.buckets, strict=False)):
        if not was and (order := _order_of(ddp) if takes_a_pass else []):
            state.buckets[place] = order
        elif was is None and _has_trained(ddp):
            state.buckets[place] = []


def has_a_newcomer(state: State) -> bool:
    """Whether a DDP has just trained for the first time. A rerun would have other buckets."""
    pairs = zip(state.ddps, state.buckets, strict=False)
    return any(was is None and _has_trained(ddp) for ddp, was in pairs)


def record(world: World, state: State, reruns_repeat: bool) -> None:
    """Saves the order of the buckets, if that is known and a restart should use it."""
    wrappers = state.ddps
    if reruns_repeat and any(map(has_an_unknown_hook, wrappers)):
        return
    if any(orders := list(map(_order_of, wrappers))) and world.rank == 0:
        loss = "a restart from a checkpoint that lacks DDP's buckets may round differently"
        notes.put_file(world.folder.path / _NAME, json.dumps(orders).encode(), loss)


class Known(NamedTuple):
    """What rank 0 knew of the buckets at the job's start."""

    #: The text that `record` wrote, if any.
    record: str | None
    #: `State.buckets`, as loaded.
    saved: list[list[int] | None]

    @classmethod
    def learn(cls, world: World, state: State, then: Callable[["Known"], None]) -> None:
        """All ranks call it, and hear with the next round."""

        def look() -> Known:
            with contextlib.suppress(*ABSENT):
                return cls(read_file(world.folder.path / _NAME).decode("latin-1"), state.buckets)
            return cls(None, state.buckets)

        as_rank_0_sees_later(world, look, lambda seen: then(cls(*seen)))


def restore(known: Known, state: State, only_if_recorded: bool, heeds_record: bool) -> bool:
    """Call it on all ranks, before the first step after a restart.

    Returns whether that is sure to be enough, so that the step need not run twice.
    """
    orders: list[list[int]] = json.loads(known.record or "[]") if heeds_record else []
    pairs = itertools.zip_longest(known.saved, orders, fillvalue=list[int]())
    orders = [[] if saved is None else saved or recorded for saved, recorded in pairs]
    needs_none = all(e.find_unused_parameters and not has_an_unknown_hook(e) for e in state.ddps)
    if only_if_recorded and not (any(orders) or needs_none):
        return False
    wrappers, restored = state.ddps, 0
    orders += [[]] * len(wrappers)
    for index, (ddp, order) in enumerate(zip(wrappers, orders, strict=False)):
        weights = list(ddp.parameters())
        trained = [place for place, weight in enumerate(weights) if weight.requires_grad]
        if sorted(order) != trained and any(state.buckets[index : index + 1]):
            state.buckets[index] = []  # It trains other weights now, and will find a new order.
        internals.rebuild_buckets(ddp)  # It does so only after a dry run.
        if internals.rebuilt_buckets(ddp):
            continue
        if ddp.find_unused_parameters:  # It never rebuilds its buckets.
            if ddp.gradient_as_bucket_view and any(each.grad is not None for each in weights):
                _warm_up(ddp, [weights[place] for place in trained])
            restored += 1
        elif sorted(order) == trained:
            _warm_up(ddp, [weights[place] for place in order])
            restored += 1
    return 0 < restored == len(wrappers)


def settle(state: State) -> None:
    """Has each DDP choose its lasting buckets now, and not as its next pass begins.

    All ranks call it, between steps.
    """
    for ddp in state.ddps:
        internals.rebuild_buckets(ddp)
    note(state)


def _order_of(ddp: DistributedDataParallel) -> list[int]:
    """Its weights' places in the order of the buckets that it has after its first step, or []."""
    weights = [weight for each in internals.rebuilt_buckets(ddp) for weight in each.parameters()]
    places = {id(weight): place for place, weight in enumerate(ddp.parameters() if weights else ())}
    return [places[id(weight)] for weight in weights]


def _has_trained(ddp: DistributedDataParallel) -> bool:
    """Passes under `no_sync` do not count."""
    summed = ddp.require_forward_param_sync and any(w.grad is not None for w in ddp.parameters())
    return internals.has_reduced(ddp) or summed


def _warm_up(ddp: DistributedDataParallel, weights: list[torch.nn.Parameter]) -> None:
    """Runs a backward pass of zeros in this order. The gradients keep their values."""
    before = [weight.grad for weight in weights]
    ddp.zero_grad()
    outputs = [weight.view_as(weight) for weight in weights]
    ddp.reducer.prepare_for_forward()
    ddp.reducer.prepare_for_backward(outputs if ddp.find_unused_parameters else [])
    with internals.without_hooks(weights):
        for output in outputs:
            output.backward(torch.zeros_like(output))
    for weight, gradient in zip(weights, before, strict=True):
        if ddp.gradient_as_bucket_view and gradient is not None and weight.grad is not None:
            weight.grad.copy_(gradient)
        else:
            weight.grad = gradient
