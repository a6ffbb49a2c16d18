"""Draws scenarios in which one chip damages messages, the audit's keys, or values at rest."""

import random
import re

from tests.adversarial.drills import draw_basic
from tests.adversarial.history import MESSAGES, Run, point

STEPS = [[101], [98, 99, 100], [1, 150, 200], [100, 237, 300, 350], [60, 130, 200, 270, 340]]
DURING_REPLAYS = {"replay_started", "first_replay_done"}
AT_THE_VERDICT = {"verdict_proposed", "verdict_acked"}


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
    faults = [fault | {"output": output}]
    if output in MESSAGES and len(steps) >= 3:
        # Two more, right after the third: on four or five hosts it takes five.
        steps = sorted([*steps, steps[2] + 1, steps[2] + 2])
        faults = aim_at_the_fifth_message(drawn, faults[0] | {"steps": steps})
    return drawn | {"name": f"messages-{seed}", "corruption": faults}


def aim_at_the_fifth_message(drawn, fault):
    """Messages bring no replay and no verdict, so events that wait for one would never happen.

    They come in the inquest into the fifth message, or once its step is done. If restarts meet the
    first fault again, all five are in its step, and they come in its first inquest or at a restart.
    Returns the faults.
    """
    events, restarts = drawn["event"], drawn["run"][0]["on_named"] == "replace_and_resume"
    fifth = fault | {"id": "fifth", "steps": fault["steps"][4:5]}
    for event in events:
        if event.get("on") not in DURING_REPLAYS | AT_THE_VERDICT:
            continue
        if event.get("target") == "auditor":
            event["target"] = "worker:any"
        if restarts and fault["on_recompute"] != "correct":
            event["on"] = "alarm" if event["on"] in DURING_REPLAYS else "resumed"
        elif event["on"] in DURING_REPLAYS:
            event |= {"on": "alarm", "of": "fifth"}
        else:
            del event["on"], event["of"]
            event["at_step"] = fifth["steps"][0]
    if not any(event.get("of") == "fifth" for event in events):
        return [fault]
    return [fault | {"steps": fault["steps"][:4] + fault["steps"][5:]}, fifth]


def excuses(scenario, outcome):
    """A limit that docs/limits.md lists. It holds only if the record shows its cause."""
    run, (job,), (fault, *_) = Run(outcome.history, "r"), scenario["run"], scenario["corruption"]
    if fault["output"] in MESSAGES and len(fault["steps"]) > 1:
        assert "what it waits for never happened" not in outcome.output, "an event never came"
    if fault["output"] == "checker" and job["on_named"] == "continue":
        # A step that was checked with damaged keys taints the run, though it may be right. But
        # `clean` must still reach the last sound checkpoint before the first such step.
        for checkpoint in run.lines["checkpoint"]:
            if is_last_before_damaged_keys(run, checkpoint):
                yield re.escape(f"r: live: clean ends at {point(checkpoint)},")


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
