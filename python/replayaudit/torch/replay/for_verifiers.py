"""What a run leaves in its folder so that a verifier can start as it did. Only rank 0 calls these.

If one fails, a proof may later be refused, which is no reason to stop the job.
"""

import contextlib
import re
from collections.abc import Iterable
from pathlib import Path

from replayaudit.record import notes
from replayaudit.record.files import copy_file, files_in, is_file, make_folder
from replayaudit.record.folder import RunFolder

#: Copies of the files that the output folder held at first, and that the run may write again.
INPUTS = "inputs"
#: A pattern for the hosts' spools. internal/view reads it.
_SPOOL = "scripts-spool"


def keep_inputs(folder: RunFolder, output: Path, patterns: Iterable[str]) -> None:
    with contextlib.suppress(OSError):
        found = {
            each for pattern in patterns for each in files_in(output, pattern) if is_file(each)
        }
        for each in () if folder.has_begun() else found:
            make_folder(folder.path / INPUTS)
            copy_file(each, folder.path / INPUTS / each.name)


def note_spool(folder: Path, spool: Path, host: str) -> None:
    parts = (re.sub(r"[*?\[\\]", r"\\\g<0>", each) for each in str(spool.absolute()).split(host))
    pattern = bytes(Path("*".join(parts)))
    notes.put_file(folder / _SPOOL, pattern, "a verifier will have to be told the spool's place")
