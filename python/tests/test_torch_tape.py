"""A tape gives the same bits when it is played, and prints see what plain sums miss."""

import json

import pytest
import torch
from torch import nn

from replayaudit.torch.exchange import _fold
from replayaudit.torch.prints import _on_device
from replayaudit.torch.tape import Tape, play
from replayaudit.torch.watch import Watch


@pytest.fixture(autouse=True)
def deterministic():
    """As the preflight demands. Otherwise `torch.empty` gives whatever was in memory."""
    before = torch.are_deterministic_algorithms_enabled()
    torch.use_deterministic_algorithms(True)
    yield
    torch.use_deterministic_algorithms(before)


def record(work, **limits):
    tape = Tape(True, limits.get("max_bytes", 1 << 30), limits.get("operators"))
    with Watch(tape, None):
        work()
    return tape, play(json.loads(json.dumps(tape.program)), tape.leaves.__getitem__)


def aliases():
    data = torch.arange(1 << 16, dtype=torch.float32)

    def work():
        window = data[100:164].view(8, 8)
        window.t()[::2].mul_(torch.rand(4, 8, generator=torch.Generator().manual_seed(1)))
        torch.add(window, float("-inf"), out=torch.empty(0))
        window[1].copy_(data[:8] + torch.tensor([3.0]))
        return window.sum()

    return work


def training():
    model = nn.Sequential(nn.Conv1d(2, 4, 3), nn.BatchNorm1d(4), nn.Dropout(), nn.LayerNorm(6))
    optimizer, batch = torch.optim.AdamW(model.parameters(), foreach=True), torch.randn(3, 2, 8)

    def work():
        with torch.autocast("cpu", torch.bfloat16):
            model(batch).square().mean().backward()
        optimizer.step()

    return work


@pytest.mark.parametrize("make", [aliases, training])
@pytest.mark.parametrize("limits", [{}, {"operators": range(4, 20)}, {"max_bytes": 300}])
def test_it_plays_as_it_was_recorded(make, limits):
    tape, prints = record(make(), **limits)
    assert tape.results
    assert (prints, tape.whole) == (tape.prints, not limits)


def test_it_keeps_only_the_bytes_that_were_read_and_those_once():
    data, same = torch.ones(1 << 16), torch.ones(64)
    tape, _ = record(lambda: data[:64] + same)
    assert [len(leaf) for leaf in tape.leaves] == [256]


def test_playing_leaves_the_random_state_alone():
    tape, _ = record(lambda: torch.rand(5))
    torch.rand(1)
    before = torch.get_rng_state()
    play(tape.program, tape.leaves.__getitem__)
    assert torch.equal(before, torch.get_rng_state())


@pytest.mark.parametrize("shape", [(1, 5), (3, 4096), (40, 4100), (2, 70 * 4096 + 9)])
def test_a_fold_counts_each_element_once_in_its_bucket(shape):
    pieces = torch.randint(-9, 9, shape).bfloat16()
    padded = nn.functional.pad(pieces.double(), (0, -shape[1] % 4096)).view(-1, 4096)
    assert _fold(pieces).tolist() == [
        padded.sum(0).tolist(),
        padded.abs().sum(0).tolist(),
    ]


def test_the_print_for_gpus_sees_flips_swaps_and_pairs():
    words = torch.randint(-(2**31), 2**31, (3 * 4096 + 5,), dtype=torch.int32)
    seen = [int(_on_device(words))]
    for first, second in (0, 1), (7, 4096 + 7), (5, 3 * 4096 + 4):
        swapped, flipped = words.clone(), words.clone()
        swapped[[first, second]] = words[[second, first]]
        flipped[[first, second]] ^= -(2**31)
        seen += [int(_on_device(swapped)), int(_on_device(flipped))]
    assert len(set(seen)) == len(seen)
