"""Remembers the chips of each start of the job, and the other runs' work that it went on from.

launches/         the chips of each start of the job, and the last sample that they passed
launches/newest   the newest start's attempt, its training's first, and where it resumed
begun-from/       the name of each clean copy that another run began from, which is never pruned
inherited         the checkpoint last loaded, if another run's, and its unproved steps' chips
origins/          each such checkpoint, for later starts and for the runs that begin from this one
"""

import contextlib
import itertools
import logging
import os
import re
from collections.abc import Iterable
from dataclasses import dataclass
from pathlib import Path

from google.protobuf.message import DecodeError

from replayaudit.digest import digest
from replayaudit.evidence_pb2 import (
    Grade,
    Lineage,
    Origin,
    Point,
)
from replayaudit.evidence_pb2 import Launch as Inherited
from replayaudit.record.accused import joined
from replayaudit.record.files import read_checked, same_place, write_checked, write_file
from replayaudit.record.identity import Identity
from replayaudit.record.lineage import attempts_of, led_to, split_ids
from replayaudit.store import StoreReadError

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


class Launches(Identity):
    """The part of a `RunFolder` that holds those files."""

    def last_launch(self) -> int:
        """The first attempt of the newest launch, or 0."""
        return max((int(path.stem) for path in self._launches.glob("*.chips")), default=0)

    def note_launch(self, first_attempt: int, serials: Iterable[str], ids: bytes = b"") -> None:
        """`ids` are as in the `Launch` that the service is sent."""
        write_checked(self._launches / f"{first_attempt}.ids", ids)
        write_checked(self._launches / f"{first_attempt}.chips", joined(serials))

    def note_newest_launch(self, attempt: int, resumed: Lineage) -> None:
        """Tells `resume` which training goes on, until a checkpoint of this launch shows that."""
        first = min(attempts_of(resumed)) or attempt
        note = b"%d %d %d %d" % (attempt, first, resumed.attempt, resumed.step)
        write_file(self._launches / "newest", note)

    def note_passed_sample(self, first_attempt: int, sample: Point) -> None:
        """Without this record, a failed sample only withdraws more checkpoints."""
        with contextlib.suppress(OSError):
            write_checked(self._launches / f"{first_attempt}.sample", sample.SerializeToString())

    def launches(self, last_attempt: int, passed: Point) -> list[Launch]:
        """The launches up to an attempt, oldest first. `passed` counts even without its record."""
        try:
            return self._read_launches(last_attempt, passed)
        except StoreReadError:  # A case must not wait for the store. This only widens its doubt.
            return [Launch(1, b"", (0, 0))]

    def _read_launches(self, last_attempt: int, passed: Point) -> list[Launch]:
        firsts = sorted({1, *(int(path.stem) for path in self._launches.glob("*.chips"))})
        launches = []
        for first, following in zip(firsts, [*firsts[1:], last_attempt + 1], strict=True):
            serials = read_checked(self._launches / f"{first}.chips")
            noted = Point.FromString(read_checked(self._launches / f"{first}.sample"))
            own = [p for p in (noted, passed) if serials and first <= p.attempt < following]
            last = max(((p.attempt, p.step) for p in own), default=(0, 0))
            launches.append(Launch(first, serials, last))
        return [launch for launch in launches if launch.first_attempt <= last_attempt]

    def chip_ids(self, attempts: Iterable[int]) -> bytes:
        """The chips of the launches that had these attempts."""
        known = [int(path.stem) for path in self._launches.glob("*.chips")]
        firsts = {max((n for n in known if n <= attempt), default=0) for attempt in attempts}
        ids = (split_ids(read_checked(self._launches / f"{first}.ids")) for first in firsts)
        return b"".join(sorted(set().union(*ids)))

    def start_on_one_host(self, lineage: Lineage, *, shared: bool = False) -> Inherited | None:
        """The newest attempts that led to an unproved state, if each had one host.

        The service ignores those, unless the run had never had several. And a shared service has
        not heard of the attempts that the run had with its own. `shared` says that the job which
        asks has one, though this run may never have had.
        """
        attempts = [lineage.attempt, *(each.attempt for each in reversed(lineage.ancestors))]
        own = self._unheard_by_a_shared_service()
        if shared:
            own = {each for each in self._taken() if self.had_other_service(each, shared)}
        alone = list(itertools.takewhile(lambda n: n in own or self._had_one_host(n), attempts))
        if not (alone and lineage.step and lineage.grade != Grade.clean):
            return None
        before = (each for each in self._taken() if each < alone[0])
        if own.isdisjoint(alone) and all(map(self._had_one_host, before)):
            return None
        starts = [self._start_of(attempt) for attempt in reversed(alone)]
        return Inherited(  # An older service heeds only the sum of the starts.
            first_attempt=alone[-1],
            chips=self.chip_ids(alone),
            began_s=starts[0].began_s,
            starts=starts if len(starts) > 1 else (),
        )

    def _start_of(self, attempt: int) -> Inherited:
        noted = self._attempts / f"{attempt}.one-host"
        dated = noted if noted.exists() else self._attempts / str(attempt)
        began_s = float(read_checked(noted) or dated.stat().st_mtime)  # Older notes are empty.
        return Inherited(first_attempt=attempt, chips=self.chip_ids([attempt]), began_s=began_s)

    def pin_clean_copy(self, path: Path) -> None:
        """Keeps `verify --follow` from deleting another run's copy, if this one begins at it.

        This run needs it for its first proof, and for a restart until it has its own checkpoints.
        """
        for copy in (path := path.resolve()), path.parent:
            is_copy = re.fullmatch(r"attempt-\d+-step-\d+-verified(-\d+)?", copy.name)
            if is_copy and (copy.parent / "run.json").exists():
                pin = copy.parent / "begun-from" / copy.name
                try:
                    if not (pin.exists() or same_place(copy.parent, self.path)):
                        pin.parent.mkdir(exist_ok=True)
                        write_file(pin, os.fsencode(str(self.path)))
                except OSError as error:
                    log.warning("this run needs %s, and cannot pin it there: %s", copy, error)

    def note_inherited(self, inherited: Inherited) -> None:
        if inherited != self.inherited():
            write_checked(self.path / "inherited", inherited.SerializeToString())

    def inherited(self) -> Inherited:
        return Inherited.FromString(read_checked(self.path / "inherited"))

    def note_heir_of(self, origin: Origin) -> None:
        """Keeps what `inherited` forgets at the next start. internal/outbox reads it."""
        body = origin.SerializeToString(deterministic=True)
        (folder := self.path / "origins").mkdir(exist_ok=True)
        write_file(folder / f"{digest(body).hex()}.origin", body)

    def note_heirs_start(self, attempt: int, began_s: float) -> None:
        """Notes that a launch's chips include those of another run's unproved steps."""
        write_checked(self._launches / f"{attempt}.heir", str(began_s).encode())

    def heirs_start(self, lineage: Lineage) -> Inherited | None:
        """This run's last such launch that led to an unproved state."""
        noted = {int(path.stem) for path in self._launches.glob("*.heir")} & attempts_of(lineage)
        first = max(noted, default=0)
        if not first or lineage.grade == Grade.clean or self.former_run(first):
            return None
        began_s = float(read_checked(self._launches / f"{first}.heir") or 0)
        return Inherited(first_attempt=first, chips=self.chip_ids([first]), began_s=began_s)

    def origins_of(self, lineage: Lineage) -> list[Origin]:
        """The other runs' checkpoints that led to a state, as of the last start that had any."""
        origins = []
        for path in sorted(self.path.glob("origins/*.origin")):
            with contextlib.suppress(OSError, DecodeError):
                origins.append(Origin.FromString(path.read_bytes()))
        led = [each for each in origins if led_to(each.at, lineage)]
        last = max((each.at for each in led), key=lambda at: (at.attempt, at.step), default=None)
        return [each for each in led if each.at == last]
