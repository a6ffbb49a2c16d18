"""Flips one bit in the memory of a child process, through /proc/PID/mem. Linux only, no root.

Nothing here depends on what the child runs. A `Finder` says where its arrays are.
"""

import contextlib
import math
import os
import random
import signal
import time
from collections.abc import Callable, Iterator
from dataclasses import dataclass
from pathlib import Path

PAGE_BYTES = os.sysconf("SC_PAGE_SIZE")
#: How often to stop a child in the hope of finding it computing rather than waiting.
_MAX_STOPS = 200


@dataclass(frozen=True)
class Array:
    address: int
    shape: tuple[int, ...]
    strides: tuple[int, ...]  #: in bytes
    item_bytes: int
    type_code: str

    @property
    def size_bytes(self) -> int:
        return math.prod(self.shape) * self.item_bytes


@dataclass(frozen=True)
class Flip:
    array: Array
    index: tuple[int, ...]
    bit: int  #: within the element; 0 is the lowest
    computing: bool  #: the child was not waiting in a system call

    def __str__(self) -> str:
        array = f"{self.array.type_code}{self.array.item_bytes}{list(self.array.shape)}"
        return f"bit {self.bit} of {array} at {list(self.index)}"


class Memory:
    """The address space of a process that is stopped."""

    def __init__(self, pid: int) -> None:
        self.proc = Path(f"/proc/{pid}")
        self._fd = os.open(self.proc / "mem", os.O_RDWR)

    def close(self) -> None:
        os.close(self._fd)

    def read(self, address: int, size: int) -> bytes:
        return os.pread(self._fd, size, address)

    def flip(self, address: int, bit: int) -> None:
        os.pwrite(self._fd, bytes([self.read(address, 1)[0] ^ 1 << bit]), address)

    def heap_pages(self, alignment: int) -> Iterator[int]:
        """The addresses, at multiples of `alignment`, of anonymous pages that are in use."""
        with open(self.proc / "pagemap", "rb", buffering=0) as pagemap:
            for line in (self.proc / "maps").read_text().splitlines():
                span, access, _, _, inode, *_ = line.split()
                if access != "rw-p" or inode != "0":
                    continue
                start, stop = (int(each, 16) for each in span.split("-"))
                start += -start % alignment
                pages = max(0, stop - start) // PAGE_BYTES
                entries = os.pread(pagemap.fileno(), 8 * pages, 8 * start // PAGE_BYTES)
                for n, flags in enumerate(entries[7 :: 8 * alignment // PAGE_BYTES]):
                    if flags & 0xC0:  # present or swapped
                        yield start + n * alignment


#: Lists the arrays that are alive in a stopped process.
Finder = Callable[[Memory], list[Array]]


def flip_bit(pid: int, find: Finder, draws: random.Random) -> Flip | None:
    """Stops the child, flips a random bit of a random live array, and lets the child go on.

    Returns None if it has exited or has no arrays. A worker spends much of its time waiting for
    peers, so three flips in four wait for a moment at which it computes.
    """
    stops = _MAX_STOPS if draws.random() < 0.75 else 1
    for stops_left in reversed(range(stops)):
        with _stopped(pid) as memory:
            if memory is None:
                return None
            computing = (memory.proc / "syscall").read_text().startswith("-1")
            if computing or not stops_left:
                arrays = find(memory)
                return _flip_in(memory, arrays, draws, computing) if arrays else None
        time.sleep(draws.uniform(0, 0.001))
    return None


def _flip_in(memory: Memory, arrays: list[Array], draws: random.Random, computing: bool) -> Flip:
    # By size, as hardware would; and as often regardless of size, so that small tables are hit too.
    sizes = [array.size_bytes for array in arrays] if draws.random() < 0.5 else None
    [array] = draws.choices(arrays, sizes)
    index = tuple(draws.randrange(side) for side in array.shape)
    bit = draws.randrange(8 * array.item_bytes)
    element = array.address + sum(i * step for i, step in zip(index, array.strides, strict=True))
    memory.flip(element + bit // 8, bit % 8)
    return Flip(array, index, bit, computing)


@contextlib.contextmanager
def _stopped(pid: int) -> Iterator[Memory | None]:
    """While the child is stopped it cannot free an array between the search and the flip."""
    os.kill(pid, signal.SIGSTOP)
    try:
        change = os.waitid(os.P_PID, pid, os.WSTOPPED | os.WEXITED | os.WNOWAIT)
        if change is None or change.si_code != os.CLD_STOPPED:
            yield None
        else:
            with contextlib.closing(Memory(pid)) as memory:
                yield memory
    finally:
        os.kill(pid, signal.SIGCONT)
