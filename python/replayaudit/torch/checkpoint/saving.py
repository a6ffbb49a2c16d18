"""Distributed checkpoints that can be certified: what one host writes, another reads back."""

import io
import logging
import pickle
from pathlib import Path
from typing import Any, cast

import numpy as np
import torch
import xxhash
from torch import Tensor
from torch.distributed.checkpoint.api import CheckpointException
from torch.distributed.checkpoint.metadata import Metadata, TensorStorageMetadata
from torch.distributed.tensor import DTensor

from replayaudit import checkpoint, reporting
from replayaudit.crew import Crew
from replayaudit.digest import draw
from replayaudit.evidence_pb2 import Checkpoint, File, Lineage
from replayaudit.files import sync_folder, write_file
from replayaudit.torch.checkpoint import distcp
from replayaudit.torch.checkpoint.state import State, prints_of, resolved
from replayaudit.torch.group import GlooGroup
from replayaudit.torch.preflight import refuse
from replayaudit.torch.prints import Print, combine, fingerprint, local

_DAMAGE = (OSError, RuntimeError, ValueError, KeyError, EOFError, pickle.UnpicklingError)
_MOST_GPUS = 128
#: What it takes to unpickle NumPy's numbers and arrays. A schedule often leaves one.
_NUMPY: list[Any] = [
    np.dtype,
    np.ndarray,
    np.float64().__reduce__()[0],
    np.zeros(0).__reduce__()[0],
]
_NUMPY += [type(np.dtype(code)) for code in "?bBhHiIlLefd"]

log = logging.getLogger("replayaudit")


def rest_print(rest: dict[str, Any]) -> int:
    return combine(resolved(prints_of(rest)))


def save(
    crew: Crew,
    state: State,
    held: list[Print],
    rest: dict[str, Any],
    path: Path,
    rescue: bool,
) -> bool:
    """`held` has the prints of `state.tensors()` that the tally vouched for.

    Returns whether the files hold them.
    """
    blob, group = io.BytesIO(), cast(GlooGroup, crew.group)
    torch.save([rest, state.layout()], blob)
    refuse(crew, _cannot_unpack(blob.getvalue(), state.device))
    own = {f"rank.{crew.rank}": torch.frombuffer(bytearray(blob.getvalue()), dtype=torch.uint8)}
    # Each rank's own buffers are in its blob. These are for those who load only the model.
    spare = {f"model.{name}": buffer for name, buffer in rest["buffers"].items()}
    tensors = {**state.tensors(), **own, **spare}
    prints = resolved([*held, *map(fingerprint, [*own.values(), *spare.values()])])
    rests = crew.tally.take(rest=draw(crew.rank, rest_print(rest)))["rest"]
    manifest = checkpoint.manifest_text(crew.lineage, ranks=group.size, rests=rests)
    try:
        distcp.save(tensors, path, group)
        if crew.rank == 0:
            write_file(path / checkpoint.MANIFEST, manifest)
            sync_folder(path.parent)
    except OSError as error:  # readers will find that, and training goes on
        log.warning("cannot write %s: %s", path, error)
    crew.board.meet(b"")

    files = _read_back(crew, state, path, tensors, prints, set(spare), manifest)
    crew.tell("checkpoint", step=crew.lineage.step, path=str(path), rescue=rescue)
    if crew.rank == 0 and (bad := [file.name for file in files if not file.matches]):
        log.warning("%s will be tainted: %s does not hold the job's state", path, bad[0])
    reporting.vouch(crew, Checkpoint(path=str(path), files=files, rescue=rescue))
    return all(file.matches for file in files)


def load(crew: Crew, state: State, path: Path) -> tuple[Lineage, str]:
    """Loads this rank's part. Returns the lineage, and what went wrong here, if anything."""
    manifest, problem, rests = checkpoint.read_manifest(path), "", 0
    if manifest.get("ranks") != crew.group.size:
        raise checkpoint.unusable(path, f"it is of a job of {manifest.get('ranks')} ranks")
    try:
        key = f"rank.{crew.rank}"
        stored: Any = distcp.read_metadata(path).state_dict_metadata[key]
        blob = torch.empty(stored.size, dtype=torch.uint8, device="cpu")
        distcp.load({key: blob}, path)
        rest, layout = _unpack(blob.numpy().tobytes(), state.device)
        state.set_layout(layout)
        distcp.load(state.tensors(), path)
        rests = draw(crew.rank, rest_print(rest))
        state.set_rest(rest)
    except (CheckpointException, *_DAMAGE) as error:
        problem = str(checkpoint.unusable(path, error))
    if crew.tally.take(rest=rests)["rest"] != manifest["rests"]:
        problem = problem or str(checkpoint.unusable(path, "its random state is damaged"))
    return checkpoint.read_lineage(path), problem


def _unpack(blob: bytes, device: torch.device) -> Any:
    """The rank that wrote a tensor may have had another of its host's GPUs."""
    here = {f"cuda:{index}": str(device) for index in range(_MOST_GPUS)}
    with torch.serialization.safe_globals(_NUMPY):
        return torch.load(io.BytesIO(blob), here, weights_only=True)


def _cannot_unpack(blob: bytes, device: torch.device) -> str:
    try:
        _unpack(blob, device)
    except _DAMAGE as error:
        return (
            "a restart could not load the optimizer's settings or `extra`; keep to tensors, arrays "
            f"and plain values, or call torch.serialization.add_safe_globals. {error}"
        )
    return ""


def _read_back(
    crew: Crew,
    state: State,
    path: Path,
    tensors: dict[str, Tensor],
    prints: list[Print],
    spare: set[str],
    manifest: bytes,
) -> list[File]:
    """Each rank reads a file of another host, and checks its own tensors against those readings."""
    roster, board, page = crew.roster, crew.board, f"read/{path.name}"
    readers = {roster.audited_by(rank, 0): rank for rank in range(len(roster.chips))}
    writer, files, wrong = roster.audited_by(crew.rank, 0), [], set()
    try:
        metadata = distcp.read_metadata(path)
    except _DAMAGE:
        metadata = Metadata({}, storage_data={})
    places = {(i.fqn, tuple(i.offset or ())): at for i, at in metadata.storage_data.items()}

    seen: list[Print] = []
    name = _shard_name(writer)
    try:
        with open(path / name, "rb") as file:
            for at in (at for at in places.values() if at.relative_path == name):
                file.seek(at.offset)
                tensor = torch.load(io.BytesIO(file.read(at.length)), "cpu", weights_only=True)
                seen += [at.offset, fingerprint(tensor), fingerprint(tensor.to(state.device))]
    except _DAMAGE:
        wrong.add(name)
    board.post(page, " ".join(map(str, resolved(seen))).encode())
    for each in [name, *([distcp.METADATA, checkpoint.MANIFEST] if writer == 0 else [])]:
        files.append(_describe(path / each, manifest if each == checkpoint.MANIFEST else None))
        files[-1].writer_host, files[-1].reader_host = roster.chips[writer].host, crew.chip.host

    readings: dict[str, dict[int, list[int]]] = {}
    for (key, tensor), expected in zip(tensors.items(), prints, strict=True):
        at, stored = places.get((key, _offsets(tensor))), metadata.state_dict_metadata.get(key)
        described = isinstance(stored, TensorStorageMetadata) and stored.size == tensor.shape
        if not local(tensor).numel():
            continue
        if not (at and described):
            wrong.add(distcp.METADATA)
        elif key not in spare or at.relative_path == _shard_name(crew.rank):
            if at.relative_path not in readings:
                reader = readers[int(at.relative_path.split("_")[2])]
                words = [int(word) for word in board.fetch(reader, page).split()]
                triples = zip(words[::3], words[1::3], words[2::3], strict=True)
                readings[at.relative_path] = {offset: both for offset, *both in triples}
            if expected not in readings[at.relative_path].get(at.offset, []):
                wrong.add(at.relative_path)

    complaints = set(board.meet("".join(f"{each} " for each in wrong).encode()).decode().split())
    for each_file in files:
        each_file.matches &= each_file.name not in complaints
    return list(
        Checkpoint.FromString(board.meet(Checkpoint(files=files).SerializeToString())).files
    )


def _describe(path: Path, expected: bytes | None) -> File:
    seen, size_bytes = xxhash.xxh3_128(), 0
    try:
        with open(path, "rb") as file:
            while chunk := file.read(1 << 20):
                seen.update(chunk)
                size_bytes += len(chunk)
    except OSError:
        return File(name=path.name)
    matches = expected is None or seen.digest() == xxhash.xxh3_128_digest(expected)
    return File(name=path.name, size_bytes=size_bytes, digest=seen.hexdigest(), matches=matches)


def _offsets(tensor: Tensor) -> tuple[int, ...]:
    if isinstance(tensor, DTensor):
        return tuple(tensor.__create_chunk_list__()[0].offsets)
    return (0,) * tensor.dim()


def _shard_name(rank: int) -> str:
    return f"__{rank}_0.distcp"
