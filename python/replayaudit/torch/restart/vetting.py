"""Says whether a job may use a checkpoint. Every load goes through `vet`, however it was asked for.

restart.py only chooses which checkpoint that is.
"""

import contextlib
import enum
import logging
import re
from pathlib import Path
from typing import Any

from replayaudit.evidence_pb2 import Grade, Lineage
from replayaudit.group import admission
from replayaudit.group.world import World
from replayaudit.record import marks
from replayaudit.record.files import is_there
from replayaudit.record.folder import MAX_ORIGINS, RunFolder, led_to
from replayaudit.record.screening import RACY
from replayaudit.settings import ACCEPT_DOUBTFUL
from replayaudit.torch.checkpoint import foreign, keeping, outage, ownership
from replayaudit.torch.checkpoint.fallback import how_to_get_another
from replayaudit.torch.history.proof_folder import finished_copies
from replayaudit.torch.preflight import refuse
from replayaudit.torch.restart import asking
from replayaudit.torch.settings import TorchSettings

log = logging.getLogger("replayaudit")


class Use(enum.Enum):
    """What the job wants a checkpoint for."""

    #: To go on from it, as the script or a person has said.
    NAMED = enum.auto()
    #: To go on from it, as the audit has chosen. That choice has heeded its grade and its doubts.
    CHOSEN = enum.auto()
    #: To go on from it in the script's next phase, as if the one before had never ended.
    NEXT_PHASE = enum.auto()
    #: To begin at step 0 with its weights.
    WEIGHTS = enum.auto()
    #: To end with its weights, as the best model.
    RESULT = enum.auto()


def vet(world: World, settings: TorchSettings, path: Path, use: Use) -> Grade:
    """Checks a checkpoint's files, grade and doubts. All ranks call it.

    Returns the best grade that a job can keep once it has loaded it. Raises SetupError if it must
    not, with a way on. The files of one that the job can fall back from are left to fallback.py.
    """
    grade, resumes = foreign.earlier_grade(world, path), use not in (Use.WEIGHTS, Use.RESULT)
    if use == Use.RESULT and foreign.has_manifest(world, path):
        changed = f"{path} does not hold the state that the ranks verified"
        refuse(world, changed, when=foreign.find_damage(world, path))
    elif grade != Grade.tainted and (not resumes or _is_another_frameworks(world, path)):
        keeping.hash_origin(world, path)

    def look() -> tuple[bool, str]:
        try:
            return _taints(world, settings, path, use), ""
        except ValueError as error:
            return False, str(error)

    tainted, problem = foreign.as_rank_0_sees(world, look)
    refuse(world, problem)
    return Grade.tainted if tainted else grade


def own_lineage(world: World, path: Path) -> Lineage | None:
    """A checkpoint's lineage, if this run has audited it."""
    with contextlib.suppress(ValueError):
        manifest, in_place = ownership.manifest_of(path), path.parent == world.folder.path
        if manifest and (in_place or manifest.get("run") == foreign.run_of(world)):
            return ownership.lineage_in(manifest)
    return None


def _is_another_frameworks(world: World, path: Path) -> bool:
    """Whether a framework has written it in another run."""

    def look() -> bool:
        with contextlib.suppress(ValueError):
            return ownership.manifest_of(path).get("run") not in (None, foreign.run_of(world))
        return False

    return foreign.as_rank_0_sees(world, look)


def _taints(world: World, settings: TorchSettings, path: Path, use: Use) -> bool:
    """Whether it has a mark that only a taint can pass on. Raises ValueError to refuse it."""
    lineage = None
    with contextlib.suppress(ValueError):  # A damaged manifest counts as tainted.
        if manifest := ownership.manifest_of(path):
            lineage = ownership.lineage_in(manifest)
    if lineage and use == Use.NAMED and settings.accept != "best" and not settings.report_only:
        _check_grade(world, path, lineage.grade, settings.accept)
    service = admission.shared_service(settings, world.spool)
    accepts = settings.report_only or settings.accept_doubtful
    own = own_lineage(world, path)
    # A job's own state is in any doubt that one of its own saves is in.
    is_jobs = own and use == Use.RESULT and 0 < world.first_attempt <= own.attempt
    asks = own and use != Use.CHOSEN and not (is_jobs or world.folder.former_run(own.attempt))
    if settings.report_only and use == Use.NAMED:  # It waits for nobody, and keeps the lineage.
        asks = False
    # This waits longest, so it is first: a ledger that answers it must also be asked which it is.
    answer = asking.checkpoints(world, settings, including=own) if asks else None
    tainted = marks.taints(foreign.sidecar_folder(path), world.folder, service, accepts)
    if own and answer:
        tainted |= _has_own_mark(world, settings, path, own, *answer) and use == Use.WEIGHTS
    if lineage and use == Use.NAMED and lineage.grade != Grade.clean:
        grade = Grade.Name(lineage.grade)
        log.warning("replayaudit: going on, unproved, from %s, which is %s", path, grade)
    return tainted


def _check_grade(world: World, path: Path, grade: Grade, accept: str) -> None:
    if grade < Grade.Value(accept):
        way_on = "Set REPLAYAUDIT_RESUME to the copy that `replayaudit verify` makes of it, or set "
        way_on = (
            how_to_get_another(world)
            if grade == Grade.tainted
            else f"{way_on}REPLAYAUDIT_ACCEPT=best"
        )
        name = Grade.Name(grade)
        raise ValueError(f"{path} is only {name}, and this job accepts only {accept}. {way_on}")


def _has_own_mark(
    world: World,
    settings: TorchSettings,
    path: Path,
    lineage: Lineage,
    listed: list[dict[str, Any]],
    silence: str,
) -> bool:
    """Whether this run holds something against it. Raises ValueError unless that is accepted."""
    flaw, doubt = held_against(world, lineage, listed, is_current=not silence)
    if (flaw or doubt) and not silence and _led_on(world, settings, lineage):
        outage.forget(world)  # Only the service may know of that.
    if flaw and not settings.report_only:
        raise ValueError(f"{path} {flaw}. {how_to_get_another(world)}")
    way_on = "Prove it on other machines with `replayaudit verify`, or"
    way_on = "You can" if RACY in lineage.screening.unseen else way_on
    if silence and not (doubt or lineage.grade == Grade.clean or _led_on(world, settings, lineage)):
        doubt = f"may be doubtful, and the service cannot tell: {silence.rstrip('.')}"
        way_on = "Start again once it answers, or"
    if doubt and not (settings.accept_doubtful or settings.report_only):
        way_on += f" set {ACCEPT_DOUBTFUL}=1 to go on from it at your own risk"
        raise ValueError(f"{path} {doubt}. {way_on}")
    if flaw or doubt:
        log.warning("replayaudit: THE JOB GOES ON AS IT WAS TOLD, but %s %s", path, flaw or doubt)
    return bool(flaw or doubt)


def _led_on(world: World, settings: TorchSettings, lineage: Lineage) -> bool:
    """Whether an unbroken job would be training on what came of this state."""
    path = outage.last_checkpoint(world, settings)
    last = own_lineage(world, path) if path else None
    return bool(last and last.grade != Grade.tainted and led_to(lineage, last))


def held_against(
    world: World, lineage: Lineage, listed: list[dict[str, Any]], is_current: bool
) -> tuple[str, str]:
    """Why one of this run's checkpoints is unusable, and why it is in doubt. Each may be "".

    Its manifest cannot say what was found out after it was written. That is in the run's folder,
    and in what the service has `listed`.
    """
    if lineage.grade == Grade.tainted:
        return "is tainted", ""
    is_clean, doubt = lineage.grade == Grade.clean, ""
    for each in listed:
        if (each.get("attempt"), each.get("step")) != (lineage.attempt, lineage.step):
            continue
        if is_clean and each.get("grade") != "clean":  # That is its original.
            continue
        if each.get("disputed") or each.get("grade") == "tainted":
            return f"cannot be trusted: {each.get('problem')}", ""
        if each.get("doubt"):
            doubt = f"is {'withdrawn' if each.get('withdrawn') else 'doubtful'}: {each['doubt']}"
    if not is_current:
        doubt = doubt or _against_origins(world.folder, lineage)
    if doubt or is_clean or not lineage.step:
        return "", doubt
    return "", _noted_against(world.folder, lineage, listed, is_current)


def _against_origins(folder: RunFolder, lineage: Lineage, depth: int = 0) -> str:
    """What the folders say of the other runs' unproved checkpoints that led to a state."""
    for origin in () if lineage.grade == Grade.clean else folder.origins_of(lineage):
        if origin.lineage.grade == Grade.clean:
            continue
        place = Path(origin.folder or folder.path)  # It has none if the run was only moved.
        if depth > MAX_ORIGINS or not is_there(place / "run.json"):
            return f"may be doubtful, since it began from a run that cannot be followed to {place}"
        theirs = RunFolder(place)
        if mark := _noted_against(theirs, origin.lineage, [], is_current=False):
            return f"began from a checkpoint in {place} that {mark}"
        if origin.folder and (mark := _against_origins(theirs, origin.lineage, depth + 1)):
            return mark
    return ""


def _noted_against(
    folder: RunFolder, lineage: Lineage, listed: list[dict[str, Any]], is_current: bool
) -> str:
    points = marks.points_of(lineage)
    proofs = [each for each in listed if each.get("grade") == "clean"]
    if not (is_current and listed):
        steps = (*points, *((each.attempt, each.step) for each in lineage.ancestors))
        if any(map(folder.has_heard_dissent, steps)):
            return "is withdrawn, since a verifier differs from it"
        for name in finished_copies(folder.path):
            attempt, step = map(int, re.findall(r"\d+", name))
            proofs.append({"attempt": attempt, "step": step, "grade": "clean"})
    is_proved = any((each.get("attempt"), each.get("step")) in points for each in proofs)
    if not is_proved and any(map(folder.is_beyond_replays, points)):
        return "is withdrawn, since a sample or a proof failed"
    doubt = marks.noted_doubt(folder, lineage, [*listed, *proofs] if is_current else proofs)
    return doubt and f"is doubtful: {doubt}"
