"""The exact workload's arithmetic. Every buffer of a step is read and written through `Chip`.

That gives the injector one place at which to see each write and each read.
"""

from collections.abc import Callable, Sequence
from dataclasses import dataclass, field
from pathlib import Path
from typing import Any

import cffi
import numpy as np

from replayaudit.exact import (
    ALL,
    C_REQUANTISE,
    C_TILE,
    INSTRUCTION_SETS,
    Requantise,
    instruction_set,
)
from replayaudit.job import Array

_C_DESCENT = "void *, void *, void *, int32_t, int, int, int, int32_t, void *, void *"

_ffi = cffi.FFI()
_ffi.cdef(
    "".join(
        f"""
        int64_t requantise_{name}({C_TILE}, {C_REQUANTISE}, void *);
        void widen_{name}({C_TILE}, void *, void *);
        int accumulate_{name}({C_TILE}, void *, void *, int, int);
        void descend_{name}({C_TILE}, {_C_DESCENT});
        int adds_up_{name}({C_TILE}, void *, void *, void *);"""
        for name in INSTRUCTION_SETS
    )
)
_library: Any = _ffi.dlopen(str(Path(__file__).with_name("libchip.so")))
_at: Any = _ffi.from_buffer

#: Is called after each write, before anything reads it, with the buffer's name, the buffer and the
#: rows.
Wrote = Callable[[str, Array, slice], None]
#: Is called as each kernel begins, with all that it is about to read.
Reading = Callable[[Sequence[Array]], None]


def allocate(rows: int, columns: int, dtype: type) -> Array:
    """Zeros that start on a cache line, with their pages already faulted in."""
    memory: Array = np.empty(rows * columns + 16, dtype)
    memory.fill(0)
    start = -memory.ctypes.data % 64 // memory.itemsize
    return memory[start : start + rows * columns].reshape(rows, columns)


@dataclass(slots=True)
class Descent:
    """Gradient descent with momentum, on int32 matrices:

        step          = round(clamp(gradient, -cap, cap) * 2**up / 2**down)
        next_weights  = clamp(weights - step - momentum + round(momentum / 2**decay), -limit, limit)
        next_momentum = weights - next_weights

    `cap * 2**up` may be at most 2**29, `down` at most 28, and `limit * 2**decay` at most 2**29.

    The weights are updated in place, and by default so is the momentum. To be able to `undo` that,
    give both a separate `next_momentum`, and `old_tile`, which has room for one tile of weights.
    """

    gradient: Array
    weights: Array
    momentum: Array
    cap: int
    up: int
    down: int
    decay: int
    limit: int
    old_tile: Array | None = None
    next_momentum: Array | None = None
    #: The old weights of the tiles that came out wrong, by their first row.
    saved: dict[int, Array] = field(default_factory=dict)
    arguments: tuple[Any, ...] = field(init=False)

    def __post_init__(self) -> None:
        buffers = map(_at, (self.gradient, self.weights, self.momentum))
        settings = self.cap, self.up, self.down, self.decay, self.limit
        spare = self.old_tile, self.next_momentum
        kept = (_ffi.NULL, _ffi.NULL) if self.old_tile is None else map(_at, spare)
        self.arguments = (*self.gradient.shape, *buffers, *settings, *kept)

    def undo(self) -> None:
        """Brings back the old weights: the sum of the next ones and the next momentum."""
        assert self.next_momentum is not None
        self.weights += self.next_momentum
        for top, old in self.saved.items():
            self.weights[top : top + len(old)] = old


class Chip:
    """The kernels. `name` is always the written buffer's name in buffers.py."""

    def __init__(
        self, wrote: Wrote | None = None, reading: Reading | None = None, isa: str | None = None
    ) -> None:
        isa = isa or instruction_set()
        self.wrote: Wrote = wrote or (lambda name, buffer, tile: None)
        self._reading = reading
        self._requantise = getattr(_library, f"requantise_{isa}")
        self._widen = getattr(_library, f"widen_{isa}")
        self._accumulate = getattr(_library, f"accumulate_{isa}")
        self._descend = getattr(_library, f"descend_{isa}")
        self._adds_up = getattr(_library, f"adds_up_{isa}")
        self._signs_zero = False

    def probe(self, a: Array, b: Array, result: Array) -> None:
        """Learns whether the BLAS can give -0.0 for this shape, which a check would reject."""
        a.fill(0)
        b.fill(-1)
        self._signs_zero |= bool(np.matmul(a, b, out=result).view(np.int32).any())

    def reads(self, tile: slice, *buffers: Array | None, whole: Array | None = None) -> None:
        """Announces a read of these rows of `buffers`, and of all of `whole`."""
        if self._reading:
            tiled = [buffer[tile] for buffer in buffers if buffer is not None]
            self._reading(tiled if whole is None else [*tiled, whole])

    def product(self, name: str, a: Array, b: Array, result: Array) -> None:
        self.reads(ALL, a, b)
        np.matmul(a, b, out=result)
        if self._signs_zero:
            result += 0.0
        self.wrote(name, result, ALL)

    def load(self, name: str, source: Array, result: Array) -> None:
        self.reads(ALL, source)
        self._widen(ALL.start, ALL.stop, *result.shape, _at(source), _at(result))
        self.wrote(name, result, ALL)

    def requantise(self, name: str, op: Requantise, tile: slice, sums: Array | None) -> int:
        """Returns the sum of the result's squares. `sums` gathers its column sums."""
        self.reads(tile, op.source, op.target, op.gate, whole=op.bias)
        if sums is not None and tile.start == 0:
            sums.fill(0)
        energy: int = self._requantise(
            tile.start, tile.stop, *op.arguments, _ffi.NULL if sums is None else _at(sums)
        )
        self.wrote(name, op.result, tile)
        return energy

    def fetch(self, buffer: Array) -> list[int]:
        self.reads(ALL, buffer)
        values: list[int] = buffer.tolist()
        return values

    def store(self, name: str, values: Sequence[int], result: Array) -> None:
        self.reads(ALL)
        result[:] = values
        self.wrote(name, result, ALL)

    def accumulate(
        self, name: str, part: Array, total: Array, tile: slice, first: bool, watch: bool
    ) -> bool:
        """If asked to `watch`, returns whether `part` held nothing but integers."""
        self.reads(tile, part, None if first else total)
        exact = self._accumulate(
            tile.start, tile.stop, *part.shape, _at(part), _at(total), first, watch
        )
        self.wrote(name, total, tile)
        return bool(exact)

    def descend(self, names: tuple[str, str], op: Descent, tile: slice) -> None:
        self.reads(tile, op.gradient, op.weights, op.momentum)
        self._descend(tile.start, tile.stop, *op.arguments)
        self.wrote(names[0], op.weights, tile)
        self.wrote(names[1], op.momentum if op.next_momentum is None else op.next_momentum, tile)
        if op.old_tile is not None:
            self.wrote("old_state", old := op.old_tile[: len(op.weights[tile])], ALL)
            height, width, _, weights, *_, old_tile, next_momentum = op.arguments
            if not self._adds_up(
                tile.start, tile.stop, height, width, weights, old_tile, next_momentum
            ):
                op.saved[tile.start] = old.copy()


class IdleChip(Chip):
    """Computes nothing.

    Running the trainer on it makes the checks read the stored buffers again.
    """

    def requantise(self, name: str, op: Requantise, tile: slice, sums: Array | None) -> int:
        return 0

    def store(self, name: str, values: Sequence[int], result: Array) -> None:
        pass

    def descend(self, names: tuple[str, str], op: Descent, tile: slice) -> None:
        pass
