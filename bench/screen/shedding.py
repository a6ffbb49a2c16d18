"""What each check that the budget may shed costs by itself, by whole steps and by the clocks.

One process is rank 0 of many (pretend.py), on one thread. In each round it makes, in a drawn order,
a step with every check, one without each check, one without them all, a timed one, and a step of an
unaudited twin. Steps are timed by processor time, so other work on the machine matters less.
"""

import random
import tempfile
import time
from collections import defaultdict
from functools import partial
from pathlib import Path
from statistics import median, stdev
from unittest.mock import patch

import pretend
import torch
from job import Job, arguments, record
from rank import shard

from replayaudit.torch import clocks
from replayaudit.torch.screen.levels import Shed
from replayaudit.torch.step.spending import Spending

KINDS = {"every check": Shed.NOTHING, "timed": Shed.NOTHING, "all three": ~Shed.NOTHING}
KINDS |= {"gathers": Shed.GATHERS, "results": Shed.RESULTS, "products": Shed.PRODUCTS}
WARM_ROUNDS = 2


def measure(options, mode, folder):
    plain, job = (
        Job(options, wrap=partial(shard, options.dtype), dtype=torch.float32) for _ in "ab"
    )
    for each in plain, job:
        each.wrap_layers(mode)
    audit, kind = job.audit(folder, replay_log=False), ""
    steps, gradient = audit.steps(10**9), audit.gradient(job.gradient)
    patch.object(Spending, "begin", lambda *_: KINDS[kind]).start()
    seconds, clocked, draws = defaultdict(list), defaultdict(list), random.Random(options.seed)
    for _ in range(WARM_ROUNDS + options.rounds):
        for kind in draws.sample([*KINDS, "unaudited"], len(KINDS) + 1):
            own = plain if kind == "unaudited" else job
            batch, began_s = own.batch(len(seconds[kind])), time.thread_time()
            stopwatch = clocks.Stopwatch(torch.device("cpu")) if kind == "timed" else None
            if own is job:
                next(steps)
            (gradient if own is job else own.gradient)(batch)
            own.update()
            seconds[kind].append(time.thread_time() - began_s)
            if stopwatch:
                stopwatch.stop()
                for part, spent_s in (parts := stopwatch.read()).items():
                    clocked[part].append(100 * spent_s / parts["job"])
    base_s = median(seconds["unaudited"][WARM_ROUNDS:])

    def less(more, fewer):
        """In points: the median over the rounds, and its standard error."""
        pairs = list(zip(seconds[more], seconds[fewer], strict=True))[WARM_ROUNDS:]
        points = [100 * (a - b) / base_s for a, b in pairs]
        return round(median(points), 2), round(1.25 * stdev(points) / len(points) ** 0.5, 2)

    found = {"every check costs": less("every check", "unaudited")}
    found["the clocks cost"] = less("timed", "every check")
    found |= {f"shedding {each} saves": less("every check", each) for each in list(KINDS)[2:]}
    found["by the clocks"] = {k: round(median(v), 2) for k, v in clocked.items() if k != "job"}
    print(f"{mode}, {base_s:.2f} s:", found)
    record(options, mode=mode, baseline_s=base_s, **found)


if __name__ == "__main__":
    parser = arguments(__doc__, width=1024, rows=1, length=1024)
    parser.add_argument("--pretend", type=int, default=256, help="the number of ranks")
    parser.add_argument("--rounds", type=int, default=30)
    parser.set_defaults(modes=["compiled"])
    options = parser.parse_args()
    if len(options.modes) > 1:
        parser.error("give one mode")
    torch.set_num_threads(1)
    clocks.wall_s = time.thread_time
    patch.object(Spending, "needs_ends", True).start()
    pretend.to_be_one_of(options.pretend, torch.device("cpu"))
    with tempfile.TemporaryDirectory(ignore_cleanup_errors=True) as name:
        measure(options, options.modes[0], Path(name))
