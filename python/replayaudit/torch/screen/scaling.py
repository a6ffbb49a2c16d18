"""Checks attention, fused norms and sums by running them again on scaled operands.

Floating point rounds 2x exactly as it rounds x, so an operator that is linear in an operand must
give exactly 2 times its result. That needs no tolerance, and the chip sees other bit patterns.
"""

from dataclasses import dataclass
from typing import Any

import torch
from torch import Tensor

from replayaudit.torch.fusing import fused
from replayaudit.torch.memory import scratch_like
from replayaudit.torch.screen.rounding import FLOOR

aten = torch.ops.aten


@dataclass(frozen=True, slots=True)
class Symmetry:
    operands: dict[int, float]  #: an argument's place, and its factor
    results: tuple[float, ...]  #: the factors that the first results then take
    #: On a GPU it adds in any order, unless deterministic kernels are asked for.
    races: bool = False


_FORWARD = Symmetry({0: 2, 1: 0.5, 2: 2}, (2, 1))
_BACKWARD = Symmetry({0: 2}, (2, 2, 2), races=True)
_LINEAR = Symmetry({0: 2}, (2,))

ATTENTION: dict[Any, Symmetry] = {
    getattr(aten, f"_scaled_dot_product_{kernel}{suffix}"): symmetry
    for kernel in (
        "flash_attention_for_cpu",
        "flash_attention",
        "efficient_attention",
        "cudnn_attention",
    )
    for suffix, symmetry in (("", _FORWARD), ("_backward", _BACKWARD))
}
OTHERS: dict[Any, Symmetry] = {
    aten.sum: _LINEAR,
    aten.mean: _LINEAR,
    aten.nll_loss_forward: Symmetry({0: 2}, (2, 1)),
    aten.nll_loss_backward: _LINEAR,
    aten._softmax_backward_data: _LINEAR,
    aten._log_softmax_backward_data: _LINEAR,
    aten.threshold_backward: _LINEAR,
    aten.tanh_backward: _LINEAR,
    aten.sigmoid_backward: _LINEAR,
    aten.native_dropout_backward: _LINEAR,
    aten.embedding_dense_backward: Symmetry({0: 2}, (2,), races=True),
    aten.native_layer_norm: Symmetry({2: 2, 3: 2}, (2, 1, 1)),
    aten.native_layer_norm_backward: Symmetry({0: 2}, (2, 2, 2)),
    aten._fused_rms_norm: Symmetry({2: 2}, (2, 1)),
    aten._fused_rms_norm_backward: Symmetry({0: 2}, (2, 2)),
}


def check(operator: Any, args: Any, kwargs: dict[str, Any], outs: list[Any]) -> Tensor | None:
    """Whether a result is wrong, or None if this use of the operator cannot be repeated."""
    packet = operator.overloadpacket
    symmetry = ATTENTION.get(packet) or OTHERS[packet]
    operands = [args[place] for place in symmetry.operands]
    # float16 underflows at everyday sizes.
    if any(x is None or x.dtype not in (torch.bfloat16, torch.float32) for x in operands):
        return None
    if any(out is not None and out.dtype == torch.float16 for out in outs):
        return None
    deterministic = torch.get_deterministic_debug_mode() == 2  # 1 only warns.
    if args[0].numel() == 0 or (symmetry.races and args[0].is_cuda and not deterministic):
        return None
    if symmetry is _FORWARD:
        given = dict(zip((a.name for a in operator._schema.arguments), args, strict=False))
        if given.get("dropout_p"):
            return None
        if not given.get("compute_log_sumexp", True):
            outs = outs[:1]
    scaled = list(args)
    for place, factor in symmetry.operands.items():
        scaled[place] = _scaled(args[place], factor)
    again = operator(*scaled, **kwargs)
    again = again if isinstance(again, tuple) else (again,)
    if packet is aten._scaled_dot_product_efficient_attention and len(outs) > 1:
        rows = args[0].shape[-2]  # Its log-sum-exp is padded.
        outs, again = [outs[0], outs[1][..., :rows]], (again[0], again[1][..., :rows])
    wrong = [
        fused(_differs, out, other, factor)[0]
        for out, other, factor in zip(outs, again, symmetry.results, strict=False)
        if out is not None
    ]
    return torch.stack(wrong).any()


def _scaled(x: Tensor, factor: float) -> Tensor:
    copy = scratch_like(x)
    once = tuple(slice(None) if stride else slice(1) for stride in x.stride())
    torch.mul(x[once], factor, out=copy[once])
    return copy


def _differs(out: Tensor, again: Tensor, factor: float) -> tuple[Tensor]:
    expected = again.float() * (1 / factor)
    same = (out.float() - expected).abs() <= FLOOR
    return ((expected.isfinite() & ~same).any(),)
