"""Moves a framework's checkpoint with the audit's notes on it, so that no kill loses it."""

import contextlib
import errno
import os
import shutil
from pathlib import Path

from replayaudit.record.files import sync_folder, write_file


def move(path: Path, kept: Path, keeps_name: bool) -> None:
    """One rename does it. Does nothing if it has been moved already. Raises OSError.

    With `keeps_name` a single file is copied, for a job that will look for it by that name alone.
    A hard link would not do, since a framework may write into the file.
    """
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
