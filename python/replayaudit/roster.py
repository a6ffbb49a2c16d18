"""Which chip holds which rank, and on which host."""

from collections.abc import Sequence
from itertools import zip_longest

from replayaudit.evidence_pb2 import Chip


class Roster:
    def __init__(self, chips: Sequence[Chip]) -> None:
        self.chips = chips
        self.rank_of = {chip.serial: rank for rank, chip in enumerate(chips)}
        hosts: dict[str, list[int]] = {}
        for rank, chip in enumerate(chips):
            hosts.setdefault(chip.host, []).append(rank)
        self.host_count = len(hosts)
        #: The first rank of each host, which reports for it, and that host's number.
        self.reporters = {ranks[0]: number for number, ranks in enumerate(hosts.values())}
        #: All ranks, such that any stretch of them lies on as many hosts as it can.
        self.spread = [r for row in zip_longest(*hosts.values()) for r in row if r is not None]
        self._ring = [rank for ranks in hosts.values() for rank in ranks]
        self._place = {rank: place for place, rank in enumerate(self._ring)}
        self._largest_host = max(map(len, hosts.values()))

        if len(self.rank_of) < len(chips):
            raise ValueError("two workers gave the same serial; give each chip its own")
        if 2 * self._largest_host > len(chips):
            raise ValueError(
                "every chip needs an auditor on another host, but one host has more than half of "
                "the chips; use at least two equal hosts, and three to name a faulty one"
            )

    def audited_by(self, auditor: int, draw: int) -> int:
        """The rank that `auditor` replays. For one draw, every rank is some other host's task."""
        size, largest = len(self.chips), self._largest_host
        shift = largest + draw % (size - 2 * largest + 1)
        return self._ring[(self._place[auditor] + shift) % size]
