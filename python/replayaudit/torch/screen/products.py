"""Checks C = A·B by tiled checksums: C·R must equal A·(B·R), where R adds up tiles of columns.

docs/screen.md derives the tolerance.
"""

import math

import torch
from torch import Tensor

from replayaudit.torch.screen.fusing import fused
from replayaudit.torch.screen.rounding import TINY, half_ulp, unit

#: Columns in a tile. Halving it halves the tolerance, and doubles the checksums' arithmetic.
TILE = 64

#: Standard deviations allowed to the accumulators' error: 2·exp(-8²/2) is 3e-14.
_DEVIATIONS = 8

#: A CPU widens this many values at a time. A copy of a whole operand is mostly page faults.
_BAND_VALUES = 1 << 19


def check(
    a: Tensor, b: Tensor, c: Tensor, bias: Tensor | None, signs: Tensor
) -> tuple[Tensor, Tensor]:
    """Whether `c` is wrong, and the mean tolerance as a share of its mean magnitude."""
    _refuse_narrow_sums(a)
    drift = _DEVIATIONS * unit(torch.float32) * math.sqrt(2 * (a.shape[-1] + TILE) / 3)
    if a.is_cuda and a.dtype == torch.bfloat16:
        # Tensor cores take only bfloat16, so the checksums go through them in two halves.
        halves, squares = fused(_split_checksums, b, signs)
        multiply = torch.mm if a.dim() == 2 else torch.bmm
        expected = multiply(a, halves, out_dtype=torch.float32)
        drift += unit(torch.bfloat16) ** 2
    else:
        checksums, squares = fused(_checksums, b, signs)
        expected = _wide_product(a, checksums)
        drift += _DEVIATIONS * _operand_unit(a.device)
    (a_norms,) = fused(_row_norms, a)
    b_norms = _norms(squares.sum(-2, keepdim=True), b.shape[-2] * TILE)
    wrong, tolerance = fused(_compare, c, bias, signs, expected, a_norms, b_norms, drift)
    return wrong, tolerance


def _wide_product(a: Tensor, checksums: Tensor) -> Tensor:
    band = max(256, _BAND_VALUES * a.shape[-2] // a.numel())
    if a.dtype == torch.float32 or a.is_cuda or a.shape[-2] <= band:
        return a.float() @ checksums
    wide = torch.empty_like(a[..., :band, :], dtype=torch.float32)
    parts = [
        wide[..., : part.shape[-2], :].copy_(part) @ checksums for part in torch.split(a, band, -2)
    ]
    return torch.cat(parts, -2)


def _refuse_narrow_sums(a: Tensor) -> None:
    """Partial sums that are rounded to 16 bits have no useful bound."""
    name = {torch.bfloat16: "bf16", torch.float16: "fp16"}.get(a.dtype)
    setting = f"allow_{name}_reduced_precision_reduction"
    if a.is_cuda and name and getattr(torch.backends.cuda.matmul, setting):
        raise RuntimeError(
            "replayaudit cannot tell a fault from cuBLAS's 16-bit partial sums. Before training, "
            f"set torch.backends.cuda.matmul.{setting} = False"
        )


def _operand_unit(device: torch.device) -> float:
    """How much of its operands a float32 product may drop, by the job's own settings."""
    backend = torch.backends.cuda if device.type == "cuda" else torch.backends.mkldnn
    return {"tf32": 2.0**-10, "bf16": 2.0**-8}.get(backend.matmul.fp32_precision, 0.0)


def _tiles(matrix: Tensor) -> Tensor:
    """[..., rows, tiles, TILE]"""
    if short := -matrix.shape[-1] % TILE:
        matrix = torch.nn.functional.pad(matrix, (0, short))
    return torch.unflatten(matrix.float(), -1, (-1, TILE))


def _norms(squares: Tensor, terms: int) -> Tensor:
    return (squares + terms * TINY).sqrt()  # Each square may have underflowed.


def _row_norms(a: Tensor) -> tuple[Tensor]:
    return (_norms(a.float().square().sum(-1, keepdim=True), a.shape[-1]),)


def _checksums(b: Tensor, signs: Tensor) -> tuple[Tensor, Tensor]:
    """B·R, and the sum of the squares that went into each element of it."""
    tiles = _tiles(b)
    if b.stride(-1) == 1:
        return (tiles * signs).sum(-1), tiles.square().sum(-1)
    # The same sums in the order of a transposed matrix's memory, which is 30 times as fast.
    tiles = tiles.movedim(-3, -1)
    return (tiles * signs[:, None]).sum(-2).mT, tiles.square().sum(-2).mT


def _split_checksums(b: Tensor, signs: Tensor) -> tuple[Tensor, Tensor]:
    checksums, squares = _checksums(b, signs)
    # Rounded by hand, because a compiler may drop a cast that is cast back.
    high = ((checksums.view(torch.int32) + 0x8000) & -0x10000).view(torch.float32)
    return torch.cat([high, checksums - high], -1).bfloat16(), squares


def _compare(
    c: Tensor,
    bias: Tensor | None,
    signs: Tensor,
    expected: Tensor,
    a_norms: Tensor,
    b_norms: Tensor,
    drift: float,
) -> tuple[Tensor, Tensor]:
    tiles = _tiles(c)
    if expected.shape[-1] != tiles.shape[-2]:
        high, low = expected.chunk(2, -1)
        expected = high + low
    rounding = half_ulp(tiles, c.dtype)
    reach = a_norms * b_norms  # No partial sum of the product is larger.
    if bias is not None:
        added = _tiles(bias.expand(c.shape))
        tiles = tiles - added
        rounding = rounding + half_ulp(tiles, c.dtype)  # The product may be rounded first.
        reach = reach + added.abs().sum(-1)
    rounding = rounding.sum(-1)
    tolerance = rounding + drift * reach
    error = ((tiles * signs).sum(-1) - expected).abs()
    # Inf and NaN are right only if the operands were large enough, or not finite themselves.
    wrong = torch.where(error < math.inf, error > tolerance, reach < torch.finfo(c.dtype).max)
    # Half an ulp is on average 0.72 units of a value's magnitude.
    magnitude = rounding.sum() / (0.72 * unit(c.dtype) * TILE)
    return wrong.any(), tolerance.sum() / magnitude
