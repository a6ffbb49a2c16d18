"""What a run began from: other runs' checkpoints, and its own starts that a service ignores."""

import contextlib
import errno
import itertools
import logging
import os
import re
import stat
from pathlib import Path

from replayaudit.digest import digest
from replayaudit.evidence_pb2 import (
    Grade,
    Launch,
    Lineage,
    Origin,
    Report,
)
from replayaudit.record.files import (
    files_in,
    is_file,
    make_folder,
    read_checked,
    read_file,
    read_if_there,
    same_place,
    stat_of,
    write_checked,
    write_file,
)
from replayaudit.record.folder.identity import Identity
from replayaudit.record.folder.lineages import attempts_of, led_to

log = logging.getLogger("replayaudit")


class Origins(Identity):
    def pin_clean_copy(self, path: Path) -> None:
        """Keeps `verify --follow` from deleting another run's copy, if this one begins at it.

        This run needs it for its first proof, and for a restart until it has its own checkpoints.
        """
        for copy in (path := path.resolve()), path.parent:
            is_copy = re.fullmatch(r"attempt-\d+-step-\d+-verified(-\d+)?", copy.name)
            if is_copy and is_file(copy.parent / "run.json"):
                pin = copy.parent / "begun-from" / copy.name
                try:
                    if not (is_file(pin) or same_place(copy.parent, self.path)):
                        self._leave_pin(pin)
                except OSError as error:
                    log.warning("this run needs %s, and cannot pin it there: %s", copy, error)

    def pin_origin(self, origin: Origin) -> None:
        """Keeps another run's retention from a checkpoint, until this run has a clean one."""
        name = self.checkpoint_path(origin.lineage.attempt, origin.lineage.step).name
        try:
            heir = filter(None, (os.fsencode(str(self.path)), self.full_name().encode()))
            pin = ".".join((name, *(digest(each).hex() for each in heir), "pin"))
            self._leave_pin(Path(origin.folder) / "begun-from" / pin)
        except OSError as error:
            log.warning(
                "the run in %s may delete what this one begins from: %s", origin.folder, error
            )

    def _leave_pin(self, pin: Path) -> None:
        """The other run may be another user's, and prunes nothing unless it can list its pins."""
        with contextlib.suppress(OSError):  # It is there already, or the storage has no modes.
            (pins := pin.parent).mkdir()
            pins.chmod(stat.S_IMODE(pins.parent.stat().st_mode) | 0o055)
        write_file(pin, os.fsencode(str(self.path)))

    def start_on_one_host(self, lineage: Lineage, *, shared: bool = False) -> Launch | None:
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
        return Launch(  # An older service heeds only the sum of the starts.
            first_attempt=alone[-1],
            chips=self.chip_ids(alone),
            began_s=starts[0].began_s,
            starts=starts if len(starts) > 1 else (),
        )

    def _start_of(self, attempt: int) -> Launch:
        noted = self._attempts / f"{attempt}.one-host"
        dated = noted if is_file(noted) else self._attempts / str(attempt)
        # Older notes are empty. A damaged one counts as before any repair, which widens a doubt.
        said = read_if_there(noted) and read_checked(noted, if_damaged=b"1")
        began_s = float(said or stat_of(dated).modified_s)
        return Launch(first_attempt=attempt, chips=self.chip_ids([attempt]), began_s=began_s)

    def note_inherited(self, inherited: Launch) -> None:
        if inherited != self.inherited():
            write_checked(self.path / "inherited", inherited.SerializeToString())

    def inherited(self) -> Launch:
        return Launch.FromString(read_checked(self.path / "inherited"))

    def note_heir_of(self, origin: Origin) -> None:
        """Keeps what `inherited` forgets at the next start. internal/notes reads it."""
        body = origin.SerializeToString(deterministic=True)
        make_folder(folder := self.path / "origins")
        write_file(folder / f"{digest(body).hex()}.origin", body)

    def note_heirs_start(self, attempt: int, began_s: float) -> None:
        """Notes that a launch's chips include those of another run's unproved steps."""
        write_checked(self._launches / f"{attempt}.heir", str(began_s).encode())

    def heirs_start(self, lineage: Lineage) -> Launch | None:
        """This run's last such launch that led to an unproved state."""
        noted = self._first_attempts("heir") & attempts_of(lineage)
        first = max(noted, default=0)
        if not first or lineage.grade == Grade.clean or self.former_run(first):
            return None
        began_s = float(read_checked(self._launches / f"{first}.heir", if_damaged=b"") or 0)
        return Launch(first_attempt=first, chips=self.chip_ids([first]), began_s=began_s)

    def origins_of(self, lineage: Lineage) -> list[Origin]:
        """The other runs' checkpoints that led to a state, as of the last start that had any."""
        origins = []
        for path in files_in(self.path / "origins", "[0-9a-f]*.origin"):
            if digest(body := read_file(path)).hex() != path.stem:
                raise OSError(
                    errno.EBADMSG,
                    f"{path} is damaged. Restore it from a backup. Or delete it, and only the "
                    "service will know which other run's checkpoint this one began from",
                )
            origins.append(Origin.FromString(body))
        led = [each for each in origins if led_to(each.at, lineage)]
        last = max((each.at for each in led), key=lambda at: (at.attempt, at.step), default=None)
        return [each for each in led if each.at == last]

    def origin(self) -> tuple[int, Path] | None:
        """The step and path of the unaudited checkpoint that the run began from, if it did."""
        with contextlib.suppress(FileNotFoundError, ValueError):
            step, path = read_file(self.path / "origin").decode().split(" ", 1)
            return int(step), Path(path)
        return None

    def note_origin(self, step: int, path: Path | None) -> None:
        write_file(self.path / "origin", f"{step} {path}".encode())

    def origin_report(self) -> Report:
        """What the service was told of the `origin`. It is empty if nothing was."""
        return Report.FromString(read_checked(self.path / "origin.report"))

    def note_origin_report(self, report: Report) -> None:
        write_checked(self.path / "origin.report", report.SerializeToString())
