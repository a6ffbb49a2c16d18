"""Reads and writes one rank's file of a checkpoint, which can be checked without any other.

It holds the tensors as `torch.distributed.checkpoint` stores them, one `torch.save` after another.
Then come an index of them in JSON, the index's length, and a hash of all that goes before.
"""

import io
import json
import os
from collections.abc import Callable, Iterable
from pathlib import Path
from typing import Any, NamedTuple

import torch
import xxhash
from torch import Tensor

from replayaudit.record.checkpoint import DamageError
from replayaudit.torch.internals import unwatched
from replayaudit.torch.kernels.fingerprint import local
from replayaudit.torch.state.formats import load

_LENGTH_BYTES, _HASH_BYTES, _READ_BYTES = 8, 16, 1 << 20


class Record(NamedTuple):
    """One tensor, or one chunk of a tensor, in a file."""

    key: str  #: its name in the checkpoint
    dtype: str
    offsets: list[int]
    sizes: list[int]
    fingerprint: int  #: as the ranks verified it, before it was written
    on_cpu: bool  #: where that was taken, since CPUs and GPUs have different fingerprints
    start: int = 0
    length: int = 0


class Index(NamedTuple):
    records: list[Record]
    #: The length and the hash of this rank's entries in `.metadata`.
    entries: tuple[int, str]


def file_name(rank: int) -> str:
    return f"__{rank}_0.distcp"


def write(
    path: Path, tensors: Iterable[tuple[Record, Tensor]], entries: Callable[[list[Record]], bytes]
) -> tuple[bytes, str, int]:
    """Writes the file. Returns the result of `entries` for it, its digest, and its size."""
    digest, records = xxhash.xxh3_128(), []
    with open(path, "wb") as file:

        def append(data: bytes | memoryview) -> int:
            digest.update(data)
            return file.write(data)

        for record, tensor in tensors:
            # A copy, since torch.save would write all of the buffer that a view is part of.
            with unwatched():
                values = torch.empty(record.sizes, dtype=tensor.dtype, device="cpu")
                values.copy_(local(tensor).detach())
            torch.save(values, saved := io.BytesIO())
            records.append(record._replace(start=file.tell(), length=append(saved.getbuffer())))
        mine = entries(records)
        index = json.dumps(Index(records, (len(mine), xxhash.xxh3_128_hexdigest(mine)))).encode()
        append(index + len(index).to_bytes(_LENGTH_BYTES, "little"))
        append(digest.digest())
        file.flush()
        os.fsync(file.fileno())
        return mine, digest.hexdigest(), file.tell()


def check(path: Path) -> tuple[str, int]:
    """Reads all of the file. Returns its digest and size, or raises DamageError."""
    digest = xxhash.xxh3_128()
    with open(path, "rb") as file:
        left = os.fstat(file.fileno()).st_size - _HASH_BYTES
        while left > 0 and (data := file.read(min(left, _READ_BYTES))):
            digest.update(data)
            left -= len(data)
        if (written := file.read()) != digest.digest():
            raise DamageError(
                f"{path.name} is damaged: its tensors are not those that were voted on"
            )
        digest.update(written)
        return digest.hexdigest(), file.tell()


def read_index(file: Any) -> Index:
    end = file.seek(-_LENGTH_BYTES - _HASH_BYTES, os.SEEK_END)
    length = int.from_bytes(file.read(_LENGTH_BYTES), "little")
    file.seek(max(0, end - length))
    records, (size_bytes, digest) = json.loads(file.read(min(length, end)))
    return Index([Record(*each) for each in records], (size_bytes, digest))


def read(file: Any, record: Record) -> Tensor:
    """Loads one tensor. Shared storage is not trusted, so nothing else is unpickled."""
    file.seek(record.start)
    tensor = load(io.BytesIO(file.read(record.length)), map_location="cpu")
    described = record.dtype, record.sizes
    if type(tensor) is not Tensor or (str(tensor.dtype), list(tensor.shape)) != described:
        raise DamageError(f"{record.key} is not what its file's index says")
    return tensor
