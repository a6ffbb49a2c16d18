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
import json
import weakref
from collections.abc import Iterable, Iterator, Sequence
from dataclasses import dataclass, field
from enum import Enum
from typing import Any

import torch
from torch import Tensor

from replayaudit.digest import draw
from replayaudit.torch.check import calls, memory, products
from replayaudit.torch.check.calls import OVERWRITE, READ
from replayaudit.torch.check.evidence import encode
from replayaudit.torch.check.execution import Execution
from replayaudit.torch.check.fingerprint import (
    Fingerprint,
    bytes_of,
    fingerprint,
    host_array,
    host_bytes,
    resolve,
    unwatched,
)
from replayaudit.torch.check.log import Entry
from replayaudit.torch.check.memory import MemoryTracker, View
from replayaudit.torch.peer.buffers import Buffers

#: Smaller blobs travel with the tape, since asking for each would take longer than sending it.
MAX_INLINE_BYTES = 256 << 10

#: Where the peer has a tensor: the number of its storage, and that of its layout in the section.
Place = tuple[int, int]

_TENSOR: dict[str, list[int]] = {"tensor": []}
#: Operators whose result is a copy of their last tensor.
_COPIES = {"aten.copy_.default", "aten.clone.default", "aten._to_copy.default"}
_STATE_FROM_OUTSIDE = (
    "the weights or the optimizer's state were written with values that were computed outside the "
    "audited function and the update, as `load_state_dict` does"
)


class Origin(Enum):
    DATA = "nothing that the model computed went into it"
    VERIFIED = "calls on the tape made it"
    UNVERIFIED = "it descends from those, but by way of evaluation or of a step that was wrong"


class Mirrored:
    """Marks a storage that the peer has a copy of. It is an attribute of that storage."""

    def __init__(self, number: int, storage: torch.UntypedStorage, freed: list[int]) -> None:
        self.number, self.size = number, storage.nbytes()
        #: Its tape's list of storages that the peer may drop. None once it is on that list.
        self.freed: list[int] | None = freed
        self.tracked: memory.TrackedStorage | None = None
        #: The last section of the tape that wrote it. -1 if none did, since it holds a batch.
        self.changed_in = -1
        self.was_batch = False
        #: It holds weights or optimizer state.
        self.is_state = False
        #: It is an outsider or a copy of one, and no other result has replaced its values.
        self.foreign = False
        #: It is an outsider that the peer has had before, or that came out of an evaluation.
        self.sent_again = False
        #: It was allocated, and no call has used it, so the peer has not been told of it yet.
        self.blank = False
        #: A blank one holds what `torch.empty` leaves for this type, or zeros.
        self.filled_as: torch.dtype | None = None
        #: The stretches of an outsider's bytes that no call has read or overwritten.
        self.unvouched: list[tuple[int, int]] = []

    def drop(self) -> None:
        if self.freed is not None:
            self.freed.append(self.number)
            self.freed = None

    __del__ = drop


@dataclass(slots=True)
class Section:
    """The part of the tape for one phase of a step: its gradient, or its update."""

    number: int
    events: list[tuple[Any, ...]] = field(default_factory=list)
    entries: list[Entry] = field(default_factory=list)
    #: Copies of the values that the peer cannot compute, and their fingerprints.
    blobs: list[Tensor] = field(default_factory=list)
    blob_fingerprints: list[Fingerprint] = field(default_factory=list)
    #: The places in `blobs` of the outsiders that may vouch for another chip's.
    own_outsiders: list[int] = field(default_factory=list)
    #: The fingerprints that this chip has claimed for messages, and for its state.
    claims: list[Fingerprint] = field(default_factory=list)
    #: A step repeats few layouts and call signatures, so each is spelt out once and then numbered.
    layouts: dict[object, int] = field(default_factory=dict)
    signatures: dict[int, int] = field(default_factory=dict)
    #: Why some of its work cannot be verified, or "".
    gap: str = ""

    def encoded(self) -> bytes:
        """One line of JSON, and then the small blobs. It waits for the device."""
        waiting = (each for entry in self.entries for each in entry.waiting())
        resolve(self.blob_fingerprints, self.claims, *waiting)
        whole = {
            "events": self.events,
            "calls": [(entry.work, entry.result()) for entry in self.entries],
            "blobs": self.blob_fingerprints,
            "sizes": [each.nbytes for each in self.blobs],
            "claims": self.claims,
        }
        text = json.dumps(whole, default=encode, separators=(",", ":"), check_circular=False)
        small = (host_array(each) for each in self.blobs if each.nbytes <= MAX_INLINE_BYTES)
        return b"".join([text.encode(), b"\n", *small])


class Tape:
    """Events are tuples that begin with the name of the `Mirror` method that plays them."""

    def __init__(self) -> None:
        self.section = Section(0)
        self.live = weakref.WeakValueDictionary[int, Mirrored]()
        self.memory = _LastingTracker(self.live)
        self.buffers = Buffers()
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
        if known and known.size == storage.nbytes() and known.freed is self._freed:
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
                known.drop()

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
            known.blank, known.filled_as = True, dtype

    def give_state(self, tensors: Sequence[Tensor]) -> None:
        """The peer keeps these whatever becomes of the step that is under way."""
        self.give(tensors, whole=True)
        for known in filter(None, (self.find(each.untyped_storage()) for each in tensors)):
            known.changed_in = 0

    def require_own_state(self, tensors: Iterable[Tensor]) -> None:
        """Notes a gap if the training state was replaced from outside.

        Even if every rank has loaded the same bytes, no peer has verified where they come from.
        """
        for storage in (each.untyped_storage() for each in tensors):
            if (known := self.find(storage)) and not known.foreign:
                known.is_state = True
            elif storage.nbytes():
                self.note_gap(_STATE_FROM_OUTSIDE)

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

    def received(self, view: View, claimed: Fingerprint) -> None:
        """Sends what a collective has written. `claimed` is the fingerprint of its elements."""
        if view.stop > view.start:
            with unwatched(), self._opened(view):
                known = self._known(view, overwritten=True)
                if not view.dense:
                    self.note_gap("a collective wrote to a tensor that is not contiguous")
                _overwrite(known, view)
                known.changed_in, known.foreign = self.section.number, False
                in_order = claimed if view.tensor.is_contiguous() else None
                self._send(view, known, view.start, view.stop, track=False, taken=in_order)
        self.claim(view.tensor, claimed)

    def claim(self, tensor: Tensor, claimed: Fingerprint, event: str = "claim") -> None:
        """Has the peer take the fingerprint of its own copy of a tensor."""
        self.section.claims.append(claimed)
        self._add(
            event,
            self.place(View(tensor), "a collective or the script"),
            len(self.section.claims) - 1,
        )

    def place(self, view: View, reader: str | None, overwritten: bool = False) -> Place:
        """Where the peer has a tensor. `reader` says what is about to read it, if anything is."""
        tensor, number = view.tensor, 0
        if view.storage.nbytes():
            known = self._known(view, overwritten)
            number = known.number
            unvouched = known.unvouched if reader else None
            if unvouched and any(a < view.stop and view.start < b for a, b in unvouched):
                known.unvouched, known.changed_in = [], self.section.number
                kind = f"{tensor.dtype} tensor of shape {list(tensor.shape)}".removeprefix("torch.")
                self._add("vouch", number, known.sent_again, f"{reader} read a {kind}")
        layouts, offset = self.section.layouts, tensor.storage_offset()
        if (key := (view.form, offset, tensor.is_cpu)) not in layouts:
            layouts[key] = len(layouts)
            self._add("layout", tensor.device, tensor.dtype, offset, tensor.shape, tensor.stride())
        return number, layouts[key]

    def called(self, execution: Execution, places: list[Place]) -> None:
        """Puts a call on the tape. `places` are those of its tensors, from before it ran."""
        call, before, after = execution.call, execution.random_state, execution.state_after
        section, operator, made = self.section, call.operator, []
        source = self.find(call.views[-1].storage) if operator.name in _COPIES else None
        foreign = bool(source and source.foreign)
        for view, role, (number, _) in zip(call.views, call.roles, places, strict=True):
            if role != READ and not (target := self.find(view.storage)) and number:
                section.events.append(("make_resizable", number))  # The call has enlarged it.
            if role == OVERWRITE and target:
                _overwrite(target, view)
                target.foreign &= target.is_state
        for storage in (view.storage for view in execution.made):
            known = self.find(storage) or self._mark(storage)
            known.changed_in = section.number
            known.foreign |= foreign
            made.append(known.number)
        product = None
        if operator.product and products.is_exact(operator.func, call.args):
            result = execution.made[0].tensor
            with unwatched(), memory.reading_by_pointer([result]):
                # It needs no fingerprint, since the peer checks it against its operands.
                product = self._blob(self.buffers.copy_of(result), 0)
        signatures, signature = section.signatures, execution.entry.signature
        if signature not in signatures:
            signatures[signature] = len(signatures)
            args, kwargs = call.with_tensors([_TENSOR] * len(places))  # type: ignore[list-item]
            kwargs.pop("generator", None)
            arguments = args, list(kwargs.items()), torch.is_grad_enabled()
            # `_add` could free a storage that the call has enlarged, before the call is played.
            section.events.append(("signature", operator.name, operator.source, *arguments))
        drawn = None
        if before is not None and after is not None:
            numbers = number_of(before), number_of(after)
            drawn = self._blob(before, fingerprint(before)), numbers[0] != numbers[1], numbers[1]
            self._follow_generator(call.generator(), *numbers)
        self._add("call", len(section.entries), signatures[signature], places, made, drawn, product)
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
        if known and not known.blank:
            return known
        if overwritten and view.dense and view.stop - view.start == view.storage.nbytes():
            return self._mark_and_reserve(view)
        # What a wrong step has left behind may be wrong on every rank alike.
        again = self.origin(view.storage) is Origin.UNVERIFIED
        own = self.independent and self.origin(view.storage) is Origin.DATA
        was_tracked = self.memory.is_tracked(view)
        with unwatched(), self._opened(view):
            # C++ code fills small tensors through a pointer, as DDP does with its buckets' layout.
            by_host = bool(known and view.tracked.exposed)
            if known and not by_host:
                known.blank, known.changed_in = False, self.section.number
                device = view.storage.device
                self._add("allocate", known.number, known.size, device, known.filled_as)
                return known
            known = self._mark_and_reserve(view)
            known.unvouched, known.sent_again, known.foreign = [(0, known.size)], again, True
            self._send(view, known, 0, known.size, track=not was_tracked or by_host)
            if own or by_host:
                self.section.own_outsiders.append(len(self.section.blobs) - 1)
        return known

    def _send(
        self,
        view: View,
        known: Mirrored,
        start: int,
        stop: int,
        track: bool,
        taken: Fingerprint | None = None,
    ) -> None:
        """Sends some bytes of an open view's storage, whose fingerprint may have been `taken`.

        With `track`, a later change in them will show.
        """
        raw = bytes_of(view.storage, start, stop)
        if track:
            sent = View(raw)
            self.memory.open(sent)
            self.memory.scan(sent)
        copy = self.buffers.copy_of(raw)
        blob = self._blob(copy, fingerprint(copy) if taken is None else taken)
        self._add("write", known.number, start, blob)

    def _blob(self, values: Tensor, taken: Fingerprint) -> int:
        self.section.blobs.append(values)
        self.section.blob_fingerprints.append(taken)
        return len(self.section.blobs) - 1

    def _mark_and_reserve(self, view: View) -> Mirrored:
        known = self._mark(view.storage)
        self._add("room", known.number, known.size, view.storage.device, memory.skew_of(view))
        return known

    def _mark(self, storage: Any) -> Mirrored:
        self._count += 1
        known = self.live[self._count] = Mirrored(self._count, storage, self._freed)
        known.changed_in, known.tracked = self.section.number, memory.track(storage)
        vars(storage)["mirrored"] = known
        return known

    def _add(self, *event: Any) -> None:
        self.section.events.append(event)
        if self._freed:
            self.section.events.append(("free", [self._freed.pop() for _ in self._freed[:]]))

    @contextlib.contextmanager
    def _opened(self, view: View) -> Iterator[None]:
        self.memory.open(view)
        yield
        self.memory.close(view)


class _LastingTracker(MemoryTracker):
    """Keeps a storage tracked for as long as the peer has a copy of it.

    The audited chip then notices a change in its own memory before the peer does.
    """

    def __init__(self, live: weakref.WeakValueDictionary[int, Mirrored]) -> None:
        super().__init__()
        self._live = live

    def begin_period(self, kept: Iterable[Tensor] = ()) -> None:
        super().begin_period(kept)
        for known in list(self._live.values()):
            if known.tracked and known.changed_in >= 0 and known.tracked.period == self._period - 1:
                known.tracked.period, known.tracked.read_first = self._period, None


def number_of(random_state: Tensor) -> int:
    return draw(host_bytes(random_state).tobytes())


def _overwrite(known: Mirrored, view: View) -> None:
    if view.dense and known.unvouched:
        before = ((a, min(b, view.start)) for a, b in known.unvouched)
        after = ((max(a, view.stop), b) for a, b in known.unvouched)
        known.unvouched = [(a, b) for a, b in (*before, *after) if a < b]
