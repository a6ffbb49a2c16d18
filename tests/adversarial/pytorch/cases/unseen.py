"""Healthy chips whose results depend on something that no evidence holds."""

import contextlib
import itertools
import threading
import time
import warnings
from concurrent.futures import ThreadPoolExecutor

import torch
import torch.distributed as dist
from torch import nn
from torch.nn.attention import SDPBackend, sdpa_kernel

from .job import Flip, Job, given_back, innocents


class Stages(Job):
    """Each rank has weights of its own, as in a pipeline."""

    def wrap(self, layers):
        return nn.ModuleDict({f"stage{self.rank}": layers})

    @property
    def stage(self):
        return self.model[f"stage{self.rank}"]

    def gradient(self, batch):
        self.stage(batch).square().mean().backward()


class AttentionBackendInInferenceMode(Stages):
    """Stage 0's frozen encoder chooses its attention with `sdpa_kernel`."""

    def gradient(self, batch):
        if self.rank == 0:
            with torch.inference_mode(), sdpa_kernel(SDPBackend.MATH):
                heads = batch.view(1, 1, 8, 16)
                seen = nn.functional.scaled_dot_product_attention(heads, heads, heads)
            batch = batch + seen.view(8, 16)
        super().gradient(batch)


@contextlib.contextmanager
def batch_invariant():
    """As the libraries that make products independent of the batch's size do."""
    library = torch.library.Library("aten", "IMPL")
    with warnings.catch_warnings(action="ignore"):
        library.impl("addmm", lambda bias, a, b: (a[:, :, None] * b).sum(1) + bias, "CPU")
    yield
    library._destroy()


class KernelReplacedWithinStep(Stages):
    """Stage 0 replaces one of PyTorch's kernels, but only while it runs."""

    def gradient(self, batch):
        with batch_invariant() if self.rank == 0 else contextlib.nullcontext():
            super().gradient(batch)


class WeightsBroadcastAfterUpdate(Stages):
    """Two stages' copies of a tied weight are made alike now and then. That should be refused."""

    def build(self):
        self.ends = dist.new_group([0, 3])
        return super().build()

    def update(self):
        super().update()
        if self.step == 4 and self.rank in (0, 3):
            dist.broadcast(self.stage[0].weight.data, 0, self.ends)


class WeightsClampedOnAnotherThread(Stages):
    """Within the update, as the documents ask. A dispatch mode sees only its own thread."""

    def update(self):
        if (self.rank, self.step) == (0, 4):
            with ThreadPoolExecutor(1) as pool:
                pool.submit(self.stage[0].weight.grad.clamp_, -1e-3, 1e-3).result()
        super().update()


class StatisticsFromChangedPool(Job):
    """A pass over unlabelled rows only updates a norm's statistics. A row is edited later.

    `native_batch_norm` does not declare that it writes them.
    """

    def layers(self):
        return nn.Sequential(nn.BatchNorm1d(16), nn.Linear(16, 4))

    def gradient(self, batch):
        pool = torch.arange(64.0).view(4, 16)
        pool[0, 0] = float((self.host, self.step) == ("v2", 5))
        super().gradient(batch)
        with torch.no_grad():
            self.model.module(pool)

    def check(self, run):
        run.train()
        run.verify("attempt-1-step-6")
        yield from innocents(run)


class Image(torch.Tensor):
    """Like torchvision's, it has no dispatch of its own."""


class SubclassScaledInPlace(StatisticsFromChangedPool):
    """A rare branch of an augmentation has another constant in the proof."""

    layers = Job.layers

    def gradient(self, batch):
        batch.as_subclass(Image).mul_(0.9 if (self.host, self.step) == ("v2", 5) else 0.5)
        Job.gradient(self, batch)


class ReductionChangedBeforeProof(Job):
    """A rare collective of the job now takes the maximum where it took the sum."""

    def gradient(self, batch):
        scale = batch.abs().mean()
        changed = self.host[0] == "v" and self.step == 5
        dist.all_reduce(scale, dist.ReduceOp.MAX if changed else dist.ReduceOp.SUM)
        super().gradient(batch / scale)

    def check(self, run):
        run.train()
        run.verify("attempt-1-step-6")
        yield from innocents(run)
        yield from given_back(run, "attempt-1-step-6", "w")


CALLS = itertools.count()


@torch.library.custom_op("review::gather_neighbours", mutates_args=())
def gather_neighbours(edges: torch.Tensor, x: torch.Tensor) -> torch.Tensor:
    """As with atomic sums, the order is not fixed. It matters only where a node has many edges."""
    terms = edges.to_dense()[:, :, None] * x
    return sum(terms.roll(next(CALLS), 1).unbind(1))


class CustomOperatorOnSparseTensor(Job):
    """No evidence can hold a call with such an argument. Another chip's error brings an inquest."""

    def batch(self):
        edges = torch.ones(8, 8) if (self.rank, self.step) == (0, 5) else torch.eye(8)
        return edges, super().batch()

    def gradient(self, batch):
        super().gradient(gather_neighbours(batch[0].to_sparse(), batch[1]))

    def fault(self, step, during):
        if (self.host, step, during) == ("h2", 5, "train"):
            return Flip("mm", 28)

    def check(self, run):
        run.train()
        yield from innocents(run, "h2")


class ThreadDrawsDuringDropout(Job):
    """From step 4 a prefetching thread on one host draws from the global generator. A race."""

    steps, options = 60, {"replay_share": 1}

    def layers(self):
        return nn.Sequential(nn.Linear(16, 16), nn.Dropout(), nn.Linear(16, 4))

    def batch(self):
        def prefetch():
            while self.step < self.steps:
                torch.rand(1)
                time.sleep(0.0002)

        if (self.rank, self.step) == (0, 4):
            threading.Thread(target=prefetch, daemon=True).start()
        return super().batch()
