"""Draws hostile Llama drills, and says which findings the limits in docs/faults.md allow."""

import random

from tests.adversarial.drills import draw_basic
from tests.adversarial.faults import unscheduled_corruption
from tests.adversarial.history import FATAL, Run, point

PARALLEL = ["ddp", "fsdp", "hsdp", "tp", "pp"]
STEPS = 10
OPERATORS = {"input", "activation", "nonlinearity", "weight_grad", "bias_grad"}
UPDATE = {"reduced_grad", "optimizer_state", "weights"}
PRODUCTS = {"activation", "weight_grad"}
TOP_OF_EXPONENT = {"float32": [30], "bfloat16": [28], "float16": [28]}
#: From this seed on the service has three nodes, which fail too.
FAILING_NODES_FROM = 1000
#: From this one on they have readers to answer, too.
READERS_FROM = 8000
#: From this one on the jobs may be compiled or have experts, and values may change at rest.
REAL_MODELS_FROM = 20000
READS = [{"query": query, "clients": 4, "per_s": 40} for query in ("newest_clean", "verdicts")]
BLOWS = ["crash", "crash", "stall", "power_loss", "disk_full"]


def corruption(r, name, chip):
    fault = unscheduled_corruption(r, name, chip)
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
        when = {"on": r.choice(draw_basic.TRIGGERS), "of": fault["id"]}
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


def node_event(r, fault):
    when = r.choice([{"on": r.choice(draw_basic.TRIGGERS), "of": fault["id"]}, {"at_step": 3}])
    kind = r.choice(["crash", "stall", "power_loss", "disk_full"])
    target = r.choice(["ledger:leader", "ledger:follower", "ledger:all"])
    return when | {"kind": kind, "target": target, "for_s": 2, "run": "r"}


def make_real(r, job, faults):
    job |= {"compile": r.random() < 0.4, "model": r.choice(["dense", "moe"])}
    if job["parallel"] == "hsdp" and r.random() < 0.5:
        job["parallel"] = "fsdp+tp"
    if job["parallel"] in ("tp", "fsdp+tp"):
        job["model"] = "dense"
    elif job["model"] == "moe" and job["hosts"] == 4 and r.random() < 0.5:
        job["parallel"] = "ep"
    for fault in faults:
        if fault["output"] in OPERATORS | UPDATE and r.random() < 0.6:
            fault["when"] = "at_rest"
            if fault["output"] in OPERATORS:  # Only a sample sees an activation that changes.
                job["replay_share"] = 1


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
    events = [event(r, faults[0]) for _ in range(r.choice([0, 0, 1, 2]))]
    if seed >= REAL_MODELS_FROM:
        make_real(r, job, faults)
    if "audit" not in job and any(untraced(each) and each["bits"] == [0] for each in faults):
        job["level"] = "full"  # Between samples, only that sees the lowest bit of a float32 sum.
    nodes, drain_s = 1, 4
    if seed >= FAILING_NODES_FROM:
        nodes, drain_s = 3, 8
        events.append(node_event(r, faults[0]))
    return {
        **{"name": f"llama-{seed}", "seed": seed, "time_limit_s": 600, "drain_s": drain_s},
        "service": {"service_nodes": nodes, "ledger_nodes": nodes},
        "run": [job],
        "corruption": faults,
        "event": events,
        "reads": READS * (seed >= READERS_FROM),
    }


def noticed(record, fault):
    after = (alarm for alarm in record.lines["alarm"] if alarm["t"] >= fault["t"])
    return any(point(alarm) == point(fault) for alarm in after)


def in_a_caught_step(drawn, record, fault):
    """Its step had an alarm, or follows so many in a tainted job that inquests are paused."""
    steps = {
        step for attempt, step in map(point, record.lines["alarm"]) if attempt == fault["attempt"]
    }
    earlier = (s for s in steps if s < fault["step"] and record.taint(fault["attempt"], s))
    paused = drawn["run"][0]["on_named"] == "continue" and len(list(earlier)) >= 3
    return fault["step"] in steps or paused


def by_sample(record, fault):
    alarms = (alarm for alarm in record.lines["alarm"] if point(alarm) == point(fault))
    return any("replay on another chip" in alarm["reason"] for alarm in alarms)


def untraced(fault):
    """Gloo does not say who summed or sent what, and no witness replays a collective."""
    return fault["output"] in ("grad_after_evidence", "reduction_sum")


def plan_of(drawn, fault):
    return next(each for each in drawn["corruption"] if each["id"] == fault["id"])


def loud(drawn, fault):
    """The screen sees every product, and this flip moves a value by 2 or more."""
    (job,), plan = drawn["run"], plan_of(drawn, fault)
    flipped = plan["op"] == "flip" and plan["bits"] == TOP_OF_EXPONENT[job["dtype"]]
    return flipped and fault["output"] in PRODUCTS and job.get("audit") != "replay"


def within_tolerance(drawn, record, fault):
    """Operators have a tolerance, as sums do with no screen. It excuses nothing after an alarm."""
    (job,) = drawn["run"]
    screened = fault["output"] in OPERATORS and job.get("replay_share") != 1
    summed = untraced(fault) and job["parallel"] != "pp" and job.get("audit") == "replay"
    if (fault["output"], job["parallel"]) == ("grad_after_evidence", "fsdp"):
        summed &= job.get("replay_share") != 1  # A claim shows what goes into a reduce-scatter.
    return ((screened and not loud(drawn, fault)) or summed) and not noticed(record, fault)


def at_rest(drawn, fault):
    in_memory = fault["output"] in UPDATE and "when" in plan_of(drawn, fault)
    return fault["output"] == "reduced_grad" or in_memory


def beyond_replays(drawn, fault):
    """It is in a collective, or in memory."""
    return untraced(fault) or at_rest(drawn, fault)


def comes_back(drawn, fault):
    plan = plan_of(drawn, fault)
    return plan["on_recompute"] != "correct" or "every" in plan


def only_suspected(drawn, record, fault):
    """It was caught, but only a second case names its chip, and only with witnesses at hand."""
    (job,), plan, verdicts = drawn["run"], plan_of(drawn, fault), record.verdicts().values()
    first = min(each["step"] for each in record.tainting if each["chip"] == fault["chip"])
    if any(point(v) == point(fault) and v["chip"] != fault["chip"] for _, v in verdicts):
        return fault["step"] == first and by_sample(record, fault)  # That case explained the step.
    one_off = fault["output"] in OPERATORS and plan["on_recompute"] == "correct"
    if one_off and fault["output"] not in PRODUCTS and fault["step"] == first:
        return noticed(record, fault)  # No call was captured. From now on they all are.
    few_replicas = job["parallel"] not in ("ddp", "fsdp", "hsdp")
    return by_sample(record, fault) and one_off and (fault["step"] == first or few_replicas)


def killed_first(record, fault):
    """The job was killed before the tally that would have seen it."""
    later = (a["t"] for a in record.lines["attempt"] if a["attempt"] > fault["attempt"])
    end = min(later, default=0)
    blows = (e for e in record.lines["event"] if e["event"] in (*FATAL, "rollback"))
    killed = any(not e.get("skipped") and e["t"] < end and fault["t"] < e["t"] + 1 for e in blows)
    steps = (line for kind in ("injected", "checkpoint") for line in record.lines[kind])
    got_past = any(
        line["attempt"] == fault["attempt"] and line["step"] > fault["step"] + 1 for line in steps
    )
    return killed and not (got_past or noticed(record, fault))


def refused(drawn, said, record, fault):
    """In step 1, a change to a shard looks like a write that bypasses the dispatcher.

    Then the job must stop in that step, with an error that points at the chip.
    """
    (job,) = drawn["run"]
    if fault["step"] != 1 or fault["output"] not in UPDATE or job["parallel"] == "ddp":
        return False
    lines = (line for kind in ("injected", "checkpoint", "finished") for line in record.lines[kind])
    got_past = any(line["attempt"] == fault["attempt"] and line["step"] > 2 for line in lines)
    pointed_at = f"standin: {fault['chip']}: a tensor changed between two operators" in said
    return pointed_at and noticed(record, fault) and not got_past


def always_refused(drawn, said, record):
    """The one chip that spoilt step 1 of every attempt, if nothing but the start was saved."""
    faults = [fault for fault in record.tainting if refused(drawn, said, record, fault)]
    chips, attempts = ({fault[key] for fault in faults} for key in ("chip", "attempt"))
    saved = any(line["step"] for line in record.lines["checkpoint"])
    return len(chips) == 1 and attempts == record.attempts.keys() and not saved and chips.pop()


def expect_suspects(drawn, record):
    """A chip whose memory changed is not named, but must be the lone suspect.

    The history shows that only if the job replaces such hosts. Another fault or a blow may hide it.
    """
    (job,), alone = drawn["run"], len({fault["chip"] for fault in record.injected}) == 1
    if alone and job["on_named"] == "replace_and_resume" and not drawn.get("event"):
        left_out = {line["target"] for line in record.lines["left_out"]}
        for fault in record.tainting:
            if at_rest(drawn, fault) and noticed(record, fault):
                assert fault["chip"].rpartition("w")[0] in left_out, "it is no lone suspect"


def excuses(drawn, outcome):
    """The limits in docs/faults.md. A chip is excused only if each of its injections is."""
    (job,), record, said = drawn["run"], Run(outcome.history, "r"), outcome.output
    for _, verdict in record.verdicts().values():
        own = (fault for fault in record.injected if fault["chip"] == verdict["chip"])
        assert not all(at_rest(drawn, fault) for fault in own), "named without a wrong call"
    expect_suspects(drawn, record)
    for chip in {fault["chip"] for fault in record.tainting}:
        if all(
            (beyond_replays(drawn, fault) and in_a_caught_step(drawn, record, fault))
            or only_suspected(drawn, record, fault)
            or within_tolerance(drawn, record, fault)
            or killed_first(record, fault)
            or refused(drawn, said, record, fault)
            for fault in record.tainting
            if fault["chip"] == chip
        ):
            yield f"{chip} .* was never named"
    for end in record.lines["finished"]:
        applied = (f for f in record.tainting if point(f) in record.taint(*point(end)))
        if all(within_tolerance(drawn, record, fault) for fault in applied):
            yield "finished tainted"
    last = [fault for fault in record.tainting if fault["attempt"] == max(record.attempts)]
    unnamed = (f for f in last if beyond_replays(drawn, f))
    if any(comes_back(drawn, f) and noticed(record, f) for f in unnamed):
        yield "the job did not finish"  # It comes back in every attempt.
    # What a sample finds withdraws the steps since the last one that passed. If every step has one,
    # there are such steps only where another faulty chip was a witness.
    witnesses = {f["chip"] for f in record.injected if f["during"] == "replay"}
    spoilt = witnesses and {f["chip"] for f in record.tainting} - witnesses
    if any(by_sample(record, f) for f in record.tainting) and (spoilt or "replay_share" not in job):
        yield "P4: .* went back from"
        yield "live: clean ends at"
    if chip := always_refused(drawn, said, record):
        yield "the job did not finish"
        yield f"^exit 2: .* cannot go on: .* standin: {chip}: a tensor changed between two"
