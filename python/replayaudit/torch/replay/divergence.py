"""Finds out whether a chip is the cause, once a job's state is not finite.

From then on NaN is the right result of nearly every call, so a sample would pass whatever a chip
does. Such a sample counts for nothing. Instead, other hosts replay this chip's calls for updates on
finite values: the job's own with stand-ins for what is not finite, and those of last_trial.py, for
a script that makes no update any more. A healthy job that has diverged passes that, and goes on.
"""

import contextlib
import logging
import math
from collections.abc import Iterable

import torch
from torch import Tensor

from replayaudit.group.world import World
from replayaudit.torch import internals
from replayaudit.torch.capture.evidence import Evidence, Sampler, Trace
from replayaudit.torch.kernels.fingerprint import fingerprint, is_wrapper, local
from replayaudit.torch.replay.known_answers import fixed_inputs
from replayaudit.torch.replay.last_trial import usual_updates
from replayaudit.torch.replay.runner import Runner
from replayaudit.torch.state.training import State

NOT_FINITE = (
    "replayaudit: by step %d the weights or the optimizer's state are not finite. No sample passes "
    "from here on, so the checkpoint from before the last one that did is kept"
)
_STAND_IN = 0.7
_TRIAL_BYTES = 64 << 20

log = logging.getLogger("replayaudit")


class Divergence:
    """All ranks make the same calls."""

    def __init__(self, world: World, state: State, runner: Runner) -> None:
        self._world, self._state, self._runner = world, state, runner
        self._was_found = False
        #: The weights that have had a gradient since the job started.
        self._used: set[str] = set()

    def note_gradients(self, names: Iterable[str]) -> None:
        self._used.update(names)

    def is_found(self) -> bool:
        """Whether any rank's state is not finite."""
        if is_found := bool(self._world.tally.take(diverged=self.is_here())["diverged"]):
            self.announce()
        return is_found

    def is_here(self) -> bool:
        """Whether this rank's state is not finite. It reads it all, and asks no other rank.

        Weights that alone have had no gradient are left out, as they may never have been given
        values. So is what a sound job may have: a mask's -inf, and a moment that overflowed.
        """
        signs: dict[torch.device, list[Tensor]] = {}
        with internals.unwatched(), torch.no_grad():
            for name, each in self._state.tensors().items():
                is_weight, part = name.startswith("model."), local(each)
                is_idle = self._used and name.removeprefix("model.") not in self._used
                if _has_floats(part) and not (is_weight and is_idle):
                    most = part.amax().float()
                    found = ~(most < math.inf) if is_weight else most.isnan()
                    signs.setdefault(part.device, []).append(found)
            return any(torch.stack(each).any() for each in signs.values())

    def announce(self) -> None:
        if not self._was_found and self._world.rank == 0:
            log.warning(NOT_FINITE, self._world.step)
        self._was_found = True

    def put_on_trial(self, kept: list[Evidence]) -> None:
        """Turns the calls that an update's sample has `kept` into ones that can show an error."""
        step, trace = self._world.step, Trace(sampler=(sampler := Sampler(_TRIAL_BYTES, 0, 0)))
        with internals.unwatched():
            inputs = fixed_inputs().to(self._state.device)
            stood_in = [each for each in kept if _make_finite(each.call.tensors())]
        with torch.no_grad(), torch.autocast(self._state.device.type, enabled=False):
            with self._runner.watching(step, "update", None):
                for each in stood_in:
                    outputs = each.call.copy(only_written=True).replay()[1]
                    each.outputs, each.work = list(map(fingerprint, outputs)), 0
            tracing = self._runner.watching(step, "update", None, lambda call: trace.run(call)[0])
            with tracing, contextlib.suppress(RuntimeError):  # The device may lack a kernel.
                usual_updates(inputs)
        kept += sampler.kept


def _has_floats(tensor: Tensor) -> bool:
    is_plain = internals.is_plain(tensor) and not is_wrapper(type(tensor))
    return is_plain and tensor.is_floating_point() and tensor.itemsize > 1 and tensor.numel() > 0


def _make_finite(tensors: list[Tensor]) -> bool:
    """Returns whether any was not."""
    spoilt = [each for each in tensors if _has_floats(each) and not each.isfinite().all()]
    for each in spoilt:
        with contextlib.suppress(RuntimeError):  # Its elements share memory.
            each.nan_to_num_(_STAND_IN, _STAND_IN, -_STAND_IN)
    return bool(spoilt)
