"""Starts a private, one-node service for a single-machine job that was not given one.

So a first try needs no deployment. The service itself is in internal/embedded.
"""

import contextlib
import logging
import subprocess
from pathlib import Path

from replayaudit.record.spool import find_command

_EXIT_S = 10

log = logging.getLogger("replayaudit")


def spools_of(folder: Path) -> Path:
    """The folder of the hosts' spools. The embedded service reads them itself, with no agent."""
    return folder / "service" / "spools"


class EmbeddedService:
    """A child process of rank 0 that ends with it. Training does not wait for it to start."""

    def __init__(self, folder: Path) -> None:
        with open(spools_of(folder).with_name("service.log"), "w") as output:
            command = [find_command(), "embedded", str(folder)]
            self._process = subprocess.Popen(
                command, stdin=subprocess.PIPE, stdout=output, stderr=output
            )
        log.warning(
            "replayaudit: no service is set, so this job has its own. To ask it, now or later: "
            "replayaudit status %s",
            folder,
        )

    def stop(self) -> None:
        self._process.terminate()
        with contextlib.suppress(subprocess.TimeoutExpired):
            self._process.communicate(timeout=_EXIT_S)
