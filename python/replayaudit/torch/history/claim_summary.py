"""What the step log keeps of a claim: enough to tell whether another differs, and in what first.

A verifier asks only whether the first value that differs was computed, sent or received. So a
summary has a digest of all values, and a hash of the values so far at each place where one of those
three gives way to another. A rank that exchanges no activations has no such place.
"""

import base64
import struct
from dataclasses import replace
from typing import NamedTuple

import numpy as np

from replayaudit.digest import digest
from replayaudit.job import Array
from replayaudit.torch.capture.claim import Entry, StepClaim

#: Stands for every kind of entry that a rank has computed itself.
COMPUTED = Entry.FORWARD

#: The number of values, their digest, and that of the gradients.
_HEAD = struct.Struct("<I8s8s")
_ODD_MULTIPLIER = np.uint64(0x9E3779B97F4A7C15)


class Comparison(NamedTuple):
    """A verifier's claim against a logged one."""

    #: If they are equally long: the sort of the first value that differs, if any.
    first: Entry | None
    #: If not: whether their gradients differ. The first step after a start may have further
    #: entries, such as those that fill a cache.
    other_gradients: bool


def summarize(claim: StepClaim) -> str:
    kinds, values = _portable(claim)
    weights = np.arange(1, 2 * len(values), 2, dtype=np.uint64) * _ODD_MULTIPLIER
    so_far = np.cumsum(values.view(np.uint64) * weights)[_ends(_sorts(kinds))] >> np.uint64(32)
    gradients = np.unique(values[kinds == Entry.GRADIENT])
    head = _HEAD.pack(len(values), digest(values), digest(gradients))
    return base64.b64encode(head + so_far.astype("<u4").tobytes()).decode()


def compare(own: StepClaim, summary: str) -> Comparison:
    mine, theirs = base64.b64decode(summarize(own)), base64.b64decode(summary)
    (length, values, gradients), logged = _HEAD.unpack_from(mine), _HEAD.unpack_from(theirs)
    if length != logged[0]:
        return Comparison(None, gradients != logged[2])
    if values == logged[1]:
        return Comparison(None, False)
    hashes = (np.frombuffer(each, "<u4", offset=_HEAD.size) for each in (mine, theirs))
    sorts, pairs = _sorts(_portable(own)[0]), zip(*hashes, strict=False)
    differing = (at for at, (a, b) in zip(_ends(sorts), pairs, strict=False) if a != b)
    return Comparison(Entry(sorts[next(differing, -1)]), False)


def compare_with_values(own: StepClaim, packed: str) -> Comparison:
    """The same for a log of 0.4.0.dev7 or before, which has every value."""
    own, values = own.portable(), np.frombuffer(base64.b64decode(packed), np.int64).tolist()
    if len(values) == len(own.values):
        return compare(own, summarize(replace(own, values=values)))
    return Comparison(None, not {value for *_, value in own.gradients()} <= set(values))


def _portable(claim: StepClaim) -> tuple[Array, Array]:
    """The kinds and the values of `StepClaim.portable`."""
    kinds = np.frombuffer(bytes(claim.kinds), np.uint8)
    kept = kinds != Entry.SUMMAND
    return kinds[kept], np.array(claim.values, np.int64)[kept]


def _sorts(kinds: Array) -> Array:
    return np.where((kinds == Entry.SENT) | (kinds == Entry.RECEIVED), kinds, COMPUTED)


def _ends(sorts: Array) -> Array:
    return np.flatnonzero(sorts[1:] != sorts[:-1])
