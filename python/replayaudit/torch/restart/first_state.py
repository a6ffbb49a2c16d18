"""Refuses a start at step 0 that has resumed from a save which the audit never saw.

The audit would take the steps before for given, and so lose every doubt about them. Other first
weights alone do not show that, since a script may lack a seed, or a faulty chip may have made them.
An optimizer that has trained does.
"""

import contextlib

from replayaudit.group.world import World
from replayaudit.record.files import read_if_there, write_file
from replayaudit.torch.internals import unwatched
from replayaudit.torch.preflight import refuse
from replayaudit.torch.state.training import State

_NOTE = "first-state"
_RESUMED_UNSEEN = (
    "this job is at step 0 for the audit, but its optimizer has trained, and the run began with "
    "another state. The script seems to have loaded a save that the audit did not see; have it use "
    "its framework's own calls to save and load. To begin from this state, use a new folder"
)


def check(world: World, state: State, is_ordered: bool) -> None:
    """All ranks call it after the first tally. If that start `is_ordered`, any state will do."""
    note, now, differs = world.folder.path / _NOTE, world.lineage.state.encode(), False
    if world.rank == 0:
        first = b"" if is_ordered else read_if_there(note)
        differs = first not in (b"", now)
        with contextlib.suppress(OSError):  # The next start is then taken for the first.
            if not first:
                write_file(note, now)
    if world.tally.take(differs=differs)["differs"]:
        with unwatched():
            has_trained = state.optimizer_has_trained()
        refuse(world, _RESUMED_UNSEEN, when=has_trained)
