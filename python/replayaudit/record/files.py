"""Reads and writes files, so that neither a crash nor failing storage gives a wrong picture.

After a crash, a file is either complete or absent. And only "no such file" means that it is absent:
`Path.glob`, and in some Pythons `Path.exists`, take any error for that. These raise OSError.
"""

import contextlib
import errno
import fnmatch
import os
import shutil
from collections.abc import Iterator
from dataclasses import dataclass, replace
from pathlib import Path
from stat import S_ISDIR, S_ISREG
from typing import BinaryIO

from replayaudit.digest import digest

ABSENT = FileNotFoundError, NotADirectoryError
#: How a file system says that it lacks an operation.
UNSUPPORTED = errno.ENOTSUP, errno.ENOSYS, errno.EINVAL, errno.ENOLCK


@dataclass(frozen=True, slots=True)
class Entry:
    name: str  #: from the folder that was listed
    size_bytes: int
    modified_ns: int
    #: Differs once the file was written again. Compare only two of one path.
    stamp: str
    is_folder: bool = False

    @property
    def modified_s(self) -> float:
        return self.modified_ns / 1e9


def stat_of(path: Path) -> Entry:
    """Of a file or a folder."""
    found = path.stat()
    stamp, is_folder = str(found.st_ctime_ns), S_ISDIR(found.st_mode)
    return Entry(path.name, found.st_size, found.st_mtime_ns, stamp, is_folder)


def is_there(path: Path) -> bool:
    with contextlib.suppress(*ABSENT):
        path.stat()
        return True
    return False


def is_file(path: Path) -> bool:
    with contextlib.suppress(*ABSENT):
        return not stat_of(path).is_folder
    return False


def is_folder(path: Path) -> bool:
    with contextlib.suppress(*ABSENT):
        return stat_of(path).is_folder
    return False


def same_place(one: Path | str, other: Path | str) -> bool:
    """Whether two paths lead to one file or folder, even by way of a link or a second mount."""
    try:
        return os.path.samefile(one, other)
    except OSError:
        return os.path.realpath(one) == os.path.realpath(other)


def name_within(path: Path, folder: Path) -> str | None:
    """The way from a folder down to a path: "." for itself, and None for one outside it."""
    return str(path.relative_to(folder)) if path.is_relative_to(folder) else None


def names_in(folder: Path) -> list[str]:
    """Like `files_in`, and far cheaper for a folder with thousands."""
    with contextlib.suppress(*ABSENT):
        return sorted(os.listdir(folder))
    return []


def files_in(folder: Path, pattern: str = "*") -> list[Path]:
    """Its files and folders, sorted. Empty if there is no such folder."""
    return [folder / name for name in fnmatch.filter(names_in(folder), pattern)]


def entries_in(folder: Path, deep: bool = False) -> list[Entry]:
    """Like `files_in`, with sizes and stamps. If `deep`, the files at any depth, and no folder."""
    found = []
    for path in files_in(folder):
        with contextlib.suppress(*ABSENT):  # It was deleted meanwhile, or is a broken link.
            entry = stat_of(path)
            if not deep or S_ISREG(path.stat().st_mode):  # To open a pipe could block.
                found.append(entry)
            elif entry.is_folder and not path.is_symlink():
                found += (replace(e, name=f"{path.name}/{e.name}") for e in entries_in(path, deep))
    return sorted(found, key=lambda entry: entry.name)


def read_file(path: Path, start: int = 0, size_bytes: int | None = None) -> bytes:
    """Returns less than `size_bytes` only at the file's end."""
    if not start and size_bytes is None:
        return path.read_bytes()
    with open(path, "rb") as file:
        file.seek(start)
        return file.read(size_bytes)


def read_if_there(path: Path) -> bytes:
    """Empty if there is no such file."""
    with contextlib.suppress(*ABSENT):
        return read_file(path)
    return b""


def write_file(
    path: Path,
    *chunks: bytes | memoryview,
    sync: bool = True,
    replace: bool = True,
    mode: int = 0o666,
) -> None:
    """Writes `path` atomically. Unless `replace`, raises FileExistsError if it is there.

    That takes a hard link. Without those, the file is empty for a moment.
    """
    with writing(path, sync, replace, mode) as file:
        file.writelines(chunks)


@contextlib.contextmanager
def writing(
    path: Path, sync: bool = True, replace: bool = True, mode: int = 0o666
) -> Iterator[BinaryIO]:
    """For a large file. It appears only if the context ends without an error."""
    draft, is_gone = path.with_name(f"{path.stem}.{os.urandom(4).hex()}.tmp"), False
    try:
        with open(draft, "wb", opener=lambda name, flags: os.open(name, flags, mode)) as file:
            yield file
            if sync:
                file.flush()
                os.fsync(file.fileno())
        (os.replace if replace else _move_to_new)(draft, path)
        is_gone = replace
    finally:
        if not is_gone:  # On shared storage, even a vain try queues for the folder's lock.
            draft.unlink(missing_ok=True)
    if sync:
        sync_folder(path.parent)


def copy_file(source: Path, target: Path) -> None:
    with open(source, "rb") as old, writing(target) as new:
        shutil.copyfileobj(old, new)


def delete_file(path: Path) -> None:
    """Does nothing if it is not there."""
    path.unlink(missing_ok=True)


def delete_folder(folder: Path) -> None:
    """Deletes all that it holds too. Does nothing if it is not there."""
    shutil.rmtree(folder, True)  # It ignores errors, and so deletes all that it can.
    if os.path.lexists(folder):
        shutil.rmtree(folder)  # This says why some is left.


def sync_folder(folder: Path) -> None:
    descriptor = os.open(folder, os.O_RDONLY)
    try:
        os.fsync(descriptor)
    except OSError as error:
        if error.errno not in UNSUPPORTED:  # as on SMB, whose server keeps its own folders
            raise
    finally:
        os.close(descriptor)


def _move_to_new(draft: Path, path: Path) -> None:
    try:
        os.link(draft, path)
    except OSError as error:
        if error.errno not in (errno.EPERM, *UNSUPPORTED):
            raise
        path.touch(0o600, exist_ok=False)
        os.replace(draft, path)


def make_folder(folder: Path, parents: bool = False) -> None:
    """Does nothing if it is there."""
    folder.mkdir(parents=parents, exist_ok=True)


def write_checked(path: Path, body: bytes) -> None:
    write_file(path, digest(body) + body)


def read_checked(path: Path, if_damaged: bytes | None = None) -> bytes:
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


def make_private(folder: Path, unless: int = 0o022) -> None:
    """Makes a folder for this user alone, in a place where another user may have made it first.

    Raises OSError if it is another's, or its mode has a bit of `unless`.
    """
    folder.mkdir(0o700, parents=True, exist_ok=True)
    found = folder.lstat()
    if not S_ISDIR(found.st_mode) or found.st_uid != os.geteuid() or found.st_mode & unless:
        raise PermissionError(
            f"{folder} is not a folder that this user owns and no other can write to; "
            "have it removed"
        )
    if found.st_mode & 0o077:  # An earlier release made it.
        folder.chmod(0o700)
