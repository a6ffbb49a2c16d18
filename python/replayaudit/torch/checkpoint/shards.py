"""Reads and writes one rank's file of a checkpoint, which can be checked without any other.

It holds the tensors as `torch.distributed.checkpoint` stores them, one `torch.save` after another.
Then come an index of them in JSON, the index's length, and a hash of all that goes before.
"""

import contextlib
import ctypes
import itertools
import json
import os
from collections.abc import Callable, Iterable, Iterator
from pathlib import Path
from typing import Any, BinaryIO, NamedTuple, cast

import torch
import xxhash
from torch import Tensor

from replayaudit.record.checkpoint import DamageError
from replayaudit.torch.internals.unpickling import without_crcs
from replayaudit.torch.state.formats import load_part

_LENGTH_BYTES, _HASH_BYTES, _READ_BYTES = 8, 16, 1 << 20
#: The disk is told to begin on each so many bytes, and so works while the next are hashed.
_PIECE_BYTES, _SYNC_FILE_RANGE_WRITE = 8 << 20, 2
_sync_file_range = getattr(ctypes.CDLL(None), "sync_file_range", lambda *_: 0)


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


class Checked(NamedTuple):
    """A file whose bytes are those that its writer hashed."""

    digest: str
    size_bytes: int
    contents: Index


def file_name(rank: int) -> str:
    return f"__{rank}_0.distcp"


def write(
    path: Path, tensors: Iterable[tuple[Record, Tensor]], entries: Callable[[list[Record]], bytes]
) -> tuple[bytes, str, int]:
    """Writes the file. Returns the result of `entries` for it, its digest, and its size.

    The tensors must come from `staging.copy_out`.
    """
    records = []
    with _creating(path) as file, without_crcs():  # The file has a hash of its own.
        sink = _HashingSink(file)
        for record, values in tensors:
            start = file.tell()
            torch.save(values, cast(Any, sink))
            sink.raise_error()
            records.append(record._replace(start=start, length=file.tell() - start))
        mine = entries(records)
        index = json.dumps(Index(records, (len(mine), xxhash.xxh3_128_hexdigest(mine)))).encode()
        sink.write(index + len(index).to_bytes(_LENGTH_BYTES, "little"))
        sink.write(sink.digest.digest())
        sink.raise_error()
        return mine, sink.digest.hexdigest(), file.tell()


@contextlib.contextmanager
def _creating(path: Path) -> Iterator[BinaryIO]:
    """It needs no draft, and a rename by each rank would queue for their one folder."""
    with open(path, "wb") as file:
        yield file
        file.flush()
        os.fsync(file.fileno())


class _HashingSink:
    """Hashes what it writes. It holds an error back, since `torch.save` would hide its cause."""

    def __init__(self, file: Any) -> None:
        self._file, self.digest = file, xxhash.xxh3_128()
        self._error: OSError | None = None
        self._unsent_bytes = 0

    def write(self, data: bytes | memoryview) -> None:
        whole = memoryview(data).cast("B")
        try:
            for start in range(0, 0 if self._error else len(whole), _PIECE_BYTES):
                self.digest.update(piece := whole[start : start + _PIECE_BYTES])
                self._unsent_bytes += self._file.write(piece)
                if self._unsent_bytes >= _PIECE_BYTES:
                    to_the_end = ctypes.c_int64(0), ctypes.c_int64(0)
                    _sync_file_range(self._file.fileno(), *to_the_end, _SYNC_FILE_RANGE_WRITE)
                    self._unsent_bytes = 0
        except OSError as error:
            self._error = error

    def flush(self) -> None:
        """The file is flushed once, at its end."""

    def raise_error(self) -> None:
        if self._error:
            raise self._error


def check(path: Path, look: Callable[[BinaryIO, Record], None] | None = None) -> Checked:
    """Reads all of the file in one pass. Raises DamageError if it is not as it was written.

    `look` may `read` each tensor on the way, and so before it is known to be undamaged.
    """
    digest = xxhash.xxh3_128()

    def add(file: BinaryIO, start: int, left: int) -> None:
        file.seek(start)
        while left > 0 and (data := file.read(min(left, _READ_BYTES))):
            digest.update(data)
            left -= len(data)

    with open(path, "rb") as file:
        end, done = file.seek(0, os.SEEK_END) - _HASH_BYTES, 0
        for record in _unchecked_records(file, end) if look else ():
            add(file, done, record.length)
            look and look(file, record)
            done += record.length
        add(file, done, end - done)
        if (written := file.read()) != digest.digest():
            raise DamageError(
                f"{path.name} is damaged: its tensors are not those that were voted on"
            )
        digest.update(written)
        return Checked(digest.hexdigest(), file.tell(), read_index(file))


def _unchecked_records(file: BinaryIO, end: int) -> list[Record]:
    """Those of an index that may be damaged, if they lie one after another within the file."""
    with contextlib.suppress(ValueError, TypeError):
        records = read_index(file).records if end >= _LENGTH_BYTES else []
        ends = list(itertools.accumulate((each.length for each in records), initial=0))
        if all(type(each.length) is int and each.length > 0 for each in records):
            return records if ends[:-1] == [e.start for e in records] and ends[-1] <= end else []
    return []


def read_index(file: Any) -> Index:
    end = file.seek(-_LENGTH_BYTES - _HASH_BYTES, os.SEEK_END)
    length = int.from_bytes(file.read(_LENGTH_BYTES), "little")
    file.seek(max(0, end - length))
    records, (size_bytes, digest) = json.loads(file.read(length if length <= end else 0))
    return Index([Record(*each) for each in records], (size_bytes, digest))


def read(file: Any, record: Record) -> Tensor:
    """Loads one tensor. Shared storage is not trusted, so nothing else is unpickled."""
    tensor = load_part(file, record.start, record.length)
    described = record.dtype, record.sizes
    if type(tensor) is not Tensor or (str(tensor.dtype), list(tensor.shape)) != described:
        raise DamageError(f"{record.key} is not what its file's index says")
    return tensor
