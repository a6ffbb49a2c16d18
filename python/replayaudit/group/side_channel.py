"""The side channel: each rank posts values under keys, and any other rank can fetch them.

It uses plain TCP between the hosts, and so bypasses the chips and the job's collectives, which are
the things under suspicion. Posting only adds a dictionary entry, so a healthy step pays almost
nothing. Inquests are held over it, which lets each witness work at its own pace.

Only processes that know the run's secret can fetch or answer; see connection.py.
"""

import contextlib
import socket
import struct
import sys
import threading
from collections.abc import Callable, Iterable, Sequence

from replayaudit.digest import raw_bytes
from replayaudit.group.connection import Address, BadMessageError, Connection
from replayaudit.job import Array, PeerLostError

#: The children of each rank in the tree that `all_reduce` uses.
FAN_OUT = 8
MAX_CONNECTIONS = 64
#: How many times in all to ask for a reply that arrives damaged.
MAX_TRIES = 3

_REQUEST = struct.Struct("<96sqq")  # key, first byte, end or -1
_IP_BIND_ADDRESS_NO_PORT = 24
_ACCEPT_PAUSE_S = 0.05

Post = bytes | Array | Callable[[], bytes | Array]


class SideChannel:
    """One rank's end: a server thread for its own posts, and a client for other ranks' posts.

    Every call that waits for another rank raises PeerLostError after `deadline_s`.
    """

    def __init__(self, listen_host: str, secret: bytes, deadline_s: float) -> None:
        self._secret = secret
        self._deadline_s = deadline_s
        self._posts: dict[str, Post] = {}
        self._older_posts: dict[str, Post] = {}
        self._changed = threading.Condition()
        self._closed = False
        self._served: set[socket.socket] = set()
        self._dialled: dict[int, tuple[socket.socket, Connection]] = {}
        self._rounds = 0
        self._listener = socket.create_server(
            (listen_host, 0), family=_family(listen_host), backlog=1024
        )
        self.address: Address = self._listener.getsockname()[:2]
        self.rank = 0
        self._peers: Sequence[Address] = [self.address]
        threading.Thread(target=self._accept, daemon=True).start()

    def set_peers(self, rank: int, peers: Sequence[Address]) -> None:
        """Sets this rank's number, and every rank's address, once the rendezvous has found them."""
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
        """Makes a value available to other ranks.

        An array is not copied, so it must not change while they may read it. A function is called,
        on another thread, only if a rank asks for the value.
        """
        with self._changed:
            self._posts[key] = value
            self._changed.notify_all()

    def expire_old_posts(self) -> None:
        """Call it once a step.

        It keeps the last step's posts, since a rank may be one step behind.
        """
        with self._changed:
            self._older_posts, self._posts = self._posts, {}

    def fetch(self, rank: int, key: str, start: int = 0, stop: int = -1) -> bytes:
        """Waits until `rank` has posted `key`, and returns those bytes of it."""
        try:
            request = _REQUEST.pack(key.encode(), start, stop)
            for _ in range(MAX_TRIES - 1):
                try:
                    return self._ask(rank, request)
                except BadMessageError:
                    self._hang_up(rank)
            return self._ask(rank, request)
        except OSError as error:
            raise PeerLostError(f"rank {rank} did not send {key}: {error}") from error

    def ask_children(self, key: str) -> list[bytes]:
        """Fetches `key` from all children at once. Any thread may call it."""
        try:
            with contextlib.ExitStack() as stack:
                connections = []
                for peer, connection in map(self._connect, self._children):
                    stack.enter_context(peer)
                    connection.send(_REQUEST.pack(key.encode(), 0, -1))
                    connections.append(connection)
                return [connection.receive() for connection in connections]
        except OSError as error:
            raise PeerLostError(f"a rank below {self.rank} did not send {key}: {error}") from error

    def all_reduce(self, item: bytes, merge: Callable[[list[bytes]], bytes] = b"".join) -> bytes:
        """Merges every rank's item, and gives all ranks the same result. All ranks must call it.

        Items are merged up a tree, so `merge` must be associative. The default concatenates them.
        That is an all-gather, or a broadcast if all ranks but one pass b"".
        """
        self._rounds += 1
        up, down = f"round/{self._rounds}/up", f"round/{self._rounds}/down"
        merged = merge([item, *(self.fetch(child, up) for child in self._children)])
        if self.rank > 0:
            self.post(up, merged)
            merged = self.fetch(self.parent, down)
        self.post(down, merged)
        with self._changed:  # Every rank has joined this round, so none needs the last one's posts.
            for way in "up", "down":
                self._posts.pop(f"round/{self._rounds - 1}/{way}", None)
        return merged

    def union(self, lines: Iterable[str]) -> set[str]:
        """The lines that any rank gives. All ranks must call it."""

        def distinct(items: list[bytes]) -> bytes:
            return b"\n".join({line for each in items for line in each.splitlines()})

        return set(self.all_reduce("\n".join(lines).encode(), distinct).decode().splitlines())

    def barrier(self) -> None:
        """Waits until every rank has called it."""
        self.all_reduce(b"")

    def all_reach(self, place: str, timeout_s: float) -> bool:
        """Like `barrier`, for a place that the others may never come to. It uses up no round.

        If it returns False, others may still have got True, so call `close`.
        """

        def wait_for(rank: int, key: str) -> None:
            peer, connection = self._connect(rank, timeout_s)
            with peer:
                connection.send(_REQUEST.pack(key.encode(), 0, -1))
                connection.receive()

        try:
            for child in self._children:
                wait_for(child, f"{place}/up")
            self.post(f"{place}/up", b"")
            if self.rank > 0:
                wait_for(self.parent, f"{place}/down")
        except OSError:
            return False
        self.post(f"{place}/down", b"")
        return True

    @property
    def closed(self) -> bool:
        return self._closed

    def close(self) -> None:
        """Closes all connections, so that ranks that are waiting for this one fail at once."""
        with self._changed:
            self._closed = True
            self._changed.notify_all()
            dialled = [each for each, _ in self._dialled.values()]
            # Only its own thread closes a socket. That could else read from a reused descriptor.
            for each in (self._listener, *self._served, *dialled):
                with contextlib.suppress(OSError):
                    each.shutdown(socket.SHUT_RDWR)
        for each in dialled:
            each.close()

    def _ask(self, rank: int, request: bytes) -> bytes:
        connection = self._connection(rank)
        connection.send(request)
        return connection.receive()

    def _connection(self, rank: int) -> Connection:
        """Reuses an open connection if there is one.

        The least recently used is closed at the limit.
        """
        known = self._dialled.pop(rank, None)
        if len(self._dialled) >= MAX_CONNECTIONS:
            self._hang_up(next(iter(self._dialled)))
        self._dialled[rank] = _, connection = known or self._connect(rank)
        return connection

    def _hang_up(self, rank: int) -> None:
        if known := self._dialled.pop(rank, None):
            known[0].close()

    def _connect(self, rank: int, timeout_s: float = 0) -> tuple[socket.socket, Connection]:
        peer = dial(self._peers[rank], timeout_s or self._deadline_s)
        try:
            return peer, Connection(peer, self._secret, self._peers[rank], dialled=True)
        except OSError:
            peer.close()
            raise

    def _accept(self) -> None:
        while not self._closed:
            try:
                peer, _ = self._listener.accept()
            except OSError:  # such as too many open files, or a caller that gave up
                with self._changed:
                    self._changed.wait_for(lambda: self._closed, _ACCEPT_PAUSE_S)
            else:
                threading.Thread(target=self._serve, args=(peer,), daemon=True).start()
        with self._changed:
            self._listener.close()

    def _serve(self, peer: socket.socket) -> None:
        with self._changed:
            self._served.add(peer)
        try:
            # so that an unauthenticated client cannot tie up a thread
            peer.settimeout(self._deadline_s)
            connection = Connection(peer, self._secret, self.address, dialled=False)
            while not self._closed:
                key, start, stop = _REQUEST.unpack(connection.receive())
                peer.settimeout(None)
                value = self._await(key.rstrip(b"\0").decode(errors="replace"))
                connection.send(value[start:] if stop < 0 else value[start:stop])
        except OSError:
            pass
        finally:
            with self._changed, peer:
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


def _family(host: str) -> socket.AddressFamily:
    """IPv4, unless the host has only an IPv6 address."""
    families = {each[0] for each in socket.getaddrinfo(host or None, 0)}
    return socket.AF_INET if socket.AF_INET in families else socket.AF_INET6


def address_towards(host: str) -> str:
    """This machine's address on the route to a host. No packet is sent."""
    with socket.socket(_family(host), socket.SOCK_DGRAM) as probe:
        probe.connect((host, 1))
        return str(probe.getsockname()[0])


def dial(address: Address, timeout_s: float) -> socket.socket:
    """Opens a TCP connection.

    To a loopback address, it connects from that same address. Many jobs on one machine can then
    each take their own, and not run out of ports.
    """
    peer = socket.socket(_family(address[0]))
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
