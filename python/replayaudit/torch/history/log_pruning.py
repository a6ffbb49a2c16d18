"""Bounds the step logs and the batch notes, and keeps what a proof needs of them.

Beside each log is a summary, whose size does not depend on the number of ranks (step_log.py). Once
a log is old, its summary goes into a pack, and the rest is deleted. See journal/old-step-logs.md.
"""

import contextlib
import json
import logging
import threading
from collections.abc import Callable
from pathlib import Path
from typing import Any

from replayaudit.evidence_pb2 import Grade
from replayaudit.group.world import World
from replayaudit.record.files import remove_tree
from replayaudit.store import FAILURES
from replayaudit.torch.history import batch_notes, packs, rank_notes

SUMMARY = "summary.json"
#: So many of the newest logs stay whole. Older ones are packed once they are as many.
WHOLE_LOGS = 8

log = logging.getLogger("replayaudit")
_pruning = threading.Lock()


def prune(world: World, newest: str, is_intact: Callable[[Any], bool]) -> None:
    """Call it on rank 0, once the log `newest` is written. A large job does not wait for it."""
    job = world.folder.path, newest, world.lineage.grade == Grade.tainted, is_intact
    if world.side_channel.size > rank_notes.RANKS_PER_FILE:
        threading.Thread(target=_prune, args=job, name="replayaudit pruning").start()
    else:
        _prune(*job)


def _prune(folder: Path, newest: str, tainted: bool, is_intact: Callable[[Any], bool]) -> None:
    try:
        with _pruning:
            old = _old_summaries(folder, newest, is_intact)
            if tainted:  # A restart looks for the last log that is not, among the whole ones.
                old = {n: each for n, each in old.items() if _is_tainted(each)}
            if len(old) >= WHOLE_LOGS:
                _pack(folder, old)
    except FAILURES as error:
        log.warning("cannot prune the step logs: %s", error)


def _old_summaries(folder: Path, newest: str, is_intact: Callable[[Any], bool]) -> dict[str, Any]:
    """The logs' names show how far the run has been, so none that is beyond `newest` is old."""
    (attempt, step), found = packs.point_of(newest), {}
    points = {each.name: packs.point_of(each.name) for each in folder.glob("trails/attempt-*")}
    earlier = (name for name, point in points.items() if point[0] <= attempt and point[1] <= step)
    old = sorted(earlier, key=points.__getitem__)[:-WHOLE_LOGS]
    # An earlier release's logs have no summary, and stay. Do not look through all of them.
    for name in old[-4 * WHOLE_LOGS :] if len(old) >= WHOLE_LOGS else ():
        with contextlib.suppress(FileNotFoundError, ValueError):
            summary = json.loads((folder / "trails" / name / SUMMARY).read_bytes())
            if is_intact(summary) and summary["facts"]["name"] == name:
                found[name] = summary
    ranks = folder / "trails" / "ranks"
    return {n: each for n, each in found.items() if (ranks / each["facts"]["ranks_notes"]).exists()}


def _is_tainted(summary: Any) -> bool:
    return bool(summary["facts"]["lineage"].get("grade") == "tainted")


def _pack(folder: Path, summaries: dict[str, Any]) -> None:
    batches = {name: batch_notes.of_first_block(folder / "batches" / name) for name in summaries}
    packs.write(folder, {n: {"log": each, "batches": batches[n]} for n, each in summaries.items()})
    for name in summaries:
        remove_tree(folder / "batches" / name)
        # The summary goes last, so that a later pruning finishes one that was killed.
        for each in (folder / "trails" / name).glob("from-*"):
            each.unlink(missing_ok=True)
        remove_tree(folder / "trails" / name)
