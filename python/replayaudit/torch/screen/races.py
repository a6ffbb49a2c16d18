"""Tells a race in the update from a faulty chip, in a job that is not deterministic.

Replicas that differ after an update have a culprit only if that update repeats. So each call that
may not is noted, by its inputs and its outputs. See journal/bugs/a-race-in-a-replicated-update.md.
"""

import json
import math
from collections import Counter
from collections.abc import Callable
from typing import Any, NamedTuple

import torch
from torch import Tensor

from replayaudit.digest import draw
from replayaudit.group.world import World
from replayaudit.torch import internals
from replayaudit.torch.capture.call import Call
from replayaudit.torch.kernels.fingerprint import Fingerprint, combine, fingerprints, resolve
from replayaudit.torch.screen.agreement import compare

RACED = (
    "replicas differ, since {} gave them different results for the same inputs in the update. That "
    "call is not known to repeat in a job that is not deterministic, so no chip is suspected. Run "
    "the update under `torch.use_deterministic_algorithms(True)`, which also shows a faulty chip"
)
#: Each adds its fourth argument's values into its first, in any order.
_ADDING = {
    f"aten.{name}{form}.default" for name in ("index_add", "scatter_add") for form in ("", "_")
}


class _Noted(NamedTuple):
    name: str
    inputs: list[Fingerprint]
    outputs: list[Fingerprint]
    #: The sum of its result's magnitudes, and how far another order of addition could move that.
    size: list[Any]


class Races:
    """The calls of one update that may not repeat."""

    def __init__(self) -> None:
        self._calls: list[_Noted] = []

    def run(self, call: Call, run: Callable[[Call], Any]) -> Any:
        """It does not wait for the device."""
        operator = call.operator
        if operator.repeats or operator.may_draw or not operator.computes:
            return run(call)
        inputs = fingerprints(list(filter(internals.is_plain, call.inputs())))
        slack = _slack(call) if operator.name in _ADDING else None
        outputs = call.outputs(result := run(call))
        size = [] if slack is None else [_magnitude(outputs[0]), slack]
        self._calls.append(_Noted(operator.name, inputs, fingerprints(outputs), size))
        return result

    def excuse(self, world: World) -> str:
        """Names a call that may have put this rank in a minority by a race. All ranks call it."""
        calls, seen = dict[str, _Noted](), Counter[str]()
        for each in self._calls:
            resolve(each.inputs, each.outputs, each.size)
            seen[key := f"{draw(each.name, combine(each.inputs)):x}"] += 1
            calls[f"{key} {seen[key]}"] = each
        splits = compare(world, {key: combine(each.outputs) for key, each in calls.items()}).splits
        # Later calls may only have been fed the first one's difference.
        first = next((key for key in calls if key in splits), "")
        mine = [json.dumps([first, calls[first].size[0]])] if first and calls[first].size else []
        sizes = [json.loads(each) for each in world.side_channel.union(mine)]
        if not (first and splits[first].outvoted):
            return ""
        call = calls[first]
        gaps = (abs(size - call.size[0]) for key, size in sizes if key == first)
        is_rounding = all(gap <= call.size[1] or not math.isfinite(call.size[1]) for gap in gaps)
        return call.name if is_rounding else ""


def _magnitude(tensor: Tensor) -> Tensor:
    with internals.unwatched():
        return tensor.detach().abs().sum(dtype=torch.float64)


def _slack(call: Call) -> Tensor:
    """Bounds the rounding of two orders, were all terms added in one place."""
    total, terms = call.args[0], call.args[3]
    unit = torch.finfo(total.dtype).eps if total.is_floating_point() or total.is_complex() else 0
    with internals.unwatched():
        magnitude = _magnitude(total) + abs(call.kwargs.get("alpha", 1)) * _magnitude(terms)
        return torch.mul(magnitude, 2 * unit * (terms.numel() + 1))
