"""A small language model under FSDP2: torchrun --nproc-per-node 4 THIS_FILE"""

import torch
import torch.distributed as dist
from tiny import MICRO_BATCHES, STEPS, Model, batches, join, show
from torch.distributed.fsdp import MixedPrecisionPolicy, fully_shard

from replayaudit.torch import Audit

device = join()
model = Model().to(device)
precision = MixedPrecisionPolicy(param_dtype=torch.bfloat16, reduce_dtype=torch.float32)
for module in (*model.blocks, model):
    fully_shard(module, mp_policy=precision)
optimizer = torch.optim.AdamW(model.parameters(), lr=3e-3)
schedule = torch.optim.lr_scheduler.CosineAnnealingLR(optimizer, STEPS)
extra = {"schedule": schedule}
audit = Audit(model, optimizer, run="fsdp", folder="checkpoints", checkpoint_every=5, extra=extra)


@audit.gradient
def forward_backward(micro_batches):
    for tokens in micro_batches:
        loss = model(tokens)
        (loss / MICRO_BATCHES).backward()
    return loss


loss = None  # if no step is left to take
for step in audit.steps(STEPS):
    loss = forward_backward(batches(step, device))
    torch.nn.utils.clip_grad_norm_(model.parameters(), 1.0)
    optimizer.step()
    optimizer.zero_grad()
    schedule.step()

show(model, loss)
dist.destroy_process_group()
