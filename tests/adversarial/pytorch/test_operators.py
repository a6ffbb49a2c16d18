"""Every operator and module in PyTorch's own test suite, under the recorder and the tracer."""

import itertools

import pytest
import torch
from torch.testing._internal.common_methods_invocations import foreach_binary_op_db, op_db
from torch.testing._internal.common_modules import module_db
from torch.utils._pytree import tree_map_only

from tests.adversarial.pytorch.single_calls import problems_with, with_gradients

SAMPLES = 12
DTYPES = torch.float32, torch.bfloat16
INFOS = {
    getattr(info, "full_name", info.name): info
    for info in [*op_db, *foreach_binary_op_db, *module_db]
    if "Lazy" not in info.name  # which an audit refuses
}
#: How many operands each kind of pointwise operator takes.
POINTWISE = {"UnaryUfuncInfo": 1, "BinaryUfuncInfo": 2}


def works_of_operator(info, dtype):
    differentiable = info.supports_autograd and info.supports_dtype(dtype, "cpu")
    samples = info.sample_inputs("cpu", dtype, requires_grad=differentiable)
    for each in itertools.islice(samples, SAMPLES):
        call = (each.input, *each.args), each.kwargs

        def forward(args, kwargs):
            args, kwargs = tree_map_only(torch.Tensor, _own_copy, (args, kwargs))
            return info.op(*args, **kwargs)

        yield lambda call=call: with_gradients(forward, *call)
        if info.inplace_variant:

            def in_place(args, kwargs):
                return info.inplace_variant(args[0].clone(), *args[1:], **kwargs)

            yield lambda call=call: with_gradients(in_place, *call)


def large_works(info, dtype):
    """A large pointwise call is checked in parts, which must not change its bits."""
    count = POINTWISE[type(info).__name__]
    for threads, function in itertools.product((1, 3), (info.op, info.inplace_variant)):

        def work(threads=threads, function=function):
            torch.set_num_threads(threads)
            torch.manual_seed(0)
            operands = [torch.randn(1536, 2048).to(dtype).requires_grad_() for _ in range(count)]
            return with_gradients(lambda x, *rest: function(x * 1, *rest), *operands)

        if function:
            yield work


def _own_copy(tensor):
    """Some operators change their arguments, but a copy must not hide an odd layout."""
    return tensor.clone() if tensor.layout is torch.strided and tensor.is_contiguous() else tensor


def works_of_module(info, dtype):
    samples = info.module_inputs_func(info, "cpu", dtype, requires_grad=True, training=True)
    for each in itertools.islice((each for each in samples if each.forward_input), SAMPLES):

        def forward(args, kwargs, made=each.constructor_input):
            return info.module_cls(*made.args, **made.kwargs).to(dtype)(*args, **kwargs)

        call = each.forward_input.args, each.forward_input.kwargs
        yield lambda forward=forward, call=call: with_gradients(forward, *call)


def works_of(info):
    maker = works_of_module if hasattr(info, "module_cls") else works_of_operator
    for dtype in DTYPES:
        try:
            works = list(maker(info, dtype))
        except Exception:
            continue  # It has no samples of this type.
        yield from works


@pytest.mark.parametrize("name", INFOS)
def test_an_operator_keeps_its_bits_and_raises_no_alarm(name):
    assert problems_with(works_of(INFOS[name])) == []


@pytest.mark.parametrize("name", [n for n, i in INFOS.items() if type(i).__name__ in POINTWISE])
def test_pointwise_operator_on_three_million_values(name):
    works = (work for dtype in DTYPES for work in large_works(INFOS[name], dtype))
    assert problems_with(works) == []
