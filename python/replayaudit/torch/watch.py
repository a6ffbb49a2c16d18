"""Watches one chip work, and fingerprints all that comes to it and all that it gives to others."""

from collections.abc import Iterable, Sequence
from dataclasses import dataclass, replace
from functools import partial
from itertools import accumulate, groupby, pairwise
from typing import Any

import torch
import torch.distributed as dist
from torch import Tensor
from torch._ops import OpOverload
from torch.utils._python_dispatch import (
    TorchDispatchMode,
    _get_current_dispatch_mode,
    is_traceable_wrapper_subclass_type,
)

from replayaudit.torch import exchange, origins
from replayaudit.torch.exchange import Balance, Collective, Sums
from replayaudit.torch.flow import Flow
from replayaudit.torch.prints import (
    Print,
    careful,
    combine,
    fingerprint,
    is_wrapper,
    local,
    resolve,
    tensors_in,
    unwatched,
)
from replayaudit.torch.spans import span_of
from replayaudit.torch.tape import Tape, reads_values, roles

MISPLACED_WRITE = (
    "the weights or the optimizer's state changed where the audit cannot check it; "
    "change them only between the audited gradient and the end of optimizer.step"
)
MISPLACED_MODE = (
    "a dispatch mode, such as FlopCounterMode, is around the audited function or optimizer.step; "
    "enter it inside that function"
)

_FAKE = torch._C._TorchDispatchModeKey.FAKE


@dataclass(frozen=True, slots=True)
class Record:
    """A chip's work as a dialogue: it got `given[0]`, made `made[0]`, got `given[1]`, and so on.

    A chip answers only for what it made before it was first given something wrong.
    """

    given: list[int]
    made: list[int]
    operators: int
    #: All else that its outputs depend on. See flow.py.
    course: int
    last_course: int  #: of its last output alone
    #: It ran code other than PyTorch's own. See origins.py.
    custom: bool

    def turns_alike(self, other: "Record") -> int:
        """For how many turns both were given the same."""
        pairs = list(zip(self.given, other.given, strict=False))
        return next((turn for turn, (a, b) in enumerate(pairs) if a != b), len(pairs))

    def first(self, turns: int) -> "Record":
        return replace(self, given=self.given[:turns], made=self.made[:turns])

    def last(self) -> "Record":
        """Without what it sent on the way, which may be its own loss, for the log."""
        return replace(self, made=self.made[-1:], course=self.last_course)


class Watch(TorchDispatchMode):
    """It lies above every other mode, and beneath DTensor, so it sees a job's local operators."""

    def __init__(self, tape: Tape | None, sums: Sums | None) -> None:
        super().__init__()  # type: ignore[no-untyped-call]
        self.tape, self.sums, self.balance = tape, sums, Balance([], [])
        self.prints: list[Print] = []
        #: What it gave to be summed, before and after the collective read it.
        self.unchanged = Balance([], [])
        self.operators = 0
        #: What it ran.
        self.kernels: set[str] = set()
        self.collectives: set[str] = set()
        self.flow = Flow()
        self.overridden = False  #: something had replaced one of PyTorch's kernels
        self._was_made: list[bool] = []
        self._probes: list[int] = []
        self._audiences: set[dist.ProcessGroup] = set()
        self._in_flight: list[Collective] = []
        self._lent: dict[Collective, slice] = {}  # where each one's prints are

    @property
    def custom(self) -> bool:
        return any(map(origins.is_custom, self.kernels)) or self.overridden

    def waiting(self) -> list[list[Print]]:
        """All its prints that may still be on the device."""
        return [self.prints, self.balance.prints, self.unchanged.prints, self.flow.prints]

    def given(self, prints: Sequence[Print]) -> None:
        self.prints += prints
        self._was_made += [False] * len(prints)

    def made(self, prints: Sequence[Print]) -> None:
        """Notes outputs, in the order in which they were `probe`d."""
        self.prints += prints
        self._was_made += [True] * len(prints)

    def remade(self, prints: Sequence[Print]) -> None:
        """Replaces the prints of the last outputs."""
        self.prints[len(self.prints) - len(prints) :] = prints

    def probe(self, tensors: Sequence[Tensor], call: Collective | None = None) -> None:
        if self.flow.output(tensors, call.manner if call else "") and call:
            self._audiences.add(call.process_group)
        for tensor in tensors:
            if self.tape and self.tape.whole:
                self._probes.append(self.tape.probe(local(tensor)))

    def land(self) -> None:
        """Notes what came from the collectives whose results nobody has read."""
        for call in list(self._in_flight):
            self._arrived(call)

    def record(self) -> Record:
        """The prints must have been resolved."""
        turns: dict[bool, list[int]] = {False: [], True: []}
        for made, marks in groupby(zip(self._was_made, self.prints, strict=True), lambda m: m[0]):
            turns[made].append(combine([each for _, each in marks]))
        return Record(turns[False], turns[True], self.operators, *self.flow.courses(), self.custom)

    def audience(self) -> set[int]:
        """The ranks of the groups to which it sent something of its own work."""
        return {rank for group in self._audiences for rank in dist.get_process_group_ranks(group)}

    def probes_by_turn(self) -> list[list[int]]:
        """Which probes make up each item of the record's `made`, as far as the tape goes."""
        sizes = (len(list(run)) for made, run in groupby(self._was_made) if made)
        spans = pairwise(accumulate(sizes, initial=0))
        return [self._probes[start:stop] for start, stop in spans if stop <= len(self._probes)]

    def __torch_dispatch__(
        self, func: OpOverload, types: Any, args: Any = (), kwargs: Any = None
    ) -> Any:
        kwargs = kwargs or {}
        if torch._C._get_dispatch_mode(_FAKE):  # DTensor is working out a shape
            return func(*args, **kwargs)
        if any(map(is_wrapper, types)):
            return NotImplemented
        if origins.is_composite(func):  # as under inference_mode, where autograd leaves it whole
            with self:
                return func._op_dk(torch._C.DispatchKey.CompositeImplicitAutograd, *args, **kwargs)
        if func.is_view or torch.Tag.inplace_view in func.tags or func.namespace == "profiler":
            return func(*args, **kwargs)
        collective = func.namespace in exchange.NAMESPACES
        if collective and func._opname in exchange.IDLE:
            return func(*args, **kwargs)
        if self._in_flight and reads_values(func):
            if self._completes_scatter(func, args):
                with unwatched():
                    return func(*args, **kwargs)
            # A job waits for a collective before it touches the result, so it is there by now.
            for tensor in tensors_in([args, list(kwargs.values())]):
                for call in [c for c in self._lent if _overlaps(c.sent, tensor)]:
                    self._returned(call)
                for call in [c for c in self._in_flight if _overlaps(c.received, tensor)]:
                    self._arrived(call)
        self.operators += 1
        if collective:
            return self._communicate(func, args, kwargs)
        self.kernels.add(str(func))
        self.overridden |= origins.overridden()
        run = partial(func, *args, **kwargs)
        if self.tape and self.tape.wants(self.operators):
            run = partial(self.tape.call, func, args, kwargs)
        return self.flow.follow(func, args, kwargs, run)

    def _communicate(self, func: OpOverload, args: Any, kwargs: dict[str, Any]) -> Any:
        call = Collective(func, args, kwargs)
        self.collectives.add(_with_shapes(func, args, kwargs))
        prints = [fingerprint(tensor) for tensor in call.sent]
        self.probe(call.sent, call)
        self.made(prints)
        self.balance.sent(call, prints)
        if self.sums:
            self.sums.sent(call)
        result = func(*args, **kwargs)
        call.started(result)
        if call.received:
            self._in_flight.append(call)
        sums = call.pattern in ("reduce", "scatter")
        if sums and not any(_overlaps(call.sent, tensor) for tensor in call.received):
            self._lent[call] = slice(len(self.prints) - len(prints), len(self.prints))
        return result

    def _returned(self, call: Collective) -> None:
        """No copy shows what went into a sum, so a chip answers for its part as it was after."""
        place, prints = self._lent.pop(call), [fingerprint(tensor) for tensor in call.sent]
        for tensor in call.sent:
            if tensor.is_cuda:  # or the job could reuse it before this stream has read it
                with unwatched():
                    tensor.record_stream(torch.cuda.current_stream(tensor.device))
        self.unchanged.add(self.prints[place], -1)
        self.unchanged.add(prints, 1)
        self.prints[place] = prints

    def _arrived(self, call: Collective) -> None:
        self._in_flight.remove(call)
        for tensor in call.received:
            if call.functional:
                with unwatched():
                    torch.ops._c10d_functional.wait_tensor(tensor)
            if self.tape:
                self.tape.forget(tensor)
        prints = [fingerprint(tensor) for tensor in call.received]
        self.given(prints)
        self.flow.given(call.received)
        self.balance.received(call, prints)
        if self.sums:
            self.sums.received(call)
        if call in self._lent:
            self._returned(call)

    def _completes_scatter(self, func: OpOverload, args: Any) -> bool:
        """Gloo's reduce-scatter copies its result into place when the job waits for it."""
        if func is not torch.ops.aten.copy_.default or not args[0].is_cpu:
            return False
        scatters = (call for call in self._in_flight if call.pattern == "scatter")
        return any(_overlaps(call.received, args[0]) for call in scatters)


class UpdateWatch(Watch):
    """An update cannot be run again to clear up a wrong print, and it sends little."""

    def _communicate(self, func: OpOverload, args: Any, kwargs: dict[str, Any]) -> Any:
        with careful():
            return super()._communicate(func, args, kwargs)

    def _returned(self, call: Collective) -> None:
        with careful():
            super()._returned(call)

    def _arrived(self, call: Collective) -> None:
        with careful():
            super()._arrived(call)


class Guard(TorchDispatchMode):
    """Sees a write to the state outside the update, which would look just like a fault."""

    def __init__(self) -> None:
        super().__init__()  # type: ignore[no-untyped-call]
        #: Replicas may swap weights in and out for a validation, since they vote on the outcome.
        self.lenient = False
        self.protect([])

    def protect(self, tensors: Iterable[Tensor]) -> None:
        self._tensors = list(tensors)
        self._storages = {local(each).untyped_storage()._cdata for each in self._tensors}
        self._untouched: list[Print] = []

    def touched(self, held: list[Print]) -> bool:
        """Whether writes that it let by have left other bits, given the prints as they are now."""
        if self._untouched:
            resolve(self._untouched, held)
        return bool(self._untouched) and self._untouched != held

    def __torch_dispatch__(
        self, func: OpOverload, types: Any, args: Any = (), kwargs: Any = None
    ) -> Any:
        kwargs = kwargs or {}
        if any(map(is_traceable_wrapper_subclass_type, types)):
            return NotImplemented
        mutable = func._schema.is_mutable
        for each in roles(func, args, kwargs)[1] if mutable else exchange.filled_by(func, args):
            if each.layout == torch.strided and each.untyped_storage()._cdata in self._storages:
                if not self.lenient:
                    raise RuntimeError(MISPLACED_WRITE)
                self._untouched = self._untouched or [fingerprint(t) for t in self._tensors]
        return func(*args, **kwargs)


def is_on_top(mode: TorchDispatchMode) -> bool:
    """Modes leave in the order in which they came, so one that straddles ours would remove it."""
    return _get_current_dispatch_mode() is mode


def _with_shapes(func: OpOverload, args: Any, kwargs: dict[str, Any]) -> str:
    tensors = tensors_in([args, list(kwargs.values())])
    return f"{func}{[(each.dtype, each.shape) for each in tensors]}"


def _overlaps(buffers: Sequence[Tensor], tensor: Tensor) -> bool:
    for buffer in buffers:
        if torch._C._is_alias_of(buffer, tensor):  # type: ignore[attr-defined]
            (start, stop), (low, high) = span_of(buffer), span_of(tensor)
            if start < high and low < stop:
                return True
    return False
