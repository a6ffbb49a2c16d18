"""The self-check's arithmetic, as calls into kernels.c. Every instruction set gives the same bits.

A `Pass` finds its buffers' addresses once, and one call then reads them all.
"""

import os
from collections.abc import Sequence
from dataclasses import dataclass, field
from pathlib import Path
from time import perf_counter
from typing import Any, NamedTuple

import cffi
import numpy as np
import xxhash

from replayaudit.exact.stopwatch import audit_time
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
    """The fastest that this processor has, unless REPLAYAUDIT_ISA names another."""
    name = os.environ.get("REPLAYAUDIT_ISA", INSTRUCTION_SETS[-1])
    if name not in INSTRUCTION_SETS:
        raise ValueError(f"REPLAYAUDIT_ISA is {name!r}; use one of {', '.join(INSTRUCTION_SETS)}")
    return name


def _on_a_line(values: Array, dtype: type) -> Array:
    """A flat copy that starts on a cache line, so that no vector has to be loaded from two."""
    memory: Array = np.empty(values.size + 32, dtype)
    copy = memory[-memory.ctypes.data % 64 // memory.itemsize :][: values.size]
    copy[:] = values.reshape(-1)
    return copy


class Key:
    """A vector of signed 44-bit numbers, also split into limbs that vector multipliers take."""

    def __init__(self, values: Array) -> None:
        self.values = values = np.ascontiguousarray(values, np.int64)
        wide = [values & 0x3FFFFF, values >> 22]
        doubled = values[: len(values) // 4 * 4].reshape(-1, 4).repeat(2, axis=0)
        narrow = [doubled & 0x7FFF, doubled >> 15 & 0x7FFF, doubled >> 30]
        wide = [_on_a_line(limb, np.int32) for limb in wide]
        narrow = [_on_a_line(limb, np.int16) for limb in narrow]
        #: Every array that a kernel reads as this key, for a `KeyGuard`.
        self.arrays = [values, *wide, *narrow]
        self._limbs = [_at(limb) for limb in wide], [_at(limb) for limb in narrow]
        self.address = _at(values)
        self.native = _ffi.new("Key *", [self.address, *self._limbs])

    def __len__(self) -> int:
        return len(self.values)

    def __getitem__(self, part: slice) -> "Key":
        return Key(self.values[part])


class Keyed:
    """A matrix of float32 or int32, with a key for its rows and another for its columns."""

    __slots__ = ("arguments", "columns", "matrix", "rows")

    def __init__(self, matrix: Array, rows: Key, columns: Key) -> None:
        height, width = matrix.shape
        self.matrix, self.rows, self.columns = matrix, rows.values[:height], columns
        if matrix.dtype not in _WORDS or height > len(rows.values) or width > len(columns.values):
            raise ValueError("a sketch takes a float32 or int32 matrix that its keys cover")
        is_float = matrix.dtype.kind == "f"
        self.arguments = height, width, _at(matrix), is_float, rows.address, columns.native


class Projections:
    """`matrix @ columns` and `rows @ matrix`, exactly."""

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
    """The elementwise step of quantised training, on matrices of integers:

        result = clamp(round((source + bias - target * 2**target_shift) / 2**shift), low, high)

    with halves rounded up, and zero wherever `gate` is not positive. `source` may be int32; the
    others are float32. It stands for a ReLU, its derivative, dropout, a residual or a plain cast.
    """

    source: Array
    result: Array
    shift: int  #: at least 1
    low: int
    high: int
    bias: Array | None = None  #: one row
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
    """What a `Pass` takes from one matrix: its sketch, and its projections if `into` is given.

    With an `op` whose result is this matrix, it also checks that relation and sketches `source`.
    The two must have the same key for rows.
    """

    of: Keyed
    at: int  #: where its results begin
    into: Projections | None = None
    op: Requantise | None = None
    source: Keyed | None = None
    source_at: int = 0

    def native(self) -> list[Any]:
        """The fields of the C struct."""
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
    """An array of C structs. It may be kept for many steps, so it can tell if it has changed."""

    def __init__(self, struct: str, fields: list[list[Any]]) -> None:
        self.native, self.count = _ffi.new(f"{struct}[]", fields), len(fields)
        self._bytes = _ffi.buffer(self.native)
        self._digest = xxhash.xxh3_64_intdigest(self._bytes)

    def intact(self) -> bool:
        return xxhash.xxh3_64_intdigest(self._bytes) == self._digest


class Pass(_Native):
    """Readings that one call makes together, a few rows of each matrix at a time."""

    def __init__(self, readings: Sequence[Reading]) -> None:
        super().__init__("Reading", [reading.native() for reading in readings])
        self.readings = readings


class Dots(_Native):
    """Inner products that one call makes: two int64 vectors each, and where the result goes."""

    def __init__(self, terms: Sequence[tuple[Array, Array, int]]) -> None:
        for a, b, _ in terms:
            if len(a) != len(b):
                raise ValueError(f"projections of {len(a)} and {len(b)} numbers make no product")
        super().__init__("Dot", [[_at(a), _at(b), len(a), at] for a, b, at in terms])
        self.terms = terms


class Kernels:
    """Everything that a check computes. A fault injector can subclass it."""

    def __init__(self, isa: str | None = None) -> None:
        isa = isa or instruction_set()
        self._sketch = getattr(_library, f"sketch_{isa}")
        self._read = getattr(_library, f"read_{isa}")

    def sketch(self, keyed: Keyed, tile: slice) -> int:
        """These rows' share of `rows @ matrix @ columns` modulo the prime; perhaps MALFORMED."""
        began_s = perf_counter()
        value: int = self._sketch(tile.start, tile.stop, *keyed.arguments)
        audit_time.spent_s += perf_counter() - began_s
        return value

    def read(self, what: Pass, tile: slice, results: Array) -> None:
        """Adds these rows' share of every reading to the uint64 `results`, and to the projections.

        Tiles must come in order, as the one that starts at row 0 clears the projections.
        """
        began_s = perf_counter()
        self._read(what.native, what.count, tile.start, tile.stop, _at(results))
        audit_time.spent_s += perf_counter() - began_s

    def dots(self, what: Dots, results: Array) -> None:
        """Stores each inner product, modulo the prime, in the uint64 `results`."""
        _library.dots(what.native, what.count, _at(results))

    def digest(self, record: bytes) -> bytes:
        return xxhash.xxh3_128_digest(record)
