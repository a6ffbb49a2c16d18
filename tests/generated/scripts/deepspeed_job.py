"""A script for DeepSpeed. It knows nothing of the audit."""

from functools import partial

import deepspeed
import parts
import torch
from parts import OPTIONS, OUTPUT, STEPS

torch.manual_seed(0)
model, batches = parts.Model(), parts.Batches()
config = {
    "train_micro_batch_size_per_gpu": parts.BATCH,
    "gradient_accumulation_steps": OPTIONS["accumulate"],
    "gradient_clipping": OPTIONS["clip"],
    "bf16": {"enabled": OPTIONS["precision"] == "bf16"},
    "zero_optimization": {"stage": OPTIONS["stage"], "reduce_bucket_size": 2000},
    "optimizer": {"type": "AdamW", "params": {"lr": 3e-3, "torch_adam": True}},
}
if (kind := OPTIONS["schedule"]).startswith("Warmup"):
    length = {} if kind == "WarmupLR" else {"total_num_steps": STEPS}
    config["scheduler"] = {"type": kind, "params": {"warmup_num_steps": 3} | length}
schedule = partial(torch.optim.lr_scheduler.StepLR, step_size=5) if kind == "torch" else None
engine = deepspeed.initialize(
    model=model, model_parameters=model.parameters(), config=config, lr_scheduler=schedule
)[0]
best = float("inf")
if saved := engine.load_checkpoint(OUTPUT)[1]:
    best = saved["best"]
    batches.load_state_dict(saved["batches"])
for step in range(engine.global_steps + 1, STEPS + 1):
    for _ in range(OPTIONS["accumulate"]):
        engine.backward(engine(batches.take()))
        engine.step()
    parts.note_step(step, (getattr(each, "ds_tensor", each) for each in model.parameters()))
    if OPTIONS["evaluate"] == "before the save" and step % 2 == 0:
        best = min(best, parts.score(engine))
    if step % OPTIONS["save"] == 0:
        engine.save_checkpoint(OUTPUT, client_state={"batches": batches.state_dict(), "best": best})
    if OPTIONS["evaluate"] == "after the save" and step % 2 == 0:
        print(parts.score(engine))
