"""Stands for `srun` and a fleet: runs a script with a rank on each of REPLAYAUDIT_HOSTS.

    hosts.py CASE.json

The case's faulty host flips one bit of one operator's result, and from a later step on gets every
matrix product wrong. Its chip is a dispatch mode beneath the audit's, and knows nothing of that.
"""

import contextlib
import hashlib
import importlib
import json
import multiprocessing
import multiprocessing.connection
import os
import random
import runpy
import socket
import sys
import time
from collections import Counter
from typing import Any

import torch
import torch.distributed as dist
from torch._subclasses import FakeTensor
from torch.optim.optimizer import register_optimizer_step_post_hook
from torch.utils._python_dispatch import TorchDispatchMode

RANKS = 3
WORDS = {2: torch.int16, 4: torch.int32, 8: torch.int64}
ROLE = next((r for r in ("LOOK_BACK", "VERIFY") if os.environ.get(f"REPLAYAUDIT_{r}")), "TRAIN")
LAUNCH = os.urandom(4).hex()


def say(what: str, **fields: Any) -> None:
    line = json.dumps({"what": what, "time": time.time(), "role": ROLE, "launch": LAUNCH} | fields)
    os.write(1, f"\nEVENT {line}\n".encode())


class Chip(TorchDispatchMode):
    def __init__(self, case: dict[str, Any]) -> None:
        super().__init__()
        self._case, self._step = case, 0
        self._draws, self._calls = random.Random(case["faulty"]), Counter[str]()
        self._target: tuple[Any, ...] | None = None

    def begin(self, step: int) -> None:
        """Each operator of the step before is as likely a target as any other."""
        if step == self._case["first_error"] and self._calls:
            name = self._draws.choice(sorted(self._calls))
            self._target = name, self._draws.randint(1, self._calls[name])
            self._target = tuple(self._case.get("target", self._target))
        self._step, self._calls = step, Counter()

    def __torch_dispatch__(self, func: Any, types: Any, args: Any = (), kwargs: Any = None) -> Any:
        if any(kind not in (torch.Tensor, torch.nn.Parameter, FakeTensor) for kind in types):
            return NotImplemented
        result = func(*args, **(kwargs or {}))
        out = result[0] if isinstance(result, tuple | list) and result else result
        name = func._opname
        computes = func.namespace == "aten" and not func.is_view and "empty" not in name
        if not (computes and type(out) is torch.Tensor and out.is_cpu):
            return result
        in_model = torch.is_grad_enabled() or torch._C._current_autograd_node() is not None
        is_eligible = in_model or self._case.get("anywhere") or name == "mm"
        if (
            is_eligible
            and out.is_floating_point()
            and out.numel()
            and name not in ("_unsafe_view", "set_")
        ):
            self._calls[name] += 1
            with torch._C._DisableTorchDispatch():
                self._strike(name, out.detach())
        return result

    def _strike(self, name: str, out: torch.Tensor) -> None:
        words, bits = out.view(WORDS[out.element_size()]), 8 * out.element_size()
        if self._target == (name, self._calls[name]):
            self._target, bit = None, self._case.get("bit", self._draws.randrange(bits))
            place = tuple(map(self._draws.randrange, out.shape))
            words[place] ^= -(1 << bit) if bit == bits - 1 else 1 << bit
            say("error", step=self._step, operator=name, bit=bit)
        elif name == "mm" and 0 < self._case["breaks"] <= self._step:
            words[torch.unravel_index(out.abs().argmax(), out.shape)] ^= 1 << bits - 9


def run_rank(case: dict[str, Any], rank: int, hosts: list[str], listener: socket.socket) -> None:
    address, port = listener.getsockname()
    place = {"RANK": rank, "LOCAL_RANK": rank, "MASTER_ADDR": address, "MASTER_PORT": port}
    place |= {"WORLD_SIZE": len(hosts), "LOCAL_WORLD_SIZE": len(hosts)}
    place |= {"TORCHELASTIC_USE_AGENT_STORE": True, "TORCHELASTIC_RESTART_COUNT": 0}
    os.environ.update({name: str(value) for name, value in place.items()})
    if rank == 0:
        fd = listener.detach()
        _store = dist.TCPStore(
            address, port, None, True, wait_for_workers=False, master_listen_fd=fd
        )
    chip, optimizers = Chip(case), list[torch.optim.Optimizer]()
    build = torch.optim.Optimizer.__init__

    def note_optimizer(optimizer: torch.optim.Optimizer, *args: Any, **options: Any) -> None:
        optimizers.extend([optimizer] * isinstance(optimizer, torch.optim.Adam))
        build(optimizer, *args, **options)

    def note_step(optimizer: torch.optim.Optimizer, *_: Any) -> None:
        if optimizer is not optimizers[0]:  # such as TorchTitan's wrapper
            return
        with torch._C._DisableTorchDispatch():
            done = int(next(iter(optimizer.state.values()))["step"])
        chip.begin(done + 1)
        if rank == 0 and any(group["lr"] for group in optimizer.param_groups):
            say("step", step=done)

    torch.optim.Optimizer.__init__ = note_optimizer
    register_optimizer_step_post_hook(note_step)
    with chip if hosts[rank] == case["faulty"] else contextlib.nullcontext():
        if hosts[rank]:
            os.environ["REPLAYAUDIT_HOST"] = hosts[rank]
        if hosts[rank] and case["job"] != "loop":
            importlib.import_module("replayaudit.launch").main(case["script"])
        else:
            sys.argv, sys.path[0] = case["script"], os.path.dirname(case["script"][0])
            runpy.run_path(case["script"][0], run_name="__main__")
    digest = hashlib.sha256()
    for weight in (each for group in optimizers[0].param_groups for each in group["params"]):
        digest.update(getattr(weight, "_local_tensor", weight).detach().numpy().tobytes())
    say("weights", rank=rank, digest=digest.hexdigest()[:16])


def main() -> int:
    with open(sys.argv[1]) as file:
        case = json.load(file)
    hosts = os.environ.get("REPLAYAUDIT_HOSTS", "," * (RANKS - 1)).split(",")
    say("launch", hosts=hosts)
    for name in case["imports"]:  # once for all ranks, which is most of a start's time
        importlib.import_module(name)
    listener, forks = socket.create_server(("127.0.0.1", 0)), multiprocessing.get_context("fork")
    left = [
        forks.Process(target=run_rank, args=(case, n, hosts, listener)) for n in range(len(hosts))
    ]
    for each in left:
        each.start()
    while left:  # As torchrun does, it ends all once one has failed.
        multiprocessing.connection.wait([each.sentinel for each in left])
        if any(each.exitcode for each in left):
            for each in left:
                each.terminate()
            return 1
        left = [each for each in left if each.exitcode is None]
    return 0


if __name__ == "__main__":
    sys.exit(main())
