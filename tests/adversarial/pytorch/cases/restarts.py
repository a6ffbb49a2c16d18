"""A checkpoint that is `clean` must hold all of the job, and give it back as it was."""

import numpy as np
import torch
from torch import nn
from torch.distributed.fsdp import fully_shard

from .around import ByHand
from .job import Job


class Resumed(Job):
    """A job may be refused at its start. If not, a proof must lead where an unaudited job ends."""

    def check(self, run):
        plain, audited = run.unaudited(), run.train()
        if audited[0].startswith(("SetupError", "TypeError", "ValueError")) and not run.grades():
            return
        if audited != plain or not plain[0].startswith("finished"):
            yield "the audit changed the job"
        run.verify("attempt-1-step-3")
        if run.grades().get("attempt-1-step-3-verified") != "clean":
            yield "a sound checkpoint was not proved"
        elif run.train("r", "attempt-1-step-3-verified") != plain:
            yield "a clean checkpoint does not give the job back"
            run.verify("attempt-2-step-6", "w")
            if run.grades().get("attempt-2-step-6-verified") == "clean":
                yield "and what came of it is clean too"


class ChannelsLastWithFusedAdam(Resumed):
    """The fused kernel takes a weight and its moments for arrays in the same order."""

    def layers(self):
        return nn.Conv2d(4, 6, 2).to(memory_format=torch.channels_last)

    def build(self):
        model, _ = super().build()
        self.optimizer = torch.optim.AdamW(model.parameters(), 0.01, fused=True)
        return model, self.optimizer

    def batch(self):
        return super().batch().view(2, 4, 4, 4)


class RateFromNumpy(Resumed):
    """A cosine schedule, written by hand."""

    def update(self):
        self.optimizer.param_groups[0]["lr"] = 0.005 * (1 + np.cos(np.pi * self.step / 9))
        super().update()


class Counting(ByHand):
    """Like MADGRAD, it keeps a tensor in its state that belongs to no weight."""

    def step(self):
        count = self.state.setdefault("k", torch.zeros(1)).add_(1)
        for each in self.param_groups[0]["params"]:
            each.data.sub_(each.grad / count)


class StateOfNoWeight(Resumed):
    def build(self):
        model, _ = super().build()
        self.optimizer = Counting(model.parameters())
        return model, self.optimizer


class TwoOptimizersShareWeights(Resumed):
    """As an encoder that both an actor and a critic train."""

    def build(self):
        model, first = super().build()
        self.second = torch.optim.AdamW(model.module[0].parameters(), 0.003, (0.5, 0.9))
        return model, [first, self.second]

    def update(self):
        self.second.step()
        super().update()


class GradientsCarriedOverCheckpoint(Resumed):
    """Accumulation as most scripts write it: every second step has an update."""

    def update(self):
        if self.step % 2 == 0:
            super().update()


class Clipping(torch.optim.AdamW):
    """PyTorch runs its hooks twice, once any plain AdamW has been made in the process."""

    def step(self):
        nn.utils.clip_grad_norm_(self.param_groups[0]["params"], 0.1)
        super().step()


class SubclassOfAnOptimizer(Resumed):
    def build(self):
        model, _ = super().build()
        self.optimizer = Clipping(model.parameters(), 0.01)
        return model, self.optimizer


class Scaled(nn.Linear):
    """Like Transformer Engine's layers, it has a scale that is in its `state_dict`."""

    scale = 1.0

    def forward(self, rows):
        return super().forward(rows * self.scale)

    def get_extra_state(self):
        return torch.tensor(self.scale)

    def set_extra_state(self, state):
        self.scale = float(state)


class ExtraStateOfAModule(Resumed):
    def layers(self):
        return Scaled(16, 4)

    def update(self):
        super().update()
        self.model.module.scale *= 0.5


class BufferThatGrows(Resumed):
    """As a table of positions does when a longer sequence comes."""

    def wrap(self, layers):
        layers.register_buffer("table", torch.arange(4.0), persistent=False)
        return fully_shard(layers)

    def gradient(self, batch):
        if self.step > 1 and len(self.model.table) < 16:
            self.model.table = torch.arange(16.0)
        super().gradient(batch + self.model.table.mean())


class BuffersThatBecomeOne(BufferThatGrows):
    """As dynamic RoPE's two tables do after a short batch."""

    def wrap(self, layers):
        layers.register_buffer("first_table", torch.arange(4.0) + 1, persistent=False)
        return super().wrap(layers)

    def gradient(self, batch):
        if self.step == 2:
            self.model.first_table = self.model.table
        Job.gradient(self, batch + self.model.table.mean() + self.model.first_table.mean())


class SchedulesAndAverageOfShards(Resumed):
    def build(self):
        self.model, self.average = fully_shard(self.layers()), fully_shard(self.layers())
        self.optimizer = optimizer = torch.optim.AdamW(self.model.parameters(), torch.tensor(0.01))
        kinds = torch.optim.lr_scheduler
        parts = [kinds.LinearLR(optimizer, total_iters=2), kinds.CosineAnnealingLR(optimizer, 9)]
        self.schedule = kinds.SequentialLR(optimizer, parts, [2])
        self.options = {"extra": {"average": self.average, "schedule": self.schedule}}
        return self.model, optimizer

    def update(self):
        super().update()
        self.schedule.step()
        for mean, each in zip(self.average.parameters(), self.model.parameters(), strict=True):
            mean.data.lerp_(each.data, 0.1)
