"""Scripts that write to tensors where no dispatch mode can see it. No chip is faulty.

Only one rank does so, and not in step 1, where any doubt ends in a refusal.
"""

import ctypes
import threading

import torch
from torch.utils._python_dispatch import TorchDispatchMode

from .unseen import Stages

KEPT = {}


def poke(address):
    """What any C kernel does with the address of a float."""
    ctypes.c_float.from_address(address).value += 0.25


@torch.library.custom_op("review::remember", mutates_args=["x"])
def remember(x: torch.Tensor) -> None:
    """As a kernel that builds its table of addresses on its first call."""
    KEPT.setdefault("address", x.data_ptr())


#: An extension's schema says nothing of writes unless its author has added that.
torch.library.define("review::nudge", "(Tensor x) -> ()")
torch.library.impl("review::nudge", "cpu", lambda x: poke(x.data_ptr()))
torch.library.define("review::nudge_at_random", "(Tensor x, Generator draws) -> ()")
torch.library.impl("review::nudge_at_random", "cpu", lambda x, _: poke(x.data_ptr()))


class PointerTakenBeforeTheAudit(Stages):
    """As a fused optimizer keeps its weights' addresses from the time that it is made."""

    def build(self):
        built = super().build()
        self.take(self.stage[0].weight)
        return built

    def take(self, weight):
        KEPT["address"] = weight.data_ptr()

    def write(self):
        poke(KEPT["address"])

    def update(self):
        super().update()
        if (self.rank, self.step) == (0, 4):
            self.write()


class ArrayTakenBeforeTheAudit(PointerTakenBeforeTheAudit):
    """DLPack is how CuPy, JAX and most kernel libraries are handed a tensor."""

    def take(self, weight):
        self.twin = torch.from_dlpack(weight.detach())

    def write(self):
        self.twin[0].clamp_(-0.01, 0.01)


class PointerTakenInsideAnOperator(PointerTakenBeforeTheAudit):
    def take(self, weight):
        pass

    def update(self):
        if self.step == 2:
            remember(self.stage[0].weight.data)
        super().update()


class UndeclaredWriteBetweenSteps(PointerTakenBeforeTheAudit):
    def take(self, weight):
        pass

    def write(self):
        torch.ops.review.nudge(self.stage[0].weight.data)


class UndeclaredWriteWithAGenerator(Stages):
    """As a kernel for stochastic rounding. Its generator keeps the call out of the checks."""

    def update(self):
        if (self.rank, self.step) == (0, 4):
            torch.ops.review.nudge_at_random(self.stage[0].weight.grad, torch.Generator())
        super().update()


class Meanwhile(TorchDispatchMode):
    """Fixes the timing of a race: another thread gets its turn as this operator begins."""

    def __init__(self, operator, work):
        super().__init__()
        self.operator, self.thread = operator, threading.Thread(target=work)

    def __torch_dispatch__(self, func, types, args=(), kwargs=None):
        if func._opname == self.operator and not self.thread.ident:
            self.thread.start()
            self.thread.join()
        return func(*args, **(kwargs or {}))


class ThreadWritesDuringACall(Stages):
    """A background thread clamps a gradient, and the script forgets to wait for it."""

    def fault(self, step, during):
        if (self.rank, step, during) == (0, 4, "update"):
            return Meanwhile("lerp_", lambda: self.stage[0].weight.grad.clamp_(-1e-3, 1e-3))


class WorkspaceWithAKeptPointer(Stages):
    """A kernel has a workspace of its own, which it refills for the second micro-batch."""

    def build(self):
        self.workspace = torch.ones(16)
        KEPT["address"] = self.workspace.data_ptr()
        return super().build()

    def gradient(self, batch):
        for second, rows in enumerate(batch.chunk(2)):
            ctypes.c_float.from_address(KEPT["address"]).value = 1.0
            if (self.rank, self.step, second) == (0, 4, 1):
                poke(KEPT["address"])
            super().gradient(rows * self.workspace)


class PointerSetsAFlag(PointerTakenBeforeTheAudit):
    """What it writes differs from the old value in one bit, as a flag, a count or a sign does."""

    def write(self):
        ctypes.c_float.from_address(KEPT["address"]).value *= -1


class ThreadFillsTheOtherHalf(Stages):
    """A loader has two halves in one buffer. The step scales one as a thread fills the other."""

    def gradient(self, batch):
        self.halves = torch.stack([batch, batch])
        super().gradient(self.halves[0].mul_(0.5))

    def fault(self, step, during):
        if (self.rank, step, during) == (0, 4, "train"):
            return Meanwhile("mul_", lambda: self.halves[1].normal_())
