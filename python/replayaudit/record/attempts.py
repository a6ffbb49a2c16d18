"""Numbers a run's attempts, and remembers how each was run.

attempts/                 one file for each attempt, so that no number is used twice
launches/shared-service   is there if any start had a service that was not the run's own
"""

import contextlib
import logging
import time
from pathlib import Path

from replayaudit.record.files import read_checked, write_checked, write_file

#: The start of 2026. No run begins more than one attempt a second for long, so the seconds since
#: then are a number that none has reached.
CLOCK_ATTEMPTS_FROM_S = 1_767_225_600

log = logging.getLogger("replayaudit")


class Attempts:
    """The part of a `RunFolder` that holds those files."""

    path: Path
    _attempts: Path
    _launches: Path
    _has_shared_service = False

    def new_attempt(self, data_order: str = "", after: int = 0, confirmed: bool = False) -> int:
        """Reserves and returns a number that no attempt of this run has had.

        It is also greater than `after`, the newest attempt known from elsewhere, since the folder
        may be new or restored from a backup. What came after a backup may be known nowhere within
        reach, so the first attempt in a copy of the folder takes its number from the clock. A
        folder that was rolled back in place looks as it did, so the clock is also used unless the
        caller has `confirmed` that nothing is newer than `after` and the folder.
        """
        stamp = self._attempts / "stamp"
        if (noted := read_checked(stamp)) not in (b"", self._stamp()):
            after = max(after, _clock())
            log.warning("%s is a copy, or was restored: its attempts skip ahead", self.path)
        elif not confirmed and self.has_begun():
            after = max(after, _clock())
            log.warning("nobody can confirm that %s is current: its attempts skip ahead", self.path)
        attempt = max([after, *self._taken()]) + 1
        try:
            write_file(self._attempts / str(attempt), data_order.encode(), replace=False)
        except FileExistsError:
            return self.new_attempt(data_order, after, confirmed=True)
        if self._has_shared_service:  # internal/outbox reads this too.
            write_file(self._attempts / f"{attempt}.shared", b"")
        if noted != self._stamp():
            write_checked(stamp, self._stamp())
        return attempt

    def has_begun(self) -> bool:
        return bool(self._taken())

    def predates(self, path: Path) -> bool:
        """Whether this is, or holds, a file that was written before the run's first attempt."""
        with contextlib.suppress(FileNotFoundError):
            firsts = [(self._attempts / str(min(taken))).stat()] if (taken := self._taken()) else []
            files = (each.stat() for each in (path, *path.glob("*")) if each.is_file())
            return not path.is_symlink() and any(
                file.st_mtime_ns < first.st_mtime_ns for file in files for first in firsts
            )
        return False

    def data_order(self, attempt: int) -> str:
        return (self._attempts / str(attempt)).read_text()

    def data_orders(self, first_attempt: int) -> set[str]:
        return {self.data_order(attempt) for attempt in self._taken() if attempt >= first_attempt}

    def note_one_host(self, attempt: int) -> None:
        """Records that an attempt runs on one host, which can earn no more than `screened`."""
        if not self._had_one_host(attempt):
            write_checked(self._attempts / f"{attempt}.one-host", b"%f" % time.time())

    def always_on_one_host(self) -> bool:
        """Once a run has had several hosts, the service ignores any later job on just one."""
        return all(map(self._had_one_host, self._taken()))

    def note_shared_service(self) -> None:
        """Such a service may hold doubts that the folder lacks. internal/outbox reads this."""
        if not (note := self._launches / "shared-service").exists():
            write_file(note, b"")
        self._has_shared_service = True

    def had_other_service(self, attempt: int, shared: bool) -> bool:
        """Whether an attempt had the run's own service, if this one is `shared`, or the reverse."""
        had_shared = (self._attempts / f"{attempt}.shared").exists()
        return had_shared != shared and (self.path / "service" / "spools").exists()

    def _unheard_by_a_shared_service(self) -> set[int]:
        """The attempts that had the run's own service, if the newest has a shared one."""
        taken = self._taken()
        if not self.had_other_service(max(taken, default=0), shared=False):
            return set()
        return {each for each in taken if self.had_other_service(each, shared=True)}

    def _had_one_host(self, attempt: int) -> bool:
        return (self._attempts / f"{attempt}.one-host").exists()

    def _stamp(self) -> bytes:
        """When the first attempt's file came to be here. No copy can keep that time."""
        taken = self._taken()
        return b"%d" % (self._attempts / str(min(taken))).stat().st_ctime_ns if taken else b""

    def _taken(self) -> list[int]:
        return [int(each.name) for each in self._attempts.iterdir() if each.name.isdigit()]


def _clock() -> int:
    """Waits a second first, so that no two calls in turn return the same number.

    However wrong the clock is, the number leaves room for later attempts in a claim's 32 bits.
    """
    time.sleep(1)
    return (int(time.time()) - CLOCK_ATTEMPTS_FROM_S) % 2**31
