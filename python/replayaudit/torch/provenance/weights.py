"""A job that takes the weights of another run's checkpoint, at step 0 or later.

It inherits that checkpoint's grade and marks, as if it had resumed from there. Weights that no
audit has seen are taken as given.
"""

import contextlib
import errno
import json
import logging
import os
from collections.abc import Iterable
from functools import partial
from pathlib import Path
from typing import Any

from torch import nn

from replayaudit.evidence_pb2 import Grade, Launch, Lineage
from replayaudit.group import rendezvous
from replayaudit.group.world import World
from replayaudit.record.files import is_file, same_place, stat_of
from replayaudit.record.folder import MAX_ORIGINS, add_origins, led_to, origins_in, split_ids
from replayaudit.torch.checkpoint import foreign, ownership
from replayaudit.torch.checkpoint.ownership import WEIGHTS_NOTE
from replayaudit.torch.preflight import refuse
from replayaudit.torch.provenance import exports, loaders
from replayaudit.torch.restart import vetting
from replayaudit.torch.settings import TorchSettings

_LOADED_TOO_EARLY = (
    "the model was loaded, or got its adapter, before replayaudit.torch was imported, so it is not "
    "known where its weights came from. Import replayaudit.torch at the top of the script"
)

log = logging.getLogger("replayaudit")
#: The folder of each audit that this process has made, in order.
audited_folders: list[Path] = []


def sources_of(modules: Iterable[nn.Module]) -> list[Path | str]:
    """Where modules say that they were loaded from.

    A model that was unpickled whole may have no note, but Hugging Face's `name_or_path`.
    """
    said = []
    for notes in map(vars, modules):
        said.append(notes.get(loaders.LOADED_FROM, notes.get("name_or_path")))
        said += notes.get(loaders.ADDED_FROM, ())
    return [each for each in said if each and isinstance(each, Path | str)]


def sources_of_a_job(modules: Iterable[nn.Module]) -> set[Path | str]:
    return {*sources_of(modules), *loaders.filled_from}


def modules_among(holders: Iterable[object]) -> list[nn.Module]:
    """The parts of those that are modules, and of the modules among their attributes."""
    found: list[nn.Module] = []
    for holder in holders:
        own: list[Any] = [holder, *getattr(holder, "__dict__", {}).values()]
        for each in (each for each in own if issubclass(type(each), nn.Module)):
            found += loaders.parts_of(each)
    return found


def inherit(world: World, settings: TorchSettings, sources: Iterable[Path | str]) -> None:
    """Lowers the job's grade to that of its sources. All ranks call it, each with its own.

    Raises SetupError if one is not known or has changed, if its run no longer trusts it, or if a
    verifier would prove steps that follow unproved ones.
    """
    refuse(world, _LOADED_TOO_EARLY if loaders.UNKNOWN in (sources := set(sources)) else "")
    # An earlier phase has left a note for each time that it went back to a file of its own. It has
    # dealt with those, and passes its grade on by itself.
    own = set(audited_folders)
    others = (p for p in sources if exports.run_that_keeps(_real(p)) not in own)
    _take_on(world, settings, _records(world, others, bool(settings.verify)), Launch())


def refuse_unless_proved(world: World, sources: Iterable[Path | str]) -> None:
    """Is for a verifier that has loaded those checkpoints. All ranks call it."""
    for path in _records(world, sources, verifying=True):
        _refuse_unless_proved(world, Path(path))


def _records(world: World, sources: Iterable[Path | str], verifying: bool) -> list[str]:
    places = _of_all_ranks(world, sources)

    def look() -> tuple[list[str], str]:
        try:
            records = [_records_of(world, each, verifying) for each in places]
        except ValueError as error:
            return [], str(error)
        return sorted({str(path) for each in records for path in each}), ""

    paths, problem = foreign.as_rank_0_sees(world, look)
    refuse(world, problem)
    return paths


def _take_on(world: World, settings: TorchSettings, paths: list[str], inherited: Launch) -> None:
    """Vets each record, and notes it for the next attempt beside what is `inherited` already."""
    too_many = f"the job has weights of over {MAX_ORIGINS} audited checkpoints, too many to follow"
    refuse(world, too_many, when=len(paths) + len(origins_in(inherited)) > MAX_ORIGINS)
    for path in map(Path, paths):
        if settings.verify:
            _refuse_unless_proved(world, path)
            continue
        grade = vetting.vet(world, settings, path, vetting.Use.WEIGHTS)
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


def inherit_later(
    world: World, settings: TorchSettings, sources: set[Path | str], target: Lineage | None
) -> None:
    """As `inherit`, for weights that a job has loaded after its first gradient.

    Another run's become origins of the present state. Only a verifier has a `target`.
    """
    verifying = target is not None
    refuse(world, _LOADED_TOO_EARLY, when=loaders.UNKNOWN in sources)
    places = _of_all_ranks(world, sources)

    def counts(record: Path) -> bool:
        """Of the run's own, only an export does that is tainted, or of steps that it gave up."""
        if not (own := vetting.own_lineage(world, record)):
            return True
        is_given_up = bool(target and own.attempt < target.attempt and not led_to(own, target))
        return record.name == WEIGHTS_NOTE and (own.grade == Grade.tainted or is_given_up)

    def look() -> tuple[list[str], str]:
        records, problem = list[Path](), ""
        for place in places:
            try:
                records += _records_of(world, place, verifying)
            except (ValueError, OSError) as error:
                # A verifier saves its run's exports again, beside the notes of later saves.
                notes = (ownership.sidecar_folder(p) / WEIGHTS_NOTE for p in (place, place.parent))
                if not any(vetting.own_lineage(world, each) for each in notes):
                    problem = str(error)
        return sorted({str(each) for each in records if counts(each)}), problem

    paths, problem = foreign.as_rank_0_sees(world, look)
    refuse(world, problem)
    if not verifying:
        _add_origins(world, settings, paths)
    for path in map(Path, paths):
        if verifying:
            refuse(world, foreign.as_rank_0_sees(world, partial(_objection_if_own, world, path)))
            _refuse_unless_proved(world, path)
        elif foreign.earlier_grade(world, path) == Grade.tainted:
            world.lineage.grade = Grade.tainted
            if world.rank == 0:
                log.warning("replayaudit: the job has weights of %s: tainted", path)


def _add_origins(world: World, settings: TorchSettings, paths: list[str]) -> None:
    def of_other_runs() -> list[str]:
        return [each for each in paths if not vetting.own_lineage(world, Path(each))]

    if others := foreign.as_rank_0_sees(world, of_other_runs):
        before = Launch()
        if world.rank == 0:
            before.chips = world.folder.inherited().chips
            add_origins(before, world.folder.origins_of(world.lineage))
        _take_on(world, settings, others, before)
        world.launch = None  # An attempt notes origins as it begins.
        rendezvous.begin_attempt(world)


def _of_all_ranks(world: World, sources: Iterable[Path | str]) -> list[Path]:
    mine = json.dumps([str(_real(each)) for each in sources]).encode()
    return list(map(Path, json.loads(world.side_channel.all_reduce(mine, _union))))


def _real(source: Path | str) -> Path:
    return Path(os.path.realpath(source))


def _objection_if_own(world: World, note: Path) -> str:
    if not (saved := vetting.own_lineage(world, note)):
        return ""
    return (
        f"the run seems to have gone back to a file that it saved at step {saved.step} of attempt "
        f"{saved.attempt}. That step is tainted or was given up, so no proof covers it. Remove the "
        "file, and restart the run from before that step. Or, if you know that its weights are "
        f"right or were not used, to take them as given, delete {note}"
    )


def _refuse_unless_proved(world: World, path: Path) -> None:
    if foreign.as_rank_0_sees(world, partial(_is_given, path)):
        return
    reason = f"the run began with the weights of {path}, which are not proved. Verify that"
    reason += " checkpoint in its own run first"
    if run := exports.run_that_keeps(path):
        reason = f"the run began from a file that the script of {run} saved. "
        reason += f"Verify that run first. Or, to take the weights as given, delete {path}"
    elif path.name == WEIGHTS_NOTE:
        reason = f"no checkpoint holds the weights of {path.parent}, so they cannot be "
        reason += f"proved. To take them as given, delete {path}"
    refuse(world, reason, when=foreign.earlier_grade(world, path) != Grade.clean)


def _is_given(record: Path) -> bool:
    with contextlib.suppress(ValueError, KeyError):
        return exports.is_bare_and_proved(record)
    return False


def _records_of(world: World, path: Path, verifying: bool) -> list[Path]:
    """The checkpoints and notes that say what an audit knows of the weights at `path`."""
    try:
        stat_of(path)
    except OSError as error:  # It may be any name, and not a path.
        if error.errno in (errno.ENOENT, errno.ENOTDIR, errno.ENAMETOOLONG):
            return []
        raise
    # Trainer saves an adapter that has a name of its own in a subfolder of its checkpoint.
    # And a script may read just one of a checkpoint's files.
    for each in path, path.parent:
        if ownership.is_audited(each) and (each == path or _is_checkpoint(each)):
            return [(exports.twin_of(path, each) if verifying else None) or each]
    record, run = exports.record_of(path), path / "replayaudit"
    of_another_run = is_file(run / "run.json") and not same_place(run, world.folder.path)
    if verifying and of_another_run and not record:
        raise ValueError(
            f"no checkpoint of the run in {run} holds the weights beside it, so they cannot be "
            "proved. To take them as given, load them from another folder"
        )
    return [record, *exports.earlier_notes(path)] if record else []


def _is_checkpoint(path: Path) -> bool:
    """Whether a folder is one, even if its manifest is damaged."""
    try:
        return is_file(path / "trainer_state.json") or bool(ownership.manifest_of(path))
    except ValueError:
        return False


def _union(lists: list[bytes]) -> bytes:
    return json.dumps(sorted({path for each in lists for path in json.loads(each)})).encode()
