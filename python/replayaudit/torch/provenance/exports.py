"""Weights that a job saves apart from its checkpoints, such as its final model.

They get no certificate. But a job that begins from them must inherit what their run knows. So they
get a note of their lineage, and are matched by their digests with that run's checkpoints.
"""

import contextlib
import copy
import functools
import logging
import os
import shutil
import sys
import threading
import weakref
from collections import deque
from collections.abc import Iterable, Iterator, Mapping, Sequence
from pathlib import Path, PurePath
from typing import Any

import torch
from torch import Tensor, nn

from replayaudit.digest import digest
from replayaudit.evidence_pb2 import Grade, Lineage
from replayaudit.group.world import World
from replayaudit.record import checkpoint
from replayaudit.record.files import (
    delete_folder,
    files_in,
    is_file,
    is_there,
    make_folder,
    name_within,
    read_file,
    stat_of,
    write_file,
)
from replayaudit.record.folder import led_to
from replayaudit.torch.checkpoint import ownership
from replayaudit.torch.checkpoint.ownership import WEIGHTS_NOTE
from replayaudit.torch.history.proof_folder import finished_copies
from replayaudit.torch.history.step_log import StepLog
from replayaudit.torch.provenance.description import Description
from replayaudit.torch.provenance.doubtful_exports import DoubtfulExports

#: It lies there too, for whoever gets a copy of the folder.
_UNPROVED = "UNPROVED.txt"
_WHERE_TO_ASK = (
    "These weights have no certificate. If they come into doubt, a copy of them may get no mark.\n"
    "Before you use them, ask: replayaudit exports {}\n"
    "For a model with a certificate, use: replayaudit deliver\n"
)
_WEIGHTS = "*.safetensors", "*.distcp", "pytorch_model.bin"
#: Earlier releases noted no such file, so it counts only in a folder with none of the others.
_PICKLED_ADAPTER = "adapter_model.bin"
#: A distributed checkpoint is known by this file, which has a random id for each save. To hash its
#: shards too would take one rank many minutes.
SHARDS_INDEX = ".metadata"
SAVERS = ("transformers.modeling_utils", "PreTrainedModel"), ("peft.peft_model", "PeftModel")
#: Where a run keeps its notes of single files, and the attribute that names its folder.
_FILES, _ATTRIBUTE = "exports", "user.replayaudit.folder"
#: An empty folder in `_FILES`, as old as the run. It gets the second name if a note cannot be
#: written, since even a full disk allows that.
_ALL_NOTED, _NOTE_LOST = "all-noted", "note-lost"


class Exports:
    """Notes one job's lineage. It outlasts the audit, and keeps no model alive."""

    def __init__(self, world: World | None = None, marks: DoubtfulExports | None = None) -> None:
        self._world, self._marks = world, marks
        #: Whether the weights may hold an error that the lineage does not show.
        self.is_spoiled = False
        self.is_paused = False
        #: The newest checkpoints, which another thread may still be writing.
        self._checkpoints = deque[Path](maxlen=8)
        #: Those of the model's weights.
        self.shapes = set[torch.Size]()
        #: The grade of the step whose update is not verified yet, and the notes written since.
        self._open: Grade | None = None
        self._open_step = 0
        #: On rank 0, until it is written.
        self._description: Description | None = None
        self._unverified: dict[Path, tuple[Lineage, list[str]]] = {}

    @property
    def await_a_tally(self) -> bool:
        """Whether this rank has noted weights whose update is not verified yet."""
        return bool(self._unverified)

    def begin_update(self, step: int, grade: Grade) -> None:
        self._open_step, self._open = step, grade
        if self._description and self._world:  # Only now has the job got its attempt.
            description, self._description = self._description, None
            description.write(self._world.folder.path, self._world.lineage.attempt)

    def doubt_update(self) -> None:
        """Taints what was saved of it. Neither a repair nor a later proof reaches those files."""
        for notes, (lineage, digests) in self._unverified.copy().items():
            lineage.grade = Grade.tainted
            with self._marking_failure(notes):
                if is_there(notes):
                    try:
                        self._write(notes, lineage, digests)
                    except OSError:  # Emptying it takes no space.
                        os.truncate(notes / checkpoint.MANIFEST, 0)
        if self._marks:
            self._marks.taint({lineage.step for lineage, _ in self._unverified.values()})

    def review_marks(self) -> None:
        """Is called as the job stops, which may be for a chip that another run has named."""
        if self._marks and self._world and not self._world.rank:
            self._marks.review()

    def end_update(self, step: int) -> None:
        """The next may have begun."""
        self._open = None if step >= self._open_step else self._open
        for notes, (lineage, _) in self._unverified.copy().items():  # A save may have a thread.
            if lineage.step <= step:
                del self._unverified[notes]

    @contextlib.contextmanager
    def paused(self, checkpoint: Path) -> Iterator[None]:
        """Wraps the writing of a checkpoint, which gets a manifest instead."""
        self.is_paused = True
        self._checkpoints.append(checkpoint)
        try:
            yield
        finally:
            self.is_paused = False

    def follow(self, named_modules: Sequence[tuple[str, nn.Module]]) -> None:
        """Has `save_pretrained` leave the note. Each part does, in case an adapter is merged."""
        _jobs.append(self)
        keeps = self._is_noting_on_rank_0

        def keep(described: Description) -> None:
            self._description = described if keeps else None

        if self._world:
            Description.of_job(self._world.side_channel, named_modules, keep)
        with contextlib.suppress(OSError):
            if self._world and not self._world.rank:
                make_folder(self._world.folder.path / _FILES / _ALL_NOTED, parents=True)
        for home, name in SAVERS:  # The script may save a copy, or a model that ZeRO has sharded.
            if kind := getattr(sys.modules.get(home), name, None):
                _wrap(kind)
        for _, each in named_modules:
            _followed[each] = self
            self.shapes.update(map(_shape_of, _weights_of(each)))
            if owners := [kind for kind in type(each).__mro__ if "save_pretrained" in vars(kind)]:
                _wrap(owners[0])

    @property
    def is_noting(self) -> bool:
        return bool(self._world) and not self.is_paused

    def note(self, path: Path | str) -> None:
        """Says which state the weights at `path` were taken from. Only rank 0 need call it."""
        if self._is_noting_on_rank_0:
            with self._marking_failure(path := Path(path).absolute()):
                self._note_beside(path, {})
                self._forget_unfinished(path)

    @contextlib.contextmanager
    def noting(self, folder: Path, may_make: bool = True) -> Iterator[None]:
        """Wraps a save. If the job is killed in it, a note that fits no weights refuses an heir.

        Rank 0 leaves the note, and so does any other rank that is seen to write weights there.
        """
        folder, is_mine, is_new, before = folder.absolute(), self._is_noting_on_rank_0, False, {}
        notes = folder / WEIGHTS_NOTE
        with _logging_failure(folder):
            is_new, before = not folder.is_dir(), _stamps_in(folder) if self.is_noting else {}
            if is_mine:
                self.begin_note(folder)
                if (may_make or not is_new) and not (
                    notes.exists() or ownership.is_audited(folder)
                ):
                    self._note_in(notes, [])
        saves = vars(_in_a_save).setdefault("saves", [])
        saves.append((os.path.realpath(folder), written := list[Path]()))
        try:
            yield
        finally:
            saves.pop()
        if is_mine or written:
            with self._marking_failure(folder):
                self._note_beside(folder, {k: v for k, v in before.items() if k not in written})
                self._forget_unfinished(folder)
                with contextlib.suppress(OSError, ValueError):
                    if ownership.manifest_of(notes).get("weights") == []:
                        shutil.rmtree(notes)
                        if is_new:
                            folder.rmdir()  # if nothing was saved

    def begin_note(self, path: Path) -> None:
        """Comes before a save, so that a kill before its `note` leaves one that fits no weights."""
        if self.is_noting:
            with _logging_failure(path):
                self._note_in(self._unfinished(path), [])

    @contextlib.contextmanager
    def noting_file(self, path: Path) -> Iterator[None]:
        """Wraps this rank's own save of one file. See bare_files.py."""
        has_trained = self._world and (self._world.lineage.step or self._open is not None)
        if _is_noted_with_its_folder(path) or not has_trained:
            yield
            return
        self.begin_note(path)
        began = self._lineage()
        yield
        with self._marking_failure(path):
            if path.is_file():
                # A save on another thread may be of an update that was taken back meanwhile.
                if not led_to(began, lineage := self._lineage()):
                    lineage.grade = Grade.tainted
                self._note_file(path, lineage)
                self._mark(path.parent if path.name == SHARDS_INDEX else path, path, lineage)
            self._forget_unfinished(path)

    @contextlib.contextmanager
    def noting_sharded(self, folder: Path) -> Iterator[None]:
        """Wraps a save by `torch.distributed.checkpoint`, on the rank that finishes it."""
        if any(map(folder.resolve().is_relative_to, self._checkpoints.copy())):
            yield
            return
        with self.noting_file(folder / SHARDS_INDEX):
            yield
        if not (folder / SHARDS_INDEX).exists():  # It has another writer, such as Hugging Face's.
            self.note(folder)

    @property
    def _is_noting_on_rank_0(self) -> bool:
        return bool(self.is_noting and self._world and not self._world.rank)

    @contextlib.contextmanager
    def _marking_failure(self, path: Path) -> Iterator[None]:
        """Without its note, a file would pass for one that no audit has seen."""
        assert self._world
        with _logging_failure(path):
            try:
                yield
            except FileNotFoundError:  # Another rank has replaced or removed it.
                raise
            except OSError:
                if not is_there(lost := self._world.folder.path / _FILES / _NOTE_LOST):
                    _note_loss(lost)
                raise

    def _note_beside(self, path: Path, before: Mapping[Path, ownership.Stamp]) -> None:
        """A file that is as it was `before` the save keeps the note that it had."""
        assert self._world
        now = {} if ownership.is_audited(path) else _stamps_in(path)
        if not now or now == before:
            return
        # If it may yet be tainted, that must reach it even under another name. And rank 0, which
        # may have seen no weights yet, may remove another rank's note.
        is_final = self._open is None and not self._world.rank
        notes, digests = ownership.sidecar_folder(path) / WEIGHTS_NOTE, set()
        for file, stamp in now.items():
            is_old = before.get(file) == stamp
            hashed = ownership.digest_of(file) if is_final or is_old else self._note_file(file)
            digests.add(hashed)
            kept = _earlier_note(notes, file)
            if not is_old:
                _discard(kept.parent)
            elif not _lists(kept, hashed) and _lists(notes, hashed):
                make_folder(kept, parents=True)
                write_file(kept / checkpoint.MANIFEST, read_file(notes / checkpoint.MANIFEST))
        self._note_in(notes, sorted(digests))
        self._mark(path, min(now), self._lineage())
        write_file(notes / _UNPROVED, _WHERE_TO_ASK.format(self._world.folder.path).encode())

    def _mark(self, export: Path, file: Path, lineage: Lineage) -> None:
        with _logging_failure(export):
            if self._marks:
                self._marks.add(export, file, lineage)

    def _note_file(self, path: Path, lineage: Lineage | None = None) -> str:
        """Notes it in the run's folder, and returns its digest."""
        assert self._world
        notes, hashed = _link(path, self._world.folder.path)
        self._note_in(notes, [hashed], lineage)
        return hashed

    def _unfinished(self, path: Path) -> Path:
        assert self._world
        return _unfinished_in(self._world.folder.path, path)

    def _forget_unfinished(self, path: Path) -> None:
        _discard(self._unfinished(path).parent)

    def _lineage(self) -> Lineage:
        """That of the weights as they are now."""
        assert self._world
        lineage = copy.deepcopy(self._world.lineage)
        lineage.grade = Grade.tainted if self.is_spoiled else min(lineage.grade, Grade.screened)
        if self._open is not None:
            lineage.step, lineage.grade = self._open_step, min(lineage.grade, self._open)
        return lineage

    def _note_in(self, notes: Path, digests: list[str], lineage: Lineage | None = None) -> None:
        lineage = lineage or self._lineage()
        if self._open is not None:
            self._unverified[notes] = lineage, digests
        self._write(notes, lineage, digests)

    def _write(self, notes: Path, lineage: Lineage, digests: list[str]) -> None:
        assert self._world
        _write_note(notes, lineage, digests, self._world.key.hex(), self._world.folder.path)


def note_delivery(out: Path, folder: Path, manifest: Mapping[str, Any]) -> None:
    """Lets a job that begins from a delivered model inherit what its checkpoint's run knows."""
    lineage, key = ownership.lineage_in(manifest), manifest.get("run") or manifest.get("key", "")
    lineage.grade = min(lineage.grade, Grade.screened)  # See `is_bare_and_proved`.
    with _logging_failure(out):
        for file in weights_in(out):
            notes, hashed = _link(file, folder)
            _write_note(notes, lineage, [hashed], key, folder)


def _note_loss(lost: Path) -> None:
    """It counts as old as the run, or older."""
    try:
        lost.with_name(_ALL_NOTED).rename(lost)
    except FileNotFoundError:
        lost.mkdir(parents=True)
        os.utime(lost, (0, 0))


def _discard(notes: Path) -> None:
    with contextlib.suppress(OSError):
        delete_folder(notes)


@contextlib.contextmanager
def _looking_in(folder: Path, named_by: Path | None) -> Iterator[None]:
    """A folder that is only a guess may be another user's. One that a file names must be read."""
    try:
        yield
    except PermissionError as error:
        if named_by:
            raise ValueError(
                f"the run in {folder} saved {named_by}, and cannot be asked for its grade: "
                f"{error}. Give this job access. Or, to take the weights as given, load a copy "
                "that plain `cp` has made"
            ) from error


def _link(file: Path, folder: Path) -> tuple[Path, str]:
    """Points a file to its run's folder. Returns the place for its note there, and its digest."""
    with contextlib.suppress(OSError):
        os.setxattr(file, _ATTRIBUTE, os.fsencode(str(folder)))
    size, hashed = str(stat_of(file).size_bytes), ownership.digest_of(file)
    return folder / _FILES / size / hashed / WEIGHTS_NOTE, hashed


def _write_note(notes: Path, lineage: Lineage, digests: list[str], key: str, folder: Path) -> None:
    facts = {"weights": digests, "problem": "", "run": key, "folder": str(folder)}
    make_folder(notes, parents=True)
    write_file(notes / checkpoint.MANIFEST, checkpoint.manifest_text(lineage, **facts))


@contextlib.contextmanager
def _logging_failure(path: Path) -> Iterator[None]:
    try:
        yield
    except OSError as error:
        logging.getLogger("replayaudit").error("cannot note the lineage of %s: %s", path, error)


_followed = weakref.WeakKeyDictionary[nn.Module, Exports]()
#: Those of this process, which may save a copy after the model itself is gone.
_jobs: list[Exports] = []
#: The `saves` that a thread is in. Each has its folder, and the weights that it has written there.
_in_a_save = threading.local()


def _is_noted_with_its_folder(file: Path) -> bool:
    """If so, this tells the saves that they have written it."""
    saves, home = vars(_in_a_save).get("saves", ()), os.path.realpath(file.parent)
    is_stock = any(map(file.match, _WEIGHTS))
    lists = [written for folder, written in saves if folder == home]
    for written in lists if is_stock or file.name == _PICKLED_ADAPTER else ():
        written.append(file)
    return is_stock and bool(lists)


def is_followed(model: nn.Module) -> bool:
    """Whether an audit of this process has had it."""
    return model in _followed


def job_with(weights: Iterable[Tensor]) -> Exports | None:
    """The job whose model has these weights. Of copies, it is the last that has their shapes."""
    jobs = [job for job in _jobs if job.is_noting]
    given = list(weights) if jobs and not any(job.is_paused for job in _jobs) else []
    shapes = set(map(_shape_of, given))
    jobs = [job for job in jobs if not job.shapes.isdisjoint(shapes)]
    if len(jobs) > 1:
        places = set(map(_place_of, given)) - {0}
        modules = [(each, job) for each, job in list(_followed.items()) if job in jobs]
        jobs += (job for each, job in modules if places & set(map(_place_of, _weights_of(each))))
    return jobs[-1] if jobs else None


def _weights_of(module: nn.Module) -> Iterator[Tensor]:
    return (each for each in module.parameters(recurse=False) if not nn.parameter.is_lazy(each))


def _shape_of(weight: Tensor) -> torch.Size:
    """That of the whole weight, if ZeRO 3 has sharded it."""
    return torch.Size(getattr(weight, "ds_shape", weight.shape))


def _place_of(weight: Tensor) -> int:
    with contextlib.suppress(RuntimeError):  # It has no memory of its own.
        return weight.data_ptr()
    return 0


def _unfinished_in(folder: Path, path: Path) -> Path:
    return (
        folder
        / _FILES
        / "unfinished"
        / digest(os.fsencode(str(path.resolve()))).hex()
        / WEIGHTS_NOTE
    )


def _notes_in_its_run(path: Path) -> Iterator[Path]:
    """What a run has noted in its own folder of these weights, if that folder can be found."""
    near, files = [path, *path.parents][:4], weights_in(path)
    folders: dict[Path, Path | None] = dict.fromkeys([*near, *(e / "replayaudit" for e in near)])
    for own in files:
        with contextlib.suppress(OSError):  # It has none, or the storage has no such attributes.
            folders[Path(os.fsdecode(os.getxattr(own, _ATTRIBUTE)))] = own
    for folder, named_by in folders.items():
        with _looking_in(folder, named_by):
            found = []
            for file in files:
                if alike := files_in(folder / _FILES / str(stat_of(file).size_bytes)):
                    found.append(alike[0].with_name(ownership.digest_of(file)) / WEIGHTS_NOTE)
            found = [each for each in found if is_there(each / checkpoint.MANIFEST)]
            yield from found or filter(is_there, [_unfinished_in(folder, path)])
            if not found and is_there(lost := folder / _FILES / _NOTE_LOST):
                since_ns = stat_of(lost).modified_ns
                if any(stat_of(each).modified_ns >= since_ns for each in files):
                    yield lost


@functools.cache
def _wrap(kind: Any) -> None:
    # A script's own method may insist on making its folder.
    save, is_stock = kind.save_pretrained, (kind.__module__, kind.__name__) in SAVERS

    @functools.wraps(save)
    def noted(model: nn.Module, *args: Any, **kwargs: Any) -> Any:
        weights = (each for module in model.modules() for each in _weights_of(module))
        exports = _followed.get(model) or job_with(weights)  # It may be a copy, or loaded anew.
        folder = (*args, kwargs.get("save_directory"))[0]
        with contextlib.ExitStack() as notes:
            if exports and isinstance(folder, Path | str):
                for name in "", *getattr(model, "peft_config", ()):
                    if name != "default":  # Any other adapter has a subfolder.
                        notes.enter_context(exports.noting(Path(folder, name), is_stock))
            return save(model, *args, **kwargs)

    kind.save_pretrained = noted


def record_of(path: Path) -> Path | None:
    """The checkpoint with the same weights as `path`, or else their note, if there is either.

    Raises ValueError if the note does not fit them.
    """
    notes = ownership.sidecar_folder(path) / WEIGHTS_NOTE
    if twin := twin_of(path, notes):
        return twin
    noted, lost = _read(notes), None
    # An update may be found wrong after the script has renamed its folder, and the note in it.
    for each in _notes_in_its_run(path):
        if each.name == _NOTE_LOST:
            lost = each
        elif (other := _read(each)).get("weights"):
            if not noted or _was_tainted_since(noted, other):
                return each
        elif not noted:
            noted, notes = other, each
    if not noted and (in_folder := _note_in_its_folder(path)):
        return in_folder
    if not noted and lost:
        unknown = f"the run in {lost.parents[1]} may have saved {path}, and failed to note it"
        raise ValueError(f"{unknown}. To take that as given, delete {lost}")
    if noted and not noted["weights"]:
        raise ValueError(f"the save of {path} was cut short. To take it as given, delete {notes}")
    if noted and set(noted["weights"]) != _digests(path):
        advice = f"If that is meant, delete {notes}"
        raise ValueError(f"the weights in {path} have changed since their run saved them. {advice}")
    return notes if noted else None


def earlier_notes(folder: Path) -> Iterator[Path]:
    """Those of the weights in a folder that its last save did not write."""
    for file in weights_in(folder):
        kept = _earlier_note(folder / WEIGHTS_NOTE, file)
        if _read(kept) and _lists(kept, ownership.digest_of(file)):
            yield kept


def _earlier_note(notes: Path, file: Path) -> Path:
    return notes / f"{file.name}.audit" / WEIGHTS_NOTE


def note_in_its_run(file: Path) -> Path | None:
    """The note of a script's own file, which outlasts that file and whatever replaces it."""
    with contextlib.suppress(OSError, ValueError):  # `record_of` will say so.
        for each in _notes_in_its_run(file):
            if each.name == WEIGHTS_NOTE and _read(each).get("weights"):
                return each
    return None


def run_that_keeps(note: Path) -> Path | None:
    """The folder of the run, if this is a path that `note_in_its_run` gives."""
    is_kept = PurePath(str(note)).match(f"{_FILES}/*/*/{WEIGHTS_NOTE}")
    return note.parents[3] if is_kept else None


def _note_in_its_folder(file: Path) -> Path | None:
    """A script may read just one file of an export."""
    notes = file.parent / WEIGHTS_NOTE
    if is_there(notes) and file in weights_in(file.parent):
        hashed = ownership.digest_of(file)
        if _lists(kept := _earlier_note(notes, file), hashed):
            return kept
        if _lists(notes, hashed):
            return record_of(file.parent)
    return None


def _read(notes: Path) -> dict[str, Any]:
    if ownership.manifest_text(notes) == b"":
        wrong = "the weights come from a wrong update, or their note is damaged"
        raise ValueError(f"{wrong}. To take them as given, delete {notes}")
    return ownership.manifest_of(notes)


def _lists(notes: Path, hashed: str) -> bool:
    """Whether a note may be about a file. One that is damaged or unfinished may be about any."""
    with contextlib.suppress(ValueError):
        noted = ownership.manifest_of(notes)
        return bool(noted) and hashed in (noted["weights"] or [hashed])
    return True


def is_bare_and_proved(notes: Path) -> bool:
    """Whether it notes a script's own file, and a proof has covered the steps that led to that."""
    manifest = ownership.manifest_of(notes)
    if notes.name != WEIGHTS_NOTE or not name_within(notes, Path(manifest["folder"]) / _FILES):
        return False
    folder, saved = Path(manifest["folder"]), ownership.lineage_in(manifest)
    proofs = (StepLog.read(folder, name, 0).lineage for name in finished_copies(folder))
    covered = any(saved.step <= each.step and led_to(saved, each) for each in proofs)
    return covered and saved.grade != Grade.tainted


def _was_tainted_since(note: dict[str, Any], runs_note: dict[str, Any]) -> bool:
    """Only the same save counts, since a file of frozen weights is in later ones too."""
    was, now = map(ownership.lineage_in, (note, runs_note))
    return (was.attempt, was.step) == (now.attempt, now.step) and now.grade < was.grade


def twin_of(path: Path, record: Path) -> Path | None:
    """The best checkpoint that has the very weights of `path`, in the run that `record` names."""
    folders = {each / "replayaudit" for each in (path, path.parent)}
    with contextlib.suppress(ValueError, KeyError):
        folders.add(Path(ownership.manifest_of(record)["folder"]))
    sizes = {stat_of(each).size_bytes for each in weights_in(path)}
    twins, digests = dict[Path, Grade](), set[str]()
    for each in _checkpoints_of(folders) if sizes else ():
        with contextlib.suppress(ValueError):
            manifest = ownership.manifest_of(each)
            files = manifest.get("files", {}).values()
            if sizes <= {size for size, _ in files} and not manifest.get("problem"):
                digests = digests or _digests(path)
                if digests <= {digest for _, digest in files}:
                    twins[each] = ownership.lineage_in(manifest).grade
    return max(twins, key=twins.__getitem__, default=None)


def weights_in(path: Path) -> list[Path]:
    if is_file(path):
        return [path]
    found = [each for each in files_in(path) if any(map(PurePath(each.name).match, _WEIGHTS))]
    return found or files_in(path, _PICKLED_ADAPTER)


def _stamps_in(path: Path) -> dict[Path, ownership.Stamp]:
    found = ((each, stat_of(each)) for each in weights_in(path))
    return {each: ownership.Stamp(seen.size_bytes, seen.modified_ns) for each, seen in found}


def _digests(path: Path) -> set[str]:
    return set(map(ownership.digest_of, weights_in(path)))


def _checkpoints_of(folders: set[Path]) -> Iterator[Path]:
    for folder in sorted((each for each in folders if is_file(each / "run.json")), key=str):
        for name in finished_copies(folder).values():
            yield from (each for each in files_in(folder / name) if each.suffix != ".audit")
        yield from files_in(folder.parent, "checkpoint-*")
