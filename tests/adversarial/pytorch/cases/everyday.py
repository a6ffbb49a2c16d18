"""What training scripts commonly do. It must neither change their bits nor hide a faulty chip."""

from typing import ClassVar

import torch
import torch.distributed as dist
from torch import nn
from torch.distributed.fsdp import fully_shard
from torch.utils.checkpoint import checkpoint
from torch.utils.data import DataLoader

from .faulty_chips import (
    HiddenFlipAfterRestart,
    HiddenFlipInShardsUpdate,
    NamedOnlyBySamples,
    ReplicaErrsInFirstUpdate,
)
from .job import Flip, Job
from .same_bits import Same


class LossAveragedBeforeUpdate(ReplicaErrsInFirstUpdate):
    """For the log. It reaches no weight."""

    at = 4

    def gradient(self, batch):
        loss = self.model(batch).square().mean()
        loss.backward()
        self.loss = loss.detach()

    def update(self):
        dist.all_reduce(self.loss)
        super().update()


class Tagged(nn.Parameter):
    """Libraries mark weights by their class."""


class WeightsOfASubclass(ReplicaErrsInFirstUpdate):
    at = 4

    def layers(self):
        layers = super().layers()
        layers[0].weight = Tagged(layers[0].weight.data)
        return layers


class CloneLentToNumpy(NamedOnlyBySamples, HiddenFlipAfterRestart):
    """The step works out an accuracy with NumPy. The flip is where other data would show first."""

    operator = "addmm"

    def gradient(self, batch):
        logits = self.model(batch)
        self.lent(logits.detach()).numpy().argmax(1)
        logits.square().mean().backward()

    def lent(self, logits):
        return logits.clone()


class LogitsLentToNumpy(CloneLentToNumpy):
    """NumPy may have written to them, but only after the call whose result was wrong."""

    def lent(self, logits):
        return logits

    def check_proof(self, run):
        yield from super().check_proof(run)
        if run.verify("attempt-1-step-6", "w")[0] != "proved":
            yield "the same steps without the flip were not proved"


class LoudFlipInLentLogits(LogitsLentToNumpy):
    """An operator that fails the screen names its chip, whoever has the memory later."""

    options: ClassVar = {}

    def fault(self, step, during):
        if (self.host, step, during) == ("h2", 5, "train"):
            return Flip("addmm", 30)

    check = ReplicaErrsInFirstUpdate.check


class Preconditioned(torch.optim.Optimizer):
    """Like Shampoo and SOAP, it keeps a list of tensors for each weight."""

    def __init__(self, weights):
        super().__init__(weights, {})

    @torch.no_grad()
    def step(self):
        for each in self.param_groups[0]["params"]:
            factors = self.state[each].setdefault("factors", [torch.ones_like(each)])
            each.sub_(each.grad / factors[0], alpha=0.1)
            factors[0] = factors[0] + each.grad.abs()


class ListInOptimizerState(Job):
    """A verifier errs in the last step's list, and goes on to write the proof."""

    def build(self):
        model, _ = super().build()
        self.optimizer = Preconditioned(model.parameters())
        return model, self.optimizer

    def fault(self, step, during):
        if (self.host[0], self.rank, step, during) == ("v", 0, 3, "update"):
            return Flip("add", 29)

    def check(self, run):
        whole = run.train()
        run.verify("attempt-1-step-3")
        clean = run.grades().get("attempt-1-step-3-verified") == "clean"
        if clean and run.train("r", "attempt-1-step-3-verified") != whole:
            yield "a corrupt checkpoint is clean"


class Products(Same):
    """Autograd takes another formula for these under any dispatch mode. A sound step has none."""

    def gradient(self, batch):
        self.model(batch).sigmoid().cumprod(1).prod(1).sum().backward()


class Recurrent(Same):
    """A job that cannot be audited must be told so."""

    def check(self, run):
        if "SetupError" not in run.train()[0]:
            run.forget()
            yield from super().check(run)

    def layers(self):
        return nn.LSTM(16, 8)

    def gradient(self, batch):
        self.model(batch.view(4, 2, 16))[0].square().mean().backward()


class SparseEmbedding(Recurrent):
    gradient = Job.gradient

    def layers(self):
        return nn.Sequential(nn.Embedding(50, 16, sparse=True), nn.Linear(16, 4))

    def build(self):
        model, _ = super().build()
        self.optimizer = torch.optim.SGD(model.parameters(), 0.1)
        return model, self.optimizer

    def batch(self):
        return (super().batch().abs() * 9).long()


class ComplexRotation(Same):
    def gradient(self, batch):
        turns = torch.polar(torch.ones(8, 2), torch.arange(16.0).view(8, 2))
        pairs = torch.view_as_complex(self.model(batch).view(8, 2, 2))
        torch.view_as_real(pairs * turns).exp().mean().backward()


class TiedShardsUnderMuon(Same):
    def layers(self):
        first, last = nn.Linear(16, 16, bias=False), nn.Linear(16, 16, bias=False)
        last.weight = first.weight
        return nn.Sequential(first, nn.Tanh(), last)

    def build(self):
        self.model = fully_shard(self.layers())
        self.optimizer = torch.optim.Muon(self.model.parameters(), 0.01)
        return self.model, self.optimizer


class HiddenFlipBeforeRouter(HiddenFlipAfterRestart):
    """The expert's rows depend on the data, and it is computed again in the backward pass."""

    def gradient(self, batch):
        scores = self.model(batch)
        rows = scores[scores.argmax(1) == 0]
        expert = checkpoint(torch.tanh, rows, use_reentrant=False)
        (scores.square().mean() + expert.sum()).backward()


class HiddenFlipInWorkersBatch(HiddenFlipAfterRestart):
    """The batch lies in shared memory."""

    def batch(self):
        return next(iter(DataLoader(super().batch(), 8, num_workers=1)))


class HiddenFlipInClippedShards(HiddenFlipInShardsUpdate):
    def update(self):
        nn.utils.clip_grad_norm_(self.model.parameters(), 0.1).full_tensor().item()
        super().update()
