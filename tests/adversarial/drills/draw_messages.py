"""Draws scenarios in which one chip damages messages, the audit's keys, or values at rest."""

import random
import re

from tests.adversarial.drills import draw_basic
from tests.adversarial.history import MESSAGES, Run, point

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
    """A limit that docs/limits.md lists. It holds only if the record shows its cause."""
    run, (job,), (fault,) = Run(outcome.history, "r"), scenario["run"], scenario["corruption"]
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
