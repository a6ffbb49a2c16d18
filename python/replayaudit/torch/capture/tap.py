"""Hands the calls of the run that trains to a function, without changing one bit of that run.

tracer.py cannot do that: under a dispatch mode autograd has other formulas for a few operators,
such as `prod`. This registers kernels for a dispatch key that nothing else uses, and turns that
key on for one thread. Autograd's threads inherit it.
"""

import contextlib
import functools
from collections.abc import Iterator
from typing import Any

import torch

from replayaudit.torch import internals
from replayaudit.torch.capture.call import Call
from replayaudit.torch.capture.compiled import KERNELS
from replayaudit.torch.capture.overrides import OPERATORS
from replayaudit.torch.capture.tracer import Runner
from replayaudit.torch.internals import dispatcher
from replayaudit.torch.kernels.fingerprint import is_wrapper
from replayaudit.torch.kernels.operator import Operator, operator_of

_KEY = "DeferredInit"
_runners: list[Runner] = []


def sees_eager_operators() -> bool:
    """Compiled code would be compiled anew for that key, perhaps to other bits."""
    return not dispatcher.has_compiled()


@contextlib.contextmanager
def tapping(runner: Runner) -> Iterator[None]:
    """`runner` gets compiled kernels and PyTorch's own operators, but none that is overridden."""
    with contextlib.ExitStack() as stack:
        if sees_eager_operators():
            _library()
            stack.enter_context(dispatcher.with_key(_KEY, True))
        _runners.append(runner)
        stack.callback(_runners.pop)
        KERNELS.tracer = lambda operator, args: runner(Call(operator, args, {}))
        stack.callback(setattr, KERNELS, "tracer", None)
        yield


@functools.cache
def _library() -> list[torch.library.Library]:
    """It is never removed, and costs nothing while the key is off."""
    libraries = {"_": torch.library.Library("_", "IMPL")}
    libraries["_"].fallback(torch.library.fallthrough_kernel, _KEY)
    own = {func for func in dispatcher.operators_in(("aten", "fsdp")) if _is_tapped(func)}
    for func in own | OPERATORS:
        if func.namespace not in libraries:
            libraries[func.namespace] = torch.library.Library(func.namespace, "IMPL")
        kernel = functools.partial(_kernel, operator_of(func))
        libraries[func.namespace].impl(func, kernel, _KEY)
    return list(libraries.values())


def _is_tapped(func: Any) -> bool:
    operator = operator_of(func)
    return operator.own and operator.computes


@internals.hidden_from_dynamo
def _kernel(operator: Operator, /, *args: Any, **kwargs: Any) -> Any:
    """What a kernel calls is a part of its own call, so the key is off meanwhile."""
    call = Call(operator, args, kwargs)
    with dispatcher.with_key(_KEY, False), dispatcher.without_torch_functions():
        passes = operator.func in OPERATORS or dispatcher.is_unwatched() or internals.is_compiling()
        passes = passes or not _runners or any(is_wrapper(type(each)) for each in call.tensors())
        return operator.run(*args, **kwargs) if passes else _runners[-1](call)
