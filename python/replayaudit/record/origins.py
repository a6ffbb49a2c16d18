"""Finds what another run holds against one of its checkpoints, before a new run begins from it.

A manifest cannot say what was found out after it was written. That is in the other run's folder and
in its part of the ledger. The new run's service is told where to look for what is found out later.
"""

import contextlib
import itertools
import logging
from pathlib import Path
from typing import Any

from replayaudit.environment import switch
from replayaudit.evidence_pb2 import Grade, Launch, Lineage, Origin
from replayaudit.paths import as_path
from replayaudit.record import ask, checkpoint
from replayaudit.record.files import same_place
from replayaudit.record.folder import RunFolder
from replayaudit.record.lineage import add_origins
from replayaudit.settings import ACCEPT_DOUBTFUL

log = logging.getLogger("replayaudit")


class _LostRunError(OSError):
    """A checkpoint was copied out alone, so nobody can ask what its run has found out since."""


def taints(notes: Path, own: RunFolder, service: str, accepts: bool = False) -> bool:
    """Whether a job that begins at this checkpoint must taint all of its own.

    `notes` is the folder with its manifest. The new run could never prove the other's steps, so a
    taint is the only mark that it can keep. Raises ValueError if there is a mark, or nobody can
    say, unless the job `accepts` that. It also notes what the job inherits, as the checkpoint may
    be marked later, or one of its chips named.
    """
    accepts, inherited = accepts or switch(ACCEPT_DOUBTFUL), Launch()
    try:
        mark, inherited = _look_up(notes, own, service)
    except OSError as error:  # There may be a mark that only the ledger knows.
        mark = f"cannot tell whether the run that wrote {notes} still trusts it: {error}"
        if not accepts:
            advice = "Try again once its service answers"
            if isinstance(error, _LostRunError):
                advice = "Give its path in that folder, or copy the whole folder. To take it as "
                advice += f"unaudited, delete {notes / checkpoint.MANIFEST}"
            advice += f". Or set {ACCEPT_DOUBTFUL}=1, and get no certificates"
            raise ValueError(f"{mark}. {advice}") from None
    if mark and not accepts:
        raise ValueError(
            f"the run that wrote {notes} does not trust it: {mark}. Begin from a checkpoint that "
            f"`replayaudit verify` has proved. Or set {ACCEPT_DOUBTFUL}=1, and get no certificates"
        )
    if mark:
        log.warning("replayaudit: all checkpoints after %s are tainted: %s", notes, mark)
    own.note_inherited(inherited)
    own.pin_clean_copy(notes)
    return bool(mark)


def _look_up(notes: Path, own: RunFolder, service: str) -> tuple[str, Launch]:
    """Another run's mark on a checkpoint or "", and what a launch from it must tell the service."""
    try:
        manifest, lineage = checkpoint.read_manifest(notes), checkpoint.read_lineage(notes)
    except ValueError:  # It was not audited, or loading it will fail.
        return "", Launch()
    if lineage.grade == Grade.tainted or manifest.get("problem"):
        return "", Launch()  # Its manifest says all.
    if not (folder := _folder_of(notes, manifest, own)):
        raise _LostRunError("that run's folder cannot be found from there")
    run, is_own = folder.former_run(lineage.attempt), same_place(folder.path, own.path)
    if not lineage.step:
        borrowed = not is_own and lineage.grade != Grade.clean and folder.origins_of(lineage)
        return "it holds a third run's weights, and is not proved" if borrowed else "", Launch()
    if is_own and not run:  # The service knows what descends from it, unless that has changed.
        refuted = lineage.grade != Grade.clean and folder.is_refuted(points_of(lineage)[0])
        unheard = refuted and folder.had_other_service(lineage.attempt, shared=bool(service))
        return "a verifier differs from it" if unheard else "", Launch()
    single_file = notes.with_name(notes.name.removesuffix(".audit"))
    path = single_file if single_file.is_file() else notes
    found = worst = ask.standing(folder.path, path, service, run)
    if found.is_sound and not is_own and folder.key() == own.key():
        # The other may be a backup of this folder, with fewer facts.
        worst = ask.standing(own.path, path, "", run or folder.full_name())
    mark = "" if worst.is_sound else f"it is {worst.level}: {worst.reason}"
    unproved = _attempts_with_steps(lineage, found.unproved_from) if found.unproved_from else []
    origin, origins = Origin(run=run or folder.full_name(), lineage=lineage), []
    if place := folder.original(lineage.attempt) or (None if is_own else folder.path):
        origin.folder, origin.key = str(place), folder.key().hex()
    else:  # The run was moved. Its service, or a later one, may never have heard of its origins.
        for before in folder.origins_of(lineage):
            if before.lineage.grade == Grade.clean or before.at.attempt in unproved:
                first = before.earlier if before.HasField("earlier") else before
                origins.append(Origin(run=origin.run, lineage=lineage, earlier=first))
    chips = folder.chip_ids(unproved)
    earlier = folder.start_on_one_host(lineage, shared=bool(service)) if chips else None
    launch = Launch(chips=chips, earlier=earlier)
    add_origins(launch, origins or [origin])
    return mark, launch


def points_of(lineage: Lineage) -> list[tuple[int, int]]:
    """The attempts and step of a state. One that was written again has had several attempts."""
    earlier = (each.attempt for each in lineage.ancestors if each.step == lineage.step)
    return [(attempt, lineage.step) for attempt in (*earlier, lineage.attempt)]


def _attempts_with_steps(lineage: Lineage, first: int) -> list[int]:
    """Those from `first` on that did any of the steps which led to a state."""
    points = [(each.attempt, each.step) for each in lineage.ancestors]
    pairs = itertools.pairwise([(0, 0), *points, (lineage.attempt, lineage.step)])
    return [attempt for (_, began), (attempt, step) in pairs if attempt >= first and step > began]


def _folder_of(notes: Path, manifest: dict[str, Any], own: RunFolder) -> RunFolder | None:
    """The folder of the run that wrote a checkpoint, if that can still be found."""
    if key := manifest.get("run"):  # A framework wrote it, in a place of its own.
        above = (each / name for each in notes.parents for name in ("", "replayaudit"))
        for place in *above, as_path(manifest.get("folder", own.path)), own.path:
            with contextlib.suppress(OSError):
                if (place / "run.json").exists() and key == (place / "key").read_bytes().hex():
                    return RunFolder(place)
        return None
    for place in notes.parents:
        with contextlib.suppress(OSError):
            if (place / "run.json").exists() and (folder := RunFolder(place)).wrote(notes):
                return folder
    return own if manifest.get("key") == own.key().hex() and own.wrote(notes) else None
