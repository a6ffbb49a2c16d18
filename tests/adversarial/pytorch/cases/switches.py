"""Healthy chips on which one of PyTorch's own calls gets another kernel. Nobody may be named."""

import contextlib

import torch
from torch import nn

from .job import Job, innocents


@contextlib.contextmanager
def threads(count):
    torch.set_num_threads(count)
    yield
    torch.set_num_threads(1)


class ThreadsChangedInOneReplicasUpdate(Job):
    """A library on host 1 lends its large sums more threads, and gives them back."""

    def layers(self):
        return nn.Linear(16, 9001)

    def update(self):
        gradient = self.model.module.weight.grad
        with threads(3 if self.host == "h1" and self.step >= 4 else 1):
            sizes = [(gradient + shift).abs().sum() for shift in (0, 1e-3, 1e-2, 1e-1)]
        gradient.div_(sum(sizes[1:], sizes[0]) / 1000)
        super().update()


class ThreadsChangedBeforeProof(Job):
    """A rare branch had more threads in training than it has in the proof."""

    def gradient(self, batch):
        many = batch.repeat(999, 1).abs()
        with threads(3 if (self.host, self.step) == ("h2", 5) else 1):
            sizes = [(many + shift).sum() for shift in (0, 1e-3, 1e-2, 1e-1)]
        super().gradient(batch * (1e5 / sum(sizes[1:], sizes[0])))

    def check(self, run):
        if run.train()[0].startswith("finished"):
            run.verify("attempt-1-step-6")
        yield from innocents(run)


class OtherCompilerIdleAtFirst(Job):
    """Host 1's compiler fuses a product and a sum. That changes nothing while the decay is 0."""

    def build(self):
        contract = "fast" if self.host == "h1" else "off"
        torch._inductor.config.cpp.enable_floating_point_contract_flag = contract
        torch._inductor.config.compile_threads = 1
        self.decayed = torch.compile(lambda gradient, weight, decay: gradient + decay * weight)
        return super().build()

    def update(self):
        weight, decay = self.model.module[0].weight, torch.tensor(0.1 * (self.step > 3))
        weight.grad.copy_(self.decayed(weight.grad, weight.detach(), decay))
        super().update()


class DefaultTypeChangedForAWhile(Job):
    """One rank builds a table in bfloat16, as libraries do, and then makes the same call again."""

    def gradient(self, batch):
        places = torch.arange(16)
        if (self.rank, self.step) == (0, 4):
            torch.set_default_dtype(torch.bfloat16)
            batch = batch + places / 7
            torch.set_default_dtype(torch.float32)
        super().gradient(batch + places / 7)

    def check(self, run):
        if run.unaudited() != run.train():
            yield "the audit changed or stopped the job"
        yield from innocents(run)


class SameCallOnTensorsThatShareABlock(DefaultTypeChangedForAWhile):
    """Two calls with the same values and layouts. Only the second has both in one buffer."""

    def gradient(self, batch):
        if (self.rank, self.step) == (0, 4):
            first, second, both = (torch.zeros(2, 16) for _ in range(3))
            torch._foreach_add_([first[0], second[1]], 1)
            torch._foreach_add_([both[0], both[1]], 1)
        Job.gradient(self, batch)
