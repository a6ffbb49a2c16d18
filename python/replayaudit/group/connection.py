"""A TCP connection on which every message is authenticated by a secret that is never sent.

Each end contributes a random nonce, and HKDF-SHA256 (RFC 5869) derives a key for each direction
from the secret, both nonces and the listener's address. Every message carries an HMAC-SHA256 over
its sequence number and its bytes, as in SSH (RFC 4253, 6.4). So nobody without the secret can ask
or answer, and what was recorded cannot be replayed, reflected or passed to another worker.
Nothing is encrypted. Python's `ssl` has pre-shared keys only from 3.13.
"""

import hmac
import os
import socket
import struct

Address = tuple[str, int]

_NONCE_BYTES = 32
_HEADER = struct.Struct("<8s32s32s")  # the length, its tag, and the message's tag
_NUMBER = struct.Struct("<Q")


class BadMessageError(ConnectionError):
    """A message failed authentication. The connection cannot be used again."""


class Connection:
    """Sends and receives whole messages. Every failure, including a forgery, raises OSError."""

    def __init__(
        self, peer: socket.socket, secret: bytes, listener: Address, dialled: bool
    ) -> None:
        """Does the handshake. `dialled` is True at the end that opened the connection."""
        self._peer, self._sent, self._received = peer, 0, 0
        peer.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
        mine = os.urandom(_NONCE_BYTES)
        peer.sendall(mine)
        theirs = self._read(_NONCE_BYTES)
        session = hmac.digest(mine + theirs if dialled else theirs + mine, secret, "sha256")
        asking, answering = (
            hmac.digest(session, f"{role} {listener[0]}:{listener[1]}\x01".encode(), "sha256")
            for role in ("ask", "answer")
        )
        self._send_key, self._receive_key = (asking, answering) if dialled else (answering, asking)

    def send(self, message: bytes | memoryview) -> None:
        # The length has a tag of its own, or a damaged one would leave the reader waiting.
        length, key = _NUMBER.pack(len(message)), self._send_key
        tags = _tag(key, self._sent, length) + _tag(key, self._sent + 1, message)
        self._sent += 2
        self._peer.sendall(length + tags)
        self._peer.sendall(message)

    def receive(self) -> bytes:
        length, length_tag, tag = _HEADER.unpack(self._read(_HEADER.size))
        self._verify(length, length_tag)
        message = self._read(*_NUMBER.unpack(length))
        self._verify(message, tag)
        return message

    def _verify(self, data: bytes | memoryview, tag: bytes) -> None:
        if not hmac.compare_digest(tag, _tag(self._receive_key, self._received, data)):
            raise BadMessageError("the message was damaged, or its sender lacks the run's secret")
        self._received += 1

    def _read(self, size_bytes: int) -> bytes:
        chunks = []
        while size_bytes > 0:
            chunks.append(self._peer.recv(min(size_bytes, 1 << 20)))
            if not chunks[-1]:
                raise ConnectionResetError("the other rank closed the connection")
            size_bytes -= len(chunks[-1])
        return b"".join(chunks)


def _tag(key: bytes, sequence: int, message: bytes | memoryview) -> bytes:
    mac = hmac.new(key, _NUMBER.pack(sequence), "sha256")
    mac.update(message)
    return mac.digest()
