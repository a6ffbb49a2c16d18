"""Every way of splitting the drill's model trains the same model."""

import pytest
import torch
from torch.autograd.graph import saved_tensors_hooks
from torch.distributed.tensor import DTensor

from replayaudit.standin import gloo
from replayaudit.standin.config import Config
from replayaudit.standin.llama_job import LlamaJob
from tests.support.ranks import on_ranks

RANKS = 4


def gradient_norms(rank, coordinator, cases):
    torch.set_num_threads(1)
    gloo.connect(coordinator, rank, RANKS)
    norms = []
    for keys in cases:
        job = LlamaJob(Config(workload="llama", hosts=RANKS, layers=1, **keys))
        job.gradient(*job.batches(1))
        gradients = [weight.grad for weight in job.model.parameters()]
        whole = [each.full_tensor() if isinstance(each, DTensor) else each for each in gradients]
        norms.append(sorted(each.norm().item() for each in whole))
    return norms


def test_each_split_gives_the_gradient_of_data_parallelism():
    cases = [
        {"model": "moe", "parallel": "ddp", "micro_batches": 1},
        {"model": "moe", "parallel": "ep", "micro_batches": 1},
        {"parallel": "ddp", "micro_batches": 1},
        {"parallel": "fsdp+tp", "micro_batches": 2},
        {"parallel": "ddp", "micro_batches": 1, "arithmetic": "float8"},
    ]
    moe, ep, dense, fsdp_tp, float8 = on_ranks(RANKS, gradient_norms, cases)[0]
    assert ep == pytest.approx(moe, 1e-4)
    assert fsdp_tp == pytest.approx(dense, 1e-4)
    assert float8 == pytest.approx(dense, 0.2)
    assert float8 != pytest.approx(dense, 1e-4)


def saved_and_gradient(rank, coordinator, keys):
    """How many values the forward pass kept for the backward pass, and the gradient's norms."""
    torch.set_num_threads(1)
    gloo.connect(coordinator, rank, 2)
    job, saved = LlamaJob(Config(workload="llama", hosts=2, rows=64, **keys)), []
    with saved_tensors_hooks(lambda each: saved.append(each.numel()) or each, lambda each: each):
        job.gradient(*job.batches(1))
    gradients = [weight.grad for weight in job.model.parameters()]
    own = [each.to_local() if isinstance(each, DTensor) else each for each in gradients]
    return sum(saved), [each.norm().item() for each in own]


@pytest.mark.parametrize(
    "keys",
    [
        {"parallel": "ddp", "features": ["dropout"]},
        {"parallel": "pp"},
        {"parallel": "fsdp", "model": "moe"},
        {"parallel": "fsdp", "compile": True},
    ],
    ids=str,
)
def test_recompute_keeps_fewer_activations_and_gives_the_same_gradient(keys):
    (kept, gradient), (fewer, same) = (
        on_ranks(2, saved_and_gradient, keys | {"recompute": each})[0] for each in (False, True)
    )
    assert fewer < kept / 2
    assert same == pytest.approx(gradient, 1e-5)
