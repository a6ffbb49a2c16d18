"""While an object store fails, a job loses time and checkpoints, but gives no wrong answer."""

import itertools

import pytest
import torch.distributed as dist

from replayaudit.job import PeerLostError
from replayaudit.torch import SetupError, StoppedError
from tests.torch import small_jobs, test_checkpoints_on_a_store
from tests.torch.saving_jobs import good, train_on

play = test_checkpoints_on_a_store.play


@pytest.fixture
def is_down(store, tmp_path_factory):
    """The store fails while this file is there. It never gives access beyond the run's folder."""
    sign = tmp_path_factory.mktemp("signs") / "down"

    def trouble(request):
        is_foreign = request.key and not request.key.startswith(store.url.key)
        return 503 if sign.exists() else 403 if is_foreign else None

    store.limit_tries(1)
    store.trouble = trouble
    return sign


def switch(loop, is_down, down):
    loop.await_save()
    dist.barrier()
    if loop.rank == 0:
        (is_down.touch if down else is_down.unlink)()
    dist.barrier()


def train_through_an_outage(loop, is_down):
    for done in loop.steps(17, replay_share=1.0, checkpoint_keep=1):
        loop.await_save()
        if done in (6, 14):
            switch(loop, is_down, down=done == 6)
    return loop.weights()


def start(loop):
    """The step and the weights that it goes on from, or why it does not."""
    try:
        small_jobs.NOW["unfinished loop"] = steps = loop.steps(99)
        return next(steps), loop.weights()
    except (SetupError, PeerLostError, OSError) as error:
        return str(error)


def test_an_outage_costs_only_the_checkpoints_that_are_due_in_it(store, is_down, play):
    """Each failed save is tried again at the next step."""
    weights, grades = play(train_through_an_outage, is_down)
    assert grades == good(0, 4, 16, 17) | dict.fromkeys((8, 9, 12, 13), "tainted")
    assert play(start)[0] == (17, weights)


def fault_in_an_outage(loop, is_down):
    def strike(result):
        if small_jobs.NOW["step"] == 7 and loop.rank == 1:
            small_jobs.flip(result, 22)

    small_jobs.override("aten::mm", after=strike)
    with pytest.raises(StoppedError) as stop:
        for done in loop.steps(8):
            if done == 6:
                switch(loop, is_down, down=True)
    return stop.value.convicted


def test_a_chip_is_named_in_an_outage_and_no_restart_trusts_its_steps(
    store, is_down, service, play
):
    convicted, grades = play(fault_in_an_outage, is_down)
    assert [chip for chip, _ in service.named("run")] == convicted and convicted[0][:2] == "h1"
    assert grades == good(0, 4) | {6: "tainted"}
    assert "the store failed" in play(start)[0]
    is_down.unlink()
    assert "DOUBTFUL" in play(start)[0]


@pytest.mark.slow
@pytest.mark.parametrize("third", range(3))
def test_whichever_request_fails_a_restart_has_the_right_step_or_is_refused(store, play, third):
    store.limit_tries(1)
    (_, weights), _ = play(train_on, 6)
    for failing in itertools.count(third, 3):
        numbers = itertools.count()
        store.trouble = lambda _, n=numbers, k=failing: 503 if next(n) == k else None
        outcome, _ = play(start)
        if next(numbers) <= failing:
            break
        assert isinstance(outcome, str) or outcome == (6, weights), failing
    assert outcome == (6, weights)
