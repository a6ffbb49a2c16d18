"""Nodes are removed and added under load, while the leader dies or stalls.

Each command must succeed, and the list of members must then say so. load_report.py checks what
readers were told meanwhile.
"""

import contextlib
import json
import random
import signal
import subprocess
import sys
import time

import pytest

from replayaudit.standin.links import loopback_address
from tests.support.service import BINARY, begin_ledger

NAMES = [f"n{i}" for i in range(5)]
SECONDS = 60


def ask(*words):
    return subprocess.run([BINARY, *words], capture_output=True, text=True)


class Cluster:
    def __init__(self, folder):
        self.folder, self.nodes, address = folder, {}, loopback_address()
        self.public = {name: f"{address}:73{i}0" for i, name in enumerate(NAMES)}
        self.peer = {name: f"{address}:73{i}1" for i, name in enumerate(NAMES)}
        begin_ledger(folder / "n0")
        for name in NAMES:
            self.start(name)

    def start(self, name):
        command = ["serve", "--data", self.folder / name, "--listen", self.public[name]]
        command += ["--name", name, "--peer-listen", self.peer[name]]
        command += ["--cluster", ",".join(map("=".join, self.peer.items()))]
        with open(self.folder / f"{name}.log", "a") as log:
            self.nodes[name] = subprocess.Popen([BINARY, *command], stdout=log, stderr=log)

    def restart(self, name):
        self.nodes[name].kill()
        self.nodes[name].wait()
        self.start(name)

    def close(self):
        for node in self.nodes.values():
            node.kill()
            node.wait()

    def settled_leader(self, members):
        """The leader, once exactly these nodes are members and all of them are ready."""
        deadline, where = time.monotonic() + 30, ["--service", self.public[members[0]], "--json"]
        while time.monotonic() < deadline:
            said = ask("ledger", "members", *where)
            listed = [] if said.returncode else json.loads(said.stdout)
            if sorted(member["name"] for member in listed) == members:
                leader = json.loads(ask("status", *where).stdout or "{}").get("leader")
                if leader in members:
                    return leader
            time.sleep(0.2)
        raise TimeoutError(f"{members} did not settle: {said.stdout}{said.stderr}")

    def change(self, r, words, members, leaving=None):
        """Runs `ledger WORDS`, and strikes the leader just before it arrives or while it runs."""
        leader, blow = self.settled_leader(members), r.choice([signal.SIGKILL, signal.SIGSTOP])
        via = r.choice([name for name in members if name not in (leader, leaving)])
        command, delay_s = [BINARY, "ledger", *words, "--peer", self.peer[via]], r.uniform(0, 0.08)
        process = subprocess.Popen(command, stdout=subprocess.PIPE, stderr=subprocess.STDOUT)
        time.sleep(delay_s)
        self.nodes[leader].send_signal(blow)
        said = process.communicate()[0].decode().strip()
        print(f"{' '.join(words)} at {via}, {blow.name} of {leader} after {delay_s:.3f} s: {said}")
        assert process.returncode == 0, said
        if blow == signal.SIGKILL:
            self.restart(leader)
        else:
            self.nodes[leader].send_signal(signal.SIGCONT)


@pytest.mark.slow
@pytest.mark.seeds(short="1", long="1")
def test_members_change_under_load_while_leaders_fail(tmp_path, seed):
    r, program = random.Random(seed), [sys.executable, "-m"]
    with contextlib.closing(Cluster(tmp_path)) as cluster, contextlib.ExitStack() as stack:
        cluster.settled_leader(NAMES)
        arguments = tmp_path / "load", ",".join(cluster.public.values()), str(SECONDS)
        load = subprocess.Popen([*program, f"{__package__}.load", *arguments])
        stack.callback(load.kill)
        end = time.monotonic() + SECONDS
        while time.monotonic() < end:
            name = r.choice(NAMES)
            cluster.change(r, ["remove", name], NAMES, leaving=name)
            cluster.restart(name)
            time.sleep(1)
            rest = [each for each in NAMES if each != name]
            cluster.change(r, ["add", f"{name}={cluster.peer[name]}"], rest)
        cluster.settled_leader(NAMES)
        load.wait()
    history = tmp_path / "load/history.jsonl"
    assert subprocess.call([*program, f"{__package__}.load_report", history]) == 0
