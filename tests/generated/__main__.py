"""Checks many generated jobs: make generated-jobs ARGS='--seed 7 --jobs 100'"""

import argparse
import json
import secrets
import shutil
import sys
import tempfile
import time
from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from itertools import islice
from pathlib import Path

from tests.generated.options import CHOICES, Options, drawn, pairs, possible_pairs
from tests.generated.story import Story
from tests.support.service import running_service


def check(job: Options) -> list[str]:
    """Returns what is to be counted of it. The files of a job that fails are kept."""
    root, began_s = Path(tempfile.mkdtemp(prefix="generated-")), time.monotonic()
    try:
        with running_service(root / "service") as service:
            outcome = Story(root, service, job).check()
        shutil.rmtree(root, ignore_errors=True)
        counts = ["refused" if outcome.refusals else "proved", *sorted(outcome.detours)]
        details = outcome.refusals
    except Exception as error:
        counts, details = ["FAILED"], [f"{type(error).__name__}: {error}", str(root)]
    head = f"job {job['number']}, {job['kind']}, {time.monotonic() - began_s:.0f} s"
    lines = f"{head}: {'; '.join(counts)}", json.dumps(job), *details
    print("\n    ".join(lines), flush=True)
    return counts


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--seed", type=int, default=secrets.randbelow(1 << 30))
    parser.add_argument("--jobs", type=int, default=100)
    parser.add_argument("--at-once", type=int, default=4, help="each takes two or three cores")
    parser.add_argument("--only", type=int, nargs="+", help="the numbers of the jobs to run")
    given = parser.parse_args()
    print(f"seed {given.seed}", flush=True)
    jobs = list(islice(drawn(given.seed), given.jobs))
    jobs = [jobs[number] for number in given.only] if given.only else jobs
    with ThreadPoolExecutor(given.at_once) as pool:
        totals = Counter(each for counts in pool.map(check, jobs) for each in counts)
    for kind in CHOICES:
        met = {pair for job in jobs if job["kind"] == kind for pair in pairs(job)}
        print(f"{kind}: {len(met)} of {possible_pairs(kind)} pairs of options")
    for what, count in totals.most_common():
        print(f"{count:4} {what}")
    return int("FAILED" in totals)


if __name__ == "__main__":
    sys.exit(main())
