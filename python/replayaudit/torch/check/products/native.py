"""Runs checksums.c on CPU tensors."""

import ctypes
import functools
import math
import struct
import threading
from collections.abc import Callable
from pathlib import Path
from typing import Any, NamedTuple

import torch
from torch import Tensor

from replayaudit.exact.kernels import INSTRUCTION_SETS
from replayaudit.torch.check.products.terms import Terms

UNIT = 2.0**-24
#: The unit roundoff of a result that has been rounded.
ROUNDING = {torch.float32: 0.0, torch.bfloat16: 2.0**-8, torch.float16: 2.0**-11}
#: A buffer up to this many values is kept for the next product, which saves its page faults.
MOST_KEPT = 1 << 25

library = ctypes.CDLL(str(Path(__file__).with_name("libchecksums.so")))
library.run.argtypes = library.matmul.argtypes = [ctypes.c_void_p] * 4
_WORK = {
    name: [library[f"{work}_{name}"] for work in ("fold", "check", "hash", "project")]
    for name in INSTRUCTION_SETS
}
_FOLD, _CHECK, _HASH, _PROJECT = _WORK[INSTRUCTION_SETS[-1]]
#: GOMP_parallel of the OpenMP that PyTorch has loaded. Without one, checks take a single thread.
_PARALLEL = getattr(ctypes.CDLL(torch._C.__file__), "GOMP_parallel", None)

# These mirror `Job` and the kinds of `Matrix` in checksums.c.
_JOB, _OUTCOME = struct.Struct("56x49q4d"), struct.Struct("2q2Qd")
_Job = ctypes.c_char * _JOB.size
_KINDS = {torch.float32: 0, torch.bfloat16: 1, torch.float16: 2}
_KINDS |= {torch.int8: 4, torch.uint8: 5, torch.int32: 6, torch.int64: 7}
_FLOAT8, _ABSENT, _DEPTH = 3, (0,) * 6, 256

# Taking a writable pointer would tell the audit that the script has borrowed the memory.
_address = getattr(Tensor, "const_data_ptr", Tensor.data_ptr)
_empty_strided: Callable[..., Tensor] = torch._C._dynamo.guards._empty_strided_cpu  # type: ignore[attr-defined]
_buffers = threading.local()


class Outcome(NamedTuple):
    wrong: int
    undecided: int  #: the values are too odd for a checksum, so the product must be run twice
    evidence: int
    stored: int  #: what `stored_hash` must return
    tolerance: float


def check(terms: Terms, sums: Tensor, result: Tensor, first_row: int = 0) -> Outcome:
    """Holds `sums` to their terms and, if `result` is another tensor, rounds them into it.

    A large product may come in panels of rows, in order. They share the checksums of `b`.
    """
    a, b = terms.a, terms.b
    inner, columns = b.shape[-2:]
    width = checksums_in(columns)
    folded = math.prod(b.shape[:-2]) * -(-inner // _DEPTH) * (_DEPTH + 1) * width
    scratch = buffer("checksums", (2 * columns + folded,))
    rounding = ROUNDING[sums.dtype]
    limit = 1.25 * UNIT * math.sqrt(inner + 64) + 1.75 * rounding
    matrices = result, sums, a, b, terms.bias, terms.row_scales, terms.column_scales
    rest = width, first_row, _address(scratch), terms.alpha, terms.beta, rounding, limit
    work = job(matrices, result.shape, inner, *rest)
    _run(work, None if first_row and scratch.numel() <= MOST_KEPT else _FOLD, _CHECK)
    return Outcome(*_OUTCOME.unpack_from(work))


def stored_hash(result: Tensor) -> int:
    work = job((result,), result.shape, 0, checksums_in(result.shape[-1]))
    _run(work, None, _HASH)
    return int(_OUTCOME.unpack_from(work)[3])


def project(matrix: Tensor, key: Tensor) -> Tensor:
    """An integer matrix times an int64 vector, modulo 2^64."""
    rows, inner = matrix.shape
    image = key.new_empty(rows)
    band = 64 if matrix.stride(1) == 1 else min(2048, -(-rows // torch.get_num_threads()))
    _run(job((image, None, matrix, key), (rows, 1), inner, band), None, _PROJECT)
    return image


def checksums_in(columns: int) -> int:
    """How many checksums a row has. More of them tighten the limit, and cost more arithmetic."""
    return min(512, 32 * (1 + max(columns - 1, 0) // 4096))


def empty(shape: tuple[int, ...], dtype: torch.dtype) -> Tensor:
    """As a kernel allocates its result: `torch.empty` would fill it, in a deterministic job."""
    return _empty_strided(shape, _strides(shape), dtype)


def buffer(name: str, shape: tuple[int, ...]) -> Tensor:
    """Room for float32 values, until this thread asks for the same name again."""
    held: Tensor | None = getattr(_buffers, name, None)
    if held is None or held.numel() < math.prod(shape):
        held = empty(shape, torch.float32)
        if held.numel() <= MOST_KEPT:
            setattr(_buffers, name, held)
    return held if held.shape == shape else held.as_strided(shape, _strides(shape))


@functools.lru_cache(4096)
def _strides(shape: tuple[int, ...]) -> tuple[int, ...]:
    return tuple(math.prod(shape[i + 1 :]) for i in range(len(shape)))


def job(matrices: tuple[Tensor | None, ...], shape: tuple[int, ...], *rest: float) -> Any:
    words = [word for each in matrices for word in (_ABSENT if each is None else _matrix(each))]
    words += _ABSENT * (7 - len(matrices))
    work = _Job()
    _JOB.pack_into(work, 0, *words, *(1, *shape)[-3:], *rest, *(0,) * (8 - len(rest)))
    return work


def _matrix(tensor: Tensor) -> tuple[int, ...]:
    return _address(tensor), *_layout(tensor.dtype, tensor.shape, tensor.stride())


@functools.lru_cache(4096)
def _layout(dtype: torch.dtype, shape: tuple[int, ...], strides: tuple[int, ...]) -> list[int]:
    """A side of length 1 gets a stride of 0, so that a bias or a scale is broadcast along it."""
    steps = [step * dtype.itemsize * (n > 1) for n, step in zip(shape, strides, strict=True)]
    kind = _KINDS.get(dtype, _FLOAT8)
    return [_address(_table(dtype)) if kind in (2, _FLOAT8) else 0, kind, *[0, 0, 0, *steps][-3:]]


@functools.cache
def _table(dtype: torch.dtype) -> Tensor:
    """The value of every bit pattern."""
    patterns = torch.arange(1 << 8 * dtype.itemsize, device="cpu")
    return patterns.to(torch.int16 if dtype.itemsize == 2 else torch.int8).view(dtype).float()


def _run(work: Any, first: Any, second: Any) -> None:
    library.run(work, first, second, _PARALLEL, torch.get_num_threads())
