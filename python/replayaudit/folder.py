"""The run's folder, on storage that every host sees. It holds what must outlive the workers."""

import contextlib
import logging
import os
import re
import shutil
from pathlib import Path

from google.protobuf.message import DecodeError

from replayaudit.checkpoint import read_lineage
from replayaudit.digest import digest
from replayaudit.evidence_pb2 import Claim, Feedback, Grade
from replayaudit.files import write_file

MAX_OPEN_CLAIMS = 1024

log = logging.getLogger("replayaudit")


class RunFolder:
    def __init__(self, path: Path | str) -> None:
        self.path = Path(path).absolute()
        self._attempts, self._open = self.path / "attempts", self.path / "open-claims"
        for each in (self._attempts, self._open):
            each.mkdir(parents=True, exist_ok=True)

    def key(self) -> bytes:
        """The run's random key, made by whoever asks first. Checks and samples come from it."""
        path = self.path / "key"
        if not path.exists():
            with contextlib.suppress(FileExistsError):
                write_file(path, os.urandom(16), replace=False)
        return path.read_bytes()

    def new_attempt(self) -> int:
        """A number that no attempt of this run has had, however often the job has died."""
        taken = (int(name) for name in os.listdir(self._attempts) if name.isdigit())
        attempt = max(taken, default=0) + 1
        try:
            write_file(self._attempts / str(attempt), replace=False)
        except FileExistsError:
            return self.new_attempt()
        return attempt

    def keep_open(self, claim: Claim) -> None:
        """Saves a disputed claim, so that its case can be heard even if the whole job dies now."""
        try:
            write_file(self._claim_path(claim), claim.SerializeToString())
        except OSError as error:
            log.warning("this case cannot be reopened after a crash: %s", error)

    def close_claim(self, claim: Claim) -> None:
        with contextlib.suppress(OSError):
            self._claim_path(claim).unlink()

    def open_claims(self) -> list[Claim]:
        claims = []
        for path in sorted(self._open.glob("*.claim"), reverse=True)[:MAX_OPEN_CLAIMS]:
            with contextlib.suppress(OSError, DecodeError):
                claim = Claim.FromString(path.read_bytes())
                if self._claim_path(claim) == path:  # the name is a digest, so rot shows
                    claims.append(claim)
        return claims

    def checkpoint_path(self, attempt: int, step: int) -> Path:
        return self.path / f"attempt-{attempt}-step-{step}"

    def prune(self, keep: int, feedback: Feedback | None) -> None:
        """Deletes all but the newest `keep` checkpoints, sparing any that may be the resume point.

        Those are the pinned ones, and all newer ones whose certificate may be on its way. So old
        feedback only spares more. With no feedback at all the job is blind, and spares none.
        """
        names = (re.fullmatch(r"attempt-(\d+)-step-(\d+)", name) for name in os.listdir(self.path))
        points = sorted((int(name[1]), int(name[2])) for name in names if name)
        for point in points[:-keep]:
            path = self.checkpoint_path(*point)
            if feedback is None or not self._may_be_needed(path, point, feedback):
                shutil.rmtree(path, ignore_errors=True)

    def _may_be_needed(self, path: Path, point: tuple[int, int], feedback: Feedback) -> bool:
        pinned = [Path(each) for each in feedback.pinned]
        about_this_folder = any(each.parent == self.path for each in pinned)
        if path in pinned:
            return True
        if about_this_folder and point < (feedback.certified.attempt, feedback.certified.step):
            return False
        try:
            return read_lineage(path).grade != Grade.tainted
        except ValueError:
            return True

    def _claim_path(self, claim: Claim) -> Path:
        name = digest(claim.SerializeToString(deterministic=True)).hex()
        return self._open / f"{claim.work.attempt:08d}-{name}.claim"
