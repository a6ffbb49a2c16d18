"""A worker goes on with the next step while a tally is taken, and that changes no answer."""

import threading
from collections import defaultdict

import pytest

from replayaudit import PeerLostError
from replayaudit.evidence_pb2 import Claim
from replayaudit.standin import worker
from replayaudit.standin.exchange import Exchange
from replayaudit.standin.model import Model
from tests.exact.runs import Run, fault
from tests.exact.test_model import ODD, train


def far_ahead(config=ODD):
    """A model that has committed step 3, and has done all that it can of step 4."""
    model = train(config, 2)[0]
    model.update(3, model.gradient(3, 0).values)
    while model.work_ahead():
        pass
    model.commit()
    return model


def test_a_gradient_does_not_compute_again_what_was_done_ahead():
    model, written = far_ahead(), []
    model._chip.wrote = lambda name, *_: written.append(name)
    parts = model.gradient(4, 0).parts
    assert written.count("back_product0") == ODD.micro_batches - 1
    assert model.gradient(4, 0).parts == parts


@pytest.mark.parametrize("other", ["rank", "data", "a replay first"])
def test_work_that_was_done_ahead_is_not_used_for_another(other):
    model = far_ahead()
    if other == "data":
        model.data_order = "7"
    if other == "a replay first":
        model.replay_part(4, 1, 0)
    rank = int(other == "rank")
    assert model.gradient(4, rank).parts == model.gradient(4, rank).parts


@pytest.mark.parametrize("name", ["_inputs", "_errors", "_products", "_back_products"])
def test_an_activation_that_rots_at_the_tally_fails_the_next_gradient(name):
    model = far_ahead()
    getattr(model._network, name)[0].reshape(-1)[0] += 1
    assert model.gradient(4, 0).whole.checks == Claim.failed


class SlowTallies:
    """Holds each rank's part of a step's tally up, until it has done all that it can ahead."""

    def __init__(self, monkeypatch):
        #: For each such tally, whether the rank had begun the next step's micro-batch.
        self.were_ahead = []
        #: The ranks and steps at whose tally a rank is cut off, once.
        self.cuts = set()
        self._idle = defaultdict(threading.Event)
        work, add = Model.work_ahead, Exchange._sum_by_tree

        def working(model):
            if not (more := work(model)) and model._old:
                self._idle[model].set()
            return more

        def adding(group, phase, words):
            if (model := group._meanwhile.work.__self__)._old:
                assert self._idle[model].wait(600)
                self._idle[model].clear()
                self.were_ahead.append(bool(model._begun))
                if (place := (group.rank, model._last[0])) in self.cuts:
                    self.cuts.remove(place)
                    raise PeerLostError("it is cut off")
            return add(group, phase, words)

        monkeypatch.setattr(worker, "COARSE_TERMS", 0)
        monkeypatch.setattr(Model, "work_ahead", working)
        monkeypatch.setattr(Exchange, "_sum_by_tree", adding)


@pytest.fixture(scope="module")
def right(tmp_path_factory):
    return Run(tmp_path_factory.mktemp("unaudited"), audit="off").sha256


def test_a_job_that_works_ahead_has_the_unaudited_jobs_bits(tmp_path, monkeypatch, right):
    tallies = SlowTallies(monkeypatch)
    run = Run(tmp_path, replay_share=0.25)
    assert tallies.were_ahead == [True] * 8 * 8
    assert (run.sha256, run.case_files, run.grades[8]) == (right, [], "clean")


@pytest.mark.parametrize("step", [4, 5, 8], ids=["before a checkpoint", "after one", "the last"])
@pytest.mark.parametrize("output", ["weight_grad", "reduction_sum", "optimizer_state"])
def test_a_wrong_step_is_undone_and_named_though_the_others_have_worked_ahead(
    tmp_path, monkeypatch, right, output, step
):
    tallies = SlowTallies(monkeypatch)
    run = Run(tmp_path, fault(output, steps=[step]), on_named="repair")
    assert tallies.were_ahead.count(True) >= 8 * 7
    assert (run.convicted, run.sha256) == ({"h2w1"}, right)


@pytest.mark.parametrize("step", [4, 8], ids=["before a checkpoint", "the last"])
def test_a_rank_that_is_lost_at_a_tally_costs_no_answer(tmp_path, monkeypatch, right, step):
    (tallies := SlowTallies(monkeypatch)).cuts.add((5, step))
    run = Run(tmp_path)
    assert not tallies.cuts and (run.sha256, run.case_files) == (right, [])
    assert run.grades == dict.fromkeys([0, 4, 8], "clean")
