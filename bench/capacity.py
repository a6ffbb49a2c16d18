"""Chips served by each core of the service, under scenarios/capacity.toml.

The hosts are synthetic, so this says nothing about detection. It needs Linux. To measure another
commit, give its build as --binary: that supplies the nodes, and the agent in the synthetic hosts.
"""

import argparse
import os
import re
import subprocess
import sys
import tempfile
import time
from contextlib import ExitStack
from pathlib import Path

from replayaudit.standin.local import free_address

BINARY = Path(sys.executable).with_name("replayaudit")
SCENARIO = Path(__file__).parents[1] / "scenarios/capacity.toml"
NODES = ["n0", "n1", "n2", "n3", "n4"]
CHIPS_PER_HOST = 8
NAMES_PER_CALL = 4096


def cpu_s(nodes: list[subprocess.Popen]) -> float:
    stats = [Path(f"/proc/{node.pid}/stat").read_text().rsplit(")")[-1].split() for node in nodes]
    return sum(int(stat[11]) + int(stat[12]) for stat in stats) / os.sysconf("SC_CLK_TCK")


def peak_mib(node: subprocess.Popen) -> int:
    return int(Path(f"/proc/{node.pid}/status").read_text().split("VmHWM:")[1].split()[0]) >> 10


def measure(binary: Path, hosts: int, tls: bool, folder: Path, stack: ExitStack) -> str:
    def start(arguments: str, holder: str = "", out: int = subprocess.DEVNULL) -> subprocess.Popen:
        credential = [f"--credential=secrets/{holder}"] if tls and holder else []
        command = [str(binary), *arguments.split(), *credential]
        process = subprocess.Popen(command, cwd=folder, stdout=out, stderr=out, text=True)
        stack.callback(process.wait)
        stack.callback(process.kill)
        return process

    if tls:
        start(f"credentials secrets --node {','.join(NODES)} --reader bench").wait()
        for first in range(0, hosts, NAMES_PER_CALL):
            names = (f"h{host}" for host in range(first, min(first + NAMES_PER_CALL, hosts)))
            start(f"credentials secrets --host {','.join(names)}").wait()
    addresses = ["{}:{}".format(*free_address()) for _ in range(2 * len(NODES))]
    listens, peers = addresses[: len(NODES)], addresses[len(NODES) :]
    cluster = ",".join(f"{name}={peer}" for name, peer in zip(NODES, peers, strict=True))
    nodes = []
    start(f"ledger init --data {NODES[0]}").wait()
    for name, listen, peer in zip(NODES, listens, peers, strict=True):
        flags = f"--name {name} --listen {listen} --peer-listen {peer} --cluster {cluster}"
        nodes.append(start(f"serve --data {name} {flags}", f"node-{name}"))

    scenario = re.sub(r"(?m)^hosts = \d+", f"hosts = {hosts}", SCENARIO.read_text())
    (folder / "scenario.toml").write_text(scenario)
    service = ",".join(listens)
    drill = start(f"drill scenario.toml --service {service}", "reader-bench", subprocess.PIPE)
    marks, story = [], ""
    for line in drill.stdout or ():
        story += line
        if "the service is up" in line or "finished step" in line:
            marks.append((time.monotonic(), cpu_s(nodes)))
    error = drill.communicate()[1]
    if drill.returncode or "checkpoint 40 is clean" not in story:
        return f"FAILED: {error.strip() or 'checkpoint 40 was never clean'}"
    wall_s, used_s = (end - begin for begin, end in zip(*marks, strict=True))
    per_core, largest = hosts * CHIPS_PER_HOST * wall_s / used_s, max(map(peak_mib, nodes))
    return f"{used_s:.1f} s of CPU in {wall_s:.0f} s, {largest} MiB, {per_core:.0f} chips a core"


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--binary", type=Path, default=BINARY)
    parser.add_argument("--hosts", type=int, default=16384)
    # Shows what TLS costs the nodes. Off, to measure the service alone; give it to size a real
    # cluster. journal/who-belongs-to-a-run.md has runs with and without it.
    parser.add_argument("--tls", action="store_true", help="with a credential for each host")
    args = parser.parse_args()
    with tempfile.TemporaryDirectory() as folder, ExitStack() as stack:
        result = measure(args.binary.absolute(), args.hosts, args.tls, Path(folder), stack)
    print(f"{args.hosts * CHIPS_PER_HOST} chips{' with TLS' if args.tls else ''}: {result}")


if __name__ == "__main__":
    main()
