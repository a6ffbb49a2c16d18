"""Small notes that every rank leaves in the run's folder, in one file for each block of ranks.

A file for each rank would be tens of millions in a long run. A block is a fixed range of ranks and
not a host, so that a later job finds a rank's note without knowing where that rank ran.
"""

import contextlib
import json
from pathlib import Path
from typing import Any

from replayaudit.digest import digest
from replayaudit.group.patterns import from_block
from replayaudit.group.world import World
from replayaudit.record.files import write_file

RANKS_PER_FILE = 64


def write(
    world: World,
    folder: Path,
    common: dict[str, Any],
    own: Any,
    sync: bool = True,
    owed: dict[Path, bytes] | None = None,
) -> None:
    """Stores two JSON values for each rank. Ranks share each equal item of `common`.

    All ranks call it, and it returns once all files are written. Raises OSError on the ranks that
    could not write theirs, which then put them in `owed`.
    """
    channel = world.side_channel
    texts = [json.dumps(each, separators=(",", ":")) for each in (own, *common.items())]
    # The digest is the owner's, so that it also shows what the writer's chip has damaged.
    mine = "\n".join([_digest(folder, world.rank, *texts), *texts])
    if not (block := from_block(channel, mine.encode(), RANKS_PER_FILE)):
        channel.barrier()
        return
    commons, notes = dict[str, int](), []
    for note in block:
        its_digest, its_own, *items = note.decode().split("\n")
        places = [commons.setdefault(item, len(commons)) for item in items]
        notes.append([its_digest, its_own, *places])
    whole = json.dumps({"common": list(commons), "ranks": notes}).encode()
    try:
        _store(path_of(folder, world.rank), whole, sync)
    except OSError:
        if owed is not None:
            owed[path_of(folder, world.rank)] = whole
        raise
    finally:
        channel.barrier()


def write_owed(owed: dict[Path, bytes]) -> None:
    """Tries those files again. It uses no collective."""
    for path, whole in owed.copy().items():
        with contextlib.suppress(OSError):
            _store(path, whole, sync=True)
            owed.pop(path, None)


def _store(path: Path, whole: bytes, sync: bool) -> None:
    path.parent.mkdir(parents=True, exist_ok=True)
    write_file(path, whole, sync=sync)


def read(folder: Path, rank: int) -> tuple[dict[str, Any], Any]:
    """A rank's two values. Raises ValueError if they are missing or damaged."""
    try:
        return parse(path_of(folder, rank).read_bytes(), folder, rank)
    except OSError as error:
        raise ValueError(str(error)) from error


def parse(block: bytes, folder: Path, rank: int) -> tuple[dict[str, Any], Any]:
    """The same from the contents of its block's file."""
    try:
        whole = json.loads(block)
        stored_digest, own, *places = whole["ranks"][rank % RANKS_PER_FILE]
        items = [str(whole["common"][place]) for place in places]
        if stored_digest == _digest(folder, rank, str(own), *items):
            return dict(map(json.loads, items)), json.loads(own)
    except (LookupError, TypeError) as error:
        raise ValueError(str(error)) from error
    raise ValueError("its digest is wrong")


def path_of(folder: Path, rank: int) -> Path:
    return folder / f"from-{rank - rank % RANKS_PER_FILE}.json"


def _digest(folder: Path, rank: int, *texts: str) -> str:
    return digest(folder.name, rank, *texts)[:8].hex()
