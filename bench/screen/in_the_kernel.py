"""Tries ways to take a product's checksums inside its kernel, on one core of a CPU.

For each it gives the processor time over PyTorch's own product, as the median and the quartiles of
rounds by turns, and how many results have other bits. None is in the library: see
journal/checksums-inside-a-products-kernel.md.
"""

import ctypes
import statistics
import subprocess
import tempfile
import time
from functools import partial
from pathlib import Path

import torch
from job import arguments, record

from replayaudit.torch.kernels import products
from replayaudit.torch.kernels.products import native, onednn
from replayaudit.torch.kernels.products.terms import Terms

CHECKSUMS, TERMS = 16, 3


def as_today(x, w):
    made = products.multiply(torch.ops.aten.mm.default, (x, w.T), {})
    assert not made.check()[0]
    return made.result


def unrounded(a, b, out):
    onednn.matmul(a, b, out) if a.dtype == torch.bfloat16 else torch.mm(a, b, out=out)
    return out


def in_panels(height, x, w):
    """Checks each run of rows while its sums and its part of `x` are in the cache."""
    result = products.memory.empty((len(x), len(w)), x.dtype)
    room = products.memory.buffer("trial", (height, len(w)))
    for top in range(0, len(x), height):
        a, part = x[top : top + height], result[top : top + height]
        sums = unrounded(a, w.T, room if x.dtype == torch.bfloat16 else part)
        found = native.Checksums(Terms(a, w.T, x.dtype), sums, part, top)
        assert not (found.wrong or found.result_has_changed())
    return result


def with_columns(wider, x, w):
    """The least that appended checksums could cost: `wider` has them already, and nothing is
    compared. So it is what a job would pay whose weights had room for them."""
    sums = unrounded(x, wider.T, products.memory.buffer("trial", (len(x), len(wider))))
    return products.memory.empty((len(x), len(w)), x.dtype).copy_(sums[:, : len(w)])


def own_kernel(library, checks, x, w):
    (m, inner), n = x.shape, len(w)
    result, room = products.memory.empty((m, n), x.dtype), products.memory.buffer
    weights = 1 + torch.arange(n) * 0.618 % 0.25
    gaps = room("gaps", (m, 2, CHECKSUMS))
    sides = map(ctypes.c_int64, (m, n, inner))
    rooms = weights, room("packed", (32 * inner,)), room("folded", (inner, CHECKSUMS))
    pointers = [ctypes.c_void_p(each.data_ptr()) for each in (x, w, result, *rooms, gaps)]
    library.product(*pointers[:3], *sides, *pointers[3:-1], pointers[-1] if checks else None)
    limit = native.UNIT * (60 + inner**0.5 / 4) * 2
    assert not checks or (gaps[:, 0].abs() <= limit * gaps[:, 1].sqrt()).all()
    return result


def compiled(folder):
    source, built = Path(__file__).with_suffix(".c"), Path(folder, "trial.so")
    flags = "-O3 -shared -fPIC -mavx512bf16 -mavx512vl -mavx512bw -mavx512dq"
    subprocess.run(["cc", *flags.split(), source, "-o", built], check=True)
    return ctypes.CDLL(built)


def measure(options, library, inner, columns):
    dtype, tokens = getattr(torch, options.dtype), options.rows * options.length
    x, w = torch.randn(tokens, inner).to(dtype), torch.randn(columns, inner).to(dtype)
    further = CHECKSUMS * (TERMS if dtype == torch.bfloat16 else 2)
    ways = {"PyTorch's": lambda x, w: x @ w.T, "today's check": as_today}
    ways |= {f"panels of {rows} rows": partial(in_panels, rows) for rows in (64, 256)}
    ways["appended columns"] = partial(with_columns, torch.cat([w, w[:further]]))
    expected = x @ w.T
    if library:
        chunk, wrong = ctypes.c_int64.in_dll(library, "chunk"), {}
        for chunk.value in 128, 256, 512, 1024, 2048, inner:
            wrong[chunk.value] = (own_kernel(library, False, x[:64], w) != expected[:64]).sum()
        chunk.value = min(wrong, key=wrong.get)
        print(f"oneDNN's order is nearest to chunks of {chunk.value} terms")
        ways["own kernel, unchecked"] = partial(own_kernel, library, False)
        ways["own kernel, checked"] = partial(own_kernel, library, True)
    seconds = {name: [] for name in ways}
    other = {name: int((way(x, w) != expected).sum()) for name, way in ways.items()}
    for _ in range(options.rounds):
        for name, way in ways.items():
            start_s = time.thread_time()
            way(x, w)
            seconds[name].append(time.thread_time() - start_s)
    base, found = seconds.pop("PyTorch's"), {}
    print(f"{tokens} x {inner} x {columns}: {1e3 * statistics.median(base):.0f} ms")
    for name, own in seconds.items():
        added = (100 * (a / b - 1) for a, b in zip(own, base, strict=True))
        low, median, high = found[name] = [round(e, 1) for e in statistics.quantiles(added)]
        print(f"  {name:22} {median:+5}% ({low:+} to {high:+}), {other[name]} with other bits")
    record(options, shape=[tokens, inner, columns], added=found, other_bits=other)


if __name__ == "__main__":
    parser = arguments(__doc__, width=2048, rows=1, length=2048)
    parser.add_argument("--rounds", type=int, default=21)
    options = parser.parse_args()
    torch.set_num_threads(1)
    has_kernel = options.dtype == "bfloat16" and "avx512_bf16" in Path("/proc/cpuinfo").read_text()
    with tempfile.TemporaryDirectory() as folder:
        library, width = compiled(folder) if has_kernel else None, options.width
        for sides in (width, width), (width, width * 7 // 2), (width * 7 // 2, width):
            measure(options, library, *sides)
