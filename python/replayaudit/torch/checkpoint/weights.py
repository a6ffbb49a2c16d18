"""A job that begins at step 0 with the weights of another run's checkpoint.

It inherits that checkpoint's grade and marks, as if it had resumed from there. Weights that no
audit has seen are taken as given.
"""

import contextlib
import json
import logging
from collections.abc import Iterable
from pathlib import Path

from torch import nn

from replayaudit.evidence_pb2 import Grade, Launch
from replayaudit.group.world import World
from replayaudit.paths import as_path
from replayaudit.record import checkpoint
from replayaudit.record.lineage import MAX_ORIGINS, add_origins, origins_in, split_ids
from replayaudit.store import StorePath
from replayaudit.torch.checkpoint import foreign, keeping, loaders, restart
from replayaudit.torch.preflight import refuse
from replayaudit.torch.settings import TorchSettings

_LOADED_TOO_EARLY = (
    "the model was loaded, or got its adapter, before replayaudit.torch was imported, so it is not "
    "known where its weights came from. Import replayaudit.torch at the top of the script"
)

log = logging.getLogger("replayaudit")


def sources_of(modules: Iterable[nn.Module]) -> list[Path | str]:
    """Where modules say that they were loaded from.

    A model that was unpickled whole may have no note, but Hugging Face's `name_or_path`.
    """
    said = []
    for notes in map(vars, modules):
        said.append(notes.get(loaders.LOADED_FROM, notes.get("name_or_path")))
        said += notes.get(loaders.ADDED_FROM, ())
    return [str(each) for each in said if each and isinstance(each, Path | StorePath | str)]


def inherit(world: World, settings: TorchSettings, sources: Iterable[Path | str]) -> None:
    """Lowers the job's grade to that of its sources. All ranks call it, each with its own.

    Raises SetupError if one is not known or has changed, if its run no longer trusts it, or if a
    verifier would prove steps that follow unproved ones.
    """
    refuse(world, _LOADED_TOO_EARLY if loaders.UNKNOWN in (sources := set(sources)) else "")
    meant = (_checkpoint_of(as_path(each)) for each in sources)
    mine = [str(each.resolve()) for each in meant if _is_audited(each)]
    paths = json.loads(world.side_channel.all_reduce(json.dumps(mine).encode(), _union))
    too_many = f"the job has weights of over {MAX_ORIGINS} audited checkpoints, too many to follow"
    refuse(world, too_many, when=len(paths) > MAX_ORIGINS)
    inherited = Launch()
    for path in map(as_path, paths):
        grade = foreign.earlier_grade(world, path)
        if settings.verify:
            reason = f"the run began with the weights of {path}, which are not proved. Verify that"
            reason += " checkpoint in its own run, and have the script load its clean copy"
            refuse(world, reason, when=grade != Grade.clean)
            continue
        if restart.taints(world, settings, path):
            grade = Grade.tainted
        elif grade != Grade.tainted:
            keeping.hash_origin(world, path)
        world.lineage.grade, world.took_weights = min(world.lineage.grade, grade), True
        if world.rank == 0:
            log.warning("replayaudit: the job has weights of %s: %s", path, Grade.Name(grade))
            noted = world.folder.inherited()
            inherited.chips = b"".join(sorted(split_ids(inherited.chips + noted.chips)))
            add_origins(inherited, origins_in(noted))
            if noted.HasField("earlier"):
                starts = (each.earlier for each in (inherited, noted) if each.HasField("earlier"))
                inherited.earlier.began_s = min(each.began_s for each in starts)
            world.folder.note_inherited(inherited)


def _checkpoint_of(path: Path) -> Path:
    """Trainer saves an adapter that has a name of its own in a subfolder of its checkpoint."""
    with contextlib.suppress(OSError, ValueError):
        if path.is_dir() and not _is_audited(path) and _is_audited(above := path.resolve().parent):
            if not (above / "trainer_state.json").exists():
                checkpoint.read_manifest(above)  # Raises if another tool's file has that name.
            return above
    return path


def _is_audited(path: Path) -> bool:
    try:
        return (foreign.sidecar_folder(path) / checkpoint.MANIFEST).exists()
    except OSError:  # It may be any name, and not a path.
        return False


def _union(lists: list[bytes]) -> bytes:
    return json.dumps(sorted({path for each in lists for path in json.loads(each)})).encode()
