"""Leaves facts about checkpoints in the run's folder, which is their second outbox.

The evidence for one may be held up in a spool. Whoever sees a fact that the ledger lacks submits
it. internal/outbox reads them; `ask.py` asks what follows from them. Each is written once.

withdrawn/          one empty file for each stretch of steps that a sample or a proof put in doubt
doubtful/           likewise for the steps of each chip that is convicted or the lone suspect
dissents/           notes from withdrawn/ that the service has heard of, kept for other runs'
pruned/             a note of each clean copy that was pruned, as other runs need its proof
refuted/            for those too, the checkpoints whose contents a verifier differs from
looked-back/        what each look back found
saves/              the paths of the newest checkpoints that were read back and reported
trained-past/       one empty file for each start's first checkpoint, once a later step is committed
"""

import contextlib
import hashlib
import logging
import os
import re
from pathlib import Path

from replayaudit.evidence_pb2 import Chip, Lineage, Point, Work
from replayaudit.record.files import write_file
from replayaudit.store import FAILURES

_SAVES_KEPT = 16

log = logging.getLogger("replayaudit")


class Outbox:
    """The part of a `RunFolder` that holds those facts."""

    path: Path
    #: The job has restarted without the service's word. Only rank 0 knows.
    went_on_alone = False
    _first_save: Point | None = None
    _is_past_first_save = False

    def note_saved(self, saved: Lineage, path: str) -> None:
        """Lets a restart go on from a checkpoint while the service is away."""
        if saved.step and self._first_save is None:
            self._first_save = Point(attempt=saved.attempt, step=saved.step)
        with contextlib.suppress(*FAILURES):
            (folder := self.path / "saves").mkdir(exist_ok=True)
            name = f"attempt-{saved.attempt}-step-{saved.step}"
            write_file(folder / name, os.fsencode(path), sync=False)
            listed = (each.name for each in folder.iterdir())
            names = sorted(listed, key=lambda n: [*map(int, re.findall(r"\d+", n))])
            for old in () if self.went_on_alone else names[:-_SAVES_KEPT]:
                (folder / old).unlink()

    def note_progress(self, step: int) -> None:
        """Shows that the job was not killed in its first save, so the service should know that.

        `resume` then does not give step 0 in its place.
        """
        if (first := self._first_save) and step > first.step and not self._is_past_first_save:
            with contextlib.suppress(*FAILURES):
                (folder := self.path / "trained-past").mkdir(exist_ok=True)
                write_file(folder / f"attempt-{first.attempt}-step-{first.step}", b"")
                self._is_past_first_save = True

    def note_withdrawn(
        self,
        after: Point,
        last_attempt: int,
        dissent: Point | None = None,
        chip: Chip | None = None,
    ) -> str:
        """Records that all checkpoints from a step to an attempt's end are withdrawn.

        That is for a `chip`'s failed sample, or a verifier's `dissent`. A restart may ask the
        service before that has heard of it. Returns its name.
        """
        name = f"{after.attempt}-{after.step}-{last_attempt}"
        name += f"-at-{dissent.attempt}-{dissent.step}" if dissent else _of_chip(chip)
        self._withdraw(name)
        return name

    def note_open_sample(self, after: Point, sample: Work) -> None:
        """Like `note_withdrawn`, for a sample that differs, until its case has noted its own."""
        self._withdraw(f"{after.attempt}-{after.step}-{sample.attempt}-open-{sample.step}")

    def forget_open_sample(self, sample: Work) -> None:
        with contextlib.suppress(*FAILURES):
            for note in self.path.glob(f"withdrawn/*-{sample.attempt}-open-{sample.step}"):
                note.unlink()

    def note_doubtful(
        self, first_attempt: int, last_attempt: int, chip: Chip | None = None
    ) -> None:
        """Like `note_withdrawn`, for the attempts of a convicted chip or a lone suspect."""
        try:
            (folder := self.path / "doubtful").mkdir(exist_ok=True)
            write_file(folder / f"{first_attempt}-0-{last_attempt}{_of_chip(chip)}", b"")
        except OSError as error:
            log.warning("only the service will know which checkpoints are doubtful: %s", error)

    def note_refuted(self, at: Point) -> None:
        """Only this checkpoint's own proof deletes the note. internal/outbox reads it."""
        self._withdraw(f"{at.attempt}-{at.step}", "refuted")

    def is_refuted(self, point: tuple[int, int]) -> bool:
        return (self.path / "refuted" / "{}-{}".format(*point)).exists()

    def forget_dissents(self, proved: Lineage) -> None:
        """Deletes the notes of dissents about the steps that led to a proved checkpoint."""
        reached = {each.attempt: each.step for each in proved.ancestors}
        reached[proved.attempt] = proved.step
        for note, name in (self._notes("withdrawn") | self._notes("dissents")).items():
            at = re.search(r"-at-(\d+)-(\d+)$", name)
            if at and int(at[2]) <= reached.get(int(at[1]), 0):
                note.unlink(missing_ok=True)
        (self.path / "refuted" / f"{proved.attempt}-{proved.step}").unlink(missing_ok=True)

    def _withdraw(self, name: str, kind: str = "withdrawn") -> None:
        try:
            (folder := self.path / kind).mkdir(exist_ok=True)
            write_file(folder / name, b"")
        except OSError as error:
            log.warning("only the service will know which checkpoints are withdrawn: %s", error)

    def _notes(self, kind: str) -> dict[Path, str]:
        """With their names. A dissent's stays in its proof's folder if `verify` is killed."""
        notes = {each: each.name for each in self.path.glob(f"{kind}/*")}
        for each in self.path.glob("attempt-*-verified*/dissent") if kind == "withdrawn" else ():
            with contextlib.suppress(OSError, ValueError):
                notes[each] = each.read_text()
        return notes


def chip_id(chip: Chip) -> bytes:
    """A chip as a launch lists it."""
    return b"".join(hashlib.sha256(name.encode()).digest()[:8] for name in (chip.serial, chip.host))


def _of_chip(chip: Chip | None) -> str:
    """Ends the name of a note that a look back at this chip can answer."""
    return f"-of-{chip_id(chip).hex()}" if chip else ""
