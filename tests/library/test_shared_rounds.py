"""Reductions that share a round must give what they would have given one by one."""

import contextlib
import random
import threading

import pytest

from replayaudit import PeerLostError
from replayaudit.group.shared_rounds import check, going_ahead, let_others_follow, tell
from tests.library.test_tree import DEADLINE_S, SIZE, channels, on_all  # noqa: F401


def refuse(objection):
    if objection:
        raise ValueError(objection.decode())


def follow(channel, program, objectors, scope):
    """Returns the results that a rank has seen and its error, and the rounds that it took."""
    rank, seen, before = channel.rank, {}, channel.rounds
    try:
        with scope(channel):
            for place, call in enumerate(program):
                mine = b"%d.%d " % (place, rank)
                if call == "check":
                    check(channel, mine * ((place, rank) in objectors), refuse)
                elif call == "tell":
                    seen[place] = tell(channel, None if rank else mine)
                elif call == "later":
                    channel.shared.later(
                        mine, b"".join, lambda all_, at=place: seen.update({at: all_})
                    )
                elif call == "now":
                    seen[place] = channel.all_reduce(mine)
                else:
                    let_others_follow(channel)
        channel.shared.settle()
    except ValueError as error:
        seen = str(error)
    return seen, channel.rounds - before


@pytest.mark.parametrize("seed", range(40))
def test_any_calls_end_as_they_would_one_by_one(channels, seed):  # noqa: F811
    chance = random.Random(seed)
    program = chance.choices(["check", "tell", "later", "now", "follow"], [4, 4, 2, 1, 1], k=12)
    objectors = {(chance.randrange(12), chance.choice([0, 3, 4, 20])) for _ in range(seed % 5)}
    plain = on_all(channels, lambda c: follow(c, program, objectors, contextlib.nullcontext))
    ahead = on_all(channels, lambda c: follow(c, program, objectors, going_ahead))
    assert [seen for seen, _ in ahead] == [plain[0][0]] * SIZE
    assert on_all(channels, lambda c: c.all_reduce(b"x")) == [b"x" * SIZE] * SIZE


def test_refusals_and_rank_0s_findings_take_two_rounds_however_many(channels):  # noqa: F811
    program = ["check", "tell", "later"] * 10 + ["now"]
    assert {n for _, n in on_all(channels, lambda c: follow(c, program, (), going_ahead))} == {2}


def test_a_rank_that_objects_goes_no_further_and_none_can_swallow_its_error(channels):  # noqa: F811
    went_on = []

    def start(channel):
        with pytest.raises(ValueError, match=r"^no$"), going_ahead(channel):
            check(channel, b"no" * (channel.rank == 4), refuse)
            went_on.append(channel.rank)
            with contextlib.suppress(ValueError):
                channel.barrier()

    on_all(channels, start)
    assert sorted(went_on) == [rank for rank in range(SIZE) if rank != 4]


def test_an_earlier_refusal_goes_before_a_ranks_own_error(channels):  # noqa: F811
    def start(channel):
        with pytest.raises(ValueError, match=r"^no$"), going_ahead(channel):
            check(channel, b"no" * (channel.rank == 4), refuse)
            raise KeyError("which the refusal would have prevented")

    on_all(channels, start)


def test_all_ranks_can_work_at_once_on_what_rank_0_has_told(channels):  # noqa: F811
    all_at_work = threading.Barrier(SIZE)

    def start(channel):
        with going_ahead(channel):
            tell(channel, None if channel.rank else b"path")
            let_others_follow(channel)
            all_at_work.wait(DEADLINE_S / 3)

    on_all(channels, start)


def test_ranks_that_make_other_calls_all_fail(channels):  # noqa: F811
    def start(channel):
        with pytest.raises(PeerLostError), going_ahead(channel):
            check(channel, b"", refuse)
            check(channel, b"", refuse) if channel.rank == 4 else tell(channel, b"x")

    on_all(channels, start)


def test_ranks_can_wait_for_each_other_as_they_clean_up_after_a_refusal(channels):  # noqa: F811
    def start(channel):
        heard = []
        refused = pytest.raises(ValueError, match=r"^no$")
        with refused, going_ahead(channel), contextlib.ExitStack() as clean_up:
            clean_up.callback(lambda: heard.append(channel.all_reduce(b"x")))
            check(channel, b"no" * (channel.rank == 4), refuse)
            channel.barrier()
        return heard

    assert on_all(channels, start) == [[b"x" * SIZE]] * SIZE
