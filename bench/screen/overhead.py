"""What the whole audit adds to a Llama's step by the clock, and to its peak memory.

Audited jobs take turns with two unaudited ones on the same cores, which the service and the agents
share. One is deterministic, as the audit asks, and the other is the user's unchanged job.

A sample is timed, and charged to every step at its true rate. So is a checkpoint, which the
deterministic job saves with PyTorch's `async_save`. A start is all that the first steps cost more.

The row "all" has every check, as a run's first 1,000 steps do. The audit then chooses a plan by its
own clocks. Each kind of step in that plan is timed, and the row "budget" mixes them in its shares.
"""

import sys
from itertools import product
from pathlib import Path
from statistics import mean

import orders
import rank
import turns
from job import arguments, record

#: The last two are the audit's defaults. A rank imports this file, and may have an older library.
STEPS_OF_A_RUN, CHECKPOINT_EVERY, TIMED_PERCENT = 200, 200, 2
#: In % added. A sample, a save and a start are in unaudited steps.
COLUMNS = "time", "best round", "worst", "over unchanged", "with a start", "memory", "in a sample"


def time_steps(options, parallel, mode):
    """For each kind of job, its steps by phase. Also the audited job's time by part."""
    kinds = ["unchanged", "deterministic", "audited", *options.old]
    steps, parts = {kind: {} for kind in kinds}, {}
    rare = () if options.pretend else ("sample",) if options.brief else ("sample", "save")
    options.review = options.warm + options.rounds + 2 * len(rare)
    with turns.jobs(options, parallel, mode, kinds) as started:
        jobs = dict(zip(kinds, started, strict=True))

        def run(phase, order="", among=kinds):
            # The order of the turns changes, in case a place in it matters.
            first = len(steps["audited"].get(phase, ())) % len(among)
            among = among[first:] + among[:first]
            found = turns.steps_by_turns([jobs[kind] for kind in among], order)
            print(phase, *(f"{each.wall_s:.2f}" for each in found), file=sys.stderr)
            for kind, step in zip(among, found, strict=True):
                steps[kind].setdefault(phase, []).append(step)

        for _ in range(options.warm):  # This fills the compiler's cache for the others.
            jobs["unchanged"].step()
        for _ in range(options.warm):
            run("start", "start", kinds[1:])
        for _ in range(options.rounds):
            run("usual")
        for phase in rare:
            for order in phase, "":  # The second has the update's part, or a save's writing.
                run(phase, order, kinds[1:3] if options.brief else kinds[1:])
        percent, _, sheds_hashes = [*steps["audited"].values()][-1][-1].plan
        phases = list(orders.LOTS) if percent < 100 else ["checksums"] * sheds_hashes
        for phase in phases * options.rounds:
            run(phase, phase, kinds[1:3])
        if options.account:
            parts = jobs["audited"].step("account").parts
    return steps, parts


def seconds(steps):
    return sum(step.wall_s for step in steps)


def peak_of(steps):
    return max(step.peak_bytes for step in steps)


class Costs:
    """Those of one audited job. Each argument is a job's steps by phase."""

    def __init__(self, own, deterministic, unchanged):
        self._own, self._base = own, deterministic
        self._usual = seconds(own["usual"]) / seconds(deterministic["usual"]) - 1
        self._deterministic = seconds(deterministic["usual"]) / seconds(unchanged["usual"])
        self.start, self.sample = self._beyond_usual("start"), self._beyond_usual("sample")
        self.save = max(0, self._beyond_usual("save"))
        assert "sample" not in own or own["sample"][0].replayed

    def row(self, percent, sample_period, sheds_hashes):
        """The figures of `COLUMNS` under that plan."""
        own, shares = self._own, {"usual": 1.0}
        if sheds_hashes or percent < 100:
            timed = TIMED_PERCENT / 100
            shares = {"usual": timed, "checksums": percent / 100 - timed}
            shares["no checksums"] = 1 - percent / 100
        rounds = [
            [share * (a.wall_s / b.wall_s - 1) for a, b in self._pairs(phase)]
            for phase, share in shares.items()
            if share
        ]
        rare = self.sample / sample_period + self.save / CHECKPOINT_EVERY
        added = [sum(each) + rare for each in zip(*rounds, strict=True)]
        with_start = mean(added) + self.start / STEPS_OF_A_RUN
        over_unchanged = [(1 + x) * self._deterministic - 1 for x in (mean(added), with_start)]
        peaks = (peak_of(own[each]) for each in ("usual", "sample") if each in own)
        memory = [each / peak_of(self._base["usual"]) - 1 for each in peaks]
        figures = mean(added), min(added), max(added), *over_unchanged, *memory
        return dict(zip(COLUMNS, (round(100 * each, 1) for each in figures), strict=False))

    def _pairs(self, phase):
        return zip(self._own[phase], self._base[phase], strict=True)

    def _beyond_usual(self, phase):
        """What its steps cost more than usual ones, in unaudited steps."""
        if phase not in self._own:
            return 0.0
        own, base = self._own[phase], self._base[phase]
        # The baseline's turns show how fast the machine was just then, unless it too did more.
        step_s = mean(each.wall_s for each in self._base[phase if phase == "sample" else "usual"])
        return (seconds(own) - seconds(base)) / step_s - len(own) * self._usual


def measure(options, parallel, mode):
    steps, parts = time_steps(options, parallel, mode)
    unchanged, deterministic = steps.pop("unchanged"), steps.pop("deterministic")
    base_s = mean(step.wall_s for step in deterministic["usual"])
    baseline = f"{base_s:.2f} s, {peak_of(deterministic['usual']) / 1e9:.1f} GB"
    ranks = f", 1 of {options.pretend}" * bool(options.pretend)
    print(f"{options.model} {parallel} {mode} {options.width}{ranks}: {baseline}")
    for part in sorted(parts, key=parts.get, reverse=True):
        print(f"  {parts[part]:7.3f} s {parts[part] / base_s:6.1%} {part}")
    results = {}
    for kind, own in steps.items():
        costs, last = Costs(own, deterministic, unchanged), [*own.values()][-1][-1]
        rare = (each for each in ("sample", "save", "start") if each in own)
        notes = " ".join(f"{each} {getattr(costs, each):.1f}" for each in rare)
        notes += " log" * last.logs + " OUTLIER" * any(step.replayed for step in own["usual"])
        rows = {"all" if kind == "audited" else Path(kind).name: (rank.EVERY_CHECK, notes)}
        if kind == "audited":
            note = "checksums {}%, sample 1/{}".format(*last.plan) + f", told {100 * last.told:.1f}"
            rows["budget"] = last.plan, note
        for name, (plan, note) in rows.items():
            results[name] = (row := costs.row(*plan)) | {"notes": note}
            print(f" {name:6}", *(f"{each:4}" for each in row.values()), note, flush=True)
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
    # Saves a quarter of the steps. Off, as it leaves out checkpoints, which cost under 0.2 points;
    # give it where steps are long. See journal/timing-jobs-as-users-have-them.md.
    parser.add_argument("--brief", action="store_true", help="no saves, nor samples of `--old`")
    parser.add_argument("--old", nargs="*", default=[], help="built checkouts, to take turns too")
    parser.set_defaults(pin=True, layers=1, modes=["compiled"])
    return parser


if __name__ == "__main__":
    options = parser_of_options().parse_args()
    print("% added:", ", ".join(COLUMNS), file=sys.stderr)
    for parallel, mode in product(options.parallel, options.modes):
        measure(options, parallel, mode)
