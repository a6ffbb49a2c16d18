"""Layers and experts in int8 give nearly the floating-point gradient, from exact products."""

import copy
import os
import subprocess
import sys

import pytest
import torch
from torch import nn
from torch.utils._python_dispatch import TorchDispatchMode
from transformers import GptOssConfig, GptOssForCausalLM

from replayaudit.standin import llama
from replayaudit.torch import int8
from replayaudit.torch.check import products

aten = torch.ops.aten


class Products(TorchDispatchMode):
    def __init__(self):
        super().__init__()
        self.integer, self.floating = [], []

    def __torch_dispatch__(self, func, types, args=(), kwargs=None):
        if func is aten._int_mm.default:
            self.integer.append(args)
        elif func.overloadpacket in (aten.mm, aten.addmm, aten._grouped_mm):
            self.floating.append(args)
        return func(*args, **(kwargs or {}))


def gradients(model, step=0):
    model.zero_grad()
    tokens = llama.batch(step, 0, 2, 35)
    model(tokens, labels=tokens).loss.backward()
    return [weight.grad for weight in model.parameters()]


def distance(found, right):
    return ((found - right).norm() / right.norm()).item()


def transposed_experts_with_biases():
    torch.manual_seed(0)
    sizes = {"hidden_size": 32, "intermediate_size": 32, "head_dim": 16, "num_local_experts": 4}
    counts = {"num_hidden_layers": 1, "num_attention_heads": 2, "num_key_value_heads": 2}
    model = GptOssForCausalLM(GptOssConfig(vocab_size=256, **sizes, **counts))
    for name, bias in model.named_parameters():
        if name.endswith("_proj_bias"):
            nn.init.normal_(bias, std=0.1)
    return model


@pytest.mark.parametrize(
    ("make", "layers", "in_float"),
    [
        (lambda: llama.model(60, 1, torch.float32), 7, 1),
        (lambda: llama.model(64, 1, torch.float32, experts=4), 4 + 2 * 4, 2),
        (transposed_experts_with_biases, 4 + 2 * 4, 2),
    ],
)
def test_all_but_the_head_and_routers_multiply_integers(make, layers, in_float):
    model = make()
    right, parameters, keys = gradients(model), list(model.parameters()), list(model.state_dict())
    int8.convert(model)
    assert list(model.state_dict()) == keys
    assert all(a is b for a, b in zip(model.parameters(), parameters, strict=True))
    with Products() as seen:
        found = gradients(model)
    assert max(map(distance, found, right)) < 0.05
    assert (len(seen.integer), len(seen.floating)) == (3 * layers, 3 * in_float)
    for a, b in seen.integer:  # as CUDA demands
        assert len(a) > 16
        assert b.shape[0] % 8 == b.shape[1] % 8 == 0


def test_a_pass_does_not_depend_on_earlier_ones():
    model = llama.model(64, 1, torch.bfloat16, experts=4)
    int8.convert(model)
    twin = copy.deepcopy(model)
    gradients(model, step=1)
    for weight in (*model.parameters(), *twin.parameters()):
        weight.data.mul_(1.5)  # which leaves no trace in its version
    assert all(map(torch.equal, gradients(model), gradients(twin)))


def test_a_long_sum_is_cut_before_it_overflows():
    rows, weight = torch.ones(140_000, 8), torch.ones(8, 8, requires_grad=True)
    with Products() as seen:
        int8.linear(rows, weight).sum().backward()
    assert weight.grad == pytest.approx(torch.full((8, 8), 140_000.0), 1e-5)
    for a, b in seen.integer:
        assert products.check_only(aten._int_mm.default, (a, b), {}, torch._int_mm(a, b))


def test_an_overflow_is_not_rounded_away():
    """A loss scaler must see it, to skip the step."""
    rows, weight = (torch.randn(8, 8, requires_grad=True) for _ in range(2))
    gradient = torch.zeros(8, 8)
    gradient[2, 3] = torch.inf
    int8.linear(rows, weight).backward(gradient)
    assert rows.grad.isfinite().all(1).tolist() == [row != 2 for row in range(8)]
    assert weight.grad.isfinite().all(1).tolist() == [row != 3 for row in range(8)]


def test_an_expert_without_tokens_gets_a_gradient_of_zero():
    weights = torch.randn(2, 8, 8, requires_grad=True)
    with torch.autocast("cpu", torch.bfloat16):
        output = int8.grouped_linear(torch.randn(1, 8), weights, [0, 1])
    assert output.dtype == torch.bfloat16
    output.sum().backward()
    assert weights.grad.flatten(1).any(1).tolist() == [False, True]


def test_products_are_exact_without_vnni():
    script = """if True:
        import torch
        from replayaudit.torch import int8
        for rows, columns in (1, 8), (40, 1), (64, 64):
            a, b = (torch.randint(-127, 128, (n, 256)) for n in (rows, columns))
            assert int8._multiply(a.char(), b.char().T).equal((a @ b.T).int())
    """
    environment = os.environ | {"ONEDNN_MAX_CPU_ISA": "AVX2"}
    subprocess.run([sys.executable, "-c", script], env=environment, check=True)


def test_a_model_with_nothing_to_convert_is_refused():
    with pytest.raises(ValueError, match=r"no nn\.Linear"):
        int8.convert(nn.Sequential(nn.Conv1d(1, 1, 1)))


def test_rotation_loses_less_to_a_feature_that_stands_out():
    torch.manual_seed(0)
    layer, rows = nn.Linear(60, 24), torch.randn(50, 60)
    rows[:, 7] *= 100
    layer.weight.data[:, 7] = 0
    right, errors = layer(rows), {}
    for rotate in False, True:
        int8.convert(layer, rotate=rotate)
        errors[rotate] = distance(layer(rows), right)
    assert errors[True] < 0.7 * errors[False] < 0.5
