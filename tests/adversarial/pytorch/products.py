"""Runs one call under the checker, with a wrong value in its result or without."""

import torch
from torch.utils._python_dispatch import TorchDispatchMode

from replayaudit.torch.check.checker import Checker, Plan
from replayaudit.torch.check.levels import LEVELS

LAYOUTS = {
    "plain": lambda x: x,
    "transposed": lambda x: x.mT.contiguous().mT,
    "sliced": lambda x: torch.cat([x, x], -1)[..., 1 : 1 + x.shape[-1]],
}


class Spoil(TorchDispatchMode):
    def __init__(self, place, value, once):
        super().__init__()
        self.place, self.value, self.once = place, value, once

    def __torch_dispatch__(self, func, types, args=(), kwargs=None):
        result = func(*args, **(kwargs or {}))
        if self.value is not None and not func.is_view:
            result[..., self.place[0], self.place[1]] = self.value
            self.value = None if self.once else self.value
        return result


def checked(work, *args, place=(0, 0), value=None, once=False):
    checker = Checker(LEVELS["standard"], torch.device("cpu"))
    log, checker.guarded = checker.begin(Plan()), None
    with Spoil(place, value, once), checker:
        work(*args)
    log.add_pending()
    return log


def alarms(work, *args, **fault):
    return bool(checked(work, *args, **fault).alarms)
