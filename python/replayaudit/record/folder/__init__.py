"""The run's folder, on storage that every host sees. It holds all that must survive a restart.

attempt-A-step-S/   checkpoints
attempts/           one file for each attempt, so that no number is used twice; notes of its ledger
launches/           the chips of each start of the job, and the last sample that they passed
launches/newest     the newest start's attempt, and the first one of the training it went on with
launches/shared-service   is there if any start had a service that was not the run's own
launches/refused    the hosts of convicted chips that the service did not list, for `supervise`
begun-from/         the checkpoints and clean copies that other runs began from, which are kept
convicted           the chips that the run's inquests have convicted
repairs             the verdicts whose chips the service has said are repaired
repaired-after      for each of those chips, the last attempt before the run heard of its repair
reported            the last checkpoint that every host has reported
ended               why the job ended, if some ranks may not have heard
failed-saves/       the path of each framework's checkpoint that is incomplete or wrong
misses/             one empty file for each error that the self-check passed, which stops retention
withdrawn/          one empty file for each stretch of steps that a sample or a proof put in doubt
doubtful/           likewise for the steps of each chip that is convicted or the lone suspect
dissents/           notes from withdrawn/ that the service has heard of, kept for other runs'
pruned/             a note of each clean copy that was pruned, as other runs need its proof
refuted/            for those too, the checkpoints whose contents a verifier differs from
suspect-hosts       the hosts that were a case's lone suspect, and have not been repaired since
suspected-until     for each host that any case suspected, the last step that then has every check
repaired-suspects   the suspicions that the service has said are repaired
open-claims/        disputed claims whose cases are not yet decided
evidence/           the calls that chips were convicted for
spools/             evidence that did not fit in a host's own spool
inputs/, scripts-spool   what a verifier needs in order to start as the run did
verifying           the path of the checkpoint that `replayaudit verify` is proving
moves/              the hosts that have reported a checkpoint's move in mid-step
saves-in            the folders for a framework's checkpoints, which tell experiments apart
scheduled-as.json   the job that last got in, as its scheduler knows it, and which training it had
counted-buffers.json  the buffers that a loop's first gradient changed
first-rates.json    a loop's learning rates as its step 0 began
origin, origin.report   the checkpoint that a framework's run began from, and its certificate
inherited           the checkpoint last loaded, if another run's, and its unproved steps' chips
origins/            each such checkpoint, for later starts and for the runs that begin from this one
resumed-from        the other folder whose attempts this run's descend from
former-runs/        the runs that this folder was before it was moved, copied or renamed
refused-run.json    a copy of run.json, while the secret does not fit that
key, secret         random bytes, which are made once for the run

Each module of this package has one subject of `RunFolder`.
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
