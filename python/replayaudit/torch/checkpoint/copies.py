"""Decides which rank writes which tensor, with one message whose size does not grow with the job.

A *copy* of a tensor is a set of ranks that together hold all of it once: one rank for a plain
tensor, or the ranks that a DTensor is sharded over. If all copies of a name hold the same values,
one of them writes it, under that name. If not, as with each rank's own experts or its shard of a
flat buffer, every rank writes what it holds under `rank.N.NAME`.
"""

import json
from typing import Any, NamedTuple

from torch import Tensor
from torch.distributed.tensor import DTensor

from replayaudit.board import Board
from replayaudit.digest import draw
from replayaudit.job import PRIME


class Chunk(NamedTuple):
    """The part of a tensor that this rank holds."""

    whole: list[int]  #: the shape of all of the tensor
    offsets: list[int]
    sizes: list[int]
    copy: int  #: the first rank of its copy


class Plan(NamedTuple):
    #: The dtype and shape of each name whose copies are alike, in all of the job, sorted by name.
    shared: dict[str, tuple[str, list[int]]]
    #: For each of this rank's tensors, the rank that writes it.
    writers: dict[str, int]


def chunks_of(tensors: dict[str, Tensor], rank: int) -> dict[str, Chunk]:
    chunks = {}
    known: dict[Any, Chunk] = {}  # asking a DTensor is slow, and a model has few shapes
    for name, tensor in tensors.items():
        shape = list(tensor.shape)
        if not isinstance(tensor, DTensor):
            chunks[name] = Chunk(shape, [0] * len(shape), shape, rank)
            continue
        key = id(tensor.device_mesh), tensor.placements, tensor.shape
        if key not in known:
            mesh, (part, *_) = tensor.device_mesh, tensor.__create_chunk_list__()
            places = zip(tensor.placements, mesh.get_coordinate() or (), strict=True)
            first = tuple(at if p.is_replicate() or p.is_partial() else 0 for p, at in places)
            known[key] = Chunk(shape, list(part.offsets), list(part.sizes), int(mesh.mesh[first]))
        chunks[name] = known[key]
    return chunks


def agree(
    board: Board, chunks: dict[str, Chunk], dtypes: dict[str, str], prints: dict[str, int]
) -> Plan:
    """A collective. Any copy will do for a tensor that is not in `prints`.

    Copies are compared without listing them. Let a copy's value be the sum of a hash of each of its
    chunks, and give each copy a random weight. The plain mean of the values equals their weighted
    mean only if they are all the same, but for a chance of 2^-61. That takes four sums.
    """
    rank, mine = board.rank, {}
    for name, chunk in chunks.items():
        # With its place in the copy in the hash, alike copies also have their ranks spaced alike.
        facts = f"{dtypes[name]} {chunk[:3]} {rank - chunk.copy} {prints.get(name)}"
        value, weight = draw(facts) if name in prints else 0, draw("copy", chunk.copy)
        first = int(rank == chunk.copy)
        # Large tensors are spread over the copies. Scalars stay together, in one file.
        lot = draw(name, chunk.copy) if chunk.whole and name in prints else 0
        sums = [value, value * weight % PRIME, first, first * weight]
        mine[name] = [sums, [lot, chunk.copy, dtypes[name], chunk.whole]]

    shared, writers = {}, dict.fromkeys(chunks, rank)
    everyones = json.loads(board.meet(json.dumps(mine).encode(), _merge))
    for name, (sums, (_, winner, dtype, shape)) in sorted(everyones.items()):
        values, weighted_values, count, weights = sums
        if (values * weights - weighted_values * count) % PRIME == 0:
            shared[name] = dtype, shape
            if name in chunks:
                writers[name] = rank - chunks[name].copy + winner
    return Plan(shared, writers)


def _merge(messages: list[bytes]) -> bytes:
    """Adds each name's sums, and keeps the copy that drew the lowest lot."""
    if len(messages) == 1:
        return messages[0]
    merged = json.loads(messages[0])
    for message in messages[1:]:
        for name, (sums, entry) in json.loads(message).items():
            if name in merged:
                earlier, rival = merged[name]
                sums = [(a + b) % PRIME for a, b in zip(sums, earlier, strict=True)]
                entry = min(entry, rival)
            merged[name] = sums, entry
    return json.dumps(merged).encode()
