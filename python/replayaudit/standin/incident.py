"""Rehearses a whole incident with your own training script, on this machine's CPUs.

    python -m replayaudit.standin.incident SCRIPT ARGS

The script runs under `replayaudit supervise`, with the replay log on. Three processes pose as its
hosts, and three as spares. One host flips a low bit that no check sees, and later one that gets it
named. Nobody helps. At the end `verify` shows that the job has the fault-free weights.

Give the script a new output folder. The rehearsal has its own service, and no other hears of it.
"""

import argparse
import contextlib
import json
import os
import re
import subprocess
import sys
import tempfile
import time
from pathlib import Path
from typing import Any

from replayaudit.record.spool import find_command
from replayaudit.standin.links import loopback_address

RUN, FAULTY = "rehearsal", "rehearsal1"
HOSTS = "rehearsal0,rehearsal1,rehearsal2,spare0,spare1,spare2"
#: Starts a rank for each host, as `srun` would.
_LAUNCH = """exec "$0" -m torch.distributed.run --standalone --local-addr 127.0.0.1 \
--nproc-per-node "$(echo "$REPLAYAUDIT_HOSTS" | awk -F, '{print NF}')" -m "$@" """
#: The lines of the supervisor's output that tell the story.
_TOLD = re.compile(r"(rehearsal: flipped|starting the job|the job is recoverable|Looked back).*")


def parse() -> argparse.Namespace:
    parser = argparse.ArgumentParser(
        prog="replayaudit.standin.incident",
        description=__doc__,
        formatter_class=argparse.RawDescriptionHelpFormatter,
    )
    parser.add_argument("--unseen", type=int, default=5, help="the step of the first error")
    parser.add_argument("--step", type=int, default=8, help="the step of the second")
    # Off, so that a rehearsal ends by itself. Gain not measured; no journal entry.
    parser.add_argument("--stay", action="store_true", help="keep the dashboard up afterwards")
    parser.add_argument("script", metavar="SCRIPT")
    parser.add_argument("args", metavar="ARGS", nargs=argparse.REMAINDER)
    args = parser.parse_args()
    if not 1 < args.unseen < args.step:
        parser.error("--unseen must be 2 or more, and come before --step")
    return args


def be_a_host(args: argparse.Namespace) -> None:
    from replayaudit.standin.rehearse import on_a_faulty_chip, refuse_used

    host = os.environ["REPLAYAUDIT_HOSTS"].split(",")[int(os.environ["RANK"])]
    os.environ["REPLAYAUDIT_HOST"], is_first = host, [FAULTY in os.environ["REPLAYAUDIT_HOSTS"]]

    def redirect(options: dict[str, Any]) -> None:
        if is_first and is_first.pop():
            refuse_used(Path(options["folder"]))
        options |= {
            name: os.environ[f"REPLAYAUDIT_{name.upper()}"] for name in ("service", "spool")
        }
        options |= {"run": RUN, "replay_log": True}

    flips = [
        {"steps": [args.unseen], "output": "weight_grad", "bits": [2]},
        {"steps": [args.step], "output": "activation", "bits": [22]},
    ]
    on_a_faulty_chip([args.script, *args.args], host, flips * (host == FAULTY), redirect)


def ask(*words: str) -> subprocess.CompletedProcess[str]:
    return subprocess.run([find_command(), *words], capture_output=True, text=True)


def follow(supervisor: subprocess.Popen[bytes], log: Path) -> None:
    """Prints what the supervisor does, and each new answer of `status`."""
    told, is_over = dict[str, str](), False
    with log.open(errors="replace") as lines:
        while not is_over:
            time.sleep(0.5)
            is_over = supervisor.poll() is not None
            for found in filter(None, map(_TOLD.search, lines)):
                print(found[0], flush=True)
            for run in json.loads(ask("status", RUN, "--json").stdout or "{}").get("runs", ()):
                for question in "happened", "applied", "now":
                    answer = run.get("incident", {}).get(question)
                    if answer and told.get(question) != answer["headline"]:
                        told[question] = answer["headline"]
                        print(f"  {question}: {answer['headline']}. {answer['text']}", flush=True)


def play(log: Path) -> bool:
    """Whether all went as it should."""
    job = ["sh", "-c", _LAUNCH, sys.executable, __spec__.name, *sys.argv[1:]]
    supervise = [find_command(), "supervise", RUN, "--need", "3", "--hosts", HOSTS, "--", *job]
    with log.open("w") as out:
        with subprocess.Popen(supervise, stdout=out, stderr=out) as supervisor:
            follow(supervisor, log)
        if supervisor.returncode or ask("repair", FAULTY, "--note", "rehearsed").returncode:
            return False
        print("The job has ended, and the repair is recorded. Other hosts now repeat its steps.")
        others = os.environ | {"REPLAYAUDIT_HOSTS": "verifier0,verifier1,verifier2"}
        verify = [find_command(), "verify", RUN, "--", *job]
        if subprocess.run(verify, env=others, stdout=out, stderr=out).returncode:
            return False
    status = ask("status", RUN)
    print(f"They got the same weights, bit for bit.\n\n$ replayaudit status {RUN}\n{status.stdout}")
    return status.returncode == 0


def main() -> None:
    args = parse()
    if "REPLAYAUDIT_HOSTS" in os.environ and "RANK" in os.environ:
        return be_a_host(args)
    address = f"{loopback_address()}:7400"
    for name in [each for each in os.environ if each.startswith("REPLAYAUDIT_")]:
        del os.environ[name]
    with tempfile.TemporaryDirectory(ignore_cleanup_errors=True) as scratch:
        # A GPU is known by its serial number, so it could not pose as a spare.
        os.environ.update(CUDA_VISIBLE_DEVICES="", ACCELERATE_USE_CPU="true", OMP_NUM_THREADS="1")
        os.environ.update(REPLAYAUDIT_SERVICE=address, REPLAYAUDIT_SPOOL=f"{scratch}/spool")
        os.environ.update(REPLAYAUDIT_RUN=RUN)
        ask("ledger", "init", "--data", f"{scratch}/ledger")
        serve = [find_command(), "serve", "--data", f"{scratch}/ledger", "--listen", address]
        with subprocess.Popen(serve, stderr=subprocess.DEVNULL) as node:
            try:
                print(f"The dashboard is at http://{address}", flush=True)
                if not play(log := Path(scratch, "log")):
                    sys.exit(f"{log.read_text(errors='replace')}\nrehearsal: it did not end well")
                with contextlib.suppress(KeyboardInterrupt):
                    if args.stay:
                        print(f"The dashboard stays up at http://{address}. Press Ctrl-C to end.")
                        node.wait()
            finally:
                node.terminate()


if __name__ == "__main__":
    main()
