"""The run's folder, on storage that every host sees. It holds all that must survive a restart.

attempt-A-step-S/   checkpoints
attempts/           one file for each attempt, so that no number is used twice
launches/           the chips of each start of the job, and the last sample that they passed
launches/newest     the newest start's attempt, and the first one of the training it went on with
launches/shared-service   is there if any start had a service that was not the run's own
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
repaired-suspects   the suspicions that the service has said are repaired
open-claims/        disputed claims whose cases are not yet decided
evidence/           the calls that chips were convicted for
spools/             evidence that did not fit in a host's own spool
verifying           the path of the checkpoint that `replayaudit verify` is proving
moves/              the hosts that have reported a checkpoint's move in mid-step
saves-in            the folders for a framework's checkpoints, which tell experiments apart
scheduled-as.json   the scheduler's name for the job that last got in, and its count of restarts
origin, origin.report   the checkpoint that a framework's run began from, and its certificate
inherited           the checkpoint last loaded, if another run's, and its unproved steps' chips
origins/            each such checkpoint, for later starts and for the runs that begin from this one
resumed-from        the other folder whose attempts this run's descend from
former-runs/        the runs that this folder was before it was moved, copied or renamed
key, secret         random bytes, which are made once for the run

A method that cannot read what it needs raises OSError, unless it says what it assumes instead.
"""

import contextlib
import errno
import hashlib
import hmac
import itertools
import json
import logging
import os
import re
import shutil
import statistics
import threading
import time
from collections.abc import Collection, Iterable, Mapping, Sequence
from dataclasses import dataclass
from pathlib import Path
from urllib.parse import quote

from google.protobuf.message import DecodeError

from replayaudit.digest import digest
from replayaudit.evidence_pb2 import (
    CaseFile,
    Claim,
    Feedback,
    Grade,
    Lineage,
    Link,
    Membership,
    Origin,
    Point,
    Report,
    Work,
)
from replayaudit.evidence_pb2 import Launch as Inherited
from replayaudit.record import formats
from replayaudit.record.checkpoint import (
    FAILED,
    MANIFEST,
    MAX_SHARDS,
    NewerFormatError,
    looks_whole,
    read_lineage,
    read_manifest,
)
from replayaudit.record.files import (
    ABSENT,
    files_in,
    is_there,
    read_if_there,
    same_place,
    write_file,
)
from replayaudit.record.upkeep import Upkeep

MAX_OPEN_CLAIMS = 1024
#: The service takes no launch with more.
MAX_ORIGINS = 32
_UNKNOWN_SERVICE = "?"
_EMPTY_FOR_S = 10
_ID_DIGITS = 24
_CHIP_ID_BYTES = 16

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


class RunFolder:
    """The run's shared folder.

    A trainer needs it only for `key`, from which its self-check draws its own keys, and for
    `secret`. The audit uses the other methods.

    Args:
        path: `Settings.folder`. It is created if it does not exist.
    """

    def __init__(self, path: Path | str) -> None:
        self.path = Path(path).resolve()
        self._attempts, self._open = self.path / "attempts", self.path / "open-claims"
        self._spools, self._launches = self.path / "spools", self.path / "launches"
        for each in (self._attempts, self._open, self._spools, self._launches):
            each.mkdir(parents=True, exist_ok=True)
        #: False for a verifier, which must leave no case for a restart to reopen.
        self.keeps_claims = True
        self._shared_service, self._plain = "", False
        self.upkeep = Upkeep(self.path)
        self._unwritten_misses: set[Path] = set()

    def key(self) -> bytes:
        """Reads the run's random key, making it on first use.

        Returns:
            16 bytes that seed the checks and the choice of samples. They are not secret.
        """
        return self._random_file("key", 16)

    def secret(self) -> bytes:
        """Reads the run's secret, making it on first use.

        Returns:
            32 bytes that prove membership of the run. Only the job's own user can read the file.
        """
        return self._random_file("secret", 32, mode=0o600)

    def identify(self, name: str) -> tuple[str, Membership]:
        """Returns the run's full name, NAME@ID, and the proof that this host is one of its members.

        The ID comes from the name, the folder's path and its secret. So a folder that was deleted
        and made again, or a copy of one, is another run. The folder gets a label with the full
        name, from which commands can tell whose it is.

        Raises ValueError if the run has begun, and the secret no longer fits that label.
        """
        label, folder, old = self.path / "run.json", str(self.path), {}
        noted = read_if_there(label)
        # The folder that this one was copied from may be another user's.
        with contextlib.suppress(*ABSENT, PermissionError, ValueError, KeyError, TypeError):
            old = json.loads(noted)
            if self.path.samefile(old["folder"]):  # the same folder by another path
                folder = old["folder"]
        secret = self.secret()
        run, token = _identity(name, folder, secret)
        new = {"run": run, "folder": folder}
        if isinstance(old, dict) and old.get("folder") == folder and self.has_begun():
            earlier = str(old.get("run"))
            if _identity(earlier.rpartition("@")[0], folder, secret)[0] != earlier:
                raise ValueError(
                    f"{self.path / 'secret'} was lost or damaged, and no longer gives the run "
                    f"{earlier}. Restore it. Or note what `replayaudit resume {self.path}` prints, "
                    f"delete {label}, and resume from that path as a new run"
                )
        if isinstance(old, dict) and old.get("run", run) != run and self.has_begun():
            (former := self.path / "former-runs").mkdir(exist_ok=True)
            # If that attempt has a name already, the run of this label never began.
            with contextlib.suppress(FileExistsError):
                last = str(max(self._taken()))
                write_file(former / last, str(old["run"]).encode(), replace=False)
                write_file(former / f"{last}.folder", os.fsencode(old.get("folder", "")))
        if new != old:
            write_file(label, json.dumps(new).encode())
        return new["run"], Membership(folder=folder, token=token)

    def former_run(self, attempt: int) -> str:
        """The full name that the run had in an attempt, or "" if this folder still leads to it."""
        if last := self._former_end(attempt):
            return (self.path / "former-runs" / str(last)).read_text()
        with contextlib.suppress(ValueError, KeyError, TypeError):
            label = json.loads((self.path / "run.json").read_bytes())
            return "" if same_place(label["folder"], self.path) else str(label["run"])
        return ""

    def original(self, attempt: int) -> Path | None:
        """The folder that had an attempt, if this one is a copy of it and it is still there."""
        with contextlib.suppress(*ABSENT, ValueError, KeyError, TypeError):
            if last := self._former_end(attempt):
                place = os.fsdecode((self.path / "former-runs" / f"{last}.folder").read_bytes())
            else:
                place = json.loads((self.path / "run.json").read_bytes())["folder"]
            with contextlib.suppress(PermissionError):  # It is another user's.
                key = Path(place, "key").read_bytes()
                if key == self.key() and not same_place(place, self.path):
                    return Path(place)
        return None

    def new_attempt(self, data_order: str = "", after: int = 0, confirmed: bool = False) -> int:
        """Reserves and returns a number that no attempt of this run has had.

        It is also greater than `after`, the newest attempt known from elsewhere, since the folder
        may be new or restored from a backup. What came after a backup may be known nowhere within
        reach, so the first attempt in a copy of the folder takes its number from the clock. A
        folder that was rolled back in place looks as it did, so the clock is also used unless the
        caller has `confirmed` that nothing is newer than `after` and the folder.
        """
        stamp = self._attempts / "stamp"
        if (noted := _read_checked(stamp, if_damaged=b"another")) not in (b"", self._stamp()):
            after = max(after, _clock())
            log.warning("%s is a copy, or was restored: its attempts skip ahead", self.path)
        elif not confirmed and self.has_begun():
            after = max(after, _clock())
            log.warning("nobody can confirm that %s is current: its attempts skip ahead", self.path)
        attempt = max([after, *self._taken(), *(each for each, _ in self.checkpoints())]) + 1
        try:
            write_file(self._attempts / str(attempt), data_order.encode(), replace=False)
        except FileExistsError:
            return self.new_attempt(data_order, after, confirmed=True)
        self.upkeep.watch(self._attempts / str(attempt))
        if self._shared_service:  # internal/notes reads this too.
            write_file(self._attempts / f"{attempt}.shared", self._shared_service.encode())
        if self._plain:
            write_file(self._attempts / f"{attempt}.plain", b"", sync=False)
        if noted != self._stamp():
            _write_checked(stamp, self._stamp())
        return attempt

    def began_s(self, attempt: int) -> float:
        """When an attempt began, or 0 if that was not in this folder."""
        try:
            return (self._attempts / str(attempt)).stat().st_mtime
        except FileNotFoundError:
            return 0.0

    def take_in(self, path: Path) -> str:
        """Notes that a job goes on from a checkpoint. Returns why it must not, or "".

        A lineage knows its attempts only by their numbers. Those of another folder's checkpoint
        must not be taken for the ones of earlier training here. Retention would then delete that,
        and the service would hand on its taints.
        """
        if same_place(path.parent, self.path) or not (theirs := self._other_source(path)):
            return ""
        noted = _read_checked(self.path / "resumed-from")
        has_trained = noted not in (b"", theirs) and any(step for _, step in self.checkpoints())
        if has_trained or _attempts_of(read_lineage(path)) & set(self._taken()):
            return (
                f"cannot resume from {path}: it is of another folder, and {self.path} holds other "
                "training, whose attempts may have the same numbers. Go on in a new folder"
            )
        if noted != theirs:
            _write_checked(self.path / "resumed-from", theirs)
        return ""

    def wrote(self, path: Path) -> bool:
        """Whether a checkpoint is of this folder's run, and was not only copied here.

        The key does not show that, since a run that goes on from another's checkpoint gets its key.
        """
        key = read_manifest(path).get("key", self.key().hex())
        in_place = (
            same_place(path.parent, self.path) and read_lineage(path).attempt in self._taken()
        )
        # One in its place counts under any name, as after the run's label was deleted.
        return (in_place and key == self.key().hex()) or not self._other_source(path)

    def last_launch(self) -> int:
        """The first attempt of the newest launch, or 0."""
        return max(self._first_attempts(), default=0)

    def has_begun(self) -> bool:
        return bool(self._taken())

    def predates(self, path: Path) -> bool:
        """Whether this is, or holds, a file that was written before the run's first attempt."""
        with contextlib.suppress(FileNotFoundError):
            firsts = [(self._attempts / str(min(taken))).stat()] if (taken := self._taken()) else []
            files = (each.stat() for each in (path, *files_in(path)) if each.is_file())
            return not path.is_symlink() and any(
                file.st_mtime_ns < first.st_mtime_ns for file in files for first in firsts
            )
        return False

    def note_one_host(self, attempt: int) -> None:
        """Records that an attempt runs on one host, which can earn no more than `screened`."""
        if not self._had_one_host(attempt):
            _write_checked(self._attempts / f"{attempt}.one-host", b"%f" % time.time())

    def always_on_one_host(self) -> bool:
        """Once a run has had several hosts, the service ignores any later job on just one."""
        return all(map(self._had_one_host, self._taken()))

    def note_launch(self, first_attempt: int, serials: Iterable[str], ids: bytes = b"") -> None:
        """`ids` are as in the `Launch` that the service is sent."""
        _write_checked(self._launches / f"{first_attempt}.ids", ids)
        _write_checked(self._launches / f"{first_attempt}.chips", _joined(serials))

    def note_newest_launch(self, attempt: int, resumed: Lineage) -> None:
        """Tells `resume` which training goes on, until a checkpoint of this launch shows that."""
        first = min(_attempts_of(resumed)) or attempt
        write_file(self._launches / "newest", b"%d %d" % (attempt, first))

    def note_shared_service(self, addresses: str = _UNKNOWN_SERVICE, plain: bool = False) -> None:
        """Such a service may hold doubts that the folder lacks. internal/notes reads this."""
        if not is_there(note := self._launches / "shared-service"):
            write_file(note, b"")
        self._shared_service, self._plain = addresses, plain

    def had_plain_service(self, attempt: int) -> bool:
        """Whether an attempt's shared service is known to have had no TLS."""
        return is_there(self._attempts / f"{attempt}.plain")

    def service_of(self, attempt: int) -> str:
        """The addresses of an attempt's service, this folder for the run's own, or else ""."""
        if is_there(note := self._attempts / f"{attempt}.shared"):
            return note.read_text(errors="replace").removeprefix(_UNKNOWN_SERVICE)
        return str(self.path) if self.had_other_service(attempt, shared=True) else ""

    def had_other_service(self, attempt: int, shared: bool) -> bool:
        """Whether an attempt had the run's own service, if this one is `shared`, or the reverse."""
        had_shared = is_there(self._attempts / f"{attempt}.shared")
        return had_shared != shared and is_there(self.path / "service" / "spools")

    def pin_clean_copy(self, path: Path) -> None:
        """Keeps `verify --follow` from deleting another run's copy, if this one begins at it.

        This run needs it for its first proof, and for a restart until it has its own checkpoints.
        """
        for copy in (path := path.resolve()), path.parent:
            is_copy = re.fullmatch(r"attempt-\d+-step-\d+-verified(-\d+)?", copy.name)
            if is_copy and is_there(copy.parent / "run.json"):
                pin = copy.parent / "begun-from" / copy.name
                try:
                    if not (pin.exists() or same_place(copy.parent, self.path)):
                        self._leave_pin(pin)
                except OSError as error:
                    log.warning("this run needs %s, and cannot pin it there: %s", copy, error)

    def pin_origin(self, origin: Origin) -> None:
        """Keeps another run's retention from a checkpoint, until this run has a clean one."""
        name = self.checkpoint_path(origin.lineage.attempt, origin.lineage.step).name
        pin = Path(
            origin.folder, "begun-from", f"{name}.{digest(os.fsencode(self.path)).hex()}.pin"
        )
        try:
            self._leave_pin(pin)
        except OSError as error:
            log.warning(
                "the run in %s may delete what this one begins from: %s", origin.folder, error
            )

    def _leave_pin(self, pin: Path) -> None:
        """The other run may be another user's, and prunes nothing unless it can list its pins."""
        with contextlib.suppress(OSError):  # It is there already, or the storage has no modes.
            pin.parent.mkdir()
            shutil.copymode(pin.parent.parent, pin.parent)
        write_file(pin, os.fsencode(self.path))

    def chip_ids(self, attempts: Iterable[int]) -> bytes:
        """The chips of the launches that had these attempts."""
        known = self._first_attempts()
        firsts = {max((n for n in known if n <= attempt), default=0) for attempt in attempts}
        ids = (split_ids(_read_checked(self._launches / f"{first}.ids")) for first in firsts)
        return b"".join(sorted(set().union(*ids)))

    def host_count(self, attempt: int) -> int:
        """How many hosts the launch of an attempt had, or 0 if that is not known."""
        return len({chip[_CHIP_ID_BYTES // 2 :] for chip in split_ids(self.chip_ids([attempt]))})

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
        dated = noted if is_there(noted) else self._attempts / str(attempt)
        # Older notes are empty. A damaged one counts as before any repair, which widens a doubt.
        said = read_if_there(noted) and _read_checked(noted, if_damaged=b"1")
        began_s = float(said or dated.stat().st_mtime)
        return Inherited(first_attempt=attempt, chips=self.chip_ids([attempt]), began_s=began_s)

    def note_inherited(self, inherited: Inherited) -> None:
        if inherited != self.inherited():
            _write_checked(self.path / "inherited", inherited.SerializeToString())

    def inherited(self) -> Inherited:
        return Inherited.FromString(_read_checked(self.path / "inherited"))

    def note_heir_of(self, origin: Origin) -> None:
        """Keeps what `inherited` forgets at the next start. internal/notes reads it."""
        body = origin.SerializeToString(deterministic=True)
        (folder := self.path / "origins").mkdir(exist_ok=True)
        write_file(folder / f"{digest(body).hex()}.origin", body)

    def note_heirs_start(self, attempt: int, began_s: float) -> None:
        """Notes that a launch's chips include those of another run's unproved steps."""
        _write_checked(self._launches / f"{attempt}.heir", str(began_s).encode())

    def heirs_start(self, lineage: Lineage) -> Inherited | None:
        """This run's last such launch that led to an unproved state."""
        noted = self._first_attempts("heir") & _attempts_of(lineage)
        first = max(noted, default=0)
        if not first or lineage.grade == Grade.clean or self.former_run(first):
            return None
        began_s = float(_read_checked(self._launches / f"{first}.heir", if_damaged=b"") or 0)
        return Inherited(first_attempt=first, chips=self.chip_ids([first]), began_s=began_s)

    def origins_of(self, lineage: Lineage) -> list[Origin]:
        """The other runs' checkpoints that led to a state, as of the last start that had any."""
        origins = []
        for path in files_in(self.path / "origins", "*.origin"):
            with contextlib.suppress(DecodeError):
                origins.append(Origin.FromString(path.read_bytes()))
        led = [each for each in origins if led_to(each.at, lineage)]
        last = max((each.at for each in led), key=lambda at: (at.attempt, at.step), default=None)
        return [each for each in led if each.at == last]

    def full_name(self) -> str:
        """That of the run which `identify` last found here, or ""."""
        return _name_in(self.path)

    def note_passed_sample(self, first_attempt: int, sample: Point) -> None:
        """Without this record, a failed sample only withdraws more checkpoints."""
        with contextlib.suppress(OSError):
            _write_checked(self._launches / f"{first_attempt}.sample", sample.SerializeToString())

    def launches(self, last_attempt: int, passed: Point) -> list[Launch]:
        """The launches up to an attempt, oldest first. `passed` counts even without its record.

        If they cannot be read, any chip may have been there from the start, and passed no sample.
        """
        launches = []
        try:
            firsts = sorted({1, *self._first_attempts()})
            for first, following in zip(firsts, [*firsts[1:], last_attempt + 1], strict=True):
                serials = _read_checked(self._launches / f"{first}.chips", if_damaged=b"")
                sample = _read_checked(self._launches / f"{first}.sample", if_damaged=b"")
                noted = Point.FromString(sample)
                own = [p for p in (noted, passed) if serials and first <= p.attempt < following]
                last = max(((p.attempt, p.step) for p in own), default=(0, 0))
                launches.append(Launch(first, serials, last))
        except OSError as error:
            log.warning("cannot tell when a chip joined, so all steps count as its: %s", error)
            launches = [Launch(1, b"", (0, 0))]
        return [launch for launch in launches if launch.first_attempt <= last_attempt]

    def note_end(self, group: bytes, why: bytes) -> None:
        """Tells the ranks that have lost touch with a group that it has ended."""
        try:
            if not self.end_of(group):
                _write_checked(self.path / "ended", group + why)
        except OSError as error:
            log.warning("some ranks may not learn that the job has ended: %s", error)

    def end_of(self, group: bytes) -> bytes:
        """What `note_end` was given for this group, or b"" if that is not known yet."""
        with contextlib.suppress(OSError):  # The caller goes on waiting, and asks again.
            if (noted := _read_checked(self.path / "ended", if_damaged=b"")).startswith(group):
                return noted.removeprefix(group)
        return b""

    def convicted(self) -> set[str]:
        """The serials of the chips that the run has convicted, unless known to be repaired."""
        return set(filter(None, _read_checked(self.path / "convicted").decode().split("\0")))

    def note_convicted(self, serials: Collection[str]) -> None:
        try:
            self._set_convicted(self.convicted().union(serials))
        except OSError as error:
            log.warning("only the service knows which chips a restart must avoid: %s", error)

    def note_repaired(self, verdicts: Mapping[str, str]) -> None:
        """Takes the serial of each repaired chip, by verdict. What came before no longer counts."""
        known = self._repairs()
        if new := {serial for verdict, serial in verdicts.items() if verdict not in known}:
            links = self.accused_links()
            rest = [x for x in links if new.isdisjoint((x.sender.serial, x.receiver.serial))]
            try:
                self._set_convicted(self.convicted() - new)
                if rest != links:
                    self._write_links(rest)
                after = self.repaired_after() | dict.fromkeys(new, max(self._taken(), default=0))
                _write_checked(self.path / "repaired-after", json.dumps(after).encode())
                _write_checked(self.path / "repairs", json.dumps({**known, **verdicts}).encode())
            except OSError as error:
                log.warning("cannot note which chips are repaired: %s", error)

    def repaired(self) -> set[str]:
        """The serials of the chips that were repaired, and that the run has not convicted since."""
        return set(self._repairs().values()) - self.convicted()

    def repaired_after(self) -> dict[str, int]:
        """By a repaired chip's serial, the last attempt before the run heard of that."""
        return dict(json.loads(_read_checked(self.path / "repaired-after") or b"{}"))

    def note_withdrawn(self, after: Point, last_attempt: int, dissent: Point | None = None) -> str:
        """Records that all checkpoints from a step to an attempt's end are withdrawn.

        That is for a failed sample, or for a verifier's `dissent`. A restart may ask the service
        before that has heard of it. internal/client reads this too. Returns the note's name.
        """
        name = f"{after.attempt}-{after.step}-{last_attempt}"
        name += f"-at-{dissent.attempt}-{dissent.step}" if dissent else ""
        self._withdraw(name)
        return name

    def note_open_sample(self, after: Point, sample: Work) -> None:
        """Like `note_withdrawn`, for a sample that differs, until its case has noted its own."""
        self._withdraw(f"{after.attempt}-{after.step}-{sample.attempt}-open-{sample.step}")

    def forget_open_sample(self, sample: Work) -> None:
        with contextlib.suppress(OSError):
            for note in self.path.glob(f"withdrawn/*-{sample.attempt}-open-{sample.step}"):
                note.unlink()

    def note_refuted(self, at: Point) -> None:
        """Only this checkpoint's own proof deletes the note. internal/notes reads it."""
        self._withdraw(f"{at.attempt}-{at.step}", "refuted")

    def forget_dissents(self, proved: Lineage) -> None:
        """Deletes the notes of dissents about the steps that led to a proved checkpoint."""
        reached = {each.attempt: each.step for each in proved.ancestors}
        reached[proved.attempt] = proved.step
        for note, name in (self._notes("withdrawn") | self._notes("dissents")).items():
            at = re.search(r"-at-(\d+)-(\d+)$", name)
            if at and int(at[2]) <= reached.get(int(at[1]), 0):
                note.unlink(missing_ok=True)
        (self.path / "refuted" / f"{proved.attempt}-{proved.step}").unlink(missing_ok=True)

    def vetted(self, attempt: int) -> int:
        """The last attempt before the folder became the run that had `attempt`, or 0.

        That run's jobs held what they loaded against the notes up to there, and against the former
        run's proofs. So of those notes only a dissent, which may be newer, still counts for it.
        """
        return max((each for each in self._former_ends() if each < attempt), default=0)

    def is_withdrawn(self, point: tuple[int, int], vetted: int = 0) -> bool:
        """Whether `note_withdrawn` covers the checkpoint of this attempt and step."""
        return self._is_noted("withdrawn", point, vetted)

    def has_heard_dissent(self, point: tuple[int, int]) -> bool:
        """Whether a verifier's dissent, that some service has heard of, covers a checkpoint."""
        return self.is_refuted(point) or self._is_noted("dissents", point, 0)

    def is_refuted(self, point: tuple[int, int]) -> bool:
        return is_there(self.path / "refuted" / "{}-{}".format(*point))

    def note_doubtful(self, first_attempt: int, last_attempt: int) -> None:
        """Like `note_withdrawn`, for the attempts of a convicted chip or a lone suspect."""
        try:
            (folder := self.path / "doubtful").mkdir(exist_ok=True)
            write_file(folder / f"{first_attempt}-0-{last_attempt}", b"")
        except OSError as error:
            log.warning("only the service will know which checkpoints are doubtful: %s", error)

    def suspects(self) -> set[str]:
        return set(filter(None, _read_checked(self.path / "suspect-hosts").decode().split("\0")))

    def note_suspect(self, host: str) -> None:
        """A later attempt on this host is doubtful, even if the service never hears from it."""
        with contextlib.suppress(OSError):
            _write_checked(self.path / "suspect-hosts", _joined(self.suspects() | {host}))

    def note_repaired_suspects(self, suspicions: Mapping[str, str]) -> None:
        """Takes each repaired host, by suspicion. An old repair does not clear a new note."""
        path = self.path / "repaired-suspects"
        known = set(_read_checked(path).decode().split("\0")) - {""}
        if new := {host for each, host in suspicions.items() if each not in known}:
            with contextlib.suppress(OSError):
                _write_checked(path, _joined(known | suspicions.keys()))
                _write_checked(self.path / "suspect-hosts", _joined(self.suspects() - new))

    def is_doubtful(self, point: tuple[int, int], vetted: int = 0) -> bool:
        return self._is_noted("doubtful", point, vetted)

    def note_training(self, attempt: int) -> None:
        """Lets the service see that a run goes on, even if none of its evidence gets through."""
        with contextlib.suppress(OSError):
            write_file(self.path / "training", str(attempt).encode(), sync=False)

    def note_reported(self, lineage: Lineage) -> None:
        """Tells internal/client that a service which lacks this checkpoint has lost something."""
        with contextlib.suppress(OSError):
            if self.can_be_certified(lineage):
                write_file(self.path / "reported", b"%d %d" % (lineage.attempt, lineage.step))

    def being_verified(self) -> Path | None:
        with contextlib.suppress(*ABSENT, ValueError):
            return Path((self.path / "verifying").read_text())
        return None

    def origin(self) -> tuple[int, Path] | None:
        """The step and path of the unaudited checkpoint that the run began from, if it did."""
        with contextlib.suppress(FileNotFoundError, ValueError):
            step, path = (self.path / "origin").read_text().split(" ", 1)
            return int(step), Path(path)
        return None

    def note_origin(self, step: int, path: Path | None) -> None:
        write_file(self.path / "origin", f"{step} {path}".encode())

    def saves_in(self) -> set[str] | None:
        """What `note_saves_in` last noted, if anything."""
        noted = _read_checked(self.path / "saves-in")
        return set(json.loads(noted)) if noted else None

    def note_saves_in(self, places: set[str]) -> None:
        _write_checked(self.path / "saves-in", json.dumps(sorted(places)).encode())

    def origin_report(self) -> Report:
        """What the service was told of the `origin`. It is empty if nothing was."""
        return Report.FromString(_read_checked(self.path / "origin.report"))

    def note_origin_report(self, report: Report) -> None:
        _write_checked(self.path / "origin.report", report.SerializeToString())

    def data_order(self, attempt: int) -> str:
        return (self._attempts / str(attempt)).read_text()

    def data_orders(self, first_attempt: int) -> set[str]:
        return {self.data_order(attempt) for attempt in self._taken() if attempt >= first_attempt}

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
        for path in files_in(self._open, "*.claim")[::-1][:MAX_OPEN_CLAIMS]:
            with contextlib.suppress(*ABSENT, DecodeError):
                claim = Claim.FromString(path.read_bytes())
                if self._claim_path(claim) == path:  # The name is a digest of the contents.
                    claims.append(claim)
        return claims

    def overflow_spool(self, host: str) -> Path:
        """Where a host's evidence goes when its own spool is full."""
        return self._spools / quote(host, safe="")

    def keep_accused_links(self, links: Sequence[Link]) -> None:
        """Saves the links that damaged a message, so that a restart does not forget them."""
        try:
            self._write_links(links)
        except OSError as error:
            log.warning("a restart will forget which links are accused: %s", error)

    def accused_links(self) -> list[Link]:
        """Empty if the file is damaged. A faulty chip is then singled out later."""
        noted = _read_checked(self.path / "accused-links", if_damaged=b"")
        return list(CaseFile.FromString(noted).links)

    def checkpoint_path(self, attempt: int, step: int) -> Path:
        return self.path / f"attempt-{attempt}-step-{step}"

    def checkpoints(self) -> list[tuple[int, int]]:
        """The attempt and step of each, oldest first."""
        names = (re.fullmatch(r"attempt-(\d+)-step-(\d+)", name) for name in os.listdir(self.path))
        return sorted((int(name[1]), int(name[2])) for name in names if name)

    def has_replaced(self, path: Path) -> bool:
        """Whether a checkpoint of this folder is gone, and a later attempt has written one."""
        name = re.fullmatch(r"attempt-(\d+)-step-\d+", path.name)
        if not name or is_there(path) or not same_place(path.parent, self.path):
            return False
        return any(attempt > int(name[1]) for attempt, _ in self.checkpoints())

    def needs(
        self,
        path: Path,
        saved: Lineage,
        job: Lineage,
        feedback: Feedback | None,
        waits: bool = True,
    ) -> bool:
        """Whether a checkpoint may still be needed. All retention, a framework's too, asks this.

        `saved` is the checkpoint's lineage, and `job` that of the job that would delete it. Always
        needed are the untainted ones that the job's own can never replace: those of another
        lineage, and for a job on one host, those of larger jobs. So are those that another run
        began from, until it has a clean one. With the service's `feedback`:

        - those that it has pinned, and the one that is being verified;
        - if the job `waits`, those that no certificate in its past has overtaken. Their own may be
          on its way, or they are withdrawn and could be proved.

        So is any of which the storage does not let it tell.
        """
        try:
            return self._needs(path, saved, job, feedback, waits)
        except OSError as error:
            log.warning("keeping %s, as it may still be needed: %s", path, error)
            return True

    def _needs(
        self, path: Path, saved: Lineage, job: Lineage, feedback: Feedback | None, waits: bool
    ) -> bool:
        pinned = [*feedback.pinned, self.being_verified()] if feedback is not None else []
        if any(each and same_place(path, each) for each in pinned):
            return True
        if saved.grade == Grade.tainted:
            return False
        pins = f"{self.checkpoint_path(saved.attempt, saved.step).name}.*.pin"
        if any(_heir_needs(saved, pin) for pin in files_in(self.path / "begun-from", pins)):
            return True
        if saved.step and _attempts_of(job).isdisjoint(_attempts_of(saved)):
            return True
        if self._had_one_host(job.attempt) and not self._had_one_host(saved.attempt):
            return True
        if feedback is None or not (waits and self.can_be_certified(saved)):
            return False
        newest = feedback.certified
        older = (saved.attempt, saved.step) < (newest.attempt, newest.step)
        return not (older and saved.step <= newest.step and led_to(newest, job))

    def can_be_certified(self, saved: Lineage) -> bool:
        """One host can earn only `screened`, and only in a run that has not had several."""
        if not self._had_one_host(saved.attempt):
            return saved.grade != Grade.tainted
        earlier = (each for each in self._taken() if each < saved.attempt)
        return saved.grade == Grade.screened and all(map(self._had_one_host, earlier))

    def note_miss(self, at: Point, serial: str) -> None:
        """Stops retention, as a replay differs from a chip's work that passed the exact self-check.

        The service will halt the run, and its operator may then choose any checkpoint. But the
        feedback may not say so for a long time.
        """
        name = f"{at.attempt}-{at.step}-{digest(serial).hex()}.miss"
        self._unwritten_misses.add(self.path / "misses" / name)
        with contextlib.suppress(OSError):  # `prune` tries again, before it deletes anything.
            self._write_misses()

    def note_named(self, serials: Collection[str]) -> None:
        """Notes that the service has heard of these chips' misses. A repair would hide that."""
        for note in files_in(self.path / "misses", "*.miss"):
            at, _, chip = note.stem.rpartition("-")
            if any(chip == digest(each).hex() for each in serials):
                note.rename(note.with_stem(f"{at}-named"))

    def prune(
        self, keep: int, feedback: Feedback | None, lineage: Lineage, good_step: int | None = None
    ) -> None:
        """Deletes all but the newest `keep` checkpoints, and those that the run `needs`.

        It keeps the newest that looks whole. With `feedback` it keeps two such that can be
        certified, in case a pinned one is lost before the feedback says so. After a failed save,
        `good_step` is that of the last one that succeeded, which is kept too. If the folder cannot
        be read, it deletes nothing.
        """
        try:
            if feedback is None or not self._awaits_halt(feedback):
                for path in self._replaced(keep, feedback, lineage, good_step):
                    _delete(path)
        except OSError as error:
            log.warning("keeping all checkpoints, as any may still be needed: %s", error)

    def unrelated_checkpoints(self, lineage: Lineage) -> list[tuple[int, int]]:
        """Untainted checkpoints that have no attempt in common with `lineage`.

        They exist if a job was started from step 0, perhaps by mistake, in a folder with earlier
        work.
        """
        attempts = _attempts_of(lineage)

        def unrelated(path: Path) -> bool:
            try:
                other = read_lineage(path)
            except ValueError as error:  # without a manifest it was never finished
                return not isinstance(error.__cause__, FileNotFoundError)
            return other.grade != Grade.tainted and attempts.isdisjoint(_attempts_of(other))

        others = ((a, step) for a, step in self.checkpoints() if step > 0 and a not in attempts)
        return [point for point in others if unrelated(self.checkpoint_path(*point))]

    def _replaced(
        self, keep: int, feedback: Feedback | None, job: Lineage, good_step: int | None
    ) -> list[Path]:
        found = {self.checkpoint_path(*p): self._lineage_at(p, job) for p in self.checkpoints()}
        saved = {path: lineage for path, lineage in found.items() if lineage is not None}
        whole = [path for path in saved if looks_whole(path)]
        spared = {*list(saved)[-keep:], *whole[-1:]}
        spared.update(path for path in saved if saved[path].step == good_step)
        for work in (claim.work for claim in self.open_claims()):  # Its replay begins there.
            before = (path for path in whole if saved[path].step == work.step - 1)
            spared.update([path for path in before if saved[path].attempt <= work.attempt][-1:])
        if feedback is not None:
            spared.update([path for path in whole if self.can_be_certified(saved[path])][-2:])
            if not any(same_place(Path(each).parent, self.path) for each in feedback.pinned):
                feedback = Feedback(pinned=feedback.pinned)  # Its certificates are of other files.
        others = (path for path in saved if path not in spared)
        return [path for path in others if not self._needs(path, saved[path], job, feedback, True)]

    def _write_misses(self) -> None:
        for note in self._unwritten_misses:
            note.parent.mkdir(exist_ok=True)
            write_file(note, b"")
        self._unwritten_misses.clear()

    def _awaits_halt(self, feedback: Feedback) -> bool:
        """Whether the feedback may be from before a `note_miss` reached the service.

        It is not if it certifies a later step, and the service has named the chip, in case that was
        convicted. During a halt it certifies none.
        """
        self._write_misses()
        self.note_named(feedback.named)
        newest, held = (feedback.certified.attempt, feedback.certified.step), False
        for note in files_in(self.path / "misses", "[0-9]*-[0-9]*-*.miss"):
            attempt, step, chip = note.stem.split("-")
            unnamed = {digest(each).hex() for each in self.convicted()}
            if newest >= (int(attempt), int(step)) and chip not in unnamed:
                note.unlink(missing_ok=True)
            elif not held:
                held = True
                log.warning("keeping all checkpoints, as the self-check missed an error: %s", note)
        return held

    def _other_source(self, path: Path) -> bytes:
        """What tells the folder that wrote a checkpoint from this one, or b"" if nothing does.

        An earlier release's manifest may not say. The folder that it lies in then counts.
        """
        manifest = read_manifest(path)
        key = str(manifest.get("key", ""))
        key = key or read_if_there(path.parent / "key").hex()
        if key not in ("", self.key().hex()):
            return key.encode()
        # Folders can share a key: one may be a copy of the other, or have been given its key.
        name, attempt = manifest.get("run_name"), read_lineage(path).attempt
        name = name or _name_in(path.parent)
        formerly = (self.former_run(last) for last in self._former_ends() if last >= attempt)
        own = {self.full_name(), *formerly}
        return str(name).encode() if name and name not in own else b""

    def _repairs(self) -> dict[str, str]:
        return dict(json.loads(_read_checked(self.path / "repairs") or b"{}"))

    def _write_links(self, links: Sequence[Link]) -> None:
        _write_checked(self.path / "accused-links", CaseFile(links=links).SerializeToString())

    def _former_ends(self) -> list[int]:
        """The last attempt of each run that this folder was before."""
        return [int(p.name) for p in files_in(self.path / "former-runs") if p.name.isdigit()]

    def _former_end(self, attempt: int) -> int:
        return min((each for each in self._former_ends() if each >= attempt), default=0)

    def _withdraw(self, name: str, kind: str = "withdrawn") -> None:
        try:
            (folder := self.path / kind).mkdir(exist_ok=True)
            write_file(folder / name, b"")
        except OSError as error:
            log.warning("only the service will know which checkpoints are withdrawn: %s", error)

    def _notes(self, kind: str) -> dict[Path, str]:
        """With their names. A dissent's stays in its proof's folder if `verify` is killed."""
        notes = {each: each.name for each in files_in(self.path / kind)}
        for proof in files_in(self.path, "attempt-*-verified*") if kind == "withdrawn" else ():
            with contextlib.suppress(*ABSENT, ValueError):
                notes[proof / "dissent"] = (proof / "dissent").read_text()
        return notes

    def _is_noted(self, kind: str, point: tuple[int, int], vetted: int) -> bool:
        names, form = self._notes(kind).values(), r"(\d+)-(\d+)-(\d+)(-at-|-open-|$)"
        spans = filter(None, (re.match(form, name) for name in names))
        counted = (s for s in spans if s[4] == "-at-" or int(s[3]) > vetted)
        return any((int(s[1]), int(s[2])) < point and point[0] <= int(s[3]) for s in counted)

    def _set_convicted(self, serials: set[str]) -> None:
        if serials != self.convicted():
            _write_checked(self.path / "convicted", _joined(serials))

    def _random_file(self, name: str, size_bytes: int, mode: int = 0o666) -> bytes:
        """Random bytes that stay with the folder, made by whoever asks first."""
        path = self.path / name
        if not is_there(path):
            with contextlib.suppress(FileExistsError):
                write_file(path, os.urandom(size_bytes), replace=False, mode=mode)
        deadline_s = time.monotonic() + _EMPTY_FOR_S
        while not (path.stat().st_size or self.has_begun()):  # See `write_file`.
            if time.monotonic() > deadline_s:
                raise ValueError(f"{path} is empty, as after a kill at the first start. Delete it")
            time.sleep(0.05)
        # Nothing checks these bytes later, and a rank with its own key would leave the others.
        return statistics.mode(path.read_bytes() for _ in range(3))

    def _unheard_by_a_shared_service(self) -> set[int]:
        """The attempts that had the run's own service, if the newest has a shared one."""
        taken = self._taken()
        if not self.had_other_service(max(taken, default=0), shared=False):
            return set()
        return {each for each in taken if self.had_other_service(each, shared=True)}

    def _had_one_host(self, attempt: int) -> bool:
        return is_there(self._attempts / f"{attempt}.one-host")

    def _stamp(self) -> bytes:
        """When the first attempt's file came to be here. No copy can keep that time."""
        taken = self._taken()
        return b"%d" % (self._attempts / str(min(taken))).stat().st_ctime_ns if taken else b""

    def _taken(self) -> list[int]:
        return [int(name) for name in os.listdir(self._attempts) if name.isdigit()]

    def _first_attempts(self, note: str = "chips") -> set[int]:
        """Those of the launches that have such a note."""
        return {int(path.stem) for path in files_in(self._launches, f"*.{note}")}

    def _lineage_at(self, point: tuple[int, int], job: Lineage) -> Lineage | None:
        """A checkpoint's lineage, or what is safe to assume if its manifest is missing or damaged.

        None unless it is known to be this run's to delete. A link is an operator's.
        """
        path = self.checkpoint_path(*point)
        try:
            if path.is_symlink() or not self.wrote(path):
                return None
            saved = read_lineage(path)
        except ValueError as error:
            saved = Lineage(grade=Grade.screened)
            if isinstance(error.__cause__, FileNotFoundError):  # unfinished, so no lineage needs it
                if point[0] in self._taken():
                    saved.ancestors.add(attempt=job.attempt)
            elif isinstance(error.__cause__, OSError) or isinstance(error, NewerFormatError):
                return None
        if is_there(path / FAILED):
            saved.grade = Grade.tainted
        saved.attempt, saved.step = point
        return saved

    def _claim_path(self, claim: Claim) -> Path:
        """A claim of another format has another name, and so is never reopened."""
        name = digest(formats.CLAIMS, claim.SerializeToString(deterministic=True)).hex()
        return self._open / f"{claim.work.attempt:08d}-{name}.claim"


def _identity(name: str, folder: str, secret: bytes) -> tuple[str, bytes]:
    """A run's full name, and its members' token."""
    token = hmac.digest(secret, f"service\0{name}\0{folder}".encode(), "sha256")
    run_id = hashlib.sha256(f"{name}\0{folder}\0".encode() + token).hexdigest()[:_ID_DIGITS]
    return f"{name}@{run_id}", token


def _name_in(folder: Path) -> str:
    with contextlib.suppress(ValueError, KeyError, TypeError):
        return str(json.loads(read_if_there(folder / "run.json"))["run"])
    return ""


def written_on_one_host(path: Path) -> bool:
    """An earlier release's manifest does not say, but the folder that it lies in does."""
    noted = path.parent / "attempts" / f"{read_lineage(path).attempt}.one-host"
    return bool(read_manifest(path).get("hosts", 1 if is_there(noted) else 0) == 1)


def _joined(serials: Iterable[str]) -> bytes:
    return "\0".join(["", *serials, ""]).encode()


def origins_in(launch: Inherited) -> list[Origin]:
    return [each for each in (launch.origin, *launch.further_origins) if each.run]


def add_origins(launch: Inherited, origins: Iterable[Origin]) -> None:
    for each in origins:
        if each.run and each not in (known := origins_in(launch)) and len(known) < MAX_ORIGINS:
            (launch.further_origins.add() if known else launch.origin).CopyFrom(each)


def where_saved(path: Path) -> Path:
    """Follows links to a checkpoint. For one that has left its run's folder, it stops there."""
    target, way = path.resolve(), [path]
    while way[-1].is_symlink() and len(way) <= 40:  # as many as Linux follows
        way.append(way[-1].parent / way[-1].readlink())
    if not is_there(target.parent / "run.json"):
        for link in reversed(way[:-1]):
            if link.name.startswith("attempt-") and is_there(link.parent / "run.json"):
                return link.parent.resolve() / link.name
    return target


def split_ids(ids: bytes) -> set[bytes]:
    return {ids[at : at + _CHIP_ID_BYTES] for at in range(0, len(ids), _CHIP_ID_BYTES)}


def _clock() -> int:
    """Waits a second first, so that no two calls in turn return the same number.

    However wrong the clock is, the number leaves room for later attempts in a claim's 32 bits.
    """
    time.sleep(1)
    return (int(time.time()) - CLOCK_ATTEMPTS_FROM_S) % 2**31


def _write_checked(path: Path, body: bytes) -> None:
    write_file(path, digest(body) + body)


def _read_checked(path: Path, if_damaged: bytes | None = None) -> bytes:
    """Empty if there is no such file. Damage raises OSError, unless `if_damaged` is safe to use."""
    try:
        raw = path.read_bytes()
    except ABSENT:
        return b""
    if raw[:16] == digest(raw[16:]):
        return raw[16:]
    if if_damaged is None:
        raise OSError(
            errno.EBADMSG,
            f"{path} is damaged. Restore it from a backup. Or delete it, and the run forgets what "
            "it said: first see that `replayaudit check` passes for each of the job's hosts",
        )
    return if_damaged


def led_to(earlier: Point | Lineage, job: Lineage) -> bool:
    """Whether a job's state descends from that of an attempt and step, as far as it remembers."""
    ancestor = any(a.attempt == earlier.attempt and earlier.step <= a.step for a in job.ancestors)
    return ancestor or earlier.attempt == job.attempt


def _attempts_of(lineage: Lineage) -> set[int]:
    listed = (ancestor.attempt for ancestor in lineage.ancestors)
    return {lineage.attempt, lineage.first_attempt or lineage.attempt, *listed}


def _heir_needs(origin: Lineage, pin: Path) -> bool:
    """Whether the run that left a pin is not known to have a clean checkpoint of its own since."""
    with contextlib.suppress(OSError, ValueError):
        theirs = files_in(Path(os.fsdecode(pin.read_bytes())), "attempt-*-step-*")
        lineages = (read_lineage(path) for path in theirs if looks_whole(path))
        return not any(each.grade == Grade.clean and each.step > origin.step for each in lineages)
    return True


def _delete(path: Path) -> None:
    """Deletes a checkpoint. One with thousands of files is deleted in the background."""
    remove = threading.Thread(target=shutil.rmtree, args=(path, True))
    try:
        large = read_manifest(path).get("ranks", 0) > MAX_SHARDS
        (path / MANIFEST).unlink()  # first, since the service may be watching no other file
    except (OSError, ValueError):
        large = False
    remove.start()
    if not large:
        remove.join()
