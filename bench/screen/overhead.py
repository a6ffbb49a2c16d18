"""What the whole audit adds to a Llama's step by the clock, and to its peak memory.

Two ranks take turns with the unaudited job on the same cores, which the service and the agents
share. A sample is timed, and charged to every step at its true rate.
"""

from contextlib import ExitStack
from itertools import product
from pathlib import Path
from statistics import mean

import turns
from job import arguments, record


def peak_of(steps):
    return max(step.peak_bytes for step in steps)


def measure(options, parallel, mode):
    from replayaudit.torch.replay.gradients import DEFAULT_SHARE  # The old commit lacks it.

    kinds = [(False,), (True,), *([(True, options.old)] if options.old else [])]
    with ExitStack() as stack:
        jobs = [stack.enter_context(turns.job(options, parallel, mode, *each)) for each in kinds]
        rounds = []
        for job in jobs * (1 + options.warm):  # The first step is a short one.
            job.step()
        for number in range(options.rounds):
            times_s = zip(jobs, turns.take_turns(jobs), strict=True)
            rounds.append([job.answer()._replace(wall_s=wall_s) for job, wall_s in times_s])
            print(f"  round {number + 1}:", *(f"{s.wall_s:.2f} s" for s in rounds[-1]), flush=True)
        # The update's part of a sample falls in the next step.
        sampled = [jobs[1].step("sample"), jobs[1].step()]
        parts = jobs[1].step("account").parts if options.account else {}
    bases, audited, *old = zip(*rounds, strict=True)
    assert sampled[0].replayed
    base_s, audited_s = (mean(step.wall_s for step in steps) for steps in (bases, audited))
    sample_steps = sum(step.wall_s - audited_s for step in sampled) / base_s

    def added(steps, samples=0.0):
        shares = [b.wall_s / a.wall_s - 1 + samples for a, b in zip(bases, steps, strict=True)]
        return f"{mean(shares):+.1%} ({' '.join(f'{share:+.1%}' for share in shares)})"

    tokens = options.rows * options.length * options.micro_batches
    gflops, peak = 6 * tokens * bases[0].parameters / base_s / 1e9, peak_of(bases)
    results = {
        "baseline": f"{base_s:.2f} s, {gflops:.0f} GFLOP/s a rank, {peak / 1e9:.1f} GB",
        "a sample": f"{sample_steps:.2f} steps, in {DEFAULT_SHARE:.0%} of them",
        "timed steps with an outlier's sample": sum(step.replayed for step in audited),
        "peak memory added": f"{peak_of(audited) / peak - 1:+.1%}",
        "in a sampled step": f"{peak_of(sampled) / peak - 1:+.1%}",
        **{part: f"{parts[part]:.3f} s" for part in sorted(parts, key=parts.get, reverse=True)},
        **{f"{Path(options.old).name}, without its samples": added(steps) for steps in old},
        "time added": added(audited, sample_steps * DEFAULT_SHARE),
    }
    for name, value in results.items():
        print(f"  {name}: {value}", flush=True)
    record(options, job=f"{parallel}, {mode}", **results)


if __name__ == "__main__":
    parser = arguments(__doc__, width=4096, rows=2, length=2048)
    turns.add_arguments(parser)
    parser.add_argument("--parallel", nargs="+", default=["fsdp"], choices=["ddp", "fsdp"])
    parser.add_argument("--threads", type=int, default=1)
    parser.add_argument("--rounds", type=int, default=4)
    parser.add_argument("--warm", type=int, default=2, help="whole steps that are not timed")
    # Shows where the time goes. Off, as it takes one more step; give it when you look for savings.
    # Gain not measured; no journal entry.
    parser.add_argument("--account", action="store_true", help="of one more audited step, by part")
    parser.add_argument("--old", help="a built checkout of another commit, to take turns as well")
    parser.set_defaults(pin=True, layers=1, modes=["compiled"])
    options = parser.parse_args()
    for parallel, mode in product(options.parallel, options.modes):
        print(f"{parallel}, {mode}, width {options.width}, {options.threads} cores a rank")
        measure(options, parallel, mode)
