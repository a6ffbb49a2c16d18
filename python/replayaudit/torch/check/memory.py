"""Notices values that change while they sit in memory.

Each storage is *tracked*: it has a fingerprint for each of its blocks, which is taken when a call
writes the block, and checked when a call has read it.

A changed block is the hardware's fault only if no software can have written there. Scripts do write
behind the dispatcher's back, through NumPy, raw pointers, extensions and other threads. But each of
those must first ask PyTorch for a writable pointer, which clears the storage's copy-on-write flag.
So we set that flag between calls (nothing is copied, since no second reference is kept). A storage
whose flag we find cleared is *exposed*, and a change in it never counts against the chip. The same
goes for one whose address the script asked for while the flag was not set, as before the audit
began.
"""

import contextlib
import ctypes
import functools
import mmap
import sys
import threading
from collections.abc import Callable, Iterable, Iterator, Sequence
from typing import Any

import numpy as np
import torch
from torch import Tensor

from replayaudit.digest import draw
from replayaudit.torch.check import fingerprint
from replayaudit.torch.check.fingerprint import BLOCK_BYTES, Fingerprint, bytes_of, unwatched

ALIGNMENT_BYTES = 64

#: Anything that can stand for `allocate`.
Allocator = Callable[[int, int, torch.device], torch.UntypedStorage]

#: From this size on, the C library maps fresh pages for each allocation. Ours are then huge ones.
HUGE_FROM_BYTES = 32 << 20
#: Smaller ones it may give back to the system and map again, so we keep a few for the next call.
_KEPT_FROM_BYTES, _MOST_KEPT = 1 << 18, 8
#: These ask for addresses only to compare them, or to read there.
_NEVER_WRITE = (
    *("torch.distributed.fsdp.", "torch.serialization", "torch._dynamo."),
    *("transformers.modeling_utils", "safetensors.", "accelerate.utils."),
)

_is_copy_on_write, _set_copy_on_write = torch._C._is_cow_tensor, torch._lazy_clone
_clear_flag = torch.UntypedStorage.data_ptr
_inside_an_operator = functools.partial(
    torch._C._dispatch_tls_is_dispatch_key_excluded, torch._C.DispatchKey.PythonTLSSnapshot
)
_madvise = ctypes.CDLL(None).madvise


class TrackedStorage:
    """What is known of one storage. It is an attribute of that storage, and is freed with it."""

    __slots__ = (
        *("__weakref__", "armed", "awaited", "blank", "exposed", "filling", "in_flight"),
        *("period", "read_first", "size_bytes", "spare", "table"),
    )

    def __init__(self, storage: torch.UntypedStorage) -> None:
        #: Software may hold a pointer to it. NumPy's memory, mapped files and shared memory are
        #: known by not being resizable.
        self.exposed = not storage.resizable()
        #: We have set its copy-on-write flag.
        self.armed = False
        #: Its table of fingerprints is valid only while this is the tracker's current period.
        self.period = -1
        self.table: fingerprint.Table = None
        self.size_bytes = 0
        #: It was allocated, and no call has written it.
        self.blank = False
        #: Whether the first call to use it in this period read it (True) or overwrote it (False).
        self.read_first: bool | None = None
        #: It receives messages that are asked for between steps, and so may come at any time.
        self.awaited = False
        #: How many collectives are using it, and the bytes that they are writing.
        self.in_flight = 0
        self.filling: tuple[tuple[int, int], ...] = ()
        #: A second copy of its bytes, if it holds values that cannot be computed again.
        self.spare: torch.UntypedStorage | None = None


class View:
    """Where a tensor lies in its storage. All sizes are in bytes."""

    __slots__ = (
        *("dense", "first", "form", "last", "tracked"),
        *("start", "stop", "storage", "tensor", "whole"),
    )
    tracked: TrackedStorage
    #: The bounds of its elements, and of the blocks that they touch.
    start: int
    stop: int
    first: int
    last: int
    #: It has no gaps; and nothing else lies in those blocks.
    dense: bool
    whole: bool
    #: A number for its type, shape, strides and place within a block.
    form: int

    def __init__(self, tensor: Tensor) -> None:
        self.tensor = tensor
        self.storage: Any = tensor.untyped_storage()
        self.start, self.stop, self.first, self.last, self.dense, self.whole, self.form = _layout(
            tensor.dtype,
            tensor.shape,
            tensor.stride(),
            tensor.storage_offset(),
            self.storage.nbytes(),
        )

    def fingerprint(self) -> Fingerprint:
        """Of its own elements, without its neighbours in the same blocks."""
        if self.dense:
            return fingerprint.fingerprint_of_bytes(self.tensor, self.stop - self.start)
        return fingerprint.fingerprint(self.tensor)

    def fingerprint_of_blocks(self) -> Fingerprint:
        """What a scan of it would find."""
        if self.whole:
            return fingerprint.fingerprint_of_bytes(self.tensor, self.stop - self.start)
        blocks = bytes_of(self.storage, self.first, self.last)
        return fingerprint.fingerprint_of_bytes(blocks, len(blocks))

    def overlaps(self, other: "View") -> bool:
        return self.storage is other.storage and self.start < other.stop and other.start < self.stop


def fingerprint_in_place(tensor: Tensor) -> Fingerprint:
    """The same as `View.fingerprint`, but quicker if there is no view yet."""
    if tensor.is_contiguous():
        return fingerprint.fingerprint_of_bytes(tensor, tensor.nbytes)
    return View(tensor).fingerprint()


class _Scratch(threading.local):
    """Memory for copies, which is used again once no tensor lies in it."""

    def __init__(self) -> None:
        self._rooms: list[torch.UntypedStorage] = []

    def take(self, size_bytes: int) -> torch.UntypedStorage:
        for room in self._rooms:
            if room.nbytes() == size_bytes and torch._C._storage_Use_Count(room._cdata) == 1:
                return room
        self._rooms = [torch.UntypedStorage(size_bytes, device="cpu"), *self._rooms][:_MOST_KEPT]
        return self._rooms[0]

    def give_up(self, room: torch.UntypedStorage) -> None:
        """For one that is kept without a tensor."""
        self._rooms = [each for each in self._rooms if each is not room]


_scratch = _Scratch()


class MemoryTracker:
    """Keeps the fingerprints of storages.

    For each tensor of a call, use `open`, then `scan` or `written`, then `close`, all `unwatched`.
    Time is divided into *periods*, one for each phase of a step.
    """

    def __init__(self, sees_all_calls: bool = True) -> None:
        #: Without that it cannot tell who has taken a pointer, so all memory counts as exposed.
        self._sees_all_calls = sees_all_calls
        self._period = 0
        #: Whether what is written gets a spare copy.
        self.sparing = False
        #: Gives the memory for large copies of what a call changes.
        self.allocate: Allocator = allocate

    def begin_period(self, kept: Iterable[Tensor] = ()) -> None:
        """Stops tracking all storages but those of `kept`. A data loader may refill any other."""
        self._period += 1
        for tracked in map(_tracking_of, kept):
            if tracked and tracked.period == self._period - 1:
                tracked.period, tracked.read_first = self._period, None

    def is_tracked(self, view: View) -> bool:
        tracked = view.storage.replayaudit_tracking
        return bool(tracked and tracked.period == self._period)

    def open(self, view: View) -> bool:
        """Prepares a storage for a call. Returns whether it was being tracked already."""
        storage = view.storage
        view.tracked = tracked = storage.replayaudit_tracking
        if tracked is None:
            view.tracked = tracked = storage.replayaudit_tracking = TrackedStorage(storage)
        elif tracked.armed:
            tracked.armed = False
            tracked.exposed |= not _is_copy_on_write(view.tensor)
            _clear_flag(storage)  # Some kernels would fail on doing that from their threads.
        else:
            tracked.exposed |= not storage.resizable()  # NumPy has been given it since.
        size_bytes = storage.nbytes()
        if tracked.period == self._period and tracked.size_bytes == size_bytes:
            return True
        tracked.period, tracked.size_bytes = self._period, size_bytes
        tracked.table = fingerprint.new_table(view.tensor, size_bytes)
        tracked.spare = tracked.read_first = None
        return False

    def scan(self, view: View) -> tuple[Fingerprint, Fingerprint]:
        """Fingerprints a view's blocks again. Returns their old fingerprint and their new one."""
        tracked = view.tracked
        both = fingerprint.scan(view.storage, view.first, view.last, tracked.table)
        for start, stop in tracked.filling:
            fingerprint.clear(tracked.table, start, stop)
        return both

    def written(self, view: View) -> Fingerprint:
        """Records what a call has written, and returns the fingerprint of its blocks."""
        tracked = view.tracked
        tracked.blank, tracked.read_first = False, bool(tracked.read_first)
        return self.scan(view)[1]

    def fingerprint(self, view: View) -> Fingerprint:
        """Of a view's elements in their logical order. It opens and closes the view itself."""
        with unwatched():
            self.open(view)
            taken = fingerprint.fingerprint(view.tensor)
            self.close(view)
        return taken

    def begin_sparing(self, tensors: Iterable[Tensor]) -> None:
        """Gives these a spare copy now, and whatever is written from now on."""
        self.sparing = True
        with unwatched():
            for view in map(View, tensors):
                self.open(view)
                self.keep_spare(view)
                self.close(view)

    def keep_spare(self, view: View, twin: Tensor | None = None) -> None:
        """`twin` is a tensor with the same values, whose memory may be taken over."""
        tracked = view.tracked
        if twin is not None and twin.untyped_storage().nbytes() == tracked.size_bytes:
            tracked.spare = twin.untyped_storage()
            _scratch.give_up(tracked.spare)
        elif tracked.spare is None or tracked.size_bytes <= BLOCK_BYTES:
            tracked.spare = view.storage.clone()
        else:
            bounds = view.first, view.last
            bytes_of(tracked.spare, *bounds).copy_(bytes_of(view.storage, *bounds))

    def close(self, view: View) -> None:
        """Sets the copy-on-write flag, so that any later request for a pointer will show."""
        tracked = view.tracked
        if not self._sees_all_calls:
            tracked.exposed = True
        elif not (tracked.armed or tracked.exposed or tracked.in_flight) and tracked.size_bytes:
            try:
                _set_copy_on_write(view.tensor)
                tracked.armed = True
            except RuntimeError:  # It is not of PyTorch's own allocator.
                tracked.exposed = True


@contextlib.contextmanager
def reading_by_pointer(tensors: Sequence[Tensor]) -> Iterator[None]:
    """Lets the audit's own code take pointers to these tensors without exposing them.

    That code must only read them.
    """
    pairs = ((each, _tracking_of(each)) for each in tensors)
    armed = [
        each for each, tracked in pairs if tracked and tracked.armed and _is_copy_on_write(each)
    ]
    for tensor in armed:  # Two threads that cleared one flag at once would crash the process.
        _clear_flag(tensor.untyped_storage())
    yield
    with unwatched():
        for tensor in armed:
            _set_copy_on_write(tensor)


def was_read_first(tensor: Tensor) -> bool:
    """Whether this period's calls read what the tensor held before the period began."""
    tracked = _tracking_of(tensor)
    return bool(tracked and tracked.read_first)


def untrack(storage: Any) -> None:
    """Call it before a storage is written or replaced by anything but a checked call."""
    if tracked := storage.replayaudit_tracking:
        if tracked.armed:
            with unwatched():
                tracked.exposed |= not _is_copy_on_write(bytes_of(storage, 0, 0))
            _clear_flag(storage)
        tracked.period, tracked.armed, tracked.spare = -1, False, None


def restore_spares(tensors: Sequence[Tensor]) -> None:
    """Undoes whatever has happened to these since a call last wrote them."""
    with reading_by_pointer(tensors), unwatched():
        for tensor in tensors:
            storage, tracked = tensor.untyped_storage(), _tracking_of(tensor)
            if tracked and tracked.spare is not None:
                storage.copy_(tracked.spare)
                fingerprint.scan(storage, 0, tracked.size_bytes, tracked.table)


def only_bits_flipped(right: View, found: Tensor) -> bool:
    """Whether no element of a view's blocks differs from the `found` bytes in more than one bit."""
    with unwatched():
        changes = bytes_of(right.storage, right.first, right.last).cpu().numpy() ^ found.numpy()
    counts = np.bitwise_count(changes).reshape(-1, right.tensor.element_size()).sum(1)
    return bool(counts.max(initial=0) <= 1)


def await_message(tensor: Tensor) -> None:
    track(tensor.untyped_storage()).awaited = True


def is_awaited(tensor: Tensor) -> bool:
    tracked = _tracking_of(tensor)
    return bool(tracked and tracked.awaited)


def untrack_if_exposed(tensors: Iterable[Tensor]) -> None:
    """For tensors that a script may legitimately write through a pointer between steps."""
    for tensor in tensors:
        tracked = _tracking_of(tensor)
        if tracked and (tracked.exposed or (tracked.armed and not _is_copy_on_write(tensor))):
            untrack(tensor.untyped_storage())
            tracked.exposed = True


def stretches(views: Sequence[View]) -> list[tuple[int, int, list[int]]]:
    """Groups views that share blocks. Gives each group's bounds, and its places in `views`."""
    groups: list[tuple[int, int, list[int]]] = []
    storage = None
    for place in sorted(range(len(views)), key=lambda i: (id(views[i].storage), views[i].first)):
        view = views[place]
        if view.storage is storage and view.first < groups[-1][1]:
            first, last, places = groups.pop()
            groups.append((first, max(last, view.last), [*places, place]))
        else:
            groups.append((view.first, view.last, [place]))
        storage = view.storage
    return groups


def allocate(size_bytes: int, skew_bytes: int, device: torch.device) -> torch.UntypedStorage:
    """`skew_bytes` misaligns it, since a kernel may choose its order of addition by the address."""
    room = torch.UntypedStorage(skew_bytes + size_bytes, device=device)
    if size_bytes >= HUGE_FROM_BYTES and device.type == "cpu" and hasattr(mmap, "MADV_HUGEPAGE"):
        # Most of the cost of filling fresh memory is its page faults.
        start = ctypes.c_void_p(room.data_ptr() & -mmap.PAGESIZE)
        _madvise(start, ctypes.c_size_t(size_bytes), mmap.MADV_HUGEPAGE)
    return room[skew_bytes:] if skew_bytes else room


def skew_of(view: View) -> int:
    """Only memory that is not PyTorch's own can be misaligned."""
    return view.storage.data_ptr() % ALIGNMENT_BYTES if not view.storage.resizable() else 0


def copies(
    views: Sequence[View], blank: Sequence[bool], allocate: Allocator = allocate
) -> list[Tensor]:
    """Copies that overlap and are aligned as the originals are. `blank` ones need no values."""
    if all(map(_is_small, views)) and len({id(view.storage) for view in views}) == len(views):
        return [view.tensor.clone() for view in views]
    made = [view.tensor for view in views]
    for first, last, places in stretches(views):
        source = views[places[0]]
        size_bytes, skew_bytes, device = last - first, skew_of(source), source.tensor.device
        if (
            device.type == "cpu"
            and _KEPT_FROM_BYTES <= size_bytes < HUGE_FROM_BYTES
            and not skew_bytes
        ):
            room = _scratch.take(size_bytes)
        else:
            room = allocate(size_bytes, skew_bytes, device)
        if not all(blank[place] for place in places):
            bytes_of(room, 0, last - first).copy_(bytes_of(source.storage, first, last))
        for place in places:
            old = views[place].tensor
            offset = (views[place].start - first) // old.element_size() if old.numel() else 0
            made[place] = old.new_empty(0).set_(room, offset, old.shape, old.stride())
    return made


def _is_small(view: View) -> bool:
    """Whether `clone` gives a copy of its blocks, with the same layout."""
    small = view.whole and view.last < _KEPT_FROM_BYTES
    return small and view.tensor.is_contiguous() and view.storage.resizable()


@functools.lru_cache(1 << 16)
def _layout(
    dtype: torch.dtype, shape: Sequence[int], strides: Sequence[int], offset: int, total_bytes: int
) -> tuple[int, int, int, int, bool, bool, int]:
    """The fields of a `View`."""
    extent, dense = int(0 not in shape), True
    for stride, size in sorted(zip(strides, shape, strict=True)):
        if extent and stride and size > 1:
            dense &= stride == extent
            extent += (size - 1) * stride
    start = offset * dtype.itemsize if extent else 0
    stop = start + extent * dtype.itemsize
    last = min(total_bytes, stop + -stop % BLOCK_BYTES)
    first = min(last, start - start % BLOCK_BYTES)
    form = draw(repr((dtype, tuple(shape), strides, start - first)))
    return start, stop, first, last, dense, dense and (start, stop) == (first, last), form


def _tracking_of(tensor: Tensor) -> TrackedStorage | None:
    return tensor.untyped_storage().replayaudit_tracking  # type: ignore[attr-defined,no-any-return]


def track(storage: Any) -> TrackedStorage:
    if not storage.replayaudit_tracking:
        storage.replayaudit_tracking = TrackedStorage(storage)
    return storage.replayaudit_tracking  # type: ignore[no-any-return]


def _marking_exposed(give_pointer: Any) -> Any:
    """Wraps a method that gives out a pointer, so that the storage is marked as exposed."""

    @functools.wraps(give_pointer)
    def give(owner: Any, *args: Any, **kwargs: Any) -> Any:
        caller = sys._getframe(1).f_globals.get("__name__", "")
        if caller.startswith("replayaudit.torch.") or _inside_an_operator():
            return give_pointer(owner, *args, **kwargs)
        storage = owner.untyped_storage() if isinstance(owner, Tensor) else owner
        tracked = track(storage)
        if not caller.startswith(_NEVER_WRITE):
            tracked.exposed |= not tracked.armed
        elif tracked.armed:
            with unwatched():
                whole = bytes_of(storage, 0, storage.nbytes())
            with reading_by_pointer([whole]):
                return give_pointer(owner, *args, **kwargs)
        return give_pointer(owner, *args, **kwargs)

    return give


def _untracking(resize: Any) -> Any:
    @functools.wraps(resize)
    def resize_(storage: torch.UntypedStorage, size_bytes: int) -> Any:
        untrack(storage)
        return resize(storage, size_bytes)

    return resize_


torch.UntypedStorage.replayaudit_tracking = None  # type: ignore[attr-defined]
# FSDP2 frees and reallocates its gathered weights this way, and no dispatch mode is told.
torch.UntypedStorage.resize_ = _untracking(torch.UntypedStorage.resize_)  # type: ignore[method-assign]
for _owner in (Tensor, torch.UntypedStorage):
    _owner.data_ptr = _marking_exposed(_owner.data_ptr)  # type: ignore[method-assign]
Tensor.__dlpack__ = _marking_exposed(Tensor.__dlpack__)  # type: ignore[method-assign]
torch.to_dlpack = torch.utils.dlpack.to_dlpack = _marking_exposed(torch._C._to_dlpack)  # type: ignore[attr-defined]
