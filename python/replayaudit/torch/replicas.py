"""Who else holds what this rank holds. Their prints must be alike, which checks every bit."""

import json
from collections import Counter
from collections.abc import Collection, Sequence
from functools import partial

import torch.distributed as dist
from torch import Tensor
from torch.distributed.tensor import DTensor
from torch.nn.parallel import DistributedDataParallel

from replayaudit.crew import Crew
from replayaudit.digest import draw
from replayaudit.evidence_pb2 import Grade
from replayaudit.torch.checkpoint.state import State
from replayaudit.torch.prints import Print, combine, local, overwrite, packed

#: Updates with an operator that the replicas must agree on, before a vote on it can name a chip.
#: One would not do, since a warm-up may start from a learning rate of 0.
TRIALS = 2
MAX_KERNELS = 100_000


class Replicas:
    """Making it is a collective. Each vote sums to 0 over all ranks if the copies are alike."""

    def __init__(self, crew: Crew, state: State) -> None:
        self._crew, self._state = crew, state
        self._agreed: Counter[str] = Counter()
        #: The next update is likely to have operators that are `untried`.
        self.on_trial = True
        #: They split an update between them, so one's error would be in all their states alike.
        self.entangled = False
        ranks = set(_ranks(state))
        self._become([rank for rank in crew.roster.spread if rank in ranks])
        unsplit = list(state.whole_parameters()) if len(self.ranks) == 1 else []
        self._shared = _shared_weights(crew, unsplit)

    def vote(self, prints: list[Print]) -> int:
        return draw(combine(prints)) * _factor(self._crew.rank, self.ranks[0], len(self.ranks))

    def vote_on_gradients(self, prints: list[Print]) -> int:
        """Ranks that are no replicas may share some weights, as under tensor parallelism."""
        total = self.vote(prints)
        if self._shared and self._crew.lineage.grade != Grade.tainted:  # or they may have drifted
            names = self._state.named_gradients()
            for name, each in zip(names, prints, strict=True):
                total += self._shared.get(name, 0) * draw(name, int(each))
        return total

    def agreed_on(self, kernels: Collection[str]) -> None:
        """Notes that all replicas got the same from an update with these operators."""
        if len(self._agreed) < MAX_KERNELS:
            self._agreed.update(kernels)
        self.on_trial = self.untried(kernels)

    def untried(self, kernels: Collection[str]) -> bool:
        """Whether a healthy replica might have another kernel for one of these."""
        return any(self._agreed[each] < TRIALS for each in kernels)

    def unlike_states(self) -> str:
        """A collective. Says so if replicas do not even hold tensors of the same names."""
        names = draw(*self._state.tensors())
        unlike = self._crew.tally.take(unlike=self.vote([names]))["unlike"]
        return "each replica must keep the optimizer's state for all weights" if unlike else ""

    def restore(self, dissenters: Collection[int]) -> None:
        """A collective. Each of these takes the state of a replica that is none of them."""
        board, tensors = self._crew.board, [local(t).data for t in self._state.tensors().values()]
        source = next(rank for rank in self.ranks if rank not in dissenters)
        for index, tensor in enumerate(tensors):
            key = f"state/{self._crew.step}/{index}"
            if self._crew.rank == source:
                board.post(key, partial(packed, [tensor]))
            elif self._crew.rank in dissenters:
                overwrite([tensor], board.fetch(source, key))
        board.meet(b"")

    def split_off(self, dissenters: Collection[int]) -> None:
        """If the job goes on, those that differ are nobody's replica any more."""
        rank, others = self._crew.rank, [each for each in self.ranks if each not in dissenters]
        self._become([rank] if rank in dissenters else others)

    def _become(self, ranks: Sequence[int]) -> None:
        roster = self._crew.roster
        hosts = {roster.chips[rank].host for rank in ranks}
        #: The ranks that hold all that this one holds, with this one, as the roster spreads them.
        self.ranks = ranks
        #: Replicas on three hosts check each other's updates. Any other is done twice, by tape.
        self.too_few = len(ranks) == 1 or len(hosts) < min(3, roster.host_count)


def _factor(rank: int, first: int, count: int) -> int:
    return 1 - count if rank == first else 1


def _ranks(state: State) -> list[int]:
    if any(name.startswith("optimizer.master.") for name in state.tensors()):
        return [dist.get_rank()]
    groups = set()
    for model in state.models:
        if isinstance(model, DistributedDataParallel) and not model.parameters_to_ignore:
            groups.add(tuple(dist.get_process_group_ranks(model.process_group)))
        else:
            groups |= {_holders(parameter) for parameter in model.parameters()}
    return list(groups.pop()) if len(groups) == 1 else [dist.get_rank()]


def _holders(parameter: Tensor) -> tuple[int, ...]:
    if isinstance(parameter, DTensor) and parameter.placements[0].is_replicate():
        return tuple(dist.get_process_group_ranks(parameter.device_mesh.get_group(0)))
    return (dist.get_rank(),)


def _shared_weights(crew: Crew, names: list[str]) -> dict[str, int]:
    """A collective. The factor of each of these weights that other ranks name too."""

    def merge(items: list[bytes]) -> bytes:
        holders: dict[str, tuple[int, int]] = {}  # the first, and how many
        for name, (rank, count) in (pair for item in items for pair in json.loads(item).items()):
            first, earlier = holders.get(name, (rank, 0))
            holders[name] = first, earlier + count
        return json.dumps(holders).encode()

    mine = json.dumps(dict.fromkeys(names, (crew.rank, 1))).encode()
    holders = json.loads(crew.board.meet(mine, merge))
    return {name: _factor(crew.rank, *holders[name]) for name in names if holders[name][1] > 1}
