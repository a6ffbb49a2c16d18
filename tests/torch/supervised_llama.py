"""Supervises a Llama whose chip errs once at random, and is named later for an error in a product.

    python -m tests.torch.supervised_llama [--faults 50] [--seed 0] [--at-once 3]

draws so many faults, prints a line of JSON for each, and fails unless every run ends on the
fault-free weights. One run in five has no earlier error, and must then do no step twice.
With `--time-restarts` it instead times a restart after a naming, and an unaudited one.
"""

import argparse
import json
import os
import random
import subprocess
import sys
import tempfile
from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from datetime import datetime
from functools import cache
from pathlib import Path

from tests.support.service import running_service

STEPS, NAMED_AT = 30, 23
#: Starts a rank on each of the hosts, as srun would. The folder is its $0.
LAUNCH = """exec "$1" -m torch.distributed.run --standalone --no-python \
--nproc-per-node $(echo "$REPLAYAUDIT_HOSTS" | tr , ' ' | wc -w) sh -c '
export REPLAYAUDIT_HOST=$(echo "$REPLAYAUDIT_HOSTS" | cut -d, -f$((LOCAL_RANK + 1)))
REPLAYAUDIT_SPOOL="$0/spools/$REPLAYAUDIT_HOST" exec "$@" "$0"' "$0" "$@"
"""


def prepare(folder, **job):
    """Returns the command that starts such a job."""
    job |= {"workload": "llama", "hosts": 3, "steps": STEPS, "checkpoint_every": 4}
    job |= {"micro_batches": 1, "features": ["dropout", "grad_clip"]}
    (folder / "job.json").write_text(json.dumps(job))
    script = Path(__file__).with_name("supervised_llama_script.py")
    return ["sh", "-c", LAUNCH, folder, sys.executable, script]


def events(output, kind):
    return [json.loads(line) for line in output.splitlines() if f'"kind": "{kind}"' in line]


@cache
def fault_free(parallel):
    """An unaudited job's last weights, and the seconds from its launch to its first step's end."""
    with tempfile.TemporaryDirectory() as folder:
        command = prepare(Path(folder), parallel=parallel, audit="off")
        env, began = os.environ | {"REPLAYAUDIT_HOSTS": "a,b,c"}, datetime.now().timestamp()
        said = subprocess.run(command, env=env, stdout=subprocess.PIPE, text=True, check=True)
    [end] = events(said.stdout, "finished")
    return end["weights"], events(said.stdout, "step")[0]["time"] - began


def supervise(folder, parallel, spares, earlier=None, seed=0):
    """Returns what came of it, and all that was logged. `earlier` is a corruption of a plan."""
    faults = [{"id": "late", "steps": [NAMED_AT], "output": "weight_grad", "bits": [22]}]
    faults += [{"id": "earlier", **earlier}] if earlier else []
    plan = {"seed": seed, "corruptions": [each | {"chips": ["h1w0"]} for each in faults]}
    (folder / "faults.json").write_text(json.dumps(plan))
    hosts = ",".join(f"h{each}" for each in range(3 + spares))
    command = prepare(folder, parallel=parallel)
    with running_service(folder / "ledger") as service:
        env = os.environ | {"REPLAYAUDIT_SERVICE": service.address}
        options = "--hosts", hosts, "--need", 3, "--"
        said = service.command("supervise", "llama", *options, *command, env=env, timeout=900)
        [status] = service.call("Status")["runs"] or [{}]
        verdicts = service.call("Verdicts", run="llama")["verdicts"] if status else []
    steps, ends = events(said.stdout, "step"), events(said.stdout, "finished")
    named_at = {each["step"] for each in verdicts}
    times_done = Counter(each["step"] for each in steps if each["step"] not in named_at)
    restarted = [each["time"] for each in steps if each["start"] != steps[0]["start"]]
    outcome = {
        "exit": said.returncode,
        "right_weights": bool(ends) and ends[-1]["weights"] == fault_free(parallel)[0],
        "named": [(each["host"], each["step"]) for each in verdicts],
        "erred_at": [at["step"] for it in status.get("look_backs", ()) for at in it["differed"]],
        "first_redone": min((step for step, times in times_done.items() if times > 1), default=0),
        "struck": [each["buffer"] for each in events(said.stdout, "injected")],
    }
    # A look back may find its error, and stop the second start, before that has made any step.
    went_on = [each["step"] for each in steps if each["start"] != steps[0]["start"]][:1]
    if verdicts and restarted and went_on[0] >= verdicts[0]["step"]:
        named = datetime.fromisoformat(verdicts[0]["time"]).timestamp()
        outcome["verdict_to_first_step_s"] = round(restarted[0] - named, 2)
        outcome["unaudited_start_s"] = round(fault_free(parallel)[1], 2)
    return outcome, said.stderr


def drawn(seed):
    """Runs one drawn fault, and returns whether the promises held."""
    rng = random.Random(seed)
    case = {"parallel": rng.choice(("ddp", "fsdp")), "spares": rng.randint(1, 3), "seed": seed}
    if seed % 5:
        step, bit = rng.randrange(2, NAMED_AT), rng.randrange(32)
        case["earlier"] = {"steps": [step], "output": "any", "bits": [bit]}
    with tempfile.TemporaryDirectory(ignore_cleanup_errors=True) as folder:
        outcome, log = supervise(Path(folder), **case)
    held = outcome["exit"] == 0 and outcome["right_weights"]
    held &= all(host == "h1" for host, _ in outcome["named"])
    held &= bool(outcome["erred_at"] and "earlier" in case) or not outcome["first_redone"]
    print(json.dumps(case | outcome | {"held": held}), flush=True)
    if not held:
        print(log, file=sys.stderr)
    return held


def time_restarts(parallel):
    """The unaudited job is launched again as soon as it has failed, and loads no checkpoint."""
    with tempfile.TemporaryDirectory(ignore_cleanup_errors=True) as folder:
        audited = supervise(Path(folder), parallel, spares=2)[0]["verdict_to_first_step_s"]
        command = prepare(Path(folder), parallel=parallel, audit="off")
        env, outputs = os.environ | {"REPLAYAUDIT_HOSTS": "a,b,c", "FAILS_AT": "2"}, []
        for _ in range(2):
            outputs.append(subprocess.run(command, env=env, capture_output=True, text=True).stdout)
    unaudited = events(outputs[1], "step")[0]["time"] - events(outputs[0], "failed")[0]["time"]
    times = {"verdict_to_first_step_s": audited, "unaudited_restart_s": round(unaudited, 2)}
    times["unaudited_start_s"] = round(fault_free(parallel)[1], 2)
    print(json.dumps({"parallel": parallel} | times), flush=True)


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    for name, default in ("--faults", 50), ("--seed", 0), ("--at-once", 3):
        parser.add_argument(name, type=int, default=default)
    parser.add_argument("--time-restarts", choices=["ddp", "fsdp"])
    args = parser.parse_args()
    if args.time_restarts:
        sys.exit(time_restarts(args.time_restarts))
    with ThreadPoolExecutor(args.at_once) as pool:
        sys.exit(not all(list(pool.map(drawn, range(args.seed, args.seed + args.faults)))))
