"""Replicas that split an update between them, and jobs that shard in two ways at once."""

import torch
import torch.distributed as dist
from torch import nn
from torch.distributed.device_mesh import init_device_mesh
from torch.distributed.fsdp import fully_shard
from torch.distributed.tensor.parallel import ColwiseParallel, RowwiseParallel, parallelize_module

from .around import ByHand
from .job import Flip, Job, innocents
from .restarts import Resumed
from .same_bits import Same


class SplitBeganEarlier(Job):
    """As distributed Shampoo does after its warm-up, one replica preconditions for all."""

    begins, at = 4, 5

    def update(self):
        if self.step >= self.begins:
            gradient = self.model.module[0].weight.grad
            if self.rank == 2:
                gradient.copy_(gradient @ gradient.T @ gradient)
            dist.broadcast(gradient, 2)
        super().update()

    def fault(self, step, during):
        if (self.host, step, during) == ("h2", self.at, "update"):
            self.at = 0
            return Flip("mm", 25)

    def check(self, run):
        plain, audited = run.unaudited(), run.train()
        yield from innocents(run, "h2")
        if audited == plain:
            yield "the flip changed nothing, so this case is wrong"
        if "attempt-1-step-6" in run.offered():
            yield "a wrong update was not seen"


class SplitBeginsLate(SplitBeganEarlier):
    """The first split update may go unchecked in training, but must never be proved."""

    begins = 5

    def check(self, run):
        if run.unaudited() == run.train():
            yield "the flip changed nothing, so this case is wrong"
        run.verify("attempt-1-step-6")
        if "clean" in run.grades().values():  # its operators are new, so nothing need be recorded
            yield "a corruption was proved"
        yield from innocents(run, "h2")


class HiddenFlipInSplitUpdate(SplitBeganEarlier):
    """The chip repeats its error, so only `verify` can find it, and only a sample can name it."""

    begins, options = 1, {"screen": None}

    def fault(self, step, during):
        return Flip("mm", 20) if (self.host, step, during) == ("h2", 5, "update") else None

    def check(self, run):
        with run.anew():
            if run.unaudited() == run.train():
                yield "the flip changed nothing, so this case is wrong"
            if run.named():
                run.missed_its_aim = True  # a sample saw it first
            elif run.verify("attempt-1-step-6")[0] == "proved":
                yield "a corruption was proved"
            elif "attempt-1-step-6" in run.offered():
                yield "a later checkpoint is still offered"
            yield from innocents(run, "h2")
        self.options = self.options | {"replay_share": 1}
        if not run.train()[0].startswith("StoppedError") or "step-6" in run.offered():
            yield "the job went on from a wrong step"
        if run.named() != ["h2"]:
            yield "the faulty chip alone was not named"


class SplitAndThenClamped(SplitBeganEarlier):
    """As MuonClip rescales some weights after each update. All replicas end up alike."""

    def update(self):
        super().update()
        self.model.module[0].bias.data.clamp_(-0.01, 0.01)


class SplitReachesTheStateAsANumber(SplitBeganEarlier):
    """Each replica takes the norm of its share of the gradients. Their sum goes through `item`."""

    def update(self):
        gradients = [each.grad for each in self.model.parameters()]
        squares = gradients[self.rank].square().view(2, -1).sum(1)
        dist.all_reduce(squares)
        scale = 0.01 / squares.sum().item() ** 0.5
        for each in gradients:
            each.mul_(scale)
        Job.update(self)

    def fault(self, step, during):
        return super().fault(step, during) and Flip("sum", 25)


class SplitUpdateAndSwappedAverage(Same):
    """Replicas may swap weights in and out through `.data`, as for a validation."""

    def update(self):
        dist.all_reduce(self.model.module[0].weight.grad)
        super().update()
        if self.step == 4:
            for each in self.model.parameters():
                kept = each.data.clone()
                each.data.copy_(kept / 2)
                each.data.copy_(kept)


class Owning(ByHand):
    """As in distributed Muon, only the replica that updates a weight keeps its momentum."""

    def step(self):
        for owner, each in enumerate(self.param_groups[0]["params"]):
            if owner == dist.get_rank():
                mean = self.state[each].setdefault("mean", torch.zeros_like(each))
                each.data.sub_(mean.lerp_(each.grad, 0.1))
            dist.broadcast(each.data, owner)


class OwnersKeepTheMoments(Job):
    def build(self):
        model, _ = super().build()
        self.optimizer = Owning(model.parameters())
        return model, self.optimizer

    def check(self, run):
        plain, audited = run.unaudited(), run.train()
        refused = audited[0].startswith("SetupError") and set(run.grades()) <= {"attempt-1-step-0"}
        if audited != plain and not refused:
            yield "a healthy job was neither run nor refused"
        yield from innocents(run)


class ShardsOfSplitLayers(Resumed):
    """FSDP2 over tensor parallelism, as large models are trained."""

    def wrap(self, layers):
        mesh = init_device_mesh("cpu", (2, 2), mesh_dim_names=("data", "tensor"))
        parallelize_module(layers, mesh["tensor"], {"0": ColwiseParallel(), "2": RowwiseParallel()})
        return fully_shard(layers, mesh=mesh["data"])

    def batch(self):
        draws = torch.Generator().manual_seed(100 * self.step + self.rank // 2)
        return torch.randn(8, 16, generator=draws)

    def check(self, run):
        yield from super().check(run)
        if not run.grades():
            yield "it was refused"


class MicroBatchesInsideHsdp(ShardsOfSplitLayers):
    """Only the last micro-batch reduces, and one layer is frozen."""

    def wrap(self, layers):
        mesh = init_device_mesh("cpu", (2, 2), mesh_dim_names=("copies", "shards"))
        layers[0].bias.requires_grad_(False)
        fully_shard(layers[0], mesh=mesh)
        return fully_shard(layers, mesh=mesh)

    def gradient(self, batch):
        for last, rows in enumerate(batch.chunk(2)):
            self.model.set_requires_gradient_sync(bool(last))
            self.model.set_reshard_after_backward(bool(last))
            super().gradient(rows)

    def update(self):
        nn.utils.clip_grad_norm_(self.model.parameters(), 0.1)
        super().update()
