"""The run's folder, on storage that every host sees. It holds what must outlive the workers."""

import contextlib
import logging
import os
import re
import shutil
from collections.abc import Sequence
from pathlib import Path
from urllib.parse import quote

from google.protobuf.message import DecodeError

from replayaudit.checkpoint import read_lineage
from replayaudit.digest import digest
from replayaudit.evidence_pb2 import Claim, Feedback, Grade, Hearing, Link
from replayaudit.files import write_file

MAX_OPEN_CLAIMS = 1024

log = logging.getLogger("replayaudit")


class RunFolder:
    def __init__(self, path: Path | str) -> None:
        self.path = Path(path).absolute()
        self._attempts, self._open = self.path / "attempts", self.path / "open-claims"
        self._spools = self.path / "spools"
        for each in (self._attempts, self._open, self._spools):
            each.mkdir(parents=True, exist_ok=True)

    def key(self) -> bytes:
        """The run's random key, made by whoever asks first. Checks and samples come from it."""
        path = self.path / "key"
        if not path.exists():
            with contextlib.suppress(FileExistsError):
                write_file(path, os.urandom(16), replace=False)
        return path.read_bytes()

    def new_attempt(self, data_order: str = "") -> int:
        """A number that no attempt of this run has had, however often the job has died."""
        attempt = max(self._taken(), default=0) + 1
        try:
            write_file(self._attempts / str(attempt), data_order.encode(), replace=False)
        except FileExistsError:
            return self.new_attempt(data_order)
        return attempt

    def data_order(self, attempt: int) -> str:
        return (self._attempts / str(attempt)).read_text()

    def data_orders(self, first_attempt: int) -> set[str]:
        return {self.data_order(attempt) for attempt in self._taken() if attempt >= first_attempt}

    def keep_open(self, claim: Claim) -> None:
        """Saves a disputed claim, so that its case can be heard even if the whole job dies now."""
        try:
            write_file(self._claim_path(claim), claim.SerializeToString())
        except OSError as error:
            log.warning("this case cannot be reopened after a crash: %s", error)

    def close_claim(self, claim: Claim) -> None:
        for path in self.tape_path(claim), self._claim_path(claim):
            with contextlib.suppress(OSError):
                path.unlink()

    def tape_path(self, claim: Claim) -> Path:
        """Where a PyTorch job may keep the work that an open claim is about."""
        return self._claim_path(claim).with_suffix(".tape")

    def open_claims(self) -> list[Claim]:
        claims = []
        for path in sorted(self._open.glob("*.claim"), reverse=True)[:MAX_OPEN_CLAIMS]:
            with contextlib.suppress(OSError, DecodeError):
                claim = Claim.FromString(path.read_bytes())
                if self._claim_path(claim) == path:  # the name is a digest, so rot shows
                    claims.append(claim)
        return claims

    def overflow_spool(self, host: str) -> Path:
        """Where a host's evidence goes when its own spool is full."""
        return self._spools / quote(host, safe="")

    def keep_accused_links(self, links: Sequence[Link]) -> None:
        """Saves them, so that a link's second fault names a chip even after a restart."""
        body = Hearing(links=links).SerializeToString()
        try:
            write_file(self.path / "accused-links", digest(body) + body)
        except OSError as error:
            log.warning("a restart will forget which links are accused: %s", error)

    def accused_links(self) -> list[Link]:
        """None if the file is damaged, which costs one more fault before a naming."""
        with contextlib.suppress(OSError):
            raw = (self.path / "accused-links").read_bytes()
            if raw[:16] == digest(raw[16:]):
                return list(Hearing.FromString(raw[16:]).links)
        return []

    def checkpoint_path(self, attempt: int, step: int) -> Path:
        return self.path / f"attempt-{attempt}-step-{step}"

    def checkpoints(self) -> list[tuple[int, int]]:
        """The attempt and step of each, oldest first."""
        names = (re.fullmatch(r"attempt-(\d+)-step-(\d+)", name) for name in os.listdir(self.path))
        return sorted((int(name[1]), int(name[2])) for name in names if name)

    def prune(self, keep: int, feedback: Feedback | None) -> None:
        """Deletes all but the newest `keep` checkpoints, sparing any that may be the resume point.

        Those are the pinned ones, and all newer ones whose certificate may be on its way. So old
        feedback only spares more. A pinned one may be lost before the feedback says so, so the two
        newest that are not tainted stay too. With no feedback at all the job is blind.
        """
        points = self.checkpoints()
        doomed = points[:-keep]
        if feedback is not None:
            untainted = [p for p in points if not _is_tainted(self.checkpoint_path(*p))]
            spared = {*untainted[-2:], *(p for p in untainted if not self._outdated(p, feedback))}
            spared |= {p for p in points if str(self.checkpoint_path(*p)) in feedback.pinned}
            doomed = [point for point in doomed if point not in spared]
        for point in doomed:
            shutil.rmtree(self.checkpoint_path(*point), ignore_errors=True)

    def _taken(self) -> list[int]:
        return [int(name) for name in os.listdir(self._attempts) if name.isdigit()]

    def _outdated(self, point: tuple[int, int], feedback: Feedback) -> bool:
        about_this_folder = any(Path(each).parent == self.path for each in feedback.pinned)
        return about_this_folder and point < (feedback.certified.attempt, feedback.certified.step)

    def _claim_path(self, claim: Claim) -> Path:
        name = digest(claim.SerializeToString(deterministic=True)).hex()
        return self._open / f"{claim.work.attempt:08d}-{name}.claim"


def _is_tainted(path: Path) -> bool:
    try:
        return read_lineage(path).grade == Grade.tainted
    except ValueError:
        return False
