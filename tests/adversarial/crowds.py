"""fuzz.py with up to four faulty hosts in a step, and two-stage sums: crowds.py FIRST LAST."""

import sys
import tempfile
from pathlib import Path
from unittest import mock

import combine
import draw
import fuzz


def drawn(r):
    hosts, chips = r.choice([(7, 1), (8, 1), (9, 1), (10, 1), (6, 2)])
    job = {"hosts": hosts, "workers_per_host": chips, "steps": fuzz.STEPS, "checkpoint_every": 4}
    job |= {
        "micro_batches": 2,
        "features": r.choice([[], combine.FEATURES]),
        "width": 16,
        "rows": 8,
    }
    how = {"on_named": r.choice(["continue", "repair"])} | r.choice([{}, {"replay_share": 1}])
    step, faults = r.choice([1, 4, 5, 8]), []
    for host in r.sample(range(hosts), r.randint(2, min(4, hosts - 3))):
        fault = draw.corruption(r, f"c{host}", None) | {"onset": None, "every": None, "rate": None}
        faults.append(fault | {"chips": [f"h{host}w0"], "steps": [step]})
    return job, how, faults


if __name__ == "__main__":
    seeds = range(int(sys.argv[1]), int(sys.argv[2]) + 1)
    with tempfile.TemporaryDirectory() as scratch, mock.patch.object(fuzz, "drawn", drawn):
        sys.exit(bool(fuzz.fuzz(seeds, Path(scratch))))
