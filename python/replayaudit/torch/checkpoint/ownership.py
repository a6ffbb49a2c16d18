"""Tells the files that an audited save wrote from all others that lie in a framework's checkpoint.

The script may put files of its own there, and a job without the audit may write over the same name.
Only "no such file" means that one is absent. Any other failure to read raises OSError.
"""

import contextlib
import json
import os
from collections.abc import Mapping
from pathlib import Path
from typing import Any, NamedTuple

import xxhash
from google.protobuf import json_format

from replayaudit.evidence_pb2 import Lineage
from replayaudit.record import checkpoint
from replayaudit.record.files import ABSENT, entries_in, is_file, read_file, stat_of

#: A folder beside exported weights. It holds their note, which has the form of a manifest.
WEIGHTS_NOTE = "replayaudit-weights"
#: Another tool's manifest may have one or two of these keys, and damage may take one from ours.
_KEYS = {"format", "lineage", "digest", "ranks", "problem", "shards"}


class Stamp(NamedTuple):
    size_bytes: int
    written_ns: int


def sidecar_folder(path: Path) -> Path:
    """The folder for the audit's own files. A checkpoint may be a folder, or a single file."""
    return path.with_name(path.name + ".audit") if is_file(path) else path


def manifest_text(notes: Path) -> bytes | None:
    """The audit's manifest in this folder, damaged or not. None if there is only another tool's."""
    try:
        text = read_file(notes / checkpoint.MANIFEST)
    except (FileNotFoundError, NotADirectoryError, IsADirectoryError):
        return None
    try:  # A data set's manifest has one value on each line.
        first = json.JSONDecoder().raw_decode(text.decode("utf-8-sig").lstrip())[0]
    except ValueError:
        return text
    return text if isinstance(first, dict) and len(_KEYS & first.keys()) >= 3 else None


def is_audited(path: Path) -> bool:
    """Whether any run's audit has left its manifest with a checkpoint."""
    return manifest_text(sidecar_folder(path)) is not None


def manifest_of(path: Path) -> dict[str, Any]:
    """A checkpoint's manifest, or {} if it has none. Raises ValueError if it is damaged."""
    try:
        return checkpoint.read_manifest(sidecar_folder(path)) if is_audited(path) else {}
    except ValueError as error:
        if isinstance(error.__cause__, FileNotFoundError):  # Another rank has just moved it.
            return {}
        if isinstance(error.__cause__, OSError):
            raise error.__cause__ from None
        raise


def lineage_in(manifest: Mapping[str, Any]) -> Lineage:
    return json_format.ParseDict(manifest["lineage"], Lineage(), ignore_unknown_fields=True)


def stamps(path: Path) -> dict[str, Stamp]:
    """Each file of a checkpoint, by its name in a manifest."""
    found = entries_in(path, deep=True)
    with contextlib.suppress(*ABSENT):
        found = found or [each for each in [stat_of(path)] if not each.is_folder]
    return {each.name: Stamp(each.size_bytes, each.modified_ns) for each in found}


def written(path: Path) -> dict[Path, bool]:
    """The files of an audited save that are still there, and whether each is as that save left it.

    Only a file that is newer than the manifest is hashed. Raises ValueError if that is damaged.
    """
    manifest, notes, intact = manifest_of(path), sidecar_folder(path), {}
    names = manifest.get("files", {}).keys() - manifest.get("found", ())
    with contextlib.suppress(FileNotFoundError):  # Another rank has just moved it.
        sealed_ns = stat_of(notes / checkpoint.MANIFEST).modified_ns if names else 0
        for name, now in stamps(path).items():
            if name in names:
                file, (size_bytes, digest) = path / name, manifest["files"][name]
                file = file if notes == path else path
                older = now.written_ns <= sealed_ns
                intact[file] = now.size_bytes == size_bytes and (older or digest_of(file) == digest)
    return intact


def digest_of(path: Path) -> str:
    digest = xxhash.xxh3_128()
    with open(path, "rb") as file:
        # Frameworks seldom sync their files. It may fail on a read-only mount.
        with contextlib.suppress(OSError):
            os.fsync(file.fileno())
        while data := file.read(1 << 20):
            digest.update(data)
    return digest.hexdigest()
