"""The sketch beside what could have taken its place: what each misses, and how fast it reads."""

import hashlib
import timeit
import zlib

import replayaudit.standin  # noqa: F401  It sets the BLAS's threads, so it comes before NumPy.

# isort: split
import numpy as np
import xxhash

from replayaudit.exact import ALL, Kernels, Keyed, draw_key

SIDE, TRIALS = 32, 4000
kernels, rng = Kernels(), np.random.default_rng(0)


def errors():
    """Wrong values less right ones."""
    (a, b), bit = rng.choice(SIDE, 2, replace=False), 1 << rng.integers(30)
    patterns = {
        "bit 31": {(a, b): -(2**31)},
        "two of bit 31": {(a, b): -(2**31), (b, b): -(2**31)},
        "cancel": {(a, a): bit, (a, b): -bit, (b, a): -bit, (b, b): bit},
        "mirror swap": {(a, b): bit, (b, a): -bit},
    }
    for name, pattern in patterns.items():
        error = np.zeros((SIDE, SIDE), np.int32)
        error[tuple(zip(*pattern, strict=True))] = list(pattern.values())
        yield name, error


def misses():
    checks = {
        "row and column sums": lambda e, u, v: e.sum(0).any() or e.sum(1).any(),
        "u E v mod 2^32": lambda e, u, v: u.values @ e @ v.values % 2**32,
        "u E v mod 2^32, odd keys": lambda e, u, v: (u.values | 1) @ e @ (v.values | 1) % 2**32,
        "v E v mod p": lambda e, u, v: kernels.sketch(Keyed(e, v, v), ALL),
        "u E v mod p": lambda e, u, v: kernels.sketch(Keyed(e, u, v), ALL),
    }
    missed = {check: dict.fromkeys(dict(errors()), 0) for check in checks}
    for trial in range(TRIALS):
        keys = [draw_key(b"%d" % trial, side, SIDE) for side in "uv"]
        for name, error in errors():
            for check, sees in checks.items():
                missed[check][name] += not sees(error, *keys)
    for check, counts in missed.items():
        print(f"{check:26} missed, of {TRIALS}: {counts}")


def speeds():
    tile = rng.integers(-(2**24), 2**24, (16, 4096)).astype(np.float32)
    rows, columns = draw_key(b"", "u", 16), draw_key(b"", "v", 4096)
    keyed, limbs = Keyed(tile, rows, columns), np.ones((4096, 3))
    readers = {
        "sketch": lambda: kernels.sketch(keyed, ALL),
        "float64 product, 3 limbs": lambda: tile.astype(np.float64) @ limbs,
        "NumPy int64 product": lambda: tile.astype(np.int64) @ columns.values,
        "XXH3-128": lambda: xxhash.xxh3_128_digest(tile.data),
        "CRC-32": lambda: zlib.crc32(tile.data),
        "SHA-256": lambda: hashlib.sha256(tile.data).digest(),
    }
    for name, read in readers.items():
        seconds = min(timeit.repeat(read, number=100, repeat=9)) / 100
        print(f"{name:26} {tile.nbytes / seconds / 1e9:5.1f} GB/s on a tile in cache")


if __name__ == "__main__":
    misses()
    speeds()
