"""The two halves of a step on one chip: the gradient, which can be run again, and the update."""

import contextlib
from collections.abc import Callable, Iterator, Sequence
from dataclasses import dataclass
from typing import Any

import torch
from torch import Tensor
from torch.utils._python_dispatch import _disable_current_modes

from replayaudit.torch.batch import Batch
from replayaudit.torch.checkpoint.state import State, prints_of, versions
from replayaudit.torch.exchange import Sums
from replayaudit.torch.mending import Mends
from replayaudit.torch.prints import (
    Print,
    Slip,
    careful,
    fingerprint,
    local,
    resolve,
    tensors_in,
    unwatched,
)
from replayaudit.torch.replaying import Beneath
from replayaudit.torch.screen import Screen
from replayaudit.torch.tape import Tape, play
from replayaudit.torch.watch import MISPLACED_MODE, MISPLACED_WRITE, UpdateWatch, Watch, is_on_top


@dataclass(slots=True)
class Run:
    """One run of the job's gradient function. Its prints may still be on the device."""

    result: Any
    watch: Watch
    gradients: list[Print]
    buffers: list[Print]


class Gradient:
    """A call of the job's gradient function, with all that it takes to make the same call again."""

    def __init__(
        self, state: State, beneath: Beneath, step: int, function: Callable[..., Any], call: Any
    ) -> None:
        self._state, self._beneath, self._step, self._function = state, beneath, step, function
        self.batch, self._first_call = Batch(call, state.holders), call
        self._chance = state.chance()
        self._buffers = {name: _clone(local(each)) for name, each in state.buffers().items()}
        # Usually all None. If not, the job may be adding to them.
        gradients = (parameter.grad for parameter in state.parameters.values())
        self._gradients = [None if each is None else (each, _clone(each)) for each in gradients]
        self._runs = 0
        #: The first operator that failed the screen, as a piece of work by itself.
        self.exhibit: Watch | None = None
        self.slips: list[Slip] = []
        self.mends = Mends()

    def run(self, during: str, tape: Tape | None = None, screen: Screen | None = None) -> Run:
        """A collective. The caller must `keep` what an earlier run left, if that is to stand."""
        state = self._state
        if self._runs:
            self.rewind()
        self._runs += 1
        args, kwargs = self._first_call or self.batch.again()
        self._first_call = None
        watch = Watch(tape, Sums(state.device) if screen else None)
        watch.given(self.batch.prints() + prints_of([self._chance["torch"], state.buffers()]))
        # `rewind` leaves these, so a run that finds them changed must not count against another.
        extra = state.extra_tensors()
        watch.given([fingerprint(each) for each in extra])
        weights = *state.parameters.values(), *state.buffers().values()
        watch.flow.given([*weights, *extra, *self.batch.tensors()])
        if screen:
            screen.on_wrong = self._keep_operator
        mends = self.mends if self.mends.results else contextlib.nullcontext()
        with self._beneath(self._step, during), mends, screen or contextlib.nullcontext(), watch:
            result = self._function(*args, **kwargs)
        watch.land()
        outputs = self.outputs()
        prints = [fingerprint(each) for each in outputs]
        watch.probe(outputs)
        watch.made(prints)
        count = len(state.gradients())
        return Run(result, watch, prints[:count], prints[count:])

    def run_unwatched(self) -> None:
        """A collective, like `run`."""
        self.rewind()
        args, kwargs = self.batch.again()
        with _disable_current_modes():
            self._function(*args, **kwargs)

    def carried(self, watch: Watch) -> list[Print]:
        """Not all 0 if a run added to gradients that were applied, which no checkpoint holds."""
        pairs = zip(self._state.parameters.values(), self._gradients, strict=True)
        trained = (each for weight, each in pairs if each and id(weight) in self._state.trained)
        kept = (each for each in trained if watch.flow.took_in(local(each[0])))
        with unwatched():
            return [] if self._state.pending else [local(was).any() for _, was in kept]

    def outputs(self) -> list[Tensor]:
        """All that the last run left for training to go on with."""
        return [*self._state.gradients(), *self._state.buffers().values()]

    def again(self, tape: Tape | None) -> Watch:
        """A collective. Runs it for an inquest, and leaves all as it was."""
        with careful() as slips, self.keep():
            watch = self.run("train", tape).watch
        resolve(watch.prints)
        self.slips += slips
        return watch

    def _keep_operator(self, func: Any, args: Any, kwargs: dict[str, Any], result: Any) -> None:
        if not self.exhibit:
            tape = Tape(True, float("inf"))
            self.exhibit = watch = Watch(tape, None)
            watch.given([0])  # all that it was given is on the tape
            watch.probe(list(tensors_in(tape.call(func, args, kwargs))))
            watch.made([fingerprint(tensor) for tensor in tensors_in(result)])

    def rewind(self) -> None:
        state = self._state
        state.set_chance(self._chance)
        state.set_buffers(self._buffers)
        torch.clear_autocast_cache()
        for parameter, gradient in zip(state.parameters.values(), self._gradients, strict=True):
            parameter.grad = gradient[0] if gradient else None
            if gradient:
                local(gradient[0]).copy_(local(gradient[1]))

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


class Update:
    """All from the gradient to the end of the last `optimizer.step`: unscaling, clipping, descent.

    It works in place, so it cannot be run again. A tape keeps its inputs until the next step.
    """

    def __init__(
        self,
        state: State,
        context: contextlib.AbstractContextManager[object],
        inputs: int,
        tape: Tape | None,
        screen: Screen | None,
        wary: bool,
        redone: bool,
    ) -> None:
        """Unless it is to be `redone`, its tape is only kept in case the replicas differ."""
        self._state, self._screen, self.redone = state, screen, redone
        self._care: Callable[[], Any] = careful if wary else contextlib.nullcontext
        self.watch = UpdateWatch(tape, None)
        self.watch.given([inputs])
        tensors = *state.gradients(), *state.tensors().values()
        self.watch.flow.given(tensors)
        self._began = [(each, _version(each)) for each in tensors]
        if tape:  # its copies are taken now, so that later damage to the originals shows
            for tensor in tensors:
                tape.load(local(tensor))
        self.flag: Print = 0
        self._to_step = set(map(id, state.optimizers))
        self._versions: Sequence[object] | None = None
        self._modes = contextlib.ExitStack()
        for mode in (context, self._care(), screen or contextlib.nullcontext(), self.watch):
            self._modes.enter_context(mode)

    def stepped(self, optimizer: torch.optim.Optimizer) -> bool:
        """Returns whether that was the last one."""
        if id(optimizer) not in self._to_step or self.closed:
            raise RuntimeError("step each optimizer at most once after each audited gradient")
        self._to_step.remove(id(optimizer))
        return not self._to_step

    @property
    def closed(self) -> bool:
        return self._versions is not None

    def close(self) -> None:
        """Ends the update, also one that the job skipped."""
        if not is_on_top(self.watch):
            raise RuntimeError(MISPLACED_MODE)
        self._modes.close()
        state, tensors = self._state, list(self._state.tensors().values())
        self._versions, state.pending = versions(tensors), bool(self._to_step)
        self.watch.land()
        flow, began, self._began = self.watch.flow, self._began, []
        # A dispatch mode sees only its own thread.
        flow.exposed |= any(_version(t) - was > flow.writes_to(local(t)) for t, was in began)
        self.watch.given(prints_of([len(self._to_step), state.settings(), state.counters()]))
        with self._care():
            self.watch.probe(tensors)
        if self._screen:
            self.flag = self._screen.flag()

    def reached(self, held: list[Print], touched: bool) -> None:
        """Takes the prints of the state as it is now, after its use, for the update's result."""
        tensors = list(self._state.tensors().values())
        if versions(tensors) != self._versions:
            raise RuntimeError(MISPLACED_WRITE)
        self.watch.flow.output(tensors, "touched" * touched)  # also, NumPy may have had them since
        self.watch.made(held)

    def again(self) -> list[Print]:
        """Does the update once more, on copies, and returns what its probes see."""
        tape = self.watch.tape
        return play(tape.program, tape.leaves.__getitem__) if tape and self.redone else []


def _version(tensor: Tensor) -> int:
    """Grows with each write in place, also through a DTensor's local part."""
    part = local(tensor)
    return tensor._version + (0 if part is tensor else part._version)


def _clone(tensor: Tensor) -> Tensor:
    if type(tensor) is not Tensor:
        return tensor.detach().clone()
    with unwatched():
        return tensor.detach().clone().requires_grad_(tensor.requires_grad)
