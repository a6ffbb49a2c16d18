"""What a run leaves in its folder so that a verifier can start as it did. Only rank 0 calls these.

If one fails, a proof may later be refused, which is no reason to stop the job.
"""

import contextlib
import re
import shutil
from collections.abc import Iterable
from pathlib import Path

from replayaudit.record.files import write_file
from replayaudit.record.folder import RunFolder

#: Copies of the files that the output folder held at first, and that the run may write again.
INPUTS = "inputs"
#: A pattern for the hosts' spools. internal/view reads it.
_SPOOL = "scripts-spool"


def keep_inputs(folder: RunFolder, output: Path, patterns: Iterable[str]) -> None:
    with contextlib.suppress(OSError):
        found = {each for pattern in patterns for each in output.glob(pattern) if each.is_file()}
        for each in () if folder.has_begun() else found:
            (folder.path / INPUTS).mkdir(exist_ok=True)
            shutil.copy(each, folder.path / INPUTS)


def note_spool(folder: Path, spool: Path, host: str) -> None:
    parts = (re.sub(r"[*?\[\\]", r"\\\g<0>", each) for each in str(spool.absolute()).split(host))
    with contextlib.suppress(OSError):
        write_file(folder / _SPOOL, bytes(Path("*".join(parts))))
