"""Finds the chip that damages messages, in a job with a peer.

Inside a collective a value may pass through any rank, so damage there accuses nobody. After it has
happened once, the job *traces* its exchange: each piece of an all-to-all or all-gather goes
straight from one rank to another, and both ends keep a copy. The next damage then accuses one link,
and from there the rule is that of every job: each end gets a relay, and the fault after that names
its chip. See replay/links.py.

Tracing changes no value, and a job that has never had a damaged message does not pay for it.
"""

import json
from collections.abc import Mapping, Sequence
from typing import Any

import numpy as np
import torch
import torch.distributed as dist
from torch import Tensor
from torch.distributed.distributed_c10d import _resolve_process_group, _world

from replayaudit.evidence_pb2 import CaseFile
from replayaudit.group.world import World
from replayaudit.job import Array, Relays, Transfer
from replayaudit.replay.links import REMEMBERED_STEPS, AccusedLinks
from replayaudit.replay.messages import Messages
from replayaudit.torch.check import calls, ordered
from replayaudit.torch.check.collectives import Collective, moves_values
from replayaudit.torch.check.fingerprint import packed

_functional = torch.ops._c10d_functional

#: A piece of a collective, by the ranks in its group that it comes from and is meant for.
Piece = tuple[int, int]


class Tracer:
    """Every rank makes the same calls, in the same order."""

    def __init__(self, world: World, links_to_name: int) -> None:
        self._world, self.links = world, AccusedLinks.load(world, links_to_name, self._groups_of)
        saved = b"%d" % world.folder.traced_until_step() if world.rank == 0 else b""
        self._until_step = int(world.side_channel.all_reduce(saved))
        self._tracing = False
        self._inquests = 0

    def begin_step(self, step: int) -> None:
        """Chooses the relays for a step. Call it before each run of that step's gradient."""
        self.links.arrange_relays(self._world, step)
        relays = self.links.relays
        self._tracing = step <= self._until_step or bool(relays.outgoing or relays.incoming)

    def collective_to_trace(
        self, func: Any, args: Sequence[Any], kwargs: dict[str, Any], in_ordered_sum: bool
    ) -> Collective | None:
        """None unless the job is tracing, and this call sends every rank a piece of one size."""
        if not (self._tracing and moves_values(func)):
            return None
        call = Collective(func, args, kwargs)
        if len(call.sent) != 1 or len(call.received) > 1 or not calls.is_plain(call.sent[0]):
            return None
        # Only an ordered sum's all-to-all is known to be even on every rank.
        even = call.pattern == "gather" or (call.pattern == "split" and in_ordered_sum)
        return call if even and call.size > 1 and call.sent[0].numel() else None

    def run(self, func: Any, call: Collective, transfers: list[Transfer]) -> Any:
        """Does a collective by direct messages, which it adds to `transfers`."""
        sent, me, everyone = call.sent[0].detach(), call.index, range(call.size)
        flat = sent.contiguous().view(-1)
        pieces = [flat] * call.size if call.pattern == "gather" else flat.chunk(call.size)
        held = {(me, receiver): piece for receiver, piece in enumerate(pieces)}
        ranks = dist.get_process_group_ranks(_resolve_process_group(call.group))  # type: ignore[arg-type]
        relays = _within(self.links.relays, ranks)
        paths = _paths_through(me, call.size, relays)
        self._tracing = False  # or the messages below would be traced in their turn
        try:
            for leg in [0] * bool(relays.outgoing) + [1] + [2] * bool(relays.incoming):
                moves = {piece: path[leg : leg + 2] for piece, path in paths.items()}
                transfers.append(_move(held, moves, call, ranks, like=pieces[0]))
        finally:
            self._tracing = True
        whole = torch.cat([held[sender, me] for sender in everyone])
        return ordered.finish(func, call, [whole.view(-1, *sent.shape[1:])])

    def accuse_links(self, transfers: Sequence[Transfer], step: int) -> list[CaseFile]:
        """For a step whose copies differ, where no call was wrong: a case for each damaged link.

        If there is none, the damage was hidden in a collective, so the job begins to trace.
        """
        world = self._world
        self._inquests += 1
        messages = Messages(world, self.links, transfers, name=f"traced/{self._inquests}")
        cases = messages.accuse_links(own_fault=False)
        # Once a link is accused, its relays keep the job tracing for as long as it need be.
        self._until_step = 0 if cases else step + REMEMBERED_STEPS
        if world.rank == 0:
            world.folder.keep_traced_until_step(self._until_step)
        return cases

    def _groups_of(self, links: list[tuple[int, int]]) -> dict[int, list[int]]:
        """Gives each end of a link the process group in which to look for its relay.

        A link's group is the smallest with both its ends. Of those, a chip takes the largest, as a
        group of two has nobody else to be a relay.
        """
        me, mine = self._world.rank, b""
        groups = sorted(map(sorted, _world.pg_group_ranks.values()), key=len)
        if found := [next(g for g in groups if {*link} <= {*g}) for link in links if me in link]:
            mine = json.dumps([me, max(found, key=len)]).encode() + b"\n"
        return dict(map(json.loads, self._world.side_channel.all_reduce(mine).splitlines()))


def _within(relays: Relays, ranks: Sequence[int]) -> Relays:
    """The relays that a group has both ends of, by their places in it."""
    place = {rank: index for index, rank in enumerate(ranks)}

    def placed(pairs: Mapping[int, int]) -> dict[int, int]:
        return {place[a]: place[b] for a, b in pairs.items() if a in place and b in place}

    return Relays(placed(relays.outgoing), placed(relays.incoming))


def _paths_through(me: int, size: int, relays: Relays) -> dict[Piece, Sequence[int]]:
    """The path of each piece that this rank sends, receives or relays, in one order for all."""
    senders = [me, *(suspect for suspect, relay in relays.outgoing.items() if relay == me)]
    receivers = [me, *(suspect for suspect, relay in relays.incoming.items() if relay == me)]
    pieces = {(sender, other) for sender in senders for other in range(size)}
    pieces |= {(other, receiver) for receiver in receivers for other in range(size)}
    return {(a, b): relays.path(a, b) for a, b in sorted(pieces) if a != b}


def _move(
    held: dict[Piece, Tensor],
    moves: Mapping[Piece, Sequence[int]],
    call: Collective,
    ranks: Sequence[int],
    like: Tensor,
) -> Transfer:
    """A collective. Takes each piece from the first rank of its move to the second."""
    leaving: list[list[Piece]] = [[] for _ in ranks]
    arriving: list[list[Piece]] = [[] for _ in ranks]
    for piece, (here, there) in moves.items():
        if here == call.index != there:
            leaving[there].append(piece)
        elif there == call.index != here:
            arriving[here].append(piece)
    sizes_out, sizes_in = ([len(like) * len(each) for each in x] for x in (leaving, arriving))
    message = torch.cat([like[:0], *(held.pop(piece) for each in leaving for piece in each)])
    sent = _copies(message, sizes_out, ranks)
    arrived = _functional.all_to_all_single(message, sizes_in, sizes_out, call.group)
    arrived = _functional.wait_tensor(arrived)
    for place, piece in enumerate(piece for each in arriving for piece in each):
        held[piece] = arrived[place * len(like) : (place + 1) * len(like)]
    return Transfer(sent, _copies(arrived, sizes_in, ranks), fingerprints={})


def _copies(message: Tensor, sizes: list[int], ranks: Sequence[int]) -> dict[int, Array]:
    """Each rank's part of a message, as bytes on the host."""
    parts = zip(ranks, message.split(sizes), strict=True)
    return {rank: np.frombuffer(packed([part]), np.uint8) for rank, part in parts if len(part)}
