"""Shared storage that hangs, as one rank's process sees it."""

import os
import sys
import threading
import traceback

_EVENTS = {
    *("open", "os.listdir", "os.scandir", "os.mkdir", "os.rename", "os.remove", "os.rmdir"),
    *("os.link", "os.symlink", "os.utime", "os.truncate", "os.chmod"),
}


class HungStorage:
    """From `hang` to `mend`, whatever touches `folder` or runs a command blocks.

    The main thread would block for good, and so is only listed in `waits`.
    """

    def __init__(self, folder):
        self._folder, self._works = os.path.realpath(folder), threading.Event()
        #: Where the main thread has touched it, and the names of the threads that are held up.
        self.waits, self.held = [], set()
        self.mend()
        sys.addaudithook(self._hear)
        for name in "stat", "lstat", "statvfs", "access", "fsync", "write", "pwrite", "pread":
            setattr(os, name, self._watched(getattr(os, name)))

    def hang(self):
        self._works.clear()

    def mend(self):
        self._works.set()

    def _hear(self, event, arguments):
        if event in _EVENTS:
            self._touch(arguments[0])
        elif event == "subprocess.Popen" and "replayaudit" in os.fspath(arguments[0]):
            self._touch(self._folder)

    def _watched(self, real):
        def call(path, *more, **options):
            self._touch(path)
            return real(path, *more, **options)

        return call

    def _touch(self, path):
        if self._works.is_set() or path is None:
            return
        if isinstance(path, int):
            path = os.readlink(f"/proc/self/fd/{path}")
        if f"{os.path.abspath(os.fsdecode(path))}/".startswith(f"{self._folder}/"):
            self._held_up(os.fsdecode(path))

    def _held_up(self, path):
        if threading.current_thread() is threading.main_thread():
            frames = traceback.StackSummary.extract(traceback.walk_stack(None), lookup_lines=False)
            ours = [f"{f.name}:{f.lineno}" for f in frames if "/replayaudit/" in f.filename]
            self.waits.append((path.removeprefix(self._folder), *ours[:5]))
        else:
            self.held.add(threading.current_thread().name)
            self._works.wait()
