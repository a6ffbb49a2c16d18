"""The collectives that the audit needs for its own messages, on `torch.distributed`."""

import contextlib
import os
import socket
import stat
from collections.abc import Iterable, Iterator, Sequence
from datetime import timedelta
from typing import Any

import numpy as np
import torch
import torch.distributed as dist

from replayaudit.group.side_channel import FAN_OUT
from replayaudit.group.tally import MAX_FIELDS
from replayaudit.job import Array, PeerLostError
from replayaudit.torch import internals
from replayaudit.torch.network import gloo_on_own_address

_LENGTH_BYTES = 8
_DESCRIPTION = "replayaudit"
_AT_ONCE = timedelta(milliseconds=1)


def patience_s(deadline_s: float) -> float:
    """How long the audit waits for a rank: `deadline_s` more than any of the job's groups would.

    So a pause that the job would survive by itself never ends it.
    """
    return deadline_s + max(internals.group_timeouts_s(but=_DESCRIPTION), default=0.0)


class GlooGroup:
    """A process group of all ranks. It uses gloo, so that a tally never waits for a GPU.

    It calls only the group's own methods, which work after the script's `destroy_process_group`.
    """

    def __init__(self, deadline_s: float) -> None:
        if not dist.is_initialized() and os.environ.get("WORLD_SIZE", "1") == "1":
            dist.init_process_group("gloo", store=dist.HashStore(), rank=0, world_size=1)
        if not dist.is_initialized():
            raise ValueError("call torch.distributed.init_process_group before the audit starts")
        self.rank, self.size = dist.get_rank(), dist.get_world_size()
        with raising_peer_lost(), gloo_on_own_address():
            self.raw: Any = dist.new_group(
                backend="gloo", timeout=timedelta(seconds=deadline_s), group_desc=_DESCRIPTION
            )

    def gather(self, item: bytes) -> Sequence[bytes]:
        """An all-gather of bytes.

        `all_gather_object` is avoided, since it unpickles what it receives.
        """
        with raising_peer_lost():
            rows = self._rows(len(item), self.size)
            self.raw.allgather([rows], [_pack(item, rows[0].numel())]).wait()
        return list(map(_unpack, rows))

    def tally(self, phase: int, words: Array) -> Array:
        """`phase` is not sent. A rank in another phase makes the tally's check word fail."""
        # Gloo aborts the process if lengths differ, so all tallies have the same.
        total = np.zeros(2 * MAX_FIELDS + 2, np.int64)
        total[: len(words)] = words
        self.add_up(total)
        return total[: len(words)]

    def add_up(self, total: Array) -> None:
        """Sums in place, up a tree and down, since gloo's own ring takes two hops for each rank."""
        first, parent = self.rank * FAN_OUT + 1, (self.rank - 1) // FAN_OUT
        children = range(first, min(first + FAN_OUT, self.size))
        with raising_peer_lost():
            own, parts = torch.from_numpy(total), np.zeros((len(children), len(total)), total.dtype)
            _wait(self.raw.recv([torch.from_numpy(parts[c - first])], c, 0) for c in children)
            total += parts.sum(0)
            if self.rank:
                self.raw.send([own], parent, 0).wait()
                self.raw.recv([own], parent, 0).wait()
            _wait(self.raw.send([own], child, 0) for child in children)

    def barrier(self) -> None:
        """Call it before exiting, so that gloo's threads free their last tensors in time.

        If they did so while Python shuts down, the process would abort.
        """
        with raising_peer_lost():
            self._rows(0, 0)

    def close(self) -> None:
        """Disconnects, so that ranks that are waiting in one of these collectives fail at once."""
        # To destroy the group is not enough, as its connections last while anything refers to it,
        # such as an error's traceback. But gloo closes them all when a wait times out. That takes a
        # peer which is still there.
        with _shutting_down_closed_sockets():
            for peer in (each for each in range(self.size) if each != self.rank):
                with contextlib.suppress(AttributeError, PeerLostError), raising_peer_lost():
                    self.raw.recv([_pack(b"", _LENGTH_BYTES)], peer, 1).wait(_AT_ONCE)
        with contextlib.suppress(AttributeError, AssertionError, ValueError, RuntimeError):
            dist.destroy_process_group(self.raw)
            del self.raw

    def _rows(self, size_bytes: int, count: int) -> list[torch.Tensor]:
        """Buffers with room for the longest item of any rank, and its length."""
        longest = torch.tensor([size_bytes], device="cpu")
        self.raw.allreduce(longest, dist.ReduceOp.MAX).wait()
        return list(torch.from_numpy(np.zeros((count, _LENGTH_BYTES + int(longest)), np.uint8)))


@contextlib.contextmanager
def _shutting_down_closed_sockets() -> Iterator[None]:
    """Ends the connections that are closed inside it. A forked data loader would keep them up.

    Other threads open and close descriptors meanwhile, so a socket goes by its inode.
    """
    with contextlib.ExitStack() as closing:
        fds, copies = set(), set()
        with contextlib.suppress(OSError):
            fds = set(filter(_socket_at, map(int, os.listdir("/proc/self/fd"))))
        for fd in sorted(fds):
            with contextlib.suppress(OSError):
                closing.callback(os.close, copy := os.dup(fd))
                copies.add(copy)
        try:
            yield
        finally:
            still_open = set(map(_socket_at, fds - copies))
            for copy in (each for each in copies if _socket_at(each) not in still_open):
                with contextlib.suppress(OSError):
                    closing.callback((closed := socket.socket(fileno=copy)).detach)
                    if closed.family != socket.AF_UNIX and closed.getpeername():
                        closed.shutdown(socket.SHUT_RDWR)


def _socket_at(fd: int) -> int | None:
    """Its inode."""
    with contextlib.suppress(OSError):
        if stat.S_ISSOCK((status := os.fstat(fd)).st_mode):
            return status.st_ino
    return None


def _wait(works: Iterable[Any]) -> None:
    """Waits for all of them, and leaves none referenced from an error's traceback.

    A live work object keeps its group's connections open, and other ranks would go on waiting.
    """
    waiting = list(works)
    try:
        while waiting:
            waiting.pop().wait()
    finally:
        waiting.clear()


def _pack(item: bytes, size_bytes: int) -> torch.Tensor:
    row = (len(item).to_bytes(_LENGTH_BYTES, "little") + item).ljust(size_bytes, b"\0")
    return torch.frombuffer(bytearray(row), dtype=torch.uint8)


def _unpack(row: torch.Tensor) -> bytes:
    data = row.numpy().tobytes()
    return data[_LENGTH_BYTES:][: int.from_bytes(data[:_LENGTH_BYTES], "little")]


@contextlib.contextmanager
def raising_peer_lost() -> Iterator[None]:
    """Turns gloo's RuntimeError into PeerLostError, and turns off dispatch modes."""
    try:
        with internals.unwatched():
            yield
    except RuntimeError as error:
        raise PeerLostError(str(error)) from error
