"""What the folder knows of the ledger that an attempt was reported to, in case that is lost.

The hosts' agents leave these notes beside each attempt's file; see internal/agent/ledger_notes.go.
"""

import contextlib
import re
from dataclasses import dataclass
from pathlib import Path

from replayaudit.record.files import files_in
from replayaudit.record.folder.identity import Identity


@dataclass(frozen=True, slots=True)
class LedgerNotes:
    #: How many halts and disputes of the run that ledger is known to hold.
    marks: int
    #: Patterns for the notes which say that it holds some, or that it may.
    against: list[Path]
    #: Whether it held none of those, nor a bad step of the attempt, when it was last heard from.
    is_clear: bool
    #: The note of its addresses, if there is one.
    of_service: list[Path]


class Services(Identity):
    def note_halt(self, attempt: int) -> None:
        """Says that the ledger needs a halt, in case the evidence for that never gets there."""
        with contextlib.suppress(OSError):
            (self._attempts / f"{attempt}.marks-1").touch()

    def ledger_notes(self, attempt: int) -> LedgerNotes:
        names = [path.name for path in files_in(self._attempts)]
        found = filter(None, (re.fullmatch(r"(\d+)\.marks-(\d+)", name) for name in names))
        after, last = self.vetted(attempt), self._former_end(attempt) or 2**32
        noted = sorted((int(m[1]), int(m[2])) for m in found if after < int(m[1]) <= last)
        service = self.service_of(attempt)
        since = [(each, count) for each, count in noted if each >= attempt]
        # A ledger that never heard of this attempt may hold something against its ancestors.
        before = [count for each, count in noted[-1:] if self.service_of(each) == service]
        marks = max([*before, *(count for _, count in since)], default=0)
        against = [self._attempts / "*.marks-*"] if marks else []
        missed = files_in(self.path / "misses", "[0-9]*-*.miss")
        if any(after < int(note.name.partition("-")[0]) <= last for note in missed):
            against.append(self.path / "misses" / "*")
        was_heard = bool(since) and self.service_of(since[0][0]) == service
        is_clear = was_heard and not against and f"{attempt}.tainted" not in names
        return LedgerNotes(marks, against, is_clear, files_in(self._attempts, f"{attempt}.shared"))
