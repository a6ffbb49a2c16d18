"""Every operator in PyTorch's own test suite, under the checker: operators.py [NAME]...

A healthy chip must raise no alarm, keep its bits, and get the same result from each call's
evidence. Each operator has a process of its own, so that a crash is one finding and not the end.
LARGE=1 adds tensors of 3 million values. The suite needs `pip install expecttest`.
"""

import itertools
import multiprocessing
import os
import sys
import warnings

import torch
from torch.utils._python_dispatch import TorchDispatchMode
from torch.utils._pytree import tree_leaves, tree_map_only

from replayaudit.torch.check import compiled
from replayaudit.torch.check.checker import Checker, Plan
from replayaudit.torch.check.levels import LEVELS

FORK = multiprocessing.get_context("fork")
SAMPLES = 12
PATIENCE_S = 120


class Idle(TorchDispatchMode):
    """Autograd takes other formulas for a few operators under any mode. The audit warns of it."""

    supports_higher_order_operators = True

    @classmethod
    def ignore_compile_internals(cls):
        return True

    def __torch_dispatch__(self, func, types, args=(), kwargs=None):
        return func(*args, **(kwargs or {}))


def with_gradients(function, *args):
    """All that a call gives, forward and backward, as bytes."""
    torch.manual_seed(0)
    leaves = [each for each in tree_leaves(args) if isinstance(each, torch.Tensor)]
    outs = [each for each in tree_leaves(function(*args)) if isinstance(each, torch.Tensor)]
    wanted = [each for each in leaves if each.requires_grad]
    if wanted and (ends := [each for each in outs if each.requires_grad]):
        seeds = [each.detach() for each in ends]
        found = torch.autograd.grad(ends, wanted, seeds, allow_unused=True)
        outs += [each for each in found if each is not None]
    return outs


def bits(tensors):
    dense = (each.detach().to_dense().resolve_conj().resolve_neg() for each in tensors)
    flat = (each.flatten().clone(memory_format=torch.contiguous_format) for each in dense)
    return [each.view(torch.uint8).numpy().tobytes() for each in flat]


def findings(work, must_run=False):
    """`work` returns tensors, and must do the same each time."""
    try:
        with Idle():
            plain = bits(work())
    except Exception as error:  # It does not run on a CPU, or not deterministically.
        yield from [f"this case is wrong: {error!r:.150}"] * must_run
        return
    checker = Checker(LEVELS["full"], torch.device("cpu"))
    log, checker.guarded = checker.begin(Plan(sample_share=1, sample_bytes=1 << 30)), None
    try:
        with checker:
            audited = work()
    except Exception as error:
        yield f"crash: {type(error).__name__}: {str(error)[:150]}"
        return
    if bits(audited) != plain:
        yield "other bits"
    for alarm in log.alarms:
        yield f"alarm: {alarm.operator.name}: {alarm.reason}{' (exposed)' * alarm.exposed}"
    for sample in (each for each in log.samples if each.evidence):
        try:
            entry = checker.replay(sample.evidence).entry
        except Exception as error:
            yield f"no replay: {sample.operator.name}: {type(error).__name__}: {str(error)[:99]}"
            continue
        if entry.work != sample.work:
            yield f"no replay: {sample.operator.name}: it is other work"
        elif entry.result() != sample.result:
            yield f"a witness differs: {sample.operator.name}"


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
    count = {"UnaryUfuncInfo": 1, "BinaryUfuncInfo": 2}.get(type(info).__name__, 0)
    for threads, function in itertools.product((1, 3), (info.op, info.inplace_variant)):

        def work(threads=threads, function=function):
            torch.set_num_threads(threads)
            torch.manual_seed(0)
            operands = [torch.randn(1536, 2048).to(dtype).requires_grad_() for _ in range(count)]
            return with_gradients(lambda x, *rest: function(x * 1, *rest), *operands)

        yield from [work] * bool(count and function and os.environ.get("LARGE"))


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
    for dtype in torch.float32, torch.bfloat16:
        try:
            works = list(maker(info, dtype))
        except Exception:
            continue  # It has no samples of this type.
        yield from works
        yield from large_works(info, dtype) if hasattr(info, "op") else ()


def review(name, works, must_run):
    torch.set_num_threads(1)  # Its pool of threads did not survive the fork.
    found = dict.fromkeys(each for work in works for each in findings(work, must_run))
    if found:
        print("\n    ".join([f"FAIL {name}", *list(found)[:4]]), flush=True)
    os._exit(bool(found))


def main(subjects, must_run=False):
    """`subjects` has, by name, the works that one process is to try."""
    warnings.simplefilter("ignore")
    torch.set_num_threads(1)
    compiled.install()
    torch.use_deterministic_algorithms(True)
    list(findings(lambda: [torch.ones(2) + 1]))  # The checker's first call is slow.
    names, at_once, failed = sys.argv[1:] or list(subjects), int(os.environ.get("AT_ONCE", 3)), 0
    for start in range(0, len(names), at_once):
        batch = {
            name: FORK.Process(target=review, args=(name, subjects[name], must_run))
            for name in names[start : start + at_once]
        }
        for process in batch.values():
            process.start()
        for name, process in batch.items():
            process.join(PATIENCE_S)
            if process.exitcode not in (0, 1):
                process.kill()
                print(f"FAIL {name}\n    hangs or dies: {process.exitcode}", flush=True)
            failed += process.exitcode != 0
    print(f"{len(names) - failed} of {len(names)} passed")
    sys.exit(bool(failed))


if __name__ == "__main__":
    from torch.testing._internal.common_methods_invocations import foreach_binary_op_db, op_db
    from torch.testing._internal.common_modules import module_db

    infos = [*op_db, *foreach_binary_op_db, *module_db]
    infos = [info for info in infos if "Lazy" not in info.name]  # which an audit refuses
    main({getattr(info, "full_name", info.name): works_of(info) for info in infos})
