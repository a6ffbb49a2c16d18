"""Which chip holds which rank, and on which host.

Every worker has the whole roster but needs few of its chips. So the greetings stay as they came,
and a chip is decoded when it is asked for.
"""

from collections import defaultdict
from collections.abc import Callable, Sequence
from functools import cached_property, lru_cache
from itertools import zip_longest
from typing import Any, TypeVar

import numpy as np

from replayaudit.evidence_pb2 import Chip
from replayaudit.group.connection import Address

MAX_DECODED = 4096

T = TypeVar("T")


def greeting(chip: Chip, side_channel: Address, terms: str) -> bytes:
    """What a worker tells the others as the group forms."""
    fields = chip.host, chip.serial, chip.name, side_channel[0], str(side_channel[1]), terms
    if "\0" in "".join(fields):
        raise ValueError(f"chip {chip.name!r}: its host, name and serial must not contain NUL")
    return "\0".join(fields).encode()


class Roster:
    def __init__(self, greetings: Sequence[bytes]) -> None:
        self._greetings = greetings
        self.chips: Sequence[Chip] = _Decoded(
            greetings, lambda f: Chip(host=f[0], serial=f[1], name=f[2])
        )
        self.side_channels: Sequence[Address] = _Decoded(greetings, lambda f: (f[3], int(f[4])))
        if len({each.split(b"\0", 2)[1] for each in greetings}) < len(greetings):
            raise ValueError("two workers gave the same serial; give each chip its own")

        hosts = self._ranks_by(lambda each: each.partition(b"\0")[0]).values()
        self.host_count = len(hosts)
        #: The first rank of each host, which reports for it, and that host's number.
        self.reporters = {ranks[0]: number for number, ranks in enumerate(hosts)}
        #: All ranks, such that any stretch of them lies on as many hosts as it can.
        self.interleaved = [r for row in zip_longest(*hosts) for r in row if r is not None]
        self._ring = [rank for ranks in hosts for rank in ranks]
        self._place = np.argsort(self._ring)
        self._largest_host = max(map(len, hosts))
        if self.host_count > 1 and 2 * self._largest_host > len(greetings):
            raise ValueError(
                "every chip needs an auditor on another host, but one host has more than half of "
                "the chips; use at least two equal hosts, and three to name a faulty one"
            )

    @cached_property
    def rank_of(self) -> dict[str, int]:
        """By serial. Only an inquest asks."""
        return {each.split(b"\0", 2)[1].decode(): rank for rank, each in enumerate(self._greetings)}

    def ranks_by_terms(self) -> dict[bytes, list[int]]:
        return self._ranks_by(lambda each: each.rpartition(b"\0")[2])

    def audited_by(self, auditor: int, draw: int) -> int:
        """The rank that `auditor` replays. For one draw, every rank is some other host's task."""
        size, largest = len(self._ring), self._largest_host
        if self.host_count == 1:  # any other chip, or its own
            largest = min(1, size // 2)
        shift = largest + draw % (size - 2 * largest + 1)
        place = int(self._place[auditor]) % size
        if self._ring[place] != auditor:  # A damaged table would leave some chip with no auditor.
            place = self._ring.index(auditor)
        return self._ring[(place + shift) % size]

    def _ranks_by(self, field: Callable[[bytes], bytes]) -> dict[bytes, list[int]]:
        ranks = defaultdict(list)
        for rank, each in enumerate(self._greetings):
            ranks[field(each)].append(rank)
        return ranks


class _Decoded(Sequence[T]):
    def __init__(self, greetings: Sequence[bytes], decode: Callable[[list[str]], T]) -> None:
        @lru_cache(MAX_DECODED)
        def at(rank: int) -> T:
            return decode(greetings[rank].decode().split("\0"))

        self._at, self._ranks = at, range(len(greetings))

    def __len__(self) -> int:
        return len(self._ranks)

    def __getitem__(self, index: int | slice) -> Any:
        if isinstance(index, slice):
            return list(map(self._at, self._ranks[index]))
        return self._at(index)
