"""Lets several reductions share one round of the tree, so that a start waits for few.

All ranks make the same reductions in the same order, but a rank need not wait for each. It queues
those whose result it does not need yet, and they travel with its next round. Ranks may enter that
round at different places. So it settles only the reductions that all of them have reached, and a
rank that needs a later one takes another round. All ranks thus learn the same results in the same
round and the same order, and the first of several refusals is the one that is raised.

Within `going_ahead`, that also goes for refusals and for what rank 0 tells the others.
"""

import contextlib
import struct
import sys
from collections.abc import Callable, Iterator, Sequence
from contextvars import ContextVar
from dataclasses import dataclass
from typing import Protocol

from replayaudit.job import PeerLostError

Merge = Callable[[list[bytes]], bytes]

_SHARED, _LATER, _CHECK, _TOLD = b"s", b"l", b"c", b"0"
_LENGTH = struct.Struct("<Q")

_goes_ahead = ContextVar("goes_ahead", default=False)


class Channel(Protocol):
    """A lane of the side channel."""

    shared: "SharedRounds"

    def all_reduce(self, item: bytes, merge: Merge = ...) -> bytes: ...

    def take_round(self, item: bytes, merge: Merge, kind: bytes) -> bytes: ...


@dataclass(slots=True)
class Reduction:
    kind: bytes
    item: bytes
    merge: Merge
    then: Callable[[bytes], object] = bool
    result: bytes | None = None


class SharedRounds:
    """The reductions of one lane that are not settled yet."""

    def __init__(self, channel: Channel) -> None:
        self._channel, self._queue = channel, list[Reduction]()
        #: What rank 0 has told ahead of this rank, by the place that it will have in the queue.
        self._told: list[bytes] = []
        #: The first error that a result has raised. No caller may swallow it and go on.
        self.error: Exception | None = None

    def now(self, item: bytes, merge: Merge, kind: bytes) -> bytes:
        """Waits for a reduction. Raises what the results of earlier ones raise."""
        if self.error and sys.exception() is not self.error:  # Ranks may clean up together.
            raise self.error
        last = Reduction(kind, item, merge)
        while self._queue and last.result is None:
            self._share([*self._queue, last])
        self._told = []  # Rank 0 cannot have gone beyond this one.
        return self._channel.take_round(item, merge, kind) if last.result is None else last.result

    def later(self, item: bytes, merge: Merge, then: Callable[[bytes], object]) -> None:
        """Queues a reduction. A later round gives its result to `then`, and raises its error."""
        self.add(Reduction(_LATER, item, merge, then))

    def settle(self) -> None:
        """Waits for all that this rank has queued."""
        while self._queue:
            self._share(self._queue)

    def add(self, reduction: Reduction) -> None:
        if self.error:
            raise self.error
        self._queue.append(reduction)

    def hear(self, item: bytes | None) -> bytes:
        """Rank 0 gives the item, and goes on. The others wait only until that has reached them."""
        self.add(told := Reduction(_TOLD, item or b"", b"".join))
        if item is not None:
            return item
        self.deliver()
        if told.result is not None:
            return told.result
        return _without_kind(self._told[len(self._queue) - 1], _TOLD)

    def deliver(self) -> None:
        """Waits until what rank 0 has told, up to this rank's place, has reached all ranks."""
        while any(each.kind == _TOLD for each in self._queue[len(self._told) :]):
            self._share(self._queue)

    def _share(self, reductions: Sequence[Reduction]) -> None:
        """A message has the items that all its ranks have reached, and all that rank 0 tells."""

        def merge(messages: list[bytes]) -> bytes:
            reached, ahead = zip(*(map(_split, _split(each)) for each in messages), strict=True)
            merged = [
                each.kind + each.merge([_without_kind(item, each.kind) for item in items])
                for each, *items in zip(reductions, *reached, strict=False)
            ]
            return _joined([_joined(merged), _joined(ahead[0])])

        items = [each.kind + each.item for each in reductions]
        told = [each if each[:1] == _TOLD else each[:1] for each in items]
        mine = _joined([_joined(items), _joined(told)])
        results, told = map(_split, _split(self._channel.take_round(mine, merge, _SHARED)))
        self._told = told[len(results) :]
        settled, self._queue = reductions[: len(results)], self._queue[len(results) :]
        try:
            for each, result in zip(settled, results, strict=True):
                each.result = result[1:]
                each.then(each.result)
        except Exception as error:
            self._queue, self._told, self.error = [], [], error if _goes_ahead.get() else None
            raise


@contextlib.contextmanager
def going_ahead(channel: Channel) -> Iterator[None]:
    """Within it, a rank waits for `check` only if it objects, and rank 0 never waits for `tell`.

    So neither is a barrier, and an error may be raised a few calls later, but at its end at the
    latest. All ranks enter it. It must hold only work that a refused start may have done. And it
    must wait for other ranks only in rounds: `settle` before a fetch, and call none of the job's
    own code, which may run collectives.
    """
    shared, outer = channel.shared, _goes_ahead.set(True)
    try:
        try:
            yield
        except PeerLostError:
            raise
        except Exception:
            with contextlib.suppress(PeerLostError):  # Others may wait, or have an earlier error.
                shared.settle()
            raise
        shared.settle()
        if shared.error:
            raise shared.error
    finally:
        _goes_ahead.reset(outer)
        shared.error = None


def check(channel: Channel, objection: bytes, refuse: Callable[[bytes], object]) -> None:
    """Gives `refuse` the first rank's objection, or b"" if none has any. All ranks call it."""
    if not _goes_ahead.get():
        refuse(channel.all_reduce(objection, first_of))
        return
    channel.shared.add(Reduction(_CHECK, objection, first_of, refuse))
    if objection:
        channel.shared.settle()


def tell(channel: Channel, item: bytes | None) -> bytes:
    """Gives all ranks rank 0's item. All ranks call it, and the others give None."""
    return channel.shared.hear(item) if _goes_ahead.get() else channel.all_reduce(item or b"")


def let_others_follow(channel: Channel) -> None:
    """Call it before long work, or the others would begin theirs only when rank 0 has done its."""
    if _goes_ahead.get():
        channel.shared.deliver()


def first_of(items: list[bytes]) -> bytes:
    """A merge that keeps the lowest rank's item that is not empty."""
    return next(filter(None, items), b"")


def _without_kind(item: bytes, kind: bytes) -> bytes:
    if item[:1] != kind:
        raise PeerLostError("a rank is at another point of the audit")
    return item[1:]


def _joined(items: Sequence[bytes]) -> bytes:
    return b"".join(_LENGTH.pack(len(each)) + each for each in items)


def _split(message: bytes) -> list[bytes]:
    items, end = [], 0
    while end < len(message):
        start = end + _LENGTH.size
        end = start + _LENGTH.unpack_from(message, end)[0]
        items.append(message[start:end])
    return items
