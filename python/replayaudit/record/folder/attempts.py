"""The folder's record of a run's attempts and launches: their numbers, chips and services."""

import contextlib
import logging
import os
import re
import time
from collections.abc import Iterable
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass
from pathlib import Path

from replayaudit.evidence_pb2 import (
    Lineage,
    Point,
)
from replayaudit.record.checkpoint import (
    read_lineage,
    read_manifest,
)
from replayaudit.record.files import (
    files_in,
    is_file,
    is_there,
    make_folder,
    read_checked,
    read_file,
    stat_of,
    write_checked,
    write_file,
)
from replayaudit.record.folder.lineages import CHIP_ID_BYTES, attempts_of, split_ids
from replayaudit.record.upkeep import Upkeep

_UNKNOWN_SERVICE = "?"
_READERS = 32
#: The start of 2026. No run begins more than one attempt a second for long, so the seconds since
#: then are a number that none has reached.
CLOCK_ATTEMPTS_FROM_S = 1_767_225_600

log = logging.getLogger("replayaudit")


@dataclass(frozen=True, slots=True)
class Launch:
    """One start of the job on a set of chips. It lasts until the next one's `first_attempt`."""

    first_attempt: int
    serials: bytes  #: each between two NULs; empty if the record is lost
    last_passed_sample: tuple[int, int]  #: its attempt and step; (0, 0) if none is known

    def may_have_had(self, serial: str) -> bool:
        return not self.serials or f"\0{serial}\0".encode() in self.serials

    def had_processors_of(self, serial: str) -> bool:
        """For a CPU worker, whose serial has its local rank: whether any ran on the same host."""
        worker = re.fullmatch(r"(.+/cpu)\d+", serial)
        return worker is not None and f"\0{worker[1]}".encode() in self.serials


class Attempts:
    def __init__(self, path: Path | str, opens: bool = True) -> None:
        self.path = Path(path).resolve()
        self._attempts, self._open = self.path / "attempts", self.path / "open-claims"
        self._spools, self._launches = self.path / "spools", self.path / "launches"
        if opens:
            self.open()
        self._shared_service, self._plain, self._history = "", False, ""
        self._trained_since = 0
        self.upkeep = Upkeep(self.path)

    def new_attempt(self, data_order: str = "", after: int = 0, confirmed: bool = False) -> int:
        """Reserves and returns a number that no attempt of this run has had.

        It is also greater than `after`, the newest attempt known from elsewhere, since the folder
        may be new or restored from a backup. What came after a backup may be known nowhere within
        reach, so the first attempt in a copy of the folder takes its number from the clock. A
        folder that was rolled back in place looks as it did, so the clock is also used unless the
        caller has `confirmed` that nothing is newer than `after` and the folder.
        """
        stamp, taken = self._attempts / "stamp", self._taken()
        if (noted := read_checked(stamp, if_damaged=b"another")) not in (b"", self._stamp(taken)):
            after = max(after, _clock())
            log.warning("%s is a copy, or was restored: its attempts skip ahead", self.path)
        elif not confirmed and taken:
            after = max(after, _clock())
            log.warning("nobody can confirm that %s is current: its attempts skip ahead", self.path)
        attempt = max([after, *taken, *(each for each, _ in self.checkpoints())]) + 1
        try:
            write_file(self._attempts / str(attempt), data_order.encode(), replace=False)
        except FileExistsError:
            return self.new_attempt(data_order, after, confirmed=True)
        self.upkeep.watch(self._attempts / str(attempt))
        if self._shared_service:  # internal/notes reads this too.
            write_file(self._attempts / f"{attempt}.shared", self._shared_service.encode())
        self.note_ledger(attempt, self._history)
        self._history = ""  # It may have changed by the next attempt.
        if self._plain:
            write_file(self._attempts / f"{attempt}.plain", b"", sync=False)
        if noted != (now := self._stamp(taken or self._taken())):
            write_checked(stamp, now)
        return attempt

    def began_s(self, attempt: int) -> float:
        """When an attempt began, or 0 if that was not in this folder."""
        try:
            return stat_of(self._attempts / str(attempt)).modified_s
        except FileNotFoundError:
            return 0.0

    def has_begun(self) -> bool:
        with os.scandir(self._attempts) as entries:  # A long run has thousands.
            return any(each.name.isdigit() for each in entries)

    def note_one_host(self, attempt: int) -> None:
        """Records that an attempt runs on one host, which can earn no more than `screened`."""
        if not self._had_one_host(attempt):
            write_checked(self._attempts / f"{attempt}.one-host", b"%f" % time.time())

    def always_on_one_host(self) -> bool:
        """Once a run has had several hosts, the service ignores any later job on just one."""
        return all(map(self._had_one_host, self._taken()))

    def note_launch(self, first_attempt: int, serials: Iterable[str], ids: bytes = b"") -> None:
        """`ids` are as in the `Launch` that the service is sent."""
        write_checked(self._launches / f"{first_attempt}.ids", ids)
        write_checked(self._launches / f"{first_attempt}.chips", joined(serials))

    def note_newest_launch(self, attempt: int, resumed: Lineage) -> None:
        """Tells `resume` which training goes on, until a checkpoint of this launch shows that."""
        first = min(attempts_of(resumed)) or attempt
        write_file(self._launches / "newest", b"%d %d" % (attempt, first))

    def note_trained(self, first_attempt: int, lineage: Lineage) -> None:
        """Makes a launch the successor of earlier ones, once it has done a step of its own."""
        loaded = max((p.step for p in lineage.ancestors if p.attempt < first_attempt), default=0)
        if self._trained_since < first_attempt and lineage.step > loaded:
            with contextlib.suppress(OSError):  # The next call tries again.
                if self._newest_that_trained()[0] < first_attempt:
                    noted = first_attempt, min(attempts_of(lineage))
                    write_file(self._launches / "trained", b"%d %d" % noted, sync=False)
                self._trained_since = first_attempt

    def has_successor(self, attempt: int, lineage: Lineage) -> bool:
        """Whether a launch that began after an attempt has gone on with the same training."""
        newest, first = self._newest_that_trained()
        return attempt < newest and first == min(attempts_of(lineage))

    def _newest_that_trained(self) -> tuple[int, int]:
        try:
            attempt, first = map(int, read_file(self._launches / "trained").split())
        except (OSError, ValueError):  # A job may outlast its storage.
            return 0, 0
        return attempt, first

    def note_shared_service(
        self, addresses: str = _UNKNOWN_SERVICE, plain: bool = False, history: str = ""
    ) -> None:
        """Such a service may hold doubts that the folder lacks. internal/notes reads this.

        `history` is that of its ledger, if it has just said so.
        """
        if not is_file(note := self._launches / "shared-service"):
            write_file(note, b"")
        self._shared_service, self._plain, self._history = addresses, plain, history

    def note_ledger(self, attempt: int, history: str) -> None:
        """Notes which ledger hears of an attempt, since no other can answer for its checkpoints."""
        with contextlib.suppress(OSError):  # The next checkpoint tries again, and so do agents.
            if history.isalnum() and is_file(self._attempts / f"{attempt}.shared"):
                (self._attempts / f"{attempt}.ledger-{history}").touch()

    def had_plain_service(self, attempt: int) -> bool:
        """Whether an attempt's shared service is known to have had no TLS."""
        return is_file(self._attempts / f"{attempt}.plain")

    def service_of(self, attempt: int) -> str:
        """The addresses of an attempt's service, this folder for the run's own, or else ""."""
        if is_file(note := self._attempts / f"{attempt}.shared"):
            return read_file(note).decode(errors="replace").removeprefix(_UNKNOWN_SERVICE)
        return str(self.path) if self.had_other_service(attempt, shared=True) else ""

    def had_other_service(self, attempt: int, shared: bool) -> bool:
        """Whether an attempt had the run's own service, if this one is `shared`, or the reverse."""
        had_shared = is_file(self._attempts / f"{attempt}.shared")
        return had_shared != shared and self.has_own_service()

    def has_own_service(self) -> bool:
        """Whether a job has started one here."""
        return is_there(self.path / "service" / "spools")

    def chip_ids(self, attempts: Iterable[int]) -> bytes:
        """The chips of the launches that had these attempts."""
        known = self._first_attempts()
        firsts = {max((n for n in known if n <= attempt), default=0) for attempt in attempts}
        ids = (split_ids(read_checked(self._launches / f"{first}.ids")) for first in firsts)
        return b"".join(sorted(set().union(*ids)))

    def host_count(self, attempt: int) -> int:
        """How many hosts the launch of an attempt had, or 0 if that is not known."""
        return len({chip[CHIP_ID_BYTES // 2 :] for chip in split_ids(self.chip_ids([attempt]))})

    def note_passed_sample(self, first_attempt: int, sample: Point) -> None:
        """Without this record, a failed sample only withdraws more checkpoints."""
        write_checked(self._launches / f"{first_attempt}.sample", sample.SerializeToString())

    def launches(self, last_attempt: int, passed: Point) -> list[Launch]:
        """The launches up to an attempt, oldest first. `passed` counts even without its record.

        If they cannot be read, any chip may have been there from the start, and passed no sample.
        """

        def read(first: int, following: int) -> Launch:
            serials = read_checked(self._launches / f"{first}.chips", if_damaged=b"")
            sample = read_checked(self._launches / f"{first}.sample", if_damaged=b"")
            noted = Point.FromString(sample)
            own = [p for p in (noted, passed) if serials and first <= p.attempt < following]
            return Launch(first, serials, max(((p.attempt, p.step) for p in own), default=(0, 0)))

        try:
            firsts = sorted({1, *self._first_attempts()})
            with ThreadPoolExecutor(_READERS) as readers:  # A long run has thousands.
                each = readers.map if len(firsts) > _READERS else map
                launches = list(each(read, firsts, [*firsts[1:], last_attempt + 1]))
        except OSError as error:
            log.warning("cannot tell when a chip joined, so all steps count as its: %s", error)
            launches = [Launch(1, b"", (0, 0))]
        return [launch for launch in launches if launch.first_attempt <= last_attempt]

    def data_order(self, attempt: int) -> str:
        return read_file(self._attempts / str(attempt)).decode()

    def data_orders(self, first_attempt: int) -> set[str]:
        return {self.data_order(attempt) for attempt in self._taken() if attempt >= first_attempt}

    def checkpoint_path(self, attempt: int, step: int) -> Path:
        return self.path / f"attempt-{attempt}-step-{step}"

    def checkpoints(self) -> list[tuple[int, int]]:
        """The attempt and step of each, oldest first."""
        names = (re.fullmatch(r"attempt-(\d+)-step-(\d+)", name) for name in os.listdir(self.path))
        return sorted((int(name[1]), int(name[2])) for name in names if name)

    def open(self) -> None:
        """Makes the folders, and has this host look afresh. One process of each host must."""
        there: list[str] = []
        # NFS remembers for up to a minute that a note was absent, unless its folder is opened.
        with contextlib.suppress(OSError):
            there = os.listdir(self.path)
        for each in (self._attempts, self._open, self._spools, self._launches):
            if each.name not in there:  # Thousands of ranks would queue for the folder's lock.
                make_folder(each, parents=True)

    def _unheard_by_a_shared_service(self) -> set[int]:
        """The attempts that had the run's own service, if the newest has a shared one."""
        if not self.has_own_service():
            return set()
        taken = self._taken()
        if not self.had_other_service(max(taken, default=0), shared=False):
            return set()
        return {each for each in taken if self.had_other_service(each, shared=True)}

    def _had_one_host(self, attempt: int) -> bool:
        return is_file(self._attempts / f"{attempt}.one-host")

    def _stamp(self, taken: list[int]) -> bytes:
        """When the first attempt's file came to be here. No copy can keep that time."""
        return stat_of(self._attempts / str(min(taken))).stamp.encode() if taken else b""

    def _taken(self) -> list[int]:
        return [int(name) for name in os.listdir(self._attempts) if name.isdigit()]

    def _first_attempts(self, note: str = "chips") -> set[int]:
        """Those of the launches that have such a note."""
        return {int(path.stem) for path in files_in(self._launches, f"*.{note}")}


def written_on_one_host(path: Path) -> bool:
    """An earlier release's manifest does not say, but the folder that it lies in does."""
    noted = path.parent / "attempts" / f"{read_lineage(path).attempt}.one-host"
    return bool(read_manifest(path).get("hosts", 1 if is_file(noted) else 0) == 1)


def _clock() -> int:
    """Waits a second first, so that no two calls in turn return the same number.

    However wrong the clock is, the number leaves room for later attempts in a claim's 32 bits.
    """
    time.sleep(1)
    return (int(time.time()) - CLOCK_ATTEMPTS_FROM_S) % 2**31


def joined(serials: Iterable[str]) -> bytes:
    return "\0".join(["", *serials, ""]).encode()
