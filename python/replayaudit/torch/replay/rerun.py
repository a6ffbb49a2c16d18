"""A call of the job's gradient function, with all that it takes to make the same call again.

A sound step is run once. It is run again to repair it, or to get back the inputs of a call that
failed. Nobody is ever named because two runs differ, so a script need not be repeatable.
"""

import contextlib
from collections.abc import Callable, Iterator
from typing import Any

import torch
from torch import Tensor

from replayaudit.torch.check.fingerprint import local, unwatched
from replayaudit.torch.checkpoint.state import State
from replayaudit.torch.replay.batch import Batch


class Gradient:
    def __init__(self, state: State, step: int, function: Callable[..., Any], call: Any) -> None:
        self._state, self.step, self._function = state, step, function
        self.batch, self._first_call = Batch(call, state.holders), call
        self._chance = state.chance()
        self._buffers = {name: _clone(local(each)) for name, each in state.buffers().items()}
        # Usually all None. If not, the job may be adding to them.
        gradients = (parameter.grad for parameter in state.parameters.values())
        self._gradients = [None if each is None else (each, _clone(each)) for each in gradients]

    def prepare(self) -> Callable[[], Any]:
        """Undoes the last run, if there was one. Returns the next run."""
        if not self._first_call:
            self._rewind()
        args, kwargs = self._first_call or self.batch.again()
        self._first_call = None
        return lambda: self._function(*args, **kwargs)

    def outputs(self) -> list[Tensor]:
        """All that the last run left for training to go on with."""
        return [*self._state.gradients(), *self._state.buffers().values()]

    def stale(self) -> list[tuple[Tensor, Tensor]]:
        """Gradients that were there at the start though an update had used them, and their values.

        No checkpoint holds those, so a run must not add to them unless they are 0.
        """
        state = self._state
        pairs = zip(state.parameters.values(), self._gradients, strict=True)
        used = [] if state.pending else [g for weight, g in pairs if id(weight) in state.trained]
        return [(local(each[0]), local(each[1])) for each in used if each]

    @contextlib.contextmanager
    def keep(self) -> Iterator[None]:
        """Whatever runs within this, the job goes on with what the last run before it left."""
        state, parameters = self._state, self._state.parameters.values()
        gradients = [None if p.grad is None else _clone(p.grad) for p in parameters]
        buffers = {name: _clone(local(each)) for name, each in state.buffers().items()}
        chance, batch = state.chance(), self.batch.now()
        yield
        batch.again()
        for parameter, gradient in zip(parameters, gradients, strict=True):
            if gradient is None or parameter.grad is None:
                parameter.grad = gradient
            else:  # in place, because it may be a view of DDP's bucket
                local(parameter.grad).copy_(local(gradient))
        state.set_buffers(buffers)
        state.set_chance(chance)

    def _rewind(self) -> None:
        state = self._state
        state.set_chance(self._chance)
        state.set_buffers(self._buffers)
        torch.clear_autocast_cache()
        for parameter, gradient in zip(state.parameters.values(), self._gradients, strict=True):
            parameter.grad = gradient[0] if gradient else None
            if gradient:
                local(gradient[0]).copy_(local(gradient[1]))


def _clone(tensor: Tensor) -> Tensor:
    if type(tensor) is not Tensor:
        return tensor.detach().clone()
    with unwatched():
        return tensor.detach().clone().requires_grad_(tensor.requires_grad)
