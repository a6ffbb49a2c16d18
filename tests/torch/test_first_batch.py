"""A restart's generators, if its script draws before the framework's step begins."""

import random
from functools import partial
from types import SimpleNamespace

import numpy as np
import pytest
import torch

from replayaudit.torch.restart.generators import Generators
from replayaudit.torch.state.training import State


def draws(_done):
    while True:
        yield torch.randint(1000, (3,)).tolist()


def draws_and_drops_what_is_done(done):
    yield from (each for index, each in enumerate(draws(0)) if index >= done)


def drops_them_in_one_call(done):
    torch.randint(1000, (done, 3))
    yield from draws(done)


def sets_its_generator(done):
    torch.randint(1000, (done, 3), generator=(own := torch.Generator().manual_seed(0)))
    torch.set_rng_state(own.get_state())
    yield from draws(done)


def shuffles_from_its_seed(done):
    yield from torch.randperm(100)[done:].tolist()


def drops_draws_of_numpy(done):
    np.random.random(done)
    yield from iter(np.random.random, None)


def train(folder, script, done=0, dropout=0, evaluates=False, killed=False):
    """Gives the batches and masks of steps up to 6. It saves after step 3."""
    (folder / "trails/saved").mkdir(parents=True, exist_ok=True)
    channel = SimpleNamespace(all_reduce=lambda mine, *_: mine)
    world = SimpleNamespace(rank=0, group=SimpleNamespace(size=1), side_channel=channel)
    world.folder = SimpleNamespace(path=folder)
    state = SimpleNamespace(device=torch.device("cpu"), tracker=None)
    state.rng_state = partial(State.rng_state, state)
    state.set_rng_state = partial(State.set_rng_state, state)
    for seed in torch.manual_seed, np.random.seed, random.seed:
        seed(0)
    generators, seen = Generators(world, state), []
    if done:
        generators.load("saved", folder, {}, {})
    for step, batch in zip(range(done + 1, 7), script(done), strict=False):
        generators.begin_step()
        seen.append((batch, torch.rand(dropout).tolist()))
        generators.first_batch.end_step()
        if step == 3:
            generators.save("saved")
            if killed:
                break
            torch.rand(5 * evaluates)
    return seen


@pytest.mark.parametrize("killed", [False, True])
@pytest.mark.parametrize(
    ("script", "dropout"),
    [
        (draws, 0),
        (draws, 7),
        (draws_and_drops_what_is_done, 0),
        (drops_them_in_one_call, 0),
        (sets_its_generator, 0),
        (shuffles_from_its_seed, 7),
        (drops_draws_of_numpy, 7),
    ],
)
def test_a_restart_draws_what_the_unbroken_job_did(tmp_path, script, dropout, killed):
    unbroken = train(tmp_path / "unbroken", script, dropout=dropout)
    train(tmp_path, script, dropout=dropout, killed=killed)
    assert train(tmp_path, script, 3, dropout) == unbroken[3:]


def test_a_restart_passes_over_the_draws_of_an_evaluation_after_the_save(tmp_path):
    unbroken = train(tmp_path, draws, evaluates=True)
    assert train(tmp_path, draws, 3) == unbroken[3:]
