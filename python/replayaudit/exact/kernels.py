"""The arithmetic of the exact self-check, as calls into kernels.c.

Every instruction set gives the same bits. Buffers' addresses are looked up once, when a `Pass` is
made, so that each later call into C is cheap. Trainers mostly use these through check.py.
"""

import os
from collections.abc import Sequence
from dataclasses import dataclass, field
from pathlib import Path
from typing import Any, NamedTuple

import cffi
import numpy as np
import xxhash

from replayaudit.job import Array

#: C parameters: a tile's first row and last plus one, then the matrices' rows and columns.
C_TILE = "int64_t, int64_t, int64_t, int64_t"
C_REQUANTISE = "void *, int, void *, int, int32_t, int32_t, void *, void *, int, void *"

_NAMES = ("portable", "avx2", "avx512")
_ffi = cffi.FFI()
_ffi.cdef(
    """
    typedef struct { void *values, *wide[2], *narrow[3]; } Key;
    typedef struct {
        void *source, *result, *bias, *target, *gate;
        int32_t is_float, shift, low, high, target_shift;
    } Requantise;
    typedef struct {
        Requantise op;
        int64_t rows, columns, is_float;
        void *row_key, *key, *source_key, *right, *left;
        int64_t at, source_at;
    } Reading;
    typedef struct { void *a, *b; int64_t count, at; } Dot;
    int best_instruction_set(void);
    void dots(Dot *, int64_t, void *);"""
    + "".join(
        f"""
        uint64_t sketch_{name}({C_TILE}, void *, int, void *, Key *);
        void read_{name}(Reading *, int64_t, int64_t, int64_t, void *);"""
        for name in _NAMES
    )
)
_library: Any = _ffi.dlopen(str(Path(__file__).with_name("libkernels.so")))
_at: Any = _ffi.from_buffer

#: The instruction sets that this processor has, slowest first.
INSTRUCTION_SETS = _NAMES[: _library.best_instruction_set() + 1]

#: Set in a sketch of a tile that holds something other than integers in range.
MALFORMED = 1 << 63

KEY_BITS = 44

#: The results of a `Reading`, as offsets from its `at`: the sketch; 1 if a value is malformed or a
#: relation fails; and the sum of the squares of a relation's result (0 for an int32 source).
SKETCH, WRONG, ENERGY = range(3)

#: An operand's projections are exact in 64 bits up to this many rows and columns, unless every
#: key is the lowest possible.
MAX_OPERAND_SIDE = 8192

_WORDS = (np.dtype(np.float32), np.dtype(np.int32))


def instruction_set() -> str:
    """Chooses the instruction set for the kernels.

    Returns:
        The fastest of `INSTRUCTION_SETS`, unless REPLAYAUDIT_ISA names another.

    Raises:
        ValueError: If REPLAYAUDIT_ISA names one that this processor lacks.
    """
    name = os.environ.get("REPLAYAUDIT_ISA", INSTRUCTION_SETS[-1])
    if name not in INSTRUCTION_SETS:
        raise ValueError(f"REPLAYAUDIT_ISA is {name!r}; use one of {', '.join(INSTRUCTION_SETS)}")
    return name


def _aligned_copy(values: Array, dtype: type) -> Array:
    """A flat copy that starts on a cache line, so that no vector has to be loaded from two."""
    memory: Array = np.empty(values.size + 32, dtype)
    copy = memory[-memory.ctypes.data % 64 // memory.itemsize :][: values.size]
    copy[:] = values.reshape(-1)
    return copy


class Key:
    """A random vector by which one side of a matrix is multiplied. `draw_key` makes one.

    It can be sliced. It also holds its numbers split into narrower limbs, for vector instructions.

    Args:
        values: Signed 44-bit numbers.

    Attributes:
        arrays: Every array that a kernel reads for this key. Give them to a `KeyGuard`.
    """

    def __init__(self, values: Array) -> None:
        self.values = values = np.ascontiguousarray(values, np.int64)
        wide = [values & 0x3FFFFF, values >> 22]
        doubled = values[: len(values) // 4 * 4].reshape(-1, 4).repeat(2, axis=0)
        narrow = [doubled & 0x7FFF, doubled >> 15 & 0x7FFF, doubled >> 30]
        wide = [_aligned_copy(limb, np.int32) for limb in wide]
        narrow = [_aligned_copy(limb, np.int16) for limb in narrow]
        self.arrays = [values, *wide, *narrow]
        self._limbs = [_at(limb) for limb in wide], [_at(limb) for limb in narrow]
        self.address = _at(values)
        self.native = _ffi.new("Key *", [self.address, *self._limbs])

    def __len__(self) -> int:
        return len(self.values)

    def __getitem__(self, part: slice) -> "Key":
        return Key(self.values[part])


class Keyed:
    """A matrix with the two keys that its sketch is taken with.

    Args:
        matrix: A contiguous float32 or int32 matrix of integers.
        rows: A key that is at least as long as the matrix is high.
        columns: A key that is at least as long as it is wide.

    Raises:
        ValueError: If the matrix has another type, or a key is too short.
    """

    __slots__ = ("arguments", "columns", "matrix", "rows")

    def __init__(self, matrix: Array, rows: Key, columns: Key) -> None:
        height, width = matrix.shape
        self.matrix, self.rows, self.columns = matrix, rows.values[:height], columns
        if matrix.dtype not in _WORDS or height > len(rows.values) or width > len(columns.values):
            raise ValueError("a sketch takes a float32 or int32 matrix that its keys cover")
        is_float = matrix.dtype.kind == "f"
        self.arguments = height, width, _at(matrix), is_float, rows.address, columns.native


class Projections:
    """Buffers for the two exact projections of a matrix.

    Args:
        matrix: A float32 matrix, with sides of at most `MAX_OPERAND_SIDE`.

    Attributes:
        left: `rows @ matrix`.
        right: `matrix @ columns`.

    Raises:
        ValueError: If the matrix has another type, or is too large.
    """

    __slots__ = ("arguments", "left", "right")

    def __init__(self, matrix: Array) -> None:
        if matrix.dtype.kind != "f" or max(matrix.shape) > MAX_OPERAND_SIDE:
            raise ValueError(f"an operand is float32, with sides of at most {MAX_OPERAND_SIDE}")
        self.right = np.zeros(matrix.shape[0], np.int64)
        self.left = np.zeros(matrix.shape[1], np.int64)
        self.arguments = _at(self.right), _at(self.left)


def _addresses(shape: tuple[int, ...], *buffers: Array | None) -> list[Any]:
    for buffer in buffers:
        if buffer is not None and (buffer.shape != shape or buffer.itemsize != 4):
            raise ValueError(f"expected 32-bit values of shape {shape}, got {buffer.shape}")
    return [_ffi.NULL if buffer is None else _at(buffer) for buffer in buffers]


@dataclass(slots=True)
class Requantise:
    """Describes the elementwise step of quantised training, on matrices of integers.

        result = clamp(round((source + bias - target * 2**target_shift) / 2**shift), low, high)

    Halves are rounded up. With suitable arguments it is a ReLU, its derivative, dropout, a residual
    or a plain cast. `source` may be int32, and all other buffers are float32.

    Attributes:
        source: The input, such as a product.
        result: The output, of the same shape.
        shift: The bits to drop, at least 1.
        low: The smallest result.
        high: The largest result.
        bias: One row to add to every row, if any.
        target: A matrix to subtract, if any.
        target_shift: How far to shift `target` to the left.
        gate: If given, the result is 0 wherever this matrix is not positive.
    """

    source: Array
    result: Array
    shift: int
    low: int
    high: int
    bias: Array | None = None
    target: Array | None = None
    target_shift: int = 0
    gate: Array | None = None
    arguments: tuple[Any, ...] = field(init=False)

    def __post_init__(self) -> None:
        shape = self.result.shape
        source, result, target, gate = _addresses(
            shape, self.source, self.result, self.target, self.gate
        )
        self.arguments = (
            *(*shape, source, self.source.dtype.kind == "f", result),
            *(self.shift, self.low, self.high, *_addresses(shape[1:], self.bias)),
            *(target, self.target_shift, gate),
        )


class Reading(NamedTuple):
    """What a `Pass` takes from one matrix. `Check.reader` makes these.

    Attributes:
        of: The matrix to sketch.
        at: Where its results begin.
        into: If given, it gets the matrix's projections.
        op: If given, an operation whose result this matrix is, and which is to be checked.
        source: That operation's source, which is sketched too. It must have the same key for rows.
        source_at: Where the results for `source` begin.
    """

    of: Keyed
    at: int
    into: Projections | None = None
    op: Requantise | None = None
    source: Keyed | None = None
    source_at: int = 0

    def native(self) -> list[Any]:
        """Converts it for kernels.c.

        Returns:
            The fields of the C struct.

        Raises:
            ValueError: If `source` and `of` are not the buffers of `op`.
        """
        height, width, matrix, is_float, row_key, key = self.of.arguments
        op, source_key = [_ffi.NULL, matrix], _ffi.NULL
        if self.op and self.source:
            if self.source.matrix is not self.op.source or self.of.matrix is not self.op.result:
                raise ValueError("give the sketches of this operation's own source and result")
            source, floats, _, shift, low, high, bias, target, up, gate = self.op.arguments[2:]
            op = [source, matrix, bias, target, gate, floats, shift, low, high, up]
            source_key = self.source.columns.native
        into = self.into.arguments if self.into else (_ffi.NULL, _ffi.NULL)
        keys = row_key, key, source_key
        return [op, height, width, is_float, *keys, *into, self.at, self.source_at]


class _Native:
    """An array of C structs. It is kept for many steps, so `intact` checks it for bit flips."""

    def __init__(self, struct: str, fields: list[list[Any]]) -> None:
        self.native, self.count = _ffi.new(f"{struct}[]", fields), len(fields)
        self._bytes = _ffi.buffer(self.native)
        self._digest = xxhash.xxh3_64_intdigest(self._bytes)

    def intact(self) -> bool:
        return xxhash.xxh3_64_intdigest(self._bytes) == self._digest


class Pass(_Native):
    """Readings that one call into C makes together, a few rows of each matrix at a time.

    Args:
        readings: What to take from each matrix.
    """

    def __init__(self, readings: Sequence[Reading]) -> None:
        super().__init__("Reading", [reading.native() for reading in readings])
        self.readings = readings


class Dots(_Native):
    """Inner products that one call into C takes together.

    Args:
        terms: For each, two int64 vectors and the index of its result.

    Raises:
        ValueError: If the two vectors of a term differ in length.
    """

    def __init__(self, terms: Sequence[tuple[Array, Array, int]]) -> None:
        for a, b, _ in terms:
            if len(a) != len(b):
                raise ValueError(f"cannot multiply projections of lengths {len(a)} and {len(b)}")
        super().__init__("Dot", [[_at(a), _at(b), len(a), at] for a, b, at in terms])
        self.terms = terms


class Kernels:
    """All the arithmetic of a check. A fault injector can subclass it, to make that faulty too.

    Args:
        isa: One of `INSTRUCTION_SETS`. By default, `instruction_set()` chooses.
    """

    def __init__(self, isa: str | None = None) -> None:
        isa = isa or instruction_set()
        self._sketch = getattr(_library, f"sketch_{isa}")
        self._read = getattr(_library, f"read_{isa}")

    def sketch(self, keyed: Keyed, tile: slice) -> int:
        """Sketches some rows of a matrix.

        Args:
            keyed: The matrix and its keys.
            tile: The rows.

        Returns:
            Their share of the sketch. Bit 63 is set if they hold anything but integers in range.
        """
        value: int = self._sketch(tile.start, tile.stop, *keyed.arguments)
        return value

    def read(self, what: Pass, tile: slice, results: Array) -> None:
        """Makes all readings of a pass over some rows.

        Args:
            what: The pass.
            tile: The rows. Tiles must come in order, since the one that starts at row 0 clears the
                projections.
            results: A uint64 vector, to which these rows' share of each reading is added.
        """
        self._read(what.native, what.count, tile.start, tile.stop, _at(results))

    def dots(self, what: Dots, results: Array) -> None:
        """Takes inner products modulo the prime.

        Args:
            what: The products to take.
            results: A uint64 vector, in which each is stored.
        """
        _library.dots(what.native, what.count, _at(results))

    def digest(self, record: bytes) -> bytes:
        """Hashes the numbers that a check has recorded.

        Args:
            record: Their bytes.

        Returns:
            A 16-byte fingerprint.
        """
        return xxhash.xxh3_128_digest(record)
