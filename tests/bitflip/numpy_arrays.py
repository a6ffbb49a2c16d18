"""Finds every live NumPy array in a forked child, by reading CPython's heap from outside.

An array object is a small block in one of CPython's memory pools, and its second word is the
address of `numpy.ndarray`, which a fork leaves in place. So no list of buffers is needed, the child
runs no code of ours, and temporaries, views and a library's private tables are all found alike.
"""

import struct
from collections.abc import Iterator

import numpy as np

from tests.bitflip.memory import Array, Memory

# CPython's obmalloc: a pool holds blocks of one size, after a header.
_POOL_BYTES = 1 << 14
_POOL = struct.Struct("I32xIII")  # blocks in use, size class, first unused block, last block
_BLOCK_BYTES = -(-np.ndarray.__basicsize__ // 16) * 16
# PyArrayObject: reference count, type, data, dimensions, shape, strides, base, dtype.
_ARRAY = struct.Struct("QQQiQQQQ")
# PyArray_Descr: kind and element size.
_DTYPE = struct.Struct("24xc15xq")
#: A freed block has a pointer or zero where the reference count was.
_MAX_REFERENCES = 1 << 20


def live_arrays(memory: Memory) -> list[Array]:
    """Those with at least one element. Views of the same elements count once."""
    found = (_describe(memory, block) for block in _array_objects(memory))
    return list(dict.fromkeys(array for array in found if array and array.size_bytes))


def _array_objects(memory: Memory) -> Iterator[bytes]:
    size_class = (_BLOCK_BYTES // 16 - 1, _POOL_BYTES - _BLOCK_BYTES)
    for address in memory.heap_pages(_POOL_BYTES):
        in_use, index, unused, last = _POOL.unpack(memory.read(address, _POOL.size))
        if not in_use or (index, last) != size_class:
            continue
        pool = memory.read(address, min(unused, _POOL_BYTES))
        for start in range(_POOL.size, len(pool) - _BLOCK_BYTES + 1, _BLOCK_BYTES):
            references, kind = struct.unpack_from("QQ", pool, start)
            if kind == id(np.ndarray) and 0 < references < _MAX_REFERENCES:
                yield pool[start : start + _ARRAY.size]


def _describe(memory: Memory, block: bytes) -> Array | None:
    _, _, data, dimensions, shape_at, strides_at, _, dtype_at = _ARRAY.unpack(block)
    if not data or not dtype_at or (dimensions and not (shape_at and strides_at)):
        return None  # still under construction
    shape, strides = (
        struct.unpack(f"{dimensions}q", memory.read(at, 8 * dimensions))
        for at in (shape_at, strides_at)
    )
    kind, item_bytes = _DTYPE.unpack(memory.read(dtype_at, _DTYPE.size))
    return Array(data, shape, strides, item_bytes, kind.decode())
