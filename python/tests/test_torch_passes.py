"""The audit's passes over large tensors, which small jobs never reach."""

import pytest
import torch
import torch.distributed as dist
from ranks import on_ranks

from replayaudit.exact.kernels import INSTRUCTION_SETS
from replayaudit.torch import folds, memory, prints, wide
from replayaudit.torch.exchange import Sums
from replayaudit.torch.watch import Watch
from standin import gloo


@pytest.fixture(autouse=True)
def threads():
    before = torch.get_num_threads()
    torch.set_num_threads(2)
    yield
    torch.set_num_threads(before)


@pytest.mark.parametrize("instructions", INSTRUCTION_SETS)
@pytest.mark.parametrize("dtype", [torch.bfloat16, torch.float32])
@pytest.mark.parametrize("size", folds.Size)
def test_every_kernel_folds_as_the_tensor_code_does(monkeypatch, instructions, dtype, size):
    monkeypatch.setattr(folds, "_kernel", folds._library[f"fold_{instructions}"])
    monkeypatch.setattr(folds, "_PIECE_VALUES", 1 << 15)
    signs = torch.randn(folds.TILE).sign()
    # Small integers add up exactly in any order.
    rows, columns = (torch.randint(-99, 99, s).to(dtype) for s in [(2, 331, 192), (2, 320, 203)])
    for matrix in (rows, columns.mT, rows[1], rows[:, 1:], rows[..., :128]):
        both = folds.fold(matrix, signs, size), folds.plain_fold(matrix, signs, size)
        assert all(map(torch.equal, *both))


@pytest.mark.parametrize("instructions", INSTRUCTION_SETS)
@pytest.mark.parametrize("dtype", [torch.bfloat16, torch.float32])
@pytest.mark.parametrize("shape", [(2315, 259, 33), (3, 22001, 1), (512, 512, 64), (70001, 1, 5)])
def test_every_kernel_multiplies_exactly(monkeypatch, instructions, dtype, shape):
    monkeypatch.setattr(wide, "_kernel", wide._library[f"multiply_{instructions}"])
    rows, inner, columns = shape
    b = torch.randint(-9, 9, (inner, columns)).float()
    for order in (lambda x: x, lambda x: x.T.contiguous().T):
        # A value read from beyond the matrix would show.
        a = order(torch.full((rows + 2, inner + 2), torch.nan, dtype=dtype))[1:-1, 1:-1]
        a.copy_(torch.randint(-9, 9, a.shape))
        expected = a.float() @ b, *wide.row_squares(a)
        assert all(map(torch.equal, wide._native(a, order(b)), expected))


@pytest.mark.parametrize("take", [prints.fingerprint, prints._on_device])
def test_a_print_depends_on_every_piece_and_not_on_the_threads(monkeypatch, take):
    monkeypatch.setattr(prints, "_CHUNK_ROWS", 256)
    words = torch.randint(1 << 30, (3, 1 << 20), dtype=torch.int32)
    flat = torch.cat([words.view(-1), words[0, :7]])
    seen = [int(take(flat))]
    torch.set_num_threads(1)
    assert int(take(flat)) == seen[0]
    for place in (0, 1 << 20, -8, -1):
        flat[place] ^= 1
        seen.append(int(take(flat)))
    seen += [int(take(words.view(-1))), int(take(words[[1, 0, 2]].view(-1)))]
    assert len(set(seen)) == len(seen)


def test_scratch_is_used_again_but_never_while_a_view_of_it_lives(monkeypatch):
    monkeypatch.setattr(memory, "_spares", [])
    original = torch.arange(1 << 20)[3:]
    tail = memory.scratch_copy(original)[-2:]
    address = memory.scratch_copy(-original).data_ptr()
    assert torch.equal(tail, original[-2:])
    assert memory.scratch_copy(original * 2).data_ptr() == address
    assert len(memory._spares) == 2


def sum_wrongly(rank, coordinator, size, places):
    gloo.connect(coordinator, rank, 3)
    verdicts = []
    for place in places:
        values, watch = torch.randn(size), Watch(None, Sums(torch.device("cpu")))
        with watch:
            dist.all_reduce(values)
        values[place] += 1
        watch.land()
        verdicts.append(bool(watch.sums.wrong()))
    return verdicts


@pytest.mark.parametrize("size", [5, 7 * 4096 + 5])
def test_a_sum_that_all_got_wrong_is_seen_in_every_ranks_part(size):
    places = [slice(0), 0, size // 2, -1]
    assert on_ranks(3, sum_wrongly, size, places) == [[False, True, True, True]] * 3
