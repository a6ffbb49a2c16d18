"""Checksums at the edges of their tiles: no alarm without a fault, and one for a large fault.

The fault is in every run of the product, so that running it twice cannot see it.
"""

import itertools
import math

import torch

from tests.adversarial.pytorch.isolation import isolated
from tests.adversarial.pytorch.products import LAYOUTS, alarms, alarms_in_update

SHAPES = [(1, 64, 64), (257, 1025, 128), (130, 2051, 193), (1100, 300, 2112), (513, 515, 64)]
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
            yield f"false alarm: {name} {layout} {dtype}" * alarms_in_update(work, x, y)


def all_findings():
    torch.manual_seed(0)
    return list(findings())


def test_only_faults_raise_alarms_at_the_edges_of_tiles():
    """One test, because all operands come from one random stream. An empty finding is a pass."""
    found = isolated(all_findings)
    assert [each for each in found if each] == []
    assert len(found) >= 654
