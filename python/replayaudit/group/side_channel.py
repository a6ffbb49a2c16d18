"""The side channel: each worker posts values on its own board, and any peer can fetch them.

It runs over the hosts' ordinary network, away from the chips and the job's collectives. Posting
costs a dictionary entry, so a sound step pays nothing. Inquests are held here, which lets
witnesses work at their own pace, and keeps a damaged tally from deciding who meets whom.
Only those who know the run's secret can ask or answer; see `channel`.
"""

import contextlib
import socket
import struct
import sys
import threading
from collections.abc import Callable, Sequence
from concurrent.futures import ThreadPoolExecutor
from itertools import pairwise

from replayaudit.digest import raw_bytes
from replayaudit.group.connection import Address, BadMessageError, Connection
from replayaudit.job import Array, PeerLostError

FAN_OUT = 8
MAX_CONNECTIONS = 64
#: A reply that arrives damaged is asked for again, this many times in all.
MAX_TRIES = 3
#: Bulk is fetched over several connections at once, if each gets at least this much.
MIN_STREAM_BYTES = 1 << 20

_REQUEST = struct.Struct("<96sqq?")  # key, first byte, end or -1, whether to sign the reply
_IP_BIND_ADDRESS_NO_PORT = 24

Post = bytes | Array | Callable[[], bytes | Array]


class SideChannel:
    def __init__(self, listen_host: str, secret: bytes, deadline_s: float) -> None:
        self._secret = secret
        self._deadline_s = deadline_s
        self._posts: dict[str, Post] = {}
        self._older_posts: dict[str, Post] = {}
        self._changed = threading.Condition()
        self._closed = False
        self._served: set[socket.socket] = set()
        self._dialled: dict[tuple[int, int], tuple[socket.socket, Connection]] = {}
        self._rounds = 0
        self._listener = socket.create_server((listen_host, 0), backlog=1024)
        self.address: Address = self._listener.getsockname()[:2]
        self.rank = 0
        self._peers: Sequence[Address] = [self.address]
        threading.Thread(target=self._accept, daemon=True).start()

    def set_peers(self, rank: int, peers: Sequence[Address]) -> None:
        self.rank, self._peers = rank, peers

    @property
    def parent(self) -> int:
        """This rank's parent in the tree whose root is rank 0."""
        return (self.rank - 1) // FAN_OUT

    @property
    def _children(self) -> range:
        first = self.rank * FAN_OUT + 1
        return range(first, min(first + FAN_OUT, len(self._peers)))

    def post(self, key: str, value: Post) -> None:
        """Offers a value. An array is not copied, so it must not change while peers may read it.

        A function is called, on another thread, only if a peer asks.
        """
        with self._changed:
            self._posts[key] = value
            self._changed.notify_all()

    def expire_old_posts(self) -> None:
        """Forgets all but the last step's posts. No peer can be further behind than that."""
        with self._changed:
            self._older_posts, self._posts = self._posts, {}

    def fetch(self, rank: int, key: str, start: int = 0, stop: int = -1) -> bytes:
        """Waits until `rank` has posted `key`, and returns those bytes of it."""
        try:
            request = _REQUEST.pack(key.encode(), start, stop, True)
            for _ in range(MAX_TRIES - 1):
                try:
                    return self._ask(rank, request)
                except BadMessageError:
                    self._hang_up(rank)
            return self._ask(rank, request)
        except OSError as error:
            raise PeerLostError(f"rank {rank} did not give {key}: {error}") from error

    def fetch_into(
        self, rank: int, key: str, into: Array, streams: int = 1, signed: bool = True
    ) -> None:
        """Like `fetch`, for gigabytes: the bytes go straight into a contiguous array.

        Authenticating them costs more than moving them. A caller may do without, if it has a check
        of its own that holds against a forger.
        """
        buffer = raw_bytes(into)
        count = max(1, min(streams, MAX_CONNECTIONS, len(buffer) // MIN_STREAM_BYTES))
        cuts = [len(buffer) * stream // count for stream in range(count + 1)]
        receive = Connection.receive_into if signed else Connection.receive_unsigned
        try:
            channels = [self._channel(rank, stream) for stream in range(count)]
            for channel, (start, stop) in zip(channels, pairwise(cuts), strict=True):
                channel.send(_REQUEST.pack(key.encode(), start, stop, signed))
            first, *parts = (buffer[start:stop] for start, stop in pairwise(cuts))
            with ThreadPoolExecutor(count) as pool:
                others = pool.map(receive, channels[1:], parts)
                receive(channels[0], first)
                list(others)
        except OSError as error:
            for stream in range(count):
                self._hang_up(rank, stream)
            if not isinstance(error, BadMessageError):
                raise PeerLostError(f"rank {rank} did not give {key}: {error}") from error
            buffer[:] = self.fetch(rank, key)

    def ask_children(self, key: str) -> list[bytes]:
        """Fetches `key` from all children at once. Any thread may call it."""
        try:
            with contextlib.ExitStack() as stack:
                channels = []
                for peer, channel in map(self._connect, self._children):
                    stack.enter_context(peer)
                    channel.send(_REQUEST.pack(key.encode(), 0, -1, True))
                    channels.append(channel)
                return [channel.receive() for channel in channels]
        except OSError as error:
            raise PeerLostError(f"a rank below {self.rank} did not give {key}: {error}") from error

    def all_reduce(self, item: bytes, merge: Callable[[list[bytes]], bytes] = b"".join) -> bytes:
        """Merges every rank's item up the tree, and gives all ranks the same result."""
        self._rounds += 1
        up, down = f"meeting/{self._rounds}/up", f"meeting/{self._rounds}/down"
        merged = merge([item, *(self.fetch(child, up) for child in self._children)])
        if self.rank > 0:
            self.post(up, merged)
            merged = self.fetch(self.parent, down)
        self.post(down, merged)
        with self._changed:  # Every rank has come to this meeting, so it has left the last.
            for way in "up", "down":
                self._posts.pop(f"meeting/{self._rounds - 1}/{way}", None)
        return merged

    def barrier(self) -> None:
        """Waits until every rank has called it."""
        self.all_reduce(b"")

    @property
    def closed(self) -> bool:
        return self._closed

    def close(self) -> None:
        """Hangs up on everyone, so that peers who wait for this worker fail at once."""
        with self._changed:
            self._closed = True
            self._changed.notify_all()
            sockets = [self._listener, *self._served, *(s for s, _ in self._dialled.values())]
        for each in sockets:
            with contextlib.suppress(OSError):
                each.shutdown(socket.SHUT_RDWR)
            each.close()

    def _ask(self, rank: int, request: bytes) -> bytes:
        channel = self._channel(rank)
        channel.send(request)
        return channel.receive()

    def _channel(self, rank: int, stream: int = 0) -> Connection:
        """Connections stay open. The one that has been idle longest makes room for a new one."""
        known = self._dialled.pop((rank, stream), None)
        if len(self._dialled) >= MAX_CONNECTIONS:
            self._hang_up(*next(iter(self._dialled)))
        self._dialled[rank, stream] = _, channel = known or self._connect(rank)
        return channel

    def _hang_up(self, rank: int, stream: int = 0) -> None:
        if known := self._dialled.pop((rank, stream), None):
            known[0].close()

    def _connect(self, rank: int) -> tuple[socket.socket, Connection]:
        peer = dial(self._peers[rank], self._deadline_s)
        try:
            return peer, Connection(peer, self._secret, self._peers[rank], dialled=True)
        except OSError:
            peer.close()
            raise

    def _accept(self) -> None:
        with contextlib.suppress(OSError):
            while True:
                peer, _ = self._listener.accept()
                threading.Thread(target=self._serve, args=(peer,), daemon=True).start()

    def _serve(self, peer: socket.socket) -> None:
        with self._changed:
            self._served.add(peer)
        with peer, contextlib.suppress(OSError):
            peer.settimeout(self._deadline_s)  # a stranger may not hold a thread for good
            channel = Connection(peer, self._secret, self.address, dialled=False)
            while not self._closed:
                key, start, stop, signed = _REQUEST.unpack(channel.receive())
                peer.settimeout(None)
                value = self._await(key.rstrip(b"\0").decode(errors="replace"))
                send = channel.send if signed else channel.send_unsigned
                send(value[start:] if stop < 0 else value[start:stop])
        with self._changed:
            self._served.discard(peer)

    def _await(self, key: str) -> memoryview:
        def posted() -> bool:
            return key in self._posts or key in self._older_posts

        with self._changed:
            self._changed.wait_for(lambda: self._closed or posted(), self._deadline_s)
            if not posted():
                raise TimeoutError(key)
            value = self._posts[key] if key in self._posts else self._older_posts[key]
        return raw_bytes(value() if callable(value) else value)


def dial(address: Address, timeout_s: float) -> socket.socket:
    """Connects. Jobs on one machine can each take a loopback address, and use only its ports."""
    peer = socket.socket()
    try:
        if address[0].startswith("127.") and sys.platform == "linux":
            peer.setsockopt(socket.IPPROTO_IP, _IP_BIND_ADDRESS_NO_PORT, 1)
            peer.bind((address[0], 0))
        peer.settimeout(timeout_s)
        peer.connect(address)
    except OSError:
        peer.close()
        raise
    return peer
