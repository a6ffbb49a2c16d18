"""The `World` of an exact job, whose ranks are replicas and can give each other the whole state."""

from collections.abc import Mapping
from dataclasses import dataclass, fields

import numpy as np

from replayaudit.digest import digest
from replayaudit.evidence_pb2 import Lineage, Work
from replayaudit.group.rendezvous import HeldState
from replayaudit.group.world import World
from replayaudit.job import Array, Group, Job, PeerLostError
from replayaudit.replay.links import AccusedLinks


@dataclass(slots=True, kw_only=True)
class ExactWorld(World):
    """A `World` that also has the trainer, and the links that have damaged a message."""

    group: Group
    job: Job
    links: AccusedLinks

    @classmethod
    def of(cls, world: World, job: Job) -> "ExactWorld":
        shared = {each.name: getattr(world, each.name) for each in fields(world)}
        links = AccusedLinks.load(world)
        return cls(job=job, links=links, **shared)

    def gradient_work(self, rank: int, part: int | None = None) -> Work:
        """One micro-batch of `rank` in this step, or all of them."""
        inputs = digest(self.lineage.state, self.job.assignment(self.step, rank))
        return self.work(
            Work.gradient if part is None else Work.micro_batch, inputs, rank, part or 0
        )

    def update_work(self, total_checksum: int, settings: bool = True) -> Work:
        """This step's update. The job's `settings` count, as another job may reopen its case."""
        more = [self.job.assignment(self.step, 0)] if settings else []
        return self.work(Work.update, digest(self.lineage.state, total_checksum, *more))

    def offer(self, name: str, arrays: Mapping[str, Array]) -> None:
        """Posts arrays on the side channel, for other ranks to `take`."""
        for index, array in enumerate(arrays.values()):
            self.side_channel.post(f"{name}/{index}", array)

    def take(self, rank: int, name: str, arrays: Mapping[str, Array]) -> None:
        """Overwrites `arrays` with those that `rank` offers."""
        for index, array in enumerate(arrays.values()):
            raw = self.side_channel.fetch(rank, f"{name}/{index}")
            array[...] = np.frombuffer(raw, array.dtype).reshape(array.shape)


def share_state(world: ExactWorld, offers: Mapping[HeldState, list[int]]) -> None:
    """Gives every rank the newest state that any of them holds.

    A state is committed only after all replicas have agreed on it, so one intact copy is enough.
    """
    if not offers:
        raise ValueError("no worker holds an intact state; resume from a checkpoint")
    best = max(offers, key=lambda offer: (offer[:3], len(offers[offer])))
    holders = offers[best]
    if best[0] == 0 and len(holders) < world.group.size:
        raise ValueError("the workers do not start from the same state; give them the same seed")

    world.offer("state", world.job.state())
    mine = world.lineage.SerializeToString() if world.rank == holders[0] else b""
    lineage = Lineage.FromString(world.side_channel.all_reduce(mine))
    if world.rank not in holders:
        world.take(holders[world.rank % len(holders)], "state", world.job.state())
        if world.job.adopt().hex() != lineage.state:
            raise PeerLostError("the state that another rank sent has the wrong fingerprint")
    world.lineage = lineage
    world.side_channel.barrier()  # nobody changes a state that another is still reading


def data_has_changed(world: ExactWorld) -> bool:
    """Whether any attempt, from the one that reached this state on, had other data."""
    changed = world.rank == 0 and world.folder.data_orders(world.lineage.attempt) - {
        world.data_order
    }
    return bool(world.side_channel.all_reduce(b"!" if changed else b""))
