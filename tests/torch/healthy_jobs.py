"""Draws healthy jobs, and samples every other step. Each must keep its bits, and name nobody.

`make healthy-jobs` runs 300, and test_healthy_jobs.py a few. To see one again: ARGS='--first N
--count 1'.
"""

import argparse
import copy
import logging
import os
import random
import sys
import tempfile
from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import torch
from torch import nn
from torch.distributed.device_mesh import init_device_mesh
from torch.distributed.fsdp import MixedPrecisionPolicy, fully_shard
from torch.utils.checkpoint import checkpoint

from replayaudit.evidence_pb2 import Evidence, Grade
from replayaudit.standin import llama
from replayaudit.standin.torch_memory import bits, tensors_in
from replayaudit.torch import Audit
from tests.support.ranks import on_ranks, start_rank

STEPS = 8
#: Each habit, and the share of jobs that have it.
HABITS = dict.fromkeys(["experts", "variable lengths", "recompute", "dropout", "clipping"], 0.4)
HABITS |= dict.fromkeys(["dynamic RoPE", "autocast", "scaler", "EMA", "LoRA", "Muon"], 0.25)
HABITS |= dict.fromkeys(["evaluation", "NumPy", "custom operator", "accumulation", "fused"], 0.25)
HABITS |= {"compiled": 0.15, "compiled around recompute": 0.5, "bfloat16": 0.5}


@torch.library.custom_op("healthy::soften", mutates_args=())
def soften(x: torch.Tensor) -> torch.Tensor:
    return x * 0.9


soften.register_fake(torch.empty_like)
soften.register_autograd(lambda _, gradient: soften(gradient))


class LoRA(nn.Module):
    def __init__(self, base):
        super().__init__()
        self.base = base.requires_grad_(False)
        self.down = nn.Linear(base.in_features, 4, bias=False, dtype=base.weight.dtype)
        self.up = nn.Linear(4, base.out_features, bias=False, dtype=base.weight.dtype)

    def forward(self, x):
        return self.base(x) + self.up(self.down(x))


def drawn(seed):
    """Returns the number of ranks, their parallelism, and the job's habits."""
    draws = random.Random(seed)
    habits = {name for name, share in HABITS.items() if draws.random() < share}
    parallel = draws.choice(["ddp", "ddp", "fsdp", "fsdp", "hsdp"])
    habits -= {"Muon", "EMA", "scaler"} if parallel != "ddp" else set()
    habits -= {"bfloat16"} if habits & {"scaler", "autocast"} else set()
    return 4 if parallel == "hsdp" else draws.choice([2, 3, 3, 4]), parallel, habits


def build(seed, ranks, parallel, habits):
    dtype = torch.bfloat16 if "bfloat16" in habits and parallel == "ddp" else torch.float32
    model = llama.model(32 + 16 * (seed % 3), 2, dtype, seed, 8 * ("experts" in habits)).train()
    if "dynamic RoPE" in habits:
        model.config.max_position_embeddings = 12
        model.config.rope_parameters |= {"rope_type": "dynamic", "factor": 2.0}
        model.model.rotary_emb = type(model.model.rotary_emb)(model.config)
    for layer in model.model.layers:
        layer.self_attn.attention_dropout = 0.1 * ("dropout" in habits)
        if "LoRA" in habits:
            layer.self_attn.q_proj = LoRA(layer.self_attn.q_proj)
        if "custom operator" in habits:
            layer.input_layernorm.register_forward_hook(lambda _, __, out: soften(out))
        around = "compiled around recompute" in habits
        if "compiled" in habits and not around:
            layer.forward = torch.compile(layer.forward)
        if "recompute" in habits:
            layer.forward = recomputed(layer.forward)
        if "compiled" in habits and around:
            layer.forward = torch.compile(layer.forward)
    if parallel == "ddp":
        # Ranks would have buffers of unequal sizes, which can crash an unaudited job too.
        uneven = {"dynamic RoPE", "variable lengths"} <= habits
        return nn.parallel.DistributedDataParallel(model, broadcast_buffers=not uneven)
    shape, names = ((2, 2), ("copies", "shards")) if parallel == "hsdp" else ((ranks,), None)
    policy = MixedPrecisionPolicy(torch.bfloat16 if "bfloat16" in habits else None, torch.float32)
    mesh = init_device_mesh("cpu", shape, mesh_dim_names=names)
    for module in *model.model.layers, model:
        fully_shard(module, mesh=mesh, mp_policy=policy)
    return model


def recomputed(forward):
    return lambda *args, **kwargs: checkpoint(forward, *args, use_reentrant=False, **kwargs)


def train(rank, coordinator, seed, root):
    """Returns the bytes that it ends on, and if it is audited in `root`, what the audit said."""
    ranks, parallel, habits = drawn(seed)
    os.environ["TORCHINDUCTOR_COMPILE_THREADS"] = "1"
    torch._dynamo.config.skip_fwd_side_effects_in_bwd_under_checkpoint = True
    start_rank(rank, coordinator, root, ranks, f"h{rank}.{seed}")
    model = build(seed, ranks, parallel, habits)
    trained = [each for each in model.parameters() if each.requires_grad]
    matrices = [each for each in trained if each.dim() == 2 and "Muon" in habits]
    rest = [each for each in trained if not any(each is matrix for matrix in matrices)]
    optimizers = [torch.optim.AdamW(rest, 1e-3, fused="fused" in habits)]
    optimizers += [torch.optim.Muon(matrices, 1e-3)] if matrices else []
    scaler = torch.amp.GradScaler("cpu", 2.0**18, growth_interval=2, enabled="scaler" in habits)
    average = nn.ParameterList(copy.deepcopy(trained) if "EMA" in habits else [])
    narrow = torch.float16 if "scaler" in habits and "experts" not in habits else torch.bfloat16
    torch.manual_seed(seed + rank)

    def batch(step, index):
        length = random.Random(f"{seed} {step} {index}").randrange(3, 40)
        return llama.batch(step, index, 1, length if "variable lengths" in habits else 20, seed)

    def gradient(*batches):
        for tokens in batches:
            tokens = torch.from_numpy(tokens.numpy() % 251) if "NumPy" in habits else tokens
            with torch.autocast("cpu", narrow, enabled="autocast" in habits):
                loss = model(tokens, labels=tokens).loss
            scaler.scale(loss).backward()
        return loss.detach().numpy() if "NumPy" in habits else loss.item()

    steps, said, losses = range(STEPS), [], []
    if root:
        logging.getLogger("replayaudit").addFilter(lambda each: said.append(each.getMessage()))
        options = {"run": "r", "folder": root / "run", "replay_share": 0.5, "checkpoint_every": 3}
        options["extra"] = {"scaler": scaler, "average": average}
        audit = Audit(model, optimizers, **options)
        steps, gradient = audit.steps(STEPS), audit.gradient(gradient)
    for step in steps:
        indices = range(2 * rank, 2 * rank + 1 + ("accumulation" in habits))
        losses.append(repr(gradient(*(batch(step, index) for index in indices))))
        if "clipping" in habits:
            for each in optimizers:
                scaler.unscale_(each)
            nn.utils.clip_grad_norm_(trained, 1.0)
        for each in optimizers:
            scaler.step(each)
            each.zero_grad()
        scaler.update()
        with torch.no_grad():
            for mean, weight in zip(average, trained, strict=False):
                mean.lerp_(weight, 0.1)
            if "evaluation" in habits and step % 3 == 1:
                losses.append(repr(model.eval()(batch(step, 99)).logits.sum().item()))
                model.train()
    ended = [bits(each).tobytes() for each in tensors_in([trained, list(average)])], losses
    return ended, said, root and (audit.lineage.grade, audit.lineage.last_passed_sample.step)


def complaints(seed):
    """Returns what went wrong with a job, and what only cost it time or coverage."""
    ranks = drawn(seed)[0]
    expected = on_ranks(ranks, train, seed, None)
    with tempfile.TemporaryDirectory() as folder:
        try:
            results = on_ranks(ranks, train, seed, Path(folder))
        except (AssertionError, EOFError) as error:
            return [f"it stopped: {str(error)[-1500:]}"], []
        records = (p.read_bytes()[8:] for p in Path(folder).glob("spools/*/outbox/*"))
        accused = any(not Evidence.FromString(each).HasField("report") for each in records)
    (grade, passed), said = results[0][2], " ".join(line for each in results for line in each[1])
    wrong = {
        "its bits changed": [each[0] for each in results] != [each[0] for each in expected],
        "a chip was accused": accused,
        "it was not screened": grade != Grade.screened,
        "it lost its reruns": "could not undo a rerun" in said,
    }
    costs = {
        "no sample was conclusive": not passed,
        "a false alarm": ", step " in said,
        "the script was blamed": "because of the script" in said,
    }
    return list(filter(wrong.get, wrong)), list(filter(costs.get, costs))


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--first", type=int, default=0)
    parser.add_argument("--count", type=int, default=300)
    parser.add_argument("--at-once", type=int, default=max(1, len(os.sched_getaffinity(0)) // 3))
    options, totals, failed = parser.parse_args(), Counter(), 0
    seeds = range(options.first, options.first + options.count)
    with ThreadPoolExecutor(options.at_once) as pool:
        for seed, (wrong, costs) in zip(seeds, pool.map(complaints, seeds), strict=True):
            failed += bool(wrong)
            totals.update(costs)
            if wrong or costs:
                print(seed, drawn(seed), *wrong, *costs, sep="; ", flush=True)
    print(f"{failed} of {options.count} healthy jobs went wrong. Besides: {dict(totals)}")
    sys.exit(bool(failed))
