"""The job that every benchmark here trains. They use the audit through its public API alone."""

import argparse
import json
import logging
import os
import re
import shlex
import subprocess
import sys
import tempfile
import warnings
from contextlib import contextmanager
from functools import partial
from pathlib import Path

import torch
import torch.distributed as dist
from torch.utils.checkpoint import checkpoint

from replayaudit.evidence_pb2 import Chip
from replayaudit.standin import llama, llama_float8
from replayaudit.torch import Audit

MODELS, MODES = ["dense", "moe", "float8"], ["eager", "compiled"]

os.environ.setdefault("GLOO_SOCKET_IFNAME", "lo")
os.environ.setdefault("TORCHINDUCTOR_COMPILE_THREADS", "1")
logging.getLogger("replayaudit").setLevel(logging.ERROR)
warnings.filterwarnings("ignore", module="torch._dynamo|transformers")


def arguments(about, width, rows, length):
    parser = argparse.ArgumentParser(description=about)
    parser.add_argument("--width", type=int, default=width)
    parser.add_argument("--layers", type=int, default=2)
    parser.add_argument("--rows", type=int, default=rows, help="sequences in a micro-batch")
    parser.add_argument("--length", type=int, default=length)
    parser.add_argument("--dtype", default="bfloat16", choices=["bfloat16", "float32"])
    parser.add_argument("--modes", nargs="+", default=MODES, choices=MODES)
    parser.add_argument("--level", help="of the self-check; the shipped one by default")
    parser.add_argument("--recompute", action=argparse.BooleanOptionalAction, default=True)
    parser.add_argument(
        "--fused", action=argparse.BooleanOptionalAction, help="AdamW", default=True
    )
    parser.add_argument("--seed", type=int, default=0)
    parser.add_argument("--out", type=Path, help="also append the results to this file, as JSON")
    return parser


def record(options, **results):
    if options.out:
        described = subprocess.run(["git", "describe", "--always"], capture_output=True, text=True)
        settings = {name: value for name, value in vars(options).items() if name != "out"}
        line = {"commit": described.stdout.strip(), "machine": machine()}
        line |= {"command": shlex.join(["python", *sys.argv]), "settings": settings, **results}
        with options.out.open("a") as file:
            print(json.dumps(line), file=file)


def machine():
    info = Path("/proc/cpuinfo").read_text()
    facts = re.findall(r"^(?:cpu family|model name)\s*: (.*)", info, re.M)[:2]
    cores = f"{len(os.sched_getaffinity(0))} of {os.cpu_count()} cores"
    return ", family ".join(reversed(facts)) + f", {cores}"


class Job:
    def __init__(self, options, model="dense", wrap=lambda model: model, dtype=None):
        """`dtype` is that of the weights, if they are wider than the arithmetic."""
        self.options = options
        torch.use_deterministic_algorithms(True)
        dtype, experts = dtype or getattr(torch, options.dtype), llama.EXPERTS * (model == "moe")
        whole = llama.model(options.width, options.layers, dtype, options.seed, experts).train()
        self.layers = whole.model.layers
        if model == "float8":
            llama_float8.convert(self.layers)
        self.model = wrap(whole)
        rate, fused = 0.25 / options.width, options.fused or None
        self.optimizer = torch.optim.AdamW(self.model.parameters(), rate, fused=fused)

    def wrap_layers(self, mode):
        """Commit 9d861bf lacks `llama.wrap_layers`."""
        for layer in self.layers:
            if mode == "compiled":
                layer.forward = torch.compile(layer.forward, dynamic=False)
            if self.options.recompute:
                layer.forward = partial(checkpoint, layer.forward, use_reentrant=False)

    def batch(self, step, index=0):
        return llama.batch(step, index, self.options.rows, self.options.length, self.options.seed)

    def gradient(self, *batches):
        for tokens in batches:
            self.model(tokens, labels=tokens).loss.backward()

    def update(self):
        self.optimizer.step()
        self.optimizer.zero_grad()

    def audit(self, folder, **keys):
        """Each rank stands for a host, and has an agent. Only checkpoint 0 is written."""
        host = f"h{dist.get_rank()}"
        keys |= {"screen": self.options.level} if self.options.level else {}
        keys |= {"chip": Chip(host=host, name=host, serial=host), "embedded": True}
        keys |= {"run": "bench", "folder": folder / "run", "checkpoint_every": 10**9}
        return Audit(self.model, self.optimizer, **keys)


@contextmanager
def alone():
    """Makes this process a job of one rank on one core, and gives it a folder."""
    torch.set_num_threads(1)
    dist.init_process_group("gloo", store=dist.HashStore(), rank=0, world_size=1)
    with tempfile.TemporaryDirectory(ignore_cleanup_errors=True) as folder:
        yield Path(folder)
