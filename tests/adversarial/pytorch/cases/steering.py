"""Errors outside the gradient that steer the next steps. `verify` must not prove what follows."""

import copy

import torch
from torch.distributed.fsdp import fully_shard

from .job import Job, innocents, rot


class LossRotsBeforeItIsRead(Job):
    """After the update, the script sets the next rate by the loss. No replica has its shard."""

    sound = True

    def wrap(self, layers):
        return fully_shard(layers)

    def gradient(self, batch):
        losses = self.model(batch).square().mean(1)
        losses.mean().backward()
        self.losses = losses.detach()

    def due(self):
        return not self.sound and (self.host, self.step) == ("h2", 4)

    def update(self):
        super().update()
        if self.due():
            rot(self.losses, 22)
        self.optimizer.param_groups[0]["lr"] = 0.01 * self.losses.mean().item()

    def check(self, run):
        plain, self.sound = run.unaudited(), False
        if not plain[0].startswith("finished"):
            return
        if run.train() == plain:
            yield "the flip changed nothing, so this case is wrong"
        if "attempt-1-step-6" in run.grades():
            run.verify("attempt-1-step-6")
        if any(grade == "clean" and "step-6" in name for name, grade in run.grades().items()):
            yield "a corruption is clean"
        yield from innocents(run, "h2")


class MemoryRotsOnItsWayToTheNextStep(LossRotsBeforeItIsRead):
    """A recurrent state is copied after the update, and passed to the next step with the data."""

    def build(self):
        self.memory = torch.ones(8, 4)
        return super().build()

    def batch(self):
        return super().batch(), self.memory

    def gradient(self, batch):
        scores = self.model(batch[0]) + batch[1]
        scores.square().mean().backward()
        self.scores = scores.detach()

    def update(self):
        Job.update(self)
        self.memory = self.scores * 0.5
        if self.due():
            rot(self.memory, 22)


class RandomStateRots(LossRotsBeforeItIsRead):
    """On a CPU the generator lies in the same memory as the tensors."""

    update = Job.update

    def gradient(self, batch):
        batch = torch.dropout(batch, 0.5, train=True)
        if self.due():
            with torch._C._DisableTorchDispatch():
                state = torch.get_rng_state()
                state[24:4000:8] ^= 64
                torch.set_rng_state(state)
        Job.gradient(self, batch * torch.rand(16))


class MemorySharesABufferWithTheData(MemoryRotsOnItsWayToTheNextStep):
    """One buffer has the last step's scores, and a row that the loader refills between steps."""

    def batch(self):
        data = Job.batch(self)
        self.memory[0].copy_(data[0, :4])
        if self.due():
            rot(self.memory[1], 22)
        return data, self.memory

    def gradient(self, batch):
        super().gradient(batch)
        self.memory = self.scores * 0.5

    update = Job.update


class EvaluationSteersAScheduledRate(LossRotsBeforeItIsRead):
    """A scheduler is in `extra`, but it does not account for what the evaluation does."""

    def build(self):
        built = super().build()
        self.schedule = torch.optim.lr_scheduler.ExponentialLR(self.optimizer, 0.9)
        self.options = self.options | {"extra": {"schedule": self.schedule}}
        return built

    def update(self):
        Job.update(self)
        self.schedule.step()

    def batch(self):
        if self.step > 1:
            with torch.no_grad():
                losses = self.model(super().batch()).square().mean(1)
            self.model.reshard()
            if self.due():
                rot(losses, 22)
            self.optimizer.param_groups[0]["lr"] *= 1 - losses.mean().item()
        return super().batch()


class MemoryGoesByWayOfNumPy(MemoryRotsOnItsWayToTheNextStep):
    """The recurrent state is kept as an array, which shares the memory of the last scores."""

    def update(self):
        Job.update(self)
        self.memory = torch.from_numpy(self.scores.numpy())

    def batch(self):
        if self.due():
            rot(self.memory, 22)
        return super().batch()


class MemoryIsDeepCopied(MemoryRotsOnItsWayToTheNextStep):
    def update(self):
        Job.update(self)
        self.memory = copy.deepcopy(self.scores)
        if self.due():
            rot(self.memory, 22)


class MemoryIsPutInTheLoadersBuffer(MemoryRotsOnItsWayToTheNextStep):
    """Between steps, the last scores and then a row of data are copied into one buffer."""

    update = Job.update

    def batch(self):
        data = Job.batch(self)
        if self.step > 1:
            self.memory = torch.zeros(8, 4)
            self.memory[1:] = self.scores[1:]
            self.memory[0] = data[0, :4]
        if self.due():
            rot(self.memory[1], 22)
        return data, self.memory


class EvaluationSetsAWeightInTheLoss(EvaluationSteersAScheduledRate):
    """As a tensor, which is passed with the data."""

    def batch(self):
        with torch.no_grad():
            losses = self.model(Job.batch(self)).square().mean(1)
        self.model.reshard()
        if self.due():
            rot(losses, 22)
        return Job.batch(self) * losses.mean() if self.step > 1 else Job.batch(self)


class MemoryGoesByWayOfDLPack(MemoryGoesByWayOfNumPy):
    def update(self):
        Job.update(self)
        self.memory = torch.from_dlpack(self.scores)


class EvaluationSteersARateInATensor(EvaluationSteersAScheduledRate):
    """A rate is kept in a tensor so that a compiled optimizer is not compiled again."""

    update = Job.update

    def build(self):
        built = Job.build(self)
        self.optimizer.param_groups[0]["lr"] = torch.tensor(0.01)
        return built


class EvaluationSteersTheScheduler(EvaluationSteersAScheduledRate):
    def batch(self):
        group = self.optimizer.param_groups[0]
        rate, data = group["lr"], super().batch()
        self.schedule.gamma, group["lr"] = group["lr"] / rate, rate
        return data
