"""The screen's folds on odd numbers: no alarm without a fault, and one for a large fault.

A fault may be missed only where the report says that it could be.
"""

import itertools
import random
import sys

import torch
from replayaudit.torch.screen import Screen
from screen_edges import LAYOUTS, alarms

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
#: Here only the outliers' squares overflow, so the other numbers must still be checked.
NEAR_THE_LIMIT = [(1e16, 1e-16), (1e-16, 1e16)]


def admits_blindness(a, b):
    """The squares of a row or of a tile overflow, and the report claims no tolerance."""
    tiles = b.double().square().sum(0).view(-1, 64)
    squares = max(a.double().square().sum(1).max(), tiles.sum(1).max())
    with (screen := Screen("full")):
        torch.mm(a, b)
    return squares > torch.finfo(torch.float32).max and screen.finish().tolerance > 1e30


def findings():
    dtypes = torch.float32, torch.bfloat16
    kinds = itertools.chain(
        itertools.product(dtypes, SHAPES, NUMBERS, SCALES),
        itertools.product(dtypes, SHAPES, NUMBERS, NEAR_THE_LIMIT),
    )
    for dtype, (rows, inner, columns), numbers, scales in kinds:
        a, b = (
            LAYOUTS[random.choice(["plain", "transposed"])](
                (NUMBERS[numbers](*shape) * scale).to(dtype)
            )
            for shape, scale in zip([(rows, inner), (inner, columns)], scales, strict=True)
        )
        name = f"{rows}x{inner}x{columns} {numbers} {scales} {dtype}"
        yield f"false alarm: {name}" * alarms(torch.mm, a, b)
        place = random.randrange(rows), random.randrange(columns)
        large = max(100 * float((a.double().abs() @ b.double().abs()).max()), 1e-6)
        seen = alarms(torch.mm, a, b, place=place, value=large)
        yield f"missed {large:.2g}: {name}" * (not (seen or admits_blindness(a, b)))


if __name__ == "__main__":
    torch.manual_seed(0)
    random.seed(0)
    found = list(findings())
    print(*filter(None, found), f"{found.count('')} of {len(found)} passed", sep="\n")
    sys.exit(any(found))
