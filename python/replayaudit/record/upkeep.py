"""Keeps a run's notes from being purged, as clusters do with files on scratch that do not change.

Most notes are written once, so they would go long before the checkpoints that depend on them.
"""

import contextlib
import os
import time
from collections.abc import Iterator
from pathlib import Path

from replayaudit.record.files import files_in, is_there, write_file

#: See record/folder/. `training` and the attempts' own files are left out: their times are read.
_NOTES = (
    *("key", "secret", "run.json", "convicted", "repairs", "repaired-after", "suspect-hosts"),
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
        self._watched: tuple[Path, bytes, float] | None = None

    def watch(self, path: Path) -> None:
        """Names the one file that must keep its time. It is put back if it goes."""
        self._watched = path, path.read_bytes(), path.stat().st_mtime

    def refresh(self) -> None:
        """Sets the notes' times to the present, as far as the storage allows."""
        with contextlib.suppress(OSError):
            if self._watched and not is_there(self._watched[0]):
                path, contents, written_s = self._watched
                path.parent.mkdir(exist_ok=True)
                write_file(path, contents)
                os.utime(path, (time.time(), written_s))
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
            return 0 <= time.time() - (self._folder / _NOTES[0]).stat().st_mtime < PAUSE_S / 2
        return False

    def _notes(self) -> Iterator[Path]:
        yield from (self._folder / name for name in (*_NOTES, *_FOLDERS))
        for name in _FOLDERS:
            with contextlib.suppress(OSError):
                notes = files_in(self._folder / name)
                yield from (each for each in notes if name != "attempts" or not each.name.isdigit())
