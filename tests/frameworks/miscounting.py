"""A chip that always errs in a router's counts of tokens, and in nothing else."""

import torch
import torch.distributed as dist

from tests.torch.small_jobs import override


def miscount(rank):
    """Routers count without autograd. The sum that sends tokens to their experts stays right."""
    given = []

    def err(counts):
        is_count = given.pop() == (torch.bool, 2) and not torch.is_grad_enabled()
        if is_count and dist.get_rank() == rank:
            counts.numpy()[0] ^= 1

    override("aten::sum.dim_IntList", lambda x, *_: given.append((x.dtype, x.dim())), err)
