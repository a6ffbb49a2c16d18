"""The screen's folds on odd numbers: no alarm without a fault, and one for a large fault."""

import itertools
import random
import sys

import torch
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


def findings():
    kinds = itertools.product((torch.float32, torch.bfloat16), SHAPES, NUMBERS, SCALES)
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
        yield f"missed {large:.2g}: {name}" * (not alarms(torch.mm, a, b, place=place, value=large))


if __name__ == "__main__":
    torch.manual_seed(0)
    random.seed(0)
    found = list(findings())
    print(*filter(None, found), f"{found.count('')} of {len(found)} passed", sep="\n")
    sys.exit(any(found))
