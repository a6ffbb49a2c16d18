"""Follows what the script computes on the chip outside micro-batches, to where training uses it.

Each storage is marked with the calls that its values came from. Small calls are copied, and once a
batch, the state or Python gets their results they are logged, for a replayer to make again. Larger
work, such as any pass of a model, is not replayed. It keeps a step in doubt if a batch or the state
comes from it, or if Python reads it (scores.py). So does work that was not followed (sources.py).
"""

import base64
import contextlib
import functools
import re
import sys
import threading
from collections import deque
from collections.abc import Callable, Iterable, Iterator
from dataclasses import dataclass, field, replace
from pathlib import Path
from types import FrameType
from typing import Any, NamedTuple
from weakref import WeakKeyDictionary, WeakSet

import torch
from torch import Tensor, UntypedStorage

from replayaudit.digest import draw
from replayaudit.torch import internals
from replayaudit.torch.capture import new_threads
from replayaudit.torch.capture.call import Call, digest_of, generator_for
from replayaudit.torch.capture.compiled import KERNELS
from replayaudit.torch.capture.following import FOLLOWING
from replayaudit.torch.capture.overrides import Overrides
from replayaudit.torch.capture.tracer import Tracer
from replayaudit.torch.history import scores
from replayaudit.torch.history.sources import Source, Sources, is_whole, storages
from replayaudit.torch.kernels import parcel
from replayaudit.torch.kernels.fingerprint import Fingerprint, fingerprints, local, tensors_in
from replayaudit.torch.screen.held import Held
from replayaudit.torch.state.training import State, resolved

#: Under this, a step's record has the `Work` before its gradient, and its update's has that after.
KEY = "between steps"
#: The most that is copied for one tensor, and the most that is logged in one record.
MAX_CALLS, MAX_BYTES, MAX_SOURCES = 256, 4 << 20, 4096
_MAX_CALL_BYTES = 1 << 20
#: Calls on less than this each, as for a running loss, are worth logging in every step. They are
#: logged once so many have added up, since a longer chain could not be replayed.
_TINY_BYTES, _LONG_CHAIN = 1 << 10, 32
#: These compute nothing. Those that make a new tensor are logged too, if there is room.
_COPIES = re.compile(
    r"aten\.(_foreach_)?(copy|clone|_to_copy|cat|stack|index|index_select|gather|fill|zero"
    r"|(new_)?(zeros|ones|full)(_like)?|lift_fresh_copy|constant_pad_nd|repeat)_?\."
)
_TORCH, _AUDIT = f"{Path(torch.__file__).parent}/", f"{Path(__file__).parents[1]}/"
_WRAPPERS = "capture/", "history/set_up.py", "internals/", "provenance/bare_files.py"
_ON_THE_WAY = _TORCH, __file__, *(_AUDIT + each for each in _WRAPPERS)
_THREADING = threading.__file__, str(Path(threading.__file__).with_name("concurrent"))
#: What runs beneath these is part of the update.
_UPDATING = re.compile(
    r"/torch/(optim/optimizer|nn/utils/clip_grad|amp/grad_scaler)|/core/optimizer/"
)
_TOTAL_NORM = "aten.stack.default", "aten.linalg_vector_norm.default"
#: These only fill their first argument.
_RECEIVES = re.compile(r"c10d\._?(all)?gather")
UNREPLAYED = "work between steps that is too large to replay, or was not followed"
_OVERWRITTEN = "a tensor that another thread, or code outside PyTorch, has written"
#: It hands on a tensor that the host has just filled, as `torch.tensor` does.
_FRESH = "aten.lift_fresh."
#: Like a collective, it writes an argument without saying so.
_COPY_IN = "fsdp.all_gather_copy_in."
_RESIZE = "aten.resize_."


@dataclass(slots=True, eq=False)
class KeptCall:
    """On copies of its inputs."""

    call: Call
    size_bytes: int
    #: Whether it only copies into the state, and so is left out if room is short.
    is_spare: bool = False
    outputs: list[Fingerprint] = field(default_factory=list)
    is_logged: bool = False

    def packed(self) -> list[Any]:
        """For JSON. It waits for the device."""
        return [base64.b64encode(self.call.pack()).decode(), digest_of(self.outputs)]


class _Origin(NamedTuple):
    calls: frozenset[KeptCall] = frozenset()
    is_unreplayed: bool = False
    #: Whether other ranks may have the same, so that no vote would show an error.
    is_shared: bool = False
    #: Whether the last call that wrote it came outside an update.
    is_late: bool = False
    sources: frozenset[Source] = frozenset()


@dataclass(slots=True)
class Work:
    """What training has used, of all that was computed between steps."""

    calls: list[KeptCall] = field(default_factory=list)
    #: Why a replay of those would not be enough, or "".
    doubt: str = ""
    #: Whether Python may have steered by values that are not replayed, and whether any of those
    #: have gone to other ranks.
    has_read: bool = False
    has_shared: bool = False
    #: The fingerprints of the norms that clipping has given the script, which may pass them on.
    norms: list[Fingerprint] = field(default_factory=list)
    #: What the calls and the batches began with. Once packed, it has the fingerprints of those
    #: that a replayer's set-up must have made too.
    sources: list[Source] = field(default_factory=list)
    #: Fingerprints of the tensors in `extra` that only the twin can vouch for, before and after.
    #: Once packed, it has one hash of those that changed, or none.
    twinned: list[tuple[Fingerprint, Fingerprint]] = field(default_factory=list)
    #: Whether a save may follow, so that the step's record must have a `Part.LATE` too.
    is_open: bool = False

    def add(self, other: "Work") -> None:
        self.calls, self.norms = self.calls + other.calls, self.norms + other.norms
        self.doubt, self.sources = self.doubt or other.doubt, self.sources + other.sources
        self.twinned = self.twinned + other.twinned
        self.has_read |= other.has_read
        self.has_shared |= other.has_shared

    def is_empty(self) -> bool:
        """What has not changed in `extra` is listed too, and so does not count."""
        return not (self.calls or self.doubt or self.has_read or self.has_shared or self.sources)

    def copy(self, **changes: Any) -> "Work":
        return replace(self, calls=list(self.calls), sources=list(self.sources), **changes)

    def packed(self) -> list[Any]:
        """For JSON, in the order of the fields. It waits for the device."""
        calls, norms = [each.packed() for each in self.calls], resolved(list(self.norms))
        found = [(each.left, int(each.found)) for each in self.sources]
        is_overwritten = any(left is not None and int(left) != now for left, now in found)
        doubt = self.doubt or _OVERWRITTEN * is_overwritten
        of_set_up = sorted({now for left, now in found if left is None})
        flat = list(map(int, resolved([each for pair in self.twinned for each in pair])))
        changed = [now for then, now in zip(flat[::2], flat[1::2], strict=True) if then != now]
        flags, twinned = (self.has_read, self.has_shared), [draw(repr(changed))] * bool(changed)
        return [calls, doubt, *flags, list(map(int, norms)), of_set_up, twinned, self.is_open]


class BetweenSteps:
    """With `only_reports`, the user has declared that no score steers training."""

    def __init__(self, state: State, overrides: Overrides, held: Held, only_reports: bool) -> None:
        self._state, self._overrides, self._thread = state, overrides, 0
        self._held, self._only_reports = held, only_reports
        self._origins = WeakKeyDictionary[UntypedStorage, _Origin]()
        self.sources = Sources(state)
        #: What other threads have given to Python or to other ranks.
        self._of_threads = deque[Work]()
        self._work, self._graphs, self._last = Work(), 0, ""
        #: Whether values that are not replayed have ever gone to other ranks.
        self._has_shared = False
        #: Whether a framework is writing a checkpoint, which then holds what Python reads.
        self.is_saving = False
        #: The storages of the buffers and of `extra`.
        self._saved = WeakSet[UntypedStorage]()
        #: Whether a twin makes the same updates, and the fingerprints of `extra` as last noted.
        self._has_twin = False
        self._extra: list[Fingerprint] | None = None

    def start(self) -> None:
        self._thread, self._overrides.on_product = threading.get_ident(), self._note_product
        with self._guarded():
            self.sources.start()
        FOLLOWING.begin(self._follow, Tracer(self._overrides, lambda call: call.run()[0]))
        _readers()[:] = [self._note_read]
        if self._state.device.type == "cpu":  # There even a loader's thread uses the chip.
            new_threads.follow(self._follow, _is_the_scripts_thread)

    def stop(self) -> None:
        self._overrides.on_product = None
        new_threads.stop(self._follow)
        self._origins.clear()
        self.sources.clear()
        if FOLLOWING.is_with(self._follow):
            FOLLOWING.end()
            _readers().clear()

    def note_given(self, work: Work, tensors: list[Tensor], are_a_batch: bool) -> None:
        """Adds to `work` what the tensors come from that a micro-batch is given.

        A replayer takes only a batch on trust. See ../lookback/setting.py.
        """
        if not self._log(self._origin_of(tensors, tensors if are_a_batch else []), work):
            work.add(Work(doubt=f"a batch or a variable that comes from {UNREPLAYED}"))

    def begin_update(self, has_twin: bool) -> None:
        """What the gradient has left in `extra` is compared by its replay."""
        with self._guarded():
            self.sources.note_claimed(extra := self._extra_tensors())
            self._extra, self._has_twin = list(self._held.peek(extra)), has_twin

    def take(self) -> Work:
        """Gives all since the last call, but for what `note_given` has."""
        if not FOLLOWING.is_with(self._follow):
            self._doubt("work between steps that another thread or audit has kept from view")
        with self._guarded():
            self._note_state()
            self._log_long_chains()
        work, self._work = self._work, Work()
        for _ in range(len(self._of_threads)):
            work.add(self._of_threads.popleft())
        if len(work.calls) > MAX_CALLS:
            work.calls, work.doubt = [], f"values that other threads have had from {UNREPLAYED}"
        return work

    def _note_state(self) -> None:
        """Each item that has changed must be replayed, or equal the twin's, or be on the tape.

        The update's own record shows any change of a weight or a moment that no other rank has made
        too. A tape shows one of `extra`, but only until the update ends.
        """
        state, extra, origins = self._state, self._extra_tensors(), self._origins
        buffers = list(internals.locals_of(state.buffers().values()))
        self._saved = WeakSet(storages([*buffers, *extra]))
        if self._extra is not None:
            self._note_for_the_twin(extra, self._extra)
        self.sources.note_claimed(extra)
        if not origins:
            return
        rates = tensors_in(internals.tree_leaves(state.settings()))
        groups: list[tuple[Iterable[Tensor], Callable[[_Origin], bool]]] = [
            (state.tensors().values(), lambda each: each.is_shared),
            (extra, lambda each: each.is_shared or each.is_late),
            ([*rates, *buffers], lambda _: True),
        ]
        marked = {id(each) for ref in origins.keyrefs() if (each := ref()) is not None}
        for tensors, counts in groups:
            parts = internals.locals_of(tensors)
            for each in (each for each in storages(parts) if id(each) in marked):
                origin = origins.pop(each, None)
                if origin and counts(origin) and not self._log(origin, self._work):
                    self._doubt(f"weights, a rate or other state that come from {UNREPLAYED}")

    def _note_for_the_twin(self, extra: list[Tensor], before: list[Fingerprint]) -> None:
        """An average of the weights is too large to replay. A meter may be this rank's own."""
        self._extra = list(self._held.peek(extra))
        before = before if len(before) == len(extra) else [0] * len(extra)
        origins = [next(map(self._origins.get, storages([each])), None) for each in extra]
        for tensor, origin, then, now in zip(extra, origins, before, self._extra, strict=True):
            if origin is None:  # The optimizer's hook may have written it, or a foreign kernel.
                needs_twin = tensor.is_floating_point() and tensor.numel() > 1
                # No tape has what lies behind a copy that `state_dict` has just made.
                needs_twin &= self._has_twin or not self.sources.is_claimed(tensor)
            elif origin.is_shared or not self._has_twin:
                continue
            else:
                needs_twin = not (_is_tiny(origin) and self._log(origin, self._work, share=2))
                self._origins.pop(tensor.untyped_storage(), None)
            if needs_twin:
                self._work.twinned.append((then, now))

    def _extra_tensors(self) -> list[Tensor]:
        parts, device = internals.locals_of(self._state.extra_tensors()), self._state.device.type
        return [each for each in parts if internals.is_plain(each) and each.device.type == device]

    def _log_long_chains(self) -> None:
        """A loss may be added up for a thousand steps before it is printed."""
        for storage in (each for ref in self._origins.keyrefs() if (each := ref()) is not None):
            origin = self._origins.get(storage, _Origin())
            is_due = len(origin.calls) >= _LONG_CHAIN and _is_tiny(origin)
            if is_due and self._log(origin, self._work, share=2):
                self._origins[storage] = origin._replace(calls=frozenset(), sources=frozenset())

    def _follow(self, call: Call, run: Callable[[], Any]) -> Any:
        is_read = call.operator.func is internals.item and call.args[0].layout is torch.strided
        is_plain = is_read and call.args[0].untyped_storage() not in self._origins
        if is_plain and self.sources.is_claimed(call.args[0]):
            return run()  # An optimizer may read each weight's count of steps.
        is_here = threading.get_ident() == self._thread
        if is_here and len(internals.compiled_modules()) != self._graphs:
            self._graphs = len(internals.compiled_modules())
            KERNELS.wrap_new_graphs()
        origin, kept, asker = _Origin(), None, _asker()
        with self._guarded(), internals.unwatched():
            origin, kept = self._before(call, asker)
        result = run()
        with self._guarded(), internals.unwatched():
            if is_here:
                last, self._last = self._last, call.operator.name
                if (last, self._last) == _TOTAL_NORM and asker == "update":
                    self._work.norms += fingerprints([result])
            if not origin.is_unreplayed:
                self._account_for(call, result, asker)
            if any(origin):
                self._after(call, result, origin, kept)
        return result

    @contextlib.contextmanager
    def _guarded(self) -> Iterator[None]:
        """An error within it costs only a doubt."""
        try:
            yield
        except Exception as error:
            self._doubt(f"work between steps that could not be followed: {error!r}")

    @contextlib.contextmanager
    def _own_work(self) -> Iterator[Work]:
        """Another thread gets one to itself, so that none waits for a lock."""
        if threading.get_ident() == self._thread:
            yield self._work
        else:
            yield (work := Work())
            self._of_threads.append(work)

    def _before(self, call: Call, asker: str) -> tuple[_Origin, KeptCall | None]:
        """What its outputs will come from, and its copy if that is kept."""
        operator = call.operator
        if operator.allocates or operator.name.startswith(_FRESH):
            return _Origin(), None
        if asker != "script":
            if asker == "update" and self._has_shared:
                self._note_update(call)
            return _Origin(), None
        origin = self._origin_of(call.tensors(), _read_by(call))
        is_gathering = "c10d" in operator.name or _COPY_IN in operator.name
        self.sources.before_write(call.tensors() if is_gathering else call.written())
        if origin.is_unreplayed or not (operator.computes and self._is_on_the_chip(call)):
            return origin, None
        is_copy = bool(_COPIES.match(operator.name))
        is_spare = is_copy and bool(operator.written)
        is_passing = is_spare and not any(each in self._saved for each in storages(call.written()))
        if is_passing or (is_copy and self._leaves_the_chip(call)):
            return origin, None
        if kept := _kept(call, origin, share=2 if is_copy else 1):
            kept.is_spare = is_spare
            return origin._replace(calls=origin.calls | {kept}), kept
        return origin if is_copy else _Origin(is_unreplayed=True, is_shared=origin.is_shared), None

    def _account_for(self, call: Call, result: Any, asker: str) -> None:
        operator = call.operator
        is_fresh = operator.name.startswith(_FRESH)
        if asker != "script":  # What an update does with lists ends in the state.
            if isinstance(result, Tensor) and (operator.computes or operator.allocates or is_fresh):
                self.sources.note_claimed([result])
        elif "c10d" in operator.name:  # It may be filled later.
            self.sources.note_claimed(_received_by(call, result))
        elif operator.allocates:
            self.sources.note_allocated(tensors_in(result))
        elif ".set_." in operator.name:  # as in unpickling
            self.sources.note_adopted(call.written())
        elif _fills(call) or is_fresh:
            self.sources.note_written(call.outputs(result))

    def _note_update(self, call: Call) -> None:
        """No other rank's update can vouch for a value that this one has given it."""
        origins = filter(None, map(self._origins.get, storages(call.tensors())))
        if any(each.is_shared and each.is_unreplayed for each in origins):
            self._doubt(f"a gradient or a factor that comes from {UNREPLAYED}")

    def _after(self, call: Call, result: Any, origin: _Origin, kept: KeptCall | None) -> None:
        outputs = [*call.written(), *tensors_in(result)]
        if kept:
            kept.outputs += fingerprints(call.outputs(result))
            if (states := kept.call.random_state) is not None:
                states[1] = _generator_of(call).get_state()
        if "c10d" in call.operator.name:
            with self._own_work() as work:
                is_logged = self._log(origin, work)
                work.has_shared |= not is_logged
                work.has_read |= not is_logged and self._may_steer(())  # on any of those ranks
            self._has_shared |= not is_logged
            origin = _Origin(is_unreplayed=not is_logged, is_shared=True)
            outputs += call.tensors()
        elif isinstance(result, int | float | complex) or _shape_shows_values(call):
            self._read(origin)
        origin = origin._replace(is_late=FOLLOWING.is_alone)
        for each in storages(outputs):
            self._origins[each] = origin

    def _note_read(self, tensor: Tensor) -> None:
        is_elsewhere = threading.get_ident() != self._thread and not internals.in_backward()
        if (FOLLOWING.follower or is_elsewhere) and _asker() == "script":
            parts = [local(tensor)]
            with self._guarded():
                if not any(each in self._origins for each in storages(parts)):
                    self.sources.claim_if_a_copy(parts[0])
                if any(origin := self._origin_of(parts, parts)):
                    self._read(origin, is_saved=self.is_saving and tensor.numel() > 1)

    def _read(self, origin: _Origin, is_saved: bool = False) -> None:
        """Python gets a value. One that is saved may be a callback's average of the weights."""
        with self._own_work() as work:
            if self._log(origin, work):
                return
            work.has_read = work.has_read or self._may_steer(_frames())
            if is_saved:
                work.doubt = work.doubt or f"a checkpoint's tensor that comes from {UNREPLAYED}"

    def _may_steer(self, callers: Iterable[FrameType]) -> bool:
        return not (self._only_reports or scores.is_only_reported(callers))

    def _note_product(self) -> None:
        is_unseen = threading.get_ident() != self._thread and not internals.in_backward()
        if is_unseen and _asker() == "script":
            self._doubt("a product that another thread of the script has computed")

    def _origin_of(self, tensors: Iterable[Tensor], read: Iterable[Tensor]) -> _Origin:
        """The bytes of those that are `read` must be accounted for."""
        found = list(filter(None, map(self._origins.get, storages(tensors))))
        is_shared = any(each.is_shared for each in found)
        sources = None if any(each.is_unreplayed for each in found) else self.sources.read(read)
        if sources is not None:
            sources.update(s for each in found for s in each.sources if not s.is_logged)
        if sources is None or len(sources) > MAX_SOURCES:
            return _Origin(is_unreplayed=True, is_shared=is_shared)
        calls = (call for each in found for call in each.calls if not call.is_logged)
        return _Origin(frozenset(calls), False, is_shared, sources=frozenset(sources))

    def _log(self, origin: _Origin, work: Work, share: int = 1) -> bool:
        """Returns whether a replay will repeat all that the values came from.

        It fills the record only to that part of its room.
        """
        new = [each for each in origin.calls if not each.is_logged]
        if new and not _fit(work.calls + new, share=2):
            new = [each for each in new if not each.is_spare]
        if origin.is_unreplayed or (new and not _fit(work.calls + new, share)):
            return False
        for each in new:
            each.is_logged = True
        work.calls += new
        for source in (each for each in origin.sources if not each.is_logged):
            source.settle()
            source.is_logged = True
            work.sources.append(source)
        return True

    def _doubt(self, reason: str) -> None:
        with self._own_work() as work:
            work.doubt = work.doubt or reason

    def _is_on_the_chip(self, call: Call) -> bool:
        return self._state.device.type in _devices(call)

    def _leaves_the_chip(self, call: Call) -> bool:
        return len(_devices(call)) > 1


def _fit(calls: list[KeptCall], share: int) -> bool:
    size_bytes = sum(each.size_bytes for each in calls)
    return share * len(calls) <= MAX_CALLS and share * size_bytes <= MAX_BYTES


def _is_tiny(origin: _Origin) -> bool:
    return all(each.size_bytes <= _TINY_BYTES for each in origin.calls)


def _kept(call: Call, origin: _Origin, share: int) -> KeptCall | None:
    """None if it is part of a model's pass, or would need more than that part of the room."""
    tensors, operator = call.tensors(), call.operator
    is_pass = any(each.requires_grad and each.dim() for each in tensors)  # A loss may be scaled.
    if is_pass or not (operator.func and operator.repeats):
        return None
    kwargs = call.kwargs | {"generator": None} if "generator" in call.kwargs else call.kwargs
    plain = Call(operator, call.args, kwargs)
    is_captured = torch.cuda.is_initialized() and torch.cuda.is_current_stream_capturing()
    if is_captured or not plain.can_be_copied():
        return None
    size_bytes = sum(stop - start for start, stop in map(parcel.span_of, tensors))
    total_bytes = size_bytes + sum(each.size_bytes for each in origin.calls)
    limits = (size_bytes, _MAX_CALL_BYTES), (total_bytes, MAX_BYTES), (len(origin.calls), MAX_CALLS)
    if any(share * used >= limit for used, limit in limits):
        return None
    if operator.may_draw:
        plain.random_state = _generator_of(call).get_state().repeat(2, 1)
    return KeptCall(plain.copy(), size_bytes)


def _shape_shows_values(call: Call) -> bool:
    if not call.operator.func or torch.Tag.dynamic_output_shape not in call.operator.func.tags:
        return False
    is_index = call.operator.name == "aten.index.Tensor"
    return not is_index or any(each.dtype is torch.bool for each in call.tensors()[1:])


def _generator_of(call: Call) -> torch.Generator:
    return call.kwargs.get("generator") or generator_for(call)


def _devices(call: Call) -> set[str]:
    found = {each.device.type for each in call.tensors()}
    asked = call.kwargs.get("device")
    return (found | {torch.device(asked).type} if asked else found) or {"cpu"}


def _fills(call: Call) -> bool:
    """Whether it gives its outputs new bytes. `set_` only points a tensor to other memory."""
    name = call.operator.name
    return (call.operator.computes and ".set_." not in name) or name.startswith((_COPY_IN, _RESIZE))


def _read_by(call: Call) -> list[Tensor]:
    """The tensors whose values it uses. A view uses none, nor does a copy use all it replaces."""
    operator = call.operator
    if not (_fills(call) or operator.func is internals.item or "c10d" in operator.name):
        return []
    if "_functional.wait_tensor" in operator.name or "_like." in operator.name:
        return []
    replaced = filter(is_whole, call.written()) if _COPIES.match(operator.name) else ()
    unread = set(map(id, tensors_in(call.args[0]) if _RECEIVES.match(operator.name) else replaced))
    read = [each for each in call.tensors() if id(each) not in unread]
    # Bytes that go between ranks are the host's pickles, or room for those.
    return [t for t in read if t.dtype is not torch.uint8] if "c10d" in operator.name else read


def _received_by(call: Call, result: Any) -> list[Tensor]:
    is_functional = "functional" in call.operator.name
    return tensors_in(result if is_functional else call.args[0])


def _frames() -> Iterator[FrameType]:
    """The callers, from the first that is neither PyTorch's nor the follower's."""
    frame: FrameType | None = sys._getframe()
    while frame and frame.f_code.co_filename.startswith(_ON_THE_WAY):
        frame = frame.f_back
    while frame:
        yield frame
        frame = frame.f_back


def _is_the_scripts_thread() -> bool:
    """Call it as one is started. The audit's own pools start theirs through Python's library."""
    names = (each.f_code.co_filename for each in _frames())
    first = next((each for each in names if not each.startswith(_THREADING)), "")
    return _kind_of_file(first) == "script"


def _asker() -> str:
    """Who wants the operator: the "update", the "audit", or the "script" and its framework."""
    frame: Any = sys._getframe()
    caller = ""
    while frame := frame.f_back:
        if (kind := _kind_of_file(frame.f_code.co_filename)) == "update":
            return kind
        caller = caller or kind
    return caller or "script"


@functools.lru_cache(1 << 14)
def _kind_of_file(path: str) -> str:
    if _UPDATING.search(path):
        return "update"
    if path.startswith(_ON_THE_WAY):
        return ""
    return "audit" if path.startswith(_AUDIT) and "/adapters/" not in path else "script"


@functools.cache
def _readers() -> list[Callable[[Tensor], None]]:
    """These are told of the methods that give Python values without any operator."""
    readers: list[Callable[[Tensor], None]] = []

    def telling(method: Any) -> Any:
        @functools.wraps(method)
        def read(tensor: Tensor, *args: Any, **kwargs: Any) -> Any:
            if not torch.compiler.is_compiling():
                for each in readers:
                    each(tensor)
            return method(tensor, *args, **kwargs)

        return read

    for name in "tolist", "numpy", "__dlpack__", "__reduce_ex__":
        setattr(Tensor, name, telling(getattr(Tensor, name)))
    return readers
