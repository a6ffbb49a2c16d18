"""Tells the operator, the service and replayers how the replay log stands."""

import contextlib
import logging
from pathlib import Path

from google.protobuf import json_format

from replayaudit.evidence_pb2 import LogState
from replayaudit.group.world import World
from replayaudit.record.files import write_file
from replayaudit.replayer_pb2 import LoggedAttempt
from replayaudit.torch.history.log_writer import LogWriter

TURNED_OFF = "the setting replay_log turns it off"
_ELSEWHERE = "another rank's part has gaps, or its copy is behind; that rank's output says why"

log = logging.getLogger("replayaudit")


class LogNotes:
    """Make it as the launch's first step begins. Call `on` or `off` after each gradient."""

    def __init__(self, world: World) -> None:
        self._world = world
        #: The reason that was last printed, and the attempt and reason that were last noted.
        self._said: str | None = None
        self._noted: tuple[int, str | None] = world.lineage.attempt - 1, None

    def off(self, reason: str) -> None:
        if self._world.rank == 0 and self._said not in (None, reason):  # or the first line says it
            log.warning("replayaudit: the replay log is off: %s", reason)
        self._said = reason
        self._note(LoggedAttempt(state=LogState(reason=_short(reason))))

    def on(self, where: LoggedAttempt, writer: LogWriter, ranks_with_gaps: int) -> None:
        """`where` has all that never changes, but for the chips."""
        world, problem = self._world, writer.problem()
        if problem and problem != self._said:
            log.warning("replayaudit: %s's replay log: %s", world.chip.name, problem)
        self._said, reason = problem, _short(problem or _ELSEWHERE * bool(ranks_with_gaps))
        note = LoggedAttempt(state=LogState(on=True, reason=reason, oldest_step=writer.oldest_step))
        note.MergeFrom(where)
        self._note(note)

    def _note(self, note: LoggedAttempt) -> None:
        """Nobody can look back at an attempt without its note, so a failed one is tried again."""
        world, lineage = self._world, self._world.lineage
        world.spool.log_state = note.state
        if world.rank or (now := (lineage.attempt, note.state.reason)) == self._noted:
            return
        # Repairs may have begun several attempts since.
        attempts = [each.attempt for each in lineage.ancestors if each.attempt > self._noted[0]]
        note.chips.extend(world.roster.chips)
        with contextlib.suppress(OSError):
            for attempt in *attempts, lineage.attempt:
                (path := note_path(world.folder.path, attempt)).parent.mkdir(exist_ok=True)
                write_file(path, json_format.MessageToJson(note).encode())
            self._noted = now


def note_path(run_folder: Path, attempt: int) -> Path:
    """Where an attempt's `LoggedAttempt` is."""
    return run_folder / "logged" / f"{attempt}.json"


def _short(reason: str) -> str:
    return reason.encode(errors="replace")[:500].decode(errors="ignore")
