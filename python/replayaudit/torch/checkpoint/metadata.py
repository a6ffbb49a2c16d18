"""Writes `.metadata`, the file that lets plain `torch.distributed.checkpoint.load` read ours.

It is one pickle that lists every chunk of every rank: millions of them in a large job. PyTorch has
one rank collect and pickle them all, which takes minutes. But a pickle is a program for a stack
machine, so here each rank makes the instructions that add its own chunks, for its own slot of the
file. Rank 0's slot begins with those that make the empty tables.

The audit never unpickles this file. It only checks that the bytes are as they were written.
"""

import mmap
import os
import pickle
from pathlib import Path
from pickle import APPEND, BINBYTES, EMPTY_DICT, EMPTY_LIST, MARK, POP, REDUCE, SETITEM, STOP, TUPLE
from typing import Any, NamedTuple

import torch
import xxhash
from torch.distributed.checkpoint.filesystem import CURRENT_DCP_VERSION
from torch.distributed.checkpoint.metadata import (
    ChunkStorageMetadata,
    Metadata,
    MetadataIndex,
    TensorProperties,
    TensorStorageMetadata,
)

from replayaudit.group.patterns import from_block
from replayaudit.group.side_channel import SideChannel
from replayaudit.record.checkpoint import DamageError
from replayaudit.torch.checkpoint.failures import persistently
from replayaudit.torch.checkpoint.shards import Record, file_name
from replayaudit.torch.internals import StorageInfo

NAME = ".metadata"
_PADDING_BYTES = len(BINBYTES + bytes(4) + POP + STOP)
_CLASSES = [
    torch.Size,
    ChunkStorageMetadata,
    MetadataIndex,
    StorageInfo,
    TensorProperties,
    TensorStorageMetadata,
    Metadata,
]
# Places in the unpickler's memo. Those below 16 are scratch space for `_value`. After the classes
# come two for each shared tensor: its name, and its list of chunks.
_TENSORS, _PLACES, _FILE, _FIRST_CLASS = range(16, 20)
_FIRST_NAME = _FIRST_CLASS + len(_CLASSES)


class Slots(NamedTuple):
    """Where each rank's part of the file lies."""

    ranks: int
    first_bytes: int  #: the size of rank 0's slot
    other_bytes: int  #: the size of every other

    def start(self, rank: int) -> int:
        return self.first_bytes + (rank - 1) * self.other_bytes if rank else 0

    def fill(self, rank: int, entries: bytes) -> bytes:
        """Pads the entries to the slot's size, with a string that is pushed and then popped.

        The last rank's slot ends the pickle.
        """
        end = POP + STOP if rank == self.ranks - 1 else POP
        room = self.start(rank + 1) - self.start(rank) - len(entries + BINBYTES + end) - 4
        return entries + BINBYTES + room.to_bytes(4, "little") + bytes(room) + end


def slot_bytes(entries: bytes) -> int:
    """Slots are whole pages, so that no two hosts write to the same page of a shared file."""
    return -(-(len(entries) + _PADDING_BYTES) // mmap.PAGESIZE) * mmap.PAGESIZE


def entries(rank: int, shared: dict[str, tuple[str, list[int]]], records: list[Record]) -> bytes:
    """The instructions that add a rank's records. `shared` is the same on every rank."""
    memo = {name: _FIRST_NAME + 2 * index for index, name in enumerate(shared)}
    code = [] if rank else _empty_tables(shared, memo)
    code += _value(file_name(rank)), _put(_FILE), POP
    for record in records:
        offsets = _size(record.offsets)
        chunk = _new(ChunkStorageMetadata, offsets, _size(record.sizes))
        if record.key in memo:
            name = _get(memo[record.key])
            code += _get(memo[record.key] + 1), chunk, APPEND, POP
        else:
            name, chunks = _value(record.key), EMPTY_LIST + chunk + APPEND
            code.append(_set(_TENSORS, name, _tensor(record.dtype, record.sizes, chunks)))
        place = _new(StorageInfo, _get(_FILE), _value(record.start), _value(record.length))
        code.append(_set(_PLACES, _new(MetadataIndex, name, offsets), place))
    return b"".join(code)


def create(folder: Path, slots: Slots) -> None:
    """Gives the file its size, in place of any older one's, before any other rank opens it.

    On shared storage, hosts that make a file together can fail, or remember different sizes.
    """
    with open(folder / NAME, "wb") as file:
        file.truncate(slots.start(slots.ranks))


def write(folder: Path, slots: Slots, channel: SideChannel, mine: bytes) -> None:
    """Writes every rank's slot. All ranks call it, and then wait for each other.

    A file system lets the writers of one file in by turns, so one rank writes for each block.
    """
    block = from_block(channel, slots.fill(channel.rank, mine))

    def write_block() -> None:
        with open(folder / NAME, "r+b") as file:
            file.seek(slots.start(channel.rank))
            file.write(block)
            file.flush()
            os.fsync(file.fileno())

    if block:
        persistently(write_block)


def check(folder: Path, slots: Slots, rank: int, length: int, digest: str) -> bytes:
    """Reads one slot. Returns its entries, or raises DamageError."""
    with open(folder / NAME, "rb") as file:
        file.seek(slots.start(rank))
        slot = file.read(slots.start(rank + 1) - slots.start(rank))
        whole = os.fstat(file.fileno()).st_size == slots.start(slots.ranks)
    found = slot[:length]
    if not (
        whole and xxhash.xxh3_128_hexdigest(found) == digest and slot == slots.fill(rank, found)
    ):
        raise DamageError(f"{NAME} is not as it was written")
    return found


def _empty_tables(shared: dict[str, tuple[str, list[int]]], memo: dict[str, int]) -> list[bytes]:
    """Leaves a `Metadata` on the stack, with every shared tensor and none of their chunks."""
    code = [pickle.PROTO + b"\3"]
    for index, kind in enumerate(_CLASSES):
        code += _value(kind), _put(_FIRST_CLASS + index), POP
    tables = EMPTY_DICT + _put(_TENSORS), _value(None), EMPTY_DICT + _put(_PLACES)
    code.append(_new(Metadata, *tables, _value(None), _value(CURRENT_DCP_VERSION)))
    for name, (dtype, shape) in shared.items():
        tensor = _tensor(dtype, shape, EMPTY_LIST + _put(memo[name] + 1))
        code.append(_set(_TENSORS, _value(name) + _put(memo[name]), tensor))
    return code


def _tensor(dtype: str, shape: list[int], chunks: bytes) -> bytes:
    kind = pickle.GLOBAL + f"torch\n{dtype.removeprefix('torch.')}\n".encode()
    return _new(TensorStorageMetadata, _new(TensorProperties, kind), _size(shape), chunks)


def _size(numbers: list[int]) -> bytes:
    return _new(torch.Size, _value(tuple(numbers)))


def _new(kind: type, *arguments: bytes) -> bytes:
    return b"".join([_get(_FIRST_CLASS + _CLASSES.index(kind)), MARK, *arguments, TUPLE, REDUCE])


def _set(table: int, key: bytes, value: bytes) -> bytes:
    return b"".join([_get(table), key, value, SETITEM, POP])


def _value(value: Any) -> bytes:
    """Protocol 3 is the last without frames, so its instructions can be joined to others."""
    return pickle.dumps(value, 3)[2:-1]


def _get(index: int) -> bytes:
    if index < 256:
        return pickle.BINGET + bytes([index])
    return pickle.LONG_BINGET + index.to_bytes(4, "little")


def _put(index: int) -> bytes:
    return pickle.LONG_BINPUT + index.to_bytes(4, "little")
