"""draw.py's scenarios, with one chip that damages messages, the audit's keys, or values at rest."""

import random

import draw


def scenario(seed):
    drawn, r = draw.scenario(10_000 + seed), random.Random(f"messages {seed}")
    fault = drawn["corruption"][0] | {"when": r.choice(["written", "at_rest"])}
    output = r.choice(["sent", "sent", "received", "received", "checker", "any"])
    if output != "any":
        fault = {k: v for k, v in fault.items() if k not in ("steps", "onset", "every", "rate")}
        steps = r.choice([[101], [99, 100], [1, 200], [100, 237, 300], [60, 130, 200, 270, 340]])
        fault |= {"steps": steps, "during": ["train"]}
    if output == "sent":
        fault["peers"] = r.choice([1, 1, 2, 3])
    return drawn | {"name": f"messages-{seed}", "corruption": [fault | {"output": output}]}


def excuses(scenario):
    """A step that was checked with damaged keys is applied tainted, though it may be right."""
    keys = scenario["corruption"][0]["output"] == "checker"
    return ["^r: live: clean ends"] * (keys and scenario["run"][0]["on_named"] == "continue")
