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
    """Two limits that docs/promises.md lists."""
    fault, events = scenario["corruption"][0], scenario["event"]
    if fault["output"] == "checker" and scenario["run"][0]["on_named"] == "continue":
        yield "^r: live: clean ends"  # the step is applied tainted, though it may be right
    case_file = [e for e in events if e.get("on") in ("replay_started", "first_replay_done")]
    cut_short = any(e["kind"] in ("crash", "power_loss", "remap_ranks") for e in case_file)
    if cut_short and fault["output"] in ("sent", "received") and len(fault["steps"]) == 2:
        yield "^r: P3"  # it takes a third fault, as in link-case-cut-short.toml
