"""Runs a job of a few lines, with or without the audit, and says how it ended.

A job is a function of a `Rank`. Each rank poses as a host, and the run has a service of its own.
"""

import hashlib
import json
import os
import re
import subprocess
import warnings
from dataclasses import dataclass
from functools import partial
from pathlib import Path
from unittest import SkipTest

import torch
from torch import nn

from replayaudit.standin import gloo
from replayaudit.standin.torch_memory import bits, tensors_in
from replayaudit.torch import Audit, SetupError, StoppedError
from tests.support.keys import fix_key
from tests.support.ranks import on_ranks
from tests.support.service import BINARY

DDP = nn.parallel.DistributedDataParallel


class Outside(dict):
    """State like a library's or a chip's. No rerun begins with it put back."""


#: The step in progress, counted from 1, and how often a fault has struck.
NOW = Outside(step=0, strikes=0)
_libraries = []


@dataclass(slots=True)
class Rank:
    rank: int
    size: int
    #: None for a job without the audit.
    options: dict | None
    #: A digest of the weights after each step that was applied.
    states: dict
    audit: Audit | None = None

    def steps(self, model, optimizer, count, watched=(), **options):
        """Starts the audit, and yields each step's batch. `watched` are further weights."""
        steps = range(count)
        if self.options is not None:
            self.audit = Audit(model, optimizer, **{"checkpoint_every": 2} | options | self.options)
            steps = self.audit.steps(count)
        for done in steps:
            NOW["step"] = done + 1
            yield batch(done, self.rank)
            weights = tensors_in([*model.parameters(), *watched])
            held = b"".join(bits(each).tobytes() for each in weights)
            self.states[done + 1] = hashlib.sha256(held).hexdigest()

    def gradient(self, function, *args):
        return (self.audit.gradient(function) if self.audit else function)(*args)

    def train(self, model, function=None, count=6, optimizers=(), watched=(), **options):
        """The first optimizer is the audit's. By default the loss is the mean square."""
        optimizers = optimizers or [torch.optim.SGD(model.parameters(), 0.5, foreach=False)]
        function = function or (lambda rows: model(rows).square().mean().backward())
        for rows in self.steps(model, optimizers[0], count, watched, **options):
            self.gradient(function, rows)
            for each in optimizers:
                each.step()
                each.zero_grad()


@dataclass
class Ending:
    folder: Path
    #: The name of the error's class and its message, or "".
    error: str
    suspects: set
    states: dict
    strikes: int

    def first_difference(self, oracle):
        """The first step that was applied with other bits than the oracle's, or None."""
        return next((at for at, state in self.states.items() if state != oracle.states[at]), None)

    def ask(self, verb):
        return json.loads(self._command(verb, "--json"))

    @property
    def named(self):
        return {each["host"] for each in self.ask("verdicts").get("verdicts", ())}

    @property
    def listed_suspects(self):
        cases = self.ask("status")["runs"][0].get("unresolved", ())
        return {chip["host"] for case in cases for chip in case["suspects"]}

    @property
    def recommended(self):
        """The step that `resume` gives with `--accept screened` and with `--accept best`, or 0."""
        path, best = self._command("resume", accept="screened"), self._command("resume")
        assert path == best, (path, best)
        found = re.search(r"step-(\d+)", path)
        return int(found[1]) if found else 0

    @property
    def recommended_if_doubtful(self):
        """The step of the checkpoint on offer, which may be doubtful but not withdrawn, or 0."""
        offer = json.loads(self._command("resume", "--accept-doubtful", "--json"))
        return offer["step"] if offer["available"] and not offer["withdrawn"] else 0

    def _command(self, verb, *more, accept="best"):
        if verb == "resume":  # By default it refuses all that is unproved, whatever the job did.
            more = "--accept", accept, *more
        return subprocess.run(
            [BINARY, verb, self.folder, *more], stdout=subprocess.PIPE
        ).stdout.decode()


def run(root, job, *args, ranks=3, audited=True, key=0, **options):
    if audited:
        fix_key(root / "run", key)
    options = {"run": "r", "folder": root / "run", "deadline_s": 60, **options} if audited else None
    errors, suspects, states, strikes = zip(
        *on_ranks(ranks, _rank, ranks, options, job, args), strict=True
    )
    steps = {step: [each[step] for each in states] for step in min(states, key=len)}
    return Ending(root / "run", max(errors), suspects[0], steps, sum(strikes))


def mlp():
    layers = [nn.Linear(32, 32), nn.GELU(), nn.Linear(32, 32), nn.GELU(), nn.Linear(32, 32)]
    return nn.Sequential(*layers)


def batch(step, rank):
    return torch.randn(8, 32, generator=torch.Generator().manual_seed(1000 * step + rank))


def flip(tensor, bit=20, place=None):
    """Flips one bit of a float32 tensor: in its largest element, unless a place is given."""
    with torch._C._DisableTorchDispatch(), torch.no_grad():
        dense = tensor.detach().as_strided([tensor.numel()], [1])
        dense.view(torch.int32)[dense.abs().argmax() if place is None else place] ^= 1 << bit
    NOW["strikes"] += 1


def override(operator, before=lambda *_: None, after=lambda _: None):
    """Wraps a kernel beneath the audit, as a faulty chip does. Every rank must call it."""

    def kernel(real, keys, *args, **kwargs):
        before(*args)
        after(result := real.call_boxed(keys, *args, **kwargs))
        return result

    namespace, name = operator.split("::")
    if namespace == "c10d" and torch.__version__ < "2.12":
        raise SkipTest("this wrapper keeps the GIL, which deadlocks that version's gloo")
    real = torch.library.get_kernel(operator, "CPU")
    _libraries.append(library := torch.library.Library(namespace, "IMPL"))
    with warnings.catch_warnings(action="ignore"):
        library.impl(name, partial(kernel, real), "CPU", with_keyset=True, allow_override=True)


def _rank(rank, coordinator, size, options, job, args):
    os.environ["REPLAYAUDIT_HOST"] = f"h{rank}"
    torch.use_deterministic_algorithms(True)
    torch.set_num_threads(1)
    torch.manual_seed(0)
    gloo.connect(coordinator, rank, size)
    me, error, suspects = Rank(rank, size, options, {}), "", set()
    try:
        job(me, *args)
    except (StoppedError, SetupError) as stop:
        error = f"{type(stop).__name__}: {stop}"
        suspects = {name.split("/")[0] for name in getattr(stop, "suspects", ())}
    finally:
        for audit in list(Audit.active):
            audit.close()
    return error, suspects, me.states, NOW["strikes"]
