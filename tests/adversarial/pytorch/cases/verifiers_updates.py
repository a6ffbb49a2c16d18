"""What goes wrong in a verifier's update must not be held against the original."""

import torch
from torch.distributed.fsdp import fully_shard

from .job import Flip, Job, innocents


class VerifiersGradientRots(Job):
    """A bit changes in a verifier's memory, between the gradient and the update."""

    #: No alarm sees a write through PyTorch, so only a second verifier can tell whose error it is.
    at, raises_an_alarm = 5, False

    def wrap(self, layers):
        return fully_shard(layers)

    def rotting(self):
        return self.model[0].weight.grad

    def fault(self, step, during):
        if (self.host, step, during) == ("v2", self.at, "update"):
            self.at = 0
            with torch._C._DisableTorchDispatch():
                self.rotting()._local_tensor.data.view(torch.int32).view(-1)[1] ^= 1 << 22

    def check(self, run):
        run.train()
        if run.verify("attempt-1-step-6")[0] == "proved":
            yield "the flip changed nothing, so this case is wrong"
        yield from innocents(run, "v2")
        if set(run.grades().values()) != {"screened"}:
            yield "a grade changed"
        if not self.raises_an_alarm:
            run.verify("attempt-1-step-6", "w")
        if "attempt-1-step-6" not in run.offered():
            yield "a sound checkpoint is no longer offered"


class VerifiersMomentRots(VerifiersGradientRots):
    def rotting(self):
        return self.optimizer.state[self.model[0].weight]["exp_avg"]


class VerifierErrsInUpdate(VerifiersGradientRots):
    raises_an_alarm = True

    def fault(self, step, during):
        return Flip("sqrt", 12) if (self.host, step, during) == ("v2", 5, "update") else None
