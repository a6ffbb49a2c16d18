"""A replay undoes nothing that another thread, or a signal's handler, writes while it runs."""

import queue
import signal
import threading
from types import SimpleNamespace

import numpy as np
import pytest
import torch
from torch import nn
from torch.utils.checkpoint import checkpoint

from replayaudit.torch.replay.rerun import Gradient
from replayaudit.torch.screen.held import Held
from replayaudit.torch.state.training import State
from tests.support.ranks import on_ranks
from tests.torch.small_jobs import DDP, NOW, Outside, batch, mlp, override, run
from tests.torch.test_no_trace import keeps_its_bits

fetched = 0


class Trainer:
    def __init__(self):
        self.model, self.inner = nn.Linear(2, 2), SimpleNamespace(ahead=0)
        self.ahead = self.model.ahead = 0
        self.ready, self.buffer, self.rare = [], torch.zeros(1), []

    def gradient(self):
        return self.model, self.inner, fetched

    def fetch(self, *_):
        global fetched
        self.ahead = self.inner.ahead = self.model.ahead = self.new = fetched = 1
        self.ready.append(1)
        self.buffer.add_(1)

    def written(self):
        attributes = self.ahead, self.inner.ahead, self.model.ahead, vars(self).get("new")
        return [*attributes, fetched, len(self.ready), int(self.buffer)]


def sampled(model, function):
    """A step whose first run is over."""
    gradient = Gradient(State([model], [torch.optim.SGD(model.parameters())], {}), Held(), 1, True)
    gradient.add(function, ((), {}))
    gradient.end_micro_batch()
    gradient.close()
    gradient.look_for_obstacle()
    return gradient


def writes_during_a_replay(_, __, writer, marked):
    trainer, due = Trainer(), threading.Event()
    thread = threading.Thread(target=lambda: (due.wait(), trainer.fetch()))
    thread.start() if writer == "thread" else signal.signal(signal.SIGUSR1, trainer.fetch)
    gradient = sampled(
        trainer.model, trainer.gradient if marked == "method" else lambda: trainer.gradient()
    )
    with gradient.aside():
        gradient.rewind()
        (due.set(), thread.join()) if writer == "thread" else signal.raise_signal(signal.SIGUSR1)
        trainer.rare += [1] * (marked == "closure")  # as only another rank's batch might
        gradient.rewind()
    return trainer.written(), trainer.rare, gradient.left_a_trace


@pytest.mark.parametrize("marked", ["closure", "method"])
@pytest.mark.parametrize("writer", ["thread", "handler"])
def test_a_replay_undoes_its_own_writes_and_no_others(writer, marked):
    assert on_ranks(1, writes_during_a_replay, writer, marked) == [([1] * 7, [], False)]


class Fetcher(threading.Thread):
    def __init__(self):
        super().__init__()
        self.due, self.ahead = threading.Event(), 0

    def run(self):
        self.due.wait()
        self.ahead = 1


def holds_its_thread(*_):
    (fetcher := Fetcher()).start()
    with sampled(nn.Linear(2, 2), lambda: fetcher).aside():
        fetcher.due.set(), fetcher.join()
    return fetcher.ahead, fetcher.is_alive()


def test_a_replay_undoes_no_attribute_of_a_threads_own_object():
    assert on_ranks(1, holds_its_thread) == [(1, False)]


def draws_on_a_thread(_, __, shared):
    never = threading.Event()
    own, common = (
        (lambda: never.wait() and np.random.default_rng(0)),
        (lambda: never.wait() and np.random.rand()),
    )
    threading.Thread(target=common if shared else own, daemon=True).start()
    return "random generator" in sampled(nn.Linear(2, 2), lambda: None).obstacle


@pytest.mark.parametrize("shared", [True, False])
def test_a_thread_that_draws_from_a_global_generator_ends_reruns(shared):
    assert on_ranks(1, draws_on_a_thread, shared) == [shared]


def prefetches(me):
    """The read for step 2 ends in the sample of step 1."""
    job = SimpleNamespace(model=DDP(mlp()), ahead=batch(0, me.rank))
    due, optimizer = threading.Event(), torch.optim.SGD(job.model.parameters())

    def prefetch():
        due.wait()
        job.ahead = batch(1, me.rank)

    def gradient(rows):
        job.model(rows).square().mean().backward()
        if not me.audit or me.audit.replaying:
            due.set(), reader.join()

    (reader := threading.Thread(target=prefetch, daemon=True)).start()
    for _ in me.steps(job.model, optimizer, 2):
        me.gradient(gradient, job.ahead)
        optimizer.step()
        optimizer.zero_grad()


def test_a_job_trains_on_the_batch_that_was_fetched_during_a_sample(tmp_path):
    keeps_its_bits(tmp_path, prefetches, ranks=2)


def writes_under_a_recomputed_product(me):
    """On rank 1 a thread changes an operand just while the first run reads it, and puts it back."""
    model, mixer, orders = DDP(mlp()), torch.eye(32, 48), queue.SimpleQueue()
    done, reading = queue.SimpleQueue(), Outside(now=False)

    def write():
        while True:
            done.put(mixer.mul_(orders.get()))

    def before(_, right):
        due = (me.rank, NOW["step"], NOW["strikes"]) == (1, 5, 0)
        if due and right.data_ptr() == address:
            NOW["strikes"], reading["now"] = 1, True
            orders.put(2.0), done.get()

    def after(_):
        if reading["now"]:
            reading["now"] = False
            orders.put(0.5), done.get()

    def gradient(rows):
        mixed = checkpoint(lambda x: (x @ mixer).tanh(), model(rows), use_reentrant=False)
        mixed.square().mean().backward()

    address = mixer.data_ptr()
    threading.Thread(target=write, daemon=True).start()
    override("aten::mm", before, after)
    me.train(model, gradient)


def test_a_thread_that_writes_a_recomputed_products_operand_gets_no_chip_named(tmp_path):
    got = run(tmp_path, writes_under_a_recomputed_product)
    assert (got.strikes, got.named, got.suspects, max(got.states)) == (1, set(), {"h1"}, 4)
