"""`StorePath`: an s3:// URL with the methods of a `Path`, so that one code serves disks and stores.

A store has no rename, append, link or lock. But an object appears whole or not at all, and can be
written on the condition that none is there. A folder is only a prefix of its objects' names.

A `StorePath` is no `os.PathLike`, so `open`, `os` and `shutil` refuse it, and cannot take it for a
local folder named "s3:". record/files.py has what is used in their place.
"""

import contextlib
import errno
import functools
import io
import os
import time
from collections.abc import Iterator
from fnmatch import fnmatchcase
from pathlib import Path, PurePosixPath
from typing import Any, NamedTuple

SCHEME = "s3://"
#: Small reads share blocks of the first size. Large ones are fetched side by side, in the second.
_BLOCK_BYTES, _PIECE_BYTES = 1 << 18, 8 << 20
_BLOCKS_KEPT = 32
_TRIES_IN_A_CONFLICT = 20


class StoreReadError(RuntimeError):
    """A store did not say what it holds, even after its client's retries.

    It is no OSError, so that nothing takes it for a file that is missing or damaged. A write that
    fails raises OSError, as on a full disk.
    """


#: What to catch around work on the storage that training can do without.
FAILURES = OSError, StoreReadError


class Stat(NamedTuple):
    st_size: int
    st_mtime: float
    st_mtime_ns: int
    #: An object is never changed in place, and no copy can keep its time.
    st_ctime_ns: int


@functools.total_ordering
class StorePath:
    def __init__(self, url: str) -> None:
        self._within = PurePosixPath(url.removeprefix(SCHEME))
        if ".." in self._within.parts or self._within.is_absolute() or not self._within.parts:
            raise ValueError(f"{url}: give {SCHEME}BUCKET/FOLDER, without '..'")

    def __str__(self) -> str:
        return f"{SCHEME}{self._within}"

    __repr__ = __str__

    def __eq__(self, other: object) -> bool:
        return isinstance(other, StorePath) and self._within == other._within

    def __lt__(self, other: object) -> bool:
        return str(self) < str(other)

    def __hash__(self) -> int:
        return hash(self._within)

    def __truediv__(self, name: str | PurePosixPath) -> "StorePath":
        return _at(self._within / name)

    @property
    def name(self) -> str:
        return self._within.name

    @property
    def stem(self) -> str:
        return self._within.stem

    @property
    def suffix(self) -> str:
        return self._within.suffix

    @property
    def parents(self) -> list["StorePath"]:
        return list(map(_at, self._within.parents[:-1]))

    @property
    def parent(self) -> "StorePath":
        return next(iter(self.parents), self)

    def with_name(self, name: str) -> "StorePath":
        return _at(self._within.with_name(name))

    def with_suffix(self, suffix: str) -> "StorePath":
        return _at(self._within.with_suffix(suffix))

    def resolve(self) -> "StorePath":
        return self

    absolute = resolve

    def is_absolute(self) -> bool:
        return True

    def is_symlink(self) -> bool:
        return False

    def is_relative_to(self, other: "StorePath | Path") -> bool:
        return other == self or other in self.parents

    def relative_to(self, other: "StorePath") -> PurePosixPath:
        return self._within.relative_to(other._within)

    def exists(self) -> bool:
        return bool(self._kind())

    def is_file(self) -> bool:
        return self._kind() == "file"

    def is_dir(self) -> bool:
        return self._kind() == "directory"

    def stat(self) -> Stat:
        with _reading(self) as client:
            found = client.info(str(self))
        time_s = found["LastModified"].timestamp() if found.get("LastModified") else 0.0
        return Stat(found["size"], time_s, int(time_s * 1e9), int(time_s * 1e9))

    lstat = stat

    def iterdir(self) -> Iterator["StorePath"]:
        return self.glob("*")

    def glob(self, pattern: str) -> Iterator["StorePath"]:
        first, slash, rest = pattern.partition("/")
        if rest and not any(each in first for each in "*?["):
            yield from (self / first).glob(rest)
            return
        entries = []
        with contextlib.suppress(FileNotFoundError), _reading(self) as client:
            entries = client.ls(str(self), detail=True)
        for path, kind in sorted((_at(each["name"]), each["type"]) for each in entries):
            if path != self and fnmatchcase(path.name, first) and not (slash and kind == "file"):
                yield from path.glob(rest) if rest else [path]

    def sizes(self) -> dict[str, int]:
        """The size of each object beneath this folder, by its name from here."""
        with _reading(self) as client:
            found = client.find(str(self), detail=True)
        files = {_at(name): each for name, each in found.items() if not name.endswith("/")}
        return {str(p.relative_to(self)): each["size"] for p, each in files.items() if p != self}

    def read_bytes(self) -> bytes:
        with _reading(self) as client:
            return bytes(client.cat_file(str(self)))

    def read_text(self) -> str:
        return self.read_bytes().decode()

    def open(self, mode: str) -> "_Download":
        assert mode == "rb", "write with `put` or `upload`"
        return _Download(self)

    def mkdir(self, *_: object, **__: object) -> None:
        """A folder is there once it holds something."""

    def touch(self, exist_ok: bool = True) -> None:
        self.put(b"", replace=exist_ok)

    def put(self, data: bytes, replace: bool = True) -> None:
        """Unless `replace`, raises FileExistsError if the object is there."""
        if replace:
            with _writing(self) as client:
                client.pipe_file(str(self), data)
        elif not self._create(data):
            raise FileExistsError(errno.EEXIST, os.strerror(errno.EEXIST), str(self))
        elif self._create(data):
            self.unlink()
            raise OSError(f"the store of {self} ignores conditional writes (If-None-Match)")

    @contextlib.contextmanager
    def upload(self) -> Iterator["_Upload"]:
        """For an object of any size. It appears only if the context ends without an error."""
        with _writing(self) as client:
            file = client.open(str(self), "wb")
        try:
            yield _Upload(self, file)
            with _writing(self):
                file.close()
        except BaseException:
            with contextlib.suppress(OSError), _writing(self):
                file.closed = True  # or it would be completed as it is collected
                file.discard()
            raise

    def copy_to(self, target: "StorePath") -> None:
        """The store itself copies the object."""
        with _writing(target) as client:
            client.cp_file(str(self), str(target))

    def unlink(self, missing_ok: bool = True) -> None:
        with _writing(self) as client:
            client.rm_file(str(self))

    def _kind(self) -> str:
        with contextlib.suppress(FileNotFoundError), _reading(self) as client:
            return str(client.info(str(self))["type"])
        return ""

    def _create(self, data: bytes) -> bool:
        """Returns False if the object is there. S3 tells a race's losers to try again."""
        with _writing(self) as client:
            for tries_left in reversed(range(_TRIES_IN_A_CONFLICT)):
                try:
                    client.pipe_file(str(self), data, mode="create")
                    break
                except OSError as error:
                    answer = getattr(error.__cause__, "response", {}).get("ResponseMetadata", {})
                    if isinstance(error, FileExistsError) or answer.get("HTTPStatusCode") == 412:
                        return False
                    if answer.get("HTTPStatusCode") != 409 or not tries_left:
                        raise
                    time.sleep(0.1)
        return True


class _Upload:
    def __init__(self, path: StorePath, file: Any) -> None:
        self._path, self._file, self.tell = path, file, file.tell

    def write(self, data: bytes | memoryview) -> None:
        """In pieces, since the client copies all that it is given, and holds the GIL meanwhile."""
        with _writing(self._path):
            for start in range(0, len(view := memoryview(data).cast("B")), _PIECE_BYTES):
                self._file.write(view[start : start + _PIECE_BYTES])


class _Download(io.RawIOBase):
    """It holds no connection, and so may be entered again."""

    def __init__(self, path: StorePath) -> None:
        self._path, self._size, self._at = path, path.stat().st_size, 0
        self._blocks: dict[int, bytes] = {}
        self._failure: StoreReadError | None = None

    def __exit__(self, *_: object) -> None:
        """`torch.load` turns a failed read into an error that says the file is damaged."""
        if self._failure:
            raise self._failure

    def readable(self) -> bool:
        return True

    seekable = readable

    def seek(self, offset: int, whence: int = io.SEEK_SET) -> int:
        if (at := offset + (0, self._at, self._size)[whence]) < 0:
            raise OSError(errno.EINVAL, os.strerror(errno.EINVAL), str(self._path))
        self._at = at
        return at

    def readinto(self, buffer: Any) -> int:
        view, first = memoryview(buffer).cast("B"), self._at
        end = min(first + len(view), self._size)
        if end - first > _BLOCK_BYTES:
            pieces = self._fetch(first, end)
        else:
            starts = range(first - first % _BLOCK_BYTES, end, _BLOCK_BYTES) if end > first else ()
            pieces = [self._block(start)[max(0, first - start) : end - start] for start in starts]
        for piece in pieces:
            view[self._at - first :][: len(piece)] = piece
            self._at += len(piece)
        return self._at - first

    def _block(self, start: int) -> bytes:
        if start not in self._blocks:
            if len(self._blocks) == _BLOCKS_KEPT:
                del self._blocks[next(iter(self._blocks))]
            [self._blocks[start]] = self._fetch(start, min(start + _BLOCK_BYTES, self._size))
        return self._blocks[start]

    def _fetch(self, first: int, end: int) -> list[bytes]:
        starts = list(range(first, end, _PIECE_BYTES))
        urls, ends = [str(self._path)] * len(starts), [*starts[1:], end]
        try:
            with _reading(self._path) as client:
                for each in (pieces := client.cat_ranges(urls, starts, ends)):
                    if isinstance(each, BaseException):
                        raise each
        except StoreReadError as error:
            self._failure = error
            raise
        return list(pieces)


def _at(within: object) -> StorePath:
    return StorePath(f"{SCHEME}{within}")


@contextlib.contextmanager
def _reading(path: StorePath) -> Iterator[Any]:
    client = _client()
    try:
        yield client
    except FileNotFoundError:
        raise FileNotFoundError(errno.ENOENT, os.strerror(errno.ENOENT), str(path)) from None
    except Exception as error:  # The client's libraries each have their own.
        raise StoreReadError(f"cannot read {path}: {error!r}") from None


@contextlib.contextmanager
def _writing(path: StorePath) -> Iterator[Any]:
    client = _client()
    try:
        yield client
    except Exception as error:
        raise OSError(f"cannot write {path}: {error!r}") from None


def _client() -> Any:
    """It is set up by AWS's usual variables and files. Other hosts write, so it caches nothing."""
    return _client_class()(use_listings_cache=False, max_concurrency=1)


@functools.cache
def _client_class() -> Any:
    """The audit's own, so that it shares neither instances nor `drop_other_writes` with scripts."""
    try:
        from s3fs import S3FileSystem
    except ImportError:
        raise ValueError(f"{SCHEME} needs s3fs: pip install 'replayaudit[s3]'") from None
    return type("AuditS3FileSystem", (S3FileSystem,), {_REQUEST: getattr(S3FileSystem, _REQUEST)})


#: All of s3fs's requests go through this method.
_REQUEST = "_call_s3"


def drop_other_writes() -> None:
    """Lets only the audit change a store through s3fs. For the script, writes seem to succeed."""
    real = getattr(own := _client_class(), _REQUEST)

    async def request(client: Any, method: str, *args: Any, **kwargs: Any) -> Any:
        if method.startswith(("get_", "head_", "list_")):
            return await real(client, method, *args, **kwargs)
        return {"ETag": "", "UploadId": "", "CopyPartResult": {"ETag": ""}}

    from fsspec.asyn import sync_wrapper

    own.call_s3 = sync_wrapper(real)
    own.__base__.call_s3 = sync_wrapper(request)
    setattr(own.__base__, _REQUEST, request)
