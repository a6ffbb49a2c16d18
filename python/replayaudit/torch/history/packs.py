"""Files in trails/packs, each with what is kept about several old checkpoints.

A pack is written once and never changed. It is named after its newest checkpoint and its digest.
"""

import json
import re
from collections.abc import Iterator
from functools import lru_cache
from pathlib import Path
from typing import Any

import zstandard

from replayaudit.digest import digest
from replayaudit.record.files import sync_folder, write_file

_NAME = re.compile(r"attempt-(\d+)-step-(\d+)")
#: By a run's folder: the pack of the last find. A proof looks its checkpoints up in order.
_last_found: dict[Path, Path] = {}


def point_of(name: str) -> tuple[int, int]:
    """The attempt and the step that a name begins with."""
    found = _NAME.match(name)
    return (int(found[1]), int(found[2])) if found else (0, 0)


def write(folder: Path, items: dict[str, Any]) -> None:
    """Stores a JSON value for each checkpoint. Raises OSError unless they read back as they are."""
    data = zstandard.compress(json.dumps(items).encode())
    path = folder / "trails" / "packs" / f"{max(items, key=point_of)}.{_mark(data)}"
    path.parent.mkdir(exist_ok=True)
    write_file(path, data)
    sync_folder(folder / "trails")
    if _read.__wrapped__(path) != items:
        path.unlink()
        raise OSError(f"{path} does not read back as it was written")


def find(folder: Path, name: str) -> Any:
    """What is kept about a checkpoint, or None if no intact pack has it."""
    if (last := _last_found.get(folder)) and last.exists() and name in _read(last):
        return _read(last)[name]
    for path in _oldest_first(folder):
        if point_of(path.name) >= point_of(name) and name in _read(path):
            _last_found[folder] = path
            return _read(path)[name]
    return None


def points_from_newest(folder: Path) -> Iterator[tuple[int, int]]:
    """The attempt and step of each checkpoint in a pack. A damaged one gives that of its name."""
    for path in reversed(_oldest_first(folder)):
        yield from sorted(map(point_of, _read(path) or [path.name]), reverse=True)


def _oldest_first(folder: Path) -> list[Path]:
    return sorted(folder.glob("trails/packs/*.zst"), key=lambda each: point_of(each.name))


@lru_cache(1)
def _read(path: Path) -> dict[str, Any]:
    data = path.read_bytes()
    return dict(json.loads(zstandard.decompress(data))) if path.name.endswith(_mark(data)) else {}


def _mark(data: bytes) -> str:
    return f"{digest(data)[:8].hex()}.zst"
