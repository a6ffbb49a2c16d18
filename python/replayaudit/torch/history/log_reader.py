"""Reads the files of the replay log, in the format of log_files.py or an earlier one."""

import itertools
import json
import os
import struct
import threading
from collections.abc import Callable, Iterator, Sequence
from contextlib import AbstractContextManager, contextmanager
from pathlib import Path
from typing import Any, NamedTuple, Protocol

import numpy as np
import zstandard

from replayaudit.torch.history import log_files
from replayaudit.torch.history.log_files import (
    FIELDS,
    FRAME_BYTES,
    LATE_STEPS,
    OPENING,
    PLACE,
    STRETCH_STEPS,
    Frame,
    LogError,
    Part,
    Volume,
    as_dictionary,
    checksum,
    rank_folder,
    stretch_of,
)

#: In place of a `Part`: a step's own frame.
STEP = 1
#: Many frames' bytes, as an array.
FRAMES = np.dtype(
    [(name, "<u4" if "step" in name else "<u8") for name in [*Frame.__annotations__, "check"]]
)
#: Of a frame: its step, its part, its two sizes and its checksum.
_OUTLINE = struct.Struct("<II40x3Q")
#: The parts whose first bytes are never aside, as plain numbers for speed.
_FOR_ALL, _LOWEST_PART = (STEP, *map(int, log_files.FOR_ALL)), int(Part.HEADING)
_MAX_HEADING_BYTES, _SMALL_READ_BYTES = 1 << 20, 128
#: A damaged place leads to nothing that passes, but must not be too large to seek.
_MAX_PLACE = 1 << 48

#: A frame's bytes with any place aside, its file's name, and where its body begins there.
_Found = tuple[bytes, str, int]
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


class _Opening(NamedTuple):
    seed: int
    #: By stretch, where the first frame of that or a later one is. -1 has the first of all.
    marks: dict[int, int]
    #: Before format 5, its only rank's.
    heading: bytes


class BlockLog:
    """Finds the frames of one block's launch. It raises LogError, and any thread may use it.

    It remembers those of one stretch, and reads little further than it must.
    """

    def __init__(self, source: Source, key: bytes, launch: str, ranks: range) -> None:
        self._source, self._key, self._launch, self._first = source, key, launch, ranks[0]
        self._ranks = {log_files.mask_of(place): rank for place, rank in enumerate(ranks)}
        self._has_aside, self._lock = len(ranks) > 1, threading.RLock()
        self._volumes: list[Volume] | None = None
        self._openings: dict[str, _Opening] = {}
        #: By rank, as far as they have been seen: its heading, and some step that it has.
        self._headings, self._some_steps = dict[int, bytes](), dict[int, int]()
        self._begin(-1, [])

    def first(self, ranks: Sequence[int], step: int, part: int) -> list[_Found]:
        """That frame of each of those ranks."""
        with self._lock:
            found = self._of(ranks[0], step, part)
            for rank in (each for each in ranks if each not in found):
                self._read_on(rank, step + LATE_STEPS, found)
                if rank not in found:
                    raise LogError(f"rank {rank}'s log lacks {_lacking(step, part)}", rank)
            return [found[each][0] for each in ranks]

    def frames(self, ranks: Sequence[int], step: int, part: int) -> bytes:
        """The same, for `FRAMES`."""
        return b"".join([each[0][:FRAME_BYTES] for each in self.first(ranks, step, part)])

    def packed_weights(self, ranks: Sequence[int], step: int) -> list[bytes]:
        with self._lock:
            own = self.first(ranks, step, STEP)
            are_large = self._of(ranks[0], step, Part.WEIGHTS)
        packed = list[bytes]()
        for name, some in itertools.groupby(own, lambda each: each[1]):
            with self._opened(ranks[0], name) as read:
                packed += [read(_OUTLINE.unpack_from(frame)[2], at) for frame, _, at in some]
        for place, rank in enumerate(ranks if are_large else ()):
            packed[place] = b"".join([*self.pieces(rank, step, Part.WEIGHTS), packed[place]])
        return packed

    def pieces(self, rank: int, step: int, part: Part) -> Iterator[bytes]:
        """Those up to the last frame that was asked for, but all that are late.

        These come before the update of the next step but one.
        """
        with self._lock:
            found = self._of(rank, step, part)
            if part is Part.LATE:
                self._read_on(rank, step + 2, {})
        for each in found.get(rank, ()):
            piece = self._body(rank, each, 0, (frame := _frame_of(each)).weights_bytes)
            if checksum(piece) != frame.weights_checksum:
                raise damaged(rank, step)
            yield piece

    def packed_details(self, rank: int, found: _Found) -> bytes:
        frame = _frame_of(found)
        skip_bytes = 0 if self._has_aside and frame.whole_step else frame.weights_bytes
        packed = self._body(rank, found, skip_bytes, frame.details_bytes, is_aside=True)
        if checksum(packed) != frame.details_checksum:
            raise damaged(rank, frame.step)
        return packed

    def heading_and_step(self, rank: int) -> tuple[bytes, int]:
        """One step that is intact, as a rule the first of a file. They are b"" and 0 if none is."""
        with self._lock:
            for volume in () if rank in self._some_steps else reversed(self._listed(rank)):
                self._begin(-1, [volume])
                self._read_on(rank, 2**32, self._some_steps)
                if rank in self._some_steps:
                    break
            step = self._some_steps.get(rank, 0)
            return self._headings[rank] if step else b"", step

    def _of(self, rank: int, step: int, part: int) -> dict[int, list[_Found]]:
        if (stretch := stretch_of(step)) != self._stretch:
            volumes = self._listed(rank)
            earlier = sum(each.first_step <= stretch * STRETCH_STEPS + 1 for each in volumes)
            self._begin(stretch, volumes[max(0, earlier - 1) :])
        return self._found.setdefault((step, part), {})

    def _body(
        self, rank: int, found: _Found, skip_bytes: int, size_bytes: int, is_aside: bool = False
    ) -> bytes:
        frame, name, at = found
        if not size_bytes:
            return b""
        if self._has_aside and (is_aside or _frame_of(found).whole_step not in _FOR_ALL):
            name = str(Path(name).with_suffix(log_files.ASIDE))
            at = min(PLACE.unpack_from(frame, FRAME_BYTES)[0], _MAX_PLACE)
        with self._opened(rank, name) as read:
            return read(size_bytes, at + skip_bytes)

    @contextmanager
    def _opened(self, rank: int, name: str) -> Iterator[Read]:
        try:
            with self._source.opened(self._first, name) as read:
                yield read
        except OSError as error:
            raise _unreadable(rank, error) from None

    def _listed(self, rank: int) -> list[Volume]:
        if self._volumes is None:
            try:
                names = self._source.names(self._first)
            except OSError as error:
                raise _unreadable(rank, error) from None
            own = (each for each in names if each.startswith(f"{self._launch}-"))
            if not (volumes := log_files.volumes_among(own)):
                whose = "only that of another run or launch" if names else "none"
                raise LogError(f"rank {rank}'s log is missing: {self._source} has {whose}", rank)
            self._volumes = volumes
        return self._volumes

    def _begin(self, stretch: int, volumes: list[Volume]) -> None:
        #: The files that are still to be read, and how far the first is.
        self._stretch, self._unread, self._at = stretch, [each.path.name for each in volumes], 0
        #: By step and part, and then by rank.
        self._found: dict[tuple[int, int], dict[int, list[_Found]]] = {}
        #: By rank, the latest step of any frame so far.
        self._newest = dict.fromkeys(self._ranks.values(), 0)

    def _read_on(self, rank: int, last_step: int, wanted: dict[int, Any]) -> None:
        """Until that rank is in `wanted`, or has a frame of a later step."""

        def is_enough() -> bool:
            return rank in wanted or self._newest[rank] > last_step

        while self._unread and not is_enough():
            try:
                with self._source.opened(self._first, name := self._unread[0]) as read:
                    if name in self._openings or self._read_opening(name, read):
                        while self._read_some(name, read):
                            if is_enough():
                                return
            except FileNotFoundError:  # It has been pruned.
                pass
            except OSError as error:  # To go on with the next file might leave frames out.
                raise _unreadable(rank, error) from None
            self._unread, self._at = self._unread[1:], 0

    def _read_some(self, name: str, read: Read) -> bool:
        """A frame for each rank. Returns False at the file's end, or at any damage."""
        (seed, marks, heading), ranks, newest = self._openings[name], self._ranks, self._newest
        self._at = self._at or max(at for each, at in marks.items() if each <= self._stretch)
        size_bytes = FRAME_BYTES + PLACE.size * self._has_aside
        first_step = self._stretch * STRETCH_STEPS + 1
        for _ in ranks:
            if len(data := read(size_bytes, at := self._at)) < size_bytes:
                return False
            step, part, weights_bytes, details_bytes, check = _OUTLINE.unpack_from(data)
            if (rank := ranks.get(check ^ checksum(data[: FIELDS.size], seed))) is None:
                return False
            found = data, name, at + size_bytes
            if part and part < _LOWEST_PART:
                part = STEP
                if rank not in self._some_steps and (heading or rank in self._headings):
                    self._headings.setdefault(rank, heading)
                    self._some_steps[rank] = step
            elif part == _LOWEST_PART and rank not in self._headings:
                packed = read(weights_bytes, found[2])
                if checksum(packed) == _frame_of(found).weights_checksum:
                    self._headings[rank] = packed
            if step >= first_step + STRETCH_STEPS:
                if stretch_of(step) > max(marks):
                    marks[stretch_of(step)] = at
            elif step >= first_step:
                self._found.setdefault((step, part), {}).setdefault(rank, []).append(found)
            if step > newest[rank]:
                newest[rank] = step
            if self._has_aside:
                self._at = found[2] + weights_bytes * (part in _FOR_ALL)
            else:
                self._at = found[2] + weights_bytes + details_bytes
        return True

    def _read_opening(self, name: str, read: Read) -> bool:
        starts = (read(each, 0) for each in (1 << 10, 1 << 14, _MAX_HEADING_BYTES))
        line = next((each[: each.index(b"\n") + 1] for each in starts if b"\n" in each), b"")
        seed = log_files.seed_of(self._key, self._launch, self._first, line)
        if line == OPENING:
            table = read(size_bytes := log_files.MARKS * PLACE.size, len(line))
            second = stretch_of(log_files.volumes_among([name])[0].first_step) + 1
            places = enumerate(PLACE.iter_unpack(table.ljust(size_bytes, b"\0")), second)
            marks = {each: at for each, (at,) in places if 0 < at < _MAX_PLACE}
            self._openings[name] = _Opening(seed, {-1: len(line) + size_bytes} | marks, b"")
            return True
        try:
            stated = dict(json.loads(line)).get("format", log_files.FORMAT)
        except (ValueError, TypeError):
            return False
        if stated not in log_files.FORMATS:
            raise LogError(f"{name} has another format; look back with the release that wrote it")
        self._openings[name] = _Opening(seed, {-1: len(line)}, zstandard.compress(line, 1))
        return True


class RankLog:
    """Reads one rank's steps of one launch. Its methods raise LogError."""

    def __init__(self, block: BlockLog, rank: int) -> None:
        self._block, self.rank = block, rank
        self._whole: tuple[int, zstandard.ZstdDecompressor] | None = None

    def any_heading(self) -> dict[str, Any]:
        """What the job said of this rank, or {} if it has no intact step."""
        packed = self._block.heading_and_step(self.rank)[0]
        return dict(json.loads(zstandard.decompress(packed))) if packed else {}

    def any_step(self) -> int:
        """One whose frame is intact, or 0."""
        return self._block.heading_and_step(self.rank)[1]

    def frame(self, step: int) -> Frame:
        return _frame_of(self._first(step, STEP))

    def packed_weights(self, step: int) -> bytes:
        return self._block.packed_weights([self.rank], step)[0]

    def details(self, step: int) -> bytes:
        frame = _frame_of(found := self._first(step, STEP))
        packed = self._block.packed_details(self.rank, found)
        if frame.whole_step == step:
            return zstandard.decompress(packed)
        if not self._whole or self._whole[0] != frame.whole_step:
            known = as_dictionary(self.details(frame.whole_step))
            self._whole = frame.whole_step, zstandard.ZstdDecompressor(known)
        return self._whole[1].decompress(packed)

    def update_details(self, step: int) -> bytes:
        found = self._first(step, Part.UPDATE)
        return zstandard.decompress(self._block.packed_details(self.rank, found))

    def update_values(self, step: int) -> bytearray:
        self._first(step, Part.UPDATE)
        parts = Part.STATE, Part.VALUES, Part.UPDATE
        return bytearray().join(p for each in parts for p in self._pieces(step, each))

    def verdict(self, step: int) -> bytes:
        self._first(step, Part.VERDICT)
        return next(self._pieces(step, Part.VERDICT))

    def late(self, step: int) -> list[bytes]:
        return list(self._pieces(step, Part.LATE))

    def _first(self, step: int, part: int) -> _Found:
        return self._block.first([self.rank], step, part)[0]

    def _pieces(self, step: int, part: Part) -> Iterator[bytes]:
        return self._block.pieces(self.rank, step, part)


def damaged(rank: int, step: int) -> LogError:
    return LogError(f"rank {rank}'s log is cut or damaged at step {step}", rank)


def _unreadable(rank: int, error: OSError) -> LogError:
    return LogError(f"rank {rank}'s log cannot be read: {error}", rank)


def _lacking(step: int, part: int) -> str:
    if part == STEP:
        return f"step {step}: it has a gap, or was pruned, cut or damaged"
    whose = "its replay of a neighbour's" if part is Part.VERDICT else "the"
    return f"{whose} update of step {step}"


def _frame_of(found: _Found) -> Frame:
    return Frame(*FIELDS.unpack_from(found[0]))
