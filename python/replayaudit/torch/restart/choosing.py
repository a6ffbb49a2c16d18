"""Chooses the checkpoint to resume from, and checks that the data loader resumed with it.

Every PyTorch job goes through `choose`, which keeps three rules. A job begins at step 0 only in a
folder without checkpoints, or by a person's order. A checkpoint that is named is loaded or refused,
as vetting.py says, and never swapped for another. And a job takes from the service only an answer
that is up to date, and that the run's own folder does not contradict. Without one, see outage.py.
"""

import contextlib
import logging
import os
import re
from collections.abc import Sequence
from dataclasses import replace
from pathlib import Path

from replayaudit.evidence_pb2 import Grade, Lineage
from replayaudit.group.world import World
from replayaudit.record import checkpoint
from replayaudit.record.files import (
    delete_file,
    files_in,
    is_folder,
    is_there,
    make_folder,
    name_within,
    read_file,
    same_place,
    write_file,
)
from replayaudit.record.folder import led_to, where_saved
from replayaudit.settings import ACCEPT_DOUBTFUL, DISCARDED, FROM_SCRATCH, OFFERED
from replayaudit.torch.checkpoint import foreign, keeping, outage, ownership, resharding
from replayaudit.torch.checkpoint.failures import failure_note
from replayaudit.torch.history.step_log import StepLog
from replayaudit.torch.preflight import refuse
from replayaudit.torch.restart import asking, relaunch
from replayaudit.torch.restart.vetting import Use, held_against, own_lineage
from replayaudit.torch.screen.levels import level_of
from replayaudit.torch.settings import TorchSettings

HOW = f"Set REPLAYAUDIT_RESUME to a checkpoint's path, or to {FROM_SCRATCH} to start again"
#: In a run's folder: for each save that a script has asked for, the last attempt to save till then.
_NAMED = "asked-for"
_GRADES = "clean", "screened", "sampled"
#: By the run's folder, the step at which this process has last finished a phase of training.
phase_ends: dict[Path, int] = {}

log = logging.getLogger("replayaudit")


def is_ordered(settings: TorchSettings) -> bool:
    """Whether a person has said where to begin. What `supervise` passes on is only an offer."""
    given, offered = _given(settings), os.environ.get(OFFERED)
    if offered is not None and (settings.resume is None or Path(given) == Path(offered)):
        return False
    return given not in ("", "recommended")


def is_told_to_begin_again(settings: TorchSettings) -> bool:
    return _given(settings) == FROM_SCRATCH


def choose(
    world: World,
    settings: TorchSettings,
    asked: Path | None = None,
    newest: bool | None = True,
    origin: Path | None = None,
) -> tuple[Path | None, Use]:
    """The checkpoint to resume from or None for step 0, and how to `vet` it. All ranks call it.

    `asked` and `newest` are as in `FrameworkAudit.resume_point`. `origin` is the one that the run
    began from, which only rank 0 need know.

    Raises SetupError if the run has checkpoints and none can be trusted.
    """
    refuse(world, _two_orders(settings), when=not settings.report_only)
    is_next = world.folder.path in phase_ends and not settings.report_only
    chosen = Use.NEXT_PHASE if is_next else Use.CHOSEN
    if is_ordered(settings) and (since := _saved_since_the_order(world, settings, asked, origin)):
        return since, chosen
    if is_ordered(settings):
        given = _given(settings)
        return None if given == FROM_SCRATCH else where_saved(Path(given)), Use.NAMED
    if settings.report_only:
        whole = asked and Path(foreign.as_rank_0_sees(world, lambda: last_whole(world, asked)))
        return whole, Use.NAMED
    path, problem, is_named = foreign.as_rank_0_sees(
        world, lambda: _look_up(world, settings, asked, newest, origin)
    )
    refuse(world, problem)
    return Path(path) if path else None, Use.NAMED if is_named else chosen


def _saved_since_the_order(
    world: World, settings: TorchSettings, asked: Path | None, origin: Path | None
) -> Path | None:
    """Where a scheduler's retry goes on, if its job has obeyed its order and has saved since."""
    agents = relaunch.agents_of(world)

    def look() -> tuple[str, str]:
        points = _points(world)
        before = last_attempt(world)
        before = relaunch.first_use_of(_given(settings), world.folder.path, agents, before)
        ordered = own_lineage(world, where_saved(Path(_given(settings))))
        # `supervise` has a newer order than the script's, unless it passes on a person's own.
        is_passed_on = ordered and _named() == _given(settings)
        if OFFERED in os.environ and (os.environ[OFFERED] or not is_passed_on):
            before = int(os.environ.get(DISCARDED) or 0)
        if all(each[0] <= before or is_there(failure_note(world, each)) for each in points):
            return "", ""
        rules = settings
        if settings.report_only:  # As without an order, it goes on whatever the grade.
            rules = replace(settings, accept_doubtful=True)
            for last in filter(None, (_newest_in(world), asked and last_whole(world, asked))):
                if (saved := own_lineage(world, Path(last))) and saved.attempt > before:
                    return str(last), ""
        path, problem, _ = _look_up(world, rules, None, True, origin)
        offered = own_lineage(world, Path(path)) if path else None
        # If those saves were cut short, the service offers the training that the order has left.
        is_ours = offered and (offered.attempt > before or _comes_before(offered, ordered))
        return path if is_ours else "", problem

    path, problem = foreign.as_rank_0_sees(world, look)
    refuse(world, problem, when=not settings.report_only)
    return Path(path) if path else None


def _comes_before(one: Lineage, other: Lineage | None) -> bool:
    return bool(other and one.step <= other.step and led_to(one, other))


def unfinished_save(world: World, path: Path, step: int) -> Lineage | None:
    """The lineage at `step`, if a kill has kept the save at `path` from getting its manifest.

    All ranks call it. The job's first tally shows whether it has loaded that state.
    """

    def look() -> str:
        points = [each for each in _points(world) if each[1] == step]
        with contextlib.suppress(ValueError):
            if points and has_failed(world, path) and not ownership.is_audited(path):
                name = world.folder.checkpoint_path(*points[-1]).name
                return StepLog.read(world.folder.path, name, 0).lineage.SerializeToString().hex()
        return ""

    seen = foreign.as_rank_0_sees(world, look)
    return Lineage.FromString(bytes.fromhex(seen)) if seen else None


def last_whole(world: World, asked: Path) -> str:
    """A folder's place, if it was moved aside for a save that was never finished."""
    copies = {}
    if is_folder(asked) and has_failed(world, asked) and not ownership.is_audited(asked):
        for folder in files_in(asked.parent / keeping.PREVIOUS, "step-*"):
            if own := own_lineage(world, folder / asked.name):
                copies[own.attempt, own.step] = folder / asked.name
    saved = (each for each in _points(world) if not is_there(failure_note(world, each)))
    return str(copies.get(max(saved, default=(0, 0)), asked))


def has_failed(world: World, path: Path) -> bool:
    notes = files_in(world.folder.path / "failed-saves", "attempt-*")
    return any(read_file(each) == os.fsencode(str(path.resolve())) for each in notes)


def last_attempt(world: World) -> int:
    """The last that has begun to write a checkpoint after step 0, or 0."""
    return max((attempt for attempt, _ in _points(world)), default=0)


def has_checkpoints(world: World) -> bool:
    """Whether the run has one after step 0 that is not known to be tainted. It is for rank 0."""
    return _last_untainted(world) is not None


def settle_saves(world: World, settings: TorchSettings) -> str:
    """Takes back the note of a save that was certified just before its job was killed.

    It is for rank 0, and matters only if the run has no other checkpoint. Returns why the job must
    not start, or "".
    """
    for point in () if has_checkpoints(world) else _points(world):
        with contextlib.suppress(FileNotFoundError, ValueError):
            note = failure_note(world, point)
            if not foreign.is_sound(Path(os.fsdecode(read_file(note)))):
                continue
            known, silence = asking.checkpoints(world, settings)
            if silence:
                return f"cannot tell whether the last save was certified: {silence}"
            if point in ((each.get("attempt"), each.get("step")) for each in known):
                delete_file(note)
    return ""


def other_experiment(world: World, homes: Sequence[Path], path: Path | None, guessed: bool) -> str:
    """Objects if the run in a `guessed` folder saves elsewhere than this job, in its `homes`.

    Otherwise the run is noted to be this job's. `path` is the checkpoint that the job would get
    without having asked, which is all that an older version's run is known by. It is for rank 0.
    """
    folder, homes = world.folder.path.resolve(), [each.resolve() for each in homes]
    # The output folder may be moved with all that is in it.
    mine = {name_within(home, folder.parent) or str(home) for home in homes}
    if (noted := world.folder.saves_in()) is None:
        differs = path is not None and not any(name_within(path, e) for e in (folder, *homes))
    elif noted and mine:  # One of several savers may have been added or taken away.
        differs = not (mine <= noted or noted <= mine)
    else:
        differs = noted != mine and has_checkpoints(world)
    if differs and guessed:
        theirs = path or ", ".join(sorted(noted or ())) or "another place"
        return (
            f"the run in {folder} has saved in {theirs}, where this job does not. For a new "
            "experiment, set REPLAYAUDIT_FOLDER to a folder of its own. To go on with that run, "
            f"set it to {folder}, and set REPLAYAUDIT_RESUME=recommended"
        )
    if noted is None or differs or not noted:
        world.folder.note_saves_in(mine)
    return ""


def make_way(world: World, path: Path) -> bool:
    """Moves a worthless checkpoint away, so that a job may begin at step 0. Returns whether it did.

    That is one whose save failed or was never finished, and under `supervise` a tainted one. A
    failed save is known only by its name, which other training may have used since, so nothing is
    deleted. Raises ValueError and OSError.
    """
    own, notes = own_lineage(world, path), foreign.sidecar_folder(path)
    if foreign.is_sound(path):
        worthless = own is not None and is_there(failure_note(world, (own.attempt, own.step)))
    elif own and own.grade == Grade.tainted:
        worthless = OFFERED in os.environ
    else:
        worthless = own is not None or has_failed(world, path)
    if worthless:
        aside = path.with_name(f"replayaudit-unfinished-{os.urandom(4).hex()}")
        aside.mkdir(0o700)
        path.rename(aside / path.name)
        if is_there(notes):
            path.with_name(notes.name).rename(aside / notes.name)
        log.warning("replayaudit: %s is unfinished or tainted; it is now in %s", path, aside)
    return worthless


def newest(world: World) -> Path | None:
    """The audit's newest undamaged checkpoint, whatever its grade. All ranks call it."""
    if (path := foreign.as_rank_0_sees(world, lambda: _newest_in(world))) and world.rank == 0:
        log.warning("replayaudit: going on, unproved, from %s", path)
    return Path(path) if path else None


def _newest_in(world: World) -> str:
    for point in reversed(world.folder.checkpoints()):
        each = world.folder.checkpoint_path(*point)
        if is_there(each / checkpoint.MANIFEST) and not is_there(each / checkpoint.DAMAGED):
            return "" if resharding.is_anothers_start(world, each) else str(each)
    return ""


def _given(settings: TorchSettings) -> str:
    if settings.resume is None:
        return FROM_SCRATCH
    if settings.resume == "recommended":  # A script that spells the default out overrides nothing.
        return _named() or "recommended"
    return "" if Path(settings.resume) == Path() else str(settings.resume)


def _named() -> str:
    return os.environ.get("REPLAYAUDIT_RESUME", "")


def _two_orders(settings: TorchSettings) -> str:
    """Objects if the script's option would replace a checkpoint that the variable names."""
    named, given = _named(), _given(settings)
    if named in ("", "recommended", FROM_SCRATCH, os.environ.get(OFFERED)):
        return ""
    problem = f"REPLAYAUDIT_RESUME is {named}, but the script gives resume={given!r}. Drop either"
    return "" if same_place(named, given) else problem


def _look_up(
    world: World,
    settings: TorchSettings,
    asked: Path | None,
    newest: bool | None,
    origin: Path | None,
) -> tuple[str, str, bool]:
    """Rank 0's part of `choose`: the path, why the job must not start or "", and if it is named."""
    supervised, own = OFFERED in os.environ, asked and own_lineage(world, asked)
    if asked and newest is None and own:
        newest = _is_newest(world, own)
    elif asked and newest is None:
        began_there = asked in (world.folder.origin() or ())
        newest = began_there or has_failed(world, asked) or not is_there(asked)
    # The newest is noted too, since a script may go on naming it.
    is_new_name = bool(own and _is_unused(world, own) and not newest)
    if asked and not (newest or supervised):
        return str(asked), "", True
    if not (last := _last_untainted(world)):
        if asked and has_failed(world, asked):
            asked = own = None
        if own and not origin:
            return "", f"{asked} is tainted, and none is older. {HOW}", False
        return str(origin or asked or ""), "", True
    if not (_given(settings) or supervised):
        return "", f"the path to resume from is empty, but the run has checkpoints. {HOW}", False
    if asked and not own and asked != origin and is_there(asked):
        log.warning("replayaudit: %s IS PASSED OVER, since this run has not graded it", asked)
    # The service may not have heard of the last phase's end yet, and would offer an older one.
    end = outage.last_checkpoint(world, settings) if world.folder.path in phase_ends else None
    if end and own_lineage(world, end) and foreign.is_sound(end):
        path, problem = str(end), ""
    else:
        path, problem = _ask(world, settings, _acceptable(settings, last))
    offered = own_lineage(world, Path(path)) if path and is_new_name else None
    if own and offered and own.step < offered.step and led_to(own, offered):
        return str(asked), "", True  # The script goes back on purpose, which no restart does.
    return "" if resharding.is_anothers_start(world, Path(path)) else path, problem, False


def begin_notes_on_names(world: World) -> None:
    """A framework's rank 0 calls it once it has chosen."""
    with contextlib.suppress(OSError):
        make_folder(world.folder.path / _NAMED)


def _is_unused(world: World, own: Lineage) -> bool:
    """Whether the run has saved nothing since a script first named that checkpoint of its own.

    After that the name is stale: it is still in the script, and `supervise` must override it.
    """
    notes, last = world.folder.path / _NAMED, last_attempt(world)
    note = notes / f"attempt-{own.attempt}-step-{own.step}"
    with contextlib.suppress(OSError, ValueError):
        if not is_there(note):  # An earlier release kept no notes, so its script may have named it.
            since = last * is_there(notes)
            make_folder(notes)
            write_file(note, b"%d" % since)
        return int(read_file(note)) == last
    return False


def _points(world: World) -> list[tuple[int, int]]:
    """The attempt and step of each checkpoint after step 0 that the run has begun to write."""
    folder = world.folder.path
    names = {p.name for each in (folder, folder / "trails") for p in files_in(each, "attempt-*")}
    found = filter(None, (re.fullmatch(r"attempt-(\d+)-step-([1-9]\d*)", name) for name in names))
    return sorted((int(name[1]), int(name[2])) for name in found)


def _is_newest(world: World, lineage: Lineage) -> bool:
    """Whether a checkpoint was written last, or is the furthest on and of the same training."""
    points = _points(world)
    if all(point <= (lineage.attempt, lineage.step) for point in points):
        return True
    with contextlib.suppress(ValueError):
        name = world.folder.checkpoint_path(*points[-1]).name
        if training_of(StepLog.read(world.folder.path, name, 0).lineage) == training_of(lineage):
            return all(step <= lineage.step for _, step in points)
    return False


def training_of(lineage: Lineage) -> int:
    """The attempt in which its training began. Each start from step 0 begins another."""
    attempts = lineage.attempt, *(each.attempt for each in lineage.ancestors)
    return lineage.first_attempt or min(filter(None, attempts))


def _last_untainted(world: World) -> StepLog | None:
    """Rank 0's step log for the newest checkpoint after step 0 that is not known to be tainted."""
    folder = world.folder
    for point in reversed(_points(world)):
        if is_there(failure_note(world, point)):
            continue
        try:
            step_log = StepLog.read(folder.path, folder.checkpoint_path(*point).name, 0)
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


def ask_early(world: World, settings: TorchSettings) -> None:
    """Begins the question that `choose` will probably have. It is for rank 0."""
    if not (is_ordered(settings) or settings.report_only) and (last := _last_untainted(world)):
        asking.begin(world, settings, *_question(settings, _acceptable(settings, last)[0]))


def _question(settings: TorchSettings, grade: str) -> tuple[str, ...]:
    doubtful = f"--accept-doubtful={bool(settings.accept_doubtful)}"
    return "resume", "--quick", "--accept", grade, doubtful


def _ask(world: World, settings: TorchSettings, grades: tuple[str, ...]) -> tuple[str, str]:
    """Returns the path on offer and "", or "" and why there is none. Logs if it is unproved."""
    said = ""
    for grade in grades:
        asked = asking.run(world, settings, *_question(settings, grade))
        if asked is None:
            return "", f"the run in {settings.folder} has checkpoints, but no service is set. {HOW}"
        said = asked.stderr.strip()
        if asked.returncode == 0:  # A stale answer has a path too, and another code.
            log.warning("replayaudit: %s", said)
            return asked.stdout.strip(), ""
        if asked.returncode in asking.NO_ANSWER and (path := _unbroken(world, settings, grades)):
            log.warning("replayaudit: %s", said)
            log.warning("replayaudit: going on, unproved and WITHOUT THE SERVICE, from %s", path)
            return str(path), ""
        if asked.returncode != 1:  # 1 means that the service has no such checkpoint.
            return "", f"{said} Start again once the service answers. {HOW}"
    outage.forget(world)
    if ACCEPT_DOUBTFUL in said:  # It has given the ways on, and a path would be refused.
        return "", f"{said} To start again, set REPLAYAUDIT_RESUME to {FROM_SCRATCH}"
    lesser = "For a lesser grade, set REPLAYAUDIT_ACCEPT=best. " * (settings.accept != "best")
    return "", f"{said} {lesser}{HOW}"


def _unbroken(world: World, settings: TorchSettings, grades: tuple[str, ...]) -> Path | None:
    """The checkpoint that an unbroken job would be going on from, if nothing is held against it."""
    path = outage.last_checkpoint(world, settings)
    path = Path(last_whole(world, path)) if path else None
    if not (path and (own := own_lineage(world, path)) and own.step and foreign.is_sound(path)):
        return None
    if own.grade < min(map(Grade.Value, grades)) or world.folder.former_run(own.attempt):
        return None
    if OFFERED in os.environ and not same_place(path, os.environ[OFFERED]):
        return None  # `supervise` may have stopped the job for what only the service knows.
    # Even a stale mark counts.
    listed, silence = asking.checkpoints(world, settings, wait_s=2, including=own)
    flaw, doubt = held_against(world, own, listed, is_current=not silence)
    return None if flaw or (doubt and not settings.accept_doubtful) else path
