"""PyTorch jobs that no drill can describe, judged by a real service: torch_jobs.py [CASE]...

The cases are in torch_cases/. This file uses only public names and the command line.

PEER=1 plays them with a peer on another host. Most cases then expect the wrong grade or repair, so
only a healthy chip named, a spoilt checkpoint on offer, a hang or a crash counts against them.
"""

import contextlib
import hashlib
import json
import multiprocessing
import os
import shutil
import socket
import subprocess
import sys
import time
import traceback
from pathlib import Path

import torch
import torch.distributed as dist
from torch_cases import CASES

from replayaudit.torch import Audit

OUT = Path("out/tests/adversarial/torch" + "-peer" * bool(os.environ.get("PEER"))).absolute()
BINARY = Path(sys.executable).with_name("replayaudit")
PATIENCE_S = int(os.environ.get("PATIENCE_S", 400))
MAX_DRAWS = 12
PEER = {"peer": "other host"} if os.environ.get("PEER") else {}
UNSAFE = "is healthy", "is spoilt", "crashed", "other weights", "is clean"
FORK = multiprocessing.get_context("fork")


def train(job, options):
    """Returns a digest of all that this rank holds in the end."""
    model, optimizer = job.build()
    if options is None:
        steps, gradient = range(job.steps), job.gradient
    else:
        options = (
            {"checkpoint_every": 3, "inner_mode": job.inner_mode} | job.options | PEER | options
        )
        audit = Audit(model, optimizer, **options)
        steps, gradient = audit.steps(job.steps), audit.gradient(job.gradient)
    for done in steps:
        job.step = done + 1
        with job.around():
            gradient(job.batch())
        job.update()
    held = hashlib.sha256()
    for each in model.state_dict().values():
        each = each.to_local() if hasattr(each, "to_local") else each
        held.update(each.reshape(-1).contiguous().view(torch.uint8).numpy().tobytes())
    return held.hexdigest()[:12]


def rank_main(job, rank, root, start, hosts, options):
    os.environ |= {"REPLAYAUDIT_HOST": f"{hosts}{rank}", "GLOO_SOCKET_IFNAME": "lo"}
    os.environ["REPLAYAUDIT_SPOOL"] = str(root / "spools")
    os.dup2(os.open(root / f"{start}-{rank}.log", os.O_WRONLY | os.O_CREAT), 2)
    torch.use_deterministic_algorithms(True)
    torch.set_num_threads(1)
    torch.manual_seed(0)
    store = dist.FileStore(str(root / f"{start}.store"), job.ranks)
    dist.init_process_group("gloo", store=store, rank=rank, world_size=job.ranks)
    job.rank, job.host = rank, f"{hosts}{rank}"
    try:
        ending = "finished " + train(job, options)
    except SystemExit:
        ending = "proved"
    except Exception as error:
        traceback.print_exc()
        ending = f"{type(error).__name__}: {error}"
    (root / f"{start}-{rank}.tmp").write_text(ending)
    (root / f"{start}-{rank}.tmp").rename(root / f"{start}-{rank}.end")
    time.sleep(PATIENCE_S)  # slower ranks may still need this one's sockets


class Run:
    """One run of one job, through all its starts."""

    def __init__(self, name, job, service):
        self.name, self.job, self.service, self.root = name, job, service, OUT / name
        self.starts = 0
        #: Set by a case whose draws kept it from what it tests. It is then played with others.
        self.missed_its_aim = False
        shutil.rmtree(self.root, ignore_errors=True)
        self.root.mkdir(parents=True)

    def unaudited(self):
        if not (PEER or self.job.options.get("peer")):
            return self._start("h", None)
        with self.anew():  # A peer orders the sums, so only another such run has the same bits.
            return self._start("h", {"inner_mode": lambda *_: contextlib.nullcontext()})

    def train(self, hosts="h", resume=None):
        return self._start(hosts, {"resume": resume and self.root / "run" / resume})

    def verify(self, checkpoint, hosts="v"):
        return self._start(hosts, {"verify": str(self.root / "run" / checkpoint)})

    def forget(self):
        """Starts over with another key, and so with other draws."""
        self.note("drawn again")
        for each in "run", "spools":
            shutil.rmtree(self.root / each, ignore_errors=True)

    @contextlib.contextmanager
    def anew(self):
        """What happens within has a service of its own, and is then forgotten."""
        first = self.service
        with serving() as self.service:
            yield
        self.service = first
        self.forget()

    def warned(self, words):
        """Whether the last start logged these."""
        return any(words in log.read_text() for log in self.root.glob(f"{self.starts}-*.log"))

    def named(self):
        return sorted(each["host"] for each in self._ask("verdicts"))

    def grades(self):
        return {Path(each["path"]).name: each["grade"] for each in self._ask("checkpoints")}

    def offered(self):
        """Where the service would have the job resume, at the lowest grade."""
        self.grades()
        ask = [BINARY, "resume", self.name, "--accept", "sampled", "--service", self.service]
        path = subprocess.run(ask, capture_output=True, text=True).stdout.strip()
        self.note(f"offered {Path(path).name}")
        return path

    def _start(self, hosts, options):
        """Returns how each rank ended."""
        self.starts += 1
        options = options and options | {"run": self.name, "folder": self.root / "run"}
        rest = self.root, self.starts, hosts, options
        ranks = [
            FORK.Process(target=rank_main, args=(self.job, rank, *rest))
            for rank in range(self.job.ranks)
        ]
        ends = [self.root / f"{self.starts}-{rank}.end" for rank in range(len(ranks))]
        for each in ranks:
            each.start()
        wait(lambda: all(end.exists() for end in ends))
        for each in ranks:
            each.kill()
        said = [end.read_text() if end.exists() else "hangs" for end in ends]
        self.note(f"{hosts}: {said[0][:260]}")
        return said

    def _ask(self, what):
        if not any(self.root.glob("run/attempt-*")):  # refused before the service heard of it
            return []
        spools, to = self.root / "spools", ["--service", self.service]
        agents = [
            subprocess.Popen([BINARY, "agent", "--spool", each, *to], stderr=subprocess.DEVNULL)
            for each in spools.iterdir()
        ]
        wait(lambda: not any(spools.glob("*/outbox/*.ev")))
        for agent in agents:
            agent.kill()
            agent.wait()
        said = subprocess.run([BINARY, what, self.name, "--json", *to], capture_output=True).stdout
        (self.root / f"{what}.json").write_bytes(said)
        return json.loads(said).get(what, [])

    def note(self, line):
        with open(self.root / "record.txt", "a") as record:
            print(f"    {line}", file=record)


def wait(done):
    deadline = time.monotonic() + PATIENCE_S
    while not done() and time.monotonic() < deadline:
        time.sleep(0.1)


def review(name):
    missed = 0
    while missed < MAX_DRAWS:
        job = CASES[name]()
        with serving() as service:  # its own: a chip named in one run is no witness in another
            run = Run(name, job, service)
            broken = list(job.check(run))
            if PEER:
                broken = [each for each in broken if any(word in each for word in UNSAFE)]
                broken += ["it hangs"] * ("hangs" in (run.root / "record.txt").read_text())
                run.missed_its_aim = False
            run.note(f"named {run.named()}; {run.grades()}")
        if broken or not run.missed_its_aim:
            break
        missed += 1
    else:
        broken = ["no draw reached what the case tests"]
    if missed:
        run.note(f"draws that missed what the case tests: {missed}, of {MAX_DRAWS} allowed")
    record = (run.root / "record.txt").read_text()
    print(f"{'FAIL' if broken else 'ok'} {name} {'; '.join(broken)}\n{record}", end="", flush=True)
    sys.exit(bool(broken))


@contextlib.contextmanager
def serving():
    with socket.create_server(("127.0.0.1", 0)) as probe:
        address = "{}:{}".format(*probe.getsockname())
    data = OUT / f"service-{os.getpid()}-{address}"
    command = [BINARY, "serve", "--data", data, "--listen", address]
    node = subprocess.Popen(command, stderr=subprocess.DEVNULL)
    try:
        status = [BINARY, "status", "--service", address, "--timeout", "60s"]
        subprocess.run(status, check=True, capture_output=True)
        yield address
    finally:
        node.kill()
        node.wait()
        shutil.rmtree(data)


if __name__ == "__main__":
    torch.optim.SGD([torch.zeros(1)])  # its imports are slow, so do them before the forks
    names, at_once = sys.argv[1:] or list(CASES), int(os.environ.get("AT_ONCE", 3))
    cases = [FORK.Process(target=review, args=(name,)) for name in names]
    for case in cases:
        wait(lambda: sum(each.is_alive() for each in cases) < at_once)
        case.start()
    for case in cases:
        case.join()
    print(f"{sum(not case.exitcode for case in cases)} of {len(cases)} passed; see {OUT}")
    sys.exit(any(case.exitcode for case in cases))
