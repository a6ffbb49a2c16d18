"""Three ranks share one GPU over gloo, each standing for a host. Skipped without a GPU."""

import os
import warnings

import pytest
import torch
from torch import nn
from torch.distributed.device_mesh import init_device_mesh
from torch.distributed.fsdp import fully_shard
from torch.nn.parallel import DistributedDataParallel

from replayaudit import Chip
from replayaudit.standin import gloo, llama
from replayaudit.standin.torch_injector import TorchInjector
from replayaudit.torch import Audit, StoppedError
from replayaudit.torch.check.fingerprint import fingerprint, local
from replayaudit.torch.settings import this_chip
from tests.support.ranks import on_ranks

pytestmark = pytest.mark.skipif(not torch.cuda.device_count(), reason="there is no GPU")
FAULT = '{"corruptions": [{"chips": ["h1"], "output": "activation", "bits": [28], "steps": [5]}]}'


def job(rank, coordinator, root, parallel, how):
    """Returns the weights or the convicted, and the waits for the device in each step."""
    os.environ["CUBLAS_WORKSPACE_CONFIG"] = ":4096:8"
    torch.use_deterministic_algorithms(True)
    torch.backends.cuda.matmul.allow_bf16_reduced_precision_reduction = False
    gloo.connect(coordinator, rank, 3)
    model = llama.model(256, 2, torch.float32).cuda()
    for layer in model.model.layers:
        layer.self_attn.attention_dropout = 0.1
    if parallel == "fsdp":
        fully_shard(model, mesh=init_device_mesh("cuda", (3,)))
    wrapped = model if parallel == "fsdp" else DistributedDataParallel(model)
    optimizer = torch.optim.AdamW(model.parameters(), 1e-3)
    assert this_chip(torch.device("cuda", 0)).serial.startswith("GPU-")

    def gradient(tokens):
        with torch.autocast("cuda", torch.bfloat16):
            logits = wrapped(tokens[:, :-1]).logits
        (
            logits.float().log_softmax(-1) * nn.functional.one_hot(tokens[:, 1:], 256)
        ).mean().backward()

    steps, waits = range(6), []
    if how != "plain":
        injector = TorchInjector(root / "faults.json" if how == "faulty" else None, f"h{rank}")
        name = f"{'v' if how == 'verify' else 'h'}{rank}"
        audit = Audit(
            wrapped,
            optimizer,
            run="r",
            folder=root / ("faulty" if how == "faulty" else "run"),
            spool=root / name,
            chip=Chip(host=name, name=name, serial=name),
            inner_mode=injector.working,
            screen="full",
            checkpoint_every=6,
            verify=str(root / "run" / "attempt-1-step-6") if how == "verify" else "",
        )
        steps, gradient = audit.steps(6), audit.gradient(gradient)
    try:
        for step in steps:
            tokens = llama.batch(step, rank, 2, 129).cuda()
            with warnings.catch_warnings(record=True, action="always") as caught:
                torch.cuda.set_sync_debug_mode("warn")
                gradient(tokens)
                nn.utils.clip_grad_norm_(model.parameters(), 1.0)
                optimizer.step()
                optimizer.zero_grad()
                torch.cuda.set_sync_debug_mode("default")
            waits.append(sum("called a synchronizing" in str(each.message) for each in caught))
    except StoppedError as stop:
        return stop.convicted, waits
    except SystemExit:
        return "proved", waits
    return [int(fingerprint(local(p).cpu())) for p in model.parameters()], waits


@pytest.mark.parametrize("parallel", ["ddp", "fsdp"])
def test_on_a_gpu(tmp_path, parallel):
    def run(how):
        return on_ranks(3, job, tmp_path, parallel, how)[0]

    (tmp_path / "faults.json").write_text(FAULT)
    (expected, own_waits), (weights, waits) = run("plain"), run("audited")
    assert weights == expected
    assert run("faulty")[0] == ["h1"]
    assert run("verify")[0] == "proved"
    # The first step is the preflight, and one more is sampled.
    assert min(waits) <= min(own_waits) + 1, (own_waits, waits)
