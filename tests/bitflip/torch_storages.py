"""Finds every live PyTorch storage in a forked child, by reading its heap from outside.

Each storage is a C++ object that begins with the address of its class's table of methods, which a
fork leaves in place. So saved tensors, DDP's buckets and the audit's copies are all found.
"""

import ctypes
import os
import struct
from collections.abc import Iterator

import numpy as np
import torch

from tests.bitflip.memory import PAGE_BYTES, Array, Memory

_WORDS = 12
_OBJECT = struct.Struct(f"{_WORDS}Q")
_MAX_STORAGE_BYTES = 1 << 40


def _layout() -> tuple[int, int, int]:
    """The first word of a storage, and which words hold its address and its size."""
    sample = torch.UntypedStorage(12_345)
    words = _OBJECT.unpack(ctypes.string_at(sample._cdata, _OBJECT.size))
    return words[0], words.index(sample.data_ptr()), words.index(sample.nbytes())


_METHODS, _ADDRESS, _SIZE = _layout()


def live_storages(memory: Memory) -> list[Array]:
    """As arrays of bytes, since a storage has no type."""
    found = []
    for start, stop in _written_pages(memory):
        words = np.frombuffer(memory.read(start, stop - start), np.uint64)
        for place in np.flatnonzero(words == _METHODS).tolist():
            try:
                fields = _OBJECT.unpack(memory.read(start + 8 * place, _OBJECT.size))
            except (OSError, struct.error):
                continue
            references, address, size_bytes = (
                fields[1] & 0xFFFFFFFF,
                fields[_ADDRESS],
                fields[_SIZE],
            )
            aligned = address and address % 64 == 0  # as PyTorch's own allocator leaves it
            if 0 < references < 1 << 20 and aligned and 0 < size_bytes < _MAX_STORAGE_BYTES:
                found.append(Array(address, (size_bytes,), (1,), 1, "u"))
    return list(dict.fromkeys(found))


def _written_pages(memory: Memory) -> Iterator[tuple[int, int]]:
    """Stretches of anonymous memory that the child no longer shares with its parent."""
    with open(memory.proc / "pagemap", "rb", buffering=0) as pagemap:
        for line in (memory.proc / "maps").read_text().splitlines():
            span, access, _, _, inode, *_ = line.split()
            if access != "rw-p" or inode != "0":
                continue
            start, stop = (int(each, 16) // PAGE_BYTES for each in span.split("-"))
            entries = np.frombuffer(os.pread(pagemap.fileno(), 8 * (stop - start), 8 * start), "u1")
            own = entries[7::8] & 0x81 == 0x81  # present, and mapped by this process alone
            edges = (start + np.flatnonzero(np.diff(own, prepend=False, append=False))) * PAGE_BYTES
            yield from zip(edges[::2].tolist(), edges[1::2].tolist(), strict=True)
