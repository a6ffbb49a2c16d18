"""The service for a job on one machine that was given none. See internal/embedded."""

import contextlib
import logging
import subprocess
from pathlib import Path

from replayaudit.record.spool import find_command

_EXIT_S = 10

log = logging.getLogger("replayaudit")


def spools_of(folder: Path) -> Path:
    """Where each host's spool lies. The service ships them itself, so no agent is started."""
    return folder / "service" / "spools"


class EmbeddedService:
    """Runs beside one rank, and ends with it. Nothing waits for it to be ready."""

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
