"""A script in the manner of nanoGPT: torchrun --nproc-per-node 4 THIS_FILE

It compiles the whole model, uses fused AdamW, and draws the next batch in the middle of a step.
"""

import math

import torch
import torch.distributed as dist
from tiny import MICRO_BATCHES, STEPS, TEXT, Model, join, show
from torch.nn.parallel import DistributedDataParallel

from replayaudit.torch import Audit, Variables

device = join()
torch.manual_seed(1337 + dist.get_rank())
model = DistributedDataParallel(torch.compile(Model().to(device)))
optimizer = torch.optim.AdamW(model.parameters(), betas=(0.9, 0.95), fused=True)


def get_batch():
    return TEXT[torch.randint(len(TEXT) - 17, (4, 1)) + torch.arange(17)].to(device)


X = get_batch()
extra = {"prefetched": Variables(globals(), "X")}
audit = Audit(model, optimizer, run="gpt", folder="checkpoints", checkpoint_every=5, extra=extra)
loss = None  # if no step is left to take
for step in audit.steps(STEPS):
    for group in optimizer.param_groups:
        group["lr"] = 1.5e-3 * (1 + math.cos(math.pi * step / STEPS))
    audit.begin_gradient(X)
    for micro_step in range(MICRO_BATCHES):
        model.require_backward_grad_sync = micro_step == MICRO_BATCHES - 1
        with torch.autocast(device.type, torch.bfloat16):
            loss = model(X) / MICRO_BATCHES
        X = get_batch()
        loss.backward()
    audit.end_gradient()
    torch.nn.utils.clip_grad_norm_(model.parameters(), 1.0)
    optimizer.step()
    optimizer.zero_grad(set_to_none=True)

show(model, loss)
dist.destroy_process_group()
