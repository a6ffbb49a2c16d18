"""Gives a verifier a private view of the files, so that its script cannot change the run's.

A framework's script saves, prunes and logs wherever it likes. So in the verifier's mount namespace
every file system is read-only. The usual places to write (the run's output, the working folder, the
home, temporary and cache folders) get an overlay, whose changes are kept in memory and then lost.
"""

import contextlib
import ctypes
import os
import stat
import tempfile
from collections.abc import Iterator, Sequence
from pathlib import Path

_CLONE_FS, _CLONE_NEWNS, _MS_REC, _MS_PRIVATE = 0x200, 0x20000, 0x4000, 1 << 18
_OPEN_TREE, _MOVE_MOUNT, _MOUNT_SETATTR, _AT_FDCWD, _AT_RECURSIVE = 428, 429, 442, -100, 0x8000
_OPEN_TREE_CLONE, _MOVE_MOUNT_F_EMPTY_PATH = 1, 4
_CACHES = "TORCH_EXTENSIONS_DIR", "TORCHINDUCTOR_CACHE_DIR", "TRITON_CACHE_DIR", "HF_HOME"

_libc = ctypes.CDLL(None, use_errno=True)
#: Once `enter` has succeeded: the real mount namespace, and the private one.
_namespaces: list[int] = []


def is_on() -> bool:
    return bool(_namespaces)


def enter(outputs: Sequence[Path], hidden: Sequence[Path]) -> None:
    """Moves this thread, and all that it starts, into the private view. Raises OSError.

    `hidden` are files and folders in `outputs` that the script must not find.
    """
    real, here = _namespace(), Path.cwd()
    _check(_libc.unshare(_CLONE_NEWNS))
    _check(_libc.mount(None, b"/", None, ctypes.c_ulong(_MS_REC | _MS_PRIVATE), None))
    caches = (Path(os.environ[name]) for name in _CACHES if name in os.environ)
    usual = here, Path.home(), Path(tempfile.gettempdir()), *caches
    places = {each.resolve() for each in (*outputs, *usual)}
    mounts = [Path(line.split()[1]) for line in Path("/proc/mounts").read_text().splitlines()]
    # An overlay would hide what is mounted beneath it. Such a place stays read-only.
    places = {p for p in places if p.is_dir() and not any(p in each.parents for each in mounts)}
    _set_read_only("/", True)
    for devices in "/dev", "/proc":
        _set_read_only(devices, False)
    for place in (each for each in places if places.isdisjoint(each.parents)):
        # The overlay's own folders lie in a tmpfs, which the overlay then covers.
        lower = os.open(place, os.O_PATH)
        _check(_libc.mount(b"tmpfs", bytes(place), b"tmpfs", ctypes.c_ulong(0), None))
        os.chdir(place)
        for name in "upper", "work":
            os.mkdir(name)
        for each in (each for each in hidden if place in each.parents):
            whiteout = "upper" / each.relative_to(place)
            whiteout.parent.mkdir(parents=True, exist_ok=True)
            os.mknod(whiteout, stat.S_IFCHR)
        layers = b"lowerdir=/proc/self/fd/%d,upperdir=upper,workdir=work,userxattr" % lower
        _check(_libc.mount(b"overlay", bytes(place), b"overlay", ctypes.c_ulong(0), layers))
        os.close(lower)
    os.chdir(here)
    _namespaces[:] = real, _namespace()


@contextlib.contextmanager
def real_files() -> Iterator[None]:
    """Leaves the private view, if any, for a while. Threads and processes begun here stay out."""
    if not is_on():
        yield
        return
    _switch(_namespaces[0])
    try:
        yield
    finally:
        _switch(_namespaces[1])


def share(folder: Path) -> None:
    """Lets the real folder show through, and be written. It is for the audit's own folders."""
    with real_files():
        flags = _OPEN_TREE_CLONE | os.O_CLOEXEC
        tree = _check(_libc.syscall(_OPEN_TREE, _AT_FDCWD, bytes(folder), flags))
    folder.mkdir(parents=True, exist_ok=True)
    to = bytes(folder.resolve())
    _check(_libc.syscall(_MOVE_MOUNT, tree, b"", _AT_FDCWD, to, _MOVE_MOUNT_F_EMPTY_PATH))
    os.close(tree)


def _namespace() -> int:
    return os.open("/proc/thread-self/ns/mnt", os.O_RDONLY)


def _switch(namespace: int) -> None:
    here = Path.cwd()
    _check(_libc.unshare(_CLONE_FS))  # Threads that share a working folder cannot part.
    _check(_libc.setns(namespace, _CLONE_NEWNS))
    os.chdir(here)


def _set_read_only(path: str, on: bool) -> None:
    change = (ctypes.c_uint64 * 4)(on, not on)
    size = ctypes.c_size_t(ctypes.sizeof(change))
    _check(_libc.syscall(_MOUNT_SETATTR, _AT_FDCWD, path.encode(), _AT_RECURSIVE, change, size))


def _check(result: int) -> int:
    if result < 0:
        raise OSError(ctypes.get_errno(), os.strerror(ctypes.get_errno()))
    return result
