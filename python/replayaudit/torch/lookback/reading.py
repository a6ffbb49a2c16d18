"""Gets steps from the replay log, and checks each against what all other ranks logged of it.

The chip in doubt wrote its own part of the log, so that is not taken on trust. Everything here
raises LogError for a step that cannot be relied on.
"""

import bisect
import contextlib
import itertools
import json
import os
import time
from collections import Counter
from collections.abc import Callable, Iterator, Sequence
from concurrent.futures import ThreadPoolExecutor
from functools import partial, wraps
from pathlib import Path
from typing import Any, Concatenate, NamedTuple, ParamSpec, TypeVar

import numpy as np
import torch
import zstandard
from google.protobuf import json_format
from torch import Tensor

from replayaudit.digest import draw
from replayaudit.evidence_pb2 import Chip
from replayaudit.job import PRIME, Array
from replayaudit.record.files import read_file
from replayaudit.replayer_pb2 import LoggedAttempt, ReplayOrder
from replayaudit.torch.capture.transcript import Outcome, term_of
from replayaudit.torch.history import blocks, differences, own_disks
from replayaudit.torch.history.log_files import LogError, Part, checksum
from replayaudit.torch.history.log_notes import note_path
from replayaudit.torch.history.log_reader import (
    FRAMES,
    STEP,
    BlockLog,
    Folder,
    RankLog,
    Source,
    damaged,
)
from replayaudit.torch.history.logged_weights import LoggedWeights, Place, same_shards
from replayaudit.torch.history.own_disks import NOTES
from replayaudit.torch.history.replay_log import IN_RUN_FOLDER
from replayaudit.torch.history.tape_player import Verdict
from replayaudit.torch.kernels import parcel
from replayaudit.torch.kernels.fingerprint import combine, fingerprints
from replayaudit.torch.lookback.read_ahead import ReadAhead, Readers
from replayaudit.torch.state.training import resolved

#: Slices are unpacked together up to this size, since each call of NumPy's has its price.
_TOGETHER_BYTES = 1 << 18
#: How long a replayer waits for the servers of a log on the hosts' own disks.
SERVERS_S = 120.0

P = ParamSpec("P")
T = TypeVar("T")


class Record(NamedTuple):
    """One rank's step, but for the weights. replay_log.py shows what the details are."""

    rank: int
    step: int
    details: dict[str, Any]
    tensors: list[Tensor]
    outcome: Outcome
    #: Which part of the weights the rank had, and their fingerprint.
    places: list[Place]
    held: int
    #: Those of the first `tensors`, which the step was given.
    given: list[int]


def _from_either_copy(
    method: Callable[Concatenate["AttemptLog", P], T],
) -> Callable[Concatenate["AttemptLog", P], T]:
    """Has a method try again with each other copy of a rank whose files fail it."""

    @wraps(method)
    def trying(log: "AttemptLog", /, *args: P.args, **kwargs: P.kwargs) -> T:
        tried = Counter[int | None]()
        while True:
            try:
                return method(log, *args, **kwargs)
            except LogError as error:
                tried[error.rank] += 1
                if error.rank is None or not log.change_copy(error.rank, tried[error.rank]):
                    raise LogError(str(error)) from None

    return trying


class AttemptLog:
    """All ranks' logs of one attempt. `board` is the folder that the replayers share."""

    def __init__(self, order: ReplayOrder, attempt: int, board: Path) -> None:
        self.attempt, self._ranks, folder = attempt, order.ranks, Path(order.folder)
        try:
            self._key = read_file(folder / "key")
            facts = dict(json.loads(read_file(note_path(folder, attempt))))
            chips = facts.get("chips", [])
            # Protobuf would take a second for a large job's, and only own disks need them.
            facts["chips"] = chips if facts.get("onOwnDisks") else []
            self._note = note = json_format.ParseDict(facts, LoggedAttempt())
            secret = read_file(folder / "secret") if note.on_own_disks else b""
        except (OSError, ValueError, TypeError, json_format.ParseError) as error:
            raise LogError(f"nothing says where attempt {attempt} was logged: {error}") from None
        if not note.launch:
            raise LogError(f"the log was off in attempt {attempt}: {note.state.reason}")
        if len(chips) != order.ranks:
            raise LogError(f"attempt {attempt} had {len(chips)} ranks, not {order.ranks}")
        self._folder = Path(order.log_folder or note.log_folder)
        # The run may have been moved or copied since.
        if self._folder.name == IN_RUN_FOLDER:
            self._folder = folder / IN_RUN_FOLDER
        self._run, self._board, self._logs = folder, board, dict[int, RankLog]()
        #: Their logs are by their first ranks.
        self._block_ranks, self._blocks = note.block_ranks or 1, dict[int, BlockLog]()
        #: By rank: where its files are, with the place in use first. Only a lone one has copies.
        self._sources: list[list[Source]] = [[Folder(self._folder)]] * order.ranks
        self._hosts_and_copies: list[list[own_disks.Remote]] = []
        if note.on_own_disks:
            holders, notes = own_disks.holders_of(folder, note), [board / NOTES, folder / NOTES]
            hosts = {h: own_disks.Remote(h, secret, notes) for hs in holders.values() for h in hs}
            self._hosts_and_copies = [[hosts[host] for host in each] for each in holders.values()]
            self._sources = [[hosts[host] for host in holders[each.host]] for each in note.chips]
        #: By the first of them.
        self._peers: dict[int, list[int]] = {}
        #: By rank: its places, and its model's layout.
        self._shapes: dict[int, tuple[list[Place], str]] = {}
        #: By rank, those that have the same shards.
        self._replicas: dict[int, Array] = {}
        self._readers = Readers()
        #: By part: the last step that was asked for, its frames, and whether their tally is right.
        self._tallies: dict[int, tuple[int, Array, bool]] = {}
        self._threads = ThreadPoolExecutor(len(os.sched_getaffinity(0)), "replayaudit unpacking")
        #: What each peer logged of the weights, those ranks, and the step that they are of.
        self._rows, self._owners, self._rows_step = np.empty((0, 0), np.uint8), list[int](), 0

    @property
    def ranks(self) -> range:
        return range(self._ranks)

    def of(self, rank: int) -> RankLog:
        if rank not in self._logs:
            self._logs[rank] = RankLog(self._block_of(rank), rank)
        return self._logs[rank]

    def change_copy(self, rank: int, tried: int) -> bool:
        """Returns whether it has another, once so many have been `tried`."""
        if has_another := len(sources := self._sources[rank]) > tried:
            sources.append(sources.pop(0))
            self._logs.pop(rank, None)
            self._blocks.pop(rank, None)
            self._tallies.clear()
        return has_another

    def serve_own_disk(self, host: str) -> None:
        """For a replayer on one of the job's hosts, whose scheduler may have ended its server.

        It then gives the other hosts' replayers a while to do the same.
        """
        folder = own_disks.folder_of(self._folder, host)
        if self._note.on_own_disks and folder.exists():
            with contextlib.suppress(OSError):
                address = (folder / own_disks.ADDRESS).read_text()
                own_disks.Server(folder, self._run, self._board / NOTES, address).ensure()
        until_s = time.monotonic() + SERVERS_S
        for holders in self._hosts_and_copies:
            while time.monotonic() < until_s and not any(each.answers() for each in holders):
                time.sleep(own_disks.PAUSE_S)

    @_from_either_copy
    def heading(self, rank: int) -> dict[str, Any]:
        if not (heading := self.of(rank).any_heading()):
            raise LogError(f"rank {rank}'s log has no intact step", rank)
        return heading

    def chip(self, rank: int) -> Chip:
        """By that rank's own log."""
        return Chip(**self.heading(rank)["chip"])

    @_from_either_copy
    def frames(self, step: int) -> Array:
        """By rank. A launch has each step once, in whichever of its attempts."""
        return self._tally(step, STEP)[0]

    def places(self, rank: int) -> list[Place]:
        if rank not in self._shapes:
            heading = self.heading(rank)
            self._shapes[rank] = [Place(*each) for each in heading["places"]], heading["layout"]
        return self._shapes[rank][0]

    @_from_either_copy
    def peers_of(self, rank: int) -> list[int]:
        """The ranks that share weights with it, in a ring that begins with itself."""
        if (first := _widest(self.places(rank)).first_rank) not in self._peers:
            self._by_block(lambda _, some: [self.of(each).any_step() for each in some], self.ranks)
            firsts = (_widest(self.places(each)).first_rank for each in self.ranks)
            self._peers[first] = [each for each, theirs in enumerate(firsts) if theirs == first]
        at = bisect.bisect_left(peers := self._peers[first], rank)
        return peers[at:] + peers[:at]

    @_from_either_copy
    def replica_of(self, rank: int, step: int = 0) -> list[int]:
        """All ranks that activations passed between in a step, by default in any."""
        found, unread = {rank}, [rank]
        while unread:
            each = unread.pop()
            partners = self._details(each, step or self.of(each).any_step())[0]["partners"]
            unread += set(partners) - found
            found.update(partners)
        return sorted(found)

    def controls(self, rank: int, step: int) -> Iterator[int]:
        """The ranks on other hosts that have that rank's part in another replica."""
        replica, host = self.replica_of(rank, step), self.chip(rank).host
        others = (r for r in self.peers_of(rank) if r not in replica and self.chip(r).host != host)
        return (r for r in others if self.replica_of(r, step).index(r) == replica.index(rank))

    @_from_either_copy
    def record(self, rank: int, step: int) -> Record:
        frames, adds_up = self._tally(step, STEP)
        details, tensors = self._details(rank, step)
        outcome = Outcome(*details["outcome"])
        outcome = outcome._replace(sent=[(form, value) for form, value in outcome.sent])
        given = resolved(fingerprints(tensors[: details["given"]]))
        places, held = self.places(rank), int(frames["held"][rank])
        if term_of(held, combine(given), outcome) != int(frames["term"][rank]) or not adds_up:
            raise LogError(f"the log of step {step} is not what the ranks tallied in that step")
        if rank not in self._replicas:
            alike = (r for r in self.peers_of(rank) if same_shards(places, self.places(r)))
            self._replicas[rank] = np.fromiter(alike, int)
        if (frames["held"][self._replicas[rank]] != frames["held"][rank]).any():
            raise LogError(f"rank {rank} and its replicas logged other weights in step {step}")
        return Record(rank, step, details, tensors, outcome, places, held, list(map(int, given)))

    @_from_either_copy
    def update(self, rank: int, step: int) -> dict[str, Any]:
        """Its details, with the "digest" of the state that it left, which all ranks vouch for."""
        frames, adds_up = self._tally(step, Part.UPDATE)
        if (
            draw(rank, held := int(frames["held"][rank])) != int(frames["term"][rank])
            or not adds_up
        ):
            raise LogError(f"the log of update {step} is not what the ranks tallied in that step")
        try:
            return dict(json.loads(self.of(rank).update_details(step)), digest=held)
        except (ValueError, zstandard.ZstdError):
            raise damaged(rank, step) from None

    @_from_either_copy
    def update_values(self, rank: int, step: int) -> bytearray:
        return self.of(rank).update_values(step)

    @_from_either_copy
    def late(self, rank: int, step: int) -> list[Any]:
        """Each packed `Work` that followed the update's record."""
        return list(map(json.loads, self.of(rank).late(step)))

    @_from_either_copy
    def verdict(self, checker: int, rank: int, step: int) -> Verdict:
        """What one rank found as it replayed the other's update."""
        checked, *verdict = json.loads(self.of(checker).verdict(step))
        if checked != rank:
            raise LogError(f"rank {checker} did not replay the updates of rank {rank}")
        return Verdict(*verdict)

    @_from_either_copy
    def check_after_sums(self, rank: int, step: int) -> None:
        """A replay cannot repeat what a rank made of sums that the log lacks. The job must have."""
        details = self._details(rank, step)[0]
        for section, (mine, place) in enumerate(
            zip(details["for replicas"], self.places(rank), strict=False)
        ):
            peers = self.peers_of(rank)[1:] if place.slices > 1 else []
            replica = next((r for r in peers if self.places(r)[section][:2] == place[:2]), rank)
            if self._details(replica, step)[0]["for replicas"][section : section + 1] != [mine]:
                raise LogError(
                    f"ranks {rank} and {replica} had other gradients after their sum in step {step}"
                )
        found = details["after sums"]
        if details["has sums"] or found == 0:
            return
        if not found or found != self._details(self.peers_of(rank)[:2][-1], step)[0]["after sums"]:
            raise LogError(
                f"rank {rank}'s gradients changed after their sum in step {step}: its chip erred "
                "there, or the script changes them inside the marked function"
            )

    @_from_either_copy
    def shards(self, rank: int, step: int, weights: LoggedWeights) -> list[Tensor]:
        """The weights that a rank's step used. Each section has a row of bytes for each shard.

        They last until the next call, which must be for one of that rank's peers.
        """
        frames = self.frames(step)
        if not self._owners:
            self._lay_out(rank, weights)
        known, self._rows_step = self._rows_step, 0
        # An earlier release packed all weights, and did not say so.
        width = self.heading(rank).get("width", weights.width)
        starts = frames["whole_step" if width else "step"][self._owners].tolist()
        starts = [known + 1 if start <= known <= step else start for start in starts]
        count = max(1, _TOGETHER_BYTES // weights.slice_bytes)
        # One core would take minutes for a step of a large model. Small slices only hold the GIL.
        run: Any = self._threads.map if weights.slice_bytes > _TOGETHER_BYTES else map
        for each in range(min(starts), step + 1):
            together = count if each >= max(starts) else 1
            rows = (row for row in range(0, len(starts), together) if each >= starts[row])
            parts = [slice(row, row + together) for row in rows]
            list(run(partial(self._advance, each, width), parts))
        self._rows_step = step
        return [self._section(*each, weights) for each in enumerate(self.places(rank))]

    def _block_of(self, rank: int) -> BlockLog:
        ranks = blocks.block_of(rank, self._ranks, self._block_ranks)
        if ranks[0] not in self._blocks:
            source = ReadAhead(self._sources[rank][0], -(-self._ranks // self._block_ranks))
            self._blocks.setdefault(ranks[0], BlockLog(source, self._key, self._note.launch, ranks))
        return self._blocks[ranks[0]]

    def _by_block(self, read: Callable[[BlockLog, list[int]], T], ranks: Sequence[int]) -> list[T]:
        """For each run of those ranks that is in one block, and many at once."""
        runs = itertools.groupby(ranks, lambda each: each // self._block_ranks)
        return self._readers.map(
            lambda some: read(self._block_of(some[0]), some), [list(each) for _, each in runs]
        )

    def _tally(self, step: int, part: int) -> tuple[Array, bool]:
        """Every rank's frame, and whether each was told the sum of their terms."""
        if not (known := self._tallies.get(part)) or known[0] != step:
            read = self._by_block(lambda block, some: block.frames(some, step, part), self.ranks)
            frames = np.frombuffer(b"".join(read), FRAMES)
            adds_up = set(frames["total"].tolist()) == {sum(frames["term"].tolist()) % PRIME}
            known = self._tallies[part] = step, frames, adds_up
        return known[1:]

    def _section(self, section: int, place: Place, weights: LoggedWeights) -> Tensor:
        rows = self._rows
        if len(weights.places) > 1:
            places = ((self.places(each)[section], row) for row, each in enumerate(self._owners))
            sharers = [row for each, row in sorted(places) if each.first_rank == place.first_rank]
            rows = rows[sharers, weights.columns[section]]
        return torch.from_numpy(rows).view(place.shards, -1)

    def _details(self, rank: int, step: int) -> tuple[dict[str, Any], list[Tensor]]:
        try:
            text, tensors = parcel.unpack(self.of(rank).details(step))
            return json.loads(text), tensors
        except (ValueError, zstandard.ZstdError):  # It was spoilt before its checksum was taken.
            raise damaged(rank, step) from None

    def _lay_out(self, rank: int, weights: LoggedWeights) -> None:
        peers = self.peers_of(rank)
        if {self._shapes[each][1] for each in peers} != {weights.layout}:
            raise LogError(
                "the script builds another model than the job did, or shards it otherwise"
            )
        self._owners = sorted(peers, key=lambda each: _widest(self.places(each)))
        self._rows = np.zeros((len(peers), weights.slice_bytes), np.uint8)

    def _advance(self, step: int, width: int, some: slice) -> None:
        def read(block: BlockLog, ranks: list[int]) -> tuple[bytes, list[bytes]]:
            return block.frames(ranks, step, STEP), block.packed_weights(ranks, step)

        def expanded(packed: bytes, size_bytes: int) -> Array | None:
            with contextlib.suppress(ValueError):
                if width:
                    return differences.expand(packed, size_bytes, zstandard.ZstdDecompressor())
                return np.frombuffer(packed, np.uint8).reshape(size_bytes)
            return None

        rows, owners = self._rows[some], self._owners[some]
        found = self._by_block(read, sorted(owners))
        order = np.argsort(np.argsort(owners))
        frames = np.frombuffer(b"".join(each for each, _ in found), FRAMES)[order]
        by_rank = [packed for _, each in found for packed in each]
        packed = [by_rank[each] for each in order.tolist()]
        if (planes := expanded(b"".join(packed), rows.size)) is None:
            fit = [expanded(each, rows.shape[1]) is not None for each in packed]
            raise damaged(owners[fit.index(min(fit))], step)
        if width:
            are_whole = (frames["whole_step"] == step).tolist()
            differences.apply(rows, planes.reshape(rows.shape), are_whole, width)
        else:
            rows[:] = planes.reshape(rows.shape)
        for rank, row, logged in zip(
            owners, rows, frames["weights_checksum"].tolist(), strict=True
        ):
            if checksum(row) != logged:
                raise damaged(rank, step)


def _widest(places: list[Place]) -> Place:
    """The one in the section that all peers share."""
    return max(places, key=lambda each: each.shards * each.slices)
