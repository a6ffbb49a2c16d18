"""Tells a supervisor how far the job is, if it writes a rescue checkpoint, and how it has ended.

So it can tell a job that always dies at one step from an unlucky one, and kills no rescue.
internal/notes reads the note. A thread writes it, since training must not wait for the storage.
"""

import atexit
import contextlib
import ctypes
import os
import sys
import threading
import time
from collections.abc import Callable, Iterator
from pathlib import Path
from typing import ClassVar

from replayaudit.evidence_pb2 import Lineage
from replayaudit.record.files import write_file

#: How often the note changes during a rescue, and the shortest pause between two notes.
BEAT_S, _PAUSE_S = 1.0, 0.005
#: How long an exit waits for a note that is being written.
_EXIT_S = 10.0


class Progress:
    """Without a `folder` it does nothing. `lineage` gives the job's."""

    #: By its note. A script may have several phases.
    _newest: ClassVar[dict[Path, "Progress"]] = {}

    def __init__(self, folder: Path | None, lineage: Callable[[], Lineage]) -> None:
        self._lineage, self._point, self._is_rescuing = lineage, (0, 0), False
        self._changed, self._writing, self._has_exited = threading.Event(), threading.Lock(), False
        #: Whether training is known to have been stopped before its end, as by a signal.
        self.was_cut_short: Callable[[], bool] = lambda: False
        if folder:
            work = (folder / "progress",)
            self._newest[work[0]] = self
            threading.Thread(None, self._keep_up, "replayaudit progress", work, daemon=True).start()
            atexit.register(self._note_exit, *work, os.getpid())

    def note(self) -> None:
        self._point = self._lineage().attempt, self._lineage().step
        self._changed.set()

    @contextlib.contextmanager
    def rescuing(self) -> Iterator[None]:
        self._is_rescuing = True
        self.note()
        try:
            yield
        finally:
            self._is_rescuing = False
            self._changed.set()

    def _keep_up(self, path: Path) -> None:
        beats = 0
        while not self._has_exited:
            self._changed.wait(BEAT_S if beats else None)
            self._changed.clear()
            beats = beats + 1 if self._is_rescuing else 0
            with self._writing, contextlib.suppress(OSError):
                if not self._has_exited:
                    write_file(path, b"%d %d %d" % (*self._point, beats), sync=False)
            time.sleep(_PAUSE_S)

    def _note_exit(self, path: Path, pid: int) -> None:
        """Tells a script that just ends from one that fails. A pipe may hide the exit code."""
        if os.getpid() != pid or self._newest[path] is not self or self.was_cut_short():
            return
        if hasattr(sys, "last_value"):  # Ctrl-C, for one, ends with no exit status.
            return
        self._has_exited, lineage = True, self._lineage()
        if self._writing.acquire(timeout=_EXIT_S):
            with contextlib.suppress(OSError):
                native = ctypes.CDLL(str(Path(__file__).with_name("libat_exit.so")))
                draft = path.absolute().with_name(f"progress.{os.urandom(4).hex()}.tmp")
                write_file(draft, b"%d %d 0 exited" % (lineage.attempt, lineage.step), sync=False)
                native.rename_after_success(os.fsencode(draft), os.fsencode(path.absolute()))
            self._writing.release()
