"""What follows a checkpoint that does not read back: suspects, and in the end a stop.

Nobody is named for it. Only its writer had the bytes of a file, so no other host can replay that
work, and the fault may lie with the host's memory, the storage or the script.
"""

import contextlib
import errno
import json
import logging
import os
import time
from collections.abc import Callable, Iterable
from pathlib import Path
from typing import TypeVar

from replayaudit.digest import digest
from replayaudit.evidence_pb2 import CaseFile, Lineage, Work
from replayaudit.group.world import World
from replayaudit.record.files import delete_file, make_folder, write_file
from replayaudit.replay.inquest import MAX_SUSPECTS, Finding
from replayaudit.replay.witnesses import WitnessPool

#: The job stops once the checkpoints of this many steps in a row have failed. Without a suspect it
#: is more patient, since a full disk may be cleared, and a stop loses all the work that is unsaved.
MAX_FAILED, MAX_FAILED_WITH_SUSPECT = 5, 2
#: After an I/O error a rank pauses for each of these times in turn, and tries again.
PAUSES_S = 0.02, 0.2
NO_ROOM = errno.ENOSPC, errno.EDQUOT

T = TypeVar("T")
log = logging.getLogger("replayaudit")


def persistently(work: Callable[[], T]) -> T:
    """For one rank's own work on a save's files. Among thousands of ranks some I/O always fails."""
    for pause_s in PAUSES_S:
        try:
            return work()
        except OSError as error:
            if error.errno in NO_ROOM:
                raise
            log.info("trying a checkpoint's file again: %s", error)
            time.sleep(pause_s)
    return work()


class Failures:
    """Every rank has one, and makes the same calls."""

    def __init__(self, world: World, pool: WitnessPool) -> None:
        self._world, self._pool, self._good_step = world, pool, -1
        # Since the last good checkpoint: the steps of those that failed, and the suspects' names.
        self._steps, self._suspects = set[int](), set[str]()

    def note_good(self, step: int) -> None:
        self._steps, self._suspects, self._good_step = set(), set(), step

    def note(self, lineage: Lineage, suspects: list[int], file: str, counts: bool = True) -> None:
        """Counts a failed checkpoint, and tells the service which ranks may have spoilt it.

        One that was written only to make up for another is not one that `counts`.
        """
        world, chips = self._world, [self._world.roster.chips[rank] for rank in suspects]
        if lineage.step != self._good_step:  # A framework may save one step under two names.
            self._steps.update([lineage.step] * counts)
            self._suspects.update(chip.name for chip in chips)
        if chips:
            work = world.work(Work.shard, digest(lineage.state, file), suspects[0])
            work.attempt, work.step = lineage.attempt, lineage.step
            note = f"{file} does not hold the state that the ranks verified; no step is spoilt"
            self._pool.close(CaseFile(work=work, suspects=chips, note=note))

    @property
    def last_has_failed(self) -> bool:
        return bool(self._steps)

    def reason_to_stop(self) -> Finding | None:
        if len(self._steps) < (MAX_FAILED_WITH_SUSPECT if self._suspects else MAX_FAILED):
            return None
        reason = (
            f"the last {len(self._steps)} checkpoints failed, so further training could not be "
            "saved. The log says how. Check the storage, any suspects, and that the script "
            "changes nothing as it saves"
        )
        return Finding(unresolved=reason, suspects=self._suspects)


def gather(world: World, mine: Iterable[int]) -> list[int]:
    """The ranks that any rank lists, up to MAX_SUSPECTS of them. All ranks call it."""

    def union(lists: list[bytes]) -> bytes:
        ranks = {rank for each in lists for rank in json.loads(each)}
        return json.dumps(sorted(ranks)[:MAX_SUSPECTS]).encode()

    listed = json.dumps(sorted(set(mine))).encode()
    return list(json.loads(world.side_channel.all_reduce(listed, union)))


def note_failed(world: World, lineage: Lineage, path: Path | None, again: bool = False) -> None:
    """Notes that a framework's save at `path` is incomplete or wrong. None takes that back.

    Its step log is written first, and would otherwise stand for a good checkpoint. It still does if
    the step lies intact under another name, and is saved `again`.
    """
    note = failure_note(world, (lineage.attempt, lineage.step))
    note = note.with_name(note.name + "-again" * again)
    with contextlib.suppress(OSError):
        if world.rank == 0 and path:
            make_folder(note.parent)
            write_file(note, os.fsencode(str(path)))
        elif world.rank == 0:
            delete_file(note)


def failure_note(world: World, point: tuple[int, int]) -> Path:
    return world.folder.path / "failed-saves" / world.folder.checkpoint_path(*point).name
