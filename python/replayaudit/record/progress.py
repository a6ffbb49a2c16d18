"""Tells a supervisor how far the job is, and whether it writes a rescue checkpoint.

So it can tell a job that always dies at one step from an unlucky one, and kills no rescue.
internal/notes reads the note. A thread writes it, since training must not wait for the storage.
"""

import contextlib
import threading
import time
from collections.abc import Iterator
from pathlib import Path

from replayaudit.evidence_pb2 import Lineage
from replayaudit.record.files import write_file

#: How often the note changes during a rescue, and the shortest pause between two notes.
BEAT_S, _PAUSE_S = 1.0, 0.005


class Progress:
    """Without a `folder` it does nothing."""

    def __init__(self, folder: Path | None) -> None:
        self._point, self._is_rescuing, self._changed = (0, 0), False, threading.Event()
        if folder:
            work = (folder / "progress",)
            threading.Thread(None, self._keep_up, "replayaudit progress", work, daemon=True).start()

    def note(self, lineage: Lineage) -> None:
        self._point = lineage.attempt, lineage.step
        self._changed.set()

    @contextlib.contextmanager
    def rescuing(self, lineage: Lineage) -> Iterator[None]:
        self._is_rescuing = True
        self.note(lineage)
        try:
            yield
        finally:
            self._is_rescuing = False
            self._changed.set()

    def _keep_up(self, path: Path) -> None:
        beats = 0
        while True:
            self._changed.wait(BEAT_S if beats else None)
            self._changed.clear()
            beats = beats + 1 if self._is_rescuing else 0
            with contextlib.suppress(OSError):
                write_file(path, b"%d %d %d" % (*self._point, beats), sync=False)
            time.sleep(_PAUSE_S)
