"""Counts what the audit has the host do in a sound step: Python frames, tallies and device reads.

A busy machine does not disturb counts. Two ranks train a narrow Llama, and rank 0 reports.
"""

import re
import signal
import sys
import tempfile
import time
import traceback
from collections import Counter
from contextlib import contextmanager
from functools import partial
from pathlib import Path

import torch
import torch.distributed as dist
from job import Job, arguments, record
from torch.nn.parallel import DistributedDataParallel
from turns import RANKS, shard

from replayaudit.torch.replay.gradients import GradientAudit

WARM_STEPS, EVERY_S = 6, 0.001
OURS = re.compile(r".*/replayaudit/(?!standin)")
#: Each wait, by the function that makes it. On a CPU `resolve` finds nothing to wait for, so device
#: reads are counted by `make estimate`.
WAITS = {"tallies": "group/tally.py:Tally.take"}


def name_of(code):
    """That of a function of the audit's, or ""."""
    ours = OURS.match(code.co_filename)
    return f"{code.co_filename[ours.end() :]}:{code.co_qualname}" if ours else ""


def frames_of(step):
    codes = Counter()
    sys.setprofile(lambda frame, event, _: event == "call" and codes.update([frame.f_code]))
    step()
    sys.setprofile(None)
    return sum((Counter({name_of(code): count}) for code, count in codes.items()), Counter())


@contextmanager
def sampling():
    """Gives this thread's processor seconds within each of the audit's functions, at the end."""
    stacks, spent_s, last_s = Counter(), Counter(), [time.thread_time()]

    def look(_, frame):
        since_s = time.thread_time() - last_s[0]
        stacks[tuple(each.f_code for each, _ in traceback.walk_stack(frame))] += since_s
        last_s[0] = time.thread_time()
        signal.setitimer(signal.ITIMER_REAL, EVERY_S)

    signal.signal(signal.SIGALRM, look)
    signal.setitimer(signal.ITIMER_REAL, EVERY_S)
    yield spent_s
    signal.signal(signal.SIGALRM, signal.SIG_IGN)
    for stack, each_s in stacks.items():
        spent_s.update(dict.fromkeys(map(name_of, stack), each_s))


def train(rank, options, parallel, mode, folder):
    torch.set_num_threads(1)
    torch.utils.deterministic.fill_uninitialized_memory = False
    store = dist.FileStore(f"{folder}/store", RANKS)
    dist.init_process_group("gloo", store=store, rank=rank, world_size=RANKS)
    if parallel == "ddp":
        job = Job(options, "dense", DistributedDataParallel)
    else:
        job = Job(options, "dense", partial(shard, options.dtype), torch.float32)
    job.wrap_layers(mode)
    GradientAudit.is_due = lambda _, step: step == 1
    audit = job.audit(folder)
    steps, gradient = audit.steps(WARM_STEPS + 4 + options.profile), audit.gradient(job.gradient)

    def step():
        gradient(job.batch(next(steps), rank))
        job.update()

    for _ in range(WARM_STEPS):
        step()
    frames = min((frames_of(step) for _ in range(4)), key=Counter.total)  # not an outlier's sample
    with sampling() as spent_s:
        for _ in range(options.profile):
            step()
    next(steps, None)
    if rank == 0:
        results = {"the job's frames": frames.pop(""), "the audit's frames": frames.total()}
        results |= {wait: frames[name] for wait, name in WAITS.items()}
        print(f"{parallel}, {mode}:", "; ".join(f"{k} {v}" for k, v in results.items()))
        for name, each_s in spent_s.most_common(options.top):
            print(f"{1e3 * each_s / options.profile:7.2f} ms {frames[name]:6} {name or 'all'}")
        record(options, job=f"{parallel}, {mode}", **results)


if __name__ == "__main__":
    parser = arguments(__doc__, width=64, rows=1, length=32)
    parser.add_argument("--parallel", nargs="+", default=["fsdp", "ddp"], choices=["ddp", "fsdp"])
    parser.add_argument("--profile", type=int, default=0, help="steps to time, by function")
    parser.add_argument("--top", type=int, default=60, help="functions to show of that")
    parser.set_defaults(layers=8, modes=["eager"])
    options = parser.parse_args()
    for parallel in options.parallel:
        for mode in options.modes:
            with tempfile.TemporaryDirectory(ignore_cleanup_errors=True) as folder:
                torch.multiprocessing.spawn(train, (options, parallel, mode, Path(folder)), RANKS)
