"""Knows on which of a GPU's streams the checks have work, so that a tally waits only for those.

It must not wait for the whole device. A receive of NCCL's is a kernel that runs until its send, and
if the job has posted it ahead, the sender is waiting in the same tally.
"""

import torch

from replayaudit.torch import internals

_used: dict[int, torch.cuda.Stream] = {}


def in_use(device: torch.device) -> int:
    """The stream that work now goes to, or 0. Call it for any work whose result a tally reads."""
    stream = internals.raw_stream(device)
    if stream not in _used and device.type == "cuda":
        _used[stream] = torch.cuda.current_stream(device)
    return stream


def join(device: torch.device) -> None:
    """Puts the current stream behind all such work. The host does not wait."""
    if device.type == "cuda":
        current = torch.cuda.current_stream(device)
        while _used:
            if (other := _used.popitem()[1]) != current:
                current.wait_stream(other)
        in_use(device)
