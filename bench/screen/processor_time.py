"""What the audit adds to the processor time of a step, by function. It needs Linux's `perf`.

It counts every thread and process of a job, and busy neighbours change it far less than a clock.
It misses cores that idle while they wait for one thread. The options are those of overhead.py.
"""

import re
import signal
import subprocess
import tempfile
import time
from collections import Counter
from pathlib import Path

import overhead
import psutil
import turns
from job import record

SAMPLES_A_SECOND, SHOWN = 499, 30
#: The functions of these are taken together.
WHOLE = re.compile(r"libpython|python3|libgomp|libc10\.|libtorch_python|zstd")


def seconds_by_function(jobs, order, rounds):
    """For each job, the mean over its ranks and over so many steps."""
    with tempfile.TemporaryDirectory() as folder:
        files, recorders = [Path(folder, str(at)) for at in range(len(jobs))], []
        for job, file in zip(jobs, files, strict=True):
            ranks = [psutil.Process(rank.pid) for rank in job.ranks]
            processes = ranks + [child for rank in ranks for child in rank.children(recursive=True)]
            command = ["perf", "record", "-q", "-e", "cpu-clock", "-F", str(SAMPLES_A_SECOND), "-N"]
            ids = ",".join(str(each.pid) for each in processes)
            recorders.append(subprocess.Popen([*command, "-o", file, "-p", ids]))
        time.sleep(2)
        steps = [turns.steps_by_turns(jobs, order) for _ in range(rounds)]
        for each in recorders:
            each.send_signal(signal.SIGINT)
            each.wait()
        scale = 1 / (SAMPLES_A_SECOND * rounds * len(jobs[0].ranks))
        return [_read(file, scale) for file in files], steps


def _read(file, scale):
    command = ["perf", "script", "-i", file, "-F", "comm,ip,sym,dso"]
    found = Counter()
    for line in subprocess.check_output(command, text=True, errors="replace").splitlines():
        if place := re.fullmatch(r"\s*(.*?) +[0-9a-f]{4,} (.*) \((.*)\)", line):
            library = Path(place[3]).name
            name = library if WHOLE.search(library) else f"{library}: {place[2][:60]}"
            found["the service and agents" if place[1] == "replayaudit" else name] += scale
    return found


def measure(options, parallel, mode):
    options.review = options.warm + 2  # The step between is timed.
    with turns.jobs(options, parallel, mode, ["deterministic", "audited"]) as jobs:
        for _ in range(options.review + 1):
            turns.steps_by_turns(jobs)
        (base, audited), steps = seconds_by_function(jobs, options.order, options.rounds)
    # The job's products are the same work in both, and show how fast each one's turns were.
    most = base.most_common(1)[0][0]
    speed, total = base[most] / audited[most], base.total()
    added = {name: (audited[name] * speed - base[name]) / total for name in audited | base}
    peaks = [max(each.peak_bytes for each in own) for own in zip(*steps, strict=True)]
    print(f"{total:.2f} s of processor time a rank, {sum(added.values()):+.1%} with the audit")
    print(f"{peaks[0] / 1e9:.2f} GB, {peaks[1] / peaks[0] - 1:+.1%}; plan {steps[-1][1].plan}")
    shown = sorted(added, key=lambda name: -abs(added[name]))[:SHOWN]
    for name in shown:
        print(f"{added[name]:+7.2%} to {base[name] / total:6.2%} {name}")
    record(options, job=f"{parallel}, {mode}", base_s=total, added={n: added[n] for n in shown})


if __name__ == "__main__":
    parser = overhead.parser_of_options()
    parser.description = __doc__
    parser.add_argument("--order", default="", help='such as "checksums"; by default every check')
    options = parser.parse_args()
    measure(options, options.parallel[0], options.modes[0])
