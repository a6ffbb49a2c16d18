"""What the whole audit adds to a Llama's step by the clock, and to its peak memory.

Two ranks each have half of the cores. At width 8,192 the two jobs need about 100 GB together.
"""

import os
from argparse import BooleanOptionalAction
from contextlib import ExitStack
from itertools import product
from statistics import mean
from unittest.mock import patch

import old_engine
import turns
from job import arguments, record

from replayaudit.replay.sampling import MAX_WINDOW_STEPS


def peak_of(steps):
    return max(step.peak_bytes for step in steps)


def measure(options, parallel, mode):
    warm = 1 + options.warm  # The first step is a short one, for the audit's own start.
    sampled_steps = [warm + options.rounds + 1] * options.sample
    with ExitStack() as stack:
        plain, audited = stack.enter_context(turns.jobs(options, parallel, mode, sampled_steps))
        rounds, old, old_steps = [], None, []
        if options.old_engine and mode == "eager":  # It refuses a compiled job.
            with patch.dict(os.environ, {old_engine.VARIABLE: options.old_engine}):
                old = stack.enter_context(turns.job(options, parallel, mode, audited=True))
        for number in range(warm + options.rounds):
            rounds.append((plain(), audited()))
            times = [f"{step.wall_s:.2f} s" for step in rounds[-1]]
            if old:
                old_steps.append(old())
                times[1] += f", by the old engine {old_steps[-1].wall_s:.2f} s"
            print(f"  step {number + 1}: {times[0]}, audited {times[1]}", flush=True)
        # A sample's work may spill into the next step.
        sampled = [audited(), audited()] if options.sample else []
        parts = audited(accounted=True).parts if options.account else {}
    bases, ordinary = zip(*rounds[warm:], strict=True)
    assert not any(step.replayed for step in ordinary), "an ordinary step held a sample"
    base_s, ordinary_s = (mean(step.wall_s for step in steps) for steps in (bases, ordinary))
    sample_steps = max(0, sum(step.wall_s - ordinary_s for step in sampled)) / base_s
    added = [
        step.wall_s / base.wall_s - 1 + sample_steps / MAX_WINDOW_STEPS
        for base, step in rounds[warm:]
    ]
    tokens = options.rows * options.length * options.micro_batches
    gflops = 6 * tokens * bases[0].parameters / base_s / 1e9
    peak = peak_of(bases)
    results = {
        "baseline": f"{base_s:.2f} s, {gflops:.0f} GFLOP/s a rank, {peak / 1e9:.1f} GB",
        f"time added, samples {'included' if sampled else 'left out'}": f"{mean(added):+.2%}",
        "in each round": " ".join(f"{share:+.2%}" for share in added),
        "the update, unaudited and audited": " ".join(
            f"{mean(step.update_s for step in steps):.2f} s" for steps in (bases, ordinary)
        ),
        "peak memory added": f"{peak_of(ordinary) / peak - 1:+.1%}",
    }
    if old:
        pairs = zip(bases, old_steps[warm:], strict=True)
        results["the old engine"] = " ".join(f"{b.wall_s / a.wall_s - 1:+.2%}" for a, b in pairs)
    if sampled:
        results["in a sampled step"] = f"{peak_of(sampled) / peak - 1:+.1%}"
        results["a sample"] = f"{sample_steps:.2f} steps, once in {MAX_WINDOW_STEPS}"
        results["it was replayed by another rank"] = any(step.replayed for step in sampled)
    for part in sorted(parts, key=parts.get, reverse=True):
        results[part] = f"{parts[part]:.2f} s"
    for name, value in results.items():
        print(f"  {name}: {value}", flush=True)
    record(options, job=f"{parallel}, {mode}", **results)


def whole_step_arguments(about):
    parser = arguments(about, width=8192, rows=4, length=1024)
    turns.add_arguments(parser)
    parser.add_argument("--parallel", nargs="+", default=["ddp", "fsdp"], choices=["ddp", "fsdp"])
    parser.add_argument("--threads", type=int, default=len(os.sched_getaffinity(0)) // turns.RANKS)
    parser.add_argument("--rounds", type=int, default=1)
    parser.add_argument("--warm", type=int, default=1, help="whole steps that are not timed")
    parser.set_defaults(pin=True)
    return parser


if __name__ == "__main__":
    parser = whole_step_arguments(__doc__)
    parser.add_argument("--sample", action=BooleanOptionalAction, default=True)
    parser.add_argument("--account", action="store_true", help="of one more audited step, by part")
    parser.add_argument("--old-engine", help="a built checkout of 8223030, to take turns as well")
    options = parser.parse_args()
    for parallel, mode in product(options.parallel, options.modes):
        print(f"{parallel}, {mode}, width {options.width}, {options.threads} cores a rank")
        measure(options, parallel, mode)
