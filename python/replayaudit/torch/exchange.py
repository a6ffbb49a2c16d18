"""What a collective takes and gives, and the checks that all ranks together can make of it."""

from collections import Counter
from collections.abc import Sequence
from dataclasses import dataclass, field
from typing import Any

import torch
import torch.distributed as dist
from torch import Tensor
from torch._ops import OpOverload
from torch.distributed.distributed_c10d import _resolve_process_group

from replayaudit.digest import draw
from replayaudit.torch.folds import TILE, Size, fold
from replayaudit.torch.fusing import fused
from replayaudit.torch.prints import Print, fingerprint, tensors_in, unwatched

NAMESPACES = {"c10d", "_c10d_functional", "_dtensor"}
#: They move no values.
IDLE = {"barrier", "monitored_barrier_", "check_for_nan", "mesh_get_process_group"}
IDLE |= {"wait_tensor", "wait_tensors", "_wrap_tensor_autograd"}

_RESULT = -1
#: Each operator's pattern, the argument that it sends, and the one that it fills.
_OPERATORS: dict[str, tuple[str, int | None, int | None]] = {
    name: shape
    for names, shape in {
        "allreduce_ allreduce_coalesced_ all_reduce_ all_reduce_coalesced_": ("reduce", 0, 0),
        "all_reduce all_reduce_coalesced": ("reduce", 0, _RESULT),
        "reduce_scatter_ _reduce_scatter_base_ reduce_scatter_tensor_coalesced_": ("scatter", 1, 0),
        "reduce_scatter_tensor reduce_scatter_tensor_coalesced": ("scatter", 0, _RESULT),
        "allgather_ _allgather_base_ allgather_into_tensor_coalesced_": ("gather", 1, 0),
        "all_gather_into_tensor all_gather_into_tensor_coalesced": ("gather", 0, _RESULT),
        "broadcast_": ("broadcast", 0, 0),
        "broadcast": ("broadcast", 0, _RESULT),
        "send": ("pass", 0, None),
        "recv_": ("pass", None, 0),
        "scatter_ gather_ alltoall_ alltoall_base_": ("other", 1, 0),
        "all_to_all_single shard_dim_alltoall": ("other", 0, _RESULT),
    }.items()
    for name in names.split()
}
_SUM, _AVERAGE = 0, 1
_BUCKETS = 4096
#: The most rows that are added up in float32.
_CHUNK_ROWS = {"cpu": TILE, "cuda": 4096}


def filled_by(func: OpOverload, args: Sequence[Any]) -> list[Tensor]:
    """What one of c10d's operators writes. Their schemas do not say."""
    target = _OPERATORS.get(func._opname, ("", 0, 0))[2]
    writes = func.namespace == "c10d" and func._opname not in IDLE and target is not None
    return list(tensors_in(args[target or 0])) if writes else []


class Collective:
    """One call of a collective, on one rank."""

    def __init__(self, func: OpOverload, args: Sequence[Any], kwargs: dict[str, Any]) -> None:
        if func._opname not in _OPERATORS:
            raise NotImplementedError(f"replayaudit cannot follow {func}; see docs/pytorch.md")
        self.pattern, source, self._target = _OPERATORS[func._opname]
        named = dict(zip((a.name for a in func._schema.arguments), args, strict=False)) | kwargs
        group: Any = named.get("process_group", named.get("group_name"))
        if isinstance(group, torch.ScriptObject):
            group = dist.ProcessGroup.unbox(group)
        elif isinstance(group, str):
            group = _group(group)
        self.process_group = group
        self.group: str = group.group_name
        self.size, self.index = group.size(), group.rank()
        if self.pattern == "pass":  # only its two ends take part
            self.group += f" {named.get('src', self.index)} {named.get('dst', self.index)}"
        self.functional = func.namespace != "c10d"
        if self.pattern == "broadcast" and self.index != named.get("root_rank", named.get("src")):
            source = None
        self.sent = [] if source is None else list(tensors_in(args[source]))
        self.received: list[Tensor] = []
        self._args = args
        reduction: Any = named.get("reduce_op")
        reduction = reduction.op() if hasattr(reduction, "op") else reduction
        root = named.get("root_rank", named.get("src"))
        #: All that it does, beside its tensors.
        self.manner = f"{func} {reduction} {root} {self.size}"
        #: What undoes an average. None unless this is a floating-point sum.
        self.scale = {_SUM: 1, "sum": 1, _AVERAGE: self.size, "avg": self.size}.get(reduction)
        if not all(tensor.is_floating_point() for tensor in self.sent):
            self.scale = None

    def started(self, result: Any) -> None:
        if self._target is not None:
            filled = result if self._target == _RESULT else self._args[self._target]
            self.received = list(tensors_in(filled))


@dataclass(slots=True)
class Balance:
    """Prints with weights, chosen so that all ranks' terms cancel if every copy is exact."""

    prints: list[Print]
    weights: list[int]
    groups: list[str] = field(default_factory=list)  #: the terms cancel within each, too

    def add(self, prints: Sequence[Print], weight: int, group: str = "") -> None:
        self.prints += prints
        self.weights += [weight] * len(prints)
        self.groups += [group] * len(prints)

    def sent(self, call: Collective, prints: Sequence[Print]) -> None:
        if call.pattern in ("broadcast", "pass", "gather"):
            self.add(prints, -call.size if call.pattern == "broadcast" else -1, call.group)

    def received(self, call: Collective, prints: Sequence[Print]) -> None:
        if call.pattern in ("broadcast", "pass"):
            self.add(prints, 1, call.group)
        elif call.pattern in ("reduce", "gather"):  # all should have the same
            self.add(prints, 1 if call.index else 1 - call.size, call.group)
        if call.pattern == "gather" and len(call.received) > len(call.sent):
            self.add(prints[call.index :: call.size], 1, call.group)
        elif call.pattern == "gather":
            with unwatched():
                own = [each.reshape(call.size, -1)[call.index] for each in call.received]
            self.add([fingerprint(piece) for piece in own], 1, call.group)

    def total(self) -> int:
        return sum(self.by_group().values())

    def by_group(self) -> Counter[str]:
        totals = Counter[str]()
        for each, weight, group in zip(self.prints, self.weights, self.groups, strict=True):
            totals[group] += draw(int(each)) * weight
        return totals


class Sums:
    """Checks that what the reducing collectives gave is the sum of what they took.

    Element i of every tensor goes into bucket i mod 4096. The bound on a bucket is the worst that
    rounding can do, so it never fails a right sum, and sees only errors that are large.
    """

    def __init__(self, device: torch.device) -> None:
        with unwatched():
            self._blank = torch.zeros(2, _BUCKETS, dtype=torch.float64, device=device)
        self._books: dict[str, Tensor] = {}  # by group

    def sent(self, call: Collective) -> None:
        if not self._covers(call):
            return
        split = call.size if call.pattern == "scatter" else 1
        with unwatched():
            if call.group not in self._books:
                self._books[call.group] = torch.zeros_like(self._blank)
            books = self._books[call.group]
            for tensor in call.sent:
                total, size = _fold(tensor.detach().reshape(split, -1))
                # The collective rounds once for each rank, and the two folds once for each row.
                limits, terms = torch.finfo(tensor.dtype), tensor.numel() // _BUCKETS + split
                rows = min(terms, _CHUNK_ROWS[tensor.device.type])
                rounding = (call.size + 1) * limits.eps + 2 * rows * torch.finfo(torch.float32).eps
                bound = size * rounding + terms * call.size * limits.tiny
                books[0] += total
                books[1] += bound.where(size * call.size < limits.max / 2, torch.inf)

    def received(self, call: Collective) -> None:
        if self._covers(call) and call.scale:
            with unwatched():
                for tensor in call.received:
                    own = tensor.detach().reshape(1, -1)
                    if call.pattern == "reduce":  # `Balance` shows that all got the same
                        share = -(-tensor.numel() // (_BUCKETS * call.size)) * _BUCKETS
                        own = own[:, call.index * share :][:, :share]
                    self._books[call.group][0] -= _fold(own)[0] * call.scale

    def wrong(self) -> Print:
        """A collective. On a GPU it does not wait."""
        with unwatched():
            return _unbalanced(sum(self._books.values(), self._blank.clone()), None)

    def wrong_in_own_groups(self) -> bool:
        """A collective, for an inquest."""
        with unwatched():
            books = sorted(self._books.items())  # so that no two groups wait for each other
            return bool(sum(_unbalanced(each.clone(), _group(name)) for name, each in books))

    def _covers(self, call: Collective) -> bool:
        # Lists of as many tensors as ranks could be pieces of one sum, or several sums.
        unclear = call.pattern == "scatter" and len(call.sent) >= call.size
        here = all(each.device == self._blank.device for each in call.sent)
        return bool(call.scale) and here and not unclear


def _group(name: str) -> dist.ProcessGroup:
    return _resolve_process_group(name)  # type: ignore[arg-type]


def _unbalanced(books: Tensor, group: dist.ProcessGroup | None) -> Tensor:
    dist.all_reduce(books, group=group)
    excess, bound = books
    return torch.sum(bound.isfinite() & ~(excess.abs() <= bound))


def _fold(pieces: Tensor) -> Tensor:
    """Each bucket's sum over all pieces, and the sum of its absolute values."""
    folded = pieces.new_zeros(2, _BUCKETS, dtype=torch.float64)
    tiled = pieces.shape[1] - pieces.shape[1] % (TILE * _BUCKETS)
    if tiled and pieces.dtype != torch.float64:
        matrices = pieces[:, :tiled].unflatten(1, (-1, _BUCKETS)).mT
        both = fold(matrices, pieces.new_ones(TILE, dtype=torch.float32), Size.MAGNITUDE)
        folded += torch.stack(fused(_total, *both))
        pieces = pieces[:, tiled:]
    rows = pieces.shape[1] // _BUCKETS
    body = pieces[:, : rows * _BUCKETS].unflatten(1, (rows, _BUCKETS))
    most = _CHUNK_ROWS[pieces.device.type]
    # Small pieces go together, and large ones in parts, so that no chunk has too many rows.
    groups = body.split(max(1, most // max(1, rows)))
    chunks = [chunk for group in groups for chunk in group.split(most, 1)]
    for chunk in (*chunks, *pieces[:, None, rows * _BUCKETS :].split(most)):
        wide = chunk.to(torch.promote_types(chunk.dtype, torch.float32))
        folded[0, : chunk.shape[2]] += wide.sum((0, 1))
        folded[1, : chunk.shape[2]] += wide.abs().sum((0, 1))
    return folded


def _total(*folds: Tensor) -> list[Tensor]:
    return [each.mT.double().sum((0, 1)) for each in folds]
