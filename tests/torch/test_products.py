"""Products keep the job's bits, pass when they are right, and fail when one bit is not."""

import itertools
import math
import random
from functools import partial
from unittest.mock import patch

import pytest
import torch
from torch.utils._python_dispatch import TorchDispatchMode

from replayaudit.torch.kernels import products
from replayaudit.torch.kernels.products import multiply, native, sums
from tests.torch.test_spilled_values import spills

aten = torch.ops.aten
BF16, F16, F32, F8 = torch.bfloat16, torch.float16, torch.float32, torch.float8_e4m3fn
M, K, N = 150, 300, 200


@pytest.fixture(autouse=True)
def seeded_on_two_threads():
    threads = torch.get_num_threads()
    torch.set_num_threads(2)
    torch.manual_seed(0)
    yield
    torch.set_num_threads(threads)


@pytest.fixture(params=["c", "plain"])
def path(request, monkeypatch):
    """The C of a CPU, or the tensor operators that other devices use."""
    if request.param == "plain":
        monkeypatch.setattr(products, "_on_cpu", products._on_device)
    return request.param


def on_sums(*call):
    """Checks the unrounded sums, also on a processor where that changes the result's bits."""
    with patch.object(sums, "keeps_bits", lambda *_: True), patch.object(products, "_methods", {}):
        return multiply(*call)


def bits(tensor):
    return tensor.view({2: torch.int16, 4: torch.int32}[tensor.element_size()])


def flip(tensor, place, bit):
    words = bits(tensor)
    words[place] ^= torch.tensor(1 << bit).to(words.dtype)


class Faulty(TorchDispatchMode):
    """Damages the first product beneath it, and lists every operator that it sees."""

    def __init__(self, damage=lambda result: None):
        super().__init__()
        self.damage, self.seen = damage, []

    def __torch_dispatch__(self, func, types, args=(), kwargs=None):
        result = func(*args, **(kwargs or {}))
        if not self.seen:
            self.damage(result)
        self.seen.append(func.overloadpacket)
        return result


def matrix(*shape, dtype=BF16, layout="rows"):
    values = torch.randn(shape).to(dtype)
    if layout == "columns":
        return values.mT.contiguous().mT
    return values.repeat_interleave(2, -1)[..., ::2] if layout == "gaps" else values


def call(name, dtype=BF16, left="rows", right="rows"):
    def new(*shape, layout="rows"):
        return matrix(*shape, dtype=dtype, layout=layout)

    batch = (3,) if name.startswith("b") else ()
    a, b = new(*batch, M, K, layout=left), new(*batch, K, N, layout=right)
    ends = torch.tensor([96, 96, 104, 200], dtype=torch.int32)
    a8, b8 = matrix(M, 304, dtype=F8), matrix(304, 208, dtype=F8, layout="columns")
    one, each = (torch.tensor(0.37),) * 2, (torch.rand(M, 1), torch.rand(1, 208))
    grouped, scaled = aten._grouped_mm.default, aten._scaled_mm.default
    return {
        "mm": (aten.mm.default, (a, b), {}),
        "mm.out": (aten.mm.out, (a, b), {"out": new(M, N + 8)[:, :N]}),
        "addmm": (aten.addmm.default, (new(N), a, b), {}),
        "addmm.out": (aten.addmm.out, (new(M, N), a, b), {"out": new(M, N)}),
        "bmm": (aten.bmm.default, (a, b), {}),
        "baddbmm": (aten.baddbmm.default, (new(M, 1), a, b), {"alpha": 0.3, "beta": 2}),
        "baddbmm, beta 0": (aten.baddbmm.default, (new(1) * math.nan, a, b), {"beta": 0}),
        "grouped rows": (grouped, (new(200, 304), new(4, 304, N), ends), {}),
        "grouped columns": (grouped, (new(4, M, 304), new(304, N), ends), {}),
        "grouped inner": (grouped, (new(M, 200), new(200, N), ends), {}),
        "float8": (scaled, (a8, b8, *one, None, None, dtype), {}),
        "float8 by rows": (scaled, (a8, b8, *each, None, None, dtype), {}),
        "float8 and bias": (scaled, (a8, b8, *one, new(208), None, dtype), {}),
    }[name]


CALLS = ["mm", "mm.out", "addmm", "addmm.out", "bmm", "baddbmm", "baddbmm, beta 0", "float8"]
CALLS += ["float8 by rows", "float8 and bias"]
#: Only a CPU has a checksum for these.
GROUPED = ["grouped rows", "grouped columns", "grouped inner"]


@pytest.mark.parametrize("dtype", [BF16, F16, F32])
@pytest.mark.parametrize(
    ("name", "path"),
    [(name, "c") for name in CALLS + GROUPED] + [(name, "plain") for name in CALLS],
    indirect=["path"],
)
def test_a_product_keeps_its_bits_and_a_fault_is_caught(name, dtype, path):
    if name == "float8 by rows" and torch.__version__ < "2.12":
        pytest.skip("this PyTorch has no such product on a CPU")
    func, args, kwargs = call(name, dtype, right="columns")
    own = func(*args, **kwargs).clone()
    with Faulty() as inner_mode:
        product = multiply(func, args, kwargs)
        wrong, _ = product.check()
    assert not wrong
    assert set(inner_mode.seen) == {aten.mm if "grouped" in name else func.overloadpacket}
    assert torch.equal(bits(product.result), bits(own))
    assert product.result is kwargs.get("out", product.result)
    for checked in multiply, on_sums:
        assert not checked(func, args, kwargs).check()[0]
        with Faulty(lambda result: result[..., 5, 7].add_(40)):
            assert checked(func, args, kwargs).check()[0]


@pytest.mark.parametrize("left", ["rows", "columns", "gaps"])
@pytest.mark.parametrize("right", ["rows", "columns", "gaps"])
@pytest.mark.parametrize("isa", native._WORK)
def test_every_layout_on_every_instruction_set(left, right, isa, monkeypatch):
    monkeypatch.setattr(native, "sound_isa", lambda: isa)
    func, args, kwargs = call("mm", BF16, left, right)
    assert torch.equal(multiply(func, args, kwargs).result, func(*args))
    assert not on_sums(func, args, kwargs).check()[0]
    with Faulty(lambda result: result[-1, -1].add_(0.002)):
        assert on_sums(func, args, kwargs).check()[0]


@pytest.mark.parametrize("name", ["mm", "addmm", "float8"])
def test_99_in_100_flips_that_change_the_result_are_caught(name):
    func, args, kwargs = call(name)
    right, draw = on_sums(func, args, kwargs), random.Random(0).randrange
    changed = caught = 0
    for _ in range(400):
        with Faulty(lambda result: flip(result, (draw(M), draw(N)), draw(32))):
            product = on_sums(func, args, kwargs)
        wrong, _ = product.check()
        if not torch.equal(bits(product.result), bits(right.result)):
            changed, caught = changed + 1, caught + wrong
    assert changed > 180 and caught >= 0.99 * changed


@pytest.mark.parametrize("dtype", [BF16, F16])
def test_any_flip_of_the_rounded_result_is_caught(dtype, path):
    product = on_sums(*call("mm", dtype))
    for bit in range(16):
        flip(product.result, (M - 1, N - 1 - bit), bit)
        assert product.check()[0]
        flip(product.result, (M - 1, N - 1 - bit), bit)
        assert not product.check()[0]


@pytest.mark.parametrize("value", [1e6, 1e25, 3e38, math.inf, math.nan])
@pytest.mark.parametrize("dtype", [BF16, F32])
def test_wild_values_do_not_hide_themselves_or_each_other(value, dtype, path):
    func, args, kwargs = call("mm", dtype)
    for other in 39, 71, 103:  # in the same checksum as column 7
        with Faulty(
            lambda result, other=other: result[5].index_fill_(0, torch.tensor([7, other]), value)
        ):
            assert on_sums(func, args, kwargs).check()[0]


ODD = {
    "inf": lambda a, b: a[3, 4].fill_(math.inf),
    "nan": lambda a, b: b[3, 4].fill_(math.nan),
    "zeros": lambda a, b: (a[::2].zero_(), b[:, :100].zero_()),
    "denormals": lambda a, b: (a.mul_(1e-39), b.mul_(1e4)),
    "tiny": lambda a, b: (a.mul_(1e-20), b.mul_(1e-19)),
    "small": lambda a, b: (a.mul_(1e-4), b.mul_(1e-4)),
    "spikes": lambda a, b: (a[:, 0].fill_(1e4), b[0, ::3].fill_(1e4), b[9].mul_(1e4)),
    "huge": lambda a, b: (a.mul_(1e19), b.mul_(3e18)),
    "constant": lambda a, b: (a.fill_(0.1), b.fill_(0.7)),
    "positive": lambda a, b: (a.abs_(), b.abs_()),
    "cancelling": lambda a, b: (a.abs_()[:, K // 2 :].neg_(), b.add_(100)),
}


@pytest.mark.parametrize("odd", ODD)
@pytest.mark.parametrize("dtype", [BF16, F16, F32])
def test_odd_but_right_values_raise_no_alarm(odd, dtype, path):
    if odd == "inf" and spills(dtype):
        pytest.skip("this kernel's own values are wrong")
    func, args, kwargs = call("mm", dtype)
    ODD[odd](*args)
    for checked in on_sums, multiply:
        product = checked(func, args, kwargs)
        assert product is None or not product.check()[0]
    if product and path == "c":
        assert torch.equal(bits(product.result), bits(func(*args)))
    assert product or odd not in ("zeros", "positive")


def test_panels_and_threads_do_not_change_the_result(monkeypatch):
    args = matrix(4200, dtype=BF16), matrix(600, 64), matrix(64, 4200)
    whole = on_sums(aten.addmm.default, args, {})
    monkeypatch.setattr(sums, "_PANEL_VALUES", 1 << 20)
    torch.set_num_threads(3)
    with Faulty() as inner_mode:
        cut = on_sums(aten.addmm.default, args, {})
    assert inner_mode.seen == [aten.addmm] * 3
    assert torch.equal(cut.result, whole.result) and not cut.check()[0]


def test_a_kernel_that_adds_in_another_order_is_not_used_unasked(monkeypatch):
    def backwards(a, b, out):
        torch.mm(a.float().flip(1), b.float().flip(0), out=out)

    monkeypatch.setattr(sums.onednn, "matmul", backwards)
    monkeypatch.setattr(products, "_methods", {})
    assert multiply(*call("mm")).tolerance > 1e-2
    assert on_sums(*call("mm")).tolerance < 1e-4


def test_kernels_that_fail_their_self_test_are_not_used(monkeypatch):
    *slower, fastest = native._WORK
    assert all(map(native._passes_self_test, native._WORK))
    monkeypatch.delenv("REPLAYAUDIT_ISA", raising=False)
    monkeypatch.setitem(native._WORK[fastest], "check", native._WORK[fastest]["fold"])
    assert native.sound_isa.__wrapped__() == [fastest, *slower][-1]


def test_rows_in_no_group_are_zero():
    func, (a, b, ends), kwargs = call("grouped rows")
    torch.full((200, N), 7, dtype=BF16)  # leaves its values for the next allocation
    assert not multiply(func, (a, b, ends // 2), kwargs).result[100:].any()


def test_operands_are_only_read():
    func, args, kwargs = call("addmm")
    copies = tuple(each._lazy_clone() for each in args)
    on_sums(func, copies, kwargs).check()
    assert all(map(torch._C._is_cow_tensor, copies)) or not hasattr(args[0], "const_data_ptr")


def test_calls_without_a_checksum_are_left_to_the_caller():
    a, b, c = matrix(M, K), matrix(K, N), matrix(M, N)
    assert not on_sums(aten.add.Tensor, (a, a), {})
    assert not on_sums(aten.mm.default, (a, a), {})
    assert not on_sums(aten.mm.default, (a.double(), b.double()), {})
    assert not on_sums(aten.addmm.out, (c, a, b), {"out": c})
    assert products.arithmetic(aten.addmm.default, (c, a, b)) == 2 * M * K * N
    assert products.arithmetic(aten.add.Tensor, (a, a)) == 0


@pytest.mark.parametrize("layout", ["rows", "columns", "gaps"])
def test_integer_products_are_checked_exactly(layout):
    a, b = (matrix(*shape, dtype=torch.int8, layout=layout) for shape in ((M, K), (K, N)))
    result = (a.random_(-128, 128).long() @ b.random_(-128, 128).long()).int()
    for bit in range(32):
        product = multiply(aten._int_mm.default, (a.contiguous(), b.contiguous()), {})
        assert torch.equal(product.result, result) and not product.check()[0]
        flip(product.result, (bit, slice(3, 3 + 1 + bit % 2)), bit)
        assert product.check()[0]


@pytest.mark.parametrize("isa", native._WORK)
@pytest.mark.parametrize("layout", ["rows", "columns"])
@pytest.mark.parametrize("shape", [(1100, 33, 47), (65, 2080, 520), (17, 2049, 96), (33, 70, 8200)])
def test_a_fault_is_caught_at_every_edge_of_the_blocks(shape, layout, isa, monkeypatch):
    monkeypatch.setattr(native, "sound_isa", lambda: isa)
    rows, inner, columns = shape
    args = matrix(rows, inner, layout=layout), matrix(inner, columns, layout=layout)
    for checked, error in (on_sums, 0.05), (partial(multiply, sums=False), 50):
        check = partial(checked, aten.mm.default, args, {})
        wrong, suspects = check().check()
        assert not wrong and suspects < 4
        for place in itertools.product([0, rows // 2, -1], [0, 16, 31, columns // 2, -1]):
            with Faulty(lambda result, place=place, error=error: result[place].add_(error)):
                assert check().check()[0], place
