"""Odd things that a sound script may do in a step. See single_calls.py for what must hold."""

import copy
import io
import pickle

import pytest
import torch
import torch.autograd.forward_ad as forward_ad
from torch import nn
from torch.nn import functional
from torch.nn.attention.flex_attention import flex_attention
from torch.utils.checkpoint import checkpoint, create_selective_checkpoint_contexts

from tests.adversarial.pytorch.single_calls import problems_with

SCRIPTS = {}


def script(function):
    def work():
        torch.manual_seed(0)
        made = function(torch.randn(32, 32, requires_grad=True))
        return [made] if isinstance(made, torch.Tensor) else list(made)

    SCRIPTS[function.__name__] = work
    return function


def gradient(y, x):
    return [y, *torch.autograd.grad(y.sum(), x)]


@script
def gradients_for_each_sample(x):
    return torch.func.vmap(torch.func.grad(lambda row: (row @ x).sin().sum()))(x.detach())


@script
def forward_mode(x):
    with forward_ad.dual_level():
        return forward_ad.unpack_dual((forward_ad.make_dual(x, x * 2) @ x * x).sin())


@script
def gradient_penalty(x):
    (first,) = torch.autograd.grad((x @ x).abs().relu().sum(), x, create_graph=True)
    return gradient(first.square(), x)


@script
def jagged(x):
    rows = torch.nested.as_nested_tensor([x[:3], x[3:]], layout=torch.jagged)
    return gradient(functional.linear(rows, x).sin().values(), x)


@script
def condition(x):
    return torch.cond(x.sum() > 0, torch.sin, torch.cos, (x.detach(),))


@script
def flexible_attention(x):
    heads = x.detach().view(1, 2, 32, 16)
    return flex_attention(heads, heads, heads, score_mod=lambda score, *_: score * 2)


@script
def copies_and_pickles(x):
    y, file = (x @ x).detach(), io.BytesIO()
    torch.save(y, file)
    file.seek(0)
    storage = copy.deepcopy(y.untyped_storage())
    twins = copy.deepcopy(y), torch.load(file), pickle.loads(pickle.dumps(y))
    return [each * 2 for each in (*twins, y.new_empty(0).set_(storage))]


@script
def shared_memory(x):
    return (x @ x).detach().share_memory_().mul_(2) + 1


@script
def lazy_clones(x):
    y = (x @ x).detach()
    twin = torch._lazy_clone(y)
    y.mul_(2)
    twin.add_(y)
    return y + twin, twin


@script
def outputs_that_grow(x):
    x, out = x.detach(), torch.empty(0)
    torch.mm(x, x, out=out)
    small = torch.ones(0)
    torch.cat([out, x], out=small)
    where = torch.empty(0, dtype=torch.int64)
    torch.nonzero(x > 0, out=where)
    return small * 2, where + 1, out.resize_(9000).fill_(1) * 2


@script
def an_output_that_shrinks(x):
    out = torch.ones(40_000)
    torch.add(x.detach(), 1, out=out.resize_(0))
    return out * 2


@script
def storage_freed_and_refilled(x):
    y = (x * 2).detach()
    y.untyped_storage().resize_(0)
    like = torch.zeros_like(y)
    y.untyped_storage().resize_(y.nbytes)
    return y.copy_(x.detach()) + like


@script
def storage_written_directly(x):
    y = (x * 2).detach()
    y.untyped_storage().copy_((x * 3).untyped_storage())
    y.untyped_storage()[5] = 7
    return y + 1


@script
def swapped_tensors(x):
    first, second = (x * 2).detach().clone(), (x * 3).detach().clone()
    torch.utils.swap_tensors(first, second)
    first.data = second * first
    return first + 1


@script
def overlapping_views(x):
    y = x.detach().repeat(40, 1)
    y[::2].add_(y[1::2])
    y.diagonal().zero_()
    y.view(torch.int16)[1, 1::2].bitwise_and_(-2)
    return y.unfold(0, 3, 1).sum(2), y.as_strided((5, 5), (1, 1), 16383) * 2


@script
def one_tensor_twice_in_a_list(x):
    y = x.detach().clone()
    torch._foreach_add_([y, y, y[0]], [x.detach(), y, x.detach()[1]])
    return y


@script
def meta_and_fake_tensors(x):
    with torch.device("meta"):
        layer = nn.Linear(32, 32)
        layer(torch.ones(2, 32))
    with torch._subclasses.FakeTensorMode():
        torch.ones(3).sin()
    layer.to_empty(device="cpu").reset_parameters()
    return layer(x)


@script
def quantised(x):
    observer = torch.ao.quantization.FusedMovingAvgObsFakeQuantize()
    packed = torch.quantize_per_tensor(x.detach(), 0.1, 0, torch.qint8)
    return [*gradient(observer(observer(x) * 2), x), observer.scale * 1, packed.dequantize()]


@script
def sparse_made_of_dense_parts(x):
    values = (x[0] * 2).detach()
    matrix = torch.sparse_coo_tensor(torch.arange(32).expand(2, -1), values, is_coalesced=True)
    matrix.mul_(3)
    return values + 1, matrix @ x


@script
def conjugates_in_place(x):
    z = torch.complex(x, x * 2).detach()
    z.conj().mul_(z + 1j)
    z.conj().imag.add_(1)
    return z * 2


@script
def selective_checkpointing(x):
    def block(a):
        return functional.dropout((a @ x).sin()) @ x

    def contexts():
        return create_selective_checkpoint_contexts([torch.ops.aten.mm.default])

    return gradient(checkpoint(block, x, use_reentrant=False, context_fn=contexts), x)


@script
def offloaded_activations(x):
    with torch.autograd.graph.save_on_cpu():
        return gradient((x @ x).sin(), x)


@script
def own_generators(x):
    draws = torch.Generator().manual_seed(1)
    x = x.detach()
    made = [torch.poisson(x.abs(), draws), torch.binomial(x.abs().ceil(), x.sigmoid(), draws)]
    made += [torch._standard_gamma(x.abs(), draws), functional.rrelu(x, training=True)]
    return [*made, torch.rand(3, generator=draws), torch.rand(3), torch.randperm(9)]


@script
def inference_mode(x):
    layer = nn.TransformerEncoderLayer(32, 4, 64, batch_first=True).eval()
    norm = nn.InstanceNorm1d(32, track_running_stats=True)
    with torch.inference_mode():
        return layer(x[None]), norm(x[None]), norm.running_mean + 1


@script
def optimizers(x):
    weights = []
    kinds = torch.optim.Optimizer.__subclasses__()  # also those of whatever else was imported
    for kind in (each for each in kinds if each.__module__.startswith("torch.")):
        for how in {"foreach": False}, {"foreach": True}, {"fused": True}, {}:
            weight = nn.Parameter(x.detach().clone())
            try:
                optimizer = kind([weight], lr=0.1, **how)
            except TypeError:
                continue
            for _ in range(2 * (kind not in (torch.optim.LBFGS, torch.optim.SparseAdam))):
                weight.grad = weight.detach().sin()
                optimizer.step()
            weights.append(weight)
    return weights


def compiled(function, **options):
    return torch.compile(function, options={"compile_threads": 1, **options})


@script
def compiled_with_dropout_and_scatter(x):
    def block(a):
        rows = functional.dropout(a @ a).softmax(1).topk(2)
        return torch.cat([a.index_add(0, rows.indices[:, 0], a), rows.values.T]).cumsum(0)

    return gradient(compiled(block)(x), x)


@script
def compiled_with_free_sizes(x):
    block = torch.compile(lambda a, k: (a.sin() * k).sum(1) / a.shape[0], dynamic=True)
    return [each for rows in (5, 9) for each in gradient(block(x[:rows], rows / 7), x)]


@script
def compiled_optimizer(x):
    weight = nn.Parameter(x.detach().clone())
    optimizer = torch.optim.AdamW([weight], torch.tensor(0.1))
    for _ in range(2):
        weight.grad = weight.detach().sin()
        compiled(optimizer.step)()
    return weight


@script
def compiled_with_a_pool(x):
    return gradient(compiled(lambda a: ((a @ a).sin() @ a).cos() @ a, memory_planning=True)(x), x)


@script
def compiled_flexible_attention(x):
    heads = x.detach().view(1, 2, 32, 16)
    return compiled(flex_attention)(heads, heads, heads)


@script
def compiled_condition(x):
    return compiled(lambda a: torch.cond(a.sum() > 0, torch.sin, torch.cos, (a,)))(x.detach())


@script
def compiled_convolution(x):
    layers = nn.Sequential(nn.Conv2d(4, 4, 3), nn.BatchNorm2d(4), nn.MaxPool2d(2))
    return [*gradient(compiled(layers)(x.view(4, 4, 8, 8)).sin(), x), layers[1].running_var + 1]


@script
def compiled_without_kernels(x):
    return gradient(torch.compile(lambda a: (a @ a).sin(), backend="aot_eager")(x), x)


@script
def compiled_with_nothing_to_do(x):
    return compiled(lambda a: a.T)(x.detach()) * 2


@pytest.mark.parametrize("name", SCRIPTS)
def test_an_odd_script_keeps_its_bits_and_raises_no_alarm(name):
    assert problems_with([SCRIPTS[name]], must_run=True) == []
