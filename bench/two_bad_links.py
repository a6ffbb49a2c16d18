"""Several chips of one job damage messages, in turns. How often is a healthy one convicted?

See journal/telling-a-links-ends-apart.md. Each job has 8 chips, and each faulty chip errs 4 times,
as it would in 20,000 steps at 1 in 5,000. The judge names a chip only if the workers convict it.
"""

import argparse
import multiprocessing
import os
import random
import tempfile
from collections import Counter
from itertools import chain
from pathlib import Path

os.environ["OPENBLAS_NUM_THREADS"] = "1"

from campaign import pin_to_one_core

from replayaudit.record import checkpoint
from replayaudit.standin.local import train

OUTPUTS = ["sent", "received"]


def outcome(count: int, errors: int, seed: int) -> list[str]:
    rng = random.Random(seed)
    hosts, chips = rng.choice([(8, 1), (4, 2)])
    faulty = [f"h{host}w{rng.randrange(chips)}" for host in rng.sample(range(hosts), count)]
    faults = [
        {"chips": [chip], "output": rng.choice(OUTPUTS), "onset": 1 + i, "every": count}
        for i, chip in enumerate(faulty)
    ]
    steps = count * errors
    job = {"hosts": hosts, "workers_per_host": chips, "steps": steps, "checkpoint_every": steps}
    job |= {"micro_batches": 1, "on_named": "repair"}
    with tempfile.TemporaryDirectory() as folder:
        record = train(job | {"folder": f"{folder}/run"}, Path(folder), faults, seed)
        serials = checkpoint.read_lineage(Path(record.of("checkpoint")[-1]["path"])).convicted
    convicted = {serial.partition("/")[2] for serial in serials}
    found = {"a healthy chip convicted": convicted - {*faulty}, "one missed": {*faulty} - convicted}
    return [name for name, chips in found.items() if chips] or ["all and no other"]


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--jobs", type=int, default=200)
    parser.add_argument("--faulty", type=int, default=2, help="faulty chips in each job")
    parser.add_argument("--errors", type=int, default=4, help="how often each of them errs")
    parser.add_argument("--processes", type=int, default=os.cpu_count())
    args = parser.parse_args()
    with multiprocessing.Pool(args.processes, pin_to_one_core) as pool:
        jobs = [(args.faulty, args.errors, seed) for seed in range(args.jobs)]
        print(dict(Counter(chain(*pool.starmap(outcome, jobs)))))


if __name__ == "__main__":
    main()
