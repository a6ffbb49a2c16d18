"""Reports to the service on the job's progress and its checkpoints.

One rank of each host sends them. The service certifies a checkpoint only when several hosts have
reported the same thing, so no single faulty host can get one certified.
"""

import contextlib
import threading
import time

from replayaudit.digest import digest, draw
from replayaudit.evidence_pb2 import Checkpoint, Dissent, Doubt, Grade, Launch, Point, Report
from replayaudit.group import admission
from replayaudit.group.world import World
from replayaudit.job import PeerLostError
from replayaudit.record import checkpoint
from replayaudit.record.files import files_in, read_file, write_file

HOSTS_TO_CERTIFY = 3
#: The service calls a run silent unless it hears from three hosts within 20 s.
HEARTBEAT_HOSTS = 8
HEARTBEAT_S = 2.0
MAX_NAMED_REPORTED = 64
_DIGEST_BYTES = 16


def report_checkpoint(world: World, saved: Checkpoint) -> None:
    """Checks with a tally that all ranks agree on what was saved, and reports it."""
    own_path = world.folder.checkpoint_path(world.lineage.attempt, world.lineage.step)
    failed = not all(file.matches for file in saved.files)
    if not (is_superseded := world.sees_successor()):
        _note_trained(world)
        if world.rank == 0 and failed and saved.path == str(own_path):
            checkpoint.mark_failed(own_path)
    view = draw(world.lineage.SerializeToString(), saved.SerializeToString())
    sums = world.tally.take(chips=1, checkpoint=view, superseded=is_superseded)
    world.stop_if(sums["superseded"])
    if not world.tally.unanimous(sums["checkpoint"], view):
        raise PeerLostError("the workers disagree about what they saved")
    mine, peers = _report_of(world, sums["chips"], saved), list[str]()
    try:
        if world.roster.host_count == HOSTS_TO_CERTIFY:
            peers = _hosts_that_agree(world, mine)
    finally:
        if mine:
            world.spool.report(mine, peers, _launch_for(world, mine))
            world.has_sent_launch = True
    world.side_channel.barrier()
    if world.rank == 0 and world.folder.keeps_claims:
        world.folder.upkeep.refresh()
        _repeat_ancestors(world)
        world.folder.note_certified(feedback := world.spool.feedback())
        if feedback.attempt >= world.first_attempt:  # An earlier job's may be of another ledger.
            world.folder.note_ledger(feedback.attempt, feedback.history)
        if not failed:
            world.folder.note_reported(world.lineage)


def _note_trained(world: World) -> None:
    if world.rank == 0:
        world.folder.note_trained(world.first_attempt, world.lineage)


def report_alone(world: World, saved: Checkpoint) -> None:
    """Like `report_checkpoint`, for one that all ranks agreed on before. It waits for no rank."""
    if mine := _report_of(world, len(world.roster.chips), saved):
        world.spool.report(mine)


def _hosts_that_agree(world: World, mine: Report | None) -> list[str]:
    """The other hosts whose report is the same as `mine`.

    A job with exactly three hosts needs all three reports. So each host also speaks for the others,
    and the checkpoint is certified even if one is cut off from the service.
    """
    word = digest(mine.SerializeToString()) if mine else b""
    shown = f"{word.hex()}{world.chip.host}\0".encode() if mine else b""
    others = (each for each in world.side_channel.all_reduce(shown).decode().split("\0") if each)
    hosts = (each.removeprefix(word.hex()) for each in others if each.startswith(word.hex()))
    return [host for host in hosts if host != world.chip.host]


def has_heartbeat(world: World) -> bool:
    """Whether this rank is among the few that report between checkpoints."""
    return world.roster.reporters.get(world.rank, HEARTBEAT_HOSTS) < HEARTBEAT_HOSTS


def start_heartbeat(world: World) -> None:
    """Has a few hosts report every few seconds, until the group breaks or the job ends.

    A thread does it, so that a long step, checkpoint or evaluation does not look like silence. It
    also looks in the service's feedback for chips of this job that have been named.

    A folder that was another run reports at once, so that a finding in its first steps reaches
    the runs that began from that one.
    """

    def beat() -> None:
        while True:
            time.sleep(HEARTBEAT_S)
            if world.side_channel.closed or world.all_left:
                return
            report(world, chips_counted=0)
            world.newly_named = admission.news_of_named(world)
            _note_trained(world)

    if world.rank == 0:
        world.folder.note_training(world.lineage.attempt)
    if has_heartbeat(world):
        if world.spool.former_memberships:
            report(world, chips_counted=0)
        threading.Thread(target=beat, name="replayaudit heartbeat", daemon=True).start()


def report_end(world: World, finished: bool = False, planned_steps: int = 0) -> None:
    """Tells the service that the job has ended on purpose, so that its silence raises no alert.

    It counts as a stop, unless every rank says that training is `finished`.
    """
    sums = world.tally.take(chips=1, stopped=not finished)
    report_own_end(world, sums["chips"], not sums["stopped"], planned_steps)


def report_own_end(
    world: World, chips_counted: int, finished: bool = False, planned_steps: int = 0
) -> None:
    """Like `report_end`, but it waits for no other rank."""
    if mine := _report_of(world, chips_counted, None):
        mine.ended, mine.finished, mine.planned_steps = True, finished, planned_steps
        # A short job may have saved only weights, which are in doubt until its chips are known.
        launch = None if world.has_sent_launch else _launch_for(world, mine)
        world.spool.report(mine, launch=launch)


def report(world: World, chips_counted: int) -> None:
    """Reports the committed step, without a checkpoint."""
    if mine := _report_of(world, chips_counted, None):
        world.spool.report(mine, launch=_launch_for(world, mine))


def report_ancestors(world: World) -> None:
    """Has a few hosts tell the service of the attempts that later reports will no longer list."""
    if has_heartbeat(world):
        world.spool.report(mine := _report(world, 0, None), lasting=True)
        if world.rank == 0:
            with contextlib.suppress(OSError):  # It is needed only if all of those are lost.
                note = world.folder.path / "attempts" / f"{world.lineage.attempt}.ancestors"
                write_file(note, digest(body := mine.SerializeToString()), body, sync=False)


def _repeat_ancestors(world: World) -> None:
    """Sends those reports once more if the service hears the job, yet offers nothing recent.

    They may have been lost, and it then cannot tell which convicted steps the job threw away.
    """
    lineage, spool = world.lineage, world.spool
    if not (lineage.first_attempt and lineage.ancestors) or lineage.grade == Grade.tainted:
        return
    feedback = spool.feedback()
    if not feedback.certified.attempt < lineage.ancestors[0].attempt <= feedback.attempt:
        return
    with contextlib.suppress(OSError):  # The next checkpoint tries again.
        for note in files_in(world.folder.path / "attempts", "[1-9]*.ancestors"):
            attempt = int(note.stem)
            if attempt > feedback.certified.attempt and attempt not in spool.repeated_attempts:
                raw = read_file(note)
                if raw[:_DIGEST_BYTES] == digest(body := raw[_DIGEST_BYTES:]):
                    spool.report(Report.FromString(body), lasting=True)
                spool.repeated_attempts.add(attempt)


def report_dissent(world: World, at: Point, details: Dissent) -> None:
    """Has a step's descendants withdrawn until a proof covers it."""
    if mine := _report_of(world, 0, None):
        mine.dissent.CopyFrom(at)
        mine.dissent_details.CopyFrom(details)
        world.spool.report(mine)


def report_failed_sample(world: World, doubt: Doubt) -> None:
    """Has the checkpoints since the last passed sample withdrawn. Any rank may call it alone."""
    mine = _report(world, 0, None)
    mine.failed_sample.CopyFrom(doubt)
    world.spool.report(mine)


def _launch_for(world: World, report: Report) -> Launch | None:
    """The job's chips and origin, if a naming or another run could put the report in doubt.

    They go with every checkpoint, so that they reach the ledger ahead of its certificate. A few
    hosts send them in between, since an exact job can lose a chip before it saves one.
    """
    lineage = report.lineage
    unproved = lineage.grade in (Grade.sampled, Grade.screened)
    unproved |= lineage.grade == Grade.clean and bool(world.launch and world.launch.origin.run)
    unproved |= report.HasField("checkpoint")  # An accused chip may have a new host name.
    due = report.HasField("checkpoint") or world.roster.reporters[world.rank] < HEARTBEAT_HOSTS
    return world.launch if unproved and due and world.first_attempt <= lineage.attempt else None


def _report_of(world: World, chips_counted: int, saved: Checkpoint | None) -> Report | None:
    """None unless this worker reports for its host."""
    return _report(world, chips_counted, saved) if world.rank in world.roster.reporters else None


def _report(world: World, chips_counted: int, saved: Checkpoint | None) -> Report:
    return Report(
        lineage=world.lineage,
        hosts=world.roster.host_count,
        chips=len(world.roster.chips),
        chips_counted=chips_counted,
        checkpoint=saved,
        # So the rescue checkpoint cannot be certified ahead of the doubt about it.
        failed_sample=world.failed_sample if saved else None,
        named=world.trains_on[:MAX_NAMED_REPORTED],
    )
