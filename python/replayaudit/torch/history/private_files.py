"""Keeps a verifier in a private view of the files, so that its script cannot change the run's.

internal/view describes and makes that view. `replayaudit verify` starts its command in one, but a
view does not cross `srun` or `ssh`. Beyond those, _replayaudit_verifier.py makes one as Python
starts. A worker that still finds itself outside one, as a hand-started one does, enters its own.
"""

import contextlib
import ctypes
import os
import subprocess
import sys
from collections.abc import Collection, Iterator
from pathlib import Path

from _replayaudit_verifier import for_leave_to_mount, is_in_a_view
from replayaudit.record.spool import find_command

_CLONE_FS, _CLONE_NEWNS = 0x200, 0x20000
_OPEN_TREE, _MOVE_MOUNT, _MOUNT_SETATTR = 428, 429, 442
_AT_FDCWD, _AT_EMPTY_PATH, _AT_RECURSIVE = -100, 0x1000, 0x8000
_OPEN_TREE_CLONE, _MOVE_MOUNT_F_EMPTY_PATH = 1, 4

_libc = ctypes.CDLL(None, use_errno=True)
#: Once `enter` has succeeded: the mount namespace that this process began in, and its own.
_namespaces: list[int] = []


def is_on() -> bool:
    return bool(_namespaces)


def inherited() -> bool:
    """Whether this process was started in a view, which it then cannot leave."""
    with real_files(), contextlib.suppress(OSError):
        return is_in_a_view()
    return False


def is_lost(path: Path) -> bool:
    """Whether what is written there stays in the view."""
    mounts = (line.split() for line in Path("/proc/thread-self/mounts").read_text().splitlines())
    sources = {Path(place.replace("\\040", " ")): source for source, place, *_ in mounts}
    within = (each for each in (path.resolve(), *path.resolve().parents) if each in sources)
    return sources.get(next(within, path)) == "replayaudit-view"


def get_leave_to_mount() -> None:
    """May start this process again, in a user namespace. One with threads cannot enter that."""
    if (command := for_leave_to_mount()) and "REPLAYAUDIT_MAY_MOUNT" not in os.environ:
        command += [sys.executable, *sys.orig_argv[1:]]
        os.execvpe(command[0], command, os.environ | {"REPLAYAUDIT_MAY_MOUNT": "1"})


def enter(folder: Path, output: Path) -> None:
    """Moves this thread, and all that it starts, into a view of its own. Raises OSError."""
    outer = _namespace("thread-self")
    if inherited():
        _check(_libc.unshare(_CLONE_NEWNS))
        inner = _namespace("thread-self")
    else:
        command = [find_command(), "private-view", f"--run={folder}", f"--output={output}", "--"]
        pipe = subprocess.PIPE
        waits = "/bin/sh", "-c", "echo; read _"
        with subprocess.Popen([*command, *waits], stdin=pipe, stdout=pipe, stderr=pipe) as holder:
            assert holder.stdout
            if not holder.stdout.readline():
                raise OSError(holder.communicate()[1].decode().strip())
            inner = _namespace(str(holder.pid))
        _switch(inner)
    _namespaces[:] = outer, inner


def leave() -> None:
    """Undoes `enter`, if this process has made that call."""
    if is_on():
        _switch(_namespaces[0])
        while _namespaces:
            os.close(_namespaces.pop())


def show_only(output: Path, shown: Collection[Path]) -> None:
    """Covers a folder with one in memory, through which only these entries show, by name."""
    here = Path.cwd()
    links = {each: each.readlink() for each in shown if each.is_symlink()}
    trees = {each: (_clone(each), each.is_dir()) for each in shown if each not in links}
    _check(_libc.mount(b"tmpfs", bytes(output), b"tmpfs", ctypes.c_ulong(0), None))
    for link, target in links.items():
        link.symlink_to(target)
    for path, (tree, is_folder) in trees.items():
        _attach(tree, output / path.name, is_folder)
    os.chdir(here)


@contextlib.contextmanager
def real_files() -> Iterator[None]:
    """Leaves this process's own view for a while. Threads and processes begun here stay out."""
    if not is_on():
        yield
        return
    before = _namespace("thread-self")
    _switch(_namespaces[0])
    try:
        yield
    finally:
        if is_on():
            _switch(before)
        os.close(before)


def share(path: Path, writable: bool = True, at: Path | None = None) -> None:
    """Lets one of the audit's own files or folders show through, as `real_files` has it."""
    with real_files():
        if not (is_on() and path.exists()):
            return
        tree, is_folder = _clone(path), path.is_dir()
    if not writable:
        change, flags = (ctypes.c_uint64 * 4)(1), _AT_EMPTY_PATH | _AT_RECURSIVE
        size = ctypes.c_size_t(ctypes.sizeof(change))
        _check(_libc.syscall(_MOUNT_SETATTR, tree, b"", flags, change, size))
    _attach(tree, at or path, is_folder)


def _clone(path: Path) -> int:
    flags = _OPEN_TREE_CLONE | _AT_RECURSIVE | os.O_CLOEXEC
    return _check(_libc.syscall(_OPEN_TREE, _AT_FDCWD, bytes(path), flags))


def _attach(tree: int, path: Path, is_folder: bool) -> None:
    if not path.exists():
        path.parent.mkdir(parents=True, exist_ok=True)
        path.mkdir(exist_ok=True) if is_folder else path.touch()
    to = bytes(path.resolve())
    _check(_libc.syscall(_MOVE_MOUNT, tree, b"", _AT_FDCWD, to, _MOVE_MOUNT_F_EMPTY_PATH))
    os.close(tree)


def _namespace(process: str) -> int:
    return os.open(f"/proc/{process}/ns/mnt", os.O_RDONLY)


def _switch(namespace: int) -> None:
    here = Path.cwd()
    _check(_libc.unshare(_CLONE_FS))  # Threads that share a working folder cannot part.
    _check(_libc.setns(namespace, _CLONE_NEWNS))
    os.chdir(here)


def _check(result: int) -> int:
    if result < 0:
        raise OSError(ctypes.get_errno(), os.strerror(ctypes.get_errno()))
    return result
