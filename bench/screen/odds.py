"""`make odds`: whether real jobs at the budget's floor name a chip that errs once in 5,000 steps.

Each chip gets a run of its own, with its own secret and service: three hosts, a small transformer,
and a budget of 0, so that the default floor decides. The chip errs in one product in each 5,000 of
20,000 steps: at a drawn step of each, with that very period, or with that period on round steps. A
product is drawn by number or by arithmetic, and damaged as in recall.py. A job that stops with a
suspect is restarted on the same hosts.

The quiet steps are left out. A job makes six steps around each fault, and each has the lot that the
library draws from the run's secret for the step that it stands for. The first 1,000 steps are six.
No step is drawn for a sample, which could only catch more.

If an error got into the weights, no checkpoint that holds it may be offered afterwards, and looking
back must not match its step. It exits with 1 if either happens, or if a healthy chip is accused.
"""

import argparse
import os
import random
import sys
import tempfile
import traceback
from collections import Counter, defaultdict
from concurrent.futures import ThreadPoolExecutor
from functools import partial
from pathlib import Path
from typing import Any, NamedTuple

import torch
from job import record
from recall import KINDS, damage

from replayaudit.torch.history.step_log import StepLog
from replayaudit.torch.screen import budget
from tests.torch import budget_jobs, logged_jobs, small_jobs
from tests.torch.small_jobs import NOW

PERIOD, FAULTS, GAP = 5000, 4, 6
#: The steps of a job in which its chip errs.
STRUCK = [budget_jobs.REVIEWED + 2 + GAP * number for number in range(FAULTS)]
JOBS = [("usual", "fsdp")] * 4 + [("usual", "ddp"), ("once", "fsdp"), ("once", "ddp")]
JOBS += [("parallel", "fsdp"), ("experts", "fsdp"), ("selective", "fsdp")]
LOT_OF = budget.lot_of


class Chip(NamedTuple):
    seed: int
    build: str
    parallel: str
    rank: int
    pattern: str
    #: The steps that those of `STRUCK` stand for.
    steps: list[int]

    @classmethod
    def drawn(cls, seed: int) -> "Chip":
        draws = random.Random(seed)
        pattern = draws.choice(["scattered", "periodic", "round"])
        phases = [draws.randrange(PERIOD) for _ in range(FAULTS)]
        if pattern != "scattered":
            phases = [phases[0] if pattern == "periodic" else phases[0] // 500 * 500] * FAULTS
        steps = [2 * budget.FULL_STEPS + PERIOD * n + each for n, each in enumerate(phases)]
        return cls(seed, *draws.choice(JOBS), draws.randrange(3), pattern, steps)

    def stands_for(self, step: int) -> int:
        number = min(range(FAULTS), key=lambda each: abs(STRUCK[each] - step))
        return self.steps[number] + step - STRUCK[number]


def train(me: small_jobs.Rank, chip: Chip, struck: list[int]) -> None:
    budget_jobs.hurry(lambda secret, step: LOT_OF(secret, chip.stands_for(step)))
    model = budget_jobs.spread(budget_jobs.transformer(chip.build), chip.parallel, me.size)
    is_faulty = os.environ["REPLAYAUDIT_HOST"] == f"h{chip.rank}"
    made = NOW.setdefault("arithmetic", defaultdict(list))

    def spoil(result: torch.Tensor) -> None:
        step = NOW["step"]
        if is_faulty and step in struck:
            draws = random.Random(f"{chip.seed} {step}")
            sizes = min(made[step - 1], made[step - 2], key=len)  # A sample makes more.
            [target] = draws.choices(range(len(sizes)), sizes if draws.random() < 0.5 else None)
            if target + 1 == len(made[step]):
                with torch._C._DisableTorchDispatch():
                    damage(result.detach(), draws.choice(KINDS), draws.random())
                NOW["strikes"] += 1

    def note(a: torch.Tensor, b: torch.Tensor, *_: Any) -> None:
        made[NOW["step"]].append(a.numel() * b.shape[1])

    for operator in "aten::mm", "aten::mm.dtype_out":
        small_jobs.override(operator, note, spoil)

    def gradient(rows: torch.Tensor) -> None:
        budget_jobs.loss_of(model, rows).backward()

    options = {"budget": 0, "checkpoint_every": GAP, "replay_log": True, "checkpoint_keep": 0}
    me.train(model, gradient, STRUCK[-1] + 1, [torch.optim.AdamW(model.parameters())], **options)


def trial(oracles: dict[tuple[str, str], Any], seed: int) -> dict[str, Any]:
    chip, left, caught, states, strikes = Chip.drawn(seed), STRUCK, list[int](), {}, 0
    host = f"h{chip.rank}"
    with tempfile.TemporaryDirectory(ignore_cleanup_errors=True) as name:
        root, share = Path(name), 0.0
        while True:
            ending = small_jobs.run(root, train, chip, left, key=seed, accept_doubtful=bool(caught))
            states, strikes, named = states | ending.states, strikes + ending.strikes, ending.named
            if not caught:
                lineage = StepLog.read(ending.folder, f"attempt-1-step-{GAP}", 0).lineage
                share, first_end = lineage.budget.share, max(ending.states)
            caught += [max(ending.states) + 1] if ending.error else []
            left = [step for step in left if step > max(ending.states) + 1]
            if named or not (ending.error and left):
                break
        oracle = oracles[chip.build, chip.parallel]
        wrong = next((step for step, state in states.items() if state != oracle[step]), 0)
        found = {
            **chip._asdict(),
            "share": share,
            "odds": lineage.budget.odds,
            "lots": [LOT_OF((root / "run/secret").read_bytes(), each) for each in chip.steps],
            "strikes": strikes,
            "caught": [STRUCK.index(step) if step in STRUCK else -step for step in caught],
            "named": host in named,
            "healthy accused": sorted((named | ending.listed_suspects) - {host}),
            "first wrong step": wrong,
        }
        if wrong and caught:
            stretches = [(1, 0, first_end)]
            results = logged_jobs.replay(
                root, chip, [], rank=chip.rank, stretches=stretches, script=train
            )
            looked = logged_jobs.findings(results)
            found["looking back"] = looked.get(wrong)
            found["right steps unmatched"] = sum(
                looked.get(n) != "matches" for n in range(1, wrong)
            )
            found["cleared"] = looked.get(wrong) == "matches" or ending.recommended >= wrong
    print(found, flush=True)
    return found


def trial_or_failure(oracles: dict[tuple[str, str], Any], seed: int) -> dict[str, Any]:
    try:
        return trial(oracles, seed)
    except Exception:
        # An error may send a token to another expert in only one pass, and PyTorch then raises.
        is_routed = "CheckpointError" in (failure := traceback.format_exc())
        print(found := {"seed": seed, "crash" if is_routed else "failure": failure[-500:]})
        return found


def oracle_of(job: tuple[str, str]) -> dict[int, Any]:
    with tempfile.TemporaryDirectory() as name:
        chip = Chip(0, *job, 0, "", STRUCK)
        return small_jobs.run(Path(name), train, chip, [], audited=False).states


def summary(trials: list[dict[str, Any]]) -> dict[str, int]:
    total = Counter(chips=len(trials), failures=sum("failure" in each for each in trials))
    total["crashed the job, and went unnamed"] = sum("crash" in each for each in trials)
    for each in (each for each in trials if "named" in each):
        first = each["caught"][0] if each["caught"] else FAULTS
        total.update(
            {
                "named": each["named"],
                "faults before a suspicion": min(first + 1, FAULTS),
                "caught of those": bool(each["caught"]),
                "named by a later fault": each["named"] and len(each["caught"]) > 1,
                "erred unseen, and caught later": "cleared" in each,
                "cleared": each.get("cleared", False),
                "healthy accused": len(each["healthy accused"]),
                "stops without a fault": sum(number < 0 for number in each["caught"]),
            }
        )
    return dict(total)


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--chips", type=int, default=300)
    parser.add_argument("--seed", type=int, default=0, help="that of the first chip")
    parser.add_argument("--jobs", type=int, default=2, help="that run at once")
    parser.add_argument("--out", type=Path)
    options = parser.parse_args()
    with ThreadPoolExecutor(options.jobs) as pool:
        oracles = dict(zip(jobs := sorted(set(JOBS)), pool.map(oracle_of, jobs), strict=True))
        seeds = range(options.seed, options.seed + options.chips)
        trials = list(pool.map(partial(trial_or_failure, oracles), seeds))
    print(total := summary(trials))
    record(options, total=total, trials=trials)
    wrong = "failures", "cleared", "healthy accused", "stops without a fault"
    return int(any(map(total.get, wrong)))


if __name__ == "__main__":
    sys.exit(main())
