"""Accounts for the self-check's cost in one process, kernel by kernel.

    .venv/bin/python bench/account.py [--width 4096] [--rows 1024] [--steps 4]

It leaves out the exchange, the tally and sampled replays; `make bench` measures the whole.
"""

import argparse
import statistics
import time
from collections import Counter, defaultdict

import replayaudit.standin  # noqa: F401  It sets the BLAS's threads, so it comes before NumPy.

# isort: split
import numpy as np

from replayaudit.exact import Kernels
from replayaudit.standin.chip import Chip
from replayaudit.standin.config import Config
from replayaudit.standin.model import Model

spent_s = Counter()
read_bytes = Counter()


def meter(owner, method, describe):
    """Times a method. `describe` gives a label and the bytes read, from the call's arguments."""
    plain = getattr(owner, method)

    def timed(self, *arguments):
        began = time.perf_counter()
        result = plain(self, *arguments)
        ended = time.perf_counter()
        label, size = describe(*arguments)
        spent_s[label] += ended - began
        read_bytes[label] += size
        spent_s["meter"] += time.perf_counter() - ended
        return result

    setattr(owner, method, timed)


def meter_everything():
    meter(Chip, "product", lambda *_: ("products", 0))
    for method in "load", "requantise", "accumulate", "descend":
        meter(Chip, method, lambda *_, method=method: (f"trainer: {method}", 0))
    meter(
        Kernels,
        "sketch",
        lambda of, tile: (f"check: sketch {of.matrix.dtype}", of.matrix[tile].nbytes),
    )
    meter(Kernels, "dots", lambda *_: ("check: dots", 0))
    meter(Kernels, "read", describe_pass)


def describe_pass(what, tile, _results):
    first = what.readings[0]
    kind = "cast" if first.op else "micro-batch" if first.of.matrix.dtype.kind == "f" else "update"
    matrices = [each.matrix for r in what.readings for each in (r.of, r.source) if each]
    return f"check: {kind}", sum(matrix[tile].nbytes for matrix in matrices)


def stepper(config):
    model = Model(config, bytes(16))
    total = model.gradient(1, 0).values.copy()

    def step(number):
        gradient = model.gradient(number, 0)
        began = time.perf_counter()
        np.multiply(gradient.values, config.chips, out=total)  # In place of the exchange.
        spent_s["meter"] += time.perf_counter() - began
        model.update(number, total)
        model.commit()

    return step


def float32_stepper(config):
    """The same network and optimizer with no rounding and no scales, in place, with NumPy."""
    rng, width, layers = np.random.default_rng(0), config.width, range(config.layers)

    def normal(rows, scale):
        return rng.standard_normal((rows, width), np.float32) * np.float32(scale)

    weights = [normal(width + 1, width**-0.5) for _ in layers]
    momenta, sums, parts = ([normal(width + 1, 0) for _ in layers] for _ in range(3))
    values = [normal(config.rows, 1) for _ in range(config.layers + 1)]
    errors = [normal(config.rows, 0) for _ in layers[:-1]] + [values[-1]]

    def product(a, b, result):
        began = time.perf_counter()
        np.matmul(a, b, out=result)
        spent_s["products"] += time.perf_counter() - began

    def step(_):
        for part in range(config.micro_batches):
            for i in layers:
                product(values[i], weights[i][:-1], values[i + 1])
                values[i + 1] += weights[i][-1]
                if i != layers[-1]:
                    np.maximum(values[i + 1], 0, out=values[i + 1])
            values[-1] -= values[0]
            for i in reversed(layers):
                into = parts[i] if part else sums[i]
                product(values[i].T, errors[i], into[:-1])
                errors[i].sum(0, out=into[-1])
                if part:
                    sums[i] += into
                if i:
                    product(errors[i], weights[i][:-1].T, errors[i - 1])
                    errors[i - 1] *= values[i] > 0
        for weight, momentum, gradient in zip(weights, momenta, sums, strict=True):
            momentum *= 0.875
            gradient *= 0.1 / (config.rows_per_step * width)
            momentum += gradient
            weight -= momentum

    return step


def bare_sgemm(config):
    a, b = (np.ones((rows, config.width), np.float32) for rows in (config.rows, config.width))
    result = a.copy()
    return lambda _: np.matmul(a, b, out=result)


def bare_int8(config):
    """One product by oneDNN's int8 kernels, which PyTorch brings."""
    import torch

    torch.set_num_threads(1)
    heights = config.rows, config.width
    a, b = (torch.ones(rows, config.width, dtype=torch.int8) for rows in heights)
    result = torch._int_mm(a, b)
    return lambda _: torch._int_mm(a, b, out=result)


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    for name, default in {"width": 4096, "rows": 1024, "layers": 2, "steps": 4}.items():
        parser.add_argument(f"--{name}", type=int, default=default)
    parser.add_argument("--int8", action="store_true", help="also time int8 products; needs torch")
    shape = vars(parser.parse_args()) | {"hosts": 8, "features": ["momentum"]}
    others = {"float32": float32_stepper, "sgemm": bare_sgemm}
    if shape.pop("int8"):
        others["int8"] = bare_int8
    config = Config(**shape)
    meter_everything()
    steppers = {audit: stepper(Config(**shape, audit=audit)) for audit in ("off", "full")}
    steppers |= {name: make(config) for name, make in others.items()}
    samples, read = defaultdict(lambda: defaultdict(list)), {}
    for number in range(1, config.steps + 1):
        for name, step in steppers.items():
            spent_s.clear()
            read_bytes.clear()
            began = time.perf_counter()
            step(number)
            spent_s["step"] = time.perf_counter() - began - spent_s.pop("meter", 0)
            spent_s["Python and the rest"] = 2 * spent_s["step"] - spent_s.total()
            spent_s["all but products"] = spent_s["step"] - spent_s["products"]
            read[name] = dict(read_bytes)
            for label, seconds in spent_s.items():
                samples[name][label].append(seconds * 1000)
    ms = {
        name: Counter({label: statistics.median(times) for label, times in labels.items()})
        for name, labels in samples.items()
    }
    report(config, ms, read["full"])


def report(config, ms, read):
    off, full = ms["off"], ms["full"]
    print(f"{'median ms a step':24}{'off':>9}{'full':>9}{'MB read':>9}{'GB/s':>7}")
    for label in sorted(full, key=lambda label: (label == "step", not label.startswith("check"))):
        size = read.get(label)
        traffic = f"{size / 1e6:9.0f}{size / 1e6 / full[label]:7.1f}" if size else ""
        print(f"{label:24}{off[label]:9.2f}{full[label]:9.2f}{traffic}")

    def beyond_off(name):
        # The products are the same calls on both sides, and their noise would drown the rest.
        return (ms[name]["all but products"] - off["all but products"]) / off["step"]

    flop = 2 * config.rows * config.width**2
    step_flop = flop * (3 * config.layers - 1) * config.micro_batches
    print(f"checks and fingerprints add {beyond_off('full'):.2%} to the step")
    print(f"products are {off['products'] / off['step']:.1%} of the baseline's step")
    print(f"the baseline makes {step_flop / off['step'] / 1e6:.0f} GFLOP/s", end="")
    print(f"; a bare sgemm makes {flop / ms['sgemm']['step'] / 1e6:.0f}")
    print(f"a plain float32 step takes {beyond_off('float32'):+.2%} against the exact baseline")
    if "int8" in ms:
        step_ms = ms["int8"]["step"] * step_flop / flop + off["all but products"]
        share = beyond_off("full") * off["step"] / step_ms
        print(f"int8 products make {flop / ms['int8']['step'] / 1e6:.0f} GOP/s", end="")
        print(f"; with them and nothing else changed, the checks would add {share:.1%}")


if __name__ == "__main__":
    main()
