"""`make bench`: what the audit adds to training time, from alternating runs of a scenario.

Workers, agents, the service and the drill are all pinned to the same cores. Needs Linux.
"""

import argparse
import os
import sys
import tomllib
from collections import defaultdict
from pathlib import Path
from statistics import median

from drills import VARIANTS, append_line, machine, play, read_lines

SCENARIO = Path(__file__).parents[1] / "scenarios" / "overhead.toml"
CORES = 8


def measure(scenario: dict, variant: str) -> dict:
    job = scenario["run"][0] | VARIANTS[variant]
    outcome = play(scenario | {"run": [job]})
    run, resume = outcome.run, outcome.run["newest_clean"]
    grade = {"off": None, "replay-0.05": "sampled"}.get(variant, "clean")
    certified = (resume.get("step"), resume.get("grade")) == (job["steps"], grade)
    wrong = {
        "a promise was broken": outcome.summary["violations"],
        "an alarm was raised": outcome.of("alarm") or run["named"] or run["attempts"] != 1,
        f"the last checkpoint is not {grade}": grade and not certified,
    }
    return {
        "variant": variant,
        "width": job["width"],
        "steps": job["steps"],
        "wall_s": round(run["wall_s"], 3),
        "cpu_s": {role: round(s, 2) for role, s in outcome.summary["cpu_s"].items()},
        "peak_mib": outcome.peak_mib,
        "sha256": run["sha256"],
        "problems": [what for what, happened in wrong.items() if happened],
        "machine": machine(),
    }


def overheads(results: list[dict]) -> dict[str, list[float]]:
    """By variant, each run's overhead in percent against the unaudited run of its own round."""
    off_s = {r["round"]: r["wall_s"] for r in results if r["variant"] == "off"}
    found = defaultdict(list)
    for r in results:
        if r["variant"] != "off" and r["round"] in off_s:
            found[r["variant"]].append(100 * (r["wall_s"] / off_s[r["round"]] - 1))
    return found


def report(results: list[dict]) -> bool:
    """Prints the figures of one shape, and tells whether every answer was right."""
    print(f"\nwidth {results[0]['width']}, {results[0]['steps']} steps, on", end=" ")
    print("; ".join(sorted({r["machine"] for r in results})))
    for variant in dict.fromkeys(r["variant"] for r in results):
        runs = [r for r in results if r["variant"] == variant]
        walls = [r["wall_s"] for r in runs]
        print(f"{variant}: median {median(walls):.2f} s, from {min(walls):.2f} to {max(walls):.2f}")
        for title, key in ("CPU s", "cpu_s"), ("peak MiB", "peak_mib"):
            parts = [f"{role} {median(r[key][role] for r in runs):.1f}" for role in runs[0][key]]
            print(f"  {title}:", ", ".join(parts))
    for variant, percents in overheads(results).items():
        print(
            f"overhead of {variant}: median {median(percents):.1f}%, best {min(percents):.1f}%, "
            f"worst {max(percents):.1f}%, of {len(percents)} rounds"
        )
    problems = {f"{r['variant']}: {what}" for r in results for what in r["problems"]}
    if len({r["sha256"] for r in results}) > 1:
        problems.add("the final states differ")
    print("WRONG:" if problems else "every run ended right", *sorted(problems), sep="\n  ")
    return not problems


def run_rounds(args: argparse.Namespace) -> list[dict]:
    os.sched_setaffinity(0, sorted(os.sched_getaffinity(0))[:CORES])
    scenario = tomllib.loads(args.scenario.read_text())
    if args.width:
        scenario["run"][0] |= {"width": args.width}
    if args.steps:
        scenario["run"][0] |= {"steps": args.steps, "checkpoint_every": args.steps}
    scenario["time_limit_s"] = 24 * 3600  # Full replay on a slow machine needs more than it gives.
    results = []
    for number in range(args.first_round, args.first_round + args.rounds):
        # The order turns round, so that a machine that drifts favours no variant.
        for variant in args.variants[:: 1 if number % 2 else -1]:
            results.append({"round": number} | measure(scenario, variant))
            append_line(args.save, results[-1])
            print(f"round {number}, {variant}: {results[-1]['wall_s']:.2f} s", flush=True)
    return results


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--scenario", type=Path, default=SCENARIO)
    parser.add_argument("--variants", nargs="+", choices=VARIANTS, default=["off", "shipped"])
    parser.add_argument("--width", type=int, help="instead of the scenario's")
    parser.add_argument("--steps", type=int, help="instead of the scenario's; one checkpoint")
    parser.add_argument("--rounds", type=int, default=3, help="each runs every variant once")
    parser.add_argument("--first-round", type=int, default=1, help="to share rounds out")
    parser.add_argument("--save", type=Path, help="append each run's figures to this file")
    parser.add_argument("--load", type=Path, nargs="+", help="report saved figures; run nothing")
    args = parser.parse_args()
    shapes = defaultdict(list)
    for result in read_lines(*args.load) if args.load else run_rounds(args):
        shapes[result["width"], result["steps"]].append(result)
    right = [report(results) for _, results in sorted(shapes.items())]
    return 0 if all(right) else 1


if __name__ == "__main__":
    sys.exit(main())
