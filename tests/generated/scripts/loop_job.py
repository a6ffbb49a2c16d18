"""A script with a loop of its own. It makes an `Audit` if the environment says so."""

import os

import parts
import torch
import torch.distributed as dist
from parts import OPTIONS, OUTPUT, STEPS
from torch.distributed.fsdp import fully_shard
from torch.nn.parallel import DistributedDataParallel
from torch.optim import lr_scheduler, swa_utils

from replayaudit.torch import Audit, Variables
from tests.support.proofs import flip_at

dist.init_process_group("gloo")
torch.use_deterministic_algorithms(True)
torch.manual_seed(0)
bare, batches, loop = parts.Model(), parts.Batches(), {"best": float("inf")}
extra = {"batches": batches}
if OPTIONS["callback"] == "best score":
    extra["loop"] = Variables(loop, "best")
if OPTIONS["callback"] == "average":
    extra["average"] = swa_utils.AveragedModel(bare, avg_fn=swa_utils.get_ema_avg_fn(0.9))
if OPTIONS["parallel"] == "fsdp":
    mesh = dist.init_device_mesh("cpu", (parts.RANKS,))
    for each in bare, *([extra["average"].module] if "average" in extra else []):
        fully_shard(each.mix, mesh=mesh)
        fully_shard(each, mesh=mesh)
    model = bare
else:
    model = DistributedDataParallel(
        bare,
        bucket_cap_mb=0.002 if OPTIONS["parallel"] == "small buckets" else None,
        gradient_as_bucket_view=OPTIONS["parallel"] == "bucket views",
    )
weights = list(model.parameters())
if OPTIONS["optimizer"] == "sgd":
    optimizer = torch.optim.SGD(weights, 0.01, momentum=0.9)
else:
    optimizer = torch.optim.AdamW(weights, 0.01, fused=OPTIONS["optimizer"] == "fused")
match OPTIONS["schedule"]:
    case "cosine":
        extra["schedule"] = lr_scheduler.CosineAnnealingLR(optimizer, STEPS)
    case "one cycle":
        extra["schedule"] = lr_scheduler.OneCycleLR(optimizer, 0.01, STEPS + 1)
    case "sequential":
        both = [lr_scheduler.LinearLR(optimizer), lr_scheduler.ExponentialLR(optimizer, 0.9)]
        extra["schedule"] = lr_scheduler.SequentialLR(optimizer, both, [5])
    case "plateau":
        extra["plateau"] = lr_scheduler.ReduceLROnPlateau(optimizer, patience=0, threshold=0.5)


def gradient(micro_batches: list[torch.Tensor]) -> None:
    for tokens in micro_batches:
        with torch.autocast("cpu", enabled=OPTIONS["precision"] == "autocast"):
            loss = model(tokens) / len(micro_batches)
        loss.backward()


def evaluate() -> None:
    score = parts.score(model)
    loop["best"] = min(loop["best"], score)
    if "plateau" in extra:
        extra["plateau"].step(score)


torch.manual_seed(1 + parts.RANK)
steps = range(STEPS)
if "AUDIT_AND_FLIP_AT" in os.environ:
    flip = flip_at(int(os.environ["AUDIT_AND_FLIP_AT"]), parts.RANK)
    how = {"extra": extra, "checkpoint_every": OPTIONS["save"], "inner_mode": flip}
    audit = Audit(model, optimizer, folder=OUTPUT, **how)
    gradient, steps = audit.gradient(gradient), audit.steps(STEPS)
for done in steps:
    if OPTIONS["evaluate"] == "first" and done % 2 == 0:
        evaluate()
    gradient([batches.take() for _ in range(OPTIONS["accumulate"])])
    if OPTIONS["clip"]:
        torch.nn.utils.clip_grad_norm_(weights, OPTIONS["clip"])
    optimizer.step()
    optimizer.zero_grad()
    if "schedule" in extra:
        extra["schedule"].step()
    if "average" in extra:
        extra["average"].update_parameters(bare)
    parts.note_step(done + 1, weights)
    if OPTIONS["evaluate"] == "last" and done % 2:
        evaluate()
