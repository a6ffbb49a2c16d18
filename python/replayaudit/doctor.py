"""Checks, as a worker starts, that this host can send evidence to the service.

It runs the `replayaudit doctor` command, so that a wrong address or credential fails the job at
once, and not hours later when no checkpoint has been certified.
"""

import json
import logging
import subprocess
from importlib import metadata

from replayaudit.evidence_pb2 import Chip
from replayaudit.record.spool import COMMAND_TIMEOUT_S, NODES_TIMEOUT, find_command
from replayaudit.settings import Settings

log = logging.getLogger("replayaudit")


def check_set_up(settings: Settings, chip: Chip) -> None:
    """Raises ValueError if the service could never accept this host's evidence.

    Lesser problems are logged. A job with no `service` is not checked, since its agent is started
    separately. Whether all hosts see the same run folder is checked later, at the rendezvous.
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
