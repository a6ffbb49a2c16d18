"""What correct rounding may do to a number."""

import torch
from torch import Tensor

#: The types that the screen checks, each with the wider one in which it does so.
WIDER = {torch.bfloat16: torch.float32, torch.float16: torch.float32, torch.float32: torch.float64}

_EXPONENT = {torch.float32: (torch.int32, 0xFF << 23), torch.float64: (torch.int64, 0x7FF << 52)}

#: Kernels may flush anything smaller to zero.
TINY = torch.finfo(torch.float32).tiny

#: Differences below this are put down to underflow.
FLOOR = 2.0**-100


def unit(dtype: torch.dtype) -> float:
    """The largest relative error of one rounding to nearest."""
    return torch.finfo(dtype).eps / 2


def half_ulp(values: Tensor, dtype: torch.dtype) -> Tensor:
    """The most that each of these wide values moves when it is rounded to `dtype`."""
    if values.is_cuda:
        integer, exponent = _EXPONENT[values.dtype]
        half = (values.view(integer) & exponent).view(values.dtype) * unit(dtype)
    else:
        # Rump's leading power of two. Compiled for a CPU, it is far faster than a cast to bits.
        u = unit(values.dtype)
        q = values * (0.5 + u)
        half = (q - q * (1 - u)).abs() * (unit(dtype) / u)
    return half + least_half_ulp(dtype)


def least_half_ulp(dtype: torch.dtype) -> float:
    return max(FLOOR, torch.finfo(dtype).tiny * unit(dtype))
