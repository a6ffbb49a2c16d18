"""The files of the replay log, and how to read them. Nothing in them is ever unpickled.

    LOG/rank-R/LAUNCH-STEP.log

One file has one rank's steps from STEP on. It begins with a line of JSON that describes the rank.
Each step is then a `Frame`, its slice of the weights (differences.py), and its details, which are a
parcel (kernels/parcel.py) that zstd has packed. A *whole* step needs no earlier one. Any other
needs the weights of the step before, and the details of the last whole one. Each file begins whole.

Other frames have a `Part` in place of their `whole_step`. Those with large weights come before the
step's own, and those of its update (update_log.py) after it, perhaps in the next file.

Every checksum is keyed by the run, the launch and the rank, so no other's file passes.
"""

import json
import os
import re
import struct
from collections.abc import Callable, Iterable, Iterator
from contextlib import AbstractContextManager, contextmanager
from enum import IntEnum
from pathlib import Path
from typing import Any, NamedTuple, Protocol

import xxhash
import zstandard

from replayaudit.digest import draw

#: Format 3 is the same without `Part.LATE`, and format 2 without updates too.
FORMAT, _FORMATS = 4, (2, 3, 4)
#: Each step S with S % STRETCH_STEPS == 1 is whole.
STRETCH_STEPS = 32
#: No frame comes after those of a step that is later by more than this.
LATE_STEPS = 8
_NAME = re.compile(r"((\d+)-[0-9a-f]+)-(\d+)\.log")
_FRAME, _CHECKSUM = struct.Struct("<II7Q"), struct.Struct("<Q")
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

    def pack(self, seed: int) -> bytes:
        fields = _FRAME.pack(*self)
        return fields + _CHECKSUM.pack(checksum(fields, seed))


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


def seed_of(key: bytes, launch: str, rank: int, heading: bytes) -> int:
    return draw(key, launch, rank, heading)


def heading_of(**facts: Any) -> bytes:
    return json.dumps({"format": FORMAT, **facts}).encode() + b"\n"


def rank_folder(log: Path, rank: int) -> Path:
    return log / f"rank-{rank}"


def volumes_in(folder: Path) -> list[Volume]:
    """Raises OSError."""
    return _volumes_among(os.listdir(folder), folder)


def _volumes_among(names: list[str], folder: Path) -> list[Volume]:
    found = filter(None, map(_NAME.fullmatch, names))
    return sorted(Volume(int(m[2]), int(m[3]), m[1], folder / m[0]) for m in found)


def as_dictionary(details: bytes) -> zstandard.ZstdCompressionDict:
    return zstandard.ZstdCompressionDict(details, zstandard.DICT_TYPE_RAWCONTENT)


class Source(Protocol):
    """A place that has ranks' files. Its methods raise OSError."""

    def names(self, rank: int) -> list[str]: ...

    def opened(self, rank: int, name: str) -> AbstractContextManager[Callable[[int, int], bytes]]:
        """Gives a function that reads so many bytes at such a place."""


class Folder(NamedTuple):
    """A `Source` that this host sees."""

    path: Path

    def __str__(self) -> str:
        return str(self.path)

    def names(self, rank: int) -> list[str]:
        return os.listdir(rank_folder(self.path, rank))

    @contextmanager
    def opened(self, rank: int, name: str) -> Iterator[Callable[[int, int], bytes]]:
        with open(rank_folder(self.path, rank) / name, "rb", buffering=_SMALL_READ_BYTES) as file:

            def read(size_bytes: int, at: int) -> bytes:
                file.seek(at)
                return file.read(size_bytes)

            yield read


class RankLog:
    """Reads one rank's steps of one launch. Its methods raise LogError."""

    def __init__(self, log: Path | Source, key: bytes, launch: str, rank: int) -> None:
        self._key, self._launch, self.rank = key, launch, rank
        self._source: Source = Folder(log) if isinstance(log, Path) else log
        try:
            found = _volumes_among(self._source.names(rank), Path())
        except OSError as error:
            raise LogError(f"rank {rank}'s log cannot be read: {error}", rank) from None
        self._volumes = [each for each in found if each.launch == launch]
        if not self._volumes:
            whose = "only that of another run or launch" if found else "none"
            raise LogError(f"rank {rank}'s log is missing: {log} has {whose}", rank)
        #: By step: its frame, its file, and where its weights begin.
        self._index: dict[int, tuple[Frame, Path, int]] = {}
        #: The same for its other frames, by step and `Part`.
        self._parts: dict[tuple[int, int], list[tuple[Frame, Path, int]]] = {}
        self._unread = {each.path: self._frames_in(each.path) for each in self._volumes}
        #: What the job said of this rank. It is known once a frame has been read.
        self.heading: dict[str, Any] = {}
        self._whole: tuple[int, zstandard.ZstdDecompressor] | None = None

    def any_heading(self) -> dict[str, Any]:
        """That of the newest file whose first step is intact, or {}."""
        for each in reversed(self._volumes):
            if not self._index:
                any(self._index for _ in self._unread[each.path])
        return self.heading

    def any_step(self) -> int:
        """One whose frame is intact, or 0. It is the first of a file, which is seldom cut."""
        self.any_heading()
        return min(self._index, default=0)

    def frame(self, step: int) -> Frame:
        if step not in self._index:
            self._look_for(step, lambda: step in self._index)
        if step not in self._index:
            raise LogError(
                f"rank {self.rank}'s log lacks step {step}: it has a gap, or was pruned, cut or "
                "damaged",
                self.rank,
            )
        return self._index[step][0]

    def packed_weights(self, step: int) -> bytes:
        size_bytes = self.frame(step).weights_bytes
        return b"".join(
            [*self._pieces(step, Part.WEIGHTS), self._read(self._index[step], 0, size_bytes)]
        )

    def update_frame(self, step: int) -> Frame:
        """Its `held` is the fingerprint of the whole state that the update left."""
        return self._only(step, Part.UPDATE)[0]

    def update_details(self, step: int) -> bytes:
        frame = (place := self._only(step, Part.UPDATE))[0]
        packed = self._read(place, frame.weights_bytes, frame.details_bytes)
        if checksum(packed) != frame.details_checksum:
            raise self.damaged(step)
        return zstandard.decompress(packed)

    def update_values(self, step: int) -> bytearray:
        self._only(step, Part.UPDATE)
        parts = Part.STATE, Part.VALUES, Part.UPDATE
        return bytearray().join(each for part in parts for each in self._pieces(step, part))

    def verdict(self, step: int) -> bytes:
        self._only(step, Part.VERDICT)
        return next(self._pieces(step, Part.VERDICT))

    def late(self, step: int) -> list[bytes]:
        """All of them come before the update of the next step but one."""
        self._look_for(step, lambda: (step + 2, Part.UPDATE) in self._parts)
        return list(self._pieces(step, Part.LATE))

    def details(self, step: int) -> bytes:
        frame = self.frame(step)
        packed = self._read(self._index[step], frame.weights_bytes, frame.details_bytes)
        if checksum(packed) != frame.details_checksum:
            raise self.damaged(step)
        if frame.whole_step == step:
            return zstandard.decompress(packed)
        if not self._whole or self._whole[0] != frame.whole_step:
            known = as_dictionary(self.details(frame.whole_step))
            self._whole = frame.whole_step, zstandard.ZstdDecompressor(known)
        return self._whole[1].decompress(packed)

    def damaged(self, step: int) -> LogError:
        return LogError(f"rank {self.rank}'s log is cut or damaged at step {step}", self.rank)

    def _only(self, step: int, part: Part) -> tuple[Frame, Path, int]:
        if (key := (step, part)) not in self._parts:
            self._look_for(step, lambda: key in self._parts)
        if key not in self._parts:
            what = "its replay of a neighbour's" if part is Part.VERDICT else "the"
            raise LogError(f"rank {self.rank}'s log lacks {what} update of step {step}", self.rank)
        return self._parts[key][0]

    def _pieces(self, step: int, part: Part) -> Iterator[bytes]:
        for place in self._parts.get((step, part), ()):
            piece = self._read(place, 0, place[0].weights_bytes) if place[0].weights_bytes else b""
            if checksum(piece) != place[0].weights_checksum:
                raise self.damaged(step)
            yield piece

    def _look_for(self, step: int, is_found: Callable[[], bool]) -> None:
        near = [each for each in self._volumes if each.first_step <= step + LATE_STEPS]
        earlier = sum(each.first_step <= step for each in near)
        for volume in near[max(0, earlier - 1) :]:
            if not is_found():
                any(is_found() or each > step + LATE_STEPS for each in self._unread[volume.path])

    def _read(self, place: tuple[Frame, Path, int], skip_bytes: int, size_bytes: int) -> bytes:
        _, path, at = place
        try:
            with self._source.opened(self.rank, path.name) as read:
                return read(size_bytes, at + skip_bytes)
        except OSError as error:
            raise LogError(f"rank {self.rank}'s log cannot be read: {error}", self.rank) from None

    def _frames_in(self, path: Path) -> Iterator[int]:
        """Indexes a file some frames at a time, up to any damage, and yields the last's step.

        No file stays open, since there may be thousands of ranks.
        """
        size = _FRAME.size + _CHECKSUM.size
        try:
            with self._source.opened(self.rank, path.name) as read:
                starts = (read(each, 0) for each in (1 << 14, _MAX_HEADING_BYTES))
                heading = next((s[: s.index(b"\n") + 1] for s in starts if b"\n" in s), b"")
            facts = json.loads(heading)
        except (OSError, ValueError):
            return
        if isinstance(facts, dict) and facts.get("format", FORMAT) not in _FORMATS:
            raise LogError(f"{path} has another format; look back with the release that wrote it")
        seed, at, frame = seed_of(self._key, self._launch, self.rank, heading), len(heading), None
        while True:
            try:
                with self._source.opened(self.rank, path.name) as read:
                    for _ in range(STRETCH_STEPS):
                        frame = Frame(*_FRAME.unpack_from((data := read(size, at)).ljust(size)))
                        if frame.pack(seed) != data:
                            return
                        if Part.UPDATE < frame.whole_step < Part.LATE:
                            self._index[frame.step], self.heading = (frame, path, at + size), facts
                        else:
                            self._parts.setdefault(frame[:2], []).append((frame, path, at + size))
                        at += size + frame.weights_bytes + frame.details_bytes
            except OSError:
                return
            yield frame.step if frame else 0
