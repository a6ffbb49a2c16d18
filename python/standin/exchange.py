"""The stand-in's collectives: a butterfly all-reduce over sockets.

Ranks meet in stages, in teams of up to eight. On the way in, each member of a team sums one share
of what the team holds, so every chip sums something for everyone. On the way out they swap shares.
A worker's cost grows only with the number of stages.
"""

from collections.abc import Sequence

import numpy as np

from replayaudit import Copy, Hop
from replayaudit.job import Array
from standin import links
from standin.injector import Injector

MAX_TEAM = 8
_GATHER_PHASE = 2**63
_EXCHANGE_PHASE = 2**62
_CACHED_ELEMENTS = 1 << 15


def teams_of(rank: int, size: int) -> list[range]:
    """The team of `rank` in each stage."""
    teams, stride = [], 1
    while (left := size // stride) > 1:
        sizes = (*range(MAX_TEAM, 1, -1), *range(MAX_TEAM + 1, left + 1))
        members = next(count for count in sizes if left % count == 0)
        first = rank - rank // stride % members * stride
        teams.append(range(first, first + members * stride, stride))
        stride *= members
    return teams


class Butterfly:
    """A `replayaudit.Group`. It holds its connections from `form` until `close`."""

    def __init__(
        self, coordinator: links.Address, run: str, rank: int, size: int, injector: Injector | None
    ) -> None:
        self.rank, self.size = rank, size
        self._coordinator, self._run, self._injector = coordinator, run, injector
        self._teams = teams_of(rank, size)
        self._links = links.Links({})
        self._total: Array = np.empty(0)
        self._inboxes: list[Array] = []
        self._sums: list[Array] = []
        self._shares: list[dict[int, slice]] = []
        self._hops: list[Hop] = []
        self._step = 0

    def form(self) -> None:
        def neighbours(rank: int) -> list[int]:
            return [peer for team in teams_of(rank, self.size) for peer in team if peer != rank]

        self.close()
        self._links = links.connect(self._coordinator, self._run, self.rank, self.size, neighbours)

    def close(self) -> None:
        self._links.close()

    def gather(self, item: bytes) -> Sequence[bytes]:
        sizes = np.zeros(self.size, np.int64)
        sizes[self.rank] = len(item)
        ends = np.cumsum(self._sum_by_tree(_GATHER_PHASE, sizes)).tolist()
        text = np.zeros(ends[-1], np.uint8)
        text[ends[self.rank] - len(item) : ends[self.rank]] = np.frombuffer(item, np.uint8)
        whole = self._sum_by_tree(_GATHER_PHASE, text).tobytes()
        return [whole[start:end] for start, end in zip([0, *ends], ends, strict=False)]

    def tally(self, phase: int, words: Array) -> Array:
        words = words.copy()
        self._hit("tally", words)
        total = self._sum_by_tree(phase, words)
        self._hit("tally", total)
        return total

    def exchange(self, step: int, gradient: Array) -> Array:
        self._step, phase = step, _EXCHANGE_PHASE + step
        held = gradient.reshape(-1)
        if self._total.shape != held.shape:
            self._lay_out(held)
        self._hit("grad_after_evidence", held)

        self._hops, offset = [], 0
        for shares, inbox, result in zip(self._shares, self._inboxes, self._sums, strict=True):
            pieces = {p: held[s.start - offset : s.stop - offset] for p, s in shares.items()}
            own = pieces.pop(self.rank)
            self._swap(phase, pieces, dict(zip(pieces, inbox, strict=True)))
            self._hops.append(Hop(received=[own, *inbox], sent=result))
            _add(self._hops[-1].received, result)
            self._hit("reduction_sum", result)
            held, offset = result, shares[self.rank].start
        if not self._teams:
            self._total[:] = held

        for shares in reversed(self._shares):
            pieces = {peer: self._total[share] for peer, share in shares.items()}
            own = pieces.pop(self.rank)
            self._swap(phase, dict.fromkeys(pieces, own), pieces)
        self._hit("reduced_grad", self._total)
        return self._total

    def trace(self) -> tuple[Sequence[Hop], Sequence[Copy]]:
        shares = [item for stage in self._shares for item in stage.items()]
        return self._hops, [Copy(p, s.start, s.stop) for p, s in shares if p != self.rank]

    def _lay_out(self, gradient: Array) -> None:
        self._total = np.empty_like(gradient)
        self._shares, self._inboxes, self._sums = [], [], []
        span = slice(0, gradient.size)
        for team in self._teams:
            length = span.stop - span.start
            cuts = [span.start + length * i // len(team) for i in range(len(team) + 1)]
            self._shares.append({peer: slice(*cuts[i : i + 2]) for i, peer in enumerate(team)})
            span = self._shares[-1][self.rank]
            mine = self._total[span]
            self._inboxes.append(np.empty((len(team) - 1, mine.size), gradient.dtype))
            self._sums.append(mine if team is self._teams[-1] else np.empty_like(mine))

    def _sum_by_tree(self, phase: int, values: Array) -> Array:
        """For short vectors: each team's first member sums for it, and goes up a stage."""
        led = []
        for leader, *others in self._teams:
            if self.rank != leader:
                sent, values = values, np.empty_like(values)
                self._swap(phase, {leader: sent}, {leader: values})
                break
            inbox = np.empty((len(others), values.size), values.dtype)
            self._swap(phase, {}, dict(zip(others, inbox, strict=True)))
            values = values + inbox.sum(0, values.dtype)
            led += others
        self._swap(phase, dict.fromkeys(reversed(led), values), {})
        return values

    def _swap(self, phase: int, outgoing: dict[int, Array], incoming: dict[int, Array]) -> None:
        self._links.swap(
            phase,
            {peer: array.view(np.uint8).data for peer, array in outgoing.items()},
            {peer: array.view(np.uint8).data for peer, array in incoming.items()},
        )

    def _hit(self, output: str, array: Array) -> None:
        if self._injector and self._step and array.size:
            self._injector.hit(output, self._step, array)


def _add(pieces: Sequence[Array], result: Array) -> None:
    for start in range(0, result.size, _CACHED_ELEMENTS):
        stretch = slice(start, start + _CACHED_ELEMENTS)
        partial = np.add(pieces[0][stretch], pieces[1][stretch], out=result[stretch])
        for piece in pieces[2:]:
            partial += piece[stretch]
