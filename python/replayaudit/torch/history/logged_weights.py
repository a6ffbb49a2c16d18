"""Which of a model's bytes each rank logs, so that every weight is logged once.

A rank's weights fall into *sections*, by the ranks that share them: all under one mesh of FSDP2's,
all under DDP, and all that it has alone. Most jobs have one section. Its *shard* of a section is
those weights end to end, in the type that the step computes with. The replicas that have the same
shard log one *slice* of it each.

Where the step casts its weights, the log's cast is made on the host, by other code. A replay would
otherwise repeat a chip's wrong cast, and match.
"""

from collections import deque
from collections.abc import Callable, Iterator, Sequence
from functools import partial
from typing import Any, NamedTuple

import numpy as np
import torch
import torch.distributed as dist
from torch import Tensor, nn

from replayaudit.digest import digest
from replayaudit.torch import internals
from replayaudit.torch.history import loans
from replayaudit.torch.history.device_reader import DeviceReader
from replayaudit.torch.history.differences import Bytes
from replayaudit.torch.history.loans import Loan
from replayaudit.torch.internals import alone
from replayaudit.torch.state.training import State

OWN_SUMS = (
    "looking back needs the replicas' gradients to be summed by DDP, FSDP2 or HSDP, or by Megatron"
)
#: Differences take a copy of the last step's slice. On a CPU that would be the job's own memory.
MAX_KEPT_BYTES = 8 << 20
_ALIGNMENT_BYTES = 8
#: The types that the host can cast between, as NumPy has them. It lacks bfloat16.
_ON_HOST = {torch.bfloat16: "<u2", torch.float16: "<f2", torch.float32: "<f4", torch.float64: "<f8"}


class Place(NamedTuple):
    """What one rank has of a section."""

    #: The lowest of the ranks that share the section.
    first_rank: int
    shard: int
    shards: int
    slice: int
    slices: int


class Weight(NamedTuple):
    """Its place in the shard of its section."""

    tensor: Callable[[], Tensor]
    dtype: torch.dtype
    section: int
    start: int
    stop: int


class _Piece(NamedTuple):
    """Those of a weight's elements that are in this rank's slices."""

    weight: Weight
    #: None for all of them.
    elements: slice | None
    #: Its type before any cast, and its bytes in the log.
    dtype: torch.dtype
    logged: slice

    def values(self) -> Tensor:
        whole = self.weight.tensor()
        return whole if self.elements is None else whole.reshape(-1)[self.elements]


class LoggedWeights:
    """Raises ValueError, with the reason, for a job whose weights no replayer could have.

    `replicas` are given if a framework sums their gradients itself. They have all the same weights.
    """

    def __init__(self, state: State, replicas: Sequence[int] = ()) -> None:
        self.has_own_sums = bool(replicas)
        groups = [group for module in state.modules for group in internals.fsdp_groups(module)]
        sharded = {id(each.sharded_param): each for g in groups for each in g.fsdp_params}
        self._parameters = list(state.parameters.values())
        #: `peers` share any weight with this rank, which is among them.
        place_of, self.peers = _places(state, groups, replicas)
        self.places = list(dict.fromkeys(place_of[id(w)] for w in state.parameters.values()))
        self.weights: list[Weight] = []
        #: By the `id` of FSDP2's parameter.
        self.of_fsdp: dict[int, Weight] = {}
        #: Those whose gradients go into no sum over replicas.
        self.unshared: list[Tensor] = []
        #: Whether the step computes with the very weights that the optimizer has.
        self.are_uncast = True
        ends = [0] * len(self.places)
        for name, weight in state.parameters.items():
            parameter, place = sharded.get(id(weight)), place_of[id(weight)]
            tensor: Any = partial(alone.padded_shard, parameter) if parameter else None
            tensor = tensor or partial(_own_part, weight)
            if type(internals.local(weight)) not in (Tensor, nn.Parameter):
                raise ValueError(f"looking back does not yet support weights such as {name}")
            cast = parameter and weight.is_floating_point() and parameter.mp_policy.param_dtype
            dtype, section = cast or weight.dtype, self.places.index(place)
            if dtype != weight.dtype and not {dtype, weight.dtype} <= _ON_HOST.keys():
                raise ValueError(f"looking back does not support a cast of weights to {dtype}")
            with internals.unwatched():
                stop = ends[section] + tensor().numel() * dtype.itemsize
            self.weights.append(Weight(tensor, dtype, section, ends[section], stop))
            if parameter:
                self.of_fsdp[id(parameter)] = self.weights[-1]
            if place.shards * place.slices == 1:
                self.unshared.append(weight)
            self.are_uncast &= dtype == weight.dtype
            ends[section] = _aligned(stop)
        #: A rank logs its slices end to end. This is where each section's is, and all their bytes.
        self.columns, self.slice_bytes = list[slice](), 0
        for end, place in zip(ends, self.places, strict=True):
            start = self.slice_bytes
            self.slice_bytes += _aligned(-(-end // place.slices))
            self.columns.append(slice(start, self.slice_bytes))
        self._pieces = list(self._cut_up())
        #: The most that any section has.
        self.shards = max((each.shards for each in self.places), default=1)
        self.slices = max((each.slices for each in self.places), default=1)
        narrow = sum(w.stop - w.start for w in self.weights if w.dtype.itemsize <= 2)
        #: The bytes that most of its weights have.
        self.width = 2 if 2 * narrow > sum(ends) else 4
        #: The same, or 0 if the job logs them as they are.
        is_large = state.device.type == "cpu" and self.slice_bytes > MAX_KEPT_BYTES
        self.packed_width = 0 if is_large else self.width
        forms = [f"{w.dtype} {w.section} {w.stop}" for w in self.weights]
        #: Is the same on all peers, and in a replayer that has built the same model.
        self.layout = digest(*forms, *(f"{p.shards} {p.slices}" for p in self.places)).hex()

    def is_shard_of(self, places: list[Place]) -> bool:
        """Whether a rank with those places has the same part of every weight as this one."""
        return same_shards(self.places, places)

    def replicated_gradients(self) -> list[list[Tensor]]:
        """By section: the gradients that other ranks have too, once they are summed."""
        found: list[list[Tensor]] = [[] for _ in self.places]
        for weight, own in zip(self.weights, self._parameters, strict=True):
            if own.grad is not None and self.places[weight.section].slices > 1:
                found[weight.section].append(own.grad)
        return found

    def lend(self, reader: DeviceReader) -> Loan:
        """This rank's slices as they are now, uncast."""
        with internals.unwatched(), torch.no_grad():
            return Loan([each.values() for each in self._pieces], reader)

    def as_logged(self, loan: Loan) -> Iterator[Bytes]:
        """Casts what `lend` gave, and lays it out, a piece at a time. Any thread may call it."""
        rest = deque(self._pieces)
        for start in range(0, self.slice_bytes, loans.PIECE_BYTES):
            stop = min(start + loans.PIECE_BYTES, self.slice_bytes)
            logged = np.zeros(stop - start, np.uint8)
            while rest and (piece := rest[0]).logged.start < stop:
                room = logged[max(0, piece.logged.start - start) : piece.logged.stop - start]
                if (dtype := piece.weight.dtype) is piece.dtype:
                    loan.read_into(room)
                else:
                    size_bytes = len(room) // dtype.itemsize * piece.dtype.itemsize
                    loan.read_into(uncast := np.empty(size_bytes, np.uint8))
                    room[:] = _cast(uncast, piece.dtype, dtype)
                if piece.logged.stop > stop:
                    break
                rest.popleft()
            yield logged

    def load(self, shards: list[Tensor]) -> None:
        """Gives this rank's weights the values in these bytes, which are by section."""
        with internals.unwatched(), torch.no_grad():
            for tensor, dtype, section, start, stop in self.weights:
                (own := tensor()).copy_(shards[section][start:stop].view(dtype).view(own.shape))

    def _cut_up(self) -> Iterator[_Piece]:
        for weight, own in zip(self.weights, self._parameters, strict=True):
            columns, width, dtype = self.columns[weight.section], weight.dtype.itemsize, own.dtype
            size = columns.stop - columns.start
            first = self.places[weight.section].slice * size
            low, high = max(weight.start, first), min(weight.stop, first + size)
            if low < high:
                elements = slice((low - weight.start) // width, (high - weight.start) // width)
                logged = slice(columns.start + low - first, columns.start + high - first)
                is_all = (low, high) == (weight.start, weight.stop)
                yield _Piece(weight, None if is_all else elements, dtype, logged)


def _cast(data: Bytes, source: torch.dtype, target: torch.dtype) -> Bytes:
    """Rounds to the nearest, and ties to even, as PyTorch does. A NaN may get other bits."""
    if source == target:
        return data
    values = data.view(_ON_HOST[source])
    if source is torch.bfloat16:
        values = (values.astype("<u4") << 16).view("<f4")
    with np.errstate(all="ignore"):
        if target.itemsize == 2:  # PyTorch too goes by way of float32.
            values = values.astype("<f4", copy=False)
        if target is torch.bfloat16:
            bits = values.view("<u4")
            values = (bits + 0x7FFF + (bits >> 16 & 1)) >> 16
        return values.astype(_ON_HOST[target]).view(np.uint8)


def same_shards(places: list[Place], others: list[Place]) -> bool:
    return [each[:2] for each in places] == [each[:2] for each in others]


def _own_part(weight: Tensor) -> Tensor:
    return internals.local(weight).detach()


def _places(
    state: State, groups: list[Any], given: Sequence[int]
) -> tuple[dict[int, Place], frozenset[int]]:
    """This rank's place by the `id` of each weight, and its peers."""
    if any(map(alone.gathers_in_two_ways, groups)):
        raise ValueError("looking back needs reshard_after_forward to be True or False")
    rank, replicas = dist.get_rank(), list(given) or state.replica_ranks
    own = Place(rank, 0, 1, 0, 1)
    copied = Place(min(replicas), 0, 1, replicas.index(rank), len(replicas))
    sharers = {own: [rank], copied: replicas}
    replicated = set(map(id, (state.parameters if given else state.replicated()).values()))
    place_of = {id(w): copied if id(w) in replicated else own for w in state.parameters.values()}
    names = "shard_mesh_rank", "shard_mesh_size", "replicate_mesh_rank", "replicate_mesh_size"
    for group in groups:
        ranks = group.mesh_info.mesh.mesh.flatten().tolist()
        numbers = (getattr(group.mesh_info, name, int(name.endswith("size"))) for name in names)
        sharers[place := Place(min(ranks), *numbers)] = ranks
        place_of |= {id(each.sharded_param): place for each in group.fsdp_params}
    used = {place: sharers[place] for place in (own, *set(place_of.values()))}
    peers = max(map(frozenset, used.values()), key=len)
    if any(len(r) != p.shards * p.slices or not peers.issuperset(r) for p, r in used.items()):
        raise ValueError("looking back does not yet support the way that this job shares weights")
    return place_of, peers


def _aligned(size_bytes: int) -> int:
    return size_bytes + -size_bytes % _ALIGNMENT_BYTES
