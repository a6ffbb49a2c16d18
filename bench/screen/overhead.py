"""Time added to the forward and backward pass by each level, by sdcguard, and by determinism.

The update is left out, which can only overstate the share. Contenders take turns, and each is
compared with the unwatched passes of its own round, so drift in the machine's speed falls on all.
"""

import copy
import statistics
import time
from collections import Counter

import torch
from job import Guarded, Job, Screened, arguments, deterministic, unwatched

from replayaudit.torch.screen import LEVELS, Screen

parser = arguments(__doc__, width=2048, layers=1, rows=2, length=1024)
parser.add_argument("--rounds", type=int, default=5)
parser.add_argument("--passes", type=int, default=1, help="timed together, for levels that sample")
parser.add_argument("--levels", nargs="*", default=list(LEVELS), help="full is always measured")
options = parser.parse_args()
on_cpu = options.device == "cpu"
# One thread's processor time is its time, less what the machine's other work took from it.
clock = time.process_time if on_cpu and options.threads == 1 else time.perf_counter
spent = Counter()


class Stopwatch(Screen):
    """On a shared CPU whole passes vary by more than the checks cost, so time the checks too."""

    def _check(self, kind, *args):
        start = clock()
        wrong = super()._check(kind, *args)
        spent[kind] += clock() - start
        return wrong


def racing(work):
    deterministic(False)
    work()
    deterministic(True)


def timed(detector, job):
    if not on_cpu:
        torch.cuda.synchronize()
    start = clock()
    for _ in range(options.passes):
        assert not detector(job.gradient), "false alarm"
        job.loss.item()
    return (clock() - start) / options.passes


job, full = Job(options), Screened("full")
full.screen = Stopwatch("full")
guarded = copy.copy(job)
guarded.model = copy.deepcopy(job.model)
contenders = {"unwatched": (unwatched, job), "unwatched, any kernels": (racing, job)}
contenders |= {f"screen, {level}": (Screened(level), job) for level in options.levels}
contenders["screen, full"] = full, job
contenders["sdcguard, every step"] = Guarded(guarded.model), guarded
for detector, its_job in [(full, job)] * 2 + ([] if on_cpu else list(contenders.values())):
    detector(its_job.gradient)  # Kernels are compiled here.
spent.clear()

times = {name: [] for name in contenders}
coverage = {name: [] for name in contenders}
for _ in range(options.rounds):
    for name, (detector, its_job) in contenders.items():
        times[name].append(timed(detector, its_job))
        if isinstance(detector, Screened):
            coverage[name].append(detector.report.coverage)

print("| | seconds | added | range | coverage | tolerance |\n|---|---|---|---|---|---|")
for name, (detector, _) in contenders.items():
    added = [own / base - 1 for own, base in zip(times[name], times["unwatched"], strict=True)]
    seen = " | "
    if coverage[name]:
        seen = f"{statistics.mean(coverage[name]):.1%} | {detector.report.tolerance:.2g}"
    print(
        f"| {name} | {statistics.median(times[name]):.4f} | {statistics.median(added):+.1%} "
        f"| {min(added):+.1%} to {max(added):+.1%} | {seen} |"
    )
if on_cpu:
    rest = sum(times["screen, full"]) * options.passes - spent.total()
    print("Time inside the checks, against the rest of the same passes, weighted by each level:")
    for name, level in LEVELS.items():
        cost = sum(seconds * getattr(level, kind) for kind, seconds in spent.items())
        print(f"  {name}: {cost / rest:+.1%}")
