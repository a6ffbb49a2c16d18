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
import weakref
from collections.abc import Iterable, Iterator
from pathlib import Path
from typing import Any

import torch
from torch import Tensor, nn

from replayaudit.evidence_pb2 import Grade, Lineage
from replayaudit.group.world import World
from replayaudit.record import checkpoint
from replayaudit.record.files import files_in, is_there, write_file
from replayaudit.torch.checkpoint import ownership
from replayaudit.torch.replay.proof_folder import finished_copies

#: A folder that holds the note, which has the form of a manifest.
NOTE = "replayaudit-weights"
_WEIGHTS = "*.safetensors", "*.distcp", "pytorch_model.bin"
#: For bare_files.py: where a run keeps their notes, and the attribute that names its folder.
_FILES, _ATTRIBUTE = "exports", "user.replayaudit.folder"


class Exports:
    """Notes one job's lineage. It outlasts the audit, and keeps no model alive."""

    def __init__(self, world: World | None = None) -> None:
        self._world = world
        #: Whether the weights may hold an error that the lineage does not show.
        self.is_spoiled = False
        self._is_paused = False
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
        self._is_paused = True
        try:
            yield
        finally:
            self._is_paused = False

    def follow(self, modules: Iterable[nn.Module]) -> None:
        """Has `save_pretrained` leave the note. Each part does, in case an adapter is merged."""
        for each in modules:
            _followed[each] = self
            self.shapes |= {weight.shape for weight in _weights_of(each)}
            if owners := [kind for kind in type(each).__mro__ if "save_pretrained" in vars(kind)]:
                _wrap(owners[0])

    @property
    def is_noting(self) -> bool:
        return bool(self._world) and not self._is_paused

    def note(self, path: Path | str) -> None:
        """Says which state the weights at `path` were taken from. Only rank 0 need call it."""
        if not self._world or self._world.rank or self._is_paused:
            return
        with _logging_failure(path := Path(path).absolute()):
            if not ownership.is_audited(path) and (digests := sorted(_digests(path))):
                self._note_in(ownership.sidecar_folder(path) / NOTE, digests)

    @contextlib.contextmanager
    def noting(self, folder: Path) -> Iterator[None]:
        """Wraps a save. If the job is killed in it, a note that fits no weights refuses an heir."""
        notes = folder.absolute() / NOTE
        if is_mine := self.is_noting and self._world and not self._world.rank:
            with _logging_failure(folder):
                if not (notes.exists() or ownership.is_audited(folder)):
                    self._note_in(notes, [])
        yield
        self.note(folder)
        with contextlib.suppress(OSError, ValueError):
            if is_mine and ownership.manifest_of(notes).get("weights") == []:
                shutil.rmtree(notes)
                folder.rmdir()  # if nothing was saved

    def note_file(self, path: Path) -> None:
        """As `note`, for a file that this rank's script has saved by itself. See bare_files.py."""
        assert self._world
        with _logging_failure(path):
            if path.is_file() and (self._world.lineage.step or self._open is not None):
                folder, digest = self._world.folder.path, ownership.digest_of(path)
                self._note_in(folder / _FILES / str(path.stat().st_size) / digest / NOTE, [digest])
                with contextlib.suppress(OSError):
                    os.setxattr(path, _ATTRIBUTE, os.fsencode(folder))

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


def job_with(weights: Iterable[Tensor]) -> Exports | None:
    """The job whose model has these weights. Of copies, it is the last that has their shapes."""
    modules = [(each, job) for each, job in list(_followed.items()) if job.is_noting]
    given = list(weights) if modules else []
    shapes = {each.shape for each in given}
    jobs = list(dict.fromkeys(job for _, job in modules if not job.shapes.isdisjoint(shapes)))
    if len(jobs) > 1:
        places = set(map(_place_of, given)) - {0}
        jobs += (job for each, job in modules if places & set(map(_place_of, _weights_of(each))))
    return jobs[-1] if jobs else None


def _weights_of(module: nn.Module) -> Iterator[Tensor]:
    return (each for each in module.parameters(recurse=False) if not nn.parameter.is_lazy(each))


def _place_of(weight: Tensor) -> int:
    with contextlib.suppress(RuntimeError):  # It has no memory of its own.
        return weight.data_ptr()
    return 0


def note_of_file(path: Path) -> Path | None:
    """What `note_file` has left for a file of these bytes, if its run's folder can be found."""
    near = list(path.parents)[:3]
    folders = [*near, *(each / "replayaudit" for each in near)]
    with contextlib.suppress(OSError):  # It has none, or the storage has no such attributes.
        folders.insert(0, Path(os.fsdecode(os.getxattr(path, _ATTRIBUTE))))
    for folder in folders:
        with contextlib.suppress(PermissionError):  # It is another user's.
            alike = files_in(folder / _FILES / str(path.stat().st_size))
            if alike and is_there(note := alike[0].with_name(ownership.digest_of(path)) / NOTE):
                return note
    return None


@functools.cache
def _wrap(kind: Any) -> None:
    save = kind.save_pretrained

    @functools.wraps(save)
    def noted(model: nn.Module, *args: Any, **kwargs: Any) -> Any:
        weights = (each for module in model.modules() for each in _weights_of(module))
        exports = _followed.get(model) or job_with(weights)  # It may be a copy, or loaded anew.
        folder = (*args, kwargs.get("save_directory"))[0]
        with contextlib.ExitStack() as notes:
            if exports and isinstance(folder, Path | str):
                for name in "", *getattr(model, "peft_config", ()):
                    if name != "default":  # Any other adapter has a subfolder.
                        notes.enter_context(exports.noting(Path(folder, name)))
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
    if noted and not noted["weights"]:
        raise ValueError(f"the save of {path} was cut short. To take it as given, delete {notes}")
    if noted and set(noted["weights"]) != _digests(path):
        advice = f"If that is meant, delete {notes}"
        raise ValueError(f"the weights in {path} have changed since their run saved them. {advice}")
    return notes if noted else note_of_file(path) if path.is_file() else None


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
