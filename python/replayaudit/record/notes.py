"""Writes small files on one thread of the process, so that no step waits for shared storage.

A crash loses the notes that are still queued. That must be no worse than a crash just before they
were made. So whatever outlasts a job and counts on earlier notes, as a checkpoint does, calls
`settle` first. A record of a verdict is no such note: its caller syncs it.
"""

import contextlib
import logging
import os
import threading
from collections.abc import Callable, Hashable
from functools import partial
from pathlib import Path
from typing import NamedTuple

from replayaudit.record.files import make_folder, write_file

#: A job makes a few for each checkpoint, and the next checkpoint waits for them.
MAX_NOTES = 256
#: How long a job that ends waits for its notes.
END_WAIT_S = 30.0
#: On shared storage, a folder that another host has just made may not show at once.
_TRIES = 4

log = logging.getLogger("replayaudit")


class _Note(NamedTuple):
    write: Callable[[], object]
    loss: str
    number: int


class _Queue:
    def __init__(self) -> None:
        self.changed, self.count = threading.Condition(), 0
        #: Oldest first. And those that `settle` will try again.
        self.waiting: dict[Hashable, _Note] = {}
        self.failed: dict[Hashable, _Note] = {}
        #: The number of the last one that is dealt with, and the key of the one in the thread.
        self.done, self.current = 0, list[Hashable]()
        #: The number of the last one that tells what followed a checkpoint.
        self.last_sequel = 0
        self._has_thread = False

    def add(self, key: Hashable, write: Callable[[], object], loss: str) -> None:
        """Call it with the lock held. The thread lives only while there are notes."""
        self.count += key not in self.waiting
        number = self.waiting[key].number if key in self.waiting else self.count
        self.waiting[key] = _Note(write, loss, number)
        _bound(self.waiting)
        if not self._has_thread:
            threading.Thread(target=self._work, name="replayaudit notes", daemon=True).start()
            self._has_thread = True

    def _work(self) -> None:
        while True:
            with self.changed:
                self.current = list(self.waiting)[:1]
                if not self.current:
                    self._has_thread = False
                    return
                note = self.waiting.pop(key := self.current[0])
            error = _try(note.write)
            with self.changed:
                was_known = self.failed.pop(key, None)
                if error and not was_known:
                    log.warning("replayaudit: %s, unless a later try works: %s", note.loss, error)
                if error:
                    self.failed[key] = note
                    _bound(self.failed)
                self.done, self.current = note.number, []
                self.changed.notify_all()


_queue = _Queue()
os.register_at_fork(after_in_child=partial(_Queue.__init__, _queue))


def put(key: Hashable, write: Callable[[], object], loss: str) -> None:
    """Has the thread call `write` after the earlier notes, or in place of one with this key.

    `write` must use nothing that the job may change. If it raises, the log tells of the `loss`.
    """
    with _queue.changed:
        _queue.add(key, write, loss)


def put_file(path: Path, contents: bytes, loss: str, sync: bool = True) -> None:
    """Like `put`, for a whole file. Its folder is made if need be."""

    def write() -> None:
        for _ in range(_TRIES - 1):
            with contextlib.suppress(OSError):
                return write_file(path, contents, sync=sync)
            with contextlib.suppress(OSError):
                make_folder(path.parent, parents=True)
        write_file(path, contents, sync=sync)

    put(path, write, loss)


def settle(timeout_s: float | None = None) -> None:
    """Waits until all notes so far are written or have failed. It tries failed ones again."""
    with _queue.changed:
        for key, note in _queue.failed.items():
            if key not in (*_queue.current, *_queue.waiting):  # That would be a newer one.
                _queue.add(key, note.write, note.loss)
        last = _queue.count
        if not _queue.changed.wait_for(lambda: _queue.done >= last, timeout_s):
            log.warning("replayaudit: the storage has not taken this rank's last notes")


def mark_sequel() -> None:
    """Says that the note just put tells what followed a checkpoint, which may exist already."""
    with _queue.changed:
        _queue.last_sequel = _queue.count


def settle_sequels() -> None:
    """A restart from that checkpoint needs them, so they cannot wait for the next."""
    with _queue.changed:
        last = _queue.last_sequel
        if not _queue.changed.wait_for(lambda: _queue.done >= last, END_WAIT_S):
            log.warning("replayaudit: the storage has not taken the notes on the last checkpoint")


def _try(write: Callable[[], object]) -> str:
    try:
        write()
    except Exception as error:
        return str(error) or repr(error)
    return ""


def _bound(notes: dict[Hashable, _Note]) -> None:
    if len(notes) > MAX_NOTES:
        oldest = notes.pop(next(iter(notes)))
        log.warning("replayaudit: %s, as the storage takes no notes", oldest.loss)
