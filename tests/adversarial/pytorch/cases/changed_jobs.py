"""The data or the code changes between training and `verify`. No chip is faulty."""

import torch
from torch import nn

from .job import Batch, Job, Loader, innocents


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


class TruncationChangedBeforeProof(DataChangedInTensor):
    """The script now keeps the end of a long sample, not its start. One sample is long."""

    def batch(self):
        rows = Job.batch(self)
        return torch.cat([rows, -rows / 2]) if (self.rank, self.step) == (2, 5) else rows

    def gradient(self, batch):
        super().gradient(batch[-8:] if self.host[0] == "v" else batch[:8])


class TableInExtraChangedBeforeProof(TableChangedBeforeProof):
    """The table belongs to an object in `extra`, whose `state_dict` leaves it out."""

    def build(self):
        built = super().build()
        self.options = {"extra": {"loader": Loader(self.table)}}
        return built


class TableInModuleChangedBeforeProof(TableChangedBeforeProof):
    """The table is registered as the documents say, so the change is seen at step 0."""

    def build(self):
        built = super().build()
        teacher = nn.Module()
        teacher.register_buffer("table", self.table)
        self.options = {"extra": {"teacher": teacher}}
        return built

    def check(self, run):
        run.train()
        if "extra.teacher.table" not in run.verify("attempt-1-step-6")[0]:
            yield "the proof took the table at step 0 as given"
        if run.verify("attempt-1-step-6", "w")[0] != "proved":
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


class OperandChangedBeforeProof(DataChangedInTensor):
    """A rare branch of the script now subtracts the other way round."""

    batch = Job.batch

    def gradient(self, batch):
        first, second = batch, batch.tanh()
        if (self.host, self.step) == ("v2", 5):
            first, second = second, first
        super().gradient(first - second)
