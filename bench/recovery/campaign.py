"""Does a supervised Llama end on the fault-free weights, with no person's help?

In each case one chip flips a drawn bit in a drawn operator, and a few steps later gets its matrix
products wrong, which names it. Cases are drawn until enough with default settings have had an error
that no check saw. One in five forces the replay log on, as a job this small would have none.
Half of those have no earlier error, and must redo no step. Exits with 1 if any case ends otherwise.
"""

import argparse
import contextlib
import json
import os
import random
import re
import shutil
import subprocess
import sys
import tempfile
import time
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from datetime import datetime
from pathlib import Path
from typing import Any

from tests.support.service import BINARY, running_service

ROOT = Path(__file__).resolve().parents[2]
STEPS, SAVE_EVERY, RANKS, LIMIT_S = 9, 3, 3, 900
TORCH = "torch._dynamo", "torch.distributed.fsdp", "torch.distributed.checkpoint"
LLAMA = *TORCH, "transformers.models.llama.modeling_llama"
TITAN = *TORCH, "torch.distributed.pipelining", "torch.utils.tensorboard", "datasets"
IMPORTS = {"loop": LLAMA, "trainer": (*LLAMA, "transformers.trainer"), "titan": TITAN}
Case = dict[str, Any]


def draw(job: str, seed: int) -> Case:
    draws = random.Random(f"{job} {seed}")
    first_error = draws.randint(3, STEPS - 2)
    case = {"job": job, "seed": seed, "log": seed % 10 in (1, 3), "spares": draws.randint(1, 3)}
    case["breaks"] = draws.randint(first_error + 1, STEPS - 1)
    # Otherwise only the model's own operators, since an error in an update is nearly always seen.
    case["anywhere"] = draws.random() < 0.15
    return case | {"first_error": 0 if seed % 10 == 1 else first_error}


def prepare(case: Case, folder: Path) -> tuple[list[str], dict[str, str]]:
    """The command that starts a case's job, and its environment."""
    folder.mkdir(parents=True)
    env = {k: v for k, v in os.environ.items() if not k.startswith(("REPLAYAUDIT_", "PYTHON"))}
    env |= {"OMP_NUM_THREADS": "1", "GLOO_SOCKET_IFNAME": "lo", "HF_HUB_OFFLINE": "1"}
    script = [ROOT / "scenarios/llama.py", case["job"], folder / "out", STEPS, SAVE_EVERY]
    if case["job"] == "titan":
        script = [ROOT / "tests/frameworks/titan_on_cpu.py", "--module", "titan_on_cpu"]
        script += "--config", "llama", "--output-dir", folder / "out"
        texts = (json.dumps({"text": f"{n} squared is {n * n}"}) for n in range(1000))
        (folder / "texts.jsonl").write_text("\n".join(texts))
        recipe = {"training.steps": STEPS, "checkpointer.interval": SAVE_EVERY}
        recipe["training.num_tokens_per_train_step"] = 64 * RANKS  # one micro-batch
        env |= {"TEXTS": str(folder / "texts.jsonl"), "RECIPE": json.dumps(recipe)}
        env["PYTHONPATH"] = str(ROOT / ".venv-frameworks")
        env["TORCHDYNAMO_DISABLE"] = "1"  # The faulty chip cannot reach into a compiled kernel.
    more = {"script": list(map(str, script)), "imports": IMPORTS[case["job"]]}
    (folder / "case.json").write_text(json.dumps(case | more | {"faulty": f"{folder.name}-h1"}))
    return [sys.executable, str(ROOT / "bench/recovery/hosts.py"), str(folder / "case.json")], env


def events_of(command: list[Any], env: dict[str, str], folder: Path) -> tuple[int, list[Case]]:
    """Runs a command, and returns its exit code and what the hosts have said."""
    with (folder / "job.log").open("w") as log:
        process = subprocess.Popen(command, env=env, cwd=folder, stdout=log, stderr=log)
        with contextlib.suppress(subprocess.TimeoutExpired):
            process.wait(LIMIT_S)
        process.terminate()
    text = (folder / "job.log").read_text(errors="replace")
    return process.wait(), list(map(json.loads, re.findall(r"^EVENT (\{.*\})$", text, re.M)))


def weights_in(events: list[Case]) -> dict[int, str]:
    last = [each for each in events if each["role"] == "TRAIN"][-1]["launch"]
    return {e["rank"]: e["digest"] for e in events if (e["what"], e["launch"]) == ("weights", last)}


def fault_free(job: str, root: Path) -> dict[int, str]:
    """Each rank's weights after an unaudited job."""
    folder = root / f"{job}-unaudited"
    code, events = events_of(*prepare(draw(job, 0), folder), folder)
    if code or len(weights_in(events)) != RANKS:
        raise RuntimeError((folder / "job.log").read_text())
    return weights_in(events)


def play(case: Case, folder: Path, service: str, right: dict[int, str]) -> Case:
    """Returns the case with its outcome. Its `problem` is "" if all went well."""
    command, env = prepare(case, folder)
    env |= {"REPLAYAUDIT_SERVICE": service, "REPLAYAUDIT_SPOOL": str(folder / "spool")}
    env |= {"REPLAYAUDIT_REPLAY_LOG": "1"} if case["log"] else {}
    env |= case.get("env", {})
    run, hosts = folder.name, [f"{folder.name}-h{n}" for n in range(RANKS + case["spares"])]

    def ask(*words: str) -> subprocess.CompletedProcess[str]:
        return subprocess.run([BINARY, *words], env=env, capture_output=True, text=True)

    supervise = [BINARY, "supervise", run, "--need", str(RANKS), "--hosts", ",".join(hosts), "--"]
    began = time.time()
    code, events = events_of(supervise + command, env, folder)
    steps = [each for each in events if (each["what"], each["role"]) == ("step", "TRAIN")]
    error = next((each for each in events if each["what"] == "error"), {})
    verdicts = json.loads(ask("verdicts", run, "--json").stdout or "{}").get("verdicts", [])
    outcome = {key: error.get(key) for key in ("operator", "bit")}
    outcome["unseen"] = bool(error) and any(v["step"] >= case["breaks"] for v in verdicts)
    outcome["redone"] = len({(each["launch"], each["step"]) for each in steps}) - STEPS
    outcome["launches"] = [each["role"] for each in events if each["what"] == "launch"]
    outcome["seconds"] = round(time.time() - began)
    for verdict in verdicts[:1]:
        named_at = datetime.fromisoformat(verdict["time"]).timestamp()
        waits = (each["time"] - named_at for each in steps if each["launch"] != steps[0]["launch"])
        outcome["verdict_to_step_s"] = round(next(waits, 0), 1)
    ask("repair", hosts[1], "--note", "replaced")
    status = ask("status", run)
    (folder / "status.txt").write_text(status.stdout)
    marks = folder.glob(
        "out/**/*IN-DOUBT.txt"
    )  # A wrong export that was moved aside keeps its own.
    problems = {
        f"supervise exited with {code}": code,
        "wrong weights": weights_in(events) != right,
        "a healthy host is named": any(each["host"] != hosts[1] for each in verdicts),
        "steps were redone": case["log"] and not error and outcome["redone"] > 0,
        "status is not 0 after the repair": status.returncode,
        "an export is still marked": any("replayaudit-previous" not in m.parts for m in marks),
    }
    return case | outcome | {"problem": "; ".join(filter(problems.get, problems))}


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--jobs", nargs="+", default=list(IMPORTS), choices=list(IMPORTS))
    parser.add_argument("--faults", type=int, default=50, help="unseen ones, for each job")
    parser.add_argument("--seed", type=int, default=0, help="the first")
    parser.add_argument("--only", type=int, nargs="+", help="play just these seeds")
    parser.add_argument("--lanes", type=int, default=2, help="cases at once, for each job")
    options, outcomes = parser.parse_args(), list[Case]()
    root = Path(tempfile.mkdtemp(prefix="recovery-"))

    def lane(job: str, seeds: Iterator[int]) -> None:
        for seed in seeds:
            by_default = (each for each in outcomes if each["job"] == job and not each["log"])
            if sum(each["unseen"] for each in by_default) >= options.faults:
                return
            folder = root / f"{job}-{seed}"
            outcomes.append(outcome := play(draw(job, seed), folder, service.address, right[job]))
            print(json.dumps(outcome), flush=True)
            if not outcome["problem"]:
                shutil.rmtree(folder, ignore_errors=True)

    print(f"The folders of cases that fail stay in {root}.", file=sys.stderr)
    pool = ThreadPoolExecutor(options.lanes * len(IMPORTS))
    with running_service(root / "ledger") as service, pool:
        right = dict(
            zip(options.jobs, pool.map(fault_free, options.jobs, [root] * 3), strict=False)
        )
        drawn = options.only or range(options.seed, options.seed + 10 * options.faults)
        seeds = {job: iter(drawn) for job in options.jobs}
        for each in [pool.submit(lane, job, seeds[job]) for job in options.jobs * options.lanes]:
            each.result()
    if not (failed := sum(bool(each["problem"]) for each in outcomes)):
        shutil.rmtree(root, ignore_errors=True)
    unseen = sum(each["unseen"] for each in outcomes)
    print(f"{len(outcomes)} cases, {unseen} with an unseen error; {failed} failed", file=sys.stderr)
    return int(failed > 0)


if __name__ == "__main__":
    sys.exit(main())
