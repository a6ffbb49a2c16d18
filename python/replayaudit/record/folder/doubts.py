"""The folder's notes of the steps that are withdrawn or doubtful. internal/notes reads them too."""

import contextlib
import logging
import re
from collections.abc import Callable, Iterable, Mapping
from pathlib import Path
from typing import Any

from replayaudit.evidence_pb2 import (
    Lineage,
    Point,
    Work,
)
from replayaudit.record.files import (
    ABSENT,
    delete_file,
    files_in,
    is_there,
    make_folder,
    read_file,
    write_file,
)
from replayaudit.record.folder.identity import Identity

#: Earlier releases take a note only with this start of a suffix. internal/notes has it too.
_AGAIN, _OF = "-open-again", "-open-of-"
#: The `cleared` of a checkpoint that the service lists.
Cleared = Iterable[Mapping[str, Any]]

log = logging.getLogger("replayaudit")


class Doubts(Identity):
    #: Is called after this process has noted that steps are doubtful or withdrawn.
    on_doubt: Callable[[], None] | None = None

    def note_withdrawn(
        self, after: Point, last_attempt: int, dissent: Point | None = None, chip: bytes = b""
    ) -> str:
        """Records that all checkpoints from a step to an attempt's end are withdrawn.

        That is for a failed sample, or for a verifier's `dissent`. A restart may ask the service
        before that has heard of it. internal/client reads this too. Returns the note's name.
        A look back at the `chip` with that id can answer it.
        """
        name = f"{after.attempt}-{after.step}-{last_attempt}{_of(chip)}"
        name += f"-at-{dissent.attempt}-{dissent.step}" if dissent else self._again(last_attempt)
        self._withdraw(name)
        if self.on_doubt:
            self.on_doubt()
        return name

    def note_open_sample(self, after: Point, sample: Work) -> None:
        """Like `note_withdrawn`, for a sample that differs, until its case has noted its own."""
        self._withdraw(f"{after.attempt}-{after.step}-{sample.attempt}-open-{sample.step}")

    def forget_open_sample(self, sample: Work) -> None:
        with contextlib.suppress(OSError):
            for note in files_in(self.path / "withdrawn", f"*-{sample.attempt}-open-{sample.step}"):
                delete_file(note)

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
                delete_file(note)
        delete_file(self.path / "refuted" / f"{proved.attempt}-{proved.step}")

    def is_withdrawn(self, point: tuple[int, int], vetted: int = 0, cleared: Cleared = ()) -> bool:
        """Whether `note_withdrawn` covers the checkpoint of this attempt and step."""
        return self._is_noted("withdrawn", point, vetted, cleared)

    def is_beyond_replays(self, point: tuple[int, int]) -> bool:
        """Like `is_withdrawn`, without the notes that a look back could answer."""
        return self.is_withdrawn(point, cleared=[{"chip": "", "attempt": point[0]}])

    def has_heard_dissent(self, point: tuple[int, int]) -> bool:
        """Whether a verifier's dissent, that some service has heard of, covers a checkpoint."""
        return self.is_refuted(point) or self._is_noted("dissents", point, 0, ())

    def is_refuted(self, point: tuple[int, int]) -> bool:
        return is_there(self.path / "refuted" / "{}-{}".format(*point))

    def note_doubtful(self, first_attempt: int, last_attempt: int, chip: bytes = b"") -> None:
        """Like `note_withdrawn`, for the attempts of a convicted chip or a lone suspect."""
        try:
            make_folder(folder := self.path / "doubtful")
            name = f"{first_attempt}-0-{last_attempt}{_of(chip)}{self._again(last_attempt)}"
            write_file(folder / name, b"")
        except OSError as error:
            log.warning("only the service will know which checkpoints are doubtful: %s", error)
        if self.on_doubt:
            self.on_doubt()

    def is_doubtful(self, point: tuple[int, int], vetted: int = 0, cleared: Cleared = ()) -> bool:
        return self._is_noted("doubtful", point, vetted, cleared)

    def _again(self, attempt: int) -> str:
        """Ends the name of a note about a former run's attempt, which no start has vetted."""
        with contextlib.suppress(OSError):
            return _AGAIN if self._former_end(attempt) else ""
        return _AGAIN

    def _withdraw(self, name: str, kind: str = "withdrawn") -> None:
        try:
            make_folder(folder := self.path / kind)
            write_file(folder / name, b"")
        except OSError as error:
            log.warning("only the service will know which checkpoints are withdrawn: %s", error)

    def _notes(self, kind: str) -> dict[Path, str]:
        """With their names. A dissent's stays in its proof's folder if `verify` is killed."""
        notes = {each: each.name for each in files_in(self.path / kind)}
        for proof in files_in(self.path, "attempt-*-verified*") if kind == "withdrawn" else ():
            with contextlib.suppress(*ABSENT, ValueError):
                notes[proof / "dissent"] = read_file(proof / "dissent").decode()
        return notes

    def _is_noted(self, kind: str, point: tuple[int, int], vetted: int, cleared: Cleared) -> bool:
        form = r"(\d+)-(\d+)-(\d+)(-at-|-open-|$)"
        answered = [_OF + each["chip"] for each in cleared if each["attempt"] == point[0]]
        names = (n for n in self._notes(kind).values() if not any(each in n for each in answered))
        spans = filter(None, (re.match(form, name) for name in names))
        counted = (s for s in spans if s[4] == "-at-" or _AGAIN in s.string or int(s[3]) > vetted)
        return any((int(s[1]), int(s[2])) < point and point[0] <= int(s[3]) for s in counted)


def _of(chip: bytes) -> str:
    return _OF + chip.hex() if chip else ""
