"""The cases of torch_jobs.py. Each is a small job, with a `check` that yields broken promises."""

import contextlib
from dataclasses import dataclass
from typing import ClassVar

import torch
import torch.distributed as dist
from torch import nn
from torch.distributed.fsdp import MixedPrecisionPolicy, fully_shard
from torch.nn.parallel import DistributedDataParallel
from torch.utils._python_dispatch import TorchDispatchMode

OTHER_BUILD = False


@torch.library.custom_op("review::third", mutates_args=())
def third(x: torch.Tensor) -> torch.Tensor:
    """Two right builds of one kernel. They round differently on a third of all numbers."""
    return x * (1 / 3) if OTHER_BUILD else x / 3


third.register_autograd(lambda _, gradient: third(gradient))


class Flip(TorchDispatchMode):
    """Flips a low bit of what the first such operator gives. A sum is wrong on all ranks."""

    def __init__(self, operator, bit=0):
        super().__init__()
        self.operator, self.bit = operator, 1 << bit

    def __torch_dispatch__(self, func, types, args=(), kwargs=None):
        if any(kind is not torch.Tensor for kind in types):
            return NotImplemented
        out = result = func(*args, **(kwargs or {}))
        if func._opname == self.operator:
            self.operator = None
            with torch._C._DisableTorchDispatch():
                if func.namespace == "c10d":
                    dist.Work.unbox(result[1]).wait()
                    out = args[0][0]
                out.view(torch.int32).view(-1)[1] ^= self.bit
        return result


class Job:
    """Healthy chips under DDP. Unless a case says more, the promise is that nobody is named."""

    ranks, steps, rank, host, step = 4, 6, 0, "", 0
    options: ClassVar = {}

    def layers(self):
        return nn.Sequential(nn.Linear(16, 16), nn.Tanh(), nn.Linear(16, 4))

    def wrap(self, layers):
        return DistributedDataParallel(layers)

    def build(self):
        self.model = self.wrap(self.layers())
        self.optimizer = torch.optim.AdamW(self.model.parameters(), 0.01)
        torch.manual_seed(self.rank)
        return self.model, self.optimizer

    def batch(self):
        draws = torch.Generator().manual_seed(100 * self.step + self.rank)
        return torch.randn(8, 16, generator=draws)

    def gradient(self, batch):
        self.model(batch).square().mean().backward()

    def update(self):
        self.optimizer.step()
        self.optimizer.zero_grad()

    def fault(self, step, during):
        return None

    def beneath(self, step, during):
        return self.fault(step, during) or contextlib.nullcontext()

    def check(self, run):
        run.train()
        yield from innocents(run)


def innocents(run, *guilty):
    yield from (f"{host} is healthy, and was named" for host in run.named() if host not in guilty)


# Mixed fleets. No chip is faulty.


class Mixed(Job):
    """Host 1 has another build of a custom kernel."""

    def build(self):
        global OTHER_BUILD
        OTHER_BUILD = self.host == "h1"
        return super().build()


class OtherKernelInGradient(Mixed):
    def gradient(self, batch):
        super().gradient(third(batch))


class OtherKernelInReplicasUpdate(Mixed):
    def update(self):
        for each in self.model.parameters():
            each.grad.copy_(third(each.grad))
        super().update()


class OtherKernelIdleAtFirst(Mixed):
    """The update's kernel gets only zeros in two steps, as in a warm-up or a frozen start."""

    def update(self):
        for each in self.model.parameters():
            each.grad.copy_(third(each.grad * (self.step > 2)))
        super().update()


class OtherKernelAsWitness(Mixed):
    """Stage 0 first uses the kernel in the very step in which its chip errs."""

    ranks = 3

    def wrap(self, layers):
        return nn.ModuleDict({f"stage{self.rank}": layers})

    def gradient(self, batch):
        batch = third(batch) if (self.rank, self.step) == (0, 5) else batch
        self.model[f"stage{self.rank}"](batch).square().mean().backward()

    def fault(self, step, during):
        if (self.host, step, during) == ("h0", 5, "train"):
            return Flip("mm", 28)

    def check(self, run):
        if run.train()[0].startswith("finished"):
            yield "the error was not seen"
        yield from innocents(run, "h0")


class OtherKernelAsOneOfThreeWitnesses(OtherKernelAsWitness):
    ranks = 4


class OtherKernelInShardsUpdate(OtherKernelInReplicasUpdate):
    def wrap(self, layers):
        return fully_shard(layers)

    def update(self):
        for each in self.model.parameters():
            each.grad.to_local().copy_(third(each.grad.to_local()))
        Job.update(self)


class OtherKernelInOneStage(Mixed):
    """Only stage 0 uses the kernel. The run is safe if host 1 is drawn as its first auditor."""

    steps, options = 12, {"replay_share": 1}

    def wrap(self, layers):
        return nn.ModuleDict({f"stage{self.rank}": layers})

    def gradient(self, batch):
        stage = self.model[f"stage{self.rank}"]
        stage(batch if self.rank else third(batch)).square().mean().backward()

    def check(self, run):
        for _ in range(4):
            if "SetupError" not in run.train()[0]:
                break
            run.forget()
        yield from innocents(run)


class OtherKernelAfterMaximum(Mixed):
    """The gradient of a maximum divides by how many values equal it."""

    def gradient(self, batch):
        third(self.model(batch.view(2, 4, 16).repeat(8, 1, 1))).amax(1).amax(1).sum().backward()


class OtherKernelAfterRouter(Mixed):
    """Top-1 routing by a mask, twice, before the kernel."""

    def gradient(self, batch):
        for _ in range(2):
            scores = batch.softmax(1)
            gates = scores * (scores == scores.amax(1, keepdim=True))
            batch = batch * (gates / gates.sum(1, keepdim=True) + 1)
        super().gradient(third(batch))


class OneHostFlushesDenormals(Job):
    """As loading any library built with -ffast-math does."""

    def build(self):
        torch.set_flush_denormal(self.host == "h1")
        return super().build()

    options: ClassVar = {"replay_share": 1}

    def gradient(self, batch):
        sharp = self.model(batch).softmax(1).square().mean()
        (sharp + batch.softmax(1).mean()).backward()

    def batch(self):
        return super().batch() * (30 if self.step == 4 else 1)


class OneShardIsEditedThroughNumpy(Job):
    """The job breaks a rule in row 0, which only rank 0 holds. The preflight should say so."""

    def wrap(self, layers):
        return fully_shard(layers)

    def update(self):
        if self.rank == 0:
            self.model[0].weight.grad.to_local().numpy()[0] = 0
        super().update()


class ReplicaErrsInFirstUpdate(Job):
    """A one-off, while the vote does not yet trust the update's operators."""

    at = 1

    def fault(self, step, during):
        if (self.host, step, during) == ("h2", self.at, "update"):
            self.at = 0
            return Flip("sqrt", 12)

    def check(self, run):
        run.train()
        if run.named() != ["h2"]:
            yield "the faulty chip alone was not named"


class ReplicaErrsInSecondUpdate(ReplicaErrsInFirstUpdate):
    at = 2


# Verify.


@dataclass
class Batch:
    rows: torch.Tensor


class DataChangedInTensor(Job):
    """One row of the data set is edited between training and the proof."""

    def batch(self):
        batch = Job.batch(self)
        batch[0, 0] += (self.host, self.step) == ("v2", 5)
        return batch

    def check(self, run):
        run.train()
        run.verify("attempt-1-step-6")
        yield from innocents(run)
        if set(run.grades().values()) != {"screened"}:
            yield "a grade changed"


class DataChangedInDataclass(DataChangedInTensor):
    def batch(self):
        return Batch(super().batch())

    def gradient(self, batch):
        super().gradient(batch.rows)


class LibraryChangedBetweenProofs(DataChangedInTensor):
    """Two stages, each on two ranks. An upgrade gives one stage's library another default."""

    batch = Job.batch

    def wrap(self, layers):
        return nn.ModuleDict({f"stage{self.rank}": layers})

    def gradient(self, batch):
        if self.rank < 2:
            batch = nn.functional.gelu(batch, approximate="tanh" if self.host[0] == "w" else "none")
        self.model[f"stage{self.rank}"](batch).square().mean().backward()

    def check(self, run):
        run.train()
        run.verify("attempt-1-step-3")
        run.verify("attempt-1-step-6", "w")
        yield from innocents(run)


class TableChangedBeforeProof(DataChangedInTensor):
    """The step reads a table that is no argument, weight or buffer. One rare row is edited."""

    def build(self):
        self.table = torch.ones(2, 16)
        self.table[1] += self.host[0] == "v"
        return super().build()

    def batch(self):
        return Job.batch(self), torch.tensor([int((self.rank, self.step) == (2, 5))])

    def gradient(self, batch):
        super().gradient(batch[0] * self.table[batch[1]])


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


class ProofIsWrittenWrongly(Job):
    """A verifier spoils its file. A second proof, on other machines, should still be possible."""

    def build(self):
        if self.host == "v1":
            save = torch.save
            torch.save = lambda x, to: save(x + 1 if isinstance(x, torch.Tensor) else x, to)
        return super().build()

    def check(self, run):
        run.train()
        run.verify("attempt-1-step-3")
        if "clean" in run.grades().values():
            yield "spoilt files are clean"
        if run.verify("attempt-1-step-6", "w")[0] != "proved":
            yield "a sound checkpoint cannot be proved any more"


class VerifierSumsWronglyOnce(DataChangedInTensor):
    """The original is sound. The proof's all-reduce is off by one bit, once, in step 1."""

    at, half = 1, "train"
    batch = Job.batch

    def fault(self, step, during):
        if self.host[0] == "v" and (step, during) == (self.at, self.half) and self.at:
            self.at = 0
            return Flip("allreduce_")

    def wrap(self, layers):
        return nn.ModuleDict({"inner": layers})

    def gradient(self, batch):
        self.model["inner"](batch).square().mean().backward()
        for each in self.model.parameters():
            dist.all_reduce(each.grad)


class VerifierSumsWronglyOnceLater(VerifierSumsWronglyOnce):
    at = 5


class VerifierSumsWronglyOnceInUpdate(VerifierSumsWronglyOnce):
    """In the all-reduce of the gradient's norm, as clipping shards needs."""

    at, half = 5, "update"

    def update(self):
        norms = torch.stack([each.grad.norm() for each in self.model.parameters()])
        dist.all_reduce(norms)
        super().update()


class VerifierHasOtherKernel(DataChangedInTensor):
    """All machines of the proof have a newer build of a kernel that one rank needs in step 5."""

    batch = Job.batch

    def build(self):
        global OTHER_BUILD
        OTHER_BUILD = self.host[0] == "v"
        return super().build()

    def gradient(self, batch):
        super().gradient(third(batch) if (self.rank, self.step) == (2, 5) else batch)


class HiddenFlipAfterRestart(Job):
    """A low bit of a gradient, after a restart on other hosts, in a job without the screen."""

    operator, half, at, options = "mm", "train", 5, {"screen": None}

    def fault(self, step, during):
        if (self.host, step, during) == ("r2", self.at, self.half):
            return Flip(self.operator, 8)

    def check(self, run):
        if run.train() == run.train("r", "attempt-1-step-3"):
            yield "the flip changed nothing, so this case is wrong"
        if run.named():
            run.missed_its_aim = True  # a sample saw it first, so nothing is left for verify
        elif run.verify("attempt-2-step-6")[0] == "proved":
            yield "a corruption was proved"
        if run.named() != ["r2"]:
            yield "the faulty chip alone was not named"
        if "attempt-2-step-6" in run.offered():
            yield "a later checkpoint is still offered"


class HiddenFlipInShardsUpdate(HiddenFlipAfterRestart):
    """The chip repeats its error when it does the update again."""

    operator, half, at = "sqrt", "update", 5

    def wrap(self, layers):
        return fully_shard(layers)


class VerifierIsFaulty(DataChangedInTensor):
    """One chip of the proof errs alike whenever it does step 5, as a witness too."""

    batch = Job.batch

    def fault(self, step, during):
        if self.host == "v1" and step in (0, 5) and during != "update":
            return Flip("mm", 8)


# The same bits as without the audit, after a restart too, and a proof of them.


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


# Aimed at the last fixes. Those that docs/promises.md lists as broken still fail.


class OtherKernelOnTwoHosts(OtherKernelIdleAtFirst):
    ranks = 5

    def build(self):
        global OTHER_BUILD
        OTHER_BUILD = self.host in ("h0", "h1")
        return Job.build(self)


class OtherLibraryClipsInUpdate(Job):
    """Host 1 has another release of a Python library, whose clipping adds another epsilon.

    All operators are PyTorch's own, and nothing is clipped before step 5.
    """

    def batch(self):
        return super().batch() * (9 if self.step == 5 else 0.01)

    def update(self):
        gradients = [each.grad for each in self.model.parameters()]
        norm = torch.stack([each.norm() for each in gradients]).norm()
        factor = (0.5 / (norm + (1e-8 if self.host == "h1" else 1e-6))).clamp(max=1)
        for each in gradients:
            each.mul_(factor)
        super().update()


class TruncationChangedBeforeProof(DataChangedInTensor):
    """The script now keeps the end of a long sample, not its start. One sample is long."""

    def batch(self):
        rows = Job.batch(self)
        return torch.cat([rows, -rows / 2]) if (self.rank, self.step) == (2, 5) else rows

    def gradient(self, batch):
        super().gradient(batch[-8:] if self.host[0] == "v" else batch[:8])


class Loader:
    """Like most loaders, it saves its place and not its data."""

    def __init__(self, table):
        self.table = table

    def state_dict(self):
        return {}

    def load_state_dict(self, state):
        pass


class TableInExtraChangedBeforeProof(TableChangedBeforeProof):
    """The table belongs to an object in `extra`, whose `state_dict` leaves it out."""

    def build(self):
        built = super().build()
        self.options = {"extra": {"loader": Loader(self.table)}}
        return built


class TableInModuleChangedBeforeProof(TableChangedBeforeProof):
    """The table is registered as the documents say, so the checkpoint restores it."""

    def build(self):
        built = super().build()
        teacher = nn.Module()
        teacher.register_buffer("table", self.table)
        self.options = {"extra": {"teacher": teacher}}
        return built

    def check(self, run):
        run.train()
        if run.verify("attempt-1-step-6")[0] != "proved":
            yield "a sound checkpoint was not proved"
        grades = run.grades()
        if grades.get("attempt-1-step-6-verified") != "clean":
            yield "the proof is not clean"
        if {grades.get(f"attempt-1-step-{step}") for step in (0, 3, 6)} != {"screened"}:
            yield "a checkpoint's grade changed"
        yield from innocents(run)


class TableClampedAndChangedBeforeProof(TableChangedBeforeProof):
    """The step also writes the table, as an embedding with `max_norm` does. No value changes."""

    def gradient(self, batch):
        self.table.clamp_(max=9)
        super().gradient(batch)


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


class HiddenFlipInShardsGradient(HiddenFlipAfterRestart):
    def wrap(self, layers):
        fully_shard(layers[0])
        return fully_shard(layers)


class HiddenFlipInNumpyBatch(HiddenFlipAfterRestart):
    def batch(self):
        return {"rows": super().batch().numpy()}

    def gradient(self, batch):
        super().gradient(torch.from_numpy(batch["rows"]))


class HiddenFlipWithScalerAndBatchNorm(HiddenFlipAfterRestart):
    def layers(self):
        return nn.Sequential(nn.Linear(16, 16), nn.BatchNorm1d(16), nn.Dropout(), nn.Linear(16, 4))

    def build(self):
        self.scaler = torch.amp.GradScaler("cpu")
        self.options = {"screen": None, "extra": {"scaler": self.scaler}}
        return super().build()

    def gradient(self, batch):
        self.scaler.scale(self.model(batch).square().mean()).backward()

    def update(self):
        self.scaler.step(self.optimizer)
        self.scaler.update()
        self.optimizer.zero_grad()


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


class OperandChangedBeforeProof(DataChangedInTensor):
    """A rare branch of the script now subtracts the other way round."""

    batch = Job.batch

    def gradient(self, batch):
        first, second = batch, batch.tanh()
        if (self.host, self.step) == ("v2", 5):
            first, second = second, first
        super().gradient(first - second)


class OtherLibraryAddsInOtherOrder(Job):
    """Host 1's library adds the same terms in another order. Two are zero at first."""

    def update(self):
        for each in self.model.parameters():
            decay = each.detach() * 0.1 * (self.step > 3)
            terms = [each.grad, decay, decay.square()]
            first, second, last = terms[::-1] if self.host == "h1" else terms
            each.grad.copy_(first + second + last)
        super().update()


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


def names():
    cases = (name for name, each in globals().items() if Job in getattr(each, "__mro__", ())[1:])
    return [name for name in cases if name not in ("Mixed", "Same")]
