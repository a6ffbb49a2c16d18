"""Chooses the checkpoint to resume from, and checks that the data loader resumed with it."""

import contextlib
import json
import logging
import re
import subprocess
from pathlib import Path

from replayaudit.evidence_pb2 import Grade
from replayaudit.group.world import World
from replayaudit.record import checkpoint
from replayaudit.record.files import write_file
from replayaudit.record.spool import find_command
from replayaudit.torch.check.fingerprint import combine
from replayaudit.torch.check.levels import level_of
from replayaudit.torch.checkpoint.state import resolved
from replayaudit.torch.preflight import refuse
from replayaudit.torch.replay.rerun import Gradient
from replayaudit.torch.replay.step_log import StepLog
from replayaudit.torch.settings import TorchSettings

HOW = "Give resume=PATH or set REPLAYAUDIT_RESUME=PATH. An empty path starts again"
_GRADES = "clean", "screened", "sampled"

log = logging.getLogger("replayaudit")


def recommended(world: World, settings: TorchSettings) -> Path | None:
    """The checkpoint that the service recommends, or None for a new run. All ranks call it.

    Raises SetupError if the run has checkpoints and the service offers none, rather than silently
    starting again.
    """
    path = problem = ""
    if world.rank == 0 and (last := _last_untainted(world)):
        path, problem = _ask(settings, _acceptable(settings, last))
    refuse(world, problem)
    path = world.side_channel.all_reduce(path.encode()).decode()
    return Path(path) if path else None


def newest(world: World) -> Path | None:
    """The audit's newest undamaged checkpoint, whatever its grade. All ranks call it."""
    folder, path = world.folder, ""
    for point in folder.checkpoints() if world.rank == 0 else ():
        each = folder.checkpoint_path(*point)
        if (each / checkpoint.MANIFEST).exists() and not (each / checkpoint.DAMAGED).exists():
            path = str(each)
    path = world.side_channel.all_reduce(path.encode()).decode()
    return Path(path) if path else None


def _last_untainted(world: World) -> StepLog | None:
    """Rank 0's step log for the newest checkpoint after step 0 that is not known to be tainted."""
    folder = world.folder.path
    names = {each.name for each in (*folder.glob("attempt-*"), *folder.glob("trails/attempt-*"))}
    found = filter(None, (re.fullmatch(r"attempt-(\d+)-step-([1-9]\d*)", name) for name in names))
    for name in sorted(found, key=lambda name: (int(name[1]), int(name[2])), reverse=True):
        try:
            step_log = StepLog.read(folder, name[0], 0)
        except ValueError:  # Its grade is unknown, so the service must be asked.
            return StepLog("", "", world.chip, {})
        if step_log.lineage.grade != Grade.tainted:
            return step_log
    return None


def _acceptable(settings: TorchSettings, last: StepLog) -> tuple[str, ...]:
    """The grades to ask the service for, best first.

    If the checks have not changed, the best that the job can earn is what it earned last time.
    """
    if settings.accept != "best":
        return (settings.accept,)
    best = Grade.screened if settings.screen else Grade.sampled
    if last.setup.get("the level") == repr(level_of(settings.screen)):
        best = last.lineage.grade
    return _GRADES[_GRADES.index(Grade.Name(best)) :]


def _ask(settings: TorchSettings, grades: tuple[str, ...]) -> tuple[str, str]:
    """Runs `replayaudit resume`.

    Returns the recommended path and "", or "" and why there is none.
    """
    if not settings.has_service:
        return "", f"the run in {settings.folder} has checkpoints, but no service is set. {HOW}"
    command = [find_command(), "resume", str(settings.folder), "--timeout", "30s"]
    if settings.service:
        command += "--service", settings.service
    for grade in grades:
        try:
            asked = subprocess.run([*command, "--accept", grade], capture_output=True, text=True)
        except OSError as error:
            return "", f"cannot ask the service where to resume: {error}. {HOW}"
        if asked.stdout:
            log.warning("replayaudit: %s", asked.stderr.strip())
            return asked.stdout.strip(), ""
        # The service did not answer. 1 means that it has no such checkpoint.
        if asked.returncode != 1:
            break
    return "", f"{asked.stderr.strip()} {HOW}"


class DataPosition:
    """Checks that a restart's first batch is the one that followed its checkpoint before.

    If the earlier run ended before it drew that batch, all that can be noticed is a return to the
    run's very first batch.
    """

    def __init__(self, world: World, settings: TorchSettings, resumed: str) -> None:
        self._world, self._settings, self._resumed = world, settings, resumed
        self._first_step = world.step

    def check(self, gradient: Gradient) -> None:
        """Raises SetupError if the first batch after a restart is wrong. All ranks call it."""
        world, settings = self._world, self._settings
        if not (gradient.step == self._first_step > 1 and settings.check_data) or settings.verify:
            return
        batch, expected = combine(resolved(gradient.fingerprints)), self._read(self._resumed)
        differs = expected not in (None, batch)
        began_again = (
            expected is None and batch == self._read("start") and len(gradient.fingerprints) > 1
        )
        mine = json.dumps([[world.chip.host] if differs else [], differs, began_again]).encode()
        hosts, ranks, again = json.loads(world.side_channel.all_reduce(mine, _add))
        # One faulty host may have recorded wrong fingerprints. That must not block every restart.
        wrong = len(hosts) > 1 or ranks == world.group.size
        problem = (
            f"the job resumed after step {gradient.step - 1}, but at the wrong position in its "
            "data: its batch is not the one that came next before. Save and restore the data "
            "loader with the checkpoint. If the change is meant, set REPLAYAUDIT_CHECK_DATA=0"
        )
        refuse(world, problem if wrong and not settings.report_only else "")
        if world.rank == 0 and ranks:
            log.warning("replayaudit: on %d ranks, %s", ranks, problem)
        elif world.rank == 0 and again:
            log.warning(
                "replayaudit: step %d has the same batch as step 1. Unless the data repeats here, "
                "the job has resumed at the wrong position in its data",
                gradient.step,
            )

    def record(self, gradient: Gradient, last_checkpoint: str) -> None:
        """Notes the step's batch if it is the first of the run, or the first after a checkpoint."""
        names = ["start"] if gradient.step == 1 else []
        if last_checkpoint.endswith(f"-step-{gradient.step - 1}"):
            names.append(last_checkpoint)
        for name in names if not self._settings.verify else ():
            with contextlib.suppress(OSError):
                self._path(name).parent.mkdir(parents=True, exist_ok=True)
                ranks, batch = self._world.group.size, combine(resolved(gradient.fingerprints))
                write_file(self._path(name), b"%d %d" % (ranks, batch), sync=False)

    def _read(self, name: str) -> int | None:
        """A recorded batch's fingerprint. None if there is none for this number of ranks."""
        try:
            ranks, batch = map(int, self._path(name).read_bytes().split())
        except (OSError, ValueError):
            return None
        return batch if ranks == self._world.group.size else None

    def _path(self, name: str) -> Path:
        return self._world.folder.path / "batches" / name / str(self._world.rank)


def _add(items: list[bytes]) -> bytes:
    hosts, ranks, again = zip(*map(json.loads, items), strict=True)
    distinct = sorted({host for each in hosts for host in each})
    return json.dumps([distinct[:2], sum(ranks), sum(again)]).encode()
