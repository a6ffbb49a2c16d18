"""Building blocks for checking exact arithmetic. docs/self-check.md has the method and the proof.

A trainer describes a `Check` once for each kind of work: its buffers, and what must hold between
them. It then runs that check every time that it has done the work, in a few calls into C:

    check = Check(Kernels())
    a, b = check.operand(x, rows, inner), check.operand(w, inner, columns)
    c = check.sketch(y, rows, columns)
    check.product(c, a.left, b.right)
    reader = check.reader(a, b, c)

    np.matmul(x, w, out=y)
    check.begin()
    reader.read(ALL)
    outcome = check.finish().outcome(check.value(c))

A reading vouches for a buffer only up to that moment, so read each after the trainer's last use of
it. Do not count on a later product to show a change: rounding can hide it.
"""

import hashlib
import struct
from collections.abc import Sequence
from functools import cache
from typing import NamedTuple, Protocol

import numpy as np
import xxhash

from replayaudit.evidence_pb2 import Claim
from replayaudit.exact.kernels import (
    ENERGY,
    KEY_BITS,
    MALFORMED,
    SKETCH,
    WRONG,
    Dots,
    Kernels,
    Key,
    Keyed,
    Pass,
    Projections,
    Reading,
    Requantise,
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


class RunningSketch:
    """The sketch of one buffer, outside any `Check`."""

    __slots__ = ("_kernels", "_of", "malformed", "value")

    def __init__(self, kernels: Kernels, of: Keyed) -> None:
        self._kernels, self._of, self.value, self.malformed = kernels, of, 0, False

    def read(self, tile: slice) -> None:
        found = self._kernels.sketch(self._of, tile)
        self.malformed |= found >= MALFORMED
        self.value = (self.value + found % MALFORMED) % PRIME


class CheckBeforeOverwrite:
    """Holds a buffer to an earlier reading, tile by tile, just before each is overwritten.

    That costs less than a pass of its own, as the write would have to fetch the tile anyway.
    `by_tile` has each tile's sketch, by its first row. A tile is only compared the first time.
    """

    def __init__(self, kernels: Kernels, of: Keyed, by_tile: dict[int, int]) -> None:
        self._kernels, self._of, self._unread = kernels, of, dict(by_tile)
        self.changed = False

    def read(self, tile: slice) -> None:
        expected, sketch = self._unread.pop(tile.start, None), self._kernels.sketch
        if expected is not None and sketch(self._of, tile) != expected:
            # This is the only chance to tell a changed tile from a slip in its sketch.
            self.changed |= sketch(self._of, tile) != expected


class Findings:
    """What one piece of work's checks have found: whether any failed, and what to fingerprint.

    Without `relations` it gives the same fingerprint, and `require` checks nothing.
    """

    __slots__ = ("_recorded", "failed", "kernels", "relations")

    def __init__(self, kernels: Kernels, relations: bool = True) -> None:
        self.kernels, self.relations, self.failed = kernels, relations, False
        self._recorded: list[int] = []

    def equal(self, a: int, b: int) -> None:
        self.require((a - b) % PRIME == 0)

    def require(self, holds: bool) -> None:
        if self.relations and not holds:
            self.failed = True

    def reject(self, buffer: Array) -> None:
        """For values that a sketch cannot tell apart: two faulty chips must not seem to agree."""
        self.record(xxhash.xxh3_64_intdigest(buffer.data))
        self.require(False)

    def record(self, *words: int) -> None:
        """Adds unsigned 64-bit numbers to the fingerprint."""
        self._recorded += words

    def include(self, other: Outcome) -> None:
        """Makes this outcome cover work that was checked apart."""
        self._recorded += struct.unpack("<2Q", other.fingerprint)
        self.failed |= other.checks == Claim.failed

    def outcome(self, checksum: int) -> Outcome:
        words = self._recorded
        fingerprint = self.kernels.digest(struct.pack(f"<{len(words)}Q", *words))
        passed = Claim.passed if self.relations else Claim.unchecked
        return Outcome(fingerprint, checksum % PRIME, Claim.failed if self.failed else passed)


class Sketch(Keyed):
    """A buffer in a `Check`, whose sketch is `rows @ matrix @ columns` modulo the prime."""

    __slots__ = ("at",)

    def __init__(self, matrix: Array, rows: Key, columns: Key, at: int) -> None:
        super().__init__(matrix, rows, columns)
        self.at = at  #: where its results begin, among those of its check


class Operand(Sketch):
    """A float32 matrix of 8-bit integers that enters products: its sketch and both projections."""

    __slots__ = ("left", "projections", "right")

    def __init__(self, matrix: Array, rows: Key, columns: Key, at: int) -> None:
        super().__init__(matrix, rows, columns, at)
        self.projections = Projections(matrix)
        self.left, self.right = self.projections.left, self.projections.right


class Relation(NamedTuple):
    """An elementwise operation to check. Its source and result have the same key for rows."""

    op: Requantise
    source: Sketch
    result: Sketch


class _PassReader(NamedTuple):
    check: "Check"
    what: Pass

    def read(self, tile: slice) -> None:
        self.check.kernels.read(self.what, tile, self.check.results)


class Check:
    """The self-check and the fingerprint of one kind of work. Describe it once, and run it often.

    Without `relations` it gives the same fingerprint, and checks nothing.
    """

    def __init__(self, kernels: Kernels, relations: bool = True) -> None:
        self.kernels, self.relations = kernels, relations
        self._size = 0  # of `results`
        self._sketches: list[Sketch] = []
        self._passes: list[Pass] = []
        self._terms: list[tuple[Array, Array, int]] = []
        self._equalities: list[tuple[int, int]] = []
        self._dots: Dots | None = None

    def sketch(self, matrix: Array, rows: Key, columns: Key) -> Sketch:
        self._sketches.append(sketch := Sketch(matrix, rows, columns, self._reserve(ENERGY + 1)))
        return sketch

    def operand(self, matrix: Array, rows: Key, columns: Key) -> Operand:
        self._sketches.append(operand := Operand(matrix, rows, columns, self._reserve(ENERGY + 1)))
        # A projection that went wrong must not pass for a right one in a later product.
        self.product(operand, operand.rows, operand.right)
        self.product(operand, operand.left, columns.values)
        return operand

    def dot(self, a: Array, b: Array) -> int:
        """Asks for an inner product. Returns its place in `found`, where `finish` puts it."""
        self._terms.append((a, b, at := self._reserve(1)))
        return at

    def product(self, result: Sketch, a: Array, b: Array) -> None:
        """Freivalds' check, from a projection of each factor."""
        self._equalities.append((result.at + SKETCH, self.dot(a, b)))

    def reader(self, *items: Sketch | Relation) -> Reader:
        """Reads these buffers, and checks these relations, in one pass."""
        self._passes.append(Pass([each for item in items for each in self._readings(item)]))
        return _PassReader(self, self._passes[-1])

    def begin(self) -> None:
        """Starts a run. Then show every reader all its rows, in order, and call `finish`."""
        self.results: Array = np.zeros(self._size, np.uint64)

    def finish(self) -> Findings:
        findings = Findings(self.kernels, self.relations)
        if self.relations and self._terms:
            self._dots = self._dots or Dots(self._terms)
            self.kernels.dots(self._dots, self.results)
            findings.failed = not self._dots.intact()
        self.found: list[int] = self.results.tolist()
        found = self.found
        findings.failed |= not all(map(Pass.intact, self._passes))
        findings.require(not [a for a, b in self._equalities if found[a] != found[b]])
        findings.record(*[found[sketch.at] for sketch in self._sketches])
        for sketch in self._sketches:
            if found[sketch.at + WRONG]:
                findings.reject(sketch.matrix)
        return findings

    def value(self, sketch: Sketch) -> int:
        """Its sketch, after `finish`."""
        return self.found[sketch.at + SKETCH]

    def _reserve(self, count: int) -> int:
        self._size += count
        return self._size - count

    def _readings(self, item: Sketch | Relation) -> Sequence[Reading]:
        if isinstance(item, Sketch):
            into = item.projections if self.relations and isinstance(item, Operand) else None
            return [Reading(item, item.at, into)]
        op, source, result = item
        [reading] = self._readings(result)
        if not self.relations:
            return [reading, *self._readings(source)]
        return [reading._replace(op=op, source=source, source_at=source.at)]
