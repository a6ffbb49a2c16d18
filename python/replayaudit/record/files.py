"""Reads and writes files, so that neither a crash nor failing storage gives a wrong picture.

After a crash, a file is either complete or absent. And only "no such file" means that it is absent:
`Path.glob`, and in some Pythons `Path.exists`, take any error for that.

A function that takes a `Place` works on a file system and on an object store alike. It raises
OSError if the storage does not say. storage/interface.py has what each operation promises.
"""

import contextlib
import errno
import fnmatch
import os
import re
import shutil
from contextlib import AbstractContextManager
from pathlib import Path
from typing import BinaryIO, cast

from replayaudit.digest import digest
from replayaudit.storage import ABSENT as ABSENT
from replayaudit.storage import Entry, Place, SomePlace, Url, disk, place_of, storage_of


def stat_of(path: Place) -> Entry:
    """Of a file or a folder."""
    return storage_of(path).stat(path, folders=True)


def is_there(path: Place) -> bool:
    """Whether a file or a folder is. On a store, a folder is there while it holds a file."""
    with contextlib.suppress(*ABSENT):
        stat_of(path)
        return True
    return False


def is_file(path: Place) -> bool:
    """On a store this takes one request, where `is_there` may take two."""
    with contextlib.suppress(*ABSENT):
        storage_of(path).stat(path, folders=False)
        return True
    return False


def is_folder(path: Place) -> bool:
    with contextlib.suppress(*ABSENT):
        return stat_of(path).is_folder
    return False


def is_link(path: Place) -> bool:
    return isinstance(path, Path) and path.is_symlink()


def same_place(one: Place | str, other: Place | str) -> bool:
    """Whether two paths lead to one file or folder, even by way of a link or a second mount."""
    first, second = place_of(one), place_of(other)
    if isinstance(first, Url) or isinstance(second, Url):
        return first == second
    try:
        return os.path.samefile(str(one), str(other))
    except OSError:
        return os.path.realpath(first) == os.path.realpath(second)


def on_disk(place: Place) -> Path:
    """For work that needs a file system. Raises OSError for a store."""
    if isinstance(place, Url):
        raise OSError(errno.ENOTSUP, "This needs a file system, and not a store", str(place))
    return place


def names_in(folder: Place) -> list[str]:
    """In no order. A file system raises FileNotFoundError if there is no such folder."""
    return storage_of(folder).names(folder, prefix="")


def files_in(folder: SomePlace, pattern: str = "*") -> list[SomePlace]:
    """Its files and folders, sorted. Empty if there is no such folder."""
    with contextlib.suppress(*ABSENT):
        names = storage_of(folder).names(folder, prefix=re.split(r"[*?[]", pattern)[0])
        return [cast(SomePlace, folder / name) for name in sorted(fnmatch.filter(names, pattern))]
    return []


def entries_in(folder: Place, deep: bool = False) -> list[Entry]:
    """Like `files_in`, with sizes and stamps. If `deep`, the files at any depth, and no folder."""
    with contextlib.suppress(*ABSENT):
        return sorted(storage_of(folder).entries(folder, deep), key=lambda entry: entry.name)
    return []


def read_file(path: Place, start: int = 0, size_bytes: int | None = None) -> bytes:
    """On a store this takes one request, however much or little it reads."""
    return storage_of(path).read(path, start, size_bytes)


def read_if_there(path: Place) -> bytes:
    """Empty if there is no such file."""
    with contextlib.suppress(*ABSENT):
        return read_file(path)
    return b""


def reading(path: Place) -> AbstractContextManager[BinaryIO]:
    """For a large file. On a store it reads ahead, with one request for each 8 MiB."""
    return storage_of(path).reading(path)


def write_file(
    path: Place,
    *chunks: bytes | memoryview,
    sync: bool = True,
    replace: bool = True,
    mode: int = 0o666,
) -> None:
    """Writes `path` atomically. Unless `replace`, raises FileExistsError if it is there."""
    storage_of(path).write(path, chunks, sync, replace, mode)


def writing(path: Place, sync: bool = True) -> AbstractContextManager[BinaryIO]:
    """For a large file. It appears only if the context ends without an error. Do not seek."""
    return storage_of(path).writing(path, sync)


def touch(path: Place) -> None:
    """Leaves an empty file whose name says it all. A full disk may still take that."""
    if isinstance(path, Path):
        path.touch()
    else:
        write_file(path)


def copy_file(source: Place, target: Place) -> None:
    if (storage := storage_of(source)) is storage_of(target):
        storage.copy(source, target)
    else:
        with reading(source) as old, writing(target) as new:
            shutil.copyfileobj(old, new)


def delete_file(path: Place) -> None:
    """Does nothing if it is not there."""
    storage_of(path).delete(path)


def delete_folder(folder: Place) -> None:
    """Deletes all that it holds too. Does nothing if it is not there."""
    storage_of(folder).delete_folder(folder)


def make_folder(folder: Place, parents: bool = False) -> None:
    """Does nothing if it is there. A store needs none."""
    if isinstance(folder, Path):
        folder.mkdir(parents=parents, exist_ok=True)


def sync_folder(folder: Place) -> None:
    if isinstance(folder, Path):
        disk.sync_folder(folder)


def write_checked(path: Place, body: bytes) -> None:
    write_file(path, digest(body) + body)


def read_checked(path: Place, if_damaged: bytes | None = None) -> bytes:
    """Empty if there is no such file. Damage raises OSError, unless `if_damaged` is safe to use."""
    try:
        raw = read_file(path)
    except ABSENT:
        return b""
    if raw[:16] == digest(raw[16:]):
        return raw[16:]
    if if_damaged is None:
        raise OSError(
            errno.EBADMSG,
            f"{path} is damaged. Restore it from a backup. Or delete it, and the run forgets what "
            "it said: first see that `replayaudit check` passes for each of the job's hosts",
        )
    return if_damaged


def fill_reserve(reserve: Path, files: int, size_bytes: int) -> None:
    """Sets disk space aside in the folder `reserve`, for `write_from_reserve`."""
    reserve.mkdir(0o770, parents=True, exist_ok=True)
    for path in (reserve / f"{number}.room" for number in range(files)):
        if not path.exists():
            write_file(path, bytes(size_bytes), sync=False)


def write_from_reserve(path: Path, data: bytes, reserve: Path) -> None:
    """Writes `path` on a full disk, by overwriting a file of the reserve and moving it there.

    Deleting that file instead would give its space to whoever fills the disk.
    """
    draft = path.with_suffix(".tmp")
    for room in reserve.glob("*.room"):
        with contextlib.suppress(FileNotFoundError):  # another process took this one
            room.rename(draft)
            break
    else:
        raise OSError(errno.ENOSPC, "the reserve is used up")
    try:
        with open(draft, "r+b") as file:
            file.write(data)
            file.truncate()
            os.fsync(file.fileno())
        draft.replace(path)
    finally:
        draft.unlink(missing_ok=True)
    sync_folder(path.parent)
