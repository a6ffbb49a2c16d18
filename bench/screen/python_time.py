"""The Python time that the audit adds for each layer and micro-batch, under FSDP2.

At width 64 nearly all time is the host's. The slope from 2 to 10 layers leaves out what a step
costs whatever its depth, and takes in each layer's update.
"""

from statistics import median

import turns
from job import arguments, record

DEPTHS, WARM_STEPS = (2, 10), 4

if __name__ == "__main__":
    parser = arguments(__doc__, width=64, rows=1, length=32)
    turns.add_arguments(parser)
    parser.add_argument("--rounds", type=int, default=30)
    parser.set_defaults(threads=1, pin=False)
    options = parser.parse_args()
    for mode in options.modes:
        rounds = {}
        for options.layers in DEPTHS:
            with (
                turns.job(options, "fsdp", mode, False) as plain,
                turns.job(options, "fsdp", mode, True) as audited,
            ):
                steps = [(plain.step(), audited.step()) for _ in range(WARM_STEPS + options.rounds)]
            rounds[options.layers] = steps[WARM_STEPS:]
        for clock in "wall_s", "cpu_s":
            shallow, deep = (
                [median(getattr(step, clock) for step in job) for job in zip(*each, strict=True)]
                for each in rounds.values()
            )
            calls = (DEPTHS[1] - DEPTHS[0]) * options.micro_batches
            base_ms, audited_ms = (
                1e3 * (b - a) / calls for a, b in zip(shallow, deep, strict=True)
            )
            print(
                f"{mode}, {'by the clock' if clock == 'wall_s' else 'in processor time'}: "
                f"{audited_ms - base_ms:.1f} ms added to {base_ms:.1f} ms",
                flush=True,
            )
            record(options, job=mode, clock=clock, base_ms=base_ms, added_ms=audited_ms - base_ms)
