"""Remembers the links that damaged a message, and works out which end of each to suspect.

A *link* is a sender and a receiver. When a message leaves as one thing and arrives as another,
either of them may be at fault, and that one message cannot say which. So each end is given a
*relay* on another host, through which all its traffic then passes. The faulty end's next error
falls on the link to its relay. So does an error of a faulty relay, and therefore the end gets a
second relay. If that link fails too, and chance does not explain its host's share of the faults,
that host's network path is the lone suspect. Nobody is named, since a bad cable, port or card
leaves the same records as a bad chip. See docs/protocol.md.
"""

from collections import Counter, defaultdict
from collections.abc import Collection, Iterable, Sequence
from itertools import combinations
from math import comb

from replayaudit.digest import draw
from replayaudit.evidence_pb2 import CaseFile, Chip, Link, Point
from replayaudit.group.world import World
from replayaudit.job import Relays, TracedGroup

#: A link is forgotten after this many steps without a fault, since relays slow every exchange. So
#: rare a fault is beyond what we promise to trace.
REMEMBERED_STEPS = 20_000
#: Links that look like a faulty network's are kept for this long, though without relays. Each time
#: that they are forgotten, its next faults have a new chance to strike one healthy chip.
NETWORK_REMEMBERED_STEPS = 100_000
#: For this many steps after a link is accused, each step has `PROBES` more exchanges, which train
#: nothing. So a fault that follows the traffic comes again sooner.
PROBED_STEPS = 5_000
PROBES = 3
MAX_LINKS = 4096
#: The judge takes no more in one case file.
MAX_LINKS_IN_CASE = 512
CANDIDATES = 64
#: A suspect's own host, and one for each of its three links.
HOSTS_TO_SINGLE_OUT = 4
#: A host is singled out only if chance would give any host its faults less than once in so many.
ODDS = 100

SENDER, RECEIVER = range(2)


def _end(link: Link, role: int) -> Chip:
    return link.receiver if role == RECEIVER else link.sender


def _ends(link: Link) -> tuple[Chip, Chip]:
    return link.sender, link.receiver


def _order(point: Point) -> tuple[int, int]:
    return point.attempt, point.step


def _far_hosts(links: Iterable[Link]) -> dict[str, set[str]]:
    """For each serial, the hosts at the other end of its links."""
    hosts = defaultdict(set)
    for link in links:
        for role in SENDER, RECEIVER:
            hosts[_end(link, role).serial].add(_end(link, 1 - role).host)
    return hosts


def _far_end(link: Link, serial: str) -> Chip:
    return link.receiver if link.sender.serial == serial else link.sender


def _touches(link: Link, serial: str) -> bool:
    return serial in (link.sender.serial, link.receiver.serial)


def _relay_chosen(link: Link, serial: str) -> Point | None:
    """When the far end became this end's relay, or None if it was not its relay."""
    if link.receiver.serial == serial:
        return link.sender_chosen if link.HasField("sender_chosen") else None
    return link.receiver_chosen if link.HasField("receiver_chosen") else None


def is_on_relay(link: Link) -> bool:
    return link.HasField("receiver_chosen") or link.HasField("sender_chosen")


def _follows(link: Link, earlier: Link, serial: str) -> bool:
    """Whether the far end is a relay on another host, chosen between the two links' faults."""
    chosen = _relay_chosen(link, serial)
    if chosen is None or link.sender.host == link.receiver.host:
        return False
    return _order(earlier.at) <= _order(chosen) < _order(link.at)


def _unexplained(links: Iterable[Link], named: Collection[str]) -> list[Link]:
    return [x for x in links if x.sender.serial not in named and x.receiver.serial not in named]


def _apart(chips: Iterable[Chip]) -> bool:
    """Whether no two share a host. A chip that was moved to another host still counts once."""
    return all(a.host != b.host and a.serial != b.serial for a, b in combinations(chips, 2))


def _two_hosts_explain(host: str, links: Iterable[Link]) -> bool:
    """Whether every link has an end on `host`, or on one other host."""
    ends = ({link.sender.host, link.receiver.host} for link in links)
    rest = [hosts for hosts in ends if host not in hosts]
    return not rest or bool(set.intersection(*rest))


def _scattered(links: Iterable[Link]) -> bool:
    """Whether every host leaves two or more faults unexplained. A fault may strike many links."""
    explaining: dict[tuple[int, int], set[str]] = {}
    for link in links:
        hosts = {link.sender.host, link.receiver.host}
        explaining[_order(link.at)] = hosts & explaining.get(_order(link.at), hosts)
    counts = Counter(host for hosts in explaining.values() for host in hosts)
    return len(explaining) - max(counts.values(), default=0) >= 2


def beyond_chance(host: str, links: Sequence[Link], host_count: int) -> bool:
    """Whether a host has more faults than a network that errs on all links would give any host.

    Each host sends and receives about an equal share of the traffic between hosts. Faults in one
    direction are tried apart, since they tell more: on four hosts it takes five, but nine in both.
    """
    for roles in (SENDER,), (RECEIVER,), (SENDER, RECEIVER):
        # One fault may strike many links of a host.
        faults = {
            (_order(link.at), frozenset({host} if host in hosts else hosts))
            for link in links
            for hosts in [{_end(link, role).host for role in roles}]
        }
        total, own = len(faults), sum(host in hosts for _, hosts in faults)
        # Of the host_count**total ways in which they could fall, those that give it as many.
        ways = sum(
            comb(total, k) * len(roles) ** k * (host_count - len(roles)) ** (total - k)
            for k in range(own, total + 1)
        )
        candidates = 2 * host_count // len(roles)
        if ways * candidates * ODDS < host_count**total:
            return True
    return False


def singled_out(links: Sequence[Link]) -> Chip | None:
    """Returns the end of `links[0]` to suspect alone, or None. The judge applies the same rule.

    That takes three links of one chip, in either direction, such that:

    - Their other ends are three chips on three hosts.
    - The second, and then this link's, were its relays, each chosen after the fault before.
    - Each of the three is accused from fewer hosts than the chip is. Otherwise it might be faulty.
    - Its host and one other explain all links. Otherwise the network itself may be faulty, and it
      would strike three links of some healthy chip sooner or later.
    """
    third, far = links[0], _far_hosts(links)
    for chip in _ends(third):
        if not _two_hosts_explain(chip.host, links):
            continue
        against = [
            each
            for each in links
            if chip in _ends(each)
            and len(far[chip.serial]) > len(far[_far_end(each, chip.serial).serial])
        ]
        if third in against and any(
            _follows(second, first, chip.serial)
            and _apart(_far_end(each, chip.serial) for each in (first, second, third))
            for second in against
            if _follows(third, second, chip.serial)
            for first in against
        ):
            return chip
    return None


class AccusedLinks:
    """The links that have damaged a message, and the relays that are in use for them.

    A link is dropped once it is explained: one of its ends is named, or has been singled out.

    Every rank has an equal copy, and makes the same calls. They are also saved in the run's folder.
    """

    def __init__(self, links: Iterable[Link]) -> None:
        self._links = list(links)  # oldest first, with a record for each of a link's faults
        self.relays = Relays({}, {})
        self._chosen = Point()
        # Relays are chosen again when a chip is named, or from this step on.
        self._named_count = self._choose_at_step = 0
        #: The steps before this one are followed by probes.
        self.probed_until_step = 0

    @classmethod
    def load(cls, world: World) -> "AccusedLinks":
        def read() -> bytes:
            return CaseFile(links=world.folder.accused_links()).SerializeToString()

        return cls(CaseFile.FromString(world.from_storage(read)).links)

    def arrange_relays(self, world: World, step: int) -> None:
        """Call it before each step's exchange. It does nothing unless something has changed."""
        if step < self._choose_at_step and len(world.named) == self._named_count:
            return
        spans = REMEMBERED_STEPS, NETWORK_REMEMBERED_STEPS
        links = _unexplained(self._links, world.named)
        recent, older = ([x for x in links if step <= x.at.step + span] for span in spans)
        self._keep(world, older if _scattered(older) else recent)
        expiries = (link.at.step + span for link in self._links for span in spans)
        expiry = min((each for each in expiries if each >= step), default=step + REMEMBERED_STEPS)
        self._named_count, self._choose_at_step = len(world.named), expiry + 1
        self.relays = self._choose_relays(world, recent)
        self.probed_until_step = self._last_step_to_probe()
        if step < self.probed_until_step:
            self._choose_at_step = min(self._choose_at_step, self.probed_until_step)
        # A step may be run again within its attempt, after a link was accused in it.
        before = Point(attempt=world.lineage.attempt, step=step - 1)
        self._chosen = max([before, *(link.at for link in self._links)], key=_order)
        if isinstance(world.group, TracedGroup):
            world.group.reroute(self.relays)

    def link(self, world: World, sender: int, sent: bytes, arrived: bytes) -> Link:
        """The record of a message that has just reached this worker damaged."""
        relays = self.relays
        return Link(
            at=Point(attempt=world.lineage.attempt, step=world.step),
            sender=world.roster.chips[sender],
            receiver=world.chip,
            sent=sent.hex(),
            arrived=arrived.hex(),
            receiver_chosen=self._chosen if relays.outgoing.get(sender) == world.rank else None,
            sender_chosen=self._chosen if relays.incoming.get(world.rank) == sender else None,
        )

    def accuse(self, world: World, links: Sequence[Link]) -> None:
        """Adds newly damaged links."""
        self._keep(world, _unexplained([*self._links, *links], world.named)[-MAX_LINKS:])
        self._choose_at_step = 0

    def evidence_for(self, world: World, link: Link) -> list[Link]:
        """`link`, and the newest record of each other link, if they single out one of its ends.

        It is `link` alone, which singles out nobody, if they do not, if chance may explain them, or
        if they are too many.
        """
        if link not in self._links or not is_on_relay(link):
            return [link]
        newest = {(x.sender.serial, x.receiver.serial): x for x in self._links}
        links = [link, *(each for each in newest.values() if each != link)]
        chip = singled_out(links) if len(links) <= MAX_LINKS_IN_CASE else None
        if chip and beyond_chance(chip.host, self._links, world.roster.host_count):
            return links
        return [link]

    def drop(self, world: World, chip: Chip) -> None:
        """Forgets the links of a chip that was singled out, once that case is on disk.

        So they count against nobody else, and after a repair it takes three new faults.
        """
        self._keep(world, _unexplained(self._links, {chip.serial}))
        self._choose_at_step = 0

    def _keep(self, world: World, links: list[Link]) -> None:
        if world.rank == 0 and links != self._links:
            world.folder.keep_accused_links(links)
        self._links = links

    def _last_step_to_probe(self) -> int:
        """It is 0 unless more faults could single out a chip."""
        links = self._links
        if not (self.relays.outgoing or self.relays.incoming):
            return 0
        if not any(_two_hosts_explain(end.host, links) for end in _ends(links[0])):
            return 0
        return links[-1].at.step + PROBED_STEPS

    def _suspects(self, links: Iterable[Link]) -> list[tuple[str, int]]:
        """The serial and role of each link's more often accused end, or of both ends in a tie."""
        far, suspects = _far_hosts(self._links), []
        for link in links:
            ends = [(_end(link, role).serial, role) for role in (SENDER, RECEIVER)]
            most = max(len(far[serial]) for serial, _ in ends)
            suspects += [end for end in ends if len(far[end[0]]) == most]
        return list(dict.fromkeys(suspects))

    def _choose_relays(self, world: World, links: Sequence[Link]) -> Relays:
        """Prefers chips that are not suspects, since a faulty relay could frame its suspect."""
        roster, chosen = world.roster, (dict[int, int](), dict[int, int]())
        if not links or roster.host_count < HOSTS_TO_SINGLE_OUT:
            return Relays(*chosen)
        far, load = _far_hosts(self._links), Counter[int]()
        accused_hosts = {end.host for x in self._links for end in (x.sender, x.receiver)}
        for serial, role in self._suspects(links):
            if (suspect := roster.rank_of.get(serial)) is None:
                continue
            # Hosts take turns, or one bad cable to a relay could bring all the faults that count.
            tried = Counter(
                _far_end(x, serial).host
                for x in self._links
                if _touches(x, serial) and _relay_chosen(x, serial) is not None
            )
            start = draw(serial, role, world.lineage.digest)
            ranks = roster.interleaved
            stride = max(1, roster.host_count // CANDIDATES)
            places = range(start, start + min(CANDIDATES, len(ranks)) * stride, stride)
            objections = {
                rank: (
                    chip.serial in world.named,
                    tried[chip.host],
                    chip.host in far[serial],
                    len(far[chip.serial]),
                    chip.host in accused_hosts,
                    load[rank],
                )
                for rank in (ranks[place % len(ranks)] for place in places)
                if (chip := roster.chips[rank]).host != roster.chips[suspect].host
            }
            if objections:
                relay = chosen[role][suspect] = min(objections, key=objections.__getitem__)
                load[relay] += 1
        return Relays(*chosen)
