"""Checks the operators on lists of tensors that optimizers use on a GPU, one tensor at a time."""

from typing import Any

import torch
from torch import Tensor

from replayaudit.torch.screen import elementwise
from replayaudit.torch.screen.rounding import WIDER

aten = torch.ops.aten

#: What each does to one tensor.
SINGLE = {
    **{
        getattr(aten, f"_foreach_{name}"): getattr(aten, name).Tensor
        for name in ("add", "sub", "mul", "div")
    },
    aten._foreach_sqrt: aten.sqrt.default,
    aten._foreach_neg: aten.neg.default,
    aten._foreach_copy: aten.copy.default,
    aten._foreach_lerp: aten.lerp.Scalar,
    aten._foreach_addcmul: aten.addcmul.default,
    aten._foreach_addcdiv: aten.addcdiv.default,
}


def check(operator: Any, args: Any, kwargs: dict[str, Any], outs: list[Tensor]) -> Tensor | None:
    """Whether any output is wrong, or None unless all can be checked."""
    single, wrong = SINGLE[operator.overloadpacket], []
    for place, out in enumerate(outs):
        own = [arg[place] if isinstance(arg, list | tuple) else arg for arg in args]
        named = dict(kwargs)
        if len(own) == 4:
            named["value"] = own.pop()
        factor = own[2] if single is aten.lerp.Scalar else named.get("value")
        if out.dtype not in WIDER or out.device != outs[0].device or isinstance(factor, Tensor):
            return None
        verdict = elementwise.check(single, own, named, out)
        if verdict is None:
            return None
        wrong.append(verdict)
    return torch.stack(wrong).any()
