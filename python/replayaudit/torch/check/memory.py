"""Notices values that change while they sit in memory.

Each storage has a *seal*: a fingerprint for each of its blocks, taken when a call writes them and
checked when a call has read them.

A broken seal is the hardware's doing only if no software can have written there. Scripts do write
past the dispatcher: through NumPy, raw pointers, extensions and other threads. But each of those
must first ask PyTorch for a writable pointer, and that clears a storage's copy-on-write flag. So we
set that flag between calls (it copies nothing, as no copy is kept). A storage whose flag we find
cleared has been *lent*, and a change in it never counts against the chip.
"""

import contextlib
import functools
from collections.abc import Iterable, Iterator, Sequence
from typing import Any

import torch
from torch import Tensor

from replayaudit.torch.check import fingerprint
from replayaudit.torch.check.fingerprint import BLOCK_BYTES, Fingerprint, bytes_of, unwatched

ALIGNMENT_BYTES = 64

_is_copy_on_write = torch._C._is_cow_tensor


class Seal:
    """What is known of one storage. It is an attribute of that storage, and goes when it goes."""

    __slots__ = (
        *("armed", "blank", "filling", "in_flight", "lent"),
        *("period", "size_bytes", "spare", "table", "taken_in"),
    )

    def __init__(self, lent: bool) -> None:
        self.lent = lent
        #: We have set its copy-on-write flag.
        self.armed = False
        #: The table counts only while this is the memory's current period.
        self.period = -1
        self.table: fingerprint.Table = None
        self.size_bytes = 0
        #: It was allocated, and no call has written it.
        self.blank = False
        #: Whether this period's first call read it or overwrote it. None before that call.
        self.taken_in: bool | None = None
        #: How many collectives are using it, and the bytes that they are writing.
        self.in_flight = 0
        self.filling: tuple[tuple[int, int], ...] = ()
        #: A second copy of its bytes, if it holds values that cannot be computed again.
        self.spare: Tensor | None = None


class View:
    """Where a tensor lies in its storage. All sizes are in bytes."""

    __slots__ = ("dense", "first", "last", "seal", "start", "stop", "storage", "tensor", "whole")
    seal: Seal

    def __init__(self, tensor: Tensor) -> None:
        self.tensor, self.storage = tensor, tensor.untyped_storage()
        width, total = tensor.element_size(), self.storage.nbytes()
        self.start = start = int(tensor.storage_offset()) * width
        if tensor.is_contiguous():
            self.stop, self.dense = start + tensor.nbytes, True
        else:
            extent, self.dense = _extent(tensor.shape, tensor.stride())
            self.stop = start + extent * width
        #: It is all that the storage holds.
        self.whole = self.dense and self.stop - start == total
        #: The bounds of the blocks that it touches.
        self.first, self.last = 0, total
        if not self.whole:
            self.last = min(total, self.stop + -self.stop % BLOCK_BYTES)
            self.first = min(self.last, start - start % BLOCK_BYTES)
            if start == self.stop:
                self.first = self.last = 0

    def fingerprint(self) -> Fingerprint:
        """Of its own elements, without its neighbours in the same blocks."""
        if self.dense:
            return fingerprint.fingerprint_of_bytes(self.tensor, self.stop - self.start)
        return fingerprint.fingerprint(self.tensor)

    def fingerprint_of_blocks(self) -> Fingerprint:
        """What a scan of it would find."""
        blocks = bytes_of(self.storage, self.first, self.last)
        return fingerprint.fingerprint_of_bytes(blocks, len(blocks))

    def overlaps(self, other: "View") -> bool:
        return self.storage is other.storage and self.start < other.stop and other.start < self.stop


class Memory:
    """Call `open`, then `scan`, then `close`, and all of them `unwatched`."""

    def __init__(self) -> None:
        self._period = 0
        #: Whether what is written gets a spare copy.
        self.sparing = False

    def begin_period(self, kept: Iterable[Tensor] = ()) -> None:
        """Drops all seals but those of `kept`. Between steps, loaders may refill any other."""
        self._period += 1
        for tensor in kept:
            seal = vars(tensor.untyped_storage()).get("seal")
            if seal and seal.period == self._period - 1:
                seal.period, seal.taken_in = self._period, None

    def is_sealed(self, tensor: Tensor) -> bool:
        seal = vars(tensor.untyped_storage()).get("seal")
        return bool(seal and seal.period == self._period)

    def open(self, view: View) -> bool:
        """Readies a storage for a call. Returns whether it had a seal."""
        storage = view.storage
        seal = vars(storage).get("seal")
        if seal is None:
            # NumPy's memory, mapped files and shared memory cannot be resized.
            seal = vars(storage)["seal"] = Seal(lent=not storage.resizable())
        elif seal.armed:
            seal.armed = False
            seal.lent |= not _is_copy_on_write(view.tensor)
            storage.data_ptr()  # Some kernels would fail on clearing the flag from their threads.
        view.seal = seal
        if seal.period == self._period and seal.size_bytes == storage.nbytes():
            return True
        seal.period, seal.size_bytes = self._period, storage.nbytes()
        seal.table, seal.spare = fingerprint.new_table(storage, view.tensor.is_cpu), None
        seal.taken_in = None
        return False

    def scan(self, view: View) -> tuple[Fingerprint, Fingerprint]:
        """Seals a view's blocks anew. Returns their fingerprint by the old seal, and by the new."""
        seal = view.seal
        both = fingerprint.scan(view.storage, view.first, view.last, seal.table)
        for start, stop in seal.filling:
            fingerprint.clear(seal.table, start, stop)
        return both

    def written(self, view: View) -> Fingerprint:
        """Seals what a call has written, and returns the fingerprint of just those elements."""
        blocks = self.scan(view)[1]
        view.seal.blank = False
        if view.seal.taken_in is None:
            view.seal.taken_in = False
        return blocks if view.whole else view.fingerprint()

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

    def keep_spare(self, view: View) -> None:
        seal, now = view.seal, bytes_of(view.storage, 0, view.seal.size_bytes)
        if seal.spare is None:
            seal.spare = now.clone()
        else:
            seal.spare[view.first : view.last] = now[view.first : view.last]

    def close(self, view: View) -> None:
        seal = view.seal
        if not (seal.armed or seal.lent or seal.in_flight) and seal.size_bytes:
            try:
                torch._lazy_clone(view.tensor)
                seal.armed = True
            except RuntimeError:  # It is not of PyTorch's own allocator.
                seal.lent = True


@contextlib.contextmanager
def borrowed(tensors: Sequence[Tensor]) -> Iterator[None]:
    """Lets the audit's own code, which only reads them, take pointers without leaving a mark."""
    seals = ((each, vars(each.untyped_storage()).get("seal")) for each in tensors)
    armed = [each for each, seal in seals if seal and seal.armed and _is_copy_on_write(each)]
    yield
    with unwatched():
        for tensor in armed:
            torch._lazy_clone(tensor)


def was_taken_in(tensor: Tensor) -> bool:
    """Whether this period's calls read what the tensor held before the period began."""
    seal = vars(tensor.untyped_storage()).get("seal")
    return bool(seal and seal.taken_in)


def unseal(storage: torch.UntypedStorage) -> None:
    """For a storage that is about to be written or replaced, and not by a checked call."""
    if seal := vars(storage).get("seal"):
        if seal.armed:
            storage.data_ptr()
        seal.period, seal.armed, seal.spare = -1, False, None


def restore_spares(tensors: Sequence[Tensor]) -> None:
    """Undoes whatever has happened to these since a call last wrote them."""
    with borrowed(tensors), unwatched():
        for storage in (tensor.untyped_storage() for tensor in tensors):
            seal = vars(storage).get("seal")
            if seal and seal.spare is not None:
                bytes_of(storage, 0, len(seal.spare)).copy_(seal.spare)
                fingerprint.scan(storage, 0, len(seal.spare), seal.table)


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
    return room[skew_bytes:] if skew_bytes else room


def skew_of(view: View) -> int:
    """Only memory that is not PyTorch's own can be misaligned."""
    return view.storage.data_ptr() % ALIGNMENT_BYTES if not view.storage.resizable() else 0


def copies(views: Sequence[View], blank: Sequence[bool]) -> list[Tensor]:
    """Copies that overlap and are aligned as the originals are. `blank` ones need no values."""
    made = [view.tensor for view in views]
    for first, last, places in stretches(views):
        source = views[places[0]]
        room = allocate(last - first, skew_of(source), source.tensor.device)
        if not all(blank[place] for place in places):
            bytes_of(room, 0, last - first).copy_(bytes_of(source.storage, first, last))
        for place in places:
            old = views[place].tensor
            offset = (views[place].start - first) // old.element_size() if old.numel() else 0
            made[place] = old.new_empty(0).set_(room, offset, old.shape, old.stride())
    return made


@functools.lru_cache(4096)
def _extent(shape: Sequence[int], strides: Sequence[int]) -> tuple[int, bool]:
    """How many elements lie between a view's first and last, and whether all belong to it."""
    extent, dense = 1, True
    for stride, size in sorted(zip(strides, shape, strict=True)):
        if stride and size > 1:
            dense &= stride == extent
            extent += (size - 1) * stride
    return extent, dense


def _unsealing(resize: Any) -> Any:
    @functools.wraps(resize)
    def resize_(storage: torch.UntypedStorage, size_bytes: int) -> Any:
        unseal(storage)
        return resize(storage, size_bytes)

    return resize_


# FSDP2 frees and reallocates its gathered weights this way, and no dispatch mode is told.
torch.UntypedStorage.resize_ = _unsealing(torch.UntypedStorage.resize_)  # type: ignore[method-assign]
