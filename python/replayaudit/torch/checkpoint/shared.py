"""Votes on the small values that ranks share, such as a learning rate or a loss scale.

No fingerprint of the weights covers them. If one rank's copy is wrong, then so is a checkpoint that
holds it, and every job that resumes from there. So the ranks vote before each checkpoint.

Other values rightly differ by rank, like a data loader's position. So only a *declared* value
counts against a chip: one that steers the update, or that the script says is shared. Any other may
be alike for days by chance. If it has changed alike and then parts, the job is only warned.
"""

import json
import logging
import re
from collections import Counter
from collections.abc import Callable, Iterable, Iterator, Mapping
from functools import partial
from statistics import mode
from typing import Any

from torch import Tensor, nn
from torch.amp.grad_scaler import GradScaler
from torch.distributed.tensor import DTensor
from torch.optim.lr_scheduler import LRScheduler, ReduceLROnPlateau
from torch.optim.swa_utils import AveragedModel

from replayaudit.digest import digest, draw
from replayaudit.evidence_pb2 import CaseFile, Chip, Grade, Point, Work
from replayaudit.group.world import World
from replayaudit.replay.inquest import MAX_SUSPECTS, Finding
from replayaudit.replay.witnesses import RELAYS
from replayaudit.torch.kernels.fingerprint import local
from replayaudit.torch.state.training import State, fingerprint_of, leaves_of

#: In place of a value's fingerprint, if the ranks do not all have the same.
DIFFERS = -1
#: How often to take a fingerprint that differs. A faulty chip may hash right bytes wrongly.
_TRIES = 5
#: Of what an optimizer or a framework holds, only the names are known. One further down in a
#: framework's state may be the model's or the data's.
_STEERS = re.compile(r"(framework\.[^.]*|(framework\.)?optimizer.*)(?<![a-z])(scaler|scheduler)")
#: What `ReduceLROnPlateau` keeps of a loss, which may be the rank's own.
_OF_A_METRIC = ".best", ".num_bad_epochs", ".cooldown_counter"
PARTED = (
    "replayaudit: %s changed alike on all ranks, and now differs on %s. From now on it is each "
    "rank's own. If the ranks must share it, that may be a fault: verify the run, and declare such "
    "values with shared_by_ranks = True. With False this is not said"
)

log = logging.getLogger("replayaudit")


class SharedValues:
    """Knows which values the ranks share. Every rank has one, and calls `vote` together."""

    def __init__(self, world: World, state: State) -> None:
        self._world, self._state = world, state
        #: Pipeline stages may have their own rates and scales, so each stage votes by itself.
        self._stage = digest(*state.parameters).hex()[:8]
        #: The values that have been alike in every vote, and their fingerprints at the first.
        self._first: dict[str, int] = {}
        self._shared: set[str] = set()
        self._own: set[str] = set()
        #: For each of the optimizers' settings, a hash of its values in all updates so far.
        self._used: dict[str, int] = {}

    def note_update(self) -> None:
        """Call it after each optimizer's step.

        A wrong rate spoils the weights, even if a scheduler has replaced it by the next vote.
        """
        for name, value in leaves_of("settings", self._state.settings()):
            key = f"{name} in an earlier step"
            self._used[key] = draw(self._used.get(key, 0), _steady_fingerprint(value))

    def alike_tensors(self) -> Iterator[Tensor]:
        """Those of `extra` that all ranks update alike: declared ones, and averages of weights.

        An average has a weight's shape, and is a DTensor or belongs to a second module.
        """
        state = self._state
        yield from state.extra_tensors(lambda each: _said(each) is True)
        shapes = {local(each).shape for each in state.parameters.values() if each.numel() > 1}
        undeclared = state.extra_tensors(lambda each: _said(each) is None)
        placed = (each for each in undeclared if isinstance(each, DTensor))
        of_modules = state.extra_tensors(lambda e: _said(e) is None and isinstance(e, nn.Module))
        yield from (each for each in (*placed, *of_modules) if local(each).shape in shapes)

    def check(
        self, small_state: Mapping[str, Any], framework: Mapping[str, Any] | None = None
    ) -> Finding:
        """Votes. If a declared value differs, taints the job and tells the service whom to suspect.

        Nobody is named, since no replay has shown where the value went wrong.
        """
        world, lineage = self._world, self._world.lineage
        name, suspects = self.vote(small_state, framework)
        if not name:
            return Finding()
        chips = ", ".join(chip.name for chip in suspects[:4])
        note = f"ranks should share {name}, but it differs on {chips}"
        if name.startswith("extra."):
            note += ". If each rank has its own, set shared_by_ranks = False on that object"
        if world.rank == 0:
            world.notify("alarm", reason=note)
        if world.roster.reporters.get(world.rank, RELAYS) < RELAYS:
            work = world.work(Work.exchange, digest(lineage.state, name))
            world.spool.case_file(CaseFile(work=work, suspects=suspects[:MAX_SUSPECTS], note=note))
        lineage.grade = Grade.tainted
        lineage.first_bad.CopyFrom(Point(attempt=lineage.attempt, step=world.step))
        return Finding(spoiled=True, unresolved=note, suspects={chip.name for chip in suspects})

    def vote(
        self, small_state: Mapping[str, Any], framework: Mapping[str, Any] | None = None
    ) -> tuple[str, list[Chip]]:
        """Returns the name of a declared value that differs, and the chips that may have it wrong.

        If all is well that is `("", [])`. `framework` is what a framework's checkpoint will hold.
        """
        disputes: list[Callable[[], tuple[str, list[Chip]]]] = []
        self.vote_later(small_state, framework or {}, disputes.append)
        self._world.side_channel.shared.settle()
        return disputes[0]() if disputes else ("", [])

    def vote_later(
        self,
        small_state: Mapping[str, Any],
        framework: Mapping[str, Any],
        if_disputed: Callable[[Callable[[], tuple[str, list[Chip]]]], object],
    ) -> None:
        """Votes with the next round. If a value differs, `if_disputed` gets the rest of `vote`."""
        if self._world.lineage.grade == Grade.tainted:  # They may differ for good.
            return
        values = self._candidates(small_state, framework)
        keys = {f"{self._stage} {name}": name for name in values}
        mine = {key: fingerprint_of(values[name]) for key, name in keys.items()}

        def count(merged: bytes) -> None:
            agreed = json.loads(merged)
            for key, name in keys.items():
                if agreed[key] != DIFFERS and self._first.setdefault(name, mine[key]) != mine[key]:
                    self._shared.add(name)
                elif agreed[key] == DIFFERS and name not in self._shared:
                    self._own.add(name)
            if DIFFERS in agreed.values():
                if_disputed(partial(look_into, agreed))

        def look_into(agreed: dict[str, int]) -> tuple[str, list[Chip]]:
            averages = self._averaged_weights()
            disputed = {
                key: (_steady_fingerprint(values[n]), self._is_declared(n) or n in averages)
                for key, n in keys.items()
                if agreed[key] == DIFFERS and n in self._shared
            }
            return self._find_dissent(disputed)

        self._world.side_channel.shared.later(json.dumps(mine).encode(), agree, count)

    def _find_dissent(self, mine: dict[str, tuple[int, bool]]) -> tuple[str, list[Chip]]:
        """Gathers all ranks' fingerprints of the disputed values, which few jobs ever need."""
        world, ballots = self._world, dict[str, list[tuple[Chip, int, bool]]]()
        line = json.dumps([world.rank, mine]).encode() + b"\n" if mine else b""
        for rank, theirs in map(json.loads, world.side_channel.all_reduce(line).splitlines()):
            for key, (value, declared) in theirs.items():
                ballots.setdefault(key, []).append((world.roster.chips[rank], value, declared))
        for key, cast in sorted(ballots.items()):
            [(usual, count)] = Counter(value for _, value, _ in cast).most_common(1)
            others, name = [chip for chip, value, _ in cast if value != usual], key.split(" ", 1)[1]
            is_declared = cast[0][2]
            if others and is_declared and 2 * count >= len(cast):
                return name, others if 2 * count > len(cast) else [chip for chip, _, _ in cast]
            if others and not is_declared and world.rank == 0:
                log.warning(PARTED, name, ", ".join(chip.name for chip in others[:4]))
            if others and key.startswith(self._stage):
                self._own.add(name)
        return "", []

    def _candidates(
        self, small_state: Mapping[str, Any], framework: Mapping[str, Any]
    ) -> dict[str, Any]:
        """The values that may be shared, by name.

        Random generators, buffers and shards are each rank's own, and weights have their own vote.
        """
        extra = [name for name, each in self._state.extra.items() if _said(each) is not False]
        found = {
            "settings": small_state["settings"],
            "optimizer": {"numbers": small_state["numbers"], **self._state.helper_values()},
            "extra": {name: small_state["extra"][name] for name in extra},
        }
        values = {name: leaf for name, leaf in leaves_of("", found) if not _is_shard(leaf)}
        # The rest of a framework's state is checked as its files are read back.
        for name, leaf in leaves_of("framework", framework):
            if self._is_declared(name) and not (isinstance(leaf, Tensor) and leaf.dim()):
                values[name] = leaf
        values |= self._used
        self._shared.update(filter(self._is_declared, values))
        return {name: value for name, value in values.items() if name not in self._own}

    def _averaged_weights(self) -> set[str]:
        """Those of an `AveragedModel` follow from the model's alone. If they have changed alike,
        those are replicated, and so they count as declared. Its buffers may be each rank's own."""
        averages = ((n, e) for n, e in self._state.extra.items() if isinstance(e, AveragedModel))
        return {name for n, each in averages for name, _ in each.named_parameters(f"extra.{n}")}

    def _is_declared(self, name: str) -> bool:
        """Whether a value is known to be shared, before it has ever changed."""
        if name.startswith("extra."):
            extra = self._state.extra.items()
            return any(_said(each) and f"{name}.".startswith(f"extra.{n}.") for n, each in extra)
        steers = bool(_STEERS.match(name)) and not name.endswith(_OF_A_METRIC)
        return steers or name.startswith("settings.")


def _said(holder: Any) -> bool | None:
    """What an object in `extra`, or else its type, says of whether ranks share its state."""
    if (said := getattr(holder, "shared_by_ranks", None)) is not None:
        return bool(said)
    if isinstance(holder, GradScaler | LRScheduler):
        # That one keeps the best loss so far, which may be the rank's own.
        return None if isinstance(holder, ReduceLROnPlateau) else True
    is_loader = isinstance(holder, Iterable) and not isinstance(holder, nn.Module)
    return False if is_loader else None


def _is_shard(value: Any) -> bool:
    return isinstance(value, DTensor) and not all(p.is_replicate() for p in value.placements)


def _steady_fingerprint(value: Any) -> int:
    return mode(fingerprint_of(value) for _ in range(_TRIES if isinstance(value, Tensor) else 1))


def agree(items: list[bytes]) -> bytes:
    """Merges tables of fingerprints, in JSON."""
    agreed: dict[str, int] = {}
    for key, value in (pair for item in items for pair in json.loads(item).items()):
        agreed[key] = value if agreed.get(key, value) == value else DIFFERS
    return json.dumps(agreed).encode()
