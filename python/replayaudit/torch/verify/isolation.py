"""Sets a verifier apart from its run, before its script can write anything.

internal/view describes its private view of the files. A view does not cross `srun`, `ssh` or a
container's daemon, so a worker that is outside one enters its own as it imports
`replayaudit.torch`. A script that gives the order itself, with `Audit(verify=PATH)`, must be able
to mount: start it as root, or under `unshare --map-current-user --keep-caps --mount`.
"""

import os
import re
from pathlib import Path

from replayaudit import store
from replayaudit.paths import as_path, on_store, refuse_unserved
from replayaudit.record import checkpoint
from replayaudit.torch.checkpoint import foreign
from replayaudit.torch.history import private_files
from replayaudit.torch.history.proof_folder import clean_copies
from replayaudit.torch.history.step_log import unproved
from replayaudit.torch.preflight import SetupError

#: What `replayaudit verify` puts in REPLAYAUDIT_RESUME, in case only that variable gets through.
VERIFY_ONLY = "verify-only"
#: `replayaudit look-back` sets this in place of REPLAYAUDIT_VERIFY. See ../lookback/posing.py.
LOOK_BACK = "REPLAYAUDIT_LOOK_BACK"


def isolate(given: Path | str | None = None, may_restart: bool = False) -> str:
    """Has a verifier enter its private view of the files. For any other job it does nothing.

    Returns the checkpoint to prove, or "". `given` is the script's own order, which yields to the
    environment's. With `may_restart`, nothing has happened yet that could not be done again.
    """
    if os.environ.get(LOOK_BACK):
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
    refuse_unserved(verify=order)
    target = as_path(order).resolve()
    if on_store(target) and "REPLAYAUDIT_VERIFY" in os.environ:  # The view covers only disks.
        store.drop_other_writes()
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
    folder, lineage = as_path(manifest["folder"]), checkpoint.read_lineage(notes)
    name = f"attempt-{lineage.attempt}-step-{lineage.step}"
    starts = clean_copies(folder / name)
    logs = [step_log for _, step_log in unproved(folder, name, 0, starts)]
    if not logs or logs[-1].previous in starts or on_store(target):
        return folder, None
    # The proof begins at step 0, so there must be nothing to resume from.
    began = (folder / "key").stat().st_mtime
    return folder, [each for each in target.parent.iterdir() if _mtime(each) <= began]


def _mtime(path: Path) -> float:
    """The future, if the run has just pruned it."""
    try:
        return path.lstat().st_mtime
    except FileNotFoundError:
        return float("inf")
