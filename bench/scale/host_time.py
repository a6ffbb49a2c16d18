"""One rank's host time for a whole audited step, in a fake group of 8 and in one of 131,072.

The job is two layers of the 70B Llama of `replayaudit estimate`, and the two sizes take turns.
FSDP2 needs over a minute to shard it so widely. ../screen/one_rank.py times the collectives alone.
"""

import functools
import json
from concurrent.futures import ProcessPoolExecutor
from statistics import median

from replayaudit.torch.estimate.__main__ import rehearse
from replayaudit.torch.estimate.device import Device, Rates
from replayaudit.torch.estimate.job import Job, Shape

SIZES, ROUNDS = (8, 131_072), 20


@functools.cache
def job_of(ranks: int) -> tuple[Job, Device]:
    return Job(Shape(layers=2, ranks=ranks), "meta"), Device(Rates())


def step_ms(ranks: int) -> float:
    return round(1000 * rehearse(*job_of(ranks), "standard")["step"]["host_s"], 1)


if __name__ == "__main__":
    with ProcessPoolExecutor(1) as small, ProcessPoolExecutor(1) as large:
        jobs = list(zip((small, large), SIZES, strict=True))
        rounds = [[job.submit(step_ms, n).result() for job, n in jobs] for _ in range(ROUNDS)]
    for ranks, each in zip(SIZES, zip(*rounds, strict=True), strict=True):
        print(
            json.dumps(
                {"ranks": ranks, "best_ms": min(each), "median_ms": median(each), "steps_ms": each}
            )
        )
