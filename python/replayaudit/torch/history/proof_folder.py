"""The folder that a proof writes. Each has one of its own, so a `clean` copy is never rewritten.

It is beside the checkpoint's step logs, as NAME-verified or NAME-verified-2 and so on. `replayaudit
verify` makes it, and lists in it the copies that the service holds to be clean and intact. That
side is in internal/proof.
"""

import contextlib
import re
from pathlib import Path

from replayaudit.evidence_pb2 import Lineage, Point
from replayaudit.group.world import World
from replayaudit.manager import StoppedError
from replayaudit.record.files import (
    delete_folder,
    files_in,
    is_file,
    make_folder,
    read_file,
    read_if_there,
    write_file,
)
from replayaudit.torch.history import private_files
from replayaudit.torch.preflight import SetupError, refuse

#: The files in it besides the checkpoint: the command's list, a sign that a job has begun to use
#: the folder, one that it has reported its copy, what it has withdrawn instead, its wish for
#: another start, why it has refused, and the stretch that must be proved first.
OWN_FILES = "order", "taken", "proved", "dissent", "refuted", "retry", "refusal", "stretch"
ORDER, TAKEN, PROVED, DISSENT, REFUTED, RETRY, REFUSAL, STRETCH = OWN_FILES
#: In the command's list, this comes before a clean copy that the proof must not begin at.
PASSED_OVER = "!"
#: As a retry's start, it asks for the same one. In the list, it comes before what that try found.
AGAIN = "="

_SUFFIX = re.compile(r"-verified(?:-(\d+))?$")


class ProofFolder:
    """Takes a folder for a proof of `target`. All ranks make the same calls."""

    def __init__(self, world: World, target: Path) -> None:
        self._world, self.target, names, problem = world, target, [], ""
        #: On rank 0: whether a command has made the folder.
        self._is_ordered = False
        if target.parent.resolve() != world.folder.path.resolve():
            problem = f"{target} is not in this job's folder, {world.folder.path}"
        elif world.rank == 0:
            try:
                with private_files.real_files():
                    starts = clean_copies(target)
                    names = [(path := _take(target)).name, *starts.values()]
                    self._is_ordered = _has(path, ORDER)
            except OSError as error:
                problem = f"cannot make a folder for the proof: {error}"
        refuse(world, problem)
        own, *names = world.side_channel.all_reduce(" ".join(names).encode()).decode().split()
        self.path = world.folder.path / own
        #: Hashes of the states that earlier tries have built at step 0, or of their scores.
        self.first_states = [name[1:] for name in names if name[0] == AGAIN]
        #: The copies that the proof may begin at, by the names of their originals.
        self.starts = {original_of(name): name for name in names if name[0] != PASSED_OVER}
        #: The originals of the clean copies from which an earlier try has found a difference.
        self.passed_over = {original_of(name[1:]) for name in names if name[0] == PASSED_OVER}
        self._written = False
        private_files.share(self.path)

    def note_writing(self) -> None:
        """From now on the service may hear of this path, so it must not be used again."""
        self._written = True

    def note_proved(self, lineage: Lineage) -> None:
        """Also takes back the notes of the dissents that this proof has answered."""
        if self._world.rank == 0:
            write_file(self.path / PROVED, b"")
            with contextlib.suppress(OSError), private_files.real_files():
                self._world.folder.forget_dissents(lineage)

    def note_dissent(self, first: Point, last: Point, last_attempt: int) -> None:
        """Notes which steps differ, in case a restart comes before the service has heard of it.

        A job that cannot leave its view cannot write in the run's folder, so its command does.
        """
        if self._world.rank == 0:
            after = Point(attempt=first.attempt, step=first.step - 1)
            with private_files.real_files():
                name = self._world.folder.note_withdrawn(after, last_attempt, dissent=last)
            with contextlib.suppress(OSError):
                write_file(self.path / DISSENT, name.encode())

    def note_refuted(self, at: Point) -> None:
        """Notes that a checkpoint's contents differ, for the runs that began from it."""
        if self._world.rank == 0:
            with private_files.real_files():
                self._world.folder.note_refuted(at)
            if self._is_ordered:  # As with a dissent, its command passes this on.
                with contextlib.suppress(OSError):
                    listed = read_if_there(self.path / REFUTED)
                    write_file(self.path / REFUTED, listed, b"%d-%d\n" % (at.attempt, at.step))

    def note_retry(self, found: int, start: str) -> bool:
        """Asks the command to begin before the copy `start`, or if that is "", at a restart.

        `found` is a hash of the difference, or 0 if that start is known to be inexact. Returns
        whether this rank has asked.
        """
        if self._is_ordered:
            with contextlib.suppress(OSError):
                write_file(self.path / RETRY, f"{found} {start}".encode())
                return True
        return False

    def note_stretch(self, end: Point, ranks: int) -> None:
        """Asks the command to prove that checkpoint first, with so many ranks."""
        if self._is_ordered:
            with contextlib.suppress(OSError):
                text = f"{end.attempt} {end.step} {ranks} {self._world.group.size}"
                write_file(self.path / STRETCH, text.encode())

    def abandon(self, error: BaseException) -> None:
        """Deletes it after a failure, unless the command that made it will."""
        if self._is_ordered and isinstance(error, SetupError | StoppedError):
            with contextlib.suppress(OSError):
                if not _has(self.path, DISSENT):  # The service hears of that.
                    write_file(self.path / REFUSAL, str(error).encode(errors="replace"))
        elif self._world.rank == 0 and not (self._written or self._is_ordered):
            with contextlib.suppress(OSError), private_files.real_files():
                delete_folder(self.path)


def original_of(name: str) -> str:
    """The checkpoint that a proof's folder is a copy of. Any other name stays as it is."""
    return _SUFFIX.sub("", name)


def clean_copies(target: Path) -> dict[str, str]:
    """The copies that a proof of `target` may begin at, by the names of their originals.

    A verifier that no command has started has no word from the service, and takes all that proofs
    have finished. Their files are checked as they are loaded.
    """
    if ordered := ordered_for(target):
        return {original_of(n): n for n in reversed(read_file(ordered / ORDER).decode().split())}
    return finished_copies(target.parent)


def finished_copies(folder: Path) -> dict[str, str]:
    return {original_of(each.name): each.name for each in _copies_in(folder) if _has(each, PROVED)}


def _copies_in(folder: Path) -> list[Path]:
    return sorted(filter(_number, files_in(folder, "*-verified*")), key=_number)


def _has(copy: Path, name: str) -> bool:
    """Raises OSError if that cannot be told."""
    return is_file(copy / name)


def _number(copy: Path) -> int:
    suffix = _SUFFIX.search(copy.name)
    return int(suffix[1] or 1) if suffix else 0


def _copies_of(target: Path) -> list[Path]:
    return [each for each in _copies_in(target.parent) if original_of(each.name) == target.name]


def ordered_for(target: Path) -> Path | None:
    """The folder that a command has made for this proof, if any."""
    waiting = (c for c in _copies_of(target) if _has(c, ORDER) and not _has(c, TAKEN))
    return max(waiting, key=_number, default=None)


def _take(target: Path) -> Path:
    if not (path := ordered_for(target)) and not private_files.inherited():
        number = max(map(_number, _copies_of(target)), default=0) + 1
        path = target.with_name(f"{target.name}-verified-{number}".removesuffix("-1"))
        make_folder(path)
    with contextlib.suppress(FileExistsError):
        if path:
            write_file(path / TAKEN, replace=False)
            return path
    raise OSError("another verifier has just taken it, or the checkpoint was replaced; try again")
