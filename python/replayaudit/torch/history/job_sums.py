"""Sixteen bytes that stand for one value of each rank, however many ranks there are.

They are two sums of the values' hashes: a plain one, and one that weights each by its rank. If one
rank's value differs, the ratio of the two sums' changes is that rank, as with RAID 6's parities.
"""

from collections.abc import Sequence
from enum import IntEnum

import numpy as np

from replayaudit.digest import draw
from replayaudit.group.side_channel import SideChannel
from replayaudit.group.world import World
from replayaudit.job import PRIME

SIZE_BYTES = 16

Value = bytes | int | str


class Differs(IntEnum):
    """Whether this rank's value is not the one that it had."""

    NO = 0
    #: Those of several ranks are not, and the sums cannot tell which.
    PERHAPS = 1
    #: And no other rank's differs.
    ALONE = 2


def add_up(channel: SideChannel, values: Sequence[Value], context: str) -> bytes:
    """The sums of each value, and then a check word. All ranks call it, with the same `context`."""
    words = [term for value in values for term in _terms(channel.rank, value)]
    words.append(_check_word(words, context, ranks=1))
    return channel.all_reduce(np.array(words, "<u8").tobytes(), _add)


def are_intact(sums: bytes, context: str, ranks: int) -> bool:
    """Whether they were added and kept rightly, and all ranks had this `context`."""
    *words, check_word = np.frombuffer(sums, "<u8").tolist()
    return bool(check_word == _check_word(words, context, ranks))


def compare(world: World, values: Sequence[Value], sums: bytes) -> list[Differs]:
    """Compares each value with those that gave its part of `sums`. All ranks call it."""
    terms = (term for value in values for term in _terms(world.rank, value))
    found = world.tally.take(**{f"term{i}": term for i, term in enumerate(terms)}).values()
    logged = np.frombuffer(sums, "<u8").tolist()
    changes = [(now - then) % PRIME for now, then in zip(found, logged, strict=True)]

    def differs(plain: int, weighted: int) -> Differs:
        if not plain:
            return Differs.PERHAPS if weighted else Differs.NO
        rank = weighted * pow(plain, -1, PRIME) % PRIME
        if rank >= world.side_channel.size:
            return Differs.PERHAPS
        return Differs.ALONE if rank == world.rank else Differs.NO

    return list(map(differs, changes[::2], changes[1::2]))


def _terms(rank: int, value: Value) -> tuple[int, int]:
    hashed = draw(rank, value)
    return hashed, hashed * rank % PRIME


def _check_word(words: Sequence[int], context: str, ranks: int) -> int:
    base, total = draw(context), ranks
    for word in words:
        total = (total * base + word) % PRIME
    return total * base % PRIME


def _add(items: list[bytes]) -> bytes:
    total, *others = (np.frombuffer(each, "<u8") for each in items)
    for each in others:
        total = (total + each) % np.uint64(PRIME)
    return total.tobytes()
