"""The interfaces that an exact trainer implements, and the values that it returns to the audit.

`Job` is the model and its optimizer, and `Group` is the communication between ranks. The audit runs
a step by calling them. docs/integration.md has a complete example. PyTorch jobs implement none of
this, but their audit shares `Outcome`, `Ranks` and `PeerLostError`.
"""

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
    """A summary of one piece of work's result, which is the same on any healthy chip.

    Attributes:
        fingerprint: 16 bytes that depend on the output and on every intermediate result.
        checksum: The linear checksum of the output alone.
        checks: Whether the work passed its self-check, failed it, or was not checked.
    """

    fingerprint: bytes
    checksum: int
    checks: Claim.Checks


@dataclass(frozen=True, slots=True)
class Gradient:
    """One rank's gradient for one step.

    Attributes:
        values: The gradient, summed over this rank's micro-batches.
        parts: The outcome of each micro-batch.
        whole: The outcome of all micro-batches and of their sum. Its checksum is that of `values`,
            and the audit raises an alarm unless those of the parts add up to it.
    """

    values: Array
    parts: Sequence[Outcome]
    whole: Outcome


@dataclass(frozen=True, slots=True)
class Update:
    """The result of an optimizer step on one replica, before it is committed.

    Attributes:
        outcome: Its fingerprint must be what `Job.adopt` would return for the next state.
        total_checksum: The checksum of the summed gradient that was applied. It is cheapest to take
            while the update has that gradient in cache.
        damage: Normally empty. If the old state or the weights changed in memory while the step
            used them, a digest of that change. It is evidence against the chip even if the next
            state came out right.
    """

    outcome: Outcome
    total_checksum: int
    damage: bytes = b""


class Job(Protocol):
    """A data-parallel trainer in exact arithmetic, as the audit drives it.

    In each step the audit calls `gradient`, sums the result over all ranks, and calls `update`. If
    the step was sound it calls `commit`, and otherwise `discard`. Only `commit`, and the audit's
    writes to the arrays of `state()`, may change the state.

    Attributes:
        micro_batches: How many micro-batches each rank computes in a step. It may change from one
            step to the next, but on all ranks alike.
        data_order: All that `assignment` depends on besides the step and the rank, such as a seed.
            To replay a step of an earlier attempt, the audit briefly sets it to what it was then.
    """

    micro_batches: int
    data_order: str

    def state(self) -> Mapping[str, Array]:
        """Gives access to the committed weights and optimizer state.

        Returns:
            Writable, contiguous arrays by name. They must be the state itself, and not copies.
        """

    def fingerprint(self) -> bytes:
        """Fingerprints what the arrays of `state()` hold now, and changes nothing.

        Returns:
            The fingerprint, computed from all of their bytes and not from a cache.
        """

    def adopt(self) -> bytes:
        """Makes what the arrays of `state()` hold now the job's state.

        The audit calls it at the start, and after it has written to those arrays. Rebuild here
        whatever the job derives from its state.

        Returns:
            The state's fingerprint.
        """

    def assignment(self, step: int, rank: int) -> bytes:
        """Identifies the inputs of one rank's work, so that replays can be matched with it.

        Args:
            step: The step, counted from 1.
            rank: Any rank.

        Returns:
            Bytes that differ whenever the data or settings do, the optimizer's included, and are
            the same on every worker.
        """

    def gradient(self, step: int, rank: int) -> Gradient:
        """Computes and checks this worker's own gradient. It is the first call of every step.

        Args:
            step: The step, counted from 1.
            rank: This worker's rank.

        Returns:
            The gradient and its outcomes.
        """

    def replay_part(self, step: int, rank: int, part: int) -> Outcome:
        """Computes one micro-batch of any rank again, leaving this worker's own gradient as it is.

        Args:
            step: The step in progress.
            rank: The rank whose data to use.
            part: The micro-batch, counted from 0.

        Returns:
            The outcome that a healthy chip has in `Gradient.parts` for it.
        """

    def replay_gradient(self, step: int, rank: int) -> Gradient:
        """Computes the whole gradient of any rank again, into a new buffer.

        Args:
            step: The step in progress.
            rank: The rank whose data to use.

        Returns:
            What `gradient` returns on that rank if its chip is healthy.
        """

    def checksum(self, values: Array) -> int:
        """Takes a linear checksum, so that the checksum of a sum is the sum of the checksums.

        Args:
            values: A gradient, a sum of gradients, or a flat slice of either.

        Returns:
            The checksum, modulo `PRIME`.
        """

    def add(self, step: int, pieces: Sequence[Array]) -> Array:
        """Replays a `Hop`: one of the sums that make up the gradient exchange.

        Args:
            step: The step in progress.
            pieces: What the disputed rank received.

        Returns:
            Their sum, in their own dtype.
        """

    def update(self, step: int, total: Array) -> Update:
        """Computes the next state, and keeps the old one until `commit` or `discard`.

        The audit asks for no replay, and not for `state`, until one of those two.

        Args:
            step: The step in progress.
            total: The sum of all ranks' gradients. Leave it, and this rank's gradient, unchanged.

        Returns:
            The outcome of the update.
        """

    def proposed(self) -> Mapping[str, Array]:
        """Gives access to the next state. Valid between `update` and `commit` or `discard`.

        Returns:
            Arrays with the names and shapes of `state()`.
        """

    def commit(self) -> None:
        """Replaces the state with the one that `update` computed."""

    def discard(self) -> None:
        """Drops the state that `update` computed, if there is one, and keeps the old one."""

    def export(self, step: int, piece: Array) -> Array:
        """Copies a slice of the state from the chip to host memory, to be written to a checkpoint.

        Args:
            step: The checkpoint's step.
            piece: A flat slice of one of the arrays of `state()`.

        Returns:
            The same values in host memory. A job on CPUs can return `piece` itself.
        """


@dataclass(frozen=True, slots=True)
class Hop:
    """One sum that this worker computed as its part of the last gradient exchange.

    Attributes:
        received: The pieces that it added up.
        sent: The sum that it passed on.
    """

    received: Sequence[Array]
    sent: Array


@dataclass(frozen=True, slots=True)
class Transfer:
    """The messages that this worker sent and received in one round of the last exchange.

    The arrays are the worker's own buffers, which must stay unchanged until the next exchange.

    Attributes:
        sent: What it sent, by the receiver's rank.
        received: What it received, by the sender's rank.
        fingerprints: `replayaudit.digest.digest` of received messages, taken as they arrived. With
            it, later damage is blamed on this chip and not on the link. The inputs of a `Hop` need
            none.
    """

    sent: Mapping[int, Array]
    received: Mapping[int, Array]
    fingerprints: Mapping[int, bytes]


@dataclass(frozen=True, slots=True)
class Relays:
    """Detours for the exchange, which show which end of a faulty link is to blame.

    A damaged message may be the sender's fault or the receiver's. So each suspect's traffic is
    routed through a relay on another host. Later faults then involve only the guilty one.

    Attributes:
        outgoing: By a suspect's rank, the relay that all its messages go to first.
        incoming: By a suspect's rank, the relay that all its messages come from.
    """

    outgoing: Mapping[int, int]
    incoming: Mapping[int, int]

    def path(self, sender: int, receiver: int) -> tuple[int, int, int, int]:
        """Gives the route of a message.

        Args:
            sender: The rank that the message starts from.
            receiver: The rank that it is for.

        Returns:
            The four ranks that hold it in turn. Where two neighbours are equal, nothing is sent.
        """
        first, last = self.outgoing.get(sender, sender), self.incoming.get(receiver, receiver)
        if first == receiver or last == sender:
            return sender, sender, receiver, receiver
        return sender, first, last, receiver


class PeerLostError(ConnectionError):
    """Another rank died, missed the deadline, or is at another point in the protocol."""


class Ranks(Protocol):
    """The collectives that the audit needs for its own messages.

    Each must raise `PeerLostError` when a rank fails, and never hang.

    Attributes:
        rank: This worker's rank, from 0.
        size: The number of workers.
    """

    rank: int
    size: int

    def gather(self, item: bytes) -> Sequence[bytes]:
        """An all-gather of bytes. The audit uses it only as the group forms and as it ends.

        Args:
            item: This rank's bytes. Lengths may differ between ranks.

        Returns:
            Every rank's item, in the order of the ranks.

        Raises:
            PeerLostError: If a rank fails.
        """

    def tally(self, phase: int, words: Array) -> Array:
        """An all-reduce (sum) of a short int64 vector. The audit calls it in every step.

        Args:
            phase: A number that is the same on all ranks that are making the same call. The group
                may use it to notice a rank that is out of step.
            words: This rank's vector.

        Returns:
            The sum of all ranks' vectors.

        Raises:
            PeerLostError: If a rank fails.
        """


class Group(Ranks, Protocol):
    """The collectives of an exact job: those of `Ranks`, and the gradient exchange."""

    def exchange(self, step: int, gradient: Array) -> Array:
        """An all-reduce (sum) of the gradients.

        While a link of a `TracedGroup` is accused, the audit repeats a finished step's exchange.

        Args:
            step: The step that the gradient is of.
            gradient: This rank's gradient. Leave it unchanged.

        Returns:
            The sum, in a flat buffer of the group's own.

        Raises:
            PeerLostError: If a rank fails.
        """


@runtime_checkable
class TracedGroup(Protocol):
    """Optional methods of a `Group`, with which a wrong sum can be traced to one chip.

    Without them a wrong sum is still detected, but every chip is a suspect.
    """

    def hops(self) -> Sequence[Hop]:
        """Lists the sums that this worker computed in the last exchange.

        Returns:
            The hops, in order.
        """

    def transfers(self) -> Sequence[Transfer]:
        """Lists this worker's messages in the last exchange, including those that it relayed.

        Returns:
            The transfers, in order.
        """

    def reroute(self, relays: Relays) -> None:
        """Changes the routes of later exchanges. All ranks call it together, between exchanges.

        Args:
            relays: Each message must now follow `relays.path`.
        """
