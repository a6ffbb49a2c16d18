"""Decides which checkpoints a run may still need, and deletes the others."""

import contextlib
import logging
import os
import threading
from collections.abc import Collection
from pathlib import Path

from replayaudit.digest import digest
from replayaudit.evidence_pb2 import (
    Feedback,
    Grade,
    Lineage,
    Point,
)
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
    delete_file,
    delete_folder,
    files_in,
    is_file,
    is_there,
    make_folder,
    read_file,
    same_place,
    write_file,
)
from replayaudit.record.folder.cases import Cases
from replayaudit.record.folder.lineages import attempts_of, led_to
from replayaudit.record.folder.origins import Origins
from replayaudit.record.folder.services import Services

log = logging.getLogger("replayaudit")


class Retention(Origins, Services, Cases):
    def __init__(self, path: Path | str, opens: bool = True) -> None:
        super().__init__(path, opens)
        self._unwritten_misses: set[Path] = set()

    def being_verified(self) -> Path | None:
        with contextlib.suppress(*ABSENT, ValueError):
            return Path(read_file(self.path / "verifying").decode())
        return None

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
        - those of a run that the folder was before, which no feedback pins: if that may be halted,
          if their grade is above the job's, or if a failed sample could withdraw all later ones;
        - if the job `waits`, those that no certificate in its past has overtaken. Their own may be
          on its way, or they are withdrawn and could be proved.

        So is any of which the storage does not let it tell.
        """
        try:
            is_better = feedback is not None and saved.grade > job.grade
            if is_better and self._former_end(saved.attempt) and self.can_be_certified(saved):
                return True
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
        if saved.step and attempts_of(job).isdisjoint(attempts_of(saved)):
            return True
        if self._had_one_host(job.attempt) and not self._had_one_host(saved.attempt):
            return True
        if feedback is None or not (waits and self.can_be_certified(saved)):
            return False
        newest = feedback.certified
        if self._former_end(saved.attempt):
            is_fallback = _point(saved) <= _point(job.last_passed_sample) < _point(newest)
            if is_fallback and job.grade != Grade.clean:
                return True
            if self.ledger_notes(saved.attempt).against:
                return True
        older = _point(saved) < _point(newest)
        return not (older and saved.step <= newest.step and led_to(newest, job))

    def can_be_certified(self, saved: Lineage) -> bool:
        """One host can earn only `screened`, and only in a run that has not had several."""
        if not self._had_one_host(saved.attempt):
            return saved.grade != Grade.tainted
        earlier = (each for each in self._taken() if each < saved.attempt)
        return saved.grade == Grade.screened and all(map(self._had_one_host, earlier))

    def note_certified(self, feedback: Feedback) -> None:
        """Tells the runs that this one began from which attempts have a certified clean state."""
        for path in map(Path, feedback.pinned):
            with contextlib.suppress(OSError, ValueError):  # They only keep a checkpoint longer.
                if is_there(self.path / "origins") and same_place(path.parent, self.path):
                    saved = read_lineage(path)
                    if saved.grade == Grade.clean and saved.step:
                        (self._attempts / f"{saved.attempt}.certified").touch()

    def has_outgrown(self, origin: Lineage, saved: Lineage) -> bool:
        """Whether a checkpoint of this run is known to replace the one that it began from."""
        if not (saved.grade == Grade.clean and saved.step > origin.step):
            return False
        begun = (each.lineage for one in self.origins_of(saved) for each in (one, one.earlier))
        return (
            _point(origin) in map(_point, begun)
            and is_there(self._attempts / f"{saved.attempt}.certified")
            and self.can_be_certified(saved)
            and not self.ledger_notes(saved.attempt).against
        )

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
                (note.with_name(f"{at}-named.miss")).touch()
                delete_file(note)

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
        attempts = attempts_of(lineage)

        def unrelated(path: Path) -> bool:
            try:
                other = read_lineage(path)
            except ValueError as error:  # without a manifest it was never finished
                return not isinstance(error.__cause__, FileNotFoundError)
            return other.grade != Grade.tainted and attempts.isdisjoint(attempts_of(other))

        others = ((a, step) for a, step in self.checkpoints() if step > 0 and a not in attempts)
        return [point for point in others if unrelated(self.checkpoint_path(*point))]

    def _replaced(
        self, keep: int, feedback: Feedback | None, job: Lineage, good_step: int | None
    ) -> list[Path]:
        points = self.checkpoints()
        if len(points) <= keep:  # Every rank waits while the manifests are read.
            return []
        found = {self.checkpoint_path(*p): self._lineage_at(p, job) for p in points}
        saved = {path: lineage for path, lineage in found.items() if lineage is not None}
        whole = [path for path in saved if looks_whole(path)]
        spared = {*list(saved)[-keep:], *whole[-1:]}
        spared.update(path for path in saved if saved[path].step == good_step)
        for work in (claim.work for claim in self.open_claims()):  # Its replay begins there.
            before = (path for path in whole if saved[path].step == work.step - 1)
            spared.update([path for path in before if saved[path].attempt <= work.attempt][-1:])
        if feedback is not None:
            spared.update([path for path in whole if self.can_be_certified(saved[path])][-2:])
            spared.update(self._best_of_former_runs({p: saved[p] for p in whole}, job, feedback))
            if not any(same_place(Path(each).parent, self.path) for each in feedback.pinned):
                feedback = Feedback(pinned=feedback.pinned)  # Its certificates are of other files.
        others = (path for path in saved if path not in spared)
        return [path for path in others if not self._needs(path, saved[path], job, feedback, True)]

    def _best_of_former_runs(
        self, whole: dict[Path, Lineage], job: Lineage, feedback: Feedback
    ) -> Collection[Path]:
        """The newest of each grade above all later pins. The pins do not reach behind a move."""
        pinned = [
            v for path, v in whole.items() if any(same_place(path, p) for p in feedback.pinned)
        ]

        def is_best(saved: Lineage) -> bool:
            return not any(p.grade >= saved.grade and p.attempt >= saved.attempt for p in pinned)

        return {
            (each.grade, led_to(each, job)): path
            for path, each in whole.items()
            if is_best(each) and self._former_end(each.attempt) and self.can_be_certified(each)
        }.values()

    def _write_misses(self) -> None:
        for note in self._unwritten_misses:
            make_folder(note.parent)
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
                if not self._former_end(int(attempt)):  # The feedback is not that run's.
                    delete_file(note)
            elif not held:
                held = True
                log.warning("keeping all checkpoints, as the self-check missed an error: %s", note)
        return held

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
        if is_file(path / FAILED):
            saved.grade = Grade.tainted
        saved.attempt, saved.step = point
        return saved


def _heir_needs(origin: Lineage, pin: Path) -> bool:
    """Whether the run that left a pin is not known to have a clean checkpoint of its own since.

    A manifest says `clean` even if its run is halted, had too few hosts for a certificate, or lost
    its evidence.
    """
    with contextlib.suppress(OSError, ValueError):
        place = Path(os.fsdecode(read_file(pin)))
        if not is_there(place / "attempts"):  # To open a run's folder would create it.
            return True
        heir, (_, _, *name, _) = Retention(place), pin.name.split(".")
        if name and name[0] not in (digest(each.encode()).hex() for each in heir.full_names()):
            return True  # Another run has taken its place.
        theirs = filter(looks_whole, files_in(heir.path, "attempt-*-step-*"))
        return not any(heir.has_outgrown(origin, read_lineage(each)) for each in theirs)
    return True


def _point(at: Lineage | Point) -> tuple[int, int]:
    return at.attempt, at.step


def _delete(path: Path) -> None:
    """Deletes a checkpoint. One with thousands of files is deleted in the background."""

    def delete_the_rest() -> None:
        with contextlib.suppress(OSError):  # The next pruning finds what is left.
            delete_folder(path)

    remove = threading.Thread(target=delete_the_rest)
    try:
        large = read_manifest(path).get("ranks", 0) > MAX_SHARDS
        delete_file(path / MANIFEST)  # first, since the service may be watching no other file
    except (OSError, ValueError):
        large = False
    remove.start()
    if not large:
        remove.join()
