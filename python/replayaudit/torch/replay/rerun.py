"""Keeps all that it takes to run a step's micro-batches again.

A sound step is run once. A step is run again to repair it, or to capture the inputs of a call that
failed. No chip is ever named because two runs differ, so the script need not be repeatable.
"""

import contextlib
from collections.abc import Callable, Iterator
from typing import Any

import torch
from torch import Tensor

from replayaudit.torch.check import memory
from replayaudit.torch.check.fingerprint import Fingerprint, local, unwatched
from replayaudit.torch.checkpoint.state import State
from replayaudit.torch.replay.batch import Batch


class Gradient:
    """One step's micro-batches, with the buffers and gradients as they were before the first."""

    def __init__(self, state: State, step: int) -> None:
        self._state, self.step = state, step
        #: Each micro-batch's arguments, and its function and random state.
        self.batches: list[Batch] = []
        self._functions: list[tuple[Any, dict[str, Any]]] = []
        #: The fingerprints of their arguments.
        self.fingerprints: list[Fingerprint] = []
        #: What their functions returned, in the run that counts.
        self.results: list[Any] = []
        #: False if the job used `begin_gradient`, and so gave no function to run again.
        self.repeatable = True
        #: True while they are run again. It stays so if that fails halfway.
        self.replaying = False
        self._has_run = False
        self._buffers = {name: _clone(local(each)) for name, each in state.buffers().items()}
        # Usually all None. If not, the job may be adding to them.
        gradients = (parameter.grad for parameter in state.parameters.values())
        self._gradients = [None if each is None else (each, _clone(each)) for each in gradients]

    def add(self, function: Callable[..., Any] | None, call: Any) -> Batch:
        """Call it just before a micro-batch's first run."""
        self.batches.append(batch := Batch(call, self._state.holders))
        self._functions.append((function, self._state.rng_state()))
        self.fingerprints += batch.fingerprints()
        self.repeatable &= function is not None
        return batch

    def prepare(self) -> None:
        """Undoes the last run, if there was one."""
        self.replaying, self._has_run = self._has_run, True
        if self.replaying:
            self._rewind()
            self.batches[0].again()

    def run_again(self, track: Callable[[Batch], None]) -> None:
        """Runs all micro-batches again. Call `prepare` first.

        It calls `track` with each batch but the first, just before its use.
        """
        self.results = []
        for batch, (function, rng_state) in zip(self.batches, self._functions, strict=True):
            # A batch is put back only now, since a job may load all of them into one buffer.
            for tensor in batch.tensors() if self.results else ():
                if tensor.layout == torch.strided:
                    memory.untrack(tensor.untyped_storage())
            args, kwargs = batch.again() if self.results else batch.call()
            if self.results:
                track(batch)
            self._state.set_rng_state(rng_state)
            self.results.append(function(*args, **kwargs))
        self.replaying = False

    def outputs(self) -> list[Tensor]:
        """All that the last run left for training to go on with."""
        return [*self._state.gradients(), *self._state.buffers().values()]

    def stale(self) -> list[tuple[Tensor, Tensor]]:
        """Gradients that the last update used and that are still there, with their old values.

        No checkpoint holds those, so a run that adds to them is valid only if they were 0.
        """
        state = self._state
        pairs = zip(state.parameters.values(), self._gradients, strict=True)
        used = [] if state.pending else [g for weight, g in pairs if id(weight) in state.trained]
        return [(local(each[0]), local(each[1])) for each in used if each]

    @contextlib.contextmanager
    def keep(self) -> Iterator[None]:
        """Undoes a run within it, so that the job goes on with the earlier run's results."""
        state, parameters = self._state, self._state.parameters.values()
        gradients = [None if p.grad is None else _clone(p.grad) for p in parameters]
        buffers = {name: _clone(local(each)) for name, each in state.buffers().items()}
        rng_state, results = state.rng_state(), self.results
        batches = [batch.now() for batch in self.batches]
        yield
        self.results = results
        for batch in batches:
            batch.again()
        for parameter, gradient in zip(parameters, gradients, strict=True):
            if gradient is None or parameter.grad is None:
                parameter.grad = gradient
            else:  # in place, because it may be a view of DDP's bucket
                local(parameter.grad).copy_(local(gradient))
        state.set_buffers(buffers)
        state.set_rng_state(rng_state)

    def _rewind(self) -> None:
        state = self._state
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
