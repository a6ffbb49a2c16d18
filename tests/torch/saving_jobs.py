"""A small loop of three ranks whose storage a test can hold up, damage or fill."""

import threading

import pytest
import torch
from torch import nn

from replayaudit.torch import Audit
from replayaudit.torch.checkpoint import shards
from tests.support.ranks import on_ranks, start_rank
from tests.torch import small_jobs


class Gate:
    """Holds up every later call of a function, until it is opened."""

    def __init__(self, owner, name):
        self.reached, self.opened, real = threading.Event(), threading.Event(), getattr(owner, name)

        def held(*args):
            self.reached.set()
            self.opened.wait()
            return real(*args)

        setattr(owner, name, held)

    def open_once_awaited(self, audit):
        """Opens it only when the job's thread begins to wait for the save."""
        background = audit._stepper.writer.background
        join = background.join
        background.join = lambda: (self.opened.set(), join())


class Loop:
    """One of three ranks. By default it saves at steps 0, 4, 8 and so on, and at its last."""

    def __init__(self, rank, coordinator, root, address, ranks=3):
        start_rank(rank, coordinator, root, ranks, host="h{rank}." + root.name)
        torch.manual_seed(0)
        self.rank, self.folder = rank, root / "run"
        self.model = nn.parallel.DistributedDataParallel(small_jobs.mlp())
        self.optimizer = torch.optim.AdamW(self.model.parameters())
        self.options = {"run": root.name, "folder": self.folder, "service": address}

    def steps(self, count, **options):
        """Yields the number of steps that are done, before it trains the next."""
        options = {"checkpoint_every": 4} | self.options | options
        self.audit = Audit(self.model, self.optimizer, **options)
        gradient = self.audit.gradient(self.gradient)
        for done in self.audit.steps(count):
            small_jobs.NOW["step"] = done + 1
            yield done
            gradient(small_jobs.batch(done, self.rank))
            self.optimizer.step()
            self.optimizer.zero_grad()

    def gradient(self, rows):
        self.model(rows).square().mean().backward()

    def weights(self):
        return torch.cat([each.detach().flatten() for each in self.model.parameters()]).tolist()

    def await_save(self):
        """So that the next tally finds that it has ended."""
        self.audit._stepper.writer.background.join()

    def damage(self, name):
        """Has the storage cut rank 1's file of that checkpoint short."""

        def write(path, *more, real=shards.write):
            result = real(path, *more)
            if self.rank == 1 and path.parent.name == name:
                path.write_bytes(path.read_bytes()[:-1])
            return result

        shards.write = write


def _rank(rank, coordinator, root, address, story, *args):
    return story(Loop(rank, coordinator, root, address), *args)


@pytest.fixture
def play(tmp_path, service):
    """Runs a story on every rank. Returns their results, and each step's newest grade."""

    def run(story, *args, suffix=""):
        results = on_ranks(3, _rank, tmp_path, service.address, story, *args)
        service.catch_up(tmp_path / "spools")
        grades = sorted(service.grades(tmp_path.name + suffix).items())
        return results, {int(name.split("-")[3]): grade for name, grade in grades}

    return run


def good(*steps):
    return dict.fromkeys(steps, "screened")


def train_on(loop, count, options={}):  # noqa: B006
    """Returns the step that it resumed from, and the weights at the end."""
    return min(loop.steps(count, **options)), loop.weights()
