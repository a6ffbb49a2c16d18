"""For a script that names the save to load, and works out its place in the data by itself.

It may go by that name, or by a file of its own. So it must get the state that it means, or none.
"""

import contextlib
import logging
import os
import re
from functools import partial
from pathlib import Path

from replayaudit.group.world import World
from replayaudit.record.files import files_in, make_folder, read_file, same_place
from replayaudit.settings import OFFERED
from replayaudit.torch.checkpoint import ownership
from replayaudit.torch.checkpoint.foreign import as_rank_0_sees
from replayaudit.torch.checkpoint.keeping import PREVIOUS, Keeper
from replayaudit.torch.restart import asking, choosing
from replayaudit.torch.restart.vetting import own_lineage
from replayaudit.torch.settings import TorchSettings

_UNDER_ITS_NAME = (
    "the script asks for {0}, but the run must go on from another state, {1}. Put the script's own "
    "record of its progress back to that save, and set REPLAYAUDIT_RESUME to that path"
)
#: A script's own record of its last save is no larger.
_RECORD_BYTES = 4096

log = logging.getLogger("replayaudit")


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


def hide_records_if_beginning_again(world: World, settings: TorchSettings) -> None:
    """Keeps a script that is yet to look for its last save from finding it. All ranks call it."""
    if not choosing.is_told_to_begin_again(settings) or choosing.choose(world, settings)[0]:
        return

    def hide() -> None:
        listed = asking.checkpoints(world, settings)[0]
        for home in {Path(each["path"]).parent for each in listed if each.get("path")}:
            _hide_records(world, home)

    as_rank_0_sees(world, hide)


def why_not_to_load(world: World, keeper: Keeper, asked: Path) -> str:
    """For a script that has `asked` for a save, though it must begin again. All ranks call it."""
    had_records = as_rank_0_sees(world, lambda: _hide_records(world, asked.parent))
    is_hidden = _hide_later_saves(world, keeper, asked, None) or had_records
    advice = "The run's saves are now out of its sight, so start it again"
    advice = advice if is_hidden else "Move its saves away"
    return f"to start again, the script must not load a checkpoint. {advice}"


def _hide_records(world: World, home: Path) -> bool:
    """Moves aside each link or small file in `home` that names one of the run's saves there."""
    beside, saves = files_in(home), set[str]()
    for each in (each for each in beside if each.is_dir() and not each.is_symlink()):
        with contextlib.suppress(ValueError):  # A copy of the run has the same key.
            noted = ownership.manifest_of(each).get("folder")
            if (noted and same_place(noted, world.folder.path)) or choosing.has_failed(world, each):
                saves.add(each.name)
    numbers = {int(each) for name in saves for each in re.findall(r"\d+$", name)}

    def is_record(file: Path) -> bool:
        if file.is_symlink():
            return file.readlink().name in saves
        if not file.is_file() or file.stat().st_size > _RECORD_BYTES:
            return False
        text = os.fsdecode(read_file(file)).strip()
        is_number = text.isdecimal() and bool(re.search("latest|last", file.name))
        return Path(text).name in saves or (is_number and int(text) in numbers)

    aside = home / PREVIOUS / f"records-{os.urandom(4).hex()}"
    for each in (records := list(filter(is_record, beside))):
        make_folder(aside, parents=True)
        each.rename(aside / each.name)
        log.warning("replayaudit: the run begins again, so %s is now in %s", each, aside)
    return bool(records)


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
