"""The crew of an exact job. Its workers are replicas, so any can give another the whole state."""

from collections.abc import Mapping
from dataclasses import dataclass, fields

import numpy as np

from replayaudit.crew import Crew
from replayaudit.digest import digest
from replayaudit.evidence_pb2 import Lineage, Work
from replayaudit.exact.links import AccusedLinks
from replayaudit.job import Array, Group, Job, PeerLostError
from replayaudit.joining import Holding


@dataclass(slots=True, kw_only=True)
class ExactCrew(Crew):
    group: Group
    job: Job
    links: AccusedLinks
    key: bytes  #: the run's

    @classmethod
    def of(cls, crew: Crew, job: Job, links_to_name: int) -> "ExactCrew":
        shared = {each.name: getattr(crew, each.name) for each in fields(crew)}
        links = AccusedLinks.load(crew, links_to_name)
        return cls(job=job, links=links, key=crew.folder.key(), **shared)

    def gradient_work(self, rank: int, part: int | None = None) -> Work:
        """One micro-batch of `rank` in this step, or all of them."""
        inputs = digest(self.lineage.state, self.job.assignment(self.step, rank))
        return self.work(
            Work.gradient if part is None else Work.micro_batch, inputs, rank, part or 0
        )

    def offer(self, name: str, arrays: Mapping[str, Array]) -> None:
        for index, array in enumerate(arrays.values()):
            self.board.post(f"{name}/{index}", array)

    def take(self, rank: int, name: str, arrays: Mapping[str, Array]) -> None:
        """Overwrites `arrays` with those that `rank` offers."""
        for index, array in enumerate(arrays.values()):
            raw = self.board.fetch(rank, f"{name}/{index}")
            array[...] = np.frombuffer(raw, array.dtype).reshape(array.shape)


def share_state(crew: ExactCrew, offers: Mapping[Holding, list[int]]) -> None:
    """Gives every worker the newest state that one of them holds.

    A state is committed only after all replicas have voted for it, so one intact copy is enough.
    """
    if not offers:
        raise ValueError("no worker holds an intact state; resume from a checkpoint")
    best = max(offers, key=lambda offer: (offer[:3], len(offers[offer])))
    holders = offers[best]
    if best[0] == 0 and len(holders) < crew.group.size:
        raise ValueError("the workers do not start from the same state; give them the same seed")

    crew.offer("state", crew.job.state())
    mine = crew.lineage.SerializeToString() if crew.rank == holders[0] else b""
    lineage = Lineage.FromString(crew.board.meet(mine))
    if crew.rank not in holders:
        crew.take(holders[crew.rank % len(holders)], "state", crew.job.state())
        if crew.job.adopt().hex() != lineage.state:
            raise PeerLostError("the state that a peer gave is not the one that was voted")
    crew.lineage = lineage
    crew.board.meet(b"")  # nobody changes a state that another is still reading


def data_has_changed(crew: ExactCrew) -> bool:
    """Whether any attempt, from the one that reached this state on, had other data."""
    changed = crew.rank == 0 and crew.folder.data_orders(crew.lineage.attempt) - {crew.data_order}
    return bool(crew.board.meet(b"!" if changed else b""))
