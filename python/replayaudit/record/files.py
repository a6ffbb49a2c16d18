"""Atomic, durable file writes: after a crash, a file is either complete or absent."""

import os
from pathlib import Path


def write_file(
    path: Path,
    *chunks: bytes | memoryview,
    sync: bool = True,
    replace: bool = True,
    mode: int = 0o666,
) -> None:
    """Writes `path` atomically. Unless `replace`, raises FileExistsError if it is there."""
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


def sync_folder(folder: Path) -> None:
    descriptor = os.open(folder, os.O_RDONLY)
    try:
        os.fsync(descriptor)
    finally:
        os.close(descriptor)
