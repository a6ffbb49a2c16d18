"""Three nodes with TLS, and jobs of real processes, started as an operator would."""

import contextlib
import functools
import hashlib
import json
import os
import signal
import subprocess
import sys
import threading
import time
from pathlib import Path

from replayaudit.record import checkpoint
from replayaudit.standin.config import Config
from replayaudit.standin.links import loopback_address
from replayaudit.standin.model import Model
from tests.support.service import BINARY, begin_ledger

HOSTS = [f"h{i}" for i in range(10)]
JOB = {"hosts": 4, "workers_per_host": 1, "micro_batches": 1, "model_seed": 1, "steps": 200}
JOB |= {"features": ["momentum"], "checkpoint_every": 20, "on_worker_loss": "resume_recommended"}


def sha256(model):
    return hashlib.sha256(b"".join(array.tobytes() for array in model.state().values())).hexdigest()


@functools.cache
def fault_free_states(job_text):
    """The state after each step, from one process with no exchange and no audit."""
    config = Config(**json.loads(job_text))
    model = Model(config, bytes(16))
    model.adopt()
    states = [sha256(model)]
    for step in range(1, config.steps + 1):
        model.update(step, sum(model.gradient(step, r).values.copy() for r in range(config.chips)))
        model.commit()
        states.append(sha256(model))
    return states


def eventually(condition, within_s=30):
    end = time.monotonic() + within_s
    while not (result := condition()) and time.monotonic() < end:
        time.sleep(0.3)
    return result


class Job:
    """One process for each host. `broken` maps a host to its fault; see broken_host.py."""

    def __init__(self, site, resume=None, broken=(), on=HOSTS, posing_as=(), **keys):
        self.keys = JOB | {"id": "job", "folder": str(site.home / "run")} | keys
        self.folder, self.lines, self.processes = Path(self.keys["folder"]), [], []
        address = loopback_address()
        path = site.home / f"job-{address}.json"
        path.write_text(json.dumps(self.keys))
        self.log = path.with_suffix(".log")
        for slot, host in enumerate(on[: self.keys["hosts"]]):
            start = (
                [Path(__file__).with_name("broken_host.py")]
                if host in broken
                else ["-m", "replayaudit.standin"]
            )
            command = [sys.executable, *start, path, "--pack", "--host", host, "--slot", slot]
            command += ["--coordinator", f"{address}:7400", "--spool", site.spools / host]
            command += ["--service", site.service, *(["--resume", resume] if resume else [])]
            holder = dict(posing_as).get(host, f"host-{host}")
            more = {"BROKEN": json.dumps(dict(broken).get(host))} | site.credential(holder)
            self.processes.append(site.start(command, self.log, more, stdout=subprocess.PIPE))
        self._readers = [threading.Thread(target=self._read, args=(p,)) for p in self.processes]
        for reader in self._readers:
            reader.start()

    def _read(self, process):
        for line in process.stdout:
            self.lines.append(json.loads(line))

    @property
    def step(self):
        return max((line["step"] for line in self.lines if line["kind"] == "step"), default=0)

    def reaches(self, step):
        assert eventually(lambda: self.step >= step, 90), f"stuck at {self.step}: {self.log}"
        return self

    def wait(self, within_s=120):
        self.codes = {process.wait(within_s) for process in self.processes}
        for reader in self._readers:
            reader.join()
        return self

    def kill(self):
        for process in self.processes:
            process.kill()
        return self.wait()

    def is_fault_free(self, path, step):
        model = Model(Config(**self.keys), (self.folder / "key").read_bytes())
        checkpoint.load(Path(path), model)
        keys = self.keys | {"id": "any", "folder": "any", "steps": step // 500 * 500 + 500}
        return sha256(model) == fault_free_states(json.dumps(keys))[step]


class Site(contextlib.ExitStack):
    """Uses the nodes in REPLAYAUDIT_SERVICE and the credentials in SECRETS, if they are set."""

    def __init__(self, home):
        super().__init__()
        self.home, self.spools, self.address = home, home / "spools", loopback_address()
        self.secrets = Path(os.environ.get("SECRETS", home / "secrets"))
        self.service = os.environ.get("REPLAYAUDIT_SERVICE", "")
        self.callback(self.signal_agents, signal.SIGKILL)
        if not self.service:
            self.service = ",".join(f"{self.address}:73{i}0" for i in range(3))
            self.issue(self.secrets)
            begin_ledger(home / "n0")
            self.nodes = [self.serve(i) for i in range(3)]
        assert eventually(lambda: self.ask("ledger", "verify").returncode == 0, 60)

    def issue(self, folder):
        names = ["--node", "n0,n1,n2", "--host", ",".join(HOSTS), "--operator", "ana"]
        subprocess.run([BINARY, "credentials", folder, *names], check=True, capture_output=True)

    def credential(self, holder):
        return {"REPLAYAUDIT_CREDENTIAL": str(self.secrets / holder)}

    def serve(self, i):
        peers = ",".join(f"n{n}={self.address}:73{n}1" for n in range(3))
        command = [BINARY, "serve", "--data", self.home / f"n{i}", "--name", f"n{i}"]
        command += ["--listen", f"{self.address}:73{i}0", "--peer-listen", f"{self.address}:73{i}1"]
        log = self.home / f"n{i}.log"
        return self.start([*command, "--cluster", peers], log, self.credential(f"node-n{i}"))

    def start(self, command, log, environment, stdout=subprocess.DEVNULL):
        environment = os.environ | {"OPENBLAS_NUM_THREADS": "1"} | environment
        with open(log, "a") as errors:
            words = [str(word) for word in command]
            process = subprocess.Popen(words, env=environment, stdout=stdout, stderr=errors)
        self.callback(lambda: (process.kill(), process.wait()))
        return process

    def signal_agents(self, number):
        """The library starts them, so they are found by this site's folder in their command."""
        for each in Path("/proc").glob("[0-9]*/cmdline"):
            with contextlib.suppress(OSError):
                if f"\0agent\0--spool\0{self.home}/".encode() in each.read_bytes():
                    os.kill(int(each.parent.name), number)

    def ask(self, *words, holder="operator-ana"):
        environment = os.environ | self.credential(holder) | {"REPLAYAUDIT_SERVICE": self.service}
        command = [BINARY, *map(str, words)]
        return subprocess.run(command, env=environment, capture_output=True, text=True)

    def json(self, *words):
        return json.loads(self.ask(*words, "--json").stdout or "{}")

    def resume(self, run, *flags):
        return self.ask("resume", run, "--accept", "clean", *flags).stdout.strip()

    def offers(self, run, step, within_s=30):
        return eventually(lambda: self.resume(run).endswith(f"-step-{step}"), within_s)

    def named(self, run):
        return {verdict["chip"] for verdict in self.json("verdicts", run).get("verdicts", [])}

    def wrongly_clean(self, run, job):
        listed = self.json("checkpoints", run).get("checkpoints", [])
        clean = [c for c in listed if c.get("grade") == "clean" and c.get("available")]
        return [c["path"] for c in clean if not job.is_fault_free(c["path"], c.get("step", 0))]
