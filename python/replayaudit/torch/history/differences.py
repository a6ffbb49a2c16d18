"""Packs weights as their differences from those of the step before.

An update moves most weights by a few units in the last place. So the difference of their bits, as
whole numbers, has high bytes that are nearly all zero. Each byte of those numbers is packed apart
from the others, by zstd's entropy coder. See journal/looking-back-log.md.
"""

from collections.abc import Sequence
from typing import Any

import numpy as np
import zstandard

Bytes = np.ndarray[Any, np.dtype[np.uint8]]

#: So much is packed at a time, so that it stays in the processor's cache.
CHUNK_BYTES = 1 << 18
#: Weights have no repeats, so the search for those is cut to what still finds runs of zeros.
_PARAMETERS = zstandard.ZstdCompressionParameters(
    strategy=zstandard.STRATEGY_FAST, window_log=17, hash_log=6, min_match=7, target_length=0
)


def pack(now: Bytes, before: Bytes | None, width: int) -> list[bytes]:
    """`width` is the bytes of one weight. Without `before`, the result is a whole copy."""
    stream = zstandard.ZstdCompressor(compression_params=_PARAMETERS).compressobj()
    parts, kind = list[bytes](), f"<i{width}"
    for start in range(0, len(now), CHUNK_BYTES):
        words = now[start : start + CHUNK_BYTES].view(kind)
        if before is not None:
            words = words - before[start : start + CHUNK_BYTES].view(kind)
            signs = words >> 8 * width - 1
            words += words
            words ^= signs  # Small numbers of either sign now have high bytes of zero.
        for place in range(width):
            plane = (words >> 8 * place if place else words).astype(np.uint8)
            parts += stream.compress(plane.data), stream.flush(zstandard.COMPRESSOBJ_FLUSH_BLOCK)
    return [*parts, stream.flush()]


def expand(packed: bytes, size_bytes: int, using: zstandard.ZstdDecompressor) -> Bytes:
    """The first half of undoing `pack`. Raises ValueError unless it has that many bytes."""
    try:
        planes = using.stream_reader(packed, read_across_frames=True).read(size_bytes + 1)
    except zstandard.ZstdError as error:
        raise ValueError(str(error)) from None
    if len(planes) != size_bytes:
        raise ValueError("it has another number of weights")
    return np.frombuffer(planes, np.uint8)


def apply(rows: Bytes, planes: Bytes, whole: Sequence[bool], width: int) -> None:
    """Moves each of the `rows` on by one step, given a row of `planes` that `expand` gave."""
    kind, copies = f"<u{width}", np.flatnonzero(whole)
    for start in range(0, rows.shape[1], CHUNK_BYTES):
        words = rows[:, start : start + CHUNK_BYTES].view(kind)
        bytewise = planes[:, start : start + CHUNK_BYTES].reshape(len(rows), width, -1)
        change = bytewise[:, -1].astype(kind)
        for place in reversed(range(width - 1)):
            change <<= 8
            change |= bytewise[:, place]
        words += (change >> 1) ^ -(change & 1)
        words[copies] = change[copies]
