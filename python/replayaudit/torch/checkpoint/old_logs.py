"""Keeps a long run's folder small, once steps are too old for a look back.

A proof may need any step log since the last clean copy, and that is all of them in a run that
nobody proves. So old logs are packed (packs.py), and only those that proofs have left behind are
deleted. See journal/old-step-logs.md.
"""

import contextlib
import logging
import re
import threading
from collections.abc import Collection, Iterator
from pathlib import Path

from replayaudit.group.world import World
from replayaudit.record.files import delete_file, delete_folder, files_in
from replayaudit.record.folder import RunFolder
from replayaudit.torch.checkpoint import keeping, ownership
from replayaudit.torch.history import packs
from replayaudit.torch.history.log_writer import KEPT_STEPS
from replayaudit.torch.history.proof_folder import finished_copies, original_of
from replayaudit.torch.history.step_log import unproved

#: It looks for old logs once in so many steps.
EVERY_STEPS = 100
#: A log is deleted only if so many clean copies follow it. `verify --follow` keeps as many.
LATER_COPIES = 3
_NAME = re.compile(r"attempt-(\d+)-step-(\d+)")

log = logging.getLogger("replayaudit")


class OldLogs:
    """Rank 0 does the work, on a thread that nothing waits for."""

    def __init__(self, world: World, resumed: str) -> None:
        self._world, self._thread = world, threading.Thread()
        #: The last two checkpoints. The log of the later one may not be written yet.
        self._saved, self._packed = [original_of(resumed)] * 2, set[str]()

    def begin_step(self, step: int, last_checkpoint: str) -> None:
        if self._world.rank or step <= KEPT_STEPS:
            return
        if (name := original_of(last_checkpoint)) != self._saved[1]:
            self._saved = [self._saved[1], name]
        if step % EVERY_STEPS == 0 and not self._thread.is_alive():
            work = self._saved[0], step - KEPT_STEPS
            self._thread = threading.Thread(None, self.tidy, "replayaudit logs", work, daemon=True)
            self._thread.start()

    def tidy(self, checkpoint: str, last_old_step: int) -> None:
        """`checkpoint` is a recent one of the job's."""
        folder = self._world.folder
        try:
            for name in reversed(_left_behind(folder, checkpoint, last_old_step)):
                for each in reversed(packs.FOLDERS):
                    with contextlib.suppress(OSError):
                        delete_folder(folder.path / each / name)
            found = (_NAME.fullmatch(each.name) for each in files_in(folder.path / "trails"))
            points = {each[0]: (int(each[1]), int(each[2])) for each in found if each}
            if not self._world.spool.feedback().to_replay:
                _forget_replay_logs(folder, points.values(), last_old_step)
        except OSError as error:
            log.warning("cannot tidy the old step logs: %s", error)
            return
        for name in sorted(points.keys() - self._packed, key=points.__getitem__):
            if points[name][1] <= last_old_step:
                self._packed.add(name)  # After a failure, the next start tries again.
                try:
                    packs.pack(folder.path, name)
                except OSError as error:
                    log.warning("cannot pack the step logs of %s: %s", name, error)


def _forget_replay_logs(
    folder: RunFolder, points: Collection[tuple[int, int]], last_old_step: int
) -> None:
    """Deletes the notes of attempts that led to no recent checkpoint. Each lists all chips."""
    first_recent = min((attempt for attempt, step in points if step > last_old_step), default=0)
    # The attempts in between saved nothing themselves, as after a repair.
    kept = max((a for a, step in points if a <= first_recent and step <= last_old_step), default=0)
    for note in files_in(folder.path / "logged", "*.json"):
        if note.stem.isdigit() and int(note.stem) < kept:
            delete_file(note)


def _left_behind(folder: RunFolder, checkpoint: str, last_old_step: int) -> list[str]:
    """The old logs that lead only to clean copies, newest first."""
    if len(copies := finished_copies(folder.path)) < LATER_COPIES:
        return []
    chain = dict[str, int]()
    with contextlib.suppress(ValueError):  # It ends where logs were deleted before.
        for name, step_log in unproved(folder.path, checkpoint, 0, ()):
            chain[name] = step_log.lineage.step
    on_the_way = [name for name in chain if name in copies]
    if len(on_the_way) < LATER_COPIES:
        return []
    oldest = chain[on_the_way[-1]]
    later = {name for name, step in chain.items() if step >= oldest}
    # Any other checkpoint, or another branch's copy, may yet be proved from step 0.
    others = {*_saved(folder), *copies} - later
    needed = max((_needs_up_to(folder, each, later, oldest) for each in others), default=0)
    return [name for name, step in chain.items() if needed < step < min(oldest, last_old_step)]


def _needs_up_to(folder: RunFolder, name: str, later: Collection[str], oldest: int) -> int:
    """The last step before the `oldest` copy's that may have led to a checkpoint without it."""
    if (step := int(name.rpartition("-")[2])) < oldest:
        return step
    try:
        for _, step_log in unproved(folder.path, name, 0, later):
            if step_log.lineage.step < oldest:
                return step_log.lineage.step
    except ValueError:
        return oldest
    return 0


def _place_from(folder: Path, name: str) -> Path:
    return folder / name


def _saved(folder: RunFolder) -> Iterator[str]:
    """The checkpoints that are still there, by the names of their logs."""
    yield from (folder.checkpoint_path(*each).name for each in folder.checkpoints())
    for home in (_place_from(folder.path.parent, each) for each in folder.saves_in() or ()):
        moved = (path for each in files_in(home / keeping.PREVIOUS) for path in files_in(each))
        for path in home, *files_in(home), *moved:
            with contextlib.suppress(ValueError):  # No proof takes a damaged one.
                if manifest := ownership.manifest_of(path):
                    saved = ownership.lineage_in(manifest)
                    yield folder.checkpoint_path(saved.attempt, saved.step).name
