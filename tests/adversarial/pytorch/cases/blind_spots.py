"""Errors that the checks promise to see, and work that they must not pass over in silence."""

import ctypes
from concurrent.futures import ThreadPoolExecutor
from typing import ClassVar

import torch
import torch.distributed as dist
from torch import nn
from torch.distributed.fsdp import fully_shard
from torch.utils.checkpoint import checkpoint

from replayaudit.torch import Level

from .faulty_chips import HiddenFlipAfterRestart
from .job import Flip, Job, innocents, rot


class Spoilt(Job):
    """Host 2 errs in step `at`. No checkpoint from then on may be offered, unless it is right."""

    at = 5

    def check(self, run):
        self.sound = True
        plain = run.unaudited()
        self.sound = False
        run.train()
        self.afterwards(run)
        yield from innocents(run, "h2")
        self.sound = True
        if run.train("r", run.offered()) != plain:
            yield "the checkpoint on offer is spoilt"

    def afterwards(self, run):
        pass

    def due(self, step=None):
        return not self.sound and (self.host, step or self.step) == ("h2", self.at)


class BufferRotsBeforeACheckpoint(Spoilt):
    """A bit of a buffer changes at rest, after the update."""

    at = 3

    def wrap(self, layers):
        layers.register_buffer("centre", torch.ones(16))
        return fully_shard(layers)

    def gradient(self, batch):
        super().gradient(batch - self.model.centre)
        self.model.centre.lerp_(batch.mean(0), 0.1)

    def update(self):
        super().update()
        if self.due():
            rot(self.model.centre, 22)


class BufferRotsBeforeARescue(BufferRotsBeforeACheckpoint):
    at = 4


class PendingGradientRotsBeforeACheckpoint(Spoilt):
    """Every second step has an update, so the checkpoint holds gradients."""

    at = 3

    def wrap(self, layers):
        return fully_shard(layers)

    def update(self):
        if self.step % 2 == 0:
            super().update()
        if self.due():
            rot(self.model[0].weight.grad._local_tensor, 22)


class AverageRots(Spoilt):
    """An average of the weights is kept in `extra`, and feeds the next step as a teacher."""

    at = 3

    def build(self):
        self.teacher = self.layers().requires_grad_(False)
        self.options = {"extra": {"teacher": self.teacher}}
        return super().build()

    def gradient(self, batch):
        (self.model(batch) - self.teacher(batch)).square().mean().backward()

    def update(self):
        super().update()
        for mean, each in zip(self.teacher.parameters(), self.model.parameters(), strict=True):
            mean.lerp_(each.data, 0.1)
        if self.due():
            rot(self.teacher[0].weight, 22)


class LabelsRotBeforeTheirFirstUse(Spoilt):
    """They wait in memory for the whole of the forward pass. Only a replay sees that."""

    options: ClassVar = {"replay_share": 1}

    def batch(self):
        return super().batch(), torch.ones(8, 4)

    def gradient(self, batch):
        scores = self.model(batch[0])
        self.strike(batch[1])
        (scores - batch[1]).square().mean().backward()

    def strike(self, labels):
        """Once. A replay would put `sound` back if `gradient` itself named it."""
        if self.due():
            self.sound = True
            rot(labels, 22)


class LabelsRotAndAreVerified(LabelsRotBeforeTheirFirstUse):
    options: ClassVar = {}

    def afterwards(self, run):
        run.verify("attempt-1-step-6")


class CountOfTokensSummedWrongly(Spoilt):
    """The loss is divided by the job's count of tokens. The wrong sum reaches all ranks alike."""

    operation, kind = dist.ReduceOp.SUM, torch.int32

    def gradient(self, batch):
        count = (batch > 0).sum(1).to(self.kind)
        dist.all_reduce(count, self.operation)
        (self.model(batch).square().sum(1) / count).sum().backward()

    def fault(self, step, during):
        if not self.sound and (step, during) == (self.at, "train"):
            self.sound = True
            return Flip("allreduce_", 29)


class MaximumTakenWrongly(CountOfTokensSummedWrongly):
    """As for the scales of float8, or a softmax over a split vocabulary. Only a replay sees it."""

    options: ClassVar = {"replay_share": 1}
    operation, kind = dist.ReduceOp.MAX, torch.float32


class SplitInEverySecondUpdate(Spoilt):
    """As Shampoo does every few steps, one replica works for all, with everyday operators."""

    def update(self):
        gradient = self.model.module[0].weight.grad
        if self.step % 2:
            if self.rank == 2:
                gradient.copy_(gradient.square().sqrt())
            dist.broadcast(gradient, 2)
        super().update()

    def fault(self, step, during):
        if self.due(step) and during == "update":
            self.sound = True
            return Flip("sqrt", 25)


class HiddenFlipInWorkThatIsDoneTwice(HiddenFlipAfterRestart):
    """Activation checkpointing makes the same call again, and this time the chip gets it right."""

    operator, options = "addmm", {"screen": Level(checksums="", update=False)}

    def gradient(self, batch):
        checkpoint(self.model, batch, use_reentrant=False).square().mean().backward()

    def layers(self):
        return nn.Sequential(nn.Linear(16, 16), nn.Tanh(), nn.Linear(16, 4), nn.Tanh())

    def check(self, run):
        run.train()
        if not run.train("r", "attempt-1-step-3")[0].startswith("StoppedError"):
            yield "two results for one call raised no alarm"
        if run.named() != ["r2"]:
            yield "the faulty chip alone was not named"
        if "attempt-2-step-6" in run.offered():
            yield "a later checkpoint is still offered"


class Unwatched(Job):
    """Most of the arithmetic is out of the alarms' sight. A `screened` certificate must say so."""

    admission = "NumPy"

    def gradient(self, batch):
        super().gradient(self.features(batch.repeat(64, 1)))

    def features(self, rows):
        array = rows.numpy()
        return torch.from_numpy(array @ (array.T @ array) / 512)

    def check(self, run):
        if not run.train()[0].startswith(("finished", "SetupError")):
            yield "it crashed"
        if run.grades().get("attempt-1-step-6") == "screened":
            certificates = (run.root / "checkpoints.json").read_text()
            if not (self.admission and self.admission in certificates):
                yield "work was skipped in silence"
        yield from innocents(run)


class ErrorInUnwatchedWork(Spoilt):
    options: ClassVar = {"replay_share": 1}
    gradient = Unwatched.gradient

    def features(self, rows):
        features = Unwatched.features(self, rows)
        if self.due():
            self.sound = True
            rot(features, 22)
        return features


class BackwardOnAnotherThread(Unwatched):
    admission = None  # It goes round the checksums too, so it may not be `screened` at all.

    def gradient(self, batch):
        with ThreadPoolExecutor(1) as pool:
            pool.submit(Job.gradient, self, batch).result()


class CompiledWithACppWrapper(Unwatched):
    """Its kernels are hidden even from a trace."""

    admission = "norms and activations"

    def build(self):
        options = {"cpp_wrapper": True, "compile_threads": 1}
        self.features = torch.compile(lambda x: (x.sin() * x).softmax(0), options=options)
        return super().build()


class ErrsElsewhereInEveryRun(Spoilt):
    """No repair catches up with it. The job must give up, and not go on with a wrong step."""

    options: ClassVar = {"on_error": "repair"}
    runs = 0

    def layers(self):
        return nn.Sequential(*(nn.Linear(16, 16) for _ in range(12)))

    def fault(self, step, during):
        if self.due(step) and during == "train":
            self.runs += 1
            return Flip("addmm", 30, spared=2 * (self.runs % 8))


class LineOfAWeightIsZeroed(Spoilt):
    """Memory fails in more ways than by single bits, and that chip must be the lone suspect too."""

    def rotting(self):
        return self.model.module[0].weight

    def update(self):
        if self.due():
            ctypes.memset(self.rotting().const_data_ptr(), 0, 64)
        super().update()

    def afterwards(self, run):
        self.blamed = run.named(), run.lone_suspects()

    def check(self, run):
        yield from super().check(run)
        if self.blamed != ([], ["h2"]):
            yield f"named and suspected are {self.blamed}"


class LineOfAMomentIsZeroed(LineOfAWeightIsZeroed):
    def rotting(self):
        return self.optimizer.state[super().rotting()]["exp_avg"]
