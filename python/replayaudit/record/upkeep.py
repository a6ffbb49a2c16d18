"""Keeps a run's notes from being purged, as clusters do with files on scratch that do not change.

Most notes are written once, so they would go long before the checkpoints that depend on them.
"""

import contextlib
import os
import stat
import time
from collections.abc import Iterator
from pathlib import Path

from replayaudit.record.files import files_in, is_there, stat_of, write_file

#: See record/folder/. `training` and the attempts' own files are left out: their times are read.
_IDENTITY = "key", "secret", "run.json"
_NOTES = (
    *(*_IDENTITY, "convicted", "repairs", "repaired-after", "suspect-hosts"),
    *("repaired-suspects", "accused-links", "saves-in", "scheduled-as.json", "origin"),
    *("origin.report", "inherited", "resumed-from", "suspected-until"),
)
_FOLDERS = (
    *("attempts", "launches", "begun-from", "failed-saves", "misses", "withdrawn", "doubtful"),
    *("dissents", "pruned", "refuted", "open-claims", "origins", "former-runs", "logged"),
)
#: If there are more notes than this, they are touched only now and then.
FEW_NOTES = 256
PAUSE_S = 6 * 3600


class Upkeep:
    """Rank 0 calls `refresh` with each checkpoint."""

    def __init__(self, folder: Path) -> None:
        self._folder, self._due_s = folder, 0.0
        self._watched: list[tuple[Path, bytes, os.stat_result]] = []
        self._inode = 0

    def watch(self, path: Path) -> None:
        """Names the attempt's file. It is put back if it goes, and so is the run's identity.

        A purge may come between two checkpoints, or while one is being written.
        """
        files = filter(is_there, [path, *(self._folder / name for name in _IDENTITY)])
        self._watched = [(each, each.read_bytes(), each.stat()) for each in files]
        self._inode = self._folder.stat().st_ino

    def refresh(self) -> None:
        """Sets the notes' times to the present, as far as the storage allows."""
        with contextlib.suppress(OSError):
            # A folder that was moved or deleted, and then made again, is not this run's.
            is_same = self._folder.stat().st_ino == self._inode
            for path, contents, status in self._watched if is_same else self._watched[:1]:
                if not is_there(path):
                    path.parent.mkdir(exist_ok=True)
                    write_file(path, contents, mode=stat.S_IMODE(status.st_mode))
                    os.utime(path, (time.time(), status.st_mtime))
        if time.monotonic() >= self._due_s:
            notes = list(self._notes())
            are_many = len(notes) > FEW_NOTES
            for note in () if are_many and self._was_refreshed() else reversed(notes):
                with contextlib.suppress(OSError):
                    os.utime(note)
            self._due_s = time.monotonic() + PAUSE_S * are_many

    def _was_refreshed(self) -> bool:
        """Whether an earlier start has lately got through all notes. The key is its last."""
        with contextlib.suppress(OSError):
            return 0 <= time.time() - stat_of(self._folder / _NOTES[0]).modified_s < PAUSE_S / 2
        return False

    def _notes(self) -> Iterator[Path]:
        yield from (self._folder / name for name in (*_NOTES, *_FOLDERS))
        for name in _FOLDERS:
            with contextlib.suppress(OSError):
                notes = files_in(self._folder / name)
                yield from (each for each in notes if name != "attempts" or not each.name.isdigit())
