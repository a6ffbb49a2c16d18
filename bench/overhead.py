"""`make bench`: what the audit adds to training time. See docs/results.md. Needs Linux.

A round runs the scenario's job once for each variant, all at once and by turns (turns.py). On one
machine the audited job's agents and service share its cores and its turns. For separate
machines, start this on each, with --slot, --hosts, --coordinator, --service and --folder.
"""

import argparse
import itertools
import json
import os
import random
import shutil
import signal
import subprocess
import sys
import tempfile
import time
import tomllib
from collections import defaultdict
from contextlib import ExitStack
from pathlib import Path
from statistics import mean, median, stdev

from drills import VARIANTS, append_line, machine, read_lines
from turns import Team, take_turns

HERE = Path(__file__).parent
BINARY = Path(sys.executable).with_name("replayaudit")
#: Checks on the method: unaudited jobs with this many seconds of work planted in every step.
CONTROLS = {"off-again": 0, "planted-50ms": 0.05}
#: The stand-in's, unless the scenario says.
MICRO_BATCHES = 4
TABLES = {"CPU s": "cpu_s", "peak MiB": "peak_mib", "a worker's CPU ms a step": "phases_ms"}
#: Student's t for a 95% interval, from 2 rounds on.
STUDENT = (12.71, 4.3, 3.18, 2.78, 2.57, 2.45, 2.36, 2.31, 2.26)


class Run:
    """One variant in one round."""

    def __init__(self, args: argparse.Namespace, job: dict, number: int, variant: str) -> None:
        self._args, self._number, self._variant = args, number, variant
        name = f"{variant}-{job['hosts']}-{number}"
        self.team = Team(args.folder / name)
        self._job = job | VARIANTS.get(variant, VARIANTS["off"])
        self._job |= {"id": name, "folder": str(self.team.folder / "checkpoints")}
        self._accept, self._service = self._job.pop("accept", "clean"), args.service
        self._audited = self._job.get("audit") != "off"
        self._slots = range(job["hosts"]) if args.slot is None else [args.slot]

    def start(self, nodes: int) -> None:
        args, job, team, folder = self._args, self._job, self.team, self.team.folder
        (folder / "job.json").write_text(json.dumps(job))
        Path(job["folder"]).mkdir()
        # Separate machines need no common storage if each writes the same key.
        Path(job["folder"], "key").write_bytes(random.Random(self._number).randbytes(16))
        if self._audited and not self._service:
            self._start_service(nodes)
        host, _, port = (args.coordinator or f"{loopback_address()}:7400").rpartition(":")
        coordinator = f"{host}:{int(port) + args.variants.index(self._variant)}"
        worker = [sys.executable, HERE / "timed_worker.py", CONTROLS.get(self._variant, 0)]
        cores = itertools.cycle(sorted(os.sched_getaffinity(0)))
        for slot in self._slots:
            spool = ["--spool", folder / f"spool-{slot}"]
            if self._audited:  # A worker would start it outside the team, where it never freezes.
                agent = [BINARY, "agent", *spool, "--service", self._service]
                team.start("agents", f"agent-{slot}", agent)
            place = ["--host", f"h{slot}", "--slot", slot, "--coordinator", coordinator, *spool]
            for chip in range(job["workers_per_host"]):
                command = [*worker, folder / "job.json", *place, "--chip", chip]
                team.start("workers", f"worker-{slot}-{chip}", command, next(cores))

    def _start_service(self, nodes: int) -> None:
        hosts = {f"n{i}": loopback_address() for i in range(nodes)}
        cluster = ",".join(f"{name}={host}:7301" for name, host in hosts.items())
        self._service = ",".join(f"{host}:7300" for host in hosts.values())
        init = [BINARY, "ledger", "init", "--data", self.team.folder / "n0"]
        subprocess.run(init, check=True, capture_output=True)
        for name, host in hosts.items():
            flags = ["--name", name, "--data", self.team.folder / name, "--cluster", cluster]
            flags += ["--listen", f"{host}:7300", "--peer-listen", f"{host}:7301"]
            self.team.start("nodes", name, [BINARY, "serve", *flags])
        self.team.send(signal.SIGCONT)
        if not self._answers("status"):
            sys.exit("the service did not start")

    def _answers(self, *question: str, wanted: str = "") -> bool:
        for _ in range(30):
            command = [BINARY, *question, "--service", self._service]
            answer = subprocess.run(command, capture_output=True, text=True)
            if answer.returncode in (0, 1) and wanted in answer.stdout:
                return True
            time.sleep(1)
        return False

    def finish(self) -> dict:
        """Ends the run. Of several machines, only the first knows the times of the steps."""
        job, team, lines, problems = self._job, self.team, defaultdict(list), []
        for log in team.folder.glob("worker-*.log"):
            for text in log.read_text().splitlines():
                line = json.loads(text) if text.startswith("{") else {"kind": "complaint"}
                lines[line["kind"]].append(line)
        if lines["alarm"] or lines["complaint"] or {a["attempt"] for a in lines["attempt"]} != {1}:
            problems.append("an alarm was raised, or a worker complained")
        if self._audited and 0 in self._slots:
            # Separate machines cannot read each other's files back, so nothing is certified there.
            apart = self._args.slot is not None
            question = ["checkpoints"] if apart else ["resume", "--accept", self._accept]
            if not self._answers(*question, job["id"], wanted=f"step-{job['steps']}"):
                problems.append("the service did not get the last checkpoint")
        team.end()

        result = {"round": self._number, "variant": self._variant}
        result |= {key: job[key] for key in ("hosts", "width", "steps")}
        for finished in lines["finished"]:
            ends = [line["time"] for line in lines["step"]]
            steps_s = self._lengths_s(itertools.pairwise([ends[-1] - finished["wall_s"], *ends]))
            result |= {"wall_s": round(sum(steps_s), 3), "steps_s": steps_s}
            result |= {"sha256": finished["sha256"], "machine": machine()}
        exchanges = [self._lengths_s(line["exchange"]) for line in lines["spans"]]
        result["exchange_s"] = shortest(exchanges)
        result["tallies_s"] = [round(sum(self._lengths_s(s["tally"])), 3) for s in lines["spans"]]
        phases = [line["phases_s"] for line in lines["spans"]]
        result["phases_ms"] = {
            name: round(1000 * mean(each[name] for each in phases) / job["steps"], 1)
            for name in phases[0]
        }
        if self._audited:
            samples = lines["spans"][0]["samples"]
            owed = max(0, job["steps"] / samples["period"] - samples["taken"])
            result["owed_steps"] = round(owed / job.get("micro_batches", MICRO_BATCHES), 4)
        return result | {"cpu_s": team.cpu_s, "peak_mib": team.peak_mib, "problems": problems}

    def _lengths_s(self, spans) -> list[float]:
        return [round(self.team.clock_s(end) - self.team.clock_s(start), 4) for start, end in spans]


def loopback_address() -> str:
    """Not the stand-in's: a child's peak memory starts from ours, so we do without NumPy."""
    return "127." + ".".join(str(random.randint(2, 254)) for _ in range(3))


def shortest(exchanges: list[list[float]]) -> list[float]:
    """In each step, whoever comes last to the exchange waits for nobody."""
    return [min(step) for step in zip(*exchanges, strict=True)]


def run_rounds(args: argparse.Namespace) -> list[dict]:
    os.sched_setaffinity(0, sorted(os.sched_getaffinity(0))[: args.cores])
    signal.signal(signal.SIGTERM, lambda *_: sys.exit("stopped"))
    scenario = tomllib.loads(args.scenario.read_text())
    job, results = scenario["run"][0], []
    if args.width:
        job |= {"width": args.width}
    if args.rows:
        job |= {"rows": args.rows}
    if args.steps:
        job |= {"steps": args.steps, "checkpoint_every": args.steps}
    if args.hosts:
        job |= {"hosts": args.hosts, "workers_per_host": 1}
    for number in range(args.first_round, args.first_round + args.rounds):
        with ExitStack() as stack:
            # Who starts first gets other pages of memory, so that order turns round.
            order = args.variants[:: 1 if number % 2 else -1]
            runs = [Run(args, job, number, variant) for variant in order]
            for run in runs:
                stack.callback(shutil.rmtree, run.team.folder)
                stack.callback(run.team.end)
                run.start(scenario["service"]["service_nodes"])
            take_turns([run.team for run in runs], args.turn_s)
            for run in runs:
                results.append(run.finish())
                append_line(args.save, results[-1])
        for variant, [percent] in overheads(results[-len(runs) :]).items():
            print(f"round {number}, {variant}: {percent:.2f}%", flush=True)
    return results


def shape(result: dict) -> tuple[int, int, int, str]:
    """Only runs of one shape, and of one commit, are ever joined or compared."""
    return result["hosts"], result["width"], result["steps"], result.get("commit", "")


def merged(results: list[dict]) -> list[dict]:
    """Joins what separate machines saved about one run."""
    runs = defaultdict(list)
    for r in sorted(results, key=lambda r: "wall_s" not in r):
        runs[*shape(r), r["round"], r["variant"]].append(r)
    return [
        parts[0]
        | {"exchange_s": shortest([part["exchange_s"] for part in parts])}
        | {key: [x for part in parts for x in part[key]] for key in ("tallies_s", "problems")}
        for parts in runs.values()
    ]


def pairs(results: list[dict]) -> dict[str, list[tuple[dict, dict]]]:
    """By variant, each run with the unaudited run of its own round."""
    off = {r["round"]: r for r in results if r["variant"] == "off" and "wall_s" in r}
    found = defaultdict(list)
    for r in results:
        if r["variant"] != "off" and r["round"] in off:
            found[r["variant"]].append((r, off[r["round"]]))
    return found


def charged_s(run: dict) -> float:
    """Its time, and that of the samples that are due at their true rate but fell outside its steps.

    A sample is charged as a micro-batch's share of a whole step, which is a little too much.
    """
    return run["wall_s"] * (1 + run.get("owed_steps", 0) / run["steps"])


def overheads(results: list[dict]) -> dict[str, list[float]]:
    return {
        variant: [100 * (charged_s(run) / off["wall_s"] - 1) for run, off in rounds]
        for variant, rounds in pairs(results).items()
    }


def margin(values: list[float]) -> float:
    """Half the width of the mean's 95% interval. Each round has processes of its own."""
    return STUDENT[: len(values) - 1][-1] * stdev(values) / len(values) ** 0.5


def interval(values: list[float], digits: int) -> str:
    spread = f" ± {margin(values):.{digits}f}" if len(values) > 1 else ""
    return f"{mean(values):.{digits}f}{spread}"


def exchange_share(results: list[dict]) -> float:
    return mean(sum(r["exchange_s"]) / r["wall_s"] for r in results if r["variant"] == "off")


def report(results: list[dict]) -> bool:
    """Prints the figures of one shape, and tells whether every answer was right."""
    hosts, width, steps, commit = shape(results[0])
    print(f"\n{commit and commit + ': '}{hosts} hosts, width {width}, {steps} steps, on", end=" ")
    print("; ".join(sorted({r["machine"] for r in results})))
    for variant in dict.fromkeys(r["variant"] for r in results):
        runs = [r for r in results if r["variant"] == variant]
        step_s = mean(r["wall_s"] for r in runs) / steps
        tally_ms = 1000 * mean(mean(r["tallies_s"]) for r in runs) / steps
        print(f"{variant}: {step_s:.3f} s a step; a worker is in tallies for {tally_ms:.0f} ms")
        for title, key in TABLES.items():
            if rows := [r[key] for r in runs if r.get(key)]:  # Older results lack some.
                parts = [f"{name} {median(row[name] for row in rows):.1f}" for name in rows[0]]
                print(f"  {title}:", ", ".join(parts))
    print(f"the exchange is {exchange_share(results):.1%} of the unaudited step")
    for variant, percents in overheads(results).items():
        added_ms = [1000 * (charged_s(a) - b["wall_s"]) / steps for a, b in pairs(results)[variant]]
        rounds = ", ".join(f"{percent:.2f}" for percent in percents)
        print(f"overhead of {variant}: {interval(percents, 2)}%,", end=" ")
        print(f"or {interval(added_ms, 0)} ms a step; rounds: {rounds}")
    problems = {f"{r['variant']}: {what}" for r in results for what in r["problems"]}
    if len({r["sha256"] for r in results}) > 1:
        problems.add("the final states differ")
    print("WRONG:" if problems else "every run ended right", *sorted(problems), sep="\n  ")
    return not problems


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    add = parser.add_argument
    add("--scenario", type=Path, default=HERE.parent / "scenarios" / "overhead.toml")
    add("--variants", nargs="+", choices=VARIANTS | CONTROLS, default=["off", "shipped"])
    add("--width", type=int, help="instead of the scenario's")
    add("--rows", type=int, help="in a micro-batch, instead of the scenario's")
    add("--cores", type=int, default=8, help="how many the jobs share")
    add("--steps", type=int, help="instead of the scenario's; one checkpoint")
    add("--rounds", type=int, default=3, help="each runs every variant once")
    add("--first-round", type=int, default=1, help="to share rounds out")
    add("--turn-s", type=float, default=0.2, help="how long a job runs before the next one's turn")
    add("--save", type=Path, help="append each run's figures to this file")
    add("--load", type=Path, nargs="+", help="report saved figures; run nothing")
    add("--hosts", type=int, help="this many hosts of one worker, instead of the scenario's")
    add("--slot", type=int, help="run only this host, from 0")
    add("--coordinator", help="HOST:PORT at which slot 0 listens; each variant takes the next port")
    add("--service", help="the nodes of a service that is running")
    add("--folder", type=Path, help="for checkpoints and spools; name it alike on all machines")
    args = parser.parse_args()
    if args.slot is not None and not (args.coordinator and args.service and args.folder):
        parser.error("with --slot, give --coordinator, --service and --folder")
    if "OPENBLAS_CORETYPE" in os.environ and not args.load:
        print("OPENBLAS_CORETYPE is set. If it slows the products, it hides the audit's cost.")
    with tempfile.TemporaryDirectory() as scratch:
        args.folder = args.folder or Path(scratch)
        results = read_lines(*args.load) if args.load else run_rounds(args)
    whole = [r for r in results if "exchange_s" in r]
    if len(whole) < len(results):
        print(f"leaving out {len(results) - len(whole)} runs, cut short or not taken by turns")
    results = merged(whole)
    if args.slot:
        return 0
    shapes = defaultdict(list)
    for result in results:
        shapes[shape(result)].append(result)
        if args.load:
            append_line(args.save, result)
    right = [report(results) for _, results in sorted(shapes.items())]
    return 0 if all(right) else 1


if __name__ == "__main__":
    sys.exit(main())
