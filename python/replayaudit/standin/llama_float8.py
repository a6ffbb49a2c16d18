"""Linear layers whose three products run in float8, with one scale for each tensor."""

from typing import Any

import torch
from torch import Tensor, nn

#: The usual recipe: more precision for weights and activations, more range for gradients.
FORWARD, BACKWARD = torch.float8_e4m3fn, torch.float8_e5m2


def convert(model: nn.Module) -> None:
    for module in model.modules():
        if type(module) is nn.Linear:
            module.__class__ = Float8Linear


class Float8Linear(nn.Linear):
    """It has no bias, like a Llama's."""

    def forward(self, input: Tensor) -> Tensor:
        rows: Tensor = _Product.apply(input.flatten(0, -2), self.weight)
        return rows.unflatten(0, input.shape[:-1])  # type: ignore[no-any-return]


class _Product(torch.autograd.Function):
    @staticmethod
    def forward(context: Any, rows: Tensor, weight: Tensor) -> Tensor:
        context.save_for_backward(rows, weight)
        return _multiply(rows, FORWARD, weight.t())

    @staticmethod
    def backward(context: Any, gradient: Tensor) -> tuple[Tensor, Tensor]:
        rows, weight = context.saved_tensors
        return _multiply(gradient, BACKWARD, weight), _multiply(gradient.t(), BACKWARD, rows)


def _multiply(left: Tensor, left_type: torch.dtype, right: Tensor) -> Tensor:
    """The kernel takes its left operand by rows and its right one by columns."""
    a, scale_a = _quantise(left, left_type)
    b, scale_b = _quantise(right.t(), FORWARD)
    return torch._scaled_mm(a, b.t(), scale_a, scale_b, out_dtype=left.dtype)


def _quantise(values: Tensor, dtype: torch.dtype) -> tuple[Tensor, Tensor]:
    largest = torch.finfo(dtype).max
    scale = values.abs().amax().float().clamp(min=1e-12) / largest
    return (values.float() / scale).clamp(-largest, largest).to(dtype).contiguous(), scale
