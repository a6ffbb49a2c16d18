"""Lists the weights that a script exports, so that they bear a mark while their steps are in doubt.

Every export is listed in the run's folder, since a doubt may come later. `replayaudit exports`
makes the marks match the doubts of the moment, and all that begins or ends a doubt runs it. The job
does not wait for the service: it first marks whatever it has cause to.
"""

import contextlib
import functools
import json
import logging
import os
import re
import shutil
from collections.abc import Callable, Collection, Iterator
from pathlib import Path
from typing import Any

from google.protobuf import json_format

from replayaudit.digest import digest
from replayaudit.evidence_pb2 import Grade, Lineage
from replayaudit.group.world import World
from replayaudit.record import marks
from replayaudit.record.files import (
    ABSENT,
    delete_file,
    files_in,
    is_folder,
    is_there,
    make_folder,
    read_file,
    stat_of,
    write_file,
)
from replayaudit.torch.checkpoint.keeping import PREVIOUS
from replayaudit.torch.history.proof_folder import finished_copies
from replayaudit.torch.restart import asking
from replayaudit.torch.settings import TorchSettings

MARK = "IN-DOUBT.txt"
#: The job is held up for this long at most. With no answer, its marks stay.
_WAIT_S = 3

log = logging.getLogger("replayaudit")

#: This process's exports, with the job that made each.
_jobs: dict[Path, "DoubtfulExports"] = {}


class DoubtfulExports:
    """One job's. Any rank may use it alone. internal/exports reads the list too."""

    def __init__(self, world: World, settings: TorchSettings) -> None:
        self._world, self._settings = world, settings
        self._listing = world.folder.path / "exports/in-doubt"
        #: This process's entries of the list.
        self._entries: dict[Path, dict[str, Any]] = {}
        world.folder.on_doubt = self.review

    def add(self, export: Path, file: Path, lineage: Lineage) -> None:
        """Lists what was just saved, which is or holds that `file` of weights. Raises OSError."""
        export, status = _real(export), stat_of(file)
        mark = export / MARK if is_folder(export) else _beside(export)
        entry: dict[str, Any] = {"mark": str(mark), "lineage": json_format.MessageToDict(lineage)}
        entry |= {"file": file.name, "size": status.size_bytes, "written_ns": status.modified_ns}
        _follow_files()
        self._follow_earlier(export, entry)
        self._list(export, entry)
        # The entry comes first, so a doubt that is noted after this look finds it.
        if not (doubt := self._cause(lineage, self._settings.accept_doubtful)):
            delete_file(mark)
            return
        self._mark(entry, doubt)
        if not self._ask("--only", self._place_of(entry).name) and not self._cause(lineage):
            delete_file(mark)  # It has no service, which alone could have known more.
        if is_there(mark):
            log.warning("replayaudit: %s is IN DOUBT; see %s", export, mark)

    def taint(self, steps: Collection[int]) -> None:
        """Marks for good what was saved of these steps, as their update is wrong or unverified."""
        for export, entry in self._entries.copy().items():
            if entry["lineage"].get("step") in steps:
                with _logging_failure():
                    entry["lineage"]["grade"] = "tainted"
                    self._mark_if_there(entry)
                    self._list(export, entry)

    def review(self) -> None:
        """Marks the earlier exports of any process that a new doubt reaches."""
        with _logging_failure():
            if entries := [each for each in files_in(self._listing) if not each.suffix]:
                for each in entries:
                    with _logging_failure():
                        self._mark_if_there(json.loads(read_file(each)))
                self._ask()

    @contextlib.contextmanager
    def moving(self, export: Path, to: Path, with_its_folder: bool) -> Iterator[None]:
        """Wraps a renaming. A file's mark is at its new name first. A folder takes marks along."""
        entry = self._entries[export]
        mark = Path(entry["mark"])
        new = to / MARK if mark.name == MARK else _beside(to)
        is_beside = mark.name != MARK and not with_its_folder
        had_mark = is_beside and os.path.exists(new)
        with _logging_failure():
            if is_beside and is_there(mark):
                write_file(new, mark.read_bytes())
        try:
            yield
        except OSError:
            if is_beside and not had_mark:
                new.unlink(missing_ok=True)
            raise
        with _logging_failure():
            self._list(to, entry | {"mark": str(new)})
            delete_file(self._place_of(entry))
            del self._entries[export], _jobs[export]
            if is_beside and is_there(mark):
                os.replace(mark, new)
            elif had_mark:  # That mark was about the file that is gone now.
                new.unlink(missing_ok=True)

    def note_copy(self, export: Path, file: Path, copy: Path) -> None:
        """Lists a copy of a file of that export, if that is the one by which it is known."""
        entry, status = self._entries[export], stat_of(file)
        known_by = entry["size"], entry["written_ns"]
        if (status.size_bytes, status.modified_ns) == known_by:
            new = copy.parent if file != export and file.name == copy.name else copy
            self.add(new, copy, _lineage_in(entry))
            if is_there(mark := Path(entry["mark"])):  # Only the service may know its cause.
                write_file(Path(self._entries[new]["mark"]), read_file(mark))

    def _follow_earlier(self, export: Path, new: dict[str, Any]) -> None:
        """Finds the export whose entry this one is about to replace.

        Another program may have renamed it, or any rank of this job may have moved it aside.
        """
        with contextlib.suppress(*ABSENT, ValueError, KeyError):
            old = json.loads(read_file(self._place_of(new)))
            in_folder = Path(old["mark"]).name == MARK
            aside = [each / export.name for each in files_in(export.parent / PREVIOUS, "before-*")]
            for each in [*files_in(export.parent), *aside]:
                with contextlib.suppress(OSError):
                    status = (each / old["file"] if in_folder else each).stat()
                    is_same = (status.st_size, status.st_mtime_ns) == (
                        old["size"],
                        old["written_ns"],
                    )
                    if is_same and each != export and not each.is_symlink():
                        mark = each / MARK if in_folder else _beside(each)
                        self._list(each, moved := old | {"mark": str(mark)})
                        self._mark_if_there(moved)
                        if each in aside:  # A `verify` may have been killed before it marked it.
                            self._ask("--only", self._place_of(moved).name)

    def _list(self, export: Path, entry: dict[str, Any]) -> None:
        above = [each.stat() for each in export.parents]  # They tell a deletion from an unmounting.
        entry["above"] = [each.st_ino for each in above if each.st_dev == above[0].st_dev]
        self._entries[export], _jobs[export] = entry, self
        make_folder(self._listing, parents=True)
        write_file(self._place_of(entry), json.dumps(entry).encode())

    def _place_of(self, entry: dict[str, Any]) -> Path:
        return self._listing / digest(os.fsencode(entry["mark"])).hex()

    def _mark_if_there(self, entry: dict[str, Any]) -> None:
        lineage = _lineage_in(entry)
        mark = Path(entry["mark"])
        export = mark.parent if mark.name == MARK else Path(str(mark).removesuffix(f".{MARK}"))
        if is_there(export) and (doubt := self._cause(lineage)):
            self._mark(entry, doubt)

    def _mark(self, entry: dict[str, Any], doubt: str) -> None:
        text = f"These weights, of step {entry['lineage'].get('step', 0)}, may be wrong: {doubt}.\n"
        text += f"See: replayaudit exports {self._world.folder.path}\n"
        write_file(Path(entry["mark"]), text.encode())

    def _cause(self, lineage: Lineage, may_have_begun_in_doubt: bool = False) -> str:
        """Only a job that has cause asks the service, since some export in every step."""
        if lineage.grade == Grade.tainted:
            return "they are tainted"
        folder = self._world.folder
        copies = (map(int, re.findall(r"\d+", name)) for name in finished_copies(folder.path))
        proofs = [{"attempt": attempt, "step": step, "grade": "clean"} for attempt, step in copies]
        unknown = "the job may have begun in doubt, and the service cannot say"
        return marks.noted_doubt(folder, lineage, proofs) or unknown * may_have_begun_in_doubt

    def _ask(self, *flags: str) -> bool:
        """Has the service settle the marks. Returns whether the job knows of one."""
        words = "exports", *flags
        return asking.run(self._world, self._settings, *words, wait_s=_WAIT_S) is not None


def _lineage_in(entry: dict[str, Any]) -> Lineage:
    return json_format.ParseDict(entry["lineage"], Lineage(), ignore_unknown_fields=True)


def _beside(file: Path) -> Path:
    return file.with_name(f"{file.name}.{MARK}")


def _real(path: Any) -> Path:
    """It follows no link at the end, as a renaming does not."""
    whole = Path(os.path.abspath(os.fsdecode(path)))
    return whole.parent.resolve() / whole.name


@contextlib.contextmanager
def _logging_failure() -> Iterator[None]:
    try:
        yield
    except FileNotFoundError:  # The script has removed it.
        pass
    except (OSError, ValueError, KeyError) as error:
        log.error("replayaudit: an export in doubt may lack its mark: %s", error)


@functools.cache
def _follow_files() -> None:
    """`pathlib` and `shutil.move` go through these too. `exports` finds other renamings later."""
    os.rename, os.replace = _following(os.rename), _following(os.replace)
    # All of shutil's copies go through the first. The second changes a copy's time.
    shutil.copyfile, shutil.copystat = _noting_copy(shutil.copyfile), _noting_copy(shutil.copystat)


def _noting_copy(copy: Callable[..., Any]) -> Any:
    @functools.wraps(copy)
    def copied(src: Any, dst: Any, *args: Any, **kwargs: Any) -> Any:
        result = copy(src, dst, *args, **kwargs)
        with _logging_failure(), contextlib.suppress(TypeError):  # It may be given descriptors.
            file = _real(src)
            for export in (file, file.parent) if file.is_file() else ():
                if job := _jobs.get(export):
                    job.note_copy(export, file, _real(dst))
        return result

    return copied


def _following(rename: Callable[..., None]) -> Callable[..., None]:
    @functools.wraps(rename)
    def renamed(src: Any, dst: Any, **folders: Any) -> None:
        with contextlib.ExitStack() as moves:
            if not any(folders.values()) and (old := _real(src)) != (new := _real(dst)):
                within = list(_jobs) if os.path.isdir(old) else [old]
                for export in within:
                    if export.is_relative_to(old) and (job := _jobs.get(export)):
                        to = new / export.relative_to(old)
                        moves.enter_context(job.moving(export, to, export != old))
            rename(src, dst, **folders)

    renamed.__module__ = "os"  # where a pickle finds it
    return renamed
