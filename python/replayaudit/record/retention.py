"""Decides which checkpoints a run still needs, and deletes the rest of the audit's own."""

import contextlib
import re
import threading
from pathlib import Path

from replayaudit.evidence_pb2 import (
    Feedback,
    Grade,
    Lineage,
)
from replayaudit.paths import as_path
from replayaudit.record.attempts import Attempts
from replayaudit.record.checkpoint import MANIFEST, MAX_SHARDS, read_lineage, read_manifest
from replayaudit.record.files import remove_tree, same_place
from replayaudit.record.lineage import attempts_of, led_to
from replayaudit.record.outbox import Outbox


class Retention(Attempts, Outbox):
    """The part of a `RunFolder` that holds its checkpoints."""

    def checkpoint_path(self, attempt: int, step: int) -> Path:
        return self.path / f"attempt-{attempt}-step-{step}"

    def checkpoints(self) -> list[tuple[int, int]]:
        """The attempt and step of each, oldest first."""
        names = (re.fullmatch(r"attempt-(\d+)-step-(\d+)", p.name) for p in self.path.iterdir())
        return sorted((int(name[1]), int(name[2])) for name in names if name)

    def being_verified(self) -> Path | None:
        with contextlib.suppress(OSError, ValueError):
            return as_path((self.path / "verifying").read_text())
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
        lineage, and for a job on one host, those of larger jobs. With the service's `feedback`:

        - those that it has pinned, and the one that is being verified;
        - if the job `waits`, those that no certificate in its past has overtaken. Their own may be
          on its way, or they are withdrawn and could be proved. So old feedback only keeps more.

        A job that `went_on_alone` needs all, until the service has certified one of its own.
        """
        if self.went_on_alone and not (feedback and feedback.certified.attempt >= job.attempt):
            return True
        self.went_on_alone = False
        pinned = [*feedback.pinned, self.being_verified()] if feedback is not None else []
        if any(each and same_place(path, each) for each in pinned):
            return True
        if saved.grade == Grade.tainted:
            return False
        if saved.step and attempts_of(job).isdisjoint(attempts_of(saved)):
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

    def prune(
        self, keep: int, feedback: Feedback | None, lineage: Lineage, good_step: int | None = None
    ) -> None:
        """Deletes all but the newest `keep` checkpoints, and those that the run `needs`.

        With `feedback` it also keeps the two newest that can be certified, in case a pinned one is
        lost before the feedback says so. After a failed save, `good_step` is that of the last one
        that succeeded, which is kept too.
        """
        saved = {point: self._lineage_at(point, lineage) for point in self.checkpoints()}
        spared = {*list(saved)[-keep:], *(point for point in saved if point[1] == good_step)}
        if feedback is not None:
            spared.update([p for p in saved if self.can_be_certified(saved[p])][-2:])
            if not any(same_place(as_path(each).parent, self.path) for each in feedback.pinned):
                feedback = Feedback(pinned=feedback.pinned)  # Its certificates are of other files.
        for point in saved:
            path = self.checkpoint_path(*point)
            if point not in spared and not self.needs(path, saved[point], lineage, feedback):
                _delete(path)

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

    def _lineage_at(self, point: tuple[int, int], job: Lineage) -> Lineage:
        """A checkpoint's lineage, or what is safe to assume if its manifest cannot be read."""
        try:
            saved = read_lineage(self.checkpoint_path(*point))
        except ValueError as error:
            saved = Lineage(grade=Grade.screened)
            if isinstance(error.__cause__, FileNotFoundError):  # unfinished, so no lineage needs it
                saved.ancestors.add(attempt=job.attempt)
        saved.attempt, saved.step = point
        return saved


def _delete(path: Path) -> None:
    """Deletes a checkpoint. One with thousands of files is deleted in the background."""
    remove = threading.Thread(target=remove_tree, args=(path,))
    try:
        large = read_manifest(path).get("ranks", 0) > MAX_SHARDS
        (path / MANIFEST).unlink()  # first, since the service may be watching no other file
    except (OSError, ValueError):
        large = False
    remove.start()
    if not large:
        remove.join()
