"""The self-check's arithmetic, as calls into kernels.c. Every instruction set gives the same bits.

Nothing here checks shapes or types: `replayaudit.exact` does that once for each matrix.
"""

import os
from dataclasses import dataclass
from pathlib import Path
from typing import Any

import cffi
import numpy as np
import xxhash

from replayaudit.job import Array

_NAMES = ("portable", "avx2", "avx512")
_ffi = cffi.FFI()
_ffi.cdef(
    """
    typedef struct { void *values, *wide[2], *narrow[3]; } Key;
    int best_instruction_set(void);
    uint64_t dot(void *, void *, int64_t);"""
    + "".join(
        f"""
        uint64_t sketch_{name}(void *, int64_t, int64_t, int, void *, Key *);
        uint64_t project_{name}(void *, int64_t, int64_t, void *, Key *, void *, void *);
        int64_t requantised_{name}(void *, int, void *, int64_t, int64_t, int, int32_t, int32_t,
                                   void *, void *, int, void *);
        int64_t descended_{name}(void *, void *, void *, void *, int64_t, int32_t, int, int, int,
                                 int32_t);"""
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


def instruction_set() -> str:
    """The fastest that this processor has, unless REPLAYAUDIT_ISA names another."""
    name = os.environ.get("REPLAYAUDIT_ISA", INSTRUCTION_SETS[-1])
    if name not in INSTRUCTION_SETS:
        raise ValueError(f"REPLAYAUDIT_ISA is {name!r}; use one of {', '.join(INSTRUCTION_SETS)}")
    return name


class Key:
    """A vector of signed 44-bit numbers, also split into limbs that vector multipliers take."""

    def __init__(self, values: Array) -> None:
        self.values = values = np.ascontiguousarray(values, np.int64)
        wide = [values & 0x3FFFFF, values >> 22]
        doubled = values[: len(values) // 4 * 4].reshape(-1, 4).repeat(2, axis=0)
        narrow = [doubled & 0x7FFF, doubled >> 15 & 0x7FFF, doubled >> 30]
        self._limbs = (
            [_at(limb.astype(np.int32)) for limb in wide],
            [_at(limb.astype(np.int16)) for limb in narrow],
        )
        self.native = _ffi.new("Key *", [_at(values), *self._limbs])

    def __len__(self) -> int:
        return len(self.values)

    def __getitem__(self, part: slice) -> "Key":
        return Key(self.values[part])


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

    def arguments(self, tile: slice) -> tuple[Any, ...]:
        """The rows `tile` of this operation, as a C kernel takes them."""
        result = self.result[tile]
        return (
            _at(self.source[tile]),
            self.source.dtype.kind == "f",
            _at(result),
            *result.shape,
            self.shift,
            self.low,
            self.high,
            _ffi.NULL if self.bias is None else _at(self.bias),
            _ffi.NULL if self.target is None else _at(self.target[tile]),
            self.target_shift,
            _ffi.NULL if self.gate is None else _at(self.gate[tile]),
        )


@dataclass(slots=True)
class Descent:
    """Gradient descent with momentum, on int32 matrices:

        step          = round(clamp(gradient, -cap, cap) * 2**up / 2**down)
        next_weights  = clamp(weights - step - momentum + round(momentum / 2**decay), -limit, limit)
        next_momentum = weights - next_weights

    `cap * 2**up` may be at most 2**29, `down` at most 28, and `limit * 2**decay` at most 2**29.
    """

    gradient: Array
    weights: Array
    momentum: Array
    next_weights: Array
    next_momentum: Array
    cap: int
    up: int
    down: int
    decay: int
    limit: int

    def settings(self) -> tuple[int, ...]:
        return self.cap, self.up, self.down, self.decay, self.limit


class Kernels:
    """Everything that a check computes. A fault injector can subclass it."""

    def __init__(self, isa: str | None = None) -> None:
        isa = isa or instruction_set()
        self._sketch = getattr(_library, f"sketch_{isa}")
        self._project = getattr(_library, f"project_{isa}")
        self._requantised = getattr(_library, f"requantised_{isa}")
        self._descended = getattr(_library, f"descended_{isa}")

    def sketch(self, tile: Array, rows: Array, columns: Key) -> int:
        """`rows @ tile @ columns` modulo the prime, perhaps with MALFORMED set."""
        is_float = tile.dtype.kind == "f"
        value: int = self._sketch(_at(tile), *tile.shape, is_float, _at(rows), columns.native)
        return value

    def project(self, tile: Array, rows: Array, columns: Key, right: Array, left: Array) -> int:
        """Sketches 8-bit integers. Sets `right = tile @ columns` and `left += rows @ tile`."""
        value: int = self._project(
            _at(tile), *tile.shape, _at(rows), columns.native, _at(right), _at(left)
        )
        return value

    def dot(self, a: Array, b: Array) -> int:
        """The inner product of two int64 vectors, modulo the prime."""
        value: int = _library.dot(_at(a), _at(b), len(a))
        return value

    def requantised(self, op: Requantise, tile: slice) -> int:
        """-1 if the result is wrong; if not, the sum of its squares (0 for an int32 source)."""
        value: int = self._requantised(*op.arguments(tile))
        return value

    def descended(self, op: Descent, tile: slice) -> int:
        """-1 if the next momentum is wrong or a weight is past its limit; if not, 0."""
        gradient = op.gradient[tile]
        value: int = self._descended(
            _at(gradient),
            _at(op.momentum[tile]),
            _at(op.next_momentum[tile]),
            _at(op.next_weights[tile]),
            gradient.size,
            *op.settings(),
        )
        return value

    def digest(self, record: bytes) -> bytes:
        return xxhash.xxh3_128_digest(record)
