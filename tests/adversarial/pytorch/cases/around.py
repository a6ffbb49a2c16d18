"""What a script does around the marked function, and after its update."""

import contextlib
from typing import ClassVar

import torch
from torch import nn
from torch.distributed.device_mesh import init_device_mesh
from torch.distributed.fsdp import fully_shard
from torch.utils.flop_counter import FlopCounterMode

from .faulty_chips import ReplicaErrsInFirstUpdate
from .job import Flip, Job, innocents
from .same_bits import Same
from .unseen import Stages


class FlopsCountedOnce(Job):
    """One rank measures one step. Leaving that mode pops the topmost, even the audit's."""

    def check(self, run):
        if run.unaudited() != run.train():
            yield "the audit changed or stopped the job"
        yield from innocents(run)

    def build(self):
        self.model = fully_shard(self.layers())
        self.optimizer = torch.optim.AdamW(self.model.parameters(), 0.01, fused=True)
        return self.model, self.optimizer

    def around(self):
        counts = (self.rank, self.step) == (0, 5)
        return FlopCounterMode(display=False) if counts else contextlib.nullcontext()


class ByHand(torch.optim.Optimizer):
    def __init__(self, weights):
        super().__init__(weights, {})

    def step(self):
        for each in self.param_groups[0]["params"]:
            each.data.add_(each.grad.data, alpha=-0.1)


class FlopsCountedOnceBeforeUpdateByHand(FlopsCountedOnce):
    def build(self):
        model, _ = super().build()
        self.optimizer = ByHand(model.parameters())
        return model, self.optimizer


class AutocastAroundTheCall(Same):
    """The last layer stays in float32, as a router or a rotary embedding does."""

    def around(self):
        return torch.autocast("cpu", torch.bfloat16)

    def gradient(self, batch):
        hidden = self.model(batch)
        with torch.autocast("cpu", enabled=False):
            (hidden.float() @ hidden.float().T).square().mean().backward()


class ClampDroppedBeforeProof(Job):
    """Replicas may all write through `.data`. The proof's settings no longer ask for it."""

    def update(self):
        super().update()
        if (self.host[0], self.step) == ("h", 5):
            self.model.module[0].weight.data.clamp_(-0.1, 0.1)

    def check(self, run):
        if not run.train()[0].startswith("finished"):
            return
        run.verify("attempt-1-step-6")
        yield from innocents(run)
        if set(run.grades().values()) != {"screened"}:
            yield "a grade changed"
        run.verify("attempt-1-step-6", "hw")  # These hosts run the original's code.
        if "attempt-1-step-6-verified" not in run.offered():
            yield "a sound checkpoint is no longer offered"


class ReplicaErrsBeforeValidation(ReplicaErrsInFirstUpdate):
    """The validation swaps other weights in and out, as the documents allow."""

    at = 4

    def update(self):
        super().update()
        weight = self.model.module[0].weight.data
        kept = weight.clone()
        weight.zero_()
        weight.copy_(kept)


class UpdateRepairedThenProved(Job):
    options: ClassVar = {"on_error": "repair"}
    operator, half, at, bit = "sqrt", "update", 3, 22

    def fault(self, step, during):
        if (self.host, step, during) == ("h0", self.at, self.half):
            return Flip(self.operator, self.bit)

    def check(self, run):
        plain = run.unaudited()
        if run.train() != plain:
            yield "the repaired job did not end like an unaudited one"
        if run.named() != ["h0"]:
            yield "the faulty chip alone was not named"
        last = max(name for name in run.grades() if name.endswith(("step-0", "step-6")))
        run.verify(last)
        if run.grades().get(f"{last}-verified") != "clean":
            yield "the repaired job was not proved"
        yield from innocents(run, "h0")


class HybridShardsMendedThenProved(UpdateRepairedThenProved):
    """The fault comes back in each run of the step, which has dropout and statistics."""

    operator, half, at, bit = "addmm", "train", 4, 30

    def layers(self):
        return nn.Sequential(nn.Linear(16, 16), nn.BatchNorm1d(16), nn.Dropout(), nn.Linear(16, 4))

    def wrap(self, layers):
        mesh = init_device_mesh("cpu", (2, 2), mesh_dim_names=("copies", "shards"))
        return fully_shard(layers, mesh=mesh)


class ClampOfOneShardDroppedBeforeProof(ClampDroppedBeforeProof):
    """A bias of one element lies on one shard in two, so it is not most chips that differ."""

    ranks = 6

    def layers(self):
        return nn.Linear(16, 1)

    def wrap(self, layers):
        mesh = init_device_mesh("cpu", (3, 2), mesh_dim_names=("copies", "shards"))
        return fully_shard(layers, mesh=mesh)

    def update(self):
        Job.update(self)
        if (self.host[0], self.step) == ("h", 5):
            self.model.bias.data.clamp_(-0.001, 0.001)


class WeightsCastForValidation(Stages):
    """One stage is cast down and back, to its old address. Allocators often give that at once."""

    options: ClassVar = {"deadline_s": 30}  # for which the others wait, if that one is refused

    def layers(self):
        return nn.Linear(16, 600_000, bias=False)

    def update(self):
        super().update()
        if (self.rank, self.step) == (0, 4):
            weight = self.stage.weight
            address = weight.data_ptr()
            rounded, tried = self.stage.bfloat16().weight.data, []
            while len(tried) < 16 and weight.data_ptr() != address:
                weight.data = rounded.float()
                tried.append(weight.data)
