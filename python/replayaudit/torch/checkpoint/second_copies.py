"""Guards a framework's checkpoint from an earlier job that hung in a save of the same name.

That job may wake and finish its write, which the audit cannot stop, and nothing tells it from one
that was killed. So such a checkpoint gets a second copy with a certificate of its own, where
keeping.py would move it. The woken job puts the files back from there, if it lives to.
"""

import contextlib
import logging
import os
import time
from collections.abc import Callable, Sequence
from functools import partial
from pathlib import Path

from replayaudit.group.world import World
from replayaudit.record import checkpoint
from replayaudit.record.files import (
    ABSENT,
    copy_file,
    delete_folder,
    files_in,
    is_file,
    is_there,
    make_folder,
    read_file,
    sync_folder,
)
from replayaudit.torch.checkpoint import foreign, ownership
from replayaudit.torch.checkpoint.failures import failure_note, persistently

#: So long after its successor began, a job is taken for dead. Otherwise one crash in a save would
#: double every later save of a script that uses only one name.
MAX_HANG_S = 7 * 24 * 3600

log = logging.getLogger("replayaudit")


def places_at_risk(world: World) -> list[str]:
    """Where the run's earlier jobs have left a save unfinished. It is for rank 0."""
    folder, places = world.folder, []
    unfinished = files_in(failure_note(world, (0, 0)).parent, "attempt-*-step-*")
    names = (each.name for each in files_in(folder.path / "attempts")) if unfinished else ()
    attempts = [int(name) for name in names if name.isdigit()]
    for note in unfinished:
        with contextlib.suppress(*ABSENT, ValueError):
            if (hung := int(note.name.split("-")[1])) < world.first_attempt:
                successor = min(each for each in attempts if each > hung)
                if time.time() - folder.began_s(successor) < MAX_HANG_S:
                    places.append(os.fsdecode(read_file(note)))
    return places


def make(world: World, path: Path, kept: Path) -> bool:
    """Copies a checkpoint, and has two hosts check it. All ranks call it, and get one answer."""
    draft = kept.parent.with_name("unfinished-copy") / kept.name
    listed, is_single = foreign.as_rank_0_sees(world, partial(_contents, path))

    def copy_manifest() -> None:
        make_folder(notes := ownership.sidecar_folder(draft))
        copy_file(ownership.sidecar_folder(path) / checkpoint.MANIFEST, notes / checkpoint.MANIFEST)
        draft.parent.rename(kept.parent)
        sync_folder(kept.parents[1])
        sync_folder(path.parent)

    clear = partial(delete_folder, draft.parent)
    is_made = (
        _all_do(world, path, [clear])
        and _all_do(world, path, _copies(path, draft, list(listed), is_single))
        and not _differing(world, draft, listed)
        and _all_do(world, path, [copy_manifest])
    )
    if not is_made and world.rank == 0:
        log.warning("replayaudit: %s has no second copy. Kill any job that hung in that save", path)
        with contextlib.suppress(OSError):
            clear()
    return is_made


def put_back(world: World, path: Path, kept: Path) -> None:
    """Undoes this job's writes over its successor's checkpoint. All ranks call it."""
    if foreign.as_rank_0_sees(world, partial(is_there, kept)):
        listed, is_single = foreign.as_rank_0_sees(world, partial(_contents, kept))
        _all_do(world, path, _copies(kept, path, _differing(world, path, listed), is_single))


def _contents(path: Path) -> tuple[dict[str, list[object]], bool]:
    with contextlib.suppress(ValueError):
        return ownership.manifest_of(path).get("files", {}), is_file(path)
    raise OSError(f"the manifest of {path} is damaged")


def _differing(world: World, path: Path, listed: dict[str, list[object]]) -> list[str]:
    files = foreign.hash_all(world, path, list(listed))
    return [f.name for f in files if not f.matches or [f.size_bytes, f.digest] != listed[f.name]]


def _copies(old: Path, new: Path, names: list[str], is_single: bool) -> list[Callable[[], None]]:
    def copy(source: Path, target: Path) -> None:
        make_folder(target.parent, parents=True)
        copy_file(source, target)

    pairs = ((old, new) if is_single else (old / name, new / name) for name in names)
    return [partial(copy, *each) for each in pairs]


def _all_do(world: World, path: Path, work: Sequence[Callable[[], None]]) -> bool:
    """Shares the work out, beginning with rank 0. Returns whether all of it is done."""
    failed = b""
    try:
        for each in work[world.rank :: world.group.size]:
            persistently(each)
    except OSError as error:
        log.warning("replayaudit: cannot copy %s: %s", path, error)
        failed = b"!"
    return not world.side_channel.all_reduce(failed, max)
