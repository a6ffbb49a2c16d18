"""Packs and writes one rank's replay log on a thread of its own, and prunes it.

Training never waits for it. A log that falls behind, or has no room, gets a gap. Steps that an open
doubt needs are never pruned: newer ones go first.
"""

import contextlib
import os
import queue
import shutil
import threading
import time
from collections.abc import Callable, Iterable, Sequence
from dataclasses import dataclass
from functools import partial
from pathlib import Path
from typing import Any, BinaryIO

import xxhash
import zstandard

from replayaudit.evidence_pb2 import Stretch
from replayaudit.torch.history import differences, loans, log_files
from replayaudit.torch.history.differences import Bytes
from replayaudit.torch.history.log_files import (
    LATE_STEPS,
    MARKS,
    PLACE,
    STRETCH_STEPS,
    Frame,
    Part,
    Volume,
    checksum,
    stretch_of,
)

#: An error may be 20,000 steps old when its chip is named, and as many before it must match.
#: `LoggedSteps` in internal/judge is the same.
KEPT_STEPS = 45_000
#: A file ends after so many steps, or with this share of the log's room, as it is pruned whole.
VOLUME_STEPS, VOLUME_SHARE = MARKS * STRETCH_STEPS, 1 / 8
#: What may wait to be written: three steps, or more if they fit in this.
MIN_WAITING_STEPS, MAX_WAITING_BYTES = 3, 64 << 20
#: About what a waiting step holds besides its tensors.
_STEP_BYTES = 64 << 10
#: How long the end of a job waits for its last steps to be written.
CLOSING_S = 20.0
#: How often the free space is looked up, and how often the file is synced.
SPACE_S, SYNC_S = 1.0, 30.0
_LOOKING_S = 5.0


@dataclass(slots=True)
class Slice:
    """One step's weights on their way to the file."""

    step: int
    whole_step: int = 0
    checksum: int = 0
    #: What is packed and not yet written, or None if that has failed.
    parts: list[Any] | None = None
    #: Whether any of the step is in the file.
    has_begun: bool = False


def free_bytes_at(folder: Path) -> int:
    """0 if the disk does not answer soon."""
    found: list[int] = []

    def look() -> None:
        with contextlib.suppress(OSError, StopIteration):
            there = next(each for each in (folder, *folder.parents) if each.exists())
            found.append(shutil.disk_usage(there).free)

    (thread := threading.Thread(target=look, name="replayaudit log", daemon=True)).start()
    thread.join(_LOOKING_S)
    return found[0] if found else 0


def _last_steps(volumes: Iterable[Volume]) -> dict[Volume, int]:
    """The last step that each file may have, from the oldest to the newest."""
    ends, next_steps = dict[Volume, int](), dict[str, int]()
    for each in sorted(volumes, reverse=True):
        later = next_steps.get(each.launch, 0)
        ends[each] = later - 1 if later > each.first_step else each.first_step + VOLUME_STEPS
        next_steps[each.launch] = each.first_step
    return dict(reversed(ends.items()))


def _has_any(volume: Volume, last_step: int, steps: Sequence[Stretch]) -> bool:
    return any(
        volume.first_attempt <= each.attempt
        and volume.first_step <= each.through + LATE_STEPS
        and last_step > each.after
        for each in steps
    )


def _frame_for(step: int, part: Part, body: list[Any]) -> Frame:
    return Frame(step, part, 0, 0, 0, log_files.checksum_of(body), 0, sum(map(len, body)), 0)


class LogWriter:
    """`spare_bytes` of the disk are left alone, for checkpoints. `ranks` share the rest.

    `width` is the bytes of one weight, or 0 if they are to be written as they are. The files are
    those of its `block`, which by default has no other rank.
    """

    def __init__(
        self,
        log: Path,
        key: bytes,
        launch: str,
        rank: int,
        ranks: int,
        heading: bytes,
        width: int,
        block: range | None = None,
    ) -> None:
        self._log, self._launch, self._rank, self._ranks = log, launch, rank, ranks
        self._heading, self._width, self._block = heading, width, block or range(rank, rank + 1)
        self._seed = log_files.seed_of(key, launch, self._block[0])
        #: Whether it is this rank that writes, prunes and measures them.
        self.has_files = rank == self._block[0]
        self.spare_bytes = 0
        #: The log's share of the space that would be free without it. Steps in doubt may take as
        #: much again, or half of the rest.
        self.share = 0.1
        #: Gives the steps that a look back may need. It is called only before a file is pruned.
        self.in_doubt: Callable[[], Sequence[Stretch]] = tuple
        #: Why a step was last left out, or "".
        self.gap = ""
        #: The oldest step that is left.
        self.oldest_step = 0
        #: Whether this launch has deleted any of the log.
        self.has_pruned = False
        #: The last that was handed in, and how often something that was has been left out.
        self.newest_step = self.losses = 0
        #: Steps and bytes that were handed in, and that are done. Each has one thread that writes.
        self._taken, self._done = (0, 0), (0, 0)
        self._work = queue.SimpleQueue[tuple[Callable[[], None], int, int] | None]()
        #: What the block's files may take, or None until the thread has looked.
        self._room_bytes: int | None = None
        # Only the thread uses these.
        self._before: tuple[Slice, list[Bytes]] | None = None
        self._packer = zstandard.ZstdCompressor(1)
        #: The last step that is written, and one that will begin a file, as far as it has heard.
        self._last_step = self._whole_at = 0
        #: The second says that no frame has been lost since the last whole step began.
        self._needs_whole = self._is_unbroken = False
        # The rest is about the files, and is used under this lock.
        self._filing = threading.RLock()
        #: The newest volume's, while it is open.
        self._files: list[BinaryIO] = []
        self._sizes: dict[Volume, int] | None = None
        self._ends: dict[Volume, int] = {}
        #: The latest step of any frame, and the step that will begin the next file.
        self._filed_step = self._next_first = self._most_bytes = 0
        #: What the files may take besides their room, for the steps that were last in doubt.
        self._extra_bytes = 0
        self._is_synced, self._has_ended = True, False
        self._looked_s, self._synced_s = -SPACE_S, time.monotonic()
        self._thread = threading.Thread(target=self._run, name="replayaudit log", daemon=True)
        self._thread.start()

    def problem(self) -> str:
        return f"it has gaps: {self.gap}" if self.gap else ""

    def room_bytes(self, free_bytes: int) -> float:
        """What one rank's share of the files may take, by the thread's last look at the disk.

        Until then it goes by `free_bytes`.
        """
        if self._room_bytes is not None:
            return self._room_bytes / len(self._block)
        return self._room_in(free_bytes, self.share) / self._ranks

    def is_behind(self) -> bool:
        steps, size_bytes = (a - b for a, b in zip(self._taken, self._done, strict=True))
        return steps >= MIN_WAITING_STEPS and size_bytes > MAX_WAITING_BYTES

    def pack(self, step: int, weights: Iterable[Bytes], size_bytes: int) -> Slice:
        """Call it as a step begins. All pieces but the last are multiples of `CHUNK_BYTES`."""
        self._add(partial(self._pack, packed := Slice(step), weights), 0, size_bytes)
        return packed

    def write(self, packed: Slice, frame: Frame, details: Callable[[], bytes], size: int) -> None:
        """Call it once its gradient has passed. The writer fills in the rest of `frame`."""
        self._add(partial(self._write, packed, frame, details), 1, size + _STEP_BYTES)
        self.newest_step = packed.step

    def write_state(self, packed: Slice, pieces: Iterable[Bytes], size_bytes: int) -> None:
        """Call it just after `pack`."""
        self._add(partial(self._write_state, packed, pieces), 0, size_bytes)

    def write_values(self, step: int, pieces: Iterable[Bytes], size_bytes: int) -> None:
        """Some of what that step's update has read. Gradients would hardly pack."""
        self._add(partial(self._write_values, step, pieces), 0, size_bytes)

    def write_update(
        self, frame: Frame, rest: Iterable[Bytes], details: Callable[[], bytes]
    ) -> None:
        """Call it once that step is committed, and before the next one's `write`."""
        self._add(partial(self._write_update, frame, rest, details), 0, 0)

    def write_verdict(self, step: int, verdict: bytes) -> None:
        self._add(partial(self._write_piece, step, Part.VERDICT, [verdict]), 0, 0)

    def write_late(self, step: int, text: Callable[[], bytes]) -> None:
        self._add(lambda: self._write_piece(step, Part.LATE, [text()]), 0, 0)

    def sync(self) -> None:
        """For steps that a checkpoint covers. No look back could pass a gap in those."""
        self._add(self._sync, 0, 0)

    def discard(self) -> None:
        """Has the thread delete this launch's files, and end."""
        self._add(self._delete_own, 0, 0)
        self._work.put(None)

    def close(self, is_broken: bool = False) -> None:
        """Waits for the thread to finish its work. If the job `is_broken`, ranks may be lost."""
        self._add(partial(self._end, is_broken), 0, 0)
        self._work.put(None)
        self._join(is_broken)

    def _join(self, is_broken: bool) -> None:
        self._thread.join(CLOSING_S)

    def _add(self, work: Callable[[], None], steps: int, size_bytes: int) -> None:
        self._taken = self._taken[0] + steps, self._taken[1] + size_bytes
        self._work.put((work, steps, size_bytes))

    def _run(self) -> None:
        while item := self._work.get():
            try:
                item[0]()
            except Exception as error:  # Whatever it is, it must cost the job only a gap.
                self.gap, self._needs_whole = f"it could not be written: {error}", True
                self._is_unbroken, self.losses = False, self.losses + 1
            self._done = self._done[0] + item[1], self._done[1] + item[2]
            del item  # It holds a copy of the weights.

    def _pack(self, packed: Slice, weights: Iterable[Bytes]) -> None:
        (last, before), self._before = self._before or (Slice(-1), []), None
        is_due = packed.step % STRETCH_STEPS == 1 or self._needs_whole
        is_due |= last.whole_step < self._whole_at <= packed.step
        packed.whole_step = last.whole_step
        if is_due or last.step != packed.step - 1:
            before, packed.whole_step, self._needs_whole = [], packed.step, False
        so_far, parts, kept = xxhash.xxh3_64(), list[Any](), list[Bytes]()
        for now in weights:
            if sum(map(len, parts)) >= loans.PIECE_BYTES:
                self._write_early(packed, Part.WEIGHTS, parts)
                parts = []
            so_far.update(now.data)
            if self._width:
                parts += differences.pack(now, before.pop(0) if before else None, self._width)
                kept.append(now)
            else:
                parts.append(now)
        packed.parts, packed.checksum, self._before = parts, so_far.intdigest(), (packed, kept)

    def _write_state(self, packed: Slice, pieces: Iterable[Bytes]) -> None:
        for each in pieces:
            self._write_early(packed, Part.STATE, [each])

    def _write_early(self, packed: Slice, part: Part, body: list[Any]) -> None:
        if self._may_write(packed):
            self._write_piece(packed.step, part, body)

    def _may_write(self, packed: Slice) -> bool:
        """A step that is not whole must follow the step before."""
        if packed.whole_step == packed.step and not packed.has_begun:
            packed.has_begun = self._is_unbroken = True
            self._write_piece(packed.step, Part.HEADING, [self._heading])
        return self._is_unbroken and (packed.has_begun or self._last_step == packed.step - 1)

    def _write(self, packed: Slice, frame: Frame, details: Callable[[], bytes]) -> None:
        step, is_whole = packed.step, packed.whole_step == packed.step
        parts, packed.parts = packed.parts, None
        if parts is None or not self._may_write(packed):
            self._needs_whole = True  # Or the rest of the stretch would be lost too.
            return
        text = details()
        rest = zstandard.compress(text, 1) if is_whole else self._packer.compress(text)
        if is_whole:  # Most of the next steps' details are the same, such as idle generators.
            self._packer = zstandard.ZstdCompressor(1, log_files.as_dictionary(text))
        frame = frame._replace(
            whole_step=packed.whole_step,
            weights_checksum=packed.checksum,
            details_checksum=checksum(rest),
            weights_bytes=sum(map(len, parts)),
            details_bytes=len(rest),
        )
        self._append(frame, parts, [rest])
        self._last_step = step

    def _write_values(self, step: int, pieces: Iterable[Bytes]) -> None:
        for each in pieces if self._has_written(step) else ():
            self._write_piece(step, Part.VALUES, [each])

    def _write_update(
        self, frame: Frame, rest: Iterable[Bytes], details: Callable[[], bytes]
    ) -> None:
        if self._has_written(frame.step):
            values, text = list(rest), zstandard.compress(details(), 1)
            frame = _frame_for(frame.step, Part.UPDATE, values)._replace(
                term=frame.term,
                total=frame.total,
                held=frame.held,
                details_checksum=checksum(text),
                details_bytes=len(text),
            )
            self._append(frame, [], [*values, text])

    def _write_piece(self, step: int, part: Part, body: list[Any]) -> None:
        if self._is_unbroken:
            bodies = (body, []) if part in log_files.FOR_ALL else ([], body)
            self._append(_frame_for(step, part, body), *bodies)

    def _has_written(self, step: int) -> bool:
        """If not, what follows of that step is lost."""
        has_written = self._is_unbroken and self._last_step == step
        self.losses += not has_written
        return has_written

    def _append(self, frame: Frame, for_all: list[Any], rest: list[Any]) -> None:
        packed = frame.pack(self._seed, self._rank - self._block[0])
        self._whole_at = self._store(frame.step, packed, for_all, rest)

    def _store(self, step: int, frame: Any, for_all: list[Any], rest: list[Any]) -> int:
        """Adds any rank's frame to the files. Returns the step that will begin the next of them."""
        with self._filing:
            if self._has_ended:
                raise OSError("the files are closed")
            try:
                if step >= self._next_first:
                    self._end_volume()
                self._extend_volume(step, frame, for_all, rest)
            except Exception:
                self._looked_s = -SPACE_S
                with contextlib.suppress(OSError):  # Nothing can be read after half a frame.
                    self._end_volume()
                raise
            return self._next_first

    def _extend_volume(self, step: int, frame: Any, for_all: list[Any], rest: list[Any]) -> None:
        opening = b"" if self._files else log_files.OPENING + bytes(MARKS * PLACE.size)
        has_aside = len(self._block) > 1
        size_bytes = sum(map(len, [opening, frame, *for_all, *rest])) + PLACE.size * has_aside
        sizes = self._make_room(step, size_bytes)
        if not self._files:  # No earlier file may have any of the step that it is named for.
            self._filed_step = first = max(step, self._filed_step + 1)
            path = log_files.rank_folder(self._log, self._rank) / f"{self._launch}-{first}.log"
            sizes[Volume(int(self._launch.partition("-")[0]), first, self._launch, path)] = 0
            self._next_first = first - (first - 1) % VOLUME_STEPS + VOLUME_STEPS
            self._note_volumes(sizes)
            for each in [path, path.with_suffix(log_files.ASIDE)][: 1 + has_aside]:
                self._files.append(each.open("xb"))
        volume, (file, *aside) = next(reversed(sizes)), self._files
        filed_step, self._filed_step = self._filed_step, max(step, self._filed_step)
        sizes[volume], self._is_synced, at = sizes[volume] + size_bytes, False, file.tell()
        if aside:
            for_all = [PLACE.pack(aside[0].tell()), *for_all]
            aside[0].writelines(rest)
            aside[0].flush()
        file.writelines([opening, frame, *for_all, *([] if aside else rest)])
        file.flush()
        if stretch_of(step) > stretch_of(filed_step):
            slot = stretch_of(step) - stretch_of(volume.first_step) - 1
            with contextlib.suppress(OSError):  # A reader then goes on from an earlier mark.
                os.pwrite(file.fileno(), PLACE.pack(at), len(log_files.OPENING) + slot * PLACE.size)
        if sizes[volume] > VOLUME_SHARE * (self._room_bytes or 0):
            # Each rank hears of that before it packs the step, and so can make it whole.
            self._next_first = min(self._next_first, self._filed_step + 2)
        if time.monotonic() > self._synced_s + SYNC_S:
            self._sync()

    def _note_volumes(self, sizes: dict[Volume, int]) -> None:
        self._ends = _last_steps(sizes)
        self.oldest_step = min((each.first_step for each in sizes), default=self.oldest_step)

    def _sync(self) -> None:
        with self._filing:
            try:
                for each in () if self._is_synced else self._files:
                    os.fdatasync(each)
            except OSError:
                self._end_volume()
                raise
            self._is_synced, self._synced_s = True, time.monotonic()

    def _make_room(self, step: int, size_bytes: int) -> dict[Volume, int]:
        """Deletes the oldest files, and returns the rest. Raises OSError if that is not enough."""
        if self._sizes is None:
            self._sizes = self._earlier_files()
            self._ends = _last_steps(self._sizes)
        sizes, ends, part = self._sizes, self._ends, len(self._block) / self._ranks
        if not self._files:
            # It holds weights and data, and may lie where the run's folder does not guard it.
            log_files.rank_folder(self._log, self._rank).mkdir(0o700, parents=True, exist_ok=True)
        if not self._files or time.monotonic() > self._looked_s + SPACE_S:
            free_bytes = shutil.disk_usage(self._log).free + int(sum(sizes.values()) / part)
            self._room_bytes = int(self._room_in(free_bytes, self.share) * part)
            most = min(2 * self.share, (1 + self.share) / 2)
            self._most_bytes = int(self._room_in(free_bytes, most) * part)
            self._looked_s = time.monotonic()
        is_old = step > self._filed_step and min(ends.values(), default=step) <= step - KEPT_STEPS
        used_bytes, room_bytes = sum(sizes.values()) + size_bytes, self._room_bytes or 0
        is_full = used_bytes > room_bytes + (self._extra_bytes * (step <= self._filed_step))
        if not (is_old or is_full):
            return sizes
        needed, newest = self.in_doubt(), next(reversed(sizes), None)
        kept = {each for each, end in ends.items() if _has_any(each, end, needed)}
        self._extra_bytes = min(sum(sizes[each] for each in kept), self._most_bytes - room_bytes)
        room_bytes += self._extra_bytes
        try:
            for each in (each for each in ends if each not in kept):
                if used_bytes > room_bytes or ends[each] <= step - KEPT_STEPS:
                    each.delete()
                    used_bytes, self.has_pruned = used_bytes - sizes.pop(each), True
        finally:
            self._note_volumes(sizes)
        if used_bytes > room_bytes or (self._files and newest not in sizes):
            raise OSError(f"{self._log} has too little free space")
        return sizes

    def _room_in(self, free_bytes: int, share: float) -> float:
        return min(share * free_bytes, free_bytes - self.spare_bytes)

    def _earlier_files(self) -> dict[Volume, int]:
        """Those of earlier launches. It also answers for ranks that this one lacks."""
        found: dict[Volume, int] = {}
        with contextlib.suppress(FileNotFoundError):
            for rank in log_files.ranks_in(self._log):
                if rank % self._ranks in self._block:
                    found |= log_files.sizes_in(log_files.rank_folder(self._log, rank))
        return dict(sorted(found.items()))

    def _end_volume(self) -> None:
        files, self._files = self._files, []
        with contextlib.ExitStack() as stack:
            for each in [*map(stack.enter_context, files)]:
                each.flush()
                os.fdatasync(each)

    def _end(self, is_broken: bool) -> None:
        with self._filing:
            self._has_ended = True
            self._end_volume()

    def _delete_own(self) -> None:
        self._before = None
        with contextlib.suppress(OSError):
            self._end(is_broken=True)
        for each in self._sizes or ():
            if each.launch == self._launch:
                each.delete()
