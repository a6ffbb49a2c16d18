"""Works out which earlier steps a faulty chip may have got wrong without any check noticing.

The service may not have heard who took part in an attempt, so the job says it in the case file. The
chip's unproved checkpoints are then doubtful, and not recommended. If a sample found what the
checks had missed, the judge also withdraws those since the chip's last passed sample.
"""

from collections.abc import Iterable, Sequence

from replayaudit.evidence_pb2 import CaseFile, Chip, Doubt, Grade, Point, Work
from replayaudit.group.roster import id_of
from replayaudit.group.world import World

#: The grades of steps that may hold an error which no check saw.
UNPROVED = (Grade.sampled, Grade.screened)
#: The judge takes no case file with more.
MAX_DOUBTS = 512


def doubts_about(
    world: World, work: Work, chips: Sequence[Chip], by_sample: bool, in_gradient: bool = False
) -> list[Doubt]:
    """The doubts that a case about `work` casts on `chips`. All ranks call it, with the same."""
    if not (chips and (by_sample or _has_unproved_steps(world))):
        return []
    mine = _look_up(world, work, chips, by_sample) if world.rank == 0 else []
    for doubt in mine if by_sample else ():
        doubt.in_gradient = in_gradient
        chip = id_of(doubt.chip) if in_gradient else b""
        world.folder.note_withdrawn(doubt.last_passed_sample, work.attempt, chip=chip)
    if mine and by_sample:
        world.folder.forget_open_sample(work)
    shared = world.side_channel.all_reduce(CaseFile(doubts=mine).SerializeToString())
    return list(CaseFile.FromString(shared).doubts)


def doubt_faulty(
    world: World, case: CaseFile, convicted: Sequence[Chip], alone: bool = False
) -> None:
    """Puts in doubt the steps of a case's convicted chips or lone suspects.

    All ranks call it, or one does so `alone`.
    """
    writes = alone or world.rank == 0
    lone = len({chip.host for chip in case.suspects}) == 1
    both_ends = bool(case.links) and len(case.suspects) > 1
    lone &= not both_ends and case.work.kind != Work.shard  # as in the judge
    faulty = [*convicted, *(case.suspects if lone else ())]
    known = {doubt.chip.serial for doubt in case.doubts}
    others = [chip for chip in faulty if chip.serial not in known][: MAX_DOUBTS - len(case.doubts)]
    if not alone:
        case.doubts.extend(doubts_about(world, case.work, others, by_sample=False))
    elif _has_unproved_steps(world):
        case.doubts.extend(_look_up(world, case.work, others, by_sample=False))
    if lone and writes:
        world.folder.note_suspect(case.suspects[0].host)
    # Earlier training may have unproved steps even if this has none. A verifier trains nothing.
    if faulty and writes and (world.folder.keeps_claims or _has_unproved_steps(world)):
        for doubt in _look_up(world, case.work, faulty, by_sample=False):
            world.folder.note_doubtful(doubt.first_attempt, case.work.attempt, id_of(doubt.chip))


def open_doubt(world: World, work: Work, audited: Chip) -> Doubt:
    """The doubt about a sample of `audited` that this chip got another result for.

    Either chip may have erred, so it goes back as far as the doubt about either would.
    """
    doubt, *own = _look_up(world, work, [audited, world.chip], by_sample=True)
    doubt.last_passed_sample.CopyFrom(widest([doubt, *own]).last_passed_sample)
    doubt.open = True
    return doubt


def widest(doubts: Iterable[Doubt]) -> Doubt:
    return min(doubts, key=lambda d: (d.last_passed_sample.attempt, d.last_passed_sample.step))


def _has_unproved_steps(world: World) -> bool:
    return world.lineage.grade in UNPROVED or world.lineage.HasField("last_passed_sample")


def _look_up(world: World, work: Work, chips: Sequence[Chip], by_sample: bool) -> list[Doubt]:
    at, doubts = (work.attempt, work.step), []
    launches = world.folder.launches(work.attempt, world.lineage.last_passed_sample)
    for chip in {chip.serial: chip for chip in chips}.values():
        its = [launch for launch in launches if launch.may_have_had(chip.serial)]
        renumbered = [launch for launch in launches if launch.had_processors_of(chip.serial)]
        first = min((each.first_attempt for each in its + renumbered), default=work.attempt)
        doubt = Doubt(
            chip=chip, at=Point(attempt=work.attempt, step=work.step), first_attempt=first
        )
        if by_sample:
            passed = (each.last_passed_sample for each in its if each.last_passed_sample < at)
            attempt, step = max([(first, 0), *passed])
            doubt.last_passed_sample.CopyFrom(Point(attempt=attempt, step=step))
        doubts.append(doubt)
    return doubts
