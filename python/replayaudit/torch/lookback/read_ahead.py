"""Hides the storage's delay from a replayer, which reads a little of every block in a step."""

import contextlib
from collections.abc import Callable, Sequence
from concurrent.futures import ThreadPoolExecutor, wait
from typing import TypeVar

from replayaudit.torch.history.log_files import ASIDE
from replayaudit.torch.history.log_reader import Read, Source

#: How many files are read at once.
READERS = 64
#: What is kept of all files together, and at most of one's.
_KEPT_BYTES, _MAX_WINDOW_BYTES = 512 << 20, 1 << 20

S = TypeVar("S")
T = TypeVar("T")


class ReadAhead:
    """A `Source` for one of so many blocks. It keeps what followed its last small reads.

    A log only grows, so no frame that is kept can be out of date.
    """

    def __init__(self, source: Source, blocks: int) -> None:
        self.source, self.window_bytes = source, min(_KEPT_BYTES // blocks // 2, _MAX_WINDOW_BYTES)
        #: By whether they are aside: the last two's files, places and bytes, the newest first.
        self.kept: dict[bool, list[tuple[str, int, bytes]]] = {False: [], True: []}

    def __str__(self) -> str:
        return str(self.source)

    def names(self, rank: int) -> list[str]:
        return self.source.names(rank)

    def opened(self, rank: int, name: str) -> contextlib.AbstractContextManager[Read]:
        return _Opened(self, rank, name)


class _Opened:
    """The file is opened only if a read needs that."""

    def __init__(self, ahead: ReadAhead, rank: int, name: str) -> None:
        self._ahead, self._rank, self._name = ahead, rank, name
        self._is_aside = name.endswith(ASIDE)
        self._file: contextlib.AbstractContextManager[Read] | None = None

    def __enter__(self) -> Read:
        return self._read

    def __exit__(self, *_: object) -> None:
        if self._file:
            self._file.__exit__(None, None, None)

    def _read(self, size_bytes: int, at: int) -> bytes:
        ahead = self._ahead
        for name, start, kept in ahead.kept[self._is_aside]:
            if 0 <= at - start <= len(kept) - size_bytes and name == self._name:
                return kept[at - start : at - start + size_bytes]
        if not self._file:
            file = ahead.source.opened(self._rank, self._name)
            self._read_file, self._file = file.__enter__(), file
        if size_bytes >= ahead.window_bytes:
            return self._read_file(size_bytes, at)
        if kept := self._read_file(ahead.window_bytes, at):
            ahead.kept[self._is_aside] = [(self._name, at, kept), *ahead.kept[self._is_aside][:1]]
        return kept[:size_bytes]


class Readers:
    def __init__(self) -> None:
        self._threads = ThreadPoolExecutor(READERS, "replayaudit reading")

    def map(self, read: Callable[[S], T], items: Sequence[S]) -> list[T]:
        """Raises the first item's error, once no thread is at work any more."""
        if len(items) < 2:
            return list(map(read, items))
        count = -(-len(items) // READERS)

        def read_from(at: int) -> list[T]:
            return list(map(read, items[at : at + count]))

        wait(futures := [self._threads.submit(read_from, at) for at in range(0, len(items), count)])
        return [found for each in futures for found in each.result()]
