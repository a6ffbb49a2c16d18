"""A dispatch mode that hands every operator and compiled kernel to a function, as a `Call`.

It is too slow for a sound step's gradient. It watches the update, which has few operators, and the
runs of a gradient that an inquest looks into.
"""

from collections.abc import Callable
from functools import partial
from typing import Any

import torch

from replayaudit.torch import internals
from replayaudit.torch.capture import overrides
from replayaudit.torch.capture.call import Call
from replayaudit.torch.capture.compiled import KERNELS
from replayaudit.torch.capture.following import FOLLOWING
from replayaudit.torch.kernels.fingerprint import is_wrapper, tensors_in
from replayaudit.torch.kernels.operator import Operator, operator_of

#: Runs a call, and returns its result.
Runner = Callable[[Call], Any]


class Tracer(internals.TorchDispatchMode):
    """Without `runner` it only passes calls on.

    A mode lies above the overridden kernels. So the tracer hands their calls to the recorder
    itself, and a mode beneath it, such as a fault injector's, is then beneath the recorder too.
    """

    supports_higher_order_operators = True

    def __init__(
        self, installed: overrides.Overrides, runner: Runner | None, zero_buffers: bool = False
    ) -> None:
        super().__init__()  # type: ignore[no-untyped-call]
        self._overrides, self._runner, self._zero_buffers = installed, runner, zero_buffers

    @classmethod
    def ignore_compile_internals(cls) -> bool:
        return True  # or `torch.compile` would be off

    def start(self) -> None:
        internals.push_mode(self)  # not `__enter__`, whose global flags must be undone in order
        if self._runner:
            KERNELS.tracer, KERNELS.zero_buffers = self._kernel, self._zero_buffers

    def stop(self) -> None:
        KERNELS.tracer, KERNELS.zero_buffers = None, False
        internals.pop_mode()

    @internals.hidden_from_dynamo
    def __torch_dispatch__(self, func: Any, types: Any, args: Any = (), kwargs: Any = None) -> Any:
        kwargs = kwargs or {}
        if internals.is_compiling():
            return func(*args, **kwargs)
        if any(map(is_wrapper, types)):
            return NotImplemented  # A DTensor, say, comes back with its local tensors.
        if (follow := FOLLOWING.follower) and isinstance(func, internals.OpOverload):
            call = Call(operator_of(func), args, kwargs)
            return follow(call, partial(self._dispatch, func, args, kwargs))
        return self._dispatch(func, args, kwargs)

    def _dispatch(self, func: Any, args: Any, kwargs: dict[str, Any]) -> Any:
        if self._overrides.would_get(func, args):
            return self._overrides.hand_over(func, func, args, kwargs)
        if not (self._runner and isinstance(func, internals.OpOverload)):
            return func(*args, **kwargs)
        result = self._runner(call := Call(operator := operator_of(func), args, kwargs))
        if operator.name.startswith("aten._foreach_"):  # Beneath a mode they count no writes.
            torch.autograd.graph.increment_version(call.written())
        if operator.allocates and self._zero_buffers and not internals.fills_new_memory():
            with internals.unwatched():
                for each in filter(internals.is_plain, tensors_in(result)):
                    each.untyped_storage().fill_(0)  # type: ignore[attr-defined]
        return result

    def _kernel(self, operator: Operator, args: Any) -> Any:
        assert self._runner
        run = partial(self._runner, call := Call(operator, args, {}))
        return follow(call, run) if (follow := FOLLOWING.follower) else run()
