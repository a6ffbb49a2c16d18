"""Puts the ranks' files about one old checkpoint together in a single file, and loses none.

Those are its step logs, random states and notes of batches. The pack is a zip file with a member
for each block of ranks, so a rank reads only its own block. A member is a zip file too, compressed
as a whole, since the ranks' files are much alike.
"""

import contextlib
import errno
import fnmatch
import io
import re
import zipfile
from collections import defaultdict
from collections.abc import Iterator
from pathlib import Path

import zstandard

from replayaudit.group.patterns import BLOCK_RANKS
from replayaudit.record.files import (
    ABSENT,
    delete_file,
    files_in,
    is_file,
    read_file,
    write_file,
)

#: The folders in a run's that have one for each checkpoint. The pack is in the first of those.
FOLDERS = "trails", "batches"
PACK = "packed.zip"
_OF_A_RANK = re.compile(r"(?:from-)?(\d+)(?:\.jsonl?|\.rng|\.loader)?")
_DAMAGE = zipfile.BadZipFile, zstandard.ZstdError, EOFError, RuntimeError, ValueError


def read(path: Path) -> bytes:
    """A rank's file, whether it is packed or not. Raises OSError as `read_file` does."""
    try:
        return read_file(path)  # It is packed before it is deleted, so this must come first.
    except ABSENT:
        if path.parents[1].name in FOLDERS:
            with contextlib.suppress(KeyError, *_DAMAGE), _opened(_pack_of(path)) as packed:
                return _unpacked(packed, _block_of(path))[_key_of(path)]
        raise


def first_ranks(logs: Path) -> list[int]:
    """Those of the blocks that are packed in one of the folders in trails/."""
    with contextlib.suppress(OSError, *_DAMAGE), _opened(logs / PACK) as packed:
        return sorted(map(int, packed.namelist()))
    return []


def pack(run_folder: Path, name: str) -> None:
    """Packs that checkpoint's loose files, if any. Raises OSError if it has to leave some.

    It may be killed at any moment, and another job may be doing the same.
    """
    folders, loose = [run_folder / each / name for each in FOLDERS], defaultdict(list)
    for file in (file for each in folders for file in files_in(each)):
        if _OF_A_RANK.fullmatch(file.name):
            loose[_block_of(file)].append(file)
        elif fnmatch.fnmatch(file.name, "packed.*.tmp"):
            delete_file(file)
    if not loose:
        return
    try:
        write_file(path := folders[0] / PACK, packed := _packed(path, loose))
    except _DAMAGE as error:
        raise OSError(errno.EBADMSG, f"the pack in {folders[0]} is damaged: {error}") from None
    if read_file(path) != packed:
        raise OSError(errno.EIO, f"{path} does not read back as it was written")
    for file in (file for each in loose.values() for file in each):
        delete_file(file)
    with contextlib.suppress(OSError):
        folders[1].rmdir()


@contextlib.contextmanager
def _opened(path: Path) -> Iterator[zipfile.ZipFile]:
    with open(path, "rb") as file, zipfile.ZipFile(file) as packed:
        yield packed


def _packed(earlier: Path, loose: dict[str, list[Path]]) -> bytes:
    """A loose file takes the place of one that the `earlier` pack has."""
    with contextlib.ExitStack() as stack:
        old = stack.enter_context(_opened(earlier)) if is_file(earlier) else None
        had, file = set(old.namelist() if old else ()), io.BytesIO()
        with zipfile.ZipFile(file, "w") as packed:
            for block in sorted(had | loose.keys(), key=int):
                files = _unpacked(old, block) if old and block in had else {}
                files |= {_key_of(each): read_file(each) for each in loose.get(block, ())}
                packed.writestr(block, _block(files))
                if _unpacked(packed, block) != files:
                    raise OSError(errno.EIO, f"block {block} of {earlier} does not unpack")
    return file.getvalue()


def _block(files: dict[str, bytes]) -> bytes:
    with zipfile.ZipFile(data := io.BytesIO(), "w") as block:
        for key, contents in files.items():
            block.writestr(key, contents)
    return zstandard.compress(data.getvalue(), 9)


def _unpacked(packed: zipfile.ZipFile, block: str) -> dict[str, bytes]:
    with zipfile.ZipFile(io.BytesIO(zstandard.decompress(packed.read(block)))) as files:
        return {key: files.read(key) for key in files.namelist()}


def _pack_of(file: Path) -> Path:
    return file.parents[2] / FOLDERS[0] / file.parent.name / PACK


def _key_of(file: Path) -> str:
    return f"{file.parents[1].name}/{file.name}"


def _block_of(file: Path) -> str:
    found = _OF_A_RANK.fullmatch(file.name)
    return str(int(found[1]) // BLOCK_RANKS * BLOCK_RANKS) if found else ""
