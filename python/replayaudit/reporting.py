"""Reports: each host's word on the committed state, and on the checkpoint that holds it."""

from replayaudit.crew import Crew
from replayaudit.digest import digest, draw
from replayaudit.evidence_pb2 import Checkpoint, Report
from replayaudit.job import PeerLostError

HOSTS_TO_CERTIFY = 3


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


def report_end(crew: Crew) -> None:
    report(crew, crew.tally.take(chips=1)["chips"])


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
