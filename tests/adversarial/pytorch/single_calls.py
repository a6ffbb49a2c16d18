"""Runs small pieces of work as a gradient, on a healthy chip and without a job.

There must be no alarm, and the bits must stay. In a trace, each call's evidence must give the same
result again.
"""

import contextlib
import functools
import warnings

import torch
from torch.utils._python_dispatch import TorchDispatchMode
from torch.utils._pytree import tree_leaves

from replayaudit.torch import internals
from replayaudit.torch.capture.call import Call
from replayaudit.torch.capture.compiled import KERNELS
from replayaudit.torch.capture.evidence import Sampler, Trace
from replayaudit.torch.capture.overrides import Overrides
from replayaudit.torch.capture.tracer import Tracer
from replayaudit.torch.screen.levels import LEVELS
from replayaudit.torch.screen.recomputation import Recomputation
from replayaudit.torch.screen.recorder import Recorder
from tests.adversarial.pytorch.isolation import FORK, isolated

PATIENCE_S = 120
CPU = torch.device("cpu")
#: They are slow to register, so they stay for the life of a test's process.
overrides_for = functools.cache(Overrides)


class Idle(TorchDispatchMode):
    """Autograd takes other formulas for a few operators under any mode, and so in a trace."""

    supports_higher_order_operators = True

    @classmethod
    def ignore_compile_internals(cls):
        return True

    def __torch_dispatch__(self, func, types, args=(), kwargs=None):
        return func(*args, **(kwargs or {}))


@contextlib.contextmanager
def watching(listener, runner):
    """As `Runner.watching` does in a job."""
    with contextlib.ExitStack() as stack:
        overrides = overrides_for(CPU)
        if runner or internals.mode_count():
            tracer = Tracer(overrides, runner, zero_buffers=bool(runner))
            tracer.start()
            stack.callback(tracer.stop)
        overrides.listen(listener)
        stack.callback(overrides.listen, None)
        yield


@contextlib.contextmanager
def recorded(level, trace=None):
    KERNELS.wrap_new_graphs()
    recorder = Recorder(level, CPU, Recomputation(), [0], trace)
    with watching(recorder.on_call, trace and (lambda call: trace.run(call)[0])):
        yield recorder
    recorder.resolve()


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


def unaudited(work, context):
    """Its bits, or its error if it does not run on a CPU, or not deterministically."""
    try:
        with context:
            return bits(work())
    except Exception as error:
        return error


def findings(work, plain, trace):
    try:
        with recorded(LEVELS["full"], trace) as recorder:
            audited = work()
    except Exception as error:
        yield f"crash: {type(error).__name__}: {str(error)[:150]}"
        return
    if bits(audited) != plain:
        yield "other bits in a trace" if trace else "other bits"
    if recorder.alarm():
        yield f"alarm: {recorder.alarm()}"
    for sample in trace.sampler.kept if trace else ():
        name = sample.call.operator.name
        try:
            call = Call.unpack(sample.call.pack())
            work, (result, _) = call.work(), call.replay()
        except Exception as error:
            yield f"no replay: {name}: {type(error).__name__}: {str(error)[:99]}"
            continue
        if work != sample.call.work():
            yield f"no replay: {name}: it is other work"
        elif result != sample.result:
            yield f"a witness differs: {name}"


def problems_with(works, must_run=False):
    """Tries each of `works` in one forked process, and returns all that went wrong.

    Each returns tensors, and must do the same each time.
    """

    def try_all():
        warnings.simplefilter("ignore")
        torch.set_num_threads(1)
        torch.use_deterministic_algorithms(True)
        runs, found = [], []
        for work in works:  # before any kernel is overridden
            runs.append((work, unaudited(work, contextlib.nullcontext()), None))
            runs.append((work, unaudited(work, Idle()), Trace(sampler=Sampler(1 << 30, 0, 0))))
        for work, plain, trace in runs:
            if isinstance(plain, Exception):
                found += [f"this case is wrong: {plain!r:.150}"] * must_run
            else:
                found += findings(work, plain, trace)
        return list(dict.fromkeys(found))

    return isolated(try_all, patience_s=PATIENCE_S, context=FORK)
