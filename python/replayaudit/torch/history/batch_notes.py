"""Each rank's note of the batch that followed a checkpoint, under batches/CHECKPOINT.

Of an old checkpoint only the first block of ranks' notes are kept, in a pack (see log_pruning.py).
A wrong position in the data shows on those too.
"""

import contextlib
from collections.abc import Collection
from pathlib import Path

from replayaudit.group.world import World
from replayaudit.record.files import write_file
from replayaudit.store import FAILURES
from replayaudit.torch.history import packs, rank_notes


def write(world: World, name: str, batch: int, together: bool) -> None:
    """Unless all ranks call it `together`, each writes a file of its own."""
    notes, ranks = world.folder.path / "batches" / name, world.group.size
    with contextlib.suppress(*FAILURES):  # as is the loss of a rank
        if together:
            rank_notes.write(world, notes, {}, (ranks, batch), sync=False)
            (notes / str(world.rank)).unlink(missing_ok=True)
            return
    with contextlib.suppress(OSError):
        notes.mkdir(parents=True, exist_ok=True)
        write_file(notes / str(world.rank), b"%d %d" % (ranks, batch), sync=False)


def read(world: World, name: str) -> int | None:
    """A noted batch's fingerprint. None if there is none for this number of ranks."""
    folder, rank = world.folder.path, world.rank
    notes = folder / "batches" / name
    try:
        alone = [rank] if (notes / str(rank)).exists() else []
        found = _read_block(notes, range(rank, rank + 1), alone)
        if not found and rank < rank_notes.RANKS_PER_FILE and (old := packs.find(folder, name)):
            found = old["batches"]
    except OSError:  # A store that fails ends the job, which would otherwise go unchecked.
        return None
    ranks, batch = found.get(str(rank), (0, 0))
    return batch if ranks == world.group.size else None


def of_first_block(notes: Path) -> dict[str, list[int]]:
    alone = {int(each.name) for each in notes.glob("*") if each.name.isdigit()}
    return _read_block(notes, range(rank_notes.RANKS_PER_FILE), alone)


def _read_block(notes: Path, ranks: range, alone: Collection[int]) -> dict[str, list[int]]:
    """By rank: the size of the job, and the batch. Those that wrote `alone` have their own file."""
    found, block = {}, b""
    with contextlib.suppress(FileNotFoundError):
        block = rank_notes.path_of(notes, ranks[0]).read_bytes()
    for rank in ranks:
        with contextlib.suppress(ValueError):
            if rank in alone:
                size, batch = map(int, (notes / str(rank)).read_bytes().split())
            else:
                size, batch = rank_notes.parse(block, notes, rank)[1]
            found[str(rank)] = [size, batch]
    return found
