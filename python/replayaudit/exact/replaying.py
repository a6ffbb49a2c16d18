"""How a witness in an exact job replays disputed work.

All ranks are replicas, so a witness has the same weights as the accused, and can load its data.
"""

from collections.abc import Sequence

import numpy as np

from replayaudit.digest import digest
from replayaudit.evidence_pb2 import Claim, Work
from replayaudit.exact.world import ExactWorld
from replayaudit.job import Array, Outcome, PeerLostError
from replayaudit.replay.witnesses import WitnessPool


class ExactWitnessPool(WitnessPool):
    """Witnesses that replay gradients and hops."""

    _world: ExactWorld

    def offer_hop(self, part: int, received: Sequence[Array]) -> bytes:
        """Lets witnesses fetch what a hop of this worker received. Returns its digest."""
        pieces = np.stack(received)
        shape = f"{pieces.dtype.str} {len(pieces)}"
        self._world.side_channel.post(f"hop/{self._world.step}/{part}/shape", shape.encode())
        self._world.side_channel.post(f"hop/{self._world.step}/{part}", pieces)
        return digest(pieces)

    def _redo(self, work: Work) -> Outcome:
        world, job = self._world, self._world.job
        if work.kind == Work.hop:
            pieces = list(self._fetch_hop(work))
            return hop_outcome(world, pieces, job.add(work.step, pieces))
        if work.kind == Work.micro_batch:
            return job.replay_part(work.step, work.rank, work.part)
        gradient = job.replay_gradient(work.step, work.rank)
        world.side_channel.post(f"gradient/{work.step}/{work.rank}", gradient.values)
        return gradient.whole

    def _fetch_hop(self, work: Work) -> Array:
        name = f"hop/{work.step}/{work.part}"
        dtype, count = self._world.side_channel.fetch(work.rank, f"{name}/shape").decode().split()
        pieces = np.frombuffer(self._world.side_channel.fetch(work.rank, name), dtype)
        # With other inputs, this healthy witness would look wrong.
        if digest(pieces).hex() != work.inputs:
            raise PeerLostError(f"rank {work.rank} gave other inputs than it claimed")
        return pieces.reshape(int(count), -1)


def hop_outcome(world: ExactWorld, received: Sequence[Array], sent: Array) -> Outcome:
    """Checks a sum in 64 bits. It may wrap around, as a healthy chip's does on a corrupt input."""
    adds_up = np.array_equal(sent, np.sum(received, 0, np.int64).astype(sent.dtype))
    return Outcome(
        digest(sent), world.job.checksum(sent), Claim.passed if adds_up else Claim.failed
    )
