"""A faulty chip that knows nothing of the audit, and the start of a rank that runs on one."""

import contextlib

import torch
from torch._subclasses import FakeTensor
from torch.utils._python_dispatch import TorchDispatchMode

from tests.support.ranks import start_rank

RANKS = 3


class Chip(TorchDispatchMode):
    """Enter it before all else. It computes rightly, except within `wrong`."""

    operator = None

    @contextlib.contextmanager
    def wrong(self, operator, when=True):
        """Every call of the operator gives a wrong result, so running it again does not help."""
        self.operator = operator if when else None
        yield
        self.operator = None

    def __torch_dispatch__(self, func, types, args=(), kwargs=None):
        if any(kind not in (torch.Tensor, FakeTensor) for kind in types):
            return NotImplemented
        result = func(*args, **(kwargs or {}))
        if func._opname == self.operator and not isinstance(result, FakeTensor):
            floating = result.is_floating_point()
            with torch._C._DisableTorchDispatch():
                words = result.detach().view(-1).view(torch.int32)
                words[min(1, len(words) - 1) * floating] ^= 1 << 20 if floating else 2
        return result


def join(rank, coordinator, root, hosts):
    """Makes this process a rank on a host such as h1.TEST, which no other test has."""
    start_rank(rank, coordinator, root, RANKS, f"{hosts}{rank}.{root.name}")
    torch.manual_seed(0)
