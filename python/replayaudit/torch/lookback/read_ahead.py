"""Hides the storage's delay from a replayer, which reads a little of every rank's log in a step."""

import contextlib
from collections.abc import Callable, Iterator, Sequence
from concurrent.futures import ThreadPoolExecutor, wait
from typing import TypeVar

from replayaudit.torch.history.log_files import Source

#: How many ranks' files are read at once.
READERS = 64
#: What is kept of all ranks' files together, and at most of one's.
_KEPT_BYTES, _MAX_WINDOW_BYTES = 512 << 20, 256 << 10

T = TypeVar("T")


class ReadAhead:
    """A `Source` for one of so many `ranks`. It keeps what followed its last small read.

    A log only grows, so nothing that is kept can be out of date.
    """

    def __init__(self, source: Source, ranks: int) -> None:
        self._source, self._window_bytes = source, min(_KEPT_BYTES // ranks, _MAX_WINDOW_BYTES)
        self._name, self._at, self._kept = "", 0, b""

    def __str__(self) -> str:
        return str(self._source)

    def names(self, rank: int) -> list[str]:
        return self._source.names(rank)

    @contextlib.contextmanager
    def opened(self, rank: int, name: str) -> Iterator[Callable[[int, int], bytes]]:
        """The file is opened only if a read needs that."""
        readers: list[Callable[[int, int], bytes]] = []

        def read(size_bytes: int, at: int) -> bytes:
            start = at - self._at
            if name == self._name and 0 <= start <= len(self._kept) - size_bytes:
                return self._kept[start : start + size_bytes]
            if not readers:
                readers.append(stack.enter_context(self._source.opened(rank, name)))
            if size_bytes >= self._window_bytes:
                return readers[0](size_bytes, at)
            if kept := readers[0](self._window_bytes, at):
                self._name, self._at, self._kept = name, at, kept
            return kept[:size_bytes]

        with contextlib.ExitStack() as stack:
            yield read


class Readers:
    def __init__(self) -> None:
        self._threads = ThreadPoolExecutor(READERS, "replayaudit reading")

    def map(self, read: Callable[[int], T], ranks: Sequence[int]) -> list[T]:
        """Raises the first rank's error, once no thread is at work any more."""
        if len(ranks) < 2:
            return list(map(read, ranks))
        count = -(-len(ranks) // READERS)

        def read_from(at: int) -> list[T]:
            return list(map(read, ranks[at : at + count]))

        wait(futures := [self._threads.submit(read_from, at) for at in range(0, len(ranks), count)])
        return [found for each in futures for found in each.result()]
