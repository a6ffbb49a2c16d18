"""Buffers that a job replaces with something of another kind must come back as they were."""

import torch
from torch.distributed.fsdp import fully_shard

from .job import Job
from .restarts import Resumed


class MemoryThatBeginsExpanded(Resumed):
    """A recurrent state, which begins as one row for the whole batch."""

    def first(self):
        return torch.zeros(16).expand(8, -1)

    def wrap(self, layers):
        layers.register_buffer("memory", self.first())
        return fully_shard(layers)

    def gradient(self, batch):
        memory = self.model.memory
        super().gradient(batch if memory is None else batch + memory)

    def update(self):
        super().update()
        self.model.memory = self.batch()


class MemoryThatIsDropped(MemoryThatBeginsExpanded):
    def first(self):
        return torch.ones(8, 16)

    def update(self):
        Job.update(self)
        if self.step == 2:
            self.model.memory = None


class MemoryThatWidens(MemoryThatBeginsExpanded):
    """It begins in the model's 16-bit type, and is then kept in float32."""

    def first(self):
        return torch.zeros(8, 16, dtype=torch.bfloat16)
