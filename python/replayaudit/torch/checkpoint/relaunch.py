"""Tells a scheduler's restart of a job from a new experiment that has the same output folder.

A count of restarts is not enough: a new experiment that fails, or that we refuse, is restarted too.
So the run's folder notes the scheduler's name for the job that last got in.
"""

import contextlib
import json
import os
from pathlib import Path

from replayaudit.record.files import write_file

#: Each scheduler's variable for its count of restarts, and the one for its name of the job.
_SCHEDULERS = {
    "TORCHELASTIC_RESTART_COUNT": "TORCHELASTIC_RUN_ID",
    "SLURM_RESTART_COUNT": "SLURM_JOB_ID",
}
_NAME = "scheduled-as.json"


def note_start(folder: Path) -> None:
    """Notes that this job has got into the run."""
    with contextlib.suppress(OSError):  # Its restart is then refused.
        _write(folder, _now())


def objection(folder: Path) -> str:
    """Why a job that looks new must not go on with the run in `folder`, or ""."""
    noted: dict[str, tuple[str, int]] = {}
    with contextlib.suppress(FileNotFoundError, ValueError):
        noted = json.loads((folder / _NAME).read_bytes())
    same = {key: now for key, now in _now().items() if key in noted and now[0] == noted[key][0]}
    if any(count > noted[key][1] for key, (_, count) in same.items()):
        return ""
    # Jobs may share a name, as with a fixed --rdzv-id. This one's retry must not get in either.
    if shared := {key for key, (name, _) in same.items() if name}:
        _write(folder, {key: each for key, each in noted.items() if key not in shared})
    return (
        f"{folder} has a run, but this job would save in a new folder, like a new experiment. To "
        "go on with that run, set REPLAYAUDIT_RESUME=recommended. For a new experiment, set "
        "REPLAYAUDIT_FOLDER to a folder of its own"
    )


def _now() -> dict[str, tuple[str, int]]:
    pairs = _SCHEDULERS.items()
    return {key: (_name_in(name), int(os.environ.get(key) or 0)) for key, name in pairs}


def _name_in(variable: str) -> str:
    """By default torchrun calls every job "none", but each launch has its own folder of logs."""
    if (name := os.environ.get(variable, "")) == "none":
        return os.environ.get("TORCHELASTIC_ERROR_FILE", "").rpartition("/attempt_")[0] or name
    return name


def _write(folder: Path, jobs: dict[str, tuple[str, int]]) -> None:
    write_file(folder / _NAME, json.dumps(jobs).encode())
