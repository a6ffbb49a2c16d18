"""Multiplies a matrix by a few float32 columns, in float32 and in one read of it."""

import ctypes
from pathlib import Path

import torch
from torch import Tensor

from replayaudit.exact.kernels import INSTRUCTION_SETS
from replayaudit.torch.fusing import fused
from replayaudit.torch.memory import side_by_side

_SMALLEST_NATIVE = 1 << 16
#: As in wide.c.
_ROWS, _PANEL = 8, 32
_MOST_ROWS = 1024
_library = ctypes.CDLL(str(Path(__file__).with_name("libwide.so")))
_kernel = _library[f"multiply_{INSTRUCTION_SETS[-1]}"]


def multiply(a: Tensor, b: Tensor) -> tuple[Tensor, Tensor]:
    """A times B, and the sum of the squares of each row of A."""
    native = a.is_cpu and a.dim() == 2 and a.dtype in (torch.bfloat16, torch.float32)
    if native and 1 in a.stride() and a.numel() >= _SMALLEST_NATIVE:
        return _native(a, b)
    return a.float() @ b, fused(row_squares, a)[0]


def row_squares(a: Tensor) -> tuple[Tensor]:
    return (a.float().square().sum(-1, keepdim=True),)


def _native(a: Tensor, b: Tensor) -> tuple[Tensor, Tensor]:
    rows, columns, downwards = len(a), b.shape[1], a.stride(1) != 1
    if short := -columns % _PANEL:
        b = torch.nn.functional.pad(b, (0, short))
    panels = b.unflatten(1, (-1, _PANEL)).transpose(0, 1).contiguous()
    sums, squares = (b.new_zeros(rows + -rows % _ROWS, width) for width in (b.shape[1], 1))
    # As many equal bands for each thread.
    threads = torch.get_num_threads()
    bands = threads * -(-rows // (threads * _MOST_ROWS))
    band = _ROWS * -(-rows // (bands * _ROWS))
    calls = []
    for row in range(0, rows, band):
        part = a[row : row + band].mT if downwards else a[row : row + band]
        words = [part.data_ptr(), *part.shape, part.stride(0), a.dtype == torch.bfloat16, downwards]
        words += [panels.data_ptr(), b.shape[1], sums[row].data_ptr(), squares[row].data_ptr()]
        calls.append(list(map(ctypes.c_int64, words)))
    side_by_side(lambda call: _kernel(*call), calls)
    return sums[:rows, :columns], squares[:rows]
