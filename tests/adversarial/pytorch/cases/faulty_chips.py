"""A chip errs in a low bit. It alone must be named, by the vote or by `verify`."""

from typing import ClassVar

import torch
from torch import nn
from torch.distributed.fsdp import fully_shard

from .job import Flip, Job, innocents, only_suspects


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
        else:
            yield from only_suspects(run, "r2")
        yield from innocents(run, "r2")
        if "attempt-2-step-6" in run.offered():
            yield "a later checkpoint is still offered"


class NamedOnlyBySamples:
    """For a `HiddenFlipAfterRestart` whose chip a sample names, where `verify` only suspects it."""

    def check(self, run):
        with run.anew():
            yield from self.check_proof(run)
        self.options = self.options | {"replay_share": 1}
        run.train()
        if not run.train("r", "attempt-1-step-3")[0].startswith("StoppedError"):
            yield "the job went on from a wrong step"
        if run.named() != ["r2"]:
            yield "the faulty chip alone was not named"
        if "attempt-2-step-6" in run.offered():
            yield "a later checkpoint is still offered"

    def check_proof(self, run):
        if run.train() == run.train("r", "attempt-1-step-3"):
            yield "the flip changed nothing, so this case is wrong"
        if run.named():
            run.missed_its_aim = True  # a sample saw it first, so nothing is left for verify
        elif run.verify("attempt-2-step-6")[0] == "proved" or "clean" in run.grades().values():
            yield "a corruption was proved"
        elif "attempt-2-step-6" in run.offered():
            yield "a later checkpoint is still offered"
        else:
            yield from only_suspects(run, "r2")
        yield from innocents(run, "r2")


class RepeatedFlipBelowTheTolerance(HiddenFlipAfterRestart):
    """At the default level. Every run errs alike, and the checksums cannot see so low a bit."""

    options: ClassVar = {}
    bit = 4

    def fault(self, step, during):
        if (self.host, step, during) == ("r2", self.at, self.half):
            return Flip(self.operator, self.bit, repeats=True)


class RepeatedFlipInShardsUpdate(NamedOnlyBySamples, RepeatedFlipBelowTheTolerance):
    operator, half, bit = "sqrt", "update", 12

    def wrap(self, layers):
        return fully_shard(layers)


class HiddenFlipInShardsUpdate(NamedOnlyBySamples, HiddenFlipAfterRestart):
    """The chip repeats its error when it does the update again."""

    operator, half, at = "sqrt", "update", 5

    def wrap(self, layers):
        return fully_shard(layers)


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
