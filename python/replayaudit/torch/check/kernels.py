"""The checks' Triton kernels, for a GPU. Each reads its operand once, and none waits for it.

They add their answers into *slots*: zeroed numbers in a page of device memory, which is read once a
step. Those that read tracked memory take addresses, since Triton would ask a tensor for a writable
pointer (see memory.py). Call everything here `unwatched`.
"""
# mypy: disable-error-code="no-untyped-def, untyped-decorator, import-untyped"

from typing import TYPE_CHECKING, Any

import torch
import triton
import triton.language as tl
from torch import Tensor

from replayaudit.torch.check.fingerprint import blank

if TYPE_CHECKING:
    from replayaudit.torch.check.products.terms import Terms

#: Each row of a product has this many checksums. Column j goes into number j mod 64.
CHECKSUMS = 64
#: The most rows that `fold_buckets` adds up in float32.
BUCKET_ROWS = 128

_PAGE_SLOTS = 4096
_TYPES = {torch.bfloat16: tl.bfloat16, torch.float16: tl.float16, torch.float32: tl.float32}
#: The unused slots of each stream's page. Another stream could overtake the zeroing of it.
_free: dict[Any, list[Tensor]] = {}
_compiled: dict[Any, Any] = {}


def slot(device: torch.device) -> Tensor:
    stream = torch._C._cuda_getCurrentRawStream(device.index) if device.type == "cuda" else device
    if not (free := _free.get(stream)):
        page = torch.zeros(_PAGE_SLOTS, dtype=torch.int64, device=device)
        free = _free[stream] = list(page.unbind())
        for each in free:
            each.page = page  # type: ignore[attr-defined]
    return free.pop()


def address(tensor: Tensor) -> int:
    start: int = torch._C._data_address(tensor)  # type: ignore[attr-defined]
    return start + int(tensor.storage_offset()) * tensor.element_size()


def launch(kernel: Any, grid: tuple[int, int, int], *args: Any, variant: Any = None) -> None:
    """With a `variant`, which must tell all its compiled forms apart, it skips Triton's lookup."""
    if compiled := _compiled.get((kernel, variant)):
        compiled[grid](*args)
    elif (compiled := kernel[grid](*args)) and variant is not None:
        _compiled[kernel, variant] = compiled


def scan(start: int, size_bytes: int, entries: int, device: torch.device) -> tuple[Tensor, Tensor]:
    """As `fingerprint.scan`, given the addresses of the bytes and of their entries, or 0."""
    before, now, aligned = slot(device), slot(device), start % 16 == 0
    args = start, size_bytes, entries, before.data_ptr(), now.data_ptr(), aligned
    launch(_scan, (-(-size_bytes >> 16), 1, 1), *args, variant=aligned)
    return before, now


def fold_buckets(pieces: Tensor, folded: Tensor) -> None:
    """For sums.py: adds each bucket's sum, and the sum of its absolute values, to `folded`."""
    (count, length), buckets = pieces.shape, folded.shape[1]
    grid = triton.cdiv(count * triton.cdiv(length, buckets), BUCKET_ROWS), buckets // 1024, 1
    constants = address(pieces) % 16 == length % 8 == 0, _TYPES[pieces.dtype], buckets, BUCKET_ROWS
    launch(_fold_buckets, grid, address(pieces), folded, count, length, *constants)


def check_product(
    terms: "Terms", sums: Tensor, result: Tensor, limit: float, tolerance: Tensor
) -> Tensor:
    """Checks that `sums` is `a @ b + bias`, for bfloat16 operands, and `result` their rounding.

    `limit` is a share of a checksum's typical size. Returns the number of failures. `tolerance`
    gets the error that can hide in one element, as a share of a typical one.
    """
    a, b, bias, wrong = terms.a, terms.b, terms.bias, slot(sums.device)
    limit += 4 * 2.0**-16  # for the two bfloat16 terms
    b_folded = _folded(b, None, wrong, split=True)
    found = _folded(sums, None if result is sums else result, wrong)
    added = None if bias is None else _folded(bias.expand(sums.shape), None, wrong)
    batches, rows, inner = _batched(a.shape, 1)
    args = a, b_folded.view(a.dtype), b_folded, found, added, wrong, tolerance, rows, inner
    grid = triton.cdiv(rows, 64), batches, 1
    launch(_compare, grid, *args, b.shape[-1], *_batched(a.stride(), 0), limit, CHECKSUMS)
    return wrong


def _batched(sides: Any, missing: int) -> tuple[int, ...]:
    return (missing, *sides)[-3:]


def _folded(matrix: Tensor, rounded: Tensor | None, wrong: Tensor, split: bool = False) -> Tensor:
    """For each row: its checksums, and their sums of squares. To `split` is to give each checksum
    as two bfloat16 terms, which tensor cores can multiply."""
    batches, rows, columns = _batched(matrix.shape, 1)
    folded = blank([batches, rows, 2, CHECKSUMS], torch.float32, matrix.device)
    other = matrix if rounded is None else rounded
    args = matrix, other, folded, wrong, rows, columns
    strides = *_batched(matrix.stride(), 0), *_batched(other.stride(), 0)
    constants = rounded is not None, split, CHECKSUMS
    launch(_fold, (triton.cdiv(rows, 32), batches, 1), *args, *strides, *constants)
    return folded


@triton.jit
def _mixed(x):
    """A one-to-one scrambling of 64 bits."""
    x = (x ^ (x >> 31)) * 0x7FB5D329728EA185
    x = (x ^ (x >> 27)) * 0x41DADEF4BC2DD44D
    return x ^ (x >> 33)


@triton.jit
def _pointer(address, KIND: tl.constexpr):
    return address.to(tl.int64).to(tl.pointer_type(KIND))


@triton.jit(do_not_specialize=["start", "size", "entries", "before", "now"])
def _scan(
    start: tl.int64,
    size: tl.int64,
    entries: tl.int64,
    before: tl.int64,
    now: tl.int64,
    ALIGNED: tl.constexpr,
):
    """A block of 64 KiB is 16 rows of 1,024 words. Each column's words are added with odd weights,
    so a change in any one word changes that sum. The columns are then scrambled and added."""
    block, lanes = tl.program_id(0).to(tl.int64), tl.arange(0, 1024)
    first = start + block * 65536
    left = tl.minimum(size - block * 65536, 65536).to(tl.int32)
    sums, weight = lanes.to(tl.uint64) * 0x1E3779B97F4A7C15, tl.full([], 0x2545F491, tl.uint32)
    if (left == 65536) & ALIGNED:
        words = tl.multiple_of(_pointer(first, tl.uint32) + lanes, 16)
        for row in tl.static_range(16):
            weight *= 0x2C9277B5
            sums += tl.load(words + row * 1024).to(tl.uint64) * weight.to(tl.uint64)
    else:
        for top in range(0, left, 4096):
            word = tl.zeros([1024], tl.uint32)
            for byte in tl.static_range(4):
                at = top + 4 * lanes + byte
                word |= (
                    tl.load(_pointer(first, tl.uint8) + at, at < left, 0).to(tl.uint32) << 8 * byte
                )
            weight *= 0x2C9277B5
            sums += word.to(tl.uint64) * weight.to(tl.uint64)
    found = tl.sum(_mixed(sums)) | 1
    place = block.to(tl.uint64) * 0x3C6EF372FE94F82A
    tl.atomic_add(_pointer(now, tl.uint64), _mixed(found + place), sem="relaxed")
    if entries != 0:
        as_written = tl.atomic_xchg(_pointer(entries, tl.uint64) + block, found, sem="relaxed")
        as_written = tl.where(as_written == 0, found, as_written)
        tl.atomic_add(_pointer(before, tl.uint64), _mixed(as_written + place), sem="relaxed")


@triton.jit
def _fold_buckets(
    start, folded, count, length,
    ALIGNED: tl.constexpr, KIND: tl.constexpr, BUCKETS: tl.constexpr, ROWS: tl.constexpr,
):  # fmt: skip
    buckets, rows_each = tl.program_id(1) * 1024 + tl.arange(0, 1024), tl.cdiv(length, BUCKETS)
    total, size = tl.zeros([1024], tl.float32), tl.zeros([1024], tl.float32)
    for each in tl.range(ROWS, loop_unroll_factor=8):
        row = tl.program_id(0) * ROWS + each
        piece, at = (
            (row // rows_each).to(tl.int64),
            (row % rows_each).to(tl.int64) * BUCKETS + buckets,
        )
        there = at < tl.where(piece < count, length, 0)
        places = _pointer(start, KIND) + piece * length + at
        if ALIGNED:
            places = tl.multiple_of(places, 16)
        values = tl.load(places, there, 0).to(tl.float32)
        total, size = total + values, size + tl.abs(values)
    tl.atomic_add(folded + buckets, total.to(tl.float64), sem="relaxed")
    tl.atomic_add(folded + BUCKETS + buckets, size.to(tl.float64), sem="relaxed")


@triton.jit
def _fold(
    matrix, rounded, folded, wrong, rows, columns,
    batch_stride, row_stride, column_stride, batch_stride_2, row_stride_2, column_stride_2,
    ROUNDED: tl.constexpr, SPLIT: tl.constexpr, WIDTH: tl.constexpr,
):  # fmt: skip
    batch, lanes = tl.program_id(1).to(tl.int64), tl.arange(0, WIDTH)[None, :]
    row = (tl.program_id(0) * 32 + tl.arange(0, 32)).to(tl.int64)[:, None]
    first = matrix + batch * batch_stride + row * row_stride
    second = rounded + batch * batch_stride_2 + row * row_stride_2
    total, squares = tl.zeros([32, WIDTH], tl.float32), tl.zeros([32, WIDTH], tl.float32)
    misrounded = tl.zeros([32, WIDTH], tl.int1)
    for tile in tl.range(tl.cdiv(columns, WIDTH), num_stages=6):
        column = (tile * WIDTH + lanes).to(tl.int64)
        there = (row < rows) & (column < columns)
        values = tl.load(first + column * column_stride, there, 0).to(tl.float32)
        if ROUNDED:  # to the nearest, and from halfway to even
            bits = values.to(tl.int32, bitcast=True)
            nearest = ((bits + 0x7FFF + (bits >> 16 & 1)) >> 16).to(tl.int16)
            stored = tl.load(second + column * column_stride_2, there, 0).to(tl.int16, bitcast=True)
            misrounded |= (stored != nearest) & (values == values)
        # Weights of either sign keep a checksum small, and unlike ones keep errors from cancelling.
        drawn = _mixed(tl.cast(tile + 1, tl.uint64) * 0x1E3779B97F4A7C15).to(tl.int32)
        values *= (1 + (drawn & 0xFF).to(tl.float32) / 1024) * ((drawn >> 8 & 1) * 2 - 1)
        total, squares = total + values, squares + values * values
    out = folded + (batch * rows + row) * 2 * WIDTH
    tl.store(out + WIDTH + lanes, squares, row < rows)
    if SPLIT:
        high, terms = total.to(tl.bfloat16), out.to(tl.pointer_type(tl.bfloat16))
        tl.store(terms + lanes, high, row < rows)
        tl.store(terms + WIDTH + lanes, (total - high.to(tl.float32)).to(tl.bfloat16), row < rows)
    else:
        tl.store(out + lanes, total, row < rows)
    if ROUNDED:
        tl.atomic_add(wrong, tl.sum(misrounded.to(tl.int64)), sem="relaxed")


@triton.jit
def _compare(
    a, b_terms, b_folded, found, added, wrong, tolerance, rows, inner, columns,
    batch_stride, row_stride, inner_stride, limit, WIDTH: tl.constexpr,
):  # fmt: skip
    """The limits are those of products/plain.py, which explains them."""
    batch, lanes = tl.program_id(1).to(tl.int64), tl.arange(0, WIDTH)[None, :]
    row = (tl.program_id(0) * 64 + tl.arange(0, 64)).to(tl.int64)[:, None]
    first = a + batch * batch_stride + row * row_stride
    high, low = tl.zeros([64, WIDTH], tl.float32), tl.zeros([64, WIDTH], tl.float32)
    a_squares, b_squares = tl.zeros([64, 64], tl.float32), tl.zeros([64, WIDTH], tl.float32)
    for top in tl.range(0, inner, 64, num_stages=4):
        k = (top + tl.arange(0, 64)).to(tl.int64)
        values = tl.load(first + k[None, :] * inner_stride, (row < rows) & (k[None, :] < inner), 0)
        b_rows, there = b_folded + (batch * inner + k[:, None]) * 2 * WIDTH, k[:, None] < inner
        terms = b_terms + (batch * inner + k[:, None]) * 4 * WIDTH + lanes
        high = tl.dot(values, tl.load(terms, there, 0), high)
        low = tl.dot(values, tl.load(terms + WIDTH, there, 0), low)
        a_squares += values.to(tl.float32) * values.to(tl.float32)
        b_squares += tl.load(b_rows + WIDTH + lanes, there, 0)

    tiny, at = 1.1754944e-38, (batch * rows + row) * 2 * WIDTH + lanes
    # Squares of the smallest values vanish in float32, so each counts as at least `tiny`.
    a_size = tl.sqrt(tl.sum(a_squares, 1) + tiny * inner)[:, None]
    b_size = tl.sqrt(tl.sum(b_squares, 0) + tiny * inner * columns)[None, :]
    checksum = tl.load(found + at, row < rows, 0)
    own_size = tl.sqrt(tl.load(found + WIDTH + at, row < rows, 0) + tiny * columns)
    expected, added_size = high + low, 0.0
    if added is not None:
        expected += tl.load(added + at, row < rows, 0)
        added_size = tl.sqrt(tl.load(added + WIDTH + at, row < rows, 0))
    reach = 1.5 * (a_size * b_size + added_size)
    size, typical = tl.minimum(own_size, reach), a_size * b_size / tl.sqrt(inner + 0.0)
    size = tl.sqrt(size * size + added_size * added_size + typical * typical)
    bound = size * limit + tiny * inner * columns * (2 + a_size + b_size)
    excused = ~(reach < 1e19) & ~(tl.abs(checksum + expected) + bound < 3e38)
    fails = ~(tl.abs(checksum - expected) <= bound) & ~excused & (row < rows) & (lanes < columns)
    tl.atomic_add(wrong, tl.sum(fails.to(tl.int64)), sem="relaxed")
    if (tl.program_id(0) == 0) & (batch == 0):  # The first rows stand for all.
        share = bound * tl.sqrt(tl.cdiv(columns, WIDTH) + 0.0) / own_size
        counted = (row < rows) & (lanes < columns) & (share < 1e6)
        mean = tl.sum(tl.where(counted, share, 0)) / tl.maximum(tl.sum(counted.to(tl.float32)), 1)
        tl.store(tolerance, mean.to(tl.float64))
