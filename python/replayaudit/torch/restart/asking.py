"""Asks the service about the job's own run, by way of the `replayaudit` command."""

import json
import os
import subprocess
from typing import Any

from google.protobuf import json_format

from replayaudit.evidence_pb2 import Lineage
from replayaudit.group.world import World
from replayaudit.record import questions
from replayaudit.record.spool import find_command
from replayaudit.settings import OFFERED_BY
from replayaudit.torch.settings import TorchSettings

#: The command's exit codes.
UNKNOWN_RUN, NO_ANSWER = 4, (3, 5)
WAIT_S = 30
#: The command bounds its own waits, to less than this. But the storage may hang under it.
_COMMAND_LIMIT_S = 15 * 60


def run(
    world: World, settings: TorchSettings, *arguments: str, wait_s: int = 0
) -> subprocess.CompletedProcess[str] | None:
    """None if the job knows of no service."""
    if not (command := _command(world, settings, arguments, wait_s)):
        return None
    try:
        return questions.ask(command, _COMMAND_LIMIT_S)
    except (OSError, subprocess.TimeoutExpired) as error:
        return subprocess.CompletedProcess(command, 127, "", f"cannot ask the service: {error}.")


def begin(world: World, settings: TorchSettings, *arguments: str) -> None:
    """Begins what will probably be given to `run`."""
    if command := _command(world, settings, arguments, 0):
        questions.begin(command, _COMMAND_LIMIT_S)


def _command(
    world: World, settings: TorchSettings, arguments: tuple[str, ...], wait_s: int
) -> list[str]:
    command = [find_command(), *arguments, str(settings.folder)]
    command += "--timeout", f"{wait_s or WAIT_S}s"
    if settings.service or not settings.embedded:
        service = settings.service or world.spool.agents_service() or os.environ.get(OFFERED_BY)
        if not service:
            return []
        command += "--service", service
    elif arguments[0] in ("checkpoints", "vet") and os.path.exists(
        f"{settings.folder}/service/spools"
    ):
        command += "--service", str(settings.folder.absolute())  # It may be returning to its own.
    return command


def checkpoints(
    world: World, settings: TorchSettings, wait_s: int = 0, including: Lineage | None = None
) -> tuple[list[dict[str, Any]], str]:
    """The run's checkpoints, and why the list may be out of date or "".

    The service lists only the newest, so it is asked about `including` by itself if that is older.
    """
    asked = run(world, settings, "checkpoints", "--json", "--limit", "100000", wait_s=wait_s)
    if asked is None or asked.returncode == UNKNOWN_RUN:
        return [], ""
    silence = asked.stderr.strip() or "the service gave no answer that is up to date."
    try:
        listed = json.loads(asked.stdout).get("checkpoints", [])
    except ValueError:
        return [], silence
    points = [(each.get("attempt", 0), each.get("step", 0)) for each in listed]
    at = (including.attempt, including.step) if including else None
    if including and at and at not in points and at < max(points, default=at):
        lineage = json_format.MessageToJson(including, indent=None)
        vetted = run(world, settings, "vet", "--lineage", lineage, wait_s=wait_s)
        if not vetted or vetted.returncode:
            return listed, silence
        listed += filter(None, [json.loads(vetted.stdout).get("state")])
    return listed, "" if asked.returncode in (0, 1) else silence
