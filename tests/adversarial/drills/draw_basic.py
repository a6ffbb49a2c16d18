"""Draws a hostile but legal scenario from a seed, using only the keys of the scenario format."""

import random

from tests.adversarial.faults import corruption

TRIGGERS = ["injected", "replay_started", "first_replay_done", "verdict_proposed", "verdict_acked"]
STEPS = 400


def event(r, run, nodes, fault):
    chip = r.choice(["worker:any", "host:any", "h0", "h0w0", "host:all"])
    node = r.choice(["ledger:leader", "ledger:follower", "service:any", "ledger:0", "ledger:all"])
    one = r.choice(["ledger:leader", "ledger:follower"])
    triggers = TRIGGERS + ["resumed"] * (run["on_named"] == "replace_and_resume")
    when = {"at_step": r.choice([1, 100, 101, 150, 200, 250, 300])}
    if r.random() < 0.65:
        when = {"on": r.choice(triggers), "of": fault["id"]}
        chip = r.choice([chip, "culprit", "auditor"])
    noise = {"loss": 0.2, "duplicate": 0.2, "reorder": 0.2, "latency_ms": 50}
    choices = [
        *[{"kind": k, "target": chip} for k in ("crash", "crash", "crash", "stall", "power_loss")],
        *[{"kind": k, "target": node} for k in ("crash", "stall", "power_loss", "disk_full")],
        {"kind": r.choice(["disk_loss", "disk_full", "drop_evidence"]), "target": chip},
        {"kind": "disk_slow", "target": r.choice([chip, node]), "latency_ms": 100},
        {"kind": "clock_skew", "target": r.choice([chip, node]), "offset_s": -3600},
        {"kind": "net_noise", "target": "link:all"} | noise,
        {"kind": "partition", "sides": [["h0..h1"], ["others"]], "one_way": r.random() < 0.5},
        {"kind": "redeliver", "target": "host:all", "from_step": 1, "to_step": 250},
        {"kind": "remap_ranks"},
    ]
    if nodes > 1:
        choices += [
            {"kind": r.choice(["disk_loss", "disk_rot"]), "target": one},
            {"kind": "disk_old", "target": one, "copy_at_s": 0.2},
            {"kind": "partition", "sides": [[one, "h1"], ["others"]], "one_way": r.random() < 0.5},
        ]
    drawn = r.choice(choices) | {"run": "r"} | when
    if drawn["kind"] not in ("remap_ranks", "redeliver"):
        drawn["for_s"] = r.choice([0.5, 2, 4])
    return drawn


def spare_the_ledger(events):
    """Losing a majority of the ledger's disks is outside the promises."""
    ruin = ("disk_loss", "disk_rot", "disk_old")
    for extra in [e for e in events if e["kind"] in ruin and "ledger" in e["target"]][1:]:
        extra["kind"] = "crash"
        extra.pop("copy_at_s", None)


def scenario(seed):
    r = random.Random(seed)
    nodes = r.choice([1, 3, 3, 5])
    hosts, chips = r.choice([(3, 1), (4, 1), (4, 1), (5, 1), (3, 2), (4, 2)])
    run = {
        "id": "r",
        "hosts": hosts,
        "workers_per_host": chips,
        "spare_hosts": 3,
        "pack": r.random() < 0.4,
        "steps": STEPS,
        "micro_batches": 2,
        "model_seed": 5,
        "features": r.choice(
            [["momentum"], ["momentum", "dropout", "grad_clip", "uneven_batches"]]
        ),
        "checkpoint_every": 50,
        "checkpoint_keep": r.choice([1, 3]),
        "rescue": r.random() < 0.7,
        "retention": "honour_pin",
        "on_named": r.choice(["continue", "repair", "replace_and_resume", "replace_and_resume"]),
        "on_worker_loss": r.choice(["rejoin", "resume_recommended"]),
    }
    culprits = r.sample(range(hosts), 2 if hosts > 4 else 1)
    faults = [corruption(r, f"c{h}", f"h{h}w{r.randrange(chips)}") for h in culprits]
    events = [event(r, run, nodes, faults[0]) for _ in range(r.choice([1, 1, 2, 3]))]
    spare_the_ledger(events)
    if r.random() < 0.3:
        damage = r.choice(["checkpoint_torn", "checkpoint_rot", "checkpoint_delete", "rollback"])
        events.append({"kind": damage, "run": "r", "checkpoint": 100, "at_step": 120})
    if hosts == 4 and r.random() < 0.3:
        liar = corruption(r, "liar", f"h{(culprits[0] + 1) % hosts}w0")
        faults.append(liar | {"output": "activation", "during": ["replay"], "replay_rate": 0.5})
    return {
        "name": f"drawn-{seed}",
        "purpose": "Drawn at random.",
        "mode": "real",
        "seed": seed,
        "time_limit_s": 120,
        "drain_s": 6,
        "service": {"service_nodes": nodes, "ledger_nodes": nodes},
        "run": [run],
        "corruption": faults,
        "event": events,
    }
