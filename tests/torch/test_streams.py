"""A GPU runs its streams at once. With DDP a sum leaves on one, and arrives on another."""

from collections import defaultdict

import torch
from torch.overrides import TorchFunctionMode

from replayaudit.torch import internals
from replayaudit.torch.check.sums import Sums
from tests.support.ranks import on_ranks, start_rank


class Streams(TorchFunctionMode):
    """Notes which of them add to each storage."""

    def __init__(self):
        super().__init__()
        self.current, self.writers = 0, defaultdict(set)

    def __torch_function__(self, func, _types, args=(), kwargs=None):
        if func in (torch.Tensor.add_, torch.Tensor.sub_):
            self.writers[args[0].untyped_storage()].add(self.current)
        return func(*args, **(kwargs or {}))


def summed(rank, coordinator, root):
    start_rank(rank, coordinator, root, 1)
    streams, sums, terms = Streams(), Sums(torch.device("cpu")), torch.ones(4096)
    internals.raw_stream = lambda _device: streams.current
    group, found = torch.distributed.group.WORLD.group_name, []
    for result in terms, terms + 1:
        with streams:
            streams.current = 1
            sums.sent(group, 1, [terms], 1, sign=1)
            streams.current = 2
            sums.received(group, [result], 1, None)
        found.append((bool(sums.wrong()), sums.wrong_in_own_groups()))
    return found, list(streams.writers.values())


def test_no_two_streams_add_to_the_same_buckets(tmp_path):
    [(found, writers)] = on_ranks(1, summed, tmp_path)
    assert found == [(False, False), (True, True)] and writers == [{1}, {2}]
