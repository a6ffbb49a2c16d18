"""The step log: each rank's record of every step, from which other chips can prove them later.

One log covers the steps from one checkpoint to the next, and is kept after both are deleted. The
files are in the run's folder, as trails/CHECKPOINT/RANK.json. In a large job that many files would
hold up each save, so a block of ranks shares trails/CHECKPOINT/from-RANK.jsonl, with a line for
each. ../verify reads them, and old_logs.py packs or deletes the old ones.
"""

import contextlib
import re
import shlex
from collections.abc import Container, Iterable, Iterator
from dataclasses import dataclass, field, fields, replace
from itertools import islice
from pathlib import Path
from typing import Any

from google.protobuf import json_format

from replayaudit.evidence_pb2 import Chip, Lineage
from replayaudit.group.patterns import BLOCK_RANKS, from_block
from replayaudit.group.world import World
from replayaudit.record import checkpoint, notes
from replayaudit.record.files import files_in
from replayaudit.record.screening import RACY
from replayaudit.torch.capture.claim import StepClaim
from replayaudit.torch.history import claim_summary, packs
from replayaudit.torch.history.proof_folder import finished_copies, original_of
from replayaudit.torch.replay.arguments import Arguments
from replayaudit.torch.screen.recomputation import Recomputation

#: A key of `StepLog.setup` if a framework writes the checkpoints, under names of its own.
FRAMEWORK = "the framework"
#: Another, if the job was restarted just as its framework does without the audit.
UNMENDED = "the restart is the framework's own"
NO_PROOF = "no proof can pass, since the job's backward pass is not deterministic"
#: The longest chain of logs that is followed, in case damage has made it a loop.
MAX_LINKS = 100_000
#: How many logs are read for a sentence of advice, while the stopped job waits.
MAX_ADVISED = 16
_FILE = r"(?:from-)?(\d+)\.jsonl?"


class _LostError(ValueError):
    """A step log is missing or damaged."""


@dataclass(frozen=True)
class Entry:
    """One rank's record of one step."""

    #: A hash of the gradient function's arguments and random state.
    batch: int
    #: That of its claim. It is empty if the log is lost, or has `claim` instead.
    summary: str
    #: `Recomputation.pack`, which chooses kernels. None if it is that of the entry before.
    recomputation: Any
    attempt: int = 0
    #: The fingerprint of the state after the update.
    reached: int = 0
    #: A hash of the learning rates that the update had, or 0 if that is not known.
    rates: int = 0
    #: The step's `Shed`, which is the same on all ranks. Older logs have none, and shed nothing.
    shed: int = 0
    #: Only in an older log: all values of its claim, packed.
    claim: str = ""

    @classmethod
    def of(cls, batch: int, claim: StepClaim, recomputation: Recomputation) -> "Entry":
        return cls(batch, claim_summary.summarize(claim), recomputation.pack())

    def compare(self, own: StepClaim) -> claim_summary.Comparison:
        if self.summary:
            return claim_summary.compare(own, self.summary)
        return claim_summary.compare_with_values(own, self.claim)


@dataclass(slots=True)
class StepLog:
    """One rank's steps since a checkpoint.

    Its file is named after the checkpoint that ends them.
    """

    previous: str  #: the checkpoint that these steps began at; "" for the job's start
    began: str  #: the fingerprint of the state there
    chip: Chip
    setup: dict[str, str]  #: what must be the same for a right answer to have the same bits
    entries: list[Entry] = field(default_factory=list)
    #: The lineage, and the `whole_fingerprint` of `State.small_state()`, at the end. Set by
    #: `read`. The latter is 0 if there is none.
    lineage: Lineage = field(default_factory=Lineage)
    small_state: int = 0
    serials: list[str] = field(default_factory=list)  #: of all chips, in rank 0's log only
    #: Whether the launch found DDP's buckets recorded in its folder. None if the log does not say.
    found_buckets: bool | None = None
    #: How the library added each kind of sum (check/plans.py). Older logs have none.
    plans: dict[str, str] = field(default_factory=dict)
    arguments: Arguments = field(default_factory=Arguments)
    #: How many audits its process had made before: in other folders, and before step 0 in its own.
    earlier_phases: list[int] = field(default_factory=lambda: [0, 0])
    #: The checkpoint that each of those had resumed from, or "". Older logs have none.
    earlier_starts: list[str] = field(default_factory=list)
    #: For each that had: a hash of the weights that it ended with, or 0.
    earlier_ends: list[int] = field(default_factory=list)
    #: `Framework.before_epoch_end`, at the save that ends it.
    before_epoch_end: bool = False
    #: Its start's `Framework.lost_position`, if the log says.
    lost_position: bool | None = None
    #: And its `Framework.started_loaders`.
    started_loaders: list[str] | None = None
    #: Whether the job had loaded a clean copy of `previous`. Set by `read`.
    began_at_a_copy: bool = False
    #: Whether it stands in for one that is lost. Its entries then have only their attempts.
    is_lost: bool = False

    def add(self, entry: Entry) -> None:
        last = next(filter(None, (each.recomputation for each in reversed(self.entries))), None)
        self.entries.append(
            replace(entry, recomputation=None) if entry.recomputation == last else entry
        )

    def write(self, world: World, name: str, small_state: int, waits: bool = True) -> None:
        """All ranks call it, and then take a round. Unless it `waits`, settle the notes first."""
        text = checkpoint.manifest_text(
            world.lineage,
            previous=self.previous,
            began=self.began,
            chip=json_format.MessageToDict(self.chip),
            setup=self.setup,
            rank=world.rank,
            entries=[{k: v for k, v in vars(e).items() if k != "claim"} for e in self.entries],
            small_state=small_state,
            found_buckets=self.found_buckets,
            plans=self.plans,
            lost_position=self.lost_position,
            started_loaders=self.started_loaders,
            earlier_phases=self.earlier_phases,
            earlier_starts=self.earlier_starts,
            earlier_ends=self.earlier_ends,
            before_epoch_end=self.before_epoch_end,
            arguments=vars(self.arguments),
            serials=[chip.serial for chip in world.roster.chips] if world.rank == 0 else [],
        )
        logs, channel = world.folder.path / "trails" / name, world.side_channel
        path = logs / f"{world.rank}.json"
        if channel.size > BLOCK_RANKS:
            path = _block_of(logs, world.rank)
            text = from_block(channel, text.replace(b"\n", b"") + b"\n", BLOCK_RANKS)
        if text:
            notes.put_file(path, text, f"no later step can be verified without {path}")
        if waits:
            notes.settle()

    @classmethod
    def read(cls, folder: Path, name: str, rank: int) -> "StepLog":
        try:
            kept = _read(folder / "trails" / name, rank)
        except (OSError, ValueError) as error:
            which = f"rank {rank}'s step log for {name}"
            if isinstance(error, OSError) and not isinstance(error, FileNotFoundError):
                raise ValueError(f"{which} cannot be read: {error}") from None
            raise _LostError(f"{which} is missing or damaged") from None
        if any(each.keys().isdisjoint(("claim", "summary")) for each in kept["entries"]):
            raise ValueError(
                f"the step log for {name} is of an older version; verify with that one"
            )
        # An older version wrote other fields.
        absent: dict[str, Any] = {f.name: "" if f.type is str else 0 for f in fields(Entry)}
        entries = [Entry(*(each.get(*pair) for pair in absent.items())) for each in kept["entries"]]
        lineage = json_format.ParseDict(kept["lineage"], Lineage())
        chip = Chip(**kept["chip"])
        # If the job resumed from a proved copy that is gone by now, a proof can begin earlier.
        start = original_of(kept["previous"]), kept["began"]
        small_state, found = kept.get("small_state", 0), kept.get("found_buckets")
        setup, serials = kept["setup"], kept["serials"]
        later = "plans", "earlier_phases", "before_epoch_end", "lost_position", "started_loaders"
        newer = {
            key: kept[key] for key in (*later, "earlier_starts", "earlier_ends") if key in kept
        }
        newer["began_at_a_copy"] = start[0] != kept["previous"]
        newer["arguments"] = Arguments(**kept.get("arguments", {}))
        return cls(*start, chip, setup, entries, lineage, small_state, serials, found, **newer)


def _block_of(logs: Path, rank: int) -> Path:
    return logs / f"from-{rank - rank % BLOCK_RANKS}.jsonl"


def _read(logs: Path, rank: int) -> dict[str, Any]:
    """Raises OSError or ValueError."""
    with contextlib.suppress(FileNotFoundError):
        return checkpoint.parse_manifest(logs, packs.read(logs / f"{rank}.json"))
    # Each line has its own digest, so damage to one costs no other rank its log.
    mark = b'"rank": %d,' % rank
    for line in (each for each in packs.read(_block_of(logs, rank)).split(b"\n") if mark in each):
        if (kept := checkpoint.parse_manifest(logs, line))["rank"] == rank:
            return kept
    raise ValueError("its block lacks it")


def _read_or_stand_in(folder: Path, name: str, rank: int) -> StepLog:
    """If it is lost, a peer's tells its steps, and its own others of that attempt tell its chip."""

    def first_of(places: Iterable[tuple[str, int]]) -> StepLog | None:
        for place in places:
            with contextlib.suppress(ValueError):
                return StepLog.read(folder, *place)
        return None

    try:
        return StepLog.read(folder, name, rank)
    except _LostError:
        of_attempt = files_in(folder / "trails", f"{name.rpartition('-')[0]}-*")
        files = (re.fullmatch(_FILE, each.name) for each in files_in(folder / "trails" / name))
        own = first_of((each.name, rank) for each in of_attempt)
        ranks = [int(each[1]) for each in files if each]
        peer = first_of((name, r) for r in ranks + packs.first_ranks(folder / "trails" / name))
        if not (own and peer):
            raise
    own.previous, own.began, own.lineage = peer.previous, peer.began, peer.lineage
    own.began_at_a_copy = peer.began_at_a_copy
    entries = [Entry(0, "", None, each.attempt) for each in peer.entries]
    return replace(own, entries=entries, small_state=0, is_lost=True)


def unproved(
    folder: Path, name: str, rank: int, proved: Container[str]
) -> Iterator[tuple[str, StepLog]]:
    """Yields each checkpoint and its log, from `name` back to just after the last `proved` one."""
    for link in range(MAX_LINKS):
        if not name or name in proved or name != original_of(name):
            return
        step_log = (_read_or_stand_in if link else StepLog.read)(folder, name, rank)
        if not (step_log.previous or step_log.entries):
            return
        yield name, step_log
        name = step_log.previous


def advice(world: World, run: str, newest: str, convicted: dict[str, Chip]) -> str:
    """Tells the operator which checkpoints a convicted chip worked on, and how to prove them."""
    touched: list[str] = []
    since_touch: list[str] = []
    try:
        proved = finished_copies(world.folder.path)
        for name, step_log in islice(unproved(world.folder.path, newest, 0, proved), MAX_ADVISED):
            since_touch.append(name)
            if not convicted.keys().isdisjoint(step_log.serials):
                touched, since_touch = touched + since_touch, []
    except (ValueError, OSError) as error:
        return f"It is not known which checkpoints it touched: {error}."
    has_more = len(touched + since_touch) == MAX_ADVISED
    if not touched and has_more:
        return f"It touched none of the last {MAX_ADVISED} checkpoints."
    if not touched:
        return "It touched no checkpoint that is still unproved."
    span = touched[0] if len(touched) == 1 else f"{touched[-1]} to {touched[0]}"
    span += " and perhaps earlier ones" * has_more
    missed = f"It touched {span}, where the alarms may have missed an error"
    if RACY in world.lineage.screening.unseen:
        return f"{missed}. But {NO_PROOF}."
    path = shlex.quote(str(world.folder.path / touched[0]))
    which = f" --checkpoint {path}" * (FRAMEWORK not in step_log.setup)
    return (
        f"{missed}. To prove them, run on other machines: "
        f"replayaudit verify {run}{which} -- YOUR TORCHRUN COMMAND"
    )
