"""Starts the ranks of a case, and asks a real service about them. It uses only public names."""

import contextlib
import hashlib
import json
import os
import shutil
import subprocess
import tempfile
import time
import traceback
from pathlib import Path

import torch
import torch.distributed as dist

from replayaudit.torch import Audit
from tests.adversarial.pytorch.isolation import FORK
from tests.support.keys import fix_key
from tests.support.patience import MOST_STRETCH, Patience
from tests.support.service import BINARY, Service, running_service

PATIENCE_S = 400


def train(job, options):
    """Returns a digest of all that this rank holds in the end."""
    model, optimizer = job.build()
    if options is None:
        steps, gradient = range(job.steps), job.gradient
    else:
        options = {"checkpoint_every": 3, "inner_mode": job.inner_mode} | job.options | options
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
    dist.init_process_group(
        "gloo", store=store, rank=rank, world_size=job.ranks, timeout=job.timeout
    )
    job.rank, job.host = rank, f"{hosts}{rank}"
    try:
        ending = "finished " + train(job, options)
    except SystemExit as leaving:
        ending = "exited" if leaving.code else "proved"
    except Exception as error:
        traceback.print_exc()
        ending = f"{type(error).__name__}: {error}"
    (root / f"{start}-{rank}.tmp").write_text(ending)
    (root / f"{start}-{rank}.tmp").rename(root / f"{start}-{rank}.end")
    if ending != "exited":
        time.sleep(MOST_STRETCH * PATIENCE_S)  # slower ranks may still need this one's sockets


class Run:
    """One run of one job, through all its starts."""

    def __init__(self, name, job, service, root, seed):
        self.name, self.job, self.service, self.root = name, job, service, root
        self.seed, self.starts, self.keys_drawn = seed, 0, 0
        #: Set by a case whose draws kept it from what it tests. It is then played with others.
        self.missed_its_aim = False
        self._draw_key()

    def unaudited(self):
        return self._start("h", None)

    def train(self, hosts="h", resume=None):
        path = resume and self.root / "run" / resume
        return self._start(hosts, {"resume": path, "accept_doubtful": bool(path)})

    def verify(self, checkpoint, hosts="v"):
        return self._start(hosts, {"verify": str(self.root / "run" / checkpoint)})

    def forget(self):
        """Starts over with another key, and so with other draws."""
        self.note("drawn again")
        for each in "run", "spools":
            shutil.rmtree(self.root / each, ignore_errors=True)
        self._draw_key()

    @contextlib.contextmanager
    def anew(self):
        """What happens within has a service of its own, and is then forgotten."""
        first = self.service
        with serving(self.root) as self.service:
            yield
        self.service = first
        self.forget()

    def warned(self, words):
        """Whether the last start logged these."""
        return any(words in log.read_text() for log in self.root.glob(f"{self.starts}-*.log"))

    def named(self):
        return sorted(each["host"] for each in self._ask("verdicts"))

    def suspects(self):
        """The hosts that verifiers differ from."""
        self.grades()
        chips = Service(self.service).dissent_suspects(self.name)
        self.note(f"suspects {chips}")
        return [chip.partition("/")[0] for chip in chips]

    def lone_suspects(self):
        """The hosts that an unresolved case singles out."""
        self.grades()
        said = Service(self.service).command("status", self.name, "--json").stdout
        cases = json.loads(said)["runs"][0].get("unresolved", ())
        return sorted({case["suspects"][0]["host"] for case in cases if case.get("lone_suspect")})

    def grades(self):
        return {Path(each["path"]).name: each["grade"] for each in self._ask("checkpoints")}

    def offered(self):
        """Where the service would have the job resume, at the lowest grade, doubtful or not.

        Where `resume` can only give a withdrawn checkpoint, it must refuse unless it is ordered to.
        The answer is then the API's, which can be asked for one that is not withdrawn.
        """
        grades, service = self.grades(), Service(self.service)
        recommended = service.command("resume", self.name).stdout.strip()
        assert not recommended or grades[Path(recommended).name] == "clean"
        lowest = "resume", self.name, "--accept", "sampled"
        said = service.command(*lowest, "--accept-doubtful")
        path = said.stdout.strip()
        if "It is WITHDRAWN" in said.stderr:
            refusal = service.command(*lowest)
            assert (refusal.returncode, refusal.stdout, recommended) == (1, "", "")
            offer = service.call(
                "NewestClean", run=self.name, accept="sampled", accept_doubtful=True
            )
            assert offer["available"] and not offer["withdrawn"], offer
            path = offer["path"]
        self.note(f"offered {Path(path).name}")
        return path

    def _draw_key(self):
        self.keys_drawn += 1
        fix_key(self.root / "run", f"{self.name} {self.seed} {self.root.name} {self.keys_drawn}")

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
        wait(lambda: all(end.exists() for end in ends), ranks)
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
        wait(lambda: not any(spools.glob("*/outbox/*.ev")), [])
        for agent in agents:
            agent.kill()
            agent.wait()
        said = subprocess.run([BINARY, what, self.name, "--json", *to], capture_output=True).stdout
        (self.root / f"{what}.json").write_bytes(said)
        return json.loads(said).get(what, [])

    def note(self, line):
        with open(self.root / "record.txt", "a") as record:
            print(f"    {line}", file=record)


def wait(done, processes):
    patience = Patience(PATIENCE_S, processes)
    while not done() and patience.lasts():
        time.sleep(0.1)


@contextlib.contextmanager
def serving(folder):
    """Yields the address of a new service."""
    with tempfile.TemporaryDirectory(dir=folder) as data, running_service(data) as service:
        yield service.address
