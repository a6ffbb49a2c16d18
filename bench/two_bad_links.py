"""Two chips of one job damage messages, in turns. How often is a third, healthy one convicted?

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


def outcome(links_to_name: int, seed: int) -> list[str]:
    rng = random.Random(seed)
    hosts, chips = rng.choice([(8, 1), (4, 2)])
    faulty = [f"h{host}w{rng.randrange(chips)}" for host in rng.sample(range(hosts), 2)]
    faults = [
        {"chips": [chip], "output": rng.choice(["sent", "received"]), "onset": 1 + i, "every": 2}
        for i, chip in enumerate(faulty)
    ]
    job = {"hosts": hosts, "workers_per_host": chips, "steps": 8, "checkpoint_every": 8}
    job |= {"micro_batches": 1, "on_named": "repair", "links_to_name": links_to_name}
    with tempfile.TemporaryDirectory() as folder:
        record = train(job | {"folder": f"{folder}/run"}, Path(folder), faults, seed)
        serials = checkpoint.read_lineage(Path(record.of("checkpoint")[-1]["path"])).convicted
    convicted = {serial.partition("/")[2] for serial in serials}
    found = {"a healthy chip convicted": convicted - {*faulty}, "one missed": {*faulty} - convicted}
    return [name for name, chips in found.items() if chips] or ["both and no other"]


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--jobs", type=int, default=200)
    parser.add_argument("--processes", type=int, default=os.cpu_count())
    args = parser.parse_args()
    with multiprocessing.Pool(args.processes, pin_to_one_core) as pool:
        for links_to_name in 2, 3:
            outcomes = pool.starmap(outcome, [(links_to_name, seed) for seed in range(args.jobs)])
            print(f"links_to_name={links_to_name}:", dict(Counter(chain(*outcomes))), flush=True)


if __name__ == "__main__":
    main()
