"""What checking products costs, which flips it catches, and whether it stays quiet.

See docs/screen.md. `cost` takes the products of one Llama layer. The others train a Llama.
"""

import argparse
import json
import random
import statistics
import time
from collections import Counter, defaultdict

import torch
from torch.utils._python_dispatch import TorchDispatchMode

from replayaudit.standin import llama, llama_float8
from replayaudit.torch.check.fingerprint import fingerprint
from replayaudit.torch.check.products import arithmetic, multiply

aten = torch.ops.aten


class InnerMode(TorchDispatchMode):
    """Times the products beneath the check, and can flip a bit of the first."""

    def __init__(self, draw=None):
        super().__init__()
        self.draw, self.seconds = draw, 0.0

    def __torch_dispatch__(self, func, types, args=(), kwargs=None):
        start = time.perf_counter()
        result = func(*args, **(kwargs or {}))
        self.seconds += time.perf_counter() - start
        if self.draw and result.numel():
            place, bit = tuple(map(self.draw, result.shape)), self.draw(8 * result.itemsize)
            words = bits(result)
            words[place] ^= torch.tensor(1 << bit).to(words.dtype)
            self.draw = None
        return result


class Checked(TorchDispatchMode):
    """Checks every product, and with `flips` does each so many more times on a faulty chip."""

    def __init__(self):
        super().__init__()
        self.flips, self.counts, self.tolerances = 0, Counter(), []
        self.draw = random.Random(0).randrange

    def __torch_dispatch__(self, func, types, args=(), kwargs=None):
        kwargs, counts = kwargs or {}, self.counts
        product = multiply(func, args, kwargs)
        counts["arithmetic"] += arithmetic(func, args)
        if product is None:
            return func(*args, **kwargs)
        wrong, suspects = product.check()
        counts.update(products=1, alarms=wrong, suspects=suspects, checked=arithmetic(func, args))
        if self.flips:
            self.tolerances.append(product.tolerance)
            counts["other bits"] += not torch.equal(bits(func(*args)), bits(product.result))
        for _ in range(self.flips):
            with InnerMode(self.draw):
                faulty = multiply(func, args, kwargs)
            if faulty and not torch.equal(bits(faulty.result), bits(product.result)):
                counts.update(changed=1, caught=faulty.check()[0])
        return product.result


def bits(tensor):
    return tensor.view(torch.int16 if tensor.itemsize == 2 else torch.int32)


def train(options):
    dtype = torch.float32 if options.dtype == "float32" else torch.bfloat16
    model = llama.model(options.width, 1, dtype, experts=options.experts).train()
    if options.dtype == "float8":
        llama_float8.convert(model.model.layers)
    optimizer = torch.optim.AdamW(model.parameters(), lr=0.25 / options.width, fused=True)
    mode = Checked()
    for step in range(options.steps):
        mode.flips = 0 if step % max(1, options.steps // 8) else options.flips
        tokens = llama.batch(step, 0, max(1, options.tokens // 128), min(128, options.tokens))
        optimizer.zero_grad()
        with mode:
            loss = model(tokens, labels=tokens).loss
            loss.backward()
        optimizer.step()
    counts = mode.counts
    print(
        f"loss {loss.item():.2f}; {counts['alarms']} alarms in {counts['products']} products, "
        f"which were {counts['checked'] / counts['arithmetic']:.2%} of the arithmetic; "
        f"{counts['suspects']} checksums were looked at again"
    )
    if options.flips:
        print(
            f"caught {counts['caught']} of {counts['changed']} flips that changed the result, "
            f"{counts['caught'] / counts['changed']:.2%}; median tolerance "
            f"{statistics.median(mode.tolerances):.1e}; {counts['other bits']} with other bits"
        )


def cost(options):
    """Prints a line of JSON for each product of a layer, and one for each pass.

    The kernel and the check are timed apart, since a busy machine drifts by more than 1%.
    """
    width, dtype, totals = options.width, getattr(torch, options.dtype), defaultdict(Counter)
    inner, narrow = width * 7 // 2, max(64, width // 4)
    layers = (width, width, 2), (width, narrow, 2), (width, inner, 2), (inner, width, 1)

    def report(name, ms):
        shares = {key: round(value / ms["own"], 4) for key, value in ms.items() if key != "own"}
        run = {key: getattr(options, key) for key in ("width", "tokens", "threads")}
        print(json.dumps(run | {"product": name, "ms": round(ms["own"], 2)} | shares), flush=True)

    for inputs, outputs, count in layers:
        shapes = (options.tokens, inputs), (outputs, inputs), (options.tokens, outputs)
        x, weight, gradient = (torch.randn(shape, dtype=dtype) for shape in shapes)
        passes = {"forward": (x, weight.T), "dgrad": (gradient, weight), "wgrad": (gradient.T, x)}
        for name, (a, b) in passes.items():
            out = a.new_zeros(len(a), b.shape[1])  # Its page faults are neither side's cost.
            _probe, *rounds = (timed(a, b, out) for _ in range(options.rounds + 1))
            ms = {key: 1e3 * statistics.median(each[key] for each in rounds) for key in rounds[0]}
            report(f"{name} {len(a)}x{len(b)}x{b.shape[1]}", ms)
            for total in name, "layer":
                totals[total].update({key: value * count for key, value in ms.items()})
    for name in *passes, "layer":
        report(name, totals[name])


def timed(a, b, out):
    """Seconds for the job's own product, and for what each kind of check adds to it."""
    seconds = {}
    for name, sums in ("sums", True), ("rounded", False):
        with InnerMode() as kernel:
            start = time.perf_counter()
            wrong = multiply(aten.mm.out, (a, b), {"out": out}, sums=sums).check()[0]
            seconds[name] = time.perf_counter() - start - kernel.seconds
        seconds["float32 kernel" if sums else "own"] = kernel.seconds
        assert not wrong
    with InnerMode() as kernel:
        aten.mm.out(a, b, out=out)
    start = time.perf_counter()
    fingerprint(out)
    return seconds | {"fingerprint": time.perf_counter() - start}


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("measure", choices=["cost", "train"])
    parser.add_argument("--dtype", default="bfloat16", choices=["bfloat16", "float32", "float8"])
    numbers = {"width": 512, "tokens": 256, "threads": 1, "steps": 200, "rounds": 3}
    numbers |= {"flips": 0, "experts": 0}
    for name, default in numbers.items():
        parser.add_argument(f"--{name}", type=int, default=default)
    options = parser.parse_args()
    torch.set_num_threads(options.threads)
    {"cost": cost, "train": train}[options.measure](options)
