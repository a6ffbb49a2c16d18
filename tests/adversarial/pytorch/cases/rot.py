"""One bit of one chip's memory flips, in any tensor and between any two calls, in many set-ups.

Only that chip may be named, and a stopped job must get the right weights from the checkpoint on
offer. So must a job that finishes, if every step is sampled: the alarms alone do not see an
activation that changes after its check.
For other flips: --seeds 1-10.
"""

import ctypes
import random
import weakref

import torch
import torch.distributed as dist
from torch import nn
from torch.distributed import pipelining
from torch.distributed._functional_collectives import all_to_all_single_autograd
from torch.distributed.device_mesh import init_device_mesh
from torch.distributed.fsdp import MixedPrecisionPolicy, fully_shard
from torch.distributed.optim import ZeroRedundancyOptimizer
from torch.distributed.tensor.parallel import ColwiseParallel, RowwiseParallel, parallelize_module
from torch.utils._python_dispatch import TorchDispatchMode
from torch.utils._pytree import tree_leaves
from torch.utils.checkpoint import checkpoint

from .job import Job, innocents, rot

FLIPS = 3


class Rot(TorchDispatchMode):
    """Before one call, flips a bit in a live tensor that some call has made or used."""

    def __init__(self, draws, note):
        super().__init__()
        self.draws, self.note, self.seen = draws, note, weakref.WeakValueDictionary()
        self.calls_left = draws.randrange(2, 50)

    @classmethod
    def ignore_compile_internals(cls):
        return True

    def __torch_dispatch__(self, func, types, args=(), kwargs=None):
        if any(kind is not torch.Tensor and kind is not nn.Parameter for kind in types):
            return NotImplemented
        if torch._C._get_dispatch_mode(torch._C._TorchDispatchModeKey.FAKE):
            return func(*args, **(kwargs or {}))
        self.calls_left -= 1
        if self.calls_left == 0:
            self.strike(func)
        result = func(*args, **(kwargs or {}))
        for each in tree_leaves((args, result)):
            if type(each) in (torch.Tensor, nn.Parameter) and each.is_cpu and each.numel():
                start = each.const_data_ptr() - each.storage_offset() * each.element_size()
                self.seen[start, each.untyped_storage().nbytes(), str(func)] = (
                    each.untyped_storage()
                )
        return result

    def strike(self, func):
        live = [key for key, storage in self.seen.items() if storage.nbytes() == key[1] > 0]
        if live:
            start, size, user = self.draws.choice(live)
            place, bit = self.draws.randrange(size), self.draws.randrange(8)
            ctypes.c_uint8.from_address(start + place).value ^= 1 << bit
            self.note(f"flipped bit {bit} of byte {place} of {size}, used by {user}, before {func}")


class Rotting(Job):
    seed = None

    def fault(self, step, during):
        if self.seed is not None and (self.host, step, during) == ("h2", *self.when):
            self.seed, draws = None, random.Random(self.seed)
            return Rot(draws, self.note)

    def check(self, run):
        plain, self.note = run.unaudited(), run.note
        if run.train() != plain or not plain[0].startswith("finished"):
            yield "the audit changed the job"
        run.forget()
        for flip in range(FLIPS):
            draws = random.Random(f"{type(self).__name__} {run.seed} {flip}")
            self.when = draws.choice([2, 3, 4, 5]), draws.choice(["train", "update"])
            self.options = {"on_error": draws.choice(["stop", "repair"]), "deadline_s": 30}
            seed = draws.random()
            for share in {}, {"replay_share": 1}:
                self.options |= share
                run.note(f"flip {flip}: {self.when} {self.options}")
                with run.anew():
                    yield from (f"flip {flip}: {each}" for each in self.survives(run, plain, seed))

    def survives(self, run, plain, seed):
        self.seed = seed
        ended, self.seed = run.train(), None
        if not all(each.startswith(("finished", "StoppedError")) for each in ended):
            yield f"it crashed: {set(ended)}"
        if ended[0].startswith("finished"):
            if ended != plain and "replay_share" in self.options:
                yield "it finished with other weights"
        elif run.train("r", run.offered()) != plain:
            yield "the checkpoint on offer is spoilt"
        yield from innocents(run, "h2")


class GradientRotsDuringASample(Job):
    """The gradient that is to be applied changes while its chip replays another's batch."""

    def build(self):
        self.options, self.gradients, self.at = {"replay_share": 1}, {}, 4
        return super().build()

    def gradient(self, batch):
        super().gradient(batch)
        self.note_gradient()

    def note_gradient(self):
        self.gradients.setdefault(self.step, self.model.module[2].bias.grad)

    def fault(self, step, during):
        if (self.host, step, during) == ("h2", self.at, "replay"):
            self.at = 0
            rot(self.gradients[step], 22)

    def check(self, run):
        if run.train() != run.unaudited():
            yield "it did not finish with the right weights"
        if not any(name.startswith("attempt-2") for name in run.grades()):
            yield "the step was not redone"
        yield from innocents(run, "h2")


class RotUnderFusedAdam(Rotting):
    def layers(self):
        return nn.Sequential(nn.Linear(16, 16), nn.BatchNorm1d(16), nn.Dropout(), nn.Linear(16, 4))

    def build(self):
        model, _ = super().build()
        self.optimizer = torch.optim.AdamW(model.parameters(), 0.01, fused=True)
        return model, self.optimizer


class RotUnderZero(Rotting):
    def build(self):
        model, _ = super().build()
        self.optimizer = ZeroRedundancyOptimizer(model.parameters(), torch.optim.AdamW, lr=0.01)
        return model, self.optimizer


class Mastering(torch.optim.AdamW):
    """It updates float32 copies of bfloat16 weights."""

    def __init__(self, weights):
        self.weights = list(weights)
        super().__init__([each.detach().float() for each in self.weights], 0.01, foreach=True)

    @torch.no_grad()
    def step(self):
        pairs = list(zip(self.weights, self.param_groups[0]["params"], strict=True))
        for weight, master in pairs:
            master.grad, weight.grad = weight.grad.float(), None
        super().step()
        for weight, master in pairs:
            weight.copy_(master)


class RotWithMasterWeights(Rotting):
    def build(self):
        self.model = self.wrap(self.layers().bfloat16())
        self.optimizer = Mastering(self.model.parameters())
        return self.model, self.optimizer

    def batch(self):
        return super().batch().bfloat16()


class RotInRecomputedShards(Rotting):
    def wrap(self, layers):
        policy = MixedPrecisionPolicy(torch.bfloat16, torch.float32)
        fully_shard(layers[0], mp_policy=policy)
        return fully_shard(layers, mp_policy=policy)

    def gradient(self, batch):
        for rows in batch.chunk(2):
            checkpoint(self.model, rows, use_reentrant=False).square().mean().backward()

    def update(self):
        nn.utils.clip_grad_norm_(self.model.parameters(), 0.1)
        super().update()


class RotInHybridShards(Rotting):
    def wrap(self, layers):
        mesh = init_device_mesh("cpu", (2, 2), mesh_dim_names=("copies", "shards"))
        fully_shard(layers[0], mesh=mesh)
        return fully_shard(layers, mesh=mesh)


class RotInSplitLayers(Rotting):
    def wrap(self, layers):
        mesh = init_device_mesh("cpu", (2, 2), mesh_dim_names=("data", "tensor"))
        parallelize_module(layers, mesh["tensor"], {"0": ColwiseParallel(), "2": RowwiseParallel()})
        return fully_shard(layers, mesh=mesh["data"])

    def batch(self):
        draws = torch.Generator().manual_seed(100 * self.step + self.rank // 2)
        return torch.randn(8, 16, generator=draws)


class RotInAPipeline(Rotting):
    def build(self):
        part = nn.Sequential(nn.Linear(16, 16), nn.Dropout())
        self.model = nn.ModuleDict({f"stage{self.rank}": part})
        stage = pipelining.PipelineStage(part, self.rank, self.ranks, torch.device("cpu"))
        self.schedule = pipelining.Schedule1F1B(stage, 4, nn.functional.mse_loss)
        self.optimizer = torch.optim.AdamW(self.model.parameters(), 0.01)
        return self.model, self.optimizer

    def gradient(self, batch):
        self.schedule.step(*[batch] * (self.rank == 0), target=batch)


class RotAmongExperts(Rotting):
    """Each rank has one expert, and may be sent no rows at all."""

    def wrap(self, layers):
        return nn.ModuleDict({f"expert{self.rank}": layers})

    def gradient(self, batch):
        chosen = batch[:, :4].argmax(1)
        sent, got = chosen.bincount(minlength=4), torch.empty(4, dtype=torch.int64)
        dist.all_to_all_single(got, sent)
        sent, got, world = sent.tolist(), got.tolist(), dist.group.WORLD
        rows = all_to_all_single_autograd(batch[chosen.argsort(stable=True)], got, sent, world)
        scores = self.model[f"expert{self.rank}"](rows)
        all_to_all_single_autograd(scores, sent, got, world).square().mean().backward()


class RotInCompiledShards(Rotting):
    def wrap(self, layers):
        layers.compile(options={"compile_threads": 1})
        return fully_shard(nn.Sequential(layers))
