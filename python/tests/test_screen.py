"""The floating-point self-check: silent on right arithmetic, and loud on wrong."""

import warnings
from functools import partial

import pytest
import torch
import torch.distributed as dist
import torch.distributed.fsdp
import torch.nn.functional as F
from torch.distributed.tensor import DTensor, Replicate, Shard, init_device_mesh
from torch.utils._python_dispatch import TorchDispatchMode
from torch.utils.checkpoint import checkpoint, create_selective_checkpoint_contexts

from replayaudit.torch import folds, fusing
from replayaudit.torch.screen import Level, Screen, mode, products
from standin import llama

aten = torch.ops.aten
DEVICE = "cuda" if torch.cuda.is_available() else "cpu"
DTYPES = [torch.bfloat16, torch.float32]


def computed(func, result):
    """The floating-point values that this operator worked out."""
    if (
        getattr(func, "namespace", "") != "aten"
        or func.is_view
        or func is aten._unsafe_view.default
    ):
        return []
    if "empty" in func.__name__ or torch.Tag.inplace_view in func.tags:
        return []
    outs = result if isinstance(result, tuple | list) else [result]
    plain = (
        out for out in outs if type(out) in (torch.Tensor, torch.nn.Parameter) and not out.is_meta
    )
    return [out for out in plain if out.is_floating_point() and out.numel()]


@pytest.fixture(autouse=True)
def settings():
    threads = torch.get_num_threads()
    torch.set_num_threads(1)
    torch.manual_seed(0)
    torch.use_deterministic_algorithms(True)
    torch.backends.cuda.matmul.allow_bf16_reduced_precision_reduction = False
    torch.backends.cuda.matmul.allow_fp16_reduced_precision_reduction = False
    yield
    torch.use_deterministic_algorithms(False)
    torch.set_num_threads(threads)


class Fault(TorchDispatchMode):
    """Damages the largest value of one output, and lists the outputs that it saw."""

    def __init__(self, target=None, damage=lambda value: -value):
        super().__init__()
        self.target, self.damage, self.seen = target, damage, []

    def __torch_dispatch__(self, func, types, args=(), kwargs=None):
        if DTensor in types:
            return NotImplemented
        result = func(*args, **(kwargs or {}))
        for out in computed(func, result):
            if len(self.seen) == self.target:
                place = torch.unravel_index(out.abs().argmax(), out.shape)
                out[place] = self.damage(out[place])
            self.seen.append(func)
        return result


def lowest_bit(value):
    words = torch.int16 if value.element_size() == 2 else torch.int32
    return (value.view(words) ^ 1).view(value.dtype)


def screened(work, fault=None, level="full"):
    screen = Screen(level)
    with fault or Fault(), screen:
        work()
    flag = bool(screen.flag())
    report = screen.finish()
    assert flag == bool(report.findings)
    return report


def random(*shape, dtype=torch.bfloat16):
    return torch.randn(*shape, dtype=dtype, device=DEVICE)


def llama_pass(dtype):
    model = llama.model(64, 1, dtype).to(DEVICE)
    tokens = llama.batch(1, 0, 2, 16).to(DEVICE)
    return lambda: torch.autograd.grad(model(tokens, labels=tokens).loss, list(model.parameters()))


@pytest.mark.parametrize("dtype", DTYPES)
def test_names_the_very_operator_that_went_wrong_and_none_downstream(dtype):
    work, right = llama_pass(dtype), Fault()
    report = screened(work, right)
    assert not report.findings
    assert set(report.unchecked) == {"aten.ones_like.default"}
    for target, func in enumerate(right.seen):
        if func is not aten.ones_like.default:
            findings = screened(work, Fault(target)).findings
            assert [finding.operator for finding in findings] == [str(func)]


@pytest.mark.parametrize("autocast", [False, True])
def test_training_is_bit_identical_and_quiet(autocast):
    def train(screen):
        torch.manual_seed(1)
        model = torch.nn.TransformerEncoderLayer(64, 4, 100, activation="gelu", device=DEVICE)
        optimizer = torch.optim.AdamW(model.parameters(), foreach=autocast)
        for _ in range(5):
            with screen:
                for _ in range(2):
                    with torch.autocast(DEVICE, torch.bfloat16, enabled=autocast):
                        x = random(12, 2, 64, dtype=torch.float32)
                        checkpoint(model, x, use_reentrant=False).sin().mean().backward()
                torch.nn.utils.clip_grad_norm_(model.parameters(), 0.01)
                optimizer.step()
                optimizer.zero_grad()
        return list(model.parameters())

    screen = Screen("full")
    assert all(map(torch.equal, train(screen), train(Fault())))
    report = screen.finish()
    assert not report.findings
    assert report.recomputed


ODD = {
    "tiny": lambda x: x * 1e-22,
    "denormal": lambda x: x * 1e-39,
    "large": lambda x: x * 60,
    "overflowing": lambda x: x * 1e37,
    "zero": lambda x: x * 0,
    "constant": lambda x: x * 0 + 0.1,
    "positive": lambda x: x.abs(),
    "heavy-tailed": lambda x: x * (4 * torch.randn_like(x)).exp(),
    "not finite": lambda x: x / (x.abs() < 3.5) / (x.abs() > 1e-4) * (x.abs() > 1e-4),
}


@pytest.mark.parametrize("dtype", [*DTYPES, torch.float16])
@pytest.mark.parametrize("odd", ODD)
def test_odd_but_right_values_raise_no_alarm(odd, dtype):
    x, y = (ODD[odd](random(70, 520, dtype=dtype)).requires_grad_() for _ in range(2))
    gain = random(520, dtype=dtype)

    def work():
        heads = x[:, :128].view(1, 70, 2, 64).transpose(1, 2)
        rising_then_cancelling = torch.cat([x, -x], 1) @ torch.cat([y, y], 1).T
        outs = [x @ y.T, x.T @ y, x[:1] @ y.T, x[None] @ y.T[None], F.linear(x, y, y[:, 0])]
        outs += [rising_then_cancelling, x * y, x / y, x + 0.3, x.sub(y, alpha=0.3), x * 0.7]
        outs += [x**3, x.rsqrt(), x.exp(), x.log(), x.tanh(), x.sigmoid(), x.cos(), x.float()]
        outs += [x**0.3]
        outs += [F.silu(x), F.gelu(x), F.gelu(x, approximate="tanh"), x.softmax(1), x.sum(0)]
        outs += [x.log_softmax(1), x.addcmul(x, y, value=0.1), x.lerp(y, 0.9), x.mean()]
        outs += [F.layer_norm(x, [520], gain, gain), F.rms_norm(x, [520], gain, 1e-6)]
        outs += [F.scaled_dot_product_attention(heads, heads, heads, is_causal=True)]
        torch.autograd.grad(outs, [x, y], [torch.randn_like(out) for out in outs])

    assert screened(work).findings == ()


@pytest.mark.parametrize("value", [float("nan"), float("inf"), 0.0, 1e30])
@pytest.mark.parametrize("operator", [torch.mm, torch.mul, lambda x, y: x.sum(0)])
def test_a_value_that_comes_from_nowhere_is_caught(operator, value):
    x, y = random(64, 64), random(64, 64)
    assert screened(lambda: operator(x, y), Fault(0, lambda _: value)).findings


@pytest.mark.parametrize("dtype", DTYPES)
def test_the_lowest_bit_is_caught_outside_products(dtype):
    x, y = random(2, 2, 32, 32, dtype=dtype), random(2, 2, 32, 32, dtype=dtype)
    attend = F.scaled_dot_product_attention
    for work in (lambda: x * y, lambda: x.mul_(y), lambda: x.sum(1), lambda: attend(x, y, y)):
        assert screened(work, Fault(0, lowest_bit)).findings


@pytest.mark.parametrize("selective", [False, True])
def test_checkpointing_exposes_the_lowest_bit_of_a_product(selective):
    x, weight = random(32, 64), random(64, 64).requires_grad_()
    keep = {"context_fn": lambda: create_selective_checkpoint_contexts([aten.sin.default])}

    def block(x):
        return (x @ weight).sin() @ weight

    def work():
        out = checkpoint(block, x, use_reentrant=False, **(keep if selective else {}))
        torch.autograd.grad(out.sum(), weight)

    assert not screened(work).findings
    assert not screened(lambda: block(x), Fault(0, lowest_bit)).findings
    assert {finding.check for finding in screened(work, Fault(0, lowest_bit)).findings} == {
        "recomputed"
    }


@pytest.mark.parametrize("foreach", [False, True])
def test_the_update_is_covered(foreach):
    weights = [random(8, 8, dtype=torch.float32).requires_grad_() for _ in range(3)]
    optimizer = torch.optim.AdamW(weights, foreach=foreach)
    for weight in weights:
        weight.grad = torch.randn_like(weight)
    optimizer.step()
    report = screened(optimizer.step)
    assert (report.findings, report.unchecked) == ((), {})

    class Stuck(Fault):
        def __torch_dispatch__(self, func, types, args=(), kwargs=None):
            result = func(*args, **(kwargs or {}))
            if "addcdiv" in func.__name__:
                weights[2].data[0, 0] *= 1.0001
            return result

    assert "addcdiv" in screened(optimizer.step, Stuck()).findings[0].operator


def test_an_operand_that_is_overwritten_under_another_name_raises_no_alarm():
    x = random(8, 8)
    report = screened(lambda: x.mul_(x.view(8, 8)))
    assert (report.findings, report.coverage) == ((), 1)


def test_a_gradient_that_is_scaled_into_a_bucket_is_checked():
    gradient, bucket = random(8, 8), random(100)
    scale = partial(torch.mul, gradient, 1 / 3, out=bucket[7:71].view(8, 8))
    assert not screened(scale).findings
    assert screened(scale, Fault(0)).findings
    assert not screened(lambda: torch.mul(gradient, 3, out=gradient)).findings
    assert not screened(lambda: torch.mul(gradient.bfloat16(), 1 / 3, out=gradient)).findings


@pytest.mark.parametrize("copy", ["all_gather_copy_in", "split_with_sizes_copy", "chunk_cat"])
def test_every_value_that_fsdp_copies_is_checked(copy):
    shards, gradients = [random(6), random(2)], [random(5, 2), random(3), random(1, 2)]
    gathered, weights = random(3, 8), [random(3, 6), random(3, 2)]
    scattered = random(3, 7, dtype=torch.float32)
    args, options, outs = {
        "all_gather_copy_in": ((shards, gathered.view(-1), [6, 2], 8, 1), {}, [gathered[1]]),
        "split_with_sizes_copy": ((gathered, [6, 2], 1), {"out": weights}, weights),
        "chunk_cat": ((gradients, 0, 3), {"out": scattered}, [scattered]),
    }[copy]
    work = partial(getattr(torch.ops.fsdp, copy), *args, **options)

    class Spoils(Fault):
        def __torch_dispatch__(self, func, types, args=(), kwargs=None):
            result = func(*args, **(kwargs or {}))
            if func.namespace == "fsdp":
                value = self.target
                value.copy_(lowest_bit(value) if value else value + 1e-20)  # Padding is 0.
            return result

    report = screened(work)
    assert (report.findings, report.unchecked) == ((), {})
    assert report.checked == sum(out.numel() for out in outs)
    for value in (value for out in outs for value in out.view(-1)):
        assert screened(work, Spoils(value)).findings


def test_sees_the_local_tensors_of_a_dtensor(tmp_path):
    dist.init_process_group("gloo", f"file://{tmp_path}/store", rank=0, world_size=1)
    try:
        mesh = init_device_mesh("cpu", (1,))
        x = DTensor.from_local(torch.randn(64, 64), mesh, [Shard(0)])
        y = DTensor.from_local(torch.randn(64, 64), mesh, [Replicate()])
        assert screened(lambda: x @ y).coverage == 1
        assert screened(lambda: x @ y, Fault(0)).findings[0].operator == "aten.mm.default"
    finally:
        dist.destroy_process_group()


def test_the_two_halves_that_a_gpu_multiplies_keep_16_bits_of_a_checksum():
    whole = random(96, 4, dtype=torch.float32)
    high, low = products._halves(whole)[0].float().chunk(2, -1)
    assert ((high + low - whole).abs() <= whole.abs() * 2**-16).all()


def test_coverage_counts_what_was_left_out():
    x = random(64, 64)
    report = screened(lambda: (x @ x, x * x, x.erf(), x.T), level="products")
    assert report.coverage == 1 / 3
    assert report.unchecked == {"aten.mul.Tensor": 4096, "aten.erf.default": 4096}
    assert 0.1 < report.tolerance < 0.25
    sampled = screened(lambda: [x * x for _ in range(400)], level=Level(0, 0, 0.25))
    assert 0.2 < sampled.coverage < 0.3


def test_longer_sequences_are_checked_less_often_unless_all_are(monkeypatch):
    monkeypatch.setattr(mode, "SHORT_SEQUENCE", 8)

    def coverage(length, share):
        x = random(1, 1, length, 8)
        calls = (F.scaled_dot_product_attention(x, x, x) for _ in range(300))
        return screened(lambda: list(calls), level=Level(0, share, 0)).coverage

    assert 0.4 < coverage(4, 0.5) < 0.6
    assert 0.08 < coverage(32, 0.5) < 0.17
    assert coverage(32, 1) == 1


def test_fused_checks_give_the_same_answers(monkeypatch):
    monkeypatch.setattr(fusing, "SMALLEST", 0)
    monkeypatch.setattr(fusing, "_kernels", {})
    x, y = random(64, 128), random(128, 128)
    with warnings.catch_warnings(record=True) as caught:
        for target, wrong in enumerate([["aten.mm.default"], ["aten.silu.default"], []] * 2):
            findings = screened(lambda: F.silu(x @ y), Fault(target % 3)).findings
            assert [finding.operator for finding in findings] == wrong
    assert len(fusing._kernels) == {"cpu": 4, "cuda": 6}[DEVICE]
    if any("InvalidCxxCompiler" in str(warning.message) for warning in caught):
        pytest.skip("no C++ compiler")
    assert not [warning for warning in caught if "replayaudit" in str(warning.message)]


def test_a_new_step_size_needs_no_new_kernel(monkeypatch):
    monkeypatch.setattr(fusing, "SMALLEST", 0)
    monkeypatch.setattr(fusing, "_kernels", {})
    x, y = random(64), random(64).exp()
    for step in range(1, 5):
        update = partial(x.addcdiv_, y, y, value=1 / step)
        assert not screened(update).findings
        assert screened(update, Fault(0)).findings
    assert len(fusing._kernels) == 1


@pytest.mark.parametrize("dtype", DTYPES)
@pytest.mark.parametrize("order", ["rows", "columns"])
def test_a_large_product_is_checked_to_its_last_corner(order, dtype):
    """Its sides cut the CPU's blocks and bands short."""
    a, b = random(1088, 1088, dtype=dtype), random(2112, 1088, dtype=dtype)
    a, b = (a, b.T.contiguous()) if order == "rows" else (a.T, b.T)
    c, signs = a @ b, random(folds.TILE).sign().float()
    assert not products.check(a, b, c, None, signs)[0]
    for place in (0, 0), (-1, -1):
        damaged = c.clone()
        damaged[place] += 0.3 * c.abs().mean()
        assert products.check(a, b, damaged, None, signs)[0]


def test_compiled_code_stays_compiled_and_the_report_says_so():
    graphs, x = [], random(64, 64)
    compiled = torch.compile(lambda x: (x @ x).sin(), backend=lambda g, _: graphs.append(g) or g)
    report = screened(lambda: compiled(x), torch.no_grad())
    assert graphs
    assert report.checked
    assert "outside compiled kernels" in report.describe()


@pytest.mark.parametrize("dtype", DTYPES)
def test_a_huge_value_does_not_hide_behind_its_own_rounding(dtype):
    x, weight, bias = (random(*shape, dtype=dtype) for shape in ((4, 8), (8, 8), (8,)))
    assert screened(lambda: torch.addmm(bias, x, weight), Fault(0, lambda _: 3e38)).findings


def test_an_unknown_level_is_refused():
    with pytest.raises(ValueError, match="must be one of light"):
        Screen("most")


@pytest.mark.parametrize("dtype", DTYPES)
@pytest.mark.parametrize("second", [1, -1])
def test_two_large_errors_in_one_tile_seldom_cancel(dtype, second):
    class Pair(TorchDispatchMode):
        def __torch_dispatch__(self, func, types, args=(), kwargs=None):
            result = func(*args, **(kwargs or {}))
            result[3, 5] += 2048
            result[3, 9] += 2048 * second
            return result

    a, b, screen = random(64, 64, dtype=dtype), random(64, 64, dtype=dtype), Screen()
    missed = 0
    for _ in range(200):
        with Pair(), screen:
            a @ b
        missed += not screen.finish().findings
    # In bfloat16 two weights may be closer than the rounding of such large values.
    assert missed <= (30 if dtype == torch.bfloat16 else 0)
