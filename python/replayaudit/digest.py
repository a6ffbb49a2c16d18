"""Digests of small values and raw bytes. The fault model is broken hardware, not forgery."""

import xxhash

from replayaudit.job import PRIME, Array


def raw_bytes(value: bytes | Array) -> memoryview:
    """The bytes of a contiguous array, without a copy."""
    return memoryview(value) if isinstance(value, bytes) else value.reshape(-1).view("u1").data


def digest(*items: bytes | str | int | Array) -> bytes:
    """Sixteen bytes that depend on every item, and on where one ends and the next begins."""
    state = xxhash.xxh3_128()
    for item in items:
        raw = str(item).encode() if isinstance(item, str | int) else raw_bytes(item)
        state.update(len(raw).to_bytes(8, "little"))
        state.update(raw)
    return state.digest()


def draw(*items: bytes | str | int) -> int:
    """A number below PRIME that looks random, and is the same wherever the items are."""
    return int.from_bytes(digest(*items), "little") % PRIME
