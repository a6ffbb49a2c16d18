"""`make sweep`: damages every buffer of a small model, at every moment between two kernels.

Each trial changes one stored value during one step, and leaves it changed. The trial is a miss if
the step gives no evidence against the chip, although

- the next state is wrong, or
- the trainer went on to read the changed value, even if rounding then hid the change.

What the trainer reads and writes is taken from `Chip`, so the sweep knows nothing of the checks.
"""

import argparse
import itertools
import multiprocessing
import os
import sys
from collections import Counter
from collections.abc import Callable, Iterator, Sequence
from dataclasses import dataclass, replace
from typing import NamedTuple
from unittest import mock

import replayaudit.standin  # noqa: F401  It sets the BLAS's threads, so it comes before NumPy.

# isort: split
import numpy as np
from numpy.lib.array_utils import byte_bounds

from replayaudit import exact
from replayaudit.evidence_pb2 import Claim
from replayaudit.job import Array
from replayaudit.standin.chip import Chip
from replayaudit.standin.config import Config
from replayaudit.standin.model import Model

#: Not one flip away from most values: -0.0, denormals, infinities, and quiet and signalling NaNs.
PATTERNS = (0x80000000, 1, 0x807FFFFF, 0x7F800000, 0xFF800000, 0x7FC00000, 0xFFC00000, 0x7F800001)
STEP = 4


@dataclass(frozen=True)
class Shape:
    config: Config
    tile_elements: int = exact.check.TILE_ELEMENTS
    isa: str = exact.INSTRUCTION_SETS[-1]


_ODD = Config(width=19, rows=7, micro_batches=2, features=("momentum", "dropout"))
_WHOLE_VECTORS = Config(width=16, rows=16, micro_batches=2)
SHAPES = {
    "odd": Shape(_ODD),
    "tiles": Shape(_WHOLE_VECTORS, tile_elements=128),
    "deep": Shape(replace(_ODD, layers=3, micro_batches=1, features=("grad_clip",))),
    "replay-only": Shape(replace(_ODD, audit="replay")),
} | {isa: Shape(_WHOLE_VECTORS, isa=isa) for isa in exact.INSTRUCTION_SETS}

#: Given a moment's number and the bits in a value: each is (whether to pick a zero, the new word).
Changes = Callable[[int, int], Sequence[tuple[bool, Callable[[int], int]]]]


def every_change(_moment: int, bits: int) -> list:
    flips = [(1 << bit).__xor__ for bit in range(bits)]
    patterns = [lambda _, word=word: word for word in PATTERNS if bits == 32]
    return list(itertools.product((True, False), flips + patterns))


def faintest_changes(moment: int, bits: int) -> list:
    """The lowest bit, which rounding is likeliest to hide, and one other change in turn."""
    others = every_change(moment, bits)
    return [(moment % 2 == 0, (1).__xor__), others[moment * 37 % len(others)]]


class Claims(NamedTuple):
    """What a chip says of a step, for others to compare."""

    fingerprints: list[bytes]  #: of each micro-batch, the whole gradient, and the update
    gradient_changed: bool  #: the gradient or the total does not have the claimed checksum
    damage: bytes


class Sweep:
    """A model that takes the same step again and again."""

    def __init__(self, config: Config) -> None:
        self._model = model = Model(config, bytes(range(16)))
        self._total = np.zeros_like(model.gradient(1, 0).values)
        self._at_moment: Callable[[Sequence[Array]], None] = lambda _: None
        self._on_write: Callable[[str, Array, slice], None] = lambda *_: None
        model._chip = Chip(lambda *write: self._on_write(*write), lambda r: self._at_moment(r))
        model._kernels.sketch = self._after_a_moment(model._kernels.sketch)
        model._kernels.read = self._one_by_one(self._after_a_moment(model._kernels.read))
        for step in range(1, STEP):
            self._step(step)
        self._fields = [(owner, dict(vars(owner))) for owner in (model, model._network)]
        self._trace()

    def trials(self, changes: Changes, moments: slice) -> Iterator[tuple[str, str, int]]:
        """Yields each trial's buffer, what came of it, and its moment."""
        for moment in range(len(self._reads))[moments]:
            rng = np.random.default_rng(moment)
            for name, buffer in self._buffers:
                for zero, change in changes(moment, 8 * buffer.itemsize):
                    if result := self._trial(moment, buffer, zero, change, rng):
                        yield name, result, moment

    def _after_a_moment(self, kernel):
        return lambda *arguments: (self._at_moment(()), kernel(*arguments))[1]

    def _one_by_one(self, read):
        """Takes a pass apart, so that there is a moment between any two of its readings."""

        def each(what: exact.Pass, tile: slice, results: Array) -> None:
            for reading in what.readings:
                read(exact.Pass([reading]), tile, results)

        return each

    def _step(self, step: int) -> tuple[bool, Claims]:
        """Returns whether a check failed, and all that peers would compare with their own."""
        model = self._model
        gradient = model.gradient(step, 0)
        self._total[:] = gradient.values  # the exchange
        self._on_write("total", self._total, exact.ALL)
        update = model.update(step, self._total)
        claimed = gradient.whole.checksum
        changed = {model.checksum(gradient.values), update.total_checksum} != {claimed}
        self._at_moment(())
        model.commit()
        failed = changed or Claim.failed in (gradient.whole.checks, update.outcome.checks)
        pieces = [*gradient.parts, gradient.whole, update.outcome]
        return failed, Claims([piece.fingerprint for piece in pieces], changed, update.damage)

    def _state(self) -> bytes:
        return b"".join(array.tobytes() for array in self._model.state().values())

    def _trace(self) -> None:
        """Takes the step without a fault, and notes what is read and written after each moment."""
        model, reads, writes = self._model, [], []
        batches = [model._data.batch(STEP, 0, part) for part in range(model.micro_batches)]
        buffers = [(f"old {name}", array) for name, array in model.state().items()]
        buffers += [
            (f"{rows.table} data", model._data.read(rows))
            for batch in batches
            for rows in (batch.inputs, *batch.masks)
        ]
        memory = {id(array): array for array in arrays_under(model, set())} | {0: self._total}
        self._memory = [(a, a.copy()) for a in memory.values() if a.flags.writeable]

        def moment(views: Sequence[Array]) -> None:
            reads.append([byte_bounds(view) for view in views])
            writes.append([])

        def wrote(name: str, buffer: Array, tile: slice) -> None:
            writes[-1].append(byte_bounds(buffer[tile]))
            buffers.append((name, buffer))

        self._at_moment, self._on_write = moment, wrote
        failed, self._right_claims = self._step(STEP)
        assert not failed
        reads[-1] += map(byte_bounds, model.state().values())  # by the next step
        self._reads, self._writes, self._right_state = reads, writes, self._state()
        statistics = model._network.statistics(self._total.reshape(-1, model._config.width))
        buffers.append(("total's statistics", statistics))
        self._buffers = list({(name, byte_bounds(b)): (name, b) for name, b in buffers}.values())
        self._at_moment, self._on_write = lambda _: None, lambda *_: None
        self._right_next_claims = self._step(STEP + 1)[1]

    def _is_read(self, moment: int, address: int) -> bool:
        """Whether the trainer reads this address after the moment, before it writes there."""
        for reads, writes in zip(self._reads[moment:], self._writes[moment:], strict=True):
            for spans, read in (reads, True), (writes, False):
                if any(start <= address < end for start, end in spans):
                    return read
        return False

    def _trial(self, moment: int, buffer: Array, zero: bool, change, rng) -> str | None:
        """None if the buffer holds no such value at that moment."""
        for owner, fields in self._fields:
            vars(owner).update(fields)
        for array, saved in self._memory:
            array[...] = saved
        words, clock, struck = buffer.reshape(-1).view(f"u{buffer.itemsize}"), itertools.count(), []

        def strike(_views: Sequence[Array]) -> None:
            if next(clock) == moment and len(places := np.flatnonzero((words == 0) == zero)):
                at = places[rng.integers(len(places))]
                if (word := change(int(words[at]))) != words[at]:
                    words[at] = word
                    struck.append(byte_bounds(words[at:])[0])

        self._at_moment = strike
        noticed = self._noticed(STEP, self._right_claims)
        if not struck:
            return None
        if noticed:
            return "caught"
        if self._state() != self._right_state:
            # A value of the next state may change after its check. The next step reads it.
            late = self._is_read(len(self._reads) - 1, struck[0])
            caught = late and self._noticed(STEP + 1, self._right_next_claims)
            return "caught" if caught else "MISSED, wrong state"
        return "MISSED, read unnoticed" if self._is_read(moment, struck[0]) else "never read"

    def _noticed(self, step: int, right: Claims) -> bool:
        """A failed check raises the alarm, and a claim that differs from a replay's convicts."""
        alarm, claims = self._step(step)
        if self._model._config.audit == "replay":  # Peers compare all but the whole gradient's.
            mine, theirs = ([*c.fingerprints[:-2], c.fingerprints[-1]] for c in (claims, right))
            alarm |= mine != theirs
        return alarm and claims != right


def arrays_under(thing: object, seen: set[int]) -> Iterator[Array]:
    """Every array that the stand-in's own objects hold."""
    if id(thing) in seen:
        return
    seen.add(id(thing))
    if isinstance(thing, np.ndarray):
        yield thing
    elif isinstance(thing, list | tuple | dict):
        for item in thing.values() if isinstance(thing, dict) else thing:
            yield from arrays_under(item, seen)
    elif type(thing).__module__.startswith("replayaudit.standin."):
        for name in getattr(thing, "__slots__", None) or vars(thing):
            yield from arrays_under(getattr(thing, name), seen)


def sweep(name: str, changes: Changes, moments: slice = slice(None)) -> Counter[tuple[str, str]]:
    """Counts the trials on one of the `SHAPES`, by buffer and by what came of them."""
    shape = SHAPES[name]
    with (
        mock.patch.object(exact.check, "TILE_ELEMENTS", shape.tile_elements),
        mock.patch.dict(os.environ, REPLAYAUDIT_ISA=shape.isa),
        np.errstate(all="ignore"),
    ):
        exact.tiles.cache_clear()
        try:
            trials = Sweep(shape.config).trials(changes, moments)
            return Counter((buffer, result) for buffer, result, _ in trials)
        finally:
            exact.tiles.cache_clear()


def misses(counts: Counter[tuple[str, str]]) -> dict[tuple[str, str], int]:
    return {key: count for key, count in sorted(counts.items()) if key[1].startswith("MISSED")}


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--shapes", nargs="+", choices=SHAPES, default=list(SHAPES))
    parser.add_argument("--processes", type=int, default=os.cpu_count())
    args, missed = parser.parse_args(), False
    with multiprocessing.Pool(args.processes) as pool:
        for name in args.shapes:
            shares = [slice(first, None, args.processes) for first in range(args.processes)]
            counts = sum(pool.starmap(sweep, [(name, every_change, s) for s in shares]), Counter())
            results = Counter(result for _, result in counts.elements())
            summary = ", ".join(f"{count:,} {result}" for result, count in sorted(results.items()))
            print(f"{name}: {counts.total():,} trials: {summary}", flush=True)
            for (buffer, result), count in misses(counts).items():
                print(f"  {buffer}: {count:,} {result}", flush=True)
                missed = True
    return int(missed)


if __name__ == "__main__":
    sys.exit(main())
