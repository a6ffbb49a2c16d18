"""Notes in the lineage where a job stood when it heard that a halt of its run is lifted.

The service doubts every step that may have been trained during a halt. A step that follows the
news cannot have been, whatever the clocks say. News that is missed only widens the doubt.
"""

import contextlib
from pathlib import Path

from replayaudit.evidence_pb2 import HeardLift, Lineage, Point
from replayaudit.group.world import World
from replayaudit.record.files import write_file

#: The judge refuses a lineage with more.
MAX_LIFTS = 8
#: A few hosts look, in case some have agents that are cut off.
LOOKING_HOSTS = 8
_ID_DIGITS = 16


def hear(world: World, same_chips: bool = False) -> None:
    """All ranks call it between two steps.

    `same_chips` says that the job's chips are those that trained the lineage's attempt.
    """
    looks = world.roster.reporters.get(world.rank, LOOKING_HOSTS) < LOOKING_HOSTS
    mine = Lineage(lifts=_news(world, same_chips) if looks else ())
    lifts = world.lineage.lifts
    for lift in Lineage.FromString(world.side_channel.all_reduce(mine.SerializeToString())).lifts:
        if all(lift.halt != known.halt for known in lifts):
            lifts.append(lift)
    del lifts[:-MAX_LIFTS]


def _news(world: World, same_chips: bool) -> list[HeardLift]:
    lineage, feedback = world.lineage, world.spool.feedback()
    at = Point(attempt=lineage.attempt, step=lineage.step)
    halts = dict.fromkeys((world.spool.lifted_halt, feedback.lifted_halt), at)
    if world.rank == 0 and not same_chips:
        halts[_noted(world.folder.path / "lifted-halt", world.spool.lifted_halt)] = at
        world.spool.lifted_halt = ""  # It must not replace the note of a later one.
    faulty = set(feedback.halted_for)
    knows_them = same_chips and lineage.ancestors and faulty and faulty <= set(lineage.convicted)
    if knows_them and faulty.isdisjoint(world.roster.rank_of):  # Such a job need not restart.
        halts[feedback.lifted_halt] = lineage.ancestors[-1]
    return [HeardLift(halt=halt, at=point) for halt, point in halts.items() if halt]


def _noted(note: Path, answered: str) -> str:
    """Keeps the service's answer for a start that gets none. `lift-halt` writes the note too."""
    with contextlib.suppress(OSError):
        if answered:
            write_file(note, answered.encode())
        return note.read_text(errors="replace")[:_ID_DIGITS]
    return ""
