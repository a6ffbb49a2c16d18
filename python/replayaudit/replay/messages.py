"""Finds the messages of an exchange that were damaged between their sender and their receiver.

It runs only in an inquest into a wrong sum. It compares each message's fingerprint at the two ends,
and passes the links that differ to links.py.
"""

from collections import defaultdict
from collections.abc import Sequence
from dataclasses import dataclass

from replayaudit.digest import digest
from replayaudit.evidence_pb2 import CaseFile, Link, Work
from replayaudit.group.world import World
from replayaudit.job import Array, Transfer
from replayaudit.replay.links import AccusedLinks, is_on_relay, singled_out
from replayaudit.replay.witnesses import MAX_MERGED_BYTES, merge_up_to

#: Accused links that get a case of their own in one step, beside those to a relay.
MAX_CASES = 64

_DIGEST_BYTES = 16


@dataclass(frozen=True, slots=True)
class Arrival:
    """A message that this rank received."""

    sender: int
    number: int  #: among the messages from that sender, from 0
    values: Array
    fingerprint: bytes  #: the first that this rank took of it
    changed: bool  #: its values have changed since then, which is not the link's fault


class Messages:
    """This rank's messages in one exchange.

    They are fingerprinted on construction. Run any other check of their buffers afterwards, so that
    no change can fall between the two.
    """

    def __init__(
        self, world: World, links: AccusedLinks, transfers: Sequence[Transfer], name: str
    ) -> None:
        """`name` keeps these apart from other exchanges' messages on the side channel."""
        self._world, self._links, self._name = world, links, name
        self._sent: dict[int, list[bytes]] = defaultdict(list)
        self._received: dict[int, list[Arrival]] = defaultdict(list)
        for transfer in transfers:
            for peer, values in transfer.sent.items():
                world.side_channel.post(self._key(peer, len(self._sent[peer])), values)
                self._sent[peer].append(digest(values))
            for peer, values in transfer.received.items():
                now, earlier = digest(values), self._received[peer]
                first = transfer.fingerprints.get(peer, now)
                earlier.append(Arrival(peer, len(earlier), values, first, first != now))

    @property
    def changed(self) -> list[Arrival]:
        """Those that this worker has damaged since they arrived."""
        return [each for arrivals in self._received.values() for each in arrivals if each.changed]

    def resent(self, arrival: Arrival) -> bytes:
        """The sender's copy of a message."""
        return self._world.side_channel.fetch(
            arrival.sender, self._key(self._world.rank, arrival.number)
        )

    def accuse_links(self, own_fault: bool) -> list[CaseFile]:
        """Returns a case for each link that damaged a message. All ranks call it, and get the same.

        A rank that has found a fault in its own buffers passes `own_fault`. Its account of what it
        sent and received is then ignored, so that it cannot implicate a healthy peer.
        """
        world = self._world
        mine = CaseFile(links=self._damaged(own_fault)).SerializeToString()
        found = CaseFile.FromString(
            world.side_channel.all_reduce(mine, merge_up_to(MAX_MERGED_BYTES))
        )
        if not found.links:
            return []
        self._links.accuse(world, found.links)
        on_relays = [link for link in found.links if is_on_relay(link)]
        others = [link for link in found.links if not is_on_relay(link)]
        # If some links were dropped for lack of room, they may show that a relay is the faulty one.
        # So none may single out a chip.
        return [
            self._case([link] if found.note else self._links.evidence_for(world, link))
            for link in on_relays + others[:MAX_CASES]
        ]

    def _damaged(self, own_fault: bool) -> list[Link]:
        world, links = self._world, []
        for peer, fingerprints in self._sent.items():
            world.side_channel.post(
                self._key(peer, "all"), b"" if own_fault else b"".join(fingerprints)
            )
        for peer, arrivals in {} if own_fault else self._received.items():
            sent = self._fingerprints(peer, world.rank)
            pairs = zip(sent, (each.fingerprint for each in arrivals), strict=False)
            if wrong := next((pair for pair in pairs if pair[0] != pair[1]), None):
                links.append(self._links.link(world, peer, *wrong))
        return links

    def _case(self, links: Sequence[Link]) -> CaseFile:
        world, link = self._world, links[0]
        ends = link.sender, link.receiver
        sender, receiver = (world.roster.rank_of[end.serial] for end in ends)
        work = world.work(Work.message, bytes.fromhex(link.sent), sender, receiver)
        lone = singled_out(links)
        return CaseFile(work=work, links=links, suspects=[lone] if lone else ends)

    def _fingerprints(self, sender: int, receiver: int) -> list[bytes]:
        raw = self._world.side_channel.fetch(sender, self._key(receiver, "all"))
        return [raw[at : at + _DIGEST_BYTES] for at in range(0, len(raw), _DIGEST_BYTES)]

    def _key(self, receiver: int, number: int | str) -> str:
        return f"{self._name}/{receiver}/{number}"
