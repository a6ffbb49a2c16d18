"""Reads and writes files, so that neither a crash nor failing storage gives a wrong picture.

After a crash, a file is either complete or absent. And only "no such file" means that it is absent:
`Path.glob`, and in some Pythons `Path.exists`, take any error for that.
"""

import contextlib
import errno
import fnmatch
import os
from pathlib import Path

from replayaudit.digest import digest

ABSENT = FileNotFoundError, NotADirectoryError
#: How a file system says that it lacks an operation.
UNSUPPORTED = errno.ENOTSUP, errno.ENOSYS, errno.EINVAL, errno.ENOLCK


def is_there(path: Path) -> bool:
    """Raises OSError if the storage does not say."""
    with contextlib.suppress(*ABSENT):
        path.stat()
        return True
    return False


def read_if_there(path: Path) -> bytes:
    """Empty if there is no such file. Raises OSError if it cannot be read."""
    with contextlib.suppress(*ABSENT):
        return path.read_bytes()
    return b""


def files_in(folder: Path, pattern: str = "*") -> list[Path]:
    """Sorted, and empty if there is no such folder. Raises OSError if it cannot be listed."""
    with contextlib.suppress(*ABSENT):
        return [folder / name for name in sorted(fnmatch.filter(os.listdir(folder), pattern))]
    return []


def write_file(
    path: Path,
    *chunks: bytes | memoryview,
    sync: bool = True,
    replace: bool = True,
    mode: int = 0o666,
) -> None:
    """Writes `path` atomically. Unless `replace`, raises FileExistsError if it is there.

    That takes a hard link. On storage that has none, the file is empty for a moment.
    """
    draft = path.with_name(f"{path.stem}.{os.urandom(4).hex()}.tmp")
    try:
        with open(draft, "wb", opener=lambda name, flags: os.open(name, flags, mode)) as file:
            file.writelines(chunks)
            if sync:
                file.flush()
                os.fsync(file.fileno())
        (os.replace if replace else _move_to_new)(draft, path)
    finally:
        draft.unlink(missing_ok=True)
    if sync:
        sync_folder(path.parent)


def write_checked(path: Path, body: bytes) -> None:
    write_file(path, digest(body) + body)


def read_checked(path: Path, if_damaged: bytes | None = None) -> bytes:
    """Empty if there is no such file. Damage raises OSError, unless `if_damaged` is safe to use."""
    try:
        raw = path.read_bytes()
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


def _move_to_new(draft: Path, path: Path) -> None:
    try:
        os.link(draft, path)
    except OSError as error:
        if error.errno not in (errno.EPERM, *UNSUPPORTED):
            raise
        path.touch(0o600, exist_ok=False)
        os.replace(draft, path)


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


def same_place(one: Path | str, other: Path | str) -> bool:
    """Whether two paths lead to one file or folder, even by way of a link or a second mount."""
    try:
        return os.path.samefile(one, other)
    except OSError:
        return os.path.realpath(one) == os.path.realpath(other)


def sync_folder(folder: Path) -> None:
    descriptor = os.open(folder, os.O_RDONLY)
    try:
        os.fsync(descriptor)
    except OSError as error:
        if error.errno not in UNSUPPORTED:  # as on SMB, whose server keeps its own folders
            raise
    finally:
        os.close(descriptor)
