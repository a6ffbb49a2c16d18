"""How a witness of an exact job redoes disputed work. It holds the same state as the accused."""

from collections.abc import Sequence

import numpy as np

from replayaudit.court import Court
from replayaudit.digest import digest
from replayaudit.evidence_pb2 import Claim, Work
from replayaudit.exact.crew import ExactCrew
from replayaudit.job import Array, Outcome, PeerLostError


class ExactCourt(Court):
    _crew: ExactCrew

    def offer_hop(self, part: int, received: Sequence[Array]) -> bytes:
        """Lets witnesses fetch what a hop of this worker received. Returns its digest."""
        pieces = np.stack(received)
        shape = f"{pieces.dtype.str} {len(pieces)}"
        self._crew.board.post(f"hop/{self._crew.step}/{part}/shape", shape.encode())
        self._crew.board.post(f"hop/{self._crew.step}/{part}", pieces)
        return digest(pieces)

    def _redo(self, work: Work) -> Outcome:
        crew, job = self._crew, self._crew.job
        if work.kind == Work.hop:
            pieces = list(self._fetch_hop(work))
            return hop_outcome(crew, pieces, job.add(work.step, pieces))
        if work.kind == Work.micro_batch:
            return job.replay_part(work.step, work.rank, work.part)
        gradient = job.replay_gradient(work.step, work.rank)
        crew.board.post(f"gradient/{work.step}/{work.rank}", gradient.values)
        return gradient.whole

    def _fetch_hop(self, work: Work) -> Array:
        name = f"hop/{work.step}/{work.part}"
        dtype, count = self._crew.board.fetch(work.rank, f"{name}/shape").decode().split()
        pieces = np.frombuffer(self._crew.board.fetch(work.rank, name), dtype)
        if digest(pieces).hex() != work.inputs:  # these would put the witness in the wrong
            raise PeerLostError(f"rank {work.rank} gave other inputs than it claimed")
        return pieces.reshape(int(count), -1)


def hop_outcome(crew: ExactCrew, received: Sequence[Array], sent: Array) -> Outcome:
    """Checks a sum in wider arithmetic. A hop that was fed a wild value may rightly wrap around."""
    adds_up = np.array_equal(sent, np.sum(received, 0, np.int64).astype(sent.dtype))
    return Outcome(digest(sent), crew.job.checksum(sent), Claim.passed if adds_up else Claim.failed)
