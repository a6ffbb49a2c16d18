"""What goes wrong in a verifier's update must not be held against the original."""

import torch
from torch.distributed.fsdp import fully_shard

from .job import Flip, Job, given_back, only_suspects


class VerifiersGradientRots(Job):
    """A bit changes in a verifier's memory, between the gradient and the update."""

    at = 5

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
        yield from only_suspects(run, "h2")
        if set(run.grades().values()) != {"screened"}:
            yield "a grade changed"
        yield from given_back(run, "attempt-1-step-6", "w")


class VerifiersMomentRots(VerifiersGradientRots):
    def rotting(self):
        return self.optimizer.state[self.model[0].weight]["exp_avg"]


class VerifierErrsInUpdate(VerifiersGradientRots):
    def fault(self, step, during):
        return Flip("sqrt", 12) if (self.host, step, during) == ("v2", 5, "update") else None

    def check(self, run):
        """It does not repeat its own update, so it has no result to hold against the run."""
        run.train()
        if "does not repeat its own step 5" not in run.verify("attempt-1-step-6")[0]:
            yield "the verifier did not refuse"
        if run.named() or run.suspects() or "attempt-1-step-6" not in run.offered():
            yield "the verifier's own error was held against the run"
        if set(run.grades().values()) != {"screened"}:
            yield "a grade changed"
        run.verify("attempt-1-step-6", "w")
        if "attempt-1-step-6-verified" not in run.offered() or run.suspects():
            yield "other hosts did not prove it"
