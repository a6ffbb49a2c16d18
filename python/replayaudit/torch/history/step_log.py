"""The step log: each rank's record of every step, from which other chips can prove them later.

One log covers the steps from one checkpoint to the next, and is kept after both are deleted. The
files are in the run's folder, under trails/CHECKPOINT (see rank_notes.py). A step takes 32 bytes
there, and more under model parallelism (see claim_summary.py). ../verify reads them.

Of an old log only a summary is kept (log_pruning.py). It has sums over all ranks in place of each
rank's values (job_sums.py), which take 64 bytes a step. What seldom changes, such as the ranks'
chips, is under trails/ranks, where many summaries share it.
"""

import base64
import contextlib
import json
import logging
import struct
from collections.abc import Container, Iterator
from dataclasses import dataclass, field, replace
from itertools import groupby, islice
from pathlib import Path
from typing import Any

from google.protobuf import json_format

from replayaudit.evidence_pb2 import Chip, Lineage
from replayaudit.group.roster import short_serial
from replayaudit.group.world import World
from replayaudit.job import PeerLostError
from replayaudit.record import checkpoint
from replayaudit.record.files import write_file
from replayaudit.record.screening import RACY
from replayaudit.store import FAILURES, StoreReadError
from replayaudit.torch.capture.claim import Entry as Kind
from replayaudit.torch.capture.claim import StepClaim
from replayaudit.torch.history import claim_summary, job_sums, log_pruning, packs, rank_notes
from replayaudit.torch.history.job_sums import Differs
from replayaudit.torch.history.proof_folder import finished_copies, original_of
from replayaudit.torch.screen.recomputation import Recomputation

#: A key of `StepLog.setup` if a framework writes the checkpoints, under names of its own.
FRAMEWORK = "the framework"
NO_PROOF = "no proof can pass, since the job's backward pass is not deterministic"
#: The longest chain of logs that is followed, in case damage has made it a loop.
MAX_LINKS = 100_000
#: How many logs are read for a sentence of advice.
MAX_ADVISED = 16

_STEP = struct.Struct("<QQ")  # `Entry.batch` and `Entry.reached`
_STEP_SUMS_BYTES = 4 * job_sums.SIZE_BYTES

log = logging.getLogger("replayaudit")


@dataclass(frozen=True)
class Entry:
    """One rank's record of one step."""

    #: A hash of the gradient function's arguments and random state.
    batch: int
    #: A summary of its claim, and how many values that had. An earlier release's log has all the
    #: values instead, and no length.
    claim: bytes
    length: int | None
    #: `Recomputation.pack`, which chooses kernels. None if it is that of the entry before.
    recomputation: Any
    attempt: int = 0
    #: The fingerprint of the state after the update.
    reached: int = 0
    #: From a summary, in place of the batch, the length, the claim and `reached`: their sums.
    sums: bytes = b""

    @classmethod
    def of(cls, batch: int, claim: StepClaim, recomputation: Recomputation) -> "Entry":
        summary, length = claim_summary.summarize(claim), claim_summary.length_of(claim)
        return cls(batch, summary, length, recomputation.pack())

    def first_difference(self, own: StepClaim) -> Kind | None:
        """Whether the first value that differs in `own` was computed, sent or received."""
        if self.length is None:
            return claim_summary.first_difference_from_values(own, self.claim)
        return claim_summary.first_difference(own, self.claim, self.length)

    def compare(self, world: World, batch: int, own: StepClaim) -> tuple[bool, Kind | None]:
        """Whether `batch` may differ, and the `first_difference` of `own`. All ranks call it.

        Sums cannot tell which of several ranks was first, so each counts as having sent it.
        """
        if not self.sums:
            return batch != self.batch, self.first_difference(own)
        mine = batch, claim_summary.length_of(own), claim_summary.summarize(own)
        of_batch, length, claim = job_sums.compare(world, mine, self.sums[: -job_sums.SIZE_BYTES])
        kinds = {Differs.ALONE: claim_summary.COMPUTED, Differs.PERHAPS: Kind.SENT}
        return bool(of_batch), None if length else kinds.get(claim)

    def may_differ_in_state(self, world: World, reached: int) -> bool:
        """All ranks call it."""
        if not self.sums:
            return reached != self.reached
        return any(job_sums.compare(world, [reached], self.sums[-job_sums.SIZE_BYTES :]))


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
    #: The `short_serial` of every chip, in rank 0's log only.
    serials: list[str] = field(default_factory=list)
    #: Whether the launch found DDP's buckets recorded in its folder. None if the log does not say.
    found_buckets: bool | None = None
    #: How the library added each kind of sum (screen/plans.py). Older logs have none.
    plans: dict[str, str] = field(default_factory=dict)
    #: From a summary: the sums of all ranks' `small_state`, which is then only 1 or 0.
    small_state_sums: bytes = b""
    #: The folders in trails/ranks that this launch has written, by the sums of what they hold.
    _ranks_notes: dict[bytes, str] = field(default_factory=dict, compare=False)
    #: Earlier logs' files that the storage did not take. Every later proof needs them.
    _owed: dict[Path, bytes] = field(default_factory=dict, compare=False, repr=False)

    @property
    def is_summary(self) -> bool:
        return bool(self.small_state_sums)

    def may_differ_in_small_state(self, world: World, fingerprint: int) -> bool:
        """False if this rank logged none. All ranks call it."""
        own = fingerprint if self.small_state else 0
        if not self.is_summary:
            return own != self.small_state
        return any(job_sums.compare(world, [own], self.small_state_sums))

    def add(self, entry: Entry) -> None:
        last = next(filter(None, (each.recomputation for each in reversed(self.entries))), None)
        self.entries.append(
            replace(entry, recomputation=None) if entry.recomputation == last else entry
        )

    def write(self, world: World, name: str, small_state: int) -> None:
        """All ranks call it."""
        shapes = ((e.attempt, len(e.claim), e.length, e.recomputation) for e in self.entries)
        common = {
            "lineage": json_format.MessageToDict(world.lineage),
            "previous": self.previous,
            "began": self.began,
            "setup": self.setup,
            "found_buckets": self.found_buckets,
            "plans": self.plans,
            "shapes": [(len(list(run)), shape) for shape, run in groupby(shapes)],
        }
        steps = b"".join(_STEP.pack(e.batch, e.reached) + e.claim for e in self.entries)
        own = {
            "chip": json_format.MessageToDict(self.chip),
            "small_state": small_state,
            "serials": world.roster.short_serials if world.rank == 0 else "",
            "steps": base64.b64encode(steps).decode(),
        }
        logs = world.folder.path / "trails" / name
        self._owed.pop(rank_notes.path_of(logs, world.rank), None)
        try:
            rank_notes.write(world, logs, common, own, owed=self._owed)
            rank_notes.write_owed(self._owed)
        except PeerLostError:
            raise
        except OSError as error:
            log.warning("nothing from %s on can be verified until a save succeeds: %s", name, error)
        self._write_summary(world, name, common, own)
        if world.rank == 0:
            log_pruning.prune(world, name, _is_intact)

    def _write_summary(self, world: World, name: str, common: Any, own: Any) -> None:
        """If it fails, the log stays whole."""
        channel, entries = world.side_channel, self.entries
        steady = {key: common[key] for key in ("setup", "found_buckets", "plans")}
        steady["recomputations"] = {
            str(i): e.recomputation for i, e in enumerate(entries) if e.recomputation
        }
        steady["small_state"] = int(bool(own["small_state"]))
        whose = {"chip": own["chip"], "serials": own["serials"]}
        attempts = groupby(each.attempt for each in entries)
        facts = {key: common[key] for key in ("lineage", "previous", "began")} | {
            "name": name,
            "ranks": channel.size,
            "attempts": [(len(list(run)), attempt) for attempt, run in attempts],
            "ranks_notes": self._note_ranks(world, name, steady, whose),
        }
        values = [v for e in entries for v in (e.batch, e.length or 0, e.claim, e.reached)]
        sums = job_sums.add_up(channel, [*values, own["small_state"]], _text_of(facts))
        if world.rank == 0 and facts["ranks_notes"]:
            summary = json.dumps({"facts": facts, "sums": base64.b64encode(sums).decode()})
            with contextlib.suppress(OSError):
                logs = world.folder.path / "trails" / name
                write_file(logs / log_pruning.SUMMARY, summary.encode(), sync=False)

    def _note_ranks(self, world: World, name: str, common: Any, own: Any) -> str:
        """The name in trails/ranks of these notes, or "" if they cannot be written."""
        channel, text = world.side_channel, _text_of([common, own])
        sums = job_sums.add_up(channel, [text], "")
        if sums not in self._ranks_notes:
            notes, is_there = world.folder.path / "trails" / "ranks" / name, False
            with contextlib.suppress(*FAILURES, ValueError):  # A lost rank fails the next round.
                rank_notes.write(world, notes, common, own)
                is_there = _text_of(rank_notes.read(notes, world.rank)) == text
            if channel.all_reduce(b"" if is_there else b"!", max):
                return ""
            self._ranks_notes[sums] = name
        return self._ranks_notes[sums]

    @classmethod
    def read(cls, folder: Path, name: str, rank: int, summary: bool = False) -> "StepLog":
        """It gives the whole log if that is still there, unless it is asked for the `summary`."""
        try:
            kept = (_read_summary if summary else _read_any)(folder, name, rank)
        except KeyError:
            older = f"the step log for {name} is of another version; verify with that one"
            raise ValueError(older) from None
        except (OSError, ValueError):
            raise ValueError(f"rank {rank}'s step log for {name} is missing or damaged") from None
        lineage = json_format.ParseDict(kept["lineage"], Lineage())
        chip, entries = Chip(**kept["chip"]), kept["entries"]
        # If the job resumed from a proved copy that is gone by now, a proof can begin earlier.
        start = original_of(kept["previous"]), kept["began"]
        small_state, found = kept.get("small_state", 0), kept.get("found_buckets")
        setup, serials = kept["setup"], kept["serials"]
        plans, sums = kept.get("plans", {}), kept.get("small_state_sums", b"")
        return cls(*start, chip, setup, entries, lineage, small_state, serials, found, plans, sums)


def was_logged(folder: Path, name: str) -> bool:
    return (folder / "trails" / name).exists() or bool(packs.find(folder, name))


def _text_of(value: Any) -> str:
    return json.dumps(value, sort_keys=True)


def _is_intact(summary: Any) -> bool:
    try:
        facts, sums = summary["facts"], base64.b64decode(summary["sums"])
        return job_sums.are_intact(sums, _text_of(facts), facts["ranks"])
    except (ValueError, LookupError, TypeError):
        return False


def _read_any(folder: Path, name: str, rank: int) -> dict[str, Any]:
    """A log is packed before it is deleted, so one of the two is found beside a live run."""
    logs = folder / "trails" / name
    try:
        return (_read if rank_notes.path_of(logs, rank).exists() else _read_earlier_release)(
            logs, rank
        )
    except ValueError:
        return _read_summary(folder, name, rank)


def _read_summary(folder: Path, name: str, rank: int) -> dict[str, Any]:
    if not ((packed := packs.find(folder, name)) and _is_intact(packed["log"])):
        raise ValueError("it has no summary")
    facts, sums = packed["log"]["facts"], base64.b64decode(packed["log"]["sums"])
    common, own = rank_notes.read(folder / "trails" / "ranks" / facts["ranks_notes"], rank)
    entries, end = list[Entry](), 0
    for count, attempt in facts["attempts"]:
        for _ in range(count):
            recomputation = common["recomputations"].get(str(len(entries)))
            of_step, end = sums[end : end + _STEP_SUMS_BYTES], end + _STEP_SUMS_BYTES
            entries.append(Entry(0, b"", 0, recomputation, attempt, sums=of_step))
    last = {"small_state_sums": sums[end : end + job_sums.SIZE_BYTES]}
    return {**facts, **common, **own, **last, "entries": entries, "serials": own["serials"].split()}


def _read(logs: Path, rank: int) -> dict[str, Any]:
    common, own = rank_notes.read(logs, rank)
    steps, entries, end = base64.b64decode(own["steps"]), [], 0
    for count, (attempt, claim_bytes, length, recomputation) in common["shapes"]:
        for _ in range(count):
            (batch, reached), end = _STEP.unpack_from(steps, end), end + _STEP.size + claim_bytes
            claim = steps[end - claim_bytes : end]
            entries.append(Entry(batch, claim, length, recomputation, attempt, reached))
    return {**common, **own, "entries": entries, "serials": own["serials"].split()}


def _read_earlier_release(logs: Path, rank: int) -> dict[str, Any]:
    """It wrote a file for each rank."""

    def entry(each: dict[str, Any]) -> Entry:
        rest = each["recomputation"], each["attempt"], each["reached"]
        return Entry(each["batch"], base64.b64decode(each["claim"]), None, *rest)

    kept = checkpoint.read_manifest(logs, f"{rank}.json")
    serials = list(map(short_serial, kept["serials"]))
    return kept | {"entries": list(map(entry, kept["entries"])), "serials": serials}


def unproved(
    folder: Path, name: str, rank: int, proved: Container[str]
) -> Iterator[tuple[str, StepLog]]:
    """Yields each checkpoint and its log, from `name` back to just after the last `proved` one."""
    for _ in range(MAX_LINKS):
        if not name or name in proved or name != original_of(name):
            return
        step_log = StepLog.read(folder, name, rank)
        if not (step_log.previous or step_log.entries):
            return
        yield name, step_log
        name = step_log.previous


def advice(world: World, run: str, newest: str, convicted: dict[str, Chip]) -> str:
    """Tells the operator which checkpoints a convicted chip worked on, and how to prove them.

    It reads several logs, so call it on one rank only.
    """
    folder, serials = world.folder.path, set(map(short_serial, convicted))
    try:
        logs = dict(islice(unproved(folder, newest, 0, finished_copies(folder)), MAX_ADVISED))
    except (ValueError, StoreReadError) as error:
        return f"It is not known which checkpoints it touched: {error}."
    touched = [name for name, each in logs.items() if serials.intersection(each.serials)]
    if not touched:
        if len(logs) == MAX_ADVISED:
            return f"It touched none of the last {MAX_ADVISED} checkpoints."
        return "It touched no checkpoint that is still unproved."
    step_log = logs[touched[0]]
    span = touched[0] if len(touched) == 1 else f"{touched[-1]} to {touched[0]}"
    span += " and perhaps earlier ones" * (len(logs) == MAX_ADVISED)
    missed = f"It touched {span}, where the alarms may have missed an error"
    if RACY in world.lineage.screening.unseen:
        return f"{missed}. But {NO_PROOF}."
    which = f" --checkpoint {world.folder.path / touched[0]}" * (FRAMEWORK not in step_log.setup)
    return (
        f"{missed}. To prove them, run on other machines: "
        f"replayaudit verify {run}{which} -- YOUR TORCHRUN COMMAND"
    )
