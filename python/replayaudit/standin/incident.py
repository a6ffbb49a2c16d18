"""Rehearses a whole incident with your own training script, on this machine's CPUs.

    python -m replayaudit.standin.incident SCRIPT ARGS

The script runs under `replayaudit supervise`, with the replay log on. Three processes pose as its
hosts, and three as spares. One host flips a low bit that no check sees, and later one that gets it
named. Nobody helps. At the end `verify` shows that the job has the fault-free weights.

Give the script a new output folder. The rehearsal has its own service, unless you name yours.
Your dashboard, alerts and hooks then hear of it, under names that no real host can have.
"""

import argparse
import contextlib
import json
import os
import re
import secrets
import signal
import subprocess
import sys
import tempfile
import time
from collections.abc import Iterator
from pathlib import Path
from typing import Any

from replayaudit.record.spool import find_command
from replayaudit.standin.links import loopback_address

#: Three train, three are spares, and three prove the result. The service knows these for made up.
HOSTS = [f"rehearsal{number}.invalid" for number in range(9)]
FAULTY = HOSTS[1]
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
    parser.add_argument("--service", metavar="HOST:PORT,...", help="rehearse against this service")
    parser.add_argument(
        "--secrets",
        type=Path,
        metavar="DIR",
        help="under TLS: where the made-up hosts' credentials are. REPLAYAUDIT_CREDENTIAL must "
        "then be an operator's",
    )
    parser.add_argument("script", metavar="SCRIPT")
    parser.add_argument("args", metavar="ARGS", nargs=argparse.REMAINDER)
    args = parser.parse_args()
    if not 1 < args.unseen < args.step:
        parser.error("--unseen must be 2 or more, and come before --step")
    if args.service and not args.secrets and os.environ.get("REPLAYAUDIT_CREDENTIAL"):
        parser.error("under TLS, give --secrets too")
    if args.secrets and not (args.service and os.environ.get("REPLAYAUDIT_CREDENTIAL")):
        parser.error("--secrets needs --service, and an operator's REPLAYAUDIT_CREDENTIAL")
    if args.secrets and not all((args.secrets / f"host-{each}").is_dir() for each in HOSTS):
        parser.error(f"first run: replayaudit credentials {args.secrets} --host {','.join(HOSTS)}")
    return args


def be_a_host(args: argparse.Namespace) -> None:
    host = os.environ["REPLAYAUDIT_HOSTS"].split(",")[int(os.environ["RANK"])]
    os.environ["REPLAYAUDIT_HOST"], is_first = host, [FAULTY in os.environ["REPLAYAUDIT_HOSTS"]]
    if args.secrets:
        os.environ["REPLAYAUDIT_CREDENTIAL"] = str(args.secrets.absolute() / f"host-{host}")
    # With this import a replayer takes another rank, and serves its host's log.
    from replayaudit.standin.rehearse import on_a_faulty_chip, refuse_used

    def redirect(options: dict[str, Any]) -> None:
        if is_first and is_first.pop():
            refuse_used(Path(options["folder"]))
        for name in "service", "spool", "run":
            options[name] = os.environ[f"REPLAYAUDIT_{name.upper()}"]
        if args.secrets:  # An agent has one host's credential.
            options["spool"] += f"/{host}"
        options["replay_log"] = True

    flips = [
        {"steps": [args.unseen], "output": "weight_grad", "bits": [2]},
        {"steps": [args.step], "output": "activation", "bits": [22]},
    ]
    on_a_faulty_chip([args.script, *args.args], host, flips * (host == FAULTY), redirect)


def ask(*words: str) -> subprocess.CompletedProcess[str]:
    return subprocess.run([find_command(), *words], capture_output=True, text=True)


def follow(run: str, supervisor: subprocess.Popen[bytes], log: Path) -> None:
    """Prints what the supervisor does, and each new answer of `status`."""
    told, is_over = dict[str, str](), False
    with log.open(errors="replace") as lines:
        while not is_over:
            time.sleep(0.5)
            is_over = supervisor.poll() is not None
            for found in filter(None, map(_TOLD.search, lines)):
                print(found[0], flush=True)
            for each in json.loads(ask("status", run, "--json").stdout or "{}").get("runs", ()):
                for question in "happened", "applied", "now":
                    answer = each.get("incident", {}).get(question)
                    if answer and told.get(question) != answer["headline"]:
                        told[question] = answer["headline"]
                        print(f"  {question}: {answer['headline']}. {answer['text']}", flush=True)


def play(run: str, log: Path) -> bool:
    """Whether all went as it should."""
    job = ["sh", "-c", _LAUNCH, sys.executable, __spec__.name, *sys.argv[1:]]
    hosts = "--need", "3", "--hosts", ",".join(HOSTS[:6])
    with log.open("w") as out:
        command = [find_command(), "supervise", run, *hosts, "--", *job]
        with subprocess.Popen(command, stdout=out, stderr=out) as supervisor:
            try:
                follow(run, supervisor, log)
            finally:
                supervisor.terminate()
        if supervisor.returncode or not take_back():
            return False
        print("The job has ended, and the repair is recorded. Other hosts now repeat its steps.")
        others = os.environ | {"REPLAYAUDIT_HOSTS": ",".join(HOSTS[6:])}
        verify = [find_command(), "verify", run, "--", *job]
        if subprocess.run(verify, env=others, stdout=out, stderr=out).returncode:
            return False
    status = ask("status", run)
    print(f"They got the same weights, bit for bit.\n\n$ replayaudit status {run}\n{status.stdout}")
    return status.returncode == 0


def take_back() -> bool:
    """Records a repair of each made-up host that is named or suspected. Whether none is left."""
    # `check` cannot pass a host that no run has had while a real chip is accused.
    if (answer := ask("machines", "--json")).returncode not in (0, 1):
        return False
    listed = json.loads(answer.stdout).get("machines", ())
    accused = [m["host"] for m in listed if m["host"] in HOSTS and m["state"] != "repaired"]
    return not sum(ask("repair", each, "--note", "rehearsed").returncode for each in accused)


@contextlib.contextmanager
def own_service(scratch: str) -> Iterator[str]:
    address, ledger = f"{loopback_address()}:7400", f"{scratch}/ledger"
    ask("ledger", "init", "--data", ledger)
    serve = [find_command(), "serve", "--data", ledger, "--listen", address]
    with subprocess.Popen(serve, stderr=subprocess.DEVNULL) as node:
        try:
            print(f"The dashboard is at http://{address}", flush=True)
            yield address
        finally:
            node.terminate()


@contextlib.contextmanager
def shared_service(address: str, run: str) -> Iterator[str]:
    """Leaves nothing open there, even if this rehearsal or an earlier one is cut short."""
    os.environ["REPLAYAUDIT_SERVICE"] = address
    if (answer := ask("machines")).returncode not in (0, 1) or not take_back():
        sys.exit(f"rehearsal: {address} must answer, and take repairs. {answer.stderr}")
    print(f"The run is {run}. Your hooks and alerts will hear of {FAULTY}.", flush=True)
    try:
        yield address
    finally:
        ask("end", run)
        if not take_back():
            print(f"rehearsal: still to do: replayaudit repair {FAULTY} --note rehearsed")


def main() -> None:
    args = parse()
    if "REPLAYAUDIT_HOSTS" in os.environ and "RANK" in os.environ:
        return be_a_host(args)
    kept = ["REPLAYAUDIT_CREDENTIAL"] * bool(args.secrets)
    for name in [each for each in os.environ if each.startswith("REPLAYAUDIT_")]:
        if name not in kept:
            del os.environ[name]
    signal.signal(signal.SIGTERM, signal.default_int_handler)
    run = f"rehearsal-{secrets.token_hex(3)}" if args.service else "rehearsal"
    with tempfile.TemporaryDirectory(ignore_cleanup_errors=True) as scratch:
        # A GPU is known by its serial number, so it could not pose as a spare.
        os.environ.update(CUDA_VISIBLE_DEVICES="", ACCELERATE_USE_CPU="true", OMP_NUM_THREADS="1")
        os.environ.update(REPLAYAUDIT_RUN=run, REPLAYAUDIT_SPOOL=f"{scratch}/spool")
        service = shared_service(args.service, run) if args.service else own_service(scratch)
        with service as os.environ["REPLAYAUDIT_SERVICE"]:
            if not play(run, log := Path(scratch, "log")):
                sys.exit(f"{log.read_text(errors='replace')}\nrehearsal: it did not end well")
            with contextlib.suppress(KeyboardInterrupt):
                if args.stay:
                    print("The dashboard stays up. Press Ctrl-C to end.")
                    signal.pause()


if __name__ == "__main__":
    main()
