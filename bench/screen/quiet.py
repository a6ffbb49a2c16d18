"""Trains without faults, and counts the audit's alarms. Several jobs share the steps."""

import multiprocessing
import os
import sys
from itertools import product

from job import MODELS, Job, alone, arguments, record


def train(options, seed, model, mode, steps):
    options.seed += seed
    alarms = []

    def observer(kind, fields):
        if kind == "alarm":
            alarms.append(fields)

    with alone() as folder:
        job = Job(options, model)
        job.wrap_layers(mode)
        audit = job.audit(folder, observer=observer, on_error="continue")
        gradient = audit.gradient(job.gradient)
        for done in audit.steps(steps):
            gradient(job.batch(done))
            job.update()
    print(f"{model}, {mode}, seed {options.seed}: {steps} steps, alarms: {alarms}", flush=True)
    return len(alarms)


if __name__ == "__main__":
    parser = arguments(__doc__, width=512, rows=2, length=64)
    parser.add_argument("--models", nargs="+", default=MODELS, choices=MODELS)
    parser.add_argument("--steps", type=int, default=10_000, help="in all")
    parser.add_argument("--seeds", type=int, default=2, help="jobs for each model and mode")
    parser.add_argument("--processes", type=int, default=os.cpu_count())
    options = parser.parse_args()
    jobs = list(product(range(options.seeds), options.models, options.modes))
    steps = -(-options.steps // len(jobs))
    spawn = multiprocessing.get_context("spawn")
    with spawn.Pool(min(options.processes, len(jobs)), maxtasksperchild=1) as pool:
        alarms = sum(pool.starmap(train, [(options, *each, steps) for each in jobs], chunksize=1))
    print(f"{alarms} alarms in {steps * len(jobs)} sound steps")
    record(options, alarms=alarms, steps=steps * len(jobs))
    sys.exit(alarms > 0)
