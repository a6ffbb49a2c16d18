"""Tells the operator, the service and replayers how the replay log stands."""

import contextlib
import logging
import threading
from pathlib import Path

from google.protobuf import json_format

from replayaudit.evidence_pb2 import LogState
from replayaudit.group.world import World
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
        #: The last attempt whose note was tried, and what writes one again.
        self._tried, self._thread = self._noted[0], threading.Thread()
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

    def settle(self) -> None:
        """Waits for a note that is on its way. The next is then written before its call returns."""
        self._tried = -1
        if self._thread.is_alive():
            self._thread.join()

    def _note(self, note: LoggedAttempt) -> None:
        """Nobody can look back at an attempt without its note, so a failed one is tried again.

        Training waits only for an attempt's first try, since storage may take long to fail.
        """
        world, lineage = self._world, self._world.lineage
        world.spool.log_state = note.state
        now = lineage.attempt, note.state.reason + note.state.size
        if world.rank or now == self._noted:
            return
        if is_first := self._tried != lineage.attempt:
            self.settle()
        elif self._thread.is_alive():
            return
        self._tried = lineage.attempt
        # Repairs may have begun several attempts since.
        attempts = [each.attempt for each in lineage.ancestors if each.attempt > self._noted[0]]
        note.chips.extend(world.roster.chips)
        work = note, [*attempts, lineage.attempt], now
        if is_first:
            self._write(*work)
        else:
            self._thread = threading.Thread(None, self._write, "replayaudit log", work, daemon=True)
            self._thread.start()

    def _write(self, note: LoggedAttempt, attempts: list[int], now: tuple[int, str]) -> None:
        with contextlib.suppress(OSError):
            for attempt in attempts:
                make_folder((path := note_path(self._world.folder.path, attempt)).parent)
                write_file(path, json_format.MessageToJson(note).encode())
            self._noted = now


def note_path(run_folder: Path, attempt: int) -> Path:
    """Where an attempt's `LoggedAttempt` is."""
    return run_folder / "logged" / f"{attempt}.json"


def _short(reason: str) -> str:
    return reason.encode(errors="replace")[:500].decode(errors="ignore")
