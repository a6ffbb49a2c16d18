"""Flips the lowest bit of one forward product of a Llama that has activation checkpointing.

Is the chip named the first time, and does the run end on the fault-free state? It prints one line
for each seed. The injector draws the product, so some seeds strike one that is never recomputed.
"""

import json
import random
import subprocess
from concurrent.futures import ThreadPoolExecutor

import numpy as np
from drills import Outcome, machine, play

from replayaudit.standin.plan import seeded

SEEDS, AT_ONCE, LAYERS, HOST = range(1, 21), 3, 2, "h1"
RUN = {
    **{"id": "llama", "workload": "llama", "parallel": "fsdp", "hosts": 3, "spare_hosts": 1},
    **{"steps": 12, "micro_batches": 1, "width": 64, "layers": LAYERS, "rows": 128},
    **{"dtype": "float32", "recompute": True, "features": ["grad_clip"], "model_seed": 1},
    **{"checkpoint_every": 4, "accept": "screened", "on_named": "replace_and_resume"},
}
FAULT = {"id": "lowest-bit", "worker": f"{HOST}w0", "output": "activation", "bits": [0]}
FAULT |= {"every": 5000, "on_recompute": "correct"}
#: In the order in which they run. Recomputation stops short of a layer's last, and has no head.
PER_LAYER = ("q", "k", "v", "o", "gate", "up", "down")
PRODUCTS = [*(f"{layer}.{name}" for layer in range(LAYERS) for name in PER_LAYER), "head"]


def drill(seed: int, *faults: dict) -> Outcome:
    return play({"name": "lowest-bit", "seed": seed, "run": [RUN], "corruption": list(faults)})


def product_drawn(outcome: Outcome, step: int) -> str:
    """Repeats the injector's draw, since its log tells only the operator."""
    seed = seeded(outcome.plans[0]["seed"], FAULT["id"], (HOST, step), "work")
    return PRODUCTS[int(np.random.default_rng(seed).random() * len(PRODUCTS))]


def trial(seed: int) -> dict:
    onset = random.Random(seed).randint(3, 8)
    outcome = drill(seed, FAULT | {"onset": onset})
    product = product_drawn(outcome, onset)
    return {
        **{"seed": seed, "onset": onset, "product": product},
        "recomputed": not product.endswith(("down", "head")),
        "injected": [line["step"] for line in outcome.of("injected")],
        "alarms": sorted({(line["step"], line["reason"]) for line in outcome.of("alarm")}),
        "named": {chip: int(verdict["step"]) for chip, verdict in outcome.verdicts().items()},
        "resumed_from": [line["step"] for line in outcome.of("resumed")],
        "violations": outcome.summary.get("violations") or [],
        "sha256": outcome.run["sha256"],
    }


def main() -> None:
    commit = subprocess.check_output(["git", "rev-parse", "--short", "HEAD"], text=True).strip()
    source = {"commit": commit, "machine": machine(), "command": "make lowest-bit"}
    with ThreadPoolExecutor(AT_ONCE) as pool:
        healthy = pool.submit(drill, 0)
        for result in pool.map(trial, SEEDS):
            same = result["sha256"] == healthy.result().run["sha256"]
            print(json.dumps(result | {"ends_fault_free": same} | source), flush=True)


if __name__ == "__main__":
    main()
