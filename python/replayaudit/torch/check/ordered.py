"""Replaces all-reduce and reduce-scatter with copies and ordinary operators, in a fixed order.

Inside gloo or NCCL nobody can tell which chip added what. Here each rank is sent one slice of every
rank's tensor and adds those up itself, so a wrong sum is a wrong call like any other. The traffic
is that of a ring. The result depends only on the number of ranks, not on buckets or the network.
"""

from collections.abc import Sequence
from typing import Any

import torch
import torch.distributed as dist
from torch import Tensor
from torch._ops import OpOverload
from torch.distributed.distributed_c10d import _resolve_process_group
from torch.nn import functional
from torch.utils._python_dispatch import TorchDispatchMode

from replayaudit.torch.check import calls
from replayaudit.torch.check.collectives import Collective, finished_work
from replayaudit.torch.check.fingerprint import is_wrapper

_functional = torch.ops._c10d_functional
#: By the two names that PyTorch has for each reduction.
_COMBINE: dict[int | str, Any] = {
    **dict.fromkeys((0, "sum", 1, "avg"), torch.add),
    **dict.fromkeys((2, "product"), torch.mul),
    **dict.fromkeys((3, "min"), torch.minimum),
    **dict.fromkeys((4, "max"), torch.maximum),
}


class OrderedSums(TorchDispatchMode):
    """A context in which an unaudited job sums over ranks as a job with `ordered_sums` does.

    Use it to compare the two bit for bit:

        with OrderedSums():
            train()
    """

    supports_higher_order_operators = True

    @classmethod
    def ignore_compile_internals(cls) -> bool:
        """Tells PyTorch to keep running compiled code under this mode.

        Returns:
            True.
        """
        return True

    def __torch_dispatch__(self, func: Any, types: Any, args: Any = (), kwargs: Any = None) -> Any:
        kwargs = kwargs or {}
        if not torch._C._get_dispatch_mode(torch._C._TorchDispatchModeKey.FAKE):
            if any(map(is_wrapper, types)):
                return NotImplemented
            if collective := sum_in(func, args, kwargs):
                return run(func, collective)
        return func(*args, **kwargs)


def sum_in(func: Any, args: Sequence[Any], kwargs: dict[str, Any]) -> Collective | None:
    """None unless this is an all-reduce or a reduce-scatter that `run` can do."""
    if calls.operator_of(func).kind is not calls.Kind.COLLECTIVE or "reduce" not in func._opname:
        return None
    call = Collective(func, args, kwargs)
    usual = call.pattern in ("reduce", "scatter") and call.reduction in _COMBINE
    return call if usual and all(map(calls.is_plain, call.sent)) else None


def run(func: OpOverload, call: Collective) -> Any:
    """Does the collective at once, and returns what `func` would have."""
    sent = [torch.cat([each.flatten() for each in call.sent])] if call.sends_pieces else call.sent
    return finish(func, call, [_reduce(call, each) for each in sent])


def finish(func: OpOverload, call: Collective, results: list[Tensor]) -> Any:
    """Puts a collective's results where it would have, and returns what `func` would have."""
    if call.fills_result:
        return results if "coalesced" in func._opname else results[0]
    for target, result in zip(call.received, results, strict=True):
        if result is not target:
            target.detach().copy_(result.view(target.shape))
    work = finished_work(call.received)
    kinds = (str(each.type) for each in func._schema.returns)
    values = [
        {"Tensor": call.received[0], "List[Tensor]": call.received}.get(k, work) for k in kinds
    ]
    return tuple(values) if len(values) > 1 else values[0]


def add_up(rows: Tensor, reduction: int | str) -> Tensor:
    """Combines the rows in pairs, then the results in pairs, and so on. It rounds only once."""
    count, dtype, combine = len(rows), rows.dtype, _COMBINE[reduction]
    # One addition rounds once in any type. Halving is exact, though float16 could overflow first.
    if rows.is_floating_point() and (count > 2 or dtype == torch.float16):
        rows = rows.to(torch.promote_types(dtype, torch.float32))
    while len(rows) > 1:
        half = len(rows) // 2
        pairs = combine(rows[:half], rows[half : 2 * half])
        if len(rows) % 2:
            combine(pairs[0], rows[-1], out=pairs[0])
        rows = pairs
    return (rows[0] / count if reduction in (1, "avg") else rows[0]).to(dtype)


def _reduce(call: Collective, tensor: Tensor) -> Tensor:
    ranks, flat = call.size, tensor.detach().contiguous().view(-1)
    if padding := -len(flat) % ranks:
        flat = functional.pad(flat, (0, padding))
    sizes = [len(flat) // ranks] * ranks
    slices = _functional.wait_tensor(_functional.all_to_all_single(flat, sizes, sizes, call.group))
    total = add_up(slices.view(ranks, sizes[0]), call.reduction)
    if call.pattern == "scatter":
        return total if call.sends_pieces or not call.fills_result else _as_part(total, tensor)
    if tensor.is_contiguous() and not (padding or call.fills_result):  # It saves a copy.
        dist.all_gather_into_tensor(flat, total, _resolve_process_group(call.group))  # type: ignore[arg-type]
        return tensor
    everyones = _functional.all_gather_into_tensor(total, ranks, call.group)
    whole: Tensor = _functional.wait_tensor(everyones)
    return whole[: tensor.numel()].view(tensor.shape)


def _as_part(total: Tensor, whole: Tensor) -> Tensor:
    return total.view(-1, *whole.shape[1:])
