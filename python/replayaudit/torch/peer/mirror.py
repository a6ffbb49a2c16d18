"""The peer's side: it plays another chip's tape on its own copies of that chip's tensors."""

import json
from collections.abc import Callable, Iterator, Mapping
from dataclasses import dataclass
from typing import Any, NamedTuple

import torch
from torch import Tensor

from replayaudit.digest import draw
from replayaudit.job import Array
from replayaudit.torch.check import calls, compiled, memory, products
from replayaudit.torch.check.calls import CHECK_TENSOR, Call, Operator
from replayaudit.torch.check.checker import MAX_EVIDENCE_BYTES
from replayaudit.torch.check.evidence import decode, operator_named
from replayaudit.torch.check.execution import Execution
from replayaudit.torch.check.fingerprint import (
    Fingerprint,
    blank,
    bytes_of,
    fingerprint,
    host_array,
    recall,
    resolve,
    unwatched,
)
from replayaudit.torch.check.log import RecordedCall
from replayaudit.torch.check.memory import MemoryTracker, View
from replayaudit.torch.peer.buffers import Buffers
from replayaudit.torch.peer.tape import MAX_INLINE_BYTES, Section, number_of

#: The fingerprints of whole storages that are known to be right; the oldest are dropped.
MAX_VOUCHED = 1 << 16

_TENSOR: Any = object()
_CRASHES = RuntimeError, IndexError, AttributeError, KeyError, TypeError, ValueError


class _Lost(Exception):
    """The two chips differ, and no call shows which of them is wrong."""


@dataclass(slots=True)
class Difference:
    """The first call for which the two chips have different results."""

    #: With this chip's result, and the inputs that both chips had fingerprinted.
    recorded: RecordedCall
    claimed: int
    execution: Execution


class _Signature(NamedTuple):
    """A call without its tensors, for which `_TENSOR` stands in."""

    operator: Operator
    args: list[Any]
    kwargs: dict[str, Any]
    grad_mode: bool


class _OwnMemory(MemoryTracker):
    """The peer's copies. No script can reach them, so they are never closed against writes."""

    def __init__(self, buffers: Buffers) -> None:
        super().__init__()
        self.allocate = buffers.allocate

    def scan(self, view: View) -> tuple[Fingerprint, Fingerprint]:
        """Reads an input again only if there are spare copies, which can prove and undo a change.

        Otherwise a change could only stop the job, and it still does that if it alters a result.
        """
        known = 0 if self.sparing else recall(view.tracked.table, view.first, view.last)
        return (known, known) if known else super().scan(view)

    def written(self, view: View) -> Fingerprint:
        view.tracked.blank = False
        return super().scan(view)[1]


class Mirror:
    """Each event of a tape is played by the method of that name, such as `_call` or `_write`."""

    def __init__(
        self,
        device: torch.device,
        buffers: Buffers,
        proven: set[str],
        has_usual_kernels: Callable[[], bool],
    ) -> None:
        self.memory, self._has_usual_kernels = _OwnMemory(buffers), has_usual_kernels
        self._proven, self._on_device = proven, device.type != "cpu"
        self._storages: dict[int, torch.UntypedStorage] = {}
        self._imported: dict[int, int] = {}  # each storage's first blob, by its fingerprint
        self._vouched: dict[int, int] = {}  # by fingerprint: the last step that it counts in
        self.load(Section(0).encoded(), lambda *_: None, {}, [], 0)

    def load(
        self,
        tape: bytes,
        fetch: Callable[[int, Array, bool], None],
        own_blobs: Mapping[int, Tensor],
        own_outsiders: list[int],
        step: int,
    ) -> None:
        """Takes the next section. `fetch` fills an array with a blob, authenticated or not.

        Values that this chip has too are not fetched.
        """
        start = tape.index(b"\n") + 1
        self._tape, self._fetch, self._own_blobs = json.loads(tape[:start]), fetch, own_blobs
        self._inline: dict[int, memoryview] = {}
        for index, size_bytes in enumerate(self._tape["sizes"]):
            if size_bytes <= MAX_INLINE_BYTES:
                self._inline[index] = memoryview(tape)[start : start + size_bytes]
                start += size_bytes
        self._layouts: list[tuple[Tensor, list[Any]]] = []
        self._signatures: list[_Signature] = []
        self._next, self._results, self._step = 0, list[int](), step
        for each in own_outsiders:
            self.note_vouched(each, step)
        #: Where it has stopped until witnesses say which chip is right.
        self.difference: Difference | None = None
        #: Why it cannot go on with this section, or "".
        self.lost = ""
        #: Once it has taken over a wrong update: the calls that it alone has got right so far, and
        #: the storages that the audited chip has wrong at the end.
        self.redone: list[RecordedCall] | None = None
        self.wrong: dict[int, Tensor] = {}
        #: Whether the tensors that the section holds are ones that last, and so may come again.
        self.vouches = False
        #: What it had to take on the audited chip's word, or "".
        self.gap = ""

    @property
    def token(self) -> int:
        """A hash of the results that it got itself.

        It matches the audited chip's only if all agreed.
        """
        failed = self.lost or self.difference or self.redone is not None
        return 0 if failed else draw(hash(tuple(self._results)))

    def play(self) -> None:
        """Goes on to the end of the section, or to the first difference."""
        events = self._tape["events"]
        try:
            with torch._C._DisableAutocast(), torch.no_grad():
                while self._next < len(events) and not (self.difference or self.lost):
                    name, *arguments = events[self._next]
                    getattr(self, "_" + name)(*arguments)
                    self._next += 1
        except _Lost as error:
            self.give_up(str(error))
        except _CRASHES as error:
            self.give_up(f"its peer could not redo a call: {error!r}")

    def correct(self, outputs: bytes) -> None:
        """This chip was the wrong one. It takes a witness's outputs, so that it can go on."""
        assert self.difference
        execution, claimed = self.difference.execution, self.difference.claimed
        memory.restore_spares([view.tensor for view in execution.call.views])
        execution.entry.found = execution.entry.as_written
        with unwatched():
            execution.replace_outputs(outputs)
        if execution.made and execution.entry.result() != claimed:
            self.give_up("its peer erred, and could not be put right")
        else:
            self._results.append(claimed)
            self._keep_spares(execution.made)
            self.difference = None

    def take_over(self) -> None:
        """Witnesses have confirmed this chip's result.

        It finishes the update from its own values.
        """
        assert self.difference
        self.redone = []
        self._note_redone(self.difference.recorded, self.difference.execution)
        self.difference = None

    def give_up(self, why: str) -> None:
        self.lost, self.difference = why, None
        for name, *arguments in self._tape["events"][self._next :]:
            if name == "free":
                self._free(*arguments)

    def _clear(self) -> None:
        self._free(list(self._storages))

    def _free(self, numbers: list[int]) -> None:
        for number in numbers:
            self._storages.pop(number, None)
            self._imported.pop(number, None)

    def _layout(self, device: Any, dtype: Any, *layout: Any) -> None:
        with unwatched():
            empty = torch.empty(0, dtype=decode(dtype), device=decode(device))
        self._layouts.append((empty, list(layout)))

    def _signature(self, name: str, source: Any, args: Any, kwargs: Any, grad_mode: bool) -> None:
        operator = compiled.kernel_named(name, source) if source else operator_named(name)
        args, kwargs = decode([args, kwargs], lambda: _TENSOR)
        self._signatures.append(_Signature(operator, args, dict(kwargs), grad_mode))

    def _room(self, number: int, size_bytes: int, device: Any, skew_bytes: int) -> None:
        self._storages[number] = self.memory.allocate(size_bytes, skew_bytes, decode(device))

    def _allocate(self, number: int, size_bytes: int, device: Any, dtype: Any) -> None:
        """It holds what `torch.empty` leaves for `dtype`, or zeros if there is none."""
        self._room(number, size_bytes, device, 0)
        with unwatched():
            raw = bytes_of(self._storages[number], 0, size_bytes)
            if kind := decode(dtype):
                raw.view(kind).copy_(torch.empty((), dtype=kind, device=raw.device))
            else:
                raw.zero_()

    def _make_resizable(self, number: int) -> None:
        with unwatched():
            self._storages[number] = self._storages[number].clone()

    def _write(self, number: int, start: int, blob: int) -> None:
        """Takes bytes from the audited chip, or from this chip's own job if that has the same."""
        size_bytes, claimed = self._tape["sizes"][blob], self._tape["blobs"][blob]
        with unwatched():
            view = View(bytes_of(self._storages[number], start, start + size_bytes))
            self.memory.open(view)
            own = self._own_blobs.get(claimed)
            if fits := own is not None and own.shape == view.tensor.shape:
                view.tensor.copy_(own)
            if not (fits and self._written(view) == claimed):
                self._read_blob(blob, view.tensor)
                if self._written(view) != claimed:
                    raise _Lost("a value changed on its way to its peer")
        self._keep_spares([view])
        self._imported.setdefault(number, claimed)

    def _written(self, view: View) -> Fingerprint:
        of_blocks = self.memory.written(view)
        taken = [of_blocks if view.whole else view.fingerprint()]
        resolve(taken)
        return taken[0]

    def _vouch(self, number: int, again: bool, use: str) -> None:
        """Decides whether to trust an outsider: a tensor that no call on the tape made.

        It is trusted if this chip's own job has made the same bytes, or if this chip has just
        verified them. Bytes that were verified earlier count only for a tensor that is sent
        `again`, or a stale value would pass.
        """
        if self._vouched.get(self._imported[number], -1) < (0 if again else self._step):
            self.gap = self.gap or (
                f"{use} that was computed outside the audited function and the update, and that "
                "differs from rank to rank. Compute it there, or pass it as an argument"
            )

    def _held(self, place: Any, index: int) -> None:
        if self.redone is None:  # or the audited chip is about to take this chip's values
            self._claim(place, index)

    def _claim(self, place: Any, index: int) -> None:
        with unwatched():
            view, known = View(self._tensor(*place)), 0
            if view.whole and view.tensor.is_contiguous():
                self.memory.open(view)
                known = recall(view.tracked.table, view.first, view.last)
            taken = [known or fingerprint(view.tensor)]
        resolve(taken)
        if taken != [self._tape["claims"][index]]:
            raise _Lost("it and its peer have different copies of a message")

    def _call(
        self,
        index: int,
        signature: int,
        places: list[list[int]],
        made: list[int],
        drawn: tuple[int, bool, int] | None,
        product: int | None,
    ) -> None:
        """`drawn` is for a call that may draw random numbers: the blob with the state before it,
        whether it drew any, and the number of the state after it."""
        operator, args, kwargs, grad_mode = self._signatures[signature]
        torch._C._set_grad_enabled(grad_mode)
        with unwatched():
            tensors = [self._tensor(*place) for place in places]
            each = iter(tensors)
            args, kwargs = _filled(args, each), {k: _filled(v, each) for k, v in kwargs.items()}
            call, state = Call(operator, args, kwargs), None
            if drawn:
                state = torch.empty(self._tape["sizes"][drawn[0]], dtype=torch.uint8, device="cpu")
                self._read_blob(drawn[0], state)
            execution = Execution(call, self.memory, state)
            if operator.roles:  # What it overwrites is copied, as witnesses may need its inputs.
                execution.prepare(shadowed=False, as_evidence=True)
        if product is not None:
            result = self._take_product(call, product)
        elif state is not None:
            result, execution.drawn_to = calls.run_from(state, call, args, kwargs)
        else:
            result = operator.run(*args, **kwargs)
        with unwatched():
            execution.fingerprint_outputs(result, call.outputs(result, tensors))
            execution.check_inputs()
            if self._on_device:
                resolve(*execution.entry.waiting())
            for number, view in zip(made, execution.made, strict=True):
                self._storages[number] = view.storage
            work, claimed = self._tape["calls"][index]
            self._compare(execution, work, claimed, drawn)

    def _compare(
        self, execution: Execution, work: int, claimed: int, drawn: tuple[int, bool, int] | None
    ) -> None:
        """Holds a call that this chip has redone against the audited chip's account of it."""
        entry, operator = execution.entry, execution.call.operator
        same_work = entry.work == work
        if not same_work and self.redone is None:
            raise _Lost(f"it and its peer had different inputs for {operator.name}")
        if same_work and entry.result() == claimed and entry.sound:
            if drawn and number_of(execution.drawn_to) != drawn[2]:  # type: ignore[arg-type]
                raise _Lost("it and its peer reached different random states")
            self._agreed(execution)
            return
        if drawn and not drawn[1]:  # It drew nothing, so no thread can have raced with it.
            execution.state_after = execution.random_state
        if not (evidence := execution.evidence(self._has_usual_kernels())):
            raise _Lost(f"its peer lost an input of {operator.name}")
        recorded = RecordedCall(operator, entry.work, entry.result(), evidence)
        if self.redone is None:
            self.difference = Difference(recorded, claimed, execution)
        else:
            self._note_redone(recorded, execution)

    def _note_redone(self, recorded: RecordedCall, execution: Execution) -> None:
        assert self.redone is not None
        self.redone.append(recorded)
        self._keep_spares(execution.made)
        size_bytes = sum(each.evidence.size_bytes for each in self.redone if each.evidence)
        if not execution.entry.sound or size_bytes > MAX_EVIDENCE_BYTES:
            self.give_up("its peer could not redo the update")
        elif execution.call.operator is CHECK_TENSOR:
            storage = execution.call.views[0].storage
            number = next(n for n, each in self._storages.items() if each is storage)
            with unwatched():
                self.wrong[number] = bytes_of(storage, 0, storage.nbytes())
        elif not execution.made:
            self.give_up("the script has read a wrong number")

    def _agreed(self, execution: Execution) -> None:
        call, entry = execution.call, execution.entry
        self._results.append(entry.result())
        self._proven.add(call.operator.name)
        if self.vouches and call.operator is CHECK_TENSOR and call.views[0].whole:
            self.note_vouched(int(entry.found[0]), self._step + 1)
        self._keep_spares(execution.made)

    def _keep_spares(self, views: list[View]) -> None:
        if self.memory.sparing:
            with unwatched():
                for view in views:
                    self.memory.keep_spare(view)

    def _take_product(self, call: Call, blob: int) -> Any:
        """If the audited chip's result fails the check, this chip multiplies for itself."""
        a, b = call.args
        with unwatched():
            result = call.kwargs.get("out")
            if result is None:
                storage = self.memory.allocate(4 * len(a) * b.shape[1], 0, a.device)
                result = a.new_empty(0, dtype=torch.int32).set_(storage).view(len(a), b.shape[1])
            # The check has a secret key, so a product needs no other protection from a forger.
            self._read_blob(blob, result, signed=False)
        if products.check_only(call.operator.func, call.args, call.kwargs, result):
            return result
        return call.operator.run(*call.args, **call.kwargs)

    def _tensor(self, number: int, layout: int) -> Tensor:
        """Call it `unwatched`. The number 0 stands for a storage without bytes."""
        empty, sizes = self._layouts[layout]
        tensor = empty.new_empty(0)
        return tensor.set_(self._storages[number] if number else tensor.untyped_storage(), *sizes)

    def _read_blob(self, index: int, into: Tensor, signed: bool = True) -> None:
        """Call it `unwatched`, on an open view."""
        direct = into.is_cpu and into.is_contiguous()
        on_host = into if direct else blank(into.shape, into.dtype, torch.device("cpu"))
        if index in self._inline:
            host_array(on_host)[:] = self._inline[index]
        else:
            self._fetch(index, host_array(on_host), signed)
        if not direct:
            into.copy_(on_host)

    def note_vouched(self, whole: int, until_step: int) -> None:
        """Notes that a storage with this fingerprint is right, wherever it comes from."""
        self._vouched[whole] = max(until_step, self._vouched.pop(whole, 0))
        if len(self._vouched) > MAX_VOUCHED:
            del self._vouched[next(iter(self._vouched))]


def _filled(value: Any, tensors: Iterator[Tensor]) -> Any:
    """An argument of a `_Signature`, with the next tensors in their places."""
    if value is _TENSOR:
        return next(tensors)
    return [_filled(item, tensors) for item in value] if type(value) is list else value
