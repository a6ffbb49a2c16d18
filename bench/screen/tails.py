"""How near the sound steps of recall.py's model come to an alarm, for the two that have a limit.

No run can be long enough to count a large job's false alarms, so this gives their tails.
"""

import argparse
import random
from contextlib import nullcontext
from pathlib import Path

import torch
from job import record
from recall import passage, trained_model
from torch.utils._python_dispatch import TorchDispatchMode

from replayaudit.torch.kernels.products.native import UNIT
from replayaudit.torch.screen.outliers import Outliers

#: So many elements of each product are looked at, in one step of so many.
ELEMENTS, EVERY = 256, 8


class RoundingErrors(TorchDispatchMode):
    """Collects errors of products' float32 sums, as shares of the limit in checksums.c."""

    def __init__(self):
        super().__init__()
        self.shares = []

    def __torch_dispatch__(self, func, _types, args=(), kwargs=None):
        if func is torch.ops.aten.mm.default:
            (a, b), inner = args, len(args[1])
            sums = torch.mm(a, b, torch.float32, out=torch.empty(len(a), b.shape[1]))
            rows, columns = (torch.randint(side, [ELEMENTS]) for side in sums.shape)
            terms = a[rows].double() * b.T[columns].double()
            peak, squares = terms.cumsum(1).abs().amax(1), terms.square().sum(1)
            limit = 4 * (inner * (peak**2 + squares)).sqrt() + inner * peak**2 / terms.abs().sum(1)
            errors = (sums[rows, columns] - terms.sum(1)).abs()
            self.shares.append((errors / UNIT / limit)[peak > 1e-30].float())
        return func(*args, **kwargs or {})


def tail(values):
    """What 1 value in 2, 1 in 10, 1 in 100 and so on exceeds, and the largest."""
    ordered, count = values.sort(descending=True).values, len(values)
    rarities = [2, *(10**n for n in range(1, len(str(count))))]
    found = {f"1 in {n}": count // n for n in rarities} | {f"largest of {count}": 0}
    return {name: float(f"{ordered[place]:.3g}") for name, place in found.items()}


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--tokens", type=int, default=256)
    parser.add_argument("--steps", type=int, default=500)
    parser.add_argument("--out", type=Path, help="also append the results to this file, as JSON")
    options, draws = parser.parse_args(), random.Random(0)
    torch.manual_seed(0)
    model, texts = trained_model(recompute=False)
    optimizer = torch.optim.AdamW(model.parameters(), 1e-5, fused=True)
    rounding, outliers, growths = RoundingErrors(), Outliers(None, 0), []
    for step in range(options.steps):
        batch = passage(draws, texts, options.tokens)
        with nullcontext() if step % EVERY else rounding:
            model(batch, labels=batch).loss.backward()
        largest = {i: float(each.grad.abs().max()) for i, each in enumerate(model.parameters())}
        growths += filter(None, [max(outliers._ratios(largest).values())])
        outliers.learn(largest, false_alarm=False)
        optimizer.step()
        optimizer.zero_grad()
    tails = {
        "an element's rounding error, as a share of its limit": tail(torch.cat(rounding.shares)),
        "a step's largest gradient, as a multiple of its record": tail(torch.tensor(growths)),
    }
    print(tails)
    record(options, **tails)
