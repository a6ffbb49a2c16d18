"""Draws hostile Llama drills and has run.py check them: llamas.py [SEED | FROM-TO]..."""

import random
import sys
from concurrent.futures import ThreadPoolExecutor

import draw
import run

PARALLEL = ["ddp", "fsdp", "hsdp", "tp", "pp"]
STEPS = 10
BLOWS = ["crash", "crash", "stall", "power_loss", "disk_full"]


def corruption(r, name, chip):
    fault = draw.corruption(r, name, chip)
    for key in "steps", "onset", "every", "rate":
        fault.pop(key, None)
    step = r.choice([1, 2, 3, 4, 6, 7, STEPS])
    when = r.choice(
        [{"steps": [step]}, {"steps": [step]}, {"onset": step, "every": r.choice([1, 3])}]
    )
    if fault["output"] == "checkpoint":
        when = {"steps": [6]}
    return fault | when | {"bits": r.choice([[0], [23], [28], [30], [31]])}


def event(r, fault):
    when, chip = {"at_step": r.choice([2, 4, 6, 7])}, r.choice(["worker:any", "h0", "host:all"])
    if r.random() < 0.5:
        when = {"on": r.choice(draw.TRIGGERS), "of": fault["id"]}
        chip = r.choice([chip, "culprit", "auditor"])
    anomaly = r.choice(["overflow", "loss_spike", "zero_grad", "denormal"])
    choices = [
        *[when | {"kind": kind, "target": chip, "for_s": 1} for kind in BLOWS],
        when | {"kind": "crash", "target": "ledger:leader", "for_s": 2},
        when | {"kind": "remap_ranks"},
        {"kind": "data_anomaly", "anomaly": anomaly, "at_step": r.choice([1, 3, 4, 7])},
        {"kind": r.choice(["rollback", "checkpoint_rot"]), "checkpoint": 3, "at_step": 5},
    ]
    return r.choice(choices) | {"run": "r"}


def scenario(seed):
    r, parallel = random.Random(seed), PARALLEL[seed % len(PARALLEL)]
    hosts, chips = r.choice([(4, 1), (4, 1), (3, 2)] + [(3, 1)] * (parallel != "hsdp"))
    job = {
        **{"id": "r", "workload": "llama", "parallel": parallel, "steps": STEPS, "layers": 1},
        **{"hosts": hosts, "workers_per_host": chips, "spare_hosts": 3, "micro_batches": 2},
        "pack": r.random() < 0.3,
        "dtype": r.choice(["float32", "bfloat16", "bfloat16", "float16"]),
        "features": r.choice([[], ["momentum", "dropout", "grad_clip", "uneven_batches"]]),
        "checkpoint_every": 3,
        "rescue": r.random() < 0.8,
        "on_named": r.choice(["continue", "repair", "replace_and_resume"]),
        **r.choice([{"accept": "screened"}] * 3 + [{"accept": "sampled", "audit": "replay"}]),
        **r.choice([{}, {}, {"replay_share": 1}]),
    }
    culprits = r.sample(range(hosts), 1 + (hosts > 3 and r.random() < 0.3))
    faults = [corruption(r, f"c{h}", f"h{h}w{r.randrange(chips)}") for h in culprits]
    return {
        **{"name": f"llama-{seed}", "seed": seed, "time_limit_s": 600, "drain_s": 4},
        "service": {"service_nodes": 1, "ledger_nodes": 1},
        "run": [job],
        "corruption": faults,
        "event": [event(r, faults[0]) for _ in range(r.choice([0, 0, 1, 2]))],
    }


def excuses(drawn):
    """What docs/pytorch.md does not promise for this scenario."""
    (job,) = drawn["run"]
    in_place = job["parallel"] in ("ddp", "hsdp")
    for fault in drawn["corruption"]:
        output = fault["output"]
        untraced = output == "reduction_sum" or (output == "grad_after_evidence" and in_place)
        if untraced or output == "any":
            yield from (f"{fault['worker']} .* was never named", "finished tainted")
        if untraced and fault["on_recompute"] != "correct":
            yield "the job did not finish"
    if job.get("replay_share") != 1:  # The screen has a tolerance, so a small error may go unseen.
        yield from ("was never named", "finished tainted")
    if any(e["kind"] in (*run.FATAL, "rollback") for e in drawn["event"]):
        yield "was never named"  # A case that only a replay showed is lost with the job.


def review(seed):
    drawn = scenario(seed)
    allowed = "".join(f"# allow: {excuse}\n" for excuse in excuses(drawn))
    return run.review(drawn["name"], allowed + draw.toml(drawn))


if __name__ == "__main__":
    spans = (argument.split("-") for argument in sys.argv[1:])
    seeds = [seed for span in spans for seed in range(int(span[0]), int(span[-1]) + 1)]
    with ThreadPoolExecutor(3) as pool:
        passed = list(pool.map(review, seeds))
    print(f"{sum(passed)} of {len(passed)} passed; the records are in {run.OUT}")
    sys.exit(not all(passed))
