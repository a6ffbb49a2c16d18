"""The checks of `replayaudit doctor`, run as a worker starts."""

import json
import logging
import subprocess
from importlib import metadata

from replayaudit.evidence_pb2 import Chip
from replayaudit.record.spool import find_command
from replayaudit.settings import Settings

#: A start waits no longer than this for a service that is away.
NODES_TIMEOUT = "1s"
COMMAND_TIMEOUT_S = 30

log = logging.getLogger("replayaudit")


def check_set_up(settings: Settings, chip: Chip) -> None:
    """Raises ValueError if this host's evidence could never count, and logs lesser problems.

    A job that names no service leaves shipping to an agent that was started apart, and is not
    checked. That the run's folder is shared is checked when the workers meet.
    """
    if not settings.service:
        return
    command = [find_command(), "doctor", "--json", "--timeout", NODES_TIMEOUT]
    command += ["--service", settings.service, "--host", chip.host, "--spool", str(settings.spool)]
    try:
        command += ["--library", metadata.version("replayaudit")]
        done = subprocess.run(command, capture_output=True, text=True, timeout=COMMAND_TIMEOUT_S)
    except (OSError, subprocess.TimeoutExpired, metadata.PackageNotFoundError) as error:
        log.warning("the set-up of %s cannot be checked: %s", chip.host, error)
        return
    if not done.stdout:  # The credential or the addresses are bad, so no agent could start either.
        failures = [done.stderr.strip()] if done.returncode == 2 else []
    else:
        findings = json.loads(done.stdout)
        failures = [each["text"] for each in findings if each["level"] == "failure"]
        for each in findings:
            if each["level"] == "warning":
                log.warning("%s: %s", chip.host, each["text"])
    if failures:
        raise ValueError(f"{chip.host} cannot send evidence: {failures[0]}")
