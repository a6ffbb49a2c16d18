"""The host time that the audit adds to one rank's collectives, as their group grows.

The group is a fake one, and the tensors are on the pretend accelerator of `replayaudit estimate`.
A layer is what FSDP2 does for one: two all-gathers in bfloat16, and a reduce-scatter in float32.
"""

import time
from statistics import median

import torch
import torch.distributed as dist
from torch.testing._internal.distributed.fake_pg import FakeStore

from replayaudit.torch.capture.overrides import Overrides
from replayaudit.torch.estimate.device import Device, Rates
from replayaudit.torch.screen.levels import LEVELS
from replayaudit.torch.screen.recomputation import Recomputation
from replayaudit.torch.screen.recorder import Recorder
from replayaudit.torch.screen.sums import Lessons

LAYERS, WEIGHTS, ROUNDS, SIZES = 16, 1 << 29, 30, (8, 4096, 131_072)
META = torch.device("meta")


def layer_s(device, group):
    whole, shard = (torch.empty(n, device=META) for n in (WEIGHTS, WEIGHTS // group.size()))
    narrow = whole.bfloat16(), shard.bfloat16()
    start_s = time.thread_time() - device.counts["own_s"]
    for _ in range(LAYERS):
        dist.all_gather_into_tensor(*narrow, group=group)
        dist.all_gather_into_tensor(*narrow, group=group)
        dist.reduce_scatter_tensor(shard, whole, dist.ReduceOp.AVG, group)
    return (time.thread_time() - device.counts["own_s"] - start_s) / LAYERS


def added_s(device, overrides, level, group, peers, lessons):
    recorder = Recorder(level, META, Recomputation(), peers)
    exchange = recorder.exchange
    exchange.sums_twice, exchange.always_twins = level.sums_twice, level.everything
    exchange.sums.lessons = lessons
    overrides.listen(recorder.on_call)
    audited_s = layer_s(device, group)
    overrides.listen(None)
    lessons.tried |= exchange.sums.untried()
    return audited_s - layer_s(device, group)


def main():
    dist.init_process_group("cpu:fake,meta:fake", rank=0, world_size=max(SIZES), store=FakeStore())
    device, overrides = Device(Rates()), Overrides(META)
    jobs = [(dist.new_group(list(range(n))), set(range(n)), Lessons()) for n in SIZES]
    for name, level in LEVELS.items():
        rounds = [[added_s(device, overrides, level, *job) for job in jobs] for _ in range(ROUNDS)]
        times = [sorted(each) for each in zip(*rounds[2:], strict=True)]
        for size, each in zip(SIZES, times, strict=True):
            print(
                f"{name}, {size} ranks: at best {each[0] * 1e6:.0f} µs a layer "
                f"({each[0] / times[0][0] - 1:+.0%}), and {median(each) * 1e6:.0f} as a median"
            )


if __name__ == "__main__":
    main()
