"""The audit's own process group."""

import time

import numpy as np
import pytest
import torch.distributed as dist

from replayaudit.job import PeerLostError
from replayaudit.torch.group import GlooGroup
from tests.support.ranks import on_ranks, start_rank

DEADLINE_S = 60


def close_or_wait(rank, coordinator, root):
    """Returns how long the rank waited in a tally that rank 0 has left."""
    start_rank(rank, coordinator, root)
    group = GlooGroup(DEADLINE_S)
    dist.barrier()
    began, _still_referred_to = time.monotonic(), group.raw
    if rank == 0:
        group.close()
    else:
        with pytest.raises(PeerLostError):
            group.tally(0, np.zeros(2, np.int64))
    waited_s = time.monotonic() - began
    dist.barrier()
    return waited_s


def test_a_rank_that_closes_the_group_frees_the_others_though_it_is_still_referred_to(tmp_path):
    assert max(on_ranks(3, close_or_wait, tmp_path)) < DEADLINE_S / 2
