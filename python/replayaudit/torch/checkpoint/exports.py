"""Weights that a job saves apart from its checkpoints, such as its final model.

They get no certificate. But a job that begins from them must inherit what their run knows. So they
get a note of their lineage, and are matched by their digests with that run's checkpoints.
"""

import contextlib
import logging
from collections.abc import Iterator
from pathlib import Path

from replayaudit.evidence_pb2 import Grade, Lineage
from replayaudit.record import checkpoint
from replayaudit.record.files import write_file
from replayaudit.record.folder import RunFolder
from replayaudit.torch.checkpoint import ownership
from replayaudit.torch.replay.proof_folder import finished_copies

#: A folder that holds the note, which has the form of a manifest.
NOTE = "replayaudit-weights"
_SUFFIXES = ".safetensors", ".distcp"


def note(lineage: Lineage, folder: RunFolder, path: Path | str) -> None:
    """Says which state the weights at `path` were taken from."""
    try:
        if digests := sorted(_digests(Path(path))):
            facts = {"run": folder.key().hex(), "folder": str(folder.path), "problem": ""}
            text = checkpoint.manifest_text(lineage, weights=digests, **facts)
            notes = ownership.sidecar_folder(Path(path)) / NOTE
            notes.mkdir(parents=True, exist_ok=True)
            write_file(notes / checkpoint.MANIFEST, text)
    except OSError as error:
        logging.getLogger("replayaudit").error("%s has no note of its run: %s", path, error)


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
    return [each for each in path.iterdir() if each.suffix in _SUFFIXES]


def _digests(path: Path) -> set[str]:
    return set(map(ownership.digest_of, weights_in(path)))


def _checkpoints_of(folders: set[Path]) -> Iterator[Path]:
    for folder in sorted(each for each in folders if (each / "run.json").exists()):
        for copy in finished_copies(folder).values():
            yield from (each for each in (folder / copy).iterdir() if each.suffix != ".audit")
        yield from (each for each in folder.parent.iterdir() if each.match("checkpoint-*"))
