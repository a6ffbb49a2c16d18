"""Follows what the script computes on the chip outside micro-batches, to where training uses it.

Each storage is marked with the calls that its values came from. Small calls are copied, and once a
batch, the state or Python gets their results they are logged, for a replayer to make again. Larger
work, such as any pass of a model, is not replayed. It keeps a step in doubt if training goes by it.
"""

import base64
import contextlib
import functools
import re
import sys
import threading
from collections.abc import Callable, Iterable, Iterator
from dataclasses import dataclass, field
from pathlib import Path
from types import FrameType
from typing import Any, NamedTuple
from weakref import WeakKeyDictionary

import torch
from torch import Tensor, UntypedStorage

from replayaudit.torch import internals
from replayaudit.torch.capture.call import Call, digest_of, generator_for
from replayaudit.torch.capture.compiled import KERNELS
from replayaudit.torch.capture.following import FOLLOWING
from replayaudit.torch.capture.overrides import Overrides
from replayaudit.torch.capture.tracer import Tracer
from replayaudit.torch.history import feedback
from replayaudit.torch.kernels import parcel
from replayaudit.torch.kernels.fingerprint import (
    Fingerprint,
    fingerprints,
    is_wrapper,
    local,
    tensors_in,
)
from replayaudit.torch.replay.script import is_the_scripts
from replayaudit.torch.state.training import State, resolved

#: Under this, a step's record has the `Work` before its gradient, and its update's has that after.
KEY = "between steps"
#: The most that is copied for one tensor, and the most that is logged in one record.
MAX_CALLS, MAX_BYTES = 256, 4 << 20
_MAX_CALL_BYTES = 1 << 20
#: These compute nothing. Those that make a new tensor are logged too, if there is room.
_COPIES = re.compile(
    r"aten\.(_foreach_)?(copy|clone|_to_copy|cat|stack|index|index_select|gather|fill|zero"
    r"|(new_)?(zeros|ones|full)(_like)?|lift_fresh_copy|constant_pad_nd|repeat)_?\."
)
_TORCH, _AUDIT = f"{Path(torch.__file__).parent}/", f"{Path(__file__).parents[1]}/"
_WRAPPERS = "capture/", "internals/", "checkpoint/bare_files.py"
_ON_THE_WAY = _TORCH, __file__, *(_AUDIT + each for each in _WRAPPERS)
#: What runs beneath these is part of the update.
_UPDATING = re.compile(
    r"/torch/(optim/optimizer|nn/utils/clip_grad|amp/grad_scaler)|/core/optimizer/"
)
_TOTAL_NORM = "aten.stack.default", "aten.linalg_vector_norm.default"
_UNREPLAYED = "work between steps that is too large to replay"


@dataclass(slots=True, eq=False)
class KeptCall:
    """On copies of its inputs."""

    call: Call
    size_bytes: int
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


@dataclass(slots=True)
class Work:
    """What training has used, of all that was computed between steps."""

    calls: list[KeptCall] = field(default_factory=list)
    #: Why a replay of those would not be enough, or "".
    doubt: str = ""
    #: Whether values that are not replayed have gone to Python, and to other ranks.
    has_read: bool = False
    has_shared: bool = False
    #: The fingerprints of the norms that clipping has given the script, which may pass them on.
    norms: list[Fingerprint] = field(default_factory=list)

    def add(self, other: "Work") -> None:
        self.calls, self.norms = self.calls + other.calls, self.norms + other.norms
        self.doubt = self.doubt or other.doubt
        self.has_read |= other.has_read
        self.has_shared |= other.has_shared

    def packed(self) -> list[Any]:
        """For JSON, in the order of the fields. It waits for the device."""
        calls, norms = [each.packed() for each in self.calls], resolved(list(self.norms))
        return [calls, self.doubt, self.has_read, self.has_shared, list(map(int, norms))]


class BetweenSteps:
    def __init__(self, state: State, overrides: Overrides) -> None:
        self._state, self._overrides, self._thread = state, overrides, 0
        self._origins = WeakKeyDictionary[UntypedStorage, _Origin]()
        self._work, self._graphs, self._last = Work(), 0, ""
        #: Whether values that are not replayed have ever gone to other ranks, and to Python.
        self._has_shared = self._has_read = False
        self._callers = feedback.Callers.of(list(_frames()))

    def start(self) -> None:
        self._thread, self._overrides.on_product = threading.get_ident(), self._note_product
        FOLLOWING.begin(self._follow, Tracer(self._overrides, lambda call: call.run()[0]))
        _readers()[:] = [self._note_read]

    def stop(self) -> None:
        self._overrides.on_product = None
        self._origins.clear()
        if FOLLOWING.is_with(self._follow):
            FOLLOWING.end()
            _readers().clear()

    def note_given(self, work: Work, tensors: Iterable[Tensor]) -> None:
        """Adds to `work` what the tensors come from that a micro-batch is given."""
        if not self._log(self._origin_of(tensors), work):
            work.add(Work(doubt=f"a batch or a variable that comes from {_UNREPLAYED}"))

    def take(self) -> Work:
        """Gives all since the last call, but for what `note_given` has."""
        if not FOLLOWING.is_with(self._follow):
            self._doubt("work between steps that another thread or audit has kept from view")
        with self._guarded():
            self._note_state()
        work, self._work = self._work, Work()
        return work

    def _note_state(self) -> None:
        """The update's own record shows any change of a weight or a moment that no other rank has
        made too. It shows one of `extra` only until the update ends."""
        if not (origins := self._origins):
            return
        state = self._state
        is_sharded, rates = not state.ddps, tensors_in(internals.tree_leaves(state.settings()))
        groups: list[tuple[Iterable[Tensor], Callable[[_Origin], bool]]] = [
            (rates, lambda _: True),
            (state.extra_tensors(), lambda each: each.is_shared or (each.is_late and is_sharded)),
        ]
        marked = {id(each): each for each in origins}
        parts = internals.locals_of(state.tensors().values())
        if not marked.keys().isdisjoint(map(id, map(Tensor.untyped_storage, parts))):
            groups.append((parts, lambda each: each.is_shared))
        for tensors, counts in groups:
            for each in _storages(internals.locals_of(tensors)):
                if marked.pop(id(each), None) is not None:
                    origin = origins.pop(each)
                    if counts(origin) and not self._log(origin, self._work):
                        self._doubt(f"weights, a rate or other state that come from {_UNREPLAYED}")

    def _follow(self, call: Call, run: Callable[[], Any]) -> Any:
        is_read = call.operator.func is internals.item and call.args[0].layout is torch.strided
        if is_read and call.args[0].untyped_storage() not in self._origins:
            return run()  # An optimizer may read each weight's count of steps.
        if len(internals.compiled_modules()) != self._graphs:
            self._graphs = len(internals.compiled_modules())
            KERNELS.wrap_new_graphs()
        origin, kept = _Origin(), None
        with self._guarded(), internals.unwatched():
            origin, kept = self._before(call)
        result, last, self._last = run(), self._last, call.operator.name
        if (last, self._last) == _TOTAL_NORM and _asker() == "update":
            with self._guarded(), internals.unwatched():
                self._work.norms += fingerprints([result])
        if any(origin):
            with self._guarded(), internals.unwatched():
                self._after(call, result, origin, kept)
        return result

    @contextlib.contextmanager
    def _guarded(self) -> Iterator[None]:
        """An error within it costs only a doubt."""
        try:
            yield
        except Exception as error:
            self._doubt(f"work between steps that could not be followed: {error!r}")

    def _before(self, call: Call) -> tuple[_Origin, KeptCall | None]:
        """What its outputs will come from, and its copy if that is kept."""
        operator = call.operator
        is_read = operator.func is internals.item
        if operator.allocates:
            return _Origin(), None
        if not is_read and (asker := _asker()) != "script":
            if asker == "update" and self._has_shared:
                self._note_update(call)
            return _Origin(), None
        if operator.written and self._has_read and _is_loading_a_state():
            self._doubt("weights that the script has loaded, which an evaluation may have chosen")
        tensors = call.tensors()
        origin = self._origin_of(tensors)
        if origin.is_unreplayed or not (operator.computes and self._is_on_the_chip(call)):
            return origin, None
        is_copy = bool(_COPIES.match(operator.name))
        if is_copy and (operator.written or self._leaves_the_chip(call)):
            return origin, None
        if kept := _kept(call, origin, share=2 if is_copy else 1):
            return origin._replace(calls=origin.calls | {kept}), kept
        return origin if is_copy else _Origin(is_unreplayed=True, is_shared=origin.is_shared), None

    def _note_update(self, call: Call) -> None:
        """No other rank's update can vouch for a value that this one has given it."""
        origins = filter(None, map(self._origins.get, _storages(call.tensors())))
        if any(each.is_shared and each.is_unreplayed for each in origins):
            self._doubt(f"a gradient or a factor that comes from {_UNREPLAYED}")

    def _after(self, call: Call, result: Any, origin: _Origin, kept: KeptCall | None) -> None:
        outputs = [*call.written(), *tensors_in(result)]
        if kept:
            kept.outputs += fingerprints(call.outputs(result))
            if (states := kept.call.random_state) is not None:
                states[1] = _generator_of(call).get_state()
        if "c10d" in call.operator.name:
            is_logged = self._log(origin, self._work)
            self._work.has_shared |= not is_logged
            self._has_shared |= not is_logged
            origin = _Origin(is_unreplayed=not is_logged, is_shared=True)
            outputs += call.tensors()
        elif isinstance(result, int | float | complex) or _shape_shows_values(call):
            self._read(origin)
        origin = origin._replace(is_late=FOLLOWING.is_alone)
        for each in _storages(outputs):
            self._origins[each] = origin

    def _note_read(self, tensor: Tensor) -> None:
        if FOLLOWING.follower and any(origin := self._origin_of([local(tensor)])):
            self._read(origin, is_bulk=tensor.numel() > 1)

    def _read(self, origin: _Origin, is_bulk: bool = False) -> None:
        """Python gets a value."""
        if _asker() == "script" and not self._log(origin, self._work):
            self._work.has_read = self._has_read = True
            if use := feedback.first_use(list(_frames()), self._callers, is_bulk):
                self._doubt(f"a value from {_UNREPLAYED}, which the script uses at {use}")

    def _note_product(self) -> None:
        is_unseen = threading.get_ident() != self._thread and not internals.in_backward()
        if is_unseen and _asker() == "script":
            self._doubt("a product that another thread of the script has computed")

    def _origin_of(self, tensors: Iterable[Tensor]) -> _Origin:
        found = list(filter(None, map(self._origins.get, _storages(tensors))))
        is_shared = any(each.is_shared for each in found)
        if any(each.is_unreplayed for each in found):
            return _Origin(is_unreplayed=True, is_shared=is_shared)
        calls = (call for each in found for call in each.calls if not call.is_logged)
        return _Origin(frozenset(calls), False, is_shared)

    def _log(self, origin: _Origin, work: Work) -> bool:
        """Returns whether a replay will repeat all that the values came from."""
        new = [each for each in origin.calls if not each.is_logged]
        calls = work.calls + new if new else []
        is_full = len(calls) > MAX_CALLS or sum(each.size_bytes for each in calls) > MAX_BYTES
        if origin.is_unreplayed or is_full:
            return False
        for each in new:
            each.is_logged = True
        work.calls += new
        return True

    def _doubt(self, reason: str) -> None:
        self._work.doubt = self._work.doubt or reason

    def _is_on_the_chip(self, call: Call) -> bool:
        return self._state.device.type in _devices(call)

    def _leaves_the_chip(self, call: Call) -> bool:
        return len(_devices(call)) > 1


def _kept(call: Call, origin: _Origin, share: int) -> KeptCall | None:
    """None if it is part of a model's pass, or would need more than that part of the room."""
    tensors, operator = call.tensors(), call.operator
    if not (operator.func and operator.repeats) or any(each.requires_grad for each in tensors):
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


def _storages(tensors: Iterable[Tensor]) -> Iterator[UntypedStorage]:
    plain = (each for each in tensors if each.layout is torch.strided)
    return (each.untyped_storage() for each in plain if not is_wrapper(type(each)))


def _frames() -> Iterator[FrameType]:
    """The callers, from the first that is neither PyTorch's nor the follower's."""
    frame: FrameType | None = sys._getframe()
    while frame and frame.f_code.co_filename.startswith(_ON_THE_WAY):
        frame = frame.f_back
    while frame:
        yield frame
        frame = frame.f_back


def _is_loading_a_state() -> bool:
    """Whether the script itself has called `load_state_dict`."""
    frame: Any = sys._getframe()
    is_loading = False
    while frame and frame.f_code.co_filename.startswith(_ON_THE_WAY):
        is_loading, frame = is_loading or frame.f_code.co_name == "load_state_dict", frame.f_back
    return is_loading and is_the_scripts(frame.f_globals.get("__name__"))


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
