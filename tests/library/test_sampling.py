import pytest

from replayaudit import Chip
from replayaudit.group.roster import Roster, greeting
from replayaudit.replay.sampling import Sampling


@pytest.mark.parametrize("hosts", ["ab", "aabbcc", "abcabc", "aaabbc", "aaaabbbbccccdddd"])
def test_every_chip_audits_and_is_audited_across_hosts(hosts):
    chips = [Chip(host=host, serial=str(i)) for i, host in enumerate(hosts)]
    roster = Roster([greeting(chip, ("::1", 7), "") for chip in chips])
    assert list(roster.chips) == chips
    for draw in range(20):
        audited = [roster.audited_by(rank, draw) for rank in range(len(hosts))]
        assert sorted(audited) == list(range(len(hosts)))
        assert all(hosts[rank] != hosts[other] for rank, other in enumerate(audited))


@pytest.mark.parametrize("checkpoint_every", [1, 7, 50, 120])
def test_every_window_has_a_sample_before_its_checkpoint(checkpoint_every):
    sampling = Sampling(b"key", 4, 0, checkpoint_every)
    for start in range(0, 20 * checkpoint_every, checkpoint_every):
        for first in range(start, start + checkpoint_every, 50):
            window = range(first + 1, min(first + 50, start + checkpoint_every) + 1)
            assert sum(sampling.at(step) is not None for step in window) == 1


@pytest.mark.parametrize("key", [bytes([number]) for number in range(5)])
def test_any_199_verified_steps_have_one_sample(key):
    sampling = Sampling(key, 4, 0, 40)
    sampled = [sampling.at(step, verified=True) is not None for step in range(1, 1000)]
    assert {sum(sampled[first : first + 199]) for first in range(800)} == {1}


@pytest.mark.parametrize("verified", [False, True])
@pytest.mark.parametrize("share", [0.01, 0.05, 0.5, 1])
def test_the_stated_share_is_the_share_replayed(share, verified):
    sampling = Sampling(b"key", 4, share, 200)
    samples = [sample for step in range(1, 2001) if (sample := sampling.at(step, verified))]
    assert sum(len(sample.parts) for sample in samples) == share * 2000 * 4
    assert sampling.share == share
    assert {part for sample in samples for part in sample.parts} == {0, 1, 2, 3}
