"""What the audit needs from a trainer. The protocol is written once, against these interfaces."""

from collections.abc import Mapping, Sequence
from dataclasses import dataclass
from typing import Any, Protocol, runtime_checkable

from numpy.typing import NDArray

from replayaudit.evidence_pb2 import Claim

Array = NDArray[Any]

#: Checksums are linear modulo this prime, so the checksum of a sum is the sum of the checksums.
PRIME = 2**61 - 1


@dataclass(frozen=True, slots=True)
class Outcome:
    """What came of one piece of work. The same work gives the same outcome on any healthy chip."""

    fingerprint: bytes  #: 16 bytes that cover every intermediate result
    checksum: int  #: the linear checksum of the output alone
    checks: Claim.Checks


@dataclass(frozen=True, slots=True)
class Gradient:
    """One rank's gradient for one step."""

    values: Array
    parts: Sequence[Outcome]  #: one for each micro-batch
    whole: Outcome  #: covers the parts and their sum; its checksum is that of `values`


@dataclass(frozen=True, slots=True)
class Update:
    """The next state, as one replica computed it."""

    outcome: Outcome  #: its fingerprint is what `Job.adopt` would return for the next state
    total_checksum: int  #: of the summed gradient, best taken while the update has it in cache
    #: Empty, unless the old state, or the weights as used, changed while the step was using them.
    #: It then goes into the update's claim: it is evidence even if the next state came out right.
    damage: bytes = b""


class Job(Protocol):
    """A data-parallel trainer. Nothing changes its state but `commit` and writes to `state()`."""

    micro_batches: int
    #: All that `assignment` depends on but the step and the rank, such as a seed. The audit sets it
    #: to what it was in an earlier attempt, for one step, to hear a case about that attempt.
    data_order: str

    def state(self) -> Mapping[str, Array]:
        """The committed training state, as writable contiguous arrays."""

    def fingerprint(self) -> bytes:
        """Reads all that `state()` now holds, without accepting it."""

    def adopt(self) -> bytes:
        """Accepts what `state()` now holds, reading all of it, and returns its fingerprint."""

    def assignment(self, step: int, rank: int) -> bytes:
        """Names the data and settings that `rank` is given in `step`."""

    def gradient(self, step: int, rank: int) -> Gradient:
        """Computes this worker's own gradient. It is the first call of every step."""

    def replay_part(self, step: int, rank: int, part: int) -> Outcome:
        """Redoes one micro-batch of any rank, leaving this worker's own gradient as it is."""

    def replay_gradient(self, step: int, rank: int) -> Gradient:
        """Redoes all micro-batches of any rank, into a new buffer."""

    def checksum(self, values: Array) -> int:
        """The linear checksum of a gradient, a sum of gradients, or any flat slice of either."""

    def add(self, step: int, pieces: Sequence[Array]) -> Array:
        """Redoes a hop of the exchange."""

    def update(self, step: int, total: Array) -> Update:
        """Computes the next state beside the old one. `total` and the gradient stay as they are.

        Nothing is replayed until the next state has been committed or discarded.
        """

    def proposed(self) -> Mapping[str, Array]:
        """The next state, between `update` and `commit`, laid out like `state()`."""

    def commit(self) -> None:
        """Makes the next state the state."""

    def discard(self) -> None:
        """Drops the next state, so that `state()` is again what it was before `update`.

        It does nothing if there is no next state.
        """

    def export(self, step: int, piece: Array) -> Array:
        """Brings a slice of the state to host memory, for checkpoint `step`."""


@dataclass(frozen=True, slots=True)
class Hop:
    """A sum that this worker made for everyone in the last exchange."""

    received: Sequence[Array]
    sent: Array


@dataclass(frozen=True, slots=True)
class Transfer:
    """Messages that this worker sent and received at one time in the last exchange, by peer.

    The arrays are the worker's own buffers, which must stay as they are until the next exchange.
    """

    sent: Mapping[int, Array]
    received: Mapping[int, Array]
    #: `replayaudit.digest.digest` of received messages, taken on arrival. With it, damage after
    #: that is blamed on this chip at once, and not on the link. A hop's inputs need none.
    fingerprints: Mapping[int, bytes]


@dataclass(frozen=True, slots=True)
class Relays:
    """Detours that tell an accused link's ends apart. Each maps a suspect's rank to a relay's."""

    outgoing: Mapping[int, int]  #: all that the suspect sends goes to its relay first
    incoming: Mapping[int, int]  #: all that it receives comes from its relay

    def path(self, sender: int, receiver: int) -> tuple[int, int, int, int]:
        """The ranks that hold a message before and after each of three legs, which may be empty."""
        first, last = self.outgoing.get(sender, sender), self.incoming.get(receiver, receiver)
        if first == receiver or last == sender:
            return sender, sender, receiver, receiver
        return sender, first, last, receiver


class PeerLostError(ConnectionError):
    """A peer died, fell silent past the deadline, or is in another phase."""


class Ranks(Protocol):
    """The collectives that the audit itself needs. Each raises `PeerLostError` and never hangs."""

    rank: int
    size: int

    def gather(self, item: bytes) -> Sequence[bytes]:
        """Every rank's item. Used only when the group forms."""

    def tally(self, phase: int, words: Array) -> Array:
        """Sums a short int64 vector. All ranks must give the same `phase`."""


class Group(Ranks, Protocol):
    """The collectives of an exact job, whose gradient exchange the audit calls too."""

    def exchange(self, step: int, gradient: Array) -> Array:
        """Sums the gradients into a flat buffer of its own, leaving `gradient` as it is."""


@runtime_checkable
class TracedGroup(Protocol):
    """What a `Group` adds so that a wrong sum can be traced to a chip. Or all are suspects."""

    def hops(self) -> Sequence[Hop]:
        """The sums that this worker made in the last exchange."""

    def transfers(self) -> Sequence[Transfer]:
        """This worker's messages in the last exchange, in order. Relayed ones are among them."""

    def reroute(self, relays: Relays) -> None:
        """Sends the messages of later exchanges along `relays.path`. All ranks call it alike."""
