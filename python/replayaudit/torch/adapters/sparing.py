"""Keeps a script that prunes its own saves from deleting one that may still be needed.

Such a save is deleted at a later pruning instead, even if the job has been restarted by then.
"""

import contextlib
import os
import re
import shutil
from collections.abc import Callable, Collection, Iterator
from pathlib import Path
from typing import Any

from replayaudit.digest import digest
from replayaudit.record import checkpoint
from replayaudit.record.files import delete_file, files_in, make_folder, read_file, write_file
from replayaudit.torch.checkpoint.keeping import PREVIOUS
from replayaudit.torch.checkpoint.ownership import is_audited
from replayaudit.torch.framework import FrameworkAudit
from replayaudit.torch.imports import wrap_in_place

#: In the run's folder: a file with the path of each, named by the digest of its manifest.
_SPARED = "spared"
_NUMBER = re.compile(r"\d+(?=[^/]*$)")


def spare_needed_saves(audit: object, folder: Path | str) -> None:
    """Follows `shutil.rmtree` for the rest of the process. `folder` is the run's."""
    if not isinstance(audit, FrameworkAudit) or audit.verifying or audit.failure:
        return
    folder, asked_in = Path(folder).resolve(), dict[Path, int]()

    def delete(rmtree: Callable[..., None], path: Any, *args: Any, **kwargs: Any) -> None:
        is_plain = isinstance(path, str | Path) and kwargs.get("dir_fd") is None
        save = Path(path).resolve() if is_plain else folder
        if not (_is_in_a_series(save, audit.saved_to) and (name := _name_of(save))):
            return rmtree(path, *args, **kwargs)
        # A script that asks again at once is waiting for it to go.
        insists, asked_in[save] = asked_in.get(save) == audit.lineage.step, audit.lineage.step
        for note in files_in(folder / _SPARED, "[0-9a-f]" * 32):
            with contextlib.suppress(OSError):  # Another rank may be doing the same.
                earlier = Path(os.fsdecode(read_file(note)))
                if earlier != save and _name_of(earlier) != note.name:
                    delete_file(note)
                elif earlier != save and not audit.protects(earlier):
                    rmtree(earlier)
        if insists or not audit.protects(save):
            return rmtree(path, *args, **kwargs)
        with contextlib.suppress(OSError):  # It then stays until somebody deletes it.
            make_folder(folder / _SPARED)
            write_file(folder / _SPARED / name, os.fsencode(save))
        return None

    wrap_in_place(shutil.rmtree, delete)


def ways_back(
    protects: Callable[[Path], bool], folder: Path, homes: Collection[Path], names: str
) -> Iterator[Path]:
    """The checkpoints that a restart may go on from: in their `homes`, moved aside, or as copies.

    What such a one takes for the best model must be kept too. `folder` is the run's.
    """
    aside = (each for home in homes for each in files_in(home / PREVIOUS, "step-*"))
    for place in *homes, *aside, *files_in(folder, "attempt-*-verified*"):
        yield from (each for each in files_in(place, names) if is_audited(each) and protects(each))


def _is_in_a_series(save: Path, saved_to: Collection[Path]) -> bool:
    """Whether the job has saved under such a name with another number.

    A script may want any other name back, to copy or move a save there.
    """
    series = _NUMBER.sub("0", str(save))
    return any(each != save and _NUMBER.sub("0", str(each)) == series for each in tuple(saved_to))


def _name_of(save: Path) -> str:
    """Another save under the same name has another. It is "" if no audit has read it back."""
    with contextlib.suppress(OSError):
        return digest(read_file(save / checkpoint.MANIFEST)).hex()
    return ""
