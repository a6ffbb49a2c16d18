"""Starts a private, one-node service for a single-machine job that was not given one.

So a first try needs no deployment. The service itself is in internal/embedded.
"""

import contextlib
import fcntl
import subprocess
import tempfile
from pathlib import Path

from replayaudit.record.spool import find_command

_EXIT_S = 10


def spools_of(folder: Path) -> Path:
    """The folder of the hosts' spools. The embedded service reads them itself, with no agent."""
    return folder / "service" / "spools"


def check_locks(folder: Path) -> None:
    """Refuses storage without file locks, on which the service's database cannot be opened."""
    existing = next(each for each in (folder, *folder.parents) if each.exists())
    # A folder that takes no file is refused where the job first writes to it.
    with contextlib.suppress(OSError), tempfile.TemporaryFile(dir=existing) as probe:
        try:
            fcntl.flock(probe, fcntl.LOCK_EX | fcntl.LOCK_NB)
        except OSError as error:
            raise ValueError(
                f"the job's own service needs file locks, and {folder} has none ({error}). Mount "
                "it with locks, use another folder, or give the job a REPLAYAUDIT_SERVICE"
            ) from None


class EmbeddedService:
    """A child process of rank 0 that ends with it. Training does not wait for it to start."""

    def __init__(self, folder: Path) -> None:
        with open(spools_of(folder).with_name("service.log"), "w") as output:
            command = [find_command(), "embedded", str(folder)]
            self._process = subprocess.Popen(
                command, stdin=subprocess.PIPE, stdout=output, stderr=output
            )

    def stop(self) -> None:
        self._process.terminate()
        with contextlib.suppress(subprocess.TimeoutExpired):
            self._process.communicate(timeout=_EXIT_S)
