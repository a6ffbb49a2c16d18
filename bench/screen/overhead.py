"""What the whole audit adds to a Llama's step by the clock, and to its peak memory.

Audited jobs take turns with two unaudited ones on the same cores, which the service and the agents
share. One is deterministic, as the audit asks, and the other is the user's unchanged job.

A sample is timed, and charged to every step at its true rate. So is a checkpoint, which the
deterministic job saves with PyTorch's `async_save`. A start is all that the first steps cost more.
"""

from itertools import product
from pathlib import Path
from statistics import mean

import rank
import turns
from job import arguments, record

from replayaudit.torch.replay.gradients import DEFAULT_SHARE
from replayaudit.torch.settings import TorchSettings

STEPS_OF_A_RUN = 200
CHECKPOINT_EVERY = TorchSettings(run="bench", folder=".", spool=".").checkpoint_every


def time_steps(options, parallel, mode):
    """For each kind of job, its steps by phase. Also the audited job's time by part."""
    kinds = ["unchanged", "deterministic", "audited", *options.old]
    steps, parts = {kind: {} for kind in kinds}, {}
    with turns.jobs(options, parallel, mode, kinds) as started:
        jobs = dict(zip(kinds, started, strict=True))

        def run(phase, order="", among=kinds):
            # The order of the turns changes, in case a place in it matters.
            first = len(steps["audited"].get(phase, ())) % len(among)
            among = among[first:] + among[:first]
            found = turns.steps_by_turns([jobs[kind] for kind in among], order)
            for kind, step in zip(among, found, strict=True):
                steps[kind].setdefault(phase, []).append(step)

        for _ in range(options.warm):
            run("start", "start")
        for _ in range(options.rounds):
            run("usual")
        for phase in () if options.pretend else ("sample", "save"):
            run(phase, phase, kinds[1:])
            run(phase, "", kinds[1:])  # It has the update's part of a sample, or a save's writing.
        if options.account:
            parts = jobs["audited"].step("account").parts
    return steps, parts


def seconds(steps):
    return sum(step.wall_s for step in steps)


def peak_of(steps):
    return max(step.peak_bytes for step in steps)


def costs(own, deterministic, unchanged):
    """Each is a job's steps by phase."""
    usual_s = mean(step.wall_s for step in deterministic["usual"])
    ratio = seconds(own["usual"]) / seconds(deterministic["usual"])

    def beyond_usual(phase):
        """In unaudited steps. The baseline's turns show how fast the machine was just then."""
        extra_s = seconds(own[phase]) - seconds(deterministic[phase])
        if phase == "sample":
            return extra_s * len(own[phase]) / seconds(deterministic[phase]) - 2 * (ratio - 1)
        return extra_s / usual_s - len(own[phase]) * (ratio - 1)

    def added(base, rare):
        pairs = zip(own["usual"], base["usual"], strict=True)
        each = [(a.wall_s + rare * usual_s) / b.wall_s - 1 for a, b in pairs]
        return mean(each), f"{mean(each):+.1%} ({min(each):+.1%} to {max(each):+.1%})"

    rare, peak, found = 0.0, peak_of(deterministic["usual"]), {}
    start = beyond_usual("start")
    if "sample" in own:
        assert own["sample"][0].replayed
        sample, save = beyond_usual("sample"), max(0, beyond_usual("save"))
        rare = sample * DEFAULT_SHARE + save / CHECKPOINT_EVERY
        found["steps for a sample, a save"] = f"{sample:.1f}, {save:.1f}"
    found["steps for a start"] = f"{start:.1f}"
    found["peak memory"] = f"{peak_of(own['usual']) / peak - 1:+.1%}"
    if "sample" in own:
        found["in a sampled step"] = f"{peak_of(own['sample']) / peak - 1:+.1%}"
    if outliers := sum(step.replayed for step in own["usual"]):
        found["timed steps with an outlier's sample"] = outliers
    return found | {
        "time added": added(deterministic, rare)[1],
        "over the unchanged job": added(unchanged, rare)[1],
        "with a start too": f"{added(unchanged, rare + start / STEPS_OF_A_RUN)[0]:+.1%}",
    }


def measure(options, parallel, mode):
    steps, parts = time_steps(options, parallel, mode)
    unchanged, deterministic = steps.pop("unchanged"), steps.pop("deterministic")
    base_s, bases = mean(step.wall_s for step in deterministic["usual"]), deterministic["usual"]
    tokens = options.rows * options.length * options.micro_batches
    gflops = 6 * tokens * bases[0].parameters / base_s / 1e9
    baseline = f"{base_s:.2f} s, {gflops:.0f} GFLOP/s a rank, {peak_of(bases) / 1e9:.1f} GB"
    print(f"  deterministic: {baseline}")
    for part in sorted(parts, key=parts.get, reverse=True):
        print(f"  {parts[part]:7.3f} s {parts[part] / base_s:6.1%} {part}")
    results = {Path(k).name: costs(own, deterministic, unchanged) for k, own in steps.items()}
    for name, found in results.items():
        print(f"  {name}:", "; ".join(f"{what} {value}" for what, value in found.items()))
    record(options, job=f"{parallel}, {mode}", baseline=baseline, parts=parts, **results)


def parser_of_options():
    parser = arguments(__doc__, width=4096, rows=2, length=2048)
    rank.add_arguments(parser)
    parser.add_argument("--parallel", nargs="+", default=["fsdp"], choices=["ddp", "fsdp"])
    parser.add_argument("--threads", type=int, default=1)
    parser.add_argument("--rounds", type=int, default=4)
    parser.add_argument("--warm", type=int, default=3, help="steps that count as the start")
    # Shows where the time goes. Off, as it takes one more step; give it when you look for savings.
    # Gain not measured; no journal entry.
    parser.add_argument("--account", action="store_true", help="of one more audited step, by part")
    parser.add_argument("--old", nargs="*", default=[], help="built checkouts, to take turns too")
    parser.set_defaults(pin=True, layers=1, modes=["compiled"])
    return parser


if __name__ == "__main__":
    options = parser_of_options().parse_args()
    for parallel, mode in product(options.parallel, options.modes):
        print(f"{parallel}, {mode}, width {options.width}, {options.threads} cores a rank")
        measure(options, parallel, mode)
