"""Building blocks with which an exact trainer checks its own arithmetic. See docs/integration.md.

The *sketch* of a matrix is `rows @ matrix @ columns` modulo a prime, for two random vectors (the
*keys*). It is one number that almost any error changes. Its two halves, `rows @ matrix` and `matrix
@ columns`, are the *projections*. The sketch of a product must equal the inner product of its
factors' projections (Freivalds' check), which costs far less than the product.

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

Reading a buffer verifies it only up to that moment, so read each after the trainer's last use of
it. Do not count on a later product to show a change: rounding can hide it.
"""

import hashlib
import struct
from collections.abc import Callable, Sequence
from functools import cache
from operator import itemgetter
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

_Picker = Callable[[list[int]], Sequence[int]]


def draw_key(run_key: bytes, name: str, length: int) -> Key:
    """Derives a key for one side of a matrix. Every rank gets the same one.

    Args:
        run_key: `RunFolder.key()`.
        name: Keys of different names are independent. A matrix needs independent keys on its two
            sides.
        length: The number of rows or columns that it must cover.

    Returns:
        The key.
    """
    stream = hashlib.shake_128(run_key + name.encode()).digest(8 * length)
    return Key(np.frombuffer(stream, "<i8") >> (64 - KEY_BITS))


@cache
def tiles(rows: int, columns: int) -> tuple[slice, ...]:
    """Cuts a matrix into runs of rows that stay in cache between being written and being read.

    Args:
        rows: The height of a matrix of 32-bit values.
        columns: Its width.

    Returns:
        Slices that cover its rows, in order.
    """
    height = TILE_ELEMENTS // columns
    height = height // 8 * 8 or max(height, 1)  # The kernels take eight rows at a time.
    return tuple(slice(top, min(top + height, rows)) for top in range(0, rows, height))


def checksum(kernels: Kernels, values: Array, rows: Key, columns: Key) -> int:
    """Takes the sketch of a flat array, as `Job.checksum` needs.

    Args:
        kernels: The arithmetic to use.
        values: int32 values. They are laid out in rows as long as `columns`, and padded with zeros.
        rows: The key for those rows.
        columns: The key for the columns.

    Returns:
        The sketch, which is linear in `values`.

    Raises:
        ValueError: If `values` is not int32, or is longer than the keys cover.
    """
    values, width = np.ascontiguousarray(values).reshape(-1), len(columns)
    whole, rest = divmod(len(values), width)
    if values.dtype != np.int32 or whole + (rest > 0) > len(rows):
        raise ValueError(f"a checksum takes up to {len(rows) * width} int32 values")
    total = kernels.sketch(Keyed(values[: whole * width].reshape(whole, width), rows, columns), ALL)
    if rest:
        total += kernels.sketch(Keyed(values[None, -rest:], rows[whole : whole + 1], columns), ALL)
    return total % PRIME


class Reader(Protocol):
    """Anything that is shown a buffer one tile at a time, while that tile is in cache."""

    def read(self, tile: slice) -> None:
        """Reads some rows. Each row must be read exactly once.

        Args:
            tile: One of `tiles`, or `ALL`.
        """


class RunningSketch:
    """A `Reader` that takes the sketch of one buffer, outside any `Check`.

    Args:
        kernels: The arithmetic to use.
        of: The buffer and its keys.

    Attributes:
        value: The sketch of the rows that have been read.
        malformed: Whether they held anything but integers in range.
    """

    __slots__ = ("_kernels", "_of", "malformed", "value")

    def __init__(self, kernels: Kernels, of: Keyed) -> None:
        self._kernels, self._of, self.value, self.malformed = kernels, of, 0, False

    def read(self, tile: slice) -> None:
        """Adds some rows to `value`.

        Args:
            tile: Rows that have not been read yet.
        """
        found = self._kernels.sketch(self._of, tile)
        self.malformed |= found >= MALFORMED
        # The flag stays in the value, so a malformed buffer never has the sketch of a right one.
        self.value = (self.value + found) % PRIME


class CheckBeforeOverwrite:
    """A `Reader` that checks each tile of a buffer just before the trainer overwrites it.

    That costs less than a pass of its own, since the write would have to fetch the tile anyway.

    Args:
        kernels: The arithmetic to use.
        of: The buffer and its keys.
        by_tile: The sketch that each tile had earlier, by its first row.

    Attributes:
        changed: Whether any tile differed.
    """

    def __init__(self, kernels: Kernels, of: Keyed, by_tile: dict[int, int]) -> None:
        self._kernels, self._of, self._unread = kernels, of, dict(by_tile)
        self.changed = False

    def read(self, tile: slice) -> None:
        """Compares a tile with its earlier sketch, unless it has been compared already.

        Args:
            tile: One of the tiles in `by_tile`.
        """
        expected, sketch = self._unread.pop(tile.start, None), self._kernels.sketch
        if expected is not None and sketch(self._of, tile) != expected:
            # Sketch it again, in case the sketch was wrong and not the tile. Later it is gone.
            self.changed |= sketch(self._of, tile) != expected


class Findings:
    """Collects the results of one piece of work's checks, and turns them into an `Outcome`.

    Args:
        kernels: The arithmetic to use.
        relations: With False the fingerprint is the same, but `require` and `equal` check nothing.

    Attributes:
        failed: Whether any check has failed.
    """

    __slots__ = ("_recorded", "failed", "kernels", "relations")

    def __init__(self, kernels: Kernels, relations: bool = True) -> None:
        self.kernels, self.relations, self.failed = kernels, relations, False
        self._recorded: list[int] = []

    def equal(self, a: int, b: int) -> None:
        """Fails the check unless two sketches are equal, modulo the prime.

        Args:
            a: One sketch.
            b: The other.
        """
        self.require((a - b) % PRIME == 0)

    def require(self, holds: bool) -> None:
        """Fails the check unless a condition holds.

        Args:
            holds: The condition.
        """
        if self.relations and not holds:
            self.failed = True

    def reject(self, buffer: Array) -> None:
        """Fails the check for a buffer with values that are not integers in range.

        A sketch cannot tell such values apart. So their bytes go into the fingerprint, lest two
        faulty chips seem to agree.

        Args:
            buffer: The buffer, which must be contiguous.
        """
        self.record(xxhash.xxh3_64_intdigest(buffer.data))
        self.require(False)

    def record(self, *words: int) -> None:
        """Adds numbers to the fingerprint. A replay must record the same ones, in the same order.

        Args:
            *words: Unsigned 64-bit numbers.
        """
        self._recorded += words

    def include(self, other: Outcome) -> None:
        """Makes the outcome cover other work too, which was checked separately.

        Args:
            other: That work's outcome.
        """
        self._recorded += struct.unpack("<2Q", other.fingerprint)
        self.failed |= other.checks == Claim.failed

    def outcome(self, checksum: int) -> Outcome:
        """Sums up the findings. Call it last.

        Args:
            checksum: The linear checksum of the work's output.

        Returns:
            The outcome to give to the audit.
        """
        words = self._recorded
        fingerprint = self.kernels.digest(struct.pack(f"<{len(words)}Q", *words))
        passed = Claim.passed if self.relations else Claim.unchecked
        return Outcome(fingerprint, checksum % PRIME, Claim.failed if self.failed else passed)


class Sketch(Keyed):
    """A buffer of a `Check`. `Check.sketch` makes one, and `Check.value` gives its sketch.

    Args:
        matrix: As for `Keyed`.
        rows: The key for its rows.
        columns: The key for its columns.
        at: Where its results begin in `Check.found`. Add `SKETCH`, `WRONG` or `ENERGY` to it.
    """

    __slots__ = ("at",)

    def __init__(self, matrix: Array, rows: Key, columns: Key, at: int) -> None:
        super().__init__(matrix, rows, columns)
        self.at = at  #: where its results begin, among those of its check


class Operand(Sketch):
    """A buffer that is a factor of a product. `Check.operand` makes one.

    Args:
        matrix: A float32 matrix of 8-bit integers.
        rows: The key for its rows.
        columns: The key for its columns.
        at: As for `Sketch`.

    Attributes:
        left: `rows @ matrix`, once it has been read.
        right: `matrix @ columns`, likewise.
    """

    __slots__ = ("left", "projections", "right")

    def __init__(self, matrix: Array, rows: Key, columns: Key, at: int) -> None:
        super().__init__(matrix, rows, columns, at)
        self.projections = Projections(matrix)
        self.left, self.right = self.projections.left, self.projections.right


class Relation(NamedTuple):
    """An elementwise operation to check. Pass it to `Check.reader`.

    It reads both buffers, which must have the same key for their rows.

    Attributes:
        op: The operation.
        source: The buffer that is `op.source`.
        result: The buffer that is `op.result`.
    """

    op: Requantise
    source: Sketch
    result: Sketch


class _PassReader(NamedTuple):
    check: "Check"
    what: Pass

    def read(self, tile: slice) -> None:
        self.check.kernels.read(self.what, tile, self.check.results)


def _picker(places: list[int]) -> _Picker:
    """Takes these places from a list. `itemgetter` is the fastest way, but needs two or more."""
    return itemgetter(*places) if len(places) > 1 else lambda found: [found[at] for at in places]


class _Compiled(NamedTuple):
    """What `Check.finish` needs, worked out once."""

    dots: Dots | None
    descriptions: list[Pass | Dots]
    values: _Picker  #: the two sides of every equality
    expected: _Picker
    sketches: _Picker
    wrong: _Picker


class Check:
    """The self-check and the fingerprint of one kind of work. Describe it once, and run it often.

    Describe it with `sketch`, `operand`, `product`, `dot` and `reader`. Run it with `begin`, the
    readers, and `finish`.

    Args:
        kernels: The arithmetic to use.
        relations: With False it gives the same fingerprint, and checks nothing.

    Attributes:
        found: All results of the last run, after `finish`.
    """

    def __init__(self, kernels: Kernels, relations: bool = True) -> None:
        self.kernels, self.relations = kernels, relations
        self._size = 0  # of `results`
        self._sketches: list[Sketch] = []
        self._passes: list[Pass] = []
        self._terms: list[tuple[Array, Array, int]] = []
        self._equalities: list[tuple[int, int]] = []
        self._compiled: _Compiled | None = None

    def sketch(self, matrix: Array, rows: Key, columns: Key) -> Sketch:
        """Adds a buffer, whose sketch goes into the fingerprint.

        Args:
            matrix: A contiguous float32 or int32 matrix of integers. Each run reads this same
                array.
            rows: The key for its rows.
            columns: The key for its columns.

        Returns:
            A handle to pass to `reader`.
        """
        self._sketches.append(sketch := Sketch(matrix, rows, columns, self._reserve(ENERGY + 1)))
        return sketch

    def operand(self, matrix: Array, rows: Key, columns: Key) -> Operand:
        """Like `sketch`, for a factor of a product. It also takes the two projections.

        Args:
            matrix: A float32 matrix of 8-bit integers, with sides of at most `MAX_OPERAND_SIDE`.
            rows: The key for its rows.
            columns: The key for its columns.

        Returns:
            A handle to pass to `reader`, whose `left` and `right` go to `product`.
        """
        self._sketches.append(operand := Operand(matrix, rows, columns, self._reserve(ENERGY + 1)))
        # A projection that went wrong must not pass for a right one in a later product.
        self.product(operand, operand.rows, operand.right)
        self.product(operand, operand.left, columns.values)
        return operand

    def dot(self, a: Array, b: Array) -> int:
        """Has each run take an inner product modulo the prime, for a check of the trainer's own.

        Args:
            a: An int64 vector, such as a projection.
            b: Another, of the same length.

        Returns:
            The index in `found` at which `finish` leaves it.
        """
        self._terms.append((a, b, at := self._reserve(1)))
        return at

    def product(self, result: Sketch, a: Array, b: Array) -> None:
        """Has each run check a matrix product `x @ w`.

        Args:
            result: The product's buffer. It needs the key for rows of `x`, and that for columns of
                `w`.
            a: `x.left`, or `right` if `x` is stored transposed.
            b: `w.right`, or `left` if `w` is stored transposed.
        """
        self._equalities.append((result.at + SKETCH, self.dot(a, b)))

    def reader(self, *items: Sketch | Relation) -> Reader:
        """Groups buffers and relations that are to be read together, in one pass.

        Args:
            *items: Each buffer of the check must be in exactly one reader, alone or in a
                `Relation`.

        Returns:
            The reader, which each run must show all rows.
        """
        self._passes.append(Pass([each for item in items for each in self._readings(item)]))
        return _PassReader(self, self._passes[-1])

    def begin(self) -> None:
        """Starts a run. Then show every reader all its rows, in order, and call `finish`."""
        self.results: Array = np.zeros(self._size, np.uint64)

    def finish(self) -> Findings:
        """Ends a run, and evaluates all its products and relations.

        Returns:
            The findings, to which the trainer may add before it takes their `outcome`.
        """
        self._compiled = compiled = self._compiled or self._compile()
        findings = Findings(self.kernels, self.relations)
        if compiled.dots:
            self.kernels.dots(compiled.dots, self.results)
        self.found: list[int] = self.results.tolist()
        found = self.found
        for each in compiled.descriptions:
            findings.failed |= not each.intact()
        findings.require(compiled.values(found) == compiled.expected(found))
        findings.record(*compiled.sketches(found))
        if any(compiled.wrong(found)):
            for sketch in self._sketches:
                if found[sketch.at + WRONG]:
                    findings.reject(sketch.matrix)
        return findings

    def value(self, sketch: Sketch) -> int:
        """Gives a buffer's sketch. Call it after `finish`.

        Args:
            sketch: A buffer of this check.

        Returns:
            Its sketch in the last run.
        """
        return self.found[sketch.at + SKETCH]

    def _compile(self) -> _Compiled:
        dots = Dots(self._terms) if self.relations and self._terms else None
        return _Compiled(
            dots,
            [*self._passes, dots] if dots else [*self._passes],
            _picker([value for value, _ in self._equalities]),
            _picker([expected for _, expected in self._equalities]),
            _picker([sketch.at + SKETCH for sketch in self._sketches]),
            _picker([sketch.at + WRONG for sketch in self._sketches]),
        )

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
