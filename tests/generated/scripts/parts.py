"""What the scripts share. Each takes its output folder, and its options as JSON.

An epoch has four steps.
"""

import hashlib
import json
import multiprocessing
import os
import signal
import sys
from collections.abc import Iterable, Iterator
from pathlib import Path
from typing import Any

import torch
import torch.distributed as dist
from torch import nn
from torch.distributed.tensor import DTensor
from torch.utils.data import DataLoader, DistributedSampler

OUTPUT, OPTIONS = Path(sys.argv[1]), json.loads(sys.argv[2])
RANK, RANKS = int(os.environ["RANK"]), int(os.environ["WORLD_SIZE"])
STEPS, BATCH, WORDS, WIDTH = 12, 2, 64, 16
CHECKPOINTS = "checkpoint-*", "saves/*.ckpt", "global_step*"


def texts(count: int, seed: int) -> torch.Tensor:
    return torch.randint(WORDS, (count, 9), generator=torch.Generator().manual_seed(seed))


TRAINING, HELD_OUT = texts(4 * BATCH * RANKS * OPTIONS["accumulate"], 1), texts(BATCH * RANKS, 2)


def _has_reported_a_step() -> bool:
    """The audit's own checkpoint is written in the background, long after its folder appears."""
    return any(each.read_text().split()[1] != "0" for each in OUTPUT.glob("reported"))


def note_step(step: int, weights: Iterable[torch.Tensor]) -> None:
    """Records this rank's bits and random state after an update.

    The last rank then dies, if its time has come and the job has a checkpoint.
    """
    parts = (each.to_local() if isinstance(each, DTensor) else each for each in weights)
    bits = hashlib.sha256(b"".join(each.detach().float().numpy().tobytes() for each in parts))
    draws = hashlib.sha256(torch.get_rng_state().numpy().tobytes())
    print(f"\nSTEP {step} {bits.hexdigest()}\nDRAWS {step} {draws.hexdigest()}", flush=True)
    is_due = RANK == RANKS - 1 and step >= int(os.environ.get("KILL_AFTER", step + 1))
    is_due &= any(any(OUTPUT.glob(each)) for each in CHECKPOINTS) or _has_reported_a_step()
    if "KILL_AFTER" in os.environ and RANKS > 1:
        dist.barrier()  # Otherwise it might see a save that another rank has only just begun.
    if is_due:
        print("KILLED", flush=True)
        for worker in multiprocessing.active_children():
            worker.kill()
        os.kill(os.getpid(), signal.SIGKILL)


class Model(nn.Module):
    def __init__(self) -> None:
        super().__init__()
        self.embed, self.head = nn.Embedding(WORDS, WIDTH), nn.Linear(WIDTH, WORDS)
        self.mix, self.drop = nn.Linear(WIDTH, 3 * WIDTH), nn.Dropout(OPTIONS["dropout"])
        self.norm = nn.LayerNorm(WIDTH)

    def forward(self, tokens: torch.Tensor) -> torch.Tensor:
        hidden = self.embed(tokens[:, :-1])
        heads = self.mix(self.norm(hidden))[:, None].chunk(3, -1)
        seen = nn.functional.scaled_dot_product_attention(*heads, is_causal=True)[:, 0]
        logits = self.head(hidden + self.drop(seen)).float()
        return nn.functional.cross_entropy(logits.flatten(0, 1), tokens[:, 1:].flatten())


def score(model: nn.Module) -> float:
    """Its loader draws a seed, as any does."""
    model.eval()
    with torch.no_grad():
        loss = sum(map(model, DataLoader(HELD_OUT, BATCH)))
    dist.all_reduce(loss)
    model.train()
    return float(loss)


class StatefulLoader(DataLoader):
    """Goes on where it was."""

    done = to_skip = 0

    def __iter__(self) -> Iterator[torch.Tensor]:
        skipped, self.to_skip = self.to_skip, 0
        for self.done, batch in enumerate(super().__iter__(), 1):
            if self.done > skipped:
                yield batch

    def state_dict(self) -> dict[str, int]:
        return {"done": self.done % len(self)}

    def load_state_dict(self, state: dict[str, int]) -> None:
        self.done = self.to_skip = state["done"]


class Batches:
    """The micro-batches of a script that has its own loop."""

    def __init__(self) -> None:
        self.sampler = DistributedSampler(TRAINING, RANKS, RANK)
        kind = StatefulLoader if OPTIONS["loader"] == "stateful" else DataLoader
        how = {"num_workers": int(OPTIONS["loader"] == "workers"), "generator": torch.Generator()}
        self.loader = kind(TRAINING, BATCH, sampler=self.sampler, **how)
        self.taken, self.rest = 0, None

    def take(self) -> torch.Tensor:
        epoch, done = divmod(self.taken, len(self.loader))
        self.taken += 1
        if OPTIONS["loader"] == "by step":
            return texts(BATCH, self.taken * RANKS + RANK)
        if OPTIONS["loader"] == "random":
            return torch.randint(WORDS, (RANKS, BATCH, 9))[RANK]
        if not (done and self.rest):
            self.sampler.set_epoch(epoch)
            self.rest = iter(self.loader)
            for _ in range(done * (OPTIONS["loader"] != "stateful")):
                next(self.rest)
        return next(self.rest)

    def state_dict(self) -> dict[str, Any]:
        stateful = OPTIONS["loader"] == "stateful"
        return {"taken": self.taken, "loader": self.loader.state_dict() if stateful else {}}

    def load_state_dict(self, state: dict[str, Any]) -> None:
        self.taken, self.rest = state["taken"], None
        if state["loader"]:
            self.loader.load_state_dict(state["loader"])
