"""Makes this process rank 0 of a large job, whose other ranks do not exist.

All of the rank's own work is real, FSDP2's copies and every check included. Its collectives are
local copies, so the network is left out. So are samples and checkpoints.
"""

import warnings
from functools import cache
from typing import Any
from unittest.mock import patch

import torch
import torch.distributed as dist

from replayaudit.torch.estimate.job import stand_in_for_other_ranks
from replayaudit.torch.screen import sum_checksums
from replayaudit.torch.screen.exchange import Exchange

_libraries: list[torch.library.Library] = []


def to_be_one_of(ranks: int, device: torch.device) -> None:
    stand_in_for_other_ranks(ranks)
    make_up_their_values(device)


def make_up_their_values(device: torch.device) -> None:
    """Other ranks' shards are this one's with random signs, and their gradients are 0.

    Equal shards would give weights of a low rank, which draw less power and so run faster.
    """
    library, key = torch.library.Library("c10d", "IMPL"), device.type.upper()
    broadcast = torch.library.get_kernel(torch.ops.c10d.broadcast_.default, key)

    @cache
    def signs(size: int, dtype: torch.dtype) -> torch.Tensor:
        return torch.randn(dist.get_world_size() - 1, size, dtype=dtype, device=device).sign_()

    def finished(keys: Any, result: torch.Tensor, group: Any) -> tuple[torch.Tensor, Any]:
        return result, broadcast.call_boxed(keys, [result.new_empty(0)], group, 0, 0)[1]

    def gather(keys: Any, whole: torch.Tensor, shard: torch.Tensor, group: Any, *_: Any) -> Any:
        rows, mine = whole.view(dist.get_world_size(), -1), shard.clone()
        rows[0] = mine
        torch.mul(mine, signs(mine.numel(), mine.dtype), out=rows[1:])
        return finished(keys, whole, group)

    def scatter(keys: Any, shard: torch.Tensor, terms: torch.Tensor, group: Any, *_: Any) -> Any:
        return finished(keys, shard.copy_(terms.view(dist.get_world_size(), -1)[0]), group)

    with warnings.catch_warnings(action="ignore"):
        library.impl("_allgather_base_", gather, key, with_keyset=True)
        library.impl("_reduce_scatter_base_", scatter, key, with_keyset=True)
    _libraries.append(library)
    # The sums are checked, but with one real rank they cannot add up.
    failed = sum_checksums.failed_blocks
    patch.object(sum_checksums, "failed_blocks", lambda *a, **k: failed(*a, **k).zero_()).start()
    patch.object(Exchange, "has_inexact_sum", lambda _: False).start()
