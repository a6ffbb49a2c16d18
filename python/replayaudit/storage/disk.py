"""`Storage` on a file system. A file is written as a draft, which then takes the file's name."""

import contextlib
import dataclasses
import errno
import os
import shutil
from collections.abc import Iterator, Sequence
from pathlib import Path
from stat import S_ISDIR, S_ISREG
from typing import BinaryIO

from replayaudit.storage.interface import ABSENT, Entry

#: How a file system says that it lacks an operation.
UNSUPPORTED = errno.ENOTSUP, errno.ENOSYS, errno.EINVAL, errno.ENOLCK


def stat(path: Path, /, folders: bool) -> Entry:
    found = path.stat()
    if (is_folder := S_ISDIR(found.st_mode)) and not folders:
        raise FileNotFoundError(errno.ENOENT, "This is a folder, and no file", str(path))
    return Entry(path.name, found.st_size, found.st_mtime_ns, str(found.st_ctime_ns), is_folder)


def names(folder: Path, /, prefix: str) -> list[str]:
    return [name for name in os.listdir(folder) if name.startswith(prefix)]


def entries(folder: Path, /, deep: bool) -> list[Entry]:
    found = []
    for name in os.listdir(folder):
        with contextlib.suppress(*ABSENT):  # It was deleted meanwhile, or is a broken link.
            entry = stat(folder / name, folders=True)
            if not deep or S_ISREG((folder / name).stat().st_mode):  # To open a pipe could block.
                found.append(entry)
            elif entry.is_folder and not (folder / name).is_symlink():
                below = entries(folder / name, deep)
                found += (dataclasses.replace(e, name=f"{name}/{e.name}") for e in below)
    return found


def read(path: Path, /, start: int, size_bytes: int | None) -> bytes:
    if not start and size_bytes is None:
        return path.read_bytes()
    with open(path, "rb") as file:
        file.seek(start)
        return file.read(size_bytes)


def reading(path: Path, /) -> BinaryIO:
    return open(path, "rb")


def write(
    path: Path, chunks: Sequence[bytes | memoryview], /, sync: bool, replace: bool, mode: int
) -> None:
    """Not to `replace` takes a hard link. Without those, the file is empty for a moment."""
    with writing(path, sync, replace, mode) as file:
        file.writelines(chunks)


@contextlib.contextmanager
def writing(
    path: Path, /, sync: bool, replace: bool = True, mode: int = 0o666
) -> Iterator[BinaryIO]:
    draft = path.with_name(f"{path.stem}.{os.urandom(4).hex()}.tmp")
    try:
        with open(draft, "wb", opener=lambda name, flags: os.open(name, flags, mode)) as file:
            yield file
            if sync:
                file.flush()
                os.fsync(file.fileno())
        (os.replace if replace else _move_to_new)(draft, path)
    finally:
        draft.unlink(missing_ok=True)
    if sync:
        sync_folder(path.parent)


def copy(source: Path, target: Path, /) -> None:
    with reading(source) as old, writing(target, sync=True) as new:
        shutil.copyfileobj(old, new)


def delete(path: Path, /) -> None:
    path.unlink(missing_ok=True)


def delete_folder(folder: Path, /) -> None:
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
