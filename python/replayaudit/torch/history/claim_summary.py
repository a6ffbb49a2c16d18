"""What the step log keeps of a claim: enough to tell whether another differs, and in what first.

A verifier asks only whether the first value that differs was computed, sent or received. So a
summary is a digest of all values, and a two-byte hash of the values so far at each place where one
of those three gives way to another. A rank that exchanges no activations has no such place.
"""

import numpy as np

from replayaudit.digest import digest
from replayaudit.job import Array
from replayaudit.torch.capture.claim import Entry, StepClaim

#: Stands for every kind of entry that a rank has computed itself.
COMPUTED = Entry.FORWARD

_DIGEST_BYTES = 8
_ODD_MULTIPLIER = np.uint64(0x9E3779B97F4A7C15)


def summarize(claim: StepClaim) -> bytes:
    sorts, values = _portable(claim)
    weights = np.arange(1, 2 * len(values), 2, dtype=np.uint64) * _ODD_MULTIPLIER
    so_far = np.cumsum(values.view(np.uint64) * weights)[_ends(sorts)]
    return digest(values)[:_DIGEST_BYTES] + bytes((so_far >> np.uint64(48)).astype("<u2").data)


def first_difference(own: StepClaim, summary: bytes, length: int) -> Entry | None:
    """The sort of the first value in which `own` differs from a logged claim of `length` values.

    None if none does. Also if the lengths differ, since the first step after a start may have other
    entries, such as those that fill a cache. One difference in 2^16 is placed a sort too late.
    """
    sorts, mine = _portable(own)[0], summarize(own)
    if len(sorts) != length or mine[:_DIGEST_BYTES] == summary[:_DIGEST_BYTES]:
        return None
    if len(mine) != len(summary):
        return COMPUTED
    ours, theirs = (np.frombuffer(each[_DIGEST_BYTES:], "<u2") for each in (mine, summary))
    return Entry(sorts[[*_ends(sorts)[ours != theirs], -1][0]])


def first_difference_from_values(own: StepClaim, logged: bytes) -> Entry | None:
    """The same for a log of an earlier release, which has every value."""
    (sorts, mine), theirs = _portable(own), np.frombuffer(logged, np.int64)
    differing = sorts[mine != theirs] if len(mine) == len(theirs) else []
    return Entry(differing[0]) if len(differing) else None


def length_of(claim: StepClaim) -> int:
    return len(claim.kinds) - claim.kinds.count(Entry.SUMMAND)


def _portable(claim: StepClaim) -> tuple[Array, Array]:
    """The sorts and the values of `StepClaim.portable`."""
    kinds = np.frombuffer(bytes(claim.kinds), np.uint8)
    kept, is_message = kinds != Entry.SUMMAND, (kinds == Entry.SENT) | (kinds == Entry.RECEIVED)
    return np.where(is_message, kinds, COMPUTED)[kept], np.array(claim.values, np.int64)[kept]


def _ends(sorts: Array) -> Array:
    return np.flatnonzero(sorts[1:] != sorts[:-1])
