"""Compares, bit for bit, the values that activation checkpointing computes twice.

Checkpointing hands each tensor that the backward pass needs to a hook: in the forward pass to drop
it, and in the same order when it is recomputed. PyTorch has no public way to listen in.
"""

import threading
import weakref
from collections.abc import Callable
from typing import Any

import torch
from torch import Tensor
from torch.utils import checkpoint
from torch.utils._python_dispatch import _get_current_dispatch_mode_stack

from replayaudit.torch.fusing import fused

_BITS = {torch.bfloat16: torch.int16, torch.float16: torch.int16, torch.float32: torch.int32}

_first_pass: weakref.WeakKeyDictionary[Any, list[Tensor | None]] = weakref.WeakKeyDictionary()
_installing = threading.Lock()


def listen() -> None:
    """From now on, a dispatch mode with a method `recomputed` hears of each comparison."""
    with _installing:
        if not hasattr(checkpoint._checkpoint_hook, "screened"):
            checkpoint._checkpoint_hook.screened = True  # type: ignore[attr-defined]
            _tap(checkpoint._checkpoint_hook, _record)
            _tap(checkpoint._recomputation_hook, _compare)


def _tap(hooks: Any, listener: Callable[[Any, Any], Callable[[Tensor], None]]) -> None:
    initialise = hooks.__init__

    def tapped(self: Any, frame: Any, *args: Any, **kwargs: Any) -> None:
        initialise(self, frame, *args, **kwargs)
        screens = [m for m in _get_current_dispatch_mode_stack() if hasattr(m, "recomputed")]
        if not screens:
            return
        pack, hear = self.pack_hook, listener(screens[-1], frame)

        def heard(tensor: Tensor) -> Any:
            hear(tensor)
            return pack(tensor)

        heard.__dict__.update(pack.__dict__)
        self.pack_hook = heard

    hooks.__init__ = tapped


def _record(screen: Any, frame: Any) -> Callable[[Tensor], None]:
    fingerprints = _first_pass[frame] = []
    return lambda tensor: fingerprints.append(_fingerprint(tensor))


def _compare(screen: Any, frame: Any) -> Callable[[Tensor], None]:
    fingerprints = iter(_first_pass.get(frame(), ()))

    def hear(tensor: Tensor) -> None:
        first = next(fingerprints, None)
        if first is not None and (second := _fingerprint(tensor)) is not None:
            with torch._C._DisableTorchDispatch():
                screen.recomputed(first != second)

    return hear


def _fingerprint(tensor: Tensor) -> Tensor | None:
    base = tensor if tensor._base is None else tensor._base
    if base.is_leaf and base.requires_grad:
        return None  # A weight is not computed at all.
    tensor = getattr(tensor, "_local_tensor", tensor)
    if type(tensor) is not Tensor or tensor.dtype not in _BITS or tensor.layout != torch.strided:
        return None
    with torch._C._DisableTorchDispatch(), torch.no_grad():
        in_memory_order = sorted(range(tensor.dim()), key=tensor.stride, reverse=True)
        bits = tensor.detach().permute(in_memory_order).view(_BITS[tensor.dtype])
        return fused(_weighted_sum, bits)[0]  # type: ignore[no-any-return]


def _weighted_sum(bits: Tensor) -> tuple[Tensor]:
    """Each place has its own odd weight, so any one change shows, and so does a swap."""
    weights = torch.arange(1, 2 * bits.numel() + 1, 2, device=bits.device).view(bits.shape)
    return ((bits * weights).sum(),)
