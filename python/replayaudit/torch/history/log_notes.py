"""Tells the operator, the service and replayers how the replay log stands."""

import logging
from functools import partial
from pathlib import Path

from google.protobuf import json_format

from replayaudit.evidence_pb2 import LogState
from replayaudit.group.roster import Roster
from replayaudit.group.world import World
from replayaudit.record import notes
from replayaudit.record.files import make_folder, write_file
from replayaudit.replayer_pb2 import LoggedAttempt
from replayaudit.torch.history import scores
from replayaudit.torch.history.log_writer import LogWriter

TURNED_OFF = "the setting replay_log turns it off"
_ELSEWHERE = "another rank's part has gaps, or its copy is behind; that rank's output says why"
_SCORED = (
    "replayaudit: after step %d the job read a score or the like, which no replay repeats. A look "
    "back clears no such step, so a naming would send the job back to before the first. %s"
)

log = logging.getLogger("replayaudit")


class LogNotes:
    """Make it as the launch's first step begins. Call `on` or `off` after each gradient."""

    def __init__(self, world: World) -> None:
        self._world = world
        #: The reason that was last printed, and the attempt and words that were last noted.
        self._said: str | None = None
        self._noted: tuple[int, str | None] = world.lineage.attempt - 1, None
        self._scored_step = 0

    def off(self, reason: str) -> None:
        if self._world.rank == 0 and self._said not in (None, reason):  # or the first line says it
            log.warning("replayaudit: the replay log is off: %s", reason)
        self._said = reason
        self._note(LoggedAttempt(state=LogState(reason=_short(reason))))

    def on(self, where: LoggedAttempt, writer: LogWriter, ranks_with_gaps: int) -> None:
        """`where` has all that is the same on every rank, but for the chips."""
        world, problem = self._world, writer.problem()
        if problem and problem != self._said:
            log.warning("replayaudit: %s's replay log: %s", world.chip.name, problem)
        self._said, reason = problem, _short(problem or _ELSEWHERE * bool(ranks_with_gaps))
        (note := LoggedAttempt(state=LogState(on=True, reason=reason))).MergeFrom(where)
        note.state.scored_step = self._scored_step
        note.state.oldest_step = max(note.state.oldest_step, writer.oldest_step)
        self._note(note)

    def note_score(self, step: int) -> None:
        """Call it for each step after which the job has read a score that may steer it."""
        if self._world.rank == 0 and not self._scored_step:
            log.warning(_SCORED, step, scores.WAY_ON)
        self._scored_step = self._scored_step or max(step, 1)

    def _note(self, note: LoggedAttempt) -> None:
        world, lineage = self._world, self._world.lineage
        world.spool.log_state = note.state
        now = lineage.attempt, note.state.reason + note.state.size
        if world.rank or now == self._noted:
            return
        # Repairs may have begun several attempts since.
        attempts = [each.attempt for each in lineage.ancestors if each.attempt > self._noted[0]]
        self._noted = now
        for attempt in dict.fromkeys([*attempts, lineage.attempt]):
            write = partial(
                _write, path := note_path(world.folder.path, attempt), note, world.roster
            )
            notes.put(path, write, f"nobody can look back at attempt {attempt}")


def _write(path: Path, note: LoggedAttempt, roster: Roster) -> None:
    (whole := LoggedAttempt(chips=roster.chips)).MergeFrom(note)
    make_folder(path.parent)
    write_file(path, json_format.MessageToJson(whole).encode())


def note_path(run_folder: Path, attempt: int) -> Path:
    """Where an attempt's `LoggedAttempt` is."""
    return run_folder / "logged" / f"{attempt}.json"


def _short(reason: str) -> str:
    return reason.encode(errors="replace")[:500].decode(errors="ignore")
