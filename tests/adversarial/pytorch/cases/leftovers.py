"""What one step leaves for the next, beside weights and moments, must come back after a restart."""

import sys

import torch
from torch import nn
from torch.distributed.device_mesh import init_device_mesh
from torch.distributed.fsdp import fully_shard
from torch.distributed.tensor import DTensor, Shard, distribute_module
from torch.distributed.tensor.parallel import ColwiseParallel, parallelize_module
from torch.nn.parallel import DistributedDataParallel

from .around import ByHand
from .job import innocents
from .restarts import GradientsCarriedOverCheckpoint, Resumed
from .same_bits import Same

WENT_ON = "the script went on to an update"


class Experts(nn.Module):
    def __init__(self):
        super().__init__()
        self.shared, self.rare = nn.Linear(16, 16), nn.Linear(16, 16)

    def forward(self, rows, rare):
        return self.rare(self.shared(rows)) if rare else self.shared(rows)


class ZeroedGradientOfAnIdleExpert(Resumed):
    """Adam goes on moving a weight whose gradient is 0, and skips one whose gradient is None."""

    def layers(self):
        return Experts()

    def wrap(self, layers):
        return DistributedDataParallel(layers, find_unused_parameters=True)

    def batch(self):
        return super().batch(), self.step != 4

    def gradient(self, batch):
        self.model(*batch).square().mean().backward()

    def update(self):
        self.optimizer.step()
        self.optimizer.zero_grad(set_to_none=False)


class PendingGradientsOfShards(GradientsCarriedOverCheckpoint):
    def wrap(self, layers):
        return fully_shard(layers)


class PendingPartialGradients(GradientsCarriedOverCheckpoint):
    """As a norm's weights have under sequence parallelism: each rank holds a term of the sum."""

    def wrap(self, layers):
        self.mesh = init_device_mesh("cpu", (self.ranks,))
        distribute_module(layers[0], self.mesh)
        split = ColwiseParallel(input_layouts=Shard(0), use_local_output=False)
        return parallelize_module(layers, self.mesh, {"2": split})

    def gradient(self, batch):
        rows = DTensor.from_local(batch, self.mesh, [Shard(0)])
        self.model(rows).to_local().square().mean().backward()


class ByRows(ByHand):
    """Like Adafactor and NorMuon, it keeps one moment for each row of a matrix."""

    def step(self):
        for each in self.param_groups[0]["params"]:
            size = each.grad.square().mean(1, keepdim=True) if each.ndim > 1 else each.grad.square()
            state = self.state[each]
            state["size"] = state["size"].lerp_(size, 0.1) if state else size
            each.data.sub_(0.01 * each.grad / (state["size"].sqrt() + 1e-8))


class FactoredMomentsOfShards(Resumed):
    def build(self):
        self.model = fully_shard(self.layers())
        self.optimizer = ByRows(self.model.parameters())
        return self.model, self.optimizer


class PendingWiderGradients(GradientsCarriedOverCheckpoint):
    """Weights in bfloat16, whose gradients add up in float32."""

    def wrap(self, layers):
        for each in fully_shard(layers.bfloat16()).parameters():
            each.grad_dtype = torch.float32
        return layers

    def batch(self):
        return super().batch().bfloat16()

    def build(self):
        model, _ = super().build()
        self.optimizer = torch.optim.SGD(model.parameters(), 0.1)
        return model, self.optimizer


class PendingBucketViews(GradientsCarriedOverCheckpoint):
    def wrap(self, layers):
        return DistributedDataParallel(layers, gradient_as_bucket_view=True, bucket_cap_mb=0.0005)


class PendingGradientsInsideFsdp(PendingGradientsOfShards):
    """Only a step with an update reduces. Until then FSDP2 keeps the gradients to itself."""

    def gradient(self, batch):
        self.model.set_requires_gradient_sync(self.step % 2 == 0)
        super().gradient(batch)

    def update(self):
        print(WENT_ON, file=sys.stderr, flush=True)
        super().update()

    def check(self, run):
        """It shows only as step 1 runs, when the untouched start has been saved."""
        if not all(each.startswith("SetupError") and "FSDP2" in each for each in run.train()):
            yield "it was not refused on every rank"
        if run.warned(WENT_ON) or set(run.grades()) - {"attempt-1-step-0"}:
            yield "it got past its first gradient"
        yield from innocents(run)


class OnlyTheHeadIsTrained(Same):
    """`optimizer.zero_grad` leaves the other layers' gradients, which nothing ever applies."""

    def build(self):
        model, _ = super().build()
        self.optimizer = torch.optim.AdamW(model.module[2].parameters(), 0.01)
        return model, self.optimizer


class ExpandedBuffer(Same):
    def wrap(self, layers):
        layers.register_buffer("places", torch.arange(16.0).expand(8, -1), persistent=False)
        return fully_shard(layers)

    def gradient(self, batch):
        super().gradient(batch + self.model.places)


class CacheGrownInValidation(Same):
    """A longer sequence comes under `inference_mode`, and a table of positions grows for it."""

    def layers(self):
        layers = super().layers()
        layers.register_buffer("table", torch.arange(4.0), persistent=False)
        return layers

    def wrap(self, layers):
        return DistributedDataParallel(layers, broadcast_buffers=False)

    def gradient(self, batch):
        super().gradient(batch + self.model.module.table.mean())

    def update(self):
        super().update()
        if self.step == 2:
            with torch.inference_mode():
                self.model.module.table = torch.arange(16.0)


class BufferThatBeginsAsNone(Resumed):
    """A running centre of the data, which the first batch sets."""

    def wrap(self, layers):
        layers.register_buffer("centre", None)
        return fully_shard(layers)

    def gradient(self, batch):
        super().gradient(batch if self.model.centre is None else batch - self.model.centre)

    def update(self):
        super().update()
        old, new = self.model.centre, self.batch().mean(0)
        self.model.centre = new if old is None else old.lerp(new, 0.1)


class Wrapping(torch.optim.Optimizer):
    """Like Lookahead and SAM, it steps another optimizer, whose state is in its `state_dict`."""

    def __init__(self, weights):
        super().__init__(weights, {})
        self.inner = torch.optim.AdamW(self.param_groups, 0.01)

    def step(self):
        self.inner.step()

    def state_dict(self):
        return self.inner.state_dict()

    def load_state_dict(self, state):
        self.inner.load_state_dict(state)


class OptimizerAroundAnother(Resumed):
    def build(self):
        model, _ = super().build()
        self.optimizer = Wrapping(model.parameters())
        return model, self.optimizer


class WeightsClampedAfterUpdate(Resumed):
    """As CLIP's temperature is. All replicas end up alike, so the job is let through."""

    def update(self):
        super().update()
        self.model.module[0].bias.data.clamp_(-0.1, 0.1)


class BucketViewsZeroedInTheStep(Same):
    """The usual place for `zero_grad` is just before the forward pass."""

    to_none = True

    def wrap(self, layers):
        return DistributedDataParallel(layers, gradient_as_bucket_view=True)

    def gradient(self, batch):
        self.optimizer.zero_grad(self.to_none)
        super().gradient(batch)

    def update(self):
        self.optimizer.step()


class BucketViewsZeroedInPlaceInTheStep(BucketViewsZeroedInTheStep):
    to_none = False
