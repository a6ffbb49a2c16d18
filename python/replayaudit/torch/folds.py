"""Adds up tiles of a matrix in one read of it. Checks of products and of sums are made of this."""

import ctypes
from enum import IntEnum
from itertools import product
from pathlib import Path

import torch
from torch import Tensor

from replayaudit.exact.kernels import INSTRUCTION_SETS
from replayaudit.torch.fusing import fused
from replayaudit.torch.memory import side_by_side

#: Columns in a tile. Halving it halves a product's tolerance, and doubles its check's arithmetic.
TILE = 64

_SMALLEST_NATIVE = 1 << 14
_PIECE_VALUES = 1 << 22
_library = ctypes.CDLL(str(Path(__file__).with_name("libfolds.so")))
_kernel = _library[f"fold_{INSTRUCTION_SETS[-1]}"]


class Size(IntEnum):
    SQUARE = 0
    MAGNITUDE = 1
    BINADE = 2  #: the magnitude, rounded down to a power of two


def fold(matrix: Tensor, signs: Tensor, size: Size) -> tuple[Tensor, Tensor]:
    """For each tile of each row, the float32 sums of its values times `signs`, and of its sizes."""
    *_, rows, columns = matrix.shape
    native = matrix.is_cpu and matrix.dtype in (torch.bfloat16, torch.float32)
    if native and columns % TILE == 0 and rows * columns >= _SMALLEST_NATIVE:
        if matrix.stride()[-2:] == (columns, 1):
            return _native(matrix, signs, size, downwards=False)
        if matrix.stride()[-2:] == (1, rows):
            sums, sizes = _native(matrix.mT, signs, size, downwards=True)
            return sums.mT, sizes.mT
    return fused(plain_fold, matrix, signs, size)  # type: ignore[no-any-return]


def plain_fold(matrix: Tensor, signs: Tensor, size: Size) -> tuple[Tensor, Tensor]:
    tiles = tiles_of(matrix)
    if matrix.stride(-1) == 1:
        return (tiles * signs).sum(-1), _sizes(tiles, size).sum(-1)
    # The same sums in the order of a transposed matrix's memory, which is 30 times as fast.
    tiles = tiles.movedim(-3, -1)
    return (tiles * signs[:, None]).sum(-2).mT, _sizes(tiles, size).sum(-2).mT


def tiles_of(matrix: Tensor) -> Tensor:
    """[..., rows, tiles, TILE]"""
    if short := -matrix.shape[-1] % TILE:
        matrix = torch.nn.functional.pad(matrix, (0, short))
    return torch.unflatten(matrix.float(), -1, (-1, TILE))


def _sizes(values: Tensor, size: Size) -> Tensor:
    if size == Size.BINADE:
        return (values.view(torch.int32) & 0xFF << 23).view(torch.float32)
    return values.square() if size == Size.SQUARE else values.abs()


def _native(matrix: Tensor, signs: Tensor, size: Size, downwards: bool) -> tuple[Tensor, Tensor]:
    *batch, rows, columns = matrix.shape
    shape = (rows // TILE, columns) if downwards else (rows, columns // TILE)
    sums, sizes = (matrix.new_empty((*batch, *shape), dtype=torch.float32) for _ in range(2))
    band, signs = TILE * max(1, _PIECE_VALUES // (TILE * columns)), signs.float().contiguous()
    calls = []
    for index in product(*map(range, batch)):
        source, *targets = (each[index].data_ptr() for each in (matrix, sums, sizes))
        for row in range(0, rows, band):
            words = [source + row * columns * matrix.element_size(), min(band, rows - row), columns]
            words += [signs.data_ptr(), *(each + row * columns // TILE * 4 for each in targets)]
            narrow = matrix.dtype == torch.bfloat16
            calls.append((*map(ctypes.c_int64, words), narrow, int(size), downwards))
    side_by_side(lambda call: _kernel(*call), calls)
    return sums, sizes
