"""Gives a restarted job's DDP the gradient buckets that it had before.

DDP uses other buckets in its first step than in later ones, and the buckets decide the order of its
sums. So the first step after a restart would round differently from a job that never stopped. A
step that can be run again is simply run twice. For any other, a backward pass of zeros, in the
recorded order, makes DDP rebuild its earlier buckets.
"""

import contextlib
import json

import torch

from replayaudit.group.world import World
from replayaudit.record.files import write_file
from replayaudit.torch.checkpoint.state import State, ddp_wrappers
from replayaudit.torch.internals import rebuilt_buckets

_NAME = "ddp-buckets.json"


def record(world: World, state: State) -> None:
    """Saves the order of the buckets. Call it once DDP has rebuilt them, in its second step."""
    orders = []
    for ddp in ddp_wrappers(state.models):
        places = {id(weight): place for place, weight in enumerate(ddp.parameters())}
        buckets = rebuilt_buckets(ddp)
        orders.append([places[id(weight)] for each in buckets for weight in each.parameters()])
    if world.rank == 0 and any(orders):
        with contextlib.suppress(OSError):
            write_file(world.folder.path / _NAME, json.dumps(orders).encode())


def restore(world: World, state: State) -> None:
    """Call it on all ranks, before the first step after a restart."""
    text = b""
    with contextlib.suppress(OSError):
        text = (world.folder.path / _NAME).read_bytes() if world.rank == 0 else b""
    orders = json.loads(world.side_channel.all_reduce(text) or b"[]")
    for ddp, order in zip(ddp_wrappers(state.models), orders, strict=False):
        weights = list(ddp.parameters())
        trained = {place for place, weight in enumerate(weights) if weight.requires_grad}
        if rebuilt_buckets(ddp) or ddp.find_unused_parameters or set(order) != trained:
            continue
        if any(weight.grad is not None for weight in weights):
            continue
        ddp.reducer.prepare_for_forward()
        ddp.reducer.prepare_for_backward([])
        for place in order:
            weights[place].backward(torch.zeros_like(weights[place]))
        ddp.zero_grad()
