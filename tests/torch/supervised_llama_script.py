"""A Llama's training loop with the audit's default settings, on chips that follow a fault plan.

It takes a folder that has job.json and faults.json, and prints what happens as lines of JSON.
"""

import json
import os
import sys
import time
from pathlib import Path

import torch
import torch.distributed as dist

from replayaudit.standin.config import Config
from replayaudit.standin.llama_job import LlamaJob
from replayaudit.standin.llama_worker import _sha256
from replayaudit.standin.torch_injector import TorchInjector
from replayaudit.torch import Audit
from replayaudit.torch.state.training import State


def say(kind, **fields):
    os.write(1, ("\n" + json.dumps({"kind": kind, "time": time.time(), **fields}) + "\n").encode())


def main():
    folder = Path(sys.argv[1])
    host = os.environ["REPLAYAUDIT_HOST"]
    config, plan = Config.load(folder / "job.json"), folder / "faults.json"
    torch.set_num_threads(1)
    torch.use_deterministic_algorithms(True)
    dist.init_process_group("gloo")
    job = LlamaJob(config)
    gradient, steps = job.gradient, range(config.steps)
    if config.audit != "off":
        injector = TorchInjector(plan, f"{host}w0", host, lambda **it: say("injected", **it))
        audit = Audit(
            job.model,
            job.optimizer,
            folder=folder / "run",
            run="llama",
            checkpoint_every=config.checkpoint_every,
            inner_mode=injector.working,
        )
        gradient, steps = audit.gradient(gradient), audit.steps(config.steps)
    for done in steps:
        gradient(*job.batches(done + 1))
        if str(done + 1) == os.environ.get("FAILS_AT"):
            say("failed")
            raise RuntimeError("the job fails, as it was told to")
        job.update()
        if dist.get_rank() == 0:
            say("step", step=done + 1, start=os.getpid())
    weights = _sha256(State([job.model], [job.optimizer], {}))
    if dist.get_rank() == 0:
        say("finished", weights=weights)
    dist.destroy_process_group()


if __name__ == "__main__":
    main()
