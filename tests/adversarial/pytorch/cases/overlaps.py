"""Collectives that run while the script goes on, and unusual ones. No chip is faulty."""

import itertools
import time
from typing import ClassVar

import torch
import torch.distributed as dist
from torch import nn

from .job import Job, innocents
from .same_bits import Same
from .unseen import Stages

REFUSALS = "SetupError", "ValueError"


class ReadBeforeItHasArrived(Stages):
    """A stage logs its buffer while the next values are still on their way into it."""

    def update(self):
        gradient = self.stage[0].weight.grad
        if (self.rank, self.step) == (1, 4):
            time.sleep(0.5)
            dist.send(gradient, 0)
        if (self.rank, self.step) == (0, 4):
            work = dist.irecv(gradient, 1)
            gradient.norm()
            work.wait()
        super().update()


class WeightsSentInTheBackground(Stages):
    """After the update, as a sharded optimizer overlaps its gather with the next step."""

    work = None

    def gradient(self, batch):
        if self.work:
            self.work, _ = None, self.work.wait()
        super().gradient(batch)

    def update(self):
        super().update()
        if (self.rank, self.step) == (1, 4):
            time.sleep(0.5)
            dist.send(self.stage[0].weight.data, 0)
        if (self.rank, self.step) == (0, 4):
            self.work = dist.irecv(self.stage[0].weight.data, 1)


class SameOrRefused(Same):
    options: ClassVar = {"deadline_s": 20}

    def check(self, run):
        plain, audited = run.unaudited(), run.train()
        if not plain[0].startswith("finished"):
            yield "this case is wrong"
        if audited != plain and not all(each.startswith(REFUSALS) for each in audited):
            yield "it was neither refused nor left as it was"
        yield from innocents(run)


class BatchArrivesDuringTheStep(SameOrRefused):
    """Rank 1 loads the data for rank 0, which waits for it only when it needs it."""

    def batch(self):
        rows, self.work = super().batch(), None
        if self.rank == 1:
            time.sleep(0.2 * (self.step > 3))
            dist.send(rows, 0)
        if self.rank == 0 and self.step > 3:
            self.work = dist.irecv(rows, 1)
        elif self.rank == 0:
            dist.recv(rows, 1)
        return rows

    def gradient(self, batch):
        if self.work:
            self.work, _ = None, self.work.wait()
        super().gradient(batch)


class SumOverlapsTheUpdate(SameOrRefused):
    """Halves of one buffer: one is on its way while the script works on the other."""

    def gradient(self, batch):
        first, second = (batch * 2).chunk(2)
        work = dist.all_reduce(first, async_op=True)
        second.mul_(0.5)
        work.wait()
        super().gradient(torch.cat([first, second]))
        self.total = batch.sum()
        self.work = dist.all_reduce(self.total, async_op=True)

    def update(self):
        self.work.wait()
        self.model.module[0].bias.grad.mul_(self.total)
        super().update()


class RarerCollectives(SameOrRefused):
    def gradient(self, batch):
        rank, ring = self.rank, torch.empty_like(batch)
        sends = dist.P2POp(dist.isend, batch, (rank + 1) % 4)
        for work in dist.batch_isend_irecv([sends, dist.P2POp(dist.irecv, ring, (rank - 1) % 4)]):
            work.wait()
        flat = torch.zeros(4, 16)
        flat[rank] = ring[0]
        dist.all_gather_into_tensor(flat.view(-1), flat[rank])
        dist.gather(ring, [torch.empty_like(ring) for _ in range(4)] if rank == 2 else None, 2)
        dist.scatter(ring[1], list(flat * 2) if rank == 1 else None, 1)
        dist.all_reduce(ring[2], dist.ReduceOp.PRODUCT)
        dist.all_reduce(ring[3], dist.ReduceOp.AVG)
        dist.all_gather_object([None] * 4, {"rank": "x" * rank})
        dist.all_reduce(torch.empty(0))
        dist.reduce(loss := ring.sum(), 0)
        super().gradient(ring + flat.mean() + (loss if rank == 0 else 0))


class ReceivedFromAnyone(SameOrRefused):
    def gradient(self, batch):
        if self.rank == 0:
            dist.recv(batch)
        if self.rank == 1:
            dist.send(batch, 0)
        super().gradient(batch)


class SentInOneHalfAndReceivedInTheOther(SameOrRefused):
    """The last stage tells the first of the loss, which reads it before its update."""

    def gradient(self, batch):
        super().gradient(batch)
        if self.rank == 3:
            self.work = dist.isend(batch.sum(), 0)

    def update(self):
        if self.rank == 0:
            dist.recv(torch.empty(()), 3)
        if self.rank == 3:
            self.work.wait()
        super().update()


@torch.library.custom_op("review::summed", mutates_args=())
def summed(x: torch.Tensor) -> torch.Tensor:
    """As a fused kernel for a product and its all-reduce."""
    x = x.clone()
    dist.all_reduce(x)
    return x


class CollectiveInsideACustomOperator(SameOrRefused):
    def gradient(self, batch):
        super().gradient(summed(batch))


SEEDS = itertools.count()


@torch.library.custom_op("review::noisy", mutates_args=())
def noisy(x: torch.Tensor) -> torch.Tensor:
    """It keeps its own count of calls, and is seeded by it once a warm-up is over."""
    return x + 0.01 * max(0, next(SEEDS) - 4)


class CustomOperatorWithACount(SameOrRefused):
    """Replays would advance the count, and nothing can put it back."""

    def gradient(self, batch):
        super().gradient(noisy(batch))


class CustomOperatorWithACountInEverySample(CustomOperatorWithACount):
    options: ClassVar = {"deadline_s": 20, "replay_share": 1}


class LazyLayers(SameOrRefused):
    def layers(self):
        return nn.LazyLinear(4)

    def wrap(self, layers):
        return nn.ModuleDict({f"stage{self.rank}": layers})

    def gradient(self, batch):
        Stages.gradient(self, batch)

    stage = Stages.stage


class ValidationInsideTheUpdate(SameOrRefused):
    """An optimizer step is skipped, and so the script's other work falls within the update."""

    def update(self):
        if self.step != 3:
            self.optimizer.step()
        self.optimizer.zero_grad()
        rows = torch.zeros(8, 16)
        for index in range(2):
            rows.numpy()[:] = index  # as a loader refills its buffer
            with torch.no_grad():
                self.model.module(rows)


class NoisyScriptEditsItsOwnArrays(Job):
    """A NumPy augmentation between two operators, on every rank, from step 3."""

    def gradient(self, batch):
        rows = batch * 2
        rows.numpy()[0] *= self.step < 3
        super().gradient(rows)
