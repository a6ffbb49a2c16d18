"""The ways in which an injected fault changes a buffer, such as flipping or zeroing bits."""

import math
from collections.abc import Sequence
from dataclasses import dataclass

import numpy as np
from numpy.random import Generator

from replayaudit.job import Array

OPS = ("flip", "stuck_at_1", "zero", "swap", "stale", "cancel")
PICKS = ("random", "smallest", "contiguous", "stride32", "fixed")

_DRAWS = 64


@dataclass(frozen=True, slots=True)
class Damage:
    """What to do (`op`), to which `bits` of how many `elements`, and how to `pick` those."""

    op: str
    bits: Sequence[int]  #: numbered as in float32
    elements: int
    pick: str

    def draw(self, rng: Generator, values: Array, before: Array) -> tuple[Array, list[int]] | None:
        """A wrong copy of `values` and the bits drawn, or None if no draw changes anything.

        `before` is what the buffer held in the last step, flat.
        """
        if values.size == 0:
            return None
        right = _words(values)
        for _ in range(_DRAWS):
            wrong = values.copy()
            words = _words(wrong)
            count = min(self.elements, len(words))
            bits = rng.choice(self.bits, count)
            stretch = words.itemsize / 4
            places = ((bits + rng.random(count)) * stretch).astype(words.dtype)
            masks = words.dtype.type(1) << places
            at = self._positions(rng, wrong, self._changeable(words, masks, before), count)
            masks = masks[: len(at)]
            if self.op == "flip":
                words[at] ^= masks
            elif self.op == "stuck_at_1":
                words[at] |= masks
            elif self.op == "zero":
                words[at] = 0
            elif self.op == "stale":
                words[at] = _words(before)[at]
            elif self.op == "swap":
                for one, other in zip(at, rng.integers(len(words), size=len(at)), strict=True):
                    words[one], words[other] = words[other], words[one]
            else:
                for one, mask in zip(at[: max(1, count // 4)], masks, strict=False):
                    _cancel(rng, wrong, int(one), mask)
            if not np.array_equal(words, right):
                drawn = self.op in ("flip", "stuck_at_1", "cancel")
                return wrong, sorted(set(bits.tolist())) if drawn else []
        return None

    def _changeable(self, words: Array, masks: Array, before: Array) -> Array:
        if self.op == "stuck_at_1":
            return np.flatnonzero(words & masks[0] == 0)
        if self.op == "zero":
            return np.flatnonzero(words)
        if self.op == "stale":
            return np.flatnonzero(words != _words(before))
        return np.arange(len(words))

    def _positions(self, rng: Generator, values: Array, changeable: Array, count: int) -> Array:
        if self.pick == "fixed":
            return rng.choice(values.size, count, replace=False)
        if len(changeable) == 0:
            return changeable
        if self.pick == "random":
            return rng.choice(changeable, min(count, len(changeable)), replace=False)
        if self.pick == "smallest":
            shuffled = rng.permutation(changeable)
            sizes = np.abs(values.reshape(-1)[shuffled].astype(np.float64))
            return shuffled[np.argsort(sizes, kind="stable")[:count]]
        stride = 32 if self.pick == "stride32" else 1
        return np.unique((rng.choice(changeable) + stride * np.arange(count)) % values.size)


def _words(values: Array) -> Array:
    return values.reshape(-1).view(f"u{values.itemsize}")


def _cancel(rng: Generator, values: Array, at: int, mask: Array) -> None:
    """Adds and subtracts at the corners of a rectangle, so that no row or column sum changes."""
    flat = values.reshape(-1)
    if values.ndim == 2 and min(values.shape) > 1:
        rows, columns = values.shape
    else:
        columns = max(2, math.isqrt(flat.size))
        rows = flat.size // columns
    if rows < 2:
        return
    row, column = at // columns % rows, at % columns
    other_row = (row + rng.integers(1, rows)) % rows
    other_column = (column + rng.integers(1, columns)) % columns
    plus = [row * columns + column, other_row * columns + other_column]
    minus = [row * columns + other_column, other_row * columns + column]
    amount = mask
    if values.dtype.kind == "f":
        # What a flip of that bit would add, held to whole numbers that float32 adds exactly.
        flipped = (_words(flat[at : at + 1]) ^ mask).view(values.dtype).item()
        change = abs(flipped - flat.item(at))
        amount = values.dtype.type(max(1, round(change)) if change < 2**22 else 2**22)
    else:
        flat = _words(flat)
    flat[plus] += amount
    flat[minus] -= amount
