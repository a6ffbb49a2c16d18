"""A small framework on the lower-level API: FSDP2, and checkpoints that are written in the
background by torch.distributed.checkpoint. Arguments: OUTPUT_DIR STEPS [MISHAP]"""

import json
import sys
from pathlib import Path

import torch
import torch.distributed as dist
import torch.distributed.checkpoint as dcp
from torch.distributed.checkpoint.state_dict import get_state_dict, set_state_dict
from torch.distributed.fsdp import fully_shard

from replayaudit.torch import Framework, FrameworkAudit, Plan, adapters
from replayaudit.torch.state.formats import read_distributed

output, steps, mishap = Path(sys.argv[1]), int(sys.argv[2]), "".join(sys.argv[3:])


class Loop(Framework):
    step, writing, reads_in_background = 0, None, True

    def plan(self):
        return Plan()

    def contents(self):
        weights, moments = get_state_dict(model, optimizer)
        return {"model": weights, "optimizer": moments, "step": self.step}

    def read(self, path, rank):
        return read_distributed(path)

    def rescue(self):
        path = output / ("latest" if "one-name" in mishap else f"step-{self.step}")
        self.wait()
        with audit.saving(path) as checkpoint:
            state = self.contents()
            if "wrong-write" in mishap and self.step == 4:
                state["model"]["0.bias"] = state["model"]["0.bias"] + (dist.get_rank() == 1)
            checkpoint.future = dcp.async_save(state, checkpoint_id=path, process_group=writers)
            self.writing = checkpoint.future

    def wait(self):
        if self.writing:
            self.writing.result()


def forward_backward(batch):
    model(batch).square().mean().backward()


dist.init_process_group("gloo")
writers, loop = dist.new_group(), Loop()
torch.manual_seed(0)
model = fully_shard(torch.nn.Sequential(torch.nn.Linear(16, 20), torch.nn.Linear(20, 7)))
optimizer = torch.optim.AdamW(model.parameters())
audit = FrameworkAudit(loop, torch.device("cpu"), **adapters.with_defaults({}, output))
if resumed := audit.resume_point():
    dcp.load(state := loop.contents(), checkpoint_id=resumed)
    set_state_dict(
        model, optimizer, model_state_dict=state["model"], optim_state_dict=state["optimizer"]
    )
    loop.step = state["step"]
if mishap == "new-rate" or (mishap == "misread-rate" and dist.get_rank() == 1):
    optimizer.param_groups[0]["lr"] *= 2
if mishap == "late-flip" and dist.get_rank() == 1:  # Just before the first tally.
    start = audit._start
    audit._start = lambda *args: (model[0].bias.to_local().detach().add_(1), start(*args))
first = loop.step
audit.start(model, optimizer, first)
while loop.step < steps:
    audit.begin_step()
    if mishap == "own-resume" and loop.step == first:
        model.load_state_dict({name: each * 2 for name, each in model.state_dict().items()})
    position = loop.step - first * (mishap == "wrong-data")
    draws = torch.Generator().manual_seed(100 * position + dist.get_rank())
    if mishap == "broken-audit" and loop.step == 3 and dist.get_rank() == 1:
        audit._world.tally.take = None
    for batch in torch.randn(2, 4, 16, generator=draws):
        if mishap == "no-function":
            audit.begin_gradient(batch)
            forward_backward(batch)
        else:
            audit.micro_batch(forward_backward, batch)
    audit.end_gradient()
    optimizer.step()
    optimizer.zero_grad()
    loop.step += 1
    audit.end_step()
    if loop.step % 2 == 0:
        loop.rescue()
audit.finish()
loop.wait()
weights = model[0].weight.full_tensor().flatten().tolist()
if dist.get_rank() == 0:
    (output / "end.json").write_text(json.dumps({"first": first, "weights": weights}))
