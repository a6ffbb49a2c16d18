"""Decides whether a run keeps a replay log. It goes by sizes alone, and decides once.

A log costs by the bytes that it reads and packs, and a step by its arithmetic. A job for which the
log is dear does better to repeat its doubtful steps after a naming, which is rare. No clock is
read, so a busy machine cannot change the choice. See journal/when-the-log-is-on.md.
"""

import contextlib
import json
from pathlib import Path
from typing import NamedTuple

from replayaudit.record import notes
from replayaudit.record.files import read_file
from replayaudit.torch.history.log_files import STRETCH_STEPS
from replayaudit.torch.history.log_writer import KEPT_STEPS

#: The log may add this share to a step. Beside a GPU, its thread may take this share of a core.
MAX_COST, MAX_BUSY = 0.03, 0.25
#: If all ranks' tapes of a step are larger than this, neighbours replay them at once, unless that
#: takes more than so much of a GPU's memory, or of a CPU rank's.
MAX_TAPED_BYTES, _GPU_ROOM_BYTES, _CPU_ROOM_BYTES = 1e9, 1e9, 64e6
#: In a second: a GPU's operations and bytes read, the same for one core, and bytes copied from a
#: GPU, packed, and written as they are.
_GPU_FLOPS, _GPU_BYTES, _CORE_FLOPS, _CORE_BYTES = 791e12, 4.32e12, 50e9, 8e9
_COPIED_BYTES, _PACKED_BYTES, _WRITTEN_BYTES = 25e9, 250e6, 1e9
#: The weights and two moments, which a tape has once in a stretch.
_STATE_TO_GRADIENTS = 3
#: Python's part in each step, and for each of a rank's weights: to look at the modules, to tape the
#: update, and to play a neighbour's. See journal/what-the-log-costs.md.
_LEAST_S, _LOOKING_S, _TAPING_S, _PLAYING_S = 0.002, 25e-6, 25e-6, 25e-6
#: A fingerprint costs this share of a pass, if that also takes a sum's checksums.
_SHARED_PASS = 0.3
#: By the bytes of a weight: the share of those that its change in a step packs to.
_PACKS_TO = {2: 3 / 16, 4: 19 / 32}
_TURN_ON = "REPLAYAUDIT_REPLAY_LOG=1 turns it on"
#: A look back replays up to so many steps before a chip's first known error.
_WANTED_STEPS = 40_000
_MORE_SPACE = f"; a look back may need {_WANTED_STEPS:,}, so raise REPLAYAUDIT_REPLAY_LOG_SPACE"


class Sizes(NamedTuple):
    """Those of one rank's step, or their mean over all ranks."""

    #: Its slice of the weights, as it is logged and as it is once packed.
    weights_bytes: float
    packed_bytes: float
    #: Its batches, buffers and the like.
    other_bytes: float
    #: What is fingerprinted for the log, which is mostly gradients.
    read_bytes: float
    #: The floating-point operations of its products.
    arithmetic: float
    #: What its tapes have: the gradients, and now and then the state.
    update_bytes: float
    #: Its slice of the weights in place of the first two, if that is written as it is.
    unpacked_bytes: float
    #: How many tensors its weights are.
    weights: float

    @classmethod
    def of(
        cls,
        weights_bytes: int,
        width: int,
        other_bytes: int,
        read_bytes: float,
        arithmetic: int,
        gradients_bytes: float,
        weights: int,
    ) -> "Sizes":
        """`width` is the bytes of one weight, or 0 if they are not packed."""
        update_bytes = gradients_bytes * (1 + _STATE_TO_GRADIENTS / STRETCH_STEPS)
        rest = other_bytes, read_bytes, arithmetic, update_bytes
        if not width:
            return cls(0, 0, *rest, weights_bytes, weights)
        packed_bytes = weights_bytes * (_PACKS_TO[width] + 1 / STRETCH_STEPS)
        return cls(weights_bytes, packed_bytes, *rest, 0, weights)

    def suit_neighbours(self, ranks: int, on_gpu: bool) -> bool:
        """Whether the tapes are too many to keep, and a rank has room for another's state."""
        room_bytes = _GPU_ROOM_BYTES if on_gpu else _CPU_ROOM_BYTES
        has_room = self.update_bytes * _STATE_TO_GRADIENTS <= room_bytes
        return has_room and ranks * self.update_bytes > MAX_TAPED_BYTES


class Forecast(NamedTuple):
    """What the log of a job would take."""

    #: As shares of a step: the time that it adds, and that of its thread beside a GPU.
    cost: float
    busy: float
    #: For all ranks together.
    step_bytes: float
    bytes_per_s: float

    @classmethod
    def of(cls, sizes: Sizes, ranks: int, on_gpu: bool, by_neighbours: bool) -> "Forecast":
        logged_bytes = sizes.weights_bytes + sizes.other_bytes
        # A tape that goes to a neighbour is also received there, and goes to its device.
        plain_bytes = sizes.unpacked_bytes + sizes.update_bytes * (1 + by_neighbours)
        packing_s = logged_bytes / _PACKED_BYTES + plain_bytes / _WRITTEN_BYTES
        logged_bytes += plain_bytes
        if on_gpu:
            step_s, beside_s = sizes.arithmetic / _GPU_FLOPS, packing_s
            cost_s = sizes.read_bytes / _GPU_BYTES + logged_bytes / _COPIED_BYTES
        else:  # Such a job has no idle core.
            step_s, beside_s = sizes.arithmetic / _CORE_FLOPS, 0.0
            cost_s = sizes.read_bytes / _CORE_BYTES + packing_s
        each_s = _LOOKING_S + _TAPING_S * bool(sizes.update_bytes) + _PLAYING_S * by_neighbours
        step_s, cost_s = max(step_s, _LEAST_S), cost_s + sizes.weights * each_s
        kept_bytes = sizes.unpacked_bytes + sizes.update_bytes * (not by_neighbours)
        step_bytes = ranks * (sizes.packed_bytes + sizes.other_bytes + kept_bytes)
        return cls((cost_s + _LEAST_S) / step_s, beside_s / step_s, step_bytes, step_bytes / step_s)

    def objection(self) -> str:
        """Why the log should be off, or ""."""
        if self.cost > MAX_COST:
            return f"by this job's sizes it would add over {MAX_COST:.0%} to a step; {_TURN_ON}"
        if self.busy > MAX_BUSY:
            return f"by this job's sizes it would take over {MAX_BUSY:.0%} of a core; {_TURN_ON}"
        return ""

    def reach_steps(self, room_bytes: float) -> int:
        steps = max(0, min(KEPT_STEPS, int(room_bytes / max(1, self.step_bytes))))
        rounding: int = 10 ** max(0, len(str(steps)) - 2)  # Free space changes all the time.
        return steps - steps % rounding

    def describe(self, room_bytes: float | None = None) -> str:
        """`room_bytes` is the space that all ranks' logs may take, if that is known."""
        steps = KEPT_STEPS if room_bytes is None else self.reach_steps(room_bytes)
        return (
            f"by its sizes it takes {_amount(self.step_bytes)} a step, or up to "
            f"{_amount(self.bytes_per_s)}/s, and reaches back {steps:,} steps in "
            f"{_amount(steps * self.step_bytes)}{_MORE_SPACE * (steps < _WANTED_STEPS)}"
        )


def as_read(read_bytes: float, shared_bytes: float) -> float:
    """For `Sizes`, if some of those bytes are read for the checksums of sums anyway."""
    return read_bytes - (1 - _SHARED_PASS) * shared_bytes


def recall(run_folder: Path) -> dict[str, str]:
    """By the shape that the run has chosen for, if any: the objection that was found, or ""."""
    with contextlib.suppress(OSError, ValueError, LookupError, TypeError):
        chosen = json.loads(read_file(_path(run_folder)))
        return {chosen["shape"]: str(chosen["objection"])}
    return {}


def remember(run_folder: Path, shape: str, objection: str) -> None:
    chosen = json.dumps({"shape": shape, "objection": objection}).encode()
    notes.put_file(_path(run_folder), chosen, "the next start will choose again whether to log")


def _path(run_folder: Path) -> Path:
    return run_folder / "logged" / "choice"


def _amount(size_bytes: float) -> str:
    for unit in "B", "kB", "MB", "GB", "TB":
        if size_bytes < 999.5 or unit == "TB":
            break
        size_bytes /= 1000
    return f"{size_bytes:.{int(size_bytes < 10)}f} {unit}"
