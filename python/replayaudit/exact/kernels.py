"""The self-check's arithmetic, as calls into kernels.c. Every instruction set gives the same bits.

An operation finds its buffers' addresses once, which makes a call for one tile cheap.
"""

import os
from dataclasses import dataclass, field
from pathlib import Path
from time import perf_counter
from typing import Any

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
    int best_instruction_set(void);
    uint64_t dot(void *, void *, int64_t);"""
    + "".join(
        f"""
        uint64_t sketch_{name}({C_TILE}, void *, int, void *, Key *);
        uint64_t project_{name}({C_TILE}, void *, int, void *, Key *, void *, void *);
        int64_t requantised_{name}(
            {C_TILE}, Requantise *, void *, Key *, Key *, void *, void *, uint64_t *);"""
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


class Requantised:
    """A `Requantise` with the keys of its source and result, which share the one for rows."""

    __slots__ = ("arguments", "found", "into")

    def __init__(
        self, op: Requantise, source: Keyed, result: Keyed, into: Projections | None
    ) -> None:
        if source.matrix is not op.source or result.matrix is not op.result:
            raise ValueError("give the sketches of this operation's own source and result")
        height, width, *fields = op.arguments
        given, is_float, made, shift, low, high, bias, target, target_shift, gate = fields
        native = [given, made, bias, target, gate, is_float, shift, low, high, target_shift]
        self.into, self.found = into, _ffi.new("uint64_t[2]")
        self.arguments = (
            *(height, width, _ffi.new("Requantise *", native), _at(result.rows)),
            *(source.columns.native, result.columns.native),
            *(into.arguments if into else (_ffi.NULL, _ffi.NULL)),
            self.found,
        )


class Kernels:
    """Everything that a check computes. A fault injector can subclass it."""

    def __init__(self, isa: str | None = None) -> None:
        isa = isa or instruction_set()
        self._sketch = getattr(_library, f"sketch_{isa}")
        self._project = getattr(_library, f"project_{isa}")
        self._requantised = getattr(_library, f"requantised_{isa}")

    def sketch(self, keyed: Keyed, tile: slice) -> int:
        """These rows' share of `rows @ matrix @ columns` modulo the prime; perhaps MALFORMED."""
        began_s = perf_counter()
        value: int = self._sketch(tile.start, tile.stop, *keyed.arguments)
        audit_time.spent_s += perf_counter() - began_s
        return value

    def project(self, keyed: Keyed, into: Projections, tile: slice) -> int:
        """The same for 8-bit integers, adding these rows' share of both projections too."""
        began_s = perf_counter()
        value: int = self._project(tile.start, tile.stop, *keyed.arguments, *into.arguments)
        audit_time.spent_s += perf_counter() - began_s
        return value

    def dot(self, a: Array, b: Array) -> int:
        """The inner product of two int64 vectors, modulo the prime."""
        value: int = _library.dot(_at(a), _at(b), len(a))
        return value

    def requantised(self, op: Requantised, tile: slice) -> tuple[int, int, int]:
        """Checks these rows, and sketches and projects them, in one pass where the shape allows.

        Returns the sum of the result's squares (0 for an int32 source), then the sketches of the
        source and the result. The first is -1 if the result is wrong or a value is malformed.
        """
        began_s = perf_counter()
        squares = self._requantised(tile.start, tile.stop, *op.arguments)
        audit_time.spent_s += perf_counter() - began_s
        return squares, op.found[0], op.found[1]

    def digest(self, record: bytes) -> bytes:
        return xxhash.xxh3_128_digest(record)
