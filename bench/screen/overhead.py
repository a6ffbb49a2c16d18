"""Time added to the forward and backward pass by each level, by sdcguard, and by determinism.

The update is left out, which can only overstate the share. Contenders take turns, and each is
compared with the unwatched passes of its own round, so drift in the machine's speed falls on all.
"""

import copy
import statistics
import time

import torch
from job import Guarded, Job, Screened, arguments, deterministic, unwatched

from replayaudit.torch.screen import LEVELS

parser = arguments(__doc__, width=2048, layers=1, rows=2, length=1024)
parser.add_argument("--rounds", type=int, default=7)
parser.add_argument("--passes", type=int, default=1, help="timed together, for levels that sample")
parser.add_argument("--levels", nargs="*", default=list(LEVELS))
options = parser.parse_args()
job = Job(options)
# One thread's processor time is its time, less what the machine's other work took from it.
clock = time.process_time if (options.device, options.threads) == ("cpu", 1) else time.perf_counter
guarded = copy.copy(job)
guarded.model = copy.deepcopy(job.model)


def racing(work):
    deterministic(False)
    work()
    deterministic(True)


def timed(detector, job):
    if options.device != "cpu":
        torch.cuda.synchronize()
    start = clock()
    for _ in range(options.passes):
        assert not detector(job.gradient), "false alarm"
        job.loss.item()
    return (clock() - start) / options.passes


contenders = {"unwatched": (unwatched, job), "unwatched, any kernels": (racing, job)}
contenders |= {f"screen, {level}": (Screened(level), job) for level in options.levels}
contenders["sdcguard, every step"] = Guarded(guarded.model), guarded
for detector, its_job in [(Screened("full"), job)] * 2 + list(contenders.values()):
    detector(its_job.gradient)  # Kernels are compiled here.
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
