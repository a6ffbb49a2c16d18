"""Asks what speaks against a checkpoint. The command decides that, from the facts."""

import json
import subprocess
from dataclasses import dataclass
from pathlib import Path

from replayaudit.record.spool import find_command

#: The command bounds its own waits, to less than this. But the storage may hang under it.
COMMAND_LIMIT_S = 15 * 60


@dataclass(frozen=True, slots=True)
class Standing:
    """As in the service's API."""

    level: str
    reason: str
    unproved_from: int

    @property
    def is_sound(self) -> bool:
        return self.level == "sound"

    @property
    def can_be_accepted(self) -> bool:
        return self.level not in ("suspended", "tainted")


def standing(folder: Path, path: Path, service: str, run: str = "") -> Standing:
    """Raises OSError if a service does not say. `run` is for a folder that has become another's."""
    command = [find_command(), "standing", str(folder), str(path), f"--service={service}"]
    command += f"--run={run}", "--json", "--timeout=30s"
    try:
        asked = subprocess.run(command, capture_output=True, text=True, timeout=COMMAND_LIMIT_S)
    except subprocess.TimeoutExpired as error:
        raise OSError(error) from None
    if asked.returncode not in (0, 1) or not asked.stdout:
        raise OSError(asked.stderr.strip())
    [found] = json.loads(asked.stdout)["standings"]
    return Standing(found["level"], found["reason"], found["unproved_from"])
