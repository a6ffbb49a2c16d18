"""What the whole audit costs a Llama: torchrun --standalone --nproc-per-node 3 bench/pytorch.py

A plain job and an audited one take turns in the same processes, so both meet the same noise.
Times are rank 0's CPU seconds.
"""

import argparse
import os
import statistics
import tempfile
import time
from pathlib import Path

import torch
import torch.distributed as dist
from torch.utils._python_dispatch import _disable_current_modes

from replayaudit.sampling import MAX_WINDOW_STEPS, Sampling
from replayaudit.torch import Audit
from standin.config import Config
from standin.llama_job import LlamaJob

DEFAULTS = {"parallel": "ddp", "dtype": "float32", "width": 2048, "rows": 1024, "steps": 12}

parser = argparse.ArgumentParser(description=__doc__)
for flag, default in DEFAULTS.items():
    parser.add_argument(f"--{flag}", type=type(default), default=default)
parser.add_argument("--screen", default="auto", help="a level, or none")
args = vars(parser.parse_args())
screen = args.pop("screen")

torch.use_deterministic_algorithms(True)
dist.init_process_group("gloo")
config = Config(workload="llama", hosts=dist.get_world_size(), layers=1, micro_batches=2, **args)
plain, audited = LlamaJob(config), LlamaJob(config)
sampled_step = config.steps - 1


def cpu_s(job, gradient, step):
    start = time.process_time()
    gradient(*job.batches(step))
    job.update()
    return time.process_time() - start


with tempfile.TemporaryDirectory() as own:
    folder = [own]
    dist.broadcast_object_list(folder)
    if dist.get_rank() == 0:
        keys = (os.urandom(16) for _ in range(10_000))
        key = next(key for key in keys if Sampling(key, 1, 0, 200).at(sampled_step))
        Path(own, "key").write_bytes(key)
    dist.barrier()
    os.environ |= {"REPLAYAUDIT_HOST": "h{rank}", "REPLAYAUDIT_SPOOL": own}
    level = None if screen == "none" else screen
    audit = Audit(audited.model, audited.optimizer, run="bench", folder=folder[0], screen=level)
    gradient = audit.gradient(audited.gradient)
    ratios, plain_s = [], []
    for step in audit.steps(config.steps):
        ratios.append(cpu_s(audited, gradient, step))
        with _disable_current_modes():
            plain_s.append(cpu_s(plain, plain.gradient, step))
        ratios[-1] /= plain_s[-1]

if dist.get_rank() == 0:
    # The screen compiles its checks in the first few steps. A sampled update is replayed a step on.
    sound = statistics.median(ratios[3 : sampled_step - 1])
    sample = ratios[sampled_step - 1] + ratios[sampled_step] - 2 * sound
    print(
        f"{args}, screen {screen}: a plain step takes {statistics.median(plain_s):.2f} s. A sound "
        f"step costs {sound - 1:.1%} more, a sample {sample:.2f} steps, and the first step "
        f"{ratios[0]:.1f}. In all: {sound - 1 + sample / MAX_WINDOW_STEPS:.1%}"
    )
dist.destroy_process_group()
