"""The stock options of each kind of job, and how they are drawn."""

import random
from collections.abc import Iterator
from itertools import combinations, count, cycle
from typing import Any

Options = dict[str, Any]
Pair = tuple[tuple[str, Any], tuple[str, Any]]

_ALL = {"ranks": [2, 2, 2, 3], "dropout": [0.0, 0.1], "accumulate": [1, 2], "clip": [0.0, 0.5]}
_LOADERS = ["plain", "workers", "persistent"]
#: scripts/KIND_job.py says what each value means.
CHOICES: dict[str, dict[str, list[Any]]] = {
    "trainer": _ALL
    | {
        "evaluate": ["no", "steps", "epoch", "on start", "delayed"],
        "save": ["2 steps", "3 steps", "epoch"],
        "length": ["epochs", "steps"],
        "loader": [*_LOADERS, "drop last", "iterable"],
        "callback": ["no", "early stopping", "restored early stopping", "metrics", "token counts"],
        "schedule": ["linear", "cosine", "constant_with_warmup", "reduce_lr_on_plateau"],
        "optimizer": ["adamw_torch", "adamw_torch_fused", "adafactor", "sgd"],
        "model": ["whole", "whole", "recomputed", "lora", "bf16"],
    },
    "lightning": _ALL
    | {
        "evaluate": ["no", "epoch", "no sanity check", "twice an epoch", "every other epoch"],
        "save": ["epoch", "epoch and last", "ranked", "3 steps", "4 steps", "epoch's end"],
        "length": ["epochs", "steps"],
        "loader": [*_LOADERS, "stateful", "reloaded"],
        "callback": ["no", "early stopping", "rate monitor", "average", "growing accumulation"],
        "schedule": ["no", "by step", "by epoch", "plateau"],
        "precision": ["32-true", "32-true", "bf16-mixed"],
    },
    "deepspeed": _ALL
    | {
        "evaluate": ["no", "before the save", "after the save"],
        "save": [2, 3, 4],
        "loader": ["by step", "random", "plain", "workers", "stateful"],
        "schedule": ["no", "WarmupLR", "WarmupDecayLR", "WarmupCosineLR", "torch"],
        "stage": [1, 2, 3],
        "precision": ["bf16", "fp32"],
    },
    "loop": _ALL
    | {
        "evaluate": ["no", "first", "last"],
        "save": [2, 3, 4],
        "loader": ["by step", "random", "plain", "workers", "stateful"],
        "callback": ["no", "average", "best score"],
        "schedule": ["no", "cosine", "one cycle", "sequential", "plateau"],
        "optimizer": ["adamw", "fused", "sgd"],
        "parallel": ["ddp", "small buckets", "bucket views", "fsdp"],
        "precision": ["fp32", "fp32", "autocast"],
    },
}
_CANDIDATES = 40


def drawn(seed: int) -> Iterator[Options]:
    """Yields jobs of each kind in turn. Each has as many new pairs of options as can be found."""
    draws, met = random.Random(seed), {kind: set[Pair]() for kind in CHOICES}
    for number, kind in zip(count(), cycle(CHOICES)):
        candidates = [_candidate(draws, kind) for _ in range(_CANDIDATES)]
        best = max(candidates, key=lambda each: len(pairs(each) - met[kind]))
        met[kind] |= pairs(best)
        yield best | {"number": number, "seed": draws.randrange(1 << 30)}


def pairs(job: Options) -> set[Pair]:
    return set(combinations([(name, job[name]) for name in CHOICES[job["kind"]]], 2))


def possible_pairs(kind: str) -> int:
    """That includes the few which no job can have."""
    return sum(len(set(a)) * len(set(b)) for a, b in combinations(CHOICES[kind].values(), 2))


def _candidate(draws: random.Random, kind: str) -> Options:
    while True:
        job = {"kind": kind} | {name: draws.choice(each) for name, each in CHOICES[kind].items()}
        saves_once = (job["loader"], job["save"]) == ("iterable", "epoch")
        if _has_its_scores(job) and not saves_once:
            return job


def _has_its_scores(job: Options) -> bool:
    """A framework fails if it is to heed a score that no evaluation has given."""
    on_plateau = "plateau" in job["schedule"]
    if on_plateau and job["evaluate"] == "every other epoch":
        return False
    heeds = on_plateau or "stopping" in job.get("callback", "") or job["save"] == "ranked"
    return not heeds or job["evaluate"] != "no"
