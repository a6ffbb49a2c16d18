"""The checker on one chip: silent on right arithmetic, and loud on the very call that was wrong."""

from functools import partial

import pytest
import torch
import torch.distributed.fsdp
from replayaudit.torch.check.calls import Kind, operator_of
from replayaudit.torch.check.checker import Checker, Plan
from torch.nn import functional
from torch.utils._python_dispatch import TorchDispatchMode
from torch.utils.checkpoint import checkpoint

from replayaudit.standin import llama
from replayaudit.torch.check import memory, products
from replayaudit.torch.check.levels import level_of

DTYPES = [torch.bfloat16, torch.float32]


@pytest.fixture(autouse=True)
def repeatable():
    threads = torch.get_num_threads()
    torch.set_num_threads(1)
    torch.manual_seed(0)
    torch.use_deterministic_algorithms(True)
    yield
    torch.use_deterministic_algorithms(False)
    torch.set_num_threads(threads)


class Fault(TorchDispatchMode):
    """Damages the largest value of one output, and lists the operators that it saw."""

    def __init__(self, target=None, damage=lambda value: -value):
        super().__init__()
        self.target, self.damage, self.seen = target, damage, []

    def __torch_dispatch__(self, func, types, args=(), kwargs=None):
        result = func(*args, **(kwargs or {}))
        out = args[0] if result is None else result
        out = out[0] if isinstance(out, list | tuple) else out
        computed = operator_of(func).kind is Kind.COMPUTATION and isinstance(out, torch.Tensor)
        if computed and out.is_floating_point() and out.any():
            if len(self.seen) == self.target:
                place = torch.unravel_index(out.abs().argmax(), out.shape)
                out.data[place] = self.damage(out[place])
            self.seen.append(func)
        return result


def lowest_bit(value):
    words = torch.int16 if value.element_size() == 2 else torch.int32
    return (value.view(words) ^ 1).view(value.dtype)


def checked(work, fault=None, level="full"):
    checker = Checker(level_of(level), torch.device("cpu"))
    log, checker.guarded = checker.begin(Plan()), None
    with fault or Fault(), checker:
        work()
    log.add_pending()
    return log


def alarms(work, fault=None):
    return [alarm.operator.name for alarm in checked(work, fault).alarms]


def random(*shape, dtype=torch.bfloat16):
    return torch.randn(*shape, dtype=dtype)


@pytest.mark.parametrize("dtype", DTYPES)
def test_the_very_operator_that_went_wrong_raises_the_alarm_and_none_downstream(dtype):
    model, tokens = llama.model(64, 1, dtype), llama.batch(1, 0, 2, 16)

    def work():
        torch.autograd.grad(model(tokens, labels=tokens).loss, list(model.parameters()))

    work()
    checked(work)  # The first product of each shape is probed.
    right = Fault()
    log = checked(work, right)
    assert (log.alarms, log.coverage.values) == ([], 1)
    for target in range(0, len(right.seen), 5):  # Runs and shadows alternate, so this has both.
        (alarm,) = alarms(work, Fault(target))
        assert alarm.split(".")[1] == right.seen[target]._opname


ODD = {
    "tiny": lambda x: x * 1e-22,
    "denormal": lambda x: x * 1e-39,
    "overflowing": lambda x: x * 1e37,
    "zero": lambda x: x * 0,
    "heavy-tailed": lambda x: x * (4 * torch.randn_like(x)).exp(),
    "not finite": lambda x: x / (x.abs() < 3.5) / (x.abs() > 1e-4) * (x.abs() > 1e-4),
}


@pytest.mark.parametrize("dtype", [*DTYPES, torch.float16])
@pytest.mark.parametrize("odd", ODD)
def test_odd_but_right_values_raise_no_alarm(odd, dtype):
    x, y = (ODD[odd](random(70, 130, dtype=dtype)).requires_grad_() for _ in range(2))
    gain = random(130, dtype=dtype)

    def work():
        heads = x[:, :128].view(1, 70, 2, 64).transpose(1, 2)
        outs = [x @ y.T, x[:1] @ y.T, functional.linear(x, y, y[:, 0]), x / y, x**0.3, x.log()]
        outs += [x.softmax(1), x.sum(0), functional.layer_norm(x, [130], gain, gain)]
        outs += [functional.scaled_dot_product_attention(heads, heads, heads, is_causal=True)]
        torch.autograd.grad(outs, [x, y], [torch.randn_like(out) for out in outs])

    assert alarms(work) == []


@pytest.mark.parametrize("value", [float("nan"), float("inf"), 0.0, 1e30])
@pytest.mark.parametrize("operator", [torch.mm, torch.mul, lambda x, y: x.sum(0)])
def test_a_value_that_comes_from_nowhere_is_caught(operator, value):
    work = partial(operator, random(128, 128), random(128, 128))
    assert not alarms(work)
    assert alarms(work, Fault(0, lambda _: value))


@pytest.mark.parametrize("dtype", DTYPES)
def test_the_lowest_bit_is_caught_outside_products(dtype):
    x, y = random(2, 2, 32, 32, dtype=dtype), random(2, 2, 32, 32, dtype=dtype)
    attend, bucket = functional.scaled_dot_product_attention, random(5000, dtype=dtype)
    for work in (
        lambda: x.sum(1),
        lambda: x.mul_(y),
        lambda: x.mul_(x.view(x.shape)),
        lambda: torch.mul(x, 1 / 3, out=bucket[7:4103].view(x.shape)),
        lambda: attend(x, y, y),
    ):
        assert not alarms(work)
        assert alarms(work, Fault(0, lowest_bit))


def test_activation_checkpointing_exposes_the_lowest_bit_of_a_product():
    x, weight = (random(128, 128, dtype=torch.float32).requires_grad_() for _ in range(2))

    def block(x):
        return (x @ weight).sin() @ weight

    def work():
        torch.autograd.grad(checkpoint(block, x, use_reentrant=False).sum(), weight)

    assert not alarms(work)
    assert not alarms(lambda: block(x), Fault(0, lowest_bit))
    assert alarms(work, Fault(0, lowest_bit)) == ["aten.mm.default"]


@pytest.mark.parametrize("how", [{"foreach": False}, {"foreach": True}, {"fused": True}])
def test_every_call_of_an_update_is_covered(how):
    weights = [random(8, 8, dtype=torch.float32).requires_grad_() for _ in range(2)]
    optimizer, right = torch.optim.AdamW(weights, **how), Fault()
    for weight in weights:
        weight.grad = torch.randn_like(weight)
    optimizer.step()
    log = checked(optimizer.step, right)
    assert (log.alarms, log.coverage.values) == ([], 1)
    for target in range(len(right.seen)):
        assert set(alarms(optimizer.step, Fault(target, lowest_bit))) == {str(right.seen[target])}


@pytest.mark.parametrize("copy", ["split_with_sizes_copy", "chunk_cat"])
def test_every_value_that_fsdp_copies_is_checked(copy):
    gradients = [random(5, 2), random(3), random(1, 2)]
    weights, scattered = [random(3, 6), random(3, 2)], random(3, 7, dtype=torch.float32)
    args, out, outs = {
        "split_with_sizes_copy": ((random(3, 8), [6, 2], 1), weights, weights),
        "chunk_cat": ((gradients, 0, 3), scattered, [scattered]),
    }[copy]
    work = partial(getattr(torch.ops.fsdp, copy), *args, out=out)

    class Spoils(Fault):
        def __torch_dispatch__(self, func, types, args=(), kwargs=None):
            result = func(*args, **(kwargs or {}))
            if func.namespace == "fsdp" and not self.seen:
                self.seen.append(self.target.copy_(lowest_bit(self.target)))
            return result

    assert not alarms(work)
    for value in (value for each in outs for value in each.view(-1)):
        assert alarms(work, Spoils(value))


def test_coverage_counts_what_was_left_out():
    x = random(64, 64)
    coverage = checked(lambda: (x @ x, x * x, x.erf(), x.T), level="products").coverage
    assert (coverage.all_values, coverage.unchecked_values) == (3 * 4096, 2 * 4096)
    heads = x.view(1, 1, 64, 64)
    attend = functional.scaled_dot_product_attention
    log = checked(lambda: [attend(heads, heads, heads) for _ in range(400)], level="standard")
    assert 0.1 < log.coverage.values < 0.4


def test_an_unknown_level_is_refused():
    with pytest.raises(ValueError, match="give one of"):
        level_of("most")


@pytest.mark.parametrize("columns", [4, 50_001])
def test_a_right_copy_is_not_run_again_and_a_wrong_one_is_caught(columns):
    gathered, gradients = random(2, columns + 4), [random(2, 3), random(4, columns)]
    weights, scattered = [random(2, 4), random(2, columns)], random(2, 3 + 2 * columns)

    class Spoils(Fault):
        def __torch_dispatch__(self, func, types, args=(), kwargs=None):
            result = func(*args, **(kwargs or {}))
            if not func.is_view:
                if len(self.seen) == self.target:
                    last = (scattered if "chunk" in str(func) else weights[1])[-1, -1]
                    last.copy_(lowest_bit(last))
                self.seen.append(func)
            return result

    for work in (
        lambda: weights[1].copy_(gradients[1][1:3]),
        lambda: torch._foreach_copy_(weights, [gathered[0, :8].view(2, 4), gradients[1][:2]]),
        lambda: torch.ops.fsdp.split_with_sizes_copy(gathered, [4, columns], 1, out=weights),
        lambda: torch.ops.fsdp.chunk_cat(gradients, 0, 2, out=scattered),
    ):
        assert not alarms(work, runs := Spoils())
        assert len(runs.seen) == 1
        assert alarms(work, Spoils(0))


@pytest.mark.parametrize("work", [torch.mul, lambda x, _: x.float()])
def test_the_lowest_bit_of_a_large_result_is_caught(work, monkeypatch):
    monkeypatch.setattr(memory, "HUGE_FROM_BYTES", 1 << 16)
    work = partial(work, random(256, 256), random(256))
    assert not alarms(work, runs := Fault())
    assert len(runs.seen) == len(set(runs.seen)) == 2  # The shadow was given its output.
    assert alarms(work, Fault(0, lowest_bit))


def updated(optimizer, fault=None):
    """Steps an optimizer as an audited update does."""
    checker = Checker(level_of("full"), torch.device("cpu"))
    log, checker.guarded = checker.begin(Plan(waits=True)), None
    with fault or Fault(), checker:
        optimizer.step()
    return log


@pytest.mark.parametrize("dtype", DTYPES)
@pytest.mark.parametrize(
    ("kind", "settings"),
    [
        (torch.optim.AdamW, {}),
        (torch.optim.Adam, {"weight_decay": 0.1, "maximize": True}),
        (torch.optim.AdamW, {"amsgrad": True}),
        (torch.optim.AdamW, {"lr": torch.tensor(0.01)}),
    ],
)
def test_adam_keeps_its_bits(kind, settings, dtype):
    torch.set_num_threads(1 if settings else 3)  # The largest weight is cut into parts for each.
    weights = [random(*shape, dtype=dtype) for shape in ([3072, 544], [7, 3], [1])]
    plain, audited = (kind([w.clone() for w in weights], **settings) for _ in range(2))
    pairs = list(zip(*(each.param_groups[0]["params"] for each in (plain, audited)), strict=True))
    for step in range(3):
        for place, (a, b) in enumerate(pairs):  # One weight misses a step, so its count differs.
            a.grad = b.grad = None if place == step == 1 else torch.randn_like(a)
        plain.step()
        assert not updated(audited).alarms
    for a, b in pairs:
        assert torch.equal(a, b) and b._version
        assert all(torch.equal(plain.state[a][k], v) for k, v in audited.state[b].items())


def test_the_lowest_bit_of_any_value_inside_adam_is_caught_and_can_be_replayed():
    weight = random(8, 8)
    weight.grad, optimizer = torch.randn_like(weight), torch.optim.AdamW([weight])
    optimizer.step()
    right = Fault()
    assert not updated(optimizer, right).alarms
    witness = Checker(level_of("full"), torch.device("cpu"))
    for target in range(len(right.seen)):
        (alarm,) = updated(optimizer, Fault(target, lowest_bit)).alarms
        replayed = witness.replay(alarm.evidence).entry
        assert replayed.work == alarm.work
        assert replayed.result() in {alarm.result, alarm.other_result}


def test_a_kernel_that_the_probe_passed_wrongly_raises_no_alarm(monkeypatch):
    def backwards(a, b, out):
        torch.mm(a.float().flip(1), b.float().flip(0), out=out)

    monkeypatch.setattr(products.sums.onednn, "matmul", backwards)
    monkeypatch.setattr(products.sums, "keeps_bits", lambda *_: True)
    monkeypatch.setattr(products, "_methods", {})
    a, b = random(32, 256), random(256, 112)
    a[:, 128:], b[128:] = -a[:, :128].flip(1), b[:128].flip(0)
    results = []
    assert not alarms(lambda: results.append(a @ b))
    assert not torch.equal(results[0], a @ b)
