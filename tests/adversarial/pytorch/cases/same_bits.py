"""The same bits as without the audit, after a restart too, and a proof of them."""

from typing import ClassVar

import torch
import torch.distributed as dist
from torch import nn
from torch.distributed.fsdp import MixedPrecisionPolicy, fully_shard
from torch.nn.parallel import DistributedDataParallel

from .job import Batch, Flip, Job, Loader, innocents


class Same(Job):
    def check(self, run):
        plain = run.unaudited()
        if not plain[0].startswith("finished") or run.train() != plain:
            yield "the audit changed the job"
        if run.train("r", "attempt-1-step-3") != plain:
            yield "a restart changed the job"
        for checkpoint in "attempt-1-step-3", "attempt-2-step-6":
            run.verify(checkpoint)
            if run.grades().get(f"{checkpoint}-verified") != "clean":
                yield f"{checkpoint} is sound, and was not proved"
        yield from innocents(run)


class HookInstalledOnce(Same):
    """As transformers does to return hidden states. A replay must not install it again."""

    def gradient(self, batch):
        layer = self.model.module[0]
        if not hasattr(layer, "has_hook"):
            layer.has_hook = True
            layer.register_forward_hook(lambda _layer, _inputs, output: 2 * output)
        super().gradient(batch)


class CodebookInAFrozenWeight(Same):
    """The forward pass updates it behind autograd's back, so a sample must put it back."""

    def wrap(self, layers):
        layers.codes = nn.Parameter(torch.ones(16), requires_grad=False)
        return super().wrap(layers)

    def gradient(self, batch):
        self.model.module.codes.data.mul_(0.9)
        super().gradient(batch * self.model.module.codes)


class BatchNormWithValidation(Same):
    """After a forward pass without gradients, DDP leaves out its next broadcast of buffers."""

    def layers(self):
        return nn.Sequential(nn.Linear(16, 16), nn.BatchNorm1d(16), nn.Dropout(), nn.Linear(16, 4))

    def update(self):
        super().update()
        if self.step % 3 == 0:
            with torch.no_grad():
                self.model.eval()(self.batch())
            self.model.train()


class BatchNormWithValidationAndRepair(BatchNormWithValidation):
    """The step after a validation is repaired."""

    options: ClassVar = {"on_error": "repair", "checkpoint_every": 6}
    struck = False

    def fault(self, step, during):
        if (self.host, step, during) == ("h2", 4, "train") and not self.struck:
            self.struck = True
            return Flip("mm", 30)

    def check(self, run):
        if run.unaudited() != run.train():
            yield "the repaired job did not end like an unaudited one"
        if run.named() != ["h2"]:
            yield "the faulty chip alone was not named"


class BatchNormRestartAfterValidation(BatchNormWithValidation):
    """The restart is one step before the end, so that each rank's own buffers show."""

    steps = 4

    def check(self, run):
        if run.train() != run.train("r", "attempt-1-step-3"):
            yield "a restart changed the job"


class BucketViewsAndUnusedWeights(Same):
    def layers(self):
        layers = super().layers()
        layers[0].unused = nn.Linear(3, 3)
        return layers

    def wrap(self, layers):
        options = {"gradient_as_bucket_view": True, "find_unused_parameters": True}
        return DistributedDataParallel(layers, bucket_cap_mb=0.0005, **options)

    def update(self):
        self.optimizer.step()
        self.optimizer.zero_grad(set_to_none=False)


class ShardsInMixedPrecisionWithValidation(BatchNormWithValidation):
    def layers(self):
        return nn.Sequential(nn.Linear(16, 7), nn.LayerNorm(7), nn.Dropout(), nn.Linear(7, 3))

    def wrap(self, layers):
        policy = MixedPrecisionPolicy(torch.bfloat16, torch.float32)
        fully_shard(layers[0], mp_policy=policy)
        return fully_shard(layers, mp_policy=policy)

    def gradient(self, batch):
        for last, half in enumerate(batch.chunk(2)):
            self.model.set_requires_gradient_sync(bool(last))
            super().gradient(half)


class BatchEditedInPlace(Same):
    """Each run of the step changes its batch again, and the update reads what is left."""

    def batch(self):
        self.last = Batch(super().batch())
        return self.last

    def gradient(self, batch):
        super().gradient(batch.rows.mul_(0.5))

    def update(self):
        scale = self.last.rows.abs().mean()
        dist.all_reduce(scale)
        self.model.module[0].bias.grad.mul_(scale)
        super().update()


class ScalesIntoWiderBuffer(Same):
    """As a job that keeps float32 copies of bfloat16 gradients may."""

    def gradient(self, batch):
        super().gradient(torch.mul(batch.bfloat16(), 1 / 3, out=torch.empty_like(batch)))


class WideAutocast(Same):
    """Large enough for the screen's own kernels, and no multiple of a tile."""

    ranks = 3

    def layers(self):
        return nn.Sequential(nn.Linear(16, 701), nn.GELU(), nn.Linear(701, 523), nn.LayerNorm(523))

    def gradient(self, batch):
        with torch.autocast("cpu", torch.bfloat16):
            loss = self.model(batch.repeat(9, 1)).square().mean()
        loss.backward()


class AverageAndGeneratorInExtra(Same):
    """What `extra` saves changes between steps, as it usually does."""

    def build(self):
        built = super().build()
        self.average, self.draws = self.layers(), torch.Generator().manual_seed(self.rank)
        loader = Loader(None)
        loader.state_dict = lambda: {"draws": self.draws.get_state()}
        loader.load_state_dict = lambda state: self.draws.set_state(state["draws"])
        self.options = {"extra": {"average": self.average, "loader": loader}}
        return built

    def batch(self):
        return torch.randn(8, 16, generator=self.draws)

    def gradient(self, batch):
        with torch.no_grad():
            target = self.average(batch)
        (self.model(batch) - target).square().mean().backward()

    def update(self):
        super().update()
        for mean, each in zip(self.average.parameters(), self.model.parameters(), strict=True):
            mean.data.lerp_(each.data, 0.1)


class Float8UnderAutocast(Same):
    """Autocast reaches into the CPU's float8 kernel, so a witness must have it on too."""

    def gradient(self, batch):
        one, rows = torch.ones(()), torch.randn(32, 32).to(torch.float8_e4m3fn)
        with torch.autocast("cpu"):
            torch._scaled_mm(rows, rows.t(), one, one, out_dtype=torch.float32)
        super().gradient(batch)
