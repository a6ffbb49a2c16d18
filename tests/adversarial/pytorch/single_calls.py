"""Runs small pieces of work under the checker, on a healthy chip and without a job.

There must be no alarm, the bits must stay, and each call's evidence must give the same result.
"""

import warnings

import torch
from torch.utils._python_dispatch import TorchDispatchMode
from torch.utils._pytree import tree_leaves

from replayaudit.torch.check import compiled
from replayaudit.torch.check.checker import Checker, Plan
from replayaudit.torch.check.levels import LEVELS
from tests.adversarial.pytorch.isolation import FORK, isolated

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


def problems_with(works, must_run=False):
    """Tries each of `works` in one forked process, and returns all that went wrong."""

    def try_all():
        warnings.simplefilter("ignore")
        torch.set_num_threads(1)
        compiled.install()
        torch.use_deterministic_algorithms(True)
        return list(dict.fromkeys(each for work in works for each in findings(work, must_run)))

    return isolated(try_all, patience_s=PATIENCE_S, context=FORK)
