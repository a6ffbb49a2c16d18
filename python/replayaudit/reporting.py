"""Reports: each host's word on the committed state, and on the checkpoint that holds it."""

import threading
import time

from replayaudit.crew import Crew
from replayaudit.digest import digest, draw
from replayaudit.evidence_pb2 import Checkpoint, Report
from replayaudit.job import PeerLostError

HOSTS_TO_CERTIFY = 3
#: The service calls a run silent unless it hears from three hosts within 20 s.
HEARTBEAT_HOSTS = 8
HEARTBEAT_S = 2.0


def vouch(crew: Crew, saved: Checkpoint) -> None:
    """Closes the window with a tally of what was saved, and reports it."""
    view = draw(crew.lineage.SerializeToString(), saved.SerializeToString())
    sums = crew.tally.take(chips=1, checkpoint=view)
    if not crew.tally.unanimous(sums["checkpoint"], view):
        raise PeerLostError("the workers disagree about what they saved")
    mine, peers = _report_of(crew, sums["chips"], saved), list[str]()
    try:
        if crew.roster.host_count == HOSTS_TO_CERTIFY:
            peers = _hosts_that_agree(crew, mine)
    finally:
        if mine:
            crew.spool.report(mine, peers)


def _hosts_that_agree(crew: Crew, mine: Report | None) -> list[str]:
    """With no host to spare, each relays the others' word, so that one may be cut off."""
    word = digest(mine.SerializeToString()) if mine else b""
    shown = f"{word.hex()}{crew.chip.host}\0".encode() if mine else b""
    others = (each for each in crew.board.meet(shown).decode().split("\0") if each)
    hosts = (each.removeprefix(word.hex()) for each in others if each.startswith(word.hex()))
    return [host for host in hosts if host != crew.chip.host]


def start_heartbeat(crew: Crew) -> None:
    """Has a few hosts report every few seconds, until the group breaks or the job ends.

    A thread does it, so that a long step, checkpoint or evaluation does not look like silence.
    """

    def beat() -> None:
        while True:
            time.sleep(HEARTBEAT_S)
            if crew.board.closed:
                return
            report(crew, chips_counted=0)

    if crew.rank == 0:
        crew.folder.note_training(crew.lineage.attempt)
    if crew.roster.reporters.get(crew.rank, HEARTBEAT_HOSTS) < HEARTBEAT_HOSTS:
        threading.Thread(target=beat, name="replayaudit heartbeat", daemon=True).start()


def report_end(crew: Crew) -> None:
    """Tells the service that the job has finished or stopped on purpose, so silence will follow."""
    report_own_end(crew, crew.tally.take(chips=1)["chips"])


def report_own_end(crew: Crew, chips_counted: int) -> None:
    if mine := _report_of(crew, chips_counted, None):
        mine.ended = True
        crew.spool.report(mine)


def report(crew: Crew, chips_counted: int) -> None:
    if mine := _report_of(crew, chips_counted, None):
        crew.spool.report(mine)


def _report_of(crew: Crew, chips_counted: int, saved: Checkpoint | None) -> Report | None:
    """None unless this worker reports for its host."""
    if crew.rank not in crew.roster.reporters:
        return None
    return Report(
        lineage=crew.lineage,
        hosts=crew.roster.host_count,
        chips=len(crew.roster.chips),
        chips_counted=chips_counted,
        checkpoint=saved,
    )
