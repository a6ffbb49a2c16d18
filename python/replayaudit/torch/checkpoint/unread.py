"""Lets a restart finish the read-back of a framework's save, if the job was killed before that.

A script may delete its older checkpoints as soon as a save is complete, so that save may be all
that the run has. Until it is read back, the run's folder has unread/CHECKPOINT-save-N with:

    from-R.json   what each rank expects the files to hold, and what it would have reported
    files         the files and their sizes. It is written only once the save is complete.

The restart checks all that the job would have checked, and the service grades its report as any
other. It reports no failure: the files may be cut short by the crash, which says nothing of a chip.
"""

import contextlib
import json
import logging
import re
from dataclasses import replace
from pathlib import Path
from typing import Any

import torch
from google.protobuf.json_format import MessageToDict, ParseDict

from replayaudit.evidence_pb2 import Checkpoint, Grade, Launch, Report
from replayaudit.group.world import World
from replayaudit.job import PeerLostError
from replayaudit.paths import as_path
from replayaudit.record.files import read_checked, remove_tree, write_checked
from replayaudit.store import FAILURES
from replayaudit.torch.checkpoint import foreign
from replayaudit.torch.checkpoint.foreign import Expected, Pending, Reader
from replayaudit.torch.history import rank_notes

#: internal/outbox knows these names too.
_FOLDER, _FILES = "unread", "files"
_NAME = re.compile(r"attempt-(\d+)-step-(\d+)-save-(\d+)")

log = logging.getLogger("replayaudit")


def note_expected(world: World, pending: Pending) -> None:
    """Writes the step log too. All ranks call it. It does nothing the second time."""
    if pending.is_noted:
        return
    pending.is_noted = True
    if pending.write_log:
        pending.write_log(replace(world, lineage=pending.lineage))
    saved = Checkpoint(path=str(pending.path), rescue=pending.rescue, earlier_saves=pending.nth - 1)
    report = Report(lineage=pending.lineage, checkpoint=saved, named=world.trains_on)
    report.MergeFrom(Report(chips=world.group.size, failed_sample=world.failed_sample))
    common: dict[str, Any] = {"report": MessageToDict(report), "job": _kind_of_job(world)}
    common["launch"] = world.launch and MessageToDict(world.launch)
    own = pending.problem, pending.expected
    try:
        rank_notes.write(world, _notes_of(world, pending), common, own)
    except PeerLostError:
        raise
    except FAILURES as error:
        _warn(pending, error)


def note_complete(world: World, pending: Pending) -> None:
    """Lists the files, which every rank has written. It is for rank 0."""
    try:
        if pending.files is None:
            pending.files, notes = foreign.files_in(pending.path), _notes_of(world, pending)
            notes.mkdir(parents=True, exist_ok=True)
            write_checked(notes / _FILES, json.dumps(pending.files).encode())
    except FAILURES as error:
        _warn(pending, error)


def forget(world: World, pending: Pending, with_earlier: bool) -> None:
    """Deletes the notes on a save that has been read back."""
    own = _numbers_of(pending)
    with contextlib.suppress(*FAILURES):
        for numbers, notes in _all_notes(world) if world.rank == 0 else ():
            if numbers == own or (with_earlier and numbers < own):
                remove_tree(notes)


def finish(world: World, read: Reader, device: torch.device, own_service: bool) -> list[Pending]:
    """Reports and returns the last start's unread saves that are right. All ranks call it."""
    reported = []
    mine = json.dumps(_candidates(world, own_service)).encode() if world.rank == 0 else b""
    for name, common, files in json.loads(world.side_channel.all_reduce(mine)):
        report, notes = ParseDict(common["report"], Report()), world.folder.path / _FOLDER / name
        saved, ranks = report.checkpoint, report.chips
        pending = Pending(as_path(saved.path), report.lineage, [], saved.rescue, files=files)
        pending.nth, launch, problem = saved.earlier_saves + 1, common["launch"], ""
        # The service may hold the digests in a manifest, so it must not get others.
        if foreign.has_manifest(world, pending.path) and foreign.find_damage(world, pending.path):
            continue
        try:
            for share in {world.rank, world.roster.audited_by(world.rank, 0)}:
                for rank in range(share, ranks, world.group.size):
                    theirs, (known, listed) = rank_notes.read(notes, rank)
                    expected = [Expected(*each) for each in listed]
                    problem = problem or known
                    problem = problem or foreign.mismatch(
                        pending.path, rank, expected, read, device
                    )
                    if rank == world.rank:  # Each host of a large job lists a part of its chips.
                        launch = theirs["launch"] or launch
        except ValueError as error:
            problem = f"the notes on it are missing or damaged: {error}"
        problem = world.side_channel.all_reduce(problem.encode(), max).decode()
        hashed = [] if problem else foreign.hash_all(world, pending.path, files)
        changed = (f.name for f in hashed if not f.matches or f.size_bytes != files[f.name])
        if problem := problem or next((f"{each} has changed" for each in changed), ""):
            if world.rank == 0:
                log.warning("replayaudit: %s cannot be certified: %s", pending.path, problem)
            continue
        was = replace(world, lineage=report.lineage, trains_on=tuple(report.named))
        was.launch = ParseDict(launch, Launch())
        was.failed_sample = report.failed_sample if report.HasField("failed_sample") else None
        if foreign.seal(was, pending, hashed, "", ranks):
            reported.append(pending)
    return reported


def _candidates(world: World, own_service: bool) -> list[tuple[str, dict[str, Any], Any]]:
    """The name, rank 0's note and the files of each complete save, oldest first.

    A start that has passed one over has also gone on without it, so only the last start's count.
    """
    folder, found = world.folder, []
    for (attempt, *_), notes in _all_notes(world):
        if attempt < folder.last_launch() or folder.had_other_service(attempt, not own_service):
            continue
        with contextlib.suppress(ValueError):
            common, files = rank_notes.read(notes, 0)[0], json.loads(read_checked(notes / _FILES))
            report = ParseDict(common["report"], Report())
            usable = (
                report.lineage.grade != Grade.tainted and as_path(report.checkpoint.path).exists()
            )
            if usable and files and common["job"] == _kind_of_job(world):
                found.append((notes.name, common, files))
    return found


def _kind_of_job(world: World) -> list[object]:
    """A job may report for another only if these are the same. One host's word counts for less."""
    return [world.spool.run, world.roster.host_count == 1]


def _numbers_of(pending: Pending) -> tuple[int, ...]:
    return pending.lineage.attempt, pending.lineage.step, pending.nth


def _notes_of(world: World, pending: Pending) -> Path:
    return world.folder.path / _FOLDER / "attempt-{}-step-{}-save-{}".format(*_numbers_of(pending))


def _all_notes(world: World) -> list[tuple[tuple[int, ...], Path]]:
    named = ((_NAME.fullmatch(each.name), each) for each in world.folder.path.glob(f"{_FOLDER}/*"))
    return sorted((tuple(map(int, name.groups())), each) for name, each in named if name)


def _warn(pending: Pending, error: Exception) -> None:
    log.warning("a restart cannot use %s until it is read back: %s", pending.path, error)
