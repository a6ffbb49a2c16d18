"""Sets a verifier apart from its run, before its script can write anything."""

import os
import re
from pathlib import Path

from replayaudit.paths import refuse_urls
from replayaudit.record import checkpoint
from replayaudit.torch.checkpoint import foreign
from replayaudit.torch.preflight import SetupError
from replayaudit.torch.replay import private_files
from replayaudit.torch.replay.proof_folder import clean_copies
from replayaudit.torch.replay.step_log import unproved

#: What `replayaudit verify` puts in REPLAYAUDIT_RESUME, in case only that variable gets through.
VERIFY_ONLY = "verify-only"


def isolate(given: Path | str | None = None, may_restart: bool = False) -> str:
    """Has a verifier enter its private view of the files. For any other job it does nothing.

    Returns the checkpoint to prove, or "". `given` is the script's own order, which yields to the
    environment's. With `may_restart`, nothing has happened yet that could not be done again.
    """
    if not (order := os.environ.get("REPLAYAUDIT_VERIFY") or str(given or "")):
        in_view = private_files.is_on() or private_files.inherited()
        if os.environ.get("REPLAYAUDIT_RESUME") == VERIFY_ONLY or in_view:
            raise SetupError(
                "this job was started as a verifier, and must not train. Have its command pass "
                "REPLAYAUDIT_VERIFY on to every worker"
            )
        return ""
    if os.environ.get("REPLAYAUDIT_RESUME") == VERIFY_ONLY:
        os.environ["REPLAYAUDIT_RESUME"] = ""  # The script may take it for a path.
    refuse_urls(verify=order)
    target = Path(order).resolve()
    is_own = bool(re.fullmatch(r"attempt-\d+-step-\d+", target.name))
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


def _look_around(target: Path) -> tuple[Path, list[Path] | None]:
    """For a framework's checkpoint: the audit's folder, and all that may show beside it."""
    notes = foreign.sidecar_folder(target)
    if "folder" not in (manifest := checkpoint.read_manifest(notes)):
        raise ValueError("an older version wrote it, or a job that needs no launcher")
    folder, lineage = Path(manifest["folder"]), checkpoint.read_lineage(notes)
    name = f"attempt-{lineage.attempt}-step-{lineage.step}"
    starts = clean_copies(folder / name)
    logs = [step_log for _, step_log in unproved(folder, name, 0, starts)]
    if not logs or logs[-1].previous in starts:
        return folder, None
    # The proof begins at step 0, so there must be nothing to resume from.
    # The run touches its other notes as it goes, but never the attempts' files.
    attempts = (each for each in (folder / "attempts").iterdir() if each.name.isdigit())
    began = min(each.stat().st_mtime for each in (folder / "key", *attempts))
    return folder, [each for each in target.parent.iterdir() if _mtime(each) < began]


def _mtime(path: Path) -> float:
    """The future, if the run has just pruned it."""
    try:
        return path.lstat().st_mtime
    except FileNotFoundError:
        return float("inf")
