"""Draws scenarios that combine every key of the format. draw_basic.py keeps to the main path."""

import random

from tests.adversarial.drills import draw_basic
from tests.adversarial.faults import ANOMALIES, FEATURES, unscheduled_corruption

STEPS = 300
DAMAGE = ["checkpoint_torn", "checkpoint_rot", "checkpoint_delete"]


def job(r, name):
    hosts, chips = r.choice([(3, 1), (3, 2), (4, 1), (4, 1), (4, 2), (5, 1), (6, 1), (3, 3)])
    run = {
        "id": name,
        "hosts": hosts,
        "workers_per_host": chips,
        "spare_hosts": r.choice([2, 3, 4]),
        "pack": chips == 3 or r.random() < 0.4,
        "steps": STEPS,
        "micro_batches": r.choice([1, 2, 3]),
        "model_seed": 5,
        "features": r.sample(FEATURES, r.randrange(5)),
        "checkpoint_every": r.choice([7, 25, 50, 100, 1000]),
        "checkpoint_keep": r.choice([1, 2, 3]),
        "rescue": r.random() < 0.6,
        "retention": r.choice(["honour_pin"] * 4 + ["newest"]),
        "on_named": r.choice(["continue", "repair", "replace_and_resume"]),
        "on_worker_loss": r.choice(["rejoin", "resume_recommended"]),
    }
    run |= r.choice([{}, {}, {}, {"width": 40, "layers": 3, "rows": 5}, {"layers": 1, "rows": 1}])
    sampled = {"audit": "replay", "accept": r.choice(["clean", "sampled"])}
    return run | r.choice([{}, {}, {}, {}, {"audit": "replay", "replay_share": 1.0}, sampled])


def corruption(r, run, name, host):
    chip = f"h{host}w{r.randrange(run['workers_per_host'])}"
    fault = unscheduled_corruption(r, name, r.choice([chip, chip, chip, f"h{host}"]))
    step = r.choice([1, 2, 50, 51, 100, 101, 137, 175, 200, STEPS])
    when = [
        {"steps": [step]},
        {"steps": [step]},
        {"steps": [step, step + 1]},
        {"onset": step, "every": r.choice([1, 3, 50])},
        {"onset": step, "rate": 0.1, "until": step + 40},
        {"onset": step, "count": 3, "until": step + 60},
    ]
    during = [{}, {}, {}, {"during": ["replay"], "replay_rate": 1.0}, {"replay_rate": 0.5}]
    return fault | {"run": run["id"]} | r.choice(when) | r.choice(during)


def event(r, run, nodes, fault):
    drawn = draw_basic.event(r, run, nodes, fault) | {"run": run["id"]}
    if r.random() < 0.35:
        when = {key: drawn[key] for key in ("run", "on", "of", "at_step") if key in drawn}
        which = {"checkpoint": r.choice([0, 50, 100, "newest_clean", "newest_clean"])}
        odd = {"kind": "data_anomaly", "anomaly": r.choice(ANOMALIES)}
        kinds = [
            {"kind": "rollback"} | which,
            {"kind": "rollback", "data_seed": 9} | which,
            {"kind": "remap_ranks"},
            {"kind": r.choice(DAMAGE)} | which,
        ]
        if r.random() < 0.2:
            step = fault.get("onset") or fault["steps"][0]
            return odd | {"run": run["id"], "at_step": step}
        return when | r.choice(kinds)
    on_hosts = not drawn.get("target", "ledger").startswith(("ledger", "service", "link"))
    if on_hosts and drawn["kind"] in ("crash", "power_loss") and r.random() < 0.4:
        del drawn["for_s"]
    elif "at_step" in drawn and not drawn["kind"].startswith("disk") and r.random() < 0.5:
        del drawn["at_step"]
        drawn |= r.choice([{"at_s": 1.5}, {"every_s": 2.5, "until_s": 8}])
    elif r.random() < 0.25:
        drawn["delay_s"] = r.choice([0.002, 0.01, 0.3])
    return drawn


def scenario(seed):
    r = random.Random(f"combined {seed}")
    nodes = r.choice([1, 3, 3, 3, 5])
    runs = [job(r, name) for name in ["r", "s"][: r.choice([1, 1, 1, 1, 2])]]
    faults, events = [], []
    for run in runs:
        hosts = r.sample(range(run["hosts"]), r.choice([1, 2]) if run["hosts"] > 4 else 1)
        own = [corruption(r, run, f"{run['id']}{host}", host) for host in hosts]
        faults += own
        events += [event(r, run, nodes, own[0]) for _ in range(r.choice([0, 1, 1, 2, 3]))]
    draw_basic.spare_the_ledger(events)
    query = r.choice(["newest_clean", "verdicts", "machine", "history", "watch"])
    reads = {"query": query, "clients": 3, "per_s": 30, "zipf": 1.1, "slow_clients": 1}
    return {
        "name": f"combined-{seed}",
        "purpose": "Drawn at random.",
        "mode": "real",
        "seed": seed,
        "time_limit_s": 120,
        "drain_s": 4,
        "service": {"service_nodes": nodes, "ledger_nodes": nodes},
        "run": runs,
        "corruption": faults,
        "event": events,
        "reads": [reads | {"over": r.choice(["runs", "machines", "checkpoints"])}]
        * (r.random() < 0.2),
    }


def excuses(scenario, _outcome):
    """Patterns of the findings that a run's own settings allow. No broken promise is among them."""
    for run in scenario["run"]:
        if run.get("audit") == "replay" and run.get("replay_share") != 1:  # it names by luck
            yield f"^{run['id']}: (P3|live: clean ends|live: the job finished tainted)"
            if run["on_named"] == "repair":  # its new attempt keeps the errors that nobody saw
                yield f"^{run['id']}: P2: an untainted job"
        if run["retention"] == "newest":  # it deletes clean checkpoints
            yield f"^{run['id']}: (live: clean ends|P4: .* went back)"
        events = [e for e in scenario["event"] if e["run"] == run["id"]]
        if any(e["kind"] == "rollback" and e.get("on") == "injected" for e in events):
            yield f"^{run['id']}: P3"  # it kills the chip as it errs
        faults = [c["output"] for c in scenario["corruption"] if c["run"] == run["id"]]
        if run.get("audit") == "replay" and {"evidence", "any"} & {*faults}:
            # With no self-check, a wrong fingerprint looks just like a wrong value on the way.
            yield f"^{run['id']}: live: clean ends"
