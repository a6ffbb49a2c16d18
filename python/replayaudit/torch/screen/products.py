"""Checks C = A·B by tiled checksums: C·R must equal A·(B·R), where R adds up tiles of columns.

docs/screen.md derives the tolerance.
"""

import math

import torch
from torch import Tensor

from replayaudit.torch import wide
from replayaudit.torch.folds import TILE, Size, fold, tiles_of
from replayaudit.torch.fusing import fused
from replayaudit.torch.screen.rounding import TINY, half_ulp, least_half_ulp, unit

#: Standard deviations allowed to the accumulators' error: 2·exp(-8²/2) is 3e-14.
_DEVIATIONS = 8


def check(
    a: Tensor, b: Tensor, c: Tensor, bias: Tensor | None, signs: Tensor
) -> tuple[Tensor, Tensor]:
    """Whether `c` is wrong, and the mean tolerance as a share of its mean magnitude."""
    _refuse_narrow_sums(a)
    drift = _DEVIATIONS * unit(torch.float32) * math.sqrt(2 * (a.shape[-1] + TILE) / 3)
    checksums, b_squares = fold(b, signs, Size.SQUARE)
    if a.is_cuda and a.dtype == torch.bfloat16:
        # Tensor cores take only bfloat16, so the checksums go through them in two halves.
        multiply = torch.mm if a.dim() == 2 else torch.bmm
        expected = multiply(a, fused(_halves, checksums)[0], out_dtype=torch.float32)
        (a_squares,) = fused(wide.row_squares, a)
        drift += unit(torch.bfloat16) ** 2
    else:
        expected, a_squares = wide.multiply(a, checksums)
        drift += _DEVIATIONS * _operand_unit(a.device)
    squares = a_squares, b_squares.sum(-2, keepdim=True), a.shape[-1]
    if bias is None:
        sums = *fold(c, signs, Size.BINADE), None
    else:
        sums = fused(_fold_without_bias, c, bias, signs)
    wrong, tolerance = fused(_compare, *sums, expected, *squares, drift, c.dtype)
    return wrong, tolerance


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


def _halves(checksums: Tensor) -> tuple[Tensor]:
    # Rounded by hand, because a compiler may drop a cast that is cast back.
    high = ((checksums.view(torch.int32) + 0x8000) & -0x10000).view(torch.float32)
    return (torch.cat([high, checksums - high], -1).bfloat16(),)


def _fold_without_bias(c: Tensor, bias: Tensor, signs: Tensor) -> tuple[Tensor, Tensor, Tensor]:
    """As `fold` gives for the bare product, and the size of what was added to each tile."""
    tiles, added = tiles_of(c), tiles_of(bias.expand(c.shape))
    # The product may be rounded before the bias is added, as well as after.
    rounding = half_ulp(tiles, c.dtype) + half_ulp(tiles - added, c.dtype)
    return ((tiles - added) * signs).sum(-1), rounding.sum(-1) / unit(c.dtype), added.abs().sum(-1)


def _compare(
    sums: Tensor,
    binades: Tensor,
    added: Tensor | None,
    expected: Tensor,
    a_squares: Tensor,
    b_squares: Tensor,
    inner: int,
    drift: float,
    dtype: torch.dtype,
) -> tuple[Tensor, Tensor]:
    if expected.shape != sums.shape:
        high, low = expected.chunk(2, -1)
        expected = high + low
    # No partial sum of the product is larger. Each square may have underflowed.
    reach = (a_squares + inner * TINY).sqrt() * (b_squares + inner * TILE * TINY).sqrt()
    if added is not None:
        reach = reach + added
    # No right tile is larger than this, and a wild value must not widen its own tolerance to inf.
    binades = binades.minimum(4 * math.sqrt(TILE) * reach)
    rounding = binades * unit(dtype) + TILE * least_half_ulp(dtype)
    tolerance = rounding + drift * reach
    error = (sums - expected).abs()
    # Inf and NaN are right only if the operands were large enough, or not finite themselves.
    wrong = torch.where(error < math.inf, error > tolerance, reach < torch.finfo(dtype).max)
    # Half an ulp is on average 0.72 units of a value's magnitude.
    magnitude = rounding.sum() / (0.72 * unit(dtype) * TILE)
    return wrong.any(), tolerance.sum() / magnitude
