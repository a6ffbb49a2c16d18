"""On NCCL a group's calls run in turn, so the audit must put none behind a posted receive."""

from pathlib import Path

import pytest
import torch
import torch.distributed as dist

from tests.support import like_nccl
from tests.torch.small_jobs import DDP, Rank, mlp, run
from tests.torch.test_nccl_traits import strike_once


def keeps_a_receive_posted(me: Rank, store: Path, sums_there: bool = False) -> None:
    """Rank 0 posts each receive on the default group, a step before rank 1 sends."""
    like_nccl.replace_default_group(store, in_turn=True)
    model = DDP(mlp(), process_group=dist.new_group(backend="gloo"))
    handles = [dist.irecv(torch.empty(2), 1)] if me.rank == 0 else []

    def pass_on() -> None:
        if me.rank == 1:
            dist.send(torch.ones(2), 0)
        if me.rank == 0:
            handles.pop().wait()

    def gradient(rows: torch.Tensor) -> None:
        model(rows).square().mean().backward()
        pass_on()
        if sums_there:
            dist.all_reduce(torch.ones(2))
        if me.rank == 0:
            handles.append(dist.irecv(torch.empty(2), 1))

    me.train(model, gradient, count=4, reruns=False)
    pass_on()


@like_nccl.needed
def test_a_receive_that_stays_posted_across_a_tally_hangs_no_job(tmp_path: Path) -> None:
    got = run(tmp_path, keeps_a_receive_posted, tmp_path / "store")
    assert (got.error, got.recommended, got.listed_suspects) == ("", 4, set())


@like_nccl.needed
@pytest.mark.xfail(strict=True, raises=AssertionError, reason="known sums use the job's groups")
def test_a_receive_that_stays_posted_on_the_group_of_the_jobs_sums_hangs_no_job(
    tmp_path: Path,
) -> None:
    assert not run(tmp_path, keeps_a_receive_posted, tmp_path / "store", True).error


def sums_wrongly_on_the_default_group(me: Rank, store: Path) -> None:
    """Each rank gets its own part, so only the bound on the sum can show the error."""
    like_nccl.replace_default_group(store, strike=strike_once(me, "reduce_scatter", 22))
    model = DDP(mlp(), process_group=dist.new_group(backend="gloo"))

    def gradient(rows: torch.Tensor) -> None:
        dist.reduce_scatter_tensor(torch.empty(2), torch.ones(2 * me.size))
        model(rows).square().mean().backward()

    me.train(model, gradient, screen="light")


@like_nccl.needed
def test_the_bound_on_sums_still_holds_there(tmp_path: Path) -> None:
    got = run(tmp_path, sums_wrongly_on_the_default_group, tmp_path / "store")
    assert (got.strikes, got.named, list(got.states)) == (1, set(), [1, 2, 3])
    assert got.listed_suspects
