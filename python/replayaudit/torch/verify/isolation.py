"""Sets a verifier apart from its run, before its script can write anything."""

import contextlib
import os
import re
from pathlib import Path

from replayaudit.paths import typed_place
from replayaudit.record import checkpoint
from replayaudit.record.files import entries_in, files_in, is_there, stat_of
from replayaudit.record.folder import RunFolder
from replayaudit.storage import Place, Url, place_of
from replayaudit.torch.checkpoint import foreign, keeping, ownership
from replayaudit.torch.history import private_files
from replayaudit.torch.history.proof_folder import ORDER, clean_copies, ordered_for
from replayaudit.torch.history.step_log import unproved
from replayaudit.torch.preflight import SetupError
from replayaudit.torch.replay.arguments import VERIFY_ONLY
from replayaudit.torch.replay.for_verifiers import INPUTS

#: `replayaudit look-back` sets this in place of REPLAYAUDIT_VERIFY, to its replayers' folder.
LOOK_BACK = "REPLAYAUDIT_LOOK_BACK"


def isolate(given: Place | str | None = None, may_restart: bool = False) -> str:
    """Has a verifier enter its private view of the files. For any other job it does nothing.

    Returns the checkpoint to prove, or "". `given` is the script's own order, which yields to the
    environment's. With `may_restart`, nothing has happened yet that could not be done again.
    """
    if os.environ.get(LOOK_BACK):  # lookback/posing.py sees to a replayer's.
        return ""
    if not (order := os.environ.get("REPLAYAUDIT_VERIFY") or str(given or "")):
        in_view = private_files.is_on() or private_files.inherited()
        if os.environ.get("REPLAYAUDIT_RESUME") == VERIFY_ONLY or in_view:
            raise SetupError(
                "this job was started as a verifier, and must not train. Have its command pass "
                f"REPLAYAUDIT_VERIFY on to every worker, or {LOOK_BACK} if it looks back"
            )
        return ""
    if os.environ.get("REPLAYAUDIT_RESUME") == VERIFY_ONLY:
        os.environ["REPLAYAUDIT_RESUME"] = ""  # The script may take it for a path.
    if isinstance(target := typed_place(order, "verify").resolve(), Url):
        order = str(target)
    is_own = is_of_a_loop(target)
    if private_files.is_on() or (is_own and private_files.inherited()):
        return order
    try:
        if may_restart:
            private_files.get_leave_to_mount()
        folder, shown = (target.parent, None) if is_own else _look_around(target)
        private_files.enter(folder, target.parent)
        if shown is not None and isinstance(target, Path):
            private_files.show_only(target.parent, shown)
    except ValueError as error:
        raise SetupError(f"{target} cannot be verified: {error}") from None
    except OSError as error:
        raise SetupError(f"a verifier cannot get its private view of the files: {error}") from None
    return order


def is_of_a_loop(target: Place) -> bool:
    return bool(re.fullmatch(r"attempt-\d+-step-\d+", target.name))


def saves_of(target: Place) -> dict[Place, Place]:
    """The checkpoints that have lain at a path, by their names in the audit's folder."""
    found: dict[Place, Place] = {}
    moved = (each / target.name for each in files_in(target.parent / keeping.PREVIOUS, "step-*"))
    for each in *filter(is_there, moved), target:
        with contextlib.suppress(ValueError):
            found.setdefault(_name_in_its_run(each), each)
    return found


def to_prove(target: Place) -> Place:
    """The name in the audit's folder of a framework's checkpoint. Raises ValueError.

    The run may have moved it aside for a later save, since the command gave its order.
    """
    names = (each for each in saves_of(target) if RunFolder(each.parent).being_verified())
    ordered = filter(ordered_for, names)
    return max(ordered, key=_order_time, default=None) or _name_in_its_run(target)


def _order_time(name: Place) -> float:
    with contextlib.suppress(FileNotFoundError):
        return stat_of((ordered_for(name) or name) / ORDER).modified_s
    return float("inf")


def _name_in_its_run(path: Place) -> Place:
    if "folder" not in (manifest := checkpoint.read_manifest(foreign.sidecar_folder(path))):
        raise ValueError("an older version wrote it, or a job that needs no launcher")
    lineage = ownership.lineage_in(manifest)
    return place_of(manifest["folder"]) / f"attempt-{lineage.attempt}-step-{lineage.step}"


def _look_around(target: Place) -> tuple[Place, list[Place] | None]:
    """For a framework's checkpoint: the audit's folder, and all that may show beside it."""
    folder, name = (named := to_prove(target)).parent, named.name
    starts = clean_copies(folder / name)
    logs = [step_log for _, step_log in unproved(folder, name, 0, starts)]
    # Nothing of a store can be hidden. A script that resumes there by itself is refused later.
    if not logs or logs[-1].previous in starts or not isinstance(target, Path):
        return folder, None
    # The proof begins at step 0, so there must be nothing to resume from.
    # The run touches its other notes as it goes, but never the attempts' files.
    attempts = (each for each in entries_in(folder / "attempts") if each.name.isdigit())
    began = min(each.modified_s for each in (stat_of(folder / "key"), *attempts))
    older = (each for each in target.parent.iterdir() if _mtime(each) < began)
    shown: list[Place] = [*files_in(folder / INPUTS), *older]
    return folder, list({each.name: each for each in shown}.values())


def _mtime(path: Path) -> float:
    """The future, if the run has just pruned it."""
    try:
        return path.lstat().st_mtime_ns / 1e9
    except FileNotFoundError:
        return float("inf")
