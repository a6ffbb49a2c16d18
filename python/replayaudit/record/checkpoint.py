"""Reads and writes checkpoint manifests, and the shards of an exact job's checkpoint.

A checkpoint is a folder. Its manifest has the lineage, and each shard has one slice of every array.
PyTorch jobs use the same manifest with other files; see torch/checkpoint/.
"""

import contextlib
import json
import logging
from collections.abc import Mapping
from pathlib import Path
from typing import Any

import numpy as np
import xxhash
from google.protobuf import json_format

from replayaudit.digest import digest, raw_bytes
from replayaudit.evidence_pb2 import File, Lineage
from replayaudit.job import Array, Job
from replayaudit.record import formats
from replayaudit.record.files import (
    ABSENT,
    files_in,
    make_folder,
    read_file,
    sync_folder,
    write_file,
)

MANIFEST = "manifest.json"
MAX_SHARDS = 64
#: The service and `replayaudit resume` hash a checkpoint up to this size themselves. A larger one
#: is checked by the ranks that load it. internal/checkpoint has the same limit.
MAX_HASHED_BYTES = 1 << 30
#: Ranks leave this file in a checkpoint that they find damaged. It is then no longer recommended.
DAMAGED = "damaged.txt"
#: An empty file in a checkpoint that did not read back. Its manifest cannot say so.
FAILED = "failed"
_READ_BYTES = 1 << 18

log = logging.getLogger("replayaudit")


class DamageError(ValueError):
    """A checkpoint's files are not as they were written."""


class NewerFormatError(ValueError):
    """A later release wrote a checkpoint. It is not damaged, and must be left alone."""


def contents(
    state: Mapping[str, Array],
    lineage: Lineage,
    shard: int,
    shards: int,
    facts: Mapping[str, Any] = {},
) -> dict[str, list[Array]]:
    """The files that the writer of `shard` must write, each as a list of pieces.

    The manifest records `facts` too.
    """
    files = {shard_name(shard): _pieces(state, shard, shards)}
    if shard == 0:
        text = manifest_text(lineage, arrays=_layout(state), shards=shards, **facts)
        files[MANIFEST] = [np.frombuffer(text, np.uint8)]
    return files


def manifest_text(lineage: Lineage, **facts: Any) -> bytes:
    """JSON with a digest of its own, so that `read_manifest` notices damage."""
    described = json_format.MessageToDict(lineage, preserving_proto_field_name=True)
    manifest = {"format": formats.MANIFEST, "lineage": described, **facts}
    return json.dumps(
        {**manifest, "digest": _digest_of(manifest)}, indent=1, sort_keys=True
    ).encode()


def export_shard(job: Job, step: int, shard: int, shards: int) -> list[Array]:
    """Has the chip copy out its slices of the state."""
    return [job.export(step, piece) for piece in _pieces(job.state(), shard, shards)]


def write_shard(
    path: Path, job: Job, lineage: Lineage, shard: int, shards: int, facts: Mapping[str, Any] = {}
) -> list[Array]:
    """Returns the slices of the state, as the chip copied them out."""
    make_folder(path)
    files = contents(job.state(), lineage, shard, shards, facts)
    exported = files[shard_name(shard)] = export_shard(job, lineage.step, shard, shards)
    for name, pieces in files.items():
        write_file(path / name, *map(raw_bytes, pieces))
    sync_folder(path.parent)
    return exported


def read_back(path: Path, pieces: list[Array]) -> File:
    """Reads a file that another host wrote, and compares it with this replica's own pieces."""
    seen, size_bytes, matches = xxhash.xxh3_128(), 0, True
    try:
        with open(path, "rb") as file:
            for piece in map(raw_bytes, pieces):
                for start in range(0, len(piece), _READ_BYTES):
                    expected = piece[start : start + _READ_BYTES].tobytes()
                    chunk = file.read(len(expected))
                    seen.update(chunk)
                    size_bytes += len(chunk)
                    matches &= chunk == expected
            matches &= not file.read(1)
    except OSError:
        matches = False
    return File(name=path.name, size_bytes=size_bytes, digest=seen.hexdigest(), matches=matches)


def read_lineage(path: Path) -> Lineage:
    return json_format.ParseDict(
        read_manifest(path)["lineage"], Lineage(), ignore_unknown_fields=True
    )


def load(path: Path, job: Job, key: bytes = b"") -> Lineage:
    """Loads a checkpoint into the job. Raises ValueError unless it is the state that was voted."""
    manifest, state = read_manifest(path), job.state()
    if manifest["arrays"] != _layout(state):
        raise ValueError(f"{path} is a checkpoint of another model")
    for shard in range(manifest["shards"]):
        try:
            with open(path / shard_name(shard), "rb") as file:
                pieces = map(raw_bytes, _pieces(state, shard, manifest["shards"]))
                if any(file.readinto(piece) != len(piece) for piece in pieces):
                    raise OSError("a shard is cut short")
        except OSError as error:
            raise unusable(path, error) from error
    lineage, fingerprint = read_lineage(path), job.adopt().hex()
    if lineage.state and lineage.state != fingerprint:  # an unaudited job records none
        if key and manifest.get("key", key.hex()) != key.hex():
            raise ValueError(
                f"cannot resume from {path}: it was written with another folder's key. To go on "
                "in a new folder, first copy the old folder's file `key` into it"
            )
        raise DamageError(*unusable(path, "its contents are not the state that was voted").args)
    return lineage


def report_damage(path: Path, host: str) -> None:
    """Notes that this host found a checkpoint damaged, before it has joined a group.

    The host's own chip may be at fault, so the checkpoint is marked only once two hosts have said
    so. A small checkpoint is left to the service, which reads it too.
    """
    with contextlib.suppress(OSError):
        if sum(each.stat().st_size for each in path.glob("shard-*")) > MAX_HASHED_BYTES:
            write_file(path / f"{digest(host).hex()}.doubt", host.encode())
            hosts = sorted(each.read_text() for each in path.glob("*.doubt"))
            if len(hosts) > 1:
                mark_damaged(path, f"{hosts[0]} and {hosts[1]} found that it has changed")


def mark_damaged(path: Path, reason: str) -> None:
    try:
        write_file(path / DAMAGED, reason.encode())
    except OSError as error:
        log.warning("%s is damaged, and cannot be marked; remove it by hand: %s", path, error)


def mark_failed(path: Path) -> None:
    """Leaves `FAILED`. If the storage takes not even an empty file, the manifest gets that name."""
    try:
        (path / FAILED).touch()
    except OSError:
        with contextlib.suppress(OSError):
            (path / MANIFEST).rename(path / FAILED)


def looks_whole(path: Path) -> bool:
    """Whether a checkpoint has its manifest and shards, and no mark against it. Raises OSError."""
    try:
        shards = map(shard_name, range(read_manifest(path).get("shards", 0)))
    except ValueError as error:
        raise_if_unread(error)
        return False
    names = {each.name for each in files_in(path)}
    return names.issuperset(shards) and names.isdisjoint((DAMAGED, FAILED))


def read_manifest(path: Path, name: str = MANIFEST) -> dict[str, Any]:
    """Raises ValueError if the manifest is missing, damaged, or from a newer release."""
    try:
        return parse_manifest(path, read_file(path / name))
    except OSError as error:
        raise unusable(path, error) from error


def parse_manifest(path: Path, text: bytes) -> dict[str, Any]:
    """The same for what has been read in that folder."""
    try:
        manifest = dict(json.loads(text))
    except (ValueError, TypeError) as error:
        raise unusable(path, error) from error
    if manifest.pop("digest", None) != _digest_of(manifest):
        raise unusable(path, "its manifest is damaged")
    if manifest.get("format", 1) > formats.MANIFEST:
        raise NewerFormatError(
            f"{path} has format {manifest['format']}, and this release reads only up to format "
            f"{formats.MANIFEST}: upgrade replayaudit"
        )
    return manifest


def raise_if_unread(error: ValueError) -> None:
    """Raises the OSError behind an error of `read_manifest`, unless there is just no manifest."""
    if isinstance(cause := error.__cause__, OSError) and not isinstance(cause, ABSENT):
        raise cause


def unusable(path: Path, reason: object) -> ValueError:
    return ValueError(f"cannot resume from {path}: {reason}; ask `replayaudit resume` for another")


def _digest_of(manifest: dict[str, Any]) -> str:
    return digest(json.dumps(manifest, sort_keys=True)).hex()


def _layout(state: Mapping[str, Array]) -> list[list[object]]:
    return [[name, array.dtype.str, list(array.shape)] for name, array in state.items()]


def _pieces(state: Mapping[str, Array], shard: int, shards: int) -> list[Array]:
    flat = (array.reshape(-1) for array in state.values())
    return [a[a.size * shard // shards : a.size * (shard + 1) // shards] for a in flat]


def shard_name(shard: int) -> str:
    return f"shard-{shard}.bin"
