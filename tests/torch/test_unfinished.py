"""A message is checked when the job waits for it, however many steps later, or it is refused."""

import pytest
import torch
import torch.distributed as dist

from replayaudit.torch.replay.unfinished import MAX_LATE_STEPS
from tests.torch.small_jobs import DDP, NOW, flip, mlp, override, run


def awaited_later(me, kind, steps, spoilt=0, count=6):
    """Each update begins a message, and uses the one that began so many `steps` before.

    Rank 1 damages that of the step `spoilt`.
    """

    def spoil(tensors, *_):
        if (me.rank, NOW["step"], tensors[0].shape) == (1, spoilt, (9,)):
            flip(tensors[0])

    def begin():
        mine = torch.full([9], 1.0 + NOW["step"] / 8)
        if kind == "broadcast":
            return mine, dist.broadcast(mine, 1, group, async_op=True)
        handle = dist.irecv(got := torch.zeros(9), (me.rank - 1) % 3, group)
        dist.send(mine, (me.rank + 1) % 3, group)
        return got, handle

    override("c10d::broadcast_", spoil)
    override("c10d::send", spoil)
    model, group, begun = DDP(mlp()), dist.new_group(), []
    optimizer = torch.optim.SGD(model.parameters(), 0.01)
    for rows in me.steps(model, optimizer, count, checkpoint_every=1):
        me.gradient(lambda rows: model(rows).square().mean().backward(), rows)
        if len(begun) == steps:
            scale, handle = begun.pop(0)
            handle.wait()
            model.module[0].bias.grad *= scale.mean()
        begun.append(begin())
        optimizer.step()
        optimizer.zero_grad()
    for _, handle in begun:
        handle.wait()


@pytest.mark.parametrize(("kind", "steps"), [("broadcast", 3), ("receive", 1), ("receive", 2)])
def test_the_step_that_waits_for_a_damaged_message_is_not_committed(tmp_path, kind, steps):
    got = run(tmp_path, awaited_later, kind, steps, 2)
    assert (got.strikes, got.named, got.recommended) == (1, set(), 1 + steps)
    assert got.suspects == ({"h1", "h2"} if kind == "receive" else {"h0", "h1", "h2"})


def test_damage_to_the_first_late_message_of_its_kind_accuses_nobody(tmp_path):
    """Its send may have been outside the audit's watch."""
    got = run(tmp_path, late_receive_on_one_rank)
    assert got.error.startswith("SetupError") and "no audited step had sent" in got.error
    assert (got.strikes, got.recommended, got.listed_suspects) == (1, 0, set())


def late_receive_on_one_rank(me):
    def gradient(rows):
        model(rows).square().mean().backward()
        if me.rank == 1:
            dist.send(torch.ones(7), 0)
        return dist.irecv(torch.zeros(7), 1) if me.rank == 0 else None

    override("c10d::send", lambda tensors, *_: tensors[0].shape == (7,) and flip(tensors[0]))
    model = DDP(mlp())
    optimizer = torch.optim.SGD(model.parameters(), 0.01)
    for rows in me.steps(model, optimizer, 4, checkpoint_every=1, reruns=False):
        if handle := me.gradient(gradient, rows):
            handle.wait()
        optimizer.step()
        optimizer.zero_grad()


@pytest.mark.parametrize(("kind", "steps"), [("receive", MAX_LATE_STEPS), ("broadcast", 99)])
def test_a_late_wait_stops_no_healthy_job(tmp_path, kind, steps):
    got = run(tmp_path, awaited_later, kind, steps, 0, MAX_LATE_STEPS + 4)
    assert (got.error, got.recommended, got.listed_suspects) == ("", MAX_LATE_STEPS + 4, set())


def test_a_damaged_collective_that_nobody_waits_for_is_found_at_the_bound(tmp_path):
    got = run(tmp_path, awaited_later, "broadcast", 99, 1, MAX_LATE_STEPS + 4)
    assert (got.strikes, got.suspects) == (1, {"h0", "h1", "h2"})


def test_a_receive_that_stays_unfinished_beyond_the_bound_is_refused(tmp_path):
    got = run(tmp_path, awaited_later, "receive", 99, 0, MAX_LATE_STEPS + 4)
    assert got.error.startswith("SetupError") and "Wait for it sooner" in got.error
    assert (got.recommended, got.listed_suspects) == (MAX_LATE_STEPS, set())
