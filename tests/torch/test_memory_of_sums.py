"""How long the checks keep a collective's buffers, and what a sample's twins copy."""

from itertools import product

import pytest
import torch
import torch.distributed as dist
from torch.multiprocessing.reductions import StorageWeakRef

from tests.torch.small_jobs import DDP, NOW, flip, mlp, override, run
from tests.torch.test_log_passes import sharded_job

SCATTER = "c10d::_reduce_scatter_base_"
#: The length of a layer's weights and bias.
LAYER = 33 * 32


def scattering(me):
    def gradient(rows):
        dist.reduce_scatter_tensor(part := torch.zeros(4), torch.ones(4 * me.size))
        buffer = StorageWeakRef(part.untyped_storage())
        del part
        assert buffer.expired()
        model(rows).sum().backward()

    me.train(model := DDP(mlp()), gradient, count=3, replay_log=False)


def test_the_result_of_a_blocking_collective_is_freed_as_the_job_drops_it(tmp_path):
    assert run(tmp_path, scattering, ranks=2).error == ""


def noting_terms(me):
    seen = []

    def note(_, terms, *__):
        if terms.numel() == LAYER and NOW["step"] == 1:
            seen.append((me.audit.replaying, terms.data_ptr(), terms.clone()))

    override(SCATTER, note)
    sharded_job(me, lambda: None)
    assert [each[0] for each in seen] == [False] * 6 + [True] * 3 + [False]  # and a known sum
    for (_, address, terms), (_, same, negated) in zip(seen[:6:2], seen[1:6:2], strict=True):
        assert address == same and torch.equal(terms, -negated)


def test_fsdps_twin_copies_no_terms_and_a_replays_unused_sum_has_none(tmp_path):
    assert run(tmp_path, noting_terms, ranks=2).error == ""


def wrong_lowest_bit(me, which):
    """Rank 1 gets one of the first two reduce-scatters wrong, which are a sum and its twin."""
    numbers, spoilt = iter(range(1000)), []

    def spoil(_, terms, *__):
        spoilt[:] = [terms] if (next(numbers), me.rank) == (which, 1) else []
        flip_all()

    def flip_all(*_):
        for terms, place in product(spoilt, range(32)):
            flip(terms, 0, place)

    override(SCATTER, spoil, flip_all)  # Gloo has copied the terms by then, and they are put right.
    sharded_job(me, lambda: None)


@pytest.mark.parametrize("which", [0, 1], ids=["sum", "twin"])
def test_a_sample_sees_the_lowest_bit_of_fsdps_sum_or_its_twin(tmp_path, which):
    got = run(tmp_path, wrong_lowest_bit, which, ranks=2)
    assert got.strikes == 64
    right = run(tmp_path, wrong_lowest_bit, -1, ranks=2, audited=False)
    assert got.states == right.states
    assert (tmp_path / "run" / "attempt-2-step-2").exists(), "the step must have been redone"
