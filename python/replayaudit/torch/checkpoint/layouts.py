"""How a tensor is laid out, in a form that a checkpoint can hold, so that a restart can make it.

Optimizers and autograd make their tensors only as they run. A fused kernel goes by the strides,
and a sharded tensor need not be sharded like its weight.
"""

from typing import Any

import torch
from torch import Tensor
from torch.distributed.tensor import DTensor

from replayaudit.torch.prints import local

_KEY = "a tensor like"


def describe(tensor: Tensor) -> dict[str, Any]:
    part = local(tensor)
    whole = None
    if isinstance(tensor, DTensor):
        whole = list(tensor.placements), list(tensor.shape), tensor.stride()
    return {_KEY: (list(part.shape), part.stride(), part.dtype, part.is_cpu, whole)}


def is_description(value: Any) -> bool:
    return isinstance(value, dict) and _KEY in value


def zeros(description: dict[str, Any], weight: Tensor) -> Tensor:
    """On the device, or the mesh, of the weight that it belongs to."""
    shape, strides, dtype, on_cpu, whole = description[_KEY]
    device = "cpu" if on_cpu else local(weight).device
    part = torch.empty_strided(shape, strides, dtype=dtype, device=device).zero_()
    if not (whole and isinstance(weight, DTensor)):
        return part
    placements, shape, strides = whole
    return DTensor.from_local(
        part, weight.device_mesh, placements, shape=torch.Size(shape), stride=strides
    )
