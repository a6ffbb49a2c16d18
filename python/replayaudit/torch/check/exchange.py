"""Checks what ranks send to each other.

For a collective that only copies, each message must arrive with the fingerprint that it left with.
Each rank adds up its fingerprints with weights that cancel over the group if all copies are exact,
and the tally sums those. A sum over ranks is checked in other ways (sums.py).

The terms of a collective that some rank has not finished cannot cancel. So each collective has a
name, which is the same on all of its ranks, and they agree on which names to leave out.
"""

import contextlib
import threading
import weakref
from collections import Counter
from collections.abc import Callable, Sequence
from typing import Any

import torch

from replayaudit.digest import draw
from replayaudit.torch import internals
from replayaudit.torch.check.fingerprint import Fingerprint, sure_fingerprint
from replayaudit.torch.check.sums import Sums
from replayaudit.torch.record import parcel
from replayaudit.torch.record.collectives import OPERATORS, Collective, WatchedWork, call_at_return

#: For each buffer, the `id` of the last collective that was launched to fill it.
_fillers = weakref.WeakKeyDictionary[torch.UntypedStorage, int]()


class Exchange:
    """This rank's terms for the collectives of one run of the gradient, or of one update."""

    def __init__(self, device: torch.device, sums_twice: bool = False) -> None:
        """`sums_twice` adds collectives, so it must be the same on all ranks that share a sum."""
        self.sums, self.sums_twice = Sums(device), sums_twice
        #: The fingerprints of summands as the job gave them, and as they were sent.
        self._given: list[Fingerprint] = []
        self._sent: list[Fingerprint] = []
        self.fingerprints: list[Fingerprint] = []
        self._weights: list[tuple[str, str, int]] = []  # with each one's party and name
        #: For each all-gather, where the fingerprints of this rank's part are.
        self.shards: list[slice] = []
        #: How many collectives there were, and those that were not done at the last.
        self.count, self._pending = 0, list[tuple[Collective, WatchedWork]]()
        #: Handles from `only_twins`. One that is dropped before it is done keeps its buffers.
        self._unchecked: list[WatchedWork] = []
        self._lock = threading.Lock()  # DDP's sums arrive on other threads.
        #: Messages sent, less messages received. The terms cancel only if this does too.
        self.unanswered = 0
        #: By name: the messages' sizes, weighted as their fingerprints are.
        self._sizes = Counter[str]()
        #: How many collectives each group has had.
        self._numbers = Counter[str]()
        #: The names that this rank had not finished at the tally, and those that any rank had not.
        self.unfinished, self.left_out = set[str](), set[str]()
        self._unread = set[str]()
        #: For each wait for something that began before this exchange: whether that can be
        #: waited for again.
        self.earlier_waits = set[bool]()
        #: Whether its step is over. A job that waits so late may have used a buffer again.
        self.is_old = False

    def on_call(
        self, func: Any, run: Callable[..., Any], args: Sequence[Any], kwargs: dict[str, Any]
    ) -> Any:
        """A listener that checks collectives, and nothing else."""
        if func not in OPERATORS:
            return run(*args, **kwargs)
        return self.run(Collective(func, args, kwargs), lambda: run(*args, **kwargs), lambda: None)

    def only_twins(
        self, func: Any, run: Callable[..., Any], args: Sequence[Any], kwargs: dict[str, Any]
    ) -> Any:
        """A listener that checks nothing, but makes the twins that other ranks may be making."""
        if func not in OPERATORS or not self._has_twin(call := Collective(func, args, kwargs)):
            return run(*args, **kwargs)
        with internals.unwatched():
            launch_twin, _ = call.negated()
        result, handle = self._launched(call, run(*args, **kwargs), launch_twin, lambda: None)
        self._unchecked = [each for each in (*self._unchecked, handle) if not each.has_arrived]
        return result

    def run(self, call: Collective, launch: Callable[[], Any], then: Callable[[], None]) -> Any:
        """Launches a collective. `then` is called as its result arrives."""

        def arrived() -> None:
            # The job may have freed a buffer without ever reading it.
            if all(map(parcel.has_memory, call.received)) and not (self.is_old and _is_gone(call)):
                with self._lock:
                    self._arrived(call)
                    if negated:
                        self.sums.compare(call.group.group_name, call.received, negated)
                    # A functional sum that is done before it returns must return what was checked.
                    if negated and call_at_return(lambda: self._add(call, call.received, -1)):
                        self._add(call, call.received, 1)
                then()
            else:
                with self._lock:
                    self._unread |= call.names_to_leave_out()

        launch_twin, negated, given = None, list[torch.Tensor](), list[Fingerprint]()
        sent, watched = list[Fingerprint](), list[torch.Tensor]()
        with self._lock, internals.unwatched():
            if self._has_twin(call):
                given, sent, watched = _summands_of(call)
                launch_twin, negated = call.negated()
            call.number = self._numbers[call.party]
            self._leaving(call, 1)
            _fillers.update(dict.fromkeys(_buffers_of(call), id(call)))
        # Gloo's threads take a pointer to what is sent, which clears a held buffer's copy-on-write
        # flag (see held.py). Two that clear one flag at once crash, so this thread clears it first.
        for each in call.sent if call.pattern in ("gather", "broadcast") else ():
            if each.is_cpu:
                each.untyped_storage().data_ptr()
        try:
            result = launch()
        except Exception:  # Nothing was sent, and the script may go on by another way.
            with self._lock, internals.unwatched():
                self._leaving(call, -1)
            raise
        with internals.unwatched():
            self._given += given
            self._sent += [*sent, *map(sure_fingerprint, watched)]
        result, handle = self._launched(call, result, launch_twin, arrived)
        self._pending = [p for p in (*self._pending, (call, handle)) if not p[1].has_arrived]
        self.count += 1
        return result

    def wrong_sums(self) -> list[Fingerprint]:
        """Completes the checks, for a tally. All ranks call it.

        It waits for what the job has not, in groups whose ranks meet for a known sum anyway.
        """
        under_way = [call for call, _ in self._pending]
        for call, handle in self._pending:
            in_step = call.pattern != "pair" and self.sums.has_kinds(call.party)
            if in_step and not call.result_was_written(under_way):
                with contextlib.suppress(RuntimeError):  # The job gets it from its own `wait`.
                    handle.wait()
        self.note_unfinished()
        return [self.sums.wrong()]

    def note_unfinished(self) -> None:
        """What arrives after this stays unfinished, so another thread cannot upset the tally."""
        self._pending = [each for each in self._pending if not each[1].has_arrived]
        names = (call.names_to_leave_out() for call, _ in self._pending if call.received)
        with self._lock:
            self.unfinished = self._unread.union(*names)

    def leave_out(self, names: set[str]) -> list[Fingerprint]:
        """Leaves out just those. Returns `wrong_sums` for the rest. All ranks call it."""
        self.left_out = self.sums.left_out = names
        return [self.sums.unbalanced()]

    def waiting(self) -> list[list[Fingerprint]]:
        """What must be resolved before its tally."""
        return [self.fingerprints, self._given, self._sent, *self.sums.differences.values()]

    def changed_a_summand(self) -> bool:
        return self._given != self._sent

    def has_inexact_sum(self) -> bool:
        """Whether a sum is wrong in any bit, or this rank's part of one."""
        return self.changed_a_summand() or any(map(any, self.sums.differences.values()))

    def is_incomplete(self) -> bool:
        """Whether something that it was to receive is missing, so that no terms can cancel."""
        return not self.unfinished <= self.left_out

    def overlaps_other_steps(self) -> bool:
        """Whether the job has waited for a single message that it had begun before.

        A rerun would wait for that again, for ever, or take a message that is meant for later.
        """
        keeps_one_posted = any(call.pattern == "pair" for call, _ in self._pending)
        return False in self.earlier_waits or (keeps_one_posted and bool(self.earlier_waits))

    def names(self) -> set[str]:
        with self._lock:
            return set(self._sizes)

    def misfit(self) -> int:
        """Sums to 0 over the ranks if both ends of each message gave one size, as they need not."""
        with self._lock:
            return sum(size for name, size in self._sizes.items() if name not in self.left_out)

    def wait(self) -> None:
        """Waits for the collectives that the job has not waited for."""
        for _, handle in self._pending:
            handle.wait()

    def imbalance(self) -> Counter[str]:
        """This rank's term for each group. A group's terms sum to 0 if its copies were exact."""
        totals = Counter[str]()
        for each, (group, name, weight) in zip(self.fingerprints, self._weights, strict=False):
            if name not in self.left_out:
                totals[group] += draw(int(each)) * weight
        return totals

    def _has_twin(self, call: Collective) -> bool:
        negatable = all(each.element_size() > 1 for each in call.sent)  # as float8 is not
        return self.sums_twice and bool(call.scale) and call.size > 1 and negatable

    def _launched(
        self,
        call: Collective,
        result: Any,
        launch_twin: Callable[[], Any] | None,
        arrived: Callable[[], None],
    ) -> tuple[Any, WatchedWork]:
        """Launches any twin of a collective that is under way, and gives the two one handle."""
        if call.scale:
            self.sums.note_kinds(call.party, call.size, call.sent, call.split, bool(launch_twin))
        call.let_go()
        with internals.unwatched():
            twin = launch_twin and launch_twin()
        return WatchedWork.put_in(result, arrived, twin)

    def _leaving(self, call: Collective, sign: int) -> None:
        """A `sign` of -1 takes it back."""
        self._numbers[call.party] += sign * (call.pattern != "pair")
        if call.pattern == "gather":
            self.shards.append(slice(at := len(self.fingerprints), at + len(call.sent)))
        if call.pattern in ("broadcast", "pair", "gather", "deal"):
            self._add(call, call.sent, -sign * (call.size if call.pattern == "broadcast" else 1))
            self.unanswered += sign * (
                bool(call.sent) - bool(call.received) if call.pattern == "pair" else 0
            )
        elif call.pattern == "split":
            for to, piece in enumerate(call.pieces(call.sent, call.sent_sizes)):
                self._add(call, [piece], -sign * _route(call, call.index, to))
        elif call.scale:
            self.sums.sent(call.group.group_name, call.size, call.sent, call.split, sign)
            if call.pattern == "scatter":  # This cancels only if all of its ranks are watching.
                weight = sign * (1 if call.index else 1 - call.size)
                self._sizes[call.name] += weight * sum(each.nbytes for each in call.sent)

    def _arrived(self, call: Collective) -> None:
        if call.pattern in ("broadcast", "pair", "deal"):
            self._add(call, call.received, 1)
        elif call.pattern == "split":
            for by, piece in enumerate(call.pieces(call.received, call.received_sizes)):
                self._add(call, [piece], _route(call, by, call.index))
        elif call.pattern in ("reduce", "gather"):  # All should have the same as the first rank.
            for place, each in enumerate(call.received):
                weight = 1 if call.index else 1 - call.size
                self._add(call, [each], weight * _route(call, place, place))
        if call.pattern == "gather":
            self._add(call, call.own_pieces(), 1)
        if call.scale:
            share = None if call.pattern == "scatter" else (call.index, call.size)
            self.sums.received(call.group.group_name, call.received, call.scale, share)

    def _add(self, call: Collective, tensors: Sequence[torch.Tensor], weight: int) -> None:
        self.fingerprints += map(sure_fingerprint, tensors)
        self._sizes[name := call.name] += weight * sum(each.nbytes for each in tensors)
        self._weights += [(call.party, name, weight)] * len(tensors)


def _buffers_of(call: Collective) -> list[torch.UntypedStorage]:
    return [each.untyped_storage() for each in call.received if internals.is_plain(each)]


def _is_gone(call: Collective) -> bool:
    """Whether the job, or a later collective, may have written over its result.

    A write that may have been the collective's own counts too, since a wrong guess stops the job.
    """
    refilled = any(_fillers.get(each) != id(call) for each in _buffers_of(call))
    has_no_version = any(each.is_inference() for each in call.received)
    return refilled or has_no_version or call.result_was_written([])


def _summands_of(
    call: Collective,
) -> tuple[list[Fingerprint], list[Fingerprint], list[torch.Tensor]]:
    """The fingerprints of a sum's terms as the job gave them, and as they are sent.

    The terms that it does not overwrite come third, to be read after its launch instead.
    """
    filled = {id(each.untyped_storage()) for each in call.received}
    kept = [each for each in call.sent if id(each.untyped_storage()) not in filled]
    if call.given is None or len(call.sent) != 1:
        return list(map(sure_fingerprint, kept)), [], kept
    return [call.given], [] if kept else [sure_fingerprint(call.sent[0])], kept


def _route(call: Collective, sender: int, receiver: int) -> int:
    """A weight for each pair of ranks, so that a piece that went astray does not cancel."""
    return int(1 + sender * call.size + receiver)
