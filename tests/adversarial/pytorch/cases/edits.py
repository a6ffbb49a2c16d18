"""Steps that change their batch, their gradient or some other tensor in place."""

import torch
from torch import nn
from torch.distributed.fsdp import fully_shard

from .job import Batch, Flip, Job, innocents


class OneShardIsEditedThroughNumpy(Job):
    """The job breaks a rule in row 0, which only rank 0 holds. The preflight should say so."""

    def wrap(self, layers):
        return fully_shard(layers)

    def update(self):
        if self.rank == 0:
            self.model[0].weight.grad.to_local().numpy()[0] = 0
        super().update()


class DataclassEditedInPlace(Job):
    """The step masks a rare value in its batch, as it may a tensor's. Then another chip errs."""

    def batch(self):
        rows = super().batch()
        rows[0, 0] = 9 if (self.rank, self.step) == (0, 5) else 0
        return Batch(rows)

    def gradient(self, batch):
        peak = batch.rows.amax()
        super().gradient(batch.rows.masked_fill_(batch.rows > 8, 0) / peak)

    def fault(self, step, during):
        if (self.host, step, during) == ("h2", 5, "train"):
            return Flip("mm", 28)

    def check(self, run):
        run.train()
        yield from innocents(run, "h2")
        if "h2" not in run.named():
            yield "the faulty chip was not named"


class ExtraEditedInStep(DataclassEditedInPlace):
    """The step scales by a running peak that is kept in `extra`. It first moves in step 5."""

    def build(self):
        self.scale = nn.Module()
        self.scale.register_buffer("peak", torch.tensor(6.0))
        self.options = {"extra": {"scale": self.scale}}
        return super().build()

    def batch(self):
        return super().batch(), self.scale

    def gradient(self, batch):
        rows, peak = batch[0].rows, batch[1].peak
        Job.gradient(self, rows / peak)
        peak.copy_(peak.maximum(rows.amax()))


class OutsideTensorEditedInStep(ExtraEditedInStep):
    """The job breaks a rule: its running peak is not in `extra`."""

    def build(self):
        built = super().build()
        self.options = {}
        return built

    def batch(self):
        return super().batch()[0]

    def gradient(self, batch):
        super().gradient((batch, self.scale))
