"""What an audited int8 job costs: against the fastest floating-point job, and against itself.

The jobs run one after another on the same cores, since at width 8,192 each needs much of 128 GB.
The last step of an int8 job is not timed. It gives the account, part by part.
"""

import os
import re
from argparse import Namespace
from itertools import product
from pathlib import Path
from statistics import median

import turns
from job import record
from overhead import whole_step_arguments

FLOATS = "float32", "bfloat16"
JOBS = *FLOATS, "int8", "audited"


def run(options, parallel, mode, name):
    """Returns the job's median step in seconds, and its account."""
    keys = {"model": "dense", "dtype": name} if name in FLOATS else {"model": "int8"}
    with turns.job(Namespace(**vars(options) | keys), parallel, mode, name == "audited") as step:
        steps = [step() for _ in range(1 + options.warm + options.rounds)][-options.rounds :]
        parts = {} if name in FLOATS else step(accounted=True).parts
    step_s = median(each.wall_s for each in steps)
    tokens = options.rows * options.length * options.micro_batches
    times = " ".join(f"{each.wall_s:.2f}" for each in steps)
    rate = 6 * tokens * steps[0].parameters / step_s / 1e9
    peak = max(each.peak_bytes for each in steps) / 1e9
    print(f"  {name}: {times} s; {rate:.0f} G operations/s and {peak:.1f} GB a rank", flush=True)
    return step_s, parts


def measure(options, parallel, mode):
    times, accounts = {}, {}
    for name in options.jobs:
        times[name], accounts[name] = run(options, parallel, mode, name)
    plain, audited = accounts.get("int8", {}), accounts.get("audited", {})
    print(f"  {'seconds':40} unaudited  audited")
    for part in sorted({*plain, *audited}, key=lambda part: -(plain | audited)[part]):
        print(f"  {part:40} {plain.get(part, 0):9.2f}{audited.get(part, 0):9.2f}")
    fastest = min((name for name in times if name in FLOATS), key=times.get, default=None)
    for name, base in ("int8", fastest), ("audited", fastest), ("audited", "int8"):
        if name in times and base in times:
            print(f"  {name} against {base}: {times[name] / times[base] - 1:+.1%}")
    record(options, job=f"{parallel}, {mode}", seconds=times, accounts=accounts)


if __name__ == "__main__":
    parser = whole_step_arguments(__doc__)
    parser.add_argument("--jobs", nargs="+", default=JOBS, choices=JOBS)
    parser.add_argument("--rotate", action="store_true", help="in the int8 jobs")
    parser.set_defaults(modes=["compiled"], rounds=3, fused=True)
    os.environ.setdefault("THP_MEM_ALLOC_ENABLE", "1")  # Huge pages make every job faster.
    options = parser.parse_args()
    print(re.search(r"model name\s*: (.*)|$", Path("/proc/cpuinfo").read_text())[1])
    for parallel, mode in product(options.parallel, options.modes):
        print(f"{parallel}, {mode}, width {options.width}, {options.threads} cores a rank")
        measure(options, parallel, mode)
