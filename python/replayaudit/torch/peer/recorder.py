"""Shows the tape all that a job does: its calls, its collectives, and its reads from the host."""

import functools
from collections.abc import Sequence
from typing import Any

import torch
from torch import Tensor

from replayaudit.torch.check import calls, compiled, memory
from replayaudit.torch.check.calls import OVERWRITE, Call, Kind
from replayaudit.torch.check.checker import Checker, Plan
from replayaudit.torch.check.collectives import Collective, Exchanges, moves_values, wait_for
from replayaudit.torch.check.execution import Execution
from replayaudit.torch.check.fingerprint import Fingerprint, bytes_of, tensors_in, unwatched
from replayaudit.torch.check.levels import NO_CHECKS
from replayaudit.torch.check.log import Log
from replayaudit.torch.check.memory import View
from replayaudit.torch.peer.relays import Tracer
from replayaudit.torch.peer.tape import Origin, Tape

#: `torch.tensor(...)` up to this size counts as a constant of the script, like a plain number.
MAX_LITERAL_BYTES = 512

_LIFT = torch.ops.aten.lift_fresh.default


class Recorder(Checker):
    """A checker that runs nothing twice. It fingerprints each call, and puts it on the tape."""

    # With no shadow to run, the parts cost more in Python, on two chips, than the cache saves.
    splits_pointwise = False

    def __init__(self, device: torch.device) -> None:
        self.tape = Tape()
        super().__init__(NO_CHECKS, device)
        self.memory = self.tape.memory
        #: The audit is putting back values that should be what they were.
        self.restoring = False
        #: NumPy may read these at any time, so they are checked again at the end of each phase.
        self.read_by_numpy: list[Tensor] = []
        self.tracer: Tracer | None = None
        _watch_host_reads()

    def begin(self, plan: Plan) -> Log:
        log = super().begin(plan)
        self.exchanges = _TapedExchanges(self)
        return log

    def __torch_dispatch__(self, func: Any, types: Any, args: Any = (), kwargs: Any = None) -> Any:
        result = super().__torch_dispatch__(func, types, args, kwargs)
        if func is _LIFT and self.follows_values and type(result) is Tensor:
            storage = result.untyped_storage()
            if storage.nbytes() <= MAX_LITERAL_BYTES and not self.tape.find(storage):
                self.tape.give([result], whole=True)
        return result

    def check_tensor(self, tensor: Tensor) -> Fingerprint:
        """Unless a tensor fills its blocks in order, its fingerprint takes a second reading."""
        held = super().check_tensor(tensor)
        if not (View(tensor).whole and tensor.is_contiguous()):
            self.tape.claim(tensor, held, "held")
        return held

    def read_by_host(self, tensor: Tensor) -> None:
        """Its values may become constants of later calls, so the peer must have the same."""
        origin = self.tape.origin(tensor.untyped_storage())
        if self.guarded is None or origin is Origin.VERIFIED:
            with self.lifted():
                self.tape.claim(tensor, self.check_tensor(tensor))
        self.tape.read_unverified |= origin is Origin.UNVERIFIED

    def zeroed(self, tensor: Tensor) -> None:
        storage = tensor.untyped_storage()
        with unwatched():
            view = View(tensor)
            self.memory.open(view)
            self.memory.close(view)
        self.tape.allocated(storage, None)

    def take_new_buffer(self, output: Any, arguments: Sequence[Any]) -> bool:
        if taken := super().take_new_buffer(output, arguments):
            self.tape.place(View(output), None, overwritten=True)
        return taken

    def _allocated(self, tensor: Tensor) -> Tensor:
        if self.follows_values and calls.is_plain(tensor):
            storage = tensor.untyped_storage()
            if has_gaps := tensor.nbytes != storage.nbytes():  # PyTorch fills only its elements.
                with unwatched():
                    bytes_of(storage, 0, storage.nbytes()).zero_()
            self.tape.allocated(storage, None if has_gaps else tensor.dtype)
        return super()._allocated(tensor)

    def _concerns(self, call: Call) -> bool:
        """Between steps, a call is taped if it goes on from the model's values and those alone."""
        if self.guarded is None:
            return True
        if self.restoring or not all(self.tape.find(view.storage) for view in call.views):
            return False
        return any(self.tape.origin(view.storage) is Origin.VERIFIED for view in call.views)

    def _unchecked(self, call: Call) -> Any:
        operator, tape = call.operator, self.tape
        if self.guarded is None and operator.kind is not Kind.METADATA:
            tape.note_gap(f"{operator.name} cannot be run again on another chip")
        if self.guarded is None or self.restoring:
            return super()._unchecked(call)
        sources = [tape.origin(call.views[place].storage) for place in call.places_read()]
        result = super()._unchecked(call)
        outputs = call.outputs(result, [view.tensor for view in call.views])
        for output in filter(calls.is_plain, outputs):
            tape.forget(output.untyped_storage(), sources)
        if not outputs and any(each is not Origin.DATA for each in sources):
            tape.read_unverified = True
        return result

    def _checked(
        self, call: Call, random_state: Tensor | None = None, replaying: bool = False
    ) -> tuple[Any, Execution]:
        operator, tape = call.operator, self.tape
        reader = None if operator.shapes_only else operator.name
        fills_all = not call.kwargs  # An `out=` argument may be shrunk first.
        places = [
            tape.place(view, None, fills_all) if role == OVERWRITE else tape.place(view, reader)
            for view, role in zip(call.views, call.roles, strict=True)
        ]
        result, execution = super()._checked(call)
        if execution:
            tape.called(execution, places)
        else:
            tape.note_gap(f"{operator.name} makes tensors that cannot be fingerprinted")
        return result, execution


class _TapedExchanges(Exchanges):
    """The peer takes again every fingerprint by which a message is compared at its two ends."""

    def __init__(self, recorder: Recorder) -> None:
        super().__init__(recorder, check_sums=False, sums_twice=False)
        self._tape, self._recorder = recorder.tape, recorder

    def run(self, func: Any, args: Sequence[Any], kwargs: dict[str, Any]) -> Any:
        recorder = self._recorder
        tracer = recorder.tracer if recorder.guarded is None else None
        if tracer and (call := tracer.collective_to_trace(func, args, kwargs, self.in_ordered_sum)):
            with recorder:
                return tracer.run(func, call, self.transfers)
        count = self.count
        result = super().run(func, args, kwargs)
        if func._opname == "recv_":
            with unwatched():
                self._tape.p2p_buffers.update(
                    memory.track(each.untyped_storage()) for each in tensors_in(args[0])
                )
        if self._recorder.guarded is not None and moves_values(func):
            self._tape.independent = False
            call = Collective(func, args, kwargs)
            if call.pattern != "pair":  # so that no taped call can race with it
                with unwatched():
                    wait_for(call, result)
            # What it only receives may be anything that the sender has.
            sources = [self._tape.origin(each.untyped_storage()) for each in call.sent]
            for tensor in tensors_in(result) if call.fills_result else call.received:
                unknown = [Origin.UNVERIFIED] * (not sources and tensor.is_floating_point())
                self._tape.forget(tensor.untyped_storage(), sources + unknown)
        # A message in flight changes memory at a moment that the tape cannot tell.
        if self.count > count and self._done[-1].views and self._done[-1].pattern != "pair":
            self._wait_and_complete(self._done[-1])
        return result

    def finish(self) -> None:
        super().finish()
        while self._recorder.read_by_numpy:
            tensor = self._recorder.read_by_numpy.pop()
            if self._tape.find(tensor.untyped_storage()):
                self._recorder.read_by_host(tensor)

    def _leaving(self, call: Collective) -> None:
        if call.pattern in ("reduce", "scatter", "other"):
            self._tape.note_gap(f"a collective reduces in a way ({call.reduction}) that is hidden")
        elif call.pattern == "pair":  # Waiting for it at once could deadlock.
            self._tape.note_gap("a peer cannot follow point-to-point messages, as in a pipeline")
        super()._leaving(call)
        for tensor, claimed in zip(call.sent, call.gave[1:], strict=True):
            self._tape.claim(tensor, claimed)
        with unwatched():
            for view in map(View, call.received):  # so that a first sight of it is not in flight
                self._tape.place(view, None)

    def _arrived(self, call: Collective) -> None:
        for tensor, claimed in zip(call.received, call.got, strict=True):
            self._tape.received(View(tensor), claimed)
        super()._arrived(call)

    def _of(self, tensors: Sequence[Tensor]) -> list[Fingerprint]:
        taken = super()._of(tensors)
        for tensor, claimed in zip(tensors, taken, strict=True):
            self._tape.claim(tensor, claimed)
        return taken


def _recorder() -> Recorder | None:
    """The one on this thread, unless it is paused."""
    checker = compiled.active_checker()
    return checker if isinstance(checker, Recorder) and not checker._paused else None


@functools.cache
def _watch_host_reads() -> None:
    """Follows what reaches a tensor's memory without an operator."""
    tolist, numpy, resize = Tensor.tolist, Tensor.numpy, torch.UntypedStorage.resize_

    def watched_tolist(tensor: Tensor) -> Any:
        values = tolist(tensor)
        if _is_watched(tensor) and (recorder := _recorder()):
            recorder.read_by_host(tensor)
        return values

    def watched_numpy(tensor: Tensor, **options: Any) -> Any:
        if _is_watched(tensor) and (recorder := _recorder()):
            recorder.read_by_host(tensor)
            recorder.read_by_numpy += [tensor] * recorder.follows_values
            memory.exposed_storages.add(tensor.untyped_storage())
        return numpy(tensor, **options)

    def watched_resize(storage: torch.UntypedStorage, size_bytes: int) -> Any:
        """FSDP2 frees and reallocates its gathered weights this way."""
        old_bytes, result = storage.nbytes(), resize(storage, size_bytes)
        if old_bytes != size_bytes:
            vars(storage).pop("mirrored", None)
        if size_bytes and not old_bytes and (recorder := _recorder()) and recorder.follows_values:
            with unwatched():
                recorder.zeroed(bytes_of(storage, 0, size_bytes).zero_())
        return result

    Tensor.tolist, Tensor.numpy = watched_tolist, watched_numpy  # type: ignore[method-assign, assignment]
    torch.UntypedStorage.resize_ = watched_resize  # type: ignore[method-assign, assignment]


def _is_watched(tensor: Tensor) -> bool:
    hidden = torch._C._dispatch_tls_is_dispatch_key_excluded(torch._C.DispatchKey.Python)
    return type(tensor) in (Tensor, torch.nn.Parameter) and calls.is_plain(tensor) and not hidden
