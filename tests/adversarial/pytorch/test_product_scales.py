"""Checksums of odd numbers: no alarm without a fault, and one for a large fault."""

import itertools
import random

import pytest
import torch
from torch.utils._python_dispatch import TorchDispatchMode

from tests.adversarial.pytorch.isolation import isolated
from tests.adversarial.pytorch.products import LAYOUTS, alarms

DTYPES = torch.float32, torch.bfloat16
SHAPES = [(131, 128, 192), (256, 4096, 64), (64, 192, 1024)]
NUMBERS = {
    "normal": torch.randn,
    "alike": lambda *shape: torch.full(shape, 0.1),
    "positive": lambda *shape: 1 + torch.rand(shape) / 100,
    "heavy tails": lambda *shape: torch.randn(shape) * (4 * torch.randn(shape)).exp(),
    "sparse": lambda *shape: torch.randn(shape) * (torch.rand(shape) < 0.01),
    "one outlier row": lambda *shape: torch.randn(shape).index_fill(0, torch.tensor(3), 3e3),
}
#: Of the two operands. Squares of the extremes leave the range of float32.
SCALES = [(1, 1), (1e-12, 1e-12), (1e-25, 1), (1e-20, 1e-20), (1e22, 1e-22), (1e10, 1e10)]
#: Here only the squares of outliers overflow.
NEAR_THE_LIMIT = [(1e16, 1e-16), (1e-16, 1e16)]


class Count(TorchDispatchMode):
    """Counts the runs of a product, and may spoil one."""

    def __init__(self, spoilt_run=0, place=None, value=None):
        super().__init__()
        self.runs, self.spoilt_run, self.place, self.value = 0, spoilt_run, place, value

    def __torch_dispatch__(self, func, types, args=(), kwargs=None):
        result = func(*args, **(kwargs or {}))
        if func._opname == "mm":
            self.runs += 1
            if self.runs == self.spoilt_run:
                result[self.place] = self.value
        return result


def runs_of(a, b):
    with Count() as count:
        alarms(torch.mm, a, b)
    return count.runs


def is_missed(a, b, run, place, value):
    """A run whose result the audit throws away needs no alarm."""
    kept = []
    with Count(run, place, value):
        seen = alarms(lambda a, b: kept.append(torch.mm(a, b)), a, b)
    return not seen and not torch.equal(kept[0], a @ b)


def products():
    """Yields each product's description, its operands, and the place of its fault."""
    torch.manual_seed(0)
    random.seed(0)
    kinds = itertools.chain(
        itertools.product(DTYPES, SHAPES, NUMBERS, SCALES),
        itertools.product(DTYPES, SHAPES, NUMBERS, NEAR_THE_LIMIT),
    )
    for kind in kinds:
        dtype, (rows, inner, columns), numbers, scales = kind
        a, b = (
            LAYOUTS[random.choice(["plain", "transposed"])](
                (NUMBERS[numbers](*shape) * scale).to(dtype)
            )
            for shape, scale in zip([(rows, inner), (inner, columns)], scales, strict=True)
        )
        yield kind, a, b, (random.randrange(rows), random.randrange(columns))


def findings(only_numbers, only_scales):
    found = []
    for (dtype, shape, numbers, scales), a, b, place in products():
        if (numbers, scales) != (only_numbers, only_scales):
            continue
        large = max(100 * float((a.double().abs() @ b.double().abs()).max()), 1e-6)
        seen, runs = alarms(torch.mm, a, b, place=place, value=large), runs_of(a, b)
        if alarms(torch.mm, a, b):
            found.append(f"{shape} {dtype}: a false alarm")
        if not seen:
            found.append(f"{shape} {dtype}: missed {large:.2g} in every run")
        for run in range(1, runs + 1):
            if is_missed(a, b, run, place, large):
                found.append(f"{shape} {dtype}: missed {large:.2g} in run {run}")
    return found


@pytest.mark.parametrize("scales", SCALES + NEAR_THE_LIMIT, ids=str)
@pytest.mark.parametrize("numbers", NUMBERS)
def test_only_faults_raise_alarms(numbers, scales):
    assert isolated(findings, numbers, scales) == []
