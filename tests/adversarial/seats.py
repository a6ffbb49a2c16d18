"""Removes and adds nodes under load while the leader dies or stalls: seats.py FOLDER SEED SECONDS.

Each command must succeed, and the roster must then say so. report.py checks what readers got.
"""

import json
import random
import signal
import socket
import subprocess
import sys
import time
from pathlib import Path

BINARY, HERE = Path(sys.executable).with_name("replayaudit"), Path(__file__).parent
folder, r, seconds = Path(sys.argv[1]), random.Random(int(sys.argv[2])), float(sys.argv[3])
folder.mkdir(parents=True)


def free_address():
    """Below the ports that the kernel hands out, so that it is still free after a restart."""
    for port in random.sample(range(10000, 30000), 100):
        with socket.socket() as probe:
            if probe.connect_ex(("127.0.0.1", port)):
                return f"127.0.0.1:{port}"


names = [f"n{i}" for i in range(5)]
public, peer = ({name: free_address() for name in names} for _ in range(2))
service, nodes, found = ",".join(public.values()), {}, []


def start(name):
    command = ["serve", "--data", folder / name, "--listen", public[name], "--name", name]
    command += ["--peer-listen", peer[name], "--cluster", ",".join(map("=".join, peer.items()))]
    with open(folder / f"{name}.log", "a") as log:
        nodes[name] = subprocess.Popen([BINARY, *command], stdout=log, stderr=log)


def ask(*words):
    return subprocess.run([BINARY, *words], capture_output=True, text=True)


def settled(seated):
    """The leader, once exactly these nodes have seats and all of them are ready."""
    deadline, where = time.monotonic() + 30, ["--service", public[seated[0]], "--json"]
    while time.monotonic() < deadline:
        said = ask("ledger", "members", *where)
        if not said.returncode and sorted(m["name"] for m in json.loads(said.stdout)) == seated:
            leader = json.loads(ask("status", *where).stdout or "{}").get("leader")
            if leader in seated:
                return leader
        time.sleep(0.2)
    raise TimeoutError(f"{seated} did not settle: {said.stdout}{said.stderr}")


def change(words, seated, leaving=None):
    """Strikes the leader just before the command arrives, or while it runs."""
    leader, blow = settled(seated), r.choice([signal.SIGKILL, signal.SIGSTOP])
    via = r.choice([name for name in seated if name not in (leader, leaving)])
    command = [BINARY, "ledger", *words, "--peer", peer[via]]
    began, delay_s = time.monotonic(), r.uniform(0, 0.08)
    process = subprocess.Popen(command, stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True)
    time.sleep(delay_s)
    nodes[leader].send_signal(blow)
    said = process.communicate()[0].strip()
    what = f"{' '.join(words)} at {via}, {blow.name} of {leader} after {delay_s:.3f} s"
    print(f"{time.time():.1f} {what}: {time.monotonic() - began:.1f} s; {said}", flush=True)
    if process.returncode:
        found.append(f"{what}: {said}")
    if blow == signal.SIGKILL:
        nodes[leader].wait()
        start(leader)
    else:
        nodes[leader].send_signal(signal.SIGCONT)
    if process.returncode:  # as an operator would, so that the load's record is still worth having
        time.sleep(5)
        ask(*command[1:])


try:
    for name in names:
        start(name)
    settled(names)
    nodes["load"] = subprocess.Popen(
        [sys.executable, HERE / "record.py", folder / "load", service, str(seconds)]
    )
    end = time.monotonic() + seconds
    while time.monotonic() < end:
        name = r.choice(names)
        change(["remove", name], names, leaving=name)
        nodes[name].kill()
        nodes[name].wait()
        start(name)
        time.sleep(1)
        change(["add", f"{name}={peer[name]}"], [each for each in names if each != name])
    settled(names)
    nodes["load"].wait()
finally:
    for process in nodes.values():
        process.kill()
print(*found, sep="\n")
report = subprocess.call([sys.executable, HERE / "report.py", folder / "load/history.jsonl"])
sys.exit(bool(report or found))
