"""The Python time that the audit adds for each layer and micro-batch, under FSDP2.

At width 64 nearly all time is the host's. The slope from 2 to 10 layers leaves out what a step
costs whatever its depth, and takes in each layer's update. A machine's speed drifts, so each round
has one step of every job at both depths, and gives a slope of its own.
"""

import math
from contextlib import ExitStack
from statistics import mean, median

import rank
import turns
from job import arguments, record

#: The replay log's trial is over by then.
DEPTHS, WARM_STEPS = (2, 10), 10


def slopes_ms(rounds, clock, calls):
    """For each kind of job, the time of a layer in each round."""
    pairs = (zip(shallow, deep, strict=True) for shallow, deep in rounds)
    slopes = ([1e3 * (getattr(b, clock) - getattr(a, clock)) / calls for a, b in p] for p in pairs)
    return list(zip(*slopes, strict=True))


def interval(values):
    """Holds their distribution's median, with a chance of 95%."""
    ordered, at = sorted(values), max(0, math.floor(len(values) / 2 - 0.98 * len(values) ** 0.5))
    return ordered[at], ordered[-1 - at]


def measure(options, mode):
    kinds = ["deterministic", "audited", *options.old]
    with ExitStack() as stack:
        depths = []
        for options.layers in DEPTHS:
            depths += [stack.enter_context(turns.jobs(options, "fsdp", mode, kinds))]
        count = WARM_STEPS + options.rounds
        rounds = [[[job.step() for job in jobs] for jobs in depths] for _ in range(count)]
    sound = [(a, b) for a, b in rounds[WARM_STEPS:] if not any(each.replayed for each in a + b)]
    for clock in "wall_s", "cpu_s":
        base, *others = slopes_ms(sound, clock, (DEPTHS[1] - DEPTHS[0]) * options.micro_batches)
        added, *olds = ([b - a for a, b in zip(base, each, strict=True)] for each in others)
        olds_ms, (low_ms, high_ms) = [round(median(each), 1) for each in olds], interval(added)
        print(
            f"{mode}, {'by the clock' if clock == 'wall_s' else 'in processor time'}: "
            f"{median(added):.1f} ms ({low_ms:.1f} to {high_ms:.1f}; mean {mean(added):.1f}) "
            f"added to {median(base):.1f} ms",
            *(f"({path}: {ms} ms)" for path, ms in zip(options.old, olds_ms, strict=True)),
            flush=True,
        )
        results = {"base_ms": median(base), "added_ms": median(added), "old_added_ms": olds_ms}
        results |= {"interval_ms": [low_ms, high_ms], "mean_added_ms": mean(added)}
        record(options, job=mode, clock=clock, **results)


if __name__ == "__main__":
    parser = arguments(__doc__, width=64, rows=1, length=32)
    rank.add_arguments(parser)
    parser.add_argument("--rounds", type=int, default=60)
    parser.add_argument("--old", nargs="*", default=[], help="built checkouts, to take turns too")
    parser.set_defaults(threads=1, pin=False, review=0, fill=False)
    options = parser.parse_args()
    for mode in options.modes:
        measure(options, mode)
