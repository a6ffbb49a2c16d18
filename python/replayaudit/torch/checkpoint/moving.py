"""Moves a framework's checkpoint with the audit's notes on it, so that no kill loses it.

On a file system one rename does that. A store can only copy and delete, an object at a time. So the
copy gets its manifest last, and the original then loses its manifest first. Until the copy is whole
a mark lies beside it, since a checkpoint may have no manifest.
"""

import contextlib
import errno
import os
import shutil
from collections import deque
from collections.abc import Callable
from functools import partial
from pathlib import Path
from typing import TypeVar

from replayaudit.group.world import World
from replayaudit.record.checkpoint import MANIFEST
from replayaudit.record.files import (
    copy_file,
    delete_file,
    entries_in,
    is_file,
    is_there,
    sync_folder,
    touch,
    write_file,
)
from replayaudit.storage import Place, Url
from replayaudit.torch.checkpoint import ownership
from replayaudit.torch.checkpoint.requests import several_at_once

T = TypeVar("T")


def has_arrived(kept: Place) -> bool:
    """Whether a move to that place was finished. Raises OSError."""
    return is_there(kept) and not (isinstance(kept, Url) and is_file(_mark_of(kept)))


def move(path: Place, kept: Place, keeps_name: bool = False, team: World | None = None) -> None:
    """Does nothing if it has been moved already. Raises OSError.

    With `keeps_name` a single file is copied, for a job that will look for it by that name alone.
    With a `team`, all ranks call it and share the work, and all raise any one's error.
    """
    if isinstance(path, Path) and isinstance(kept, Path):
        _as_rank_0(team, partial(_rename, path, kept, keeps_name))
        return
    names = _as_rank_0(team, partial(_begin_copy, path, kept)).split("\0")[1:]
    old, new = path.parent, kept.parent
    manifests = [
        n for n in names if n in (f"{path.name}/{MANIFEST}", f"{path.name}.audit/{MANIFEST}")
    ]
    others = [name for name in names if name not in manifests]
    mine = others[team.rank :: team.group.size] if team else others
    stays = keeps_name and path.name in names

    def copy(name: str) -> None:
        copy_file(old / name, new / name)

    def hand_over() -> None:
        for name in manifests:
            copy(name)
        delete_file(_mark_of(kept))
        for name in () if stays else manifests:
            delete_file(old / name)

    if names:
        _as_each(team, lambda: _for_all(copy, mine))
        _as_rank_0(team, hand_over)
    if names and not stays:
        _as_each(team, lambda: delete_files([old / name for name in mine]))


def delete_files(files: list[Place]) -> None:
    """Raises OSError."""
    if files and isinstance(files[0], Url):
        _for_all(delete_file, files)
    else:
        for each in files:
            delete_file(each)


def _for_all(request: Callable[[T], None], items: list[T]) -> None:
    deque(several_at_once(request, items), maxlen=0)


def _mark_of(kept: Place) -> Place:
    return kept.with_name(f"{kept.name}.moving")


def _begin_copy(path: Place, kept: Place) -> str:
    """Lists the files to move, by their names from the checkpoint's parent. Each follows a NUL."""
    if has_arrived(kept):
        return ""
    notes = ownership.sidecar_folder(path)
    names = [path.name] * (notes != path)
    names += (f"{notes.name}/{each.name}" for each in entries_in(notes, deep=True))
    if names:
        touch(_mark_of(kept))
    return "".join(f"\0{name}" for name in names)


def _as_rank_0(team: World | None, work: Callable[[], str | None]) -> str:
    return _as_each(team, str if team and team.rank else work)


def _as_each(team: World | None, work: Callable[[], str | None]) -> str:
    """Returns what any rank's work has returned, once all are done. Raises any one's OSError."""
    if not team:
        return work() or ""
    try:
        outcome = f"+{work() or ''}"
    except OSError as error:
        outcome = f"-{error}"  # It sorts last.
    outcome = os.fsdecode(team.side_channel.all_reduce(os.fsencode(outcome), max))
    if outcome[0] == "-":
        raise OSError(outcome[1:])
    return outcome[1:]


def _rename(path: Path, kept: Path, keeps_name: bool) -> None:
    """For `keeps_name` a hard link would not do, since a framework may write into the file."""
    if kept.exists() or not path.exists():  # Another rank came first.
        return
    kept.parent.mkdir(parents=True, exist_ok=True)
    notes, is_folder = path.with_name(f"{path.name}.audit"), path.is_dir()
    if not is_folder and notes.is_dir():
        (twin := kept.with_name(notes.name)).mkdir(exist_ok=True)
        for each in notes.iterdir():
            if each.is_dir():
                shutil.copytree(each, twin / each.name, dirs_exist_ok=True)
            else:
                write_file(twin / each.name, each.read_bytes())
                with contextlib.suppress(OSError):  # Its time tells which files are newer.
                    shutil.copystat(each, twin / each.name)
    source = path
    if keeps_name and not is_folder:
        source = Path(shutil.copy2(path, kept.parents[1] / f"{path.name}.tmp"))
        with open(source, "rb") as file:
            os.fsync(file.fileno())
    try:
        source.rename(kept)
    except OSError as error:
        if error.errno not in (errno.ENOENT, errno.ENOTEMPTY, errno.EEXIST):
            raise
    if is_folder:
        path.mkdir(exist_ok=True)  # The script may have made it, and count on it.
    for folder in kept.parents[0], kept.parents[1], path.parent:
        sync_folder(folder)
