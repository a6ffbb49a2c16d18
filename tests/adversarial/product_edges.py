"""Checksums at the edges of their tiles: no alarm without a fault, and one for a large fault.

The fault is in every run of the product, so that a shadow cannot see it.
"""

import itertools
import math
import sys

import torch
from torch.utils._python_dispatch import TorchDispatchMode

from replayaudit.torch.check.checker import Checker, Plan
from replayaudit.torch.check.levels import LEVELS

SHAPES = [(1, 64, 64), (257, 1025, 128), (130, 2051, 193), (1100, 300, 2112), (513, 515, 64)]
LAYOUTS = {
    "plain": lambda x: x,
    "transposed": lambda x: x.mT.contiguous().mT,
    "sliced": lambda x: torch.cat([x, x], -1)[..., 1 : 1 + x.shape[-1]],
}
ELEMENTWISE = {
    "floor": lambda x, y: torch.div(x, y, rounding_mode="floor"),
    "alpha": lambda x, y: x.sub_(y, alpha=0.3),
    "itself": lambda x, y: x.addcmul_(x, x, value=-0.1),
    "addcdiv": lambda x, y: x.addcdiv_(y, y.abs() + 1, value=1e-3),
    "scalar": lambda x, y: x.mul_(0.999),
    "into": lambda x, y: torch.mul(x, 1 / 3, out=y),
    "widening": lambda x, y: torch.mul(x, 1 / 3, out=y.float()),
    "narrowing": lambda x, y: torch.div(x.float(), 3, out=y),
    "lerp": lambda x, y: x.lerp_(y, 0.1),
}


class Spoil(TorchDispatchMode):
    def __init__(self, place, value, once):
        super().__init__()
        self.place, self.value, self.once = place, value, once

    def __torch_dispatch__(self, func, types, args=(), kwargs=None):
        result = func(*args, **(kwargs or {}))
        if self.value is not None and not func.is_view:
            result[..., self.place[0], self.place[1]] = self.value
            self.value = None if self.once else self.value
        return result


def checked(work, *args, place=(0, 0), value=None, once=False):
    checker = Checker(LEVELS["standard"], torch.device("cpu"))
    log, checker.guarded = checker.begin(Plan()), None
    with Spoil(place, value, once), checker:
        work(*args)
    log.add_pending()
    return log


def alarms(work, *args, **fault):
    return bool(checked(work, *args, **fault).alarms)


def products(dtype):
    for (rows, inner, columns), left, right in itertools.product(SHAPES, LAYOUTS, LAYOUTS):
        a = LAYOUTS[left](torch.randn(rows, inner).to(dtype))
        b = LAYOUTS[right](torch.randn(inner, columns).to(dtype))
        name = f"{rows}x{inner}x{columns} {left} {right}"
        yield f"mm {name}", torch.mm, (a, b), 20 * math.sqrt(inner)
        if left == right:
            yield f"addmm {name}", torch.addmm, (b[0], a, b), 20 * math.sqrt(inner)
            both = a.expand(2, -1, -1), b.expand(2, -1, -1)
            yield f"bmm {name}", torch.bmm, both, 20 * math.sqrt(inner)


def findings():
    for dtype, threads in (torch.float32, 2), (torch.bfloat16, 1):
        torch.set_num_threads(threads)
        for name, work, args, large in products(dtype):
            yield f"false alarm: {name} {dtype}" * alarms(work, *args)
            for place, value in ((-1, -1), large), ((0, -1), 3e38), ((-1, 0), math.nan):
                missed = not alarms(work, *args, place=place, value=value)
                yield f"missed {value} at {place}: {name} {dtype}" * missed
        for (name, work), layout in itertools.product(ELEMENTWISE.items(), LAYOUTS):
            x, y = (LAYOUTS[layout](torch.randn(700, 801).to(dtype)) for _ in range(2))
            yield f"false alarm: {name} {layout} {dtype}" * alarms(work, x, y)


if __name__ == "__main__":
    torch.manual_seed(0)
    found = list(findings())
    print(*filter(None, found), f"{found.count('')} of {len(found)} passed", sep="\n")
    sys.exit(any(found))
