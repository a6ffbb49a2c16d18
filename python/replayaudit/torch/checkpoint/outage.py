"""Lets a job that has crashed go on while the service is away.

Had it not crashed, it would be training on from its last checkpoint. So going on from there risks
nothing new, and what the service finds later reaches the new checkpoints by their lineage. That
does not hold for a job that the audit has stopped, or that the service has refused since.
"""

import contextlib
import json
import logging
from pathlib import Path

from replayaudit.group.world import World
from replayaudit.record import checkpoint
from replayaudit.record.files import delete_file, read_if_there, write_file
from replayaudit.torch.settings import TorchSettings

_NOTE = "last-checkpoint.json"

log = logging.getLogger("replayaudit")


def note(world: World, settings: TorchSettings, path: Path | None) -> None:
    """Notes what the job has loaded, or what its framework has saved. None is for step 0."""
    if world.rank == 0 and not settings.verify:
        try:
            after = max((attempt for attempt, _ in world.folder.checkpoints()), default=0)
            risky = bool(settings.accept_doubtful or settings.report_only)
            noted = {"path": str(path or ""), "after": after, "risky": risky}
            write_file(world.folder.path / _NOTE, json.dumps(noted).encode())
        except OSError:
            forget(world)


def forget(world: World) -> None:
    """Leaves the next start to the service."""
    try:
        if world.rank == 0:
            delete_file(world.folder.path / _NOTE)
    except OSError as error:
        log.warning("delete %s before you restart without the service: %s", error.filename, error)


def last_checkpoint(world: World, settings: TorchSettings) -> Path | None:
    """The one that an unbroken job would be going on from, if the folder can tell."""
    folder = world.folder
    with contextlib.suppress(ValueError, KeyError):
        noted = json.loads(read_if_there(folder.path / _NOTE))
        if folder.open_claims() or (noted["risky"] and not settings.accept_doubtful):
            return None
        since = (each for each in reversed(folder.checkpoints()) if each[0] > noted["after"])
        saved = filter(checkpoint.looks_whole, (folder.checkpoint_path(*each) for each in since))
        return next(saved, Path(noted["path"]) if noted["path"] else None)
    return None
