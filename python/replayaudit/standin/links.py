"""Sockets for the exact workload: finding the other ranks, and sending messages without hanging."""

import contextlib
import json
import os
import select
import selectors
import socket
import struct
import sys
import time
from collections.abc import Callable, Mapping, Sequence

from replayaudit import PeerLostError
from replayaudit.group.side_channel import address_towards, dial

DEADLINE_S = 300.0
#: How long to wait for all workers to turn up, such as a host that is being replaced.
RENDEZVOUS_S = 3600.0
HANDSHAKE_S = 30.0
#: How often a worker that waits for the others checks that they may still come.
CHECK_S = 1.0
#: The kernel probes the line to the coordinator this often, and gives up after three probes.
KEEPALIVE_S = 5

_HEADER = struct.Struct("<QQ")  # phase, size in bytes
_RANK = struct.Struct("<I")
_LINKED = b"."
_ENDED = "the other ranks have ended"

Address = tuple[str, int]


class Links:
    """This worker's connections to its neighbours."""

    def __init__(self, sockets: dict[int, socket.socket]) -> None:
        self._sockets = sockets
        self._configure()

    @property
    def peers(self) -> set[int]:
        return set(self._sockets)

    def add(self, rank: int, listener: socket.socket, addresses: Mapping[int, Address]) -> None:
        """Connects to more peers, which make the same call."""
        try:
            _link_up(self._sockets, rank, listener, addresses, None)
        except (OSError, struct.error) as error:
            raise PeerLostError(f"a relay could not be reached: {error}") from error
        self._configure()

    def swap(
        self,
        phase: int,
        outgoing: Mapping[int, memoryview],
        incoming: Mapping[int, memoryview],
        meanwhile: Callable[[], bool] = bool,
    ) -> None:
        """Sends and receives one message a peer, all at once, so that big ones cannot deadlock.

        While it waits it calls `meanwhile`, for as long as that finds something to do.
        """
        headers = {peer: bytearray(_HEADER.size) for peer in incoming}
        sending = {p: [memoryview(_HEADER.pack(phase, len(m))), m] for p, m in outgoing.items()}
        receiving = {p: [memoryview(headers[p]), m] for p, m in incoming.items()}
        writable: Sequence[int] = list(sending)
        readable: Sequence[int] = ()
        try:
            while True:
                for peer in writable:
                    with contextlib.suppress(BlockingIOError):
                        if not _advance(sending[peer], self._sockets[peer].sendmsg(sending[peer])):
                            del sending[peer]
                for peer in readable:
                    rest = receiving[peer]
                    if not (count := self._sockets[peer].recvmsg_into(rest)[0]):
                        raise ConnectionResetError(f"rank {peer} closed the connection")
                    if not _advance(rest, count):
                        del receiving[peer]
                    expected = _HEADER.pack(phase, len(incoming[peer]))
                    if len(rest) < 2 and headers[peer] != expected:
                        raise ConnectionError(f"rank {peer} is in another phase")
                if not (sending or receiving):
                    return
                writable, readable = self._wait(sending, receiving, meanwhile)
        except OSError as error:
            raise PeerLostError(str(error)) from error

    def close(self) -> None:
        for each in self._sockets.values():
            each.close()

    def _configure(self) -> None:
        for each in self._sockets.values():
            each.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
            each.setblocking(False)

    def _wait(
        self,
        sending: Mapping[int, object],
        receiving: Mapping[int, object],
        meanwhile: Callable[[], bool],
    ) -> tuple[list[int], list[int]]:
        poll, peers = select.poll(), {}
        for peer in {*sending, *receiving}:
            descriptor = self._sockets[peer].fileno()
            peers[descriptor] = peer
            writable = select.POLLOUT if peer in sending else 0
            poll.register(descriptor, writable | (select.POLLIN if peer in receiving else 0))
        while meanwhile() and not poll.poll(0):
            pass
        ready = [(peers[each], events) for each, events in poll.poll(DEADLINE_S * 1000)]
        if not ready:
            raise TimeoutError(f"ranks {sorted(peers.values())} were silent past the deadline")
        return (
            [peer for peer, events in ready if peer in sending and events != select.POLLIN],
            [peer for peer, events in ready if peer in receiving and events != select.POLLOUT],
        )


def _advance(rest: list[memoryview], count: int) -> list[memoryview]:
    """Drops `count` bytes from the front."""
    while rest and count >= len(rest[0]):
        count -= len(rest.pop(0))
    if count:
        rest[0] = rest[0][count:]
    return rest


def loopback_address() -> str:
    """One that nothing else is likely to use."""
    return ".".join(["127", *(str(2 + byte % 253) for byte in os.urandom(3))])


def own_address(coordinator: Address) -> str:
    """This machine's address on the route to the coordinator. No packet is sent."""
    if coordinator[0].startswith("127.") and sys.platform == "linux":
        return loopback_address()  # thousands of chips need more ports than one address has
    return address_towards(coordinator[0])


def connect(
    coordinator: Address,
    run: str,
    rank: int,
    size: int,
    neighbours: Callable[[int], list[int]],
    may_form: Callable[[], bool] = lambda: True,
) -> Links:
    """Waits until all ranks are here. Every time has new ports, so no old message can turn up.

    Each rank keeps its line to the coordinator until it has its links. If one hangs up sooner, the
    coordinator hangs up on all, so that nobody waits for a call from the dead. The wait also ends
    once `may_form` is false.
    """
    sockets: dict[int, socket.socket] = {}
    try:
        with contextlib.ExitStack() as stack:
            listener = listen(coordinator, size)
            mine, line = stack.enter_context(listener).getsockname(), None
            if rank == 0:  # its callers are all in the backlog once this returns
                addresses = _coordinate(coordinator, run, size, mine, neighbours, may_form)
            else:
                addresses, line = _register(coordinator, run, rank, mine, may_form)
                stack.enter_context(line)
            theirs = dict(zip(neighbours(rank), addresses, strict=True))
            _link_up(sockets, rank, listener, theirs, line)
            if line:
                line.sendall(_LINKED)
    except (OSError, struct.error, json.JSONDecodeError) as error:
        Links(sockets).close()
        raise PeerLostError(f"the group did not form: {error}") from error
    return Links(sockets)


def listen(coordinator: Address, backlog: int) -> socket.socket:
    """A new port for peers to call."""
    return socket.create_server((own_address(coordinator), 0), backlog=backlog)


def _link_up(
    sockets: dict[int, socket.socket],
    rank: int,
    listener: socket.socket,
    addresses: Mapping[int, Address],
    line: socket.socket | None,
) -> None:
    """Calls the lower ranks, and waits for the higher ones to call."""
    listener.settimeout(HANDSHAKE_S)
    for peer, (host, port) in addresses.items():
        if peer < rank:
            sockets[peer] = dial((host, port), HANDSHAKE_S)
            sockets[peer].sendall(_RANK.pack(rank))
    while addresses.keys() - sockets.keys():
        if line:
            _await_caller(listener, line)
        caller, _ = listener.accept()
        caller.settimeout(HANDSHAKE_S)
        sockets[_RANK.unpack(caller.recv(_RANK.size))[0]] = caller


def _await_caller(listener: socket.socket, line: socket.socket) -> None:
    poll = select.poll()
    for each in listener, line:
        poll.register(each, select.POLLIN)
    if listener.fileno() not in dict(poll.poll(HANDSHAKE_S * 1000)):
        raise ConnectionError("a neighbour never called")


def _register(
    coordinator: Address,
    run: str,
    rank: int,
    mine: Address,
    may_form: Callable[[], bool] = lambda: True,
) -> tuple[list[Address], socket.socket]:
    deadline = time.monotonic() + RENDEZVOUS_S
    while time.monotonic() < deadline:
        if not may_form():
            raise ConnectionError(_ENDED)
        with contextlib.suppress(OSError), dial(coordinator, 5) as line:
            line.settimeout(RENDEZVOUS_S)
            _keep_alive(line)
            line.sendall(json.dumps([run, rank, mine]).encode() + b"\n")
            if line.getsockname() != line.getpeername():  # a port can be given to call itself
                _await_input(line, may_form)
                with line.makefile() as reply:
                    return list(json.loads(reply.readline())), line.dup()
        time.sleep(0.05)
    raise ValueError(f"no coordinator answers at {coordinator}; start the host in slot 0")


def _await_input(waiting: socket.socket, may_form: Callable[[], bool]) -> None:
    poll, deadline = select.poll(), time.monotonic() + RENDEZVOUS_S
    poll.register(waiting, select.POLLIN)
    while not poll.poll(CHECK_S * 1000):
        if not may_form():
            raise ConnectionError(_ENDED)
        if time.monotonic() > deadline:
            raise TimeoutError("timed out")


def _keep_alive(line: socket.socket) -> None:
    """Has the line break if the other host loses power. A paused process still answers."""
    line.setsockopt(socket.SOL_SOCKET, socket.SO_KEEPALIVE, 1)
    options = {"TCP_KEEPIDLE": KEEPALIVE_S, "TCP_KEEPINTVL": KEEPALIVE_S, "TCP_KEEPCNT": 3}
    options["TCP_USER_TIMEOUT"] = 4000 * KEEPALIVE_S  # in ms, for a request that is never answered
    for name, value in options.items():
        if hasattr(socket, name):
            line.setsockopt(socket.IPPROTO_TCP, getattr(socket, name), value)


def _coordinate(
    coordinator: Address,
    run: str,
    size: int,
    mine: Address,
    neighbours: Callable[[int], list[int]],
    may_form: Callable[[], bool],
) -> list[Address]:
    addresses, lines = {0: mine}, dict[int, socket.socket]()
    with contextlib.ExitStack() as stack:
        server = stack.enter_context(_listen(coordinator, size))
        server.settimeout(RENDEZVOUS_S)
        while len(lines) < size - 1:
            _await_input(server, may_form)
            line = stack.enter_context(server.accept()[0])
            line.settimeout(HANDSHAKE_S)
            with contextlib.suppress(OSError, ValueError, TypeError), line.makefile() as request:
                their_run, rank, address = json.loads(request.readline(4096))
                if their_run == run and 0 < rank < size:
                    addresses[rank], lines[rank] = address, line
            if len(lines) == size - 1:
                lines = {rank: line for rank, line in lines.items() if not _hung_up(line)}
        for rank, line in lines.items():
            theirs = [addresses[peer] for peer in neighbours(rank)]
            line.sendall(json.dumps(theirs).encode() + b"\n")
        _await_linked(lines)
    return [addresses[peer] for peer in neighbours(0)]


def _await_linked(lines: Mapping[int, socket.socket]) -> None:
    with selectors.DefaultSelector() as waiting:
        for rank, line in lines.items():
            waiting.register(line, selectors.EVENT_READ, rank)
        while waiting.get_map():
            if not (ready := waiting.select(HANDSHAKE_S)):
                raise TimeoutError("some ranks never linked up")
            for key, _ in ready:
                if lines[key.data].recv(len(_LINKED)) != _LINKED:
                    raise ConnectionResetError(f"rank {key.data} closed the connection")
                waiting.unregister(key.fileobj)


def _listen(coordinator: Address, backlog: int) -> socket.socket:
    """Opens the coordinator's port, or gives up with an error that is not retried.

    Rejoining cannot free a port that stays taken, and the other ranks would wait for an hour.
    """
    deadline = time.monotonic() + HANDSHAKE_S
    while True:
        try:
            return socket.create_server(coordinator, backlog=backlog)
        except OSError as error:
            if time.monotonic() > deadline:
                raise ValueError(f"slot 0 cannot listen ({error}); use another address") from error
        time.sleep(0.05)


def _hung_up(line: socket.socket) -> bool:
    poll = select.poll()
    poll.register(line, select.POLLIN)
    return bool(poll.poll(0))
