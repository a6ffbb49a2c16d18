"""Sets a verifier apart from its run, before its script can write anything."""

import contextlib
import os
import re
from pathlib import Path

from _replayaudit_verifier import saves_named_as
from replayaudit.paths import refuse_urls
from replayaudit.record import checkpoint
from replayaudit.record.files import entries_in, files_in, stat_of
from replayaudit.record.folder import RunFolder
from replayaudit.torch.checkpoint import foreign, ownership
from replayaudit.torch.history import private_files
from replayaudit.torch.history.proof_folder import ORDER, OWN_FILES, clean_copies, ordered_for
from replayaudit.torch.history.step_log import FRAMEWORK, unproved
from replayaudit.torch.preflight import SetupError
from replayaudit.torch.replay.arguments import VERIFY_ONLY
from replayaudit.torch.replay.for_verifiers import INPUTS

#: `replayaudit look-back` sets this in place of REPLAYAUDIT_VERIFY, to its replayers' folder.
LOOK_BACK = "REPLAYAUDIT_LOOK_BACK"
#: The adapters whose scripts look for their newest save, and can be given no other.
_NAME_THEIR_SAVES = ("AuditedAccelerator",)


def isolate(given: Path | str | None = None, may_restart: bool = False) -> str:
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
    refuse_urls(verify=order)
    target = Path(order).resolve()
    is_own = is_of_a_loop(target)
    if private_files.is_on() or (is_own and private_files.inherited()):
        return order
    try:
        if may_restart:
            private_files.get_leave_to_mount()
        folder, shown = (target.parent, None) if is_own else _look_around(target)
        private_files.enter(folder, target.parent)
        if shown is not None:
            private_files.show_only(target.parent, shown)
    except ValueError as error:
        raise SetupError(f"{target} cannot be verified: {error}") from None
    except OSError as error:
        raise SetupError(f"a verifier cannot get its private view of the files: {error}") from None
    return order


def is_of_a_loop(target: Path) -> bool:
    return bool(re.fullmatch(r"attempt-\d+-step-\d+", target.name))


def saves_of(target: Path) -> dict[Path, Path]:
    """The checkpoints that have lain at a path, by their names in the audit's folder."""
    found: dict[Path, Path] = {}
    for each in saves_named_as(target):
        with contextlib.suppress(ValueError):
            found.setdefault(_name_in_its_run(each), each)
    return found


def to_prove(target: Path) -> Path:
    """The name in the audit's folder of a framework's checkpoint. Raises ValueError.

    The run may have moved it aside for a later save, since the command gave its order.
    """
    names = (each for each in saves_of(target) if RunFolder(each.parent).being_verified())
    ordered = filter(ordered_for, names)
    return max(ordered, key=_order_time, default=None) or _name_in_its_run(target)


def _order_time(name: Path) -> float:
    with contextlib.suppress(FileNotFoundError):
        return stat_of((ordered_for(name) or name) / ORDER).modified_s
    return float("inf")


def _name_in_its_run(path: Path) -> Path:
    if "folder" not in (manifest := checkpoint.read_manifest(foreign.sidecar_folder(path))):
        raise ValueError("an older version wrote it, or a job that needs no launcher")
    lineage = ownership.lineage_in(manifest)
    return Path(manifest["folder"]) / f"attempt-{lineage.attempt}-step-{lineage.step}"


def _look_around(target: Path) -> tuple[Path, list[Path] | None]:
    """For a framework's checkpoint: the audit's folder, and all that may show beside it."""
    folder, name = (named := to_prove(target)).parent, named.name
    starts = clean_copies(folder / name)
    logs = [step_log for _, step_log in unproved(folder, name, 0, starts)]
    start = starts.get(logs[-1].previous) if logs else None
    if not logs or (start and logs[-1].setup.get(FRAMEWORK) not in _NAME_THEIR_SAVES):
        return folder, None
    # There must be nothing to resume from but the proof's start, if that is not step 0.
    # The run touches its other notes as it goes, but never the attempts' files.
    attempts = (each for each in entries_in(folder / "attempts") if each.name.isdigit())
    began = min(each.modified_s for each in (stat_of(folder / "key"), *attempts))
    older = (each for each in target.parent.iterdir() if _mtime(each) < began)
    shown: list[Path] = [*files_in(folder / INPUTS), *older]
    if start:
        shown += (each for each in target.parent.iterdir() if each.is_file())
        shown += (each for each in files_in(folder / start) if each.name not in OWN_FILES)
    return folder, list({each.name: each for each in shown}.values())


def _mtime(path: Path) -> float:
    """The future, if the run has just pruned it."""
    try:
        return path.lstat().st_mtime_ns / 1e9
    except FileNotFoundError:
        return float("inf")
