"""Runs a framework's script on real processes, under the launcher or not, with a faulty chip."""

import json
import os
import runpy
import socket
import sys
import uuid
from pathlib import Path
from typing import NamedTuple

import torch
import torch.distributed as dist

from replayaudit import launch
from replayaudit.standin.torch_injector import TorchInjector
from replayaudit.torch import SetupError, StoppedError
from tests.support.proofs import flip_at
from tests.support.ranks import on_ranks

EXAMPLES = Path(__file__).parents[2] / "examples"


class Ending(NamedTuple):
    error: str  #: "" if the script ran to its end
    struck: int  #: how many faults were injected
    seen: object  #: what `prepare`'s function returned


def fault(step, chip="h1", **how):
    return {"chips": [chip], "steps": [step], "output": "activation", "bits": [30], **how}


def edited(example, folder, replacements):
    """Writes a variant of an example script, and returns its path."""
    text = example.read_text()
    for old, new in replacements.items():
        assert old in text
        text = text.replace(old, new)
    (folder / "tiny.py").symlink_to(EXAMPLES / "tiny.py")
    (folder / "train.py").write_text(text)
    return folder / "train.py"


class Job:
    """Each rank stands for a host. `prepare` runs in each before the script, and may return a
    function that is called after it."""

    def __init__(self, root, service, script, prepare=None, ranks=3):
        self.root, self.service, self.run = root, service, uuid.uuid4().hex
        self.script, self.prepare, self.ranks = script, prepare, ranks
        self.env = {
            "REPLAYAUDIT_RUN": self.run,
            "REPLAYAUDIT_HOST": "h{rank}",
            "REPLAYAUDIT_SERVICE": service.address if service else "",
            "REPLAYAUDIT_SPOOL": str(root / "spools"),
        }

    def train(self, *args, faults=(), audited=True, flip_step=0, **env):
        plan = self.root / f"{uuid.uuid4().hex}.json"
        plan.write_text(json.dumps({"corruptions": faults}))
        argv, env = [str(each) for each in (self.script, *args)], self.env | env
        how = argv, env, audited and plan, self.prepare, flip_step
        endings = on_ranks(self.ranks, _rank, self.ranks, *how)
        if (self.root / "spools").exists():
            self.service.catch_up(self.root / "spools")
        assert sum(each.struck for each in endings) >= len(faults), endings
        return endings

    @property
    def named(self):
        return self.service.named(self.run)

    @property
    def grades(self):
        return self.service.grades(self.run)


def _rank(rank, coordinator, ranks, argv, env, plan, prepare, flip_step):
    place = {"RANK": rank, "LOCAL_RANK": rank, "WORLD_SIZE": ranks, "LOCAL_WORLD_SIZE": ranks}
    place |= {"MASTER_ADDR": coordinator[0], "MASTER_PORT": coordinator[1], "OMP_NUM_THREADS": 1}
    # Rank 0 keeps the store, as torchrun's agent would, so that it listens on one address only.
    place |= {"TORCHELASTIC_USE_AGENT_STORE": True, "TORCHELASTIC_RESTART_COUNT": 0}
    if rank == 0:
        port = socket.create_server(coordinator).detach()
        _store = dist.TCPStore(
            *coordinator, None, True, wait_for_workers=False, master_listen_fd=port
        )
    os.environ.update({name: str(value) for name, value in place.items()}, **env)
    os.environ["GLOO_SOCKET_IFNAME"] = "lo"
    torch.set_num_threads(1)
    afterwards, struck, error = prepare and prepare(), [], ""
    try:
        if flip_step:
            launch.main(argv, inner_mode=flip_at(flip_step, rank))
        elif plan:
            injector = TorchInjector(plan, f"h{rank}", emit=lambda **f: struck.append(f))
            launch.main(argv, inner_mode=injector.working)
        else:
            sys.argv, sys.path[0] = argv, os.path.dirname(argv[0])
            runpy.run_path(argv[0], run_name="__main__")
    except (StoppedError, SetupError) as stop:
        error = f"{type(stop).__name__}: {stop}"
    except SystemExit as end:  # A verifier leaves the script early.
        assert not end.code, end
    return Ending(error, len(struck), afterwards and afterwards())
