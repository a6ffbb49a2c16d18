"""Packs and writes one rank's replay log on a thread of its own, and prunes it.

Training never waits for it. A log that falls behind, or has no room, gets a gap. Steps that an open
doubt needs are never pruned: newer ones go first.
"""

import contextlib
import itertools
import os
import queue
import shutil
import threading
import time
from collections.abc import Callable, Iterable, Iterator, Sequence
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
    STRETCH_STEPS,
    Frame,
    Part,
    Volume,
    checksum,
)

#: An error may be 20,000 steps old when its chip is named, and as many before it must match.
#: `LoggedSteps` in internal/judge is the same.
KEPT_STEPS = 45_000
#: A file ends after so many steps, or with this share of the log's room, as it is pruned whole.
VOLUME_STEPS, VOLUME_SHARE = 64 * STRETCH_STEPS, 1 / 8
#: What may wait to be written: three steps, or more if they fit in this.
MIN_WAITING_STEPS, MAX_WAITING_BYTES = 3, 64 << 20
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


def _free_bytes_at(folder: Path) -> int:
    """0 if the disk does not answer soon."""
    found: list[int] = []

    def look() -> None:
        with contextlib.suppress(OSError, StopIteration):
            there = next(each for each in (folder, *folder.parents) if each.exists())
            found.append(shutil.disk_usage(there).free)

    (thread := threading.Thread(target=look, name="replayaudit log", daemon=True)).start()
    thread.join(_LOOKING_S)
    return found[0] if found else 0


def _last_steps(volumes: list[Volume]) -> Iterator[tuple[Volume, int]]:
    """Each file, and the last step that it may have."""
    for at, each in enumerate(volumes):
        same = (v for v in volumes[at:] if v.launch == each.launch)
        later = (v.first_step - 1 for v in same if v.first_step > each.first_step)
        yield each, next(later, each.first_step + VOLUME_STEPS)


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

    `width` is the bytes of one weight, or 0 if they are to be written as they are.
    """

    def __init__(
        self, log: Path, key: bytes, launch: str, rank: int, ranks: int, heading: bytes, width: int
    ) -> None:
        self._log, self._launch, self._rank, self._ranks = log, launch, rank, ranks
        self._heading, self._width = heading, width
        self._seed = log_files.seed_of(key, launch, rank, heading)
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
        #: What this rank's files may take, or None until the thread has looked.
        self._room_bytes: int | None = None
        # Only the thread uses the rest.
        self._before: tuple[Slice, list[Bytes]] | None = None
        self._packer = zstandard.ZstdCompressor(1)
        self._file: BinaryIO | None = None
        self._sizes: dict[Volume, int] | None = None
        self._last_step = self._most_bytes = 0
        self._needs_whole = False
        self._looked_s, self._synced_s = -SPACE_S, time.monotonic()
        self._thread = threading.Thread(target=self._run, name="replayaudit log", daemon=True)
        self._thread.start()

    def problem(self) -> str:
        return f"it has gaps: {self.gap}" if self.gap else ""

    def room_bytes(self) -> int:
        """What this rank's files may take, by the last look at its disk."""
        if self._room_bytes is not None:
            return self._room_bytes
        return int(self._room_in(_free_bytes_at(self._log), self.share) / self._ranks)

    def is_behind(self) -> bool:
        steps, size_bytes = (a - b for a, b in zip(self._taken, self._done, strict=True))
        return steps >= MIN_WAITING_STEPS and size_bytes > MAX_WAITING_BYTES

    def pack(self, step: int, weights: Iterable[Bytes], size_bytes: int) -> Slice:
        """Call it as a step begins. All pieces but the last are multiples of `CHUNK_BYTES`."""
        self._add(partial(self._pack, packed := Slice(step), weights), 0, size_bytes)
        return packed

    def write(self, packed: Slice, frame: Frame, details: Callable[[], bytes], size: int) -> None:
        """Call it once its gradient has passed. The writer fills in the rest of `frame`."""
        self._add(partial(self._write, packed, frame, details), 1, size)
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

    def close(self) -> None:
        """Waits for the thread to finish its work."""
        self._add(self._end_volume, 0, 0)
        self._work.put(None)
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
                self._looked_s, self.losses = -SPACE_S, self.losses + 1
                with contextlib.suppress(OSError):
                    self._end_volume()
            self._done = self._done[0] + item[1], self._done[1] + item[2]
            del item  # It holds a copy of the weights.

    def _pack(self, packed: Slice, weights: Iterable[Bytes]) -> None:
        (last, before), self._before = self._before or (Slice(-1), []), None
        is_due = packed.step % STRETCH_STEPS == 1 or self._needs_whole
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
            self._append(_frame_for(packed.step, part, body), body)

    def _may_write(self, packed: Slice) -> bool:
        """A whole step may begin a file. Any other must follow the step before in one."""
        if packed.whole_step == packed.step and not packed.has_begun:
            if self._is_full(packed.step):
                self._end_volume()
            packed.has_begun = True
            return True
        return bool(self._file) and (packed.has_begun or self._last_step == packed.step - 1)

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
        self._append(frame, [*parts, rest])
        self._last_step = step
        self._needs_whole |= not is_whole and self._is_full(step + 1)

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
            self._append(frame, [*values, text])

    def _write_piece(self, step: int, part: Part, body: list[Any]) -> None:
        if self._file:
            self._append(_frame_for(step, part, body), body)

    def _has_written(self, step: int) -> bool:
        """If not, what follows of that step is lost."""
        has_written = bool(self._file) and self._last_step == step
        self.losses += not has_written
        return has_written

    def _append(self, frame: Frame, body: Sequence[Any]) -> None:
        step, parts = frame.step, [frame.pack(self._seed), *body]
        if not self._file:
            parts.insert(0, self._heading)
        sizes = self._make_room(step, size_bytes := sum(map(len, parts)))
        if not self._file:
            path = log_files.rank_folder(self._log, self._rank) / f"{self._launch}-{step}.log"
            self._file = path.open("xb")
            sizes[Volume(int(self._launch.partition("-")[0]), step, self._launch, path)] = 0
        sizes[next(reversed(sizes))] += size_bytes
        self._file.writelines(parts)
        self._file.flush()
        self.oldest_step = min(each.first_step for each in sizes)
        if time.monotonic() > self._synced_s + SYNC_S:
            self._sync()

    def _sync(self) -> None:
        if self._file:
            os.fdatasync(self._file)
        self._synced_s = time.monotonic()

    def _is_full(self, step: int) -> bool:
        if not (self._file and self._sizes):
            return False
        size_bytes = next(reversed(self._sizes.values()))
        return step % VOLUME_STEPS == 1 or size_bytes > VOLUME_SHARE * self.room_bytes()

    def _make_room(self, step: int, size_bytes: int) -> dict[Volume, int]:
        """Deletes the oldest files, and returns the rest. Raises OSError if that is not enough."""
        if self._sizes is None:
            self._sizes = self._earlier_files()
        sizes = self._sizes
        if not self._file or time.monotonic() > self._looked_s + SPACE_S:
            # It holds weights and data, and may lie where the run's folder does not guard it.
            log_files.rank_folder(self._log, self._rank).mkdir(0o700, parents=True, exist_ok=True)
            free_bytes = shutil.disk_usage(self._log).free + sum(sizes.values()) * self._ranks
            self._room_bytes = int(self._room_in(free_bytes, self.share) / self._ranks)
            most = min(2 * self.share, (1 + self.share) / 2)
            self._most_bytes = int(self._room_in(free_bytes, most) / self._ranks)
            self._looked_s = time.monotonic()
        ends = dict(_last_steps(list(sizes)))
        is_old = min(ends.values(), default=step) <= step - KEPT_STEPS
        used_bytes, room_bytes = sum(sizes.values()) + size_bytes, self.room_bytes()
        if not (is_old or used_bytes > room_bytes):
            return sizes
        needed, newest = self.in_doubt(), next(reversed(sizes), None)
        kept = {each for each, end in ends.items() if _has_any(each, end, needed)}
        room_bytes = min(room_bytes + sum(sizes[each] for each in kept), self._most_bytes)
        for each in (each for each in ends if each not in kept):
            if used_bytes > room_bytes or ends[each] <= step - KEPT_STEPS:
                each.path.unlink(missing_ok=True)
                used_bytes, self.has_pruned = used_bytes - sizes.pop(each), True
        if used_bytes > room_bytes or (self._file and newest not in sizes):
            raise OSError(f"{self._log} has too little free space")
        return sizes

    def _room_in(self, free_bytes: int, share: float) -> float:
        return min(share * free_bytes, free_bytes - self.spare_bytes)

    def _earlier_files(self) -> dict[Volume, int]:
        """Those of earlier launches. It also answers for ranks that this one lacks."""
        found: list[Volume] = []
        with contextlib.suppress(FileNotFoundError):
            for rank in itertools.count(self._rank, self._ranks):
                found += log_files.volumes_in(log_files.rank_folder(self._log, rank))
        return {each: each.path.stat().st_size for each in sorted(found)}

    def _end_volume(self) -> None:
        file, self._file = self._file, None
        if file:
            with file:
                file.flush()
                os.fdatasync(file)

    def _delete_own(self) -> None:
        file, self._file, self._before = self._file, None, None
        if file:
            file.close()
        for each in self._sizes or ():
            if each.launch == self._launch:
                each.path.unlink(missing_ok=True)
