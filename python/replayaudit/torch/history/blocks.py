"""Has a block of ranks share their files of the replay log, which its first rank writes.

A start then makes few files, and a replayer opens few. Each rank's writer packs and checksums its
own frames, sends them to the first rank, and waits for the answer as it would for a disk. So a
first rank that is slow, full or lost costs what such a disk does: a gap.
See journal/logging-in-blocks.md.
"""

import contextlib
import json
import math
import socket
import struct
import threading
import time
from pathlib import Path
from typing import Any

from replayaudit.group.board import family_of
from replayaudit.group.connection import Address, Connection, disconnect, not_inherited
from replayaudit.group.patterns import BLOCK_RANKS
from replayaudit.group.side_channel import dial
from replayaudit.group.world import World
from replayaudit.torch.history.log_files import FRAME_BYTES
from replayaudit.torch.history.log_writer import CLOSING_S, LogWriter

#: The most that should pass through a block's first rank in a step.
MAX_STEP_BYTES = 64e6
#: How long the end of a broken job waits for a rank that is silent.
SILENCE_S = 2.0
#: A request is a frame's step, the size of the body that is for all, and the bytes of it all. An
#: empty one asks for a sync. An answer is the step that will begin a file, and any failure.
_REQUEST, _STEP = struct.Struct("<IQ"), struct.Struct("<I")
_LANE, _THREAD = "log", "replayaudit log"


def ranks_in_a_block(ranks: int, step_bytes: float) -> int:
    """About as many as there are blocks. A power of two keeps a small block on one host."""
    most = min(math.isqrt(ranks), BLOCK_RANKS, int(MAX_STEP_BYTES * ranks / max(1, step_bytes)))
    return 1 << max(0, most.bit_length() - 1)


def block_of(rank: int, ranks: int, block_ranks: int) -> range:
    return range(first := rank - rank % block_ranks, min(first + block_ranks, ranks))


def writer_for(
    world: World, block_ranks: int, log: Path, launch: str, heading: bytes, width: int
) -> LogWriter:
    """All ranks call it. It waits for none of them, and for no file."""
    block = block_of(world.rank, size := world.group.size, block_ranks)
    arguments = log, world.key, launch, world.rank, size, heading, width, block
    if len(block) == 1:
        return LogWriter(*arguments)
    return (_Leader if world.rank == block[0] else _Member)(world, *arguments)


class _Leader(LogWriter):
    """It serves each member on a thread."""

    def __init__(self, world: World, *arguments: Any) -> None:
        super().__init__(*arguments)
        self._secret, self._news = world.side_channel.secret, threading.Condition()
        #: The members that have come, and the open connections of those that have not yet left.
        self._members, self._peers = set[bytes](), set[socket.socket]()
        #: How many requests are being served, and when the last one was.
        self._requests, self._served_s = 0, time.monotonic()
        self._listener, address, self._will_sync = None, None, False
        try:
            host = world.side_channel.address[0]
            listener = socket.create_server((host, 0), family=family_of(host), backlog=1024)
            self._listener, address = not_inherited(listener), listener.getsockname()[:2]
            threading.Thread(None, self._accept, _THREAD, (listener, address), daemon=True).start()
        except OSError as error:
            self.gap = f"the other ranks of its block cannot reach it: {error}"
        world.side_channel.lane(_LANE).post(self._launch, json.dumps(address).encode())

    def _accept(self, listener: socket.socket, address: Address) -> None:
        with listener:
            while not self._has_ended:
                try:
                    given = not_inherited(listener.accept()[0]), address
                    threading.Thread(None, self._serve, _THREAD, given, daemon=True).start()
                except (OSError, RuntimeError):  # such as too many open files
                    time.sleep(0.05)

    def _serve(self, peer: socket.socket, address: Address) -> None:
        with contextlib.suppress(OSError):
            peer.settimeout(CLOSING_S)  # so that a stranger cannot tie up a thread
            connection = Connection(peer, self._secret, address, dialled=False)
            member = connection.receive()
            peer.settimeout(None)
            with self._news:
                self._members.add(member)
                self._peers.add(peer)
            while not self._has_ended:
                connection.send(self._answer(connection.receive()))
        disconnect(peer)
        with self._news:
            self._peers.discard(peer)
            self._news.notify()

    def _answer(self, request: bytes) -> bytes:
        with self._news:
            self._requests += 1
        try:
            if not request:
                self._sync_soon()
                return _STEP.pack(0)
            (step, size_bytes), data = _REQUEST.unpack_from(request), memoryview(request)
            frame, body = data[_REQUEST.size :][:FRAME_BYTES], data[_REQUEST.size + FRAME_BYTES :]
            return _STEP.pack(self._store(step, frame, [body[:size_bytes]], [body[size_bytes:]]))
        except Exception as error:
            return _STEP.pack(0) + f"rank {self._rank} says: {error}".encode(errors="replace")
        finally:
            with self._news:
                self._requests, self._served_s = self._requests - 1, time.monotonic()

    def _sync_soon(self) -> None:
        """At a checkpoint all members ask. One sync for each would hold up the others' frames."""

        def sync() -> None:
            self._will_sync = False
            self._sync()

        if not self._will_sync:
            self._will_sync = True
            self._work.put((sync, 0, 0))

    def _end(self, is_broken: bool) -> None:
        """It first waits for the members' last frames."""
        began_s = time.monotonic()

        def is_over() -> bool:
            is_silent = time.monotonic() > max(began_s, self._served_s) + SILENCE_S
            have_left = len(self._members) == len(self._block) - 1 and not self._peers
            return have_left or (is_broken and is_silent and not self._requests)

        with self._news:
            while self._listener and not is_over() and time.monotonic() < began_s + CLOSING_S:
                self._news.wait(SILENCE_S / 8)
        try:
            super()._end(is_broken)
        finally:
            for each in filter(None, [self._listener, *self._peers]):
                with contextlib.suppress(OSError):  # Its own thread closes it.
                    each.shutdown(socket.SHUT_RDWR)


class _Member(LogWriter):
    def __init__(self, world: World, *arguments: Any) -> None:
        super().__init__(*arguments)
        self._lane = world.side_channel.lane(_LANE)
        self._address: Address | None = None
        self._connection: Connection | None = None
        self._add(self._connect, 0, 0)

    def _store(self, step: int, frame: Any, for_all: list[Any], rest: list[Any]) -> int:
        sizes = _REQUEST.pack(step, sum(map(len, for_all)))
        return self._ask(b"".join([sizes, frame, *for_all, *rest]))

    def _sync(self) -> None:
        self._ask(b"")

    def _ask(self, request: bytes) -> int:
        self._connect()
        assert self._connection
        try:
            self._connection.send(request)
            answer = self._connection.receive()
        except OSError as error:  # It may have been written, so it is not sent again.
            self._end(is_broken=True)
            raise OSError(f"rank {self._block[0]}, which writes it, is lost: {error}") from None
        if problem := answer[_STEP.size :]:
            raise OSError(problem.decode(errors="replace"))
        return int(_STEP.unpack(answer)[0])

    def _connect(self) -> None:
        if not self._connection:
            if not self._address:
                if not (address := json.loads(self._lane.fetch(self._block[0], self._launch))):
                    raise OSError(f"rank {self._block[0]}, which writes it, cannot be reached")
                self._address = tuple(address)
            connection = self._dial(CLOSING_S)
            connection.send(_STEP.pack(self._rank))
            connection.socket.settimeout(None)
            self._connection = connection

    def _dial(self, timeout_s: float) -> Connection:
        assert self._address
        peer = not_inherited(dial(self._address, timeout_s))
        try:
            return Connection(peer, self._lane.secret, self._address, dialled=True)
        except OSError:
            disconnect(peer)
            raise

    def _end(self, is_broken: bool) -> None:
        connection, self._connection = self._connection, None
        if connection:
            disconnect(connection.socket)

    def _join(self, is_broken: bool) -> None:
        """It waits for a first rank whose storage is slow, but not for one that is lost."""
        until_s = time.monotonic() + CLOSING_S
        with contextlib.suppress(OSError):
            while (left_s := until_s - time.monotonic()) > 0:
                self._thread.join(min(left_s, SILENCE_S / 2) if is_broken else left_s)
                if not (self._thread.is_alive() and self._address):
                    return
                disconnect(self._dial(SILENCE_S).socket)
