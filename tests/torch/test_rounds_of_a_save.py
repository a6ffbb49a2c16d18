"""At 4,096 ranks a round takes 0.1 to 0.3 s, and a crash before a save's report loses that save."""

from types import SimpleNamespace

import pytest

from replayaudit.group import background, patterns
from replayaudit.record.spool import Spool
from tests.support.ranks import on_ranks
from tests.torch.saving_jobs import Loop


def count_rounds(rank, coordinator, root, address):
    """Gives those of each save and the step after it, and those from a save to its report."""
    loop, waited, reported = Loop(rank, coordinator, root, address, ranks=4), {}, []

    def report(spool, mine, *more, real=Spool.report, **options):
        if background.is_current() and mine.HasField("checkpoint"):
            reported.append(lane.rounds - began)
        real(spool, mine, *more, **options)

    def save(step):
        nonlocal began, last
        loop.await_save()
        began, before = lane.rounds, channel.rounds
        real_save(step)
        waited[step] = channel.rounds - before, before - last
        last = channel.rounds
        loop.await_save()  # The next step then also waits for its note of the batches.

    Spool.report, began, last = report, 0, 0
    for done in loop.steps(14):
        if done == 0:
            channel, lane = (
                loop.audit._world.side_channel,
                loop.audit._stepper.writer.background._lane,
            )
            real_save, loop.audit._checkpoint_if_due = loop.audit._checkpoint_if_due, save
            loop.audit._stepper._parts.gradients._is_drawn = lambda step: step == 1
    return [(waited[n][0], waited[n + 1][1]) for n in (4, 8, 12)], reported


def test_training_waits_for_two_rounds_of_a_save_and_its_report_for_five(tmp_path, service):
    first = on_ranks(4, count_rounds, tmp_path, service.address)[0]
    assert first == ([(2, 2)] * 3, [5, 5, 5])


@pytest.mark.parametrize(("size", "block"), [(1, 64), (200, 64), (7, 2), (31, 10)])
def test_a_block_reaches_its_first_rank_in_order_and_by_few_fetches(size, block):
    posts, got, fetches = {}, {}, []
    for rank in reversed(range(size)):
        channel = SimpleNamespace(rank=rank, size=size, rounds=0, hang_up=list)
        channel.post = lambda _, value, rank=rank: posts.update({rank: value})
        channel.fetch = lambda other, _, rank=rank: (fetches.append(rank), posts.pop(other))[1]
        got[rank] = patterns.from_block(channel, bytes([rank]), block)
    firsts = {rank: bytes(range(rank, min(rank + block, size))) for rank in range(0, size, block)}
    assert {rank: each for rank, each in got.items() if each} == firsts
    assert not posts and max(map(fetches.count, range(size))) <= 14
