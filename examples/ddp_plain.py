"""A small language model under DDP: torchrun --nproc-per-node 4 THIS_FILE"""

import torch
import torch.distributed as dist
from tiny import MICRO_BATCHES, STEPS, Model, batches, join, show
from torch.nn.parallel import DistributedDataParallel

device = join()
model = DistributedDataParallel(Model().to(device))
optimizer = torch.optim.AdamW(model.parameters(), lr=3e-3)
schedule = torch.optim.lr_scheduler.CosineAnnealingLR(optimizer, STEPS)


def forward_backward(micro_batches):
    for tokens in micro_batches:
        model.require_backward_grad_sync = tokens is micro_batches[-1]
        with torch.autocast(device.type, torch.bfloat16):
            loss = model(tokens)
        (loss / MICRO_BATCHES).backward()
    return loss


loss = None  # if no step is left to take
for step in range(STEPS):
    loss = forward_backward(batches(step, device))
    if torch.nn.utils.clip_grad_norm_(model.parameters(), 1.0).isfinite():
        optimizer.step()
    optimizer.zero_grad()
    schedule.step()

show(model, loss)
dist.destroy_process_group()
