"""For a script that names the save to load, and works out its place in the data by itself.

It may go by that name, or by a file of its own. So it must get the state that it means, or none.
"""

import contextlib
import os
from functools import partial
from pathlib import Path

from replayaudit.group.world import World
from replayaudit.record.files import files_in
from replayaudit.settings import OFFERED
from replayaudit.torch.checkpoint.foreign import as_rank_0_sees
from replayaudit.torch.checkpoint.keeping import Keeper
from replayaudit.torch.restart import choosing
from replayaudit.torch.restart.vetting import own_lineage

_UNDER_ITS_NAME = (
    "the script asks for {0}, but the run must go on from another state, {1}. Put the script's own "
    "record of its progress back to that save, and set REPLAYAUDIT_RESUME to that path"
)


def objection(world: World, keeper: Keeper, asked: Path, path: Path | None, trusts: bool) -> str:
    """Why the script must not get `path` for what it has `asked`, or "". All ranks call it.

    If it `trusts` the name, any state will do that has it.
    """
    if path and path.name == asked.name:
        is_meant = trusts or as_rank_0_sees(world, lambda: _is_meant(world, asked, path))
        return "" if is_meant else _UNDER_ITS_NAME.format(asked, path)
    problem = f"have the script load {path or 'nothing'}, and not {asked}"
    if OFFERED in os.environ and not trusts and _hide_later_saves(world, keeper, asked, path):
        problem += ". The later saves are now out of its sight, so start it again"
    return problem


def _is_meant(world: World, asked: Path, path: Path) -> bool:
    """A script that was killed within a save still means the one before."""
    meant = own_lineage(world, Path(choosing.last_whole(world, asked)))
    if not (meant and (got := own_lineage(world, path))):
        return path.resolve() == asked
    return (meant.step, meant.state) == (got.step, got.state)


def _hide_later_saves(world: World, keeper: Keeper, asked: Path, path: Path | None) -> bool:
    """`supervise` starts the job again, and a script that takes its newest save then means `path`.

    Nothing is deleted. Returns whether `asked` was among them.
    """

    def look() -> list[str]:
        got = own_lineage(world, path) if path else None
        later = []
        for each in files_in(asked.parent) if got or not path else ():
            if each.name != (path and path.name) and each.is_dir():
                own = own_lineage(world, each)
                is_later = own and (not got or own.step > got.step)
                if is_later or (not own and choosing.has_failed(world, each)):
                    later.append(str(each))
        return later if str(asked) in later else []

    later = [Path(each) for each in as_rank_0_sees(world, look)]
    for each in later:
        if not as_rank_0_sees(world, partial(choosing.make_way, world, each)):
            keeper.make_room(each, together=True)
            world.side_channel.barrier()
            with contextlib.suppress(OSError):
                each.rmdir()  # It is empty.
    return bool(later)
