"""What the whole audit adds to a Llama's step by the clock, and to its peak memory.

Two ranks take turns with the unaudited job on the same cores, which the service and the agents
share. A sample is timed, and charged to every step at its true rate. So is a checkpoint, which the
unaudited job saves with PyTorch's `async_save`.
"""

from contextlib import ExitStack
from itertools import product
from pathlib import Path
from statistics import mean

import traffic
import turns
from job import arguments, record


def peak_of(steps):
    return max(step.peak_bytes for step in steps)


def by_turns(jobs, order=""):
    times_s = zip(jobs, turns.take_turns(jobs, order), strict=True)
    return [job.answer()._replace(wall_s=wall_s) for job, wall_s in times_s]


def measure(options, parallel, mode):
    from replayaudit.torch.replay.gradients import DEFAULT_SHARE  # The old commit lacks these.
    from replayaudit.torch.settings import TorchSettings

    kinds = [(False,), (True,), *([(True, options.old)] if options.old else [])]
    with ExitStack() as stack:
        jobs = [stack.enter_context(turns.job(options, parallel, mode, *each)) for each in kinds]
        rounds = []
        for job in jobs * (1 + options.warm):  # The first step is a short one.
            job.step()
        for number in range(options.rounds):
            rounds.append(by_turns(jobs))
            print(f"  round {number + 1}:", *(f"{s.wall_s:.2f} s" for s in rounds[-1]), flush=True)
        if options.count:
            traffic.show(jobs[1].step("count").parts, jobs[0].step("count").parts)
        # The update's part of a sample falls in the next step.
        beside, sampled = zip(by_turns(jobs[:2], "sample"), by_turns(jobs[:2]), strict=True)
        parts = jobs[1].step("account").parts if options.account else {}
        # Its writing slows the next step down.
        saved = list(zip(by_turns(jobs[:2], "save"), by_turns(jobs[:2]), strict=True))
    bases, audited, *old = zip(*rounds, strict=True)
    assert sampled[0].replayed
    base_s, audited_s = (mean(step.wall_s for step in steps) for steps in (bases, audited))
    pairs = zip(beside, sampled, strict=True)
    sample_steps = sum(b.wall_s / a.wall_s - audited_s / base_s for a, b in pairs)

    every = TorchSettings(run="bench", folder=".", spool=".").checkpoint_every
    save_s = [
        max(0, sum(step.wall_s - usual_s for step in steps))
        for steps, usual_s in zip(saved, (base_s, audited_s), strict=True)
    ]

    def added(steps, rare=0.0):
        shares = [b.wall_s / a.wall_s - 1 + rare for a, b in zip(bases, steps, strict=True)]
        return f"{mean(shares):+.1%} ({' '.join(f'{share:+.1%}' for share in shares)})"

    tokens = options.rows * options.length * options.micro_batches
    gflops, peak = 6 * tokens * bases[0].parameters / base_s / 1e9, peak_of(bases)
    results = {
        "baseline": f"{base_s:.2f} s, {gflops:.0f} GFLOP/s a rank, {peak / 1e9:.1f} GB",
        "a sample": f"{sample_steps:.2f} steps, in {DEFAULT_SHARE:.0%} of them",
        "a checkpoint": f"{save_s[1]:.2f} s, and {save_s[0]:.2f} s unaudited, every {every} steps",
        "timed steps with an outlier's sample": sum(step.replayed for step in audited),
        "peak memory added": f"{peak_of(audited) / peak - 1:+.1%}",
        "in a sampled step": f"{peak_of(sampled) / peak - 1:+.1%}",
        "while both save": f"{peak_of(saved[1]) / peak_of(saved[0]) - 1:+.1%}",
        **{part: f"{parts[part]:.3f} s" for part in sorted(parts, key=parts.get, reverse=True)},
        **{f"{Path(options.old).name}, without its samples": added(steps) for steps in old},
        **({"its peak memory added": f"{peak_of(old[0]) / peak - 1:+.1%}"} if old else {}),
        "time added": added(
            audited, sample_steps * DEFAULT_SHARE + max(0, save_s[1] - save_s[0]) / every / base_s
        ),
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
    # Shows what is read and copied. Off, as it takes one more step of each job; give it when you
    # look for savings. See journal/reading-each-buffer-once.md.
    parser.add_argument("--count", action="store_true", help="the bytes that the audit moves")
    parser.add_argument("--old", help="a built checkout of another commit, to take turns as well")
    parser.set_defaults(pin=True, layers=1, modes=["compiled"])
    options = parser.parse_args()
    for parallel, mode in product(options.parallel, options.modes):
        print(f"{parallel}, {mode}, width {options.width}, {options.threads} cores a rank")
        measure(options, parallel, mode)
