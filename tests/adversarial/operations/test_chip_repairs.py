"""A chip errs before and after an operator records its repair, while leaders are killed.

It must get one verdict for each side of the repair, and none for old work after it.
"""

import json
import random
import subprocess
import time

import pytest

from replayaudit.standin.local import free_address, train
from tests.support.service import BINARY, begin_ledger

CHIP, BEFORE, STEPS = "h1w0", [20, 30, 55], 330


class Cluster:
    def __init__(self, folder):
        self.folder, self.hosts = folder, [free_address()[0] for _ in range(3)]
        self.service = ",".join(f"{host}:7300" for host in self.hosts)
        begin_ledger(folder / "n0")
        self.nodes = [self.start(i) for i in range(3)]

    def start(self, i):
        peers = ",".join(f"n{n}={host}:7301" for n, host in enumerate(self.hosts))
        flags = ["--data", self.folder / f"n{i}", "--name", f"n{i}", "--cluster", peers]
        flags += ["--listen", f"{self.hosts[i]}:7300", "--peer-listen", f"{self.hosts[i]}:7301"]
        return subprocess.Popen([BINARY, "serve", "--insecure", *flags], stderr=subprocess.DEVNULL)

    def ask(self, *words):
        command = [BINARY, *words, "--json", "--timeout", "60s", "--service", self.service]
        return subprocess.run(command, capture_output=True, text=True).stdout

    def kill_leader(self):
        said = self.ask("status")
        for i in range(3):
            if f'"leader": "n{i}"' in said:
                self.nodes[i].kill()
                self.nodes[i].wait()
                self.nodes[i] = self.start(i)


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    cluster = Cluster(tmp_path_factory.mktemp("cluster"))
    yield cluster
    for node in cluster.nodes:
        node.kill()
        node.wait()


@pytest.mark.slow
@pytest.mark.seeds(short="1", long="1-8")
def test_a_repaired_chip_is_named_again_only_for_new_errors(seed, tmp_path, cluster):
    r, name = random.Random(seed), f"repairs-{seed}"
    repair_step, again = r.choice([56, 60, 101]), r.choice([[], [102], [110, 111], [300]])
    policy, kill = r.choice(["repair", "continue"]), r.choice(["before", "after", "later"])
    due = {repair_step}

    def named(count):
        for _ in range(60):
            verdicts = json.loads(cluster.ask("verdicts", name) or "{}").get("verdicts", [])
            if len(verdicts) >= count:
                break
            time.sleep(0.25)
        return [verdict["step"] for verdict in verdicts]

    def watch(line):
        if line["kind"] == "step" and line["step"] in due:
            due.clear()
            named(1)
            time.sleep(2)  # the documents ask that no old error is still in a spool
            if kill == "before":
                cluster.kill_leader()
            cluster.ask("repair", CHIP, "--note", "reseated")
            if kill == "after":
                cluster.kill_leader()
        if line["kind"] == "injected" and line["step"] in again[:1] and kill == "later":
            cluster.kill_leader()

    job = {"id": name, "hosts": 4, "steps": STEPS, "micro_batches": 1, "on_named": policy}
    fault = {"chips": [CHIP], "output": r.choice(["weight_grad", "weights", "reduced_grad"])}
    agents = []
    for spool in (tmp_path / f"h{host}" for host in range(4)):
        (spool / "outbox").mkdir(parents=True)
        command = [BINARY, "agent", "--spool", spool, "--service", cluster.service]
        agents.append(subprocess.Popen(command, stderr=subprocess.DEVNULL))
    try:
        faults = [fault | {"steps": BEFORE + again}]
        train(job | {"folder": str(tmp_path / "run")}, tmp_path, faults, seed, watch=watch)
        # docs/limits.md: a tainted job does not hear a convicted chip again for 200 steps.
        heard = [step for step in again if policy == "repair" or step >= BEFORE[0] + 200]
        named(1 + bool(heard))
        time.sleep(3)
        drawn = f"{policy}, repaired in step {repair_step}, leader killed {kill}, errs in {again}"
        assert named(1) == BEFORE[:1] + heard[:1], drawn
    finally:
        for agent in agents:
            agent.kill()
            agent.wait()
