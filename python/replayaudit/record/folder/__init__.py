"""The run's folder. It holds all that must outlast a job.

tests/folders/README.md specifies its files. Each module here has one subject of `RunFolder`.
A method that cannot read what it needs raises OSError, unless it says what it assumes instead.
"""

import contextlib
import json
import logging
import re
from pathlib import Path
from urllib.parse import quote

from replayaudit.evidence_pb2 import Lineage
from replayaudit.record.files import is_there, read_checked, same_place, write_checked, write_file
from replayaudit.record.folder.attempts import written_on_one_host
from replayaudit.record.folder.doubts import Doubts
from replayaudit.record.folder.identity import where_saved
from replayaudit.record.folder.lineages import (
    MAX_ORIGINS,
    add_origins,
    led_to,
    origins_in,
    split_ids,
)
from replayaudit.record.folder.retention import Retention
from replayaudit.record.folder.services import Services

__all__ = [
    "MAX_ORIGINS",
    "RunFolder",
    "add_origins",
    "led_to",
    "origins_in",
    "split_ids",
    "where_saved",
    "written_on_one_host",
]

log = logging.getLogger("replayaudit")


class RunFolder(Retention, Doubts, Services):
    """The run's shared folder.

    A trainer needs it only for `key`, from which its self-check draws its own keys, and for
    `secret`. The audit uses the other methods.

    Args:
        path: `Settings.folder`. It is created if it does not exist.
        opens: If False, that is left to `open`.
    """

    def note_end(self, group: bytes, why: bytes) -> None:
        """Tells the ranks that have lost touch with a group that it has ended."""
        try:
            if not self.end_of(group):
                write_checked(self.path / "ended", group + why)
        except OSError as error:
            log.warning("some ranks may not learn that the job has ended: %s", error)

    def end_of(self, group: bytes) -> bytes:
        """What `note_end` was given for this group, or b"" if that is not known yet."""
        with contextlib.suppress(OSError):  # The caller goes on waiting, and asks again.
            if (noted := read_checked(self.path / "ended", if_damaged=b"")).startswith(group):
                return noted.removeprefix(group)
        return b""

    def note_training(self, attempt: int) -> None:
        """Lets the service see that a run goes on, even if none of its evidence gets through."""
        with contextlib.suppress(OSError):
            write_file(self.path / "training", str(attempt).encode(), sync=False)

    def note_reported(self, lineage: Lineage) -> None:
        """Tells internal/client that a service which lacks this checkpoint has lost something."""
        with contextlib.suppress(OSError):
            if self.can_be_certified(lineage):
                write_file(self.path / "reported", b"%d %d" % (lineage.attempt, lineage.step))

    def saves_in(self) -> set[str] | None:
        """What `note_saves_in` last noted, if anything."""
        noted = read_checked(self.path / "saves-in")
        return set(json.loads(noted)) if noted else None

    def note_saves_in(self, places: set[str]) -> None:
        write_checked(self.path / "saves-in", json.dumps(sorted(places)).encode())

    def overflow_spool(self, host: str) -> Path:
        """Where a host's evidence goes when its own spool is full."""
        return self._spools / quote(host, safe="")

    def has_replaced(self, path: Path) -> bool:
        """Whether a checkpoint of this folder is gone, and a later attempt has written one."""
        name = re.fullmatch(r"attempt-(\d+)-step-\d+", path.name)
        if not name or is_there(path) or not same_place(path.parent, self.path):
            return False
        return any(attempt > int(name[1]) for attempt, _ in self.checkpoints())
