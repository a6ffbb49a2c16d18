"""Turns the record of ranks.py into a JSON object for each phase of each job.

    python bench/scale/table.py RECORD

A phase that recurs is given by its median occurrence. Its seconds count from when half of the hosts
had ended the phase before, and a host has finished when its last rank has.
"""

import json
import math
import sys
from collections import Counter, defaultdict
from collections.abc import Iterable, Iterator
from statistics import fmean, median
from typing import Any

import numpy as np
import zstandard
from counts import NAMES

from replayaudit.group.side_channel import FAN_OUT

Json = dict[str, Any]
#: What a phase must do one after another, whatever the design: passes over a batch, rounds up and
#: down a tree of the hosts, and synced writes. A tally could ride with the job's own sum.
LEAST = {
    "step": (1, 1, 0),
    "step after a sample": (1, 1, 0),
    "second step": (1, 1, 0),
    "first step": (2, 2, 0),  # It is sampled.
    "sampled step": (2, 2, 0),
    "checkpoint": (0, 2, 2),  # the ranks' files, and then their list
    "start": (0, 2, 2),  # to meet, and to write checkpoint 0 or read another
    "fault": (2, 4, 3),  # the step, its witnesses, their claims and the rescue checkpoint
    "finish": (0, 1, 0),
}


def spread(values: Iterable[float], **percents: int) -> Json:
    found = np.percentile(each, [*percents.values()]) if (each := list(values)) else ()
    return {"count": len(each)} | {n: round(v, 4) for n, v in zip(percents, found, strict=False)}


def finishes(times_s: Iterable[float]) -> Json:
    return spread(times_s, half=50, ninety=90, last=100)


def requests(times_s: Iterable[float]) -> Json:
    return spread(times_s, typical=50, slowest_1_percent=99, worst=100)


def counted(by_rank: list[int]) -> Json:
    return {"typical": median(by_rank), "most": max(by_rank), "all": sum(by_rank)}


def seconds_by_use(costs: list[Json], by_place: bool = False) -> Counter[str]:
    """The mean of some ranks' main threads. Their looks divide the time that they were blocked."""

    def mean(name: str) -> float:
        return fmean(each.get(name, 0) for each in costs)

    looks = Counter[str]()
    for each in costs:
        for key, count in each["looks"].items():
            looks[key if by_place else key.partition("|")[0]] += count
    blocked_s = max(0, mean("wall_s") - mean("cpu_s") - mean("queued_s"))
    uses = Counter(computing=mean("cpu_s") - mean("send_s"), sending=mean("send_s"))
    uses["a core"] = mean("queued_s")
    for key, count in (looks := looks or Counter(unseen=1)).items():
        uses[key] += blocked_s * count / looks.total()
    return uses


def rounded(uses: Counter[str], most: int = 9) -> Json:
    return {name: round(each, 4) for name, each in uses.most_common(most) if each >= 5e-5}


class Job:
    def __init__(self, machines: list[Json]) -> None:
        self.machines, self._per_host = machines, machines[0]["per_host"]
        self.ranks = [rank for machine in machines for rank in machine["ranks"]]
        self._hosts = len(self.ranks) // self._per_host
        if any(each["outcome"] != self.ranks[0]["outcome"] for each in self.ranks):
            sys.exit("the ranks differ in how the job ended")
        ended = min(len(rank["phases"]) for rank in self.ranks)  # by all, if a host was lost
        self._names = [each["phase"] for each in self.ranks[0]["phases"][:ended]]
        ends_s = np.array([[e["end_s"] for e in rank["phases"][:ended]] for rank in self.ranks])
        self._ends_s = ends_s.reshape(self._hosts, self._per_host, -1).max(1)
        began_s = median(e["phases"][0]["end_s"] - e["phases"][0]["wall_s"] for e in self.ranks)
        self._marks_s = np.array([began_s, *np.median(self._ends_s, 0)])

    def probed(self, name: str) -> float:
        return median(each[name] for each in self.machines)

    def pass_s(self) -> float:
        """The time of one step on a machine, if its ranks shared its cores perfectly."""
        steps = [p["cpu_s"] for rank in self.ranks for p in rank["phases"] if p["phase"] == "step"]
        sharing = max(1, len(self.ranks) / len(self.machines) / self.probed("cores"))
        return self.probed("step_s") + median(steps) * sharing

    def summary(self) -> Json:
        flip_s = max(each["events"].get("flip", 0) for each in self.ranks)
        events, told = defaultdict(list), self.machines[0]["told"]
        for rank in self.ranks if flip_s else ():
            for kind, time_s in rank["events"].items():
                events[kind].append(time_s - flip_s)
        speeds = [each["compute_s"] for each in self.machines]
        return self.ranks[0]["outcome"] | {
            "seconds": round(self._ends_s[:, -1].max() - self._marks_s[0], 2),
            "probes": {n: round(self.probed(n), 5) for n in ("round_trip_s", "write_s", "cores")},
            "fixed_python_s": spread(speeds, fastest=0, typical=50, slowest=100),
            "records_s": requests(s for each in self.machines for _, s in each["records"]),
            "unsettled_records": sum(each["unsettled"] for each in self.machines),
            "after_the_flip_s": {kind: finishes(each) for kind, each in events.items()},
            "flip_at_s": round(flip_s and flip_s - self._marks_s[0], 3),
            "told_at_s": {name: round(at - self._marks_s[0], 3) for name, at in told.items()},
        }

    def phases(self, pass_s: float) -> Iterator[Json]:
        lengths_s = np.diff(self._marks_s)
        round_s = math.ceil(math.log(self._hosts, FAN_OUT) - 1e-9) * self.probed("round_trip_s")
        for name in dict.fromkeys(self._names):
            all_ = [i for i, each in enumerate(self._names) if each == name]
            index = sorted(all_, key=lambda i: lengths_s[i])[len(all_) // 2]
            row = {"phase": name, "each_s": [round(lengths_s[i], 3) for i in all_]}
            row["each_step"] = [self.ranks[0]["phases"][i]["step"] for i in all_]
            row["each_ended_at_s"] = [
                round(self._marks_s[i + 1] - self._marks_s[0], 3) for i in all_
            ]
            row["each_rounds"] = [
                max(rank["phases"][i].get("rounds", 0) for rank in self.ranks) for i in all_
            ]
            if name in LEAST:
                units_s = pass_s, round_s, self.probed("write_s")
                row["limit_s"] = round(np.dot(LEAST[name], units_s), 4)
            tallies = [rank["phases"][i]["tallies_s"] for rank in self.ranks for i in all_]
            row["tallies_s"] = requests(each for some in tallies for each in some)
            yield row | self._occurrence(index)

    def _occurrence(self, index: int) -> Json:
        ends_s = self._ends_s[:, index] - self._marks_s[index]
        order, costs = np.argsort(ends_s), [rank["phases"][index] for rank in self.ranks]
        cut = int(0.9 * self._hosts)

        def of(hosts: Iterable[int]) -> list[Json]:
            return [
                costs[host * self._per_host + i] for host in hosts for i in range(self._per_host)
            ]

        def fixed_python_s(hosts: Iterable[int]) -> float:
            machines = (self.machines[each * len(self.machines) // self._hosts] for each in hosts)
            return round(fmean(each["compute_s"] for each in machines), 4)

        def total(name: str) -> float:
            return sum(each.get(name, 0) for each in first)

        first, busiest = of(order[:cut]), max(range(len(costs)), key=lambda r: costs[r]["cpu_s"])
        others_s = total("all_threads_cpu_s") - total("cpu_s") - total("meter_cpu_s")
        return {
            "finished_s": finishes(ends_s),
            "counts": {name: counted([each.get(name, 0) for each in costs]) for name in NAMES},
            "first_90_percent": {
                "seconds": rounded(seconds_by_use(first)),
                "places": rounded(seconds_by_use(first, by_place=True), 14),
                "other_threads_cpu_s": round(others_s / len(first), 4),
                "meter_cpu_s": round(total("meter_cpu_s") / len(first), 4),
                "cores_idle": round(total("idle_ticks") / max(1, total("ticks")), 2),
                "audit_bytes": round(total("audit_bytes") / len(first)),
                "fixed_python_s": fixed_python_s(order[:cut]),
            },
            "last_10_percent": {
                "hosts": order[:-6:-1].tolist(),
                "seconds": rounded(seconds_by_use(of(order[cut:]))),
                "fixed_python_s": fixed_python_s(order[cut:]),
            },
            "rank_0": rounded(seconds_by_use(costs[:1], by_place=True)),
            "most_computing": {"rank": busiest, "seconds": round(costs[busiest]["cpu_s"], 3)},
        }


def rows(record: str) -> Iterator[Json]:
    machines = defaultdict(list)
    with zstandard.open(record, "rt") as lines:
        for machine in map(json.loads, lines):
            machines[machine["job"]].append(machine)
    looks_back = machines.pop("look back", [])
    jobs = {name: Job(each) for name, each in machines.items()}
    for name, job in jobs.items():
        which = {"ranks": len(job.ranks), "machines": len(job.machines), "job": name}
        yield which | job.summary()
        yield from (which | row for row in job.phases(jobs.get("plain", job).pass_s()))
        if job.ranks[0]["outcome"].get("named"):
            yield from (which | each for each in looks_back)


if __name__ == "__main__":
    if len(sys.argv) != 2:
        sys.exit(__doc__)
    for row in rows(sys.argv[1]):
        print(json.dumps(row))
