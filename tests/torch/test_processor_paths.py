"""Products keep the job's bits and raise no false alarm, on every path that a processor can take.

The libraries choose their kernels as they are loaded, so each path runs in a process of its own.
"""

import itertools
import os
import platform
import subprocess
import sys

import pytest
import torch

from replayaudit.exact.kernels import INSTRUCTION_SETS
from replayaudit.torch.kernels.products import multiply

#: The most that oneDNN, PyTorch's own kernels and ours may use. A processor may have less.
PATHS = [
    ("DEFAULT", "", "avx512"),
    ("AVX512_CORE_BF16", "", "avx512"),
    ("AVX512_CORE", "", "avx2"),
    ("AVX2", "avx2", "avx2"),
    ("SSE41", "default", "portable"),
]
SHAPES = [(1, 32, 112), (70, 1, 130), (4, 32, 32), (16, 16, 16), (16, 17, 16), (17, 32, 112)]
SHAPES += [(70, 130, 70), (33, 1100, 48), (130, 64, 300)]


@pytest.mark.parametrize(("onednn", "aten", "ours"), PATHS)
def test_products_on_each_path(onednn, aten, ours):
    variables = {"REPLAYAUDIT_ISA": ours if ours in INSTRUCTION_SETS else INSTRUCTION_SETS[-1]}
    if platform.machine() == "x86_64":
        variables["ONEDNN_MAX_CPU_ISA"] = onednn
        if aten == "default" or (aten and "avx2" in INSTRUCTION_SETS):
            variables["ATEN_CPU_CAPABILITY"] = aten
    subprocess.run([sys.executable, __file__], env=os.environ | variables, check=True)


def operands(rows, inner, columns, dtype):
    a, b = torch.randn(rows, inner), torch.randn(inner, columns)
    yield "normal", a, b
    yield "zero", a, b * 0
    yield "denormal", a * torch.finfo(dtype).tiny, b * 1000
    a, b, half = a * 2.0 ** torch.randint(-4, 5, a.shape), b.clone(), inner // 2
    a[:, inner - half :], b[inner - half :] = -a[:, :half].flip(1), b[:half].flip(0)
    yield "cancelling", a, b


def findings():
    aten, turns = torch.ops.aten, [lambda x: x, lambda x: x.T.contiguous().T]
    cases = itertools.product([torch.bfloat16, torch.float16], SHAPES, turns, turns)
    for dtype, shape, left, right in cases:
        for kind, a, b in operands(*shape, dtype):
            a, b = left(a.to(dtype)), right(b.to(dtype))
            for func, args in (aten.mm.default, (a, b)), (aten.addmm.default, (b[0], a, b)):
                product = multiply(func, args, {})
                own, name = func(*args), f"{func} {shape} {a.stride()} {b.stride()} {dtype} {kind}"
                if product and product.check()[0]:
                    yield f"false alarm: {name}"
                if product and not product.result.view(torch.int16).equal(own.view(torch.int16)):
                    yield f"other bits: {name}"


if __name__ == "__main__":
    torch.manual_seed(0)
    torch.set_num_threads(1)
    sys.exit("\n".join(findings()) or None)
