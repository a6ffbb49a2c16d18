"""Checks elementwise operators, copies and softmax against the same formula in a wider type.

A right output is within half an ulp of the true value, plus what the kernel's inner roundings add.
"""

from collections.abc import Callable
from dataclasses import dataclass
from typing import Any

import torch
from torch import Tensor
from torch.utils._pytree import TreeSpec, tree_flatten, tree_unflatten

from replayaudit.torch.fusing import fused
from replayaudit.torch.screen.rounding import TINY, WIDER, half_ulp, unit

aten = torch.ops.aten


@dataclass(frozen=True, slots=True)
class Rule:
    #: How many inner roundings the kernel and the check may make together. A library function
    #: that is good to n ulps counts as 2n.
    roundings: int = 0
    #: The size of the terms that are rounded, from the true result and the operator's arguments.
    size: Callable[..., Any] = lambda true, *args, **kwargs: true.abs()
    #: Whether 16-bit kernels are known to keep their inner values in float32.
    wide_inside: bool = False
    #: The operator, written so that its numbers may be tensors. Then one compiled check serves for
    #: every step size.
    formula: Callable[..., Any] | None = None


def _terms(true: Tensor, first: Any, *rest: Any, **kwargs: Any) -> Any:
    """For first + something, which may cancel."""
    return abs(first) + (true - first).abs()


def _times(factor: Any, x: Tensor) -> Any:
    return x if factor is None else factor * x


def _exponential(true: Tensor, x: Tensor) -> Tensor:
    """Rounding x moves exp(x) by |x| units, and exp(-x) overflows just before the result is 0."""
    return (true.abs() + TINY / unit(torch.float32)) * (1 + x.abs())


def _power(true: Tensor, x: Tensor, exponent: float) -> Tensor:
    """An exponent that the type cannot hold is rounded too."""
    size = true.abs()
    return size if exponent * 2 % 1 == 0 else size + size.xlogy(size).abs()


def _slope(true: Tensor, gradient: Tensor, x: Tensor, **kwargs: Any) -> Tensor:
    """For a gradient times a slope whose terms, of size 1 and x, may cancel."""
    return gradient.abs() * (1 + x.abs()).where(x.abs() < 2.0**40, torch.inf)  # x³ may overflow.


def _softmax(true: Tensor, x: Tensor, dim: int, half_to_float: bool) -> Any:
    spread = (x.amax(dim, keepdim=True) - x).clamp(max=128)
    return true * (spread + x.shape[dim] ** 0.5)


def _log_softmax(true: Tensor, x: Tensor, dim: int, half_to_float: bool) -> Any:
    return true.abs() + x.amax(dim, keepdim=True).abs() + x.shape[dim] ** 0.5


_EXACT = (
    *(aten._to_copy, aten.clone, aten.copy, aten.cat, aten.stack, aten.constant_pad_nd),
    *(aten.embedding, aten.index_select, aten.gather, aten.slice_backward, aten.select_backward),
    *(aten.neg, aten.abs, aten.relu, aten.where, aten.masked_fill, aten.tril, aten.triu),
)
_ROUNDED_ONCE = aten.mul, aten.add, aten.sub
RULES: dict[Any, Rule] = {
    **dict.fromkeys(_EXACT, Rule()),
    aten.mul: Rule(2, wide_inside=True, formula=lambda x, y: x * y),
    aten.add: Rule(3, _terms, True, lambda x, y, alpha=None: x + _times(alpha, y)),
    aten.sub: Rule(3, _terms, True, lambda x, y, alpha=None: x - _times(alpha, y)),
    aten.div: Rule(4, wide_inside=True, formula=lambda x, y, rounding_mode=None: x / y),
    aten.addcmul: Rule(6, _terms, formula=lambda x, y, z, value=None: x + _times(value, y) * z),
    aten.addcdiv: Rule(8, _terms, formula=lambda x, y, z, value=None: x + _times(value, y) / z),
    aten.lerp: Rule(
        8, lambda true, start, end, weight: (start.abs() + end.abs()) * (1 + abs(weight))
    ),
    **dict.fromkeys((aten.sqrt, aten.rsqrt, aten.reciprocal, aten.tanh), Rule(8)),
    **dict.fromkeys((aten.log, aten.sin, aten.cos), Rule(16)),
    aten.pow: Rule(16, _power),
    **dict.fromkeys((aten.exp, aten.sigmoid, aten.silu), Rule(16, _exponential, wide_inside=True)),
    aten.gelu: Rule(32, lambda true, x, **kwargs: x.abs(), wide_inside=True),
    aten.silu_backward: Rule(16, _slope, wide_inside=True),
    aten.gelu_backward: Rule(32, _slope, wide_inside=True),
    aten._softmax: Rule(16, _softmax, wide_inside=True),
    aten._log_softmax: Rule(16, _log_softmax),
}


def check(operator: Any, args: Any, kwargs: dict[str, Any], out: Tensor) -> Tensor | None:
    """Whether `out` is wrong, or None if this use of the operator has no known bound."""
    if kwargs.get("rounding_mode") or operator in (aten.pow.Scalar, aten.pow.Tensor_Tensor):
        return None
    if operator.overloadpacket is aten._to_copy:
        operator, kwargs = aten.clone.default, {}
    elif operator.overloadpacket is aten.copy:
        operator, args, kwargs = aten.clone.default, args[1:2], {}
    leaves, spec = tree_flatten((args, kwargs))
    tensors = [leaf for leaf in leaves if isinstance(leaf, Tensor)]
    if any(tensor.device != out.device or tensor.is_complex() for tensor in tensors):
        return None
    # An operand of another type, or a Python number, may be rounded before it is used.
    alike = all(tensor.dtype == out.dtype for tensor in tensors)
    plain = alike and not any(type(leaf) in (int, float) for leaf in leaves)
    # Only a CPU is slowed by the tolerance's arithmetic, and only it can look without a wait.
    glance = out.is_cpu and _should_be_nearest(operator, out.dtype, alike, plain, args)
    if RULES[operator.overloadpacket].formula:
        leaves = [
            out.new_full((), leaf, dtype=torch.float64) if type(leaf) is float else leaf
            for leaf in leaves
        ]
    if glance and not (differs := fused(_differs, operator, spec, out, *leaves)[0]):
        return differs  # type: ignore[no-any-return]
    (wrong,) = fused(_compare, operator, spec, plain, out, *leaves)
    return wrong  # type: ignore[no-any-return]


def _should_be_nearest(
    operator: Any, dtype: torch.dtype, alike: bool, plain: bool, args: Any
) -> bool:
    """Whether a right output is nearly always the true value, rounded to float32 at most.

    Only speed depends on it. Rounding to 16 bits is left out, since a compiler may drop that cast.
    """
    packet = operator.overloadpacket
    if packet in _EXACT:
        return alike or dtype == torch.float32
    square = packet is aten.pow and args[1] == 2
    return dtype == torch.float32 and (square or (plain and packet in _ROUNDED_ONCE))


def _differs(operator: Any, spec: TreeSpec, out: Tensor, *leaves: Any) -> tuple[Tensor]:
    true, *_ = _work_out(operator, spec, out.dtype, leaves)
    return ((out.float() != true.float()).any(),)


def _work_out(operator: Any, spec: TreeSpec, dtype: torch.dtype, leaves: Any) -> tuple[Any, ...]:
    """The true result in the wider type, and the arguments that it came from."""
    rule = RULES[operator.overloadpacket]
    wide = WIDER[dtype] if rule.roundings else torch.float32
    # Only indices and masks stay as they are.
    arithmetic = rule.roundings > 0 or operator is aten.clone.default
    widened = [
        leaf.to(wide)
        if isinstance(leaf, Tensor) and (arithmetic or leaf.is_floating_point())
        else leaf
        for leaf in leaves
    ]
    args, kwargs = tree_unflatten(widened, spec)
    if operator.overloadpacket in (aten._softmax, aten._log_softmax):
        args = (*args[:2], False)
    return (rule.formula or operator)(*args, **kwargs), args, kwargs


def _compare(
    operator: Any, spec: TreeSpec, plain: bool, out: Tensor, *leaves: Any
) -> tuple[Tensor]:
    rule = RULES[operator.overloadpacket]
    true, args, kwargs = _work_out(operator, spec, out.dtype, leaves)
    size = rule.size(true, *args, **kwargs)
    tolerance = half_ulp(true, out.dtype)
    if not (plain and operator.overloadpacket in _ROUNDED_ONCE):
        inner = torch.float32 if rule.wide_inside and plain else out.dtype
        tolerance = tolerance + rule.roundings * (unit(inner) * size + TINY)
    right = (out.float() - true).abs() <= tolerance
    in_range = torch.maximum(size, true.abs()) + tolerance < torch.finfo(out.dtype).max
    return ((in_range & ~right).any(),)
