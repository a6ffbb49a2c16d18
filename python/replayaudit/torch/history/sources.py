"""Accounts for the bytes that work between steps reads, so that none rests on the chip's word.

Such bytes must be as a followed operator left them, or as a replayer's own set-up makes them. Or
else they come from the host, or a step's claim answers for them. Whatever another thread or a
foreign kernel has written fits none of these.
"""

import enum
import gc
import threading
from collections.abc import Iterable, Iterator
from dataclasses import dataclass
from weakref import WeakKeyDictionary, WeakValueDictionary

import torch
from torch import Tensor, UntypedStorage

from replayaudit.torch import internals
from replayaudit.torch.kernels.fingerprint import Fingerprint, fingerprint, is_wrapper
from replayaudit.torch.state.training import State

#: A larger storage is not fingerprinted again for each part of it that is written.
_MAX_PATCHED_BYTES = 4 << 20
#: A generator gives its state without any operator.
_RANDOM_STATE_BYTES = torch.Generator().get_state().nbytes
#: Batch norms write these without counting it.
_STATISTICS = "running_mean", "running_var"


class _Mark(enum.Enum):
    #: It was there before the audit began.
    SET_UP = enum.auto()
    #: A gradient, an update or another rank has made it, and has a record of its own.
    CLAIMED = enum.auto()


@dataclass(eq=False)
class Source:
    """A storage that an operator or a batch has read. Only if that matters is it fingerprinted."""

    storage: UntypedStorage | None
    #: As the last followed operator left it. None if it is as the set-up made it.
    left: Fingerprint | None
    found: Fingerprint = 0
    is_logged: bool = False

    def settle(self) -> None:
        """Call it before a followed operator writes the storage, and before it is logged."""
        if (storage := self.storage) is not None:
            self.found, self.storage = _fingerprint_of(storage), None


class Sources:
    def __init__(self, state: State) -> None:
        self._state = state
        self._accounts = WeakKeyDictionary[UntypedStorage, Fingerprint | _Mark]()
        #: By the `id` of their storages, those that are not settled yet.
        self._open = WeakValueDictionary[int, Source]()
        #: The fingerprints of what the set-up left on the host. The chip cannot change those.
        self._on_host = WeakKeyDictionary[UntypedStorage, Fingerprint]()
        #: While a micro-batch runs: how often each tensor that it found had been written.
        self._writes: WeakKeyDictionary[UntypedStorage, int] | None = None
        self._thread, self._knows_the_state = 0, False

    def start(self) -> None:
        self._thread = threading.get_ident()
        self._accounts.update(dict.fromkeys(_of_the_set_up(self._state), _Mark.SET_UP))
        self.note_claimed(internals.locals_of(self._state.extra_tensors()))

    def clear(self) -> None:
        self._accounts.clear()

    def is_claimed(self, tensor: Tensor) -> bool:
        return self._accounts.get(tensor.untyped_storage()) is _Mark.CLAIMED

    def claim_if_a_copy(self, tensor: Tensor) -> None:
        """One that has the very bits of a part of the state is as good, however it was made.

        It waits for the device, as Python does for the values.
        """
        is_here = threading.get_ident() == self._thread
        if is_here and is_whole(tensor) and self.read([tensor]) is None:
            written = filter(self.is_claimed, internals.locals_of(self._state.buffers().values()))
            parts = [*internals.locals_of(self._state.tensors().values()), *written]
            alike = (int(fingerprint(each)) for each in parts if each.nbytes == tensor.nbytes)
            if int(fingerprint(tensor)) in alike:
                self.note_claimed([tensor])

    def read(self, tensors: Iterable[Tensor]) -> set[Source] | None:
        """What must be checked of them. None if nothing accounts for one."""
        found = set()
        for each in storages(tensors):
            if each not in self._accounts and not self._is_from_the_host(each):
                self._claim_the_state()
                if each not in self._accounts:
                    return None
            if (account := self._accounts.get(each, _Mark.CLAIMED)) is not _Mark.CLAIMED:
                found.add(self._source(each, None if isinstance(account, _Mark) else account))
        return found

    def before_write(self, tensors: Iterable[Tensor]) -> None:
        for each in storages(tensors):
            if source := self._open.pop(id(each), None):
                source.settle()

    def note_written(self, tensors: Iterable[Tensor]) -> None:
        """For a followed operator's outputs."""
        for tensor in tensors:
            for each in storages([tensor]):
                account = self._accounts.get(each)
                if account is _Mark.CLAIMED or (account is None and _is_the_hosts(each)):
                    continue
                is_cheap = is_whole(tensor) or each.nbytes() <= _MAX_PATCHED_BYTES
                if is_cheap and each.device.type == self._state.device.type:
                    self._accounts[each] = _fingerprint_of(each)
                else:
                    self._accounts.pop(each, None)

    def note_allocated(self, tensors: Iterable[Tensor]) -> None:
        """A foreign kernel's output begins like this, and then has other bytes."""
        self.note_written(each for each in tensors if each.nbytes <= _MAX_PATCHED_BYTES)

    def note_adopted(self, tensors: Iterable[Tensor]) -> None:
        """For those that are pointed to a bare storage, which the host has filled as a rule."""
        self.note_written(t for t in tensors if t.untyped_storage() not in self._accounts)

    def note_claimed(self, tensors: Iterable[Tensor]) -> None:
        self._accounts.update(dict.fromkeys(storages(tensors), _Mark.CLAIMED))

    def note_leftovers(self, tensors: list[Tensor], has_ended: bool) -> None:
        """Takes them as a micro-batch begins and ends. Its claim has those that it has written."""
        before, self._knows_the_state = self._writes, False
        now = [(each, t, internals.version_of(t)) for t in tensors for each in storages([t])]
        if before is None:
            self._writes = WeakKeyDictionary({each: writes for each, _, writes in now})
        elif has_ended:
            self._writes = None
            for each, tensor, writes in now:
                is_new = each not in before and each not in self._accounts
                if is_new or (before.get(each, writes) != writes and is_whole(tensor)):
                    self.before_write([tensor])
                    self._accounts[each] = _Mark.CLAIMED

    def _source(self, storage: UntypedStorage, left: Fingerprint | None) -> Source:
        if storage.device.type != self._state.device.type:
            if storage not in self._on_host:
                self._on_host[storage] = _fingerprint_of(storage)
            return Source(None, None, self._on_host[storage])
        source = self._open.get(id(storage))
        if not source or source.storage is not storage:
            source = self._open[id(storage)] = Source(storage, left)
        return source

    def _is_from_the_host(self, storage: UntypedStorage) -> bool:
        is_random_state = storage.device.type == "cpu" and storage.nbytes() == _RANDOM_STATE_BYTES
        is_elsewhere = storage.device.type != self._state.device.type
        return is_elsewhere or is_random_state or _is_the_hosts(storage)

    def _claim_the_state(self) -> None:
        """But for `extra`, since the script's `state_dict` must not run within an operator."""
        if not self._knows_the_state and threading.get_ident() == self._thread:
            self._knows_the_state = True
            self.note_claimed(_of_the_state(self._state))


def made_by_the_set_up(state: State) -> set[int]:
    """For a replayer: the fingerprints of all that its own script has made so far."""
    return set(map(int, [_fingerprint_of(each) for each in _of_the_set_up(state)]))


def storages(tensors: Iterable[Tensor]) -> Iterator[UntypedStorage]:
    plain = (each for each in tensors if each.layout is torch.strided)
    return (each.untyped_storage() for each in plain if not is_wrapper(type(each)))


def is_whole(tensor: Tensor) -> bool:
    """Whether it has all the bytes of its storage."""
    return all(tensor.nbytes == each.nbytes() for each in storages([tensor]))


def _of_the_set_up(state: State) -> set[UntypedStorage]:
    kinds, alive = {Tensor, torch.nn.Parameter}, gc.get_objects()
    tensors = (each for each in alive if type(each) in kinds and internals.is_plain(each))
    found = {each for each in storages(tensors) if not _is_the_hosts(each)}
    return found - set(
        storages([*_of_the_state(state), *internals.locals_of(state.extra_tensors())])
    )


def _of_the_state(state: State) -> list[Tensor]:
    statistics = (each for name, each in state.buffers().items() if name.endswith(_STATISTICS))
    rates = (each for each in internals.tree_leaves(state.settings()) if isinstance(each, Tensor))
    others = *state.gradients(), *statistics, *rates
    return list(internals.locals_of([*state.tensors().values(), *others]))


def _is_the_hosts(storage: UntypedStorage) -> bool:
    """Whether it has no values, or they lie in an array, a file or another process's memory."""
    if storage.device.type == "cpu" and not storage.resizable():
        return True
    return storage.device.type == "meta" or not storage.nbytes()


def _fingerprint_of(storage: UntypedStorage) -> Fingerprint:
    with internals.unwatched():
        return fingerprint(torch.empty(0, dtype=torch.uint8, device=storage.device).set_(storage))
