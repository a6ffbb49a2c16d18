"""Hosts whose kernels, libraries or settings differ. That alone must name nobody."""

from typing import ClassVar

import torch
from torch import nn
from torch.distributed.fsdp import fully_shard

from .job import Flip, Job, innocents, third, use_other_build


class Mixed(Job):
    """Host 1 has another build of a custom kernel."""

    def build(self):
        use_other_build(self.host == "h1")
        return super().build()


class OtherKernelInGradient(Mixed):
    def gradient(self, batch):
        super().gradient(third(batch))


class OtherKernelInReplicasUpdate(Mixed):
    def update(self):
        for each in self.model.parameters():
            each.grad.copy_(third(each.grad))
        super().update()


class OtherKernelIdleAtFirst(Mixed):
    """The update's kernel gets only zeros in two steps, as in a warm-up or a frozen start."""

    def update(self):
        for each in self.model.parameters():
            each.grad.copy_(third(each.grad * (self.step > 2)))
        super().update()


class OtherKernelAsWitness(Mixed):
    """Stage 0 first uses the kernel in the very step in which its chip errs."""

    ranks = 3

    def wrap(self, layers):
        return nn.ModuleDict({f"stage{self.rank}": layers})

    def gradient(self, batch):
        batch = third(batch) if (self.rank, self.step) == (0, 5) else batch
        self.model[f"stage{self.rank}"](batch).square().mean().backward()

    def fault(self, step, during):
        if (self.host, step, during) == ("h0", 5, "train"):
            return Flip("mm", 28)

    def check(self, run):
        if run.train()[0].startswith("finished"):
            yield "the error was not seen"
        yield from innocents(run, "h0")


class OtherKernelAsOneOfThreeWitnesses(OtherKernelAsWitness):
    ranks = 4


class OtherKernelInShardsUpdate(OtherKernelInReplicasUpdate):
    def wrap(self, layers):
        return fully_shard(layers)

    def update(self):
        for each in self.model.parameters():
            each.grad.to_local().copy_(third(each.grad.to_local()))
        Job.update(self)


class OtherKernelInOneStage(Mixed):
    """Only stage 0 uses the kernel. The run is safe if host 1 is drawn as its first auditor."""

    steps, options = 12, {"replay_share": 1}

    def wrap(self, layers):
        return nn.ModuleDict({f"stage{self.rank}": layers})

    def gradient(self, batch):
        stage = self.model[f"stage{self.rank}"]
        stage(batch if self.rank else third(batch)).square().mean().backward()

    def check(self, run):
        for _ in range(4):
            if "SetupError" not in run.train()[0]:
                break
            run.forget()
        yield from innocents(run)


class OtherKernelAfterMaximum(Mixed):
    """The gradient of a maximum divides by how many values equal it."""

    def gradient(self, batch):
        third(self.model(batch.view(2, 4, 16).repeat(8, 1, 1))).amax(1).amax(1).sum().backward()


class OtherKernelAfterRouter(Mixed):
    """Top-1 routing by a mask, twice, before the kernel."""

    def gradient(self, batch):
        for _ in range(2):
            scores = batch.softmax(1)
            gates = scores * (scores == scores.amax(1, keepdim=True))
            batch = batch * (gates / gates.sum(1, keepdim=True) + 1)
        super().gradient(third(batch))


class OneHostFlushesDenormals(Job):
    """As loading any library built with -ffast-math does."""

    def build(self):
        torch.set_flush_denormal(self.host == "h1")
        return super().build()

    options: ClassVar = {"replay_share": 1}

    def gradient(self, batch):
        sharp = self.model(batch).softmax(1).square().mean()
        (sharp + batch.softmax(1).mean()).backward()

    def batch(self):
        return super().batch() * (30 if self.step == 4 else 1)


class OtherKernelOnTwoHosts(OtherKernelIdleAtFirst):
    ranks = 5

    def build(self):
        use_other_build(self.host in ("h0", "h1"))
        return Job.build(self)


class OtherLibraryClipsInUpdate(Job):
    """Host 1 has another release of a Python library, whose clipping adds another epsilon.

    All operators are PyTorch's own, and nothing is clipped before step 5.
    """

    def batch(self):
        return super().batch() * (9 if self.step == 5 else 0.01)

    def update(self):
        gradients = [each.grad for each in self.model.parameters()]
        norm = torch.stack([each.norm() for each in gradients]).norm()
        factor = (0.5 / (norm + (1e-8 if self.host == "h1" else 1e-6))).clamp(max=1)
        for each in gradients:
            each.mul_(factor)
        super().update()


class OtherLibraryAddsInOtherOrder(Job):
    """Host 1's library adds the same terms in another order. Two are zero at first."""

    def update(self):
        for each in self.model.parameters():
            decay = each.detach() * 0.1 * (self.step > 3)
            terms = [each.grad, decay, decay.square()]
            first, second, last = terms[::-1] if self.host == "h1" else terms
            each.grad.copy_(first + second + last)
        super().update()
