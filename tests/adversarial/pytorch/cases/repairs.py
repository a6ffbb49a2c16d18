"""After a repair or a rescue, the job ends like an unaudited one, and `verify` proves it."""

from typing import ClassVar

import torch
from torch import nn
from torch.distributed.device_mesh import init_device_mesh
from torch.distributed.fsdp import fully_shard

from .around import ByHand
from .faulty_chips import ReplicaErrsInFirstUpdate
from .job import Flip, Job, innocents


class UpdateRepairedWithBatchNorm(Job):
    options: ClassVar = {"on_error": "repair", "deadline_s": 60}
    at, half, operator, bit, once = 4, "update", "sqrt", 12, True
    culprit = "h2"

    def layers(self):
        return nn.Sequential(nn.Linear(16, 16), nn.BatchNorm1d(16), nn.Dropout(), nn.Linear(16, 4))

    def fault(self, step, during):
        if (self.host, step, during) == (self.culprit, self.at, self.half):
            self.at *= not self.once
            return Flip(self.operator, self.bit)

    def check(self, run):
        plain, repaired = run.unaudited(), run.train()
        if run.named() != [self.culprit]:
            yield "the faulty chip alone was not named"
        if repaired != plain:
            yield "the repaired job did not end like an unaudited one"
            return
        last = max(name for name in run.grades() if name.endswith("step-6"))
        run.verify(last)
        if run.grades().get(f"{last}-verified") != "clean":
            yield "the repaired job was not proved"


class UpdateRepairedAtCheckpoint(UpdateRepairedWithBatchNorm):
    at = 3


class Adapting(ByHand):
    """Like Prodigy and D-Adaptation, it works out its own rate, and keeps that in its group."""

    def step(self):
        group = self.param_groups[0]
        size = sum(each.grad.square().flatten()[:2] for each in group["params"]).sqrt()
        group["d"] = 0.9 * group.get("d", 0.01) + 0.01 * size[1].item()
        for each in group["params"]:
            each.data.sub_(each.grad * group["d"])


class Tracking(ByHand):
    """It keeps a running size of the gradients, which belongs to no weight."""

    def step(self):
        weights = self.param_groups[0]["params"]
        size = sum(each.grad.square().flatten()[:2] for each in weights).sqrt()
        mean = self.state.setdefault("size", torch.ones(2)).lerp_(size, 0.5)
        for each in weights:
            each.data.sub_(0.01 * each.grad / mean[1])


class RepairOfStateOfNoWeight(UpdateRepairedWithBatchNorm):
    """The job may stop instead. But it must not go on with the wrong value, or offer it."""

    kind, at, bit = Tracking, 3, 20

    def build(self):
        model, _ = super().build()
        self.optimizer = self.kind(model.parameters())
        return model, self.optimizer

    def check(self, run):
        plain, repaired = run.unaudited(), run.train()
        if repaired[0].startswith("finished") and repaired != plain:
            yield "the repaired job did not end like an unaudited one"
        yield from innocents(run, self.culprit)
        if run.train("r", run.offered()) != plain:
            yield "the checkpoint on offer does not give the job back"


class RepairOfAdaptedRate(RepairOfStateOfNoWeight):
    kind = Adapting


class MendedShardsThenProved(UpdateRepairedWithBatchNorm):
    """The chip errs in every run of the step, which adds to the gradients of the step before."""

    half, operator, bit, once = "train", "mm", 30, False

    def wrap(self, layers):
        return fully_shard(layers)

    def update(self):
        if self.step % 2 == 0:
            super().update()


class RescueWithPendingGradients(MendedShardsThenProved):
    options: ClassVar = {"checkpoint_every": 6, "deadline_s": 60}

    def check(self, run):
        plain = run.unaudited()
        run.train()
        if run.named() != [self.culprit]:
            yield "the faulty chip alone was not named"
        run.verify("attempt-1-step-3")
        if run.train("r", "attempt-1-step-3-verified") != plain:
            yield "the rescue checkpoint does not give the job back"


class RepairWithAverageInBuffers(RepairOfStateOfNoWeight):
    """As latent diffusion's EMA, the average of the weights is a buffer. DDP spreads rank 0's."""

    culprit = "h0"

    def build(self):
        return Job.build(self)

    def layers(self):
        layers = Job.layers(self)
        layers.register_buffer("average", layers[0].weight.detach().clone())
        return layers

    def update(self):
        super().update()
        self.model.module.average.lerp_(self.model.module[0].weight.detach(), 0.1)


class RepairOfReplicatedShards(UpdateRepairedWithBatchNorm):
    """Replicas of shards, on six hosts."""

    ranks = 6

    def wrap(self, layers):
        mesh = init_device_mesh("cpu", (3, 2), mesh_dim_names=("copies", "shards"))
        return fully_shard(layers, mesh=mesh)


class WrongNormAmongReplicatedShards(RepairOfReplicatedShards):
    """Clipping hands the error to a healthy neighbour, which then dissents too."""

    operator, bit = "pow", 22

    def update(self):
        weight = self.model[0].weight.grad.to_local()
        squares = weight.pow(2)
        torch.distributed.all_reduce(squares, group=self.model[0].weight.device_mesh.get_group(1))
        weight.div_(squares.sum().sqrt())
        super().update()

    check = ReplicaErrsInFirstUpdate.check


class WrongNormSpreads(RepairOfStateOfNoWeight):
    """A replica errs in what it gives to an all-reduce, so all replicas end up alike and wrong."""

    operator, at = "linalg_vector_norm", 4

    def build(self):
        return Job.build(self)

    def update(self):
        sizes = torch.linalg.vector_norm(self.model.module[0].weight.grad, dim=1)
        torch.distributed.all_reduce(sizes)
        self.model.module[0].weight.grad.div_(sizes[:, None])
        super().update()


class WorkSplitOverReplicas(WrongNormSpreads):
    """As in distributed Muon, one replica works out a matrix's update for all."""

    operator, bit = "mm", 25

    def update(self):
        gradient = self.model.module[0].weight.grad
        if self.rank == 2:
            gradient.copy_(gradient @ gradient.T @ gradient)
        torch.distributed.broadcast(gradient, 2)
        Job.update(self)

    def check(self, run):
        yield from super().check(run)
        if "attempt-1-step-6" in run.grades() and run.verify("attempt-1-step-6")[0] == "proved":
            yield "a corruption was proved"
