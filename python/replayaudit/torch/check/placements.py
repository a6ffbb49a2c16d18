"""Compares the copies that a DTensor's placements say are equal, on any dimension of its mesh.

Under tensor parallelism such ranks are no replicas, but share a few weights, like the norms'. If
nobody sums the gradients of those, the copies drift apart, and no checkpoint holds one model.
"""

from typing import Any, NamedTuple

from torch import Tensor
from torch.distributed.tensor import DTensor

from replayaudit.digest import draw
from replayaudit.group.world import World
from replayaudit.torch import internals
from replayaudit.torch.check.agreement import compare
from replayaudit.torch.check.fingerprint import Fingerprint, combine

DRIFTED = (
    "its copy of {} differs from another rank's, though its placement is Replicate. Start the "
    "copies alike, and sum their gradients over those ranks"
)


class _Holders(NamedTuple):
    """The ranks that have the same part of a tensor."""

    first: int
    size: int
    #: A hash of their ranks.
    name: int


class PlacedCopies:
    """Every rank has one. Each update calls `note`, and its tally `term` and `differ`."""

    def __init__(self, world: World) -> None:
        self._world = world
        self._holders: dict[tuple[int, Any], tuple[Any, _Holders]] = {}
        #: The names of this rank's copies, by who holds them and whether they are an optimizer's.
        self._names: dict[tuple[_Holders, bool], dict[str, int]] = {}
        #: Their fingerprints, at the indices in `_names`. Resolve them before `term`.
        self.fingerprints: list[Fingerprint] = []
        #: After `differ`: None if no copies differ. Otherwise the name of one that may be wrong on
        #: this rank, or "".
        self.wrong: str | None = None

    def note(self, tensors: dict[str, Tensor], fingerprints: dict[str, Fingerprint]) -> None:
        self._names, self.fingerprints = {}, []
        for name, fingerprint in fingerprints.items():
            tensor = tensors[name]
            if isinstance(tensor, DTensor) and (holders := self._holders_of(tensor)).size > 1:
                names = self._names.setdefault((holders, name.startswith("optimizer.")), {})
                names[name] = len(self.fingerprints)
                self.fingerprints.append(fingerprint)

    def term(self) -> int:
        """A term for the tally. The sum over all ranks is 0 only if all copies are equal."""
        rank = self._world.rank
        return sum(
            draw(key, value) * (1 - holders.size if rank == holders.first else 1)
            for (holders, _), (key, value) in zip(self._names, self._ballots().items(), strict=True)
        )

    def differ(self, total: int) -> bool:
        """Whether any copies differ, given the sum of all ranks' terms.

        They need not if that is not 0: one holder may keep an optimizer's state for all.
        """
        world, self.wrong = self._world, None
        if not total:
            return False
        split = compare(world, ballots := self._ballots()).splits
        if not world.tally.take(differs=bool(split))["differs"]:
            return False
        each_copy = {
            f"{key} {name}": int(self.fingerprints[index])
            for key, names in zip(ballots, self._names.values(), strict=True)
            for name, index in names.items()
            if key in split
        }
        found = compare(world, each_copy).splits
        names = (key.partition(" ")[2] for key, each in found.items() if each.outvoted)
        self.wrong = min(names, default="")  # A weight comes before its optimizer's state.
        return True

    def _ballots(self) -> dict[str, int]:
        return {
            str(draw(holders.name, *names)): combine([self.fingerprints[i] for i in names.values()])
            for (holders, _), names in self._names.items()
        }

    def _holders_of(self, tensor: DTensor) -> _Holders:
        mesh = tensor.device_mesh
        if (key := (id(mesh), tensor.placements)) not in self._holders:
            ranks = [self._world.rank]
            if coordinates := mesh.get_coordinate():
                places = zip(tensor.placements, coordinates, strict=True)
                index = tuple(slice(None) if p.is_replicate() else at for p, at in places)
                with internals.unwatched():
                    ranks = sorted(mesh.mesh[index].flatten().tolist())
            # It keeps the mesh, so that no other gets its `id`.
            self._holders[key] = mesh, _Holders(ranks[0], len(ranks), draw(*ranks))
        return self._holders[key][1]
