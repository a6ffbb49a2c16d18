"""Decides, over a launch's first steps, whether the replay log is cheap enough to be on.

Its cost is processor time, on the job's thread and in the background alike, since a job may have no
idle core. A busy machine does not change that. See journal/looking-back-log.md.
"""

import itertools
import statistics
import time

#: It may cost this share of a step, or else this much.
SHARE, FLOOR_S = 0.01, 0.020
TRIAL_STEPS = 8
#: The first steps compile and are sampled, so they are not measured. A prediction stands in.
_UNMEASURED_STEPS = 2
_MIN_MEASURED_STEPS = 3
#: No core copies, packs and writes weights faster, so a prediction never turns off a cheap log.
_BEST_BYTES_PER_S = 1e9
#: A GPU's part is not measured, since that would wait for it. It is taken to read at this rate.
_DEVICE_BYTES_PER_S = 2e12
#: What is assumed of a step before the first has run.
_LONGEST_STEP_S = 120.0


class Trial:
    """One rank's view."""

    def __init__(self, slice_bytes: int, on_device: bool) -> None:
        self._least_s, self._on_device = slice_bytes / _BEST_BYTES_PER_S, on_device
        self._own_s, self.steps = 0.0, 0
        #: As each step began: the time, and the log's cost so far.
        self._marks: list[tuple[float, float]] = []

    @property
    def is_over(self) -> bool:
        return self.steps > TRIAL_STEPS

    @property
    def may_keep(self) -> bool:
        """Whether it may hold weights through a step. One that goes off must raise no peak."""
        return self._least_s < FLOOR_S / 4 or self.steps > _UNMEASURED_STEPS + _MIN_MEASURED_STEPS

    def begin_step(self, background_s: float) -> None:
        """`background_s` is all the processor time of the log's thread."""
        self.steps += 1
        if not self.is_over:
            self._marks.append((time.monotonic(), self._own_s + background_s))

    def add(self, cost_s: float, read_bytes: int = 0) -> None:
        """Counts work on the job's own thread, and what that had the device read."""
        self._own_s += cost_s + self._on_device * read_bytes / _DEVICE_BYTES_PER_S

    def objection(self) -> str:
        """Why the log should be off, or "". Call it before the first step, or after a gradient."""
        marks = self._marks[_UNMEASURED_STEPS:]
        if len(marks) > _MIN_MEASURED_STEPS:
            steps = list(itertools.pairwise(marks))
            step_s = statistics.median(b[0] - a[0] for a, b in steps)
            cost_s, about = statistics.median(b[1] - a[1] for a, b in steps), "about"
        else:  # An update takes no longer than its gradient.
            step_s = 2 * (time.monotonic() - self._marks[-1][0]) if self._marks else _LONGEST_STEP_S
            cost_s, about = self._least_s, "at least"
        if cost_s < max(FLOOR_S, SHARE * step_s):
            return ""
        return (
            f"it would cost {about} {cost_s * 1e3:.0f} ms a step, which is over {SHARE:.0%}. "
            "REPLAYAUDIT_REPLAY_LOG=1 turns it on"
        )
