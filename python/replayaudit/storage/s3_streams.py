"""Reads and writes objects of any size, in large pieces and several at a time."""

import collections
import contextlib
import errno
import functools
import io
import os
import threading
from collections.abc import Callable, Iterator
from concurrent.futures import Future
from typing import Any, TypeVar

from replayaudit.storage.places import Url
from replayaudit.storage.s3_client import StoreError, ask

PIECE_BYTES = 8 << 20
#: How many pieces of one object are on their way at once.
AT_ONCE = 4
#: S3 takes 10,000 parts. With a part's size doubling this often, those hold its largest object.
_PARTS_OF_ONE_SIZE = 900
#: The name of an object's metadata by which a writer knows its own write, if the reply is lost.
NONCE = "replayaudit-nonce"

_Result = TypeVar("_Result")


def start(work: Callable[[], _Result]) -> Future[_Result]:
    """An executor would refuse work once the main thread has ended, when saves still finish."""
    future: Future[_Result] = Future()

    def run() -> None:
        try:
            future.set_result(work())
        except BaseException as error:
            future.set_exception(error)

    threading.Thread(target=run, name="replayaudit-store", daemon=True).start()
    return future


def has_nonce(url: Url, nonce: str) -> bool:
    with contextlib.suppress(FileNotFoundError):
        metadata = ask("head_object", url, Key=url.key)["Metadata"]
        return any((name.lower(), value) == (NONCE, nonce) for name, value in metadata.items())
    return False


class Download(io.BufferedIOBase):
    """Small reads share a piece, so a pass through an object takes one request for each."""

    def __init__(self, url: Url) -> None:
        found = ask("head_object", url, Key=url.key)
        self._url, self._version = url, found["ETag"]
        self._size_bytes: int = found["ContentLength"]
        self._position, self._last = 0, -2
        self._pieces: collections.OrderedDict[int, Future[bytes]] = collections.OrderedDict()
        #: Why the store failed a read, if it did.
        self.failure: OSError | None = None

    def readable(self) -> bool:
        return True

    def seekable(self) -> bool:
        return True

    def seek(self, offset: int, whence: int = os.SEEK_SET) -> int:
        if (position := offset + (0, self._position, self._size_bytes)[whence]) < 0:
            raise OSError(errno.EINVAL, os.strerror(errno.EINVAL))
        self._position = position
        return position

    def read(self, size: int | None = -1) -> bytes:
        return b"".join(self._take(self._size_bytes if size is None or size < 0 else size))

    read1 = read

    def readinto(self, buffer: Any) -> int:
        view, filled = memoryview(buffer).cast("B"), 0
        for part in self._take(len(view)):
            view[filled : filled + len(part)] = part
            filled += len(part)
        return filled

    def close(self) -> None:
        self._pieces.clear()
        super().close()

    def _take(self, size_bytes: int) -> Iterator[memoryview]:
        end = min(self._position + size_bytes, self._size_bytes)
        while self._position < end:
            number, within = divmod(self._position, PIECE_BYTES)
            piece = self._piece(number, (end - 1) // PIECE_BYTES)
            part = memoryview(piece)[within : within + end - self._position]
            self._position += len(part)
            yield part

    def _piece(self, number: int, last_needed: int) -> bytes:
        if number == self._last + 1:  # The reader goes through the object in order.
            last_needed = (self._size_bytes - 1) // PIECE_BYTES
        self._last = number
        for each in range(number, min(number + AT_ONCE, last_needed + 1)):
            if each not in self._pieces:
                self._pieces[each] = start(functools.partial(self._fetch, each))
            self._pieces.move_to_end(each)
        while len(self._pieces) > 2 * AT_ONCE:
            self._pieces.popitem(last=False)
        try:
            return self._pieces[number].result()
        except OSError as error:
            self.failure = error
            del self._pieces[number]
            raise

    def _fetch(self, number: int) -> bytes:
        first, end = number * PIECE_BYTES, min((number + 1) * PIECE_BYTES, self._size_bytes)
        span = f"bytes={first}-{end - 1}"
        reply = ask("get_object", self._url, Key=self._url.key, Range=span, IfMatch=self._version)
        if len(piece := bytes(reply["Body"])) != end - first:
            raise StoreError(errno.EIO, "the store sent another range", str(self._url))
        return piece


class Parts:
    """An upload in parts. The object appears only with `finish`."""

    def __init__(self, url: Url) -> None:
        self._url, self._nonce = url, os.urandom(16).hex()
        begun = ask("create_multipart_upload", url, Key=url.key, Metadata={NONCE: self._nonce})
        self._upload = {"Key": url.key, "UploadId": begun["UploadId"]}
        self._sent: list[Future[dict[str, Any]]] = []

    def __len__(self) -> int:
        return len(self._sent)

    def add(self, operation: str, **arguments: Any) -> None:
        if len(self._sent) >= AT_ONCE:
            self._sent[-AT_ONCE].result()
        arguments |= self._upload | {"PartNumber": len(self._sent) + 1}
        self._sent.append(start(lambda: ask(operation, self._url, **arguments)))

    def finish(self) -> None:
        replies = (each.result() for each in self._sent)
        tags = (reply.get("CopyPartResult", reply)["ETag"] for reply in replies)
        parts = [{"PartNumber": number, "ETag": tag} for number, tag in enumerate(tags, 1)]
        arguments = self._upload | {"MultipartUpload": {"Parts": parts}}
        try:
            ask("complete_multipart_upload", self._url, **arguments)
        except StoreError as error:  # An earlier try may have ended the upload.
            if error.code != "NoSuchUpload" or not has_nonce(self._url, self._nonce):
                raise

    def abandon(self) -> None:
        with contextlib.suppress(OSError):  # The bucket's lifecycle rule deletes what is left.
            ask("abort_multipart_upload", self._url, **self._upload)


class Upload(io.BufferedIOBase):
    """An object of up to one piece takes one request."""

    def __init__(self, url: Url) -> None:
        self._url, self._unsent, self._position = url, bytearray(), 0
        self._parts: Parts | None = None
        #: Why the store failed a write, if it did. The object then lacks a part.
        self.failure: OSError | None = None

    def writable(self) -> bool:
        return True

    def tell(self) -> int:
        return self._position

    def write(self, data: Any) -> int:
        if not (whole := memoryview(data)).nbytes:
            return 0
        rest = whole.cast("B")
        while rest:
            part_bytes = PIECE_BYTES << len(self._parts or ()) // _PARTS_OF_ONE_SIZE
            if room := part_bytes - len(self._unsent):
                self._unsent += rest[:room]
                rest = rest[room:]
            else:
                self._send()
        self._position += whole.nbytes
        return whole.nbytes

    def finish(self) -> None:
        if self.failure:
            raise self.failure
        if self._parts is None:
            ask("put_object", self._url, Key=self._url.key, Body=self._unsent)
        else:
            self._send()
            self._parts.finish()

    def abandon(self) -> None:
        if self._parts is not None:
            self._parts.abandon()

    def _send(self) -> None:
        try:
            if self._parts is None:
                self._parts = Parts(self._url)
            self._parts.add("upload_part", Body=self._unsent)
        except OSError as error:
            self.failure = error
            raise
        self._unsent = bytearray()
