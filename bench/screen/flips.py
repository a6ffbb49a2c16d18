"""The share of single bit flips that the screen and sdcguard catch, on the same faults.

Each trial draws a run of an operator (a product, in every other trial), one element of its output
and one bit, all uniformly. Only flips that change a bit of the gradient count.
"""

import random
from collections import Counter, defaultdict

import torch
from job import Guarded, Job, Screened, arguments
from torch.utils._python_dispatch import TorchDispatchMode

from replayaudit.torch.screen import DEFAULT_LEVEL
from standin.torch_injector import computed

WORDS = {2: torch.int16, 4: torch.int32}
TRIALS_PER_STEP = 50


def bits(tensor):
    return tensor.view(WORDS[tensor.element_size()])


def same(one, other):
    alike = (one.shape, one.dtype) == (other.shape, other.dtype)
    return alike and torch.equal(bits(one), bits(other))


class Record(TorchDispatchMode):
    def __init__(self):
        super().__init__()
        self.outputs = []

    def __torch_dispatch__(self, func, types, args=(), kwargs=None):
        result = func(*args, **(kwargs or {}))
        self.outputs += [(func, out.clone()) for out in computed(func, result)]
        return result


class Flip(TorchDispatchMode):
    """Knows its target by its right value, so a detector's own operators cannot move the fault."""

    def __init__(self, outputs, target, element, bit):
        super().__init__()
        self.func, self.right = outputs[target]
        self.twins = sum(f is self.func and same(out, self.right) for f, out in outputs[:target])
        self.place = tuple(map(int, torch.unravel_index(torch.tensor(element), self.right.shape)))
        self.mask = 1 << bit if bit < 8 * self.right.element_size() - 1 else -1 << bit

    def __torch_dispatch__(self, func, types, args=(), kwargs=None):
        result = func(*args, **(kwargs or {}))
        for out in computed(func, result) if func is self.func and self.twins >= 0 else ():
            if same(out, self.right):
                self.twins -= 1
                if self.twins == -1:
                    bits(out)[self.place] ^= self.mask
        return result


def family(func):
    name = func.overloadpacket.__name__
    for word, kind in (
        ("attention", "attention"),
        ("softmax", "softmax, loss"),
        ("nll", "softmax, loss"),
        ("embedding", "embedding"),
        ("silu", "silu"),
    ):
        if word in name:
            return kind
    if name in ("mm", "bmm", "addmm"):
        return "products"
    if name in ("sum", "mean", "pow", "rsqrt", "div"):
        return "norm statistics"
    return "mul, add" if name in ("mul", "add") else "casts, copies, other"


def main():
    parser = arguments(__doc__, width=256, layers=2, rows=2, length=128)
    parser.add_argument("--trials", type=int, default=3000)
    parser.add_argument("--level", default=DEFAULT_LEVEL)
    options = parser.parse_args()
    job, rng = Job(options), random.Random(options.seed)
    detectors = {"screen": Screened(options.level), "sdcguard": Guarded()}
    for step in range(100):
        job.load(step)
        job.step()
    rows = defaultdict(Counter)
    for trial in range(options.trials):
        if trial % TRIALS_PER_STEP == 0:
            job.load(100 + trial)
            job.step()
            with Record() as record:
                job.gradient()
            right = [weight.grad for weight in job.model.parameters()]
            assert not any(detector(job.gradient) for detector in detectors.values()), "false alarm"
        product = trial % 2 == 0
        kinds = [family(func) for func, _ in record.outputs]
        target = rng.choice([i for i, kind in enumerate(kinds) if (kind == "products") == product])
        out = record.outputs[target][1]
        width = 8 * out.element_size()
        element, bit = rng.randrange(out.numel()), rng.randrange(width)
        caught = Counter(flips=1)
        for name, detector in detectors.items():
            with Flip(record.outputs, target, element, bit) as flip:
                caught[name] = int(detector(job.gradient))
            assert flip.twins == -1, f"the flip did not land under {name}"
            if all(map(same, right, (weight.grad for weight in job.model.parameters()))):
                break
        else:
            group = "products" if product else "elsewhere"
            rows["all", group].update(caught)
            rows["operator", kinds[target]].update(caught)
            rows[f"{group}, {width}-bit values", f"bit {bit:02}"].update(caught)
    print("| | | harmful flips | screen | sdcguard |\n|---|---|---|---|---|")
    for (table, row), counts in sorted(rows.items(), key=lambda r: ("bit" in r[0][0], r[0])):
        shares = " | ".join(f"{counts[name] / counts['flips']:.1%}" for name in detectors)
        print(f"| {table} | {row} | {counts['flips']} | {shares} |")


if __name__ == "__main__":
    main()
