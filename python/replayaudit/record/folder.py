"""The run's folder, on storage that every host sees. It holds all that must survive a restart.

attempt-A-step-S/   checkpoints
ended               why the job ended, if some ranks may not have heard
failed-saves/       the path of each framework's checkpoint that is incomplete or wrong
unread/             what a restart needs to certify a save that has not been read back
open-claims/        disputed claims whose cases are not yet decided
evidence/           the calls that chips were convicted for
spools/             evidence that did not fit in a host's own spool
verifying           the path of the checkpoint that `replayaudit verify` is proving
moves/              the hosts that have reported a checkpoint's move in mid-step
saves-in            the folders for a framework's checkpoints, which tell experiments apart
scheduled-as.json   the scheduler's name for the job that last got in, and its count of restarts
origin, origin.report   the checkpoint that a framework's run began from, and its certificate

The modules of its base classes list the rest.
"""

import contextlib
import json
import logging
from pathlib import Path
from urllib.parse import quote

from google.protobuf.message import DecodeError

from replayaudit.digest import digest
from replayaudit.evidence_pb2 import (
    Claim,
    Report,
    Work,
)
from replayaudit.paths import as_path
from replayaudit.record import formats
from replayaudit.record.accused import Accused
from replayaudit.record.checkpoint import read_lineage, read_manifest
from replayaudit.record.files import make_folder, read_checked, write_checked, write_file
from replayaudit.record.launches import Launches

MAX_OPEN_CLAIMS = 1024

log = logging.getLogger("replayaudit")


class RunFolder(Launches, Accused):
    """The run's shared folder.

    A trainer needs it only for `key`, from which its self-check draws its own keys, and for
    `secret`. The audit uses the other methods.

    Args:
        path: `Settings.folder`. It is created if it does not exist.
    """

    def __init__(self, path: Path | str) -> None:
        self.path = as_path(path).resolve()
        self._attempts, self._open = self.path / "attempts", self.path / "open-claims"
        self._spools, self._launches = self.path / "spools", self.path / "launches"
        for each in (self._attempts, self._open, self._spools, self._launches):
            make_folder(each)
        #: False for a verifier, which must leave no case for a restart to reopen.
        self.keeps_claims = True

    def note_end(self, group: bytes, why: bytes) -> None:
        """Tells the ranks that have lost touch with a group that it has ended."""
        try:
            if not self.end_of(group):
                write_checked(self.path / "ended", group + why)
        except OSError as error:
            log.warning("some ranks may not learn that the job has ended: %s", error)

    def end_of(self, group: bytes) -> bytes:
        """What `note_end` was given for this group, or b""."""
        noted = read_checked(self.path / "ended")
        return noted.removeprefix(group) if noted.startswith(group) else b""

    def note_training(self, attempt: int) -> None:
        """Lets the service see that a run goes on, even if none of its evidence gets through."""
        with contextlib.suppress(OSError):
            write_file(self.path / "training", str(attempt).encode(), sync=False)

    def origin(self) -> tuple[int, Path] | None:
        """The step and path of the unaudited checkpoint that the run began from, if it did."""
        with contextlib.suppress(FileNotFoundError, ValueError):
            step, path = (self.path / "origin").read_text().split(" ", 1)
            return int(step), as_path(path)
        return None

    def note_origin(self, step: int, path: Path | None) -> None:
        write_file(self.path / "origin", f"{step} {path}".encode())

    def saves_in(self) -> set[str] | None:
        """What `note_saves_in` last noted, if anything."""
        noted = read_checked(self.path / "saves-in")
        return set(json.loads(noted)) if noted else None

    def note_saves_in(self, places: set[str]) -> None:
        write_checked(self.path / "saves-in", json.dumps(sorted(places)).encode())

    def origin_report(self) -> Report:
        """What the service was told of the `origin`. It is empty if nothing was."""
        return Report.FromString(read_checked(self.path / "origin.report"))

    def note_origin_report(self, report: Report) -> None:
        write_checked(self.path / "origin.report", report.SerializeToString())

    def keep_open(self, claim: Claim) -> None:
        """Saves a disputed claim, so that its case can be decided even after a crash."""
        try:
            if self.keeps_claims:
                write_file(self._claim_path(claim), claim.SerializeToString())
        except OSError as error:
            log.warning("this case cannot be reopened after a crash: %s", error)

    def close_claim(self, claim: Claim) -> None:
        """Deletes what `keep_open` saved, and the evidence that goes with it."""
        for path in self.evidence_path(claim), self._claim_path(claim):
            with contextlib.suppress(OSError):
                path.unlink()

    def evidence_path(self, claim: Claim) -> Path:
        """Where a PyTorch job may keep the call that an open claim is about."""
        return self._claim_path(claim).with_suffix(".call")

    def convicted_call_path(self, work: Work) -> Path:
        """Where a PyTorch job keeps a call that a chip was convicted for. `export` looks there."""
        return self.path / "evidence" / f"{work.attempt}-{work.step}-{work.inputs}.call"

    def open_claims(self) -> list[Claim]:
        claims = []
        for path in sorted(self._open.glob("*.claim"), reverse=True)[:MAX_OPEN_CLAIMS]:
            with contextlib.suppress(OSError, DecodeError):
                claim = Claim.FromString(path.read_bytes())
                if self._claim_path(claim) == path:  # The name is a digest of the contents.
                    claims.append(claim)
        return claims

    def overflow_spool(self, host: str) -> Path:
        """Where a host's evidence goes when its own spool is full."""
        return self._spools / quote(host, safe="")

    def _claim_path(self, claim: Claim) -> Path:
        """A claim of another format has another name, and so is never reopened."""
        name = digest(formats.CLAIMS, claim.SerializeToString(deterministic=True)).hex()
        return self._open / f"{claim.work.attempt:08d}-{name}.claim"


def written_on_one_host(path: Path) -> bool:
    """An earlier release's manifest does not say, but the folder that it lies in does."""
    noted = path.parent / "attempts" / f"{read_lineage(path).attempt}.one-host"
    return bool(read_manifest(path).get("hosts", 1 if noted.exists() else 0) == 1)


def where_saved(path: Path) -> Path:
    """Follows links to a checkpoint. For one that has left its run's folder, it stops there."""
    target, way = path.resolve(), [path]
    while way[-1].is_symlink() and len(way) <= 40:  # as many as Linux follows
        way.append(way[-1].parent / way[-1].readlink())
    if not (target.parent / "run.json").exists():
        for link in reversed(way[:-1]):
            if link.name.startswith("attempt-") and (link.parent / "run.json").exists():
                return link.parent.resolve() / link.name
    return target
