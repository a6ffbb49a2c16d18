"""Atomic, durable file writes: after a crash, a file is either complete or absent.

But for the reserve, each function also takes a `StorePath`.
"""

import contextlib
import errno
import os
import shutil
from collections.abc import Iterator
from pathlib import Path
from typing import Any

from replayaudit.digest import digest
from replayaudit.paths import as_path, on_store
from replayaudit.store import FAILURES, StorePath


def write_file(
    path: Path,
    *chunks: bytes | memoryview,
    sync: bool = True,
    replace: bool = True,
    mode: int = 0o666,
) -> None:
    """Writes `path` atomically. Unless `replace`, raises FileExistsError if it is there."""
    if isinstance(path, StorePath):
        return path.put(b"".join(chunks), replace)
    draft = path.with_name(f"{path.stem}.{os.urandom(4).hex()}.tmp")
    try:
        with open(draft, "wb", opener=lambda name, flags: os.open(name, flags, mode)) as file:
            file.writelines(chunks)
            if sync:
                file.flush()
                os.fsync(file.fileno())
        (os.replace if replace else os.link)(draft, path)
    finally:
        draft.unlink(missing_ok=True)
    if sync:
        sync_folder(path.parent)


@contextlib.contextmanager
def writing(path: Path) -> Iterator[Any]:
    """Yields something with `write` and `tell`, for a large file. It is durable, but not atomic."""
    if isinstance(path, StorePath):
        with path.upload() as upload:
            yield upload
        return
    with open(path, "wb") as file:
        yield file
        file.flush()
        os.fsync(file.fileno())


def read_size_for(path: Path) -> int:
    """How many bytes to read at once: few for a processor's cache, or many for a far store."""
    return 64 << 20 if isinstance(path, StorePath) else 1 << 20


def sizes_in(folder: Path) -> dict[str, int]:
    """The size of each file beneath a folder, by its name from there."""
    if isinstance(folder, StorePath):
        return folder.sizes()
    return {str(p.relative_to(folder)): p.stat().st_size for p in folder.rglob("*") if p.is_file()}


def copy_file(source: Path, target: Path) -> None:
    if isinstance(source, StorePath) and isinstance(target, StorePath):
        return source.copy_to(target)
    target.parent.mkdir(parents=True, exist_ok=True)
    with source.open("rb") as original, writing(target) as copy:
        shutil.copyfileobj(original, copy, read_size_for(source))


def copy_tree(source: Path, target: Path) -> None:
    if not (isinstance(source, StorePath) or isinstance(target, StorePath)):
        shutil.copytree(source, target)
        return
    for name in sizes_in(source):
        copy_file(source / name, target / name)


def make_folder(folder: Path) -> None:
    """For one that all ranks make. Shared storage takes each `mkdir` in turn, even if needless."""
    if not (on_store(folder) or folder.is_dir()):
        folder.mkdir(parents=True, exist_ok=True)


def remove_tree(folder: Path) -> None:
    """Deletes as much of a folder as it can."""
    if not isinstance(folder, StorePath):
        return shutil.rmtree(folder, True)
    with contextlib.suppress(*FAILURES):
        for name in folder.sizes():
            (folder / name).unlink()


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
    if on_store(one) or on_store(other):
        return as_path(one) == as_path(other)
    try:
        return os.path.samefile(one, other)
    except OSError:
        return os.path.realpath(one) == os.path.realpath(other)


def sync_folder(folder: Path) -> None:
    if on_store(folder):
        return
    descriptor = os.open(folder, os.O_RDONLY)
    try:
        os.fsync(descriptor)
    finally:
        os.close(descriptor)


def write_checked(path: Path, body: bytes) -> None:
    write_file(path, digest(body) + body)


def read_checked(path: Path) -> bytes:
    """Empty if the file is missing or damaged."""
    with contextlib.suppress(OSError):
        raw = path.read_bytes()
        if raw[:16] == digest(raw[16:]):
            return raw[16:]
    return b""
