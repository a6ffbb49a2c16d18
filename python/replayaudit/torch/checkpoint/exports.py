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
from collections.abc import Iterable, Iterator
from pathlib import Path
from typing import Any

import torch
from torch import Tensor, nn

from replayaudit.digest import digest
from replayaudit.evidence_pb2 import Grade, Lineage
from replayaudit.group.world import World
from replayaudit.record import checkpoint
from replayaudit.record.files import files_in, is_there, write_file
from replayaudit.record.folder import led_to
from replayaudit.torch.checkpoint import ownership
from replayaudit.torch.replay.proof_folder import finished_copies
from replayaudit.torch.replay.step_log import StepLog

#: A folder that holds the note, which has the form of a manifest.
NOTE = "replayaudit-weights"
_WEIGHTS = "*.safetensors", "*.distcp", "pytorch_model.bin"
_SAVERS = ("transformers.modeling_utils", "PreTrainedModel"), ("peft.peft_model", "PeftModel")
#: Where a run keeps its notes of single files, and the attribute that names its folder.
_FILES, _ATTRIBUTE = "exports", "user.replayaudit.folder"


class Exports:
    """Notes one job's lineage. It outlasts the audit, and keeps no model alive."""

    def __init__(self, world: World | None = None) -> None:
        self._world = world
        #: Whether the weights may hold an error that the lineage does not show.
        self.is_spoiled = False
        self.is_paused = False
        #: Those of the model's weights.
        self.shapes = set[torch.Size]()
        #: The grade of the step whose update is not verified yet, and the notes written since.
        self._open: Grade | None = None
        self._unverified: dict[Path, tuple[Lineage, list[str]]] = {}

    def begin_update(self, grade: Grade) -> None:
        self._open = grade

    def doubt_update(self) -> None:
        """Taints what was saved of it. Neither a repair nor a later proof reaches those files."""
        for notes, (lineage, digests) in self._unverified.copy().items():
            lineage.grade = Grade.tainted
            with _logging_failure(notes):
                if notes.exists():
                    self._write(notes, lineage, digests)

    def end_update(self) -> None:
        self._open = None
        self._unverified.clear()

    @contextlib.contextmanager
    def paused(self) -> Iterator[None]:
        """Wraps the writing of a checkpoint, which gets a manifest instead."""
        self.is_paused = True
        try:
            yield
        finally:
            self.is_paused = False

    def follow(self, modules: Iterable[nn.Module]) -> None:
        """Has `save_pretrained` leave the note. Each part does, in case an adapter is merged."""
        _jobs.append(self)
        for home, name in _SAVERS:  # The script may save a copy, or a model that ZeRO has sharded.
            if kind := getattr(sys.modules.get(home), name, None):
                _wrap(kind)
        for each in modules:
            _followed[each] = self
            self.shapes.update(map(_shape_of, _weights_of(each)))
            if owners := [kind for kind in type(each).__mro__ if "save_pretrained" in vars(kind)]:
                _wrap(owners[0])

    @property
    def is_noting(self) -> bool:
        return bool(self._world) and not self.is_paused

    def note(self, path: Path | str) -> None:
        """Says which state the weights at `path` were taken from. Only rank 0 need call it."""
        if not self._world or self._world.rank or self.is_paused:
            return
        with _logging_failure(path := Path(path).absolute()):
            files = [] if ownership.is_audited(path) else weights_in(path)
            # If it may yet be tainted, that must reach it even under another name.
            hashed = ownership.digest_of if self._open is None else self._note_file
            if digests := sorted(set(map(hashed, files))):
                self._note_in(ownership.sidecar_folder(path) / NOTE, digests)
            self._forget_unfinished(path)

    @contextlib.contextmanager
    def noting(self, folder: Path, may_make: bool = True) -> Iterator[None]:
        """Wraps a save. If the job is killed in it, a note that fits no weights refuses an heir."""
        notes = folder.absolute() / NOTE
        if is_mine := self.is_noting and self._world and not self._world.rank:
            self.begin_note(folder)
            with _logging_failure(folder):
                has_place = may_make or folder.is_dir()
                if has_place and not (notes.exists() or ownership.is_audited(folder)):
                    self._note_in(notes, [])
        _in_a_save.depth = getattr(_in_a_save, "depth", 0) + 1
        try:
            yield
        finally:
            _in_a_save.depth -= 1
        self.note(folder)
        with contextlib.suppress(OSError, ValueError):
            if is_mine and ownership.manifest_of(notes).get("weights") == []:
                shutil.rmtree(notes)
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
        if not has_trained or vars(_in_a_save).get("depth"):
            yield
            return
        self.begin_note(path)
        yield
        with _logging_failure(path):
            if path.is_file():
                self._note_file(path)
            self._forget_unfinished(path)

    def _note_file(self, path: Path) -> str:
        """Notes it in the run's folder, and returns its digest."""
        assert self._world
        with contextlib.suppress(OSError):
            os.setxattr(path, _ATTRIBUTE, os.fsencode(self._world.folder.path))
        size, hashed = str(path.stat().st_size), ownership.digest_of(path)
        self._note_in(self._world.folder.path / _FILES / size / hashed / NOTE, [hashed])
        return hashed

    def _unfinished(self, path: Path) -> Path:
        assert self._world
        return _unfinished_in(self._world.folder.path, path)

    def _forget_unfinished(self, path: Path) -> None:
        shutil.rmtree(self._unfinished(path).parent, ignore_errors=True)

    def _note_in(self, notes: Path, digests: list[str]) -> None:
        assert self._world
        world, lineage = self._world, copy.deepcopy(self._world.lineage)
        lineage.grade = Grade.tainted if self.is_spoiled else min(lineage.grade, Grade.screened)
        if self._open is not None:
            lineage.step, lineage.grade = world.step, min(lineage.grade, self._open)
            self._unverified[notes] = lineage, digests
        self._write(notes, lineage, digests)

    def _write(self, notes: Path, lineage: Lineage, digests: list[str]) -> None:
        assert self._world
        facts = {"run": self._world.key.hex(), "folder": str(self._world.folder.path)}
        text = checkpoint.manifest_text(lineage, weights=digests, problem="", **facts)
        notes.mkdir(parents=True, exist_ok=True)
        write_file(notes / checkpoint.MANIFEST, text)


@contextlib.contextmanager
def _logging_failure(path: Path) -> Iterator[None]:
    try:
        yield
    except OSError as error:
        logging.getLogger("replayaudit").error("cannot note the lineage of %s: %s", path, error)


_followed = weakref.WeakKeyDictionary[nn.Module, Exports]()
#: Those of this process, which may save a copy after the model itself is gone.
_jobs: list[Exports] = []
#: How many calls of `save_pretrained` a thread is in. They note their files themselves.
_in_a_save = threading.local()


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
    return folder / _FILES / "unfinished" / digest(os.fsencode(path.resolve())).hex() / NOTE


def _notes_in_its_run(path: Path) -> Iterator[Path]:
    """What a run has noted in its own folder of these weights, if that folder can be found."""
    near, files = [path, *path.parents][:4], weights_in(path)
    folders = [*near, *(each / "replayaudit" for each in near)]
    for file in files:
        with contextlib.suppress(OSError):  # It has none, or the storage has no such attributes.
            folders.append(Path(os.fsdecode(os.getxattr(file, _ATTRIBUTE))))
    for folder in dict.fromkeys(folders):
        with contextlib.suppress(PermissionError):  # It is another user's.
            found = []
            for file in files:
                if alike := files_in(folder / _FILES / str(file.stat().st_size)):
                    found.append(alike[0].with_name(ownership.digest_of(file)) / NOTE)
            found = list(filter(is_there, found))
            yield from found or filter(is_there, [_unfinished_in(folder, path)])


@functools.cache
def _wrap(kind: Any) -> None:
    # A script's own method may insist on making its folder.
    save, is_stock = kind.save_pretrained, (kind.__module__, kind.__name__) in _SAVERS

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
    notes = ownership.sidecar_folder(path) / NOTE
    if twin := twin_of(path, notes):
        return twin
    noted = ownership.manifest_of(notes)
    # An update may be found wrong after the script has renamed its folder, and the note in it.
    for each in _notes_in_its_run(path):
        if (other := ownership.manifest_of(each)).get("weights"):
            if not noted or _was_tainted_since(noted, other):
                return each
        elif not noted:
            noted, notes = other, each
    if noted and not noted["weights"]:
        raise ValueError(f"the save of {path} was cut short. To take it as given, delete {notes}")
    if noted and set(noted["weights"]) != _digests(path):
        advice = f"If that is meant, delete {notes}"
        raise ValueError(f"the weights in {path} have changed since their run saved them. {advice}")
    return notes if noted else None


def is_bare_and_proved(notes: Path) -> bool:
    """Whether it notes a script's own file, and a proof has covered the steps that led to that."""
    manifest = ownership.manifest_of(notes)
    if notes.name != NOTE or not notes.is_relative_to(Path(manifest["folder"], _FILES)):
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
    sizes = {each.stat().st_size for each in weights_in(path)}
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
    if not path.is_dir():
        return [path] if path.is_file() else []
    return [each for each in path.iterdir() if any(map(each.match, _WEIGHTS))]


def _digests(path: Path) -> set[str]:
    return set(map(ownership.digest_of, weights_in(path)))


def _checkpoints_of(folders: set[Path]) -> Iterator[Path]:
    for folder in sorted(each for each in folders if (each / "run.json").exists()):
        for name in finished_copies(folder).values():
            yield from (each for each in (folder / name).iterdir() if each.suffix != ".audit")
        yield from (each for each in folder.parent.iterdir() if each.match("checkpoint-*"))
