"""Charges what table.py has measured to the brief's run, and prints the seconds and the share.

    python bench/scale/table.py RECORD | python bench/scale/cost.py

In 200 steps that run has one restart, one save and two samples. Each is charged the mean of what
its phases took, less what the plain run took for them. A crash loses an interval if it comes before
a save can be used, so the wait for the certificate counts as much as a stall.
"""

import json
import sys
from collections import defaultdict
from collections.abc import Iterator
from statistics import fmean
from typing import Any, NamedTuple

STEPS, SAMPLES = 200, 2
#: So many steps after a start or a save are charged to that, as they may do its work.
AFTER_A_START, AFTER_A_SAVE = 3, 1


class Phase(NamedTuple):
    ended_at_s: float
    name: str
    step: int
    seconds: float


def kinds(phases: list[Phase]) -> Iterator[tuple[str, float]]:
    since_start, since_save = 0, AFTER_A_SAVE
    for each in sorted(phases):
        if each.name in ("start", "checkpoint"):
            since_save = 0 if each.name == "checkpoint" else since_save
            yield each.name, each.seconds
        elif "step" in each.name:
            since_start, since_save = since_start + 1, since_save + 1
            if "sample" in each.name:
                yield each.name, each.seconds
            elif since_start <= AFTER_A_START:
                yield f"step {since_start} of a start", each.seconds
            else:
                yield "step after a save" if since_save <= AFTER_A_SAVE else "quiet", each.seconds


def added(rows: list[dict[str, Any]]) -> dict[str, Any]:
    phases, seconds = defaultdict(list), defaultdict(list)
    for row in (each for each in rows if "phase" in each):
        lists = row["each_ended_at_s"], row["each_step"], row["each_s"]
        phases[row["job"]] += [Phase(t, row["phase"], n, s) for t, n, s in zip(*lists, strict=True)]
    for job, its in phases.items():
        for kind, each_s in kinds(its):
            if "restart" in job or "start" not in kind:  # A run has only one first start.
                seconds[job.startswith("plain"), kind].append(each_s)
    for row in (each for each in rows if each.get("told_at_s")):
        for save in (each for each in phases[row["job"]] if each.name == "checkpoint"):
            told = (at for name, at in row["told_at_s"].items() if name.endswith(f"/{save.step}"))
            seconds[False, "certificate"] += [at - save.ended_at_s for at in told]
    means = {key: fmean(each) for key, each in seconds.items() if each}
    quiet_s = means[False, "quiet"]

    def more(kind: str) -> float:
        """A step of another kind is charged only what it adds to a quiet one."""
        if "step" not in kind:
            return means.get((False, kind), 0) - means.get((True, kind), 0)
        plain_s = means.get((True, kind), means[True, "quiet"]) - means[True, "quiet"]
        return means.get((False, kind), quiet_s + plain_s) - quiet_s - plain_s

    first_steps = (f"step {n + 1} of a start" for n in range(AFTER_A_START))
    parts = {
        "every step": STEPS * more("quiet"),
        "samples": SAMPLES * (more("sampled step") + more("step after a sample")),
        "restart": more("start"),
        "its first steps": sum(map(more, first_steps)),
        "save": more("checkpoint") + more("step after a save") + more("certificate"),
    }
    plain_s = STEPS * means[True, "quiet"] + means[True, "checkpoint"] + means[True, "start"]
    return {
        "plain_s": round(plain_s),
        "added_s": {name: round(each, 1) for name, each in parts.items()},
        "added_percent": round(100 * sum(parts.values()) / plain_s, 1),
        "each_s": {f"{'plain ' * p}{kind}": sorted(each) for (p, kind), each in seconds.items()},
    }


if __name__ == "__main__":
    print(json.dumps(added(list(map(json.loads, sys.stdin)))))
