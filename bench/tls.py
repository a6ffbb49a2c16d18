"""Processor time for the same stand-in job with and without TLS.

The model is tiny and checkpoints often, so there is a lot of traffic for the work done.
Nodes and agents are charged from start to exit, handshakes included.
"""

import argparse
import json
import os
import socket
import subprocess
import sys
import tempfile
import time
from contextlib import ExitStack
from pathlib import Path
from statistics import median

BINARY = Path(sys.executable).with_name("replayaudit")
NODES = ["n0", "n1", "n2"]
HOSTS = ["h0", "h1", "h2", "h3"]
PATIENCE_S = 60


def free_addresses(count: int) -> list[str]:
    with ExitStack() as stack:
        held = [stack.enter_context(socket.create_server(("127.0.0.1", 0))) for _ in range(count)]
        return [f"127.0.0.1:{listener.getsockname()[1]}" for listener in held]


def cpu_s(process: subprocess.Popen) -> float:
    _, status, usage = os.wait4(process.pid, 0)
    process.returncode = os.waitstatus_to_exitcode(status)
    if process.returncode:
        sys.exit(f"{process.args} exited with {process.returncode}")
    return usage.ru_utime + usage.ru_stime


def measure(folder: Path, steps: int, tls: bool, stack: ExitStack) -> dict[str, float]:
    coordinator, *addresses = free_addresses(1 + 2 * len(NODES))
    listens, peers = addresses[: len(NODES)], addresses[len(NODES) :]
    service = ",".join(listens)
    cluster = ",".join(f"{name}={peer}" for name, peer in zip(NODES, peers, strict=True))

    def start(program: str | Path, arguments: str, holder: str = "") -> subprocess.Popen:
        credential = f"secrets/{holder}" if tls and holder else ""
        process = subprocess.Popen(
            [program, *arguments.split()],
            cwd=folder,
            env=os.environ | {"REPLAYAUDIT_CREDENTIAL": credential, "REPLAYAUDIT_SERVICE": service},
            stdout=subprocess.PIPE if holder == "reader-bench" else subprocess.DEVNULL,
            stderr=subprocess.DEVNULL,
        )
        stack.callback(process.kill)
        return process

    def await_answer(question: str, wanted: str) -> None:
        deadline_s = time.monotonic() + PATIENCE_S
        while wanted not in start(BINARY, question, "reader-bench").communicate()[0].decode():
            if time.monotonic() > deadline_s:
                sys.exit(f"'{question}' never said '{wanted}'")
            time.sleep(0.5)

    names = f"--node {','.join(NODES)} --host {','.join(HOSTS)} --reader bench"
    start(BINARY, f"credentials secrets {names}").wait()
    job = {"id": "tls", "folder": "checkpoints", "hosts": len(HOSTS), "workers_per_host": 1}
    job |= {"steps": steps, "checkpoint_every": 10, "checkpoint_keep": 4, "max_steps_per_s": 50}
    (folder / "job.json").write_text(json.dumps(job))

    nodes, agents, workers = [], [], []
    for name, listen, peer in zip(NODES, listens, peers, strict=True):
        flags = f"--name {name} --listen {listen} --peer-listen {peer} --cluster {cluster}"
        nodes.append(start(BINARY, f"serve --data {name} {flags}", f"node-{name}"))
    for host in HOSTS:  # here and not by the library, so that we are told what they used
        agents.append(start(BINARY, f"agent --spool {host}", f"host-{host}"))
    await_answer("ledger members", "leader")
    for slot, host in enumerate(HOSTS):
        flags = f"--host {host} --slot {slot} --pack --spool {host} --coordinator {coordinator}"
        workers.append(start(sys.executable, f"-m replayaudit.standin job.json {flags}"))

    used = {"workers": sum(map(cpu_s, workers))}
    await_answer("resume tls --json", f'"step": {steps}')
    for process in agents + nodes:
        process.terminate()
    return used | {"agents": sum(map(cpu_s, agents)), "nodes": sum(map(cpu_s, nodes))}


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--rounds", type=int, default=3)
    parser.add_argument("--steps", type=int, default=1000)
    args = parser.parse_args()
    results: dict[bool, list[dict[str, float]]] = {False: [], True: []}
    for tls in [False, True] * args.rounds:
        with tempfile.TemporaryDirectory() as folder, ExitStack() as stack:
            results[tls].append(measure(Path(folder), args.steps, tls, stack))
    for tls, runs in results.items():
        for part in runs[0]:
            seconds = [run[part] for run in runs]
            each = ", ".join(f"{s:.2f}" for s in seconds)
            print(f"{'TLS' if tls else 'plain':5} {part:7} {median(seconds):6.2f} CPU s ({each})")


if __name__ == "__main__":
    main()
