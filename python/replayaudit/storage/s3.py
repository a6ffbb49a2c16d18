"""`Storage` on an object store with S3's interface. A write is durable once it is answered."""

import contextlib
import errno
import os
from collections.abc import Iterator, Sequence
from typing import Any, BinaryIO, cast

from replayaudit.storage import view
from replayaudit.storage.interface import Entry
from replayaudit.storage.places import Url
from replayaudit.storage.s3_client import StoreError, ask
from replayaudit.storage.s3_streams import NONCE, Download, Parts, Upload, has_nonce

#: A larger object is copied in parts of this size. S3 takes 10,000 parts.
COPIED_PART_BYTES = 512 << 20
_MOST_DELETED_AT_ONCE = 1000

_probed: set[Url] = set()


def stat(url: Url, /, folders: bool) -> Entry:
    if url.key:
        with contextlib.suppress(FileNotFoundError):
            found = ask("head_object", url, Key=url.key)
            return _entry(url.name, found["ContentLength"], found)
    if folders and any(_pages(url, "", MaxKeys=1)):
        return _folder(url.name)
    raise FileNotFoundError(errno.ENOENT, "No such object", str(url))


def names(folder: Url, /, prefix: str) -> list[str]:
    return [entry.name for page in _pages(folder, prefix, Delimiter="/") for entry in _real(page)]


def entries(folder: Url, /, deep: bool) -> list[Entry]:
    pages = _pages(folder, "") if deep else _pages(folder, "", Delimiter="/")
    return [entry for page in pages for entry in _real(page)]


def read(url: Url, /, start: int, size_bytes: int | None) -> bytes:
    if size_bytes == 0:
        stat(url, folders=False)
        return b""
    last = "" if size_bytes is None else start + size_bytes - 1
    span = {"Range": f"bytes={start}-{last}"} if start or size_bytes else {}
    try:
        return bytes(ask("get_object", url, Key=url.key, **span)["Body"])
    except StoreError as error:
        if error.status == 416:  # The range begins after the object's end.
            return b""
        raise


@contextlib.contextmanager
def reading(url: Url, /) -> Iterator[BinaryIO]:
    with Download(url) as download:
        try:
            yield cast(BinaryIO, download)
        finally:
            if download.failure:  # `torch.load` and `zipfile` would report it as damage.
                raise download.failure


def write(
    url: Url, chunks: Sequence[bytes | memoryview], /, sync: bool, replace: bool, mode: int
) -> None:
    if replace:
        with writing(url, sync) as upload:
            upload.writelines(chunks)
    elif view.drops(url.bucket, url.key):  # The store will not be asked to test the condition.
        with contextlib.suppress(FileNotFoundError):
            stat(url, folders=False)
            raise FileExistsError(errno.EEXIST, "The object is there already", str(url))
    else:
        _probe(url.parent)
        if not _create(url, b"".join(chunks)):
            raise FileExistsError(errno.EEXIST, "The object is there already", str(url))


@contextlib.contextmanager
def writing(url: Url, /, sync: bool) -> Iterator[BinaryIO]:
    upload = Upload(url)
    try:
        yield cast(BinaryIO, upload)
        upload.finish()
    except BaseException:
        upload.abandon()
        if upload.failure:  # `torch.save` would report it as a RuntimeError.
            raise upload.failure from upload.failure.__cause__
        raise


def copy(source: Url, target: Url, /) -> None:
    """The store itself copies the bytes."""
    found = ask("head_object", source, Key=source.key)
    origin = {"Bucket": source.bucket, "Key": source.key}
    version = {"CopySource": origin, "CopySourceIfMatch": found["ETag"]}
    if (size_bytes := found["ContentLength"]) <= COPIED_PART_BYTES:
        ask("copy_object", target, Key=target.key, **version)
        return
    parts = Parts(target)
    try:
        for first in range(0, size_bytes, COPIED_PART_BYTES):
            last = min(first + COPIED_PART_BYTES, size_bytes) - 1
            parts.add("upload_part_copy", CopySourceRange=f"bytes={first}-{last}", **version)
        parts.finish()
    except BaseException:
        parts.abandon()
        raise


def delete(url: Url, /) -> None:
    with contextlib.suppress(FileNotFoundError):
        ask("delete_object", url, Key=url.key)


def delete_folder(folder: Url, /) -> None:
    keys = [_start_of(folder) + entry.name for page in _pages(folder, "") for entry in page]
    # Some stores keep folders as a file system does, and go on listing an empty one.
    above = {each.key for key in keys for each in Url(folder.bucket, key).parents}
    marks = {f"{key}/" for key in (*above, folder.key) if key and len(key) >= len(folder.key)}
    keys += sorted(marks.difference(keys), reverse=True)
    for first in range(0, len(keys), _MOST_DELETED_AT_ONCE):
        objects = [{"Key": key} for key in keys[first : first + _MOST_DELETED_AT_ONCE]]
        reply = ask("delete_objects", folder, Delete={"Objects": objects, "Quiet": True})
        for failed in reply.get("Errors", ()):  # Alone, it is tried again, or says why not.
            delete(Url(folder.bucket, failed["Key"]))


def _create(url: Url, body: bytes) -> bool:
    """Returns False if another writer's object is there."""
    nonce = os.urandom(16).hex()
    try:
        ask("put_object", url, Key=url.key, Body=body, IfNoneMatch="*", Metadata={NONCE: nonce})
    except StoreError as error:
        if error.status != 412:
            raise
        return has_nonce(url, nonce)  # An earlier try may have got through, and lost its reply.
    return True


def _probe(folder: Url) -> None:
    """Refuses a store that ignores a write's condition, or does not list what was written.

    It uses a scratch name, since a try on a real one could replace what that holds.
    """
    if folder in _probed:
        return
    scratch = folder / f"probe.{os.urandom(8).hex()}.tmp"
    try:
        if not _create(scratch, b"first") or _create(scratch, b"second"):
            flaw = "ignores conditional writes (If-None-Match), so jobs could share an attempt"
        elif scratch.name not in names(folder, scratch.name):
            flaw = "does not list what was just written, so a restart could miss checkpoints"
        else:
            _probed.add(folder)
            return
    finally:
        with contextlib.suppress(OSError):
            delete(scratch)
    advice = "Upgrade it, or keep the run's folder elsewhere"
    raise StoreError(errno.ENOTSUP, f"the store {flaw}. {advice}", str(folder))


def _pages(folder: Url, prefix: str, **options: Any) -> Iterator[list[Entry]]:
    start = _start_of(folder)
    while True:
        page = ask("list_objects_v2", folder, Prefix=start + prefix, **options)
        files, folders = page.get("Contents", ()), page.get("CommonPrefixes", ())
        yield [
            *(_entry(each["Key"].removeprefix(start), each["Size"], each) for each in files),
            *(_folder(each["Prefix"].removeprefix(start)[:-1]) for each in folders),
        ]
        if not page["IsTruncated"]:
            return
        options["ContinuationToken"] = page["NextContinuationToken"]


def _real(page: list[Entry]) -> Iterator[Entry]:
    """Leaves out the empty objects by which some tools mark a folder."""
    return (entry for entry in page if entry.name.rpartition("/")[2])


def _start_of(folder: Url) -> str:
    return f"{folder.key}/" if folder.key else ""


def _entry(name: str, size_bytes: int, found: dict[str, Any]) -> Entry:
    """A listing may give fractions of a second, and a HEAD does not."""
    modified_s, tag = int(found["LastModified"].timestamp()), found["ETag"].strip('"')
    return Entry(name, size_bytes, modified_s * 10**9, f"{modified_s}-{tag}")


def _folder(name: str) -> Entry:
    return Entry(name, 0, 0, "", is_folder=True)
