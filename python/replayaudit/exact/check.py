"""Building blocks for checking exact arithmetic. docs/self-check.md has the method and the proof.

A trainer makes one `Check` for each piece of work, and a reader for each buffer. It shows the
readers each tile of rows just after writing it, while the tile is in cache, and then states what
must hold between them:

    check = Check(Kernels())
    a, b = check.operand(x, rows, inner), check.operand(w, inner, columns)
    c = check.sketch(x @ w, rows, columns)
    for reader in a, b, c:
        reader.read(ALL)
    check.product(c, a.left, b.right)
    outcome = check.outcome(c.value)

A reading vouches for a buffer only up to that moment. If the trainer uses the buffer later, read it
`again` after the last use. Do not count on a later product to show a change: rounding can hide it.
"""

import hashlib
import struct
from functools import cache
from typing import Protocol

import numpy as np
import xxhash

from replayaudit.evidence_pb2 import Claim
from replayaudit.exact.kernels import (
    KEY_BITS,
    MALFORMED,
    Kernels,
    Key,
    Keyed,
    Projections,
    Requantise,
    Requantised,
)
from replayaudit.job import PRIME, Array, Outcome

#: The tile that is the whole matrix.
ALL = slice(0, 1 << 62)

#: Three or four tiles of this size fit in a core's second-level cache.
TILE_ELEMENTS = 1 << 16


def draw_key(run_key: bytes, name: str, length: int) -> Key:
    """Keys of different names are independent. A matrix needs independent keys on its two sides."""
    stream = hashlib.shake_128(run_key + name.encode()).digest(8 * length)
    return Key(np.frombuffer(stream, "<i8") >> (64 - KEY_BITS))


@cache
def tiles(rows: int, columns: int) -> tuple[slice, ...]:
    """Cuts a matrix into runs of rows that stay in cache between being written and being read."""
    height = TILE_ELEMENTS // columns
    height = height // 8 * 8 or max(height, 1)  # The kernels take eight rows at a time.
    return tuple(slice(top, min(top + height, rows)) for top in range(0, rows, height))


def checksum(kernels: Kernels, values: Array, rows: Key, columns: Key) -> int:
    """The sketch of a flat array, laid out in rows as long as `columns` and padded with zeros."""
    values, width = np.ascontiguousarray(values).reshape(-1), len(columns)
    whole, rest = divmod(len(values), width)
    if values.dtype != np.int32 or whole + (rest > 0) > len(rows):
        raise ValueError(f"a checksum takes up to {len(rows) * width} int32 values")
    total = kernels.sketch(Keyed(values[: whole * width].reshape(whole, width), rows, columns), ALL)
    if rest:
        total += kernels.sketch(Keyed(values[None, -rest:], rows[whole : whole + 1], columns), ALL)
    return total % PRIME


class Reader(Protocol):
    def read(self, tile: slice) -> None:
        """Takes in these rows. Each row must be read exactly once."""


class Sketch(Keyed):
    """`rows @ matrix @ columns` modulo the prime: one number that any error changes."""

    __slots__ = ("_check", "by_tile", "malformed", "row_key", "value")

    def __init__(self, check: "Check", matrix: Array, rows: Key, columns: Key) -> None:
        super().__init__(matrix, rows, columns)
        self._check, self.row_key = check, rows
        self.value, self.malformed = 0, False
        self.by_tile: dict[int, int] = {}  #: each tile's share of `value`, by its first row

    def read(self, tile: slice) -> None:
        self._add(self._check.kernels.sketch(self, tile), tile)

    def _add(self, found: int, tile: slice) -> None:
        if found & MALFORMED:
            self.malformed = True
            self._check.reject(self.matrix[tile])
        self.by_tile[tile.start] = found
        self.value = (self.value + found) % PRIME


class Operand(Sketch):
    """A float32 matrix of 8-bit integers that enters products: its sketch and both projections."""

    __slots__ = ("left", "projections", "right")

    def __init__(self, check: "Check", matrix: Array, rows: Key, columns: Key) -> None:
        super().__init__(check, matrix, rows, columns)
        self.projections = Projections(matrix)
        self.left, self.right = self.projections.left, self.projections.right

    def read(self, tile: slice) -> None:
        if self._check.relations:
            self._add(self._check.kernels.project(self, self.projections, tile), tile)
        else:
            super().read(tile)


class Relation:
    """Checks an elementwise operation, and reads its source and result for their sketches.

    Read its other inputs after it.
    """

    __slots__ = ("_check", "_op", "_result", "_source", "energy")

    def __init__(self, check: "Check", op: Requantise, source: Sketch, result: Sketch) -> None:
        self._check, self._source, self._result = check, source, result
        into = result.projections if isinstance(result, Operand) else None
        self._op = Requantised(op, source, result, into)
        self.energy = 0  #: the sum of the squares of a `Requantise`'s result

    def read(self, tile: slice) -> None:
        source, result = self._source, self._result
        if not self._check.relations:
            result.read(tile)
            source.read(tile)
            return
        energy, of_source, of_result = self._check.kernels.requantised(self._op, tile)
        if energy < 0:
            self._check.reject(source.matrix[tile], result.matrix[tile])
        self.energy += energy
        source._add(of_source, tile)
        result._add(of_result, tile)


class CheckBeforeOverwrite:
    """Holds a buffer to an earlier reading, tile by tile, just before each is overwritten.

    That costs less than `Check.again`, as the write would have to fetch the tile anyway. The tiles
    must be those of the earlier reading. One that was seen already is taken to be overwritten.
    """

    def __init__(self, kernels: Kernels, first: Sketch) -> None:
        self._kernels, self._first, self._unread = kernels, first, dict(first.by_tile)
        self.changed = False

    def read(self, tile: slice) -> None:
        if (expected := self._unread.pop(tile.start, None)) is not None:
            # This is the only chance to tell a changed tile from a slip in its sketch.
            looks = (self._kernels.sketch(self._first, tile) for _ in range(2))
            self.changed |= expected not in looks


class Check:
    """The self-check and the fingerprint of one piece of work.

    Without `relations` it gives the same fingerprint, and checks nothing.
    """

    def __init__(self, kernels: Kernels, relations: bool = True) -> None:
        self.kernels, self.relations = kernels, relations
        self.failed = False
        self._sketches: list[Sketch] = []
        self._recorded: list[int] = []
        self._rereadings: list[tuple[Sketch, Sketch]] = []

    def sketch(self, matrix: Array, rows: Key, columns: Key) -> Sketch:
        self._sketches.append(sketch := Sketch(self, matrix, rows, columns))
        return sketch

    def operand(self, matrix: Array, rows: Key, columns: Key) -> Operand:
        self._sketches.append(operand := Operand(self, matrix, rows, columns))
        return operand

    def again(self, first: Sketch) -> Sketch:
        """A second reader of the same buffer, for after its last use. It must find the same bits.

        `first` may belong to another check. A change fails this one even without `relations`.
        """
        second = self.sketch(first.matrix, first.row_key, first.columns)
        self._rereadings.append((first, second))
        return second

    def requantise(self, op: Requantise, source: Sketch, result: Sketch) -> Relation:
        """The two sketches must have the same key for rows. The relation reads them both."""
        return Relation(self, op, source, result)

    def dot(self, a: Array, b: Array) -> int:
        """The sketch that a product must have, from a projection of each factor."""
        if len(a) != len(b):
            raise ValueError(f"projections of {len(a)} and {len(b)} numbers make no product")
        return self.kernels.dot(a, b)

    def product(self, result: Sketch, a: Array, b: Array) -> None:
        """Freivalds' check."""
        if self.relations:
            self.equal(result.value, self.dot(a, b))

    def equal(self, a: int, b: int) -> None:
        self.require((a - b) % PRIME == 0)

    def require(self, holds: bool) -> None:
        if self.relations and not holds:
            self.failed = True

    def reject(self, *tiles: Array) -> None:
        """For values that a sketch cannot tell apart: two faulty chips must not seem to agree."""
        self.record(*(xxhash.xxh3_64_intdigest(tile.data) for tile in tiles))
        self.require(False)

    def record(self, *words: int) -> None:
        """Adds unsigned 64-bit numbers to the fingerprint."""
        self._recorded += words

    def include(self, other: Outcome) -> None:
        """Makes this outcome cover work that was checked apart."""
        self.record(*struct.unpack("<2Q", other.fingerprint))
        self.failed |= other.checks == Claim.failed

    def outcome(self, checksum: int) -> Outcome:
        for sketch in self._sketches:
            if isinstance(sketch, Operand):
                # A projection that went wrong must not pass for a right one in a later product.
                self.product(sketch, sketch.rows, sketch.right)
                self.product(sketch, sketch.left, sketch.columns.values)
        self.failed |= any(a.value != b.value or b.malformed for a, b in self._rereadings)
        words = [sketch.value for sketch in self._sketches] + self._recorded
        fingerprint = self.kernels.digest(struct.pack(f"<{len(words)}Q", *words))
        passed = Claim.passed if self.relations else Claim.unchecked
        return Outcome(fingerprint, checksum % PRIME, Claim.failed if self.failed else passed)
