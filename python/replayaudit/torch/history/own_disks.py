"""Keeps the replay log on each host's own disk, with a copy on the next host's.

Each host has a server for its folder (internal/logdisk), which outlives the job. A rank writes its
own files, and a thread sends what they gain to the next host's server. Replayers read from either.
See journal/the-log-on-own-disks.md.
"""

import base64
import contextlib
import hashlib
import http.client
import itertools
import json
import shutil
import ssl
import stat
import subprocess
import threading
import time
from collections.abc import Iterable, Iterator
from functools import partial
from pathlib import Path
from typing import Any

from google.protobuf import json_format

from replayaudit.digest import digest
from replayaudit.evidence_pb2 import Chip
from replayaudit.group.world import World
from replayaudit.record.files import files_in, make_folder, make_private, read_file, write_file
from replayaudit.record.spool import find_command
from replayaudit.replayer_pb2 import LoggedAttempt
from replayaudit.torch.history import log_files
from replayaudit.torch.history.log_notes import note_path
from replayaudit.torch.history.log_reader import Read
from replayaudit.torch.history.log_writer import CLOSING_S, LogWriter

#: Where servers leave their addresses, in the run's folder or in a look back's.
NOTES = "log-servers"
#: In the run's folder: by launch, which hosts have been given a further copy of which.
_COPIES = "log-copies"
#: How long the end of a job waits for those.
_LAST_COPIES_S = 5.0
#: In a host's folder: the address that its server last had.
ADDRESS = "address"
#: How long a server may be silent, and the pause before another try.
TIMEOUT_S, PAUSE_S = 20.0, 0.25
#: The most that one request adds to a copy.
_PART_BYTES = 16 << 20
#: In a place that the user has not chosen, a log goes once nothing was written to it for so long.
ABANDONED_S = 14 * 24 * 3600


def folder_of(log: Path, host: str) -> Path:
    """Several hosts may be posed by one machine."""
    return log / digest(host).hex()


def next_hosts(chips: Iterable[Chip]) -> dict[str, str]:
    """By each host of a job, the one that has its copy. A lone host has only itself."""
    hosts = list(dict.fromkeys(each.host for each in chips))
    return dict(zip(hosts, hosts[1:] + hosts[:1], strict=True))


def delete_abandoned(log: Path, host: str) -> None:
    """Deletes this host's part of the other runs' logs beside that one, if they are old."""
    for other in (each for each in log.parent.glob("replay-log-*") if each != log):
        with contextlib.suppress(OSError):
            files = (folder := folder_of(other, host)), *folder.glob("*/*")
            if max(each.stat().st_mtime for each in files) < time.time() - ABANDONED_S:
                shutil.rmtree(folder)
                other.rmdir()


def _guard(folder: Path) -> None:
    """Keeps other users out of a host's folder. An earlier release may have let its group write."""
    make_private(folder.parent, unless=stat.S_IWOTH)


class Server:
    """Starts this host's. One that finds another at work ends at once."""

    def __init__(self, folder: Path, run: Path, notes: Path, address: str) -> None:
        self._folder, self._address, self._next_s = folder, address, 0.0
        self._options = [f"--secret={run / 'secret'}", f"--notes={notes}", f"--listen={address}"]
        self._process: subprocess.Popen[bytes] | None = None

    def ensure(self) -> None:
        """Raises OSError."""
        if time.monotonic() < self._next_s or (self._process and self._process.poll() is None):
            return
        self._next_s, quiet = time.monotonic() + TIMEOUT_S, subprocess.DEVNULL
        _guard(self._folder)
        self._folder.mkdir(exist_ok=True)
        with contextlib.suppress(OSError):  # A replayer may only read there.
            write_file(self._folder / ADDRESS, self._address.encode())
        command = [find_command(), "serve-log", str(self._folder), *self._options]
        self._process = subprocess.Popen(
            command, stdin=quiet, stdout=quiet, stderr=quiet, start_new_session=True
        )


class Remote:
    """Another host's folder, as a `log_reader.Source`. Its methods raise OSError."""

    def __init__(self, host: str, secret: bytes, notes: Iterable[Path]) -> None:
        self._host, self._notes = host, [folder_of(each, host) for each in notes]
        self._token = "Bearer " + hashlib.sha256(b"replay log" + secret).hexdigest()
        self._lock, self._connection = threading.Lock(), list[http.client.HTTPSConnection]()
        #: The last failure, and until when it stands for any request.
        self._failure, self._away_until_s = "", 0.0

    def __str__(self) -> str:
        return f"host {self._host}"

    def answers(self) -> bool:
        try:
            self.names(0)
        except OSError:
            return False
        return True

    def names(self, rank: int) -> list[str]:
        return self._ask("GET", f"/rank-{rank}/").decode(errors="replace").split()

    @contextlib.contextmanager
    def opened(self, rank: int, name: str) -> Iterator[Read]:
        yield partial(self._read, f"/rank-{rank}/{name}")

    def append(self, rank: int, name: str, at: int, data: bytes) -> int:
        """Does nothing unless the file has `at` bytes. Returns its size."""
        return int(self._ask("PUT", f"/rank-{rank}/{name}?at={at}", data))

    def delete(self, rank: int, name: str) -> None:
        self._ask("DELETE", f"/rank-{rank}/{name}")

    def _read(self, path: str, size_bytes: int, at: int) -> bytes:
        return self._ask("GET", path, Range=f"bytes={at}-{at + size_bytes - 1}")

    def _ask(self, method: str, path: str, body: bytes | None = None, **headers: str) -> bytes:
        with self._lock:
            if (began_s := time.monotonic()) >= self._away_until_s:
                self._failure = "it has no server"
                for connection in self._connections():
                    try:
                        connection.request(
                            method, path, body, headers | {"Authorization": self._token}
                        )
                        data = (response := connection.getresponse()).read()
                        if response.status not in (200, 206, 416):  # The last is a file's end.
                            raise OSError(data[:200].decode(errors="replace").strip())
                        self._connection.append(connection)
                        return b"" if response.status == 416 else data
                    except (OSError, http.client.HTTPException) as error:
                        self._failure = str(error)
                        connection.close()
                # A host that is switched off must not cost a timeout for every read.
                if time.monotonic() > began_s + 2:
                    self._away_until_s = began_s + 30 * (time.monotonic() - began_s)
            raise OSError(f"{self}: {self._failure}")

    def _connections(self) -> Iterator[http.client.HTTPSConnection]:
        if self._connection:
            yield self._connection.pop()
        for path in (path for folder in self._notes for path in files_in(folder, "*.json")):
            with contextlib.suppress(OSError, ValueError, LookupError, http.client.InvalidURL):
                note, pinned = (
                    json.loads(read_file(path)),
                    ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT),
                )
                pinned.check_hostname = False
                pinned.load_verify_locations(cadata=base64.b64decode(note["certificate"]))
                yield http.client.HTTPSConnection(
                    note["address"], timeout=TIMEOUT_S, context=pinned
                )


class Copier:
    """Keeps one rank's files of a launch the same on another host, on a thread of its own.

    It goes by the files, so it catches up after an outage and never holds up their writer. It also
    keeps the `server` running, if it is given one.
    """

    def __init__(
        self, log: Path, launch: str, rank: int, to: Remote | None, server: Server | None
    ) -> None:
        self._folder, self._launch, self._rank = log_files.rank_folder(log, rank), launch, rank
        self._to, self._server, self._sizes = to, server, dict[str, int]()
        #: Why the copy is behind, or "".
        self.problem = ""
        self._news, self._is_closing, self._is_closed = threading.Event(), False, False
        self._thread = threading.Thread(target=self._run, name="replayaudit copy", daemon=True)
        self._thread.start()

    def wake(self) -> None:
        self._news.set()

    def close(self, timeout_s: float) -> None:
        """Waits until the copy is whole."""
        self._is_closing = True
        self._news.set()
        self._thread.join(timeout_s)
        self._is_closed = True
        if self._thread.is_alive():
            self.problem = self.problem or f"{self._to} lacks its last steps"

    def _run(self) -> None:
        whole_s = time.monotonic()
        while not self._is_closed:
            self._news.clear()
            is_last = self._is_closing
            try:
                if self._server:
                    self._server.ensure()
                if self._to and self._folder.exists():
                    _copy(self._folder, self._launch, self._rank, self._to, self._sizes)
            except (OSError, ValueError) as error:
                if time.monotonic() > whole_s + TIMEOUT_S:  # A server takes a moment to start.
                    self.problem = str(error)
                time.sleep(PAUSE_S)
                continue
            self.problem = ""
            if is_last:
                return
            self._news.wait()
            whole_s = time.monotonic()


def _copy(folder: Path, launch: str, rank: int, to: Remote, sizes: dict[str, int]) -> None:
    """Brings a host's copy of one rank's launch up to date. It is known to have `sizes`."""
    paths = {e.path.name: e.path for e in log_files.volumes_in(folder) if e.launch == launch}
    for name in sizes.keys() - paths.keys():
        to.delete(rank, name)
        del sizes[name]
    for name, path in paths.items():
        end = path.stat().st_size
        while (at := sizes.setdefault(name, 0)) < end:
            with path.open("rb") as file:
                file.seek(at)
                sizes[name] = to.append(rank, name, at, file.read(_PART_BYTES))
            if sizes[name] < at:  # That host has lost its disk, so the older files go again.
                sizes.update(dict.fromkeys(sizes, 0))
                raise OSError(f"{to} has lost its copy")


def holders_of(run: Path, note: LoggedAttempt) -> dict[str, list[str]]:
    """By each host of a launch, all that were given its log, itself first."""
    holders = {host: [host, other] for host, other in next_hosts(note.chips).items()}
    for path in files_in(run / _COPIES / note.launch, "*.json"):
        with contextlib.suppress(OSError, ValueError, LookupError):
            owner, holder = json.loads(read_file(path))
            holders[owner].append(holder)
    return holders


class Recopier:
    """Gives a second copy to each part of an earlier launch that only this host still has.

    A replay reads every rank's log, and a long run loses many hosts. A thread does it, newest
    launch first. What a restart cuts short, the next start goes on with.
    """

    def __init__(self, folder: Path, world: World, launch: str) -> None:
        self._folder, self._run, self._launch = folder, world.folder.path, launch
        self._host, self._secret = world.chip.host, world.folder.secret
        self._next, self._is_closed = next_hosts(world.roster.chips), False
        self._thread = threading.Thread(target=self._work, name="replayaudit copy", daemon=True)
        self._thread.start()

    def close(self) -> None:
        self._thread.join(_LAST_COPIES_S)
        self._is_closed = True

    def _work(self) -> None:
        done, pause_s = {self._launch}, PAUSE_S
        while not self._is_closed:
            try:
                ranks = dict[tuple[int, str], set[int]]()
                for folder in self._folder.glob("rank-*"):
                    for each in log_files.volumes_in(folder):
                        key = each.first_attempt, each.launch
                        ranks.setdefault(key, set()).add(int(folder.name.removeprefix("rank-")))
                for attempt, launch in sorted(ranks, reverse=True):
                    if launch not in done:
                        self._copy_launch(attempt, launch, ranks[attempt, launch])
                        done.add(launch)
            except (OSError, ValueError):  # A new host's server takes a moment to start.
                time.sleep(pause_s := min(1.2 * pause_s, TIMEOUT_S))
            else:
                return

    def _copy_launch(self, attempt: int, launch: str, ranks: set[int]) -> None:
        try:
            note = json_format.Parse(read_file(note_path(self._run, attempt)), LoggedAttempt())
        except (FileNotFoundError, json_format.ParseError):  # Then nobody can replay it.
            return
        holders = holders_of(self._run, note) if note.launch == launch else {}
        # The hosts that have joined since have the most room.
        new = [each for each in self._next if each not in holders and each != self._host]
        for place, (owner, held_by) in enumerate(holders.items()):
            target = new[place % len(new)] if new else self._next[self._host]
            own = sorted(r for r in ranks if r < len(note.chips) and note.chips[r].host == owner)
            if own and self._next.keys() & held_by == {self._host} and target != self._host:
                to = Remote(target, self._secret(), [self._run / NOTES])
                for rank in own:
                    _copy(log_files.rank_folder(self._folder, rank), launch, rank, to, {})
                make_folder(self._run / _COPIES)
                make_folder(copies := self._run / _COPIES / launch)
                name = f"{digest(owner, target).hex()}.json"
                write_file(copies / name, json.dumps([owner, target]).encode())


class OwnDiskWriter(LogWriter):
    """This host's ranks share its disk with as many copies. `address` is the host's."""

    def __init__(
        self, log: Path, world: World, address: str, launch: str, heading: bytes, width: int
    ) -> None:
        host, run = world.chip.host, world.folder.path
        folder, other = folder_of(log, host), next_hosts(world.roster.chips)[host]
        self._here = world.roster.ranks_on(host)
        to = Remote(other, world.side_channel.secret, [run / NOTES]) if other != host else None
        server = Server(folder, run, run / NOTES, address) if world.rank == self._here[0] else None
        self._copier = Copier(folder, launch, world.rank, to, server)
        self._recopier = Recopier(folder, world, launch) if server else None
        super().__init__(folder, world.key, launch, world.rank, 2 * len(self._here), heading, width)

    def delete_abandoned(self, log: Path, host: str) -> None:
        if self._rank == self._here[0]:
            self._add(partial(delete_abandoned, log, host), 0, 0)

    def problem(self) -> str:
        behind = self._copier.problem
        return super().problem() or (behind and f"its copy is behind: {behind}")

    def discard(self) -> None:
        self._add(self._delete_own, 0, 0)
        self._add(self._copier.wake, 0, 0)
        super().discard()

    def close(self, is_broken: bool = False) -> None:
        super().close(is_broken)
        self._copier.close(CLOSING_S)
        if self._recopier:
            self._recopier.close()

    def _append(self, frame: log_files.Frame, for_all: list[Any], rest: list[Any]) -> None:
        super()._append(frame, for_all, rest)
        self._copier.wake()

    def _room_in(self, free_bytes: int, share: float) -> float:
        return share * free_bytes  # Checkpoints are elsewhere.

    def _earlier_files(self) -> dict[log_files.Volume, int]:
        """This host may have had any ranks then, so its present ones take those folders by turns.

        They count half, since the copies are among them.
        """
        _guard(self._log)  # Nothing is written until this has passed.
        found = map(log_files.volumes_in, sorted(self._log.glob("rank-*")))
        earlier = [
            old for files in found if (old := [f for f in files if f.launch != self._launch])
        ]
        mine = earlier[self._here.index(self._rank) :: len(self._here)]
        return {each: each.path.stat().st_size // 2 for each in sorted(itertools.chain(*mine))}
