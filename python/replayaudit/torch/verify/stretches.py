"""Splits the unproved steps that led to a checkpoint into stretches that one job each can prove.

A verifier needs the run's own script, kernels and number of ranks. Where a restart changed any of
those, a proof must end, and the next begins at its clean copy.
"""

import contextlib
import json
import logging
import os
import shlex
from dataclasses import dataclass
from pathlib import Path

from replayaudit.group.world import World
from replayaudit.record import checkpoint
from replayaudit.torch import preflight
from replayaudit.torch.checkpoint import foreign, keeping
from replayaudit.torch.history import private_files
from replayaudit.torch.history.proof_folder import ProofFolder
from replayaudit.torch.history.step_log import FRAMEWORK, StepLog, unproved

#: `replayaudit verify` gives its job the command that it was started with, as a list in JSON.
COMMAND = "REPLAYAUDIT_VERIFY_COMMAND"
_SCRIPT = "the training script"

log = logging.getLogger("replayaudit")


@dataclass(slots=True)
class _Stretch:
    first_step: int
    #: The checkpoint that ends it, and rank 0's log for that.
    name: str
    last: StepLog
    #: What is not as it was in the stretch before.
    changes: list[str]


def refuse_several(world: World, folder: ProofFolder, target: Path) -> None:
    """Raises SetupError, with what to run, unless this job's size fits the one stretch to `target`.

    All ranks call it.
    """
    problem, ranks = "", world.group.size
    stretches = _stretches(world, folder) if world.rank == 0 else []
    if len(stretches) > 1:
        problem = (
            f"the job was changed on its way to {target}. Prove these {len(stretches)} stretches "
            "in turn, each as it was run:"
        )
        problem += "".join(_instructions(world, each, target) for each in stretches)
    elif stretches and (had := len(stretches[0].last.serials)) != ranks:
        problem = f"start as many ranks as the original job had in these steps: {had}, not {ranks}"
    preflight.refuse(world, problem)


def tell_proved(world: World, first_step: int, last_step: int) -> None:
    if world.rank == 0:
        said = "replayaudit: proved the steps after %d up to %d, with their own %d ranks"
        log.warning(said, first_step, last_step, world.group.size)


def _stretches(world: World, folder: ProofFolder) -> list[_Stretch]:
    logs, stretches = list[tuple[str, StepLog]](), list[_Stretch]()
    with contextlib.suppress(ValueError):  # The proof itself says what a missing log means.
        logs.extend(unproved(world.folder.path, folder.target.name, 0, folder.starts))
    for name, each in reversed(logs):
        changes = _changes(stretches[-1].last, each) if stretches else []
        if changes or not stretches:
            first_step = each.lineage.step - len(each.entries) + 1
            stretches.append(_Stretch(first_step, name, each, changes))
        stretches[-1].name, stretches[-1].last = name, each
    return stretches


def _changes(before: StepLog, after: StepLog) -> list[str]:
    names = [name for name, value in after.setup.items() if before.setup.get(name, value) != value]
    return ["the number of ranks"] * (len(before.serials) != len(after.serials)) + names


def _instructions(world: World, stretch: _Stretch, target: Path) -> str:
    last, ranks = stretch.last, len(stretch.last.serials)
    same_script = last.setup.get(_SCRIPT) == preflight.program([])[_SCRIPT]
    what = f"\n  Steps {stretch.first_step} to {last.lineage.step}, on {ranks} ranks, with "
    what += "this version of the script" if same_script else "the script as it was then"
    what += f" (changed: {', '.join(stretch.changes)})" * bool(stretch.changes)
    path = _saved_by_framework(last, target) if FRAMEWORK in last.setup else stretch.name
    if not path:
        return f"{what}:\n    restore its checkpoint, which is no longer beside {target.name}"
    run = shlex.quote(str(world.folder.path))
    if service := os.environ.get("REPLAYAUDIT_SERVICE"):
        run += f" --service {shlex.quote(service)}"
    command = shlex.join(json.loads(os.environ.get(COMMAND, "[]"))) * (ranks == world.group.size)
    place = shlex.quote(str(world.folder.path / path))
    command = command or f"YOUR COMMAND FOR {ranks} RANKS"
    return f"{what}:\n    replayaudit verify {run} --checkpoint {place} -- {command}"


def _saved_by_framework(step_log: StepLog, target: Path) -> Path | None:
    """Finds the checkpoint that ends a log, among those beside `target`."""
    wanted, home = step_log.lineage, target.parent
    with private_files.real_files():
        for path in *sorted(home.iterdir()), *home.glob(f"{keeping.PREVIOUS}/*/*"):
            with contextlib.suppress(ValueError):
                found = checkpoint.read_lineage(foreign.sidecar_folder(path))
                if (found.attempt, found.digest) == (wanted.attempt, wanted.digest):
                    return path
    return None
