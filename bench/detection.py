"""`make detection`: how often and how soon a faulty chip is named, on a running cluster.

What happened comes from the injector's log, and what was concluded from the service's answers.
"""

import argparse
import math
import random
import sys
from collections import defaultdict
from functools import partial
from pathlib import Path

from drills import VARIANTS, Outcome, append_line, machine, play, read_lines

WINDOW_STEPS, FAULT_EVERY = 20_000, 5_000
TINY = {"hosts": 8, "steps": 1100}
WIDE = {"hosts": 4, "steps": 5, "width": 4096, "layers": 2, "rows": 1024}


def drill(seed: int, job: dict, *faults: dict) -> Outcome:
    job = {"id": "job", "model_seed": seed, "features": ["momentum"]} | job
    return play(
        {"name": "detection", "mode": "real", "seed": seed, "time_limit_s": 3600, "drain_s": 2}
        | {"service": {"service_nodes": 3, "ledger_nodes": 3}}
        | {"run": [job], "corruption": list(faults)}
    )


def rare_fault(variant: str, output: str, seed: int) -> dict:
    """One chip flips one lowest bit every 5,000 steps, so four times within the window."""
    rng = random.Random(seed)
    chip, onset = f"h{rng.randrange(4)}w0", rng.randint(1, FAULT_EVERY)
    job = {"hosts": 4, "spare_hosts": 1, "steps": WINDOW_STEPS, "max_steps_per_s": 1e6}
    job |= {"checkpoint_every": 500} | VARIANTS[variant]
    if variant == "replay-0.05":
        job["on_named"] = "continue"  # It never has a clean checkpoint to resume from.
    fault = {"worker": chip, "output": output, "op": "flip", "bits": [0], "elements": 1}
    outcome = drill(seed, job, fault | {"onset": onset, "every": FAULT_EVERY})
    verdicts = outcome.verdicts()
    return {
        "corrupted": [line["step"] for line in outcome.of("injected")],
        "named_at": verdicts[chip]["step"] if chip in verdicts else None,
        "resumed": outcome.run["resumed"],
        "problems": problems(outcome),
    }


def waits(job: dict, chips: int, seed: int) -> dict:
    """Several chips go wrong once each. A twin without faults gives the length of a step."""
    job = job | {"workers_per_host": 2, "on_named": "repair"}
    fault = {"worker": "distinct", "output": "any", "count": chips}
    outcome = drill(seed, job, fault | {"onset": 2, "until": job["steps"] - 1})
    twin = drill(seed, job)
    hit_s = {line["chip"]: line["t"] for line in reversed(outcome.of("injected"))}
    named = {chip: verdict for chip, verdict in outcome.verdicts().items() if chip in hit_s}
    differs = outcome.run["sha256"] != twin.run["sha256"]
    return {
        "step_s": round(twin.run["wall_s"] / job["steps"], 4),
        "waits_s": [round(verdict["t"] - hit_s[chip], 3) for chip, verdict in named.items()],
        "problems": problems(outcome) + problems(twin) + ["repair ended elsewhere"] * differs,
    }


def problems(outcome: Outcome) -> list[str]:
    missed = outcome.run["unnamed"] if outcome.run["exact"] else []
    broken = outcome.summary["violations"] or []
    return [f"{chip} was not named" for chip in missed] + [str(each) for each in broken]


#: Each experiment, and its usual number of seeds. Without the self-check, a wrong weight gradient
#: can still fail the checksum of the sum; a wrong activation is found by a replay or not at all.
EXPERIMENTS = {
    f"{variant}/{output}": (partial(rare_fault, variant, output), seeds)
    for variant, seeds in {"replay-0.05": 20, "replay-1": 4, "shipped": 20}.items()
    for output in ("weight_grad", "activation")
} | {
    "waits": (partial(waits, TINY, 10), 25),
    "waits-wide": (partial(waits, WIDE, 3), 1),
}


def report_rare_faults(results: list[dict]) -> None:
    named = [r for r in results if r["named_at"]]
    first = [r for r in named if r["named_at"] == r["corrupted"][0]]
    resumed = [r for r in named if r["resumed"]]
    before = [r for r in resumed if max(r["resumed"]) < r["corrupted"][0]]
    print(f"  named in {len(named)} of {len(results)} ({len(named) / len(results):.1%})")
    print(f"  at its first corruption in {len(first)}")
    print(f"  resumed from before that step in {len(before)} of {len(resumed)} that resumed")


def report_waits(results: list[dict]) -> None:
    pairs = sorted((wait_s, r["step_s"]) for r in results for wait_s in r["waits_s"])
    if not pairs:
        print("  no chip was named")
        return
    for title, share in ("median", 0.5), ("90%", 0.9), ("99%", 0.99), ("slowest", 1):
        wait_s, step_s = pairs[math.ceil(share * len(pairs)) - 1]
        print(f"  {title}: {wait_s:.3f} s, where 2 steps + 1 s is {2 * step_s + 1:.3f} s")
    late = sum(wait_s > 2 * step_s + 1 for wait_s, step_s in pairs)
    print(f"  {late} of {len(pairs)} namings took longer than 2 steps + 1 s")


def run_seeds(args: argparse.Namespace) -> list[dict]:
    results = []
    for name in args.experiments:
        experiment, usual_seeds = EXPERIMENTS[name]
        for seed in range(args.first_seed, args.first_seed + (args.seeds or usual_seeds)):
            result = {"experiment": name, "seed": seed} | experiment(seed)
            print(result, flush=True)
            results.append(result | {"machine": machine()})
            append_line(args.save, results[-1])
    return results


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--experiments", nargs="+", choices=EXPERIMENTS, default=EXPERIMENTS)
    parser.add_argument("--seeds", type=int, help="how many for each experiment")
    parser.add_argument("--first-seed", type=int, default=1)
    parser.add_argument("--save", type=Path, help="append each seed's result to this file")
    parser.add_argument("--load", type=Path, nargs="+", help="report saved results; run nothing")
    args = parser.parse_args()
    results = read_lines(*args.load) if args.load else run_seeds(args)
    for name in args.experiments:
        commits = defaultdict(list)
        for r in results:
            if r["experiment"] == name:
                commits[r.get("commit", "this commit")].append(r)
        for commit, found in commits.items():
            print(f"\n{name} at {commit}, {len(found)} seeds:")
            (report_waits if name.startswith("waits") else report_rare_faults)(found)
    wrong = [r for r in results if r["problems"]]
    for r in wrong:
        print(f"WRONG: {r['experiment']}, seed {r['seed']}:", *r["problems"], sep="\n  ")
    return 1 if wrong else 0


if __name__ == "__main__":
    sys.exit(main())
