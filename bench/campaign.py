"""`make campaign`: many single injections, each in a job of its own, judged by a real service.

Chips are threads here, to save starting 80,000 processes. Spools, agents and the ledger are real.
What happened comes from the injector, and what was concluded from the service's API.
"""

import argparse
import json
import multiprocessing
import os
import random
import subprocess
import sys
import tempfile
import time
import urllib.request
from collections import Counter, defaultdict
from contextlib import ExitStack
from dataclasses import dataclass
from functools import partial
from pathlib import Path

os.environ["OPENBLAS_NUM_THREADS"] = "1"

from replayaudit.standin.config import ANOMALIES, FEATURES
from replayaudit.standin.damage import OPS, PICKS
from replayaudit.standin.local import Record, discard, free_address, train
from replayaudit.standin.plan import OUTPUTS

HOSTS, CHIPS, STEPS = 4, 2, 6
HARMLESS = ("evidence", "tally", "checkpoint", "checker")
#: One of these accuses a link, and it takes several to make its host's network path the suspect.
MESSAGES, MESSAGES_TO_SUSPECT = ("sent", "received"), 5
BIT_RANGES = [(0, 0), (1, 7), (8, 15), (16, 22), (23, 30), (31, 31)]


@dataclass
class Trial:
    run: str
    fault: dict
    policy: str
    injected: list[dict]
    attempts: dict[int, tuple[int | None, int]]  # attempt: (from_attempt, from_step)
    checkpoints: set[tuple[int, int]]
    same_state: bool  # a repaired job ended where a fault-free one does

    def tainted(self, attempt: int | None, step: int) -> bool:
        for hit in self.injected:
            if hit["output"] == "checkpoint" and (hit["attempt"], hit["step"]) == (attempt, step):
                return True
        while attempt is not None:
            if any(h["attempt"] == attempt and h["step"] <= step for h in self.in_training):
                return True
            attempt, step = self.attempts[attempt]
        return False

    @property
    def to_be_named(self) -> set[str]:
        """A key that is damaged after the last step's gradient has no claim left to fail."""
        keys = [h for h in self.injected if h["output"] == "checker" and h["step"] < STEPS]
        hits = [h for h in self.in_training if h["output"] not in MESSAGES]
        return {hit["chip"] for hit in hits + keys}

    @property
    def to_be_suspected(self) -> set[str]:
        hits = [h for h in self.in_training if h["output"] in MESSAGES]
        return {hit["chip"] for hit in hits if len(self.injected) >= MESSAGES_TO_SUSPECT}

    def unchecked(self, step: int) -> bool:
        """Under `continue`, a step is applied even if its checks ran with damaged keys."""
        keys = (h for h in self.injected if h["output"] == "checker" and h["step"] <= step)
        return self.policy == "continue" and any(keys)

    @property
    def in_training(self) -> list[dict]:
        return [h for h in self.injected if h["during"] == "train" and h["output"] not in HARMLESS]


def draw_job(rng: random.Random, root: Path, run: str) -> dict:
    large = rng.random() < 0.1  # buffers of several tiles, which are checked another way
    return {
        "id": run,
        "folder": str(root / run),
        "hosts": HOSTS,
        "workers_per_host": CHIPS,
        "micro_batches": rng.randint(1, 4),
        "width": 270 if large else rng.choice([16, 32, 45, 64, 130]),
        "layers": rng.randint(1, 3),
        "rows": rng.choice([16, 250] if large else [4, 16, 23]),
        "model_seed": rng.getrandbits(32),
        "features": [feature for feature in FEATURES if rng.random() < 0.5],
    }


def inject(root: Path, seed: int, outputs: list[str], written: int, number: int) -> Trial:
    """The first `written` trials strike a buffer as it is written, and later ones at rest."""
    rng = random.Random(f"{seed} {number}")
    job = draw_job(rng, root, f"trial-{number}")
    policy = rng.choice(["continue", "repair", "replace_and_resume"])
    job |= {"steps": STEPS, "checkpoint_every": 3, "checkpoint_keep": 0, "on_named": policy}
    output = outputs[number % len(outputs)]
    fault = {
        "chips": [f"h{rng.randrange(HOSTS)}w{rng.randrange(CHIPS)}"],
        "output": output,
        "when": "written" if number < written else "at_rest",
        "op": rng.choice(["flip"] * len(OPS) + list(OPS)),
        "bits": [number // len(outputs) % 32],
        "elements": rng.choice([1, 1, 1, 2, 4, 32]),
        "pick": rng.choice(PICKS),
        "steps": [3 if output == "checkpoint" else rng.randint(2, STEPS)],
        "on_recompute": rng.choice(["correct", "identical", "different"]),
    }
    if output in MESSAGES:
        fault["steps"] = sorted(rng.sample(range(2, STEPS + 1), MESSAGES_TO_SUSPECT))
        fault["peers"] = rng.choice([1, 1, 2, 3, 7]) if output == "sent" else 1
    record = resumed = train(job, root / "spools", [fault], seed=number)
    for _ in range(MESSAGES_TO_SUSPECT - 1 if output in MESSAGES else 0):
        if not resumed.of("stopped"):
            break
        rescue = Path(record.of("checkpoint")[-1]["path"])
        resumed = train(job, root / "spools", [fault], seed=number, resume=rescue)
        record = Record(resumed.codes, record.lines + resumed.lines)
    same_state = True
    if policy == "repair":
        plain = train(job | {"audit": "off", "folder": job["folder"] + "-off"}, root / "spools")
        shas = [[line["sha256"] for line in each.of("finished")] for each in (record, plain)]
        same_state = shas[0] == shas[1]
        discard(Path(job["folder"] + "-off"))
    discard(Path(job["folder"]))
    attempts = {a["attempt"]: (a["from_attempt"], a["from_step"]) for a in record.of("attempt")}
    saved = {(line["attempt"], line["step"]) for line in record.of("checkpoint")}
    return Trial(job["id"], fault, policy, record.of("injected"), attempts, saved, same_state)


def stay_healthy(root: Path, seed: int, steps: int, number: int) -> int:
    """Returns the alarms that a job with odd but correct data raised."""
    rng = random.Random(f"{seed} healthy {number}")
    job = draw_job(rng, root, f"healthy-{number}")
    odd = {str(step): rng.choice(ANOMALIES) for step in range(steps) if rng.random() < 0.05}
    job |= {"steps": steps, "checkpoint_every": steps, "anomalies": odd, "on_named": "continue"}
    record = train(job, root / "spools")
    assert record.of("finished"), f"{job['id']} did not finish"
    return len(record.of("alarm"))


def ask(service: str, method: str, run: str) -> dict:
    url = f"http://{service}/replayaudit.api.Audit/{method}"
    body, headers = json.dumps({"run": run}).encode(), {"Content-Type": "application/json"}
    with urllib.request.urlopen(urllib.request.Request(url, body, headers), timeout=30) as reply:
        return json.load(reply)


def problems(trial: Trial, service: str) -> list[str]:
    named = {v["chip"] for v in ask(service, "Verdicts", trial.run).get("verdicts", [])}
    graded = ask(service, "Checkpoints", trial.run).get("checkpoints", [])
    clean = {(c["attempt"], c.get("step", 0)) for c in graded if c.get("grade") == "clean"}
    unresolved = ask(service, "Status", trial.run)["runs"][0].get("unresolved", [])
    lone = [c for c in unresolved if c.get("lone_suspect") and c["work"].get("kind") == "message"]
    faulty = {hit["chip"] for hit in trial.injected if hit["output"] not in MESSAGES}
    found = {
        "wrong paths suspected": {c["suspects"][0]["name"] for c in lone} != trial.to_be_suspected,
        "missed": trial.to_be_named - named,
        "innocent named": named - faulty,
        "tainted but clean": any(trial.tainted(*point) for point in clean),
        "sound but not clean": any(
            not (trial.tainted(attempt, step) or trial.unchecked(step))
            for attempt, step in trial.checkpoints - clean
        ),
        "repair ended elsewhere": not trial.same_state,
    }
    return [name for name, happened in found.items() if happened]


def print_table(results: list[tuple[Trial, list[str]]]) -> None:
    cells: dict[str, Counter] = defaultdict(Counter)
    for trial, found in results:
        bit, op = trial.fault["bits"][0], trial.fault["op"]
        span = next(span for span in BIT_RANGES if span[0] <= bit <= span[1])
        column = span if op in ("flip", "stuck_at_1") else op
        if trial.fault["when"] == "at_rest":
            column = "at rest"
        cells[trial.fault["output"]].update([(column, "all"), (column, bool(found))])
    columns = [*BIT_RANGES, *(op for op in OPS if op not in ("flip", "stuck_at_1")), "at rest"]
    titles = [f"bit {a}" if a == b else f"bits {a}-{b}" for a, b in BIT_RANGES]
    print("Injections that were handled rightly, of those made:\n")
    print("|", " | ".join(["output", *titles, *columns[len(titles) :]]), "|")
    print("|---" * (len(columns) + 1) + "|")
    for output, row in cells.items():
        print(
            "|", " | ".join([output, *(f"{row[c, False]}/{row[c, 'all']}" for c in columns)]), "|"
        )


def start_service(stack: ExitStack, root: Path) -> str:
    service = "{}:{}".format(*free_address())
    spools = [root / "spools" / f"h{host}" for host in range(HOSTS)]
    agents = [["agent", "--spool", spool, "--service", service] for spool in spools]
    log = stack.enter_context(open(root / "service.log", "w"))  # noqa: SIM115
    binary = Path(sys.executable).with_name("replayaudit")
    subprocess.run([binary, "ledger", "init", "--data", root / "ledger"], stdout=log, check=True)
    for command in [["serve", "--data", root / "ledger", "--listen", service], *agents]:
        stack.callback(stack.enter_context(subprocess.Popen([binary, *command], stderr=log)).kill)
    return service


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    each_once = 32 * len(OUTPUTS)  # every output and bit
    parser.add_argument("--injections", type=int, default=24 * each_once, help="as written")
    parser.add_argument("--at-rest", type=int, default=8 * each_once, help="further injections")
    parser.add_argument("--healthy-worker-steps", type=int, default=1_000_000)
    parser.add_argument("--outputs", nargs="+", choices=OUTPUTS, default=OUTPUTS)
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--processes", type=int, default=os.cpu_count())
    args = parser.parse_args()
    with ExitStack() as stack:
        root = Path(stack.enter_context(tempfile.TemporaryDirectory()))
        pool = stack.enter_context(multiprocessing.Pool(args.processes, pin_to_one_core))
        service = start_service(stack, root)
        trial = partial(inject, root, args.seed, args.outputs, args.injections)
        trials = pool.map(trial, range(args.injections + args.at_rest), 8)
        jobs, steps = -(-args.healthy_worker_steps // (1000 * HOSTS * CHIPS)), 1000
        alarms = sum(pool.map(partial(stay_healthy, root, args.seed, steps), range(jobs), 1))
        deadline = time.monotonic() + 300
        while any(root.glob("spools/*/outbox/*.ev")) and time.monotonic() < deadline:
            time.sleep(0.5)
        results = [(trial, problems(trial, service)) for trial in trials if trial.injected]

    print_table(results)
    failures = [(trial, found) for trial, found in results if found]
    for trial, found in failures[:20]:
        print(trial.run, found, trial.policy, trial.fault, trial.injected[0])
    corrupting = sum(bool(trial.in_training) for trial, _ in results)
    print(f"\n{len(results)} injections, {corrupting} of them in training work;", end=" ")
    print(f"{len(trials) - len(results)} more could change no bit")
    print("problems:", dict(Counter(name for _, found in failures for name in found)) or "none")
    print(f"{jobs * steps * HOSTS * CHIPS} fault-free worker-steps with odd data: {alarms} alarms")
    return 1 if failures or alarms else 0


def pin_to_one_core() -> None:
    """A job's threads share one interpreter lock, and pass it fastest on one core."""
    cores = sorted(os.sched_getaffinity(0))
    os.sched_setaffinity(0, {cores[os.getpid() % len(cores)]})


if __name__ == "__main__":
    sys.exit(main())
