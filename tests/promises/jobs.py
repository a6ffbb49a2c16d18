"""Starts jobs as a scheduler would, disturbs their processes, and records what they do."""

import contextlib
import hashlib
import io
import json
import math
import subprocess
import sys
import threading
import time
from collections import defaultdict
from itertools import count
from pathlib import Path

import psutil

from tests.promises import torch_job
from tests.promises.cluster import BIN, HOST, PORTS, QUERIES, background, until

HERE, SERIALS = Path(__file__).absolute().parent, count(1)
#: For each kind of job, its state after each step, with no audit and no fault.
REFERENCES, LOCKS = {}, defaultdict(threading.Lock)
FINISHED, REFUSED, STOPPED, PEER_LOST = 0, 2, 3, 4


class Job:
    """One run. A subclass says how to `launch` it, and how to get its `reference` and `digest`."""

    size = 3

    def __init__(self, cluster, story, draws, spec, **options):
        self.cluster, self.draws, self.spec, self.options = cluster, draws, spec, options
        self.name, self.serials = f"{story}-{next(SERIALS)}", count()
        self.home, self.hosts = cluster.home / self.name, self.new_hosts(self.size)
        self.folder, self.fault, self.processes, self.inspected = self.home / "run", {}, [], set()
        self.live, self.heard, self.patience_s, self.service = True, 0.0, 150, cluster.service
        self.step, self.has_trained, self.launches, self.supervised_pid = 0, False, [], None
        #: Whether the job and the commands go on from what a faulty chip has worked on.
        self.accepts_doubtful = False
        self.cursor, self.watching, self.failed_replayers = 0, threading.Lock(), set()
        self.home.mkdir()
        self.edit_limits()
        with LOCKS[key := json.dumps(spec)]:
            REFERENCES[key] = REFERENCES.get(key) or self.reference()
        self.step, self.has_trained, self.states, self.disk_faults = 0, False, REFERENCES[key], 0
        self.record("job", story=story, steps=spec["steps"], reference=REFERENCES[key])
        cluster.jobs.append(self)

    def record(self, kind, **fields):
        self.cluster.record(kind, run=self.name, **fields)

    def expect(self, promise, what, got, *want):
        """Records a result, beside those that the promise allows. The checker compares them."""
        self.record("result", promise=promise, what=what, got=got, want=want)

    def new_hosts(self, number):
        return [f"{self.name}-h{next(self.serials)}" for _ in range(number)]

    def edit_limits(self, **limits):
        (self.home / "limits.json").write_text(json.dumps(limits))

    def spawn(self, *command, hosts=()):
        variables = {"JOB": str(self.home), "FAULT": json.dumps(self.fault), "OMP_NUM_THREADS": "1"}
        variables |= {"REPLAYAUDIT_HOSTS": ",".join(hosts or self.hosts)}
        variables["REPLAYAUDIT_ACCEPT_DOUBTFUL"] = str(self.accepts_doubtful)
        if self.cluster.service:
            variables["REPLAYAUDIT_SERVICE"] = self.service
            variables["REPLAYAUDIT_SPOOL"] = str(self.home / "spools")
        pipes = {"stdout": subprocess.PIPE, "stderr": subprocess.STDOUT, "text": True}
        if "host" in self.fault:
            self.record("armed", host=self.fault["host"])
        env, self.heard = self.cluster.environment | variables, time.time()
        process = psutil.Popen(list(map(str, command)), cwd=self.home, env=env, **pipes)
        process.reader = background(self._listen, process.stdout)
        return process

    def _listen(self, lines):
        with lines, open(self.home / "log", "a", buffering=1) as log:
            for text in lines:
                line = {}
                with contextlib.suppress(ValueError):
                    line = json.loads(text[text.index('{"kind"') :])
                if line.get("kind") == "step":
                    self.step, self.heard, self.has_trained = line["step"], time.time(), True
                    if (
                        self.spec.get("logged")
                        and self in self.cluster.jobs
                        and not line["verifier"]
                    ):
                        self.record("trained", **{k: line[k] for k in ("step", "launch", "at")})
                    is_first = self.launches and "first_step" not in self.launches[-1]
                    if is_first and not line.get("verifier"):
                        self.launches[-1]["first_step"] = line["step"]
                        self.record("supervised start", **self.launches[-1])
                    continue
                log.write(text)
                if line.get("kind") == "struck":
                    self.record("struck", host=line["host"], step=line["step"])
                elif line.get("kind") == "disk fault":
                    self.disk_faults += 1
                    self.record("disk fault", does=line["does"], path=line["path"])
                elif line.get("kind") == "replayer failed":
                    self.failed_replayers.add(line["host"])
                elif line.get("kind") == "launched":
                    self.supervised_pid = line["pid"]
                    self.launches.append({"hosts": line["hosts"].split(","), "since": self.heard})
                    self.record("supervised launch", **self.launches[-1])
                elif line.get("kind") == "finished" and "state" in line:
                    self.record("finished", state=line["state"])

    def descendants(self, *words):
        """This job's processes with these arguments, also those whose parents have exited."""
        found = []
        for each in psutil.Process().parent().children(recursive=True):
            with contextlib.suppress(psutil.Error):
                mine = each.environ().get("JOB") == str(self.home)
                if mine and set(words) <= set(each.cmdline()):
                    found.append(each)
        return found

    def wait(self, processes):
        """Returns their exit code, or "hung". Once one has ended, the others get 30 s."""

        def is_over():
            silent = time.time() - self.heard > self.patience_s
            return silent or any(each.poll() is not None for each in processes)

        until(is_over, 1200)
        if hung := all(each.poll() is None for each in processes):
            kill(child for each in processes for child in each.children(recursive=True))
        until(lambda: hung or all(each.poll() is not None for each in processes), 30)
        codes = [each.poll() for each in processes]
        kill(processes)
        for each in processes:
            each.reader.join(5)
        return "hung" if hung else max(codes, key=lambda code: (code == STOPPED, code == 0))

    def train(self, promise, *want, mishaps=()):
        """Trains to the end. Each mishap is a step and its kind. After a kill it starts again."""
        self.step, self.processes = 0, self.launch()
        for step, mishap in sorted(mishaps):
            until(lambda step=step: self.step >= step or self.processes[0].poll() is not None, 300)
            self.disturb(mishap)
        code, killed = self.wait(self.processes), any(m == "kill worker" for _, m in mishaps)
        for _ in range(3):
            # A refusal may be for want of an answer, or of a certificate that is on its way.
            if code == REFUSED or (killed and code not in (FINISHED, STOPPED, "hung")):
                self.drain()
                self.processes = self.launch()
                code, killed = self.wait(self.processes), False
        self.expect(promise, "the job's exit code", code, *want)
        return code

    def disturb(self, mishap):
        with contextlib.suppress(psutil.NoSuchProcess, IndexError):
            word = {"agent": "agent", "service": "embedded"}.get(mishap.split()[1])
            victims = self.descendants(word) if word else self.workers()
            victim = self.draws.choice(victims)
            if "pause" in mishap:
                victim.suspend()
                time.sleep(self.draws.uniform(1, 4))
                victim.resume()
            else:
                victim.kill()
                self.replace(victim)
            self.record("process fault", fault=mishap)

    def replace(self, killed):
        """Only a worker that can rejoin is started again by itself."""

    def command(self, *args):
        """Runs a command until its answer is fresh. Returns its exit code and its JSON."""
        for _ in range(30):
            code, body = self.ask_once(*args)
            if code not in (3, 5):
                break
        return code, body

    def ask_once(self, *args):
        service = ["--service", self.cluster.service] if self.cluster.service else []
        if "--accept" in args and self.accepts_doubtful:
            args = *args, "--accept-doubtful"
        command, sent = [BIN, *map(str, args), "--json", *service], time.time()
        try:
            env = self.cluster.environment
            done = subprocess.run(command, capture_output=True, timeout=120, env=env)
            code, printed, said = done.returncode, done.stdout, done.stderr.decode()
        except subprocess.TimeoutExpired:
            code, printed, said = "hung", "", ""
        body = json.loads(printed or '{"error": "none"}')
        self.record("command", sent=sent, args=args, code=code, body=body, said=said)
        return code, body

    def kill_supervised_worker(self):
        with contextlib.suppress(psutil.NoSuchProcess):
            kill(psutil.Process(self.supervised_pid).children()[-1:] if self.launches else ())
            self.record("process fault", fault="kill worker")

    def supervise(self, spares, *flags):
        """Starts `supervise`. The job's command first says which hosts it was given."""
        line = '{"kind": "launched", "hosts": "%s", "pid": %d}'
        say = f"""[ "$REPLAYAUDIT_VERIFY$REPLAYAUDIT_LOOK_BACK" ] || printf '{line}\\n' """
        command = "sh", "-c", say + '"$REPLAYAUDIT_HOSTS" $$; exec "$@"', "-", *self.script()
        hosts = () if "--hosts-from" in flags else ("--hosts", ",".join(self.hosts + spares))
        options = "--folder", self.folder, *hosts, "--need", self.size, *flags
        return self.spawn(BIN, "supervise", self.name, *options, "--", *command)

    def resume_point(self):
        """What `resume` offers at the job's own grade, if anything. It is also asked plainly."""
        self.read_offer("recommended")
        return self.read_offer("offered", "--accept", "best")

    def read_offer(self, kind, *flags):
        """Returns the path that `resume` prints, if any. Its files are read once more."""
        code, body = self.command("resume", self.folder, *flags)
        if code == 0:
            self.record(kind, **self.files(body))
            return body["path"]

    def files(self, checkpoint):
        path, state = checkpoint["path"], None
        with contextlib.suppress(OSError), LOCKS["files"]:
            state = self.digest(Path(path))
        facts = {"step": checkpoint.get("step", 0), "attempt": checkpoint.get("attempt")}
        return {"path": path, "grade": checkpoint["grade"], "state": state, **facts}

    def is_there(self, path):
        return Path(path).exists()

    def inspect(self, checkpoints):
        """Reads each certified checkpoint as it is first seen, before retention deletes it."""
        for each in checkpoints:
            key = each.get("attempt"), each.get("path")
            if each.get("grade") in ("clean", "screened") and key not in self.inspected:
                self.inspected.add(key)
                self.record("files", **self.files(each))

    def drain(self):
        """Starts the agents that are missing, and waits until the spools are empty."""
        spools = self.home / "spools"
        second = self.folder / "spools"
        for spool in {record.parents[1] for record in spools.glob("*/outbox/*.ev")}:
            self.spawn(BIN, "agent", "--spool", spool)
        until(lambda: not any(any(x.glob("*/outbox/*.ev")) for x in (spools, second)), 120)

    def settle(self, promise, **want):
        """Records where the run stands once all evidence is in, and what is `want`ed of that."""
        self.drain()
        found = {name: self.command(name, self.folder)[1] for name in ("verdicts", "status")}
        for node in self.cluster.nodes:
            self.cluster.ask(node, self, *QUERIES[1])
        found["offer"] = self.command("resume", self.folder, "--accept", "screened")[1]
        found["recommendation"] = self.command("resume", self.folder)[1]
        self.record("settled", promise=promise, want=want, **found)
        return self.resume_point()

    def close(self):
        self.live = False
        kill(self.descendants())


class ExactJob(Job):
    """The stand-in on four hosts. A worker that is killed is started again, and rejoins."""

    size = 4

    def describe(self, **options):
        keys = {
            "id": self.name,
            "folder": str(self.folder),
            "hosts": self.size,
            "checkpoint_keep": 2,
        }
        (self.home / "job.json").write_text(json.dumps(keys | self.spec | self.options | options))

    def script(self):
        self.describe()
        return "bash", HERE / "exact_job.sh", f"{HOST}:{next(PORTS)}", sys.executable

    def launch(self, resume=True, slots=range(4), **options):
        self.describe(**options)
        self.port, path = next(PORTS), resume and self.folder.exists() and self.resume_point()
        self.resume = ["--resume", path] if path else []
        return [self.worker(slot) for slot in slots]

    def worker(self, slot):
        host = self.hosts[slot]
        place = "--host", host, "--slot", slot, "--chip", 0, "--coordinator", f"{HOST}:{self.port}"
        audit = "--spool", self.home / "spools" / host, "--service", self.cluster.service
        script = sys.executable, HERE / "exact_worker.py", "job.json"
        return self.spawn(*script, *place, *audit, *self.resume)

    def workers(self):
        return [each for each in self.processes if each.poll() is None]

    def replace(self, killed):
        if killed in self.processes:
            killed.wait()
            slot = self.processes.index(killed)
            self.processes[slot] = self.worker(slot)

    def reference(self):
        folder, every = self.home / "reference", 1 if self.spec["rescue"] else 1000
        options = {"audit": "off", "checkpoint_every": every, "checkpoint_keep": 0}
        if self.wait(self.launch(False, folder=str(folder), max_steps_per_s=1e6, **options)) != 0:
            raise RuntimeError(f"the reference of {self.name} failed")
        return {p.name.split("-")[-1]: self.digest(p) for p in folder.glob("attempt-*-step-*")}

    def digest(self, path):
        """Of the arrays, put together again. Each shard has one slice of each."""
        manifest, state = json.loads((path / "manifest.json").read_text()), hashlib.sha256()
        number = manifest["shards"]
        shards = [io.BytesIO((path / f"shard-{i}.bin").read_bytes()) for i in range(number)]
        for _, dtype, shape in manifest["arrays"]:
            for i, shard in enumerate(shards):
                length = math.prod(shape) * (i + 1) // number - math.prod(shape) * i // number
                state.update(shard.read(length * int(dtype[2:])))
        return state.hexdigest()


class TorchJob(Job):
    #: A pool of processes. Among the clients' threads, reading one checkpoint takes many seconds.
    readers = None

    def script(self):
        audit = {"run": self.name, "folder": str(self.folder), "checkpoint_every": 4}
        audit |= {"checkpoint_keep": 2, "deadline_s": 90, **self.options}
        (self.home / "job.json").write_text(json.dumps(self.spec | {"audit": audit}))
        return sys.executable, HERE / "torch_job.py", "job.json"

    def launch(self):
        return [self.spawn(*self.script())]

    def workers(self):
        return self.processes[0].children()

    def reference(self):
        (self.home / "job.json").write_text(json.dumps(self.spec))
        if self.wait([self.spawn(sys.executable, HERE / "torch_job.py", "job.json")]) != 0:
            raise RuntimeError(f"the reference of {self.name} failed")
        return self.states_in_log()

    def states_in_log(self):
        lines = (self.home / "log").read_text().splitlines()
        lines = [json.loads(line) for line in lines if line.startswith('{"kind": "reference"')]
        return {line["step"]: line["state"] for line in lines}

    def digest(self, path):
        return self.readers.apply(digest_if_whole, [path])

    def verify(self, hosts=(), command=(), flags=()):
        """Returns the exit code of `verify`, on new hosts unless they are given."""
        for _ in range(10):
            self.drain()
            args = BIN, "verify", self.folder, "--timeout", "60s", *flags
            args += "--", *(command or self.script())
            code = self.wait([self.spawn(*args, hosts=hosts or self.new_hosts(3))])
            if code not in (3, 5):
                break
        self.drain()
        return code


class TwoHostJob(TorchJob):
    size = 2


class ElasticJob(TorchJob):
    """Its spec lists "stretches", each as its number of ranks and its last step."""

    size = 4

    def reference(self):
        first = 0
        for ranks, last in self.spec["stretches"]:
            (self.home / "job.json").write_text(json.dumps(self.spec | {"stretch": [first, last]}))
            script = sys.executable, HERE / "torch_job.py", "job.json"
            if self.wait([self.spawn(*script, hosts=self.new_hosts(ranks))]) != 0:
                raise RuntimeError(f"the reference of {self.name} failed")
            first = last
        return self.states_in_log()


class TrainerJob(TorchJob):
    """examples/trainer.py under torchrun. Only its last checkpoint has a reference."""

    def script(self, launcher=("-m", "replayaudit.launch"), output="out"):
        self.folder = self.home / "out" / "replayaudit"
        names = f"REPLAYAUDIT_RUN={self.name}", f"REPLAYAUDIT_HOST={self.new_hosts(1)[0]}-{{rank}}"
        torchrun = Path(BIN).with_name("torchrun"), "--standalone", "--nproc-per-node", "3"
        return "env", *names, *torchrun, *launcher, Path("examples/trainer.py").absolute(), output

    def reference(self):
        self.wait([self.spawn(*self.script((), "reference"))])  # Gloo may abort it as it exits.
        return {12: self.digest(self.home / "reference" / "checkpoint-12")}

    def digest(self, path):
        return hashlib.sha256((path / "model.safetensors").read_bytes()).hexdigest()


def digest_if_whole(path):
    with contextlib.suppress(torch_job.dcp.CheckpointException):
        return torch_job.digest_of_files(path)


def kill(processes):
    for each in processes:
        with contextlib.suppress(psutil.NoSuchProcess):
            each.kill()
