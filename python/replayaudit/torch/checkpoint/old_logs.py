"""Keeps a long run's folder small, once steps are too old for a look back.

A proof may need any step log back to step 0, whatever clean copies there are: they may be lost,
moved, or lack some state. So old logs are packed (packs.py), and never deleted. See
journal/old-step-logs.md.
"""

import logging
import re
import threading
from collections.abc import Collection

from replayaudit.group.world import World
from replayaudit.record.files import delete_file, files_in
from replayaudit.record.folder import RunFolder
from replayaudit.torch.history import packs
from replayaudit.torch.history.log_writer import KEPT_STEPS

#: It looks for old logs once in so many steps.
EVERY_STEPS = 100
_NAME = re.compile(r"attempt-(\d+)-step-(\d+)")

log = logging.getLogger("replayaudit")


class OldLogs:
    """Rank 0 does the work, on a thread that nothing waits for."""

    def __init__(self, world: World) -> None:
        self._world, self._thread, self._packed = world, threading.Thread(), set[str]()

    def begin_step(self, step: int) -> None:
        if self._world.rank or step <= KEPT_STEPS:
            return
        if step % EVERY_STEPS == 0 and not self._thread.is_alive():
            work = (step - KEPT_STEPS,)
            self._thread = threading.Thread(None, self.tidy, "replayaudit logs", work, daemon=True)
            self._thread.start()

    def tidy(self, last_old_step: int) -> None:
        folder = self._world.folder
        try:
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
