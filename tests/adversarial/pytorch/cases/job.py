"""The plain job that every case varies, and the parts that several share."""

import contextlib
import ctypes
from dataclasses import dataclass
from typing import ClassVar

import torch
import torch.distributed as dist
from torch import nn
from torch.nn.parallel import DistributedDataParallel
from torch.utils._python_dispatch import TorchDispatchMode

OTHER_BUILD = False


def use_other_build(other):
    global OTHER_BUILD
    OTHER_BUILD = other


@torch.library.custom_op("review::third", mutates_args=())
def third(x: torch.Tensor) -> torch.Tensor:
    """Two right builds of one kernel. They round differently on a third of all numbers."""
    return x * (1 / 3) if OTHER_BUILD else x / 3


third.register_autograd(lambda _, gradient: third(gradient))


class Flip(TorchDispatchMode):
    """Flips a low bit of what the first such operator gives. A sum is wrong on all ranks.

    It lets `spared` calls pass first. One that `repeats` is in every call, and so in a shadow too.
    """

    def __init__(self, operator, bit=0, spared=0, repeats=False, everywhere=False):
        super().__init__()
        self.everywhere = everywhere
        self.operator, self.bit, self.spared, self.repeats = operator, 1 << bit, spared, repeats

    def __torch_dispatch__(self, func, types, args=(), kwargs=None):
        if any(kind is not torch.Tensor for kind in types):
            return NotImplemented
        out = result = func(*args, **(kwargs or {}))
        self.spared -= func._opname == self.operator
        if func._opname == self.operator and self.spared < 0:
            self.operator = self.operator if self.repeats else None
            with torch._C._DisableTorchDispatch():
                if func.namespace == "c10d":
                    dist.Work.unbox(result[1]).wait()
                    out = args[0][0]
                where = ... if self.everywhere else min(1, out.numel() - 1)
                out.view(torch.int32).view(-1)[where] ^= self.bit
        return result


def rot(tensor, bit):
    """Flips a bit of a tensor's second float as failing memory does, with no word to PyTorch."""
    ctypes.c_uint32.from_address(tensor.const_data_ptr() + 4).value ^= 1 << bit


class Job:
    """Healthy chips under DDP. Unless a case says more, the promise is that nobody is named."""

    ranks, steps, rank, host, step = 4, 6, 0, "", 0
    options: ClassVar = {}
    #: Of its process group. With None it has gloo's own, as a user's job does.
    timeout = None

    def layers(self):
        return nn.Sequential(nn.Linear(16, 16), nn.Tanh(), nn.Linear(16, 4))

    def wrap(self, layers):
        return DistributedDataParallel(layers)

    def build(self):
        self.model = self.wrap(self.layers())
        self.optimizer = torch.optim.AdamW(self.model.parameters(), 0.01)
        torch.manual_seed(self.rank)
        return self.model, self.optimizer

    def batch(self):
        draws = torch.Generator().manual_seed(100 * self.step + self.rank)
        return torch.randn(8, 16, generator=draws)

    def around(self):
        """What the script has entered as it calls the marked function."""
        return contextlib.nullcontext()

    def gradient(self, batch):
        self.model(batch).square().mean().backward()

    def update(self):
        self.optimizer.step()
        self.optimizer.zero_grad()

    def fault(self, step, during):
        return None

    def inner_mode(self, step, during):
        return self.fault(step, during) or contextlib.nullcontext()

    def check(self, run):
        run.train()
        yield from innocents(run)


def innocents(run, *guilty):
    yield from (f"{host} is healthy, and was named" for host in run.named() if host not in guilty)


def only_suspects(run, host):
    """What must hold once a proof has differed from the host's work."""
    if run.named():
        yield "a verifier got a chip named"
    if run.suspects() != [host]:
        yield f"{host} is not the only suspect"


def given_back(run, checkpoint, hosts):
    """A sound checkpoint is withdrawn by a proof that differed, until these hosts prove it."""
    if checkpoint in run.offered():
        yield "a checkpoint that a verifier did not confirm is still offered"
    run.verify(checkpoint, hosts)
    if f"{checkpoint}-verified" not in run.offered() or run.suspects():
        yield "a proof did not give a sound checkpoint back"


@dataclass
class Batch:
    rows: torch.Tensor


class Loader:
    """Like most loaders, it saves its place and not its data."""

    def __init__(self, table):
        self.table = table

    def state_dict(self):
        return {}

    def load_state_dict(self, state):
        pass
