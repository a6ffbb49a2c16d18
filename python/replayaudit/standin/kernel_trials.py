"""Tests the audit's GPU kernels against the CPU's answers, on a GPU or in Triton's interpreter."""

import itertools

import numpy as np
import torch
from torch import Tensor

from replayaudit.torch.check import kernels
from replayaudit.torch.check.fingerprint import BLOCK_BYTES, Fingerprint, fold_on_host, resolve
from replayaudit.torch.check.products import plain
from replayaudit.torch.check.products.terms import Terms


def fingerprints(device: torch.device) -> None:
    """Any address and length give NumPy's answer, and a table notices a flipped bit."""
    raw = torch.randint(256, [3 * BLOCK_BYTES], dtype=torch.uint8).to(device)
    for start, size in (0, 2 * BLOCK_BYTES), (16, BLOCK_BYTES + 4099), (3, BLOCK_BYTES + 1), (2, 2):
        part, table = raw[start : start + size], torch.zeros(2, dtype=torch.int64, device=device)
        seen: list[Fingerprint] = []
        first = _fingerprint(part)
        for _ in range(2):
            seen += kernels.scan(kernels.address(part), size, table.data_ptr(), device)
            part[-1] ^= 0x80
        part[-1] ^= 0x80
        resolve(seen)
        assert seen == [first, first, first, _fingerprint(part)] and seen[3] != first, (start, size)


def sums(device: torch.device) -> None:
    for dtype, shape in (torch.bfloat16, (3, 9000)), (torch.float32, (131, 100)):
        pieces, expected = torch.randn(shape).to(dtype), torch.zeros(2, 4096, dtype=torch.float64)
        found = expected.to(device, copy=True)
        kernels.fold_buckets(pieces.to(device), found)
        for piece in pieces:
            fold_on_host(piece, expected)
        torch.testing.assert_close(found.cpu(), expected, atol=1e-4, rtol=1e-5)


def products(device: torch.device) -> None:
    """A right product passes, and a wrong sum or rounding fails, as with plain.py."""
    torch.manual_seed(0)
    for batch, turned, wide in itertools.product([(), (2,)], [False, True], [False, True]):
        a, b = torch.randn(*batch, 70, 100).bfloat16(), torch.randn(*batch, 100, 130).bfloat16()
        a, b = (each.mT.contiguous().mT if turned else each for each in (a, b))
        bias = torch.randn(130).bfloat16() if turned else None
        exact = a.float() @ b.float() + (0 if bias is None else bias.float())
        terms = Terms(
            a.to(device), b.to(device), a.dtype, bias if bias is None else bias.to(device)
        )
        for fault in "", "sum", "nan", *["rounding"] * wide:
            unrounded, tolerance = exact.to(device, copy=True), exact.new_zeros(()).double()
            unrounded[..., -1, -1] += {"sum": 0.01 if wide else 2, "nan": torch.nan}.get(fault, 0)
            result = unrounded.bfloat16()
            plain.bits(result)[..., 3, 5] ^= fault == "rounding"
            seen, tolerance = unrounded if wide else result, tolerance.to(device)
            limit = plain.relative_limit(terms, seen)
            wrong = kernels.check_product(terms, seen, result, limit, tolerance)
            assert bool(wrong) == bool(fault), (batch, turned, wide, fault)
            assert fault or (0 < tolerance < (0.01 if wide else 0.5))
            assert bool(plain.check(terms, seen, result)[0]) == bool(fault)


ALL = fingerprints, sums, products


def _fingerprint(raw: Tensor) -> int:
    def mixed(x: np.ndarray) -> np.ndarray:
        x = (x ^ x >> 31) * 0x7FB5D329728EA185
        x = (x ^ x >> 27) * 0x41DADEF4BC2DD44D
        return np.asarray(x ^ x >> 33)

    words = np.pad(raw.cpu().numpy(), (0, -len(raw) % BLOCK_BYTES)).view(np.uint32)
    weights = np.array([0x2545F491 * 0x2C9277B5**n % 2**32 for n in range(1, 17)], np.uint64)
    columns = (words.reshape(-1, 16, 1024) * weights[:, None]).sum(1)
    blocks = mixed(columns + np.arange(1024, dtype=np.uint64) * 0x1E3779B97F4A7C15).sum(1) | 1
    places = np.arange(len(blocks), dtype=np.uint64) * 0x3C6EF372FE94F82A
    return int(mixed(blocks + places).sum().astype(np.int64))
