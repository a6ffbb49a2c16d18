"""Falls back from a damaged checkpoint to an older one, for a loop and a framework alike."""

import contextlib
import logging
import shlex
from collections.abc import Callable
from pathlib import Path

from replayaudit.group.world import World
from replayaudit.job import PeerLostError
from replayaudit.record import checkpoint
from replayaudit.record.files import delete_file
from replayaudit.settings import FROM_SCRATCH
from replayaudit.torch.preflight import refuse

_ASK = "; ask `replayaudit resume` for another"
_LONE_READER = (
    "The job's one host found a newer checkpoint damaged too, so it may be misreading them. Try "
    "another host, or move the damaged ones out of the folder"
)

log = logging.getLogger("replayaudit")


def first_undamaged(
    world: World,
    choose: Callable[[], Path | None],
    find_damage: Callable[[Path], str],
    notes_of: Callable[[Path], Path] = Path,
) -> Path | None:
    """Asks `choose` until it gives a checkpoint without damage, or none. All ranks call it.

    `find_damage` marks what it finds, in the folder that `notes_of` gives, so that `choose` passes
    it over. Raises SetupError if that has no other.
    """
    path, passed_over = choose(), 0
    with contextlib.ExitStack() as take_back:
        while path and (damage := find_damage(path)):
            if world.roster.host_count == 1:  # Its word counts only if it reads the next one well.
                take_back.callback(_unmark, world, notes_of(path))
                refuse(world, f"{damage}. {_LONE_READER}", when=passed_over)
            older = choose()
            refuse(world, with_way_on(world, damage) if older in (path, None) else "")
            if world.rank == 0:
                log.warning("%s. Falling back to %s", damage, older)
            path, passed_over = older, passed_over + 1
        take_back.pop_all()
    return path


def how_to_get_another(world: World) -> str:
    """Advice for a job whose checkpoint is of no use. A plain `resume` gives only a proved one."""
    command = f"replayaudit resume {shlex.quote(str(world.folder.path))} --accept best"
    none = f"if there is none to {FROM_SCRATCH}"
    return f"Set REPLAYAUDIT_RESUME to the path that `{command}` gives, or {none}"


def with_way_on(world: World, problem: str) -> str:
    """Spells out the advice of `checkpoint.unusable`."""
    return problem.replace(_ASK, f". {how_to_get_another(world)}, in place of any `resume` option")


def _unmark(world: World, notes: Path) -> None:
    try:
        if world.rank == 0:
            delete_file(notes / checkpoint.DAMAGED)
    except OSError as error:
        log.warning("a checkpoint stays marked as damaged, though it may be intact: %s", error)
    with contextlib.suppress(PeerLostError):  # A launcher kills all ranks once one has failed.
        world.side_channel.barrier()
