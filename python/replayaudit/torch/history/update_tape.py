"""Records an update that no replica repeats, so that another chip can (tape_player.py).

A *tape* lists the update's calls, with places in numbered storages for their tensors. It has the
values of only those bytes that a call read and no earlier call made: chiefly this rank's shard of
the summed gradient. The weights and the optimizer's state go with it only now and then, since a
replayer carries its own from step to step. See journal/replaying-updates.md.

Nothing here needs to see every write. One that it misses gives the replayer other results, and
that keeps the doubt. It must only never take the chip's own work for an input.
"""

import functools
import re
import weakref
from collections.abc import Callable, Iterable, Mapping, Sequence
from dataclasses import dataclass, field
from enum import Enum, auto
from typing import Any, NamedTuple

import torch
from torch import Tensor, UntypedStorage

from replayaudit.torch import internals
from replayaudit.torch.capture.call import Call
from replayaudit.torch.history.loans import copied_to_host
from replayaudit.torch.kernels import parcel
from replayaudit.torch.kernels.fingerprint import (
    SEQUENCES,
    Fingerprint,
    address_of,
    bytes_of,
    fingerprints,
    tensors_in,
)

#: A larger tensor from outside the update, such as a batch, is not logged.
MAX_OTHER_BYTES = 1 << 12
MAX_ENTRIES = 1 << 20
_ALL = 0, 1 << 62
_FROM_PYTHON = torch.ops.aten.lift_fresh.default  # as by `torch.tensor`
_COLLECTIVES = "_c10d_functional.", "_dtensor."
_ONLY_WAITS = re.compile("wait|wrap")

Span = tuple[int, int]


class _Origin(Enum):
    """Where those of a storage's bytes come from that the tape does not have."""

    #: The step's gradient, or state that other ranks have too. They must be as they were.
    HELD = auto()
    #: The state that a replayer carries.
    OWN = auto()
    #: Other ranks, or numbers of the host's, which ranks compare.
    CHECKED = auto()
    #: Something outside the update, such as a loss. A replayer follows where that goes.
    OTHER = auto()
    #: A call that is not on the tape made them, from something that is.
    LOST = auto()


@dataclass(slots=True)
class _Room:
    """One storage."""

    storage: weakref.ref[UntypedStorage]
    origin: _Origin
    #: The bytes that a replayer has by now, in order, and the views that are known to lie in them.
    spans: list[Span] = field(default_factory=list)
    covered: set[int] = field(default_factory=set)
    views: dict[object, int] = field(default_factory=dict)
    number: int | None = None
    lasts: bool = False
    #: Whether it is in a `_Start`.
    is_kept: bool = False
    is_written: bool = False
    #: Whether it should have the flag that any writer clears (../screen/held.py), and whether that
    #: has gone without a call that the tape has.
    is_flagged: bool = True
    is_exposed: bool = False

    def gaps(self, start: int, stop: int) -> list[Span]:
        found = []
        for low, high in self.spans:
            if low < stop and start < high:
                found.append((start, low))
                start = high
        return [each for each in (*found, (start, stop)) if each[0] < each[1]]

    def add(self, start: int, stop: int) -> None:
        near = [each for each in self.spans if each[0] <= stop and start <= each[1]]
        joined = min([start, *(low for low, _ in near)]), max([stop, *(high for _, high in near)])
        self.spans = sorted({*self.spans}.difference(near) | {joined})

    def drop(self, start: int, stop: int) -> None:
        parts = (((a, min(b, start)), (max(a, stop), b)) for a, b in self.spans)
        self.spans = [each for pair in parts for each in pair if each[0] < each[1]]
        self.covered.clear()


class _Start(NamedTuple):
    """What a tape knows before its first call. The next begins with it, if the state stays put."""

    #: The name, the `id` and the address of each tensor of the state.
    key: tuple[list[str], list[int], list[int]]
    rooms: dict[int, _Room]
    storages: list[tuple[str, int]]
    views: list[tuple[Any, ...]]
    #: Each tensor's view by its name, and by its `id` what stands for it in a call.
    own: dict[str, int]
    places: dict[int, dict[str, int]]


class Tape:
    """`own` is the state that a replayer carries. `held` is all else that the update may read.

    `keep` is given the tensors whose elements go with the tape, in order, and must copy them.
    """

    def __init__(
        self,
        own: Mapping[str, Tensor],
        held: Iterable[Tensor],
        keep: Callable[[list[Tensor]], None],
        last: "Tape | None",
    ) -> None:
        self._rooms, self._places, self._keep = dict[int, _Room](), dict[int, Any](), keep
        self._storages: list[tuple[str, int]] = []
        self._views: list[tuple[Any, ...]] = []
        self._entries: list[tuple[Any, ...]] = []
        #: The fingerprints of all that it has sent.
        self.sent: list[Fingerprint] = []
        #: Copies of the small tensors from outside the update that it has read.
        self.others: list[Tensor] = []
        #: Why no replay could repeat it, or "".
        self.problem = ""
        #: Whether the optimizers have stepped. An evaluation may follow, which is left out.
        self.has_stepped = False
        #: They are kept alive, so that no other tensor gets one's `id`.
        self._tensors, self._is_as_it_began = list(own.values()), True
        start = last and last._is_as_it_began and last._start
        if not (start and start.key == _key_of(own)):
            start = self._describe(own)
        self._start: _Start = start
        self._rooms, self._places = dict(start.rooms), start.places
        self._storages, self._views = list(start.storages), list(start.views)
        for room in map(self._room, held):
            self._change(room).origin, room.lasts = _Origin.HELD, True

    def _describe(self, own: Mapping[str, Tensor]) -> _Start:
        views = {name: self._view(each) for name, each in own.items()}
        for each in own.values():
            (room := self._room(each)).add(*parcel.span_of(each))
            room.origin, room.lasts, room.is_kept = _Origin.OWN, True, True
        places = {id(each): {"tensor": views[name]} for name, each in own.items()}
        return _Start(_key_of(own), self._rooms, self._storages, self._views, views, places)

    def _change(self, room: _Room) -> _Room:
        """Call it first, unless all that changes is what the room has `covered`."""
        if room.is_kept:
            self._is_as_it_began, self._places = False, {}
        return room

    def before(self, call: Call) -> tuple[Any, ...] | None:
        """Call it just before each operator, and pass what it returns on to `after`."""
        operator, tensors = call.operator, call.tensors()
        if operator.func is _FROM_PYTHON:
            self._change(self._room(tensors[0])).origin = _Origin.CHECKED
        elif operator.name.startswith(_COLLECTIVES):  # It may hand a copy to the real one.
            self.send([] if _ONLY_WAITS.search(operator.name) else tensors, [])
        elif operator.computes or operator.allocates or operator.func is internals.item:
            others = self._but_own(tensors)
            if tensors and len(others) == len(tensors) and not self._meets(tensors):
                return None
            can_repeat = operator.func and not operator.may_draw
            can_repeat = can_repeat and all(map(internals.is_plain, others))
            inputs = self._but_own(call.inputs()) if "out" in call.kwargs else others
            if not (can_repeat and self._give(inputs)):
                return ()
            named = self._placed(list(call.kwargs.values()))
            return operator.name, self._placed(call.args), list(call.kwargs), named
        return None

    def after(self, call: Call, entry: tuple[Any, ...] | None, result: Any) -> None:
        if entry is None:
            return
        if not entry:
            self.lose(call, result)
        elif call.operator.func is internals.item:
            self._add("read", entry[1][0]["tensor"], repr(result))
        else:
            written = call.written()
            for each in self._but_own(written):
                (room := self._room(each)).is_written = True
                if room.origin is _Origin.HELD:
                    room.is_flagged = internals.is_copy_on_write(each)
                if "out" in call.kwargs:
                    self._change(room).add(*parcel.span_of(each))
            made = list(map(self._made, tensors_in(result)))
            self._add("call", *entry, made, self._placed(written))

    def lose(self, call: Call, result: Any) -> None:
        """For a call that is left out."""
        if not self._meets(call.tensors()):
            return
        made = [each for each in tensors_in(result) if each.layout is torch.strided]
        rooms = list(map(self._room, [*filter(internals.is_plain, call.written()), *made]))
        steers = call.operator.func is internals.item and not self.has_stepped
        if steers or any(each.lasts for each in rooms):
            self.problem = self.problem or f"the log cannot repeat its {call.operator.name}"
        for each in rooms:
            self._change(each).drop(*_ALL)
            each.origin = _Origin.LOST

    def send(self, sent: Sequence[Tensor], received: Sequence[Tensor]) -> None:
        """Call it just before each collective."""
        origin = _Origin.OTHER if sent or self.has_stepped else _Origin.CHECKED
        if self._meets(sent):
            origin = _Origin.LOST
            if self._give(sent):
                origin = _Origin.LOST if self.has_stepped else _Origin.CHECKED
                self.sent += fingerprints(sent)
                numbers = [self._number(each) for each in received]
                self._add("send", list(map(self._view, sent)), numbers)
            elif not self.has_stepped:
                self.problem = self.problem or "the log cannot repeat what it sent to other ranks"
        for each in received:
            (room := self._change(self._room(each))).drop(*parcel.span_of(each))
            room.origin = _Origin.CHECKED if room.lasts else origin

    def end(self, own: Mapping[str, Tensor], left: Mapping[str, Tensor]) -> dict[str, Any]:
        """All of it, for JSON. It says where a replayer has the results: all of the `own` state,
        and whatever the update has written of the other tensors that it has `left`."""
        results, self._tensors = self._start.own, []
        if not (self._is_as_it_began and self._start.key == _key_of(own)):
            if not self._give(list(own.values())):
                self.problem = self.problem or "the log cannot repeat how it made some of its state"
            results = {name: self._view(each) for name, each in own.items()}
        results = results | {n: self._view(t) for n, t in left.items() if self._has_made(t)}
        parts = self._storages, self._views, self._entries, self._start.own, results
        return dict(zip(("storages", "views", "entries", "own", "results"), parts, strict=True))

    def _has_made(self, tensor: Tensor) -> bool:
        room = self._room(tensor)
        is_new = room.spans == [_ALL]
        return (room.is_written or is_new) and not room.gaps(*parcel.span_of(tensor))

    def _meets(self, tensors: Sequence[Tensor]) -> bool:
        """Whether any of them has to do with the gradients or the state."""
        for each in tensors:
            room = each.layout is torch.strided and self._room(each)
            if room and (room.origin is not _Origin.OTHER or room.spans):
                return True
        return False

    def _give(self, tensors: Sequence[Tensor]) -> bool:
        """Logs the bytes of these that a replayer lacks, or returns False."""
        wanted = []
        for each in tensors:
            room = self._room(each)
            if room.origin is _Origin.HELD and room.is_flagged:
                room.is_exposed |= not internals.is_copy_on_write(each)
            if (view := self._view(each, room)) in room.covered:
                continue
            span = parcel.span_of(each)
            if room.gaps(*span) and not self._may_log(each, room):
                return False
            wanted.append((each, room, view, span))
        places, values = list[list[Any]](), list[Tensor]()
        for each, room, view, span in wanted:
            for start, stop in room.gaps(*span):
                room.add(start, stop)
                value = each
                if (start, stop) != span or not each.is_contiguous():
                    with internals.unwatched():
                        value = bytes_of(each.untyped_storage(), start, stop)
                if room.origin is _Origin.OTHER:
                    self._add("other", room.number, start, stop, len(self.others))
                    self.others += copied_to_host([value])
                    continue
                values.append(value)
                if places and places[-1][::2] == [room.number, start]:
                    places[-1][2] = stop
                else:
                    places.append([room.number, start, stop])
            room.covered.add(view)
        if places:
            self._keep(values)
            self._add("give", places)
        return True

    def _may_log(self, tensor: Tensor, room: _Room) -> bool:
        if room.is_exposed and room.origin is _Origin.HELD:
            self.problem = self.problem or "code that is not PyTorch's may write its gradients"
        is_large = room.origin is _Origin.OTHER and tensor.nbytes > MAX_OTHER_BYTES
        return not (is_large or room.origin in (_Origin.LOST, _Origin.OWN))

    def _made(self, tensor: Tensor) -> int | None:
        """The number of a result's storage, if that is new."""
        if (room := self._room(tensor)).number is not None:
            return None
        room.spans, room.origin = [_ALL], _Origin.CHECKED
        return self._number(tensor)

    def _placed(self, value: Any) -> Any:
        if isinstance(value, SEQUENCES):
            places = self._places
            return [places.get(id(each)) or self._placed(each) for each in value]
        return {"tensor": self._view(value)} if isinstance(value, Tensor) else value

    def _but_own(self, tensors: Sequence[Tensor]) -> list[Tensor]:
        places = self._places
        return [each for each in tensors if id(each) not in places]

    def _view(self, tensor: Tensor, room: _Room | None = None) -> int:
        room = room or self._room(tensor)
        key = tensor.dtype, tensor.storage_offset(), tensor.shape, tensor.stride()
        if (view := room.views.get(key)) is None:
            view = self._change(room).views[key] = len(self._views)
            self._views.append((self._number(tensor), _name_of(key[0]), *key[1:]))
        return view

    def _number(self, tensor: Tensor) -> int:
        if (room := self._room(tensor)).number is None:
            room.number = len(self._storages)
            self._storages.append((tensor.device.type, tensor.untyped_storage().nbytes()))
        return room.number

    def _room(self, tensor: Tensor) -> _Room:
        storage = tensor.untyped_storage()
        room = self._rooms.get(id(storage))
        if not room or room.storage() is not storage:
            room = self._rooms[id(storage)] = _Room(weakref.ref(storage), _Origin.OTHER)
        return room

    def _add(self, *entry: Any) -> None:
        if len(self._entries) >= MAX_ENTRIES:
            self.problem = self.problem or "it has too many calls"
        self._entries.append(entry)


def _key_of(own: Mapping[str, Tensor]) -> tuple[list[str], list[int], list[int]]:
    return list(own), list(map(id, own.values())), list(map(address_of, own.values()))


@functools.cache
def _name_of(dtype: torch.dtype) -> str:
    return str(dtype).removeprefix("torch.")
