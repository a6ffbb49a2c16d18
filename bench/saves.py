"""What a checkpoint costs training, with and without the audit, and how soon it is certified.

    python -m bench.saves [--gb 10] [--folder ON_THE_DISK_TO_MEASURE]

Three ranks train sharded weights of that size, in matrices of 50 MB. Each step also sleeps, as a
host does while its GPU computes. The kinds of job take turns. Each prints a figure for each save:

    stall_s      how much longer than usual the job was held between two steps, on the slowest rank
    cpu_s        the training thread's processor time in that, which a busy machine disturbs less
    lost_s       how much longer than usual the steps up to the next save took. On CPUs that has
                 what the background takes from training's own cores and memory
    certified_s  from the start of the save until the service's certificate
    written_s    without the audit: until PyTorch has written and synced the files
    peak_gb      the most memory that a rank had

The first save of each job is left out, since it also allocates its memory.
"""

import argparse
import contextlib
import ctypes
import itertools
import json
import os
import resource
import statistics
import subprocess
import tempfile
import time
from concurrent.futures import ThreadPoolExecutor
from datetime import datetime
from pathlib import Path
from typing import Any

import torch
import torch.distributed as dist
import torch.distributed.checkpoint as dcp
from torch import nn
from torch.distributed.device_mesh import init_device_mesh
from torch.distributed.tensor import DTensor, Shard

from replayaudit.record.spool import find_command
from replayaudit.torch import Audit, Framework, FrameworkAudit, Plan
from replayaudit.torch.state.formats import read_distributed

RANKS, WIDTH = 3, 2048
#: Only so many matrices get gradients, so that a large state fits on one machine.
TRAINED = 4
#: `async` and `sync` save with torch.distributed.checkpoint. `own` is `Audit`.
KINDS = "async", "own", "async audited", "sync", "own in place", "sync audited"


class Job(Framework):
    reads_in_background = True

    def __init__(self, rank: int, kind: str, folder: Path, options: argparse.Namespace) -> None:
        self.kind, self.folder, self.options = kind, folder, options
        os.environ |= {"REPLAYAUDIT_HOST": f"h{rank}", "GLOO_SOCKET_IFNAME": "lo"}
        torch.set_num_threads(1)
        torch.use_deterministic_algorithms(True)
        torch.manual_seed(0)
        dist.init_process_group("gloo", f"file://{folder}/store", rank=rank, world_size=RANKS)
        self.writers = dist.new_group()
        layers = max(1, round(options.gb * 1e9 / (12 * WIDTH**2)))
        mesh = init_device_mesh("cpu", (RANKS,))
        parts = (torch.full((WIDTH, WIDTH), rank + 1 / (1 + each)) for each in range(layers))
        self.model = nn.ParameterList(DTensor.from_local(each, mesh, [Shard(0)]) for each in parts)
        self.optimizer = torch.optim.SGD(self.model.parameters())
        #: When each step's forward pass began, and when its update ended, by two clocks.
        self.marks: list[tuple[float, ...]] = []
        self.written: dict[int, float] = {}
        self.writing: Any = None

    def contents(self) -> dict[str, Any]:
        return {"model": self.model.state_dict()}

    def read(self, path: Path, rank: int) -> dict[str, Any]:
        return read_distributed(path)

    def plan(self) -> Plan:
        return Plan()

    def gradient(self, rows: torch.Tensor) -> None:
        self.began = time.time(), time.thread_time()
        for weight in list(self.model)[:TRAINED]:
            (weight.to_local() @ rows).square().mean().backward()
        time.sleep(self.options.gb / 2)

    def update(self) -> None:
        self.optimizer.step()
        self.optimizer.zero_grad()
        self.marks.append((*self.began, time.time(), time.thread_time()))

    def save(self, step: int, audit: FrameworkAudit | None) -> None:
        path = self.folder / f"step-{step}"
        with audit.saving(path) if audit else contextlib.nullcontext() as pending:
            if self.writing:
                self.writing.result()
            if self.kind.startswith("sync"):
                dcp.save(self.contents(), checkpoint_id=path, process_group=self.writers)
                self.written[step] = time.time()
                return
            state = self.contents()
            self.writing = dcp.async_save(state, checkpoint_id=path, process_group=self.writers)
            self.writing.add_done_callback(lambda _: self.written.update({step: time.time()}))
            if pending:
                pending.future = self.writing

    def train(self) -> None:
        every, rows = self.options.every, torch.randn(WIDTH, 8)
        steps = every * (self.options.saves + 2) - 1
        settings: dict[str, Any] = {"run": "r", "folder": self.folder / "run", "replay_share": 0}
        settings |= {"replay_log": False, "save_in_background": "in place" not in self.kind}
        if self.kind.startswith("own"):
            own = Audit(self.model, self.optimizer, checkpoint_every=every, **settings)
            for _ in own.steps(steps):
                own.gradient(self.gradient)(rows)
                self.update()
            return
        audit = None
        if self.kind.endswith("audited"):
            audit = FrameworkAudit(self, torch.device("cpu"), **settings)
            audit.start(self.model, self.optimizer, 0)
        for step in range(1, steps + 1):
            if audit:
                audit.begin_step()
                audit.micro_batch(self.gradient, rows)
                audit.end_gradient()
                self.update()
                audit.end_step()
            else:
                self.gradient(rows)
                self.update()
            if step % every == 0:
                self.save(step, audit)
        if self.writing:
            self.writing.result()
        if audit:
            audit.finish()


def _rank(rank: int, kind: str, folder: Path, options: argparse.Namespace) -> None:
    (job := Job(rank, kind, folder, options)).train()
    peak_gb = resource.getrusage(resource.RUSAGE_SELF).ru_maxrss * 1024 / 1e9
    (folder / f"{rank}.json").write_text(json.dumps([job.marks, job.written, peak_gb]))
    dist.destroy_process_group()


def measure(kind: str, folder: Path, options: argparse.Namespace) -> dict[str, Any]:
    job = torch.multiprocessing.spawn(_rank, (kind, folder, options), RANKS, join=False)
    while not job.join(timeout=0.5):
        _free_disk(folder, ".metadata" if kind in ("async", "sync") else "manifest.json")
    results = [json.loads((folder / f"{rank}.json").read_text()) for rank in range(RANKS)]
    by_step = list(zip(*(marks for marks, *_ in results), strict=True))
    began, ended = ([0.0] + [max(mark[i] for mark in each) for each in by_step] for i in (0, 2))
    cpu = [0.0] + [
        statistics.mean(now[1] - last[3] for last, now in zip(*pair, strict=True))
        for pair in itertools.pairwise(by_step)
    ]
    every = options.every
    saves = range(2 * every, len(by_step), every)
    quiet = [step for save in saves for step in (save - 1, save + every - 1)]
    gap_s = statistics.median(began[step] - ended[step - 1] for step in quiet)
    step_s = statistics.median(ended[step] - ended[step - 1] for step in quiet)
    done, name = {int(step): at for step, at in results[0][1].items()}, "written_s"
    if kind not in ("async", "sync"):
        done, name = _certified(folder / "run"), "certified_s"
    figures = {
        "stall_s": [began[save + 1] - ended[save] - gap_s for save in saves],
        "cpu_s": [cpu[s] - statistics.median(cpu[step - 1] for step in quiet) for s in saves],
        "lost_s": [ended[s + every - 1] - ended[s] - (every - 1) * step_s for s in saves],
        name: [done[save] - ended[save] for save in saves],
    }
    rounded = {key: [round(each, 3) for each in values] for key, values in figures.items()}
    return {"step_s": round(step_s, 3), **rounded, "peak_gb": round(max(r[2] for r in results), 2)}


def _free_disk(folder: Path, last_file: str) -> None:
    """Deletes the tensors of each finished checkpoint once the next has begun."""
    saves = [*folder.glob("step-*"), *folder.glob("run/attempt-*-step-*")]
    for save in sorted(saves, key=lambda each: int(each.name.rpartition("-")[2]))[:-1]:
        with contextlib.suppress(FileNotFoundError):
            if time.time() - (save / last_file).stat().st_mtime > 2:
                for file in save.glob("*.distcp"):
                    file.unlink()


def _certified(run: Path) -> dict[int, float]:
    asked = subprocess.run([find_command(), "checkpoints", run, "--json"], stdout=subprocess.PIPE)
    listed = json.loads(asked.stdout)
    assert all(each["grade"] in ("screened", "sampled") for each in listed["checkpoints"]), listed
    return {
        c.get("step", 0): datetime.fromisoformat(c["time"]).timestamp()
        for c in listed["checkpoints"]
    }


def disk(folder: Path, size_gb: float) -> dict[str, Any]:
    """The limits: to write and sync as many bytes in as many files, and to copy a rank's share."""
    block, begin_writing = os.urandom(1 << 24), ctypes.CDLL(None).sync_file_range

    def write(rank: int) -> None:
        with open(folder / str(rank), "wb", buffering=0) as file:
            for _ in range(max(1, round(size_gb * 1e9 / RANKS / len(block)))):
                file.write(block)
                begin_writing(file.fileno(), ctypes.c_int64(0), ctypes.c_int64(0), 2)
            os.fsync(file.fileno())

    began = time.monotonic()
    with ThreadPoolExecutor(RANKS) as pool:
        list(pool.map(write, range(RANKS)))
    written_s = time.monotonic() - began
    torch.set_num_threads(1)
    share, copy = (torch.ones(round(size_gb * 1e9 / RANKS / 4)) for _ in range(2))
    began = time.thread_time()
    copy.copy_(share)
    return {"written_s": [round(written_s, 3)], "cpu_s": [round(time.thread_time() - began, 3)]}


def main() -> None:
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter
    )
    parser.add_argument("--gb", type=float, default=1, help="the size of a checkpoint")
    parser.add_argument("--folder", help="it needs room for three checkpoints")
    parser.add_argument("--rounds", type=int, default=3)
    parser.add_argument("--saves", type=int, default=2, help="how many are timed in each job")
    parser.add_argument("--every", type=int, default=5, help="steps from one save to the next")
    parser.add_argument("--kinds", nargs="+", choices=KINDS, default=KINDS)
    options = parser.parse_args()
    # As a GPU's allocator does, keep freed memory. Otherwise page faults are most of each figure.
    os.environ |= {"MALLOC_MMAP_THRESHOLD_": str(1 << 25), "MALLOC_TRIM_THRESHOLD_": str(1 << 40)}
    for kind in ["disk", *options.kinds] * options.rounds:
        with tempfile.TemporaryDirectory(dir=options.folder) as name:
            folder = Path(name).absolute()  # It goes into a file:// URL.
            found = disk(folder, options.gb) if kind == "disk" else measure(kind, folder, options)
        print(
            json.dumps(
                {"kind": kind, "gb": options.gb, **found, "load": round(os.getloadavg()[0])}
            ),
            flush=True,
        )


if __name__ == "__main__":
    main()
