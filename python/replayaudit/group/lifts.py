"""Notes in the lineage where a job stood when it heard that a halt of its run is lifted.

The service doubts every step that may have been trained during a halt. A step that follows the
news cannot have been, whatever the clocks say. News that is missed only widens the doubt.
"""

import contextlib
from pathlib import Path

from replayaudit.evidence_pb2 import Point
from replayaudit.group.world import World
from replayaudit.record.files import read_file, write_file

#: The judge refuses a lineage with more.
MAX_LIFTS = 8
#: A few hosts look, in case some have agents that are cut off.
LOOKING_HOSTS = 8
_ID_DIGITS = 16


def hear(world: World) -> None:
    """All ranks call it between two steps."""
    note(world, world.side_channel.all_reduce(news(world).encode()).decode())


def news(world: World) -> str:
    """This rank's part of what `note` takes. The parts go end to end."""
    looks = world.roster.reporters.get(world.rank, LOOKING_HOSTS) < LOOKING_HOSTS
    return "".join(f"{halt} " for halt in _news(world)) if looks else ""


def note(world: World, halts: str) -> None:
    lineage = world.lineage
    for halt in halts.split():
        if all(halt != known.halt for known in lineage.lifts):
            lineage.lifts.add(halt=halt, at=Point(attempt=lineage.attempt, step=lineage.step))
    del lineage.lifts[:-MAX_LIFTS]


def _news(world: World) -> list[str]:
    # An answer is noted only once, or it could replace the note of a later lift.
    answered, world.spool.lifted_halt = world.spool.lifted_halt, ""
    noted = _noted(world.folder.path / "lifted-halt", answered) if world.rank == 0 else ""
    return [answered, noted, world.spool.feedback().lifted_halt]


def _noted(note: Path, answered: str) -> str:
    """Keeps the service's answer for a start that gets none. `lift-halt` writes the note too."""
    with contextlib.suppress(OSError):
        if answered:
            write_file(note, answered.encode())
        return read_file(note).decode(errors="replace")[:_ID_DIGITS]
    return ""
