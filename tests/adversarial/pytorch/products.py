"""Runs one call under the checks, with a wrong value in its result or without."""

import torch
from torch.utils._python_dispatch import TorchDispatchMode

from replayaudit.torch.screen.held import Held
from replayaudit.torch.screen.levels import LEVELS
from replayaudit.torch.screen.update import UpdateCheck
from tests.adversarial.pytorch.single_calls import CPU, recorded, watching

LAYOUTS = {
    "plain": lambda x: x,
    "transposed": lambda x: x.mT.contiguous().mT,
    "sliced": lambda x: torch.cat([x, x], -1)[..., 1 : 1 + x.shape[-1]],
}


class Spoil(TorchDispatchMode):
    def __init__(self, place, value):
        super().__init__()
        self.place, self.value = place, value

    def __torch_dispatch__(self, func, types, args=(), kwargs=None):
        result = func(*args, **(kwargs or {}))
        if self.value is not None and not func.is_view:
            result[..., self.place[0], self.place[1]] = self.value
        return result


def alarms(work, *args, place=(0, 0), value=None):
    with Spoil(place, value), recorded(LEVELS["standard"]) as recorder:
        work(*args)
    return bool(recorder.alarm())


def alarms_in_update(work, *args):
    check = UpdateCheck(CPU, Held(), {}, twice=True, spare_bytes=0, spares=False, sampler=None)
    with watching(check.on_call, check.run):
        work(*args)
    return bool(check.failed() or check.changed())
