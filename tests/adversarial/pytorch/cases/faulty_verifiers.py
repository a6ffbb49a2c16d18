"""The original is sound, and the machines of the proof are not."""

from typing import ClassVar

import torch
import torch.distributed as dist
from torch import nn
from torch.distributed.fsdp import fully_shard

from .changed_jobs import DataChangedInTensor
from .job import Flip, Job, only_suspects, third, use_other_build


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

    at, half, spared, everywhere = 1, "train", 1, False
    batch = Job.batch

    def fault(self, step, during):
        if self.host[0] == "v" and (step, during) == (self.at, self.half) and self.at:
            self.at = 0
            return Flip("allreduce_", spared=self.spared, everywhere=self.everywhere)

    def wrap(self, layers):
        return nn.ModuleDict({"inner": layers})

    def gradient(self, batch):
        self.model["inner"](batch).square().mean().backward()
        for each in self.model.parameters():
            dist.all_reduce(each.grad)


class VerifierSumsWronglyOnceLater(VerifierSumsWronglyOnce):
    """In the lowest bit of every element, since AdamW may round one such error away."""

    at, everywhere = 5, True


class VerifierSumsWronglyOnceInUpdate(VerifierSumsWronglyOnce):
    """In the all-reduce of the gradient's norm, as clipping shards needs. Every bit counts."""

    at, half, spared = 5, "update", 0

    def update(self):
        norms = torch.stack([each.grad.norm() for each in self.model.parameters()])
        dist.all_reduce(norms)
        self.optimizer.param_groups[0]["lr"] = float(norms[1].view(torch.int32) % 7 + 1) / 700
        super().update()


class VerifierHasOtherKernel(DataChangedInTensor):
    """All machines of the proof have a newer build of a kernel that one rank needs in step 5."""

    batch = Job.batch

    def build(self):
        use_other_build(self.host[0] == "v")
        return super().build()

    def gradient(self, batch):
        super().gradient(third(batch) if (self.rank, self.step) == (2, 5) else batch)


class VerifierIsFaulty(DataChangedInTensor):
    """One chip of the proof errs alike whenever it does step 5, as a witness too."""

    batch = Job.batch

    def fault(self, step, during):
        if self.host == "v1" and step in (0, 5) and during != "update":
            return Flip("mm", 8, repeats=True)


class VerifierErrsOnlyInTheFirstRunOfACall(VerifierIsFaulty):
    def fault(self, step, during):
        return super().fault(step, during) and Flip("mm", 8)


class VerifierHasTheOriginalsDefect(Job):
    """From step 3 on, rank 1 of the run and of the first proof gets the same call wrong."""

    options: ClassVar = {"replay_share": 1e-5}

    def wrap(self, layers):
        return fully_shard(layers)

    def fault(self, step, during):
        if self.host in ("h1", "v1") and self.step >= 3:
            return Flip("tanh_backward", 16, repeats=True)

    def check(self, run):
        if not run.train()[0].startswith("finished"):
            yield "the fault was seen, so this case is wrong"
        run.verify("attempt-1-step-6")
        if "clean" in run.grades().values() or "step-0" not in run.offered():
            yield "a corrupt checkpoint is clean, or is offered"
        run.verify("attempt-1-step-6", "w")
        yield from only_suspects(run, "h1")
        if "step-0" not in run.offered():
            yield "a corrupt checkpoint is offered again"


class VerifierHasTheOriginalsDefectInTheUpdate(VerifierHasTheOriginalsDefect):
    def fault(self, step, during):
        if self.host in ("h1", "v1") and self.step >= 3:
            return Flip("sqrt", 16, repeats=True)
