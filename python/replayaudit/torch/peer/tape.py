"""The audited chip's side: it writes down every call that it makes, for its peer to redo.

The peer keeps its own copy of each storage, and a call on the tape only names storages. So values
reach the peer in just four ways, and it takes none of the last three on this chip's word:

    given       the batch, small constants written in the script, and the state at the start
    products    the result of an integer product, which it holds to a checksum
    messages    what a collective delivered, which must match what the sender's peer computed
    outsiders   tensors that no call on the tape made; see `Mirror._vouch`

Anything that changes a value and is not on the tape makes the two chips differ. So an incomplete
tape can stop a job, but can never get a wrong value certified.
"""

import contextlib
import functools
import json
import weakref
from collections.abc import Iterable, Iterator, Sequence
from dataclasses import dataclass, field
from enum import Enum
from typing import Any

import torch
from torch import Tensor

from replayaudit.digest import draw
from replayaudit.torch.check import calls, compiled, memory, products
from replayaudit.torch.check.calls import OVERWRITE, Call, Kind
from replayaudit.torch.check.checker import Checker, Plan
from replayaudit.torch.check.collectives import Collective, Exchanges, moves_values, wait_for
from replayaudit.torch.check.evidence import encode
from replayaudit.torch.check.execution import Execution
from replayaudit.torch.check.fingerprint import (
    Fingerprint,
    bytes_of,
    fingerprint,
    host_bytes,
    resolve,
    tensors_in,
    unwatched,
)
from replayaudit.torch.check.levels import NO_CHECKS
from replayaudit.torch.check.log import Entry, Log
from replayaudit.torch.check.memory import MemoryTracker, View
from replayaudit.torch.peer.relays import Tracer

#: `torch.tensor(...)` up to this size counts as a constant of the script, like a plain number.
MAX_LITERAL_BYTES = 512

_LIFT = torch.ops.aten.lift_fresh.default


class Origin(Enum):
    DATA = "nothing that the model computed went into it"
    VERIFIED = "calls on the tape made it"
    UNVERIFIED = "it descends from those, but by way of evaluation or of a step that was wrong"


class Mirrored:
    """Marks a storage that the peer has a copy of. It is an attribute of that storage."""

    def __init__(self, number: int, storage: torch.UntypedStorage, freed: list[int]) -> None:
        self.number, self.size, self.freed = number, storage.nbytes(), freed
        self.tracked: memory.TrackedStorage | None = None
        #: The last section of the tape that wrote it. -1 if none did, since it holds a batch.
        self.changed_in = -1
        self.was_batch = False
        #: It is an outsider that the peer has had before, or that came out of an evaluation.
        self.sent_again = False
        #: It was allocated, and no call has used it.
        self.blank = False
        #: The stretches of an outsider's bytes that no call has read or overwritten.
        self.unvouched: list[tuple[int, int]] = []

    def __del__(self) -> None:
        self.freed.append(self.number)


@dataclass(slots=True)
class Section:
    """The tape of one half of a step."""

    number: int
    events: list[list[Any]] = field(default_factory=list)
    entries: list[Entry] = field(default_factory=list)
    #: Copies of the values that the peer cannot compute, and their fingerprints.
    blobs: list[Tensor] = field(default_factory=list)
    blob_fingerprints: list[Fingerprint] = field(default_factory=list)
    #: The places in `blobs` of the outsiders that may vouch for another chip's.
    own_outsiders: list[int] = field(default_factory=list)
    #: The fingerprints that this chip has claimed for messages, and for its state.
    claims: list[Fingerprint] = field(default_factory=list)
    kernels: dict[str, Any] = field(default_factory=dict)
    #: Why some of its work cannot be verified, or "".
    gap: str = ""

    def encoded(self) -> bytes:
        """It waits for the device."""
        waiting = (each for entry in self.entries for each in entry.waiting())
        resolve(self.blob_fingerprints, self.claims, *waiting)
        whole = {
            "events": self.events,
            "calls": [(entry.work, entry.result()) for entry in self.entries],
            "blobs": self.blob_fingerprints,
            "sizes": [each.nbytes for each in self.blobs],
            "claims": self.claims,
            "kernels": self.kernels,
        }
        return json.dumps(whole, default=encode, separators=(",", ":")).encode()


class Tape:
    """Events are lists that begin with the name of the `Mirror` method that plays them."""

    def __init__(self) -> None:
        self.section = Section(0)
        self.live = weakref.WeakValueDictionary[int, Mirrored]()
        self.memory = _LastingTracker(self.live)
        #: Whether what this chip computed between steps is still its own work alone.
        self.independent = True
        #: Whether the script has read a number of unverified origin.
        self.read_unverified = False
        #: By generator: the states that this step's draws may begin from.
        self.random_states: dict[int, set[int]] = {}
        #: Storages that point-to-point messages fill, at moments that nobody can tell.
        self.p2p_buffers = weakref.WeakSet[memory.TrackedStorage]()
        self._count = 0
        self._freed: list[int] = []

    def cut(self) -> Section:
        self._add("free", [])
        section, self.section = self.section, Section(self.section.number + 1)
        return section

    def find(self, storage: torch.UntypedStorage) -> Mirrored | None:
        known: Mirrored | None = vars(storage).get("mirrored")
        if known and known.size == storage.nbytes() and self.live.get(known.number) is known:
            return known
        return None

    def origin(self, storage: torch.UntypedStorage) -> Origin:
        marked = vars(storage)
        if known := self.find(storage):
            return Origin.DATA if known.changed_in < 0 else Origin.VERIFIED
        stale = marked.get("mirrored")
        return (
            Origin.UNVERIFIED
            if "mirrored" in marked and not (stale and stale.was_batch)
            else Origin.DATA
        )

    def is_computed_in_disguise(self, storage: torch.UntypedStorage) -> bool:
        """Whether it lies in the memory of another storage, which a step has computed."""
        if storage.resizable():
            return False
        return any(
            0 <= storage.data_ptr() - each.data_ptr() < each.nbytes()
            for each in list(memory.exposed_storages)
            if each is not storage and self.origin(each) is not Origin.DATA
        )

    def forget(self, storage: torch.UntypedStorage, sources: Iterable[Origin]) -> None:
        """For a storage that is written off the tape, from values of these origins."""
        if all(each is Origin.DATA for each in sources):
            vars(storage).pop("mirrored", None)
        else:
            vars(storage)["mirrored"] = None

    def forget_since(self, section: int) -> None:
        """After a wrong step, the peer's copy of anything that it wrote may be wrong or stale."""
        for number, known in list(self.live.items()):
            if known.changed_in >= section:
                del self.live[number]
                self._freed.append(number)

    def start_afresh(self) -> None:
        """Drops all that the peer has, and all that it has not yet been sent."""
        self.forget_since(-1)
        self.section = Section(self.section.number)
        self._add("clear")

    def note_gap(self, why: str) -> None:
        self.section.gap = self.section.gap or why

    def allocated(self, storage: torch.UntypedStorage, dtype: torch.dtype | None) -> None:
        """It holds what `torch.empty` leaves for `dtype`, or zeros."""
        if storage.nbytes():
            known = self._mark(storage)
            known.blank = True
            self._add("allocate", known.number, known.size, storage.device, dtype)

    def give_state(self, tensors: Sequence[Tensor]) -> None:
        """The peer keeps these whatever becomes of the step that is under way."""
        self.give(tensors, whole=True)
        for known in filter(None, (self.find(each.untyped_storage()) for each in tensors)):
            known.changed_in = 0

    def give(self, tensors: Iterable[Tensor], whole: bool) -> None:
        """Sends the job's inputs. Unless `whole`, it sends only the blocks that they touch."""
        given: dict[int, Mirrored] = {}
        with unwatched():
            for view in map(View, tensors):
                if not view.storage.nbytes():
                    continue
                with self._opened(view):
                    if id(view.storage) not in given:
                        given[id(view.storage)] = self._mark_and_reserve(view)
                    known = given[id(view.storage)]
                    known.changed_in = self.section.number if whole else -1
                    known.was_batch = not whole
                    start, stop = (0, known.size) if whole else (view.first, view.last)
                    self._send(view, known, start, stop, track=True)

    def received(self, view: View) -> None:
        """Sends what a collective has written."""
        if view.stop > view.start:
            with unwatched(), self._opened(view):
                known = self._known(view, overwritten=True)
                if not view.dense:
                    self.note_gap("a collective wrote to a tensor that is not contiguous")
                _overwrite(known, view)
                known.blank, known.changed_in = False, self.section.number
                self._send(view, known, view.start, view.stop, track=False)

    def claim(self, tensor: Tensor, claimed: Fingerprint, event: str = "claim") -> None:
        """Has the peer take the fingerprint of its own copy of a tensor."""
        self.section.claims.append(claimed)
        self._add(
            event,
            self.place(View(tensor), "a collective or the script"),
            len(self.section.claims) - 1,
        )

    def place(self, view: View, reader: str | None) -> dict[str, Any]:
        """Where the peer has a tensor. `reader` says what is about to read it, if anything is."""
        tensor, number = view.tensor, 0
        if view.storage.nbytes():
            known = self._known(view)
            number, known.blank = known.number, False
            if reader and any(a < view.stop and view.start < b for a, b in known.unvouched):
                known.unvouched, known.changed_in = [], self.section.number
                kind = f"{tensor.dtype} tensor of shape {list(tensor.shape)}".removeprefix("torch.")
                self._add("vouch", number, known.sent_again, f"{reader} read a {kind}")
        layout = tensor.storage_offset(), tensor.shape, tensor.stride()
        return {"tensor": [number, tensor.device, tensor.dtype, *layout]}

    def called(self, execution: Execution, places: list[Any]) -> None:
        call, before, after = execution.call, execution.random_state, execution.state_after
        section, operator, made = self.section, call.operator, []
        for view, role in zip(call.views, call.roles, strict=True):
            if role == OVERWRITE and (target := self.find(view.storage)):
                _overwrite(target, view)
        for storage in (view.storage for view in execution.made):
            known = self.find(storage) or self._mark(storage)
            known.changed_in = section.number
            made.append(known.number)
        product = None
        if operator.product and products.is_exact(operator.func, call.args):
            result = execution.made[0].tensor
            with unwatched(), memory.reading_by_pointer([result]):
                copy = result.clone(memory_format=torch.contiguous_format)
            product = self._blob(copy, is_product=True)
        if operator.source:
            section.kernels[operator.name] = operator.source
        args, kwargs = call.with_tensors(places)
        kwargs.pop("generator", None)
        drawn = None
        if before is not None and after is not None:
            numbers = number_of(before), number_of(after)
            drawn = self._blob(before), numbers[0] != numbers[1], numbers[1]
            self._follow_generator(call.generator(), *numbers)
        facts = operator.name, args, list(kwargs.items()), torch.is_grad_enabled()
        self._add("call", len(section.entries), *facts, drawn, product, made)
        section.entries.append(execution.entry)

    def give_random_state(self, generator: Any) -> None:
        """The random state that a micro-batch begins with is given, like its data."""
        seen = self.random_states.setdefault(generator._cdata, set())
        seen.add(number_of(calls.random_state(generator)))

    def _follow_generator(self, generator: Any, before: int, after: int) -> None:
        """A draw begins where an earlier one began or ended, or from a seed."""
        seen = self.random_states.setdefault(generator._cdata, {before})
        if before != after and before not in seen:
            seeded = torch.Generator(generator.device).manual_seed(generator.initial_seed())
            if number_of(calls.random_state(seeded)) != before:
                self.note_gap("a random generator's state changed, and not by a draw or a seed")
        seen.update((before, after))

    def _known(self, view: View, overwritten: bool = False) -> Mirrored:
        """Sends the whole storage as an outsider, unless the peer has it or will not need it."""
        known = self.find(view.storage)
        if overwritten and view.dense and view.stop - view.start == view.storage.nbytes():
            return known or self._mark_and_reserve(view)
        if known and not known.blank:
            return known
        # What a wrong step has left behind may be wrong on every rank alike.
        again = self.origin(view.storage) is Origin.UNVERIFIED
        own = self.independent and self.origin(view.storage) is Origin.DATA
        was_tracked = self.memory.is_tracked(view)
        with unwatched(), self._opened(view):
            # C++ code fills small tensors through a pointer, as DDP does with its buckets' layout.
            by_host = bool(known and view.tracked.exposed)
            if known and not by_host:
                return known
            known = self._mark_and_reserve(view)
            known.unvouched, known.sent_again = [(0, known.size)], again
            self._send(view, known, 0, known.size, track=not was_tracked or by_host)
            if own or by_host:
                self.section.own_outsiders.append(len(self.section.blobs) - 1)
        return known

    def _send(self, view: View, known: Mirrored, start: int, stop: int, track: bool) -> None:
        """The view must be open. `tracked` seals the bytes first, so that a later change shows."""
        raw = bytes_of(view.storage, start, stop)
        if track:
            sealing = View(raw)
            self.memory.open(sealing)
            self.memory.scan(sealing)
        self._add("write", known.number, start, self._blob(raw.clone()))

    def _blob(self, values: Tensor, is_product: bool = False) -> int:
        """A product needs no fingerprint, since it has a checksum."""
        self.section.blobs.append(values)
        self.section.blob_fingerprints.append(0 if is_product else fingerprint(values))
        return len(self.section.blobs) - 1

    def _mark_and_reserve(self, view: View) -> Mirrored:
        known = self._mark(view.storage)
        self._add("room", known.number, known.size, view.storage.device, memory.skew_of(view))
        return known

    def _mark(self, storage: Any) -> Mirrored:
        self._count += 1
        known = self.live[self._count] = Mirrored(self._count, storage, self._freed)
        known.changed_in, known.tracked = self.section.number, storage.replayaudit_tracking
        vars(storage)["mirrored"] = known
        return known

    def _add(self, *event: Any) -> None:
        self.section.events.append(list(event))
        if self._freed:
            self.section.events.append(["free", [self._freed.pop() for _ in self._freed[:]]])

    @contextlib.contextmanager
    def _opened(self, view: View) -> Iterator[None]:
        self.memory.open(view)
        yield
        self.memory.close(view)


class _LastingTracker(MemoryTracker):
    """A storage keeps its seal for as long as the peer has a copy, so that its chip is the first
    to notice a change."""

    def __init__(self, live: weakref.WeakValueDictionary[int, Mirrored]) -> None:
        super().__init__()
        self._live = live

    def begin_period(self, kept: Iterable[Tensor] = ()) -> None:
        super().begin_period(kept)
        for known in list(self._live.values()):
            if known.tracked and known.changed_in >= 0 and known.tracked.period == self._period - 1:
                known.tracked.period, known.tracked.read_first = self._period, None


class Recorder(Checker):
    """A checker that runs nothing twice. It seals values, and puts every call on the tape."""

    def __init__(self, device: torch.device) -> None:
        self.tape = Tape()
        super().__init__(NO_CHECKS, device)
        self.memory = self.tape.memory
        #: The audit is putting back values that should be what they were.
        self.restoring = False
        #: NumPy may read these at any time, so they are checked again as the half of a step ends.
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

    def _allocated(self, tensor: Tensor) -> Tensor:
        super()._allocated(tensor)
        if self.follows_values and calls.is_plain(tensor):
            self.tape.allocated(tensor.untyped_storage(), tensor.dtype)
        return tensor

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
        places = [
            tape.place(view, None if role == OVERWRITE or operator.shapes_only else operator.name)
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
            self._tape.received(View(tensor))
            self._tape.claim(tensor, claimed)
        super()._arrived(call)

    def _of(self, tensors: Sequence[Tensor]) -> list[Fingerprint]:
        taken = super()._of(tensors)
        for tensor, claimed in zip(tensors, taken, strict=True):
            self._tape.claim(tensor, claimed)
        return taken


def number_of(random_state: Tensor) -> int:
    return draw(host_bytes(random_state).tobytes())


def _overwrite(known: Mirrored, view: View) -> None:
    if view.dense and known.unvouched:
        before = ((a, min(b, view.start)) for a, b in known.unvouched)
        after = ((max(a, view.stop), b) for a, b in known.unvouched)
        known.unvouched = [(a, b) for a, b in (*before, *after) if a < b]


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
