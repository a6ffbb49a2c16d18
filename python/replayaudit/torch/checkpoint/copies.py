"""Decides which rank writes which tensor, with one message whose size does not grow with the job.

A *copy* of a tensor is a set of ranks that together hold all of it once: one rank for a plain
tensor, or the ranks that a DTensor is sharded over. If all copies of a name hold the same values,
one of them writes it, under that name. If not, as with each rank's own experts or its shard of a
flat buffer, every rank writes what it holds under `rank.N.NAME`.
"""

import functools
import json
from collections.abc import Callable, Collection
from typing import Any, NamedTuple

import numpy as np
from torch import Tensor
from torch.distributed.tensor import DTensor
from torch.utils.weak import WeakIdKeyDictionary

from replayaudit.digest import draw  # a hash of its arguments, as a number below PRIME
from replayaudit.group.side_channel import SideChannel
from replayaudit.job import PRIME, Array

_MAX_RANKS = 1 << 24
#: It is not an attribute of each mesh, since it would then be pickled with every DTensor.
_chunks_by_mesh = WeakIdKeyDictionary()


class Chunk(NamedTuple):
    """The part of a tensor that this rank holds."""

    whole: list[int]  #: the shape of all of the tensor
    offsets: list[int]
    sizes: list[int]
    first_rank: int  #: of the copy that it belongs to


class Plan(NamedTuple):
    """Who writes what. It is the same on every rank."""

    #: The dtype and shape of each tensor whose copies are all equal, across the whole job.
    shared: dict[str, tuple[str, list[int]]]
    #: For each of those, the first rank of the copy that is written.
    first_ranks: dict[str, int]

    def writer_of(self, name: str, chunk: Chunk, rank: int) -> int:
        """The rank that writes a chunk which `rank` holds."""
        return rank - chunk.first_rank + self.first_ranks.get(name, chunk.first_rank)


def chunks_of(tensors: dict[str, Tensor], rank: int) -> dict[str, Chunk]:
    """Says which part of each tensor this rank holds."""
    chunks = {}
    for name, tensor in tensors.items():
        shape = list(tensor.shape)
        if not isinstance(tensor, DTensor):
            chunks[name] = Chunk(shape, [0] * len(shape), shape, rank)
            continue
        mesh = tensor.device_mesh
        # The answer is worked out once, as the job starts or resumes. That is faster, and safer:
        # the mesh keeps its ranks in a tensor, and the audit would not notice a later flip in it.
        known = _chunks_by_mesh.setdefault(mesh, {})
        if (key := (tensor.placements, tensor.shape)) not in known:
            part = tensor.__create_chunk_list__()[0]
            places = zip(tensor.placements, mesh.get_coordinate() or (), strict=True)
            first = tuple(at if p.is_replicate() or p.is_partial() else 0 for p, at in places)
            known[key] = Chunk(shape, list(part.offsets), list(part.sizes), int(mesh.mesh[first]))
        chunks[name] = known[key]
    return chunks


def plan_writers(
    side_channel: SideChannel,
    chunks: dict[str, Chunk],
    dtypes: dict[str, str],
    fingerprints: dict[str, int],
    avoided: Collection[int],
    then: Callable[[Plan], object],
) -> None:
    """Finds the tensors whose copies are all equal, and picks their writers. All ranks call it.

    The next round gives the plan to `then`.

    For a tensor that is not in `fingerprints`, any copy will do. A copy whose first rank is
    `avoided` is chosen only if all are.

    Copies are compared without listing them. A copy's value is the sum of a hash of each of its
    chunks, and each copy gets a random weight. The plain mean of the values equals their weighted
    mean only if all are equal, except with probability 2^-61. That takes four sums.
    """
    rank, table = side_channel.rank, []
    weight_of = functools.cache(functools.partial(draw, "copy"))
    for name, chunk in chunks.items():
        first, weight = int(rank == chunk.first_rank), weight_of(chunk.first_rank)
        if name in fingerprints:
            # The hash includes the rank's offset in its copy. So equal copies have equally spaced
            # ranks, and a rank can work out which rank of another copy holds its chunk.
            value = draw(
                f"{dtypes[name]} {chunk[:3]} {rank - chunk.first_rank} {fingerprints[name]}"
            )
        else:
            value = first * draw(f"{dtypes[name]} {chunk.whole}")
        # Each copy gets a pseudo-random priority, and the lowest writes. That spreads the writing
        # over the copies. Scalars are all left to the first.
        priority = (
            draw(f"{name} {chunk.first_rank}") // _MAX_RANKS
            if chunk.whole and name in fingerprints
            else 0
        )
        priority += (chunk.first_rank in avoided) * (PRIME // _MAX_RANKS + 1)
        sums = value, value * weight % PRIME, first, first * weight
        table.append((*sums, priority * _MAX_RANKS + chunk.first_rank))
    kinds = {name: (dtypes[name], chunk.whole) for name, chunk in chunks.items()}
    mine = _encode(kinds, np.array(table, np.int64))
    side_channel.shared.later(mine, _merge, lambda merged: then(_plan_from(*_decode(merged))))


def _plan_from(header: bytes, totals: Array) -> Plan:
    plan = Plan({}, {})
    for (name, (dtype, shape)), row in zip(
        json.loads(header).items(), totals.tolist(), strict=True
    ):
        values, weighted_values, count, weights, priority = row
        if (values * weights - weighted_values * count) % PRIME == 0:
            plan.shared[name], plan.first_ranks[name] = (dtype, shape), priority % _MAX_RANKS
    return plan


def _merge(messages: list[bytes]) -> bytes:
    """Adds each name's sums, and keeps its lowest priority."""
    if len(messages) == 1:
        return messages[0]
    decoded = list(map(_decode, messages))
    headers = {header: json.loads(header) for header in dict(decoded)}  # most are the same
    kinds = {name: kind for each in headers.values() for name, kind in each.items()}
    row_of = {name: row for row, name in enumerate(kinds)}
    total = np.tile(np.array([0, 0, 0, 0, np.iinfo(np.int64).max]), (len(kinds), 1))
    for header, table in decoded:
        rows = [row_of[name] for name in headers[header]]
        total[rows, :4] = (total[rows, :4] + table[:, :4]) % PRIME
        total[rows, 4] = np.minimum(total[rows, 4], table[:, 4])
    return _encode(kinds, total)


def _encode(kinds: dict[str, Any], table: Array) -> bytes:
    """A line of JSON with each name's dtype and shape, and a row of five numbers for each."""
    return json.dumps(kinds).encode() + b"\n" + table.tobytes()


def _decode(message: bytes) -> tuple[bytes, Array]:
    header, _, table = message.partition(b"\n")
    return header, np.frombuffer(table, np.int64).reshape(-1, 5)
