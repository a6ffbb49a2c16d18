"""The files of the replay log. Nothing in them is ever unpickled.

    LOG/rank-R/LAUNCH-STEP.log
    LOG/rank-R/LAUNCH-STEP.aside

One file has the steps of one *block* of ranks (blocks.py) from STEP on. R is the first of them. It
begins with `OPENING` and a table of *marks*: the places at which its later stretches begin. The
ranks' frames follow, mixed, but each rank's in order.

A rank's step is a `Frame`, its slice of the weights (differences.py), and its details, which are a
parcel (kernels/parcel.py) that zstd has packed. A *whole* step needs no earlier one. Any other
needs the weights of the step before, and the details of the last whole one.

Other frames have a `Part` in place of their `whole_step`. Those with large weights come before the
step's own, and those of its update (update_log.py) after it, perhaps in the next file.

A replayer needs all ranks' weights, but all else of very few. So a block of several ranks has only
weights and headings after their frames, and the rest *aside*, at a place that follows the frame.

Each rank takes its own checksums, which are keyed by the run, the launch and the rank. So no
other's frame passes, and the rank that writes a block can lose a frame, but not alter it.
"""

import json
import os
import re
import struct
from collections import Counter
from collections.abc import Iterable
from enum import IntEnum
from pathlib import Path
from typing import Any, NamedTuple

import xxhash
import zstandard

from replayaudit.digest import draw

#: In format 4 a block is one rank, whose heading is the first line, and there are no marks.
#: Format 3 also lacks `Part.LATE`, and format 2 updates.
FORMAT, FORMATS = 5, (2, 3, 4, 5)
OPENING = b'{"format": %d}\n' % FORMAT
#: Each step S with S % STRETCH_STEPS == 1 is whole.
STRETCH_STEPS = 32
#: No frame comes after those of a step that is later by more than this.
LATE_STEPS = 8
#: The table has one for each of so many stretches after a file's first. 0 stands for none.
MARKS = 64
#: A place in a file.
PLACE = struct.Struct("<Q")
ASIDE = ".aside"
_NAME = re.compile(r"((\d+)-[0-9a-f]+)-(\d+)(?=\.log$|\.aside$)")
FIELDS, _CHECKSUM = struct.Struct("<II7Q"), struct.Struct("<Q")
FRAME_BYTES = FIELDS.size + _CHECKSUM.size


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


#: Those that a replayer needs of all ranks.
FOR_ALL = Part.HEADING, Part.WEIGHTS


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
        fields = FIELDS.pack(*self)
        return fields + _CHECKSUM.pack(checksum(fields, seed) ^ mask_of(place))


class Volume(NamedTuple):
    """One file. They sort from the oldest to the newest."""

    first_attempt: int
    first_step: int
    launch: str
    path: Path

    def delete(self) -> None:
        for each in self.path, self.path.with_suffix(ASIDE):
            each.unlink(missing_ok=True)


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


def mask_of(place: int) -> int:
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
    return volumes_among(os.listdir(folder), folder)


def volumes_among(names: Iterable[str], folder: Path = Path()) -> list[Volume]:
    found = filter(None, map(_NAME.match, names))
    return sorted({Volume(int(m[2]), int(m[3]), m[1], folder / f"{m[0]}.log") for m in found})


def sizes_in(folder: Path) -> dict[Volume, int]:
    """With what each has aside. Raises OSError."""
    sizes = Counter[Volume]()
    for name in os.listdir(folder):
        for each in volumes_among([name], folder):
            sizes[each] += (folder / name).stat().st_size
    return sizes


def as_dictionary(details: bytes) -> zstandard.ZstdCompressionDict:
    return zstandard.ZstdCompressionDict(details, zstandard.DICT_TYPE_RAWCONTENT)
