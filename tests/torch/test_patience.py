"""The limit after which the other tests call a job hung."""

import itertools
import time
from types import SimpleNamespace

import pytest

from tests.support import patience, ranks


@pytest.mark.parametrize(
    ("starved_shares", "wall_s"),
    [([], 180), ([0, 0, 0], 180), ([0, 0.75, 0], 720), ([0.5, 0.5, 0.5], 360), ([63 / 64], 1800)],
)
def test_patience_leaves_out_only_the_longest_wait_for_a_core(monkeypatch, starved_shares, wall_s):
    now_s = 1000
    monkeypatch.setattr(patience, "time", SimpleNamespace(monotonic=lambda: now_s))
    monkeypatch.setattr(
        patience.Patience, "_waits", lambda _: dict(enumerate(now_s * s for s in starved_shares))
    )
    limit = patience.Patience(180, [])
    while limit.lasts():
        now_s += 1
    assert now_s == 1000 + wall_s


def never_ends(rank, _coordinator, pause_s):
    for _ in itertools.count() if rank else ():
        time.sleep(pause_s)


@pytest.mark.parametrize("pause_s", [0, 3600])
def test_a_rank_that_spins_or_sleeps_is_called_hung(monkeypatch, pause_s):
    monkeypatch.setattr(ranks, "PATIENCE_S", 0.1)
    with pytest.raises(AssertionError, match="the job hangs"):
        ranks.on_ranks(2, never_ends, pause_s)
