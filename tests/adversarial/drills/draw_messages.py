"""Draws scenarios in which one chip damages messages, the audit's keys, or values at rest."""

import random
import re

from tests.adversarial.drills import draw_basic
from tests.adversarial.history import MESSAGES, Run, point

KILLS_THE_JOB = {"crash", "power_loss", "remap_ranks"}
DURING_REPLAYS = {"replay_started", "first_replay_done"}
STEPS = [[101], [98, 99, 100], [1, 150, 200], [100, 237, 300, 350], [60, 130, 200, 270, 340]]


def scenario(seed):
    drawn, r = draw_basic.scenario(10_000 + seed), random.Random(f"messages {seed}")
    fault = drawn["corruption"][0] | {"when": r.choice(["written", "at_rest"])}
    output = r.choice(["sent", "sent", "received", "received", "checker", "any"])
    if output != "any":
        fault = {k: v for k, v in fault.items() if k not in ("steps", "onset", "every", "rate")}
        steps = r.choice(STEPS)
        fault |= {"steps": steps, "during": ["train"]}
    if output in MESSAGES:  # three links take four hosts
        drawn["run"][0]["hosts"] = max(drawn["run"][0]["hosts"], 4)
    if output == "sent":
        fault["peers"] = r.choice([1, 1, 2, 3])
    return drawn | {"name": f"messages-{seed}", "corruption": [fault | {"output": output}]}


def excuses(scenario, outcome):
    """Two limits that docs/limits.md lists. Each holds only if the record shows its cause."""
    run, (job,), (fault,) = Run(outcome.history, "r"), scenario["run"], scenario["corruption"]
    if fault["output"] == "checker" and job["on_named"] == "continue":
        # A step that was checked with damaged keys taints the run, though it may be right. But
        # `clean` must still reach the last sound checkpoint before the first such step.
        for checkpoint in run.lines["checkpoint"]:
            if is_last_before_damaged_keys(run, checkpoint):
                yield re.escape(f"r: live: clean ends at {point(checkpoint)},")
    triggers = {e.get("on") for e in scenario["event"] if e["kind"] in KILLS_THE_JOB}
    three_messages = fault["output"] in MESSAGES and len(fault["steps"]) == 3
    if three_messages and triggers & DURING_REPLAYS and third_case_cut_short(run):
        # It then takes a fourth fault, as in link-case-cut-short.toml.
        yield f"^r: P3: {fault['worker']} corrupted its {fault['output']} "


def is_last_before_damaged_keys(run, checkpoint):
    """Whether damaged keys separate this checkpoint from every newer one of the final lineage."""
    lineage = run.ancestry(max(run.attempts), float("inf"))

    def in_lineage(line):
        return line["step"] <= lineage.get(line["attempt"], -1)

    damaged = [line["step"] for line in run.injected if in_lineage(line)]
    if not damaged or not in_lineage(checkpoint):
        return False
    before = [c["step"] for c in run.sound_checkpoints() if c["step"] < min(damaged)]
    return checkpoint["step"] >= max(before, default=0)


def third_case_cut_short(run):
    """Whether the job was killed in the attempt of the last damaged message, and after it."""
    if not run.injected:
        return False
    last = max(run.injected, key=lambda line: line["t"])
    restarts = (a["t"] for a in run.lines["attempt"] if a["attempt"] > last["attempt"])
    end = min(restarts, default=0)
    got_past = any(
        c["attempt"] == last["attempt"] and c["step"] > last["step"]
        for c in run.lines["checkpoint"]
    )
    blows = (e for e in run.lines["event"] if e["event"] in KILLS_THE_JOB and not e.get("skipped"))
    return not got_past and any(last["t"] <= blow["t"] < end for blow in blows)
