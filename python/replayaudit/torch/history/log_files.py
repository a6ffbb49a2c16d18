"""The files of the replay log, and how to read them. Nothing in them is ever unpickled.

    LOG/rank-R/LAUNCH-STEP.log

One file has the steps of one *block* of ranks (blocks.py) from STEP on. R is the first of them. It
begins with `OPENING` and a table of *marks*: the places at which its later stretches begin. The
ranks' frames follow, mixed, but each rank's in order.

A rank's step is a `Frame`, its slice of the weights (differences.py), and its details, which are a
parcel (kernels/parcel.py) that zstd has packed. A *whole* step needs no earlier one. Any other
needs the weights of the step before, and the details of the last whole one.

Other frames have a `Part` in place of their `whole_step`. Those with large weights come before the
step's own, and those of its update (update_log.py) after it, perhaps in the next file.

Each rank takes its own checksums, which are keyed by the run, the launch and the rank. So no
other's frame passes, and the rank that writes a block can lose a frame, but not alter it.
"""

import json
import os
import re
import struct
import threading
from collections.abc import Callable, Iterable, Iterator
from contextlib import AbstractContextManager, contextmanager
from enum import IntEnum
from pathlib import Path
from typing import Any, NamedTuple, Protocol

import xxhash
import zstandard

from replayaudit.digest import draw

#: In format 4 a block is one rank, whose heading is the first line, and there are no marks.
#: Format 3 also lacks `Part.LATE`, and format 2 updates.
FORMAT, _FORMATS = 5, (2, 3, 4, 5)
OPENING = b'{"format": %d}\n' % FORMAT
#: Each step S with S % STRETCH_STEPS == 1 is whole.
STRETCH_STEPS = 32
#: No frame comes after those of a step that is later by more than this.
LATE_STEPS = 8
#: The table has one for each of so many stretches after a file's first. 0 stands for none.
MARKS, MARK = 64, struct.Struct("<Q")
_NAME = re.compile(r"((\d+)-[0-9a-f]+)-(\d+)\.log")
_FRAME, _CHECKSUM = struct.Struct("<II7Q"), struct.Struct("<Q")
_FRAME_BYTES, _ENDS = _FRAME.size + _CHECKSUM.size, struct.Struct("<II40x3Q")
_MAX_HEADING_BYTES, _SMALL_READ_BYTES = 1 << 20, 128


class LogError(ValueError):
    """A step cannot be read. The message says why, and `rank` whose files are to blame, if any."""

    def __init__(self, message: str, rank: int | None = None) -> None:
        super().__init__(message)
        self.rank = rank


class Part(IntEnum):
    """What a frame has in the place of weights. A step may have many of each."""

    #: The last of `VALUES`. It alone has details, and its term and total are the update's tally's.
    UPDATE = 0
    #: As packed JSON: what the job says of the rank. It comes before each whole step.
    HEADING = 2**32 - 6
    #: As JSON: what the script has computed after the update's record, for a save or the job's end.
    LATE = 2**32 - 5
    #: Of the update of the rank whose neighbour this is, as JSON.
    VERDICT = 2**32 - 4
    #: The beginning of the packed weights, the state before the update, and what that has read.
    WEIGHTS, STATE, VALUES = range(2**32 - 3, 2**32)


class Frame(NamedTuple):
    step: int
    #: The last whole step, which may be this one.
    whole_step: int
    #: This rank's term in the step's tally, and the sum of all ranks' as this rank was told it.
    term: int
    total: int
    #: The fingerprint of all of this rank's weights, which its replicas took too.
    held: int
    #: The checksum of the slice, once it is unpacked, and that of the packed details.
    weights_checksum: int
    details_checksum: int
    weights_bytes: int
    details_bytes: int

    def pack(self, seed: int, place: int = 0) -> bytes:
        """`seed` is its block's, and `place` its rank's in that."""
        fields = _FRAME.pack(*self)
        return fields + _CHECKSUM.pack(checksum(fields, seed) ^ _mask_of(place))


class Volume(NamedTuple):
    """One file. They sort from the oldest to the newest."""

    first_attempt: int
    first_step: int
    launch: str
    path: Path


def checksum(data: Any, seed: int = 0) -> int:
    return xxhash.xxh3_64_intdigest(data, seed)


def checksum_of(parts: Iterable[Any]) -> int:
    """That of them all, end to end."""
    so_far = xxhash.xxh3_64()
    for each in parts:
        so_far.update(each)
    return so_far.intdigest()


def seed_of(key: bytes, launch: str, rank: int, first_line: bytes = OPENING) -> int:
    return draw(key, launch, rank, first_line)


def _mask_of(place: int) -> int:
    """Any two differ in many bits, so that no damage gives a frame to another rank."""
    return checksum(_CHECKSUM.pack(place)) if place else 0


def heading_of(**facts: Any) -> bytes:
    return zstandard.compress(json.dumps(facts).encode(), 1)


def stretch_of(step: int) -> int:
    return (step - 1) // STRETCH_STEPS


def rank_folder(log: Path, rank: int) -> Path:
    return log / f"rank-{rank}"


def ranks_in(log: Path) -> list[int]:
    """Those that have a folder. Raises OSError."""
    return [int(name[5:]) for name in os.listdir(log) if re.fullmatch(r"rank-\d+", name)]


def volumes_in(folder: Path) -> list[Volume]:
    """Raises OSError."""
    return _volumes_among(os.listdir(folder), folder)


def _volumes_among(names: list[str], folder: Path) -> list[Volume]:
    found = filter(None, map(_NAME.fullmatch, names))
    return sorted(Volume(int(m[2]), int(m[3]), m[1], folder / m[0]) for m in found)


def as_dictionary(details: bytes) -> zstandard.ZstdCompressionDict:
    return zstandard.ZstdCompressionDict(details, zstandard.DICT_TYPE_RAWCONTENT)


#: Reads so many bytes at such a place.
Read = Callable[[int, int], bytes]


class Source(Protocol):
    """A place that has the files of blocks, by their first ranks. Its methods raise OSError."""

    def names(self, rank: int) -> list[str]: ...

    def opened(self, rank: int, name: str) -> AbstractContextManager[Read]: ...


class Folder(NamedTuple):
    """A `Source` that this host sees."""

    path: Path

    def __str__(self) -> str:
        return str(self.path)

    def names(self, rank: int) -> list[str]:
        return os.listdir(rank_folder(self.path, rank))

    @contextmanager
    def opened(self, rank: int, name: str) -> Iterator[Read]:
        with open(rank_folder(self.path, rank) / name, "rb", buffering=_SMALL_READ_BYTES) as file:

            def read(size_bytes: int, at: int) -> bytes:
                file.seek(at)
                return file.read(size_bytes)

            yield read


#: A frame's bytes, its file's name, and where its body begins.
_Found = tuple[bytes, str, int]
#: In place of a `Part`: a step's own frame.
_STEP = 1


class BlockLog:
    """Finds the frames of one block's launch. It raises LogError, and any thread may use it.

    It remembers those of one stretch, and reads no further than it must.
    """

    def __init__(self, source: Source, key: bytes, launch: str, ranks: range) -> None:
        self._source, self._key, self._launch, self._first = source, key, launch, ranks[0]
        self._ranks = {_mask_of(place): rank for place, rank in enumerate(ranks)}
        self._lock = threading.Lock()
        self._volumes: list[Volume] | None = None
        #: By a file's name: its seed, its marks by stretch, and before format 5 its heading.
        self._openings: dict[str, tuple[int, dict[int, int], dict[str, Any]]] = {}
        #: By rank, as far as they have been seen: its heading, and some step that it has.
        self._headings, self._some_steps = dict[int, dict[str, Any]](), dict[int, int]()
        self._begin(-1, [])

    def frames(self, rank: int, step: int, part: int, are_last: bool = False) -> list[_Found]:
        """It looks as far as the first, or if they `are_last` for all of that rank's step."""
        with self._lock:
            if (stretch := stretch_of(step)) != self._stretch:
                volumes = self._listed(rank)
                earlier = sum(each.first_step <= stretch * STRETCH_STEPS + 1 for each in volumes)
                self._begin(stretch, volumes[max(0, earlier - 1) :])
            found = self._found.setdefault((step, part), {})
            if are_last or (rank not in found and part < Part.WEIGHTS):
                last = step + (2 if are_last else LATE_STEPS)
                self._read_on(
                    rank,
                    lambda: self._newest.get(rank, 0) > last or (rank in found and not are_last),
                )
            return found.get(rank, [])

    def heading_and_step(self, rank: int) -> tuple[dict[str, Any], int]:
        """One step that is intact, as a rule the first of a file. They are {} and 0 if none is."""

        def is_known() -> bool:
            return rank in self._headings and rank in self._some_steps

        with self._lock:
            volumes = self._listed(rank)
            for at in () if is_known() else reversed(range(len(volumes))):
                self._begin(-1, volumes[at : at + 1])
                if self._read_on(rank, is_known):
                    break
            return (self._headings[rank], self._some_steps[rank]) if is_known() else ({}, 0)

    def read(self, rank: int, found: _Found, skip_bytes: int, size_bytes: int) -> bytes:
        try:
            with self._source.opened(self._first, found[1]) as read:
                return read(size_bytes, found[2] + skip_bytes)
        except OSError as error:
            raise _unreadable(rank, error) from None

    def _listed(self, rank: int) -> list[Volume]:
        if self._volumes is None:
            try:
                found = _volumes_among(self._source.names(self._first), Path())
            except OSError as error:
                raise _unreadable(rank, error) from None
            if not (own := [each for each in found if each.launch == self._launch]):
                whose = "only that of another run or launch" if found else "none"
                raise LogError(f"rank {rank}'s log is missing: {self._source} has {whose}", rank)
            self._volumes = own
        return self._volumes

    def _begin(self, stretch: int, volumes: list[Volume]) -> None:
        #: The files that are still to be read, and how far the first is.
        self._stretch, self._unread, self._at = stretch, [each.path.name for each in volumes], 0
        #: By step and part, and then by rank.
        self._found: dict[tuple[int, int], dict[int, list[_Found]]] = {}
        #: By rank, the latest step of any frame so far.
        self._newest: dict[int, int] = {}

    def _read_on(self, rank: int, is_enough: Callable[[], bool]) -> bool:
        while self._unread and not is_enough():
            try:
                with self._source.opened(self._first, name := self._unread[0]) as read:
                    if self._read_in(name, read, rank, is_enough):
                        break
            except FileNotFoundError:  # It has been pruned.
                pass
            except OSError as error:
                raise _unreadable(rank, error) from None
            self._unread, self._at = self._unread[1:], 0
        return is_enough()

    def _read_in(self, name: str, read: Read, wanted: int, is_enough: Callable[[], bool]) -> bool:
        """Returns False at the file's end, or at any damage."""
        if not (opening := self._openings.get(name) or self._opening_of(name, read)):
            return False
        (seed, marks, heading), self._openings[name] = opening, opening
        self._at = self._at or max(at for each, at in marks.items() if each <= self._stretch)
        while len(data := read(_FRAME_BYTES, self._at)) == _FRAME_BYTES:
            step, part, weights_bytes, details_bytes, check = _ENDS.unpack(data)
            if (rank := self._ranks.get(check ^ checksum(data[: _FRAME.size], seed))) is None:
                break
            found, stretch = (data, name, self._at + _FRAME_BYTES), stretch_of(step)
            if Part.UPDATE < part < Part.HEADING:
                part = _STEP
                self._some_steps.setdefault(rank, step)
                if heading:
                    self._headings[rank] = heading
            elif part == Part.HEADING and rank not in self._headings:
                packed = read(weights_bytes, found[2])
                if checksum(packed) == _frame_of(found).weights_checksum:
                    self._headings[rank] = json.loads(zstandard.decompress(packed))
            if stretch == self._stretch:
                self._found.setdefault((step, part), {}).setdefault(rank, []).append(found)
            elif stretch > self._stretch and stretch > max(marks):
                marks[stretch] = self._at
            self._newest[rank] = max(step, self._newest.get(rank, 0))
            self._at = found[2] + weights_bytes + details_bytes
            if rank == wanted and is_enough():
                return True
        return False

    def _opening_of(
        self, name: str, read: Read
    ) -> tuple[int, dict[int, int], dict[str, Any]] | None:
        starts = (read(each, 0) for each in (1 << 10, 1 << 14, _MAX_HEADING_BYTES))
        line = next((each[: each.index(b"\n") + 1] for each in starts if b"\n" in each), b"")
        seed = seed_of(self._key, self._launch, self._first, line)
        if line == OPENING:
            table = read(MARKS * MARK.size, len(line)).ljust(MARKS * MARK.size, b"\0")
            second = stretch_of(_volumes_among([name], Path())[0].first_step) + 1
            marks = {each: at for each, (at,) in enumerate(MARK.iter_unpack(table), second) if at}
            # A damaged one leads to no frame, but must not be too large to seek.
            marks = {each: at for each, at in marks.items() if at < 1 << 48}
            return seed, {-1: len(line) + len(table)} | marks, {}
        try:
            heading = dict(json.loads(line))
        except (ValueError, TypeError):
            return None
        if heading.get("format", FORMAT) not in _FORMATS:
            raise LogError(f"{name} has another format; look back with the release that wrote it")
        return seed, {-1: len(line)}, heading


def _frame_of(found: _Found) -> Frame:
    return Frame(*_FRAME.unpack_from(found[0]))


def _unreadable(rank: int, error: OSError) -> LogError:
    return LogError(f"rank {rank}'s log cannot be read: {error}", rank)


class RankLog:
    """Reads one rank's steps of one launch. Its methods raise LogError."""

    def __init__(self, block: BlockLog, rank: int) -> None:
        self._block, self.rank = block, rank
        self._whole: tuple[int, zstandard.ZstdDecompressor] | None = None

    def any_heading(self) -> dict[str, Any]:
        """What the job said of this rank, or {} if it has no intact step."""
        return self._block.heading_and_step(self.rank)[0]

    def any_step(self) -> int:
        """One whose frame is intact, or 0."""
        return self._block.heading_and_step(self.rank)[1]

    def frame(self, step: int) -> Frame:
        return _frame_of(self._own(step))

    def packed_weights(self, step: int) -> bytes:
        last = self._read(found := self._own(step), 0, _frame_of(found).weights_bytes)
        return b"".join([*self._pieces(step, Part.WEIGHTS), last])

    def update_frame(self, step: int) -> Frame:
        """Its `held` is the fingerprint of the whole state that the update left."""
        return _frame_of(self._only(step, Part.UPDATE))

    def update_details(self, step: int) -> bytes:
        return zstandard.decompress(self._packed_details(self._only(step, Part.UPDATE)))

    def update_values(self, step: int) -> bytearray:
        self._only(step, Part.UPDATE)
        parts = Part.STATE, Part.VALUES, Part.UPDATE
        return bytearray().join(each for part in parts for each in self._pieces(step, part))

    def verdict(self, step: int) -> bytes:
        self._only(step, Part.VERDICT)
        return next(self._pieces(step, Part.VERDICT))

    def late(self, step: int) -> list[bytes]:
        """All of them come before the update of the next step but one."""
        return list(self._pieces(step, Part.LATE))

    def details(self, step: int) -> bytes:
        frame, packed = _frame_of(found := self._own(step)), self._packed_details(found)
        if frame.whole_step == step:
            return zstandard.decompress(packed)
        if not self._whole or self._whole[0] != frame.whole_step:
            known = as_dictionary(self.details(frame.whole_step))
            self._whole = frame.whole_step, zstandard.ZstdDecompressor(known)
        return self._whole[1].decompress(packed)

    def damaged(self, step: int) -> LogError:
        return LogError(f"rank {self.rank}'s log is cut or damaged at step {step}", self.rank)

    def _own(self, step: int) -> _Found:
        if not (found := self._block.frames(self.rank, step, _STEP)):
            raise LogError(
                f"rank {self.rank}'s log lacks step {step}: it has a gap, or was pruned, cut or "
                "damaged",
                self.rank,
            )
        return found[0]

    def _only(self, step: int, part: Part) -> _Found:
        if not (found := self._block.frames(self.rank, step, part)):
            what = "its replay of a neighbour's" if part is Part.VERDICT else "the"
            raise LogError(f"rank {self.rank}'s log lacks {what} update of step {step}", self.rank)
        return found[0]

    def _pieces(self, step: int, part: Part) -> Iterator[bytes]:
        """Large ones are known only once the frame that follows them has been found."""
        for found in self._block.frames(self.rank, step, part, part is Part.LATE):
            piece = self._read(found, 0, (frame := _frame_of(found)).weights_bytes)
            if checksum(piece) != frame.weights_checksum:
                raise self.damaged(step)
            yield piece

    def _packed_details(self, found: _Found) -> bytes:
        frame = _frame_of(found)
        packed = self._read(found, frame.weights_bytes, frame.details_bytes)
        if checksum(packed) != frame.details_checksum:
            raise self.damaged(frame.step)
        return packed

    def _read(self, found: _Found, skip_bytes: int, size_bytes: int) -> bytes:
        return self._block.read(self.rank, found, skip_bytes, size_bytes) if size_bytes else b""
