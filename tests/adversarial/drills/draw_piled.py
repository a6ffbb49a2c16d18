"""Draws scenarios in which faults pile up in one step, on models that take the fast kernels."""

import random

from tests.adversarial.drills import draw_basic, draw_combined
from tests.adversarial.faults import unscheduled_corruption

STEPS = 60
SHAPES = [(16, 8), (48, 17), (64, 32), (512, 8)]
#: Before the tally, so that the update that precedes it is made from them.
EARLY = "weight_grad grad_after_evidence reduction_sum reduced_grad activation".split()  # noqa: SIM905
LATE = ["weights", "optimizer_state", "evidence", "tally", "checkpoint", "any"]


def scenario(seed):
    r = random.Random(f"piled {seed}")
    width, rows = r.choice(SHAPES)
    hosts, chips = r.choice([(5, 1), (5, 2), (6, 1), (6, 2)])
    run = draw_combined.job(r, "r") | {"hosts": hosts, "workers_per_host": chips, "pack": True}
    run |= {"width": width, "rows": rows, "layers": 2, "steps": STEPS, "spare_hosts": 4}
    run |= {"audit": "full", "accept": "clean", "retention": "honour_pin", "checkpoint_every": 10}
    step, faults = r.choice([1, 20, 21, 37, STEPS]), []
    two = r.sample(range(hosts), 2)
    for host, outputs in (two[0], EARLY), (r.choice(two), LATE), (two[1], EARLY + LATE):
        fault = unscheduled_corruption(r, f"c{len(faults)}", f"h{host}w{r.randrange(chips)}")
        at = min(step + r.choice([0, 0, 0, 1]), STEPS) if faults else step
        faults.append(fault | {"output": r.choice(outputs), "steps": [at]})
    events = [draw_basic.event(r, run, 3, faults[0]) for _ in range(r.choice([0, 1, 1, 2]))]
    for event in events:
        if "at_step" in event:
            event["at_step"] = step
    if r.random() < 0.25:
        back = {"kind": "rollback", "run": "r", "checkpoint": 0, "data_seed": 9}
        events.append(back | {"on": "replay_started", "of": "c0"})
    draw_basic.spare_the_ledger(events)
    return {
        "name": f"piled-{seed}",
        "purpose": "Drawn at random.",
        "mode": "real",
        "seed": seed,
        "time_limit_s": 200,
        "drain_s": 6,
        "service": {"service_nodes": 3, "ledger_nodes": 3},
        "run": [run],
        "corruption": faults,
        "event": events,
    }


def excuses(drawn, _outcome):
    """docs/limits.md: with other data and no checkpoint of the step before, a case stays open."""
    if not drawn["run"][0]["rescue"] and any("data_seed" in event for event in drawn["event"]):
        yield "^r: P3"
