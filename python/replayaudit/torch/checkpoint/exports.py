"""Weights that a job saves apart from its checkpoints, such as its final model.

They get no certificate. But a job that begins from them must inherit what their run knows. So they
get a note of their lineage, and are matched by their digests with that run's checkpoints.
"""

import contextlib
import copy
import functools
import logging
import weakref
from collections.abc import Iterable, Iterator
from pathlib import Path
from typing import Any

from torch import nn

from replayaudit.evidence_pb2 import Grade, Lineage
from replayaudit.group.world import World
from replayaudit.record import checkpoint
from replayaudit.record.files import write_file
from replayaudit.torch.checkpoint import ownership
from replayaudit.torch.replay.proof_folder import finished_copies

#: A folder that holds the note, which has the form of a manifest.
NOTE = "replayaudit-weights"
_WEIGHTS = "*.safetensors", "*.distcp", "pytorch_model.bin"


class Exports:
    """Notes one job's lineage. It outlasts the audit, and keeps no model alive."""

    def __init__(self, world: World | None = None) -> None:
        self._world = world
        #: Whether the weights may hold an error that the lineage does not show.
        self.is_spoiled = False
        self._is_paused = False
        #: The grade of the step whose update is not verified yet, and the notes written since.
        self._open: Grade | None = None
        self._unverified: dict[Path, tuple[Lineage, list[str]]] = {}

    def begin_update(self, grade: Grade) -> None:
        self._open = grade

    def doubt_update(self) -> None:
        """Taints what was saved of it. Neither a repair nor a later proof reaches those files."""
        for path, (lineage, digests) in self._unverified.items():
            lineage.grade = Grade.tainted
            with _logging_failure(path):
                if (ownership.sidecar_folder(path) / NOTE).exists():
                    self._write(path, lineage, digests)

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
            if owners := [kind for kind in type(each).__mro__ if "save_pretrained" in vars(kind)]:
                _followed[each] = self
                _wrap(owners[0])

    def note(self, path: Path | str) -> None:
        """Says which state the weights at `path` were taken from. Only rank 0 need call it."""
        if not (world := self._world) or world.rank or self._is_paused:
            return
        lineage, path = copy.deepcopy(world.lineage), Path(path)
        lineage.grade = Grade.tainted if self.is_spoiled else min(lineage.grade, Grade.screened)
        if self._open is not None:
            lineage.step, lineage.grade = world.step, min(lineage.grade, self._open)
        with _logging_failure(path):
            if not ownership.is_audited(path) and (digests := sorted(_digests(path))):
                self._write(path, lineage, digests)
                if self._open is not None:
                    self._unverified[path.absolute()] = lineage, digests

    def _write(self, path: Path, lineage: Lineage, digests: list[str]) -> None:
        assert self._world
        facts = {"run": self._world.key.hex(), "folder": str(self._world.folder.path)}
        text = checkpoint.manifest_text(lineage, weights=digests, problem="", **facts)
        (notes := ownership.sidecar_folder(path) / NOTE).mkdir(parents=True, exist_ok=True)
        write_file(notes / checkpoint.MANIFEST, text)


@contextlib.contextmanager
def _logging_failure(path: Path) -> Iterator[None]:
    try:
        yield
    except OSError as error:
        logging.getLogger("replayaudit").error("cannot note the lineage of %s: %s", path, error)


_followed = weakref.WeakKeyDictionary[nn.Module, Exports]()


@functools.cache
def _wrap(kind: Any) -> None:
    save = kind.save_pretrained

    @functools.wraps(save)
    def noted(model: nn.Module, *args: Any, **kwargs: Any) -> Any:
        result, folder = save(model, *args, **kwargs), (*args, kwargs.get("save_directory"))[0]
        if (exports := _followed.get(model)) and isinstance(folder, Path | str):
            for name in "", *getattr(model, "peft_config", ()):  # An adapter may have a subfolder.
                exports.note(Path(folder, name))
        return result

    kind.save_pretrained = noted


def record_of(path: Path) -> Path | None:
    """The checkpoint with the same weights as `path`, or else their note, if there is either.

    Raises ValueError if the note does not fit them.
    """
    notes = ownership.sidecar_folder(path) / NOTE
    if twin := twin_of(path, notes):
        return twin
    noted = ownership.manifest_of(notes)
    if noted and set(noted["weights"]) != _digests(path):
        advice = f"If that is meant, delete {notes}"
        raise ValueError(f"the weights in {path} have changed since their run saved them. {advice}")
    return notes if noted else None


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
