"""What the examples train. Nothing here knows of the audit."""

import hashlib
import os
import time
from datetime import timedelta

import torch
import torch.distributed as dist
from torch import nn
from torch.distributed.tensor import DTensor
from torch.utils.checkpoint import checkpoint

STEPS, MICRO_BATCHES, WIDTH = 12, 2, 32
TEXT = torch.tensor(list(b"the quick brown fox jumps over the lazy dog, and back again. " * 20))


class Model(nn.Module):
    """Predicts the next byte, with dropout and activation checkpointing."""

    def __init__(self):
        super().__init__()
        self.embed, self.head = nn.Embedding(128, WIDTH), nn.Linear(WIDTH, 128)
        self.blocks = nn.ModuleList(
            nn.TransformerEncoderLayer(WIDTH, 2, 2 * WIDTH, batch_first=True) for _ in range(2)
        )

    def forward(self, tokens):
        hidden = self.embed(tokens[:, :-1])
        mask = nn.Transformer.generate_square_subsequent_mask(hidden.shape[1], tokens.device)
        for block in self.blocks:
            hidden = checkpoint(block, hidden, mask, is_causal=True, use_reentrant=False)
        logits = self.head(hidden).float()
        return nn.functional.cross_entropy(logits.flatten(0, 1), tokens[:, 1:].flatten())


def join():
    """Starts torch.distributed with repeatable kernels, and returns this rank's device."""
    os.environ.setdefault("CUBLAS_WORKSPACE_CONFIG", ":4096:8")
    torch.use_deterministic_algorithms(True)
    torch.backends.cuda.matmul.allow_bf16_reduced_precision_reduction = False
    torch.manual_seed(0)
    device = torch.device("cpu")
    if torch.cuda.device_count() >= int(os.environ["LOCAL_WORLD_SIZE"]):
        device = torch.device("cuda", int(os.environ["LOCAL_RANK"]))
        torch.cuda.set_device(device)
    # torchrun keeps its store when it restarts the workers, so each start needs keys of its own.
    store, rank, size = next(dist.rendezvous("env://", timeout=timedelta(minutes=5)))
    store = dist.PrefixStore(os.environ["TORCHELASTIC_RESTART_COUNT"], store)
    backend = "nccl" if device.type == "cuda" else "gloo"
    dist.init_process_group(backend, store=store, rank=rank, world_size=size)
    return device


def batches(step, device):
    draws = torch.Generator().manual_seed(step * dist.get_world_size() + dist.get_rank())
    starts = torch.randint(len(TEXT) - 17, (MICRO_BATCHES, 4, 1), generator=draws)
    return list(TEXT[starts + torch.arange(17)].to(device))


def show(model, loss):
    weights = hashlib.sha256()
    for each in model.parameters():
        whole = each.full_tensor() if isinstance(each, DTensor) else each
        weights.update(whole.detach().cpu().numpy().tobytes())
    if dist.get_rank() == 0:
        said = "no step taken" if loss is None else f"loss {loss.item():.4f}"
        print(f"{said}, weights {weights.hexdigest()[:16]}")
    # Gloo's threads abort the process if they still hold a tensor when Python shuts down.
    dist.barrier()
    time.sleep(0.5)
